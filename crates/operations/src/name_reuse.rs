//! Decides which earlier names a creation may take.

use std::collections::BTreeMap;

use forklog_access::Principal;
use forklog_api::{NAME_REUSE, Role};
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
