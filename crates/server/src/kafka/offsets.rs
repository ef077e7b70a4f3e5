//! ListOffsets, OffsetForLeaderEpoch and DeleteRecords. Each answer is confirmed by a quorum.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use forklog_core::ShardId;
use forklog_core::fork::Prefix;
use forklog_core::shard::LogSource;
use forklog_groups::LogEpoch;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::delete_records_response::{
    DeleteRecordsPartitionResult, DeleteRecordsTopicResult,
};
use forklog_kafka::protocol::messages::list_offsets_response::{
    ListOffsetsPartitionResponse, ListOffsetsTopicResponse,
};
use forklog_kafka::protocol::messages::offset_for_leader_epoch_response::{
    EpochEndOffset, OffsetForLeaderTopicResult,
};
use forklog_kafka::protocol::messages::{
    DeleteRecordsRequest, DeleteRecordsResponse, ListOffsetsRequest, ListOffsetsResponse,
    OffsetForLeaderEpochRequest, OffsetForLeaderEpochResponse, TopicName,
};
use forklog_kafka::records::RecordPosition;
use futures::StreamExt;
use uuid::Uuid;

use super::{Client, finish_fork_work, split_error};
use crate::error::{RequestError, Result};
use crate::forks::{Access, Target};
use crate::node::TrafficClass;
use crate::shards::{LogReader, advance_starts};

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const MAX_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
/// The first version of ListOffsets that returns a leader epoch.
const FIRST_LISTED_EPOCH_VERSION: i16 = 4;
const MAX_LOGS_PER_READ: usize = 256;
const CONCURRENT_LOOKUPS: usize = 32;

/// A partition's records, as its leader has confirmed them.
struct ConfirmedLog {
    target: Target,
    shard_id: ShardId,
    source: Arc<LogSource>,
    contents: Prefix,
}

/// Returns `None` if no record matches.
async fn look_up_offset(
    reader: &LogReader<'_>,
    contents: Prefix,
    timestamp: i64,
) -> Result<Option<RecordPosition>> {
    let contents = reader.resolve_prefix(contents).await?;
    let find = async |timestamp| reader.find_timestamp(&contents, contents.start, timestamp).await;
    match timestamp {
        LATEST => Ok(Some(RecordPosition { offset: contents.end, timestamp: -1 })),
        EARLIEST | EARLIEST_LOCAL => {
            Ok(Some(RecordPosition { offset: contents.start, timestamp: -1 }))
        }
        MAX_TIMESTAMP => {
            // Bisects for the highest time at or after which there is a record.
            let (mut best, mut upper_bound) = (find(-1).await?, i64::MAX);
            while let Some(lower_bound) =
                best.as_ref().map(|record| record.timestamp).filter(|&time| time < upper_bound)
            {
                let middle = (lower_bound + 1).midpoint(upper_bound);
                match find(middle).await? {
                    Some(record) => best = Some(record),
                    None => upper_bound = middle - 1,
                }
            }
            Ok(best)
        }
        ..0 => {
            Err(RequestError::new(ResponseError::UnsupportedVersion, "unknown special timestamp"))
        }
        _ => find(timestamp).await,
    }
}

impl Client {
    /// Returns one result for each partition of each topic, in order.
    async fn confirm_logs(
        &mut self,
        topics: Vec<(&TopicName, Vec<i32>)>,
    ) -> Vec<Result<ConfirmedLog>> {
        let keys: Vec<_> =
            topics.iter().map(|(name, _)| self.create_key(name, Uuid::nil())).collect();
        let targets = self.resolve_all(keys, Access::Use).await;
        let mut seen = forklog_env::HashSet::default();
        let (mut logs, mut reads_by_shard) = (Vec::new(), BTreeMap::<ShardId, Vec<_>>::new());
        for (target, (_, partitions)) in targets.into_iter().zip(topics) {
            for partition in partitions {
                let log = target.clone().and_then(|target| {
                    let partition = target.check_partition(partition)?;
                    if !seen.insert((target.get_id(), partition)) {
                        return Err(RequestError::new(
                            ResponseError::InvalidRequest,
                            "duplicate partition",
                        ));
                    }
                    let (shard_id, source) = (
                        target.get_placement().get_shard_id(partition),
                        Arc::new(target.get_source(partition)),
                    );
                    reads_by_shard.entry(shard_id).or_default().push((
                        logs.len(),
                        source.clone(),
                        target.get_catalog_index(),
                    ));
                    Ok(ConfirmedLog { target, shard_id, source, contents: Prefix::default() })
                });
                logs.push(log);
            }
        }
        let start_read = |(shard_id, reads): (ShardId, Vec<(usize, Arc<LogSource>, u64)>)| {
            let indexes: Vec<_> = reads.iter().map(|(index, ..)| *index).collect();
            let read = self.node.shards.read_confirmed(
                self.get_class().get_priority(),
                shard_id,
                move |machine, _| {
                    Vec::from_iter(reads.iter().map(|(_, source, catalog_index)| {
                        machine.shard.get_contents(source, *catalog_index)
                    }))
                },
            );
            (indexes, read)
        };
        let pages = reads_by_shard.iter().flat_map(|(&shard_id, reads)| {
            reads.chunks(MAX_LOGS_PER_READ).map(move |page| (shard_id, page.to_vec()))
        });
        for (indexes, read) in pages.map(start_read).collect::<Vec<_>>() {
            let outcome = read.await;
            for (position, index) in indexes.into_iter().enumerate() {
                let result = outcome.as_ref().map_err(|&error| RequestError::from(error));
                match (
                    result.and_then(|contents| Ok(contents[position].clone()?)),
                    &mut logs[index],
                ) {
                    (Ok(contents), Ok(log)) => log.contents = contents,
                    (Err(error), log) => *log = Err(error),
                    (Ok(_), Err(_)) => unreachable!("only valid partitions are read"),
                }
            }
        }
        logs
    }

    async fn look_up_offsets(
        &self,
        logs: Vec<Result<ConfirmedLog>>,
        timestamps: Vec<i64>,
    ) -> Vec<Result<Option<RecordPosition>>> {
        let fork_deadline = self.get_fork_deadline();
        let look_up = |(log, timestamp): (Result<ConfirmedLog>, i64)| async move {
            let ConfirmedLog { target, shard_id, source, contents } = log?;
            let (node, class, principal_key) =
                (self.node.clone(), self.principal.get_class(&target), self.principal.key);
            let is_immediate = contents.is_resolved() && matches!(timestamp, LATEST | EARLIEST);
            let lookup = async move {
                look_up_offset(
                    &LogReader { node: &node, class, principal_key, shard_id, source },
                    contents,
                    timestamp,
                )
                .await
            };
            match class {
                _ if is_immediate => lookup.await,
                TrafficClass::Production => {
                    self.node.environment.spawn_with_handle(class.get_worker_pool(), lookup).await
                }
                TrafficClass::Fork => {
                    finish_fork_work(
                        fork_deadline,
                        self.node.environment.spawn_with_handle(class.get_worker_pool(), lookup),
                    )
                    .await
                }
            }
        };
        futures::stream::iter(logs.into_iter().zip(timestamps))
            .map(look_up)
            .buffered(CONCURRENT_LOOKUPS)
            .collect()
            .await
    }

    fn list_log_epochs(&self, logs: &[Result<ConfirmedLog>]) -> Vec<Option<LogEpoch>> {
        let map = self.node.map.load();
        logs.iter().map(|log| log.as_ref().ok()?.target.get_log_epoch(&map)).collect()
    }

    pub(super) async fn list_offsets(
        &mut self,
        version: i16,
        request: ListOffsetsRequest,
    ) -> ListOffsetsResponse {
        let topics = request
            .topics
            .iter()
            .map(|t| (&t.name, t.partitions.iter().map(|p| p.partition_index).collect()))
            .collect();
        let timestamps = request
            .topics
            .iter()
            .flat_map(|topic| &topic.partitions)
            .map(|partition| partition.timestamp)
            .collect();
        let logs = self.confirm_logs(topics).await;
        let epochs = self.list_log_epochs(&logs);
        let mut results = self.look_up_offsets(logs, timestamps).await.into_iter().zip(epochs);
        let mut response = ListOffsetsResponse::default();
        for topic in request.topics {
            let partitions =
                topic.partitions.iter().zip(&mut results).map(|(partition, (result, epoch))| {
                    let mut entry = ListOffsetsPartitionResponse::default()
                        .with_partition_index(partition.partition_index);
                    entry.error_code = split_error(&result).0;
                    if let Ok(Some(record)) = result {
                        (entry.offset, entry.timestamp) = (record.offset, record.timestamp);
                        let epoch = epoch.filter(|_| version >= FIRST_LISTED_EPOCH_VERSION);
                        entry.leader_epoch = epoch.map_or(-1, LogEpoch::get_value);
                    }
                    entry
                });
            response.topics.push(
                ListOffsetsTopicResponse::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name),
            );
        }
        response
    }

    /// Clients only ever saw committed records, so an epoch extends to the end of the log. That of an
    /// earlier log of the name ends at this one's start, where the client then continues.
    pub(super) async fn find_epoch_ends(
        &mut self,
        request: OffsetForLeaderEpochRequest,
    ) -> OffsetForLeaderEpochResponse {
        let topics = request
            .topics
            .iter()
            .map(|t| (&t.topic, t.partitions.iter().map(|p| p.partition).collect()))
            .collect();
        let logs = self.confirm_logs(topics).await;
        let partitions = request.topics.iter().flat_map(|topic| &topic.partitions);
        let (timestamps, epochs): (_, Vec<_>) = (partitions.zip(self.list_log_epochs(&logs)))
            .map(|(partition, epoch)| match epoch {
                Some(epoch) if epoch.supersedes(partition.leader_epoch) => {
                    (EARLIEST, epoch.get_value())
                }
                _ => (LATEST, partition.leader_epoch.max(0)),
            })
            .unzip();
        let mut results = self.look_up_offsets(logs, timestamps).await.into_iter().zip(epochs);
        let mut response = OffsetForLeaderEpochResponse::default();
        for topic in request.topics {
            let partitions =
                topic.partitions.iter().zip(&mut results).map(|(partition, (result, epoch))| {
                    let mut entry = EpochEndOffset::default()
                        .with_partition(partition.partition)
                        .with_error_code(split_error(&result).0);
                    if let Ok(Some(end)) = result {
                        (entry.end_offset, entry.leader_epoch) = (end.offset, epoch);
                    }
                    entry
                });
            response.topics.push(
                OffsetForLeaderTopicResult::default()
                    .with_partitions(partitions.collect())
                    .with_topic(topic.topic),
            );
        }
        response
    }

    fn check_new_start(&self, log: &ConfirmedLog, offset: i64) -> Result<i64> {
        if log.target.is_fork() {
            return Err(RequestError::new(
                ResponseError::PolicyViolation,
                "a fork's records stay while it exists",
            ));
        }
        self.principal.authorize(Access::Manage, &log.target)?;
        match offset {
            LATEST => Ok(log.contents.end),
            _ if (0..=log.contents.end).contains(&offset) => Ok(offset.max(log.contents.start)),
            _ => Err(RequestError::new(ResponseError::OffsetOutOfRange, "")),
        }
    }

    pub(super) async fn delete_records(
        &mut self,
        request: DeleteRecordsRequest,
    ) -> DeleteRecordsResponse {
        let topics = request
            .topics
            .iter()
            .map(|t| (&t.name, t.partitions.iter().map(|p| p.partition_index).collect()))
            .collect();
        let logs = self.confirm_logs(topics).await;
        let (mut name_checks, mut is_relative) = (BTreeMap::new(), false);
        let (mut starts, mut results) = (BTreeMap::<ShardId, Vec<_>>::new(), Vec::new());
        for (log, partition) in
            logs.into_iter().zip(request.topics.iter().flat_map(|topic| &topic.partitions))
        {
            if let Ok(ConfirmedLog { target, .. }) = &log
                && let Entry::Vacant(entry) = name_checks.entry(target.get_id())
            {
                entry.insert(self.check_name_not_reused(target).await);
            }
            is_relative |= partition.offset == LATEST;
            results.push(log.and_then(|log| {
                name_checks[&log.target.get_id()].clone()?;
                let start = self.check_new_start(&log, partition.offset)?;
                starts.entry(log.shard_id).or_default().push((log.source.log_id, start));
                Ok(start)
            }));
        }
        // A late deletion up to the end would take records that followed its retry.
        let sender = is_relative.then_some(&self.principal);
        // After any failure the catalog may have the new starts, which the shards then adopt.
        let commit = if starts.is_empty() {
            Ok(())
        } else {
            advance_starts(&self.node, None, sender, starts).await
        };
        let commit = commit.map_err(|error| RequestError::timed_out(error.message));
        let mut results = results
            .into_iter()
            .map(|result| result.and_then(|start| commit.clone().map(|()| start)));
        let mut response = DeleteRecordsResponse::default();
        for topic in request.topics {
            let partitions =
                topic.partitions.iter().zip(&mut results).map(|(partition, result)| {
                    let entry = DeleteRecordsPartitionResult::default()
                        .with_partition_index(partition.partition_index);
                    entry
                        .with_error_code(split_error(&result).0)
                        .with_low_watermark(result.unwrap_or(-1))
                });
            response.topics.push(
                DeleteRecordsTopicResult::default()
                    .with_partitions(partitions.collect())
                    .with_name(topic.name),
            );
        }
        response
    }
}
