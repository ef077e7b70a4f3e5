//! Holds the requests that exceed a shard's producer IDs for one second.

use std::time::Duration;

use forklog_cluster::Cluster;

/// Call it after `TransactionError::NoProducerId`. A client that retries by itself can miss the start
/// of every second, at which others take the IDs, and sarama 1.22 ignores the error.
pub(crate) async fn wait_for_next_second(cluster: &Cluster) {
    let elapsed_ms = cluster.gossip.get_view().clock.get_time_ms().rem_euclid(1000);
    tokio::time::sleep(Duration::from_millis(1000 - elapsed_ms.cast_unsigned())).await;
}
