//! Checks of the records that consumers and agents read. No I/O.

mod continuous;
mod delivery;
mod fork;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use forklog_kafka::records::Record;
use serde::{Deserialize, Serialize};

pub use continuous::FollowerChecker;
pub use delivery::{DeliveryChecker, SendLog};
pub use fork::{ExpectedLog, ReplayChecker};

use crate::record::{RecordFormat, RecordIdentity, Source, mix_bits};

/// A broken promise of the cluster. Any one fails the run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Violation {
    #[error("the record at offset {offset} is corrupt")]
    Corrupt { offset: i64 },
    #[error("expected offset {expected}, but received {actual}")]
    WrongOffset { expected: i64, actual: i64 },
    #[error("offset {offset} has a record that does not belong there: {identity:?}")]
    Misplaced { offset: i64, identity: RecordIdentity },
    #[error("offset {offset} has a duplicated or reordered record: {identity:?}")]
    Repeated { offset: i64, identity: RecordIdentity },
    #[error("the acknowledged record {sequence} of {writer:?} was not delivered in order")]
    Lost { writer: Source, sequence: u64 },
    #[error("two readers received different records below offset {end_offset}")]
    Diverged { end_offset: i64 },
    #[error("expected an end offset from {minimum} to {maximum}, but it is {actual}")]
    WrongEndOffset { minimum: i64, maximum: i64, actual: i64 },
    #[error("the offsets acknowledged to {writer:?} are not those of its delivered records")]
    WrongAcknowledgement { writer: Source },
    #[error("expected {expected} promoted records, but the report has {actual}")]
    WrongPromotion { expected: i64, actual: i64 },
    #[error("committed records are unreadable: {0}")]
    Unreadable(String),
    #[error("committed records are outside the log's range: {0}")]
    OutOfRange(String),
    #[error("a fork with a lease of {lease_ms} ms was missing {unused_ms} ms after a use")]
    ExpiredEarly { lease_ms: u64, unused_ms: u64 },
}

impl Violation {
    pub fn check_end_offset(expected: RangeInclusive<i64>, actual: i64) -> Result<(), Self> {
        if expected.contains(&actual) {
            return Ok(());
        }
        let (minimum, maximum) = expected.into_inner();
        Err(Self::WrongEndOffset { minimum, maximum, actual })
    }
}

/// A hash of a sequence of values that depends on their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest(u64);

impl Digest {
    fn add(&mut self, value: u64) {
        self.0 = mix_bits(self.0 ^ value);
    }
}

/// Checks what holds for every reader: dense offsets, intact content and the right partition.
#[derive(Clone, Debug)]
struct PartitionCursor {
    format: RecordFormat,
    partition: u32,
    next_offset: i64,
}

impl PartitionCursor {
    fn advance(&mut self, record: &Record<'_>) -> Result<RecordIdentity, Violation> {
        let offset = record.offset;
        let expected = std::mem::replace(&mut self.next_offset, offset + 1);
        if offset != expected {
            return Err(Violation::WrongOffset { expected, actual: offset });
        }
        let identity = self.format.decode(record).ok_or(Violation::Corrupt { offset })?;
        if identity.partition != self.partition {
            return Err(Violation::Misplaced { offset, identity });
        }
        Ok(identity)
    }
}
