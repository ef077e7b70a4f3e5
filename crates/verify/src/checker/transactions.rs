//! Checks the logs that have transactions, and their forks.
//!
//! Reads with `read_uncommitted` give each log's records and markers. From those and the producers'
//! requests, the model derives which transactions a log shows, and compares each committed read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::report::{Findings, Promise};
use crate::history::{
    ForkSpecification, Marker, Operation, ProducerSession, Records, Request, TransactionStep,
    TransactionalRequest,
};

/// A promise and a message.
type Finding = (Promise, String);

#[derive(Clone, Copy, PartialEq)]
enum Entry {
    Record(u64),
    Marker(Marker),
}

struct Transaction<'a> {
    log_name: &'a str,
    session: &'a ProducerSession,
    producer_id: i64,
    /// The partition and the offset of the last record of each acknowledged batch.
    positions: Vec<(i32, i64)>,
    group_offset: Option<i64>,
    /// When the first request to commit was sent, unless the producer was fenced by then.
    commit_request_ns: Option<u64>,
    /// The first acknowledged EndTxn, and whether it has committed.
    end: Option<(&'a Operation, bool)>,
    /// When it had certainly ended.
    ended_ns: u64,
}

#[derive(Default)]
struct Log<'a> {
    /// With the time at which the first attempt of the creation was sent.
    fork: Option<(&'a ForkSpecification, u64)>,
    /// By partition and offset.
    entries: BTreeMap<(i32, i64), Entry>,
    /// By partition: the highest end offset that a read has reported.
    end_offsets: BTreeMap<i32, i64>,
    /// Whether the first committed read of each transaction's records has shown them.
    observations: BTreeMap<u64, bool>,
}

#[derive(Default)]
struct Model<'a> {
    logs: BTreeMap<&'a str, Log<'a>>,
    transactions: BTreeMap<u64, Transaction<'a>>,
    /// By record ID: the ID of its transaction.
    transaction_ids: BTreeMap<u64, u64>,
    /// By transactional ID: the number of each session, and when it was acknowledged.
    sessions: BTreeMap<&'a str, Vec<(u32, u64)>>,
}

fn iter_records(read: &Records) -> impl Iterator<Item = (i64, u64)> {
    read.runs.iter().flat_map(|run| (run.offset..run.get_end_offset()).zip(run.first_record_id..))
}

impl<'a> Model<'a> {
    /// When a later session was first acknowledged.
    fn get_fencing_ns(&self, session: &ProducerSession) -> u64 {
        let mut sessions = self.sessions.get(&*session.transactional_id).into_iter().flatten();
        sessions.find(|(number, _)| *number > session.number).map_or(u64::MAX, |(_, ns)| *ns)
    }

    fn add_step(
        &mut self,
        operation: &'a Operation,
        (session, transaction_id): (&'a ProducerSession, u64),
        step: &TransactionStep,
    ) -> Result<(), Finding> {
        let (fencing_ns, is_ok) = (self.get_fencing_ns(session), operation.outcome.is_ok());
        let is_fenced = fencing_ns < operation.invoked_ns;
        let transaction = self.transactions.entry(transaction_id).or_insert(Transaction {
            log_name: &operation.topic,
            session,
            producer_id: -1,
            positions: Vec::new(),
            group_offset: None,
            commit_request_ns: None,
            end: None,
            ended_ns: fencing_ns,
        });
        match *step {
            TransactionStep::Write { partition, ref batch } => {
                let record_count = batch.timestamps.len();
                let record_ids = (batch.first_record_id..).take(record_count);
                self.transaction_ids.extend(record_ids.map(|id| (id, transaction_id)));
                transaction.producer_id = batch.producer_id;
                let get_position = |offset| (partition, offset + record_count as i64 - 1);
                transaction.positions.extend(operation.outcome.get_offset().map(get_position));
            }
            TransactionStep::CommitOffset { offset } if is_ok => {
                transaction.group_offset = Some(offset)
            }
            TransactionStep::End { is_commit } if !is_fenced => {
                if is_commit {
                    transaction.commit_request_ns.get_or_insert(operation.invoked_ns);
                }
                if is_ok {
                    transaction.end.get_or_insert((operation, is_commit));
                    transaction.ended_ns = transaction.ended_ns.min(operation.completed_ns);
                }
            }
            _ => {}
        }
        match is_fenced && is_ok {
            true => Err((Promise::Fencing, "a later instance had fenced the producer".into())),
            false => Ok(()),
        }
    }

    fn add_entries(&mut self, name: &str, partition: i32, read: &Records) -> Result<(), Finding> {
        let log = self.logs.get_mut(name).expect("the log was created");
        let records = iter_records(read).map(|(offset, id)| (offset, Entry::Record(id)));
        let markers = read.markers.iter().map(|marker| (marker.offset, Entry::Marker(*marker)));
        for (offset, entry) in records.chain(markers) {
            if log.entries.insert((partition, offset), entry).is_some_and(|other| other != entry) {
                return Err((Promise::TotalOrder, format!("offset {offset} had another content")));
            }
        }
        Ok(())
    }

    fn add_operation(&mut self, operation: &'a Operation) -> Result<(), Finding> {
        let Request::Transactional(request) = &operation.request else { return Ok(()) };
        match (&**request, operation.outcome.get_records()) {
            (TransactionalRequest::Step { session, transaction_id, step }, _) => {
                self.add_step(operation, (session, *transaction_id), step)
            }
            (&TransactionalRequest::Read { partition, is_committed, .. }, Some(read)) => {
                let log = self.logs.get_mut(&*operation.topic).expect("the log was created");
                // A page of the administration API has only the last stable offset.
                if let Some(high_watermark) = read.high_watermark {
                    let end_offset = log.end_offsets.entry(partition).or_default();
                    *end_offset = high_watermark.max(*end_offset);
                }
                if is_committed {
                    Ok(())
                } else {
                    self.add_entries(&operation.topic, partition, read)
                }
            }
            _ => Ok(()),
        }
    }

    /// A severed fork that was not read uncommitted has its parent's entries.
    fn find_entry(&self, name: &str, position: (i32, i64)) -> Option<Entry> {
        let log = self.logs.get(name)?;
        match log.fork {
            Some((fork, _)) if !fork.offsets.is_empty() => self.find_entry(&fork.parent, position),
            _ => log.entries.get(&position).copied(),
        }
    }

    /// The next marker of the transaction's producer after its record at `position` of the log `name`.
    fn find_marker(&self, name: &str, id: u64, (partition, offset): (i32, i64)) -> Option<Marker> {
        let entries = self.logs[name].entries.range((partition, offset)..(partition + 1, 0));
        entries.into_iter().find_map(|(_, entry)| match *entry {
            Entry::Marker(marker) if marker.producer_id == self.transactions[&id].producer_id => {
                Some(marker)
            }
            _ => None,
        })
    }

    /// Whether the transaction has committed. It is `None` if no read has shown a marker.
    fn is_committed(&self, id: u64) -> Option<bool> {
        let Transaction { log_name, positions, commit_request_ns, end, .. } =
            &self.transactions[&id];
        let find_outcome = || {
            let (partition, _) = *positions.first()?;
            let position = self.find_position(log_name, id, partition)?;
            Some(self.find_marker(log_name, id, position)?.is_commit)
        };
        match commit_request_ns {
            None => Some(false),
            Some(_) => end.map(|(_, is_commit)| is_commit).or_else(find_outcome),
        }
    }

    /// The first record of the transaction in `partition` of the log `name`.
    fn find_position(&self, name: &str, id: u64, partition: i32) -> Option<(i32, i64)> {
        let mut entries = self.logs[name].entries.range((partition, 0)..(partition + 1, 0));
        let is_own = |entry: &Entry| matches!(entry, Entry::Record(record_id) if self.transaction_ids.get(record_id) == Some(&id));
        entries.find(|(_, entry)| is_own(entry)).map(|(position, _)| *position)
    }

    /// Whether the log `name` must show the transaction's record at `position`. It is `None` if a fork
    /// at the end has the choice, or if the history does not tell.
    fn expect_visibility(&self, name: &str, id: u64, position: (i32, i64)) -> Option<bool> {
        let (transaction, log) = (&self.transactions[&id], &self.logs[name]);
        let Some((fork, creation_ns)) = log.fork.filter(|_| transaction.log_name != name) else {
            return self.is_committed(id);
        };
        if fork.is_continuous {
            // Only a stop leaves it without the marker.
            let is_read_in_full =
                log.entries.contains_key(&(position.0, *log.end_offsets.get(&position.0)? - 1));
            let has_marker = self.find_marker(name, id, position).is_some();
            return if has_marker {
                self.is_committed(id)
            } else {
                is_read_in_full.then_some(false)
            };
        }
        let parent = &self.logs[&*fork.parent];
        let in_parent = self.expect_visibility(&fork.parent, id, position);
        let in_parent = in_parent.or_else(|| parent.observations.get(&id).copied());
        let is_inherited = transaction.log_name != &*fork.parent
            && parent.fork.is_some_and(|(fork, _)| !fork.is_continuous);
        match fork.offsets.first() {
            _ if in_parent != Some(true) || is_inherited => in_parent,
            Some(&(_, point)) => Some(self.find_marker(&fork.parent, id, position)?.offset < point),
            None => (transaction.ended_ns < creation_ns).then_some(true),
        }
    }

    /// Compares `is_shown` with the model, and with the other records of the transaction.
    fn check_visibility(
        &mut self,
        operation: &Operation,
        id: u64,
        (position, is_shown): ((i32, i64), bool),
    ) -> Result<(), Finding> {
        let (name, offset) = (&*operation.topic, position.1);
        let commit_request_ns = self.transactions[&id].commit_request_ns;
        if is_shown && commit_request_ns.is_none_or(|ns| ns > operation.completed_ns) {
            let message =
                format!("offset {offset} is in transaction {id}, which was not committed");
            return Err((Promise::NoAbortedRead, message));
        }
        let is_inherited = self.transactions[&id].log_name != name;
        if self.expect_visibility(name, id, position) == Some(!is_shown) {
            let promise = match (is_inherited && self.is_committed(id) != Some(false), is_shown) {
                (true, _) => Promise::ForkedTransaction,
                (false, true) => Promise::NoAbortedRead,
                (false, false) => Promise::TransactionAtomicity,
            };
            let verb = if is_shown { "shows" } else { "hides" };
            return Err((promise, format!("the read {verb} offset {offset} of transaction {id}")));
        }
        let log = self.logs.get_mut(name).expect("the log was created");
        let is_stoppable = log.fork.is_some_and(|(fork, _)| fork.is_continuous);
        if *log.observations.entry(id).or_insert(is_shown) != is_shown && !is_stoppable {
            let message =
                format!("the log has only a part of transaction {id}; see offset {offset}");
            return Err((Promise::TransactionAtomicity, message));
        }
        Ok(())
    }

    /// A fork at the end of the transaction's log that shows it must have all its records.
    fn check_completeness(&self, name: &str, id: u64) -> Result<(), Finding> {
        let (transaction, log) = (&self.transactions[&id], &self.logs[name]);
        let is_at_end = log.fork.is_some_and(|(fork, _)| {
            *fork.parent == *transaction.log_name && fork.offsets.is_empty() && !fork.is_continuous
        });
        let is_missing = |(partition, offset): &&(i32, i64)| {
            let entry = self.logs[transaction.log_name].entries.get(&(*partition, *offset));
            log.end_offsets.get(partition).is_some_and(|end| end <= offset)
                || entry.zip(log.entries.get(&(*partition, *offset))).is_some_and(|(a, b)| a != b)
        };
        match transaction.positions.iter().find(is_missing).filter(|_| is_at_end) {
            Some((partition, offset)) => Err((
                Promise::TransactionAtomicity,
                format!(
                    "the fork has transaction {id} without offset {offset} of partition {partition}"
                ),
            )),
            None => Ok(()),
        }
    }

    /// The last stable offset must pass the records of the ended transactions, up to the first of any other.
    fn check_stable_offset(
        &self,
        operation: &Operation,
        partition: i32,
        read: &Records,
    ) -> Result<(), Finding> {
        let Some(stable_offset) = read.stable_offset else { return Ok(()) };
        let log = &self.logs[&*operation.topic];
        let later = log.entries.range((partition, stable_offset)..(partition + 1, 0));
        let mut record_ids = later.filter_map(|(_, entry)| match entry {
            Entry::Record(id) => Some(id),
            Entry::Marker(_) => None,
        });
        let next_id = record_ids.next().and_then(|id| self.transaction_ids.get(id));
        if next_id.is_some_and(|id| self.transactions[id].ended_ns < operation.invoked_ns) {
            let message =
                format!("the last stable offset {stable_offset} precedes an ended transaction");
            return Err((Promise::FreshStableOffset, message));
        }
        if read.get_end_offset() > Some(stable_offset) {
            let message = format!("the read passes the last stable offset {stable_offset}");
            return Err((Promise::NoAbortedRead, message));
        }
        Ok(())
    }

    /// Returns the number of records.
    fn check_read(
        &mut self,
        operation: &Operation,
        partition: i32,
        offset: i64,
        read: &Records,
    ) -> Result<u64, Finding> {
        let (name, shown) = (&*operation.topic, BTreeMap::from_iter(iter_records(read)));
        self.check_stable_offset(operation, partition, read)?;
        for offset in offset..read.get_end_offset().unwrap_or(offset) {
            let record_id = match (shown.get(&offset), self.find_entry(name, (partition, offset))) {
                (Some(&id), Some(entry)) if entry != Entry::Record(id) => {
                    return Err((
                        Promise::TotalOrder,
                        format!("offset {offset} has another content"),
                    ));
                }
                (Some(&id), _) | (None, Some(Entry::Record(id))) => id,
                _ => continue,
            };
            let Some(&id) = self.transaction_ids.get(&record_id) else {
                return Err((
                    Promise::NoUnsentRecord,
                    format!("no transaction has record {record_id}"),
                ));
            };
            let is_shown = shown.contains_key(&offset);
            self.check_visibility(operation, id, ((partition, offset), is_shown))?;
            if is_shown {
                self.check_completeness(name, id)?;
            }
        }
        Ok(shown.len() as u64)
    }

    /// The group's offset is that of the last transaction with one that the log shows.
    fn check_group_offset(&self, name: &str, group: &str, offset: i64) -> Result<(), Finding> {
        let log = &self.logs[name];
        let mut expected = -1;
        for (&id, transaction) in &self.transactions {
            let group_offset = transaction.group_offset;
            if let Some(group_offset) =
                group_offset.filter(|_| *transaction.session.transactional_id == *group)
            {
                let is_shown = match log.fork {
                    None => self.is_committed(id),
                    Some(_) => Some(log.observations.get(&id) == Some(&true)),
                };
                let Some(is_shown) = is_shown else { return Ok(()) };
                expected = if is_shown { group_offset } else { expected };
            }
        }
        if offset != expected {
            let message = format!(
                "group {group} has offset {offset}, but the log's transactions give {expected}"
            );
            return Err((Promise::TransactionAtomicity, message));
        }
        Ok(())
    }

    /// Each acknowledged batch is at its offset, with the marker of the acknowledged outcome.
    fn check_end(&self, id: u64, is_commit: bool) -> Result<(), Finding> {
        let Transaction { log_name, positions, .. } = &self.transactions[&id];
        let entries = &self.logs[log_name].entries;
        for &(partition, offset) in
            positions.iter().filter(|position| entries.contains_key(position))
        {
            if !matches!(entries[&(partition, offset)], Entry::Record(record_id) if self.transaction_ids.get(&record_id) == Some(&id))
            {
                return Err((
                    Promise::Durability,
                    format!("offset {offset} of partition {partition} has another content"),
                ));
            }
            if self
                .find_marker(log_name, id, (partition, offset))
                .is_some_and(|m| m.is_commit != is_commit)
            {
                let message =
                    format!("partition {partition} has the other outcome of transaction {id}");
                return Err((Promise::TransactionAtomicity, message));
            }
        }
        Ok(())
    }

    /// A fork at the end has each transaction that had committed before its creation.
    fn check_fork_end(&self, name: &str, partition: i32, end_offset: i64) -> Result<(), Finding> {
        let Some((fork, creation_ns)) = self.logs[name].fork else { return Ok(()) };
        let is_missing = |transaction: &&Transaction| {
            *transaction.log_name == *fork.parent
                && transaction.ended_ns < creation_ns
                && transaction
                    .positions
                    .iter()
                    .any(|&(p, offset)| p == partition && offset >= end_offset)
        };
        match self.transactions.values().find(is_missing).filter(|_| fork.offsets.is_empty()) {
            Some(_) => Err((
                Promise::ForkPoint,
                format!("the fork ends at {end_offset}, before an ended transaction"),
            )),
            None => Ok(()),
        }
    }

    /// Returns the number of records that it has checked.
    fn check_operation(&mut self, operation: &Operation) -> Result<u64, Finding> {
        let (Request::Transactional(request), name) = (&operation.request, &*operation.topic)
        else {
            return Ok(0);
        };
        let outcome = &operation.outcome;
        match (&**request, outcome.get_records(), outcome.get_offset()) {
            (
                &TransactionalRequest::Read { partition, offset, is_committed: true },
                Some(read),
                _,
            ) => {
                return self.check_read(operation, partition, offset, read);
            }
            (&TransactionalRequest::Read { partition, .. }, Some(read), _) => {
                self.check_fork_end(name, partition, read.high_watermark.unwrap_or(i64::MAX))
            }
            (TransactionalRequest::FetchOffset { group }, _, Some(offset)) => {
                self.check_group_offset(name, group, offset)
            }
            (
                &TransactionalRequest::Step {
                    transaction_id,
                    step: TransactionStep::End { is_commit },
                    ..
                },
                ..,
            ) if outcome.is_ok() => self.check_end(transaction_id, is_commit),
            _ => Ok(()),
        }
        .map(|()| 0)
    }
}

/// Removes the operations that it has checked from `operations`, which are in order of completion.
pub(super) fn check_transactional_logs(operations: &mut Vec<&Operation>, findings: &mut Findings) {
    let is_transactional =
        |operation: &&&Operation| matches!(operation.request, Request::Transactional(_));
    let names = BTreeSet::<&Arc<str>>::from_iter(
        operations.iter().filter(is_transactional).map(|o| &o.topic),
    );
    let (mut model, mut selected) = (Model::default(), Vec::new());
    model.logs.extend(names.into_iter().map(|name| (&**name, Log::default())));
    operations.retain(|&operation| {
        match &operation.request {
            Request::CreateFork(fork) if model.logs.contains_key(&*fork.parent) => {
                let log = model.logs.entry(&operation.topic).or_default();
                log.fork.get_or_insert((fork, operation.invoked_ns));
            }
            Request::Transactional(request) if operation.outcome.is_ok() => {
                if let TransactionalRequest::Initialize(session) = &**request {
                    let sessions = model.sessions.entry(&session.transactional_id).or_default();
                    sessions.push((session.number, operation.completed_ns));
                }
            }
            _ => {}
        }
        let is_selected = model.logs.contains_key(&*operation.topic);
        selected.extend(is_selected.then_some(operation));
        !is_selected
    });
    let mut report_finding = |operation: &Operation, (promise, message): Finding| {
        findings.add_violation(
            promise,
            operation.request.get_partition(),
            None,
            &[operation],
            message,
        )
    };
    for operation in &selected {
        model.add_operation(operation).unwrap_or_else(|finding| report_finding(operation, finding));
    }
    let mut record_count = 0;
    for operation in &selected {
        match model.check_operation(operation) {
            Ok(count) => record_count += count,
            Err(finding) => report_finding(operation, finding),
        }
    }
    findings.report.checked_record_count += record_count;
    findings.report.checked_log_count += model.logs.len() as u64;
}
