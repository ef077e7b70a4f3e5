//! Selects whole transactions for a fork, a branch or a branch point whose partitions and groups are
//! read at different instants. See `docs/internals/committed-reads.md`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_groups::{GroupKey, PartitionId};

use super::{CopiedOffset, TransactionCut};
use crate::LogId;
use crate::shard::{TransactionId, TransactionWrite, WriteTarget};

/// The transactions that were decided after the group offsets were read, and before any end offset was.
#[derive(Debug, Default)]
pub struct DecidedTransactions {
    /// By producer ID: the highest number, and whether that one is known to be committed.
    latest: BTreeMap<i64, (u64, bool)>,
}

impl DecidedTransactions {
    /// The producer's earlier transactions have ended too.
    pub fn insert(&mut self, id: TransactionId, is_committed: bool) {
        let latest = self.latest.entry(id.producer_id).or_default();
        *latest = (id.number, is_committed).max(*latest);
    }

    fn includes_write(&self, write: &TransactionWrite) -> bool {
        self.latest.get(&write.id.producer_id).is_some_and(|&latest| match write.open_key {
            Some(_) => latest == (write.id.number, true),
            None => write.id.number <= latest.0,
        })
    }
}

/// How the offsets that were read differ from a state with exactly the decided transactions.
#[derive(Debug, Default)]
pub struct TransactionSelection {
    cuts: BTreeMap<LogId, Vec<TransactionCut>>,
    /// Those of included transactions. An excluded one has committed after the offsets were read.
    offsets: BTreeMap<(GroupKey, PartitionId), CopiedOffset>,
}

impl TransactionSelection {
    /// `writes` has each shard's committed ones in order, and then its open ones. Returns `None` if an
    /// included transaction depends on an excluded one.
    pub fn new(decided: &DecidedTransactions, writes: &[TransactionWrite]) -> Option<Self> {
        let mut selection = Self::default();
        // By log: the first record that a consumer can have read, although it is excluded.
        let mut excluded_offsets = BTreeMap::<LogId, i64>::new();
        for write in writes.iter().filter(|write| !decided.includes_write(write)) {
            if let WriteTarget::Log { log_id, first_offset, visible_offset } = write.target {
                let (owner_id, producer_id) = (log_id.owner_id, write.id.producer_id);
                let cut = TransactionCut { owner_id, producer_id, first_offset };
                selection.cuts.entry(log_id).or_default().push(cut);
                if write.open_key.is_none() {
                    let offset = excluded_offsets.entry(log_id).or_insert(visible_offset);
                    *offset = visible_offset.min(*offset);
                }
            }
        }
        let mut excluded_keys = BTreeSet::new();
        for write in writes {
            let WriteTarget::Group(group) = &write.target else { continue };
            for change in &group.1 {
                let (key, partition) = ((group.0.clone(), change.partition), change.partition);
                let log_id = LogId { owner_id: partition.topic_id, partition: partition.index };
                if decided.includes_write(write) {
                    if excluded_keys.contains(&key)
                        || excluded_offsets.get(&log_id).is_some_and(|&first| first < change.offset)
                    {
                        return None;
                    }
                    let (copied, metadata) =
                        (CopiedOffset::new(partition, change.offset), change.metadata.clone());
                    selection.offsets.insert(key, CopiedOffset { metadata, ..copied });
                } else if write.open_key.is_none() {
                    excluded_keys.insert(key);
                }
            }
        }
        Some(selection)
    }

    /// The cuts of a log whose end was read as the own offset `end_offset`.
    pub fn iter_cuts(
        &self,
        log_id: LogId,
        end_offset: i64,
    ) -> impl Iterator<Item = TransactionCut> {
        let cuts = self.cuts.get(&log_id).into_iter().flatten().copied();
        cuts.filter(move |cut| cut.first_offset < end_offset)
    }

    /// Corrects `groups`, which has the offsets that were read in `namespace`, by group ID. Each
    /// group's offsets end up sorted.
    pub fn correct_offsets(
        &self,
        namespace: &str,
        groups: &mut BTreeMap<String, Vec<CopiedOffset>>,
    ) {
        let mut corrected = BTreeMap::<&String, BTreeMap<_, _>>::new();
        for ((key, partition), offset) in &self.offsets {
            if key.namespace == namespace {
                let read_offsets = || {
                    let offsets = groups.remove(&key.group_id).into_iter().flatten();
                    offsets.map(|copied| (copied.partition, copied)).collect()
                };
                let offsets = corrected.entry(&key.group_id).or_insert_with(read_offsets);
                offsets.insert(*partition, offset.clone());
            }
        }
        let corrected = corrected.into_iter();
        groups.extend(corrected.map(|(id, offsets)| (id.clone(), offsets.into_values().collect())));
    }
}
