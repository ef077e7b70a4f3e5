//! What each owner's live forks count against its quotas.

use std::borrow::Cow;

use forklog_api::QuotaUsage;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Catalog, CatalogError, ClusterMap};
use crate::fork::ForkDescriptor;
use crate::{Feature, TopicId};

/// A fork's own appends, as the leaders that accepted them have reported.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TailUsage {
    pub tail_count: u64,
    pub byte_count: u64,
}

impl TailUsage {
    pub fn add_usage(&mut self, other: Self) {
        self.tail_count += other.tail_count;
        self.byte_count += other.byte_count;
    }
}

/// No user can have this name.
fn format_predecessor_account(name: &str) -> String {
    format!("{name} (dropped)")
}

impl ClusterMap {
    /// The name whose quotas the fork or branch `id` of `owner` counts against. A user is not charged
    /// for those of an earlier user of its name.
    pub fn get_quota_account<'a>(&self, owner: &'a str, id: TopicId) -> Cow<'a, str> {
        let is_inherited = self.supports(Feature::QuotaAccounts)
            && self.users.get(owner).is_some_and(|user| id < user.id);
        if is_inherited { format_predecessor_account(owner).into() } else { owner.into() }
    }
}

impl Catalog {
    pub fn get_quota_usage(&self, owner: &str) -> QuotaUsage {
        self.quota_usages.get(owner).copied().unwrap_or_default()
    }

    pub fn iter_quota_usages(&self) -> impl Iterator<Item = (&String, &QuotaUsage)> {
        self.quota_usages.iter()
    }

    pub(super) fn check_fork_quota(
        &self,
        owner: &str,
        limit: Option<u64>,
    ) -> Result<(), CatalogError> {
        match limit.filter(|&limit| self.get_quota_usage(owner).live_forks >= limit) {
            Some(limit) => Err(CatalogError::LimitExceeded(format!(
                "{owner} would exceed its quota live_forks={limit}; drop forks or branches"
            ))),
            None => Ok(()),
        }
    }

    fn get_usage_mut(&mut self, owner: &str, id: TopicId) -> &mut QuotaUsage {
        self.quota_usages.entry(self.map.get_quota_account(owner, id).into_owned()).or_default()
    }

    /// `id` is that of a fork or a branch.
    pub(super) fn charge_fork(&mut self, id: TopicId, owner: &str) {
        self.get_usage_mut(owner, id).live_forks += 1;
    }

    pub(super) fn release_fork(&mut self, id: TopicId, owner: &str, tails: TailUsage) {
        let usage = self.get_usage_mut(owner, id);
        usage.live_forks -= 1;
        usage.tails -= tails.tail_count;
        usage.tail_bytes -= tails.byte_count;
        if usage.live_forks == 0 {
            self.quota_usages.remove(&*self.map.get_quota_account(owner, id));
        }
        if tails != TailUsage::default() {
            self.dirty_keys.insert(Key::TailUsage(id));
        }
    }

    /// Charges `added` to the owner of the live fork `payer_id`.
    fn charge_owner(&mut self, payer_id: TopicId, added: TailUsage) {
        let payer = self.forks[&payer_id].descriptor.clone();
        let usage = self.get_usage_mut(&payer.owner, payer_id);
        usage.tails += added.tail_count;
        usage.tail_bytes += added.byte_count;
    }

    /// The tails of a dropped fork count against the owner of the oldest fork that reads them.
    pub(super) fn charge_tails(&mut self, fork_id: TopicId, added: TailUsage) {
        if let Some(fork) = self.forks.get_mut(&fork_id) {
            fork.tail_usage.add_usage(added);
            self.charge_owner(fork_id, added);
            self.dirty_keys.insert(Key::TailUsage(fork_id));
        } else if self.map.supports(Feature::QuotaAccounts)
            && added != TailUsage::default()
            && let Some(reader_id) = self.tail_readers.find_oldest(fork_id)
        {
            self.dropped_tail_usages.entry(fork_id).or_default().add_usage(added);
            self.charge_owner(reader_id, added);
            self.dirty_keys.insert(Key::TailUsage(fork_id));
        }
    }

    pub(super) fn get_tail_usage(&self, fork_id: TopicId) -> Option<&TailUsage> {
        let live_usage = self.forks.get(&fork_id).map(|fork| &fork.tail_usage);
        live_usage.or_else(|| self.dropped_tail_usages.get(&fork_id))
    }

    pub(super) fn add_tail_reader(&mut self, fork: &ForkDescriptor) {
        self.tail_readers.insert_reader(fork.id, fork.prefixes.list_read_forks());
    }

    /// Passes on the charges of `dropped`, whose own tails are `own_usage`.
    pub(super) fn release_dropped_fork(&mut self, dropped: &ForkDescriptor, own_usage: TailUsage) {
        let mut usages = vec![(dropped.id, own_usage)];
        for ancestor_id in self.tail_readers.remove_reader(dropped.id) {
            if let Some(usage) = self.dropped_tail_usages.remove(&ancestor_id) {
                self.dirty_keys.insert(Key::TailUsage(ancestor_id));
                usages.push((ancestor_id, usage));
            }
        }
        let mut total = TailUsage::default();
        usages.iter().for_each(|(_, usage)| total.add_usage(*usage));
        self.release_fork(dropped.id, &dropped.owner, total);
        usages.into_iter().for_each(|(fork_id, usage)| self.charge_tails(fork_id, usage));
    }

    /// Call it when the user `name` is created or dropped. All forks of that name then belong to one
    /// account: that of the earlier users, or else that of the name.
    pub(super) fn merge_quota_accounts(&mut self, name: &str) {
        let accounts = [name.to_owned(), format_predecessor_account(name)];
        let usages = accounts.map(|account| self.quota_usages.remove(&account));
        for usage in usages.into_iter().flatten() {
            let merged = self.get_usage_mut(name, 0);
            merged.live_forks += usage.live_forks;
            merged.tails += usage.tails;
            merged.tail_bytes += usage.tail_bytes;
        }
    }

    /// Call it after any other change of [`ClusterMap::get_quota_account`].
    pub(super) fn recount_quota_usages(&mut self) {
        self.quota_usages.clear();
        let branches = self.branches.values().map(|entry| entry.branch.clone());
        for branch in Vec::from_iter(branches) {
            self.charge_fork(branch.id, &branch.owner);
        }
        let forks = self.forks.values().map(|fork| (fork.descriptor.clone(), fork.tail_usage));
        for (fork, usage) in Vec::from_iter(forks) {
            self.charge_fork(fork.id, &fork.owner);
            self.charge_owner(fork.id, usage);
        }
        for (fork_id, usage) in self.dropped_tail_usages.clone() {
            self.charge_owner(
                self.tail_readers.find_oldest(fork_id).expect("it has a reader"),
                usage,
            );
        }
    }
}
