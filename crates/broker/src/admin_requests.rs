//! forklog's own administration requests, which are JSON in a Kafka frame.

use std::io;
use std::sync::atomic::Ordering;

use bytes::{BufMut, Bytes};
use forklog_admission::{ForkWork, MemoryUse};
use forklog_api::{AdminError, AdminErrorKind, AdminRequest, estimate_parsed_json_bytes};
use forklog_cluster::TrafficClass;
use forklog_kafka::wire::OutputBuffer;
use forklog_operations::execute_admin;

use crate::call_memory::estimate_admin_bytes;
use crate::client::Client;

/// The largest batch of a fork fits, even if JSON takes six bytes for each of its bytes.
const MAX_APPEND_REQUEST_SIZE: usize = 8 << 20;
/// The arrays of other requests have no limit of their own while they are decoded.
const MAX_ADMIN_REQUEST_SIZE: usize = 1 << 20;

fn parse_admin_request(body: &[u8]) -> Result<forklog_api::AdminRequest, AdminError> {
    let first_key = body.split(|&byte| byte == b'"').nth(1);
    let max_size = if matches!(first_key, Some(b"append_records" | b"append_keyed_records")) {
        MAX_APPEND_REQUEST_SIZE
    } else {
        MAX_ADMIN_REQUEST_SIZE
    };
    if body.len() > max_size {
        let message = format!("the request exceeds {max_size} bytes");
        return Err(AdminError::new(AdminErrorKind::TooLarge, message));
    }
    serde_json::from_slice(body).map_err(|error| {
        AdminError::new(
            AdminErrorKind::InvalidArgument,
            format!("malformed request: {:.500}", error.to_string()),
        )
    })
}

pub(crate) async fn handle_admin(
    client: &Client,
    correlation_id: i32,
    request_id: Option<Bytes>,
    body: Bytes,
    output: &mut OutputBuffer,
) -> io::Result<()> {
    if client.has_own_password_reset.load(Ordering::Acquire) {
        client.check_principal().await?;
    }
    let (operations, principal) = (client.broker.operations.clone(), client.principal.clone());
    let class = client.get_class();
    let pool = class.get_worker_pool();
    let has_own_password_reset = client.has_own_password_reset.clone();
    let response = client.access.cluster.environment.spawn_with_handle(pool, async move {
        serde_json::to_vec(
            &async {
                let parsed_bytes =
                    if principal.is_agent() { estimate_parsed_json_bytes(&body) } else { 0 };
                let _call_permit = operations
                    .access
                    .reserve_memory_if_large(&principal, MemoryUse::AgentCall, parsed_bytes)
                    .await;
                let request = parse_admin_request(&body)?;
                if let AdminRequest::ResetPassword { name, .. } = &request
                    && *name == *principal.name
                    && principal.require_admin().is_ok()
                {
                    has_own_password_reset.store(true, Ordering::Release);
                }
                let work = ForkWork::from_admin_request(&request);
                // The connection has admitted a plain request.
                if class == TrafficClass::Fork && !matches!(work, ForkWork::Request) {
                    operations.access.admit_fork_work(&principal, work).await;
                }
                let byte_count =
                    if principal.is_agent() { estimate_admin_bytes(&request) } else { 0 };
                let _permit = operations
                    .access
                    .reserve_memory_if_large(&principal, MemoryUse::ForkResponse, byte_count)
                    .await;
                let principal = principal.for_request(&request, request_id.as_deref());
                execute_admin(&operations, &principal, request).await
            }
            .await,
        )
    });
    let response = Bytes::from(response.await?);
    output.put_u32(response.len() as u32 + 4);
    output.put_i32(correlation_id);
    output.push_bytes(response);
    Ok(())
}
