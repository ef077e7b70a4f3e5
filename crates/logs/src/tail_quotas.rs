//! Refuses appends to the forks of owners whose tails exceed a quota.

use std::sync::Arc;

use arc_swap::ArcSwap;
use forklog_cluster::protocol::QuotaViolations;
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_kafka::protocol::ResponseError;

use crate::directory::LogDirectory;
use crate::target::Target;

/// The [`QuotaViolations`] that the controller last reported.
pub struct OwnersOverQuota {
    cluster: Arc<Cluster>,
    violations: ArcSwap<Vec<(String, String)>>,
}

impl OwnersOverQuota {
    pub(crate) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, violations: ArcSwap::default() }
    }

    pub fn replace_owners(&self, violations: QuotaViolations) {
        if **self.violations.load() != *violations {
            self.violations.store(violations);
        }
    }

    pub fn check_append(&self, target: &Target) -> Result<()> {
        let Target::Fork { descriptor, .. } = target else { return Ok(()) };
        self.check_owner(&descriptor.owner, descriptor.id)
    }

    /// For an append to the fork or edit layer `id` of `owner`.
    pub fn check_owner(&self, owner: &str, id: forklog_core::TopicId) -> Result<()> {
        let violations = self.violations.load();
        let account = self.cluster.map.load().get_quota_account(owner, id);
        match violations.binary_search_by_key(&&*account, |(account, _)| account) {
            Ok(index) => {
                Err(RequestError::new(ResponseError::PolicyViolation, &violations[index].1))
            }
            Err(_) => Ok(()),
        }
    }
}

impl LogDirectory {
    /// An error is no answer for a `batch` that an earlier attempt has stored.
    pub fn check_append_limits(&self, target: &Target, batch: &[u8]) -> Result<()> {
        target.check_batch_size(batch)?;
        self.owners_over_quota.check_append(target)
    }
}
