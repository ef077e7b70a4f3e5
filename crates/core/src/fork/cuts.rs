//! The part of a prefix that transactions contribute. See `docs/internals/committed-reads.md`.

use std::collections::BTreeSet;

use forklog_encoding::wire_format;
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

/// The transactions that were open at a fork's point, and that neither its cuts nor its inherited
/// records show from their start. A promotion's check needs them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExcludedTransactions(Vec<(u32, TransactionCut)>);

impl ExcludedTransactions {
    const MAX_COUNT: usize = 16_384;

    /// Returns `None` if a row lacks its list, or they are too many. `rows` is sorted by partition.
    pub fn from_rows(rows: &[(u32, Prefix)]) -> Option<Box<Self>> {
        let mut transactions = Vec::new();
        for (partition, prefix) in rows {
            let cuts = prefix.excluded_transactions.as_ref()?;
            transactions.extend(cuts.iter().map(|cut| (*partition, *cut)));
        }
        (!rows.is_empty() && transactions.len() <= Self::MAX_COUNT)
            .then(|| Box::new(Self(transactions)))
    }

    pub fn list_partition(&self, partition: u32) -> Vec<TransactionCut> {
        let later = &self.0[self.0.partition_point(|(index, _)| *index < partition)..];
        later.iter().take_while(|(index, _)| *index == partition).map(|(_, cut)| *cut).collect()
    }

    pub fn get_heap_size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.0[..])
    }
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
#[wire_format]
#[derive(Clone, Debug)]
pub(super) struct CutColumns {
    /// Where each row's cuts end in the other columns.
    row_ends: Column,
    owner_ids: Column,
    producer_ids: Column,
    first_offsets: Column,
    /// Ascending. If it has any, `producer_ids` has indexes into it, and `first_offsets` has distances
    /// from the row's end.
    #[tag(222)]
    distinct_producer_ids: Vec<i64>,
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
                distinct_producer_ids: Vec::new(),
            })
        })
    }

    /// Wide transactions have a cut in every partition. `prefixes` are the table's rows.
    pub fn compact(&mut self, prefixes: &[Prefix]) {
        let cuts =
            prefixes.iter().flat_map(|prefix| prefix.cuts.iter().map(|cut| (prefix.end, cut)));
        let ids = Vec::from_iter(BTreeSet::from_iter(cuts.clone().map(|(_, cut)| cut.producer_id)));
        let find_index = |cut: &TransactionCut| ids.partition_point(|id| *id < cut.producer_id);
        self.producer_ids = Column::new(cuts.clone().map(|(_, cut)| find_index(cut) as i64));
        self.first_offsets = Column::new(cuts.map(|(end, cut)| end - cut.first_offset));
        self.distinct_producer_ids = ids;
    }

    pub fn get_heap_size(&self) -> usize {
        let columns = [&self.row_ends, &self.owner_ids, &self.producer_ids, &self.first_offsets];
        columns.into_iter().map(Column::get_heap_size).sum::<usize>()
            + size_of_val(&self.distinct_producer_ids[..])
    }

    fn get_cut(&self, index: usize, row_end: i64) -> TransactionCut {
        let (producer, offset) = (self.producer_ids.get(index), self.first_offsets.get(index));
        let (producer_id, first_offset) = match &self.distinct_producer_ids[..] {
            [] => (producer, offset),
            ids => (ids[producer as usize], row_end - offset),
        };
        TransactionCut { owner_id: self.owner_ids.get(index) as TopicId, producer_id, first_offset }
    }

    pub fn read_row(&self, row: usize, prefix: &mut Prefix) {
        let first_index = row.checked_sub(1).map_or(0, |previous| self.row_ends.get(previous));
        let indexes = first_index as usize..self.row_ends.get(row) as usize;
        prefix.cuts.clear();
        prefix.cuts.extend(indexes.map(|index| self.get_cut(index, prefix.end)));
    }
}

impl PartialEq for CutColumns {
    fn eq(&self, other: &Self) -> bool {
        crate::encode(self) == crate::encode(other)
    }
}
