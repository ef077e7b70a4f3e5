//! Checks or promotes the partitions of a fork that this node leads.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use forklog_api::{
    ConflictCheck, MAX_PROMOTED_BYTES, OffsetRange, PartitionPromotion, PartitionState,
};
use forklog_cluster::protocol::{
    END_LEASE, Fencing, KeyList, PartitionAddress, PartitionAnswer, PartitionResult, PartitionTask,
    PromotionQuery, truncate_conflicts,
};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{
    AppendError, AppendItem, LogSource, PromotionCommand, Shard, ShardCommand, SkippedRecords,
};
use forklog_core::{Feature, LogId, ShardId, TopicId};
use forklog_kafka::partitioner::compute_key_hash;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{PartitionReader, ShardAccess};
use futures::future::{join_all, try_join_all};
use tokio::time::Instant;

use super::commit::Committer;
use super::conflicts::{ConflictFinder, HashedKeys, merge_hashes, sort_hashes};
use super::own_records::OwnRecords;
use super::scan::ParentScan;
use super::transactions::{add_records_behind_own_transactions, create_open_transaction_refusal};
use crate::machine::ShardMachine;
use crate::promotion_resources::{RecordSummary, ScanId};
use crate::service::ShardService;

/// A check that has run this long may not finish in its request, so it keeps its summaries.
const MIN_SUMMARIZED_CHECK_DURATION: Duration = Duration::from_millis(500);

/// A fork's tail at one moment.
#[derive(Clone)]
struct TailState {
    pending_offsets: Range<i64>,
    /// The own offset of the first record of an open transaction.
    unstable_offset: Option<i64>,
    /// Whether the pending offsets have a transaction's record or marker.
    has_transactions: bool,
    /// The same, from the start of the last promotion.
    has_promoted_transactions: bool,
    /// The parent's offsets of each promotion.
    promoted_offsets: Vec<Range<i64>>,
    skipped_record_count: i64,
    last_skipped: Option<Box<SkippedRecords>>,
    /// No record was applied later.
    append_time: Instant,
}

pub(super) struct PartitionWork<'a> {
    pub service: &'a ShardService,
    pub query: &'a PromotionQuery,
    pub shard_id: ShardId,
    pub task: &'a PartitionTask,
    pub deadline: Instant,
    /// The pending bytes that all tasks of the query have read.
    pending_bytes: &'a AtomicU64,
    /// The sorted hashes of the query's key scope.
    pub scope_hashes: &'a OnceLock<Arc<Vec<u64>>>,
}

fn get_own_source(fork_id: TopicId, parent: &LogSource) -> LogSource {
    let log_id = LogId { owner_id: fork_id, ..parent.log_id };
    LogSource::from_log(log_id, parent.root_id)
}

fn read_tail(
    ShardMachine { shard, recent_appends, .. }: &ShardMachine,
    source: &LogSource,
    catalog_index: u64,
) -> Result<Option<TailState>> {
    // It tells a deleted tail from one that was never written.
    shard.get_offsets(source, catalog_index)?;
    let promotions = shard.get_promotions(source.log_id);
    let tail = shard.get_unpromoted_offsets(source.log_id);
    let tail = tail.filter(|offsets| !offsets.is_empty() || !promotions.is_empty());
    let promoted_offsets = promotions.iter().map(|p| p.parent_offsets.clone()).collect();
    let last_length =
        promotions.last().map_or(0, |p| p.parent_offsets.end - p.parent_offsets.start);
    Ok(tail.map(|pending_offsets| TailState {
        has_transactions: shard.has_transactions_from(source.log_id, pending_offsets.start),
        has_promoted_transactions: shard
            .has_transactions_from(source.log_id, pending_offsets.start - last_length),
        pending_offsets,
        unstable_offset: shard.find_first_unstable_offset(source.log_id),
        promoted_offsets,
        skipped_record_count: promotions
            .iter()
            .flat_map(|p| &p.skipped)
            .map(|s| s.record_count)
            .sum(),
        last_skipped: promotions.last().and_then(|promotion| promotion.skipped.clone()),
        append_time: recent_appends.get_last_time(source.log_id.owner_id),
    }))
}

fn convert_offsets(offsets: &Range<i64>) -> OffsetRange {
    OffsetRange { start_offset: offsets.start, end_offset: offsets.end }
}

/// Stops the attempts that started up to `catalog_index`.
pub(crate) async fn fence_promotions(
    service: &ShardService,
    shard_id: ShardId,
    catalog_index: u64,
    fork_log_ids: Vec<LogId>,
) -> Result<()> {
    let command = ShardCommand::FencePromotions { catalog_index, fork_log_ids };
    service.commit_to_shard(TrafficClass::Fork.get_priority(), shard_id, &command).await.map(drop)
}

/// Another request's promotion of the same records looks like a conflict.
pub(super) async fn check_not_promoted_since(
    service: &ShardService,
    shard_id: ShardId,
    (log_id, root_id, own_offset): (LogId, TopicId, i64),
) -> Result<()> {
    let get_pending = move |ShardMachine { shard, .. }: &mut ShardMachine| {
        shard
            .check_partition(root_id, log_id.partition)
            .map(|()| shard.get_unpromoted_offsets(log_id))
    };
    match service.access_shard(TrafficClass::Fork.get_priority(), shard_id, get_pending).await?? {
        Some(offsets) if offsets.start == own_offset => Ok(()),
        Some(_) => Err(AppendError::AlreadyPromoted.into()),
        None => Err(AppendError::Dropped.into()),
    }
}

pub async fn answer_promotion_query(
    service: &ShardService,
    query: PromotionQuery,
) -> Result<Vec<PartitionAnswer>> {
    let (query, deadline) = (&query, Instant::now() + query.timeout);
    if let Some(Fencing::Raise { catalog_index }) = query.fencing {
        let get_log_id = |task: &PartitionTask| get_own_source(query.fork_id, &task.parent).log_id;
        let commits = query.shards.iter().map(|(shard_id, tasks)| {
            let fork_log_ids = tasks.iter().map(get_log_id).collect();
            fence_promotions(service, *shard_id, catalog_index, fork_log_ids)
        });
        try_join_all(Vec::from_iter(commits)).await?;
    }
    let answer_shard = |(shard_id, tasks): (ShardId, &'_ Vec<PartitionTask>)| {
        let parents = Vec::from_iter(tasks.iter().map(|task| task.parent.clone()));
        let PromotionQuery { fork_id, fork_catalog_index, parent_catalog_index, .. } = *query;
        let read_tails = move |machine: &mut ShardMachine, _| {
            let read_partition = |parent: &LogSource| {
                let own_source = get_own_source(fork_id, parent);
                let parent_offsets = machine.shard.get_offsets(parent, parent_catalog_index).ok();
                // An unresolved prefix has only a bound of its end.
                let parent_end = parent_offsets.map(|offsets| offsets.end);
                let tail = read_tail(machine, &own_source, fork_catalog_index)?;
                Ok((tail, parent_end, machine.shard.has_transactions(parent)))
            };
            Vec::<Result<_>>::from_iter(parents.iter().map(read_partition))
        };
        service.router.host_for(shard_id).read_confirmed(
            TrafficClass::Fork.get_priority(),
            shard_id,
            read_tails,
        )
    };
    let (pending_bytes, scope_hashes) = (&AtomicU64::new(0), &OnceLock::new());
    let mut answers = Vec::new();
    let reads =
        join_all(query.shards.iter().map(|(shard_id, tasks)| answer_shard((*shard_id, tasks))));
    for ((shard_id, tasks), tails) in query.shards.iter().zip(reads.await) {
        let tails = tails.unwrap_or_else(|error| vec![Err(error.into()); tasks.len()]);
        answers.extend(tasks.iter().zip(tails).map(|(task, tail)| async move {
            let work = PartitionWork {
                service,
                query,
                shard_id: *shard_id,
                task,
                deadline,
                pending_bytes,
                scope_hashes,
            };
            let (tail, parent_end, has_transactions) = tail?;
            if let Some(search) = &task.search {
                let promoted_offsets = tail.map(|tail| tail.promoted_offsets).unwrap_or_default();
                let search =
                    work.run_search(search, promoted_offsets, parent_end, has_transactions);
                return search.await.map(Some);
            }
            let Some(mut tail) = tail else { return Ok(None) };
            if let Some(limits) = &query.record_scope.record_limits {
                let limit = limits.get(&task.parent.log_id.partition).copied().unwrap_or(0);
                let promoted_count: i64 =
                    tail.promoted_offsets.iter().map(|r| r.end - r.start).sum();
                let offsets = &mut tail.pending_offsets;
                let remaining_count = limit.saturating_sub(promoted_count as u64);
                offsets.end =
                    offsets.end.min(offsets.start.saturating_add_unsigned(remaining_count));
                if tail.pending_offsets.is_empty() && tail.promoted_offsets.is_empty() {
                    return Ok(None);
                }
            }
            Box::pin(work.run(tail)).await.map(Some)
        }));
    }
    let mut answers = join_all(answers).await;
    if query.shards.iter().flat_map(|(_, tasks)| tasks).any(|task| task.parent.is_fork()) {
        // A replay node can hold a lease on the parent's end.
        tokio::time::sleep(END_LEASE.get_grantor_duration()).await;
    }
    truncate_conflicts(answers.iter_mut().flatten().flatten().map(|result| &mut result.report));
    Ok(answers)
}

impl<'a> PartitionWork<'a> {
    pub fn create_reader(&self, source: LogSource) -> PartitionReader<'a> {
        let catalog_index = match source.log_id.owner_id == self.query.fork_id {
            true => self.query.fork_catalog_index,
            false => self.query.parent_catalog_index,
        };
        self.service.open_partition(PartitionAddress {
            class: TrafficClass::Fork,
            principal_key: self.query.principal_key,
            shard_id: self.shard_id,
            source: Arc::new(source),
            catalog_index,
        })
    }

    pub fn create_scan(
        &self,
        parent: PartitionReader<'a>,
        finder: ConflictFinder,
        offset: i64,
    ) -> ParentScan<'a> {
        ParentScan {
            service: self.service,
            reader: parent,
            continuous_fork_id: self.task.is_continuous.then_some(self.query.fork_id),
            check: self.query.check,
            finder,
            stops_at_conflict: false,
            skipped_conflict_count: 0,
            offset,
            deadline: self.deadline,
        }
    }

    pub async fn get_parent_offsets(&self, parent: &PartitionReader<'_>) -> Result<Range<i64>> {
        let get_offsets = |access: ShardAccess, log: &PartitionAddress| {
            Ok(access.shard.get_offsets(&log.source, log.catalog_index)?)
        };
        parent.logs.query_shard(&parent.address, get_offsets).await
    }

    async fn run(&self, tail: TailState) -> Result<PartitionResult> {
        let Range { start, end } = tail.pending_offsets;
        let own_offsets = start..self.task.own_end.unwrap_or(end).max(start);
        let mut report = PartitionPromotion {
            partition: self.task.parent.log_id.partition,
            promoted_ranges: tail.promoted_offsets.iter().map(convert_offsets).collect(),
            pending_record_count: own_offsets.end - start,
            skipped_record_count: tail.skipped_record_count,
            has_transactions: match own_offsets.is_empty() {
                true => tail.has_promoted_transactions,
                false => tail.has_transactions,
            },
            ..PartitionPromotion::default()
        };
        let (parent, has_check) =
            (self.task.parent.clone(), self.query.check != ConflictCheck::None);
        let own_source = get_own_source(self.query.fork_id, &parent);
        let fork_log_id = own_source.log_id;
        let list_reads = move |shard: &Shard| {
            let first_run = shard.iter_own_runs(own_source.log_id, start).next();
            let scan = first_run.filter(|_| has_check).map(|run| (parent, Some(run.parent_offset)));
            scan.into_iter().chain([(own_source, Some(start))]).collect()
        };
        let mut keys = KeyList::default();
        if own_offsets.is_empty() {
            report.state = PartitionState::Promoted;
            if let Some(skipped) =
                tail.last_skipped.clone().filter(|_| self.query.record_scope.skips_conflicts)
            {
                (report.conflict_count, report.conflicts) = (skipped.key_count, skipped.conflicts);
            }
        } else if let Some(_permits) = self.acquire_permits(list_reads).await {
            report.state =
                match self.examine(&tail, own_offsets.clone(), &mut report, &mut keys).await {
                    Err(error) if error.is(ResponseError::PolicyViolation) => {
                        let position = (fork_log_id, self.task.parent.root_id, start);
                        check_not_promoted_since(self.service, self.shard_id, position).await?;
                        report.reason = Some(error.message);
                        PartitionState::Refused
                    }
                    state => state?,
                };
        }
        let scope = &self.query.key_scope;
        if let Some(&first_index) = scope.first_promotion_indexes.get(&report.partition)
            && report.reason.is_none()
        {
            match Box::pin(self.add_promoted_keys(&tail, first_index, &mut keys)).await {
                Ok(true) => {}
                Ok(false) => report.state = PartitionState::Unchecked,
                Err(error) if error.is(ResponseError::PolicyViolation) => {
                    report.reason = Some(error.message)
                }
                Err(error) => return Err(error),
            }
        }
        let arrival_time = self.deadline - self.query.timeout;
        let has_later_records = !own_offsets.is_empty()
            && (self.query.record_scope.max_request_age)
                .is_some_and(|age| tail.append_time + age > arrival_time);
        let overwriting_count = tail.last_skipped.and_then(|skipped| skipped.overwriting_count);
        Ok(PartitionResult {
            report,
            own_end: own_offsets.end,
            keys,
            has_later_records,
            overwriting_count,
        })
    }

    /// Adds the key hashes of the promotions from `first_index` to `keys`. Returns `false` at the deadline.
    async fn add_promoted_keys(
        &self,
        tail: &TailState,
        first_index: usize,
        keys: &mut KeyList,
    ) -> Result<bool> {
        let source = get_own_source(self.query.fork_id, &self.task.parent);
        let (fork, resources) = (self.create_reader(source.clone()), &self.service.promotions);
        let target = self.service.directory.revalidate(self.task.parent.log_id.owner_id).await?;
        let mut own_end = tail.pending_offsets.start;
        for parent_offsets in tail.promoted_offsets.iter().skip(first_index).rev() {
            let own_start = own_end - (parent_offsets.end - parent_offsets.start);
            let summary_id =
                (source.log_id, own_start..own_end, target.get_max_batch_size(), false);
            let summary = match resources.get_summary(&summary_id) {
                Some(summary) => summary,
                None => {
                    let reads = vec![(source.clone(), Some(own_start))];
                    let Some(_permits) = self.acquire_permits(move |_| reads).await else {
                        return Ok(false);
                    };
                    let records =
                        OwnRecords::read(self.service, &fork, own_start..own_end, &target, None)
                            .await?;
                    let summary = summarize_records(&records);
                    resources.insert_summary(&self.service.cluster, summary_id, summary.clone());
                    summary
                }
            };
            *keys = KeyList::from_hashes(&merge_hashes([&*keys, &summary.key_hashes]));
            own_end = own_start;
        }
        Ok(true)
    }

    /// A refusal is the error POLICY_VIOLATION.
    async fn examine(
        &self,
        tail: &TailState,
        own_offsets: Range<i64>,
        report: &mut PartitionPromotion,
        keys: &mut KeyList,
    ) -> Result<PartitionState> {
        // The records below it can include a part of a committed transaction.
        if tail.unstable_offset.is_some_and(|offset| offset < own_offsets.end) {
            return Err(create_open_transaction_refusal());
        }
        let fork = self.create_reader(get_own_source(self.query.fork_id, &self.task.parent));
        let fork_log_id = fork.address.source.log_id;
        let parent = self.create_reader(self.task.parent.clone()).resolve_source().await?;
        let parent_item = AppendItem::new(
            &parent.address.source,
            self.query.parent_catalog_index,
            &Bytes::new(),
            &self.service.cluster.map.load(),
        );
        self.check_limits(fork_log_id, parent_item.clone()).await?;
        let target = self.service.directory.revalidate(self.task.parent.log_id.owner_id).await?;
        let checks_keys = self.query.check == ConflictCheck::Keys;
        let summary_id =
            (fork_log_id, own_offsets.clone(), target.get_max_batch_size(), checks_keys);
        let (resources, is_check) = (&self.service.promotions, self.task.own_end.is_none());
        if let Some(summary) = resources.get_summary(&summary_id).filter(|_| is_check)
            && let Some(state) = self.resume_check(&summary, tail, &parent, fork_log_id).await?
        {
            if self.add_pending_records(report, summary.record_count, summary.byte_count) {
                *keys = summary.key_hashes;
            }
            return Ok(state);
        }

        let mut records =
            OwnRecords::read(self.service, &fork, own_offsets.clone(), &target, None).await?;
        let needs_keys =
            self.add_pending_records(report, records.record_count, records.get_byte_count());
        if checks_keys {
            if !Box::pin(self.add_hidden_records(&parent, &mut records.finder)).await? {
                return Ok(PartitionState::Unchecked);
            }
            if self.task.is_continuous && tail.has_transactions {
                Box::pin(add_records_behind_own_transactions(&fork, &mut records.finder)).await?;
            }
        }
        if is_check {
            let summary = summarize_records(&records);
            if needs_keys {
                *keys = summary.key_hashes.clone();
            }
            if Instant::now() + self.query.timeout > self.deadline + MIN_SUMMARIZED_CHECK_DURATION {
                resources.insert_summary(&self.service.cluster, summary_id, summary);
            }
        }
        records.finder.promoted_offsets = tail.promoted_offsets.clone();
        let Poll::Ready(expected_offset) =
            self.check_unchanged(&parent, records.parent_offset, tail).await?
        else {
            return Ok(PartitionState::Unchecked);
        };
        let command = PromotionCommand {
            append_time_ms: self.service.cluster.gossip.get_view().clock.get_append_time_ms(),
            fork_log_id,
            own_offsets,
            parent: parent_item,
            expected_offset,
            staged: None,
            skipped: self.query.record_scope.overwriting_count.map(|count| {
                Box::new(SkippedRecords { overwriting_count: Some(count), ..Default::default() })
            }),
        };
        let first_offset = records.finder.get_first_offset();
        let Some(first_offset) = first_offset.filter(|_| checks_keys) else {
            return self.promote(command, records, None, report).await;
        };

        let scan_id = ScanId::WriteDigest(fork_log_id, records.finder.compute_write_digest());
        let offset = self.service.promotions.get_scanned_offset(&scan_id).unwrap_or(first_offset);
        let mut scan = self.create_scan(parent, std::mem::take(&mut records.finder), offset);
        if self.query.record_scope.skips_conflicts {
            drop(records);
            return Box::pin(self.skip_conflicts(command, (&fork, &target), scan, report)).await;
        }
        let state = match scan.check_committed().await {
            Ok(true) if scan.finder.conflict_count == 0 => {
                self.promote(command, records, Some(&mut scan), report).await
            }
            result => result.map(|_| PartitionState::Unchecked),
        };
        if scan.finder.conflict_count > 0 {
            (report.conflict_count, report.conflicts) =
                (scan.finder.conflict_count, scan.finder.conflicts);
            return Err(RequestError::refused(format!(
                "the parent has since received records with {} of the fork's keys",
                report.conflict_count
            )));
        }
        self.service.promotions.set_scanned_offset(scan_id, scan.offset);
        state
    }

    /// Returns whether the coordinator needs the partition's keys. Above `MAX_PROMOTED_BYTES`, it
    /// refuses the promotion.
    fn add_pending_records(
        &self,
        report: &mut PartitionPromotion,
        record_count: i64,
        byte_count: u64,
    ) -> bool {
        if self.service.cluster.supports(Feature::PendingHoleCounts) {
            report.pending_hole_count = report.pending_record_count - record_count;
        }
        report.pending_bytes = byte_count;
        let earlier_bytes = self.pending_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.query.check == ConflictCheck::Keys && earlier_bytes <= MAX_PROMOTED_BYTES
    }

    async fn check_limits(&self, fork_log_id: LogId, parent: AppendItem) -> Result<()> {
        let check = move |machine: &mut ShardMachine| {
            machine.shard.check_promotion_limits(fork_log_id, &parent)
        };
        let priority = TrafficClass::Fork.get_priority();
        self.service.access_shard(priority, self.shard_id, check).await?.map_err(convert_refusal)
    }

    /// Checks records by their summary. Returns `None` if the parent has one of their keys, since
    /// only the records tell whether that is a conflict.
    async fn resume_check(
        &self,
        summary: &RecordSummary,
        tail: &TailState,
        parent: &PartitionReader<'a>,
        fork_log_id: LogId,
    ) -> Result<Option<PartitionState>> {
        if self.check_unchanged(parent, summary.parent_offset, tail).await?.is_pending() {
            return Ok(Some(PartitionState::Unchecked));
        }
        let Some(first_offset) =
            summary.first_scanned_offset.filter(|_| self.query.check == ConflictCheck::Keys)
        else {
            return Ok(Some(PartitionState::Ready));
        };
        let hashes = merge_hashes([&summary.key_hashes]);
        let finder = ConflictFinder {
            seen_offset: Some(first_offset),
            hashed_keys: Some(HashedKeys::new(hashes, KeyList::default())),
            promoted_offsets: tail.promoted_offsets.clone(),
            ..ConflictFinder::default()
        };
        let scan_id = ScanId::WriteDigest(fork_log_id, summary.write_digest);
        let offset = self.service.promotions.get_scanned_offset(&scan_id).unwrap_or(first_offset);
        let parent = self.create_reader(LogSource::clone(&parent.address.source));
        let mut scan = self.create_scan(parent, finder, offset);
        scan.stops_at_conflict = true;
        let is_complete = scan.check_committed().await?;
        if scan.finder.conflict_count > 0 {
            return Ok(None);
        }
        self.service.promotions.set_scanned_offset(scan_id, scan.offset);
        Ok(Some(if is_complete { PartitionState::Ready } else { PartitionState::Unchecked }))
    }

    /// Returns the offset at which the parent must end, if the check is for an unchanged one. The
    /// result is pending at the deadline.
    async fn check_unchanged(
        &self,
        parent: &PartitionReader<'a>,
        seen_offset: Option<i64>,
        tail: &TailState,
    ) -> Result<Poll<Option<i64>>> {
        let Some(seen_offset) =
            seen_offset.filter(|_| self.query.check == ConflictCheck::Unchanged)
        else {
            return Ok(Poll::Ready(None));
        };
        let source = LogSource::clone(&parent.address.source);
        let fork_log_id = get_own_source(self.query.fork_id, &source).log_id;
        let finder = ConflictFinder {
            seen_offset: Some(seen_offset.max(source.get_lowest_offset())),
            promoted_offsets: tail.promoted_offsets.clone(),
            ..ConflictFinder::default()
        };
        let scan_id = ScanId::AnyRecord(fork_log_id, seen_offset);
        let scan = Box::pin(self.scan_unseen_records(self.create_reader(source), finder, scan_id));
        let (scan, is_complete) = scan.await?;
        match scan.finder.conflicts.first() {
            Some(conflict) => Err(RequestError::refused(format!(
                "the parent has since received records, first at offset {}",
                conflict.parent_offset
            ))),
            None if is_complete => Ok(Poll::Ready(Some(scan.offset))),
            None => Ok(Poll::Pending),
        }
    }

    /// Starts or resumes the scan for `finder`, which has a `seen_offset`. Also returns whether it has
    /// ended before the deadline.
    pub(super) async fn scan_unseen_records(
        &self,
        parent: PartitionReader<'a>,
        mut finder: ConflictFinder,
        scan_id: ScanId,
    ) -> Result<(ParentScan<'a>, bool)> {
        let scanned_offset = self.service.promotions.get_scanned_offset(&scan_id);
        if scanned_offset < finder.seen_offset
            && !self.add_hidden_records(&parent, &mut finder).await?
        {
            return Ok((self.create_scan(parent, finder, 0), false));
        }
        let offset = scanned_offset.or(finder.get_first_offset()).expect("it has a seen_offset");
        let mut scan = self.create_scan(parent, finder, offset);
        scan.stops_at_conflict = scan.finder.matches_any_record();
        let is_complete = scan.check_committed().await?;
        if scan.finder.conflict_count == 0 {
            self.service.promotions.set_scanned_offset(scan_id, scan.offset);
        }
        Ok((scan, is_complete))
    }

    /// Commits the records if the task asks for that. With `scan`, it goes on until the proposal.
    pub(super) async fn promote(
        &self,
        mut command: PromotionCommand,
        mut records: OwnRecords,
        scan: Option<&mut ParentScan<'_>>,
        report: &mut PartitionPromotion,
    ) -> Result<PartitionState> {
        if self.task.own_end.is_none() {
            return Ok(PartitionState::Ready);
        }
        let Self { service, shard_id, deadline, query: &PromotionQuery { fencing, .. }, .. } =
            *self;
        let parent_class =
            if self.task.parent.is_fork() { TrafficClass::Fork } else { TrafficClass::Production };
        let committer = Committer {
            parent_class,
            service,
            shard_id,
            principal_key: self.query.principal_key,
            deadline,
            fencing,
        };
        let Range { start, end } = command.own_offsets;
        let skipped_count = end - start - records.record_count;
        // Whatever leaves a hole needs the protocol version of this field.
        if skipped_count > 0 {
            command.skipped.get_or_insert_default().record_count = skipped_count;
        }
        let Some(result) =
            committer.commit_promotion(command, &records.take_batches()?, scan).await?
        else {
            return Ok(PartitionState::Unchecked);
        };
        let start_offset = match result {
            // The repetition finds out whether the new offsets have a record.
            Err(AppendError::UnexpectedOffset { .. }) => {
                return Err(RequestError::not_leader("the parent has grown since its check"));
            }
            result => result.map_err(convert_refusal)?.base_offset,
        };
        let end_offset = start_offset + std::mem::take(&mut report.pending_record_count);
        report.promoted_ranges.push(OffsetRange { start_offset, end_offset });
        report.skipped_record_count += skipped_count;
        (report.pending_bytes, report.pending_hole_count) = (0, 0);
        Ok(PartitionState::Promoted)
    }
}

fn summarize_records(records: &OwnRecords) -> RecordSummary {
    let hashes = records.finder.writes.keys().map(|key| compute_key_hash(key));
    RecordSummary {
        record_count: records.record_count,
        byte_count: records.get_byte_count(),
        parent_offset: records.parent_offset,
        first_scanned_offset: records.finder.get_first_offset(),
        write_digest: records.finder.compute_write_digest(),
        key_hashes: KeyList::from_hashes(&sort_hashes(hashes)),
    }
}

/// No repetition of a promotion passes the limit on runs.
fn convert_refusal(error: AppendError) -> RequestError {
    match error {
        AppendError::TooManyRuns => RequestError::refused(format!("in the parent, {error}")),
        error => error.into(),
    }
}
