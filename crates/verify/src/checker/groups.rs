//! Checks that each committed group offset is a linearizable register.

use std::collections::BTreeMap;

use super::names::Incarnation;
use super::report::{Findings, Promise};
use super::timeline::Timeline;
use crate::history::{Operation, Request};

/// The agent principal (empty for other clients), the group and the partition.
type RegisterKey<'a> = (&'a str, &'a str, i32);

#[derive(Default)]
struct Register<'a> {
    /// By committed offset: the commit, and the time by which it took effect.
    commits: BTreeMap<i64, (&'a Operation, u64)>,
    fetches: Vec<(&'a Operation, i64)>,
}

fn get_register_key(operation: &Operation) -> Option<RegisterKey<'_>> {
    let principal = if operation.client.starts_with("agent-") { &operation.client } else { "" };
    match &operation.request {
        Request::CommitOffset { partition, group, .. }
        | Request::FetchOffset { partition, group } => Some((principal, group, *partition)),
        _ => None,
    }
}

pub fn check_group_offsets(
    incarnation: &Incarnation,
    incarnations: &[Incarnation],
    findings: &mut Findings,
) {
    let mut registers: BTreeMap<RegisterKey, Register> = BTreeMap::new();
    for write in incarnation.get_all_writes() {
        if let Some(key) = get_register_key(write)
            && let Request::CommitOffset { offset, .. } = write.request
        {
            registers.entry(key).or_default().commits.insert(offset, (write, u64::MAX));
        }
    }
    for operation in incarnation.get_all_operations().filter(|operation| operation.outcome.is_ok())
    {
        let Some(key) = get_register_key(operation) else { continue };
        let register = registers.entry(key).or_default();
        let offset = match (&operation.request, operation.outcome.get_offset()) {
            (Request::CommitOffset { offset, .. }, _) => *offset,
            (_, Some(offset)) => {
                register.fetches.push((operation, offset));
                offset
            }
            _ => continue,
        };
        if let Some((_, effective_ns)) = register.commits.get_mut(&offset) {
            *effective_ns = operation.completed_ns.min(*effective_ns);
        }
    }
    for register in registers.values() {
        check_register(register, incarnation, incarnations, findings);
    }
}

fn check_register(
    register: &Register,
    incarnation: &Incarnation,
    incarnations: &[Incarnation],
    findings: &mut Findings,
) {
    let commits = register.commits.values();
    let invocations = Timeline::new(
        commits.map(|(commit, effective_ns)| (*effective_ns, commit.invoked_ns, *commit)),
    );
    for (fetch, offset) in register.fetches.iter().copied() {
        let latest = invocations.get_maximum_before(fetch.invoked_ns);
        let (promise, other, cause) = match register.commits.get(&offset) {
            Some((commit, _)) if fetch.completed_ns < commit.invoked_ns => {
                (Promise::FreshGroupOffset, *commit, "was committed only later")
            }
            Some((_, effective_ns)) => match latest {
                Some(latest) if *effective_ns < latest.value => {
                    (Promise::FreshGroupOffset, latest.operation, "had been overwritten")
                }
                _ => continue,
            },
            // A name that does not exist has no offsets, which is not an error.
            None if offset == -1 => match latest {
                Some(latest) if incarnation.must_exist_throughout(fetch) => {
                    (Promise::FreshGroupOffset, latest.operation, "misses an earlier commit")
                }
                _ => continue,
            },
            None => {
                match find_commit(&incarnations[incarnation.same_name.clone()], fetch, offset) {
                    Some(commit) => {
                        (Promise::NoStaleName, commit, "belongs to another fork of this name")
                    }
                    None => (Promise::FreshGroupOffset, fetch, "was never committed by this group"),
                }
            }
        };
        let partition = fetch.request.get_partition();
        let message = format!("the fetched group offset {cause}");
        findings.add_violation(promise, partition, Some(offset), &[fetch, other], message);
    }
}

fn find_commit<'a>(
    incarnations: &[Incarnation<'a>],
    fetch: &Operation,
    fetched_offset: i64,
) -> Option<&'a Operation> {
    incarnations.iter().flat_map(Incarnation::get_all_writes).find(|write| {
        matches!(write.request, Request::CommitOffset { offset, .. } if offset == fetched_offset)
            && get_register_key(write) == get_register_key(fetch)
    })
}
