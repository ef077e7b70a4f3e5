//! The nodes that a client sees as brokers, leaders and coordinators: either storage nodes or replay
//! nodes, whatever it asks about.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::catalog::ClusterMap;
use forklog_core::membership::NodeState;
use forklog_core::replay::ReplayRouter;
use forklog_core::shard::LogParticipant;
use forklog_core::{LogId, NodeId, Placement, ShardId};
use forklog_replication::LeaderTable;

use crate::cluster::Cluster;
use crate::view::ClusterView;

/// The report of a new leader arrives within this time, also if its rate is limited.
const SUCCESSOR_REPORT_TIMEOUT: Duration = Duration::from_millis(500);

pub struct BrokerEntry<'routes> {
    pub node_id: NodeId,
    pub kafka_address: &'routes str,
    pub rack: Option<&'routes str>,
}

pub struct ClientRoutes {
    pub map: Arc<ClusterMap>,
    pub view: Arc<ClusterView>,
    local_leaders: Arc<LeaderTable>,
    /// Present for a client of the replay nodes.
    replay_router: Option<ReplayRouter>,
}

impl Cluster {
    /// The routes are to the storage nodes unless `prefers_replay_nodes`, or if the cluster has no
    /// replay node.
    pub fn create_routes(&self, prefers_replay_nodes: bool) -> ClientRoutes {
        let (map, view) = (self.map.load_full(), self.gossip.get_view().clone());
        let replay_router =
            (prefers_replay_nodes && map.replay.is_in_use()).then(|| map.replay.create_router());
        let local_leaders = self.gossip.known_leaders.get_table();
        ClientRoutes { map, view, local_leaders, replay_router }
    }
}

impl ClientRoutes {
    pub fn are_to_replay_nodes(&self) -> bool {
        self.replay_router.is_some()
    }

    /// The nodes that can serve. A client forgets all others, so it also gets the absent ones if this
    /// node may itself be cut off, or if no replay node is available.
    pub fn list_brokers(&self) -> Vec<BrokerEntry<'_>> {
        if self.are_to_replay_nodes() {
            return self.list_replay_brokers(self.map.replay.iter_serving_ids().next().is_none());
        }
        self.list_storage_brokers()
    }

    fn list_storage_brokers(&self) -> Vec<BrokerEntry<'_>> {
        let absent = self.view.absent_nodes.iter().filter(|_| !self.view.has_majority);
        let absent = absent.map(|(node_id, absence)| (node_id, &absence.last_report));
        let reports = self.view.live_nodes.iter().chain(absent);
        Vec::from_iter(reports.map(|(&node_id, report)| BrokerEntry {
            node_id,
            kafka_address: &report.kafka_address,
            rack: report.rack.as_deref(),
        }))
    }

    fn list_replay_brokers(&self, includes_unavailable: bool) -> Vec<BrokerEntry<'_>> {
        let nodes = self.map.replay.iter_registered_members().filter(|(_, node)| {
            node.state == NodeState::Active && (node.is_available || includes_unavailable)
        });
        Vec::from_iter(nodes.map(|(node_id, node)| BrokerEntry {
            node_id,
            kafka_address: &node.addresses.kafka_address,
            rack: node.addresses.rack.as_deref(),
        }))
    }

    /// The value of `bootstrap.servers` for a new credential.
    pub fn format_bootstrap_servers(&self) -> String {
        let mut brokers = self.list_replay_brokers(true);
        if brokers.is_empty() || !self.are_to_replay_nodes() {
            brokers = self.list_storage_brokers();
        }
        Vec::from_iter(brokers.iter().map(|broker| broker.kafka_address)).join(",")
    }

    /// The latest term that a report or a local replica shows, and its leader if that is alive.
    pub fn find_shard_leader(&self, shard_id: ShardId) -> (u64, Option<NodeId>) {
        let shard = self.view.get_shard(shard_id);
        match self.local_leaders.get(&shard_id) {
            Some(&(term, leader)) if term > shard.term => {
                (term, self.view.live_nodes.contains_key(&leader).then_some(leader))
            }
            _ => (shard.term, shard.leader),
        }
    }

    /// During a handover it is the former leader, whose refusal names the new one. A client that is
    /// told of no leader backs off.
    fn find_storage_node(&self, shard_id: ShardId) -> Option<NodeId> {
        self.find_shard_leader(shard_id).1.or_else(|| {
            let shard = self.view.get_shard(shard_id);
            let is_recent = shard.leaderless_since?.elapsed() < SUCCESSOR_REPORT_TIMEOUT;
            shard.former_leader.filter(|id| is_recent && self.view.live_nodes.contains_key(id))
        })
    }

    pub fn find_leader(&self, placement: &Placement, log_id: LogId) -> Option<NodeId> {
        match &self.replay_router {
            Some(router) => router.find_leader(placement.root_id, log_id),
            None => {
                let shard_id = self.map.shard_table.get_shard_id(placement, log_id.partition);
                self.find_storage_node(shard_id)
            }
        }
    }

    /// `shard_id` is the current shard of `log`.
    pub fn find_participant_leader(
        &self,
        log: &LogParticipant,
        shard_id: ShardId,
    ) -> Option<NodeId> {
        match &self.replay_router {
            Some(router) => router.find_leader(log.root_id, log.log_id),
            None => self.find_storage_node(shard_id),
        }
    }

    pub fn find_coordinator(&self, shard_id: ShardId) -> Option<NodeId> {
        let leader = self.find_storage_node(shard_id)?;
        self.replay_router.as_ref().map_or(Some(leader), |router| router.find_coordinator(shard_id))
    }

    /// The part of a leader epoch that rises whenever [`Self::find_leader`] can change.
    pub fn get_leader_version(&self, shard_id: ShardId) -> u64 {
        let set = &self.map.replay;
        let version = if self.are_to_replay_nodes() { set.version } else { set.storage_version };
        self.find_shard_leader(shard_id).0
            + u64::from(version)
            + u64::from(self.map.shard_table.get_term_offset(shard_id))
    }
}
