//! One partition's progress in a copier. It has no I/O.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{CopyChange, CopyState, CopyStep, LinkedPartitionId, ReadDetails, SourceReport};
use forklog_client::{ClientError, ResponseError, TopicPartition, check_error_code};
use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use forklog_kafka::records::BatchError;
use tokio::time::Instant;
use uuid::Uuid;

use crate::batches::{SourceBatch, classify_batches, copy_batches};

/// How often a stopped partition is checked for a `link resume`.
const STOPPED_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// A partition, with what its copier knows about the source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Assignment {
    pub id: LinkedPartitionId,
    pub partition: TopicPartition,
    pub source_uuid: Uuid,
    /// A Kafka broker refuses a fetch with an old one, which causes a new verification.
    pub leader_epoch: i32,
    pub is_recreated: bool,
    /// It existed when its topic was linked.
    pub is_initial: bool,
    /// `None` unless the source compacts the topic.
    pub tombstone_retention_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    /// The copy's state must be read, at this time at the earliest.
    Unloaded(Instant),
    /// The source is read from the last copied record to the end of the copy. It must have no other
    /// record there than `expected_record`, which is an offset and a digest.
    Verifying {
        expected_record: Option<(i64, u64)>,
    },
    Copying,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Action {
    None,
    Change(CopyChange),
    /// Call [`Cursor::handle_source_range`].
    QueryRange {
        is_out_of_range: bool,
    },
}

pub(crate) struct Cursor {
    pub assignment: Assignment,
    phase: Phase,
    /// Where the copy ends once the returned changes are applied.
    end_offset: i64,
    fetch_offset: i64,
    /// The leader epoch of the source's batch that ends at `end_offset`.
    source_epoch: Option<i32>,
    /// From the last response since the copy's state was read.
    source_end_offset: Option<i64>,
    may_skip_to_start: bool,
    /// The copy has no record, and has never reached the source's end.
    is_new: bool,
    initial_horizon: Option<i64>,
    /// See [`ReadDetails::lacks_last_record`]. The next report has it.
    lacks_last_record: bool,
}

impl Cursor {
    pub fn new(assignment: Assignment) -> Self {
        Self {
            assignment,
            phase: Phase::Unloaded(Instant::now()),
            end_offset: 0,
            fetch_offset: 0,
            source_epoch: None,
            source_end_offset: None,
            may_skip_to_start: false,
            is_new: false,
            initial_horizon: None,
            lacks_last_record: false,
        }
    }

    pub fn unload(&mut self, delay: Duration) {
        self.phase = Phase::Unloaded(Instant::now() + delay);
    }

    pub fn is_load_due(&self) -> bool {
        matches!(self.phase, Phase::Unloaded(time) if time <= Instant::now())
    }

    /// The offset and the `last_fetched_epoch` of the next fetch.
    pub fn get_fetch_position(&self) -> Option<(i64, Option<i32>)> {
        let epoch = self.source_epoch.filter(|_| self.fetch_offset == self.end_offset);
        (!matches!(self.phase, Phase::Unloaded(_))).then_some((self.fetch_offset, epoch))
    }

    /// Whether it needs a response from the source, also if the partition has not changed.
    pub fn needs_response(&self) -> bool {
        self.get_fetch_position().is_some() && self.source_end_offset.is_none()
    }

    /// Whether [`Self::set_initial_horizon`] must precede the next fetch.
    pub fn needs_initial_horizon(&self) -> bool {
        self.is_new && self.get_fetch_position().is_some()
    }

    pub fn set_initial_horizon(&mut self, horizon: Option<i64>) {
        (self.is_new, self.initial_horizon) = (false, horizon);
    }

    fn create_change(&self, step: CopyStep, batches: Bytes) -> CopyChange {
        let (partition_id, expected_offset) = (self.assignment.id, self.end_offset);
        CopyChange { partition_id, expected_offset, step, batches }
    }

    pub fn stop_copy(&mut self, reason: String) -> CopyChange {
        tracing::warn!("stopping {}: {reason}", self.assignment.partition);
        self.unload(STOPPED_POLL_INTERVAL);
        self.create_change(CopyStep::Stop { reason }, Bytes::new())
    }

    pub fn load_copy(&mut self, copy: CopyState) -> Result<Action, ClientError> {
        let CopyState { end_offset, position, .. } = copy;
        (self.end_offset, self.source_epoch) = (end_offset, position.source_epoch);
        if position.stop_reason.is_some() {
            self.unload(STOPPED_POLL_INTERVAL);
            return Ok(Action::None);
        }
        if self.assignment.is_recreated {
            let reason = "the source's topic has another ID: it was recreated or restored";
            return Ok(Action::Change(self.stop_copy(reason.into())));
        }
        // A former leader lacks what another process has copied from its successor.
        if (0..self.source_epoch.unwrap_or(0)).contains(&self.assignment.leader_epoch) {
            let message = Some("the source's leader epoch is below that of the copy".into());
            return Err(ClientError::Broker { code: ResponseError::FencedLeaderEpoch, message });
        }
        (self.source_end_offset, self.lacks_last_record) = (None, false);
        self.is_new = position.last_record.is_none() && !position.has_first_copy;
        self.may_skip_to_start = position.accepts_data_loss
            || (self.assignment.is_initial && position.report_time_ms.is_none());
        (self.phase, self.fetch_offset) = match position.last_record {
            Some((offset, _)) => {
                (Phase::Verifying { expected_record: position.last_record }, offset)
            }
            None => (Phase::Copying, end_offset),
        };
        Ok(Action::None)
    }

    /// Tells the target that the source has not grown since the last response.
    pub fn create_heartbeat(&self) -> Option<CopyChange> {
        let end_offset = self.source_end_offset.filter(|_| self.phase == Phase::Copying)?;
        let tombstone_retention_ms = self.assignment.tombstone_retention_ms;
        let details = Some(ReadDetails { tombstone_retention_ms, ..Default::default() });
        let report =
            SourceReport { end_offset, epoch: self.source_epoch, details, ..Default::default() };
        Some(self.create_change(CopyStep::Append(report), Bytes::new()))
    }

    pub fn handle_fetch(&mut self, data: &PartitionData) -> Result<Action, ClientError> {
        if matches!(self.phase, Phase::Unloaded(_)) {
            return Ok(Action::None);
        }
        if data.error_code == ResponseError::OffsetOutOfRange.code() {
            return Ok(Action::QueryRange { is_out_of_range: true });
        }
        check_error_code(data.error_code, None)?;
        if data.diverging_epoch.end_offset >= 0 {
            return Ok(self.stop_for_truncation(data.diverging_epoch.end_offset));
        }
        let action = classify_batches(data).and_then(|batches| match self.phase {
            Phase::Verifying { .. } if batches.is_empty() => {
                Ok(match data.high_watermark < self.end_offset {
                    true => Action::QueryRange { is_out_of_range: false },
                    false => Action::None,
                })
            }
            Phase::Verifying { expected_record } => self.verify_batches(&batches, expected_record),
            _ => self.append_batches(&batches, data).map(Action::Change),
        });
        action.or_else(|error| match error {
            // The damage can have happened in transit.
            BatchError::CrcMismatch { .. } => Err(error.into()),
            _ => {
                let reason = format!("cannot copy offset {}: {error:.300}", self.fetch_offset);
                Ok(Action::Change(self.stop_copy(reason)))
            }
        })
    }

    fn stop_for_truncation(&mut self, source_end: i64) -> Action {
        Action::Change(self.stop_copy(format!(
            "the source was truncated to offset {source_end} or below, and the copy ends at {}",
            self.end_offset
        )))
    }

    /// `offsets` are the source's, after a fetch that has returned no records.
    pub fn handle_source_range(&mut self, offsets: Range<i64>, is_out_of_range: bool) -> Action {
        if offsets.end < self.end_offset || (is_out_of_range && offsets.start <= self.fetch_offset)
        {
            return self.stop_for_truncation(offsets.end.min(self.end_offset - 1));
        }
        if offsets.start > self.end_offset && !self.may_skip_to_start {
            return Action::Change(self.stop_copy(format!(
                "the source has deleted the offsets {} to {} before they were copied",
                self.end_offset,
                offsets.start - 1
            )));
        }
        if offsets.start > self.fetch_offset {
            self.fetch_offset = offsets.start;
            self.lacks_last_record = offsets.start <= self.end_offset;
            self.phase = match offsets.start < self.end_offset {
                true => Phase::Verifying { expected_record: None },
                false => Phase::Copying,
            };
        }
        Action::None
    }

    fn verify_batches(
        &mut self,
        batches: &[SourceBatch],
        mut expected_record: Option<(i64, u64)>,
    ) -> Result<Action, BatchError> {
        let mut differing_offset = None;
        for source in batches.iter().filter(|source| source.batch.base_offset < self.end_offset) {
            let records =
                source.has_committed_records.then(|| source.batch.decode()).transpose()?;
            for record in records.iter().flat_map(|records| records.iter()) {
                let record = record?;
                if (self.fetch_offset..self.end_offset).contains(&record.offset)
                    && expected_record.take() != Some((record.offset, record.compute_digest()))
                {
                    differing_offset.get_or_insert(record.offset);
                }
            }
        }
        let read_end = batches.last().map_or(0, |source| source.batch.get_end_offset());
        self.fetch_offset = read_end.clamp(self.fetch_offset, self.end_offset);
        self.phase = Phase::Verifying { expected_record };
        if self.fetch_offset == self.end_offset {
            self.phase = Phase::Copying;
            let is_compacted = self.assignment.tombstone_retention_ms.is_some();
            self.lacks_last_record |= expected_record.is_some();
            let missing_record = expected_record.filter(|_| !is_compacted);
            differing_offset = differing_offset.or(missing_record.map(|(offset, _)| offset));
        }
        let Some(offset) = differing_offset else { return Ok(Action::None) };
        Ok(Action::Change(self.stop_copy(format!(
            "the source was truncated and written again: it differs from the copy at offset {offset}"
        ))))
    }

    fn append_batches(
        &mut self,
        batches: &[SourceBatch],
        data: &PartitionData,
    ) -> Result<CopyChange, BatchError> {
        // A recreated topic of forklog starts above 0, and answers a lower offset without an error.
        if self.fetch_offset == 0 {
            let first = batches.iter().find(|source| source.has_committed_records);
            let first_offset = first.map_or(i64::MAX, |source| source.batch.base_offset);
            self.fetch_offset = data.log_start_offset.min(first_offset).max(0);
        }
        let copy = copy_batches(batches, self.end_offset, self.fetch_offset)?;
        if copy.end_offset > self.end_offset {
            let epoch = batches.last().map(|source| source.batch.leader_epoch);
            self.source_epoch = epoch.filter(|epoch| *epoch >= 0);
        }
        let report = SourceReport {
            start_offset: data.log_start_offset.min(copy.first_batch_offset.unwrap_or(i64::MAX)),
            end_offset: data.high_watermark,
            epoch: self.source_epoch,
            age_ms: 0,
            tombstone_retention_ms: self
                .assignment
                .tombstone_retention_ms
                .filter(|_| copy.has_holes),
            details: Some(ReadDetails {
                stable_offset: data.last_stable_offset,
                has_holes: copy.has_holes,
                tombstone_retention_ms: self.assignment.tombstone_retention_ms,
                initial_horizon: self.initial_horizon,
                has_transactions: copy.has_transactions,
                leader_epoch: Some(self.assignment.leader_epoch).filter(|epoch| *epoch >= 0),
                lacks_last_record: std::mem::take(&mut self.lacks_last_record),
                ..ReadDetails::default()
            }),
        };
        self.source_end_offset = Some(report.end_offset);
        let change = self.create_change(CopyStep::Append(report), copy.bytes.into());
        (self.end_offset, self.fetch_offset) = (copy.end_offset, copy.end_offset);
        self.may_skip_to_start = false;
        Ok(change)
    }
}

#[cfg(test)]
mod tests;
