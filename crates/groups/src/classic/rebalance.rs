//! The first phase of a rebalance: collects the members of the next generation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::JoinGroupResponse;
use kafka_protocol::messages::join_group_response::JoinGroupResponseMember;
use tokio::time::Instant;

use super::{ClassicGroup, Member, State, WriteState};

/// How long the first rebalance waits after each new member, so that members that start together
/// share a generation.
const INITIAL_REBALANCE_DELAY: Duration = Duration::from_millis(100);
/// Lets members that leave together share one write.
const SESSION_WRITE_DELAY: Duration = Duration::from_millis(50);
/// A failover extends the session of a silent member by at most this, or a tenth of its timeout.
const MIN_SESSION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl ClassicGroup {
    /// Does nothing if members are already being collected.
    pub fn start_rebalance(&mut self, now: Instant) {
        if matches!(self.state, State::PreparingRebalance { .. }) {
            return;
        }
        for member in self.members.values_mut() {
            member.reply_to_sync(Err(ResponseError::RebalanceInProgress), now);
            member.deferred_join_response = None;
        }
        self.sync_deadline = None;
        self.write_state = WriteState::Idle;
        self.state = State::PreparingRebalance {
            deadline: now + self.get_rebalance_timeout(),
            initial_delay_end: (self.state == State::Empty).then(|| now + INITIAL_REBALANCE_DELAY),
        };
        if self.list_members().any(|member| member.is_unconfirmed) {
            self.schedule_session_write(now);
        }
        self.schedule_session_check(now);
    }

    fn schedule_session_check(&mut self, now: Instant) {
        let records = self.stored_membership.iter().flat_map(|membership| &membership.members);
        let members = records.filter_map(|record| self.members.get(&record.member_id));
        let timeout_ms = members.map(|member| member.record.session_timeout_ms).min();
        let interval = timeout_ms.map(|ms| Duration::from_millis((ms / 10).into()));
        self.session_check_time = interval.map(|i| now + i.max(MIN_SESSION_CHECK_INTERVAL));
    }

    /// Stores the remaining sessions of the members that a rebalance waits for, if they have changed.
    pub(super) fn check_stored_sessions(&mut self, now: Instant) {
        if matches!(self.state, State::PreparingRebalance { .. }) {
            if self.shorten_stored_sessions(now) {
                self.write_state = WriteState::Requested;
            }
            self.schedule_session_check(now);
        }
    }

    fn schedule_session_write(&mut self, now: Instant) {
        if self.stored_membership.is_some() && !matches!(self.write_state, WriteState::RetryAt(_)) {
            self.write_state = WriteState::RetryAt(now + SESSION_WRITE_DELAY);
        }
    }

    /// Keeps a failover during this rebalance from giving absent members another whole session.
    /// Returns whether a record has changed.
    pub(super) fn shorten_stored_sessions(&mut self, now: Instant) -> bool {
        let membership = self.stored_membership.as_mut().map(Arc::make_mut);
        let mut has_changed = false;
        for record in membership.into_iter().flat_map(|membership| &mut membership.members) {
            let member = self.members.get(&record.member_id);
            let timeout_ms = member.map_or(0, |member| member.compute_stored_timeout_ms(now));
            has_changed |=
                std::mem::replace(&mut record.session_timeout_ms, timeout_ms) != timeout_ms;
        }
        has_changed
    }

    pub(super) fn extend_initial_delay(&mut self, now: Instant) {
        if let State::PreparingRebalance { initial_delay_end: Some(end), .. } = &mut self.state {
            *end = now + INITIAL_REBALANCE_DELAY;
        }
    }

    /// Removes the members that match `is_evicted`, and rebalances if there were any.
    pub(super) fn evict_members(&mut self, now: Instant, is_evicted: impl Fn(&Member) -> bool) {
        if self.remove_members(is_evicted) {
            self.start_rebalance(now);
            self.schedule_session_write(now);
            self.try_complete_join(now);
        }
    }

    /// Starts the next generation if every member has joined or the rebalance has timed out.
    pub(super) fn try_complete_join(&mut self, now: Instant) {
        let State::PreparingRebalance { deadline, initial_delay_end } = &mut self.state else {
            return;
        };
        initial_delay_end.take_if(|end| *end <= now);
        let is_complete = initial_delay_end.is_none()
            && (self.pending_member_ids.is_empty() || self.pending_wait_end.is_none())
            && self.members.values().all(|member| member.join_slot.is_held());
        if *deadline <= now {
            // A static member is removed only when its session expires.
            self.remove_members(|member| {
                !member.join_slot.is_held() && member.record.instance_id.is_none()
            });
        } else if !is_complete && self.has_members() {
            return;
        }

        if !self.has_members() {
            self.state = State::Empty;
            self.write_state = WriteState::Requested;
        } else if let Some(leader_id) = self.elect_leader() {
            self.leader_id = leader_id;
            self.start_generation(now);
        } else {
            let deadline = now + self.get_rebalance_timeout();
            self.state = State::PreparingRebalance { deadline, initial_delay_end: None };
        }
    }

    /// Each member votes for the first of its protocols that all members support. The leader's
    /// preference breaks a tie.
    pub(super) fn select_protocol(&self) -> String {
        let leader_protocols = &self.members[&self.leader_id].record.protocols;
        let mut vote_counts: BTreeMap<&str, usize> = (leader_protocols.iter())
            .filter(|protocol| {
                self.list_members().all(|member| member.get_metadata(&protocol.name).is_some())
            })
            .map(|protocol| (protocol.name.as_str(), 0))
            .collect();
        for member in self.list_members() {
            let mut names = member.record.protocols.iter().map(|protocol| protocol.name.as_str());
            if let Some(name) = names.find(|name| vote_counts.contains_key(name)) {
                *vote_counts.entry(name).or_default() += 1;
            }
        }
        let names = leader_protocols.iter().rev().map(|protocol| protocol.name.as_str());
        names.max_by_key(|name| vote_counts.get(name)).unwrap_or_default().to_owned()
    }

    /// Only the leader's response lists the members.
    pub(super) fn build_join_response(&self, member_id: &str) -> JoinGroupResponse {
        let response = JoinGroupResponse::default()
            .with_generation_id(self.generation)
            .with_protocol_type(Some(self.protocol_type.clone().into()))
            .with_protocol_name(Some(self.protocol_name.clone().into()))
            .with_leader(self.leader_id.clone().into())
            .with_member_id(member_id.to_owned().into());
        if member_id != self.leader_id {
            return response;
        }
        let members = self.list_members().map(|member| {
            JoinGroupResponseMember::default()
                .with_member_id(member.record.member_id.clone().into())
                .with_group_instance_id(member.record.instance_id.clone().map(Into::into))
                .with_metadata(
                    member.get_metadata(&self.protocol_name).cloned().unwrap_or_default(),
                )
        });
        response.with_members(members.collect())
    }

    pub(super) fn reply_with_generation(&mut self, member_id: &str, now: Instant) {
        let response = self.build_join_response(member_id);
        if let Some(member) = self.members.get_mut(member_id) {
            member.reply_to_join(Ok(response), now);
        }
    }

    fn start_generation(&mut self, now: Instant) {
        self.generation = self.generation % i32::MAX + 1;
        self.protocol_name = self.select_protocol();
        self.state = State::CompletingRebalance;
        self.write_state = WriteState::Idle;
        self.sync_deadline = Some(now + self.get_rebalance_timeout());
        let has_one_member = self.members.len() == 1;
        for member in self.members.values_mut() {
            member.is_sync_pending = true;
            member.first_sole_generation =
                has_one_member.then(|| member.first_sole_generation.unwrap_or(self.generation));
        }
        for member_id in Vec::from_iter(self.members.keys().cloned()) {
            self.reply_with_generation(&member_id, now);
        }
    }

    /// Prefers the current leader. Returns `None` if no member has joined.
    fn elect_leader(&self) -> Option<String> {
        let mut candidates =
            self.get_member(&self.leader_id).into_iter().chain(self.list_members());
        let leader = candidates.find(|member| member.join_slot.is_held())?;
        Some(leader.record.member_id.clone())
    }

    /// Returns whether any member was removed.
    fn remove_members(&mut self, is_removed: impl Fn(&Member) -> bool) -> bool {
        let mut has_removed = false;
        for (_, mut member) in self.members.extract_if(.., |_, member| is_removed(member)) {
            member.fail_held_requests(ResponseError::UnknownMemberId);
            has_removed = true;
        }
        has_removed
    }

    fn get_rebalance_timeout(&self) -> Duration {
        let timeouts_ms = self.list_members().map(|member| member.record.rebalance_timeout_ms);
        Duration::from_millis(timeouts_ms.max().unwrap_or(0).into())
    }
}
