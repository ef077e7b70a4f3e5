//! Checks or promotes the partitions of a fork that this node leads.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use forklog_api::{
    ConflictCheck, MAX_PROMOTED_BYTES, OffsetRange, PartitionPromotion, PartitionState,
};
use forklog_cluster::protocol::{
    END_LEASE_DURATION, Fencing, KeyList, KeySearch, PartitionAddress, PartitionAnswer,
    PartitionResult, PartitionTask, PromotionQuery, truncate_conflicts,
};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::fork::Prefix;
use forklog_core::shard::{
    AppendError, AppendItem, LogSource, Promotion, PromotionCommand, Shard, ShardCommand,
};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{PartitionReader, ShardAccess};
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, timeout_at};

use super::commit::Committer;
use super::conflicts::{ConflictFinder, KeyWrite};
use super::own_records::OwnRecords;
use super::scan::ParentScan;
use crate::machine::ShardMachine;
use crate::promotion_resources::ScanId;
use crate::service::ShardService;

/// A fork's tail at one moment.
#[derive(Clone)]
struct TailState {
    pending_offsets: Range<i64>,
    promotions: Vec<Promotion>,
    last_pending_time_ms: Option<i64>,
}

struct PartitionWork<'a> {
    service: &'a ShardService,
    query: &'a PromotionQuery,
    shard_id: ShardId,
    task: &'a PartitionTask,
    deadline: Instant,
    /// The pending bytes that all tasks of the query have read.
    pending_bytes: &'a AtomicU64,
}

fn get_own_source(fork_id: TopicId, parent: &LogSource) -> LogSource {
    let log_id = LogId { owner_id: fork_id, ..parent.log_id };
    LogSource { log_id, root_id: parent.root_id, prefix: Prefix::default() }
}

fn read_tail(shard: &Shard, source: &LogSource, catalog_index: u64) -> Result<Option<TailState>> {
    // It tells a deleted tail from one that was never written.
    shard.get_offsets(source, catalog_index)?;
    let promotions = shard.get_promotions(source.log_id).to_vec();
    let tail = shard.get_unpromoted_offsets(source.log_id);
    let tail = tail.filter(|offsets| !offsets.is_empty() || !promotions.is_empty());
    let last_pending_time_ms = shard.get_last_unpromoted_time_ms(source.log_id);
    Ok(tail.map(|pending_offsets| TailState { pending_offsets, promotions, last_pending_time_ms }))
}

fn convert_offsets(offsets: &Range<i64>) -> OffsetRange {
    OffsetRange { start_offset: offsets.start, end_offset: offsets.end }
}

async fn fence_promotions(
    service: &ShardService,
    query: &PromotionQuery,
    catalog_index: u64,
) -> Result<()> {
    let get_log_id = |task: &PartitionTask| get_own_source(query.fork_id, &task.parent).log_id;
    let commits = query.shards.iter().map(|(shard_id, tasks)| async move {
        let fork_log_ids = tasks.iter().map(get_log_id).collect();
        let command = ShardCommand::FencePromotions { catalog_index, fork_log_ids };
        service.commit_to_shard(TrafficClass::Fork.get_priority(), *shard_id, &command).await
    });
    try_join_all(Vec::from_iter(commits)).await.map(drop)
}

pub async fn answer_promotion_query(
    service: &ShardService,
    query: PromotionQuery,
) -> Result<Vec<PartitionAnswer>> {
    let (query, deadline) = (&query, Instant::now() + query.timeout);
    if let Some(Fencing::Raise { catalog_index }) = query.fencing {
        fence_promotions(service, query, catalog_index).await?;
    }
    let answer_shard = |(shard_id, tasks): (ShardId, &'_ Vec<PartitionTask>)| {
        let sources =
            Vec::from_iter(tasks.iter().map(|task| get_own_source(query.fork_id, &task.parent)));
        let catalog_index = query.fork_catalog_index;
        let read_tails = move |machine: &mut ShardMachine, _| {
            Vec::from_iter(sources.iter().map(|s| read_tail(&machine.shard, s, catalog_index)))
        };
        service.host.read_confirmed(TrafficClass::Fork.get_priority(), shard_id, read_tails)
    };
    let pending_bytes = &AtomicU64::new(0);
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
            };
            if let Some(search) = &task.search {
                let promotions = tail?.map(|tail| tail.promotions).unwrap_or_default();
                return Box::pin(work.run_search(search, &promotions)).await.map(Some);
            }
            let Some(tail) = tail? else { return Ok(None) };
            Box::pin(work.run(tail)).await.map(Some)
        }));
    }
    let mut answers = join_all(answers).await;
    if query.shards.iter().flat_map(|(_, tasks)| tasks).any(|task| task.parent.is_fork()) {
        // A replay node can hold a lease on the parent's end.
        tokio::time::sleep(END_LEASE_DURATION).await;
    }
    truncate_conflicts(answers.iter_mut().flatten().flatten().map(|result| &mut result.report));
    Ok(answers)
}

impl<'a> PartitionWork<'a> {
    fn create_reader(&self, source: LogSource) -> PartitionReader<'a> {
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

    fn create_scan(
        &self,
        parent: PartitionReader<'a>,
        finder: ConflictFinder,
        offset: i64,
    ) -> ParentScan<'a> {
        ParentScan {
            service: self.service,
            reader: parent,
            continuous_fork_id: self.task.is_continuous.then_some(self.query.fork_id),
            finder,
            offset,
            deadline: self.deadline,
        }
    }

    async fn get_parent_offsets(&self, parent: &PartitionReader<'_>) -> Result<Range<i64>> {
        let get_offsets = |access: ShardAccess, log: &PartitionAddress| {
            Ok(access.shard.get_offsets(&log.source, log.catalog_index)?)
        };
        parent.logs.query_shard(&parent.address, get_offsets).await
    }

    async fn run(&self, tail: TailState) -> Result<PartitionResult> {
        if let Some(Fencing::RefuseLaterRecords { send_time_ms }) = self.query.fencing
            && tail.last_pending_time_ms > Some(send_time_ms)
        {
            return Err(RequestError::new(
                ResponseError::NotController,
                "the promotion may be outdated: the fork has received records since this \
                 connection's last response; send it again to confirm",
            ));
        }
        let Range { start, end } = tail.pending_offsets;
        let own_offsets = start..self.task.own_end.unwrap_or(end).max(start);
        let mut report = PartitionPromotion {
            partition: self.task.parent.log_id.partition,
            promoted_ranges: tail
                .promotions
                .iter()
                .map(|p| convert_offsets(&p.parent_offsets))
                .collect(),
            pending_record_count: own_offsets.end - start,
            ..PartitionPromotion::default()
        };
        let permits = &self.service.promotions.partition_permits;
        let mut keys = KeyList::default();
        if own_offsets.is_empty() {
            report.state = PartitionState::Promoted;
        } else if let Ok(_permit) = timeout_at(self.deadline, permits.acquire()).await {
            report.state =
                match self.examine(&tail, own_offsets.clone(), &mut report, &mut keys).await {
                    Err(error) if error.is(ResponseError::PolicyViolation) => {
                        self.check_not_promoted_since(start).await?;
                        report.reason = Some(error.message);
                        PartitionState::Refused
                    }
                    state => state?,
                };
        }
        Ok(PartitionResult { report, own_end: own_offsets.end, keys })
    }

    async fn run_search(
        &self,
        search: &KeySearch,
        promotions: &[Promotion],
    ) -> Result<PartitionResult> {
        let partition = self.task.parent.log_id.partition;
        let mut report = PartitionPromotion { partition, ..PartitionPromotion::default() };
        let permits = &self.service.promotions.partition_permits;
        if let Ok(_permit) = timeout_at(self.deadline, permits.acquire()).await {
            report.state = match self.search_keys(search, promotions, &mut report).await {
                Err(error) if error.is(ResponseError::PolicyViolation) => {
                    report.reason = Some(error.message);
                    PartitionState::Refused
                }
                state => state?,
            };
        }
        Ok(PartitionResult { report, own_end: 0, keys: KeyList::default() })
    }

    /// A refusal is the error POLICY_VIOLATION.
    async fn search_keys(
        &self,
        search: &KeySearch,
        promotions: &[Promotion],
        report: &mut PartitionPromotion,
    ) -> Result<PartitionState> {
        let fork_point = self
            .create_reader(search.fork.clone())
            .resolve_source()
            .await?
            .address
            .source
            .prefix
            .end;
        let parent = self.create_reader(self.task.parent.clone()).resolve_source().await?;
        let mut hasher = DefaultHasher::new();
        (&search.keys, search.partition_counts).hash(&mut hasher);
        let scan_id = ScanId::SearchHash(search.fork.log_id, hasher.finish());
        let mut offset = self.service.promotions.get_scanned_offset(&scan_id).unwrap_or(fork_point);
        if fork_point == 0 && !self.task.is_continuous {
            // A partition that was not inherited can have been trimmed before the fork existed.
            offset = offset.max(self.get_parent_offsets(&parent).await?.start);
        }
        // Partitions have no common order, so a write has seen only the records below `fork_point`.
        let write = KeyWrite { fork_offset: -1, parent_offset: fork_point };
        let finder = ConflictFinder {
            writes: search.keys.decode_keys().into_iter().map(|key| (key.into(), write)).collect(),
            promoted_offsets: promotions.iter().map(|p| p.parent_offsets.clone()).collect(),
            other_partition: Some((report.partition, search.partition_counts)),
            ..ConflictFinder::default()
        };
        let mut scan = self.create_scan(parent, finder, offset);
        let is_complete = scan.check_committed().await?;
        if let Some(conflict) = scan.finder.conflicts.first() {
            report.conflict_count = scan.finder.conflict_count;
            return Err(RequestError::refused(format!(
                "the parent has since received {} of the keys that the fork wrote to other partitions, first \"{}\" at offset {}: their writers use different partitioners or partition counts",
                report.conflict_count,
                conflict.key.escape_ascii(),
                conflict.parent_offset
            )));
        }
        self.service.promotions.set_scanned_offset(scan_id, scan.offset);
        Ok(if is_complete { PartitionState::Ready } else { PartitionState::Unchecked })
    }

    /// Another request's promotion of the same records looks like a conflict.
    async fn check_not_promoted_since(&self, own_offset: i64) -> Result<()> {
        let log_id = get_own_source(self.query.fork_id, &self.task.parent).log_id;
        let get_pending =
            move |machine: &mut ShardMachine| machine.shard.get_unpromoted_offsets(log_id);
        let pending = self.service.access_shard(
            TrafficClass::Fork.get_priority(),
            self.shard_id,
            get_pending,
        );
        match pending.await? {
            Some(offsets) if offsets.start == own_offset => Ok(()),
            Some(_) => Err(AppendError::AlreadyPromoted.into()),
            None => Err(AppendError::Dropped.into()),
        }
    }

    /// A refusal is the error POLICY_VIOLATION.
    async fn examine(
        &self,
        tail: &TailState,
        own_offsets: Range<i64>,
        report: &mut PartitionPromotion,
        keys: &mut KeyList,
    ) -> Result<PartitionState> {
        let fork = self.create_reader(get_own_source(self.query.fork_id, &self.task.parent));
        let target = self.service.directory.revalidate(self.task.parent.log_id.owner_id).await?;
        let mut records =
            OwnRecords::read(self.service, &fork, own_offsets.clone(), &target).await?;
        report.pending_bytes = records.get_byte_count();
        let earlier_bytes = self.pending_bytes.fetch_add(report.pending_bytes, Ordering::Relaxed);
        // Above `MAX_PROMOTED_BYTES`, the coordinator refuses the promotion and needs no keys.
        if self.query.check == ConflictCheck::Keys
            && self.task.own_end.is_none()
            && earlier_bytes <= MAX_PROMOTED_BYTES
        {
            *keys = KeyList::new(&Vec::from_iter(records.finder.writes.keys().map(|key| &**key)));
        }
        let parent = self.create_reader(self.task.parent.clone()).resolve_source().await?;
        records.finder.promoted_offsets =
            tail.promotions.iter().map(|p| p.parent_offsets.clone()).collect();
        let command = PromotionCommand {
            append_time_ms: self.service.cluster.gossip.get_view().clock.get_append_time_ms(),
            fork_log_id: fork.address.source.log_id,
            own_offsets,
            parent: AppendItem::new(
                &parent.address.source,
                self.query.parent_catalog_index,
                &Bytes::new(),
            ),
            expected_offset: self.check_unchanged(&parent, &records).await?,
            staged: None,
        };
        let first_offset = records.finder.get_first_offset();
        let Some(first_offset) = first_offset.filter(|_| self.query.check == ConflictCheck::Keys)
        else {
            return self.promote(command, records, None, report).await;
        };

        let scan_id = ScanId::OwnOffsets(command.fork_log_id, command.own_offsets.clone());
        let offset = self.service.promotions.get_scanned_offset(&scan_id).unwrap_or(first_offset);
        let mut scan = self.create_scan(parent, std::mem::take(&mut records.finder), offset);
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

    /// Returns the offset at which the parent must end, if the check is for an unchanged one.
    async fn check_unchanged(
        &self,
        parent: &PartitionReader<'_>,
        records: &OwnRecords,
    ) -> Result<Option<i64>> {
        let Some(seen_offset) =
            records.parent_offset.filter(|_| self.query.check == ConflictCheck::Unchanged)
        else {
            return Ok(None);
        };
        let promoted =
            records.finder.promoted_offsets.iter().filter(|range| range.start >= seen_offset);
        let expected_offset =
            seen_offset + promoted.map(|range| range.end - range.start).sum::<i64>();
        let offsets = self.get_parent_offsets(parent).await?;
        if offsets.end != expected_offset {
            return Err(create_change_refusal(expected_offset, offsets.end));
        }
        Ok(Some(expected_offset))
    }

    /// Commits the records if the task asks for that. With `scan`, it goes on until the proposal.
    async fn promote(
        &self,
        command: PromotionCommand,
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
        let Some(result) =
            committer.commit_promotion(command, &records.take_batches()?, scan).await?
        else {
            return Ok(PartitionState::Unchecked);
        };
        let start_offset = match result {
            Err(AppendError::UnexpectedOffset { expected_offset, end_offset }) => {
                return Err(create_change_refusal(expected_offset, end_offset));
            }
            result => result?.base_offset,
        };
        let end_offset = start_offset + std::mem::take(&mut report.pending_record_count);
        report.promoted_ranges.push(OffsetRange { start_offset, end_offset });
        report.pending_bytes = 0;
        Ok(PartitionState::Promoted)
    }
}

fn create_change_refusal(expected_offset: i64, end_offset: i64) -> RequestError {
    let record_count = end_offset - expected_offset;
    RequestError::refused(format!("the parent has since received {record_count} records"))
}
