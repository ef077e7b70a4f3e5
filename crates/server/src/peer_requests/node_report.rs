//! The parts of a node's report that its replicas provide.

use std::collections::BTreeSet;

use forklog_cluster::{DiskReport, LedShard, LocalNode, NodeReport};
use forklog_core::Feature;

use crate::services::Services;

impl LocalNode for Services {
    fn complete_report(&self, report: &mut NodeReport) {
        let Some(storage) = self.get_storage() else { return };
        let (shards, controller) =
            (storage.shards.router.get_status(), storage.controller.get_status());
        let led_shards = shards.iter().filter(|(_, status)| status.is_established_leader);
        report.led_shards.extend(led_shards.map(|(&shard_id, status)| LedShard {
            shard_id,
            term: status.term,
            in_sync_replicas: status.in_sync_replicas.clone(),
        }));
        report.controller_term = controller
            .values()
            .find(|status| status.is_established_leader)
            .map(|status| status.term);
        let (statuses, node_id) =
            (shards.values().chain(controller.values()), self.cluster.config.node_id);
        let recovering = statuses
            .filter(|status| status.is_recovering && status.configuration.is_voter(node_id));
        report.recovering_replica_count = recovering.count() as u32;
        report.damaged_segment_count = storage.shards.count_damaged_segments();
        report.catalog_index = report.catalog_index.max(storage.shards.get_catalog_index());
        report.disk = DiskReport::clone(&storage.shards.disk_report.load());
        report.is_memory_exhausted = self.admission.memory.is_exhausted();
        if self.cluster.supports(Feature::BottleneckReports) {
            let peers = shards.values().flat_map(|status| &status.saturated_followers);
            report.saturated_peers = BTreeSet::from_iter(peers.copied()).into_iter().collect();
            let blocked_shards = shards.iter().filter(|(_, status)| status.is_write_blocked);
            report.write_blocked_shards = blocked_shards.map(|(&shard_id, _)| shard_id).collect();
        }
        if self.cluster.supports(Feature::KeyOverflow) {
            report.overflow_key_slots = self.admission.memory.key_overflow.count_free_slots();
        }
    }
}
