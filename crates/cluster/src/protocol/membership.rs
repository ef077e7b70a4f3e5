//! Requests about a node's membership and its replicas.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::{Group, LatencyReport};
use forklog_core::{LogId, NodeId, ShardId, TopicId};
use forklog_replication::{ReplicaSummary, SuffixReplacement};
use serde::{Deserialize, Serialize};

use super::typing::define_requests;

define_requests! {
    pub enum MembershipRequest {
        /// Registers the sender, and fetches the cluster map if it is newer than the sender's.
        JoinCluster {
            peer_address: String,
            rack: Option<String>,
            /// The node has no cluster map, and is not an initial node.
            is_new: bool,
            /// Of the node's cluster map. Both are 0 without one.
            cluster_uid: u64,
            map_version: u64,
        } -> Option<Arc<ClusterMap>> = 0;
        GetLoad -> LoadReport = 1;
        GetReplicaSummaries -> Vec<(Group, ReplicaSummary)> = 2;
        /// Reads the state from which a forced recovery continues.
        GetForcedEndOffsets { shard_id: ShardId } -> Vec<(LogId, i64)> = 3;
        ForceSoleVoter { group: Group, version: u64, term: u64 } -> () = 4;
        GetFormationState -> FormationState = 5;
        StartFormation { boot_id: u64 } -> () = 6;
        ListDivergedGroups -> Vec<Group> = 7;
        /// Tells the sender's new address without the controller, and returns the receiver's addresses
        /// of the storage nodes. Only a guest sends it, to a process that has sent its identity.
        AnnounceAddress { peer_address: String } -> Vec<String> = 8;
        GetReplicaHealth -> ReplicaHealth = 9;
        GetControllerCommitIndex -> u64 = 10;
        /// Like `ForceSoleVoter` for the controller.
        ForceController { version: u64, term: u64, replacement: SuffixReplacement } -> () = 11;
        GetSeenCounters -> SeenCounters = 12;
        /// Whether the node's replica of `shard_id`, the parent or the child of a split, would have the
        /// moved state after a forced recovery. It needs `Feature::ReopenedSplits`.
        CheckMovedState { shard_id: ShardId, child_id: ShardId } -> bool = 13;
        /// Only for a node whose release has `Feature::Restores`.
        ConfirmDisk -> () = 70;
        TakeLatencyReport -> LatencyReport = 90;
    }
}

/// How often a node measures its [`LoadReport`].
pub const LOAD_SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

impl JoinCluster {
    pub fn new(config: &NodeConfig, map: &ClusterMap) -> Self {
        Self {
            peer_address: config.get_advertised_peer_address().into(),
            rack: config.rack.clone(),
            is_new: map.version == 0 && config.get_initial_nodes().is_empty(),
            cluster_uid: map.cluster_uid,
            map_version: map.version,
        }
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ShardLoad {
    pub disk_bytes: u64,
    /// The mean over `measured_time`, and then a moving average over `load_window_ms`.
    pub append_bytes_per_second: f64,
    pub measured_time: Duration,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LoadReport {
    pub shards: BTreeMap<ShardId, ShardLoad>,
    /// How long the WAL sync in progress has taken.
    pub sync_latency: Duration,
    pub disk_used_bytes: u64,
    pub disk_capacity_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ReplicaHealth {
    /// The groups in which the node's replica has lost data, and too few other voters are intact.
    pub stalled_groups: Vec<Group>,
    /// `None` unless the node leads the controller.
    pub in_sync_controllers: Option<Vec<NodeId>>,
}

/// The highest values that a node has seen, which a forced recovery must exceed.
#[derive(Serialize, Deserialize)]
pub struct SeenCounters {
    /// From the node's view, so it includes the shards of which the node has no replica.
    pub shard_terms: BTreeMap<ShardId, u64>,
    /// The highest ID of a topic or fork in the node's shard replicas.
    pub last_id: TopicId,
}

#[derive(Serialize, Deserialize)]
pub struct FormationState {
    /// The node has a cluster map, or a report from a node that has one.
    pub is_cluster_known: bool,
    pub initial_node_ids: Vec<NodeId>,
    pub uptime: Duration,
    pub boot_id: u64,
}
