//! The periodic tasks of the controller's leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use forklog_cluster::protocol::DESCRIPTOR_LEASE;
use forklog_cluster::{Cluster, Result, publish_map, raise_protocol_version};
use forklog_core::NodeId;
use forklog_core::catalog::{Catalog, CatalogCommand, PinTable};
use forklog_core::membership::{
    NodeEntry, NodeState, Topology, assign_replicas, get_controller_size,
};
use tokio::time::{Instant, sleep};

use crate::deletions::TopicDeletions;
use crate::replica::CatalogReplica;
use crate::restore::{check_identity, record_restore};

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PIN_TABLE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_PIN_TABLE_INTERVAL: Duration = Duration::from_secs(10);
/// About a millisecond of work.
const PIN_ROWS_BETWEEN_YIELDS: u32 = 50_000;

/// Forms the cluster, and finishes the deletion of topics.
pub(crate) async fn maintain_catalog(replica: Arc<CatalogReplica>) {
    let mut deletions = TopicDeletions::default();
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if !replica.is_leader() {
            deletions = TopicDeletions::default();
            continue;
        }
        let (map, index) =
            replica.read_local(|catalog| (catalog.get_map().clone(), catalog.get_index())).await;
        replica.cluster.record_catalog_index(index);
        publish_map(&replica.cluster, map.clone());
        if map.topology.shards.is_empty() {
            let _ = bootstrap_cluster(&replica).await;
        }
        if check_identity(&map, replica.cluster.get_process_identity().cluster_uid).is_err() {
            let _ = record_restore(&replica).await;
            continue;
        }
        raise_protocol_version(&replica.cluster).await;
        deletions.finish_deletions(&replica, &map).await;
    }
}

/// Waits for all initial nodes, since their racks decide the placement.
async fn bootstrap_cluster(replica: &CatalogReplica) -> Result<()> {
    let view = replica.cluster.gossip.get_view().clone();
    let create_entry = |forklog_api::InitialNode { node_id, peer_address }| {
        let rack = view.live_nodes.get(&node_id)?.rack.clone();
        Some((node_id, NodeEntry { peer_address, rack, state: NodeState::Active }))
    };
    let nodes: Option<BTreeMap<_, _>> =
        replica.cluster.config.get_initial_nodes().into_iter().map(create_entry).collect();
    if let Some(nodes) = nodes.filter(|nodes| !nodes.is_empty()) {
        let racks: Vec<_> = nodes.iter().map(|(id, entry)| (*id, entry.rack.clone())).collect();
        let shards = assign_replicas(&racks, replica.cluster.config.get_initial_shard_count());
        let topology = Topology::new(nodes, list_initial_voters(&replica.cluster), shards);
        // A topic ID on the wire starts with this, and must not be zero.
        let cluster_uid = replica.cluster.environment.generate_random_u64() | 1;
        let versions = topology.nodes.keys().map(|id| view.live_nodes[id].max_protocol_version);
        // The first map has the final version.
        if let Some(version) = versions.min() {
            replica.commit(&CatalogCommand::RaiseProtocolVersion { version }).await?;
        }
        replica.commit(&CatalogCommand::Bootstrap { cluster_uid, topology }).await?;
    }
    Ok(())
}

/// Rebuilds the table after drops and retention, in a tenth of one thread's time at most.
pub(crate) async fn maintain_pin_table(
    replica: Arc<CatalogReplica>,
    pin_table: Arc<ArcSwapOption<PinTable>>,
) {
    let mut interval = MIN_PIN_TABLE_INTERVAL;
    loop {
        sleep(interval).await;
        if !replica.is_leader() {
            pin_table.store(None);
            continue;
        }
        let table_index = pin_table.load().as_ref().map(|table| table.catalog_index);
        if table_index >= Some(replica.read_local(Catalog::get_release_index).await) {
            continue;
        }
        let Ok(snapshot) = replica.read_confirmed(Catalog::take_snapshot).await else {
            continue;
        };
        let start_time = Instant::now();
        let (mut table, forks) = PinTable::new(snapshot);
        let mut row_count = 0;
        for fork in forks {
            table.add_fork(&fork);
            row_count += 1 + fork.prefixes.get_row_count();
            if row_count >= PIN_ROWS_BETWEEN_YIELDS {
                row_count = 0;
                tokio::task::yield_now().await;
            }
        }
        interval =
            (start_time.elapsed() * 10).clamp(MIN_PIN_TABLE_INTERVAL, MAX_PIN_TABLE_INTERVAL);
        // A shard that has acted on the table refuses descriptors with a lower catalog index. After
        // this delay, no valid lease has one.
        sleep(DESCRIPTOR_LEASE.get_grantor_duration()).await;
        pin_table.store(Some(Arc::new(table)));
    }
}

/// The first voters are the initial nodes with the lowest IDs.
pub(crate) fn list_initial_voters(cluster: &Cluster) -> Vec<NodeId> {
    let nodes = cluster.config.get_initial_nodes();
    nodes.iter().take(get_controller_size(nodes.len())).map(|initial| initial.node_id).collect()
}
