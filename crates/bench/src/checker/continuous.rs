//! The checks of a continuous fork's records, and of promoted records in a production partition.

use std::collections::{BTreeMap, BTreeSet};

use forklog_kafka::records::Record;

use super::{PartitionCursor, Violation};
use crate::record::{RecordFormat, RecordIdentity, Source};

/// Each fork's records arrive once, in order, with no other record between them.
#[derive(Clone, Debug, Default)]
pub(super) struct PromotionChecker {
    fork_ids: BTreeSet<u64>,
    previous: Option<RecordIdentity>,
}

impl PromotionChecker {
    /// Takes every record of the partition, and returns whether it is a fork's.
    pub fn check_record(
        &mut self,
        offset: i64,
        identity: RecordIdentity,
    ) -> Result<bool, Violation> {
        let previous = self.previous.replace(identity);
        let Source::Fork(fork_id) = identity.source else { return Ok(false) };
        let is_expected = match identity.sequence.checked_sub(1) {
            None => self.fork_ids.insert(fork_id),
            Some(sequence) => {
                previous.is_some_and(|p| (p.source, p.sequence) == (identity.source, sequence))
            }
        };
        is_expected.then_some(true).ok_or(Violation::Repeated { offset, identity })
    }
}

/// Checks one partition of a continuous fork from its fork point, in a run without failed sends.
pub struct FollowerChecker {
    cursor: PartitionCursor,
    own_source: Source,
    own_count: u64,
    /// By producer index, for those that the fork has a record of.
    next_sequences: BTreeMap<u32, u64>,
}

impl FollowerChecker {
    pub fn new(format: RecordFormat, partition: u32, fork_offset: i64, own_source: Source) -> Self {
        let cursor = PartitionCursor { format, partition, next_offset: fork_offset };
        Self { cursor, own_source, own_count: 0, next_sequences: BTreeMap::new() }
    }

    pub fn check_record(&mut self, record: &Record<'_>) -> Result<RecordIdentity, Violation> {
        let (offset, identity) = (record.offset, self.cursor.advance(record)?);
        let next_sequence = match identity.source {
            Source::Producer(index) => {
                self.next_sequences.entry(index).or_insert(identity.sequence)
            }
            source if source == self.own_source => &mut self.own_count,
            _ => return Err(Violation::Misplaced { offset, identity }),
        };
        match std::mem::replace(next_sequence, identity.sequence + 1) {
            sequence if sequence < identity.sequence => {
                Err(Violation::Lost { writer: identity.source, sequence })
            }
            sequence if sequence > identity.sequence => {
                Err(Violation::Repeated { offset, identity })
            }
            _ => Ok(identity),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn promotion_that_is_split_or_repeated_is_a_violation() {
        let check_all = |records: &[(Source, u64)]| {
            let mut checker = PromotionChecker::default();
            let mut identities =
                records.iter().map(|&(source, sequence)| RecordIdentity::new(source, 0, sequence));
            identities.all(|identity| checker.check_record(0, identity).is_ok())
        };
        let (fork, other, producer) = (Source::Fork(1), Source::Fork(2), Source::Producer(0));
        assert!(check_all(&[(fork, 0), (fork, 1), (producer, 0), (other, 0)]));
        assert!(!check_all(&[(fork, 0), (producer, 0), (fork, 1)]));
        assert!(!check_all(&[(fork, 0), (other, 0), (fork, 0)]));
        assert!(!check_all(&[(fork, 0), (fork, 2)]));
    }
}
