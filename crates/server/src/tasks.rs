//! The periodic tasks that combine several layers.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::{Component, Memory};
use forklog_controller::ControllerService;
use forklog_core::catalog::Catalog;
use forklog_core::membership::SlowResource;
use forklog_operations::Operations;
use forklog_shards::{ShardService, list_production_groups, scrub_files};
use tokio::time::sleep;

use crate::services::StorageServices;

const METADATA_INTERVAL: Duration = Duration::from_secs(5);
const CUT_LINK_INTERVAL: Duration = Duration::from_secs(1);
const LAG_INTERVAL: Duration = Duration::from_secs(10);

pub(crate) async fn measure_metadata(storage: Arc<StorageServices>, memory: Arc<Memory>) {
    loop {
        let estimates =
            storage.shards.access_local_shards(|machine| machine.shard.estimate_log_bytes()).await;
        let log_bytes = estimates.iter().map(|(_, byte_count)| byte_count).sum();
        memory.record(Component::ShardLogs, log_bytes);
        if let Some(controller) = storage.controller.get_replica() {
            memory.record(
                Component::Catalog,
                controller.read_local(Catalog::estimate_memory_bytes).await,
            );
            memory.record(Component::PinTable, storage.controller.estimate_pin_table_bytes());
        }
        sleep(METADATA_INTERVAL).await;
    }
}

/// Keeps the lag metrics of the production groups that this node coordinates, and of its linked partitions.
pub(crate) async fn measure_lag(shards: Arc<ShardService>, operations: Arc<Operations>) {
    loop {
        sleep(LAG_INTERVAL).await;
        let mut groups = Vec::new();
        for shard_id in shards.list_led_shards() {
            groups.extend(list_production_groups(&shards, shard_id).await);
        }
        operations.update_lag_metrics(groups).await;
        operations.update_link_metrics().await;
    }
}

pub(crate) async fn scrub_replicas(shards: Arc<ShardService>, controller: Arc<ControllerService>) {
    loop {
        scrub_files(&shards).await;
        if let Some(replica) = controller.get_replica() {
            replica.verify_checkpoint().await;
        }
    }
}

/// Tells the Raft hosts which peers this node reaches only through a relay, whether its
/// network is slow, and which links of the cluster are saturated.
pub(crate) async fn report_cut_links(storage: Arc<StorageServices>) {
    loop {
        sleep(CUT_LINK_INTERVAL).await;
        let peers = Vec::from_iter(storage.cluster.gossip.get_view().relays.keys().copied());
        if let Some(controller) = storage.controller.get_replica() {
            controller.host.set_cut_links(peers.clone());
        }
        storage.shards.router.set_cut_links(&peers);
        let slow_resource =
            storage.cluster.map.load().slow_nodes.get(&storage.cluster.config.node_id).copied();
        let saturated_links = storage.cluster.gossip.get_view().list_saturated_links();
        for host in storage.shards.router.iter_hosts() {
            if !saturated_links.is_empty() {
                host.record_saturated_links(saturated_links.clone());
            }
            host.set_slow_network(slow_resource == Some(SlowResource::Network));
        }
    }
}
