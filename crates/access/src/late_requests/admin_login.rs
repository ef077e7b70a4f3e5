//! Orders the configured administrator's promotions with its failed logins. Its hash changes node by
//! node, so one node can finally refuse the retry of an attempt that another still accepts.
//! See `journal/bugs/promotion/promotion-after-failed-admin-login.md`.

use forklog_api::{CONFIG_ADMIN_NAME, Secret};
use forklog_cluster::protocol::CheckAdminLogin;
use forklog_cluster::{Cluster, Identity, Result, TrafficClass, commit_command};
use forklog_core::catalog::{
    CatalogCommand, CatalogError, ExchangeId, RequestGuard, RequestOrigin, Subject,
};
use forklog_core::compute_digest;

use crate::principal::Principal;

/// Never 0, which stands for no hash.
fn compute_hash_digest(hash: &Secret) -> u64 {
    u64::from_le_bytes(compute_digest(&hash.0)).max(1)
}

async fn query_login(cluster: &Cluster, origin: Option<RequestOrigin>) -> Result<(u64, bool)> {
    let (state, index) = cluster.query_catalog(CheckAdminLogin { origin }).await?;
    cluster.record_catalog_index(index);
    Ok(state)
}

async fn commit_digest(cluster: &Cluster, digest: u64) -> Result<()> {
    let guard = RequestGuard {
        origin: Some(RequestOrigin::new(ExchangeId(digest), 0)),
        is_production: true,
        ..Default::default()
    };
    let command =
        CatalogCommand::CloseRequest { guard, subject: Some(Subject::AdminLogin), outcome: Ok(()) };
    commit_command(cluster, TrafficClass::Fork, command).await?.result?;
    Ok(())
}

/// Call it before a final refusal under `hash`. Further failures under the same hash write nothing.
pub(crate) async fn record_failed_admin_login(cluster: &Cluster, hash: &Secret) -> Result<()> {
    let digest = compute_hash_digest(hash);
    let (recorded_digest, _) = query_login(cluster, None).await?;
    if recorded_digest == digest { Ok(()) } else { commit_digest(cluster, digest).await }
}

/// Fails if a node with another hash can have refused the login of this request's retry.
pub async fn check_admin_login(cluster: &Cluster, principal: &Principal) -> Result<()> {
    let Identity::User(user) = &principal.identity else { return Ok(()) };
    if user.settings.name != CONFIG_ADMIN_NAME {
        return Ok(());
    }
    let (digest, has_changed) = query_login(cluster, principal.attempt.origin).await?;
    let is_other_hash = digest != 0 && digest != compute_hash_digest(&user.password_hash);
    if is_other_hash {
        // A sender that still waits then passes, and all that was sent until now does not.
        commit_digest(cluster, 0).await?;
    }
    if is_other_hash || has_changed { Err(CatalogError::Superseded.into()) } else { Ok(()) }
}
