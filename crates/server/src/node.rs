//! The parts of a running node, shared by all of its tasks.

use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use forklog_api::NodeConfig;
use forklog_core::ShardId;
use forklog_core::catalog::ClusterMap;
use forklog_env::{Environment, Pool};
use forklog_replication::{Channel, Host, Priority};
use forklog_storage::SegmentStore;

use crate::cluster::{Gossip, Peers};
use crate::controller::Controller;
use crate::forks::{ForkAdmission, Resolver};
use crate::memory::Memory;
use crate::metrics::Metrics;
use crate::shards::{FollowerRelay, ShardFiles, ShardMachine};

/// Whose work a request is. It decides the threads, queues, caches and connections that it uses.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum TrafficClass {
    Production,
    Fork,
}

impl TrafficClass {
    pub(crate) fn get_priority(self) -> Priority {
        match self {
            Self::Production => Priority::High,
            Self::Fork => Priority::Low,
        }
    }

    /// The pool for work that is too slow for the production threads.
    pub fn get_worker_pool(self) -> Pool {
        match self {
            Self::Production => Pool::Background,
            Self::Fork => Pool::Fork,
        }
    }

    pub(crate) fn get_rpc_channel(self) -> Channel {
        match self {
            Self::Production => Channel::ControlRpc,
            Self::Fork => Channel::ForkRpc,
        }
    }
}

pub(crate) struct Node {
    pub environment: Environment,
    pub config: NodeConfig,
    pub map: Arc<ArcSwap<ClusterMap>>,
    pub map_confirmations: crate::map_confirmation::MapConfirmations,
    pub gossip: Gossip,
    pub peers: Arc<Peers>,
    pub shards: Host<ShardMachine>,
    pub segments: Arc<SegmentStore>,
    pub files: ShardFiles,
    /// Set once this node has had a replica of the controller.
    pub controller: OnceLock<Controller>,
    pub membership: crate::membership::Membership,
    pub resolver: Arc<Resolver>,
    pub admission: ForkAdmission,
    pub scan_permits: crate::records::ScanPermits,
    pub lost_positions: crate::cluster::LostPositions,
    pub memory: Memory,
    pub promotions: crate::promotion::PromotionResources,
    pub follower_relay: FollowerRelay,
    pub security: crate::security::Security,
    pub metrics: Metrics,
}

impl Node {
    /// One node's clock alone must not date an entry, since it could make the entry expire early.
    pub fn check_cluster_time(&self) -> crate::error::Result<()> {
        if !self.gossip.get_view().clock.is_known() {
            return Err(crate::error::RequestError::not_leader(
                "this node has no report from a peer yet",
            ));
        }
        Ok(())
    }

    /// The shards whose local replica has the leader role.
    pub fn list_led_shards(&self) -> Vec<ShardId> {
        let status = self.shards.get_status();
        status
            .iter()
            .filter(|(_, status)| status.is_established_leader)
            .map(|(shard_id, _)| *shard_id)
            .collect()
    }
}
