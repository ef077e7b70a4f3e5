//! Announces a connection's [positions](super::positions) in dropped logs to all nodes.
//!
//! A client can move all its partitions to new leaders after one error, so an announcement also
//! prompts the client's other connections to make theirs. It ends when a node has refused the
//! position, or when its connection closes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ShardId, TopicId, compute_digest};
use forklog_replication::ReplicaError;
use futures::future::{RemoteHandle, join_all};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until, timeout_at};

use super::{Content, FetchSession, Pass};
use crate::cluster::{LostLogReceiver, PositionChanges, PositionKey, RELEASE_0_2_VERSION, Request};
use crate::error::Result;
use crate::forks::Target;
use crate::kafka::Client;
use crate::kafka::connection::Connection;
use crate::node::{Node, TrafficClass};
use crate::shards::LogChange;

const MAX_POSITIONS_PER_CONNECTION: usize = 4096;
/// A response waits this long at most for the other nodes.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(250);
/// It then waits this long for the announcements of the client's other connections.
const SIBLING_DELAY: Duration = Duration::from_millis(50);
const MAX_QUEUED_LOG_COUNT: usize = 64;

/// One connection's announcements.
pub(super) struct Announcer {
    node: Arc<Node>,
    class: TrafficClass,
    id: u64,
    client_digest: u64,
    lost_log_ids: LostLogReceiver,
    digests: BTreeSet<u64>,
    unsent_changes: Vec<(PositionKey, Option<TopicId>)>,
}

impl Announcer {
    fn new(client: &Client) -> Self {
        let host = client.remote_address.rsplit_once(':').map(|(host, _)| host);
        let identity = (&*client.principal.name, &*client.client_id, host);
        let client_digest = u64::from_le_bytes(compute_digest(&identity));
        let (node, class) = (client.node.clone(), client.get_class());
        let id = node.environment.generate_random_u64();
        let (listener, lost_log_ids) = mpsc::channel(MAX_QUEUED_LOG_COUNT);
        let lost_log_ids = LostLogReceiver::new(lost_log_ids);
        client.node.environment.spawn(class.get_worker_pool(), async move {
            node.lost_positions.serve_listener((client_digest, id), listener).await
        });
        let (node, digests, unsent_changes) = (client.node.clone(), BTreeSet::new(), Vec::new());
        Self { node, class, id, client_digest, lost_log_ids, digests, unsent_changes }
    }

    async fn receive_log_id(&mut self) -> Option<TopicId> {
        self.lost_log_ids.receive_log_id(&self.node.lost_positions).await
    }

    fn add_change(&mut self, digest: u64, log_id: Option<TopicId>) {
        self.unsent_changes.push((PositionKey { digest, announcer_id: self.id }, log_id));
    }

    /// Returns whether the position is new.
    fn add_position(&mut self, digest: u64, log_id: TopicId) -> bool {
        let is_new =
            self.digests.len() < MAX_POSITIONS_PER_CONNECTION && self.digests.insert(digest);
        if is_new {
            self.add_change(digest, Some(log_id));
        }
        is_new
    }

    fn send_changes(&mut self) -> Option<RemoteHandle<()>> {
        let (entries, class) = (std::mem::take(&mut self.unsent_changes), self.class);
        if entries.is_empty() || self.node.map.load().protocol_version < RELEASE_0_2_VERSION {
            return None;
        }
        let changes = PositionChanges { client_digest: self.client_digest, entries };
        let (node, request) = (self.node.clone(), Request::ChangeLostPositions(changes));
        Some(self.node.environment.spawn_with_handle(class.get_worker_pool(), async move {
            let node_ids = Vec::from_iter(node.gossip.get_view().live_nodes.keys().copied());
            join_all(node_ids.into_iter().map(|id| node.call::<()>(id, class, &request))).await;
        }))
    }
}

impl Drop for Announcer {
    fn drop(&mut self) {
        for digest in std::mem::take(&mut self.digests) {
            self.add_change(digest, None);
        }
        self.send_changes().into_iter().for_each(RemoteHandle::forget);
    }
}

impl FetchSession {
    /// Returns the ID of a log that another connection of the client has lost. Cancel-safe.
    pub(in crate::kafka) async fn wait_for_lost_log(&mut self) -> Option<TopicId> {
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

    pub(super) fn open_announcer(&mut self) -> &mut Announcer {
        self.fetch_session.announcer.get_or_insert_with(|| Announcer::new(&self.client))
    }

    /// Returns the next change of a watched log, or `None` at `deadline`.
    pub(super) async fn wait_for_change(&mut self, deadline: Instant) -> Option<LogChange> {
        loop {
            let FetchSession { changes, announcer, .. } = &mut self.fetch_session;
            tokio::select! {
                biased;
                change = timeout_at(deadline, changes.recv()) => return change.ok()?,
                Some(log_id) = announcer.as_mut()?.receive_log_id() => self.announce_lost_log(log_id),
            }
        }
    }

    pub(in crate::kafka) fn announce_lost_log(&mut self, log_id: TopicId) {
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
    pub(super) fn take_lost_position(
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
        let statuses = self.client.node.shards.get_status();
        if !statuses.get(&shard_id).is_some_and(|status| status.is_established_leader) {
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
        let positions = &self.client.node.lost_positions;
        let key = positions.claim_position(digest, log_id)?;
        Ok(key.map(|key| self.open_announcer().unsent_changes.push((key, None))).is_some())
    }

    /// Call it before the response tells the client that a log is gone.
    pub(super) async fn announce_lost_positions(&mut self, pass: &Pass) {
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
