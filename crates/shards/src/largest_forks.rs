//! Keeps the names of the largest forks at hand, so that an append's refusal and the status need no controller.

use std::sync::Arc;
use std::time::Duration;

use forklog_admission::MAX_NAMED_FORK_COUNT;
use forklog_cluster::Cluster;
use forklog_cluster::protocol::MeasureForks;
use forklog_core::catalog::ForkScope;
use tokio::time::sleep;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Each measurement queries all shards.
const MEASUREMENT_INTERVAL: Duration = Duration::from_secs(15);

/// Whether forks hold space on a full disk, or on this node's while that may become full.
fn is_space_short(cluster: &Cluster) -> bool {
    cluster.gossip.get_view().live_nodes.iter().any(|(&node_id, report)| {
        let is_filling = node_id == cluster.config.node_id && report.disk.is_over_fork_budget;
        report.disk.fork_held_bytes > 0 && (report.disk.is_full || is_filling)
    })
}

pub(crate) async fn track_largest_forks(cluster: Arc<Cluster>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if !is_space_short(&cluster) {
            cluster.gossip.largest_forks.store(Arc::default());
            continue;
        }
        let request =
            MeasureForks { scope: ForkScope::All, fork_id: None, limit: MAX_NAMED_FORK_COUNT };
        if let Ok(usages) = cluster.query_catalog(request).await {
            cluster.gossip.largest_forks.store(Arc::new(usages));
        }
        sleep(MEASUREMENT_INTERVAL).await;
    }
}
