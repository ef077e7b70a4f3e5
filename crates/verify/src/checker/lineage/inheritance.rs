//! Compares a fork with each ancestor whose records it inherits.

use super::model::{Entry, Model};
use super::{Member, Tree};
use crate::checker::report::Promise;

impl<'a> Tree<'a, '_> {
    pub(super) fn check_inheritance(&mut self, number: usize, models: &[Model<'a>]) {
        self.check_fork_point(number, &models[number]);
        // Each severed fork on the way ends the time up to which an ancestor's records arrive.
        let (mut child, mut cutoff_ns) = (number, u64::MAX);
        while let Some((ancestor, specification)) = self.get_inheritance(child) {
            if !specification.is_continuous {
                let is_at_end =
                    specification.offsets.iter().all(|(index, _)| *index != self.partition);
                let creation_ns = self.members[child].incarnation.creation.invoked_ns;
                cutoff_ns = cutoff_ns.min(if is_at_end { creation_ns } else { 0 });
            }
            self.compare_with_ancestor(
                number,
                &models[number],
                (child, &models[ancestor]),
                cutoff_ns,
            );
            child = ancestor;
        }
    }

    /// Disk pressure can stop a fork from receiving its topic's records, at any time after its last
    /// description that shows no stop.
    fn get_earliest_stop_ns(&self, number: usize) -> u64 {
        let Member { incarnation, parent, .. } = self.members[number];
        let descriptions = incarnation.get_operations(None).iter().filter(|_| parent == Some(0));
        let times = descriptions.filter_map(|description| match description.get_stop_state()? {
            true => Some(incarnation.creation.invoked_ns),
            false => Some(description.invoked_ns),
        });
        times.max().unwrap_or(u64::MAX)
    }

    /// Without the records that are local to `child`, the ancestor's fork on the way to this one, the
    /// fork is a prefix of the ancestor. It has all that the ancestor had before `cutoff_ns`.
    fn compare_with_ancestor(
        &mut self,
        number: usize,
        fork: &Model<'a>,
        (child, ancestor): (usize, &Model<'a>),
        cutoff_ns: u64,
    ) {
        let expected: Vec<&Entry> =
            ancestor.entries.iter().filter(|e| !self.is_local(child, e)).collect();
        let is_continuous = cutoff_ns == u64::MAX;
        let cutoff_ns = cutoff_ns.min(self.get_earliest_stop_ns(child));
        // How many of the ancestor's records lie below each offset.
        let mut counts = vec![0];
        for (offset, entry) in fork.entries.iter().enumerate() {
            let is_inherited = !self.is_local(child, entry);
            if let Some(other) =
                expected.get(counts[offset]).filter(|other| is_inherited && other.id != entry.id)
            {
                let promise =
                    if is_continuous { Promise::ContinuousOrder } else { Promise::ForkPrefix };
                let message = format!("the fork has record {}; expected {}", entry.id, other.id);
                return self.add_violation(
                    promise,
                    offset as i64,
                    &[entry.witness, other.witness],
                    message,
                );
            }
            counts.push(counts[offset] + usize::from(is_inherited));
        }
        let claims =
            fork.claims.iter().map(|c| (c.end_offset, c.operation.invoked_ns, c.operation));
        let local_entries =
            (0..).zip(&fork.entries).filter(|(_, entry)| self.is_local(number, entry));
        let placements =
            local_entries.map(|(offset, entry)| (offset, entry.earliest_ns, entry.witness));
        let find_missing = |(offset, time_ns, operation): (i64, u64, _)| {
            let next = expected.get(*counts.get(usize::try_from(offset).ok()?)?)?;
            (next.latest_ns < time_ns.min(cutoff_ns)).then_some((offset, operation, *next))
        };
        if let Some((offset, operation, missing)) = claims.chain(placements).find_map(find_missing)
        {
            let promise =
                if is_continuous { Promise::FreshContinuousFork } else { Promise::ForkPoint };
            let message = format!(
                "record {} of an ancestor came earlier, but is not below this offset",
                missing.id
            );
            self.add_violation(promise, offset, &[operation, missing.witness], message);
        }
    }

    /// A severed fork has inherited records up to its fork point, and only local ones from there.
    fn check_fork_point(&mut self, number: usize, fork: &Model<'a>) {
        let Some((_, specification)) =
            self.get_inheritance(number).filter(|(_, s)| !s.is_continuous)
        else {
            return;
        };
        let incarnation = self.members[number].incarnation;
        let requested = specification.offsets.iter().find(|(index, _)| *index == self.partition);
        let first_local = fork.entries.iter().position(|entry| self.is_local(number, entry));
        let point = requested.map(|(_, offset)| *offset).or(first_local.map(|index| index as i64));
        for (offset, entry) in (0..).zip(&fork.entries) {
            let is_inherited = !self.is_local(number, entry);
            if is_inherited != point.is_none_or(|point| offset < point)
                || (is_inherited && entry.earliest_ns > incarnation.created_before_ns)
            {
                let message = format!("record {} is on the wrong side of the fork point", entry.id);
                self.add_violation(
                    Promise::ForkPoint,
                    offset,
                    &[entry.witness, incarnation.creation],
                    message,
                );
            }
        }
    }
}
