//! Lets a fork by time start at a topic's newer start, if that is known to precede its fork point.

use serde::{Deserialize, Serialize};

use super::{Catalog, CatalogCommand, NewFork};
use crate::TopicId;
use crate::fork::PrefixTable;

/// Lower bounds of a topic's fork points at `timestamp` and at any later time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForkPointBounds {
    pub topic_id: TopicId,
    pub timestamp: i64,
    /// (partition, offset), ascending.
    pub min_offsets: Vec<(u32, i64)>,
}

impl CatalogCommand {
    /// For the creation of a fork or branch, whose points were queried after `bounds`.
    pub fn with_fork_point_bounds(self, bounds: Vec<ForkPointBounds>) -> Self {
        match self {
            Self::Guarded { guard, command } => {
                Self::Guarded { guard, command: Box::new(command.with_fork_point_bounds(bounds)) }
            }
            Self::Audited { event, request_digest, command } => {
                let command = Box::new(command.with_fork_point_bounds(bounds));
                Self::Audited { event, request_digest, command }
            }
            command if bounds.is_empty() => command,
            command => Self::WithForkPointBounds { bounds, command: Box::new(command) },
        }
    }
}

impl Catalog {
    /// Raises the starts of the new forks of `command` to their topics', as far as `bounds` allow.
    pub(super) fn raise_bounded_starts(
        &self,
        command: &mut CatalogCommand,
        bounds: &[ForkPointBounds],
    ) {
        let forks = match command {
            CatalogCommand::CreateFork(fork) => std::slice::from_mut(&mut **fork),
            CatalogCommand::CreateBranch(branch) => &mut branch.forks,
            _ => return,
        };
        for fork in forks {
            let bounds = bounds.iter().find(|bounds| bounds.topic_id == fork.parent_id);
            if let Some((bounds, starts)) = bounds.zip(self.start_offsets.get(&fork.parent_id)) {
                raise_starts(fork, bounds, starts);
            }
        }
    }
}

fn raise_starts(fork: &mut NewFork, bounds: &ForkPointBounds, start_offsets: &[i64]) {
    let mut rows = Vec::new();
    fork.prefixes.visit_rows(|partition, prefix| {
        let (mut prefix, start_offset) = (prefix.clone(), start_offsets[partition as usize]);
        let index = bounds.min_offsets.binary_search_by_key(&partition, |(index, _)| *index);
        if prefix.end_timestamp >= Some(bounds.timestamp)
            && (prefix.start..=prefix.end).contains(&start_offset)
            && index.is_ok_and(|index| start_offset <= bounds.min_offsets[index].1)
        {
            prefix.restrict(start_offset..prefix.end);
        }
        rows.push((partition, prefix));
    });
    fork.prefixes = PrefixTable::new(&rows);
}
