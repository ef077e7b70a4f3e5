//! ListOffsets, OffsetForLeaderEpoch and DeleteRecords. Each answer is confirmed by a quorum.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use forklog_access::{AuditedAction, Permission};
use forklog_api::{CLEANUP_POLICY, EARLIER_EPOCH_TAG, TOPIC_ID_TAG};
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::CatalogCommand;
use forklog_core::fork::Prefix;
use forklog_core::{LogId, ShardId, TopicId};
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
use forklog_logs::{Isolation, PartitionReader, Target};
use forklog_operations::find_truncation_end;
use futures::StreamExt;
use futures::future::try_join_all;
use uuid::Uuid;

use crate::client::Client;
use crate::deadlines::finish_fork_work;
use crate::responses::split_error;

const LATEST: i64 = -1;
const EARLIEST: i64 = -2;
const MAX_TIMESTAMP: i64 = -3;
const EARLIEST_LOCAL: i64 = -4;
/// The first version of ListOffsets that returns a leader epoch.
const FIRST_LISTED_EPOCH_VERSION: i16 = 4;
const CONCURRENT_LOOKUPS: usize = 32;

/// A partition's records, as its leader has confirmed them.
struct ConfirmedLog {
    target: Target,
    address: PartitionAddress,
    contents: Prefix,
}

/// Returns `None` if no record matches.
async fn look_up_offset(
    reader: &PartitionReader<'_>,
    contents: Prefix,
    (timestamp, isolation): (i64, Isolation),
) -> Result<Option<RecordPosition>> {
    let mut contents = reader.resolve_prefix(contents).await?;
    if isolation == Isolation::ReadCommitted {
        contents.end = contents.get_stable_end();
    }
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

/// Returns one result for each partition of each topic, in order.
async fn confirm_logs(
    client: &mut Client,
    topics: Vec<(&TopicName, Vec<i32>)>,
    permission: Permission,
) -> Vec<Result<ConfirmedLog>> {
    let keys: Vec<_> =
        topics.iter().map(|(name, _)| client.create_key(name, Uuid::nil())).collect();
    let targets = client.resolve_all(keys, permission).await;
    let mut seen = forklog_env::HashSet::default();
    let mut logs = Vec::new();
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
                let source = target.get_source(partition).into();
                let shard_id = target.get_shard_id(&client.access.cluster, partition);
                Ok((client.principal.create_address(&target, shard_id, source), target))
            });
            logs.push(log);
        }
    }
    let addresses = logs.iter().flatten().map(|(address, _)| address.clone()).collect();
    let mut contents =
        client.access.reader.confirm_contents(client.get_class(), addresses).await.into_iter();
    let add_contents = |log: Result<(PartitionAddress, Target)>| {
        let (address, target) = log?;
        let contents = contents.next().expect("each address has a result")?;
        Ok(ConfirmedLog { target, address, contents })
    };
    logs.into_iter().map(add_contents).collect()
}

async fn look_up_offsets(
    client: &Client,
    logs: Vec<Result<ConfirmedLog>>,
    timestamps: Vec<i64>,
    isolation: Isolation,
) -> Vec<Result<Option<RecordPosition>>> {
    let fork_deadline = client.get_fork_deadline();
    let look_up = |(log, timestamp): (Result<ConfirmedLog>, i64)| async move {
        let ConfirmedLog { address, contents, .. } = log?;
        let (access, class) = (client.access.clone(), address.class);
        let is_immediate = contents.is_resolved() && matches!(timestamp, LATEST | EARLIEST);
        let lookup = async move {
            look_up_offset(&access.open_partition(address), contents, (timestamp, isolation)).await
        };
        match class {
            _ if is_immediate => lookup.await,
            TrafficClass::Production => {
                client
                    .access
                    .cluster
                    .environment
                    .spawn_with_handle(class.get_worker_pool(), lookup)
                    .await
            }
            TrafficClass::Fork => {
                finish_fork_work(
                    fork_deadline,
                    client
                        .access
                        .cluster
                        .environment
                        .spawn_with_handle(class.get_worker_pool(), lookup),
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

fn list_log_epochs(logs: &[Result<ConfirmedLog>]) -> Vec<Option<LogEpoch>> {
    logs.iter().map(|log| Some(log.as_ref().ok()?.target.get_log_epoch())).collect()
}

pub(crate) async fn list_offsets(
    client: &mut Client,
    version: i16,
    request: ListOffsetsRequest,
) -> ListOffsetsResponse {
    let topics = request
        .topics
        .iter()
        .map(|t| (&t.name, t.partitions.iter().map(|p| p.partition_index).collect()))
        .collect();
    let timestamps: Vec<_> = request
        .topics
        .iter()
        .flat_map(|topic| &topic.partitions)
        .map(|partition| partition.timestamp)
        .collect();
    // Any other lookup shows a record's timestamp.
    let is_range = |timestamp: &i64| matches!(*timestamp, LATEST | EARLIEST | EARLIEST_LOCAL);
    let permission =
        if timestamps.iter().all(is_range) { Permission::ReadOffsets } else { Permission::Use };
    let logs = confirm_logs(client, topics, permission).await;
    let epochs = list_log_epochs(&logs);
    let isolation = Isolation::from_level(request.isolation_level);
    let mut results =
        look_up_offsets(client, logs, timestamps, isolation).await.into_iter().zip(epochs);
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

/// Clients only ever saw committed records, so an epoch extends to the end of the log, or to its
/// truncation. With `name.reuse`, that of an earlier log ends at this one's start. The client continues
/// at that end if its position is past it.
pub(crate) async fn find_epoch_ends(
    client: &mut Client,
    request: OffsetForLeaderEpochRequest,
) -> OffsetForLeaderEpochResponse {
    let topics = request
        .topics
        .iter()
        .map(|t| (&t.topic, t.partitions.iter().map(|p| p.partition).collect()))
        .collect();
    let logs = confirm_logs(client, topics, Permission::ReadOffsets).await;
    let partitions = request.topics.iter().flat_map(|topic| &topic.partitions);
    let requested_epochs = Vec::from_iter(partitions.map(|partition| partition.leader_epoch));
    let (client, mut queries) = (&*client, Vec::new());
    for (log, &epoch) in logs.iter().zip(&requested_epochs) {
        queries.push(async move {
            let ConfirmedLog { target, address, .. } = log.as_ref().map_err(Clone::clone)?;
            let end =
                find_truncation_end(&client.access, target, address.clone(), epoch, None).await?;
            let is_same_log = target.get_log_epoch().find_earlier_truncation_count(epoch).is_some();
            Ok::<_, RequestError>((end, is_same_log))
        });
    }
    let truncation_ends: Vec<_> =
        futures::stream::iter(queries).buffered(CONCURRENT_LOOKUPS).collect().await;
    let select_bound = |(epoch, log_epoch): (i32, Option<LogEpoch>)| match log_epoch {
        Some(log_epoch) if log_epoch.supersedes(epoch) => (EARLIEST, log_epoch.get_value()),
        _ => (LATEST, epoch.max(0)),
    };
    let (timestamps, epochs): (Vec<_>, Vec<_>) =
        requested_epochs.into_iter().zip(list_log_epochs(&logs)).map(select_bound).unzip();
    let mut results = look_up_offsets(client, logs, timestamps, Isolation::ReadUncommitted)
        .await
        .into_iter()
        .zip(truncation_ends)
        .map(|(end, truncation_end)| Ok((end?, truncation_end?)))
        .zip(epochs);
    let mut response = OffsetForLeaderEpochResponse::default();
    for topic in request.topics {
        let partitions =
            topic.partitions.iter().zip(&mut results).map(|(partition, (result, epoch))| {
                let mut entry = EpochEndOffset::default()
                    .with_partition(partition.partition)
                    .with_error_code(split_error(&result).0);
                if let Ok((Some(end), (truncation_end, is_same_log))) = result {
                    entry.end_offset = truncation_end.unwrap_or(end.offset);
                    entry.leader_epoch = epoch;
                    if is_same_log {
                        entry.unknown_tagged_fields.insert(EARLIER_EPOCH_TAG, Default::default());
                    }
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

fn check_new_start(log: &ConfirmedLog, offset: i64) -> Result<i64> {
    if log.target.is_fork() {
        return Err(RequestError::new(
            ResponseError::PolicyViolation,
            "a fork's records stay while it exists",
        ));
    }
    if let Some(policy) =
        log.target.get_kafka_config(CLEANUP_POLICY).filter(|policy| !policy.contains("delete"))
    {
        let message = format!("{CLEANUP_POLICY}={policy} keeps each key's latest record");
        return Err(RequestError::new(ResponseError::PolicyViolation, message));
    }
    match offset {
        LATEST => Ok(log.contents.end),
        _ if (0..=log.contents.end).contains(&offset) => Ok(offset.max(log.contents.start)),
        _ => Err(RequestError::new(ResponseError::OffsetOutOfRange, "")),
    }
}

/// Commits one topic's new `starts` with an audit event. Its shards apply them afterwards.
async fn commit_audited_starts(
    client: &Client,
    name: String,
    starts: Vec<(LogId, i64)>,
    is_relative: bool,
) -> Result<()> {
    let offsets = starts.iter().map(|(log_id, start)| format!("{}:{start}", log_id.partition));
    let detail = format!("before={}", Vec::from_iter(offsets).join(","));
    let action = AuditedAction::new("topic.delete_records", &name).with_detail(detail);
    // An audited command is always guarded, and a guard refuses only a late `AdvanceStarts`. A
    // late deletion up to absolute offsets is harmless, so it uses the other command.
    let command = match is_relative {
        true => CatalogCommand::AdvanceStarts { map_version: None, starts },
        false => CatalogCommand::ExpireRecords { configs: Vec::new(), starts },
    };
    let command = client.access.guards.audit_command(&client.principal, action, command);
    commit_command(&client.access.cluster, TrafficClass::Production, command).await?.result?;
    Ok(())
}

pub(crate) async fn delete_records(
    client: &mut Client,
    request: DeleteRecordsRequest,
) -> DeleteRecordsResponse {
    let topics = request
        .topics
        .iter()
        .map(|t| (&t.name, t.partitions.iter().map(|p| p.partition_index).collect()))
        .collect();
    // The topics' policies decide.
    let lease = client.access.cluster.wait_for_append_lease().await;
    let logs = confirm_logs(client, topics, Permission::Manage).await;
    let logs = Vec::from_iter(logs.into_iter().map(|log| lease.clone().and(log)));
    let (mut name_checks, mut is_relative) = (BTreeMap::new(), false);
    let (mut starts, mut results) = (BTreeMap::<ShardId, Vec<_>>::new(), Vec::new());
    let mut advanced_topics = BTreeMap::<TopicId, (String, Vec<_>)>::new();
    let entries = request.topics.iter().flat_map(|topic| {
        let expected_uuid = topic.unknown_tagged_fields.get(&TOPIC_ID_TAG);
        topic.partitions.iter().zip(std::iter::repeat(expected_uuid))
    });
    for (log, (partition, expected_uuid)) in logs.into_iter().zip(Vec::from_iter(entries)) {
        if let Ok(ConfirmedLog { target, .. }) = &log
            && let Entry::Vacant(entry) = name_checks.entry(target.get_id())
        {
            let result = client.check_name_not_reused(target).await;
            entry.insert(client.handle_late_refusal(result));
        }
        is_relative |= partition.offset == LATEST;
        results.push(log.and_then(|log| {
            let uuid = client.encode_topic_id(log.target.get_id());
            if expected_uuid.is_some_and(|expected| expected[..] != uuid.as_bytes()[..]) {
                return Err(RequestError::new(ResponseError::UnknownTopicOrPartition, ""));
            }
            name_checks[&log.target.get_id()].clone()?;
            let start = check_new_start(&log, partition.offset)?;
            let PartitionAddress { shard_id, source, .. } = log.address;
            starts.entry(shard_id).or_default().push((source.log_id, start));
            if start > log.contents.start {
                let (_, topic_starts) = advanced_topics
                    .entry(log.target.get_id())
                    .or_insert_with(|| (log.target.get_name().into(), Vec::new()));
                topic_starts.push((source.log_id, start));
            }
            Ok(start)
        }));
    }
    // A late deletion up to the end would take records that followed its retry.
    let guard = is_relative
        .then(|| client.access.guards.create_guard(&client.principal, TrafficClass::Production));
    // After any failure the catalog may have the new starts, which the shards then adopt.
    let audited_commits = advanced_topics
        .into_values()
        .map(|(name, starts)| commit_audited_starts(client, name, starts, is_relative));
    let mut commit = try_join_all(audited_commits).await.map(drop);
    if commit.is_ok() && !starts.is_empty() {
        commit = client.access.appender.delete_records(guard, starts).await;
    }
    let commit = client.handle_late_refusal(commit);
    let commit = commit.map_err(|error| RequestError::timed_out(error.message));
    let mut results =
        results.into_iter().map(|result| result.and_then(|start| commit.clone().map(|()| start)));
    let mut response = DeleteRecordsResponse::default();
    for topic in request.topics {
        let partitions = topic.partitions.iter().zip(&mut results).map(|(partition, result)| {
            let entry = DeleteRecordsPartitionResult::default()
                .with_partition_index(partition.partition_index);
            entry.with_error_code(split_error(&result).0).with_low_watermark(result.unwrap_or(-1))
        });
        response.topics.push(
            DeleteRecordsTopicResult::default()
                .with_partitions(partitions.collect())
                .with_name(topic.name),
        );
    }
    response
}
