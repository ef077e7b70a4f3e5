//! One pass: selects the survivors, and writes them into a new base.

use forklog_cluster::{Freshness, RequestError, Result, TrafficClass, convert_batch_error};
use forklog_core::ShardId;
use forklog_core::catalog::TopicConfig;
use forklog_core::fork::Base;
use forklog_core::shard::{CompactionCommand, PassCompletion, ShardCommand};
use forklog_replication::Priority;

use super::input::PassInput;
use super::output::BaseWriter;
use super::planning::PassPlan;
use super::rewriter::Rewriter;
use super::selection::{BatchSource, DECODED_BYTES_PER_STEP, Selector, Survivors};
use crate::service::ShardService;

/// The key map's share of `memory_limit_mb`.
const KEY_MAP_PERCENT: u64 = 5;
/// No base may fill the disk beyond this.
const MAX_DISK_PERCENT: u64 = 90;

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

fn check_disk_space(service: &ShardService, plan: PassPlan, survivors: &Survivors) -> Result<()> {
    let share = survivors.offsets.len() as f64 / survivors.input_record_count.max(1) as f64;
    let (byte_count, disk) = ((plan.input_bytes as f64 * share) as u64, service.disk_report.load());
    let free_bytes = (disk.limit_bytes / 100 * MAX_DISK_PERCENT).saturating_sub(disk.used_bytes);
    // A base of under 1% is no risk, and its pass can free the disk. The store takes a large one.
    if byte_count <= free_bytes.max(disk.limit_bytes / 100) || service.cluster.has_object_store() {
        return Ok(());
    }
    Err(RequestError::refused(format!(
        "its surviving records need about {byte_count} bytes, but {free_bytes} are free below \
         {MAX_DISK_PERCENT}% of the disk; add space, or drop forks"
    )))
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
    check_disk_space(service, plan, &survivors)?;

    let base_id = Base::create_id(previous_id, cluster.environment.generate_random_u64() as u32);
    let mut unread = start_offset..horizon;
    // If the shard refuses this command, it refuses the first append too.
    let command = CompactionCommand::StartBase { previous_id, base_id, offsets: unread.clone() };
    let command = ShardCommand::Compaction { log_id, command };
    service.commit_to_shard(Priority::Low, shard_id, &command).await?;
    let mut writer = BaseWriter::new(service, shard_id, log_id, base_id);
    let mut rewriter = Rewriter::new(survivors.offsets.into_iter(), start_offset, config);
    while !unread.is_empty() {
        let mut decoded_bytes = 0;
        for (batch, time_ms) in source.read_next(&mut unread).await?.1 {
            decoded_bytes += rewriter.add_batch(batch, time_ms).map_err(convert_batch_error)?;
            writer.write_batches(std::mem::take(&mut rewriter.output)).await?;
            if decoded_bytes >= DECODED_BYTES_PER_STEP {
                decoded_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }
    rewriter.flush_to(horizon);
    writer.write_batches(std::mem::take(&mut rewriter.output)).await?;
    confirm_config(service, plan, config).await?;
    let time_ms = cluster.gossip.get_view().clock.get_append_time_ms();
    let has_new_tombstones = survivors.has_new_tombstones;
    writer.complete_base(PassCompletion { time_ms, purged_offset, has_new_tombstones }).await
}
