//! The quotas that the controller's leader enforces for the whole cluster.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_admission::{Admission, RateLimiter};
use forklog_api::QuotaUsage;
use forklog_cluster::{Cluster, Result};
use forklog_core::catalog::{Catalog, NewFork};
use forklog_env::HashMap;
use forklog_kafka::protocol::ResponseError;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::replica::CatalogReplica;

const QUOTA_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// The leader's state of the quotas that apply to the whole cluster. A new leader starts with full
/// buckets.
#[derive(Default)]
pub(crate) struct ClusterQuotas {
    /// By owner.
    creation_rates: Mutex<HashMap<String, RateLimiter>>,
    /// See [`QuotaViolations`](forklog_cluster::protocol::QuotaViolations).
    pub owners_over_quota: ArcSwap<Vec<(String, String)>>,
}

impl ClusterQuotas {
    /// All of `forks` have one owner.
    pub fn admit_creation(
        &self,
        cluster: &Cluster,
        admission: &Admission,
        forks: &[NewFork],
    ) -> Result<()> {
        let Some(NewFork { owner, .. }) = forks.first() else { return Ok(()) };
        let Some(limit) = cluster.get_quotas(owner).forks_per_minute else { return Ok(()) };
        let result = self.creation_rates.lock().entry(owner.clone()).or_default().try_acquire(
            forks.len() as u64,
            limit,
            Duration::from_secs(60),
        );
        result.map_err(|delay| {
            let message = format!(
                "{owner} exceeds its quota forks_per_minute={limit}; retry in {} ms",
                delay.as_millis() + 1
            );
            admission.record_quota_error(ResponseError::ThrottlingQuotaExceeded, message)
        })
    }
}

/// Returns the error message for the appends of `owner`, if its tails exceed a quota.
fn describe_violation(cluster: &Cluster, owner: &str, usage: &QuotaUsage) -> Option<String> {
    let quotas = cluster.get_quotas(owner);
    let limits = [
        ("tails", quotas.tails, usage.tails),
        ("tail_mb", quotas.tail_mb, usage.tail_bytes.div_ceil(1 << 20)),
    ];
    limits.into_iter().find_map(|(name, limit, used)| {
        let limit = limit.filter(|&limit| used > limit)?;
        Some(format!(
            "the forks of {owner} exceed its quota {name}={limit}; drop forks or branches"
        ))
    })
}

pub(crate) async fn maintain_quotas(replica: Arc<CatalogReplica>, quotas: Arc<ClusterQuotas>) {
    loop {
        sleep(QUOTA_CHECK_INTERVAL).await;
        if !replica.is_leader() {
            continue;
        }
        let cluster = replica.cluster.clone();
        let list_violations = move |catalog: &Catalog| {
            let usages = catalog.iter_quota_usages().filter(|(_, usage)| usage.tail_bytes > 0);
            usages
                .filter_map(|(owner, usage)| {
                    Some((owner.clone(), describe_violation(&cluster, owner, usage)?))
                })
                .collect()
        };
        quotas.owners_over_quota.store(Arc::new(replica.read_local(list_violations).await));
        quotas.creation_rates.lock().retain(|_, limiter| !limiter.is_full());
    }
}
