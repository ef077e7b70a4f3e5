//! Resolves and authorizes a session's names, and finds the log that each slot reads.

use std::sync::Arc;

use forklog_access::Permission;
use forklog_cluster::{RequestError, Result};
use forklog_core::ShardId;
use forklog_core::membership::TERM_AND_VERSION_STEP;
use forklog_core::shard::LogSource;
use forklog_groups::LogEpoch;
use forklog_kafka::protocol::ResponseError;
use forklog_logs::{SlotRead, Target};
use smallvec::SmallVec;

use super::followers::add_follower_tokens;
use super::pass::Pass;
use super::session::FetchSession;
use super::workers::{join_reader, spawn_reader};
use crate::client::Client;

pub(super) async fn resolve_session_topics(client: &mut Client, session: &mut FetchSession) {
    let map = client.access.cluster.map.load_full();
    let (mut topic_indexes, mut keys) = (SmallVec::<[usize; 4]>::new(), Vec::new());
    for (index, topic) in
        session.topics.iter().enumerate().filter(|(_, topic)| topic.member_count > 0)
    {
        // A topic that is still in the map still has its name, but can have more partitions or a new epoch.
        if !matches!(&topic.target, Ok(Target::Topic(known)) if map.get_topic_by_id(known.placement.root_id).is_some_and(|current| (current.placement, current.truncation_count) == (known.placement, known.truncation_count)))
        {
            topic_indexes.push(index);
            keys.push(client.create_key(&topic.name, topic.uuid));
        }
    }
    if !keys.is_empty() {
        for (index, target) in
            topic_indexes.into_iter().zip(Box::pin(client.resolve_all(keys, Permission::Use)).await)
        {
            let authorize = |target| client.principal.authorize_consumer(&target).map(|()| target);
            let target = target.and_then(authorize);
            session.set_target(index, target);
        }
    }
}

/// Fails if the client may mean an earlier log of the slot's name.
fn build_source(
    client: &Client,
    session: &FetchSession,
    slot_index: u32,
) -> Result<(ShardId, Arc<LogSource>)> {
    let slot = &session.slots[slot_index as usize];
    let target = session.topics[slot.topic_index].target.as_ref().map_err(Clone::clone)?;
    let partition = target.check_partition(slot.partition)?;
    let (shard_id, source) =
        (target.get_shard_id(&client.access.cluster, partition), target.get_source(partition));
    if !target.may_repeat_offsets() {
        return Ok((shard_id, Arc::new(source)));
    }
    let routes = client.create_routes();
    let leader_version = routes.get_leader_version(shard_id);
    let has_old_metadata = LogEpoch::identifies_log(slot.leader_epoch)
        && slot.leader_epoch < target.get_leader_epoch(leader_version);
    // kafka-python can fetch before it has validated its position.
    if slot.fetch_offset > 0 && target.get_log_epoch().supersedes(slot.last_fetched_epoch) {
        let message = "the offset belongs to a topic or fork that was dropped";
        return Err(RequestError::new(ResponseError::OffsetOutOfRange, message));
    }
    if has_old_metadata {
        // The client then refreshes its metadata, and validates its position.
        return Err(RequestError::new(
            ResponseError::FencedLeaderEpoch,
            "the metadata is outdated",
        ));
    }
    Ok((shard_id, Arc::new(source)))
}

/// Whether a forced recovery can have truncated the log since `leader_epoch`. One raises the term by
/// `TERM_AND_VERSION_STEP`, from that of a survivor, which can have missed some elections.
fn may_precede_recovery(
    client: &Client,
    target: &Target,
    shard_id: ShardId,
    leader_epoch: i32,
) -> bool {
    let current_epoch =
        target.get_leader_epoch(client.create_routes().get_leader_version(shard_id));
    LogEpoch::identifies_log(leader_epoch)
        && current_epoch - leader_epoch >= (TERM_AND_VERSION_STEP / 2) as i32
}

/// Builds the sources that `slot_indexes` lack, and returns the reads of the slots that have one.
pub(super) async fn prepare_reads(
    client: &Client,
    session: &mut FetchSession,
    slot_indexes: &[u32],
    pass: &mut Pass,
) -> Vec<SlotRead> {
    let mut resolutions = Vec::new();
    for &slot_index in slot_indexes {
        let slot = &mut session.slots[slot_index as usize];
        if let Some((shard_id, source)) = &mut slot.source {
            // A split can have moved the partition.
            if let Ok(target) = &session.topics[slot.topic_index].target {
                *shard_id = target.get_shard_id(&client.access.cluster, source.log_id.partition);
            }
            continue;
        }
        // kafka-python can fetch with new metadata before it has validated its position.
        if let Ok(target) = &session.topics[slot.topic_index].target
            && target.get_log_epoch().may_be_truncated(slot.last_fetched_epoch)
            && !std::mem::replace(&mut slot.is_validation_requested, true)
        {
            let message = "last_fetched_epoch is from before a restore or a forced recovery";
            let error = RequestError::new(ResponseError::FencedLeaderEpoch, message);
            pass.add_failure(slot_index, error);
            continue;
        }
        match build_source(client, session, slot_index) {
            Err(error) => pass.add_failure(slot_index, error),
            Ok((shard_id, source)) if source.prefix.is_resolved() => {
                session.slots[slot_index as usize].source = Some((shard_id, source));
            }
            Ok((shard_id, source)) => {
                let task = spawn_reader(client, session, slot_index, source, |reader| {
                    Box::pin(async move { Ok(reader.resolve_source().await?.address.source) })
                });
                resolutions.push((slot_index, shard_id, task));
            }
        }
    }
    let fork_deadline = client.get_fork_deadline();
    for (slot_index, shard_id, task) in resolutions {
        match join_reader(client, task, fork_deadline).await {
            Ok(source) => session.slots[slot_index as usize].source = Some((shard_id, source)),
            Err(error) => pass.add_failure(slot_index, error),
        }
    }
    add_follower_tokens(client, session, slot_indexes).await;
    let (session, principal) = (&session, &client.principal);
    let create_read = |slot_index: u32| {
        let slot = &session.slots[slot_index as usize];
        let (shard_id, source) = slot.source.clone()?;
        let target = session.topics[slot.topic_index].target.as_ref().ok()?;
        // With `last_fetched_epoch`, a client such as a link relies on the broker to report truncation.
        // Any other validates its position once it has the new leader epoch.
        if (slot.last_fetched_epoch >= 0 || target.get_log_epoch().follows_truncation())
            && may_precede_recovery(client, target, shard_id, slot.leader_epoch)
        {
            let message = "the metadata may be from before a restore or a forced recovery";
            pass.add_failure(
                slot_index,
                RequestError::new(ResponseError::FencedLeaderEpoch, message),
            );
            return None;
        }
        let address = principal.create_address(target, shard_id, source);
        let (fetch_offset, max_bytes) = (slot.fetch_offset, session.get_max_read_bytes(slot_index));
        let watch_token = (!slot.is_watched).then(|| Arc::downgrade(&slot.watch_token));
        let is_continuation = slot.continuation_offset == Some(fetch_offset);
        let follower_token = session.follower_tokens.get(&shard_id).filter(|_| !target.is_fork());
        Some(SlotRead {
            slot_index,
            address,
            fetch_offset,
            max_bytes,
            is_continuation,
            watch_token,
            follower_token: follower_token.cloned().flatten(),
        })
    };
    slot_indexes.iter().copied().filter_map(create_read).collect()
}
