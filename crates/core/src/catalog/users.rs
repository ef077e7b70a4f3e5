//! Users, and which forks each may reach. Users are part of the cluster map, so a node authenticates
//! and authorizes production without the controller.

use std::sync::Arc;

use forklog_api::{Secret, UserSettings};
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Catalog, CatalogError, CatalogResult};
use crate::fork::ForkDescriptor;
use crate::{Feature, TopicId};

/// Every node receives all users after each change of the map.
const MAX_USER_COUNT: usize = 10_000;
pub const MAX_SHARES_PER_FORK: usize = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct User {
    /// From the same counter as the IDs of forks and branches.
    pub id: u64,
    /// The catalog index of the last change.
    pub version: u64,
    pub settings: UserSettings,
    pub password_hash: Secret,
}

/// One user, and not a later one of the same name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UserReference {
    pub name: String,
    pub id: u64,
}

impl User {
    pub fn get_reference(&self) -> UserReference {
        UserReference { name: self.settings.name.clone(), id: self.id }
    }
}

impl UserReference {
    /// A fork or branch that is older than the user belongs to an earlier user of that name.
    pub fn is_owner(&self, owner: &str, fork_or_branch_id: TopicId) -> bool {
        self.name == owner && self.id < fork_or_branch_id
    }

    /// Whether the user can mean `fork` by its name.
    pub fn has_accepted(&self, fork: &ForkDescriptor) -> bool {
        fork.is_created_by_admin
            || fork.accepting_user_ids.contains(&self.id)
            || self.is_owner(&fork.owner, fork.id)
    }
}

/// The forks that a principal can see, read, write, fork and drop.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ForkScope {
    All = 0,
    /// Those that the user owns, or that are shared with it.
    User(UserReference) = 1,
    /// Those of the branch with this ID.
    Branch(TopicId) = 2,
}

impl ForkScope {
    pub fn contains_fork(&self, fork: &ForkDescriptor) -> bool {
        match self {
            Self::All => true,
            Self::User(user) => {
                user.is_owner(&fork.owner, fork.id) || fork.shared_with.contains(user)
            }
            Self::Branch(branch_id) => fork.branch_id == Some(*branch_id),
        }
    }
}

impl Catalog {
    pub(super) fn create_user(
        &mut self,
        settings: UserSettings,
        password_hash: Secret,
    ) -> CatalogResult {
        if self.map.users.contains_key(&settings.name) {
            return Err(CatalogError::UserExists);
        }
        if self.map.users.len() >= MAX_USER_COUNT {
            return Err(CatalogError::LimitExceeded(format!(
                "a cluster has at most {MAX_USER_COUNT} users"
            )));
        }
        let id = self.allocate_id();
        let name = settings.name.clone();
        self.store_user(User { id, version: self.counters.index, settings, password_hash })?;
        self.merge_quota_accounts(&name);
        Ok(id)
    }

    pub(super) fn alter_user(
        &mut self,
        settings: UserSettings,
        expected_version: Option<u64>,
    ) -> CatalogResult {
        let user = self.map.users.get(&settings.name).ok_or(CatalogError::UserNotFound)?;
        if user.settings == settings {
            return Ok(user.id);
        }
        if expected_version.is_some_and(|version| version != user.version) {
            return Err(CatalogError::UserChanged);
        }
        self.store_user(User { version: self.counters.index, settings, ..User::clone(user) })
    }

    pub(super) fn set_password(&mut self, name: &str, password_hash: Secret) -> CatalogResult {
        let user = self.map.users.get(name).ok_or(CatalogError::UserNotFound)?;
        self.store_user(User { version: self.counters.index, password_hash, ..User::clone(user) })
    }

    fn store_user(&mut self, user: User) -> CatalogResult {
        let id = user.id;
        Arc::make_mut(&mut self.get_map_mut().users)
            .insert(user.settings.name.clone(), Arc::new(user));
        Ok(id)
    }

    pub(super) fn drop_user(&mut self, name: &str) -> CatalogResult {
        let id = self.map.users.get(name).ok_or(CatalogError::UserNotFound)?.id;
        Arc::make_mut(&mut self.get_map_mut().users).remove(name);
        self.merge_quota_accounts(name);
        Ok(id)
    }

    /// It is false if the user was dropped, even if its name is reused.
    pub fn has_user(&self, reference: &UserReference) -> bool {
        self.map.users.get(&reference.name).is_some_and(|user| user.id == reference.id)
    }

    pub(super) fn share_fork(
        &mut self,
        fork_id: TopicId,
        added: &[String],
        removed: &[String],
    ) -> CatalogResult {
        let mut descriptor =
            self.forks.get(&fork_id).ok_or(CatalogError::NotFound)?.descriptor.as_ref().clone();
        if self.map.supports(Feature::ShareRemoval) {
            descriptor.shared_with.retain(|user| self.has_user(user));
        }
        descriptor.shared_with.retain(|user| !added.contains(&user.name));
        for name in added {
            let user = self.map.users.get(name).ok_or(CatalogError::UserNotFound)?.get_reference();
            if !descriptor.shared_with.contains(&user) {
                descriptor.shared_with.push(user);
            }
        }
        descriptor.shared_with.retain(|user| !removed.contains(&user.name));
        if descriptor.shared_with.len() > MAX_SHARES_PER_FORK {
            return Err(CatalogError::LimitExceeded(format!(
                "a fork is shared with at most {MAX_SHARES_PER_FORK} users"
            )));
        }
        self.replace_descriptor(descriptor)
    }

    pub(super) fn accept_fork(&mut self, fork_id: TopicId, user_id: u64) -> CatalogResult {
        let fork = &self.forks.get(&fork_id).ok_or(CatalogError::NotFound)?.descriptor;
        let other_ids = fork.accepting_user_ids.iter().copied().filter(|&id| id != user_id);
        let accepting_user_ids = other_ids.chain([user_id]).collect();
        self.replace_descriptor(ForkDescriptor {
            accepting_user_ids,
            ..ForkDescriptor::clone(fork)
        })
    }

    pub(super) fn replace_descriptor(&mut self, descriptor: ForkDescriptor) -> CatalogResult {
        let fork_id = descriptor.id;
        let (descriptor, entry) =
            (Arc::new(descriptor), self.forks.get_mut(&fork_id).expect("the fork exists"));
        entry.change_index = self.counters.index;
        let previous = std::mem::replace(&mut entry.descriptor, descriptor.clone());
        self.remove_from_user_index(&previous);
        self.add_to_user_index(&descriptor);
        self.dirty_keys.insert(Key::Fork(fork_id));
        self.last_change_index = self.counters.index;
        Ok(fork_id)
    }

    pub(super) fn add_to_user_index(&mut self, fork: &ForkDescriptor) {
        self.user_forks.extend(list_index_keys(fork));
        self.followers
            .extend(fork.followed_sources.iter().map(|source| (source.source_id, fork.id)));
    }

    pub(super) fn remove_from_user_index(&mut self, fork: &ForkDescriptor) {
        for key in list_index_keys(fork) {
            self.user_forks.remove(&key);
        }
        for source in &fork.followed_sources {
            self.followers.remove(&(source.source_id, fork.id));
        }
    }
}

fn list_index_keys(fork: &ForkDescriptor) -> impl Iterator<Item = (String, TopicId)> {
    let names = fork.shared_with.iter().map(|user| &user.name).chain([&fork.owner]);
    names.map(|name| (name.clone(), fork.id))
}
