//! Announces a connection's positions in dropped logs to all nodes.
//!
//! A client can move all its partitions to new leaders after one error, so an announcement also
//! prompts the client's other connections to make theirs. It ends when a node has refused the
//! position, or when its connection closes.

use std::time::Duration;

use forklog_cluster::Result;
use forklog_core::{ShardId, TopicId, compute_digest};
use forklog_logs::{LogChange, Target};
use forklog_replication::ReplicaError;
use futures::future::RemoteHandle;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::pass::{Content, Pass};
use crate::connection::Connection;
use crate::session::{Announcer, FetchSession};

/// A response waits this long at most for the other nodes.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// It then waits this long for the announcements of the client's other connections.
const SIBLING_DELAY: Duration = Duration::from_millis(50);

impl FetchSession {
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
    ) -> Result<bool> {
        let session = &mut self.fetch_session;
        let position_log_id = session.find_position(slot_index).map(|position| position.log_id);
        if position_log_id == Some(log_id) || session.slots[slot_index as usize].fetch_offset <= 0 {
            return Ok(false);
        }
        // After an out-of-range error, aiokafka keeps asking the same node for an offset.
        if !self.client.access.reader.serves_shard(shard_id) {
            return Err(ReplicaError::NotLeader.into());
        }
        let fetch_offset = session.slots[slot_index as usize].fetch_offset;
        let digest = self.compute_position_digest(slot_index, fetch_offset);
        if self.fetch_session.find_exposed_log_id(slot_index).is_some() {
            self.fetch_session.slots[slot_index as usize].position = None;
            let announcer = self.open_announcer();
            if announcer.digests.remove(&digest) {
                announcer.add_change(digest, None);
            }
            return Ok(true);
        }
        let positions = &self.client.broker.lost_positions;
        let key = positions.claim_position(digest, log_id)?;
        Ok(key.map(|key| self.open_announcer().unsent_changes.push((key, None))).is_some())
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
