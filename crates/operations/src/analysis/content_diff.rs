//! Finds the records in which a fork and its parent differ.

use std::ops::Range;
use std::sync::Mutex;

use forklog_access::{LogAccess, Permission, Principal};
use forklog_api::{
    ContentDiff, ContentDiffRequest, MAX_DIFFERENCE_COUNT, MAX_PAGE_BYTES, PageLimits, Record,
    RecordDifference,
};
use forklog_cluster::protocol::{Filter, Reducer, Scan};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_logs::Target;
use futures::{StreamExt, TryStreamExt, stream};

use super::run_within_limits;
use super::unmatched::{Difference, Position, Summary, UnmatchedRecords, subtract_digests};
use crate::forks::resolve_fork;
use crate::records::{
    Divergence, MAX_SCAN_BYTES, PartitionCut, TargetReader, check_range, find_divergence,
    load_large_records, resolve_parent,
};

const CONCURRENT_PARTITIONS: usize = 16;
const CONCURRENT_READS: usize = 8;

/// Those of the fork, and of the parent.
type Cuts = [Vec<PartitionCut>; 2];

/// The offsets to compare in one partition.
#[derive(Clone)]
struct ComparedRanges {
    partition: u32,
    fork: Range<i64>,
    parent: Range<i64>,
    /// It precedes both, and the sides differ there only in the transactions that the fork point cuts.
    shared: Range<i64>,
}

#[derive(Clone, Copy)]
struct Sides<'a> {
    fork: TargetReader<'a>,
    parent: TargetReader<'a>,
}

async fn add_page(
    unmatched: &Mutex<UnmatchedRecords>,
    (reader, is_fork): (TargetReader<'_>, bool),
    partition: u32,
    offsets: &mut Range<i64>,
) -> Result<()> {
    if offsets.start >= offsets.end {
        return Ok(());
    }
    let page =
        reader.reduce_page(partition, offsets.clone(), &Filter::ALL, &Reducer::Digests).await?;
    offsets.start = page.next_offset;
    unmatched.lock().expect("no holder panics").add_digests(is_fork, partition, &page.output)
}

async fn read_record(
    reader: TargetReader<'_>,
    position: Option<Position>,
    limits: PageLimits,
) -> Result<Option<Record>> {
    let Some((partition, offset)) = position else { return Ok(None) };
    let scan = Scan {
        offset: Some(offset),
        end_offset: Some(offset + 1),
        filter: Filter::ALL,
        limits,
        max_scan_bytes: MAX_SCAN_BYTES,
        is_own_only: false,
    };
    let record = reader.scan_partition(partition, scan).await?.records.pop();
    record.map(Some).ok_or_else(|| RequestError::timed_out("a compared record was deleted; retry"))
}

impl Sides<'_> {
    fn with_cuts<'a>(self, [fork_cuts, parent_cuts]: &'a Cuts) -> Sides<'a>
    where
        Self: 'a,
    {
        let fork = TargetReader { cuts: fork_cuts, ..self.fork };
        Sides { fork, parent: TargetReader { cuts: parent_cuts, ..self.parent } }
    }

    /// Fails unless the parent has all records from each partition's first compared offset.
    async fn list_ranges(self) -> Result<(Vec<ComparedRanges>, Cuts)> {
        let TargetReader { access, principal, target, .. } = self.fork;
        let Target::Fork { descriptor, .. } = target else { unreachable!("the target is a fork") };
        let (mut ranges, mut cuts) = (Vec::new(), Cuts::default());
        for divergence in
            find_divergence(access, principal, target, Some(self.parent.target)).await?
        {
            let Divergence {
                partition,
                fork_offset,
                fork_end,
                parent,
                parent_end,
                parent_horizon,
                ..
            } = divergence;
            if divergence.may_lack_cuts {
                return Err(RequestError::refused(format!(
                    "the fork has a history limit, and no record of the transactions that were open at its point in partition {partition}, so the contents cannot be compared; create the fork again"
                )));
            }
            let edits = descriptor.find_own_edits(partition);
            let offset = edits.map_or(fork_offset, |edits| edits.first_offset);
            let parent = parent.unwrap_or(offset..offset);
            let shared = divergence.cut_offset.unwrap_or(offset).min(offset)..offset;
            for (problem, end) in
                [("no longer has", parent.start), ("has compacted", parent_horizon)]
            {
                if end > shared.start {
                    return Err(RequestError::refused(format!(
                        "the parent {problem} its offsets {} to {} of partition {partition}, so the contents cannot be compared",
                        shared.start,
                        end - 1
                    )));
                }
            }
            let (fork, parent) = (offset..fork_end, offset..parent_end.unwrap_or(offset));
            ranges.push(ComparedRanges { partition, fork, parent, shared });
            for (cuts, added) in cuts.iter_mut().zip([divergence.fork_cuts, divergence.parent_cuts])
            {
                cuts.extend(added.into_iter().map(|cut| (partition, cut)));
            }
        }
        Ok((ranges, cuts))
    }

    /// Adds the parent's records in `offsets` that the fork has aborted. The others are not counted.
    async fn add_cut_records(
        self,
        unmatched: &Mutex<UnmatchedRecords>,
        partition: u32,
        mut offsets: Range<i64>,
    ) -> Result<()> {
        let (filter, reducer) = (&Filter::ALL, &Reducer::Digests);
        // The fork itself can start above `offsets.start`.
        let cut_parent = TargetReader { cuts: self.fork.cuts, ..self.parent };
        while !offsets.is_empty() {
            let page = self.parent.reduce_page(partition, offsets.clone(), filter, reducer).await?;
            let mut digests = page.output.to_vec();
            while offsets.start < page.next_offset {
                let page_offsets = offsets.start..page.next_offset;
                let kept = cut_parent.reduce_page(partition, page_offsets, filter, reducer).await?;
                digests = subtract_digests(&digests, &kept.output);
                offsets.start = kept.next_offset;
            }
            unmatched.lock().expect("no holder panics").add_digests(false, partition, &digests)?;
        }
        Ok(())
    }

    /// Both sides advance together, so few records are unmatched while they agree.
    async fn compare_partition(
        self,
        unmatched: &Mutex<UnmatchedRecords>,
        ComparedRanges { partition, mut fork, mut parent, shared }: ComparedRanges,
    ) -> Result<()> {
        self.add_cut_records(unmatched, partition, shared).await?;
        while !(fork.is_empty() && parent.is_empty()) {
            futures::try_join!(
                add_page(unmatched, (self.fork, true), partition, &mut fork),
                add_page(unmatched, (self.parent, false), partition, &mut parent)
            )?;
        }
        Ok(())
    }

    async fn compare_records(
        self,
        listed_count: usize,
        memory_bytes: usize,
    ) -> Result<(Summary, Cuts)> {
        let (ranges, cuts) = self.list_ranges().await?;
        let (mut summary, mut next_key_hash) = (Summary::default(), Some(0));
        while let Some(first_key_hash) = next_key_hash {
            let unmatched = Mutex::new(UnmatchedRecords::new(first_key_hash, memory_bytes));
            let comparisons = stream::iter(ranges.clone())
                .map(|ranges| self.with_cuts(&cuts).compare_partition(&unmatched, ranges));
            comparisons.buffer_unordered(CONCURRENT_PARTITIONS).try_collect::<()>().await?;
            let unmatched = unmatched.into_inner().expect("no holder panics");
            next_key_hash = unmatched.finish_pass(&mut summary, listed_count);
        }
        // A pass can have removed records of the parent before they were read.
        self.list_ranges().await?;
        Ok((summary, cuts))
    }

    /// Returns as many of `differences` as fit in the request's `max_bytes`, but at least one.
    async fn read_differences(
        self,
        differences: impl IntoIterator<Item = Difference>,
        &ContentDiffRequest { max_bytes, max_value_bytes, .. }: &ContentDiffRequest,
    ) -> Result<Vec<RecordDifference>> {
        let byte_count = max_bytes.div_ceil(2 * CONCURRENT_READS as u32);
        let limits = PageLimits { record_count: 1, byte_count, max_value_bytes };
        let read_difference = |difference| async move {
            let (fork, parent) = match difference {
                Difference::Changed { fork, parent } => (Some(fork), Some(parent)),
                Difference::Added(fork) => (Some(fork), None),
                Difference::Removed(parent) => (None, Some(parent)),
            };
            let (fork, parent) = futures::try_join!(
                read_record(self.fork, fork, limits),
                read_record(self.parent, parent, limits)
            )?;
            Result::<_>::Ok(RecordDifference { fork, parent })
        };
        let mut reads = stream::iter(differences).map(read_difference).buffered(CONCURRENT_READS);
        let (mut listed, mut byte_count) = (Vec::new(), 0);
        while let Some(pair) = reads.try_next().await? {
            byte_count += pair.fork.iter().chain(&pair.parent).map(Record::get_size).sum::<usize>();
            if byte_count > max_bytes as usize && !listed.is_empty() {
                break;
            }
            listed.push(pair);
        }
        drop(reads);
        let mut records = Vec::new();
        for RecordDifference { fork, parent } in &mut listed {
            records.extend(fork.as_mut().map(|record| (self.fork, record)));
            records.extend(parent.as_mut().map(|record| (self.parent, record)));
        }
        load_large_records(records, max_value_bytes).await?;
        Ok(listed)
    }
}

pub(crate) async fn diff_content(
    access: &LogAccess,
    principal: &Principal,
    request: ContentDiffRequest,
) -> Result<ContentDiff> {
    check_range("record_limit", request.record_limit, 0..=MAX_DIFFERENCE_COUNT)?;
    check_range("max_bytes", request.max_bytes, 1..=MAX_PAGE_BYTES)?;
    let name = request.name.clone();
    let target = &resolve_fork(&access.names, principal, &name, Permission::Use).await?;
    let Target::Fork { descriptor, .. } = target else { unreachable!("the target is a fork") };
    let Some(parent) = resolve_parent(&access.names, principal, descriptor.parent_id).await? else {
        let message =
            format!("the parent of {name} was dropped, or {} may not read it", principal.name);
        return Err(RequestError::refused(message));
    };
    let fork = TargetReader { access, principal, target, class: TrafficClass::Fork, cuts: &[] };
    let sides = Sides { fork, parent: TargetReader { target: &parent, ..fork } };
    let compare = |(memory_bytes, permit)| async move {
        let _permit = permit;
        sides.compare_records(request.record_limit as usize, memory_bytes).await
    };
    let remedy = "fork fewer partitions or at a later time";
    let (summary, cuts) = run_within_limits(access, principal, remedy, compare).await?;
    let Summary { equal_count, changed_count, added_count, removed_count, first_differences } =
        summary;
    let differences = sides.with_cuts(&cuts).read_differences(first_differences, &request).await?;
    Ok(ContentDiff {
        name,
        parent_name: principal.get_visible_name(&parent).into(),
        equal_record_count: equal_count,
        changed_record_count: changed_count,
        added_record_count: added_count,
        removed_record_count: removed_count,
        is_truncated: (differences.len() as u64) < changed_count + added_count + removed_count,
        differences,
    })
}
