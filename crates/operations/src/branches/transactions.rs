//! Gives a branch at the end the records and the group offsets of the same transactions.

use std::sync::Mutex;

use forklog_access::{LogAccess, Principal};
use forklog_cluster::protocol::GroupOffsets;
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::NewFork;
use forklog_logs::Target;

use super::group_offsets::CurrentOffsets;
use super::start::BranchStart;
use crate::forks::{Observation, PreparedFork, retry_observation};

pub(super) struct WholeBranch<'a> {
    pub access: &'a LogAccess,
    pub principal: &'a Principal,
    pub parents: &'a [&'a Target],
    /// The groups whose current offsets it copies.
    pub patterns: &'a [String],
}

impl WholeBranch<'_> {
    /// Reads the offsets again of which `first_forks` have shown that they involve transactions. With
    /// `patterns`, it replaces `groups`.
    pub async fn prepare_again<Offsets, Forks>(
        self,
        first_forks: Vec<PreparedFork>,
        groups: &mut GroupOffsets,
        query_offsets: impl Fn() -> Offsets,
        query_forks: impl Fn() -> Forks,
    ) -> Result<Vec<NewFork>>
    where
        Offsets: Future<Output = Result<CurrentOffsets>>,
        Forks: Future<Output = Result<Vec<PreparedFork>>>,
    {
        let Self { access, principal, parents, patterns } = self;
        let observation = Observation::new((access, principal), parents, &first_forks);
        let earlier_forks = Mutex::new(Vec::from_iter(first_forks.into_iter().map(|p| p.fork)));
        let attempt = || async {
            let copies_groups = !patterns.is_empty();
            let read_groups = async {
                if copies_groups { query_offsets().await } else { Ok(CurrentOffsets::default()) }
            };
            let (mut offsets, prepared, selection) =
                observation.select_transactions(copies_groups, read_groups, query_forks()).await?;
            let forks = prepared.into_iter();
            let forks = forks.map(|fork| fork.apply_selection(&access.cluster, &selection));
            let forks = forks.collect::<Result<Vec<_>>>()?;
            offsets.apply_selection(&selection);
            let mut start =
                BranchStart::from_current_offsets(offsets.merge_groups(principal, patterns));
            // Only input that was deleted before the observation has all its output in the branch.
            let mut earlier_forks = earlier_forks.lock().expect("no holder panics");
            start.groups = start.skip_deleted_input(&*earlier_forks).unwrap_or(start.groups);
            if start.skip_deleted_input(&forks).is_some() {
                *earlier_forks = forks;
                let message =
                    "the start of a partition keeps advancing near a copied offset; retry";
                return Err(RequestError::timed_out(message));
            }
            Ok((forks, copies_groups.then_some(start.groups)))
        };
        let (forks, copied_groups) = retry_observation(attempt).await?;
        if let Some(copied_groups) = copied_groups {
            *groups = copied_groups;
        }
        Ok(forks)
    }
}
