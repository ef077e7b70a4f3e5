//! Checks one partition of a tree of continuous, severed and promoted forks.
//!
//! Records flow both ways in such a tree, so no log can be derived from another. [`model`] builds
//! each log from what clients saw of it. [`inheritance`] then compares each fork with its ancestors,
//! and [`promotions`] each parent with its forks. A record is *local* to a fork if it was sent to
//! that fork or to a descendant.

mod inheritance;
mod model;
mod promotions;

use std::ops::Range;

use self::model::{Entry, Model};
use super::batches::{BatchIndex, SentBatch};
use super::names::Incarnation;
use super::report::{Findings, Promise};
use crate::history::{ForkSpecification, Operation};

/// A topic or fork of the tree. Members are numbered in depth-first order.
struct Member<'a> {
    incarnation: &'a Incarnation<'a>,
    parent: Option<usize>,
    /// The numbers of this member and of its descendants.
    subtree: Range<usize>,
}

struct Tree<'a, 'f> {
    partition: i32,
    members: Vec<Member<'a>>,
    incarnations: &'a [Incarnation<'a>],
    batches: &'a BatchIndex<'a>,
    findings: &'f mut Findings,
}

fn list_members<'a>(root_index: usize, incarnations: &'a [Incarnation<'a>]) -> Vec<Member<'a>> {
    let (mut members, mut stack) = (Vec::new(), vec![(root_index, None)]);
    while let Some((index, parent)) = stack.pop() {
        let (incarnation, number) = (&incarnations[index], members.len());
        members.push(Member { incarnation, parent, subtree: number..number + 1 });
        stack.extend(incarnation.children.iter().map(|child| (*child, Some(number))));
    }
    for number in (0..members.len()).rev() {
        if let Some(parent) = members[number].parent {
            members[parent].subtree.end =
                members[parent].subtree.end.max(members[number].subtree.end);
        }
    }
    members
}

pub fn check_tree<'a>(
    root_index: usize,
    partition: i32,
    incarnations: &'a [Incarnation<'a>],
    batches: &'a BatchIndex<'a>,
    findings: &mut Findings,
) {
    let members = list_members(root_index, incarnations);
    findings.report.checked_log_count += members.len() as u64;
    let mut tree = Tree { partition, members, incarnations, batches, findings };
    let (origins, mut models) = (tree.index_origins(), Vec::<Model>::new());
    for number in 0..tree.members.len() {
        let model = tree.build_model(number, &origins, models.first());
        models.push(model);
    }
    // Promotions come first, since they narrow the times of the parent's records.
    for number in (1..models.len()).rev() {
        let parent_number = tree.members[number].parent.expect("only the topic has no parent");
        let (ancestors, later) = models.split_at_mut(number);
        tree.check_promotions(number, &later[0], &mut ancestors[parent_number]);
    }
    for number in 0..models.len() {
        tree.check_real_time_order(&models[number]);
        tree.check_inheritance(number, &models);
    }
}

impl<'a> Tree<'a, '_> {
    fn add_violation(
        &mut self,
        promise: Promise,
        offset: i64,
        operations: &[&Operation],
        message: String,
    ) {
        self.findings.add_violation(
            promise,
            Some(self.partition),
            Some(offset),
            operations,
            message,
        );
    }

    /// After several creations of unknown outcome a fork is no member, but can still be promoted.
    fn is_sent_to_ambiguous_fork(&self, sent: &SentBatch) -> bool {
        let is_member =
            |name| self.members.iter().any(|member| &member.incarnation.creation.topic == name);
        self.incarnations.iter().any(|fork| {
            fork.parent.is_none()
                && fork.get_fork_specification().is_some_and(|other| is_member(&other.parent))
                && sent.find_first_attempt(fork, self.partition).is_some()
        })
    }

    fn is_local(&self, number: usize, entry: &Entry) -> bool {
        self.members[number].subtree.contains(&entry.origin)
    }

    /// Returns `None` for the topic, and for a fork that does not inherit this partition.
    fn get_inheritance(&self, number: usize) -> Option<(usize, &'a ForkSpecification)> {
        let Member { incarnation, parent, .. } = self.members[number];
        let specification = incarnation.get_fork_specification()?;
        specification.inherits_partition(self.partition).then_some((parent?, specification))
    }
}
