//! Checks that each committed group offset and each setting is a linearizable register.

use std::collections::BTreeMap;

use super::names::Incarnation;
use super::report::{Findings, Promise};
use super::timeline::Timeline;
use crate::history::{Operation, Outcome, Request, Setting};

/// The value of a register that was never written, or was deleted.
const ABSENT: i64 = -1;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Key<'a> {
    /// `principal` is empty unless the client is an agent.
    GroupOffset {
        principal: &'a str,
        group: &'a str,
        partition: i32,
    },
    Setting(Setting),
}

/// All attempts to write one value.
struct Write<'a> {
    first_attempt: &'a Operation,
    /// The time by which it took effect.
    effective_ns: u64,
    /// The time by which it took effect for the last time, if it has several attempts.
    repeated_ns: u64,
}

#[derive(Default)]
struct Register<'a> {
    /// By value.
    writes: BTreeMap<i64, Write<'a>>,
    /// In completion order, with those that found nothing to delete.
    deletions: Vec<&'a Operation>,
    reads: Vec<(&'a Operation, i64)>,
}

/// Returns the register of `operation`, and the value if it is a write.
fn get_access(operation: &Operation) -> Option<(Key<'_>, Option<i64>)> {
    let principal = if operation.client.starts_with("agent-") { &operation.client } else { "" };
    let create_key = |group, partition| Key::GroupOffset { principal, group, partition };
    Some(match operation.request {
        Request::CommitOffset { partition, ref group, offset } => {
            (create_key(group, partition), Some(offset))
        }
        Request::DeleteOffset { partition, ref group, .. } => {
            (create_key(group, partition), Some(ABSENT))
        }
        Request::FetchOffset { partition, ref group } => (create_key(group, partition), None),
        Request::AlterSetting { setting, value } => (Key::Setting(setting), Some(value)),
        Request::DescribeSetting { setting: Setting::Stopped } => return None,
        Request::DescribeSetting { setting } => (Key::Setting(setting), None),
        Request::CreateUser { quota } => (Key::Setting(Setting::UserQuota), Some(quota)),
        Request::DropUser => (Key::Setting(Setting::UserQuota), Some(ABSENT)),
        _ => return None,
    })
}

fn get_initial_value(key: Key, creation: &Request) -> i64 {
    match (key, creation) {
        (Key::Setting(Setting::PartitionCount), Request::CreateTopic { partition_count, .. }) => {
            (*partition_count).into()
        }
        (Key::Setting(Setting::RetentionMs), Request::CreateTopic { retention_ms, .. }) => {
            *retention_ms as i64
        }
        (Key::Setting(Setting::LeaseMs), Request::CreateFork(fork)) => fork.lease_ms as i64,
        _ => ABSENT,
    }
}

pub fn check_registers(
    incarnation: &Incarnation,
    incarnations: &[Incarnation],
    findings: &mut Findings,
) {
    let mut registers: BTreeMap<Key, Register> = BTreeMap::new();
    for attempt in incarnation.get_all_writes() {
        if let Some((key, Some(value))) = get_access(attempt)
            && value != ABSENT
        {
            registers.entry(key).or_default().add_attempt(value, attempt);
        }
    }
    for operation in incarnation.get_all_operations() {
        if let Some((key, written_value)) = get_access(operation) {
            registers.entry(key).or_default().add_reply(written_value, operation);
        }
    }
    if incarnation.get_fork_specification().is_some() {
        // A fork's partition count comes from its parent, and no request writes it.
        registers.remove(&Key::Setting(Setting::PartitionCount));
    }
    for (key, register) in registers {
        register.check_reads(key, incarnation, incarnations, findings);
    }
}

impl<'a> Register<'a> {
    fn add_attempt(&mut self, value: i64, attempt: &'a Operation) {
        let add_retry = |write: &mut Write| {
            let deadlines = [write.first_attempt, attempt].map(Operation::get_effect_deadline_ns);
            write.repeated_ns = deadlines.into_iter().fold(write.repeated_ns, u64::max);
        };
        let write = Write { first_attempt: attempt, effective_ns: u64::MAX, repeated_ns: 0 };
        self.writes.entry(value).and_modify(add_retry).or_insert(write);
    }

    fn add_reply(&mut self, written_value: Option<i64>, operation: &'a Operation) {
        let read_value = operation.outcome.get_offset();
        self.reads.extend(read_value.map(|value| (operation, value)));
        if written_value == Some(ABSENT) {
            self.deletions.push(operation);
        } else if operation.outcome.is_ok()
            && let Some(write) = written_value.or(read_value).and_then(|v| self.writes.get_mut(&v))
        {
            write.effective_ns = operation.completed_ns.min(write.effective_ns);
        }
    }

    /// A late deletion must not reach a group or user that was created after a later deletion.
    fn can_be_deleted_between(&self, start_ns: u64, end_ns: u64) -> bool {
        let is_answered = |deletion: &Operation| !matches!(deletion.outcome, Outcome::Unknown(_));
        self.deletions.iter().filter(|deletion| !deletion.outcome.is_refused()).any(|deletion| {
            let answer = self.deletions.iter().find(|other| {
                is_answered(other)
                    && (other.id == deletion.id
                        || deletion.get_target_deadline_ns() < other.invoked_ns)
            });
            deletion.invoked_ns < end_ns && answer.is_none_or(|other| start_ns < other.completed_ns)
        })
    }

    fn check_reads(
        &self,
        key: Key,
        incarnation: &Incarnation,
        incarnations: &[Incarnation],
        findings: &mut Findings,
    ) {
        let (freshness, subject) = match key {
            Key::GroupOffset { .. } => (Promise::FreshGroupOffset, "fetched group offset".into()),
            Key::Setting(setting) => (Promise::FreshSetting, format!("described {setting:?}")),
        };
        let writes = self.writes.values().map(|write| (write.effective_ns, write.first_attempt));
        let deletions = self.deletions.iter().filter(|deletion| deletion.outcome.is_ok());
        let changes = writes.chain(deletions.map(|deletion| (deletion.completed_ns, *deletion)));
        let invocations =
            Timeline::new(changes.map(|(time_ns, change)| (time_ns, change.invoked_ns, change)));
        for (read, value) in self.reads.iter().copied() {
            let latest = invocations.get_maximum_before(read.invoked_ns);
            let (promise, other, cause) = match self.writes.get(&value) {
                Some(write) if read.completed_ns < write.first_attempt.invoked_ns => {
                    (freshness, write.first_attempt, "was written only later")
                }
                Some(write) => match latest {
                    Some(latest) if write.effective_ns.max(write.repeated_ns) < latest.value => {
                        (freshness, latest.operation, "had been overwritten")
                    }
                    _ => continue,
                },
                // A name that does not exist has no offsets, which is not an error.
                None if value == get_initial_value(key, &incarnation.creation.request) => {
                    match latest {
                        Some(latest)
                            if incarnation.must_exist_throughout(read)
                                && !self
                                    .can_be_deleted_between(latest.value, read.completed_ns) =>
                        {
                            (freshness, latest.operation, "misses an earlier write")
                        }
                        _ => continue,
                    }
                }
                None => {
                    let logs = incarnations[incarnation.same_name.clone()].iter();
                    let mut others =
                        logs.flat_map(|log| log.get_all_writes().chain(log.get_all_operations()));
                    match others.find(|other| get_access(other) == Some((key, Some(value)))) {
                        Some(write) if !write.outcome.is_refused() => {
                            (Promise::NoStaleName, write, "belongs to another log of this name")
                        }
                        _ => (freshness, read, "was never written"),
                    }
                }
            };
            let (partition, message) =
                (read.request.get_partition(), format!("the {subject} {value} {cause}"));
            findings.add_violation(promise, partition, None, &[read, other], message);
        }
    }
}
