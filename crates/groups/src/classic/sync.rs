//! The second phase of a rebalance: replicates the leader's assignment, then distributes it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{SyncGroupRequest, SyncGroupResponse};
use tokio::time::Instant;

use super::{ClassicGroup, MemberIdentity, State, WriteState};
use crate::consumer_protocol::Assignment;
use crate::limits::MAX_SCOPE_BYTES;
use crate::{HeldReply, KafkaResult};

impl ClassicGroup {
    /// If the sender is the leader and `is_assignment_stale`, the group rebalances again. No member
    /// is assigned `withheld_topics`.
    pub fn handle_sync(
        &mut self,
        request: &SyncGroupRequest,
        is_assignment_stale: bool,
        withheld_topics: &BTreeSet<String>,
        now: Instant,
    ) -> KafkaResult<HeldReply<SyncGroupResponse>> {
        let member_id = request.member_id.as_str();
        let identity =
            MemberIdentity { member_id, instance_id: request.group_instance_id.as_deref() };
        let is_protocol_consistent =
            request.protocol_type.as_deref().is_none_or(|name| name == self.protocol_type)
                && request.protocol_name.as_deref().is_none_or(|name| name == self.protocol_name);
        let state = self.state;
        let response = self.build_sync_response();
        let member = self.authenticate_member(identity, request.generation_id)?;
        member.renew_session(now);
        if !is_protocol_consistent {
            return Err(ResponseError::InconsistentGroupProtocol);
        }
        if matches!(state, State::PreparingRebalance { .. }) {
            return Err(ResponseError::RebalanceInProgress);
        }
        member.is_sync_pending = false;
        let reply = member.sync_slot.hold_request();
        if state == State::Stable {
            let response = response.with_assignment(member.record.assignment.clone());
            member.reply_to_sync(Ok(response), now);
        } else if member_id == self.leader_id {
            let assignments = request.assignments.iter();
            if assignments.map(|entry| entry.assignment.len()).sum::<usize>() > MAX_SCOPE_BYTES {
                self.start_rebalance(now);
                return Err(ResponseError::MessageTooLarge);
            } else if is_assignment_stale {
                self.start_rebalance(now);
            } else {
                self.store_assignments(request, withheld_topics);
            }
        }
        Ok(reply)
    }

    pub(super) fn complete_sync(&mut self, write_result: KafkaResult<()>, now: Instant) {
        let response = self.build_sync_response();
        for member in self.members.values_mut() {
            let response = response.clone().with_assignment(member.record.assignment.clone());
            member.reply_to_sync(write_result.map(|()| response), now);
        }
        match write_result {
            Ok(()) => self.state = State::Stable,
            Err(_) => self.start_rebalance(now),
        }
    }

    /// A member that the leader omits gets an empty assignment.
    fn store_assignments(
        &mut self,
        request: &SyncGroupRequest,
        withheld_topics: &BTreeSet<String>,
    ) {
        let assignments: BTreeMap<&str, &[u8]> = (request.assignments.iter())
            .map(|entry| (entry.member_id.as_str(), &entry.assignment[..]))
            .collect();
        for (member_id, member) in &mut self.members {
            // The copy releases the connection's receive buffer.
            let assignment = assignments.get(member_id.as_str()).copied().unwrap_or_default();
            member.record.assignment = Bytes::copy_from_slice(assignment);
            if !withheld_topics.is_empty() && member.subscription.is_some() {
                withheld_topics.iter().for_each(|name| member.mark_withheld_topic(name));
                if let Some(assignment) = Assignment::parse(assignment) {
                    member.record.assignment = assignment.encode_without(withheld_topics);
                }
            }
        }
        self.write_state = WriteState::Requested;
    }

    fn build_sync_response(&self) -> SyncGroupResponse {
        SyncGroupResponse::default()
            .with_protocol_type(Some(self.protocol_type.clone().into()))
            .with_protocol_name(Some(self.protocol_name.clone().into()))
    }
}
