//! Renews a replay node's lease on its cluster map, and notices when the storage nodes can have been
//! restored from a backup.
//!
//! A restore reuses IDs, indexes and terms, so no comparison of states shows it. But it ends every
//! storage process, so one that has run since the previous renewal rules it out.

use std::time::Duration;

use forklog_cluster::protocol::GetMapState;
use forklog_cluster::{Cluster, TrafficClass, wait_for_map};
use forklog_core::NodeId;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// For the node that granted the last lease. All nodes are asked next.
const GRANTOR_TIMEOUT: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_secs(1);

enum Renewal {
    /// By this node, whose response arrived at this time since boot.
    Granted(NodeId, Duration),
    /// Only new processes have answered, and one of them is in a working cluster.
    Restarted,
    Failed,
}

async fn request_lease(
    cluster: &Cluster,
    node_ids: Vec<NodeId>,
    call_timeout: Duration,
    last_grant_time: Option<Duration>,
) -> Renewal {
    let request_time = cluster.environment.get_time_since_boot();
    let call_node = |node_id| async move {
        let call = cluster.call(node_id, TrafficClass::Production, GetMapState);
        Some((node_id, timeout(call_timeout, call).await.ok()?.ok()?))
    };
    let mut calls = FuturesUnordered::from_iter(node_ids.into_iter().map(call_node));
    let mut renewal = Renewal::Failed;
    while let Some(response) = calls.next().await {
        let Some((node_id, state)) = response else { continue };
        let now = cluster.environment.get_time_since_boot();
        // A restore fits into a pause of this process.
        if now - request_time > 2 * CALL_TIMEOUT {
            return Renewal::Failed;
        }
        if last_grant_time.is_none_or(|time| state.uptime >= now - time) {
            // A node with an empty disk cannot vouch for any map.
            if state.version == 0 {
                continue;
            }
            if wait_for_map(cluster, state.version).await.is_ok() {
                cluster.renew_map_lease(request_time);
            }
            return Renewal::Granted(node_id, now);
        } else if state.has_majority {
            renewal = Renewal::Restarted;
        }
    }
    renewal
}

/// Returns once nothing in this process's memory can be trusted.
pub(crate) async fn renew_map_leases(cluster: &Cluster) {
    let (mut grantor_id, mut last_grant_time) = (None, None);
    loop {
        if cluster.map.load().version == 0 {
            sleep(RETRY_DELAY).await;
            continue;
        }
        let (node_ids, call_timeout) = match grantor_id {
            Some(node_id) => (vec![node_id], GRANTOR_TIMEOUT),
            None => (cluster.peers.list_ids(), CALL_TIMEOUT),
        };
        match request_lease(cluster, node_ids, call_timeout, last_grant_time).await {
            Renewal::Granted(node_id, time) => {
                (grantor_id, last_grant_time) = (Some(node_id), Some(time));
                sleep(RENEWAL_INTERVAL).await;
            }
            _ if grantor_id.take().is_some() => {}
            Renewal::Restarted => return,
            Renewal::Failed => sleep(RETRY_DELAY).await,
        }
    }
}
