//! Finds the requests whose sender has given up. A client closes its connection after a timeout,
//! so a request that was delayed for that long arrives just ahead of the end of the stream.

use std::time::Duration;

use forklog_groups::{ConnectionFlag, ConnectionFlags};
use forklog_kafka::protocol::messages::{ApiKey, OffsetCommitRequest};
use forklog_kafka::wire::decode_request;
use tokio::io::AsyncRead;
use tokio::time::timeout;

use crate::transport::{RawRequest, RequestReader};

/// Below the request timeouts that clients use.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(500);
/// The end of the stream can be in the next packet.
const CLOSE_TIMEOUT: Duration = Duration::from_millis(20);
/// A larger commit is decoded only once its memory is reserved.
const MAX_DECODED_COMMIT_SIZE: usize = 16 << 10;

/// Whether the coordinator cannot order the request by a member ID or a generation.
fn is_unordered_change(RawRequest { header, body }: &RawRequest) -> bool {
    let version = header.request_api_version;
    match ApiKey::try_from(header.request_api_key) {
        Ok(ApiKey::DeleteGroups | ApiKey::OffsetDelete) => true,
        Ok(ApiKey::LeaveGroup) => version >= 3,
        Ok(ApiKey::JoinGroup) => version < 4,
        Ok(ApiKey::OffsetCommit) => {
            body.len() > MAX_DECODED_COMMIT_SIZE
                || decode_request::<OffsetCommitRequest>(&mut body.clone(), version)
                    .is_ok_and(|request| request.generation_id_or_member_epoch < 0)
        }
        _ => false,
    }
}

/// Sets [`ConnectionFlag::Closed`] if `request` needs it, and nothing follows it in `stream`.
pub(crate) async fn detect_abandonment(
    request: &RawRequest,
    reader: &mut RequestReader,
    stream: &mut (impl AsyncRead + Unpin),
    connection_flags: &ConnectionFlags,
) {
    if reader.origin_tracker.get_send_bound().instant.elapsed() >= MIN_IDLE_DURATION
        && is_unordered_change(request)
        && Box::pin(timeout(CLOSE_TIMEOUT, reader.is_at_end(stream))).await == Ok(true)
    {
        connection_flags.set_flag(ConnectionFlag::Closed);
    }
}
