//! Commits commands through the controller's leader.

use forklog_core::catalog::CatalogCommand;
use forklog_core::membership::TopologyCommand;

use crate::cluster::Cluster;
use crate::error::Result;
use crate::protocol::{Commit, CommitGuarded, Committed};
use crate::traffic_class::TrafficClass;

/// Commits `command` through the controller's leader.
pub async fn commit_command(
    cluster: &Cluster,
    class: TrafficClass,
    command: CatalogCommand,
) -> Result<Committed> {
    let is_fork_work = class == TrafficClass::Fork;
    if !matches!(command, CatalogCommand::Guarded { .. } | CatalogCommand::CloseRequest { .. }) {
        return cluster.call_controller(class, Commit { command, is_fork_work }).await;
    }
    let request = CommitGuarded { command, is_fork_work };
    let (catalog_index, has_proposed_starts, committed) =
        cluster.call_controller(class, request).await?;
    cluster.record_catalog_index(catalog_index);
    Ok(Committed { catalog_index, has_proposed_starts, ..committed })
}

/// Returns the version of the resulting cluster map.
pub async fn change_topology(cluster: &Cluster, command: TopologyCommand) -> Result<u64> {
    commit_change(cluster, CatalogCommand::Topology(command)).await
}

pub async fn commit_change(cluster: &Cluster, command: CatalogCommand) -> Result<u64> {
    let committed = commit_command(cluster, TrafficClass::Production, command).await?;
    committed.result?;
    Ok(committed.map_version)
}
