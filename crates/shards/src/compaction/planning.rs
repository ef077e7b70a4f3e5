//! Decides whether a partition is due for a pass, and up to which offset.

use forklog_core::catalog::TopicConfig;
use forklog_core::shard::{CompactionState, Log, Shard};
use forklog_core::{LogId, TopicId};

/// A pass needs this many new bytes or this time since the last one, unless `segment.bytes`,
/// `segment.ms` or `max.compaction.lag.ms` is lower. That bounds the rate of passes over small logs.
const MIN_DIRTY_BYTES: u64 = 16 << 20;
const MIN_INTERVAL_MS: i64 = 600_000;
/// With this many earlier bases on the disk, a pass needs as many new bytes as the current base has.
/// So the bases that forks pin are no larger than the appends, apart from this many.
const MAX_RETIRED_BASE_COUNT: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct PassPlan {
    pub log_id: LogId,
    /// The last base ID in the state on which the plan rests.
    pub previous_id: TopicId,
    pub start_offset: i64,
    /// The records below it are in the current base, so their keys are unique.
    pub dirty_offset: i64,
    pub horizon: i64,
    /// The tombstones below it have expired. It is at most `dirty_offset`.
    pub purged_offset: i64,
    pub input_bytes: u64,
}

/// No pass reads at or above this offset. Every record below it is final.
fn get_stable_offset(shard: &Shard, log_id: LogId, log: &Log) -> i64 {
    shard.find_first_unstable_offset(log_id).unwrap_or(log.get_end_offset())
}

fn find_purged_offset(state: &CompactionState, cutoff_ms: i64) -> i64 {
    let expired = state.tombstone_marks.iter().take_while(|(_, time_ms)| *time_ms <= cutoff_ms);
    expired.last().map_or(state.purged_offset, |(offset, _)| *offset)
}

pub(super) fn plan_pass(
    shard: &Shard,
    (log_id, log): (LogId, &Log),
    config: &TopicConfig,
    now_ms: i64,
) -> Option<PassPlan> {
    let initial_state = CompactionState::default();
    let state = shard.get_compaction(log_id).unwrap_or(&initial_state);
    let start_offset = log.get_start_offset();
    let dirty_offset = state.current.horizon.max(start_offset);
    let max_lag_ms = config.get_max_compaction_lag_ms();
    let interval_ms = config.get_segment_ms().min(max_lag_ms).min(MIN_INTERVAL_MS);
    let min_dirty_bytes = match now_ms - state.completion_time_ms >= interval_ms {
        true => 0,
        false => config.get_segment_bytes().min(MIN_DIRTY_BYTES),
    };
    let uncompacted_bytes = log.estimate_bytes_from(dirty_offset);
    if uncompacted_bytes < min_dirty_bytes {
        return None;
    }
    let find_older_end = |age_ms: i64| {
        let cutoff_ms = now_ms.saturating_sub(age_ms);
        let offset = shard.skip_older_batches((log_id, log), dirty_offset, cutoff_ms).start_offset;
        offset.min(get_stable_offset(shard, log_id, log)).max(dirty_offset)
    };
    let horizon = find_older_end(config.get_min_compaction_lag_ms());
    let dirty_bytes = uncompacted_bytes.saturating_sub(log.estimate_bytes_from(horizon));
    let base_bytes =
        shard.get_base_log(log_id).map_or(0, |base| base.estimate_bytes_from(start_offset));
    let input_bytes = base_bytes + dirty_bytes;
    let purged_offset =
        find_purged_offset(state, now_ms.saturating_sub(config.get_delete_retention_ms()));
    let is_dirty = horizon > dirty_offset
        && (dirty_bytes as f64 >= config.get_min_dirty_ratio() * input_bytes as f64
            || find_older_end(max_lag_ms) > dirty_offset);
    let is_due = dirty_bytes >= min_dirty_bytes
        && (is_dirty || purged_offset > state.purged_offset.max(start_offset))
        && (dirty_bytes >= base_bytes || state.retired.len() < MAX_RETIRED_BASE_COUNT);
    is_due.then_some(PassPlan {
        log_id,
        previous_id: state.last_id,
        start_offset,
        dirty_offset,
        horizon,
        purged_offset,
        input_bytes,
    })
}
