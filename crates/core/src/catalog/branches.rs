//! Branches: sets of forks that share one lease and one credential, and are created and dropped in
//! one entry.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::Secret;
use forklog_encoding::wire_format;

use super::checkpoint::Key;
use super::leases::Lease;
use super::{
    Catalog, CatalogError, CatalogResult, ForkEntry, ForkScope, NameReuse, NewFork, TailUsage,
};
use crate::TopicId;

pub const MAX_FORKS_PER_BRANCH: usize = 1000;
const MAX_BRANCH_COUNT: usize = 100_000;

/// Everything about a branch that never changes.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct Branch {
    /// Assigned by the catalog.
    pub id: TopicId,
    pub name: String,
    pub owner: String,
    /// The ID of the user whose end also ends the credential.
    pub owner_id: Option<u64>,
    /// The ID and the name of the branch that it started from.
    pub parent: Option<(TopicId, String)>,
    pub created_at_ms: i64,
    pub password_hash: Secret,
    /// Assigned by the catalog. Its forks can repeat the offsets of an earlier branch.
    #[tag(50)]
    pub has_reused_name: bool,
    /// The time of the branch point that it started from.
    #[tag(80)]
    pub point_time_ms: Option<i64>,
    /// See [`forklog_api::BranchSummary`] for this field and the next.
    #[tag(160)]
    pub rerun_topics: Vec<String>,
    #[tag(161)]
    pub uncommitted_record_count: Option<i64>,
    /// Assigned by the catalog. Whether an ancestor, which can be dropped, is a rerun.
    #[tag(231)]
    pub descends_from_rerun: bool,
}

impl Branch {
    /// Whether a copied group starts at the first record of each partition in which it has no offset.
    pub fn reads_missing_partitions(&self) -> bool {
        self.descends_from_rerun || !self.rerun_topics.is_empty()
    }
}

/// By group ID: the encoded offsets that the group had committed for the parents of a branch's forks.
pub type CopiedOffsets = BTreeMap<String, Bytes>;

#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct NewBranch {
    pub branch: Branch,
    pub lease_ms: i64,
    pub copied_offsets: CopiedOffsets,
    pub forks: Vec<NewFork>,
    #[tag(51)]
    pub name_reuse: NameReuse,
    /// Where a rerun's input starts in the topics without a copied offset. They must be retained too.
    #[tag(248)]
    pub input_offsets: Option<CopiedOffsets>,
}

pub struct BranchEntry {
    pub branch: Arc<Branch>,
    pub copied_offsets: CopiedOffsets,
    pub(super) lease: Lease,
    pub(super) fork_ids: BTreeSet<TopicId>,
}

impl ForkScope {
    /// A branch's credential reaches the branch and its children.
    pub fn contains_branch(&self, branch: &Branch) -> bool {
        match self {
            Self::All => true,
            Self::User(user) => user.is_owner(&branch.owner, branch.id),
            Self::Branch(id) => {
                branch.id == *id || branch.parent.as_ref().is_some_and(|parent| parent.0 == *id)
            }
        }
    }
}

impl Catalog {
    pub fn get_branch(&self, name: &str) -> Option<&BranchEntry> {
        self.branches.get(self.branch_ids.get(name)?)
    }

    pub fn get_branch_by_id(&self, branch_id: TopicId) -> Option<&BranchEntry> {
        self.branches.get(&branch_id)
    }

    /// The branches whose names sort after `name`, in name order.
    pub fn iter_branches_after(&self, name: &str) -> impl Iterator<Item = &BranchEntry> {
        let ids = self.branch_ids.range::<str, _>((Bound::Excluded(name), Bound::Unbounded));
        ids.map(|(_, id)| &self.branches[id])
    }

    pub fn iter_branch_forks(&self, branch_id: TopicId) -> impl Iterator<Item = &ForkEntry> {
        let entry = self.branches.get(&branch_id);
        entry.into_iter().flat_map(|entry| &entry.fork_ids).map(|fork_id| &self.forks[fork_id])
    }

    pub(super) fn create_branch(&mut self, new_branch: NewBranch) -> CatalogResult {
        let NewBranch { mut branch, name_reuse, lease_ms, copied_offsets, forks, input_offsets } =
            new_branch;
        if self.branch_ids.contains_key(&branch.name) {
            return Err(CatalogError::BranchExists);
        }
        if self.branches.len() >= MAX_BRANCH_COUNT {
            return Err(CatalogError::LimitExceeded(format!(
                "a cluster has at most {MAX_BRANCH_COUNT} branches"
            )));
        }
        branch.has_reused_name = self.check_branch_name(&branch, name_reuse)?;
        if branch.point_time_ms.is_some() || self.map.supports(crate::Feature::BranchPoints) {
            self.check_offsets_are_retained(&copied_offsets)?;
        }
        input_offsets.iter().try_for_each(|offsets| self.check_offsets_are_retained(offsets))?;
        let parent = branch.parent.as_ref().and_then(|(id, _)| self.branches.get(id));
        branch.descends_from_rerun = self.map.supports(crate::Feature::CompleteCopiedOffsets)
            && parent.is_some_and(|parent| parent.branch.reads_missing_partitions());
        let branch_id = self.allocate_id();
        branch.id = branch_id;
        self.insert_branch(
            Arc::new(branch),
            copied_offsets,
            Lease::start(lease_ms, self.get_lease_time()),
        );
        self.dirty_keys.extend([Key::Branch(branch_id), Key::Lease(branch_id)]);
        for fork in forks {
            if let Err(error) = self.create_fork(NewFork { branch_id: Some(branch_id), ..fork }) {
                self.remove_branch(branch_id)?;
                return Err(error);
            }
        }
        Ok(branch_id)
    }

    pub(super) fn insert_branch(
        &mut self,
        branch: Arc<Branch>,
        copied_offsets: CopiedOffsets,
        lease: Lease,
    ) {
        self.expirations.insert_lease(branch.id, &lease);
        self.charge_fork(branch.id, &branch.owner);
        self.branch_ids.insert(branch.name.clone(), branch.id);
        self.branches.insert(
            branch.id,
            BranchEntry { branch, copied_offsets, lease, fork_ids: BTreeSet::new() },
        );
    }

    pub(super) fn check_branch_capacity(&self, branch_id: TopicId) -> Result<(), CatalogError> {
        let entry = self.branches.get(&branch_id).ok_or(CatalogError::BranchNotFound)?;
        if entry.fork_ids.len() >= MAX_FORKS_PER_BRANCH {
            return Err(CatalogError::LimitExceeded(format!(
                "a branch has at most {MAX_FORKS_PER_BRANCH} topics"
            )));
        }
        Ok(())
    }

    pub(super) fn drop_branch(&mut self, branch_id: TopicId) -> CatalogResult {
        let branch = self.remove_branch(branch_id)?;
        self.retire_branch_name(&branch);
        Ok(branch_id)
    }

    fn remove_branch(&mut self, branch_id: TopicId) -> Result<Arc<Branch>, CatalogError> {
        let entry = self.branches.remove(&branch_id).ok_or(CatalogError::BranchNotFound)?;
        for fork_id in entry.fork_ids {
            self.drop_fork(fork_id);
        }
        self.expirations.remove_lease(branch_id, &entry.lease);
        self.release_fork(branch_id, &entry.branch.owner, TailUsage::default());
        self.branch_ids.remove(&entry.branch.name);
        self.dirty_keys.extend([Key::Branch(branch_id), Key::Lease(branch_id)]);
        Ok(entry.branch)
    }
}
