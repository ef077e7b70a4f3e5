//! Archives the least recently used producers of the topic partitions that have too many.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::catalog::ClusterMap;
use forklog_core::shard::{Shard, ShardCommand, ShardOutput};
use forklog_core::{Feature, LogId};
use forklog_replication::Priority;
use tokio::time::sleep;

use crate::service::ShardService;

const PASS_INTERVAL: Duration = Duration::from_secs(2);
/// After a pass that has archived. Each of its entries visits all unarchived producers of a log, so a
/// flood of new ones must not accumulate.
const BUSY_PASS_INTERVAL: Duration = Duration::from_millis(200);
const MIN_IDLE_TIME_MS: i64 = 1000;
/// Unarchived producers take about a sixteenth of a node's memory.
const PRODUCERS_PER_MEMORY_MB: usize = 200;
const MIN_KEPT_COUNT: usize = 256;
/// A longer table takes too long to insert into.
const MAX_KEPT_COUNT: usize = 8192;

/// The logs with more than [`MIN_KEPT_COUNT`] producers share `shard_budget` equally.
fn plan_archivals(
    (shard, map): (&Shard, &ClusterMap),
    shard_budget: usize,
    before_ms: i64,
) -> Vec<ShardCommand> {
    let mut logs = Vec::new();
    for owner_id in map.iter_topics().map(|topic| topic.placement.root_id) {
        let large = shard.get_logs(owner_id).iter();
        let large = large.filter(|(_, log)| log.count_producers() > MIN_KEPT_COUNT);
        logs.extend(large.map(|(partition, log)| (LogId { owner_id, partition: *partition }, log)));
    }
    let kept_count = (shard_budget / logs.len().max(1)).clamp(MIN_KEPT_COUNT, MAX_KEPT_COUNT);
    logs.retain(|(_, log)| log.can_archive_producers(kept_count, before_ms));
    let create_command =
        |(log_id, _)| ShardCommand::ArchiveProducers { log_id, kept_count, before_ms };
    logs.into_iter().map(create_command).collect()
}

pub(crate) async fn archive_producers(service: Arc<ShardService>) {
    let cluster = &service.cluster;
    let mut interval = PASS_INTERVAL;
    loop {
        sleep(std::mem::replace(&mut interval, PASS_INTERVAL)).await;
        if !cluster.supports(Feature::ProducerArchive) {
            continue;
        }
        let node_budget = cluster.config.memory_limit_mb as usize * PRODUCERS_PER_MEMORY_MB;
        let shard_budget = node_budget / service.router.get_status().len().max(1);
        for shard_id in service.list_led_shards() {
            let map = cluster.map.load_full();
            let before_ms = cluster.get_current_time_ms() - MIN_IDLE_TIME_MS;
            let plan = service.access_shard(Priority::Low, shard_id, move |machine| {
                plan_archivals((&machine.shard, &map), shard_budget, before_ms)
            });
            for command in plan.await.unwrap_or_default() {
                interval = BUSY_PASS_INTERVAL;
                while let Ok(ShardOutput::DeletionIncomplete) =
                    service.commit_to_shard(Priority::Low, shard_id, &command).await
                {
                }
            }
        }
    }
}
