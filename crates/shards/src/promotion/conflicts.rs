//! Finds the parent's records that conflict with a fork's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{Blob, Conflict, MAX_LISTED_CONFLICTS, MAX_LISTED_KEY_BYTES};
use forklog_cluster::protocol::{KeyList, PartitionAddress};
use forklog_cluster::{Result, convert_batch_error};
use forklog_kafka::partitioner::compute_key_hash;
use forklog_kafka::records::StoredBatch;

use super::transactions::create_unknown_transaction_refusal;

/// The fork's last record with a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyWrite {
    pub fork_offset: i64,
    pub own_offset: i64,
    /// The fork showed the parent's records below this offset, except `unseen_transactions`.
    pub parent_offset: i64,
}

/// Bounds the records of the parent that a severed fork does not show, although they precede its
/// fork point.
pub(crate) struct UnseenTransaction {
    /// `None` stands for the unknown transactions of deleted batches.
    pub producer_id: Option<i64>,
    pub offsets: Range<i64>,
}

/// Keys that are known by their hashes. A collision causes a false conflict.
pub(crate) struct HashedKeys {
    /// Sorted.
    hashes: Arc<Vec<u64>>,
    /// Sorted. The check of the partition's own records covers these.
    excluded_hashes: KeyList,
    found_hashes: BTreeSet<u64>,
}

impl HashedKeys {
    pub fn new(hashes: Arc<Vec<u64>>, excluded_hashes: KeyList) -> Self {
        Self { hashes, excluded_hashes, found_hashes: BTreeSet::new() }
    }

    /// Whether `key` is one of the keys, and was not found before.
    fn take_key(&mut self, key: &[u8]) -> bool {
        let (hash, excluded) = (compute_key_hash(key), self.excluded_hashes.get_hashes());
        self.hashes.binary_search(&hash).is_ok()
            && excluded.binary_search_by_key(&hash, |bytes| u64::from_le_bytes(*bytes)).is_err()
            && self.found_hashes.insert(hash)
    }
}

pub(crate) fn merge_hashes<'a>(lists: impl IntoIterator<Item = &'a KeyList>) -> Arc<Vec<u64>> {
    let hashes = lists.into_iter().flat_map(KeyList::get_hashes);
    sort_hashes(hashes.map(|bytes| u64::from_le_bytes(*bytes))).into()
}

pub(crate) fn sort_hashes(hashes: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut hashes = Vec::from_iter(hashes);
    hashes.sort_unstable();
    hashes
}

/// Returns the first offset from `offset` that is in none of the ascending `promoted_offsets`.
pub(crate) fn skip_promoted_offsets(promoted_offsets: &[Range<i64>], mut offset: i64) -> i64 {
    let later = &promoted_offsets[promoted_offsets.partition_point(|range| range.end <= offset)..];
    for range in later {
        if range.start > offset {
            break;
        }
        offset = range.end;
    }
    offset
}

/// `ranges` are ascending.
fn contains_offset(ranges: &[Range<i64>], offset: i64) -> bool {
    let index = ranges.partition_point(|range| range.end <= offset);
    ranges.get(index).is_some_and(|range| range.contains(&offset))
}

/// A tree, since clients choose the keys and the node's hash maps have a fixed seed.
#[derive(Default)]
pub(crate) struct ConflictFinder {
    /// A key leaves once it is in conflict.
    pub writes: BTreeMap<Box<[u8]>, KeyWrite>,
    /// The parent's offsets of the fork's earlier promotions, ascending.
    pub promoted_offsets: Vec<Range<i64>>,
    pub unseen_transactions: Vec<UnseenTransaction>,
    /// Whether each of those with a producer starts at its own first record. A parent fork can move that.
    pub has_exact_starts: bool,
    /// The fork, if it has `unseen_transactions`. A record that it shows is none of theirs.
    pub fork_address: Option<PartitionAddress>,
    /// Like a write's `parent_offset`, for `hashed_keys`. Without those, any unseen record conflicts.
    pub seen_offset: Option<i64>,
    pub hashed_keys: Option<HashedKeys>,
    pub conflicts: Vec<Conflict>,
    pub conflict_count: u64,
    /// By the fork's offset: the parent's offset of each conflict with one of `writes`.
    pub conflict_offsets: BTreeMap<i64, i64>,
}

impl ConflictFinder {
    /// The first offset of the parent that can be in conflict.
    pub fn get_first_offset(&self) -> Option<i64> {
        let offset = self.writes.values().map(|write| write.parent_offset).chain(self.seen_offset);
        let starts = self.unseen_transactions.iter().map(|unseen| unseen.offsets.start);
        Some(starts.fold(offset.min()?, i64::min))
    }

    pub fn iter_seen_offsets(&mut self) -> impl Iterator<Item = &mut i64> {
        self.writes.values_mut().map(|write| &mut write.parent_offset).chain(&mut self.seen_offset)
    }

    pub fn matches_any_record(&self) -> bool {
        self.seen_offset.is_some() && self.hashed_keys.is_none()
    }

    /// With equal digests, the same records of the parent are in conflict.
    pub fn compute_write_digest(&self) -> [u8; 16] {
        let writes = self.writes.iter().map(|(key, write)| (key, write.parent_offset));
        forklog_core::compute_digest(&Vec::from_iter(writes))
    }

    /// Whether `offset` is examined only because it can be of an unknown transaction.
    pub fn is_in_unknown_transaction(&self, offset: i64) -> bool {
        let mut unseen = self.unseen_transactions.iter().filter(|t| t.offsets.contains(&offset));
        unseen.clone().next().is_some() && unseen.all(|t| t.producer_id.is_none())
    }

    /// Whether `offset` is within one of `unseen_transactions`, and outside the fork's prefix. Only its
    /// producer then shows whether it is of that transaction, unless it is the first.
    fn is_uninherited_in_transaction(&self, offset: i64) -> bool {
        let prefix = self.fork_address.as_ref().map(|address| &address.source.prefix);
        let is_first = |unseen: &UnseenTransaction| {
            self.has_exact_starts && unseen.producer_id.is_some() && unseen.offsets.start == offset
        };
        let mut unseen = self.unseen_transactions.iter().filter(|t| t.offsets.contains(&offset));
        unseen.clone().next().is_some()
            && !unseen.any(is_first)
            && prefix.is_some_and(|prefix| !(prefix.start..prefix.end).contains(&offset))
    }

    /// Whether a later record can still add a conflict.
    pub fn has_keys(&self) -> bool {
        !self.writes.is_empty() || self.seen_offset.is_some()
    }

    /// Records the conflicts in a committed batch of the parent, from `first_offset`. A batch below
    /// `horizon` is a base's, which has the records of any writers. The fork shows the ascending
    /// `shown_offsets`.
    pub fn examine_batch(
        &mut self,
        batch: &StoredBatch,
        first_offset: i64,
        horizon: i64,
        shown_offsets: &[Range<i64>],
    ) -> Result<()> {
        let decoded = batch.decode().map_err(convert_batch_error)?;
        let producer_id = Some(decoded.header.producer_id).filter(|_| batch.base_offset >= horizon);
        let unseen = self.unseen_transactions.iter().filter(|unseen| {
            unseen.producer_id.zip(producer_id).is_none_or(|(expected, actual)| expected == actual)
        });
        let unseen_offsets = Vec::from_iter(unseen.map(|unseen| unseen.offsets.clone()));
        for record in decoded.iter() {
            let record = record.map_err(convert_batch_error)?;
            let offset = record.offset;
            if offset < first_offset || contains_offset(&self.promoted_offsets, offset) {
                continue;
            }
            let is_unseen = |seen_offset| {
                offset >= seen_offset
                    || (unseen_offsets.iter().any(|range| range.contains(&offset))
                        && !contains_offset(shown_offsets, offset))
            };
            let key = record.key.unwrap_or_default();
            let fork_offset = if let Some(&write) = record.key.and_then(|key| self.writes.get(key))
                && is_unseen(write.parent_offset)
            {
                self.writes.remove(key);
                write.fork_offset
            } else if self.seen_offset.is_some_and(is_unseen)
                && (self.hashed_keys.as_mut())
                    .is_none_or(|keys| record.key.is_some_and(|key| keys.take_key(key)))
            {
                -1
            } else {
                continue;
            };
            // It is no certain conflict, so `skip_conflicts` must not drop the fork's record for it.
            let is_uncertain = self.is_in_unknown_transaction(offset)
                || (producer_id.is_none() && self.is_uninherited_in_transaction(offset));
            if !self.matches_any_record() && is_uncertain {
                let key = key[..key.len().min(MAX_LISTED_KEY_BYTES)].escape_ascii();
                return Err(create_unknown_transaction_refusal(&format!(
                    "the record with the fork's key \"{key}\" at offset {offset} can be of one"
                )));
            }
            self.add_conflict(key, fork_offset, offset);
        }
        Ok(())
    }

    fn add_conflict(&mut self, key: &[u8], fork_offset: i64, parent_offset: i64) {
        self.conflict_count += 1;
        self.conflict_offsets.insert(fork_offset, parent_offset);
        if self.conflicts.len() < MAX_LISTED_CONFLICTS {
            let key = Blob::copy_prefix(key, MAX_LISTED_KEY_BYTES);
            self.conflicts.push(Conflict { key, fork_offset, parent_offset });
        }
    }

    /// Takes the `conflict_offsets` of an earlier scan for the same records.
    pub fn restore_conflicts(&mut self, offsets: &BTreeMap<i64, i64>) {
        let found = self.writes.extract_if(.., |_, write| offsets.contains_key(&write.fork_offset));
        for (key, KeyWrite { fork_offset, .. }) in Vec::from_iter(found) {
            self.add_conflict(&key, fork_offset, offsets[&fork_offset]);
        }
    }

    /// Whether any of the batches, which have no offsets yet, has one of the fork's keys.
    pub fn has_written_key(&self, batches: Vec<Bytes>) -> Result<bool> {
        for bytes in batches {
            let batch = StoredBatch { base_offset: 0, leader_epoch: 0, bytes };
            for record in batch.decode().map_err(convert_batch_error)?.iter() {
                let key = record.map_err(convert_batch_error)?.key;
                if key.is_some_and(|key| self.writes.contains_key(key)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
