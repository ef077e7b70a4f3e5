//! This node's shard replicas: reads, retention, and the reclamation and repair of their segment files.

mod activity;
mod candidates;
mod collector;
mod directory_size;
mod disk_budget;
mod files;
mod followers;
mod holdings;
mod machine;
mod moves;
mod reader;
mod reclamation;
mod repair;
mod requests;
mod retention;
mod summaries;
mod time_search;
mod watchers;

use std::sync::Arc;

use forklog_core::shard::{ShardCommand, ShardOutput};
use forklog_core::{ShardId, encode};
use forklog_env::Pool;
use forklog_replication::Priority;
use forklog_storage::SegmentId;
use tokio::sync::mpsc;

pub(crate) use self::files::ShardFiles;
pub(crate) use self::followers::{ChangeFlags, FollowerRelay};
pub(crate) use self::machine::ShardMachine;
pub(crate) use self::moves::MoveTransfers;
pub(crate) use self::reader::{LogReader, ReadPlan, convert_batch_error};
pub(crate) use self::requests::{ShardRequest, handle_request};
pub(crate) use self::retention::advance_starts;
pub(crate) use self::summaries::{SUMMARY_QUEUE_LENGTH, summarize_segments};
pub(crate) use self::time_search::TimeSearch;
pub(crate) use self::watchers::{LogChange, Subscriber, Watcher};
use crate::error::Result;
use crate::node::Node;

pub(crate) fn spawn_tasks(node: &Arc<Node>, suspect_segments: mpsc::UnboundedReceiver<SegmentId>) {
    let environment = &node.environment;
    environment.spawn(Pool::Background, activity::watch_production_activity(node.clone()));
    environment.spawn(Pool::Background, retention::enforce_retention(node.clone()));
    environment.spawn(Pool::Background, collector::collect_garbage(node.clone()));
    environment.spawn(Pool::Background, disk_budget::measure_disk(node.clone()));
    environment.spawn(Pool::Background, reclamation::free_dead_chunks(node.clone()));
    let segments = node.segments.clone();
    environment.spawn(Pool::Background, async move { segments.recover_blob_references().await });
    environment.spawn(Pool::Background, repair::scrub_files(node.clone()));
    environment.spawn(Pool::Background, repair::repair_segments(node.clone(), suspect_segments));
}

impl Node {
    /// Runs `access` on the local replica, which may be behind its group.
    pub fn access_shard<T: Send + 'static, F: FnOnce(&mut ShardMachine) -> T + Send + 'static>(
        &self,
        priority: Priority,
        shard_id: ShardId,
        access: F,
    ) -> impl Future<Output = Result<T>> + use<T, F> {
        self.shards.call(priority, move |replicas| {
            Ok(access(replicas.get_mut(shard_id)?.get_machine_mut()))
        })
    }

    /// Runs `access` on each local replica at low priority. The calls are queued together, so a
    /// periodic task wakes the replication thread once and not once for each shard.
    pub async fn access_local_shards<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut ShardMachine) -> T + Clone + Send + 'static,
    ) -> Vec<(ShardId, T)> {
        let start_call =
            |&shard_id| (shard_id, self.access_shard(Priority::Low, shard_id, access.clone()));
        let calls: Vec<_> = self.shards.get_status().keys().map(start_call).collect();
        let mut results = Vec::with_capacity(calls.len());
        // They finish in order, so waiting for the last one first saves this task's wake-ups too.
        for (shard_id, call) in calls.into_iter().rev() {
            results.extend(call.await.ok().map(|result| (shard_id, result)));
        }
        results.reverse();
        results
    }

    /// Commits `command` in a shard that this node leads.
    pub async fn commit_to_shard(
        &self,
        priority: Priority,
        shard_id: ShardId,
        command: &ShardCommand,
    ) -> Result<ShardOutput> {
        Ok(self.shards.propose(priority, shard_id, None, encode(command)).await?)
    }
}
