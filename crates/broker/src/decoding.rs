//! Decodes request bodies. A failure ends the connection.

use std::io;

use bytes::Bytes;
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::protocol::protocol::Decodable;
use forklog_kafka::wire::decode_request;

use crate::versions::is_supported;

pub(crate) fn check_version(key: ApiKey, version: i16) -> io::Result<()> {
    if !is_supported(key, version) {
        return Err(create_protocol_error(format!("unsupported {key:?} version {version}")));
    }
    Ok(())
}

pub(crate) fn decode_supported<T: Decodable>(
    key: ApiKey,
    header: &RequestHeader,
    mut body: Bytes,
) -> io::Result<T> {
    let version = header.request_api_version;
    check_version(key, version)?;
    decode_request(&mut body, version).map_err(create_protocol_error)
}

pub(crate) fn create_protocol_error(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}
