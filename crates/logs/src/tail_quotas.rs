//! Refuses appends to the forks of owners whose tails exceed a quota.

use arc_swap::ArcSwap;
use forklog_cluster::protocol::QuotaViolations;
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;

use crate::directory::LogDirectory;
use crate::target::Target;

/// The [`QuotaViolations`] that the controller last reported.
#[derive(Default)]
pub struct OwnersOverQuota(ArcSwap<Vec<(String, String)>>);

impl OwnersOverQuota {
    pub fn replace_owners(&self, violations: QuotaViolations) {
        if **self.0.load() != *violations {
            self.0.store(violations);
        }
    }

    pub fn check_append(&self, target: &Target) -> Result<()> {
        let Target::Fork { descriptor, .. } = target else { return Ok(()) };
        let violations = self.0.load();
        match violations.binary_search_by_key(&&descriptor.owner, |(owner, _)| owner) {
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
