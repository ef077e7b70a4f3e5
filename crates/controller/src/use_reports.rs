//! How far the nodes have reported their uses of forks to one leader of the controller.

use std::collections::BTreeMap;

use forklog_cluster::Cluster;
use forklog_cluster::protocol::UseReport;
use forklog_core::NodeId;

const MAX_REPORT_AGE_MS: u64 = 5000;

#[derive(Default)]
struct NodeProgress {
    /// [`UseReport::clock_ms`] of its last report.
    reported_ms: Option<u64>,
    /// The time since that report, or since the node or this leader was new.
    silence_ms: u64,
}

#[derive(Default)]
pub(crate) struct ReportTable(BTreeMap<NodeId, NodeProgress>);

impl ReportTable {
    pub fn add_report(&mut self, report: &UseReport) {
        let progress = NodeProgress { reported_ms: Some(report.clock_ms), silence_ms: 0 };
        self.0.insert(report.node_id, progress);
    }

    /// Adds `elapsed_ms` to the silence of each member, and forgets all other nodes.
    pub fn advance_time(&mut self, cluster: &Cluster, elapsed_ms: u64) {
        let map = cluster.map.load();
        let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        let node_ids = storage_ids.chain(map.replay.iter_members().map(|(node_id, _)| node_id));
        self.0 = node_ids.map(|id| (id, self.0.remove(&id).unwrap_or_default())).collect();
        self.0.values_mut().for_each(|node| node.silence_ms += elapsed_ms);
    }

    fn get_recent_report_ms(&self, node_id: NodeId) -> Option<u64> {
        self.0.get(&node_id).filter(|node| node.silence_ms < MAX_REPORT_AGE_MS)?.reported_ms
    }

    /// Whether clients can use all forks: each shard has a leader, a replay node serves if the
    /// cluster has any, and all those nodes report.
    pub fn are_forks_served(&self, cluster: &Cluster) -> bool {
        let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
        let is_reporting = |node_id| self.get_recent_report_ms(node_id).is_some();
        let has_leader = |shard_id| view.get_shard(shard_id).leader.is_some_and(is_reporting);
        map.iter_shards_in_use().all(has_leader)
            && (!map.replay.is_in_use() || map.replay.iter_serving_ids().next().is_some())
            && map.replay.iter_serving_ids().all(is_reporting)
    }

    /// The time of the lease clock up to which all uses are known. It is 0 while a member is silent,
    /// since clients may still reach that node, until the silence has lasted `max_silence_ms`.
    pub fn find_reported_ms(&self, max_silence_ms: u64) -> u64 {
        let awaited_nodes = self.0.iter().filter(|(_, node)| node.silence_ms < max_silence_ms);
        awaited_nodes.map(|(&id, _)| self.get_recent_report_ms(id)).min().flatten().unwrap_or(0)
    }
}
