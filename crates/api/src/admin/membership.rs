//! Changes of a cluster's nodes.

use std::collections::BTreeSet;
use std::fmt::{self, Display};

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    #[default]
    Active = 0,
    /// Its replicas move to other nodes, and it gets no new ones.
    Draining = 1,
    /// It is draining, and is removed once it holds no replica.
    Removing = 2,
    /// Final. Its ID is never reused.
    Removed = 3,
}

impl Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterFormation {
    /// False if the cluster existed before the request.
    pub is_new: bool,
    pub node_ids: Vec<u32>,
}

/// Why a node is not ready until `cluster confirm-disks`.
pub const UNCONFIRMED_DISK_MESSAGE: &str = "the data directories of most replicas of a group were \
    copied or changed, so they can lack acknowledged records; if they are current, run `forklog \
    cluster confirm-disks`, and if they are a backup, see `forklog restore`";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryRequest {
    pub lost_node_ids: BTreeSet<u32>,
    /// All other storage nodes. It can be empty without `accepts_data_loss`.
    #[serde(default)]
    pub survivor_node_ids: BTreeSet<u32>,
    pub accepts_data_loss: bool,
}

/// A group that has lost its majority, and the replica from which it continues.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecoveredGroup {
    /// `None` for the controller.
    pub shard_id: Option<u32>,
    pub survivor_id: u32,
    /// The end of the survivor's Raft log. Any later entry is lost.
    pub last_index: u64,
    /// The survivor's own disk was erased, restored or corrupt, so it can lack any amount of data.
    pub is_survivor_suspect: bool,
    /// The forks that were dropped, since they inherit lost records. It is 0 in a preview.
    pub dropped_fork_count: u64,
    /// Their names.
    #[serde(default)]
    pub dropped_forks: Vec<String>,
}

/// A group whose replicas are moving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReplicaMove {
    /// `None` for the controller.
    pub shard_id: Option<u32>,
    /// The voters and learners.
    pub members: Vec<u32>,
    pub target_replicas: Vec<u32>,
}
