//! A storage node that resumes has its old view, and first receives the reports that waited in its
//! sockets. So it asks its peers for their maps. See `journal/bugs/replication/paused-node-reports-old-count.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::map::wait_for_map;
use crate::protocol::GetReport;
use crate::traffic_class::TrafficClass;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Below the shortest time for which a change of the map waits for a node.
const MAX_UNDETECTED_PAUSE: Duration = Duration::from_millis(400);
/// By then the reports from the pause are overdue, so the view shows whether the node is isolated.
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const WAIT_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Waits for the newest map of a majority of the storage nodes.
async fn wait_for_map_of_majority(cluster: &Cluster) -> Result<()> {
    let query_version = |(node_id, _)| async move {
        loop {
            match cluster.call(node_id, TrafficClass::Production, GetReport).await {
                Ok((report, _)) => return report.map_version,
                Err(_) => sleep(CHECK_INTERVAL).await,
            }
        }
    };
    let calls =
        FuturesUnordered::from_iter(cluster.map.load().topology.iter_members().map(query_version));
    let majority_count = calls.len() / 2 + 1;
    let versions: Vec<_> = calls.take(majority_count).collect().await;
    wait_for_map(cluster, versions.into_iter().max().unwrap_or(0)).await
}

pub(crate) async fn detect_pauses(cluster: Arc<Cluster>) {
    let (mut last_time, mut query) = (cluster.environment.get_time_since_boot(), None);
    loop {
        let now = cluster.environment.get_time_since_boot();
        if now >= last_time + MAX_UNDETECTED_PAUSE {
            query = Some(Box::pin(timeout(QUERY_TIMEOUT, wait_for_map_of_majority(&cluster))));
        }
        last_time = now;
        if let Some(running_query) = &mut query {
            if timeout(CHECK_INTERVAL, running_query).await.is_ok() {
                query = None;
            }
        } else {
            let deadline_ms = (now + MAX_UNDETECTED_PAUSE).as_millis() as u64;
            cluster.pause_deadline_ms.store(deadline_ms, Release);
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Cluster {
    /// Whether this storage node was paused, and has not yet finished asking its peers for their maps.
    pub fn is_resuming(&self) -> bool {
        self.environment.get_time_since_boot().as_millis() as u64
            >= self.pause_deadline_ms.load(Acquire)
    }

    pub async fn wait_until_resumed(&self) -> Result<()> {
        let poll_state = async {
            while self.is_resuming() {
                sleep(POLL_INTERVAL).await;
            }
        };
        Ok(timeout(WAIT_TIMEOUT, poll_state).await?)
    }
}
