//! `cluster confirm-disks`: the operator states that copied or changed data directories are current.

use forklog_cluster::protocol::ConfirmDisk;
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::{Feature, NodeId};
use forklog_storage::SegmentError;
use futures::future::try_join_all;

use crate::membership::Membership;

pub(crate) async fn confirm_local_disk(membership: &Membership) -> Result<()> {
    for host in membership.shards.router.iter_hosts() {
        host.confirm_disk().await.map_err(SegmentError::Io)?;
    }
    if let Some(controller) = membership.controller.get_replica() {
        controller.host.confirm_disk().await.map_err(SegmentError::Io)?;
    }
    Ok(())
}

/// Confirms the disk of each live storage node, and returns those nodes. It needs no controller, and
/// so cannot wait for the cluster's protocol version. Earlier releases need no confirmation.
pub async fn confirm_disks(cluster: &Cluster) -> Result<Vec<NodeId>> {
    let view = cluster.gossip.get_view().clone();
    let nodes = (view.live_nodes.iter())
        .filter(|(_, report)| report.max_protocol_version >= Feature::Restores.get_version());
    let node_ids = Vec::from_iter(nodes.map(|(node_id, _)| *node_id));
    let calls = node_ids.iter().map(|&id| cluster.call(id, TrafficClass::Production, ConfirmDisk));
    try_join_all(Vec::from_iter(calls)).await?;
    Ok(node_ids)
}
