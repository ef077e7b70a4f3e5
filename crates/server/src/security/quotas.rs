//! The quotas that a node enforces. The controller enforces those on the creation of forks.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_api::{Quotas, Role};
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Principal;
use super::principal::get_role_of_client_id;
use crate::error::{RequestError, Result};
use crate::forks::Target;
use crate::node::Node;
use crate::rate_limiter::RateLimiter;

const REPLAY_PERIOD: Duration = Duration::from_secs(1);

/// What one owner and its branches use of this node.
#[derive(Default)]
pub(super) struct Account {
    pub connection_count: AtomicU64,
    replay: RateLimiter,
}

/// By owner. Only a login takes the lock, since a principal keeps its account.
#[derive(Default)]
pub(super) struct Accounts(Mutex<HashMap<String, Arc<Account>>>);

impl Accounts {
    pub fn open_account(&self, owner: &str) -> Arc<Account> {
        self.0.lock().entry(owner.to_owned()).or_default().clone()
    }

    pub fn remove_unused(&self) {
        self.0
            .lock()
            .retain(|_, account| Arc::strong_count(account) > 1 || !account.replay.is_full());
    }
}

impl Node {
    /// The quotas in force for `owner`. An absent one is no limit.
    pub(crate) fn get_quotas(&self, owner: &str) -> Quotas {
        let (role, quotas) = match self.find_user(owner) {
            Some(user) => (user.settings.role, user.settings.quotas),
            // Its forks can still be shared with others.
            None if self.config.is_authentication_required() => (Role::Agent, Quotas::default()),
            None => (get_role_of_client_id(owner), Quotas::default()),
        };
        if role == Role::Admin { quotas } else { quotas.or(self.config.get_default_quotas()) }
    }

    /// Returns the bucket of `principal`, and its rate in MiB a second.
    fn find_replay_quota<'a>(&self, principal: &'a Principal) -> Option<(&'a RateLimiter, u64)> {
        let limiter = &principal.account.as_ref()?.replay;
        Some((limiter, self.get_quotas(principal.get_owner_name()).replay_mb_per_second?))
    }

    /// Counts the bytes that `principal` has read as fork traffic.
    pub(crate) fn charge_replay(&self, principal: &Principal, byte_count: u64) {
        if let Some((limiter, limit_mb)) = self.find_replay_quota(principal) {
            limiter.charge_amount(byte_count, limit_mb.saturating_mul(1 << 20), REPLAY_PERIOD);
        }
    }

    /// Waits until the earlier reads of `principal` are within its quota, at most until `deadline`.
    pub(crate) async fn admit_replay(
        &self,
        principal: &Principal,
        deadline: Instant,
    ) -> Result<()> {
        let Some((limiter, limit_mb)) = self.find_replay_quota(principal) else { return Ok(()) };
        let owner = principal.get_owner_name();
        while let Err(delay) = limiter.try_acquire(0, limit_mb, REPLAY_PERIOD) {
            self.metrics.security.replay_delays.inc();
            let remaining_time = deadline.saturating_duration_since(Instant::now());
            sleep(delay.min(remaining_time)).await;
            if delay >= remaining_time {
                let message =
                    format!("{owner} exceeds its quota replay_mb_per_second={limit_mb}; retry");
                return Err(
                    self.record_quota_error(ResponseError::ThrottlingQuotaExceeded, message)
                );
            }
        }
        Ok(())
    }

    pub(crate) fn record_quota_error(&self, error: ResponseError, message: String) -> RequestError {
        self.metrics.security.quota_refusals.inc();
        RequestError::new(error, message)
    }
}

/// The owners whose tails exceed a quota, each with the error message, sorted.
pub(crate) type QuotaViolations = Arc<Vec<(String, String)>>;

/// The [`QuotaViolations`] that the controller last reported.
#[derive(Default)]
pub(crate) struct OwnersOverQuota(ArcSwap<Vec<(String, String)>>);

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
