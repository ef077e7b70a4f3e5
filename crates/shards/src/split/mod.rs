//! Runs the splits in the cluster map. The child's leader drives one, and any later leader starts it
//! again. See `journal/decisions/shard-splits.md`.

mod child;
mod copies;
mod parent;
mod recovery;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::NodeId;
use forklog_env::Pool;
use tokio::time::sleep;

use self::child::SplitDriver;
pub(crate) use self::copies::{ParentCopies, copy_parent_segment, list_segment_files};
pub(crate) use self::parent::{check_tail_count, export_split, is_split_frozen};
use crate::service::ShardService;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The partitions that move are unavailable during each such wait.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// Gives a pending child its state.
    Import,
    /// Deletes what the shard's first `split_count` children have taken.
    Release { split_count: usize },
}

/// Fails as soon as `node_id` is down. A freeze would otherwise last until `call` times out.
async fn wait_while_live<T>(
    cluster: &Cluster,
    node_id: NodeId,
    call: impl Future<Output = T>,
) -> Result<T> {
    let wait_for_loss = async {
        while cluster.gossip.get_view().live_nodes.contains_key(&node_id) {
            sleep(RETRY_DELAY).await;
        }
    };
    tokio::select! {
        biased;
        output = call => Ok(output),
        () = wait_for_loss => Err(RequestError::timed_out(format!("node {node_id} is down"))),
    }
}

/// Runs each job once in each term in which this node leads its shard.
pub(crate) async fn drive_splits(service: Arc<ShardService>) {
    let mut tasks = BTreeMap::new();
    loop {
        // A new map and a new leadership both change the view.
        let view_changed = service.cluster.gossip.view_changed.notified();
        let (map, mut previous_tasks) =
            (service.cluster.map.load_full(), std::mem::take(&mut tasks));
        for (&shard_id, status) in service.router.get_status().iter() {
            let job = match (
                map.topology.find_pending_parent(shard_id),
                map.get_recorded_splits(shard_id).len(),
            ) {
                _ if !status.is_established_leader => continue,
                (Some(_), _) => Job::Import,
                (None, 0) => continue,
                (None, split_count) => Job::Release { split_count },
            };
            let (task_service, term) = (service.clone(), status.term);
            let run_job = async move {
                let mut driver = SplitDriver::new(&task_service, shard_id, term);
                while let Err(error) = match job {
                    Job::Import => driver.run_split().await,
                    Job::Release { .. } => parent::release_splits(&task_service, shard_id).await,
                } {
                    tracing::debug!(shard_id, error.message, "a step of a split failed; retrying");
                    sleep(RETRY_DELAY).await;
                }
            };
            let spawn_task =
                || service.cluster.environment.spawn_with_handle(Pool::Background, run_job);
            let key = (shard_id, term, job);
            tasks.insert(key, previous_tasks.remove(&key).unwrap_or_else(spawn_task));
        }
        drop(previous_tasks);
        view_changed.await;
    }
}
