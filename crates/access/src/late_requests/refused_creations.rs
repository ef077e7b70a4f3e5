//! Commits the final refusal of a creation that has no request ID, so that no earlier attempt follows it.

use std::time::Duration;

use forklog_api::AdminError;
use forklog_cluster::protocol::RELEASE_0_3_VERSION;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::catalog::Subject;
use forklog_core::compute_digest;
use forklog_env::HashMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::audit::truncate_field;
use super::guards::RequestGuards;
use crate::principal::Principal;

/// No attempt with a longer timeout fits between two refusals that are this close. So a client that
/// polls for space commits one entry, and does not use up the space itself.
const MAX_REPETITION_INTERVAL: Duration = Duration::from_secs(2);
const MAX_RECENT_COUNT: usize = 4096;

/// When this node last refused each creation, by the digest of its subject.
pub(super) type RecentRefusals = Mutex<HashMap<u64, Instant>>;

impl RequestGuards {
    /// Returns `result` of a request that creates `new_name`.
    pub async fn commit_refused_creation<T, E: Clone + Into<AdminError> + From<RequestError>>(
        &self,
        principal: &Principal,
        class: TrafficClass,
        new_name: Option<Subject>,
        result: Result<T, E>,
    ) -> Result<T, E> {
        let kind = result.as_ref().err().map(|error| error.clone().into().kind);
        if let Some((kind, new_name)) = kind.filter(|kind| !kind.is_retriable()).zip(new_name)
            && principal.attempt.digest.is_none()
            && self.cluster.map.load().protocol_version >= RELEASE_0_3_VERSION
        {
            let subject = new_name.to_refused_creation(truncate_field(&principal.name));
            let (key, now) = (u64::from_le_bytes(compute_digest(&subject)), Instant::now());
            let recent = &self.refused_creations[usize::from(principal.is_agent())];
            let last_time = recent.lock().get(&key).copied();
            if last_time.is_none_or(|time| now - time > MAX_REPETITION_INTERVAL) {
                let _ = self.close_request(principal, class, Some(subject), Err(kind)).await?;
            }
            let mut recent = recent.lock();
            if recent.len() >= MAX_RECENT_COUNT {
                recent.clear();
            }
            recent.insert(key, now);
        }
        result
    }
}
