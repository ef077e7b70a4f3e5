//! Answers the group requests that replay nodes pass to this storage node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use forklog_access::Principal;
use forklog_admission::ForkWork;
use forklog_cluster::protocol::{ForwardGroupRequest, ForwardedClient};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::TopicId;
use forklog_env::Pool;
use forklog_groups::ConnectionFlags;
use forklog_kafka::protocol::messages::ApiKey;
use forklog_kafka::protocol::protocol::Encodable;
use forklog_kafka::wire::decode_request;
use forklog_replication::RequestPermit;
use tokio::time::Instant;

use crate::broker::Broker;
use crate::group_caller::GroupCaller;
use crate::group_requests::{GroupRequest, match_group_request};

/// The response's body, and the entries of the connection's flags.
type ForwardedResponse = (Bytes, BTreeMap<u64, TopicId>);

/// Returns an instant before which the request of `client` was not sent.
fn find_min_send_instant(cluster: &Cluster, client: &ForwardedClient) -> Result<Instant> {
    let now = Instant::now();
    let age = match client.min_send_time {
        Some(time) => cluster.get_elapsed_time(time),
        // Beside nodes of release 0.3, only the sender's wall time is known.
        None => {
            let age_us = cluster.environment.get_wall_time_us() - client.origin.legacy_time_us;
            Some(Duration::from_micros(age_us.max(0) as u64))
        }
    };
    age.and_then(|age| now.checked_sub(age))
        .ok_or_else(|| RequestError::not_leader("the request's send time is unknown; retry"))
}

impl Broker {
    /// Call it on the fork pool.
    pub async fn answer_forwarded_request(
        self: &Arc<Self>,
        request: ForwardGroupRequest,
        permit: RequestPermit,
    ) -> Result<ForwardedResponse> {
        let (access, client) = (&self.operations.access, &request.client);
        let principal =
            access.security.adopt_identity(client.identity.clone(), &client.client_id)?;
        access.admit_fork_work(&principal, ForkWork::Request).await;
        // A thread of idle priority must not hold the locks of production's coordinator.
        let pool = if principal.is_agent() { Pool::Fork } else { Pool::Production };
        let task = self.clone().coordinate_request(principal, request, permit);
        access.cluster.environment.spawn_with_handle(pool, task).await
    }

    async fn coordinate_request(
        self: Arc<Self>,
        principal: Principal,
        request: ForwardGroupRequest,
        permit: RequestPermit,
    ) -> Result<ForwardedResponse> {
        let ForwardGroupRequest { client, api_key, version, mut body } = request;
        let cluster = &self.operations.access.cluster;
        let connection_flags =
            Arc::new(ConnectionFlags::from_entries(client.connection_flags.clone()));
        let caller = GroupCaller {
            broker: &self,
            principal: &principal,
            client_id: &client.client_id,
            remote_address: &client.remote_address,
            origin: client.origin,
            connection_id: client.origin.exchange_id.0,
            min_send_instant: find_min_send_instant(cluster, &client)?,
            connection_flags: &connection_flags,
            version,
            is_forklog_client: false,
        };
        let mut response = BytesMut::new();
        macro_rules! respond {
            ($request:ty) => {{
                let request: $request =
                    decode_request(&mut body, version).map_err(RequestError::invalid_request)?;
                drop(body);
                // These wait for other members' requests, and the group's quota covers them meanwhile.
                let is_long_poll = [ApiKey::JoinGroup, ApiKey::SyncGroup].map(|key| key as i16).contains(&api_key);
                let _permit = permit.filter(|_| !is_long_poll);
                request.coordinate(&caller).await.encode(&mut response, version)
            }};
        }
        let create_error =
            || RequestError::invalid_request(format!("API key {api_key} is not a group request"));
        let key = ApiKey::try_from(api_key).map_err(|_| create_error())?;
        match_group_request!(key, respond, return Err(create_error()))
            .map_err(RequestError::timed_out)?;
        Ok((response.freeze(), connection_flags.list_entries()))
    }
}
