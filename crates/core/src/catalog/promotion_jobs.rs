//! Promotions whose check takes several requests. A job fixes the records to promote, so that later
//! appends to the fork do not restart the check.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;

use super::Catalog;
use super::checkpoint::Key;
use crate::TopicId;

/// A job ends after this long without a request.
const JOB_LEASE_MS: u64 = 30_000;

/// A fork, and the digest of a caller and its options.
pub type PromotionJobId = (TopicId, u64);
/// By partition: the own offset after the job's records.
pub type OwnEnds = BTreeMap<u32, i64>;

#[wire_format]
pub(super) struct PromotionJob {
    /// On the catalog's clock.
    expiry_ms: u64,
    own_ends: OwnEnds,
}

impl Catalog {
    pub fn get_promotion_job(&self, job_id: PromotionJobId) -> Option<&OwnEnds> {
        Some(&self.promotion_jobs.get(&job_id)?.own_ends)
    }

    pub(super) fn set_promotion_job(&mut self, job_id: PromotionJobId, own_ends: Option<OwnEnds>) {
        let expiry_ms = self.counters.clock_ms + JOB_LEASE_MS;
        match own_ends {
            Some(own_ends) => {
                self.promotion_jobs.insert(job_id, PromotionJob { expiry_ms, own_ends })
            }
            None => self.promotion_jobs.remove(&job_id),
        };
        self.dirty_keys.insert(Key::PromotionJob(job_id));
    }

    pub(super) fn expire_promotion_jobs(&mut self, clock_ms: u64) {
        let expired = self.promotion_jobs.extract_if(.., |_, job| job.expiry_ms <= clock_ms);
        self.dirty_keys.extend(expired.map(|(job_id, _)| Key::PromotionJob(job_id)));
    }
}
