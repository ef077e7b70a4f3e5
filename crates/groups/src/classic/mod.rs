//! The state machine of one scope under Kafka's classic group protocol.
//!
//! ```text
//! Empty -> PreparingRebalance -> CompletingRebalance -> Stable
//!          (collects JoinGroup)  (awaits the leader's SyncGroup, then its replication)
//! ```
//!
//! A change of members or subscriptions returns it to `PreparingRebalance`, or to `Empty`.

mod join;
mod join_order;
mod member;
mod rebalance;
mod sync;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kafka_protocol::ResponseError;
use tokio::time::Instant;

pub use join::JoinParameters;
pub use join_order::{JoinOrder, format_static_prefix};
pub use member::Member;

use self::join_order::is_issued_before;
use crate::consumer_protocol::{Assignment, parse_subscription};
use crate::limits::MEMBER_BYTES;
use crate::{KafkaResult, MemberRecord, Membership, Scope};

const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum State {
    #[default]
    Empty,
    PreparingRebalance {
        /// Members that have not joined by then are removed.
        deadline: Instant,
        /// Until then, the first rebalance waits for further members.
        initial_delay_end: Option<Instant>,
    },
    CompletingRebalance,
    Stable,
}

/// The replication of the current membership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum WriteState {
    #[default]
    Idle,
    Requested,
    InFlight,
    RetryAt(Instant),
}

/// How a request identifies its member.
#[derive(Clone, Copy)]
pub struct MemberIdentity<'a> {
    pub member_id: &'a str,
    pub instance_id: Option<&'a str>,
}

#[derive(Default)]
pub struct ClassicGroup {
    state: State,
    generation: i32,
    protocol_type: String,
    protocol_name: String,
    leader_id: String,
    members: BTreeMap<String, Member>,
    /// The IDs returned with MEMBER_ID_REQUIRED that have not been used yet, with their deadlines.
    pending_member_ids: BTreeMap<String, Instant>,
    /// A rebalance waits for `pending_member_ids` until then.
    pending_wait_end: Option<Instant>,
    /// Members that have not sent SyncGroup by then are removed.
    sync_deadline: Option<Instant>,
    /// While members are collected, their remaining sessions are compared with the stored ones then.
    session_check_time: Option<Instant>,
    write_state: WriteState,
    /// What a new coordinator would restore.
    stored_membership: Option<Arc<Membership>>,
}

impl ClassicGroup {
    /// Resumes a stored generation. Every session starts at `now`.
    pub fn restore(membership: &Arc<Membership>, now: Instant) -> Self {
        let members = membership.members.iter().map(|record| {
            let subscription = parse_subscription(&membership.protocol_type, &record.protocols);
            let mut member = Member::new(record.clone(), subscription, now);
            member.is_unconfirmed = true;
            (record.member_id.clone(), member)
        });
        Self {
            state: State::Stable,
            generation: membership.generation,
            protocol_type: membership.protocol_type.clone(),
            protocol_name: membership.protocol_name.clone(),
            leader_id: membership.leader_id.clone(),
            members: members.collect(),
            stored_membership: Some(membership.clone()),
            ..Self::default()
        }
    }

    /// `None` if there is no member. While members are collected, it is the previous generation.
    pub fn build_membership(&mut self) -> Option<Arc<Membership>> {
        if !matches!(self.state, State::PreparingRebalance { .. }) {
            let membership = self.has_members().then(|| Membership {
                generation: self.generation,
                protocol_type: self.protocol_type.clone(),
                protocol_name: self.protocol_name.clone(),
                leader_id: self.leader_id.clone(),
                members: self.list_members().map(|member| member.record.clone()).collect(),
            });
            self.stored_membership = membership.map(Arc::new);
        }
        self.stored_membership.clone()
    }

    pub fn get_state_name(&self) -> &'static str {
        match self.state {
            State::Empty => "Empty",
            State::PreparingRebalance { .. } => "PreparingRebalance",
            State::CompletingRebalance => "CompletingRebalance",
            State::Stable => "Stable",
        }
    }

    pub fn get_protocol_type(&self) -> &str {
        &self.protocol_type
    }

    /// `None` during a rebalance.
    pub fn get_stable_protocol_name(&self) -> Option<&str> {
        (self.state == State::Stable).then_some(&self.protocol_name)
    }

    pub fn has_members(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn get_member(&self, member_id: &str) -> Option<&Member> {
        self.members.get(member_id)
    }

    pub fn find_static_member(&self, instance_id: &str) -> Option<&Member> {
        self.list_members().find(|member| member.record.instance_id.as_deref() == Some(instance_id))
    }

    pub fn list_members(&self) -> impl Iterator<Item = &Member> {
        self.members.values()
    }

    pub fn is_subscribed_to(&self, topic_name: &str) -> bool {
        let mut subscriptions =
            self.list_members().filter_map(|member| member.subscription.as_ref());
        subscriptions.any(|subscription| subscription.contains(topic_name))
    }

    /// Whether a member that subscribes to `topic_name` has a partition of it.
    pub fn is_assigned(&self, topic_name: &str) -> bool {
        (self.list_members())
            .filter(|member| member.subscription.iter().any(|names| names.contains(topic_name)))
            .filter_map(|member| Assignment::parse(&member.record.assignment))
            .any(|assignment| assignment.into_names().any(|name| name == topic_name))
    }

    pub fn count_bytes(&self) -> usize {
        let records = self.list_members().map(|member| &member.record);
        let field_bytes: usize =
            records.map(|record| record.count_bytes() + record.assignment.len()).sum();
        field_bytes + (self.members.len() + self.pending_member_ids.len()) * MEMBER_BYTES
    }

    /// Whether dropping the group loses nothing.
    pub fn is_unused(&self) -> bool {
        !self.has_members()
            && self.pending_member_ids.is_empty()
            && self.write_state == WriteState::Idle
    }

    pub fn handle_heartbeat(
        &mut self,
        identity: MemberIdentity<'_>,
        generation: i32,
        now: Instant,
    ) -> KafkaResult<()> {
        let is_equivalent = self.is_equivalent_generation(identity.member_id, generation);
        let generation = if is_equivalent { self.generation } else { generation };
        self.authenticate_member(identity, generation)?.renew_session(now);
        match self.state {
            State::PreparingRebalance { .. } => Err(ResponseError::RebalanceInProgress),
            _ => Ok(()),
        }
    }

    /// Checks that the member may commit offsets. It may during `PreparingRebalance`, which is
    /// when consumers commit the partitions that they are about to lose.
    pub fn handle_commit(
        &mut self,
        connection_id: u64,
        identity: MemberIdentity<'_>,
        (generation, is_transactional): (i32, bool),
        now: Instant,
    ) -> KafkaResult<()> {
        // A consumer returns to its committed offsets when it rejoins, so its transaction must fail.
        // A commit on another connection can have been sent before the join, and delayed.
        let join_connection_id =
            self.get_member(identity.member_id).and_then(|member| member.join_connection_id);
        let is_equivalent = !is_transactional
            && join_connection_id == Some(connection_id)
            && self.is_equivalent_generation(identity.member_id, generation);
        let effective_generation = if is_equivalent { self.generation } else { generation };
        let member = self.authenticate_member(identity, effective_generation)?;
        member.first_sole_generation = member.first_sole_generation.and(Some(generation));
        // librdkafka retries its commits under a member ID that it has given up.
        match member.is_unconfirmed {
            true => member.commit_connection_id = Some(connection_id),
            false => member.renew_session(now),
        }
        match self.state {
            // The error is fatal for a producer. The next owner of a partition waits for the transaction.
            State::CompletingRebalance if !is_equivalent && !is_transactional => {
                Err(ResponseError::RebalanceInProgress)
            }
            _ => Ok(()),
        }
    }

    pub fn handle_leave(&mut self, identity: MemberIdentity<'_>, now: Instant) -> KafkaResult<()> {
        if self.pending_member_ids.remove(identity.member_id).is_some() {
            self.try_complete_join(now);
            return Ok(());
        }
        self.check_identity(identity)?;
        self.evict_member(identity.member_id, now);
        Ok(())
    }

    pub fn evict_member(&mut self, member_id: &str, now: Instant) {
        self.evict_members(now, |member| member.record.member_id == member_id);
    }

    pub fn get_next_deadline(&self) -> Option<Instant> {
        let join_deadline = match self.state {
            State::PreparingRebalance { deadline, initial_delay_end } => {
                [Some(deadline), initial_delay_end, self.session_check_time]
                    .into_iter()
                    .flatten()
                    .min()
            }
            _ => None,
        };
        let retry_deadline = match self.write_state {
            WriteState::RetryAt(deadline) => Some(deadline),
            _ => None,
        };
        (self.list_members().filter_map(Member::get_session_deadline))
            .chain(self.pending_member_ids.values().copied())
            .chain(
                [join_deadline, self.pending_wait_end, self.sync_deadline, retry_deadline]
                    .into_iter()
                    .flatten(),
            )
            .min()
    }

    /// Afterwards every deadline is later than `now`.
    pub fn handle_timeouts(&mut self, now: Instant) {
        if matches!(self.write_state, WriteState::RetryAt(deadline) if deadline <= now) {
            self.write_state = WriteState::Requested;
            self.shorten_stored_sessions(now);
        }
        if self.session_check_time.take_if(|time| *time <= now).is_some() {
            self.check_stored_sessions(now);
        }
        self.pending_wait_end.take_if(|end| *end <= now);
        self.pending_member_ids.retain(|_, deadline| *deadline > now);
        let is_sync_expired = self.sync_deadline.take_if(|deadline| *deadline <= now).is_some();
        self.evict_members(now, |member| {
            (is_sync_expired && member.is_sync_pending)
                || member.get_session_deadline().is_some_and(|deadline| deadline <= now)
        });
        self.try_complete_join(now);
    }

    /// See [`crate::group::Group::measure_next_write`].
    pub fn measure_next_write(&self) -> Option<usize> {
        let measure_record = |record: &MemberRecord| {
            record.count_bytes() + record.member_id.len() + record.assignment.len()
        };
        (self.write_state == WriteState::Requested).then(|| match self.state {
            State::PreparingRebalance { .. } => {
                let records = self.stored_membership.iter().flat_map(|stored| &stored.members);
                records.map(measure_record).sum()
            }
            _ => self.list_members().map(|member| measure_record(&member.record)).sum(),
        })
    }

    /// Returns whether the caller must replicate [`Self::build_membership`] and report the result of
    /// the latest such write to [`Self::finish_write`].
    pub fn start_write(&mut self) -> bool {
        let is_requested = self.write_state == WriteState::Requested;
        if is_requested {
            self.write_state = WriteState::InFlight;
        }
        is_requested
    }

    pub fn finish_write(&mut self, result: KafkaResult<()>, now: Instant) {
        if self.write_state != WriteState::InFlight {
            return;
        }
        self.write_state = WriteState::Idle;
        match self.state {
            State::CompletingRebalance => self.complete_sync(result, now),
            State::Stable => self.complete_static_rejoins(result, now),
            // No client retries this write, and stored members would suspend offset expiry.
            State::Empty if result.is_err() => {
                self.write_state = WriteState::RetryAt(now + WRITE_RETRY_DELAY);
            }
            State::Empty | State::PreparingRebalance { .. } => {}
        }
    }

    fn check_identity(&self, identity: MemberIdentity<'_>) -> KafkaResult<()> {
        // Fencing is fatal to a client. An unconfirmed member may have been replaced by a later
        // one in a rebalance that the previous coordinator did not store.
        let is_replaced = |instance_id| {
            self.find_static_member(instance_id).is_some_and(|member| {
                !member.is_unconfirmed
                    || is_issued_before(instance_id, identity.member_id, &member.record.member_id)
            })
        };
        match (self.members.get(identity.member_id), identity.instance_id) {
            (Some(_), None) => Ok(()),
            (Some(member), id) if member.record.instance_id.as_deref() == id => Ok(()),
            // Members with different subscriptions can have one instance ID there.
            _ if Scope::from_member_id(identity.member_id) == Scope::Unresolved => {
                Err(ResponseError::UnknownMemberId)
            }
            (_, Some(id)) if is_replaced(id) => Err(ResponseError::FencedInstanceId),
            _ => Err(ResponseError::UnknownMemberId),
        }
    }

    /// Whether `generation` is an earlier one since which no other member can have had a partition.
    /// kafkajs rejoins after each failed fetch, while it processes and commits its other fetches.
    fn is_equivalent_generation(&self, member_id: &str, generation: i32) -> bool {
        let first_generation = self.get_member(member_id).and_then(|m| m.first_sole_generation);
        first_generation.is_some_and(|first| (first..self.generation).contains(&generation))
    }

    /// Returns a member of the current generation.
    fn authenticate_member(
        &mut self,
        identity: MemberIdentity<'_>,
        generation: i32,
    ) -> KafkaResult<&mut Member> {
        self.check_identity(identity)?;
        if generation != self.generation {
            return Err(ResponseError::IllegalGeneration);
        }
        Ok(self.members.get_mut(identity.member_id).expect("the identity was checked"))
    }
}
