//! The layout of the preloaded history. It follows from the workload, so any reader knows the
//! record and the timestamp at each offset.

use rand::Rng;

use crate::workload::{BYTES_PER_MB, Workload};

const HISTORY_SPAN_MS: i64 = 24 * 3_600_000;
/// A deep partition holds this many replays, so that old fork points differ.
const DEPTH_IN_REPLAYS: f64 = 1.25;
const SHALLOW_RECORD_COUNT: i64 = 64;

/// Some partitions are deep enough for a whole replay; the others hold a few records. The deep ones are
/// spread over the topic, since consecutive partitions have the same leader. Partition 0 is deep.
#[derive(Clone, Copy, Debug)]
pub struct HistoryLayout {
    deep_partition_count: u32,
    /// Each range of this many partitions has one deep partition at most.
    stride: u32,
    pub deep_record_count: i64,
    /// At most `deep_record_count`.
    pub replay_record_count: i64,
    end_timestamp: i64,
}

impl HistoryLayout {
    pub fn new(workload: &Workload, mean_record_size: usize, end_timestamp: i64) -> Self {
        let count_records =
            |size_mb: f64| (size_mb * BYTES_PER_MB) as i64 / mean_record_size as i64;
        let history_mb = workload.history_mb as f64;
        let replay_capacity = history_mb / (workload.replay_mb * DEPTH_IN_REPLAYS);
        let deep_partition_count = (replay_capacity as u32).clamp(1, workload.partitions);
        let deep_record_count = count_records(history_mb) / i64::from(deep_partition_count);
        Self {
            deep_partition_count,
            stride: workload.partitions / deep_partition_count,
            deep_record_count,
            replay_record_count: count_records(workload.replay_mb).max(1).min(deep_record_count),
            end_timestamp,
        }
    }

    /// The position in the range varies, because codecs and workers go round the partitions.
    fn get_deep_partition(&self, range_index: u32) -> u32 {
        range_index * self.stride + range_index % self.stride
    }

    pub fn choose_deep_partition(&self, random: &mut impl Rng) -> u32 {
        self.get_deep_partition(random.random_range(0..self.deep_partition_count))
    }

    pub fn get_record_count(&self, partition: u32) -> i64 {
        let range_index = partition / self.stride;
        if range_index < self.deep_partition_count
            && partition == self.get_deep_partition(range_index)
        {
            self.deep_record_count
        } else {
            self.deep_record_count.min(SHALLOW_RECORD_COUNT)
        }
    }

    /// Timestamps rise strictly, over about one day that ends before production starts.
    pub fn get_timestamp(&self, partition: u32, offset: i64) -> i64 {
        let record_count = self.get_record_count(partition);
        self.end_timestamp - (record_count - offset) * (HISTORY_SPAN_MS / record_count).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Profile;

    #[test]
    fn freight_has_160_partitions_that_hold_a_whole_replay() {
        let layout = HistoryLayout::new(&Profile::Freight.get_workload(), 1000, 1 << 40);
        assert_eq!(layout.replay_record_count, 54_000);
        let is_deep = |partition: &u32| layout.get_record_count(*partition) == 67_500;
        let counts =
            [0..500, 500..1000, 1000..1500, 1500..2000].map(|range| range.filter(is_deep).count());
        assert_eq!(counts, [42, 41, 42, 35]);
        assert_eq!(layout.get_record_count(1), SHALLOW_RECORD_COUNT);
        assert_eq!(layout.get_timestamp(0, 0), (1 << 40) - HISTORY_SPAN_MS);
        assert!(layout.get_timestamp(0, 67_499) < 1 << 40);
    }
}
