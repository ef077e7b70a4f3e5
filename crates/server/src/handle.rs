//! The interface of a running node to its process and to the HTTP server.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::{Listener, Permission, Principal, PrincipalSlot};
use forklog_admission::{ForkWork, MemoryPermit, MemoryUse};
use forklog_api::{AdminError, AdminRequest, AdminResponse};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{Cluster, RequestError, TrafficClass};
use forklog_core::membership::NodeState;
use forklog_core::shard::AppendCondition;
use forklog_logs::Target;
use forklog_membership::check_readiness;
use forklog_operations::execute_admin;
use forklog_replication::Host;
use futures::future::OptionFuture;
use tokio::time::{Instant, sleep, timeout};

use crate::metrics::encode_metrics;
use crate::services::{RoleServices, Services, StorageServices};

const REMOVAL_POLL_INTERVAL: Duration = Duration::from_millis(250);
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);
const STOP_RECORD_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct NodeHandle(pub(crate) Arc<Services>);

impl NodeHandle {
    /// A storage node is ready when its replicas have caught up and it knows a leader for every
    /// shard, and a replay node while clients are routed to it.
    pub fn check_readiness(&self) -> Result<(), String> {
        match &self.0.role {
            RoleServices::Storage(storage) => check_readiness(&storage.membership),
            RoleServices::Replay(replay) => replay.membership.check_readiness(),
        }
    }

    /// A node that was removed from the cluster holds no replica, and its process should end.
    pub async fn wait_until_removed(&self) {
        let Cluster { map, config, .. } = &*self.0.cluster;
        while map.load().get_node_state(config.node_id) != Some(NodeState::Removed) {
            sleep(REMOVAL_POLL_INTERVAL).await;
        }
    }

    /// Returns once a replay node's process must start again, since the storage nodes may have been
    /// restored.
    pub async fn wait_until_restart_is_required(&self) {
        match &self.0.role {
            RoleServices::Storage(_) => std::future::pending().await,
            RoleServices::Replay(replay) => {
                replay.membership.wait_until_restart_is_required().await
            }
        }
    }

    /// Returns OpenMetrics text, which names only the groups that `principal` may use.
    pub fn encode_metrics(&self, principal: &Principal) -> String {
        encode_metrics(&self.0, principal)
    }

    /// Returns the sender of an HTTP request. `client_name` counts only without a `bearer_token`,
    /// like a Kafka `client.id`.
    pub async fn authenticate_http(
        &self,
        bearer_token: Option<&str>,
        client_name: &str,
    ) -> Result<Principal, AdminError> {
        Ok(self.0.access.security.authenticate_token(bearer_token, client_name).await?)
    }

    /// Counts an HTTP connection against the limits of `principal`.
    pub fn reserve_http_slot(&self, principal: &Principal) -> Result<PrincipalSlot, AdminError> {
        Ok(PrincipalSlot::reserve(&self.0.access.security, principal, Listener::Http)?)
    }

    pub async fn execute_admin(
        &self,
        principal: &Principal,
        request: AdminRequest,
    ) -> Result<AdminResponse, AdminError> {
        execute_admin(&self.0.operations, principal, request).await
    }

    /// Appends `batch` at `expected_offset` without validating it. No listener calls this: it lets the
    /// simulator append gaps and sparse batches.
    pub async fn append_trusted_batch(
        &self,
        name: &str,
        partition: u32,
        expected_offset: i64,
        batch: Bytes,
    ) -> Result<(), AdminError> {
        let (access, principal) = (&self.0.access, &Principal::create_local_admin());
        let target = access.names.resolve_request_target(principal, name, Permission::Use).await?;
        let partition = target.check_partition(partition)?;
        let condition =
            AppendCondition { expected_offset: Some(expected_offset), idempotency_key: None };
        let append =
            access.append_trusted_batch(principal, &target, partition, batch, condition, None);
        append.await?.map_err(RequestError::from)?;
        Ok(())
    }

    /// Returns a committed index, for a [`RequestOrigin`](crate::RequestOrigin).
    pub fn get_catalog_index(&self) -> u64 {
        self.0.cluster.get_catalog_index()
    }

    /// A catalog index that was committed at about `time`.
    pub fn find_catalog_index(&self, time: tokio::time::Instant) -> u64 {
        self.0.cluster.find_catalog_index(time)
    }

    /// Whether an append to `name`, or an unfiltered read of it, is in the production class.
    pub fn is_production_work(&self, principal: &Principal, name: &str) -> bool {
        let topic = self.0.access.directory.find_topic(&TopicKey::Name(name.to_owned()));
        topic.is_some_and(|topic| {
            principal.get_class(&Target::Topic(topic)) == TrafficClass::Production
        })
    }

    /// See [`forklog_cluster::Cluster::read_current_time_ms`].
    pub async fn read_current_time_ms(&self, needs_confirmation: bool) -> Result<i64, AdminError> {
        Ok(self.0.access.cluster.read_current_time_ms(needs_confirmation).await?)
    }

    /// Waits until the principal may do `work`. Call it on the fork pool.
    pub async fn admit_fork_work(&self, principal: &Principal, work: ForkWork) {
        self.0.access.admit_fork_work(principal, work).await;
    }

    /// Waits until `byte_count` bytes may be allocated. Cancel-safe.
    pub async fn reserve_memory(
        &self,
        principal: &Principal,
        memory_use: MemoryUse,
        byte_count: usize,
    ) -> MemoryPermit {
        self.0.access.reserve_memory(principal, memory_use, byte_count).await
    }

    /// Hands over the leaderships or clients that have a successor. All acknowledged data is already durable,
    /// so the process can exit at any time.
    pub async fn shut_down(&self) {
        match &self.0.role {
            RoleServices::Storage(storage) => hand_over_leaderships(storage).await,
            RoleServices::Replay(replay) => replay.membership.hand_over_clients().await,
        }
        self.0.access.directory.uses.report_final_uses(&self.0.cluster).await;
        if let RoleServices::Storage(storage) = &self.0.role {
            record_clean_stop(storage).await;
        }
    }
}

async fn hand_over_leaderships(storage: &StorageServices) {
    storage.shards.router.start_shutdown();
    let controller_host = storage.controller.get_replica().map(|controller| &controller.host);
    controller_host.inspect(|host| host.start_shutdown());
    let deadline = Instant::now() + HANDOVER_TIMEOUT;
    let can_hand_over = || {
        let tables =
            [Some(storage.shards.router.get_status()), controller_host.map(Host::get_status)];
        tables
            .iter()
            .flatten()
            .flat_map(|table| table.values())
            .any(|status| status.in_sync_replicas.len() > 1)
    };
    while can_hand_over() && Instant::now() < deadline {
        sleep(Duration::from_millis(10)).await;
    }
    // Clients learn the new leaders from this node's errors, and its vote may still be needed.
    sleep(Duration::from_millis(100)).await;
}

async fn record_clean_stop(storage: &StorageServices) {
    let controller_host = storage.controller.get_replica().map(|controller| &controller.host);
    let record_stops = async {
        for host in storage.shards.router.iter_hosts() {
            host.record_stop().await?;
        }
        OptionFuture::from(controller_host.map(Host::record_stop)).await.unwrap_or(Ok(()))
    };
    let result = timeout(STOP_RECORD_TIMEOUT, record_stops).await;
    if let Err(error) = result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        tracing::warn!(%error, "cannot record the clean stop");
    }
}
