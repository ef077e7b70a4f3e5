//! Answers which records of a partition lie before a point. It writes nothing to a shard, and reads
//! blocks only for a time that cannot be left to the first use.

use std::ops::Range;
use std::sync::Arc;

use forklog_admission::CallMeter;
use forklog_api::MIN_COMPACTION_LAG_MS;
use forklog_cluster::protocol::{PartitionAddress, PartitionQuery, PointRequest, QueryPoints};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::fork::{Prefix, TransactionCut};
use forklog_core::shard::{Log, LogSource, Shard};
use forklog_core::{Feature, LogId, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{PartitionReader, ShardAccess, Target};
use futures::future::try_join_all;

use crate::machine::ShardMachine;
use crate::service::ShardService;
use crate::time_search::TimeSearch;
use crate::transaction_cuts::find_cuts;

/// A trim can precede a fork's commit by less than this, and follow its `created_at_ms`.
const CREATION_SLACK_MS: i64 = 1000;

/// No record that the topic of `source` has deleted was appended later. Returns `None` if that is
/// unknown.
fn find_max_trimmed_time(shard: &Shard, source: &LogSource) -> Option<i64> {
    let log_id = LogId { owner_id: source.root_id, ..source.log_id };
    match shard.get_log(log_id).filter(|log| log.get_start_offset() > source.first_offset) {
        Some(log) => {
            let logs = [log].into_iter().chain(shard.get_base_log(log_id));
            logs.filter_map(Log::get_max_trimmed_time_ms).max()
        }
        None => Some(0),
    }
}

/// Whether the topic of `source` is a copy whose start precedes that of its link's source, as it does
/// until its first retention pass.
fn has_leading_gap(shard: &Shard, source: &LogSource) -> bool {
    let log = shard.get_log(LogId { owner_id: source.root_id, ..source.log_id });
    log.is_some_and(|log| log.get_start_offset() < log.get_first_linked_offset())
}

/// Whether the topic of `source` can have deleted a record from `time_ms` or later, below the
/// `offsets` that `source` has. For a fork, that includes the trims after its creation.
fn may_have_trimmed_time(
    shard: &Shard,
    source: &LogSource,
    offsets: Range<i64>,
    time_ms: i64,
) -> bool {
    let log_id = LogId { owner_id: source.root_id, ..source.log_id };
    has_leading_gap(shard, source)
        || shard.get_log(log_id).is_some_and(|log| {
            offsets.start.min(log.get_start_offset()) > source.first_offset
                && match find_max_trimmed_time(shard, source) {
                    Some(trimmed_time_ms) => trimmed_time_ms >= time_ms,
                    // An idle partition would otherwise refuse all times for good.
                    None => !offsets.is_empty(),
                }
        })
}

/// Whether `source` is a fork that lacks no deleted record from `time_ms` or later. Its start never
/// moves, so the trims after its creation do not count.
async fn lacks_only_earlier_records(
    service: &ShardService,
    source: &LogSource,
    time_ms: i64,
) -> Result<bool> {
    if !source.is_fork() {
        return Ok(false);
    }
    let target = service.directory.revalidate(source.log_id.owner_id).await?;
    Ok(matches!(target, Target::Fork { descriptor, .. }
        if descriptor.created_at_ms + CREATION_SLACK_MS < time_ms
            || descriptor.max_trimmed_time_ms.is_some_and(|trimmed_ms| trimmed_ms < time_ms)))
}

/// Whether the records that the base of `contents` replaces can have one from `time_ms` or later.
fn may_have_compacted_time(
    shard: &Shard,
    source: &LogSource,
    contents: &Prefix,
    time_ms: i64,
) -> Result<bool> {
    let (base, log_id) = (contents.base, LogId { owner_id: source.root_id, ..source.log_id });
    let Some(state) = shard.get_compaction(log_id).filter(|_| base.id != 0) else {
        return Ok(false);
    };
    Ok(match state.max_timestamps.get(&base.id) {
        Some(&timestamp) => timestamp >= time_ms,
        // A pass of release 0.4 can have purged the last record.
        None if state.purged_offset >= base.horizon => {
            let (later, _) =
                shard.find_append_candidate(source, contents, contents.start, time_ms)?;
            later.start < base.horizon
        }
        None => false,
    })
}

/// The part of a partition that a request selects.
#[derive(Clone, Copy)]
struct Cut {
    point: PointRequest,
    history_ms: Option<i64>,
    now_ms: i64,
}

impl Cut {
    /// Without a `point_time_ms`, the point is at the present.
    fn get_start_time(self, point_time_ms: Option<i64>) -> Option<i64> {
        Some(point_time_ms.unwrap_or(self.now_ms).saturating_sub(self.history_ms?).max(0))
    }

    /// Cuts `contents` by resident summaries, and leaves its timestamps to the first use. Returns
    /// `None` if that could give another result than [`Self::resolve_prefix`], so no first use
    /// has to search postdated records, and only a creation can be refused for them.
    fn bound_prefix(
        self,
        shard: &Shard,
        source: &LogSource,
        contents: &Prefix,
    ) -> Result<Option<Prefix>> {
        let end_time_ms = match self.point {
            // A descriptor lists the transactions that are open at its fork point.
            PointRequest::Timestamp(_) if shard.has_transactions(source) => return Ok(None),
            PointRequest::Timestamp(_) if has_leading_gap(shard, source) => return Ok(None),
            PointRequest::Timestamp(time_ms) => Some(time_ms),
            PointRequest::End => None,
            PointRequest::BeforeTimestamp(time_ms) => {
                let (mut prefix, start) = (contents.clone(), contents.start);
                let candidate = shard.find_timestamp_candidate(source, contents, start, time_ms)?;
                prefix.restrict(start..candidate.map_or(prefix.end, |(offsets, _)| offsets.start));
                return Ok(Some(prefix));
            }
            _ => return Ok(None),
        };
        let mut prefix = contents.clone();
        if let Some(time_ms) = end_time_ms {
            let is_trimmed =
                may_have_trimmed_time(shard, source, contents.start..contents.end, time_ms);
            if contents.base.id != 0 || is_trimmed {
                let candidate =
                    shard.find_timestamp_candidate(source, contents, contents.start, time_ms)?;
                let offset = candidate.map_or(contents.end, |(offsets, _)| offsets.start);
                if offset < contents.base.horizon
                    || (is_trimmed && offset <= contents.start)
                    || may_have_compacted_time(shard, source, contents, time_ms)?
                {
                    return Ok(None);
                }
            }
            prefix.end_at_timestamp(time_ms);
        }
        if let Some(time_ms) = self.get_start_time(end_time_ms) {
            prefix.start_at_timestamp(time_ms);
        }
        if shard.may_resolve_to_postdated_record(source, &prefix)? {
            return Ok(None);
        }
        shard.tighten_bounds(source, &mut prefix)?;
        Ok(Some(prefix))
    }

    /// Cuts `contents` at offsets, which can take reads of records.
    async fn resolve_prefix(
        self,
        service: &ShardService,
        reader: &PartitionReader<'_>,
        contents: Prefix,
    ) -> Result<Prefix> {
        let mut prefix = reader.resolve_prefix(contents).await?;
        let (partition, start, end) =
            (reader.address.source.log_id.partition, prefix.start, prefix.end);
        let mut search = TimeSearch::new(reader, &prefix);
        let (end_offset, point_time_ms) = match self.point {
            PointRequest::Timestamp(time_ms) | PointRequest::ResolvedTimestamp(time_ms) => {
                let offset = search.find_offset(time_ms).await?;
                let query_is_trimmed = |offsets: Range<i64>| {
                    let check = move |access: ShardAccess, log: &PartitionAddress| {
                        Ok(may_have_trimmed_time(access.shard, &log.source, offsets, time_ms))
                    };
                    reader.logs.query_shard(&reader.address, check)
                };
                // Markers and holes can precede the first record.
                if query_is_trimmed(start..end).await?
                    && let first_offset = match offset == start {
                        true => start,
                        false => search.find_first_record().await?,
                    }
                    && offset <= first_offset
                    && query_is_trimmed(first_offset..end).await?
                    && !lacks_only_earlier_records(service, &reader.address.source, time_ms).await?
                {
                    return Err(RequestError::invalid_config(format!(
                        "the fork point of partition {partition} can be below {start}, up to which the parent has deleted its records; choose a later time"
                    )));
                }
                let (horizon, contents) = (prefix.base.horizon, prefix.clone());
                let check = move |access: ShardAccess, log: &PartitionAddress| {
                    may_have_compacted_time(access.shard, &log.source, &contents, time_ms)
                };
                if (1..=offset).contains(&horizon)
                    && reader.logs.query_shard(&reader.address, check).await?
                {
                    return Err(RequestError::invalid_config(format!(
                        "the fork point of partition {partition} can be below {horizon}, up to which the parent is compacted, so the fork would lack keys; choose a later time, or raise {MIN_COMPACTION_LAG_MS} for later forks"
                    )));
                }
                (offset, Some(time_ms))
            }
            PointRequest::Offset(offset) if !(start..=end).contains(&offset) => {
                return Err(RequestError::invalid_config(format!(
                    "the fork point {offset} of partition {partition} is outside the parent's range, {start} to {end}"
                )));
            }
            PointRequest::Offset(offset) if self.history_ms.is_none() => (offset, None),
            PointRequest::Offset(offset) => (offset, search.find_time(offset).await?),
            PointRequest::BranchPoint { offset: Some(offset), .. }
                if !(start..=end).contains(&offset) =>
            {
                return Err(RequestError::invalid_config(format!(
                    "the branch point is at offset {offset} of partition {partition}, which now has only the offsets {start} to {end}; choose a later time"
                )));
            }
            PointRequest::BranchPoint { offset, time_ms } => {
                (offset.unwrap_or(start), Some(time_ms))
            }
            _ if self.history_ms.is_none() => return Ok(prefix),
            _ => (end, None),
        };
        let horizon = prefix.base.horizon;
        if start < end_offset && end_offset < horizon {
            return Err(RequestError::invalid_config(format!(
                "the fork point {end_offset} of partition {partition} is below {horizon}, up to which the parent is compacted, so the fork would lack keys; choose a later point, or raise {MIN_COMPACTION_LAG_MS} for later forks"
            )));
        }
        let start_offset = match self.get_start_time(point_time_ms) {
            Some(time_ms) => search.find_offset(time_ms).await?.min(end_offset),
            None => start,
        };
        // A branch point has its own cuts.
        if !matches!(self.point, PointRequest::BranchPoint { .. }) {
            let cuts = find_cuts(reader, &prefix, start_offset..end_offset).await?;
            prefix.add_cuts(cuts);
        }
        if !matches!(
            self.point,
            PointRequest::End | PointRequest::ResolvedEnd | PointRequest::Continuous
        ) {
            prefix.activity = None;
        }
        prefix.restrict(start_offset..end_offset);
        Ok(prefix)
    }

    /// Like [`Shard::list_open_transactions`], for the end of `prefix`, which is a part of `contents`.
    /// Returns `None` if a pass can have compacted a part of one.
    async fn list_past_transactions(
        self,
        reader: &PartitionReader<'_>,
        contents: Prefix,
        prefix: &Prefix,
    ) -> Result<Option<Vec<(TransactionCut, i64)>>> {
        // Its cuts have all of them.
        if matches!(self.point, PointRequest::BranchPoint { .. }) && prefix.start < prefix.end {
            return Ok(Some(Vec::new()));
        }
        let contents = reader.resolve_prefix(contents).await?;
        match find_cuts(reader, &contents, contents.start..prefix.end).await {
            Err(error) if error.is(ResponseError::InvalidConfig) => Ok(None),
            cuts => Ok(Some(cuts?.into_iter().map(|cut| (cut, contents.start)).collect())),
        }
    }
}

/// See [`Shard::get_source_compacted_offsets`] for `compacted`.
fn check_linked_point(partition: u32, prefix: &Prefix, compacted: Range<i64>) -> Result<()> {
    if (prefix.start.max(compacted.start) + 1..compacted.end).contains(&prefix.end) {
        return Err(RequestError::invalid_config(format!(
            "the fork point {} of partition {partition} is below {}, up to which the link's source may have been compacted, so the fork would lack keys; choose a later point, or wait until the link has copied that far",
            prefix.end, compacted.end
        )));
    }
    Ok(())
}

pub(crate) async fn answer_point_query(
    service: &ShardService,
    query: QueryPoints,
) -> Result<Vec<(u32, Prefix)>> {
    let QueryPoints { catalog_index, principal_key, history_ms, shards, is_for_new_fork } = query;
    let now_ms = service.cluster.read_current_time_ms(history_ms.is_some()).await?;
    let answer_shard = |(shard_id, mut partitions): (ShardId, Vec<PartitionQuery>)| async move {
        let create_reader = |source| {
            service.open_partition(PartitionAddress {
                class: TrafficClass::Fork,
                principal_key,
                shard_id,
                source: Arc::new(source),
                catalog_index,
            })
        };
        for (source, point) in &mut partitions {
            if matches!(point, PointRequest::Continuous) {
                let reader = create_reader(source.clone()).resolve_source().await?;
                *source = Arc::unwrap_or_clone(reader.address.source);
            }
        }
        let meter = CallMeter::new(&service.admission, TrafficClass::Fork, principal_key);
        let counts_promotions = service.cluster.supports(Feature::PromotedOffsetCounts);
        let reports_purges = !is_for_new_fork && service.cluster.supports(Feature::LinkReadDetails);
        let lists_excluded =
            is_for_new_fork && service.cluster.supports(Feature::ExcludedTransactions);
        let reports_trims =
            is_for_new_fork && service.cluster.supports(Feature::InheritedTrimTimes);
        let read_shard = move |machine: &mut ShardMachine, _term, is_confirmed: bool| {
            let _timer = meter.start_timer();
            let read_partition = |(source, point): &PartitionQuery| {
                let mut contents = match point {
                    PointRequest::Continuous => {
                        machine.shard.get_continuous_prefix(source, catalog_index)?
                    }
                    _ => machine.shard.get_contents(source, catalog_index)?,
                };
                if counts_promotions
                    && source.prefix.is_continuous
                    && matches!(point, PointRequest::ResolvedEnd)
                {
                    let promotions = machine.shard.get_promotions(source.log_id).iter();
                    contents.promoted_offset_count =
                        promotions.map(|p| p.parent_offsets.end - p.parent_offsets.start).sum();
                }
                if reports_purges && matches!(point, PointRequest::ResolvedEnd) {
                    let compaction = machine.shard.get_compaction(source.log_id);
                    contents.purged_offset = compaction.map_or(0, |state| state.purged_offset);
                }
                let (offsets, is_resolved) = (contents.start..contents.end, contents.is_resolved());
                let cut = Cut { point: *point, history_ms, now_ms };
                let bounded = cut.bound_prefix(&machine.shard, source, &contents)?;
                let compacted = match is_for_new_fork && !matches!(point, PointRequest::Continuous)
                {
                    true => machine.shard.get_source_compacted_offsets(source),
                    false => 0..0,
                };
                let bounded =
                    bounded.filter(|prefix| prefix.end_timestamp.is_none() || compacted.is_empty());
                let pending_cut = bounded.is_none().then(|| (cut, source.clone()));
                let contents = bounded.unwrap_or(contents);
                let is_below_end = match point {
                    PointRequest::Offset(offset)
                    | PointRequest::BranchPoint { offset: Some(offset), .. } => {
                        is_resolved && offsets.contains(offset)
                    }
                    PointRequest::Timestamp(_) => contents.end < offsets.end,
                    _ => false,
                };
                let open = (lists_excluded && (history_ms.is_some() || contents.is_continuous))
                    .then(|| machine.shard.list_open_transactions(source));
                let trimmed_ms = (reports_trims && !source.is_fork())
                    .then(|| find_max_trimmed_time(&machine.shard, source));
                let partition = source.log_id.partition;
                let answer = (partition, contents, pending_cut, compacted, open, trimmed_ms);
                Ok((is_confirmed || is_below_end).then_some(answer))
            };
            partitions.iter().map(read_partition).collect::<Result<Option<Vec<_>>>>().transpose()
        };
        let read = service.router.host_for(shard_id).read_leased_or_confirmed(
            TrafficClass::Fork.get_priority(),
            shard_id,
            read_shard,
        );
        let mut prefixes = Vec::new();
        for (partition, mut prefix, pending_cut, compacted, mut open, trimmed_ms) in read.await?? {
            if let Some((cut, source)) = pending_cut {
                let (reader, contents) =
                    (create_reader(source.clone()), open.as_ref().map(|_| prefix.clone()));
                prefix = match cut.point {
                    PointRequest::ResolvedForkPoint => {
                        Box::pin(create_reader(source).resolve_source())
                            .await?
                            .address
                            .source
                            .prefix
                            .clone()
                    }
                    _ => Box::pin(cut.resolve_prefix(service, &reader, prefix)).await?,
                };
                if let Some(contents) = contents.filter(|contents| prefix.end < contents.end) {
                    open = Box::pin(cut.list_past_transactions(&reader, contents, &prefix)).await?;
                }
            }
            prefix.excluded_transactions = open.map(|open| {
                let is_excluded = |(cut, offset): &(TransactionCut, i64)| match prefix.is_continuous
                {
                    true => *offset < prefix.start,
                    false => !prefix.cuts.contains(cut),
                };
                open.into_iter().filter(is_excluded).map(|(cut, _)| cut).collect()
            });
            prefix.max_trimmed_time_ms = trimmed_ms.flatten();
            check_linked_point(partition, &prefix, compacted)?;
            prefixes.push((partition, prefix));
        }
        Result::<_>::Ok(prefixes)
    };
    Ok(try_join_all(shards.into_iter().map(answer_shard)).await?.into_iter().flatten().collect())
}
