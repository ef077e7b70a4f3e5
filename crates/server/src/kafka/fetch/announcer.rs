//! Announces a connection's [positions](super::positions) in dropped logs to all nodes.
//!
//! An announcement ends when a node has refused the position, or when its connection closes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{ShardId, TopicId, compute_digest};
use forklog_replication::ReplicaError;
use futures::future::{RemoteHandle, join_all};
use tokio::time::{Instant, timeout_at};

use super::{Content, Pass};
use crate::cluster::{PositionChanges, PositionKey, RELEASE_0_2_VERSION, Request};
use crate::error::Result;
use crate::forks::Target;
use crate::kafka::connection::Connection;
use crate::node::{Node, TrafficClass};

const MAX_POSITIONS_PER_CONNECTION: usize = 4096;
/// A response waits this long at most for the other nodes.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(250);

/// One connection's announcements.
pub(super) struct Announcer {
    node: Arc<Node>,
    class: TrafficClass,
    id: u64,
    digests: BTreeSet<u64>,
    unsent_changes: PositionChanges,
}

impl Announcer {
    fn add_change(&mut self, digest: u64, log_id: Option<TopicId>) {
        self.unsent_changes.push((PositionKey { digest, announcer_id: self.id }, log_id));
    }

    fn send_changes(&mut self) -> Option<RemoteHandle<()>> {
        let (changes, class) = (std::mem::take(&mut self.unsent_changes), self.class);
        if changes.is_empty() || self.node.map.load().protocol_version < RELEASE_0_2_VERSION {
            return None;
        }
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
        if let Some(task) = self.send_changes() {
            task.forget();
        }
    }
}

impl Connection {
    fn compute_position_digest(&self, slot_index: u32) -> u64 {
        let (client, slot) = (&self.client, &self.fetch_session.slots[slot_index as usize]);
        let host = client.remote_address.rsplit_once(':').map(|(host, _)| host);
        let identity = (&*client.principal.name, &*client.client_id, host);
        let name_hash = self.fetch_session.topics[slot.topic_index].name_hash;
        u64::from_le_bytes(compute_digest(&(
            identity,
            name_hash,
            slot.partition,
            slot.fetch_offset,
        )))
    }

    fn open_announcer(&mut self) -> &mut Announcer {
        let node = &self.client.node;
        self.fetch_session.announcer.get_or_insert_with(|| Announcer {
            node: node.clone(),
            class: self.client.get_class(),
            id: node.environment.generate_random_u64(),
            digests: BTreeSet::new(),
            unsent_changes: Vec::new(),
        })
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
        if session.find_exposed_log_id(slot_index).is_some() {
            session.slots[slot_index as usize].position = None;
            let digest = self.compute_position_digest(slot_index);
            let announcer = self.open_announcer();
            if announcer.digests.remove(&digest) {
                announcer.add_change(digest, None);
            }
            return Ok(true);
        }
        let positions = &self.client.node.lost_positions;
        let key = positions.claim_position(|| self.compute_position_digest(slot_index), log_id)?;
        Ok(key.map(|key| self.open_announcer().unsent_changes.push((key, None))).is_some())
    }

    /// Call it before the response tells the client that a log is gone.
    pub(super) async fn announce_lost_positions(&mut self, pass: &Pass) {
        for (slot_index, content) in &pass.contents {
            let Content::Failed(error) = content else { continue };
            let session = &mut self.fetch_session;
            let target = &session.topics[session.slots[*slot_index as usize].topic_index].target;
            let current_id = target.as_ref().ok().map(Target::get_id);
            if let Some(log_id) = session.find_exposed_log_id(*slot_index)
                && (error.is_not_found() || current_id > Some(log_id))
            {
                let digest = self.compute_position_digest(*slot_index);
                let announcer = self.open_announcer();
                if announcer.digests.len() < MAX_POSITIONS_PER_CONNECTION
                    && announcer.digests.insert(digest)
                {
                    announcer.add_change(digest, Some(log_id));
                }
            }
        }
        if let Some(mut task) =
            self.fetch_session.announcer.as_mut().and_then(Announcer::send_changes)
        {
            let deadline =
                self.client.get_fork_deadline().min(Instant::now() + ANNOUNCEMENT_TIMEOUT);
            let _ = timeout_at(deadline, &mut task).await;
            task.forget();
        }
    }
}
