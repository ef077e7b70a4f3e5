//! The bases of a shard's compacted partitions. See `docs/internals/compaction.md`.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_encoding::wire_format;
use forklog_kafka::records::{StoredBatch, split_batches};
use smallvec::smallvec;

use super::append::create_batch;
use super::checkpoint::Key;
use super::deletion::Budget;
use super::{AppendError, Appended, Log, PinnedRanges, Shard, ShardOutput};
use crate::fork::{Base, is_base_id};
use crate::{LogId, TopicId};

const MAX_TOMBSTONE_MARK_COUNT: usize = 8;

/// The replicated state of one topic partition that has had a pass.
#[wire_format]
#[derive(Clone, Debug, Default)]
pub struct CompactionState {
    /// The base that the topic's readers see.
    pub current: Base,
    /// The one that a pass writes. Its horizon is 0 once it is aborted or its deletion has begun.
    pub pending: Option<Base>,
    /// Earlier ones, which stay until they are fenced and no fork pins them.
    pub retired: Vec<Base>,
    /// The ID of the latest base, also if that was abandoned.
    pub last_id: TopicId,
    /// When `current` was completed.
    pub completion_time_ms: i64,
    /// Tombstones below this offset may have been removed.
    pub purged_offset: i64,
    /// (offset, time), ascending: the tombstones below the offset have been in a base since the time.
    pub tombstone_marks: Vec<(i64, i64)>,
    /// By the ID of a base: the highest timestamp of the records that it replaces, without postdated ones.
    #[tag(246)]
    pub max_timestamps: BTreeMap<TopicId, i64>,
}

impl CompactionState {
    pub fn iter_bases(&self) -> impl Iterator<Item = Base> {
        let current = Some(self.current).filter(|base| base.id != 0);
        self.retired.iter().copied().chain(current).chain(self.pending)
    }

    fn complete_pass(&mut self, base: Base, completion: PassCompletion) {
        let previous = std::mem::replace(&mut self.current, base);
        self.retired.extend((previous.id != 0).then_some(previous));
        let timestamp =
            self.max_timestamps.get(&previous.id).copied().max(completion.max_timestamp);
        self.max_timestamps.extend(timestamp.map(|timestamp| (base.id, timestamp)));
        (self.pending, self.completion_time_ms) = (None, completion.time_ms);
        self.purged_offset = completion.purged_offset;
        let marks = &mut self.tombstone_marks;
        marks.retain(|&(offset, _)| offset > completion.purged_offset);
        marks.extend(completion.has_new_tombstones.then_some((base.horizon, completion.time_ms)));
        if marks.len() > MAX_TOMBSTONE_MARK_COUNT {
            // Its tombstones get the next mark's time. The first mark stays, so that it expires.
            let get_span = |index: &usize| marks[index + 1].1 - marks[index - 1].1;
            let index = (1..marks.len() - 1).min_by_key(get_span).expect("there are three marks");
            marks.remove(index);
        }
    }
}

#[wire_format]
#[derive(Clone, Copy, Debug)]
pub struct PassCompletion {
    pub time_ms: i64,
    pub purged_offset: i64,
    /// A tombstone at or above the previous horizon has survived.
    pub has_new_tombstones: bool,
    /// Of the records from the previous horizon, without postdated ones.
    #[tag(247)]
    pub max_timestamp: Option<i64>,
}

#[wire_format]
pub enum CompactionCommand {
    /// Creates a pending base for `offsets`, if there is none and `previous_id` is still the last ID.
    StartBase { previous_id: TopicId, base_id: TopicId, offsets: Range<i64> } = 0,
    /// Appends the batches that follow the command to the pending base, if that ends at `offset`. The
    /// entry that reaches the horizon has `completion`, and makes the base current.
    AppendToBase {
        base_id: TopicId,
        offset: i64,
        append_times_ms: Vec<i64>,
        completion: Option<PassCompletion>,
    } = 1,
    /// Deletes the chunks below `end_offset` that `pins` do not touch, of a base or of the topic's log.
    DeleteChunks { owner_id: TopicId, end_offset: i64, pins: PinnedRanges } = 2,
    /// The current base is deleted only once its topic is.
    DeleteBase { base_id: TopicId, is_topic_dropped: bool } = 3,
    /// The pending base, if any, accepts no further append. It needs `Feature::PassAborts`.
    AbortPass = 4,
}

impl Shard {
    pub fn get_compaction(&self, log_id: LogId) -> Option<&CompactionState> {
        self.compactions.get(&log_id)
    }

    /// By the topic's log.
    pub fn iter_compactions(&self) -> impl Iterator<Item = (LogId, &CompactionState)> {
        self.compactions.iter().map(|(log_id, state)| (*log_id, state))
    }

    /// Maps the ID of each base, whether retired, current or pending, to that of its topic.
    pub fn map_bases_to_topics(&self) -> BTreeMap<TopicId, TopicId> {
        let bases = self.iter_compactions().flat_map(|(log_id, state)| {
            state.iter_bases().map(move |base| (base.id, log_id.owner_id))
        });
        bases.collect()
    }

    /// The base that readers of the topic's log `log_id` see now.
    #[inline]
    pub fn get_base(&self, log_id: LogId) -> Base {
        self.compactions.get(&log_id).map(|state| state.current).unwrap_or_default()
    }

    pub fn get_base_log(&self, log_id: LogId) -> Option<&Log> {
        self.get_log(self.get_base(log_id).get_log_id(log_id.partition)?)
    }

    pub(super) fn apply_compaction_command(
        &mut self,
        (log_id, command): (LogId, CompactionCommand),
        (term, batches): (u64, Bytes),
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        let result = match command {
            _ if self.check_partition(log_id.owner_id, log_id.partition).is_err() => None,
            CompactionCommand::StartBase { previous_id, base_id, offsets } => {
                self.start_base(log_id, previous_id, base_id, offsets)
            }
            CompactionCommand::AppendToBase { base_id, offset, append_times_ms, completion } => {
                let batches = split_batches(batches).map(|batch| {
                    create_batch(term, batch.expect("the leader built the batch").bytes)
                });
                let base =
                    self.append_to_base(log_id, base_id, offset, batches.zip(append_times_ms));
                if let Some((base, completion)) = base.zip(completion) {
                    self.update_compaction(log_id, |state| state.complete_pass(base, completion));
                    on_change((log_id, None));
                }
                base.map(drop)
            }
            CompactionCommand::DeleteChunks { owner_id, mut end_offset, pins } => {
                if owner_id == log_id.owner_id {
                    end_offset = end_offset.min(self.get_base(log_id).horizon);
                }
                let (log_id, mut budget) = (LogId { owner_id, ..log_id }, Budget::new());
                self.get_log_for_update(log_id);
                self.delete_chunks(log_id, end_offset, &pins, &mut budget);
                return self.finish_deletion(budget);
            }
            CompactionCommand::DeleteBase { base_id, is_topic_dropped } => {
                return self.delete_base(log_id, base_id, is_topic_dropped);
            }
            CompactionCommand::AbortPass => {
                if let Some(base) = self.get_compaction(log_id).and_then(|state| state.pending) {
                    let aborted = Base { horizon: 0, ..base };
                    self.update_compaction(log_id, |state| state.pending = Some(aborted));
                }
                return ShardOutput::None;
            }
        };
        let result = result.map(|()| Appended::default()).ok_or(AppendError::Dropped);
        ShardOutput::Appended(smallvec![result])
    }

    fn update_compaction(&mut self, log_id: LogId, update: impl FnOnce(&mut CompactionState)) {
        let state = self.compactions.entry(log_id).or_default();
        update(state);
        self.changes.set(&Key::Compaction(log_id), state);
        self.collection_version += 1;
    }

    fn start_base(
        &mut self,
        log_id: LogId,
        previous_id: TopicId,
        base_id: TopicId,
        offsets: Range<i64>,
    ) -> Option<()> {
        assert!(is_base_id(base_id) && base_id > previous_id, "{base_id} follows {previous_id}");
        let state = self.compactions.get(&log_id);
        let is_valid = state.map_or((0, None), |s| (s.last_id, s.pending)) == (previous_id, None)
            && self.get_log(log_id).is_some_and(|log| offsets.end <= log.end_offset)
            && !self.is_dropped(log_id.owner_id)
            && !self.owners.contains_key(&base_id);
        is_valid.then(|| {
            let log = Log::new(offsets.start..offsets.start);
            self.owners.entry(base_id).or_default().insert_log(log_id.partition, log);
            self.log_count += 1;
            self.get_log_for_update(LogId { owner_id: base_id, ..log_id });
            let base = Base { id: base_id, horizon: offsets.end };
            self.update_compaction(log_id, |state| {
                (state.pending, state.last_id) = (Some(base), base_id)
            });
        })
    }

    fn append_to_base(
        &mut self,
        log_id: LogId,
        base_id: TopicId,
        offset: i64,
        batches: impl Iterator<Item = (StoredBatch, i64)>,
    ) -> Option<Base> {
        let base = self.compactions.get(&log_id)?.pending;
        let base = base.filter(|base| base.id == base_id && offset < base.horizon)?;
        let log = self.get_log_for_update(LogId { owner_id: base_id, ..log_id });
        let log = log.filter(|log| log.end_offset == offset)?;
        batches.for_each(|(batch, append_time_ms)| log.push_batch(batch, append_time_ms));
        assert!(log.end_offset <= base.horizon, "{base:?} ends at {}", log.end_offset);
        Some(base)
    }

    fn delete_base(
        &mut self,
        log_id: LogId,
        base_id: TopicId,
        is_topic_dropped: bool,
    ) -> ShardOutput {
        let is_deletable = self.compactions.get(&log_id).is_some_and(|state| {
            state.iter_bases().any(|base| base.id == base_id)
                && (is_topic_dropped || state.current.id != base_id)
        });
        if !is_deletable {
            return ShardOutput::None;
        }
        let mut budget = Budget::new();
        let is_deleted = self.drop_log(LogId { owner_id: base_id, ..log_id }, None, &mut budget);
        self.update_compaction(log_id, |state| {
            state.max_timestamps.retain(|id, _| !is_deleted || *id != base_id);
            if let Some(base) = state.pending.take_if(|base| base.id == base_id) {
                state.pending = (!is_deleted).then_some(Base { horizon: 0, ..base });
            } else if is_deleted && state.current.id == base_id {
                state.current = Base::default();
            } else if is_deleted {
                state.retired.retain(|base| base.id != base_id);
            }
        });
        if is_deleted {
            self.owners.remove(&base_id);
        }
        if self.compactions[&log_id].iter_bases().next().is_none() {
            self.compactions.remove(&log_id);
            self.changes.remove(&Key::Compaction(log_id));
        }
        self.finish_deletion(budget)
    }
}
