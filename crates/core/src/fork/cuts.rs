//! The part of a prefix that transactions contribute. See `docs/internals/committed-reads.md`.

use serde::{Deserialize, Serialize};

use super::{Column, Prefix};
use crate::TopicId;

/// A transaction that was not committed at a fork point. In the fork and its descendants, the
/// producer's transactional batches from `first_offset` of the log `owner_id` are aborted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TransactionCut {
    pub owner_id: TopicId,
    pub producer_id: i64,
    /// The log's own offset.
    pub first_offset: i64,
}

/// The transactions of a partition at the time when its contents were taken. No descriptor stores it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionActivity {
    /// Where readers see the first record of the earliest open transaction.
    pub unstable_offset: Option<i64>,
    /// The owner and the own end offset of each log that has had transactions and can still grow.
    pub end_offsets: Vec<(TopicId, i64)>,
}

impl Prefix {
    /// The last stable offset of a partition whose contents this is.
    pub fn get_stable_end(&self) -> i64 {
        let unstable_offset = self.activity.as_ref().and_then(|activity| activity.unstable_offset);
        unstable_offset.map_or(self.end, |offset| offset.clamp(self.start, self.end))
    }

    /// Keeps the earliest cut of each producer in each log.
    pub fn add_cuts(&mut self, cuts: impl IntoIterator<Item = TransactionCut>) {
        self.cuts.extend(cuts);
        self.cuts.sort_unstable();
        self.cuts.dedup_by_key(|cut| (cut.owner_id, cut.producer_id));
    }
}

/// The columns of a table in which a row has a cut. Other tables lack them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct CutColumns {
    /// Where each row's cuts end in the other columns.
    row_ends: Column,
    owner_ids: Column,
    producer_ids: Column,
    first_offsets: Column,
}

impl CutColumns {
    pub fn new<'a>(prefixes: impl Iterator<Item = &'a Prefix> + Clone) -> Option<Box<Self>> {
        let cuts = prefixes.clone().flat_map(|prefix| &prefix.cuts);
        let count_cuts = |row_end: &mut i64, prefix: &Prefix| {
            *row_end += prefix.cuts.len() as i64;
            Some(*row_end)
        };
        cuts.clone().next().is_some().then(|| {
            Box::new(Self {
                row_ends: Column::new(prefixes.scan(0, count_cuts)),
                owner_ids: Column::new(cuts.clone().map(|cut| cut.owner_id as i64)),
                producer_ids: Column::new(cuts.clone().map(|cut| cut.producer_id)),
                first_offsets: Column::new(cuts.map(|cut| cut.first_offset)),
            })
        })
    }

    pub fn get_heap_size(&self) -> usize {
        let columns = [&self.row_ends, &self.owner_ids, &self.producer_ids, &self.first_offsets];
        columns.into_iter().map(Column::get_heap_size).sum()
    }

    fn get_cut(&self, index: usize) -> TransactionCut {
        TransactionCut {
            owner_id: self.owner_ids.get(index) as TopicId,
            producer_id: self.producer_ids.get(index),
            first_offset: self.first_offsets.get(index),
        }
    }

    pub fn read_row(&self, row: usize, prefix: &mut Prefix) {
        let first_index = row.checked_sub(1).map_or(0, |previous| self.row_ends.get(previous));
        let indexes = first_index as usize..self.row_ends.get(row) as usize;
        prefix.cuts.clear();
        prefix.cuts.extend(indexes.map(|index| self.get_cut(index)));
    }
}

impl PartialEq for CutColumns {
    fn eq(&self, other: &Self) -> bool {
        crate::encode(self) == crate::encode(other)
    }
}
