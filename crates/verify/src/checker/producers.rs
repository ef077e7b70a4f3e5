//! Checks the order of each producer's batches, and the answers to their retries.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;

use super::log::LogChecker;
use super::records::Placement;
use super::report::Promise;
use crate::history::Request;

/// Kafka's limit: a broker remembers the offsets of this many batches of a producer.
const REMEMBERED_BATCH_COUNT: usize = 5;
const SEQUENCE_ERRORS: [ResponseError; 3] = [
    ResponseError::OutOfOrderSequenceNumber,
    ResponseError::DuplicateSequenceNumber,
    ResponseError::UnknownProducerId,
];

impl<'a> LogChecker<'a, '_> {
    /// The producers that changed their epoch, or sent two batches with overlapping sequences.
    /// Their sequences define no order.
    fn find_sequence_reusers(&self) -> BTreeSet<i64> {
        let mut batches = Vec::from_iter(self.get_sent_batches().map(|(batch, _)| batch));
        batches.sort_by_key(|batch| (batch.producer_id, batch.sequence));
        let pairs = batches.iter().zip(batches.iter().skip(1));
        let reuses = pairs.filter(|(first, second)| {
            let is_overlap = first.first_record_id != second.first_record_id
                && (second.sequence.abs_diff(first.sequence) as usize) < first.timestamps.len();
            first.producer_id == second.producer_id
                && (is_overlap || first.producer_epoch != second.producer_epoch)
        });
        reuses.map(|(batch, _)| batch.producer_id).collect()
    }

    /// Such a producer continues with the sequence that it had reached there.
    fn has_used_earlier_log(&self, producer_id: i64) -> bool {
        let logs = self.incarnations[self.incarnation.same_name.clone()].iter();
        logs.filter(|log| log.creation.invoked_ns < self.incarnation.creation.invoked_ns)
            .flat_map(|log| log.get_writes(self.partition))
            .any(|write| {
                matches!(&write.request, Request::Append { batch, .. } if batch.producer_id == producer_id)
            })
    }

    /// Clients report DUPLICATE_SEQUENCE_NUMBER as a success, so another attempt must have stored
    /// the batch.
    pub fn check_duplicate_answers(&mut self) {
        for append in self.operations {
            if let Request::Append { batch, .. } = &append.request
                && append.outcome.has_error(ResponseError::DuplicateSequenceNumber)
                && let Some((sent, _)) = self.batches.find_record(batch.first_record_id)
                && sent
                    .find_first_attempt(self.incarnation, self.partition)
                    .is_none_or(|attempt| append.completed_ns < attempt.invoked_ns)
            {
                let message = format!(
                    "record {} got DUPLICATE_SEQUENCE_NUMBER, but was never stored",
                    batch.first_record_id
                );
                let partition = Some(self.partition);
                self.findings.add_violation(
                    Promise::Durability,
                    partition,
                    None,
                    &[append],
                    message,
                );
            }
        }
    }

    /// `unobserved_count` records of unknown identity can fill gaps in a producer's sequence.
    pub fn check_producers(&mut self, placements: &[Placement<'a>], unobserved_count: usize) {
        let mut placements_by_producer: BTreeMap<i64, Vec<&Placement>> = BTreeMap::new();
        let reusers = self.find_sequence_reusers();
        for placement in
            placements.iter().filter(|other| !reusers.contains(&other.batch.producer_id))
        {
            let earlier = placements_by_producer.entry(placement.batch.producer_id).or_default();
            let previous = earlier.last().copied();
            let expected = previous.map_or(0, |previous| {
                i64::from(previous.batch.sequence) + previous.get_end_offset() - previous.offset
            });
            let sequence = i64::from(placement.batch.sequence);
            // After a failed batch, only a sequence check refuses the next.
            let max_gap = if placement.batch.is_unsequenced {
                i32::MAX.into()
            } else {
                unobserved_count as i64
            };
            if !(expected..=expected + max_gap).contains(&sequence)
                && (previous.is_some() || !self.has_used_earlier_log(placement.batch.producer_id))
            {
                self.add_violation(
                    Promise::ProducerOrder,
                    placement.offset,
                    &[placement.witness, previous.unwrap_or(placement).witness],
                    format!(
                        "producer {} has sequence {sequence}; expected {expected}",
                        placement.batch.producer_id
                    ),
                );
            }
            earlier.push(placement);
        }
        if unobserved_count == 0 {
            self.check_refused_retries(&placements_by_producer);
        }
    }

    /// A retry of one of a producer's latest batches must not get a sequence error.
    fn check_refused_retries(&mut self, placements_by_producer: &BTreeMap<i64, Vec<&Placement>>) {
        for retry in self.operations {
            if let Request::Append { batch, .. } = &retry.request
                && SEQUENCE_ERRORS.into_iter().any(|error| retry.outcome.has_error(error))
                && self.incarnation.must_exist_throughout(retry)
                && let Some(placements) = placements_by_producer.get(&batch.producer_id)
                && let Ok(index) =
                    placements.binary_search_by_key(&batch.sequence, |placed| placed.batch.sequence)
                && placements[index].witness.completed_ns < retry.invoked_ns
                && placements
                    .get(index + REMEMBERED_BATCH_COUNT)
                    .is_none_or(|evictor| retry.completed_ns < evictor.first_attempt.invoked_ns)
            {
                let Placement { offset, witness, .. } = *placements[index];
                let message = "a retry got a sequence error instead of its offset".to_owned();
                self.add_violation(Promise::RetryOffset, offset, &[retry, witness], message);
            }
        }
    }
}
