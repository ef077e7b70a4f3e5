//! Finds the partitions whose forks are read too much for one replay node.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{LogId, TopicId};

const WINDOW_MS: u64 = 3000;
/// Any node serves this much with ease, so a second copy would not repay its cache misses.
const MIN_WINDOW_BYTES: u64 = 32 << 20;
/// Hashing cannot spread fewer forks evenly.
const MIN_FORKS_PER_NODE: usize = 2;
const MAX_REPORTED_PARTITIONS: u64 = 32;
const MAX_COUNTED_FORKS: usize = 256;
/// A partition keeps its nodes for this long after it last needed them.
const RETENTION_MS: u64 = 300_000;

/// The bytes that forks' readers were sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReadLoad {
    /// By partition of a topic: the bytes, and some of the forks that were read.
    partitions: BTreeMap<LogId, (u64, BTreeSet<TopicId>)>,
    /// Includes the partitions that were left out.
    total_bytes: u64,
}

impl ReadLoad {
    pub fn add_reads(
        &mut self,
        root_log_id: LogId,
        byte_count: u64,
        fork_ids: impl IntoIterator<Item = TopicId>,
    ) {
        let (total, known_ids) = self.partitions.entry(root_log_id).or_default();
        *total += byte_count;
        self.total_bytes += byte_count;
        known_ids.extend(fork_ids.into_iter().take(MAX_COUNTED_FORKS - known_ids.len()));
    }

    /// Leaves out the partitions that are too small a part of one node's load to be hot.
    pub fn remove_small_partitions(&mut self) {
        self.partitions
            .retain(|_, (byte_count, _)| *byte_count >= self.total_bytes / MAX_REPORTED_PARTITIONS);
    }
}

/// All times are on one monotonic clock.
#[derive(Default)]
pub struct HotPartitionDetector {
    load: ReadLoad,
    window_start_ms: u64,
    last_needed_ms: BTreeMap<LogId, u64>,
}

impl HotPartitionDetector {
    pub fn add_load(&mut self, load: ReadLoad) {
        let total_bytes = self.load.total_bytes + load.total_bytes;
        for (log_id, (byte_count, fork_ids)) in load.partitions {
            self.load.add_reads(log_id, byte_count, fork_ids);
        }
        self.load.total_bytes = total_bytes;
    }

    /// At the end of a window, returns the successor of `current` if that differs. It gives a
    /// partition enough nodes that it takes at most half of each one's even share.
    pub fn plan_node_counts(
        &mut self,
        now_ms: u64,
        serving_count: usize,
        current: &BTreeMap<LogId, u32>,
    ) -> Option<BTreeMap<LogId, u32>> {
        if now_ms - self.window_start_ms < WINDOW_MS {
            return None;
        }
        self.window_start_ms = now_ms;
        let ReadLoad { partitions, total_bytes } = std::mem::take(&mut self.load);
        let mut planned = current.clone();
        planned.retain(|log_id, _| {
            now_ms - *self.last_needed_ms.entry(*log_id).or_insert(now_ms) < RETENTION_MS
        });
        self.last_needed_ms.retain(|log_id, _| planned.contains_key(log_id));
        for (log_id, (byte_count, fork_ids)) in partitions {
            let node_count = (2 * serving_count as u64 * byte_count)
                .div_ceil(total_bytes.max(1))
                .min(serving_count.min(fork_ids.len() / MIN_FORKS_PER_NODE) as u64)
                as u32;
            if byte_count >= MIN_WINDOW_BYTES && node_count >= *planned.get(&log_id).unwrap_or(&2) {
                planned.insert(log_id, node_count);
                self.last_needed_ms.insert(log_id, now_ms);
            }
        }
        (planned != *current).then_some(planned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log_id(partition: u32) -> LogId {
        LogId { owner_id: 1, partition }
    }

    /// `partitions` has the MiB and the fork count of each.
    fn create_detector(partitions: &[(u64, u64)]) -> HotPartitionDetector {
        let (mut detector, mut load) = (HotPartitionDetector::default(), ReadLoad::default());
        for (partition, (size_mb, fork_count)) in (0..).zip(partitions) {
            load.add_reads(create_log_id(partition), size_mb << 20, 0..*fork_count);
        }
        detector.add_load(load);
        detector
    }

    #[test]
    fn spreads_a_partition_with_a_large_share_many_bytes_and_many_forks() {
        for (partitions, expected_count) in [
            (vec![(1000, 50)], Some(4)),
            (vec![(1000, 5)], Some(2)),
            (vec![(1000, 3)], None),
            (vec![(10, 50)], None),
            (vec![(100, 50); 8], None),
            ([vec![(300, 50)], vec![(100, 50); 7]].concat(), Some(3)),
        ] {
            let planned =
                create_detector(&partitions).plan_node_counts(WINDOW_MS, 4, &BTreeMap::new());
            let expected = expected_count.map(|count| BTreeMap::from([(create_log_id(0), count)]));
            assert_eq!(planned, expected, "{partitions:?}");
        }
    }

    #[test]
    fn partition_keeps_its_nodes_for_the_retention_time() {
        let mut detector = create_detector(&[(1000, 50)]);
        let current = detector.plan_node_counts(WINDOW_MS, 4, &BTreeMap::new()).unwrap();
        assert_eq!(detector.plan_node_counts(RETENTION_MS, 4, &current), None);
        let planned = detector.plan_node_counts(WINDOW_MS + RETENTION_MS, 4, &current);
        assert_eq!(planned, Some(BTreeMap::new()));
    }
}
