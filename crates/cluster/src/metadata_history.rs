//! When a node has last sent a client a Metadata response after which that client can drop a batch.
//!
//! A client asks any node for Metadata, so the answer needs all nodes that serve it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use forklog_core::compute_digest;
use forklog_encoding::wire_format;
use futures::future::join_all;
use tokio::time::Instant;

use crate::cluster::Cluster;
use crate::protocol::GetMetadataAge;
use crate::routes::ClientRoutes;
use crate::traffic_class::TrafficClass;

const SLOTS_PER_CLASS: usize = 4096;

/// Identifies a client on all its connections. Clients that share a slot see each other's responses,
/// but no agent shares one with production.
#[wire_format]
#[derive(Clone, Copy)]
pub struct MetadataSlot {
    index: u16,
}

impl MetadataSlot {
    pub fn new(is_agent: bool, principal_key: u64, client_id: &str) -> Self {
        let digest = u64::from_le_bytes(compute_digest(&(principal_key, client_id))) as usize;
        Self { index: (usize::from(is_agent) * SLOTS_PER_CLASS + digest % SLOTS_PER_CLASS) as u16 }
    }
}

/// For each slot, the microseconds from the start of the process to the last response. An earlier
/// process can have sent any, so an unused slot has the start.
pub(crate) struct MetadataHistory(Box<[AtomicU64]>);

impl MetadataHistory {
    pub fn new() -> Self {
        Self((0..2 * SLOTS_PER_CLASS).map(|_| AtomicU64::new(0)).collect())
    }

    fn get_entry(&self, slot: MetadataSlot) -> &AtomicU64 {
        &self.0[usize::from(slot.index) % self.0.len()]
    }
}

impl Cluster {
    fn get_uptime_us(&self) -> u64 {
        (self.environment.get_time_since_boot() - self.start_time).as_micros() as u64
    }

    pub fn record_metadata_response(&self, slot: MetadataSlot) {
        self.metadata_history.get_entry(slot).fetch_max(self.get_uptime_us(), Ordering::SeqCst);
    }

    pub fn get_metadata_age(&self, slot: MetadataSlot) -> Duration {
        let response_time_us = self.metadata_history.get_entry(slot).load(Ordering::SeqCst);
        Duration::from_micros(self.get_uptime_us().saturating_sub(response_time_us))
    }

    /// Whether a node of `routes` has recorded a response in `slot` since `start`, or cannot tell.
    /// It needs [`forklog_core::Feature::TransactionGuards`].
    pub async fn may_have_sent_metadata(
        &self,
        routes: &ClientRoutes,
        class: TrafficClass,
        slot: MetadataSlot,
        start: Instant,
    ) -> bool {
        let last_loss_time = match routes.are_to_replay_nodes() {
            true => self.get_last_replay_move(),
            false => routes.view.absent_nodes.values().map(|node| node.detection_time).max(),
        };
        // A minority of the nodes answers Metadata only while it leads a shard.
        let may_have_minority = !routes.view.absent_nodes.is_empty()
            && (0..routes.map.topology.active_shard_count)
                .any(|shard_id| routes.find_shard_leader(shard_id).1.is_none());
        if last_loss_time >= Some(start) || may_have_minority {
            return true;
        }
        let calls = routes.list_brokers().into_iter().map(|broker| async move {
            let age = self.call(broker.node_id, class, GetMetadataAge { slot }).await;
            // The age was read before this instant, so a slow call only makes it look more recent.
            age.is_ok_and(|age| age > start.elapsed())
        });
        join_all(Vec::from_iter(calls)).await.contains(&false)
    }
}
