//! What each owner's live forks count against its quotas.

use forklog_api::QuotaUsage;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Catalog, CatalogError};
use crate::TopicId;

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

    pub(super) fn charge_fork(&mut self, owner: &str) {
        self.quota_usages.entry(owner.to_owned()).or_default().live_forks += 1;
    }

    pub(super) fn charge_tails(&mut self, fork_id: TopicId, added: TailUsage) {
        let Some(fork) = self.forks.get_mut(&fork_id) else { return };
        fork.tail_usage.add_usage(added);
        let usage =
            self.quota_usages.get_mut(&fork.descriptor.owner).expect("the fork was charged");
        usage.tails += added.tail_count;
        usage.tail_bytes += added.byte_count;
        self.dirty_keys.insert(Key::TailUsage(fork_id));
    }

    pub(super) fn release_fork(&mut self, fork_id: TopicId, owner: &str, tails: TailUsage) {
        let usage = self.quota_usages.get_mut(owner).expect("the fork was charged");
        usage.live_forks -= 1;
        usage.tails -= tails.tail_count;
        usage.tail_bytes -= tails.byte_count;
        if usage.live_forks == 0 {
            self.quota_usages.remove(owner);
        }
        if tails != TailUsage::default() {
            self.dirty_keys.insert(Key::TailUsage(fork_id));
        }
    }
}
