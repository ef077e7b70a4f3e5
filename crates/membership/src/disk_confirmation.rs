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

/// Returns `node_id` if that node has confirmed its disk.
async fn confirm_node_disk(
    cluster: &Cluster,
    node_id: NodeId,
    max_protocol_version: u32,
) -> Result<Option<NodeId>> {
    if max_protocol_version < Feature::Restores.get_version() {
        // The node runs either this release with `max_protocol_version=5`, or release 0.3. That one
        // needs no confirmation and closes the connection, which thus must not be production's.
        let result = cluster.call(node_id, TrafficClass::Fork, ConfirmDisk).await;
        return Ok(result.is_ok().then_some(node_id));
    }
    cluster.call(node_id, TrafficClass::Production, ConfirmDisk).await?;
    Ok(Some(node_id))
}

/// Confirms the disk of each live storage node, and returns those nodes. It needs no controller, and
/// so cannot wait for the cluster's protocol version.
pub async fn confirm_disks(cluster: &Cluster) -> Result<Vec<NodeId>> {
    let view = cluster.gossip.get_view().clone();
    let calls = (view.live_nodes.iter())
        .map(|(&node_id, report)| confirm_node_disk(cluster, node_id, report.max_protocol_version));
    Ok(try_join_all(Vec::from_iter(calls)).await?.into_iter().flatten().collect())
}
