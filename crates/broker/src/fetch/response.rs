//! Encodes what a fetch has read.

use std::collections::BTreeSet;

use forklog_access::Direction;
use forklog_cluster::{RequestError, TrafficClass};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::fetch_response::NodeEndpoint;
use forklog_kafka::records::StoredBatch;
use forklog_kafka::wire::{FetchedPartition, OutputBuffer, encode_fetch_response};

use super::pass::{Content, count_bytes};
use super::replays::ReplayProgress;
use super::session::FetchSession;
use crate::client::Client;
use crate::discovery::{check_metadata_age, check_route};
use crate::responses::describe_brokers;

const FIRST_ENDPOINTS_VERSION: i16 = 16;

/// The size of the records from the end of `batches` to `end_offset`, if they are like those.
fn estimate_unread_bytes(batches: &[StoredBatch], end_offset: i64) -> usize {
    let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return 0 };
    let record_count = (last.get_end_offset() - first.base_offset).max(1) as usize;
    let unread_count = (end_offset - last.get_end_offset()).max(0) as usize;
    (count_bytes(batches) / record_count).saturating_mul(unread_count)
}

fn describe_slot(
    client: &Client,
    session: &mut FetchSession,
    replay: &mut ReplayProgress,
    slot_index: u32,
    content: Content,
) -> FetchedPartition {
    let slot = &mut session.slots[slot_index as usize];
    let topic = &session.topics[slot.topic_index];
    let class = topic
        .target
        .as_ref()
        .map_or(client.get_class(), |target| client.principal.get_class(target));
    let metrics = client.access.metrics.get_class(class);
    let mut partition = FetchedPartition {
        topic_name: topic.name.clone(),
        topic_id: topic.uuid,
        partition: slot.partition,
        high_watermark: slot.offsets.end,
        unstable_offset: slot.unstable_offset,
        log_start_offset: slot.offsets.start,
        preferred_replica: slot.preferred_replica.take().map(|node_id| node_id as i32),
        ..FetchedPartition::default()
    };
    slot.reported_offsets = Some(slot.offsets.clone());
    match content {
        Content::Batches(mut batches) => {
            if let Some(last_batch) = batches.last() {
                slot.continuation_offset = Some(last_batch.get_end_offset());
            }
            if let Ok(log) = &topic.target {
                let epoch = log.get_log_epoch();
                batches.iter_mut().for_each(|batch| batch.leader_epoch = epoch.get_value());
            }
            let byte_count = count_bytes(&batches) as u64;
            if slot.continuation_offset == Some(slot.offsets.end) {
                slot.sampled_bytes += byte_count;
            }
            metrics.fetched_bytes.inc_by(byte_count);
            if let Ok(target) = &topic.target {
                let (meter, log) =
                    (&client.access.metrics.throughput, (target, slot.partition as u32));
                meter.add_bytes(Direction::Fetch, &client.principal, log, byte_count);
            }
            client.access.reader.record_served_bytes(byte_count as usize);
            if class == TrafficClass::Fork {
                client.access.security.charge_replay(&client.principal, byte_count);
                let unread_bytes = estimate_unread_bytes(&batches, slot.offsets.end);
                replay.add_unread_bytes(unread_bytes);
            }
            if let Ok(target) = &topic.target {
                client.broker.record_read(target, slot.partition as u32, byte_count);
            }
            partition.batches = batches;
        }
        Content::Failed(error) => {
            metrics.fetch_errors.record_error(&error);
            (partition.error_code, partition.high_watermark, partition.log_start_offset) =
                (error.code, -1, -1);
            (slot.reported_offsets, partition.preferred_replica) = (None, None);
            partition.unstable_offset = None;
            if let (Ok(target), Some((shard_id, _)), true) =
                (&topic.target, &slot.source, error.is(ResponseError::NotLeaderOrFollower))
            {
                partition.current_leader = client.find_other_leader(target, *shard_id);
            }
        }
        Content::Empty | Content::Planned(_) => {}
    }
    partition
}

/// Gives one partition the error that makes the client refresh its metadata, if that is due. All
/// get it if the client belongs to other nodes.
fn request_metadata_refresh(
    client: &mut Client,
    session: &FetchSession,
    contents: &mut Vec<(u32, Content)>,
) {
    let sources =
        session.slots.iter().filter_map(|slot| slot.source.as_ref().filter(|_| slot.is_member));
    let read_logs = sources.map(|(_, source)| (source.root_id, source.log_id));
    let (error, max_count) = match (check_route(client), check_metadata_age(client, read_logs)) {
        (Err(error), _) => (error, usize::MAX),
        (_, Err(error)) => (error, 1),
        _ => return,
    };
    if contents.is_empty() {
        let slot_index = session.slots.iter().position(|slot| slot.is_member);
        contents.extend(slot_index.map(|slot_index| (slot_index as u32, Content::Empty)));
    }
    let valid_contents =
        contents.iter_mut().filter(|(_, content)| !matches!(content, Content::Failed(_)));
    for (_, content) in valid_contents.take(max_count) {
        *content = Content::Failed(error.clone());
    }
}

/// A client can take a response without records for the end of each log that has no error. So
/// each slot that was deferred, delayed or not admitted then gets a retriable one. Call it after
/// every step that can replace records with an error.
fn fail_unread_slots(session: &FetchSession, contents: &mut Vec<(u32, Content)>) {
    let dirty_slots = &session.dirty_slots;
    if dirty_slots.is_empty() || contents.iter().any(|(_, content)| content.count_bytes() > 0) {
        return;
    }
    let mut unread = BTreeSet::from_iter(dirty_slots.iter().copied());
    unread.retain(|&slot_index| session.slots[slot_index as usize].preferred_replica.is_none());
    contents.retain(|(slot_index, content)| {
        if matches!(content, Content::Failed(_)) {
            unread.remove(slot_index);
        }
        !unread.contains(slot_index)
    });
    let error = RequestError::not_leader("the fetch ended before this partition was read; retry");
    contents.extend(unread.into_iter().map(|index| (index, Content::Failed(error.clone()))));
}

/// A full response lists every partition; an incremental one, those with news.
pub(super) fn encode_fetch(
    client: &mut Client,
    session: &mut FetchSession,
    replay: &mut ReplayProgress,
    (correlation_id, version): (i32, i16),
    is_full: bool,
    mut contents: Vec<(u32, Content)>,
    output: &mut OutputBuffer,
) {
    request_metadata_refresh(client, session, &mut contents);
    fail_unread_slots(session, &mut contents);
    if is_full {
        let mut by_slot: forklog_env::HashMap<_, _> = contents.drain(..).collect();
        let members = session.full_request.iter();
        contents.extend(
            members.map(|slot_index| {
                (*slot_index, by_slot.remove(slot_index).unwrap_or(Content::Empty))
            }),
        );
    } else {
        contents.sort_by_key(|(slot_index, _)| session.slots[*slot_index as usize].topic_index);
    }
    // `collect` would shrink the allocation of `contents`, which takes longer.
    let mut partitions = Vec::with_capacity(contents.len());
    for (slot_index, content) in contents {
        partitions.push(describe_slot(client, session, replay, slot_index, content));
    }
    let mut endpoints = Vec::new();
    if version < FIRST_ENDPOINTS_VERSION && !client.profile.resolves_leader_hints() {
        partitions.iter_mut().for_each(|partition| partition.current_leader = None);
    } else if partitions.iter().any(|partition| partition.current_leader.is_some()) {
        endpoints = describe_brokers!(client.create_routes(), NodeEndpoint, with_node_id);
    }
    encode_fetch_response(output, correlation_id, version, 0, session.id, &partitions, &endpoints);
}
