//! The requests of `forklog link`.

use forklog_api::{AdminError, LINK_API_KEY, LinkRequest, LinkResponse};

use super::Connection;
use super::transport::RequestKind;
use crate::{ClientError, Result};

impl Connection {
    /// Other brokers than forklog close the connection.
    pub async fn execute_link(&self, request: &LinkRequest) -> Result<LinkResponse> {
        let kind = RequestKind { api_key: LINK_API_KEY, version: 0, header_version: 1 };
        let frame = self.transport.send(kind, self.config.request_timeout, &|output| {
            output.reserve(postcard::experimental::serialized_size(request)?);
            Ok(postcard::to_io(request, bytes::BufMut::writer(output)).map(drop)?)
        });
        // The transport has checked the correlation ID.
        let result: Result<LinkResponse, AdminError> =
            forklog_encoding::decode(&frame.await?[size_of::<i32>()..])
                .map_err(|error| ClientError::MalformedResponse(error.to_string()))?;
        Ok(result?)
    }
}
