//! Cancels equal records of two logs by their digests, within a memory limit. See
//! `journal/decisions/content-diff.md`.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use forklog_cluster::{RequestError, Result};
use forklog_kafka::partitioner::compute_key_hash;
use forklog_kafka::records::Record;

/// An offset, a key hash and a content hash.
const DIGEST_BYTES: usize = 24;
const MAX_PAGE_DIGEST_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct DigestWriter {
    pub output: Vec<u8>,
    content: Vec<u8>,
}

impl DigestWriter {
    /// Returns whether the page is full.
    pub fn add_record(&mut self, record: Record) -> bool {
        self.content.clear();
        let header_fields = record.headers.flat_map(|header| [Some(header.key), header.value]);
        for field in [record.key, record.value].into_iter().chain(header_fields) {
            // No field has the hash of a missing one, except by a collision.
            self.content.extend(field.map_or(0, compute_key_hash).to_le_bytes());
            let hash = compute_key_hash(&self.content);
            self.content.splice(.., hash.to_le_bytes());
        }
        self.output.extend(record.offset.to_le_bytes());
        match record.key {
            Some(key) => self.output.extend(compute_key_hash(key).to_le_bytes()),
            // Records without a key are never paired as changed.
            None => self.output.extend(&self.content),
        }
        self.output.extend(&self.content);
        self.output.len() >= MAX_PAGE_DIGEST_COUNT * DIGEST_BYTES
    }
}

/// Returns those of `digests` that `others` lacks. Both are from a [`DigestWriter`] of one partition.
pub(super) fn subtract_digests(digests: &[u8], others: &[u8]) -> Vec<u8> {
    let others = BTreeSet::from_iter(others.as_chunks::<DIGEST_BYTES>().0);
    let digests = digests.as_chunks::<DIGEST_BYTES>().0.iter();
    digests.filter(|digest| !others.contains(digest)).flatten().copied().collect()
}

/// A partition and an offset.
pub(super) type Position = (u32, i64);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    key_hash: u64,
    content_hash: u64,
    is_in_fork: bool,
    partition: u32,
    offset: i64,
}

/// In the order in which they are listed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Difference {
    Changed { fork: Position, parent: Position },
    Added(Position),
    Removed(Position),
}

/// The result of the finished passes.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub equal_count: u64,
    pub changed_count: u64,
    pub added_count: u64,
    pub removed_count: u64,
    pub first_differences: BTreeSet<Difference>,
}

/// One pass over both logs: the records without an equal one so far, in a range of key hashes.
pub(super) struct UnmatchedRecords {
    /// It shrinks whenever `entries` would exceed `max_entry_count`.
    key_hashes: RangeInclusive<u64>,
    entries: BTreeSet<Entry>,
    max_entry_count: usize,
    /// With any key.
    fork_record_count: u64,
}

impl UnmatchedRecords {
    pub fn new(first_key_hash: u64, memory_bytes: usize) -> Self {
        Self {
            key_hashes: first_key_hash..=u64::MAX,
            entries: BTreeSet::new(),
            // A B-tree's nodes are at least half full.
            max_entry_count: memory_bytes / (2 * size_of::<Entry>()),
            fork_record_count: 0,
        }
    }

    /// `digests` is the output of a [`DigestWriter`].
    pub fn add_digests(&mut self, is_in_fork: bool, partition: u32, digests: &[u8]) -> Result<()> {
        for fields in digests.as_chunks::<8>().0.as_chunks::<3>().0 {
            let [offset, key_hash, content_hash] = fields.map(u64::from_le_bytes);
            self.fork_record_count += u64::from(is_in_fork);
            if self.key_hashes.contains(&key_hash) {
                let offset = offset as i64;
                self.add_entry(Entry { key_hash, content_hash, is_in_fork, partition, offset })?;
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, entry: Entry) -> Result<()> {
        let first = Entry { is_in_fork: !entry.is_in_fork, partition: 0, offset: 0, ..entry };
        let last = Entry { partition: u32::MAX, ..first };
        match self.entries.range(first..=last).next().copied() {
            Some(equal) => self.entries.remove(&equal),
            None => self.entries.insert(entry),
        };
        while self.entries.len() > self.max_entry_count {
            let (start, end) = self.key_hashes.clone().into_inner();
            if start == end {
                return Err(RequestError::refused(format!(
                    "over {} records of one key differ, which exceeds the memory limit; compare them with a query",
                    self.max_entry_count
                )));
            }
            let key_hash = end - (end - start) / 4;
            self.entries.split_off(&Entry { key_hash, ..Entry::default() });
            self.key_hashes = start..=key_hash - 1;
        }
        Ok(())
    }

    /// Adds the differences to `summary`, which lists `listed_count`. Returns the first key hash of
    /// the next pass, if one is needed.
    pub fn finish_pass(self, summary: &mut Summary, listed_count: usize) -> Option<u64> {
        let mut entries = self.entries.into_iter().peekable();
        while let Some(&Entry { key_hash, .. }) = entries.peek() {
            let mut sides = [Vec::new(), Vec::new()];
            while let Some(entry) = entries.next_if(|entry| entry.key_hash == key_hash) {
                sides[usize::from(entry.is_in_fork)].push((entry.partition, entry.offset));
            }
            let [mut parent, mut fork] = sides.map(|mut positions| {
                positions.sort_unstable();
                positions.into_iter()
            });
            loop {
                let (difference, count) = match (fork.next(), parent.next()) {
                    (Some(fork), Some(parent)) => {
                        (Difference::Changed { fork, parent }, &mut summary.changed_count)
                    }
                    (Some(fork), None) => (Difference::Added(fork), &mut summary.added_count),
                    (None, Some(parent)) => {
                        (Difference::Removed(parent), &mut summary.removed_count)
                    }
                    (None, None) => break,
                };
                *count += 1;
                summary.first_differences.insert(difference);
                if summary.first_differences.len() > listed_count {
                    summary.first_differences.pop_last();
                }
            }
        }
        summary.equal_count =
            self.fork_record_count.saturating_sub(summary.changed_count + summary.added_count);
        self.key_hashes.end().checked_add(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is its key and its value. Also returns the number of passes.
    fn compare_logs(logs: &[Vec<(u64, u64)>; 2], memory_bytes: usize) -> Result<(Summary, usize)> {
        let (mut summary, mut next_hash, mut pass_count) = (Summary::default(), Some(0), 0);
        while let Some(first_key_hash) = next_hash {
            let mut unmatched = UnmatchedRecords::new(first_key_hash, memory_bytes);
            for (log, is_in_fork) in logs.iter().zip([true, false]) {
                let fields = (0..).zip(log).flat_map(|(offset, (key, value))| {
                    [offset, compute_key_hash(&key.to_le_bytes()), *value]
                });
                unmatched.add_digests(
                    is_in_fork,
                    0,
                    &Vec::from_iter(fields.flat_map(u64::to_le_bytes)),
                )?;
            }
            next_hash = unmatched.finish_pass(&mut summary, 5);
            pass_count += 1;
        }
        Ok((summary, pass_count))
    }

    #[test]
    fn result_does_not_depend_on_the_memory_limit() {
        let fork = (100..3000).map(|key| (key, u64::from(key % 10 == 0))).chain([(101, 0)]);
        let logs = [fork.collect(), (0..2500).map(|key| (key, 0)).collect()];
        let (summary, pass_count) = compare_logs(&logs, 1 << 20).unwrap();
        let Summary { equal_count, changed_count, added_count, removed_count, .. } = summary;
        assert_eq!([equal_count, changed_count, added_count, removed_count], [2160, 240, 501, 100]);
        let first = Difference::Changed { fork: (0, 0), parent: (0, 100) };
        assert_eq!((summary.first_differences.first(), pass_count), (Some(&first), 1));
        let (limited_summary, pass_count) = compare_logs(&logs, 8 << 10).unwrap();
        assert!(limited_summary == summary && pass_count > 20);
    }

    #[test]
    fn refuses_one_key_that_exceeds_the_memory_limit() {
        assert!(compare_logs(&[vec![(7, 0); 1000], Vec::new()], 8 << 10).is_err());
    }
}
