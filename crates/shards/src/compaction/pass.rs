//! One pass: selects the survivors, and writes them into a new base.

use std::ops::Range;
use std::sync::Arc;

use forklog_admission::check_background_space;
use forklog_cluster::{Freshness, RequestError, Result, TrafficClass, convert_batch_error};
use forklog_core::catalog::TopicConfig;
use forklog_core::fork::Base;
use forklog_core::shard::{CompactionCommand, PassCompletion, ShardCommand};
use forklog_core::{Feature, ShardId};
use forklog_kafka::records::StoredBatch;
use forklog_replication::Priority;

use super::input::{PassInput, TimedBatches};
use super::output::BaseWriter;
use super::planning::PassPlan;
use super::rewriter::Rewriter;
use super::selection::{BatchSource, DECODED_BYTES_PER_STEP, Selector};
use crate::service::ShardService;

/// The key map's share of `memory_limit_mb`.
const KEY_MAP_PERCENT: u64 = 5;

/// Fails unless the topic still has `config`. A node with an old map must remove no record.
async fn confirm_config(
    service: &ShardService,
    plan: PassPlan,
    config: &TopicConfig,
) -> Result<()> {
    let map = service.cluster.read_map(Freshness::Linearizable(TrafficClass::Fork)).await?;
    match map.get_topic_by_id(plan.log_id.owner_id) {
        Some(topic) if topic.config.kafka_configs == config.kafka_configs => Ok(()),
        _ => Err(RequestError::not_leader("the topic's configs have changed")),
    }
}

/// Reads the input, and yields the batches of the new base.
struct BaseBatches<'a, I: Iterator<Item = u64>> {
    source: &'a PassInput<'a>,
    rewriter: Rewriter<I>,
    unread: Range<i64>,
    input: std::vec::IntoIter<(StoredBatch, i64)>,
    /// Since the task last yielded.
    decoded_bytes: usize,
    is_finished: bool,
}

impl<'a, I: Iterator<Item = u64>> BaseBatches<'a, I> {
    fn new(source: &'a PassInput<'a>, survivors: I, plan: PassPlan, config: &TopicConfig) -> Self {
        let rewriter = Rewriter::new(survivors, plan.start_offset, config);
        let (unread, input) = (plan.start_offset..plan.horizon, Default::default());
        Self { source, rewriter, unread, input, decoded_bytes: 0, is_finished: false }
    }

    /// Returns `None` after the horizon.
    async fn read_next(&mut self) -> Result<Option<TimedBatches>> {
        if let Some((batch, time_ms)) = self.input.next() {
            self.decoded_bytes +=
                self.rewriter.add_batch(batch, time_ms).map_err(convert_batch_error)?;
            if self.decoded_bytes >= DECODED_BYTES_PER_STEP {
                self.decoded_bytes = 0;
                tokio::task::yield_now().await;
            }
        } else if !self.unread.is_empty() {
            self.input = self.source.read_next(&mut self.unread).await?.1.into_iter();
        } else if !std::mem::replace(&mut self.is_finished, true) {
            self.rewriter.flush_to(self.unread.end);
        } else {
            return Ok(None);
        }
        Ok(Some(std::mem::take(&mut self.rewriter.output)))
    }
}

pub(super) async fn run_pass(
    service: &ShardService,
    shard_id: ShardId,
    plan: PassPlan,
    config: &TopicConfig,
) -> Result<()> {
    let PassPlan { log_id, previous_id, start_offset, horizon, purged_offset, .. } = plan;
    let (cluster, source) = (&service.cluster, &PassInput::new(service, shard_id, log_id));
    confirm_config(service, plan, config).await?;
    let max_bytes = ((cluster.config.memory_limit_mb << 20) * KEY_MAP_PERCENT / 100) as usize;
    let hash_seed = cluster.environment.generate_random_u64();
    let survivors = Selector { source, plan, max_bytes, hash_seed }.select_survivors().await?;
    let create_batches = || BaseBatches::new(source, survivors.offsets.iter(), plan, config);
    let replicas = cluster.map.load().topology.get_replicas(shard_id).to_vec();
    let check_space =
        |byte_count| check_background_space(cluster, &replicas, byte_count, byte_count);
    // Each write is admitted too, but a base that cannot fit would take the space of forks until then.
    // With an object store, a base need not fit.
    if !cluster.has_object_store() && check_space(plan.input_bytes).is_err() {
        let (mut output, mut byte_count) = (create_batches(), 0);
        while let Some(batches) = output.read_next().await? {
            byte_count += batches.iter().map(|(batch, _)| batch.bytes.len() as u64).sum::<u64>();
        }
        check_space(byte_count)?;
    }

    let base_id = Base::create_id(previous_id, cluster.environment.generate_random_u64() as u32);
    service.compaction.last_pass.store(Some(Arc::new((base_id, config.kafka_configs.clone()))));
    // If the shard refuses this command, it refuses the first append too.
    let command =
        CompactionCommand::StartBase { previous_id, base_id, offsets: start_offset..horizon };
    let command = ShardCommand::Compaction { log_id, command };
    service.commit_to_shard(Priority::Low, shard_id, &command).await?;
    let (mut writer, mut output) =
        (BaseWriter::new(service, shard_id, log_id, base_id), create_batches());
    while let Some(batches) = output.read_next().await? {
        writer.write_batches(batches).await?;
    }
    // A later change of the configs aborts the base.
    confirm_config(service, plan, config).await?;
    let time_ms = cluster.gossip.get_view().clock.get_append_time_ms();
    let has_new_tombstones = survivors.has_new_tombstones;
    let max_timestamp =
        survivors.max_timestamp.filter(|_| cluster.supports(Feature::BaseTimestamps));
    writer
        .complete_base(PassCompletion { time_ms, purged_offset, has_new_tombstones, max_timestamp })
        .await
}
