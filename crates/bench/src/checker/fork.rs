//! The check of what an agent reads from one partition of a fork.

use forklog_kafka::records::Record;

use super::{Digest, PartitionCursor, Violation};
use crate::record::{RecordFormat, RecordIdentity, Source};

/// The model of one partition of a fork: history, production records, then the tail of each
/// ancestor and its own.
#[derive(Clone, Debug)]
pub struct ExpectedLog {
    pub partition: u32,
    /// The end of the records that are inherited from the topic.
    pub root_end_offset: i64,
    /// The end of the preloaded records; at most `root_end_offset`.
    pub history_end_offset: i64,
    /// The writer and the end offset of each tail, oldest first.
    tails: Vec<(Source, i64)>,
}

impl ExpectedLog {
    /// Returns the model of the topic's partition up to `end_offset`.
    pub fn new(partition: u32, history_record_count: i64, end_offset: i64) -> Self {
        let history_end_offset = history_record_count.min(end_offset);
        Self { partition, root_end_offset: end_offset, history_end_offset, tails: Vec::new() }
    }

    pub fn get_end_offset(&self) -> i64 {
        self.tails.last().map_or(self.root_end_offset, |(_, end_offset)| *end_offset)
    }

    /// Returns the model of a fork of this log at `fork_offset`.
    pub fn fork_at(&self, fork_offset: i64) -> Self {
        let root_end_offset = self.root_end_offset.min(fork_offset);
        let mut fork = Self::new(self.partition, self.history_end_offset, root_end_offset);
        for (source, end_offset) in &self.tails {
            fork.append_tail(*source, fork_offset.min(*end_offset) - fork.get_end_offset());
        }
        fork
    }

    pub fn append_tail(&mut self, source: Source, record_count: i64) {
        if record_count > 0 {
            self.tails.push((source, self.get_end_offset() + record_count));
        }
    }

    fn is_expected(&self, offset: i64, identity: &RecordIdentity) -> bool {
        let (source, start_offset) = if offset < self.history_end_offset {
            (Source::History, 0)
        } else if offset < self.root_end_offset {
            return matches!(identity.source, Source::Producer(_));
        } else {
            let index = self.tails.partition_point(|(_, end_offset)| *end_offset <= offset);
            let Some((source, _)) = self.tails.get(index) else { return false };
            (*source, index.checked_sub(1).map_or(self.root_end_offset, |i| self.tails[i].1))
        };
        *identity == RecordIdentity::new(source, self.partition, (offset - start_offset) as u64)
    }
}

/// Compares consecutive records with an [`ExpectedLog`].
#[derive(Clone, Debug)]
pub struct ReplayChecker {
    cursor: PartitionCursor,
    expected: ExpectedLog,
    /// The model cannot predict how producers interleave, so the caller compares this digest with
    /// that of the same offsets of the topic.
    pub production_digest: Digest,
}

impl ReplayChecker {
    pub fn new(format: RecordFormat, expected: ExpectedLog, start_offset: i64) -> Self {
        let cursor =
            PartitionCursor { format, partition: expected.partition, next_offset: start_offset };
        Self { cursor, expected, production_digest: Digest::default() }
    }

    pub fn get_partition(&self) -> u32 {
        self.cursor.partition
    }

    pub fn get_next_offset(&self) -> i64 {
        self.cursor.next_offset
    }

    pub fn get_end_offset(&self) -> i64 {
        self.expected.get_end_offset()
    }

    /// Checks that the records reached the end of the model.
    pub fn check_completeness(&self) -> Result<(), Violation> {
        let end_offset = self.get_end_offset();
        Violation::check_end_offset(end_offset..=end_offset, self.cursor.next_offset)
    }

    /// A record at or after the model's end is a violation.
    pub fn check_record(&mut self, record: &Record<'_>) -> Result<(), Violation> {
        let identity = self.cursor.advance(record)?;
        if !self.expected.is_expected(record.offset, &identity) {
            return Err(Violation::Misplaced { offset: record.offset, identity });
        }
        if matches!(identity.source, Source::Producer(_)) {
            self.production_digest.add(identity.compute_hash());
        }
        Ok(())
    }
}
