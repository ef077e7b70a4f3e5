//! Encodes a fork's start and end offsets as differences from those of similar forks, which takes
//! a third of the bits or none. The choice depends only on the catalog's state, so replicas agree.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::Catalog;
use super::checkpoint::Key;
use crate::TopicId;
use crate::fork::{Baseline, Column, ForkDescriptor};

/// With fewer rows, a reference to a baseline saves too little.
const MIN_ROW_COUNT: u32 = 32;
const CANDIDATE_COUNT: usize = 8;
/// A baseline costs its full width, so forks that resemble no other must not each become one.
const MIN_FORKS_BETWEEN_BASELINES: u64 = 4;
/// A baseline's ID is the ID of the fork that it came from times this, plus the column's index.
const COLUMN_COUNT: u64 = 2;

/// The root topic and the baseline's ID.
pub(super) type BaselineKey = (TopicId, u64);
/// Each baseline, and the number of columns that refer to it.
pub(super) type Baselines = BTreeMap<BaselineKey, (Arc<Baseline>, usize)>;

pub(super) fn get_columns_mut(fork: &mut ForkDescriptor) -> [&mut Column; COLUMN_COUNT as usize] {
    [&mut fork.prefixes.starts, &mut fork.prefixes.ends]
}

fn iter_baselines(fork: &ForkDescriptor) -> impl Iterator<Item = &Arc<Baseline>> + Clone {
    [&fork.prefixes.starts, &fork.prefixes.ends].into_iter().filter_map(Column::get_baseline)
}

impl Catalog {
    pub(super) fn compress_offsets(&self, fork: &mut ForkDescriptor) {
        let (fork_id, root_id) = (fork.id, fork.placement.root_id);
        let row_count = fork.prefixes.get_row_count();
        if row_count < MIN_ROW_COUNT {
            return;
        }
        // Until retention advances, the next forks of the topic will have exactly these starts.
        let has_topic_starts = fork.parent_id == root_id && !fork.prefixes.has_start_timestamps();
        let newest = self.baselines.range((root_id, 0)..=(root_id, u64::MAX)).rev();
        let newest = newest.take(CANDIDATE_COUNT).map(|(_, (baseline, _))| baseline);
        let parent = self.forks.get(&fork.parent_id).into_iter();
        let candidates = parent.flat_map(|p| iter_baselines(&p.descriptor)).chain(newest.clone());
        for (column_index, column) in (0..).zip(get_columns_mut(fork)) {
            let width = column.get_width();
            if width == 0 {
                continue;
            }
            let values = Vec::from_iter((0..row_count as usize).map(|row| column.get(row)));
            let usable = candidates.clone().filter(|baseline| baseline.row_count == row_count);
            let best = usable.map(|b| (b.measure_width(&values), b)).min_by_key(|(bits, _)| *bits);
            let best = best.filter(|(best_width, _)| *best_width < width);
            let target_width = if column_index == 0 && has_topic_starts { 0 } else { width / 2 };
            let is_recent = |baseline: &Arc<Baseline>| {
                baseline.id % COLUMN_COUNT == column_index
                    && fork_id - baseline.id / COLUMN_COUNT < MIN_FORKS_BETWEEN_BASELINES
            };
            if best.is_none_or(|(best_width, _)| best_width > target_width)
                && !newest.clone().any(is_recent)
            {
                let (id, values) = (fork_id * COLUMN_COUNT + column_index, std::mem::take(column));
                column.attach_baseline(Arc::new(Baseline { id, row_count, values }));
            } else if let Some((_, baseline)) = best {
                *column = Column::with_baseline(&values, baseline.clone());
            }
        }
    }

    pub(super) fn retain_baselines(&mut self, fork: &ForkDescriptor) {
        for baseline in iter_baselines(fork) {
            let key = (fork.placement.root_id, baseline.id);
            let (_, reference_count) = self.baselines.entry(key).or_insert_with(|| {
                self.dirty_keys.insert(Key::Baseline(key));
                (baseline.clone(), 0)
            });
            if *reference_count == 0 {
                self.fork_bytes += baseline.values.get_heap_size() as u64;
            }
            *reference_count += 1;
        }
    }

    pub(super) fn release_baselines(&mut self, fork: &ForkDescriptor) {
        for baseline in iter_baselines(fork) {
            let key = (fork.placement.root_id, baseline.id);
            let (_, reference_count) = self.baselines.get_mut(&key).expect("the fork retained it");
            *reference_count -= 1;
            if *reference_count == 0 {
                self.baselines.remove(&key);
                self.fork_bytes -= baseline.values.get_heap_size() as u64;
                self.dirty_keys.insert(Key::Baseline(key));
            }
        }
    }
}
