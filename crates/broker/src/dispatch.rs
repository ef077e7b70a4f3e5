//! Decodes each request that is not pipelined, and passes it to its handler.

use std::io;
use std::sync::atomic::Ordering;

use bytes::{BufMut, Bytes};
use forklog_admission::{ForkWork, MemoryUse};
use forklog_api::{
    ADMIN_API_KEY, AdminError, AdminErrorKind, AdminRequest, estimate_parsed_json_bytes,
};
use forklog_cluster::TrafficClass;
use forklog_groups::ConnectionFlag;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    ApiKey, RequestHeader, SaslAuthenticateResponse, SaslHandshakeResponse,
};
use forklog_kafka::wire::encode_response;
use forklog_operations::execute_admin;

use crate::call_memory::estimate_admin_bytes;
use crate::connection::{Connection, create_protocol_error};
use crate::group_caller::GroupCaller;
use crate::group_proxy::proxy_request;
use crate::group_requests::{GroupRequest, match_group_request};
use crate::session::ClientLibrary;
use crate::versions::{is_supported, list_versions};

/// The largest batch of a fork fits, even if JSON takes six bytes for each of its bytes.
const MAX_APPEND_REQUEST_SIZE: usize = 8 << 20;
/// The arrays of other requests have no limit of their own while they are decoded.
const MAX_ADMIN_REQUEST_SIZE: usize = 1 << 20;

fn parse_admin_request(body: &[u8]) -> Result<forklog_api::AdminRequest, AdminError> {
    let first_key = body.split(|&byte| byte == b'"').nth(1);
    let max_size = if first_key == Some(b"append_records") {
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

impl Connection {
    pub(crate) async fn handle_request(
        &mut self,
        header: RequestHeader,
        mut body: Bytes,
    ) -> io::Result<()> {
        let (version, correlation_id) = (header.request_api_version, header.correlation_id);
        let key = match ApiKey::try_from(header.request_api_key) {
            Ok(key) if is_supported(key, version) => key,
            Ok(ApiKey::ApiVersions) => {
                let response =
                    list_versions().with_error_code(ResponseError::UnsupportedVersion.code());
                return encode_response(&mut self.output, correlation_id, 0, &response)
                    .map_err(io::Error::other);
            }
            _ if header.request_api_key == ADMIN_API_KEY && version == 0 => {
                return self.handle_admin(correlation_id, None, body).await;
            }
            _ if header.request_api_key == ADMIN_API_KEY && version == 1 => {
                let request_id = body.split_to(body.len().min(size_of::<u64>()));
                return self.handle_admin(correlation_id, Some(request_id), body).await;
            }
            // Without the response's schema, Kafka also closes the connection.
            _ => {
                return Err(create_protocol_error(format!(
                    "unsupported API key {} or version {version}",
                    header.request_api_key
                )));
            }
        };
        self.client.check_discovery(key, version)?;
        macro_rules! decode {
            () => {
                self.decode_call(key, version, body).await?
            };
        }
        macro_rules! respond {
            ($response:expr) => {{
                let response = $response;
                encode_response(&mut self.output, correlation_id, version, &response)
                    .map_err(io::Error::other)
            }};
        }
        macro_rules! call_handler {
            ($method:ident $(, $version:expr)?) => {{
                let request = decode!();
                respond!(Box::pin(self.client.$method($($version,)? request)).await)
            }};
        }
        match key {
            ApiKey::Fetch => {
                let request = decode!();
                self.handle_fetch(correlation_id, version, request).await
            }
            ApiKey::ApiVersions => respond!(list_versions()),
            // The handshake has ended, and a connection keeps its principal.
            ApiKey::SaslHandshake => respond!(
                SaslHandshakeResponse::default()
                    .with_error_code(ResponseError::IllegalSaslState.code())
            ),
            ApiKey::SaslAuthenticate => respond!(
                SaslAuthenticateResponse::default()
                    .with_error_code(ResponseError::IllegalSaslState.code())
            ),
            ApiKey::Metadata => {
                let (request, permit) = (decode!(), &mut self.response_permit);
                let response =
                    self.client.describe_metadata(correlation_id, version, request, permit);
                self.output.append(Box::pin(response).await?);
                Ok(())
            }
            ApiKey::DescribeCluster => {
                let request = decode!();
                respond!(self.client.describe_cluster(request))
            }
            ApiKey::DescribeLogDirs => {
                call_handler!(describe_log_dirs)
            }
            ApiKey::ListOffsets => {
                let request = decode!();
                let response = Box::pin(self.client.list_offsets(version, request)).await;
                self.client.check_lookup_route(version, &response)?;
                respond!(response)
            }
            ApiKey::OffsetForLeaderEpoch => {
                call_handler!(find_epoch_ends)
            }
            ApiKey::DeleteRecords => call_handler!(delete_records),
            ApiKey::InitProducerId => {
                call_handler!(allocate_producer_id)
            }

            ApiKey::CreatePartitions => {
                call_handler!(create_partitions)
            }
            ApiKey::DescribeConfigs => {
                let request = decode!();
                respond!(Box::pin(self.describe_configs(version, request)).await)
            }
            ApiKey::AlterConfigs => call_handler!(replace_configs),
            ApiKey::IncrementalAlterConfigs => {
                call_handler!(update_configs)
            }
            ApiKey::FindCoordinator => {
                call_handler!(find_coordinator, version)
            }
            _ => Box::pin(self.handle_group_request(key, (correlation_id, version), body)).await,
        }
    }

    async fn handle_group_request(
        &mut self,
        key: ApiKey,
        (correlation_id, version): (i32, i16),
        body: Bytes,
    ) -> io::Result<()> {
        // Java's Admin repeats only the request that failed, and merges the responses by group ID.
        let lists_all_groups =
            key == ApiKey::ListGroups && self.produce_state.retries.library == ClientLibrary::Java;
        let is_proxied = lists_all_groups || self.client.access.cluster.config.is_replay_node();
        macro_rules! respond {
            ($request:ty) => {{
                let request: $request = self.decode_call(key, version, body).await?;
                let (client, caller) = (&self.client, self.create_group_caller(version));
                let (response, is_settled) = match is_proxied {
                    true => {
                        let send_time = self.origin_tracker.get_send_bound().time_since_boot;
                        let proxy =
                            proxy_request(client, &caller, send_time, request, lists_all_groups);
                        Box::pin(proxy).await
                    }
                    false => (request.coordinate(&caller).await, true),
                };
                if !is_settled {
                    self.origin_tracker.change_connection_id();
                }
                encode_response(&mut self.output, correlation_id, version, &response)
            }};
        }
        if self.client.is_forklog_client {
            self.group_flags.set_flag(ConnectionFlag::RetriesRefusals);
        }
        if key == ApiKey::ListGroups {
            self.client.check_broker_list()?;
        }
        match_group_request!(key, respond, unreachable!("{key:?} is advertised without a handler"))
            .map_err(io::Error::other)
    }

    fn create_group_caller(&self, version: i16) -> GroupCaller<'_> {
        let client = &self.client;
        GroupCaller {
            broker: &client.broker,
            principal: &client.principal,
            client_id: &client.client_id,
            remote_address: &client.remote_address,
            origin: self.origin_tracker.get_origin(),
            connection_id: self.origin_tracker.get_connection_id(),
            min_send_instant: self.origin_tracker.get_send_bound().instant,
            connection_flags: &self.group_flags,
            is_forklog_client: client.is_forklog_client,
            version,
        }
    }

    async fn handle_admin(
        &mut self,
        correlation_id: i32,
        request_id: Option<Bytes>,
        body: Bytes,
    ) -> io::Result<()> {
        if self.has_own_password_reset.load(Ordering::Acquire) {
            self.client.check_principal().await?;
        }
        let (operations, principal) =
            (self.client.broker.operations.clone(), self.client.principal.clone());
        let class = self.client.get_class();
        let pool = class.get_worker_pool();
        let has_own_password_reset = self.has_own_password_reset.clone();
        let response = self.client.access.cluster.environment.spawn_with_handle(pool, async move {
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
        self.output.put_u32(response.len() as u32 + 4);
        self.output.put_i32(correlation_id);
        self.output.push_bytes(response);
        Ok(())
    }
}
