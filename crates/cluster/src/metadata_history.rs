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
use crate::remote_events::is_event_since;
use crate::routes::ClientRoutes;
use crate::traffic_class::TrafficClass;

const SLOTS_PER_CLASS: usize = 4096;
const CLIENT_SLOT_COUNT: usize = 2 * SLOTS_PER_CLASS;

/// Identifies a client on all its connections. Clients that share a slot see each other's responses,
/// but no agent shares one with production.
#[wire_format]
#[derive(Clone, Copy)]
pub struct MetadataSlot {
    index: u16,
}

impl MetadataSlot {
    /// The limit of [`Self::limit_topics`] that any count satisfies.
    pub const MAX_TOPIC_LIMIT: usize = 3;

    pub fn new(is_agent: bool, principal_key: u64, client_id: &str) -> Self {
        let digest = u64::from_le_bytes(compute_digest(&(principal_key, client_id))) as usize;
        Self { index: (usize::from(is_agent) * SLOTS_PER_CLASS + digest % SLOTS_PER_CLASS) as u16 }
    }

    /// The client's slot for the requests that name 1 to `limit` topics.
    pub fn limit_topics(self, limit: usize) -> Self {
        Self { index: self.index + (limit.min(Self::MAX_TOPIC_LIMIT) * CLIENT_SLOT_COUNT) as u16 }
    }

    /// The client's slot for the requests that name at least two topics.
    pub fn require_several_topics(self) -> Self {
        Self { index: self.index + ((Self::MAX_TOPIC_LIMIT + 1) * CLIENT_SLOT_COUNT) as u16 }
    }
}

/// For each slot, the microseconds from the start of the process to the last response. An earlier
/// process can have sent any, so an unused slot has the start.
pub(crate) struct MetadataHistory(Box<[AtomicU64]>);

impl MetadataHistory {
    pub fn new() -> Self {
        let slot_count = (MetadataSlot::MAX_TOPIC_LIMIT + 2) * CLIENT_SLOT_COUNT;
        Self((0..slot_count).map(|_| AtomicU64::new(0)).collect())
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

    /// When the latest of the nodes that `routes` lacks was lost.
    pub fn find_last_loss_time(&self, routes: &ClientRoutes) -> Option<Instant> {
        let mut replay_nodes = routes.map.replay.iter_members();
        match routes.are_to_replay_nodes() {
            true if replay_nodes.all(|(_, node)| node.is_serving()) => {
                *self.last_replay_departure.lock()
            }
            // This node can have started after the loss.
            true => self.get_last_replay_move(),
            false => routes.view.absent_nodes.values().map(|node| node.detection_time).max(),
        }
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
        // A minority of the nodes answers Metadata only while it leads a shard.
        let may_have_minority = !routes.view.absent_nodes.is_empty()
            && (0..routes.map.topology.active_shard_count)
                .any(|shard_id| routes.find_shard_leader(shard_id).1.is_none());
        // The first replay node to join replaces the storage nodes.
        let change_time = match routes.are_to_replay_nodes() {
            true => self.get_last_replay_move(),
            false => self.find_last_loss_time(routes),
        };
        if change_time >= Some(start) || may_have_minority {
            return true;
        }
        let calls = routes.list_brokers().into_iter().map(|broker| async move {
            let get_age = || self.call(broker.node_id, class, GetMetadataAge { slot });
            matches!(is_event_since(start, get_age).await, Ok(Some(false)))
        });
        join_all(Vec::from_iter(calls)).await.contains(&false)
    }
}
