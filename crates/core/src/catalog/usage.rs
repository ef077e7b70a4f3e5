//! Attributes disk usage to forks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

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

/// Returns the usage of each of `forks`, in bytes of one replica.
pub fn measure_forks(forks: &[Arc<ForkDescriptor>], shards: Vec<ShardHoldings>) -> Vec<ForkBytes> {
    let (mut logs, mut tail_bytes) = (BTreeMap::new(), BTreeMap::<TopicId, u64>::new());
    for shard in shards {
        logs.extend(
            shard.held_chunks.into_iter().map(|(log_id, chunks)| (log_id, HeldLog::new(chunks))),
        );
        shard
            .tail_bytes
            .into_iter()
            .for_each(|(fork_id, bytes)| *tail_bytes.entry(fork_id).or_default() += bytes);
    }
    let mut usages = vec![ForkBytes::default(); forks.len()];
    let mut inherited_ids = BTreeSet::new();
    for (fork_index, fork) in forks.iter().enumerate() {
        let root_id = fork.placement.root_id;
        fork.prefixes.visit_extents(root_id, |partition, Extent { owner_id, offsets }| {
            if owner_id != root_id {
                inherited_ids.insert(owner_id);
            }
            if let Some(log) = logs.get_mut(&LogId { owner_id, partition }) {
                usages[fork_index].pinned_bytes += log.add_pin(fork_index, offsets);
            }
        });
    }
    for log in logs.values() {
        let (mut pin_count, mut index_sum) = (0, 0);
        for (chunk, (count_delta, index_delta)) in log.chunks.iter().zip(&log.pin_deltas) {
            (pin_count, index_sum) = (pin_count + count_delta, index_sum + index_delta);
            if pin_count == 1 {
                usages[index_sum as usize].exclusive_bytes += u64::from(chunk.byte_count);
            }
        }
    }
    for (fork, usage) in forks.iter().zip(&mut usages) {
        usage.tail_bytes = tail_bytes.get(&fork.id).copied().unwrap_or(0);
        if !inherited_ids.contains(&fork.id) {
            usage.exclusive_bytes += usage.tail_bytes;
        }
    }
    usages
}
