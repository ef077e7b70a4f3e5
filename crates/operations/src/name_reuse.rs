//! Decides which earlier names a creation may take.

use std::collections::BTreeMap;

use forklog_access::Principal;
use forklog_api::{NAME_REUSE, Role};
use forklog_cluster::protocol::CheckNameHistory;
use forklog_cluster::{Cluster, Result};
use forklog_core::Feature;
use forklog_core::catalog::NameReuse;

use crate::topic_configs::parse_boolean;

/// The node's setting is the default of the config, and permits what an administrator may do.
pub(crate) fn parse_name_reuse(
    cluster: &Cluster,
    principal: &Principal,
    configs: &BTreeMap<String, String>,
) -> Result<NameReuse> {
    let is_default = cluster.config.name_reuse;
    let is_requested =
        configs.get(NAME_REUSE).map_or(Ok(is_default), |value| parse_boolean(NAME_REUSE, value))?;
    Ok(if !is_requested || !cluster.supports(Feature::RetiredNames) {
        NameReuse::Refused
    } else if is_default || principal.role == Role::Admin {
        NameReuse::AnyName
    } else {
        NameReuse::OwnName
    })
}

/// For a dry run. Fails if the creation of a topic or fork would be refused for its `name`.
pub(crate) async fn check_name_history(
    cluster: &Cluster,
    principal: &Principal,
    name: &str,
    reuse: NameReuse,
    is_topic: bool,
) -> Result<()> {
    if !cluster.supports(Feature::RetiredNames) {
        return Ok(());
    }
    let name = principal.get_stored_name(name.into());
    let branch_id = principal.get_branch().map(|branch| branch.id);
    let owner = (!is_topic || branch_id.is_some()).then(|| principal.get_owner_name().into());
    cluster.query_catalog(CheckNameHistory { name, branch_id, owner, reuse, is_topic }).await
}
