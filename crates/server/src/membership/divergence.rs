//! Finds the replicas whose committed entries differ from their leader's.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_core::membership::Group;
use tokio::time::timeout;

use super::{MembershipRequest, call_node, list_replica_statuses};
use crate::cluster::RELEASE_0_2_VERSION;
use crate::node::Node;

const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) fn list_local_diverged_groups(node: &Node) -> Vec<Group> {
    let statuses = list_replica_statuses(node).into_iter();
    statuses.filter(|(_, status)| status.is_diverged).map(|(group, _)| group).collect()
}

/// Returns `None` if the node is down, of release 0.1, or slow.
pub(crate) async fn query_diverged_groups(node: &Arc<Node>, node_id: NodeId) -> Option<Vec<Group>> {
    let version = node.gossip.get_view().live_nodes.get(&node_id)?.max_protocol_version;
    if version < RELEASE_0_2_VERSION {
        return None;
    }
    let call = call_node(node, node_id, MembershipRequest::ListDivergedGroups);
    timeout(QUERY_TIMEOUT, call).await.ok()?.ok()
}
