//! Runs the passes that are due, one at a time, and reports those that a limit refuses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use forklog_cluster::Result;
use forklog_core::catalog::{ClusterMap, Topic};
use forklog_core::shard::{CompactionCommand, ShardCommand};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_replication::Priority;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};

use super::pass::run_pass;
use super::planning::{PassPlan, plan_pass};
use crate::collector::commit_deletion;
use crate::machine::ShardMachine;
use crate::retention::CLOCK_SLACK_MS;
use crate::service::ShardService;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Without a compacted topic, only an abandoned base is left to find.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// A refused pass is repeated after this time, plus ten times its duration.
const REFUSAL_DELAY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct CompactionStatus {
    pass_count: Counter,
    input_bytes: Counter,
    pub(super) written_bytes: Counter,
    /// The base ID and the topic's `kafka_configs` of the pass that this node started last.
    pub(super) last_pass: ArcSwapOption<(TopicId, BTreeMap<String, String>)>,
    /// One message for each partition whose last pass was refused.
    pub problems: ArcSwap<Vec<String>>,
}

impl CompactionStatus {
    pub fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counter) in [
            ("compaction_passes", "Completed compaction passes", &self.pass_count),
            ("compaction_input_bytes", "Batches that those passes compacted", &self.input_bytes),
            ("compaction_written_bytes", "Batches that passes wrote", &self.written_bytes),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}

/// No pass may be running, so that each pending base is an abandoned one. Deletes those.
async fn plan_passes(
    service: &ShardService,
    shard_id: ShardId,
    map: Arc<ClusterMap>,
) -> Result<Vec<(PassPlan, Arc<Topic>)>> {
    let Some(now_ms) = service.cluster.gossip.get_view().clock.get_expiry_time_ms() else {
        return Ok(Vec::new());
    };
    let inspect_shard = move |ShardMachine { shard, .. }: &mut ShardMachine| {
        let mut plans = Vec::new();
        for topic in map.iter_topics().filter(|topic| topic.config.is_compacted()) {
            let owner_id = topic.placement.root_id;
            for &(partition, ref log) in shard.get_logs(owner_id) {
                if shard.check_partition(owner_id, partition).is_err() {
                    continue; // It has moved to another shard.
                }
                let log = (LogId { owner_id, partition }, log);
                let plan = plan_pass(shard, log, &topic.config, now_ms - CLOCK_SLACK_MS);
                plans.extend(plan.map(|plan| (plan, topic.clone())));
            }
        }
        let states = shard.iter_compactions();
        (plans, Vec::from_iter(states.filter_map(|(log_id, state)| Some((log_id, state.pending?)))))
    };
    let (plans, abandoned) = service.access_shard(Priority::Low, shard_id, inspect_shard).await?;
    for &(log_id, base) in &abandoned {
        let command = CompactionCommand::DeleteBase { base_id: base.id, is_topic_dropped: false };
        commit_deletion(service, shard_id, ShardCommand::Compaction { log_id, command }).await?;
    }
    Ok(if abandoned.is_empty() { plans } else { Vec::new() })
}

pub(crate) async fn compact_logs(service: Arc<ShardService>) {
    // By log: the message, and the time of the next attempt.
    let mut refusals = BTreeMap::<LogId, (String, Instant)>::new();
    let (status, mut check_time) = (&service.compaction, Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_idle = !service.cluster.map.load().iter_topics().any(|t| t.config.is_compacted());
        if is_idle && check_time.elapsed() < IDLE_CHECK_INTERVAL {
            continue;
        }
        let mut due_log_ids = BTreeSet::new();
        check_time = Instant::now();
        for shard_id in service.list_led_complete_shards() {
            let plans = plan_passes(&service, shard_id, service.cluster.map.load_full()).await;
            for (plan, topic) in plans.unwrap_or_default() {
                let (log_id, start_time) = (plan.log_id, Instant::now());
                due_log_ids.insert(log_id);
                if refusals.get(&log_id).is_some_and(|(_, retry_time)| start_time < *retry_time) {
                    continue;
                }
                match run_pass(&service, shard_id, plan, &topic.config).await {
                    Ok(()) => {
                        tracing::debug!(?plan, duration = ?start_time.elapsed(), "compacted a log");
                        refusals.remove(&log_id);
                        status.input_bytes.inc_by(plan.input_bytes);
                        status.pass_count.inc();
                    }
                    Err(error) if error.is_retriable() => {
                        tracing::debug!(?plan, error.message, "a compaction pass failed")
                    }
                    Err(error) => {
                        let message = format!(
                            "partition {} of {} is not compacted: {}",
                            log_id.partition, topic.name, error.message
                        );
                        tracing::warn!("{message}");
                        let retry_time = Instant::now() + REFUSAL_DELAY + 10 * start_time.elapsed();
                        refusals.insert(log_id, (message, retry_time));
                    }
                }
            }
        }
        refusals.retain(|log_id, _| due_log_ids.contains(log_id));
        status.problems.store(Arc::new(refusals.values().map(|(text, _)| text.clone()).collect()));
    }
}
