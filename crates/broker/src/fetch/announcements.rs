//! Announces a connection's positions in dropped logs to all nodes.
//!
//! A client can move all its partitions to new leaders after one error, so an announcement also
//! prompts the client's other connections to make theirs. It ends when a node has refused the
//! position, or when its client closes the connection.

use std::io;
use std::time::Duration;

use forklog_cluster::Result;
use forklog_cluster::protocol::{OpenPosition, PositionKey, RELEASE_0_3_VERSION, ReaderState};
use forklog_core::shard::LogSource;
use forklog_core::{ShardId, TopicId, compute_digest};
use forklog_logs::{LogChange, Target};
use forklog_replication::ReplicaError;
use futures::future::RemoteHandle;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::pass::{Content, Pass};
use crate::connection::Connection;
use crate::lost_positions::{
    ReaderStates, compute_reader_digest, compute_refusal_digest, select_keys,
};
use crate::session::{Announcer, FetchSession};

/// A response waits this long at most for the other nodes.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// It then waits this long for the announcements of the client's other connections.
const SIBLING_DELAY: Duration = Duration::from_millis(50);
/// Above the number of retries after which kafkajs restarts its consumer.
const MAX_REFUSAL_COUNT: u8 = 8;

/// See [`OpenPosition::fork_origin`].
fn find_fork_origin(target: &Target, source: &LogSource) -> Option<(TopicId, i64)> {
    let Target::Fork { descriptor, .. } = target else { return None };
    let is_fixed = !descriptor.prefixes.is_continuous() && source.prefix.is_resolved();
    is_fixed.then_some((descriptor.parent_id, source.prefix.end))
}

impl FetchSession {
    /// Whether the client never shows the log of its position in the slot.
    fn is_position_eager(&self, slot_index: u32) -> bool {
        !self.checks_epochs
            && self.topics[self.slots[slot_index as usize].topic_index].uuid.is_nil()
    }

    /// Returns the ID of a log that another connection of the client has lost. Cancel-safe.
    pub(crate) async fn wait_for_lost_log(&mut self) -> Option<TopicId> {
        self.announcer.as_mut()?.receive_log_id().await
    }
}

impl Connection {
    fn compute_position_digest(&mut self, slot_index: u32, offset: i64) -> u64 {
        let client_digest = self.open_announcer().client_digest;
        let slot = &self.fetch_session.slots[slot_index as usize];
        let name_hash = self.fetch_session.topics[slot.topic_index].name_hash;
        u64::from_le_bytes(compute_digest(&(client_digest, name_hash, slot.partition, offset)))
    }

    /// Call it for each slot of a response.
    pub(crate) fn record_open_position(&mut self, slot_index: u32) {
        let slot = &mut self.fetch_session.slots[slot_index as usize];
        let topic = &self.fetch_session.topics[slot.topic_index];
        if let (Some(position), Some((_, source)), Ok(target)) =
            (&mut slot.position, &slot.source, &topic.target)
            && position.log_id == source.log_id.owner_id
        {
            position.fork_origin = find_fork_origin(target, source);
        }
        let position =
            slot.position.and_then(|position| position.to_open_position(!topic.uuid.is_nil()));
        let key = (topic.name_hash, slot.partition);
        let is_eager = self.fetch_session.is_position_eager(slot_index);
        self.open_announcer().set_open_position(key, position, is_eager);
    }

    fn compute_slot_digest(&mut self, slot_index: u32) -> u64 {
        let slot = &self.fetch_session.slots[slot_index as usize];
        let key = (self.fetch_session.topics[slot.topic_index].name_hash, slot.partition);
        compute_reader_digest(self.open_announcer().client_digest, key)
    }

    /// The client's positions that the slots without a source among `slot_indexes` may continue.
    pub(crate) async fn fetch_reader_states(
        &mut self,
        slot_indexes: &[u32],
    ) -> Result<ReaderStates> {
        let mut readers = Vec::new();
        for &slot_index in slot_indexes {
            let slot = &self.fetch_session.slots[slot_index as usize];
            if let (None, Ok(target)) =
                (&slot.source, &self.fetch_session.topics[slot.topic_index].target)
                && target.may_have_predecessor()
            {
                let log_id = target.get_id();
                readers.push((self.compute_slot_digest(slot_index), log_id));
            }
        }
        if readers.is_empty() {
            return Ok(ReaderStates::new());
        }
        let (positions, cluster) =
            (&self.client.broker.lost_positions, &self.client.access.cluster);
        Box::pin(positions.fetch_reader_states(cluster, &readers)).await
    }

    /// Call it when the connection ends with `error`.
    pub(crate) fn release_open_positions(&mut self, error: &io::Error) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        if let Some(announcer) = &mut self.fetch_session.announcer
            && matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
        {
            announcer.withdraw_open_positions();
        }
    }

    pub(crate) fn open_announcer(&mut self) -> &mut Announcer {
        self.fetch_session.announcer.get_or_insert_with(|| Announcer::new(&self.client))
    }

    /// Returns the next change of a watched log, or `None` at `deadline`.
    pub(crate) async fn wait_for_change(&mut self, deadline: Instant) -> Option<LogChange> {
        loop {
            let FetchSession { changes, announcer, .. } = &mut self.fetch_session;
            tokio::select! {
                biased;
                change = timeout_at(deadline, changes.recv()) => return change.ok()?,
                Some(log_id) = announcer.as_mut()?.receive_log_id() => self.announce_lost_log(log_id),
            }
        }
    }

    pub(crate) fn announce_lost_log(&mut self, log_id: TopicId) {
        for slot_index in 0..self.fetch_session.slots.len() {
            let slot = &self.fetch_session.slots[slot_index];
            let is_fetched_by_id = !self.fetch_session.topics[slot.topic_index].uuid.is_nil();
            if let Some(position) = slot.position.filter(|position| position.log_id == log_id)
                && position.is_exposed(position.offset, is_fetched_by_id)
            {
                let digest = self.compute_position_digest(slot_index as u32, position.offset);
                self.open_announcer().add_position(digest, log_id);
            }
        }
        self.open_announcer().send_changes().into_iter().for_each(RemoteHandle::forget);
    }

    /// Returns whether the slot's offset continues a position that the client had in a log before
    /// `log_id`, on this connection or an announcing one. The position is then forgotten.
    pub(crate) fn take_lost_position(
        &mut self,
        slot_index: u32,
        shard_id: ShardId,
        log_id: TopicId,
        states: &Result<ReaderStates>,
    ) -> Result<bool> {
        let position = self.fetch_session.find_position(slot_index);
        if position.is_some_and(|position| position.log_id == log_id) {
            return Ok(false);
        }
        let states = states.as_ref().map_err(Clone::clone)?;
        let is_lost = self.claim_lost_position(slot_index, shard_id, log_id, states)?
            || self.is_refusal_pending(slot_index, log_id)?;
        if is_lost {
            self.record_refusal(slot_index, log_id);
        } else {
            self.fetch_session.slots[slot_index as usize].refusal_count = 0;
            self.withdraw_earlier_copies(slot_index, log_id, states);
        }
        Ok(is_lost)
    }

    fn describe_refusal(
        &mut self,
        slot_index: u32,
        log_id: TopicId,
    ) -> (PositionKey, OpenPosition) {
        let digest = compute_refusal_digest(self.compute_slot_digest(slot_index));
        let offset = self.fetch_session.slots[slot_index as usize].fetch_offset;
        (
            PositionKey { digest, announcer_id: self.open_announcer().id },
            OpenPosition { log_id, min_offset: offset, max_offset: offset, fork_origin: None },
        )
    }

    /// kafkajs resets a position with a commit, and fetches the same offset again if that fails. So
    /// its refusal lasts until its next OffsetFetch, which only a coordinator of release 0.3 reports.
    fn record_refusal(&mut self, slot_index: u32, log_id: TopicId) {
        // aiokafka has the same version of Fetch, but starts with another of ApiVersions.
        if self.client.is_fetch_only
            && !self.client.has_api_versions_0
            && self.client.access.cluster.map.load().protocol_version >= RELEASE_0_3_VERSION
        {
            let count = &mut self.fetch_session.slots[slot_index as usize].refusal_count;
            *count = count.saturating_add(1);
            let (key, position) = self.describe_refusal(slot_index, log_id);
            self.open_announcer().publish_refusal(key, position);
        }
    }

    fn is_refusal_pending(&mut self, slot_index: u32, log_id: TopicId) -> Result<bool> {
        let refusal_count = self.fetch_session.slots[slot_index as usize].refusal_count;
        if !self.client.is_fetch_only || !(1..MAX_REFUSAL_COUNT).contains(&refusal_count) {
            return Ok(false);
        }
        let (key, position) = self.describe_refusal(slot_index, log_id);
        let copy = self.client.broker.lost_positions.find_copy(key)?;
        Ok(copy.is_some_and(|copy| copy.position == position))
    }

    /// Consumers with one client ID count as one reader. Once that reads the log `log_id`, its
    /// positions in earlier logs could refuse its valid offsets on a new connection. An eager position
    /// in `log_id` prevents that, so the earlier ones then only shrink to their last offset.
    fn withdraw_earlier_copies(&mut self, slot_index: u32, log_id: TopicId, states: &ReaderStates) {
        let is_eager = self.fetch_session.is_position_eager(slot_index);
        let entries = states.range(select_keys(self.compute_slot_digest(slot_index)));
        for (&key, state) in entries.filter(|(_, state)| state.copy.position.log_id < log_id) {
            let (mut copy, positions) = (state.copy, &self.client.broker.lost_positions);
            if !is_eager {
                positions.change_copy(key, None);
            } else if copy.position.min_offset < copy.position.max_offset {
                copy.position.min_offset = copy.position.max_offset;
                positions.change_copy(key, Some(copy));
            }
        }
    }

    fn claim_lost_position(
        &mut self,
        slot_index: u32,
        shard_id: ShardId,
        log_id: TopicId,
        states: &ReaderStates,
    ) -> Result<bool> {
        let session = &mut self.fetch_session;
        if session.slots[slot_index as usize].fetch_offset <= 0 {
            return Ok(false);
        }
        // After an out-of-range error, aiokafka keeps asking the same node for an offset.
        if !self.client.access.reader.serves_shard(shard_id) {
            return Err(ReplicaError::NotLeader.into());
        }
        let fetch_offset = session.slots[slot_index as usize].fetch_offset;
        let digest = self.compute_position_digest(slot_index, fetch_offset);
        let is_exposed = self.fetch_session.find_exposed_log_id(slot_index).is_some();
        let (own_id, reader_digest) =
            (self.open_announcer().id, self.compute_slot_digest(slot_index));
        let slot = &mut self.fetch_session.slots[slot_index as usize];
        let topic = &self.fetch_session.topics[slot.topic_index];
        let fork_origin = (topic.target.as_ref().ok())
            .and_then(|target| find_fork_origin(target, &target.get_source(slot.partition as u32)));
        let is_outdated =
            |position: &OpenPosition| position.is_outdated_at(fetch_offset, log_id, fork_origin);
        let own_position =
            slot.position.and_then(|position| position.to_open_position(!topic.uuid.is_nil()));
        let announcer_id = if is_exposed || own_position.as_ref().is_some_and(is_outdated) {
            slot.position = None;
            self.open_announcer().digests.remove(&digest);
            Some(own_id)
        } else {
            let node_id = self.client.access.cluster.config.node_id;
            let is_continued = |&ReaderState { copy, is_connected }: &ReaderState| {
                // A consumer has one connection to a node. That can be half-open after a fetch has
                // timed out, but such a fetch is repeated at a bound of the last response.
                let is_bound =
                    [copy.position.min_offset, copy.position.max_offset].contains(&fetch_offset);
                is_outdated(&copy.position)
                    && (is_bound || !is_connected || copy.node_id != node_id)
            };
            let entries = states.range(select_keys(reader_digest));
            let mut entries = entries.filter(|(key, _)| key.announcer_id != own_id);
            let is_current = entries.clone().any(|(_, state)| {
                state.copy.position.log_id == log_id
                    && state.copy.position.contains_offset(fetch_offset)
            });
            let entry = entries.find(|(_, state)| !is_current && is_continued(state));
            let positions = &self.client.broker.lost_positions;
            let announcer_id = positions
                .claim_position(digest, log_id)?
                .or(entry.map(|(key, _)| key.announcer_id));
            announcer_id.inspect(|&announcer_id| {
                positions.change_copy(PositionKey { digest: reader_digest, announcer_id }, None)
            })
        };
        let Some(announcer_id) = announcer_id else { return Ok(false) };
        let withdrawals =
            [digest, reader_digest].map(|digest| (PositionKey { digest, announcer_id }, None));
        self.open_announcer().unsent_changes.extend(withdrawals);
        Ok(true)
    }

    /// Call it before the response tells the client that a log is gone.
    pub(crate) async fn announce_lost_positions(&mut self, pass: &Pass) {
        let mut has_new_position = false;
        for (slot_index, content) in &pass.contents {
            let Content::Failed(error) = content else { continue };
            let session = &mut self.fetch_session;
            let target = &session.topics[session.slots[*slot_index as usize].topic_index].target;
            let current_id = target.as_ref().ok().map(Target::get_id);
            if let Some(log_id) = session.find_exposed_log_id(*slot_index)
                && (error.is_not_found() || current_id > Some(log_id))
            {
                let fetch_offset = session.slots[*slot_index as usize].fetch_offset;
                let digest = self.compute_position_digest(*slot_index, fetch_offset);
                let announcer = self.open_announcer();
                // The earlier announcement can have missed a node that was down or cut off.
                if announcer.digests.contains(&digest) {
                    announcer.add_change(digest, Some(log_id));
                }
                has_new_position |= announcer.add_position(digest, log_id);
            }
        }
        if let Some(mut task) =
            self.fetch_session.announcer.as_mut().and_then(Announcer::send_changes)
        {
            let deadline =
                self.client.get_fork_deadline().min(Instant::now() + ANNOUNCEMENT_TIMEOUT);
            let _ = timeout_at(deadline, &mut task).await;
            task.forget();
            if has_new_position {
                sleep_until(deadline.min(Instant::now() + SIBLING_DELAY)).await;
            }
        }
    }
}
