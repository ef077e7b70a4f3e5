//! Checks compacted topics and their forks. Each has one partition and one sequential client, so the
//! model of a log is the list of its appends, of which a read may lack only what compaction may remove.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kafka_protocol::ResponseError;

use super::get_minimum_duration_ns;
use super::report::{Findings, Promise};
use crate::history::{Batch, Operation, Records, Request, is_tombstone};

/// A promise, an offset and a message.
type Finding = (Promise, i64, String);

#[derive(Clone, Copy)]
struct Record {
    id: u64,
    key: u32,
    invoked_ns: u64,
}

#[derive(Clone, Default)]
struct Log {
    records: Vec<Record>,
    /// The records from here on have no acknowledgement.
    acknowledged_count: usize,
    min_lag_ms: u64,
    delete_retention_ms: u64,
    /// Of a fork: only records below this offset can have replaced others.
    compacted_count: Option<usize>,
    /// The parent of a continuous fork.
    followed_name: Option<Arc<str>>,
    /// By key: the highest offset that a read has lacked.
    removed_offsets: BTreeMap<u32, i64>,
    shown_offsets: BTreeSet<i64>,
}

impl Log {
    fn check_removal(&mut self, offset: i64, completed_ns: u64) -> Result<(), Finding> {
        let create_finding = |text: &str| (Promise::Compaction, offset, text.into());
        let compacted = &self.records[..self.compacted_count.unwrap_or(self.records.len())];
        let Some([record, later @ ..]) = compacted.get(offset as usize..) else {
            return Err(create_finding("a record is missing that no pass can have covered"));
        };
        let has_age = |age_ms| completed_ns - record.invoked_ns >= get_minimum_duration_ns(age_ms);
        let is_expired = is_tombstone(record.key, record.id)
            && has_age(self.min_lag_ms + self.delete_retention_ms);
        if !is_expired && later.iter().all(|other| other.key != record.key) {
            return Err(create_finding("the latest record of its key is missing"));
        }
        if !has_age(self.min_lag_ms) {
            return Err(create_finding("a record was removed before min.compaction.lag.ms"));
        }
        if self.compacted_count.is_some() && self.shown_offsets.contains(&offset) {
            return Err((Promise::PinnedPrefix, offset, "the fork has lost a record".into()));
        }
        let highest_offset = self.removed_offsets.entry(record.key).or_insert(offset);
        *highest_offset = offset.max(*highest_offset);
        Ok(())
    }

    /// Returns the number of records.
    fn check_read(
        &mut self,
        offset: i64,
        read: &Records,
        completed_ns: u64,
    ) -> Result<u64, Finding> {
        let record_ids = BTreeMap::from_iter(
            read.runs
                .iter()
                .flat_map(|run| (run.offset..run.get_end_offset()).zip(run.first_record_id..)),
        );
        for offset in offset..read.get_end_offset().unwrap_or(offset) {
            if !record_ids.contains_key(&offset) {
                self.check_removal(offset, completed_ns)?;
            }
        }
        for (&offset, &id) in &record_ids {
            let Some(record) = self.records.get(offset as usize).filter(|r| r.id == id) else {
                return Err((
                    Promise::TotalOrder,
                    offset,
                    format!("record {id} has another offset"),
                ));
            };
            if self.removed_offsets.get(&record.key) >= Some(&offset) {
                let message =
                    format!("record {id} outlives its own removal or that of a successor");
                return Err((Promise::Compaction, offset, message));
            }
            self.shown_offsets.insert(offset);
        }
        Ok(record_ids.len() as u64)
    }
}

#[derive(Default)]
struct Model(BTreeMap<Arc<str>, Log>);

impl Model {
    /// Returns the offset of `batch`, which can be a retry.
    fn append_batch(&mut self, name: &Arc<str>, batch: &Batch, operation: &Operation) -> i64 {
        let followers = self.0.iter().filter(|(_, log)| log.followed_name.as_ref() == Some(name));
        for follower in Vec::from_iter(followers.map(|(name, _)| name.clone())) {
            self.append_batch(&follower, batch, operation);
        }
        let log = self.0.get_mut(name).expect("the log was created");
        let offset = log.records.iter().rposition(|record| record.id == batch.first_record_id);
        let offset = offset.unwrap_or_else(|| {
            let create_record = |(id, &key)| Record { id, key, invoked_ns: operation.invoked_ns };
            log.records.extend((batch.first_record_id..).zip(&batch.keys).map(create_record));
            log.records.len() - batch.keys.len()
        });
        if operation.outcome.is_ok() {
            log.acknowledged_count = log.records.len();
        }
        offset as i64
    }

    fn create_log(&self, request: &Request) -> Option<Log> {
        let specification = match *request {
            Request::CreateCompactedTopic { min_lag_ms, delete_retention_ms } => {
                return Some(Log { min_lag_ms, delete_retention_ms, ..Log::default() });
            }
            Request::CreateFork(ref specification) => specification,
            _ => return None,
        };
        let mut log = self.0.get(&specification.parent)?.clone();
        log.records
            .truncate(specification.offsets.first().map_or(usize::MAX, |point| point.1 as usize));
        let count = log.records.len();
        log.removed_offsets.retain(|_, offset| *offset < count as i64);
        if log.compacted_count.is_none() {
            log.shown_offsets.clear();
        }
        log.compacted_count = Some(log.compacted_count.unwrap_or(count).min(count));
        log.followed_name = specification.is_continuous.then(|| specification.parent.clone());
        Some(Log { acknowledged_count: count, ..log })
    }

    /// Returns the number of records that it has checked.
    fn check_operation(&mut self, operation: &Operation) -> Result<u64, Finding> {
        let Operation { topic: name, outcome, completed_ns, .. } = operation;
        let log = self.0.get_mut(name).expect("the log was created");
        let (promise, expected) = match operation.request {
            Request::Read { offset, .. } if outcome.has_error(ResponseError::OffsetOutOfRange) => {
                return Err((
                    Promise::FreshOutOfRange,
                    offset,
                    "the offset is out of range".into(),
                ));
            }
            Request::Read { offset, .. } => {
                let read = outcome.get_records();
                return read.map_or(Ok(0), |read| log.check_read(offset, read, *completed_ns));
            }
            Request::Append { ref batch, .. } => {
                let offset = self.append_batch(name, batch, operation);
                (Promise::Durability, offset..=offset)
            }
            Request::GetStartOffset { .. } => (Promise::Retention, 0..=0),
            Request::GetEndOffset { .. } if log.followed_name.is_none() => {
                (Promise::FreshEndOffset, log.acknowledged_count as i64..=log.records.len() as i64)
            }
            _ => return Ok(0),
        };
        match outcome.get_offset().filter(|offset| !expected.contains(offset)) {
            Some(offset) => Err((promise, offset, format!("expected an offset in {expected:?}"))),
            None => Ok(0),
        }
    }
}

/// Removes the operations that it has checked from `operations`, which are in order of completion.
pub(super) fn check_compacted_logs(operations: &mut Vec<&Operation>, findings: &mut Findings) {
    let mut model = Model::default();
    operations.retain(|operation| {
        if let Some(log) = model.create_log(&operation.request) {
            model.0.insert(operation.topic.clone(), log);
        }
        if !model.0.contains_key(&operation.topic) {
            return true;
        }
        match model.check_operation(operation) {
            Ok(record_count) => findings.report.checked_record_count += record_count,
            Err((promise, offset, message)) => {
                findings.add_violation(promise, Some(0), Some(offset), &[operation], message)
            }
        }
        false
    });
    findings.report.checked_log_count += model.0.len() as u64;
}
