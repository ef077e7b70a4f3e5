//! Attributes disk usage to forks.

use std::ops::Range;
use std::sync::Arc;

use forklog_env::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use crate::fork::{Extent, ForkDescriptor};
use crate::shard::{HeldChunk, LogSource, StopTable};
use crate::{LogId, ShardId, ShardTable, TopicId};

/// What one shard stores only for forks.
#[derive(Default, Serialize, Deserialize)]
pub struct ShardHoldings {
    /// Chunks below a topic's start, and chunks of dropped topics and forks.
    pub held_chunks: Vec<(LogId, Vec<HeldChunk>)>,
    pub tail_bytes: Vec<(TopicId, u64)>,
    /// Peers send it in a response of its own.
    #[serde(skip)]
    pub stops: StopTable,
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

/// Takes the shards one at a time, so it holds the chunks of only one.
pub struct UsageTable<'a> {
    forks: &'a [Arc<ForkDescriptor>],
    shard_table: ShardTable,
    tail_bytes: HashMap<TopicId, u64>,
    inherited_ids: HashSet<TopicId>,
    /// In the order of `forks`.
    usages: Vec<ForkBytes>,
}

impl<'a> UsageTable<'a> {
    pub fn new(forks: &'a [Arc<ForkDescriptor>], shard_table: ShardTable) -> Self {
        let (tail_bytes, inherited_ids) = Default::default();
        let usages = vec![ForkBytes::default(); forks.len()];
        Self { forks, shard_table, tail_bytes, inherited_ids, usages }
    }

    /// The shard counts once [`ShardPass::add_next_forks`] has returned `false`.
    pub fn start_shard(&mut self, shard_id: ShardId, holdings: ShardHoldings) -> ShardPass<'_, 'a> {
        for (fork_id, bytes) in holdings.tail_bytes {
            *self.tail_bytes.entry(fork_id).or_default() += bytes;
        }
        let logs = holdings.held_chunks.into_iter();
        let logs = logs.map(|(log_id, chunks)| (log_id, HeldLog::new(chunks))).collect();
        ShardPass {
            table: self,
            shard_id,
            logs,
            stops: holdings.stops,
            fork_index: 0,
            deferred_rows: None,
        }
    }

    /// Returns the usage of each fork, in bytes of one replica.
    pub fn into_usages(mut self) -> Vec<ForkBytes> {
        for (fork, usage) in self.forks.iter().zip(&mut self.usages) {
            usage.tail_bytes = self.tail_bytes.get(&fork.id).copied().unwrap_or(0);
            if !self.inherited_ids.contains(&fork.id) {
                usage.exclusive_bytes += usage.tail_bytes;
            }
        }
        self.usages
    }
}

/// Attributes one shard's chunks to the forks, in steps between which the caller can yield.
pub struct ShardPass<'t, 'a> {
    table: &'t mut UsageTable<'a>,
    shard_id: ShardId,
    logs: HashMap<LogId, HeldLog>,
    stops: StopTable,
    fork_index: usize,
    /// (fork index, partition) of the prefixes that the shard must translate. With `None`, their
    /// bounds count instead.
    deferred_rows: Option<Vec<(usize, u32)>>,
}

impl ShardPass<'_, '_> {
    /// Under a millisecond of work.
    const ROWS_PER_STEP: usize = 5000;

    /// Each step must then be followed by [`Self::add_deferred_extents`].
    pub fn defer_merged_sources(&mut self) {
        self.deferred_rows = Some(Vec::new());
    }

    /// The last step's prefixes that have a continuous ancestor, and may read held chunks.
    pub fn list_deferred_sources(&self) -> Vec<LogSource> {
        let create_source = |&(fork_index, partition): &(usize, u32)| {
            self.table.forks[fork_index].get_source(partition)
        };
        self.deferred_rows.iter().flatten().map(create_source).collect()
    }

    /// `extents` has what each of [`Self::list_deferred_sources`] reads.
    pub fn add_deferred_extents(&mut self, extents: Vec<Vec<Extent>>) {
        let rows = self.deferred_rows.iter_mut().flat_map(|rows| rows.drain(..));
        for ((fork_index, partition), extents) in rows.zip(extents) {
            for Extent { owner_id, offsets } in extents {
                if let Some(log) = self.logs.get_mut(&LogId { owner_id, partition }) {
                    self.table.usages[fork_index].pinned_bytes += log.add_pin(fork_index, offsets);
                }
            }
        }
    }

    /// Returns whether it must be called again.
    pub fn add_next_forks(&mut self) -> bool {
        let mut row_count = 0;
        while row_count < Self::ROWS_PER_STEP {
            let Some(fork) = self.table.forks.get(self.fork_index) else {
                if self.deferred_rows.as_ref().is_some_and(|rows| !rows.is_empty()) {
                    break;
                }
                self.add_exclusive_bytes();
                return false;
            };
            row_count += 1 + self.add_pins(fork);
            self.fork_index += 1;
        }
        true
    }

    /// Returns the number of rows or extents that it visited.
    fn add_pins(&mut self, fork: &ForkDescriptor) -> usize {
        let (placement, root_id, mut extent_count) = (fork.placement, fork.placement.root_id, 0);
        let shard_id = self.shard_id;
        let add_extent = |partition, Extent { owner_id, mut offsets }| {
            extent_count += 1;
            if owner_id != root_id {
                self.table.inherited_ids.insert(owner_id);
            }
            let log_id = LogId { owner_id, partition };
            if offsets.end == i64::MAX
                && self.stops.get_last_stop_id(owner_id) > 0
                && let Some(follower_id) = fork.prefixes.get(partition).get_follower_id(fork.id)
            {
                offsets.end = self.stops.find_end_offset(log_id, follower_id).unwrap_or(i64::MAX);
            }
            if let Some(log) = self.logs.get_mut(&log_id).filter(|_| !offsets.is_empty()) {
                let row = (self.fork_index, partition);
                match self.deferred_rows.as_mut().filter(|_| fork.prefixes.has_merges()) {
                    Some(rows) if rows.last() == Some(&row) => {}
                    Some(rows) => rows.push(row),
                    None => self.table.usages[row.0].pinned_bytes += log.add_pin(row.0, offsets),
                }
            }
        };
        let examined_count = fork.prefixes.visit_shard_extents(
            &self.table.shard_table,
            placement,
            shard_id,
            add_extent,
        );
        examined_count.max(extent_count)
    }

    fn add_exclusive_bytes(&mut self) {
        for (_, log) in self.logs.drain() {
            let (mut pin_count, mut index_sum) = (0, 0);
            for (chunk, (count_delta, index_delta)) in log.chunks.iter().zip(&log.pin_deltas) {
                (pin_count, index_sum) = (pin_count + count_delta, index_sum + index_delta);
                if pin_count == 1 {
                    self.table.usages[index_sum as usize].exclusive_bytes +=
                        u64::from(chunk.byte_count);
                }
            }
        }
    }
}
