//! What clients saw of one log, and the checks that need no other log.

use std::collections::BTreeMap;

use forklog_env::HashMap;
use kafka_protocol::ResponseError;

use super::Tree;
use crate::checker::end_offsets::{get_claimed_ends, get_reached_end};
use crate::checker::report::Promise;
use crate::checker::start_offsets::{collect_deletions, get_observed_start};
use crate::checker::timeline::Timeline;
use crate::history::{Operation, Request};

/// A record at its offset in one log.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub id: u64,
    pub key: Option<u32>,
    /// The member that it was sent to.
    pub origin: usize,
    /// It entered the log between these times.
    pub earliest_ns: u64,
    pub latest_ns: u64,
    pub witness: &'a Operation,
}

/// A reply which says that the log ended at or below `end_offset` after the request's invocation.
pub struct Claim<'a> {
    pub end_offset: i64,
    pub operation: &'a Operation,
}

pub struct Model<'a> {
    /// By offset, up to the first record that no client saw. `latest_ns` never falls.
    pub entries: Vec<Entry<'a>>,
    pub claims: Vec<Claim<'a>>,
}

/// By the ID of a batch's first record: the member that it can have reached, and its first attempt.
pub type Origins<'a> = HashMap<u64, (usize, &'a Operation)>;

/// The record ID at each observed offset, and its first witness.
type Observations<'a> = BTreeMap<i64, (u64, &'a Operation)>;

fn list_observed_records(operation: &Operation) -> Vec<(i64, u64)> {
    let expand = |offset: i64, first_id: u64, count: usize| {
        (0..count).map(move |index| {
            (offset.saturating_add(index as i64), first_id.wrapping_add(index as u64))
        })
    };
    match (&operation.request, operation.outcome.get_offset(), operation.outcome.get_records()) {
        (Request::Append { batch, .. }, Some(offset), _) => {
            expand(offset, batch.first_record_id, batch.timestamps.len()).collect()
        }
        (_, _, Some(records)) => {
            let runs = records.runs.iter();
            runs.flat_map(|run| {
                expand(run.offset, run.first_record_id, run.count.min(1 << 20) as usize)
            })
            .collect()
        }
        _ => Vec::new(),
    }
}

impl<'a> Tree<'a, '_> {
    pub(super) fn index_origins(&self) -> Origins<'a> {
        let mut origins = Origins::default();
        for (number, member) in self.members.iter().enumerate() {
            for &write in member.incarnation.get_writes(self.partition) {
                let Request::Append { batch, .. } = &write.request else { continue };
                let (_, first) = origins.entry(batch.first_record_id).or_insert((number, write));
                if write.invoked_ns < first.invoked_ns {
                    *first = write;
                }
            }
        }
        origins
    }

    fn observe_records(&mut self, operations: &[&'a Operation]) -> Observations<'a> {
        let (mut observations, mut offsets) = (Observations::new(), HashMap::default());
        for &operation in operations {
            let records = list_observed_records(operation);
            if let (Request::Read { offset, .. }, Some(&(first_offset, _))) =
                (&operation.request, records.first())
            {
                self.findings.report.checked_record_count += records.len() as u64;
                let is_dense =
                    records.windows(2).all(|pair| pair[0].0.checked_add(1) == Some(pair[1].0));
                if !is_dense
                    || !(first_offset..first_offset.saturating_add(records.len() as i64))
                        .contains(offset)
                {
                    let message = "a read skipped an offset, or lacks the requested one".into();
                    self.add_violation(Promise::DenseOffsets, *offset, &[operation], message);
                }
            }
            for (offset, id) in records {
                let (other_id, witness) = *observations.entry(offset).or_insert((id, operation));
                let (other_offset, other_witness) =
                    *offsets.entry(id).or_insert((offset, operation));
                if other_id != id {
                    let message = format!("records {id} and {other_id} have one offset");
                    self.add_violation(Promise::TotalOrder, offset, &[operation, witness], message);
                } else if other_offset != offset {
                    let message = format!("record {id} is also at offset {other_offset}");
                    self.add_violation(
                        Promise::NoDuplicate,
                        offset,
                        &[operation, other_witness],
                        message,
                    );
                }
            }
        }
        observations
    }

    /// Returns `None` for a record that no sequence of promotions and inheritance brings to the log.
    fn create_entry(
        &mut self,
        number: usize,
        origins: &Origins<'a>,
        (offset, (id, witness)): (i64, (u64, &'a Operation)),
    ) -> Option<Entry<'a>> {
        let found = self.batches.find_record(id);
        let Some(((sent, index), &(origin, attempt))) =
            found.zip(found.and_then(|(sent, _)| origins.get(&sent.batch.first_record_id)))
        else {
            if found.is_some_and(|(sent, _)| self.is_sent_to_ambiguous_fork(sent)) {
                return None;
            }
            let message = format!("record {id} was refused, or never sent to this partition");
            self.add_violation(Promise::NoUnsentRecord, offset, &[witness], message);
            return None;
        };
        let mut holder = Some(number);
        while let Some(current) =
            holder.filter(|&current| !self.members[current].subtree.contains(&origin))
        {
            holder = self.get_inheritance(current).map(|(parent, _)| parent);
        }
        let mut source = Some(origin);
        while let Some(current) = source.filter(|_| source != holder) {
            let is_promoted = self
                .iter_promotions(current)
                .any(|p| p.request.is_write() && p.invoked_ns < witness.completed_ns);
            source = self.members[current].parent.filter(|_| is_promoted);
        }
        if source.is_none() {
            let message = format!(
                "record {id} was sent to a log that this log neither inherits nor was promoted from"
            );
            self.add_violation(Promise::ForkIsolation, offset, &[witness, attempt], message);
            return None;
        }
        let key = sent.batch.keys.get(index).copied();
        Some(Entry {
            id,
            key,
            origin,
            earliest_ns: attempt.invoked_ns,
            latest_ns: witness.completed_ns,
            witness,
        })
    }

    /// Returns the lowest observed start offset. Only DeleteRecords moves one, and only the topic's.
    fn check_start_offset(&mut self, number: usize, operations: &[&'a Operation]) -> i64 {
        let deletions = collect_deletions(self.members[0].incarnation.get_writes(self.partition));
        let starts = operations
            .iter()
            .filter_map(|&operation| Some((get_observed_start(operation)?, operation)));
        let Some((first_start, witness)) = starts.clone().next() else { return 0 };
        let created_ns = self.members[number].incarnation.created_before_ns;
        for (start, operation) in starts {
            let maximum = deletions.get_offset_before(if number == 0 {
                operation.completed_ns
            } else {
                created_ns
            });
            if start > maximum || (number > 0 && start != first_start) {
                let promise = if number == 0 { Promise::Retention } else { Promise::PinnedPrefix };
                self.add_violation(
                    promise,
                    start,
                    &[operation, witness],
                    format!("the log starts at {start}"),
                );
            }
        }
        if number == 0 { 0 } else { first_start }
    }

    /// `topic` is absent for the topic itself.
    pub(super) fn build_model(
        &mut self,
        number: usize,
        origins: &Origins<'a>,
        topic: Option<&Model<'a>>,
    ) -> Model<'a> {
        let operations = self.members[number].incarnation.get_operations(Some(self.partition));
        let start_offset = self.check_start_offset(number, operations);
        // The records below a fork's start were the topic's first.
        let mut entries = Vec::from_iter(
            topic
                .iter()
                .flat_map(|topic| &topic.entries)
                .take(start_offset.max(0) as usize)
                .copied(),
        );
        for (offset, observation) in self.observe_records(operations) {
            let entry = self.create_entry(number, origins, (offset, observation));
            entries.extend(entry.filter(|_| offset == entries.len() as i64));
        }

        let mut reached_ends = self.list_promoted_ends(number);
        reached_ends.extend(operations.iter().filter_map(|&operation| {
            Some((operation.completed_ns, get_reached_end(operation)?, operation))
        }));
        for &(time_ns, end_offset, _) in &reached_ends {
            let last_index = usize::try_from(end_offset.min(entries.len() as i64) - 1);
            if let Ok(index) = last_index {
                entries[index].latest_ns = entries[index].latest_ns.min(time_ns);
            }
        }
        for index in (1..entries.len()).rev() {
            entries[index - 1].latest_ns =
                entries[index - 1].latest_ns.min(entries[index].latest_ns);
        }

        let fork_start = (number > 0 && !entries.is_empty()).then_some(start_offset);
        let claims = self.check_claims(operations, &Timeline::new(reached_ends), fork_start);
        Model { entries, claims }
    }

    /// Compares each reply with the end offsets that the log had reached before its request.
    /// `fork_start` is present for a fork with observed records.
    fn check_claims(
        &mut self,
        operations: &[&'a Operation],
        reached_ends: &Timeline<'a, i64>,
        fork_start: Option<i64>,
    ) -> Vec<Claim<'a>> {
        let mut claims = Vec::new();
        for &operation in operations {
            claims.extend(
                get_claimed_ends(operation).map(|(_, end_offset)| Claim { end_offset, operation }),
            );
            let Some(reached) = reached_ends.get_maximum_before(operation.invoked_ns) else {
                continue;
            };
            let out_of_range = match operation.request {
                Request::Read { offset, .. }
                    if operation.outcome.has_error(ResponseError::OffsetOutOfRange) =>
                {
                    Some(offset).filter(|offset| {
                        fork_start.is_some_and(|start| (start..=reached.value).contains(offset))
                    })
                }
                _ => None,
            };
            let stale_claim = get_claimed_ends(operation).find(|(_, end)| *end < reached.value);
            if let Some((promise, offset)) =
                stale_claim.or(out_of_range.map(|offset| (Promise::FreshOutOfRange, offset)))
            {
                let message = format!("the log had reached end offset {} earlier", reached.value);
                self.add_violation(promise, offset, &[operation, reached.operation], message);
            }
        }
        claims
    }

    pub(super) fn check_real_time_order(&mut self, model: &Model<'a>) {
        for (offset, entry) in (0..).zip(&model.entries) {
            // `latest_ns` is also a bound from all higher offsets.
            if entry.latest_ns < entry.earliest_ns {
                let message = format!(
                    "the log had passed this offset before record {} was sent or promoted",
                    entry.id
                );
                self.add_violation(Promise::RealTimeOrder, offset, &[entry.witness], message);
            }
        }
    }
}
