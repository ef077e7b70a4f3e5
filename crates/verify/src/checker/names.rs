//! Resolves names to incarnations, and checks when a topic or fork exists.
//!
//! An incarnation is one creation that was not refused. The history bounds the times of its
//! creation and removal, and an operation belongs to it if no other incarnation of the name can
//! have existed during that operation.
//!
//! Production does not wait for the controller, so Kafka's requests for records and offsets can
//! lag behind a topic's creation or deletion. Clients retry those. All other answers are final.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use kafka_protocol::ResponseError;

use super::first_offsets::bound_first_offset;
use super::leases::compute_lease_ends;
use super::report::{Findings, Promise};
use super::timeline::Timeline;
use crate::history::{ForkSpecification, Operation, Request, Setting};

pub struct Incarnation<'a> {
    pub creation: &'a Operation,
    /// The creation took effect before this time; `u64::MAX` if perhaps never.
    pub created_before_ns: u64,
    /// The first operation which showed that this incarnation no longer exists.
    removal: Option<&'a Operation>,
    /// Like `removal`, but for the catalog alone. Nodes can serve a topic's records for longer.
    catalog_removal: Option<&'a Operation>,
    /// The invocation of the first drop that can have removed it.
    pub first_drop_ns: u64,
    lease_ends: Timeline<'a, u64>,
    /// Operations that can have reached no other incarnation, by partition, in completion order.
    operations: BTreeMap<Option<i32>, Vec<&'a Operation>>,
    /// The writes that can have changed it, by partition.
    writes: BTreeMap<Option<i32>, Vec<&'a Operation>>,
    /// Bounds the offset at which a recreated topic starts.
    pub first_offsets: RangeInclusive<i64>,
    pub parent: Option<usize>,
    pub children: Vec<usize>,
    /// The indexes of all incarnations of this name.
    pub same_name: Range<usize>,
}

impl<'a> Incarnation<'a> {
    pub fn get_fork_specification(&self) -> Option<&'a ForkSpecification> {
        match &self.creation.request {
            Request::CreateFork(specification) => Some(specification),
            _ => None,
        }
    }

    pub fn get_operations(&self, partition: Option<i32>) -> &[&'a Operation] {
        self.operations.get(&partition).map_or(&[], Vec::as_slice)
    }

    pub fn get_all_operations(&self) -> impl Iterator<Item = &'a Operation> {
        self.operations.values().flatten().copied()
    }

    pub fn get_writes(&self, partition: i32) -> &[&'a Operation] {
        self.writes.get(&Some(partition)).map_or(&[], Vec::as_slice)
    }

    pub fn get_all_writes(&self) -> impl Iterator<Item = &'a Operation> {
        self.writes.values().flatten().copied()
    }

    pub fn can_be_changed_by(&self, operation: &Operation) -> bool {
        !operation.outcome.is_refused()
            && operation.topic == self.creation.topic
            && self.can_exist_during(operation.invoked_ns, operation.get_target_deadline_ns())
    }

    pub fn get_ancestors<'i>(
        &self,
        incarnations: &'i [Incarnation<'a>],
    ) -> impl Iterator<Item = &'i Incarnation<'a>> {
        std::iter::successors(self.parent, |index| incarnations[*index].parent)
            .map(|index| &incarnations[index])
    }

    /// Whether a delayed append can have reached both this fork and an ancestor of the same name,
    /// so that its own records cannot be told from inherited ones.
    pub fn shares_writes_with_ancestor(
        &self,
        partition: i32,
        incarnations: &[Incarnation<'a>],
    ) -> bool {
        self.same_name.len() > 1
            && self.get_ancestors(incarnations).any(|ancestor| {
                ancestor.same_name == self.same_name
                    && self
                        .get_writes(partition)
                        .iter()
                        .any(|write| ancestor.can_be_changed_by(write))
            })
    }

    fn can_exist_during(&self, start_ns: u64, end_ns: u64) -> bool {
        self.creation.invoked_ns < end_ns
            && self.removal.is_none_or(|removal| start_ns < removal.completed_ns)
    }

    pub fn must_exist_throughout(&self, operation: &Operation) -> bool {
        let lease_end = self.lease_ends.get_maximum_before(operation.invoked_ns);
        self.created_before_ns < operation.invoked_ns
            && operation.completed_ns < self.first_drop_ns
            && lease_end.is_none_or(|lease_end| operation.completed_ns < lease_end.value)
    }

    /// The partitions of a topic, after those additions that `is_included` selects.
    pub fn count_partitions(&self, is_included: impl Fn(&Operation) -> bool) -> i32 {
        let writes = self.writes.get(&None).into_iter().flatten().copied();
        let counts = writes.filter(|write| is_included(write)).chain([self.creation]).map(
            |write| match write.request {
                Request::CreateTopic { partition_count, .. } => partition_count,
                Request::AlterSetting { setting: Setting::PartitionCount, value } => value as i32,
                _ => 0,
            },
        );
        counts.max().unwrap_or(0)
    }
}

fn is_creation(operation: &Operation) -> bool {
    matches!(operation.request, Request::CreateTopic { .. } | Request::CreateFork(_))
}

/// Whether the name existed at some time during `operation`.
pub fn shows_presence(operation: &Operation) -> bool {
    match operation.request {
        Request::CommitOffset { .. }
        | Request::FetchOffset { .. }
        | Request::DeleteOffset { .. }
        | Request::CutLink => false,
        _ if is_creation(operation) => {
            operation.outcome.has_error(ResponseError::TopicAlreadyExists)
        }
        _ => operation.outcome.is_ok() && !operation.request.is_for_user(),
    }
}

/// Whether the name did not exist at some time during `operation`.
fn shows_absence(operation: &Operation) -> bool {
    if is_creation(operation) {
        operation.outcome.is_ok()
    } else {
        operation.outcome.has_error(ResponseError::UnknownTopicOrPartition)
            && !operation.request.is_for_user()
    }
}

fn is_creation_or_drop(operation: &Operation) -> bool {
    is_creation(operation) || operation.request == Request::Drop
}

/// Whether a client passes "unknown topic" to its application instead of retrying.
fn has_final_answer(operation: &Operation) -> bool {
    operation.context.is_admin
        || (operation.request.get_partition().is_none()
            && operation.request != Request::GetMetadata)
}

/// The indexes in `incarnations` of those that `operation` can have reached before its completion.
fn find_targets(incarnations: &[Incarnation], operation: &Operation) -> Vec<usize> {
    let mut indexes = find_candidates(incarnations, operation.invoked_ns, operation.completed_ns);
    if is_creation_or_drop(operation) {
        indexes.retain(|index| {
            let removal = incarnations[*index].catalog_removal;
            removal.is_none_or(|removal| operation.invoked_ns < removal.completed_ns)
        });
    }
    indexes
}

/// The indexes in `incarnations` of those that can exist between the two times.
fn find_candidates(incarnations: &[Incarnation], start_ns: u64, end_ns: u64) -> Vec<usize> {
    let indexes = 0..incarnations.len();
    indexes.filter(|index| incarnations[*index].can_exist_during(start_ns, end_ns)).collect()
}

/// `operations` are in completion order.
pub fn resolve_names<'a>(
    operations: &[&'a Operation],
    findings: &mut Findings,
) -> Vec<Incarnation<'a>> {
    let mut operations_by_name: BTreeMap<&str, Vec<&Operation>> = BTreeMap::new();
    for operation in operations {
        operations_by_name.entry(&operation.topic).or_default().push(operation);
    }
    let link_cuts = operations.iter().filter(|operation| operation.request == Request::CutLink);
    let link_cuts = Vec::from_iter(link_cuts.map(|cut| cut.invoked_ns..cut.completed_ns));
    let mut incarnations = Vec::new();
    let mut ranges = BTreeMap::new();
    for (name, operations) in &operations_by_name {
        let mut resolved = create_incarnations(operations, incarnations.len());
        bound_lifetimes(&mut resolved, operations);
        assign_operations(&mut resolved, operations, findings);
        for incarnation in &mut resolved {
            incarnation.lease_ends = compute_lease_ends(incarnation, &link_cuts);
        }
        check_absences(&resolved, operations, findings);
        ranges.insert(*name, incarnations.len()..incarnations.len() + resolved.len());
        incarnations.append(&mut resolved);
    }
    for index in 0..incarnations.len() {
        incarnations[index].first_offsets =
            bound_first_offset(&incarnations[index], &incarnations, findings);
    }
    link_parents(&mut incarnations, &ranges, findings);
    // Through the administration API, "not found" can also mean that the new fork has expired.
    for operation in operations.iter().filter(|operation| !operation.context.is_admin) {
        if let Request::CreateFork(specification) = &operation.request
            && operation.outcome.has_error(ResponseError::UnknownTopicOrPartition)
            && let Some(range) = ranges.get(&*specification.parent)
        {
            check_absence(&incarnations[range.clone()], operation, findings);
        }
    }
    incarnations
}

fn create_incarnations<'a>(
    operations: &[&'a Operation],
    first_index: usize,
) -> Vec<Incarnation<'a>> {
    let effective = operations.iter().copied().filter(|operation| !operation.outcome.is_refused());
    let creations: Vec<_> = effective.clone().filter(|operation| is_creation(operation)).collect();
    let drops: Vec<_> = effective.filter(|operation| operation.request == Request::Drop).collect();
    let create_incarnation = |creation: &&'a Operation| Incarnation {
        creation,
        created_before_ns: creation.get_effect_deadline_ns(),
        removal: None,
        catalog_removal: None,
        first_drop_ns: drops
            .iter()
            .filter(|drop| creation.invoked_ns < drop.get_target_deadline_ns())
            .fold(u64::MAX, |first_ns, drop| first_ns.min(drop.invoked_ns)),
        lease_ends: Timeline::new([]),
        operations: BTreeMap::new(),
        writes: BTreeMap::new(),
        first_offsets: 0..=0,
        parent: None,
        children: Vec::new(),
        same_name: first_index..first_index + creations.len(),
    };
    creations.iter().map(create_incarnation).collect()
}

/// One pass suffices: a bound depends only on operations that completed earlier.
fn bound_lifetimes<'a>(incarnations: &mut [Incarnation<'a>], operations: &[&'a Operation]) {
    for operation in operations {
        let is_drop = operation.request == Request::Drop && operation.outcome.is_ok();
        let mut only_candidate = None;
        if shows_presence(operation)
            && let [index] = find_targets(incarnations, operation)[..]
        {
            let created_before_ns = &mut incarnations[index].created_before_ns;
            *created_before_ns = operation.completed_ns.min(*created_before_ns);
            only_candidate = Some(index);
        }
        if is_drop || shows_absence(operation) {
            for (index, incarnation) in incarnations.iter_mut().enumerate() {
                // A late creation must not take effect once its name has been reused.
                let is_superseded = is_creation(operation)
                    && incarnation.creation.get_target_deadline_ns() < operation.invoked_ns;
                let is_affected = incarnation.created_before_ns < operation.invoked_ns
                    || only_candidate == Some(index);
                if !is_affected && !is_superseded {
                    continue;
                }
                let is_fork = incarnation.get_fork_specification().is_some();
                if is_fork || is_creation_or_drop(operation) {
                    incarnation.catalog_removal.get_or_insert(operation);
                }
                if is_fork || is_creation(operation) {
                    incarnation.removal.get_or_insert(operation);
                }
            }
        }
    }
}

fn assign_operations<'a>(
    incarnations: &mut [Incarnation<'a>],
    operations: &[&'a Operation],
    findings: &mut Findings,
) {
    for operation in operations {
        match find_targets(incarnations, operation)[..] {
            [] if shows_presence(operation) => {
                report_stale_name(incarnations, operation, &operation.topic, findings);
            }
            [] => {}
            [index] => {
                let partition = operation.request.get_partition();
                incarnations[index].operations.entry(partition).or_default().push(operation);
            }
            _ if is_creation(operation) => {}
            _ => findings.report.ambiguous_operation_count += u64::from(operation.outcome.is_ok()),
        }
        if operation.request.is_write() {
            let partition = operation.request.get_partition();
            for incarnation in incarnations.iter_mut() {
                if incarnation.can_be_changed_by(operation) {
                    incarnation.writes.entry(partition).or_default().push(operation);
                }
            }
        }
    }
}

fn report_stale_name(
    incarnations: &[Incarnation],
    operation: &Operation,
    name: &str,
    findings: &mut Findings,
) {
    let removals = incarnations.iter().filter_map(|incarnation| incarnation.catalog_removal);
    let last_removal = removals
        .filter(|removal| removal.completed_ns < operation.invoked_ns)
        .max_by_key(|removal| removal.completed_ns);
    findings.add_violation(
        Promise::NoStaleName,
        None,
        None,
        &[operation, last_removal.unwrap_or(operation)],
        format!("an operation reached {name} while that name did not exist"),
    );
}

fn check_absences(
    incarnations: &[Incarnation],
    operations: &[&Operation],
    findings: &mut Findings,
) {
    for operation in operations.iter().filter(|operation| shows_absence(operation)) {
        check_absence(incarnations, operation, findings);
    }
}

fn check_absence(incarnations: &[Incarnation], absence: &Operation, findings: &mut Findings) {
    for incarnation in incarnations.iter().filter(|other| other.must_exist_throughout(absence)) {
        let Some(lease_end) = incarnation.lease_ends.get_maximum_before(absence.invoked_ns) else {
            check_topic_absence(incarnation, absence, findings);
            continue;
        };
        findings.add_violation(
            Promise::ForkExists,
            None,
            None,
            &[absence, lease_end.operation],
            format!(
                "fork {} was absent before any drop, with at least {} ms of its lease left",
                incarnation.creation.topic,
                (lease_end.value - absence.completed_ns) / 1_000_000
            ),
        );
    }
}

fn check_topic_absence(topic: &Incarnation, absence: &Operation, findings: &mut Findings) {
    let partition = absence.request.get_partition();
    let is_earlier =
        |write: &Operation| write.outcome.is_ok() && write.completed_ns < absence.invoked_ns;
    if has_final_answer(absence) && partition.unwrap_or(0) < topic.count_partitions(is_earlier) {
        let message = format!("topic {} was not found before any deletion", topic.creation.topic);
        let operations = [absence, topic.creation];
        findings.add_violation(Promise::TopicExists, partition, None, &operations, message);
    }
}

/// A fork whose parent is ambiguous gets no link, so its records are not checked.
fn link_parents(
    incarnations: &mut [Incarnation],
    ranges: &BTreeMap<&str, Range<usize>>,
    findings: &mut Findings,
) {
    for index in 0..incarnations.len() {
        let fork = &incarnations[index];
        let Some(specification) = fork.get_fork_specification() else { continue };
        if fork.created_before_ns == u64::MAX {
            continue;
        }
        let range = ranges.get(&*specification.parent).cloned().unwrap_or_default();
        let parents = &incarnations[range.clone()];
        match find_candidates(parents, fork.creation.invoked_ns, fork.created_before_ns)[..] {
            [] => report_stale_name(parents, fork.creation, &specification.parent, findings),
            [candidate] => {
                incarnations[index].parent = Some(range.start + candidate);
                incarnations[range.start + candidate].children.push(index);
            }
            _ => {
                let successes =
                    fork.get_all_operations().filter(|operation| operation.outcome.is_ok());
                findings.report.ambiguous_operation_count += successes.count() as u64;
            }
        }
    }
}
