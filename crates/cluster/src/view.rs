//! One node's view of the others. It is only a hint for routing and admission.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{NodeId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::clock::ClusterClock;
use crate::error::{RequestError, Result};

/// A new leader reports its followers within this time.
const IN_SYNC_REPORT_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskReport {
    pub used_bytes: u64,
    /// What `used_bytes` can grow to.
    pub limit_bytes: u64,
    /// The part that only pins and tails hold.
    pub fork_held_bytes: u64,
    pub is_over_fork_budget: bool,
    pub is_full: bool,
    /// It is nearly full, or appends at their recent peak rate would fill it within a few seconds.
    /// Peers are not told.
    #[serde(skip)]
    pub is_low: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedShard {
    pub shard_id: ShardId,
    pub term: u64,
    pub in_sync_replicas: Vec<NodeId>,
}

#[forklog_encoding::wire_format]
#[derive(Clone, Debug, Default, PartialEq)]
pub struct NodeReport {
    /// The further idempotency keys for which it has memory, by traffic class.
    #[tag(36)]
    pub overflow_key_slots: [u32; 2],
    /// The peers to which it cannot send as fast as its shards append.
    #[tag(101)]
    pub saturated_peers: Vec<NodeId>,
    /// The shards whose writes fail or hang on its disk.
    #[tag(102)]
    pub write_blocked_shards: Vec<ShardId>,
    #[tag(180)]
    pub http_address: String,
    pub kafka_address: String,
    pub rack: Option<String>,
    /// Its next report follows within this time.
    pub interval: Duration,
    /// The version of its binary.
    pub release: String,
    pub max_protocol_version: u32,
    pub damaged_segment_count: u32,
    pub led_shards: Vec<LedShard>,
    /// The term in which it leads the controller.
    pub controller_term: Option<u64>,
    pub map_version: u64,
    /// The highest catalog index on which its stored state depends.
    pub catalog_index: u64,
    pub recovering_replica_count: u32,
    pub disk: DiskReport,
    pub is_memory_exhausted: bool,
}

#[derive(Clone, Debug, Default)]
pub struct ShardView {
    pub leader: Option<NodeId>,
    /// Never falls, so that leader epochs only rise.
    pub term: u64,
    pub in_sync_replicas: Vec<NodeId>,
    /// Without a `leader`, the last known one.
    pub former_leader: Option<NodeId>,
    /// When the last known leader was lost.
    pub leaderless_since: Option<Instant>,
    /// When this node learned of `term`, and of the term before it.
    pub term_starts: [Option<Instant>; 2],
}

impl ShardView {
    /// Whether it has a leader that cannot commit, since no majority of `replica_count` is in sync.
    pub fn lacks_quorum(&self, replica_count: usize) -> bool {
        self.leader.is_some()
            && 2 * self.in_sync_replicas.len() <= replica_count
            && self.term_starts[0].is_some_and(|time| time.elapsed() >= IN_SYNC_REPORT_DELAY)
    }
}

/// Why a peer does not count as alive.
pub struct Absence {
    pub last_report: Arc<NodeReport>,
    pub last_report_time: Instant,
    /// When its connection ended, or its report became overdue.
    pub detection_time: Instant,
    /// Otherwise its connection is open and silent.
    pub is_disconnected: bool,
}

pub struct ClusterView {
    /// The storage nodes that reported recently, this one included.
    pub live_nodes: BTreeMap<NodeId, Arc<NodeReport>>,
    /// The nodes that have reported since this one started, but are not live.
    pub absent_nodes: BTreeMap<NodeId, Absence>,
    /// How far each live peer's wall clock is ahead of this node's.
    pub clock_offsets_ms: BTreeMap<NodeId, i64>,
    /// For each live peer whose direct link is down, the node that carries the calls to it.
    pub relays: BTreeMap<NodeId, NodeId>,
    /// Most members, this one included, have reported on time.
    pub has_majority: bool,
    /// It has no majority, and none of the nodes that have reported on time leads a shard.
    pub is_isolated: bool,
    /// The latest time at which a peer that is still absent was lost without closing its connections.
    pub silent_loss_time: Option<Instant>,
    pub controller_leader: Option<NodeId>,
    pub highest_catalog_index: u64,
    shards: Vec<ShardView>,
    pub clock: ClusterClock,
}

impl ClusterView {
    /// Returns (sender, receiver) of each saturated link between live nodes.
    pub fn list_saturated_links(&self) -> Vec<(NodeId, NodeId)> {
        let links = self.live_nodes.iter().flat_map(|(&sender, report)| {
            report.saturated_peers.iter().map(move |&receiver| (sender, receiver))
        });
        links.filter(|(_, receiver)| self.live_nodes.contains_key(receiver)).collect()
    }

    /// See [`forklog_core::shard::KeyOwner::overflow_slot_count`].
    pub fn count_overflow_key_slots(&self, class: crate::TrafficClass) -> u32 {
        self.live_nodes
            .values()
            .map(|report| report.overflow_key_slots[class as usize])
            .min()
            .unwrap_or(0)
    }

    pub fn new(
        previous: Option<&Self>,
        live_nodes: BTreeMap<NodeId, Arc<NodeReport>>,
        clock: ClusterClock,
        is_member: impl Fn(NodeId) -> bool,
    ) -> Self {
        let now = Instant::now();
        let remove_leader = |shard: &ShardView| ShardView {
            term: shard.term,
            term_starts: shard.term_starts,
            former_leader: shard.leader.or(shard.former_leader),
            leaderless_since: shard.leaderless_since.or(Some(now)),
            ..ShardView::default()
        };
        let previous_shards = previous.into_iter().flat_map(|view| &view.shards);
        let mut shards: Vec<_> = previous_shards.map(remove_leader).collect();
        for (&node_id, report) in &live_nodes {
            for LedShard { shard_id, term, in_sync_replicas } in report.led_shards.iter().cloned() {
                shards.resize(shards.len().max(shard_id as usize + 1), ShardView::default());
                if term >= shards[shard_id as usize].term {
                    let known = &shards[shard_id as usize];
                    let term_starts = match term - known.term {
                        0 => known.term_starts,
                        _ if known.term == 0 => [Some(now), None],
                        1 => [Some(now), known.term_starts[0]],
                        _ => [Some(now); 2],
                    };
                    shards[shard_id as usize] = ShardView {
                        term_starts,
                        leader: Some(node_id),
                        term,
                        in_sync_replicas,
                        former_leader: None,
                        leaderless_since: None,
                    };
                }
            }
        }
        let controller_terms =
            live_nodes.iter().filter_map(|(id, report)| Some((report.controller_term?, *id)));
        // Another node can be of a history that a forced recovery has abandoned.
        let member_reports = live_nodes.iter().filter(|(node_id, _)| is_member(**node_id));
        let catalog_indexes = member_reports.map(|(_, report)| report.catalog_index);
        Self {
            controller_leader: controller_terms.max().map(|(_, node_id)| node_id),
            highest_catalog_index: catalog_indexes
                .chain(previous.map(|view| view.highest_catalog_index))
                .max()
                .unwrap_or(0),
            relays: BTreeMap::new(),
            has_majority: false,
            is_isolated: true,
            silent_loss_time: None,
            live_nodes,
            absent_nodes: BTreeMap::new(),
            clock_offsets_ms: BTreeMap::new(),
            shards,
            clock,
        }
    }

    pub fn get_shard(&self, shard_id: ShardId) -> &ShardView {
        static UNKNOWN: ShardView = ShardView {
            leader: None,
            term: 0,
            in_sync_replicas: Vec::new(),
            former_leader: None,
            leaderless_since: None,
            term_starts: [None; 2],
        };
        self.shards.get(shard_id as usize).unwrap_or(&UNKNOWN)
    }

    /// Returns the leader of `shard_id`, or a retriable error that names `partition`.
    pub fn get_partition_leader(&self, shard_id: ShardId, partition: u32) -> Result<NodeId> {
        let create_error =
            || RequestError::not_leader(format!("partition {partition} has no leader"));
        self.get_shard(shard_id).leader.ok_or_else(create_error)
    }

    /// How far the wall clock of a live node is ahead of the median of all.
    pub fn get_clock_error_ms(&self, node_id: NodeId) -> i64 {
        let mut offsets_ms: Vec<_> = self.clock_offsets_ms.values().copied().chain([0]).collect();
        let middle = offsets_ms.len() / 2;
        let median_ms = *offsets_ms.select_nth_unstable(middle).1;
        self.clock_offsets_ms.get(&node_id).unwrap_or(&0) - median_ms
    }

    pub fn get_highest_term(&self) -> u32 {
        self.shards.iter().map(|shard| shard.term as u32).max().unwrap_or(0)
    }

    pub fn find_node_over_fork_budget(
        &self,
        mut node_ids: impl Iterator<Item = NodeId>,
    ) -> Option<NodeId> {
        node_ids.find(|node_id| {
            self.live_nodes.get(node_id).is_some_and(|report| report.disk.is_over_fork_budget)
        })
    }
}
