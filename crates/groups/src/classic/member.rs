//! One member: its replicated record, its session and its held replies.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{JoinGroupResponse, SyncGroupResponse};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::consumer_protocol::Subscription;
use crate::{HeldReply, KafkaResult, MemberRecord};

/// No topic or fork has this ID.
const NO_LOG_ID: u64 = 0;
/// Replaces the ID of a topic that was removed from the leader's assignment, until the member rejoins.
const WITHHELD_LOG_ID: u64 = u64::MAX;

/// Holds at most one request of a member.
pub(super) struct ReplySlot<T>(Option<oneshot::Sender<KafkaResult<T>>>);

impl<T> ReplySlot<T> {
    /// A request that is still held was abandoned by the client, and fails.
    pub fn hold_request(&mut self) -> HeldReply<T> {
        self.send_reply(Err(ResponseError::RebalanceInProgress));
        let (sender, receiver) = oneshot::channel();
        self.0 = Some(sender);
        receiver
    }

    pub fn is_held(&self) -> bool {
        self.0.is_some()
    }

    /// Returns whether a request was held. Its connection may have closed in the meantime.
    fn send_reply(&mut self, reply: KafkaResult<T>) -> bool {
        self.0.take().map(|sender| sender.send(reply)).is_some()
    }
}

pub struct Member {
    pub record: MemberRecord,
    /// `None` if the member's metadata is opaque.
    pub subscription: Option<Subscription>,
    /// The index in `record.log_ids` of each subscribed name.
    log_indexes: BTreeMap<String, usize>,
    last_contact: Instant,
    pub(super) join_slot: ReplySlot<JoinGroupResponse>,
    pub(super) sync_slot: ReplySlot<SyncGroupResponse>,
    /// The reply to a restarted static member, to be sent once its new member ID is replicated.
    pub(super) deferred_join_response: Option<JoinGroupResponse>,
    /// Whether the member still has to send SyncGroup in the current generation.
    pub(super) is_sync_pending: bool,
    /// Whether the member was restored from the store and has only committed offsets since.
    pub(super) is_unconfirmed: bool,
    /// The connection of those commits.
    pub(super) commit_connection_id: Option<u64>,
    /// Each generation from this one has had only this member, with the same protocol metadata.
    /// It is never below the generation of the member's last commit.
    pub(super) first_sole_generation: Option<i32>,
    /// The connection of its last JoinGroup in this term.
    pub(super) join_connection_id: Option<u64>,
}

impl Member {
    pub(super) fn new(
        mut record: MemberRecord,
        subscription: Option<Subscription>,
        now: Instant,
    ) -> Self {
        let log_indexes =
            BTreeMap::from_iter(subscription.as_deref().into_iter().flatten().cloned().zip(0..));
        if record.log_ids.len() <= log_indexes.len() {
            record.log_ids.splice(..0, vec![NO_LOG_ID; log_indexes.len() + 1]);
        }
        Self {
            log_indexes,
            record,
            subscription,
            last_contact: now,
            join_slot: ReplySlot(None),
            sync_slot: ReplySlot(None),
            deferred_join_response: None,
            is_sync_pending: false,
            is_unconfirmed: false,
            commit_connection_id: None,
            first_sole_generation: None,
            join_connection_id: None,
        }
    }

    /// `None` if the member does not support the protocol.
    pub fn get_metadata(&self, protocol_name: &str) -> Option<&Bytes> {
        let protocol = self.record.protocols.iter().find(|protocol| protocol.name == protocol_name);
        protocol.map(|protocol| &protocol.metadata)
    }

    pub(super) fn mark_withheld_topic(&mut self, name: &str) {
        if let Some(&index) = self.log_indexes.get(name) {
            self.record.log_ids[index] = WITHHELD_LOG_ID;
        }
    }

    /// The subscribed topics that only another rebalance can assign.
    pub fn list_withheld_topics(&self) -> impl Iterator<Item = &str> {
        self.list_bound_logs().filter(|(_, id)| *id == WITHHELD_LOG_ID).map(|(name, _)| name)
    }

    /// Each subscribed name, with the ID of the log that it denotes for this member, or 0 for none.
    pub fn list_bound_logs(&self) -> impl Iterator<Item = (&str, u64)> {
        self.log_indexes.keys().map(String::as_str).zip(self.record.log_ids.iter().copied())
    }

    pub(super) fn renew_session(&mut self, now: Instant) {
        self.last_contact = now;
        self.is_unconfirmed = false;
    }

    /// `None` while a reply is held, because the client sends no heartbeat until it arrives.
    pub(super) fn get_session_deadline(&self) -> Option<Instant> {
        let timeout = Duration::from_millis(self.record.session_timeout_ms.into());
        let is_waiting = self.join_slot.is_held() || self.sync_slot.is_held();
        (!is_waiting).then(|| self.last_contact + timeout)
    }

    /// The session timeout that a new coordinator should give it. It is the whole one unless the member
    /// has missed a heartbeat, which clients send at least three times in a session.
    pub(super) fn compute_stored_timeout_ms(&self, now: Instant) -> u32 {
        let timeout_ms = self.record.session_timeout_ms;
        let remaining_ms = self.get_session_deadline().map(|end| (end - now).as_millis() as u32);
        let is_silent = |ms: &u32| self.is_unconfirmed || *ms < timeout_ms - timeout_ms / 3;
        remaining_ms.filter(is_silent).unwrap_or(timeout_ms)
    }

    pub(super) fn reply_to_join(&mut self, reply: KafkaResult<JoinGroupResponse>, now: Instant) {
        if self.join_slot.send_reply(reply) {
            self.renew_session(now);
        }
    }

    pub(super) fn reply_to_sync(&mut self, reply: KafkaResult<SyncGroupResponse>, now: Instant) {
        if self.sync_slot.send_reply(reply) {
            self.renew_session(now);
        }
    }

    pub(super) fn fail_held_requests(&mut self, error: ResponseError) {
        self.join_slot.send_reply(Err(error));
        self.sync_slot.send_reply(Err(error));
    }
}

impl MemberRecord {
    /// `log_ids` has one item for each subscribed name, in name order.
    pub(crate) fn set_log_ids(&mut self, log_ids: impl Iterator<Item = Option<u64>>) {
        self.log_ids = log_ids.chain([None]).map(|id| id.unwrap_or(NO_LOG_ID)).collect();
    }

    pub(crate) fn list_log_ids(&self) -> impl Iterator<Item = u64> {
        self.log_ids.iter().copied().filter(|&id| id != NO_LOG_ID)
    }

    /// The size of the variable-length fields that JoinGroup sets.
    pub(crate) fn count_bytes(&self) -> usize {
        let protocol_bytes: usize = self
            .protocols
            .iter()
            .map(|protocol| protocol.name.len() + protocol.metadata.len())
            .sum();
        let instance_id_bytes = self.instance_id.as_ref().map_or(0, String::len);
        protocol_bytes + instance_id_bytes + self.client_id.len() + size_of_val(&self.log_ids[..])
    }
}
