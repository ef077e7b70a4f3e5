//! Attributes disk usage to forks.

use std::ops::Range;

use forklog_env::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::fork::{Extent, ForkDescriptor};
use crate::shard::HeldChunk;
use crate::{LogId, TopicId};

/// What one shard stores only for forks.
#[derive(Default, Serialize, Deserialize)]
pub struct ShardHoldings {
    /// Chunks below a topic's start, and chunks of dropped topics and forks.
    pub held_chunks: Vec<(LogId, Vec<HeldChunk>)>,
    pub tail_bytes: Vec<(TopicId, u64)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ForkBytes {
    pub pinned_bytes: u64,
    /// The chunks that no other fork pins, and its tails if no descendant reads any of them.
    pub exclusive_bytes: u64,
    pub tail_bytes: u64,
}

/// One log's held chunks, with running totals so that each pin costs two binary searches.
struct HeldLog {
    chunks: Vec<HeldChunk>,
    /// The bytes before each chunk, and of all.
    byte_totals: Vec<u64>,
    /// At each chunk, the change in the number of forks that pin it and in the sum of their indexes.
    pin_deltas: Vec<(i64, i64)>,
}

impl HeldLog {
    fn new(chunks: Vec<HeldChunk>) -> Self {
        let mut byte_totals = vec![0];
        for (index, chunk) in chunks.iter().enumerate() {
            byte_totals.push(byte_totals[index] + u64::from(chunk.byte_count));
        }
        Self { pin_deltas: vec![(0, 0); byte_totals.len()], byte_totals, chunks }
    }

    /// Returns the pinned bytes.
    fn add_pin(&mut self, fork_index: usize, offsets: Range<i64>) -> u64 {
        let first = self.chunks.partition_point(|chunk| chunk.offsets.end <= offsets.start);
        let end = self.chunks.partition_point(|chunk| chunk.offsets.start < offsets.end);
        for (index, sign) in [(first, 1), (end, -1)] {
            self.pin_deltas[index].0 += sign;
            self.pin_deltas[index].1 += sign * fork_index as i64;
        }
        self.byte_totals[end] - self.byte_totals[first]
    }
}

/// Adding 30,000 forks takes seconds, so the caller adds them one at a time.
#[derive(Default)]
pub struct UsageTable {
    logs: HashMap<LogId, HeldLog>,
    tail_bytes: HashMap<TopicId, u64>,
    inherited_ids: HashSet<TopicId>,
    usages: Vec<(TopicId, ForkBytes)>,
}

impl UsageTable {
    /// Add all shards before the first fork.
    pub fn add_shard(&mut self, shard: ShardHoldings) {
        self.logs.extend(
            shard.held_chunks.into_iter().map(|(log_id, chunks)| (log_id, HeldLog::new(chunks))),
        );
        for (fork_id, bytes) in shard.tail_bytes {
            *self.tail_bytes.entry(fork_id).or_default() += bytes;
        }
    }

    pub fn add_fork(&mut self, fork: &ForkDescriptor) {
        let (root_id, mut usage) = (fork.placement.root_id, ForkBytes::default());
        fork.prefixes.visit_extents(root_id, |partition, Extent { owner_id, offsets }| {
            if owner_id != root_id {
                self.inherited_ids.insert(owner_id);
            }
            if let Some(log) = self.logs.get_mut(&LogId { owner_id, partition }) {
                usage.pinned_bytes += log.add_pin(self.usages.len(), offsets);
            }
        });
        self.usages.push((fork.id, usage));
    }

    /// Returns the usage of each fork in the order of their addition, in bytes of one replica.
    pub fn into_usages(mut self) -> Vec<ForkBytes> {
        for log in self.logs.values() {
            let (mut pin_count, mut index_sum) = (0, 0);
            for (chunk, (count_delta, index_delta)) in log.chunks.iter().zip(&log.pin_deltas) {
                (pin_count, index_sum) = (pin_count + count_delta, index_sum + index_delta);
                if pin_count == 1 {
                    self.usages[index_sum as usize].1.exclusive_bytes +=
                        u64::from(chunk.byte_count);
                }
            }
        }
        let add_tails = |(fork_id, mut usage): (TopicId, ForkBytes)| {
            usage.tail_bytes = self.tail_bytes.get(&fork_id).copied().unwrap_or(0);
            if !self.inherited_ids.contains(&fork_id) {
                usage.exclusive_bytes += usage.tail_bytes;
            }
            usage
        };
        self.usages.into_iter().map(add_tails).collect()
    }
}
