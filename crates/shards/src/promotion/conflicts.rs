//! Finds the parent's records that conflict with a fork's.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{Blob, Conflict, MAX_LISTED_CONFLICTS, MAX_LISTED_KEY_BYTES};
use forklog_cluster::protocol::KeyList;
use forklog_cluster::{Result, convert_batch_error};
use forklog_kafka::partitioner::compute_key_hash;
use forklog_kafka::records::StoredBatch;

/// The fork's last record with a key.
#[derive(Clone, Copy)]
pub(crate) struct KeyWrite {
    pub fork_offset: i64,
    /// The fork had the parent's records below this offset.
    pub parent_offset: i64,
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
pub(crate) fn skip_promoted_offsets(promoted_offsets: &[Range<i64>], offset: i64) -> i64 {
    let later = &promoted_offsets[promoted_offsets.partition_point(|range| range.end <= offset)..];
    later
        .iter()
        .fold(offset, |offset, range| if range.start <= offset { range.end } else { offset })
}

/// A tree, since clients choose the keys and the node's hash maps have a fixed seed.
#[derive(Default)]
pub(crate) struct ConflictFinder {
    /// A key leaves once it is in conflict.
    pub writes: BTreeMap<Box<[u8]>, KeyWrite>,
    /// The parent's offsets of the fork's earlier promotions, ascending.
    pub promoted_offsets: Vec<Range<i64>>,
    /// Keys with which every examined record conflicts.
    pub hashed_keys: Option<HashedKeys>,
    pub conflicts: Vec<Conflict>,
    pub conflict_count: u64,
    /// By the fork's offset: the parent's offset of each conflict with one of `writes`.
    pub conflict_offsets: BTreeMap<i64, i64>,
}

impl ConflictFinder {
    /// The first offset of the parent that can be in conflict.
    pub fn get_first_offset(&self) -> Option<i64> {
        self.writes.values().map(|write| write.parent_offset).min()
    }

    /// With equal digests, the same records of the parent are in conflict.
    pub fn compute_write_digest(&self) -> [u8; 16] {
        let writes = self.writes.iter().map(|(key, write)| (key, write.parent_offset));
        forklog_core::compute_digest(&Vec::from_iter(writes))
    }

    /// Whether a later record can still add a conflict.
    pub fn has_keys(&self) -> bool {
        !self.writes.is_empty() || self.hashed_keys.is_some()
    }

    /// Records the conflicts in a committed batch of the parent, from `first_offset`.
    pub fn examine_batch(&mut self, batch: &StoredBatch, first_offset: i64) -> Result<()> {
        let index = self.promoted_offsets.partition_point(|range| range.end <= batch.base_offset);
        if self.promoted_offsets.get(index).is_some_and(|range| range.contains(&batch.base_offset))
        {
            return Ok(());
        }
        self.examine_records(batch, &(first_offset..i64::MAX), false)
    }

    /// Records the conflicts in `offsets` of a batch that no write of the fork has seen.
    pub fn examine_unseen_batch(
        &mut self,
        batch: &StoredBatch,
        offsets: &Range<i64>,
    ) -> Result<()> {
        self.examine_records(batch, offsets, true)
    }

    fn examine_records(
        &mut self,
        batch: &StoredBatch,
        offsets: &Range<i64>,
        is_unseen: bool,
    ) -> Result<()> {
        for record in batch.decode().map_err(convert_batch_error)?.iter() {
            let record = record.map_err(convert_batch_error)?;
            let Some(key) = record.key.filter(|_| offsets.contains(&record.offset)) else {
                continue;
            };
            let fork_offset = match self.writes.get(key).copied() {
                Some(write) if is_unseen || record.offset >= write.parent_offset => {
                    self.writes.remove(key);
                    write.fork_offset
                }
                _ if self.hashed_keys.as_mut().is_some_and(|keys| keys.take_key(key)) => -1,
                _ => continue,
            };
            self.add_conflict(key, fork_offset, record.offset);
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
