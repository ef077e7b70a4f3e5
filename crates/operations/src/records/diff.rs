//! Compares a fork with its parent.

use std::collections::BTreeMap;
use std::ops::Range;

use forklog_access::{LogAccess, NameResolver, Permission, Principal};
use forklog_api::{
    DiffRequest, DiffSide, FORK_HISTORY_MS, ForkDiff, MAX_PAGE_BYTES, MAX_PAGE_RECORD_COUNT,
    PageLimits, PartitionDiff, Record,
};
use forklog_cluster::protocol::{Filter, PointRequest, Scan, TopicKey};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::fork::{Prefix, TransactionCut};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{Target, list_inherited_partitions};
use futures::{StreamExt, TryStreamExt};

use super::large_records::load_large_records;
use super::routing::TargetReader;
use super::scan::{MAX_SCAN_BYTES, check_range};
use crate::forks::{query_prefixes, resolve_fork};

const MAX_PARTITION_LIMIT: u32 = 10_000;
const CONCURRENT_PARTITIONS: usize = 8;

fn create_side(readable: &Range<i64>, fork_offset: i64) -> DiffSide {
    // An open transaction can have started below the fork point.
    let (start_offset, end_offset) =
        (readable.start.max(fork_offset), readable.end.max(fork_offset));
    DiffSide { offset_count: end_offset - fork_offset, start_offset, end_offset, records: vec![] }
}

async fn read_first_records(
    reader: TargetReader<'_>,
    partition: u32,
    side: &mut DiffSide,
    limits: PageLimits,
    is_own_only: bool,
) -> Result<usize> {
    if side.start_offset >= side.end_offset || side.offset_count == 0 || limits.record_count == 0 {
        return Ok(0);
    }
    let mut scan = Scan {
        offset: Some(side.start_offset),
        end_offset: Some(side.end_offset),
        filter: Filter::ALL,
        limits,
        max_scan_bytes: MAX_SCAN_BYTES,
        is_own_only,
    };
    side.records = match reader.scan_partition(partition, scan.clone()).await {
        // Retention has advanced since the offsets were queried.
        Err(error) if error.is(ResponseError::OffsetOutOfRange) => {
            scan.offset = None;
            let page = reader.scan_partition(partition, scan).await?;
            side.start_offset = page.start_offset.min(side.end_offset);
            page.records
        }
        page => page?.records,
    };
    Ok(side.records.iter().map(Record::get_size).sum())
}

/// Adds the records to `changes`, and returns as many of them as fit in `max_bytes`, but at least one.
async fn read_changes(
    fork: TargetReader<'_>,
    parent: Option<TargetReader<'_>>,
    changes: Vec<PartitionDiff>,
    limits: PageLimits,
    max_bytes: u32,
) -> Result<Vec<PartitionDiff>> {
    let add_records = |mut change: PartitionDiff| async move {
        let mut size =
            read_first_records(fork, change.partition, &mut change.fork, limits, true).await?;
        if let (Some(parent), Some(side)) = (parent, &mut change.parent) {
            size += read_first_records(parent, change.partition, side, limits, false).await?;
        }
        Result::<_>::Ok((change, size))
    };
    let mut reads = futures::stream::iter(changes).map(add_records).buffered(CONCURRENT_PARTITIONS);
    let (mut page, mut byte_count) = (Vec::new(), 0);
    while let Some((change, size)) = reads.try_next().await? {
        byte_count += size;
        if byte_count > max_bytes as usize && !page.is_empty() {
            break;
        }
        page.push(change);
    }
    drop(reads);
    let mut records = Vec::new();
    for change in &mut page {
        records.extend(change.fork.records.iter_mut().map(|record| (fork, record)));
        if let (Some(parent), Some(side)) = (parent, &mut change.parent) {
            records.extend(side.records.iter_mut().map(|record| (parent, record)));
        }
    }
    load_large_records(records, limits.max_value_bytes).await?;
    Ok(page)
}

/// Returns `None` if the parent was dropped, or `principal` may not read it.
pub(crate) async fn resolve_parent(
    names: &NameResolver,
    principal: &Principal,
    id: u64,
) -> Result<Option<Target>> {
    match names.resolve(principal, TopicKey::Id(id), Permission::Use).await {
        Err(error) if error.is_retriable() && !error.is_not_found() => Err(error),
        result => Ok(result.ok()),
    }
}

/// One partition of a fork and its parent.
pub(crate) struct Divergence {
    pub partition: u32,
    pub fork_offset: i64,
    own_offset_count: i64,
    /// The offsets of each side up to its last stable one. A partition that is not inherited has no parent.
    pub fork: Range<i64>,
    pub parent: Option<Range<i64>>,
    /// The parent is compacted below this offset.
    pub parent_horizon: i64,
    /// The end offsets. The parent's is at least that of the records that the fork has of it.
    pub fork_end: i64,
    pub parent_end: Option<i64>,
    /// The transactions to skip in each side. One that both have can end between the two queries.
    pub fork_cuts: Vec<TransactionCut>,
    pub parent_cuts: Vec<TransactionCut>,
    /// No higher than the first record of a transaction that the fork point cuts, and that the
    /// parent can have committed since.
    pub cut_offset: Option<i64>,
    /// Whether such a transaction can lie below the fork's start without being recorded.
    pub may_lack_cuts: bool,
}

pub(crate) async fn find_divergence(
    access: &LogAccess,
    principal: &Principal,
    fork: &Target,
    parent: Option<&Target>,
) -> Result<Vec<Divergence>> {
    let Target::Fork { descriptor, .. } = fork else { unreachable!("the target is a fork") };
    let partitions = 0..fork.get_placement().partition_count;
    let query_fork = |point| query_prefixes(access, principal, fork, partitions.clone(), point);
    let query_parent = async {
        let Some(parent) = parent else { return Ok(BTreeMap::new()) };
        let mut inherited = list_inherited_partitions(descriptor);
        if inherited.len() == partitions.len() {
            inherited.extend(partitions.end..parent.get_placement().partition_count);
        }
        let contents =
            query_prefixes(access, principal, parent, inherited, PointRequest::ResolvedEnd);
        Ok(BTreeMap::from_iter(contents.await?))
    };
    // A continuous fork that is read later has each record that the parent had, unless it is stopped.
    let (prefixes, parent_contents) =
        futures::try_join!(query_fork(PointRequest::ResolvedForkPoint), query_parent)?;
    let fork_contents = query_fork(PointRequest::ResolvedEnd).await?;
    let is_parent_fork = parent.is_some_and(Target::is_fork);
    let has_history_limit = descriptor.configs.iter().any(|(name, _)| name == FORK_HISTORY_MS);
    let compare = |((partition, prefix), (_, contents)): ((u32, Prefix), (u32, Prefix))| {
        let own_offset_count = contents.count_own_records(descriptor.id, &prefix);
        let inherited_end = descriptor
            .get_parent_offset(partition, contents.end - own_offset_count)
            + contents.promoted_offset_count;
        let parent = parent_contents.get(&partition);
        let parent_cuts = parent.map_or(&[][..], |parent| &parent.cuts);
        let has_parent_grown = parent.is_some_and(|parent| parent.end < inherited_end);
        let later_cuts = if has_parent_grown { &contents.cuts[..] } else { &[] };
        // A prefix loses its cuts if it resolves to no offset.
        let stored = descriptor.prefixes.get(partition);
        let omits_history = has_history_limit && !stored.is_continuous;
        let excluded = descriptor.excluded_transactions.as_ref().filter(|_| omits_history);
        let mut ended_cuts = excluded.map_or(Vec::new(), |list| list.list_partition(partition));
        ended_cuts.extend(prefix.cuts.iter().chain(&stored.cuts));
        ended_cuts.retain(|cut| !parent_cuts.contains(cut));
        let lowest_offset = match parent {
            // A cut has its log's own offset, which can be far below that in a parent with merges.
            // A fork's start and horizon never move, so they have passed no record of the cut.
            Some(parent) if is_parent_fork => parent.start.max(parent.base.horizon),
            _ if omits_history => 0,
            _ => contents.start,
        };
        Divergence {
            partition,
            cut_offset: ended_cuts.iter().map(|cut| cut.first_offset.max(lowest_offset)).min(),
            may_lack_cuts: omits_history
                && excluded.is_none()
                && parent.is_some_and(|p| p.activity.is_some() && p.start < prefix.start),
            fork_cuts: [&contents.cuts, parent_cuts, &ended_cuts].concat(),
            parent_cuts: [parent_cuts, later_cuts].concat(),
            fork_offset: prefix.end,
            own_offset_count,
            fork: contents.start..contents.get_stable_end(),
            parent: parent.map(|parent| parent.start..parent.get_stable_end()),
            parent_horizon: parent.map_or(0, |parent| parent.base.horizon),
            fork_end: contents.end,
            parent_end: parent.map(|parent| parent.end.max(inherited_end)),
        }
    };
    // The fork has nothing of a partition that its parent has gained.
    let added = (parent_contents.range(partitions.end..))
        .map(|(index, _)| (*index, Prefix::create_empty(descriptor.first_offset)));
    let rows = prefixes.into_iter().zip(fork_contents).chain(added.clone().zip(added));
    Ok(rows.map(compare).collect())
}

pub(crate) async fn diff_fork(
    access: &LogAccess,
    principal: &Principal,
    request: DiffRequest,
) -> Result<ForkDiff> {
    check_range("partition_limit", request.partition_limit, 1..=MAX_PARTITION_LIMIT)?;
    check_range("record_limit", request.record_limit, 0..=MAX_PAGE_RECORD_COUNT)?;
    check_range("max_bytes", request.max_bytes, 1..=MAX_PAGE_BYTES)?;
    let fork = &resolve_fork(&access.names, principal, &request.name, Permission::Use).await?;
    let Target::Fork { descriptor, .. } = fork else { unreachable!("the target is a fork") };
    let parent = resolve_parent(&access.names, principal, descriptor.parent_id).await?;

    let compare = |Divergence {
                       partition, fork_offset, own_offset_count, fork, parent, ..
                   }| {
        let fork = DiffSide { offset_count: own_offset_count, ..create_side(&fork, fork_offset) };
        let parent_offset = descriptor.get_parent_offset(partition, fork_offset);
        let parent = parent.map(|range| create_side(&range, parent_offset));
        (fork.offset_count > 0 || parent.as_ref().is_some_and(|side| side.offset_count > 0))
            .then_some(PartitionDiff { partition, fork_offset, fork, parent })
    };
    let divergence = find_divergence(access, principal, fork, parent.as_ref()).await?;
    let mut changes = Vec::from_iter(divergence.into_iter().filter_map(compare));
    let parent_name = access.names.get_visible_parent_name(
        principal,
        (descriptor.id, &descriptor.owner),
        (descriptor.parent_id, &descriptor.parent_name),
    );
    let mut diff = ForkDiff {
        name: request.name,
        parent_name: parent_name.await?,
        is_parent_readable: parent.is_some(),
        has_edits: descriptor.has_own_edits(),
        fork_offset_count: changes.iter().map(|change| change.fork.offset_count).sum(),
        parent_offset_count: changes.iter().flat_map(|c| &c.parent).map(|p| p.offset_count).sum(),
        changed_partition_count: changes.len() as u32,
        ..ForkDiff::default()
    };
    changes.retain(|change| {
        change.partition >= request.first_partition
            && (change.fork.offset_count > 0 || !request.is_own_only)
    });
    let partitions: Vec<_> = changes.iter().map(|change| change.partition).collect();
    changes.truncate(request.partition_limit as usize);

    let limits = PageLimits {
        record_count: request.record_limit,
        byte_count: request.max_bytes.div_ceil(2),
        max_value_bytes: request.max_value_bytes,
    };
    let fork =
        TargetReader { access, principal, target: fork, class: TrafficClass::Fork, cuts: &[] };
    let parent = parent.as_ref().map(|target| TargetReader { target, ..fork });
    diff.partitions = read_changes(fork, parent, changes, limits, request.max_bytes).await?;
    diff.next_partition = partitions.get(diff.partitions.len()).copied();
    Ok(diff)
}
