//! JoinGroup: admits a member and decides whether that requires a rebalance.

use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::JoinGroupResponse;
use tokio::time::Instant;

use super::{ClassicGroup, Member, MemberIdentity, State, WriteState};
use crate::consumer_protocol::{Subscription, has_revoked_partitions};
use crate::limits::{MAX_MEMBERS_PER_SCOPE, MAX_SCOPE_BYTES};
use crate::{HeldReply, KafkaResult, MemberRecord, Scope};

/// A client that will use its new member ID sends it within one round trip.
const PENDING_MEMBER_WAIT: Duration = Duration::from_secs(1);

pub struct JoinParameters {
    pub connection_id: u64,
    /// `member_id` is the request's or, if `is_first_join`, a newly generated one.
    pub record: MemberRecord,
    /// Whether the request had no member ID.
    pub is_first_join: bool,
    pub protocol_type: String,
    pub subscription: Option<Subscription>,
    /// Whether the client retries after MEMBER_ID_REQUIRED (version 4 and later).
    pub supports_member_id_required: bool,
    /// Version 9 and later.
    pub supports_skip_assignment: bool,
}

impl ClassicGroup {
    pub fn handle_join(
        &mut self,
        join: JoinParameters,
        now: Instant,
    ) -> KafkaResult<HeldReply<JoinGroupResponse>> {
        if join.is_first_join && join.record.instance_id.is_none() {
            // The client has given up the member ID for which it still committed.
            self.evict_members(now, |member| {
                member.is_unconfirmed && member.commit_connection_id == Some(join.connection_id)
            });
        }
        let previous_id = self.identify_joining_member(&join)?;
        self.check_admission(&join, previous_id.as_deref())?;
        let record = &join.record;
        if join.is_first_join && join.supports_member_id_required && record.instance_id.is_none() {
            let timeout = Duration::from_millis(record.session_timeout_ms.into());
            self.pending_member_ids.insert(record.member_id.clone(), now + timeout);
            self.pending_wait_end = Some(now + PENDING_MEMBER_WAIT);
            return Err(ResponseError::MemberIdRequired);
        }
        self.pending_member_ids.remove(&record.member_id);
        self.protocol_type.clone_from(&join.protocol_type);

        let member_id = record.member_id.clone();
        let mut member = Member::new(join.record, join.subscription, now);
        member.join_connection_id = Some(join.connection_id);
        let previous_member = previous_id.and_then(|id| self.members.remove(&id));
        let is_replacement = join.is_first_join && previous_member.is_some();
        let is_new = previous_member.is_none();
        let reply = member.join_slot.hold_request();
        let mut is_metadata_unchanged = false;
        let mut is_subscription_unchanged = false;
        let mut is_revocation_pending = false;
        let previous_leader_id = self.leader_id.clone();
        if let Some(mut previous) = previous_member {
            // The new record has no mark of a withheld topic, so that needs a rebalance now.
            if previous.list_withheld_topics().next().is_none() {
                is_metadata_unchanged = previous.record.protocols == member.record.protocols;
                is_subscription_unchanged = previous.subscription == member.subscription;
            }
            is_revocation_pending = is_replacement
                && has_revoked_partitions(&previous.record.protocols, &previous.record.assignment);
            previous.fail_held_requests(match is_replacement {
                true => ResponseError::FencedInstanceId,
                false => ResponseError::RebalanceInProgress,
            });
            if previous.record.member_id == self.leader_id {
                self.leader_id.clone_from(&member_id);
            }
            member.record.assignment = previous.record.assignment;
            member.record.instance_id = previous.record.instance_id;
            member.is_sync_pending = previous.is_sync_pending;
            member.first_sole_generation =
                previous.first_sole_generation.filter(|_| is_metadata_unchanged && !is_replacement);
        } else if !self.has_members() {
            self.leader_id.clone_from(&member_id);
        }
        self.members.insert(member_id.clone(), member);

        // A leader rejoins to request a rebalance, for example after a partition count changed.
        let is_retry = !is_replacement
            && is_metadata_unchanged
            && match self.state {
                State::CompletingRebalance => true,
                State::Stable => member_id != self.leader_id,
                State::Empty | State::PreparingRebalance { .. } => false,
            };
        // During `CompletingRebalance` the leader assigns partitions to the replaced member ID.
        let is_static_restart = is_replacement
            && is_subscription_unchanged
            && !is_revocation_pending
            && self.state == State::Stable
            && self.select_protocol() == self.protocol_name;
        if is_retry {
            self.reply_with_generation(&member_id, now);
        } else if is_static_restart {
            self.defer_static_rejoin(&member_id, previous_leader_id, join.supports_skip_assignment);
        } else {
            self.start_rebalance(now);
            if is_new {
                self.extend_initial_delay(now);
            }
            self.try_complete_join(now);
        }
        Ok(reply)
    }

    /// Replies to restarted static members, now that a failover cannot revive their old IDs.
    pub(super) fn complete_static_rejoins(&mut self, result: KafkaResult<()>, now: Instant) {
        for member in self.members.values_mut() {
            if let Some(response) = member.deferred_join_response.take() {
                member.reply_to_join(result.map(|()| response), now);
            }
        }
    }

    /// Returns the ID of the member that `join` updates or replaces.
    fn identify_joining_member(&self, join: &JoinParameters) -> KafkaResult<Option<String>> {
        let member_id = &join.record.member_id;
        let instance_id = join.record.instance_id.as_deref();
        if join.is_first_join {
            // Missing names can become forks whose consumers have separate scopes.
            let is_unresolved = Scope::from_member_id(member_id) == Scope::Unresolved;
            let replaced_member = self.list_members().find(|member| {
                instance_id.is_some()
                    && member.record.instance_id.as_deref() == instance_id
                    && (!is_unresolved || member.subscription == join.subscription)
            });
            Ok(replaced_member.map(|member| member.record.member_id.clone()))
        } else if instance_id.is_none() && self.pending_member_ids.contains_key(member_id) {
            Ok(None)
        } else {
            self.check_identity(MemberIdentity { member_id, instance_id })?;
            Ok(Some(member_id.clone()))
        }
    }

    /// Preserves the invariant that at least one protocol is supported by every member.
    fn check_admission(&self, join: &JoinParameters, previous_id: Option<&str>) -> KafkaResult<()> {
        let list_others = || {
            self.list_members()
                .filter(|member| Some(member.record.member_id.as_str()) != previous_id)
        };
        let has_common_protocol = (join.record.protocols.iter()).any(|protocol| {
            list_others().all(|other| other.get_metadata(&protocol.name).is_some())
        });
        if !has_common_protocol || (self.has_members() && join.protocol_type != self.protocol_type)
        {
            return Err(ResponseError::InconsistentGroupProtocol);
        }
        let is_full = self.members.len() + self.pending_member_ids.len() >= MAX_MEMBERS_PER_SCOPE;
        let other_bytes: usize = list_others().map(|other| other.record.count_bytes()).sum();
        if (is_full && join.is_first_join && previous_id.is_none())
            || other_bytes + join.record.count_bytes() > MAX_SCOPE_BYTES
        {
            return Err(ResponseError::GroupMaxSizeReached);
        }
        Ok(())
    }

    /// A restarted leader must not compute an assignment, which `Stable` would not distribute.
    fn defer_static_rejoin(
        &mut self,
        member_id: &str,
        previous_leader_id: String,
        supports_skip_assignment: bool,
    ) {
        let mut response = self.build_join_response(member_id);
        if supports_skip_assignment {
            response.skip_assignment = member_id == self.leader_id;
        } else {
            response.leader = previous_leader_id.into();
            response.members.clear();
        }
        if let Some(member) = self.members.get_mut(member_id) {
            member.deferred_join_response = Some(response);
        }
        self.write_state = WriteState::Requested;
    }
}
