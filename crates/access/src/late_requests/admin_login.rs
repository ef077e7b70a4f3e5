//! Orders the configured administrator's promotions with its failed logins. Its hash changes node by
//! node, so one node can finally refuse the retry of an attempt that another still accepts.
//! See `journal/bugs/promotion/promotion-after-failed-admin-login.md`.

use forklog_api::{CONFIG_ADMIN_NAME, Secret};
use forklog_cluster::protocol::{CheckAdminLogin, RELEASE_0_3_VERSION};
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

/// Returns `None` while the cluster has nodes that do not know [`Subject::AdminLogin`].
async fn query_login(
    cluster: &Cluster,
    origin: Option<RequestOrigin>,
) -> Result<Option<(u64, bool)>> {
    if cluster.map.load().protocol_version < RELEASE_0_3_VERSION {
        return Ok(None);
    }
    let (state, index) = cluster.query_catalog(CheckAdminLogin { origin }).await?;
    cluster.record_catalog_index(index);
    Ok(Some(state))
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
    match query_login(cluster, None).await? {
        Some((recorded_digest, _)) if recorded_digest != digest => {
            commit_digest(cluster, digest).await
        }
        _ => Ok(()),
    }
}

/// Fails if a node with another hash can have refused the login of this request's retry.
pub async fn check_admin_login(cluster: &Cluster, principal: &Principal) -> Result<()> {
    let Identity::User(user) = &principal.identity else { return Ok(()) };
    if user.settings.name != CONFIG_ADMIN_NAME {
        return Ok(());
    }
    let state = query_login(cluster, principal.attempt.origin).await?;
    let Some((digest, has_changed)) = state else { return Ok(()) };
    let is_other_hash = digest != 0 && digest != compute_hash_digest(&user.password_hash);
    if is_other_hash {
        // A sender that still waits then passes, and all that was sent until now does not.
        commit_digest(cluster, 0).await?;
    }
    if is_other_hash || has_changed { Err(CatalogError::Superseded.into()) } else { Ok(()) }
}
