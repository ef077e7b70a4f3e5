//! Decodes each request that is not pipelined, and passes it to its handler.

use std::io;

use bytes::{BufMut, Bytes};
use forklog_admission::ForkWork;
use forklog_api::{ADMIN_API_KEY, AdminError, AdminErrorKind};
use forklog_cluster::TrafficClass;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    ApiKey, RequestHeader, SaslAuthenticateResponse, SaslHandshakeResponse,
};
use forklog_kafka::wire::{decode_request, encode_response};
use forklog_operations::execute_admin;

use crate::connection::{Connection, create_protocol_error};
use crate::group_caller::GroupCaller;
use crate::group_proxy::proxy_request;
use crate::group_requests::{GroupRequest, match_group_request};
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
                decode_request(&mut body, version).map_err(create_protocol_error)?
            };
        }
        macro_rules! respond {
            ($response:expr) => {{
                let response = $response;
                encode_response(&mut self.output, correlation_id, version, &response)
                    .map_err(io::Error::other)
            }};
        }
        let client = &mut self.client;
        match key {
            ApiKey::Fetch => self.handle_fetch(correlation_id, version, decode!()).await,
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
                let permit = &mut self.response_permit;
                let response = client.describe_metadata(correlation_id, version, decode!(), permit);
                self.output.append(Box::pin(response).await?);
                Ok(())
            }
            ApiKey::DescribeCluster => respond!(client.describe_cluster(decode!())),
            ApiKey::DescribeLogDirs => {
                respond!(Box::pin(client.describe_log_dirs(decode!())).await)
            }
            ApiKey::ListOffsets => {
                respond!(Box::pin(client.list_offsets(version, decode!())).await)
            }
            ApiKey::OffsetForLeaderEpoch => {
                respond!(Box::pin(client.find_epoch_ends(decode!())).await)
            }
            ApiKey::DeleteRecords => respond!(Box::pin(client.delete_records(decode!())).await),
            ApiKey::InitProducerId => {
                respond!(Box::pin(client.allocate_producer_id(decode!())).await)
            }

            ApiKey::CreatePartitions => {
                respond!(Box::pin(client.create_partitions(decode!())).await)
            }
            ApiKey::DescribeConfigs => respond!(Box::pin(client.describe_configs(decode!())).await),
            ApiKey::AlterConfigs => respond!(Box::pin(client.replace_configs(decode!())).await),
            ApiKey::IncrementalAlterConfigs => {
                respond!(Box::pin(client.update_configs(decode!())).await)
            }
            ApiKey::FindCoordinator => {
                respond!(Box::pin(client.find_coordinator(version, decode!())).await)
            }
            _ => Box::pin(self.handle_group_request(key, (correlation_id, version), body)).await,
        }
    }

    async fn handle_group_request(
        &mut self,
        key: ApiKey,
        (correlation_id, version): (i32, i16),
        mut body: Bytes,
    ) -> io::Result<()> {
        let client = &self.client;
        let caller = GroupCaller {
            broker: &client.broker,
            principal: &client.principal,
            client_id: &client.client_id,
            remote_address: &client.remote_address,
            origin: self.origin_tracker.get_origin(),
            min_send_instant: self.origin_tracker.get_min_send_instant(),
            connection_logs: &self.group_logs,
            version,
        };
        macro_rules! respond {
            ($request:ty) => {{
                let request: $request =
                    decode_request(&mut body, version).map_err(create_protocol_error)?;
                let (response, is_settled) = match client.access.cluster.config.is_replay_node() {
                    true => Box::pin(proxy_request(client, &caller, request)).await,
                    false => (request.coordinate(&caller).await, true),
                };
                if !is_settled {
                    self.origin_tracker.change_connection_id();
                }
                encode_response(&mut self.output, correlation_id, version, &response)
            }};
        }
        match_group_request!(key, respond, unreachable!("{key:?} is advertised without a handler"))
            .map_err(io::Error::other)
    }

    async fn handle_admin(
        &mut self,
        correlation_id: i32,
        request_id: Option<Bytes>,
        body: Bytes,
    ) -> io::Result<()> {
        let (operations, principal) =
            (self.client.broker.operations.clone(), self.client.principal.clone());
        let class = self.client.get_class();
        let pool = class.get_worker_pool();
        let response = self.client.access.cluster.environment.spawn_with_handle(pool, async move {
            serde_json::to_vec(
                &async {
                    let request = parse_admin_request(&body)?;
                    let work = ForkWork::from_admin_request(&request);
                    // The connection has admitted a plain request.
                    if class == TrafficClass::Fork && !matches!(work, ForkWork::Request) {
                        operations.access.admit_fork_work(&principal, work).await;
                    }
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
