//! `forklog restore` gives each node's cluster map a new identity. The catalog takes it from its
//! leader's map, and serves nothing before that.

use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{CatalogCommand, ClusterMap};
use forklog_core::membership::TopologyCommand;

use crate::replica::CatalogReplica;

/// Fails if `catalog_map` is still that of the backup. `cluster_uid` is the node's, or 0 for none.
pub(crate) fn check_identity(catalog_map: &ClusterMap, cluster_uid: u64) -> Result<()> {
    if cluster_uid != 0 && ![0, cluster_uid].contains(&catalog_map.cluster_uid) {
        return Err(RequestError::not_leader("the controller has not recorded the restore yet"));
    }
    Ok(())
}

/// Whether [`record_restore`] commits `command`.
pub(crate) fn is_part_of_restore(command: &CatalogCommand) -> bool {
    matches!(
        command,
        CatalogCommand::RaiseProtocolVersion { .. }
            | CatalogCommand::Topology(TopologyCommand::RecordRestore { .. })
    )
}

pub(crate) async fn record_restore(replica: &CatalogReplica) -> Result<()> {
    let map = replica.cluster.map.load_full();
    if !map.is_restored() {
        return Err(RequestError::not_leader("this node has no map of the restored cluster yet"));
    }
    replica.commit(&CatalogCommand::RaiseProtocolVersion { version: map.protocol_version }).await?;
    let command = TopologyCommand::RecordRestore {
        cluster_uid: map.cluster_uid,
        predecessor_uids: map.predecessor_uids.clone(),
        revokes_credentials: map.has_revoking_restore,
        time_ms: replica.cluster.get_current_time_ms(),
    };
    replica.commit(&CatalogCommand::Topology(command)).await.map(drop)
}
