//! The periodic tasks of the controller's leader.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::catalog::{Catalog, CatalogCommand, PinTable};
use forklog_core::membership::{NodeEntry, NodeState, Topology, assign_replicas};
use tokio::time::{Instant, sleep};

use super::Controller;
use crate::cluster::{RELEASE_0_2_VERSION, publish_map};
use crate::error::Result;
use crate::node::{Node, TrafficClass};
use crate::shards::ShardRequest;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
const MIN_PIN_TABLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_PIN_TABLE_INTERVAL: Duration = Duration::from_secs(10);
/// About a millisecond of work.
const PIN_ROWS_BETWEEN_YIELDS: u32 = 50_000;

pub(super) fn get_controller(node: &Node) -> &Controller {
    node.controller.get().expect("the task runs on voters only")
}

/// Forms the cluster, and finishes the deletion of topics.
pub(super) async fn maintain_catalog(node: Arc<Node>) {
    let controller = get_controller(&node);
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        if !controller.is_leader() {
            continue;
        }
        let map = controller.read_local(|catalog| catalog.get_map().clone()).await;
        publish_map(&node, map.clone());
        if map.topology.shards.is_empty() {
            let _ = bootstrap_cluster(&node).await;
        }
        crate::cluster::raise_protocol_version(&node).await;
        let deletions =
            map.deleted_topics.iter().map(|topic| finish_deletion(&node, topic.placement));
        futures::future::join_all(deletions).await;
    }
}

/// Waits for all initial nodes, since their racks decide the placement.
async fn bootstrap_cluster(node: &Node) -> Result<()> {
    let (controller, view) = (get_controller(node), node.gossip.get_view().clone());
    let create_entry = |forklog_api::InitialNode { node_id, peer_address }| {
        let rack = view.live_nodes.get(&node_id)?.rack.clone();
        Some((node_id, NodeEntry { peer_address, rack, state: NodeState::Active }))
    };
    let nodes: Option<BTreeMap<_, _>> =
        node.config.get_initial_nodes().into_iter().map(create_entry).collect();
    if let Some(nodes) = nodes.filter(|nodes| !nodes.is_empty()) {
        let racks: Vec<_> = nodes.iter().map(|(id, entry)| (*id, entry.rack.clone())).collect();
        let shards = assign_replicas(&racks, node.config.get_initial_shard_count());
        let topology = Topology::new(nodes, super::list_initial_voters(node), shards);
        // A topic ID on the wire starts with this, and must not be zero.
        let cluster_uid = node.environment.generate_random_u64() | 1;
        let versions = topology.nodes.keys().map(|id| view.live_nodes[id].max_protocol_version);
        // The first map has the final version. Release 0.1 would publish the one without a topology.
        if let Some(version) = versions.min().filter(|version| *version >= RELEASE_0_2_VERSION) {
            controller.commit(node, &CatalogCommand::RaiseProtocolVersion { version }).await?;
        }
        controller.commit(node, &CatalogCommand::Bootstrap { cluster_uid, topology }).await?;
    }
    Ok(())
}

async fn finish_deletion(node: &Arc<Node>, placement: forklog_core::Placement) -> Result<()> {
    let topic_id = placement.root_id;
    let close_topic = |shard_id| {
        node.call_shard_leader::<()>(
            TrafficClass::Production,
            shard_id,
            ShardRequest::CloseTopic { shard_id, topic_id },
        )
    };
    futures::future::try_join_all(placement.iter_shard_ids().map(close_topic)).await?;
    get_controller(node)
        .commit(node, &CatalogCommand::FinishTopicDeletion { topic_id })
        .await
        .map(drop)
}

/// Rebuilds the table after drops and retention, in a tenth of one thread's time at most.
pub(super) async fn maintain_pin_table(node: Arc<Node>) {
    let controller = get_controller(&node);
    let mut interval = MIN_PIN_TABLE_INTERVAL;
    loop {
        sleep(interval).await;
        if !controller.is_leader() {
            controller.pin_table.store(None);
            continue;
        }
        let table_index = controller.pin_table.load().as_ref().map(|table| table.catalog_index);
        if table_index >= Some(controller.read_local(Catalog::get_release_index).await) {
            continue;
        }
        let Ok(snapshot) = controller.read_confirmed(&node, Catalog::take_snapshot).await else {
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
        controller.pin_table.store(Some(Arc::new(table)));
        interval =
            (start_time.elapsed() * 10).clamp(MIN_PIN_TABLE_INTERVAL, MAX_PIN_TABLE_INTERVAL);
    }
}
