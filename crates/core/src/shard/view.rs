//! Maps the offsets that a reader sees to the logs that hold the records, through severed and
//! continuous ancestors in any order.

mod extents;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::merge_list::{Origin, OwnRun};
use super::{LogSource, ReadError, Shard};
use crate::fork::{Merge, Prefix};
use crate::{LogId, TopicId};

/// The logs whose appends a continuous fork receives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowedLogs {
    /// The nearest ancestor that follows nothing in this partition.
    base_id: TopicId,
    /// Its end, until it is written.
    base_offset: i64,
    /// The continuous ancestors below the fork and above the base, ascending.
    merged_ids: SmallVec<[TopicId; 2]>,
}

impl FollowedLogs {
    fn iter_owner_ids(&self) -> impl Iterator<Item = TopicId> + '_ {
        [self.base_id].into_iter().chain(self.merged_ids.iter().copied())
    }
}

/// Records that are contiguous both for a reader and in one log.
pub(super) struct Span {
    pub log_id: LogId,
    /// In that log.
    pub offsets: Range<i64>,
    /// Added to those offsets, it gives the reader's.
    pub shift: i64,
}

impl LogSource {
    /// Returns `None` unless the partition is one that a continuous fork inherits.
    pub fn get_followed_logs(&self) -> Option<FollowedLogs> {
        self.prefix.is_continuous.then(|| {
            let (base_offset, base_id) =
                self.prefix.tails.last().copied().unwrap_or((self.first_offset, self.root_id));
            let merged_ids = self.prefix.merges.iter().map(|merge| merge.owner_id);
            FollowedLogs {
                base_id,
                base_offset,
                merged_ids: merged_ids.filter(|&id| id > base_id).collect(),
            }
        })
    }

    /// The logs whose appends add records to this partition.
    pub fn list_growing_logs(&self) -> SmallVec<[LogId; 4]> {
        let followed = self.get_followed_logs();
        let owner_ids = followed.iter().flat_map(FollowedLogs::iter_owner_ids);
        let owner_ids = owner_ids.chain([self.log_id.owner_id]);
        owner_ids.map(|owner_id| LogId { owner_id, ..self.log_id }).collect()
    }
}

impl Shard {
    /// The end of the parent's offsets that a continuous fork receives. Returns `None` if a missing
    /// log or stop may have been deleted since `catalog_index`, at which the fork existed.
    pub(super) fn get_followed_end(
        &self,
        followed: &FollowedLogs,
        LogId { owner_id: fork_id, partition }: LogId,
        catalog_index: u64,
    ) -> Option<i64> {
        let follower_id = followed.merged_ids.first().copied().unwrap_or(fork_id);
        let mut end_offset = followed.base_offset;
        for owner_id in followed.iter_owner_ids() {
            let log_id = LogId { owner_id, partition };
            end_offset = match self.get_log(log_id) {
                None if catalog_index < self.counters.min_catalog_index => return None,
                _ if owner_id == followed.base_id
                    && follower_id <= self.stops.get_last_stop_id(owner_id) =>
                {
                    self.stops.find_end_offset(log_id, follower_id)?.max(followed.base_offset)
                }
                Some(log) if owner_id == followed.base_id => log.end_offset,
                _ => self.get_merged_end(log_id, end_offset),
            };
        }
        Some(end_offset)
    }

    /// The first offset of a continuous fork whose record is not below `find_log_end` of its log. It
    /// can exceed the end of a fork that has stopped.
    pub(super) fn find_earlier_end(
        &self,
        followed: &FollowedLogs,
        fork_log_id: LogId,
        find_log_end: impl Fn(LogId) -> Option<i64>,
    ) -> i64 {
        let base_end = find_log_end(LogId { owner_id: followed.base_id, ..fork_log_id });
        let mut end_offset = base_end.unwrap_or(followed.base_offset);
        for &owner_id in followed.merged_ids.iter().chain([&fork_log_id.owner_id]) {
            let log_id = LogId { owner_id, ..fork_log_id };
            if let Some((list, log)) = self.merge_lists.get(log_id).zip(self.get_log(log_id)) {
                let own_offset = find_log_end(log_id).unwrap_or(log.base_offset);
                let later_run = list.iter_own_runs(own_offset, log.end_offset).next();
                end_offset = (list.find_fork_offset(end_offset, log.end_offset))
                    .min(later_run.map_or(i64::MAX, |run| run.fork_offset));
            }
        }
        end_offset
    }

    /// The end offset of a continuous fork, given its parent's.
    pub(super) fn get_merged_end(&self, log_id: LogId, parent_end: i64) -> i64 {
        let merge = self.merge_lists.get(log_id).zip(self.get_log(log_id));
        merge.map_or(parent_end, |(list, log)| list.get_end_offset(log.end_offset, parent_end))
    }

    /// The prefix of a continuous fork that would be created now, of a source that is resolved.
    pub fn get_continuous_prefix(
        &self,
        source: &LogSource,
        catalog_index: u64,
    ) -> Result<Prefix, ReadError> {
        let offsets = self.get_offsets(source, catalog_index)?;
        let (mut prefix, LogId { owner_id, partition }) = (source.prefix.clone(), source.log_id);
        if prefix.is_continuous {
            prefix.merges.push(Merge { owner_id, record_count: 0 });
        } else if source.is_fork() {
            prefix.tails.push((prefix.end, owner_id));
        } else {
            prefix.base = self.get_base(source.log_id);
        }
        let base_id = prefix.tails.last().map_or(source.root_id, |(_, base_id)| *base_id);
        for merge in prefix.merges.iter_mut().filter(|merge| merge.owner_id > base_id) {
            let log = self.get_log(LogId { owner_id: merge.owner_id, partition });
            merge.record_count = log.map_or(0, |log| log.end_offset - log.base_offset);
        }
        prefix.is_continuous = true;
        prefix.restrict(offsets);
        Ok(prefix)
    }

    /// A fork's own records from the own offset `own_offset`, which is at or above its fork point.
    pub fn iter_own_runs(&self, log_id: LogId, own_offset: i64) -> impl Iterator<Item = OwnRun> {
        let (log, list) = (self.get_log(log_id), self.merge_lists.get(log_id));
        let merged_runs =
            list.zip(log).map(|(list, log)| list.iter_own_runs(own_offset, log.end_offset));
        let severed_run =
            log.filter(|log| list.is_none() && own_offset < log.end_offset).map(|log| OwnRun {
                own_offsets: own_offset..log.end_offset,
                fork_offset: own_offset,
                parent_offset: log.base_offset,
            });
        merged_runs.into_iter().flatten().chain(severed_run)
    }

    /// Where readers see a continuous fork's first contiguous own records at or after `offset`.
    pub fn find_own_records(&self, log_id: LogId, offset: i64) -> Option<Range<i64>> {
        self.merge_lists.get(log_id)?.find_own_records(offset, self.get_log(log_id)?.end_offset)
    }

    /// The span of `source` from `offset`, which is readable.
    pub(super) fn find_source_span(
        &self,
        source: &LogSource,
        offset: i64,
    ) -> Result<Span, ReadError> {
        let (prefix, log_id) = (&source.prefix, source.log_id);
        if prefix.is_continuous {
            let own_merge = Merge { owner_id: log_id.owner_id, record_count: 0 };
            let mut span = self.find_span(source, prefix, Some(&own_merge), offset..i64::MAX)?;
            if span.log_id.owner_id == source.root_id
                && let Some(stop_offset) = self.find_stop_offset(source)
            {
                span.offsets.end = span.offsets.end.min(stop_offset);
            }
            Ok(span)
        } else if offset < prefix.end {
            self.find_span(source, prefix, None, offset..prefix.end)
        } else if let base = self.get_base(log_id)
            && offset < base.horizon
            && !source.is_fork()
        {
            let log_id = LogId { owner_id: base.id, ..log_id };
            Ok(Span { log_id, offsets: offset..base.horizon, shift: 0 })
        } else {
            Ok(Span { log_id, offsets: offset..i64::MAX, shift: 0 })
        }
    }

    /// The first span in `offsets` of `prefix`, with `top_merge` applied above it.
    pub(super) fn find_span(
        &self,
        source: &LogSource,
        prefix: &Prefix,
        top_merge: Option<&Merge>,
        mut offsets: Range<i64>,
    ) -> Result<Span, ReadError> {
        let (reader_offset, partition) = (offsets.start, source.log_id.partition);
        let create_span = |owner_id, offsets: Range<i64>| Span {
            log_id: LogId { owner_id, partition },
            shift: reader_offset - offsets.start,
            offsets,
        };
        let mut tails = &prefix.tails[..];
        for merge in prefix.merges.iter().chain(top_merge).rev() {
            let lower_count = tails.partition_point(|(_, owner_id)| *owner_id < merge.owner_id);
            match tails.get(lower_count) {
                Some(&(first_offset, _)) if first_offset <= offsets.start => break,
                Some(&(first_offset, _)) => offsets.end = offsets.end.min(first_offset),
                None => {}
            }
            tails = &tails[..lower_count];
            let log_id = LogId { owner_id: merge.owner_id, partition };
            let Some((list, log)) = self.merge_lists.get(log_id).zip(self.get_log(log_id)) else {
                if merge.record_count > 0 {
                    return Err(ReadError::Unavailable);
                }
                continue;
            };
            let length = offsets.end - offsets.start;
            let limit =
                |range: Range<i64>| range.start..range.end.min(range.start.saturating_add(length));
            match list.find_origin(offsets.start, log.end_offset) {
                Origin::Own(range) => return Ok(create_span(merge.owner_id, limit(range))),
                Origin::Parent(range) => offsets = limit(range),
            }
        }
        let started_count =
            tails.partition_point(|(first_offset, _)| *first_offset <= offsets.start);
        let owner_id = started_count.checked_sub(1).map_or(source.root_id, |index| tails[index].1);
        let next_offset =
            tails.get(started_count).map_or(i64::MAX, |(first_offset, _)| *first_offset);
        offsets.end = offsets.end.min(next_offset);
        if started_count == 0 && offsets.start < prefix.base.horizon {
            let end = offsets.end.min(prefix.base.horizon);
            return Ok(create_span(prefix.base.id, offsets.start..end));
        }
        Ok(create_span(owner_id, offsets))
    }
}
