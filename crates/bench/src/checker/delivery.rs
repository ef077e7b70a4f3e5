//! The check of what one consumer group receives from one production partition.

use std::collections::BTreeSet;
use std::ops::Range;

use forklog_kafka::records::Record;
use serde::{Deserialize, Serialize};

use super::continuous::PromotionChecker;
use super::{Digest, PartitionCursor, Violation};
use crate::record::{RecordFormat, RecordIdentity, Source};

/// What one producer sent to one partition.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SendLog {
    /// The sequence after the last acknowledged one.
    acknowledged_end: u64,
    /// Sends without an acknowledgement. Each may or may not be in the log.
    failed_sequences: BTreeSet<u64>,
    offset_digest: Digest,
}

impl SendLog {
    pub fn get_completed_count(&self) -> u64 {
        self.failed_sequences.last().map_or(0, |sequence| sequence + 1).max(self.acknowledged_end)
    }

    /// Records the outcome of the next sequence, as does `add_failure`.
    pub fn add_acknowledgement(&mut self, offset: i64) {
        self.acknowledged_end = self.get_completed_count() + 1;
        self.offset_digest.add(offset as u64);
    }

    pub fn add_failure(&mut self) {
        self.failed_sequences.insert(self.get_completed_count());
    }
}

#[derive(Clone, Debug)]
pub struct DeliveryChecker {
    cursor: PartitionCursor,
    /// By producer index, like `offset_digests`.
    next_sequences: Vec<u64>,
    offset_digests: Vec<Digest>,
    /// Skipped sequences and their producer. Only failed sends can explain them.
    gaps: Vec<(usize, Range<u64>)>,
    digest: Digest,
    /// Present if forks are promoted.
    promotions: Option<PromotionChecker>,
}

impl DeliveryChecker {
    pub fn new(
        format: RecordFormat,
        partition: u32,
        start_offset: i64,
        producer_count: u32,
    ) -> Self {
        Self {
            cursor: PartitionCursor { format, partition, next_offset: start_offset },
            next_sequences: vec![0; producer_count as usize],
            offset_digests: vec![Digest::default(); producer_count as usize],
            gaps: Vec::new(),
            digest: Digest::default(),
            promotions: None,
        }
    }

    pub fn accept_promotions(&mut self) {
        self.promotions = Some(PromotionChecker::default());
    }

    pub fn check_record(&mut self, record: &Record<'_>) -> Result<RecordIdentity, Violation> {
        let (offset, identity) = (record.offset, self.cursor.advance(record)?);
        if let Some(promotions) = &mut self.promotions
            && promotions.check_record(offset, identity)?
        {
            self.digest.add(identity.compute_hash());
            return Ok(identity);
        }
        let producer = match identity.source {
            Source::Producer(index) if (index as usize) < self.next_sequences.len() => {
                index as usize
            }
            _ => return Err(Violation::Misplaced { offset, identity }),
        };
        let next_sequence = self.next_sequences[producer];
        if identity.sequence < next_sequence {
            return Err(Violation::Repeated { offset, identity });
        }
        if identity.sequence > next_sequence {
            self.gaps.push((producer, next_sequence..identity.sequence));
        }
        self.next_sequences[producer] = identity.sequence + 1;
        self.digest.add(identity.compute_hash());
        self.offset_digests[producer].add(offset as u64);
        Ok(identity)
    }

    /// Returns whether the last acknowledged record of each producer has arrived.
    pub fn is_caught_up(&self, send_logs: &[SendLog]) -> bool {
        self.next_sequences.iter().zip(send_logs).all(|(next, log)| *next >= log.acknowledged_end)
    }

    /// Checks that every acknowledged record has arrived, at the acknowledged offset. `send_logs`
    /// is by producer index.
    pub fn check_completeness(&self, send_logs: &[SendLog]) -> Result<(), Violation> {
        let ranges = self.next_sequences.iter().zip(send_logs);
        let suffixes = ranges.map(|(next, log)| *next..log.acknowledged_end).enumerate();
        for (producer, mut missing) in self.gaps.iter().cloned().chain(suffixes) {
            let failed_sequences = &send_logs[producer].failed_sequences;
            if let Some(sequence) = missing.find(|sequence| !failed_sequences.contains(sequence)) {
                return Err(Violation::Lost {
                    writer: Source::Producer(producer as u32),
                    sequence,
                });
            }
        }
        for (index, (digest, log)) in (0..).zip(self.offset_digests.iter().zip(send_logs)) {
            if log.failed_sequences.is_empty() && *digest != log.offset_digest {
                return Err(Violation::WrongAcknowledgement { writer: Source::Producer(index) });
            }
        }
        Ok(())
    }

    /// Checks that two groups that read equally far saw one total order.
    pub fn check_agreement(&self, other: &Self) -> Result<(), Violation> {
        let end_offset = self.cursor.next_offset;
        if end_offset == other.cursor.next_offset && self.digest != other.digest {
            return Err(Violation::Diverged { end_offset });
        }
        Ok(())
    }
}
