//! Keeps a name, a partition and an offset from denoting two records. A dropped fork or branch
//! retires its name, and a recreated topic starts above the offsets of the deleted one.
//! See `journal/decisions/retired-names.md`.

use std::sync::Arc;

use forklog_api::BRANCH_SEPARATOR;
use forklog_encoding::wire_format;

use super::checkpoint::Key;
use super::retired_names::Digest;
use super::topic_ends::TopicEnd;
use super::{Branch, Catalog, CatalogError, Topic};
use crate::fork::ForkDescriptor;
use crate::{Feature, TopicId, compute_digest};

/// The owner of a name that anybody may reuse, because its real owner is not known.
pub(super) const UNKNOWN_OWNER: Digest = [0; 8];
/// The name of a further one stays retired, like that of any fork.
const MAX_CLOSING_FORK_COUNT: usize = 4096;

/// Whether a creation may take a retired name, and restart a deleted topic's offsets at 0.
#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NameReuse {
    #[default]
    Refused = 0,
    /// If no other owner has retired the name.
    OwnName = 1,
    AnyName = 2,
}

/// How a topic or fork relates to the earlier ones of its name.
#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum NameHistory {
    /// It was created below protocol version 6.
    #[default]
    Unknown = 0,
    New = 1,
    /// Its offsets are above theirs.
    Continued = 2,
    /// It was created with `name.reuse`, and can repeat their offsets.
    Reused = 3,
}

/// The name that a creation requests.
pub struct NameRequest<'a> {
    pub name: &'a str,
    pub branch_id: Option<TopicId>,
    /// A topic has none.
    pub owner: Option<&'a str>,
    pub reuse: NameReuse,
    /// The log inherits nothing, so it can start at any offset.
    pub is_topic: bool,
}

/// A name that a creation may take.
pub struct NameGrant {
    digest: Digest,
    pub history: NameHistory,
    pub first_offset: i64,
}

/// A deleted topic of a branch, whose shards have not all reported their end offsets yet.
#[wire_format]
#[derive(Clone)]
pub struct ClosingFork {
    pub descriptor: Arc<ForkDescriptor>,
    pub drop_index: u64,
}

/// Each branch has a namespace of its own, also if it has reused its name.
pub(super) fn compute_log_digest(name: &str, branch_id: Option<TopicId>) -> Digest {
    match branch_id {
        Some(branch_id) => compute_digest(&(name, branch_id)),
        None => compute_digest(&name),
    }
}

/// No branch has the ID 0.
fn compute_branch_digest(name: &str) -> Digest {
    compute_log_digest(name, Some(0))
}

/// Whether its branch's clients take `fork` for a topic: it has no parent in the branch.
fn is_topic_of_branch(fork: &ForkDescriptor, branch: &Branch) -> bool {
    fork.parent_name.split_once(BRANCH_SEPARATOR).is_none_or(|(name, _)| name != branch.name)
}

impl Catalog {
    /// Returns whether one of `digests` is retired. Fails if `owner` may not reuse it.
    fn check_retirement(
        &self,
        digests: impl Iterator<Item = Digest>,
        owner: Option<&str>,
        reuse: NameReuse,
    ) -> Result<bool, CatalogError> {
        let find_owners = |digest| self.retired_names.iter_owners(digest, self.counters.clock_ms);
        let mut owners = digests.flat_map(find_owners).peekable();
        let is_permitted =
            |other| other == UNKNOWN_OWNER || Some(other) == owner.as_ref().map(compute_digest);
        match reuse {
            _ if owners.peek().is_none() => Ok(false),
            NameReuse::Refused => Err(CatalogError::NameRetired),
            NameReuse::OwnName if !owners.all(is_permitted) => Err(CatalogError::NameOfOtherOwner),
            NameReuse::OwnName | NameReuse::AnyName => Ok(true),
        }
    }

    /// Call it for a name that no topic or fork has.
    pub fn check_name_history(&self, request: NameRequest) -> Result<NameGrant, CatalogError> {
        let NameRequest { name, branch_id, owner, reuse, is_topic } = request;
        let digest = compute_log_digest(name, branch_id);
        let grant_name = |history, first_offset| Ok(NameGrant { digest, history, first_offset });
        if !self.map.supports(Feature::RetiredNames) {
            return grant_name(NameHistory::Unknown, 0);
        }
        let has_name = |fork: &ForkDescriptor| fork.branch_id == branch_id && fork.name == name;
        if branch_id.is_some() && self.iter_closing_forks().any(|fork| has_name(&fork.descriptor)) {
            return Err(CatalogError::BeingDeleted);
        }
        if let Some(entry) = self.topic_ends.get_entry(digest) {
            return match reuse {
                NameReuse::Refused if is_topic => {
                    grant_name(NameHistory::Continued, entry.end_offset)
                }
                NameReuse::Refused => Err(CatalogError::NameOfDeletedTopic),
                NameReuse::OwnName if !is_topic && !entry.is_in_branch => {
                    Err(CatalogError::NameReserved)
                }
                NameReuse::OwnName | NameReuse::AnyName => grant_name(NameHistory::Reused, 0),
            };
        }
        // The digest of a converted tombstone has no branch ID.
        let digests = branch_id.map(|_| compute_log_digest(name, None)).into_iter().chain([digest]);
        let branch = branch_id.and_then(|id| self.branches.get(&id));
        let is_reused = self.check_retirement(digests, owner, reuse)?
            || branch.is_some_and(|entry| entry.branch.has_reused_name);
        grant_name(if is_reused { NameHistory::Reused } else { NameHistory::New }, 0)
    }

    /// Call it once the creation cannot fail. So only the last log of a name has an end offset.
    pub(super) fn take_name(&mut self, grant: &NameGrant) {
        if self.topic_ends.remove_entry(grant.digest).is_some() {
            self.dirty_keys.insert(Key::TopicEnd(grant.digest));
        }
    }

    /// Returns whether `branch` reuses a retired name.
    pub(super) fn check_branch_name(
        &self,
        branch: &Branch,
        reuse: NameReuse,
    ) -> Result<bool, CatalogError> {
        self.check_retirement(
            [compute_branch_digest(&branch.name)].into_iter(),
            Some(&branch.owner),
            reuse,
        )
    }

    pub(super) fn retire_name(&mut self, digest: Digest, owner: Digest) {
        self.retired_names.retire_name(digest, owner, self.counters.clock_ms);
        self.dirty_keys.insert(Key::LastRetiredPageId);
    }

    pub(super) fn retire_branch_name(&mut self, branch: &Branch) {
        if self.map.supports(Feature::RetiredNames) {
            self.retire_name(compute_branch_digest(&branch.name), compute_digest(&branch.owner));
        }
    }

    pub(super) fn retire_fork_name(&mut self, fork: &Arc<ForkDescriptor>) {
        if !self.map.supports(Feature::RetiredNames) {
            return self.record_tombstone(fork.id, &fork.name);
        }
        if let Some(branch_id) = fork.branch_id {
            // The name of a dropped branch covers those of its forks.
            let Some(entry) = self.branches.get(&branch_id) else { return };
            if is_topic_of_branch(fork, &entry.branch)
                && self.closing_forks.len() < MAX_CLOSING_FORK_COUNT
            {
                let (descriptor, drop_index) = (fork.clone(), self.counters.index);
                self.closing_forks.insert(fork.id, ClosingFork { descriptor, drop_index });
                self.dirty_keys.insert(Key::ClosingFork(fork.id));
            }
        }
        self.retire_name(
            compute_log_digest(&fork.name, fork.branch_id),
            compute_digest(&fork.owner),
        );
    }

    /// `end_offset` is the highest of the topic's written partitions, if its shards have reported that.
    pub(super) fn release_topic_name(&mut self, topic: &Topic, end_offset: Option<i64>) {
        if !self.map.supports(Feature::RetiredNames) {
            return self.record_tombstone(topic.placement.root_id, &topic.name);
        }
        match end_offset {
            Some(offset) => {
                self.record_topic_end(&topic.name, None, offset.max(topic.first_offset))
            }
            None => self.retire_name(compute_log_digest(&topic.name, None), UNKNOWN_OWNER),
        }
    }

    pub fn iter_closing_forks(&self) -> impl Iterator<Item = &ClosingFork> {
        self.closing_forks.values()
    }

    pub(super) fn finish_fork_closure(&mut self, fork_id: TopicId, end_offset: i64) {
        if let Some(ClosingFork { descriptor, .. }) = self.closing_forks.remove(&fork_id) {
            self.record_topic_end(&descriptor.name, descriptor.branch_id, end_offset);
            self.dirty_keys.insert(Key::ClosingFork(fork_id));
            self.release_index = self.counters.index;
        }
    }

    fn record_topic_end(&mut self, name: &str, branch_id: Option<TopicId>, end_offset: i64) {
        let (digest, deletion_index) = (compute_log_digest(name, branch_id), self.counters.index);
        let entry = TopicEnd { end_offset, deletion_index, is_in_branch: branch_id.is_some() };
        self.dirty_keys.insert(Key::TopicEnd(digest));
        if let Some(evicted_digest) = self.topic_ends.insert_entry(digest, entry) {
            self.dirty_keys.insert(Key::TopicEnd(evicted_digest));
            self.retire_name(evicted_digest, UNKNOWN_OWNER);
        }
    }
}
