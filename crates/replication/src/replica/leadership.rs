//! What a leader tracks during one term: pending proposals, quorum rounds and its lease.
//!
//! Each heartbeat carries its send time, and followers echo it. The time that a majority has echoed
//! both confirms the reads that arrived before it and starts the lease. These times are those of
//! `Environment::get_time_since_boot`, since `Instant` stops during a suspend.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use forklog_core::membership::Configuration;
use forklog_env::Environment;
use tokio::time::Instant;

use super::log::LogPosition;
use super::proposals::SubmittedProposals;
use crate::{HeldLease, LeaseDuration, NodeId, StateMachine};

pub(super) type ConfirmedRead<M> = Box<dyn FnOnce(&mut M, u64) + Send>;

#[derive(Default)]
pub(super) struct Follower {
    /// The latest heartbeat stamp that it echoed.
    pub echoed_stamp: u64,
    /// The latest heartbeat stamp when entries were last sent to it.
    pub stamp_before_entries: u64,
    /// The index of the last large entry that was sent to it.
    pub large_entry_index: u64,
    /// It is not recovering, and its disk makes progress.
    pub is_healthy: bool,
    /// Its [`super::Impairment`]s.
    pub impairment_mask: u64,
    /// Since when it has been healthy, responsive and caught up.
    pub in_sync_since: Option<Instant>,
    /// When it last had what was committed an election timeout before, unless it has since been
    /// silent or unhealthy, or the log has evicted an entry that it lacks.
    pub caught_up_time: Option<Instant>,
    /// It is healthy, and has lately answered or received data.
    pub is_responsive: bool,
    pub recovery_nonce: Option<u64>,
    /// An entry that was appended after the first query of that recovery arrived.
    pub recovery_barrier: Option<LogPosition>,
}

/// One term's lease, which other threads can check without a call to the host.
pub struct Lease {
    start_time: Duration,
    /// It is invalid before the leader is established and after its term.
    held: HeldLease,
}

impl Lease {
    /// The time since boot at which the leadership began.
    pub fn get_start_time(&self) -> Duration {
        self.start_time
    }

    /// Whether no other replica can be leader at `time_since_boot`, so that this one's state is current.
    pub fn is_valid(&self, time_since_boot: Duration) -> bool {
        self.held.is_valid(time_since_boot)
    }
}

impl<M: StateMachine> Drop for Leadership<M> {
    fn drop(&mut self) {
        self.revoke_lease();
    }
}

pub(super) struct Leadership<M: StateMachine> {
    environment: Environment,
    pub lease: Arc<Lease>,
    lease_duration: LeaseDuration,
    pub term: u64,
    pub start_instant: Instant,
    node_id: NodeId,
    /// The latest one in the log.
    configuration: Configuration,
    /// A log that reaches this index of this term holds `configuration`.
    pub configuration_index: u64,
    pub configuration_time: Instant,
    last_stamp: u64,
    quorum_stamp: u64,
    pub followers: BTreeMap<NodeId, Follower>,
    /// An entry of this term is applied, so the state includes every acknowledged command.
    pub has_applied_own_entry: bool,
    /// The leader serves: it has applied such an entry, and the group's formation is recorded.
    pub is_established: bool,
    /// A transfer lets its target ignore the followers' promise, at any later time of this term.
    pub is_lease_revoked: bool,
    /// See `Replica::defer_transfer`.
    pub deferred_transfer: Option<raft::eraftpb::Message>,
    pub proposals: SubmittedProposals<M>,
    /// (the last stamp sent before the read arrived, read), in arrival order.
    reads: VecDeque<(u64, ConfirmedRead<M>)>,
    pub checkpoint_proposal_index: u64,
    /// Recent commit indexes with their times, to tell a lagging follower from a busy one.
    pub commit_samples: VecDeque<(Instant, u64)>,
}

impl<M: StateMachine> Leadership<M> {
    /// Call [`Self::set_configuration`] next.
    pub fn new(
        term: u64,
        node_id: NodeId,
        lease_duration: LeaseDuration,
        environment: Environment,
    ) -> Self {
        let start_time = environment.get_time_since_boot();
        Self {
            environment,
            term,
            start_instant: Instant::now(),
            node_id,
            configuration: Configuration::default(),
            configuration_index: 0,
            configuration_time: Instant::now(),
            lease: Arc::new(Lease { start_time, held: HeldLease::default() }),
            lease_duration,
            last_stamp: 0,
            quorum_stamp: 0,
            followers: BTreeMap::new(),
            has_applied_own_entry: false,
            is_established: false,
            is_lease_revoked: false,
            deferred_transfer: None,
            proposals: SubmittedProposals::new(),
            reads: VecDeque::new(),
            checkpoint_proposal_index: 0,
            commit_samples: VecDeque::new(),
        }
    }

    /// The lease stays valid. Other voters can elect only after a joint configuration has committed,
    /// and a majority of them renewed their promises when they received it.
    pub fn set_configuration(&mut self, configuration: &Configuration, last_index: u64) {
        self.followers.retain(|&node_id, _| configuration.is_member(node_id));
        for node_id in configuration.iter_members().filter(|&member| member != self.node_id) {
            self.followers.entry(node_id).or_default();
        }
        self.configuration = configuration.clone();
        (self.configuration_index, self.configuration_time) = (last_index, Instant::now());
    }

    pub fn is_sole_voter(&self) -> bool {
        self.configuration.has_quorum(|voter| voter == self.node_id)
    }

    pub fn get_time_since_election(&self) -> Duration {
        self.environment.get_time_since_boot() - self.lease.start_time
    }

    /// Returns the nanoseconds since the election, strictly increasing.
    pub fn create_stamp(&mut self) -> u64 {
        self.last_stamp =
            (self.get_time_since_election().as_nanos() as u64).max(self.last_stamp + 1);
        if self.is_sole_voter() {
            self.quorum_stamp = self.last_stamp;
            self.extend_lease();
        }
        self.last_stamp
    }

    pub fn is_stamp_younger_than(&self, stamp: u64, age: Duration) -> bool {
        stamp > 0 && self.get_stamp_age(stamp) < age
    }

    pub fn get_stamp_age(&self, stamp: u64) -> Duration {
        self.get_time_since_election().saturating_sub(Duration::from_nanos(stamp))
    }

    pub fn record_sent_entries(&mut self, node_id: NodeId) {
        if let Some(follower) = self.followers.get_mut(&node_id) {
            follower.stamp_before_entries = self.last_stamp;
        }
    }

    /// Returns whether `stamp` is the follower's latest, and no duplicate.
    pub fn record_echo(&mut self, node_id: NodeId, stamp: u64, is_healthy: bool) -> bool {
        let Some(follower) = self.followers.get_mut(&node_id) else { return false };
        if stamp <= follower.echoed_stamp || stamp > self.last_stamp {
            return false;
        }
        follower.echoed_stamp = stamp;
        follower.is_healthy = is_healthy;
        // The only voter that is not a follower is the leader.
        let has_quorum = |stamp: &u64| {
            self.configuration.has_quorum(|voter| {
                self.followers.get(&voter).is_none_or(|follower| follower.echoed_stamp >= *stamp)
            })
        };
        let stamps = self.followers.values().map(|follower| follower.echoed_stamp);
        self.quorum_stamp = stamps.filter(has_quorum).fold(self.quorum_stamp, u64::max);
        self.extend_lease();
        true
    }

    pub fn extend_lease(&self) {
        if self.is_established && !self.is_lease_revoked && self.quorum_stamp > 0 {
            let send_time = self.lease.start_time + Duration::from_nanos(self.quorum_stamp);
            self.lease.held.extend(send_time, self.lease_duration);
        }
    }

    pub fn revoke_lease(&mut self) {
        self.is_lease_revoked = true;
        self.lease.held.revoke();
    }

    pub fn enqueue_read(&mut self, read: ConfirmedRead<M>) {
        self.reads.push_back((self.last_stamp, read));
    }

    /// Whether reads wait and no round in flight can confirm the oldest. Reads that arrive during a
    /// round share the next one.
    pub fn is_round_required(&self) -> bool {
        self.reads.front().is_some_and(|(stamp, _)| {
            *stamp == self.last_stamp || self.quorum_stamp == self.last_stamp
        })
    }

    pub fn pop_confirmed_read(&mut self) -> Option<ConfirmedRead<M>> {
        self.reads.pop_front_if(|(stamp, _)| *stamp < self.quorum_stamp).map(|(_, read)| read)
    }
}
