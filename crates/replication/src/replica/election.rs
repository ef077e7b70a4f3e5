//! When a replica campaigns, and when a leader hands over.

use std::cmp::Reverse;
use std::time::Duration;

use raft::StateRole;
use raft::eraftpb::{Entry, Message, MessageType};
use tokio::time::Instant;

use super::leadership::Leadership;
use super::{Context, Replica};
use crate::{LeaseDuration, NodeId, StateMachine};

/// A slow group still moves its entries out of the WAL and out of memory.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(600);
/// The lease at the default election timeout. Nodes with longer timeouts can therefore differ.
const MAX_LEASE_DURATION: LeaseDuration =
    LeaseDuration::from_holder_duration(Duration::from_millis(405));
/// Election timeouts for which a voter that ranks above the leader must be in sync before it takes over.
pub(super) const PREFERRED_LEADER_DELAY: u32 = 5;
/// Election timeouts for which followers must be in sync to replace a leader whose disk has stalled.
/// It exceeds the time for which a follower with an equally slow disk counts as in sync.
const STALLED_LEADER_DELAY: u32 = 3;
/// The time for an election doubles this many times, to between 4 and 12 election timeouts.
const MAX_ELECTION_DOUBLINGS: u32 = 4;

impl<M: StateMachine> Replica<M> {
    /// For how long after a leader's message a follower neither votes nor campaigns.
    fn get_promise_duration(&self) -> Duration {
        self.options.election_timeout * 3 / 4
    }

    /// Whether the leader's lease may still count on this replica.
    pub(super) fn is_bound_by_promise(&self, context: &Context) -> bool {
        context.now < self.last_leader_contact + self.get_promise_duration()
    }

    pub(super) fn get_lease_duration(&self) -> LeaseDuration {
        LeaseDuration::from_grantor_duration(self.get_promise_duration()).min(MAX_LEASE_DURATION)
    }

    fn draw_delay(&self, context: &Context, min_percent: u32, spread_percent: u32) -> Duration {
        let jitter = context.environment.generate_random_u64() % u64::from(spread_percent);
        self.options.election_timeout * (min_percent + jitter as u32) / 100
    }

    /// Voters campaign in their order of preference, which makes split votes rare.
    pub(super) fn schedule_election(&mut self, context: &Context, contact_time: Instant) {
        let leader = self.raft.raft.leader_id as NodeId;
        let candidates = self.membership.iter_candidates().filter(|&voter| voter != leader);
        let rank = candidates.take_while(|&voter| voter != self.options.node_id).count() as u32;
        self.election_deadline = contact_time + self.draw_delay(context, 100 + 25 * rank, 15);
    }

    /// Call it after each vote. A vote and its request wait for syncs, so with a slow disk each
    /// campaign would otherwise replace the previous one before its votes arrive.
    pub(super) fn back_off_election(&mut self) {
        self.election_count = (self.election_count + 1).min(MAX_ELECTION_DOUBLINGS + 1);
    }

    /// Call it when a new term is durable, since its vote or requests leave only then.
    pub(super) fn restart_election_timer(&mut self, context: &Context) {
        if let Some(doubling_count) = self.election_count.checked_sub(1) {
            let delay = self.draw_delay(context, 25, 50) * (1 << doubling_count);
            self.election_deadline = self.election_deadline.max(Instant::now() + delay);
        }
    }

    /// Campaigns as soon as the other followers' promises have ended, if `lost_peer` is the leader.
    /// Should it be alive, its next message restores the deadline.
    pub(crate) fn advance_election(&mut self, lost_peer: NodeId) {
        if self.raft.raft.leader_id == u64::from(lost_peer) {
            let margin = self.options.election_timeout - self.get_promise_duration();
            self.election_deadline -= margin * 9 / 10;
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        self.is_poll_required = true;
        self.tick_raft(context);
        self.update_leadership(context);
        self.send_recovery_queries(context);
        self.repair_checkpoint(context);
        self.evict_entries_with_files(&context.environment);
        if self.leadership.is_some() {
            self.update_in_sync_followers(context);
            self.update_windows(context);
            self.advance_configuration(context);
            self.hand_over_if_required(context);
            self.propose_checkpoint_if_older(context, MAX_CHECKPOINT_AGE);
            self.propose_checkpoint_for_full_follower(context);
        } else if context.now >= self.election_deadline && self.can_campaign(context) {
            self.election_deadline = context.now + self.draw_delay(context, 25, 50);
            context.has_status_changed = true;
            let _ = self.raft.campaign();
        }
    }

    /// Heartbeats are most of an idle node's work, so they are as rare as the lease allows. Their
    /// responses also drive a follower's catch-up, so a group with a lagging one sends twice as many.
    fn tick_raft(&mut self, context: &Context) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| context.heartbeat_phase != 0)
        else {
            self.raft.tick();
            return;
        };
        if context.heartbeat_phase == super::TICKS_PER_HEARTBEAT / 2
            && leadership.followers.values().any(|follower| follower.in_sync_since.is_none())
        {
            self.raft.ping();
        }
    }

    fn can_campaign(&self, context: &Context) -> bool {
        // A sole voter wins at once, and raft-rs requires a new leader's log to be durable.
        let (log, node_id) = (&self.raft.raft.raft_log, self.options.node_id);
        let configuration = self.membership.get_latest();
        self.can_lead(context)
            && !self.is_bound_by_promise(context)
            && (self.election_count == 0 || self.durable_term == self.raft.raft.term)
            && configuration.is_voter(node_id)
            && (log.persisted == log.last_index()
                || !configuration.has_quorum(|voter| voter == node_id))
    }

    pub(super) fn can_lead(&self, context: &Context) -> bool {
        !context.is_leadership_disabled
            && self.recovery.is_none()
            && !self.is_superseded()
            && !self.is_installing_snapshot()
            && (!self.is_checkpoint_damaged
                || self.membership.get_latest().iter_members().count() == 1)
    }

    /// Starts or ends [`Leadership`] to match Raft's role. Call it after each step that can change
    /// the role, so that nothing of one term is seen in another.
    pub(super) fn update_leadership(&mut self, context: &mut Context) {
        let raft = &self.raft.raft;
        let leader_term = (raft.state == StateRole::Leader).then_some(raft.term);
        if leader_term == self.leadership.as_ref().map(|leadership| leadership.term) {
            return;
        }
        context.has_status_changed = true;
        if self.leadership.take().is_some() {
            tracing::debug!(group_id = self.group_id, "lost leadership");
            self.refuse_staged_proposals();
            context.outbox.discard_appends(self.group_id);
            self.machine.handle_leadership_loss();
            self.schedule_election(context, context.now);
        }
        if let Some(term) = leader_term {
            tracing::debug!(group_id = self.group_id, term, "became leader");
            let environment = context.environment.clone();
            let mut leadership =
                Leadership::new(term, self.options.node_id, self.get_lease_duration(), environment);
            leadership
                .set_configuration(self.membership.get_latest(), self.get_last_position().index);
            (self.leadership, self.election_count) = (Some(leadership), 0);
            if let Some(data) = context.leader_command_source.as_ref().and_then(|create| create()) {
                self.append_internal_entry(Entry { data, ..Entry::default() });
                self.raft.raft.bcast_append();
            }
            // The former leader holds its clients' requests until it learns of the first commit.
            self.broadcast_commits_until(context.now + self.options.election_timeout);
            self.raft.ping();
        }
    }

    pub(crate) fn step_down(&mut self, context: &mut Context) {
        let term = self.raft.raft.term;
        self.raft.raft.become_follower(term, raft::INVALID_ID);
        self.update_leadership(context);
    }

    fn hand_over_if_required(&mut self, context: &mut Context) {
        let is_fit = self.can_lead(context);
        let Some(leadership) = &self.leadership else { return };
        if self.raft.raft.lead_transferee.is_some() {
            return;
        }
        if let Some(successor) = self.find_successor_of_slow_leader(context) {
            return self.abdicate(context, successor);
        }
        if leadership.is_lease_revoked {
            // The transfer timed out. Only a new term brings the lease back.
            self.step_down(context);
            if is_fit {
                let term = self.raft.raft.term;
                let msg_type = MessageType::MsgTimeoutNow;
                let _ = self.raft.step(Message { msg_type, term, ..Message::default() });
            }
            return;
        }
        let successor = if is_fit {
            let delay = self.options.election_timeout * PREFERRED_LEADER_DELAY;
            let node_id = self.options.node_id;
            let preferred =
                self.membership.iter_preferred_leaders().take_while(|&id| id != node_id);
            // A transfer across a full link times out, and the next term's first commit then waits
            // for all pending proposals. A slow leader steps down instead.
            let can_abdicate = context.has_slow_network && self.can_followers_elect(context);
            let is_eligible = |&id: &NodeId| {
                (can_abdicate || !context.outbox.is_delayed(id, self.group_id))
                    && context.peer_silences.allows_handover(id, context.now)
                    && self.is_follower_as_healthy(context, id)
            };
            self.find_successor(context, preferred.filter(is_eligible), delay)
                .or_else(|| self.find_healthier_follower(context))
        } else if context.is_disk_stalled && !self.can_followers_commit_alone(context) {
            // The successor's election would wait for a slow disk too.
            None
        } else {
            // A follower that has acknowledged every entry takes over without another round trip.
            let raft = &self.raft.raft;
            let is_complete = |&node_id: &NodeId| {
                raft.prs()
                    .get(node_id.into())
                    .is_some_and(|p| p.matched == raft.raft_log.last_index())
            };
            let candidates = || self.membership.iter_candidates();
            self.find_successor(
                context,
                candidates().filter(is_complete).chain(candidates()),
                Duration::ZERO,
            )
        };
        self.transfer_leadership(successor);
    }

    /// Returns a successor if the controller has demoted this node for its network, and a transfer has
    /// timed out or would: each quorum has a follower behind a saturated link, or out of sync.
    fn find_successor_of_slow_leader(&self, context: &Context) -> Option<NodeId> {
        let (node_id, configuration) = (self.options.node_id, self.membership.get_latest());
        let leadership = self.leadership.as_ref()?;
        let followers = &leadership.followers;
        let can_catch_up = |id| {
            !context.outbox.is_saturated(id, context.now)
                && followers.get(&id).is_none_or(|follower| follower.in_sync_since.is_some())
        };
        if !context.has_slow_network
            || self.membership.get_preferred_leader().is_none_or(|id| id == node_id)
            || !leadership.is_lease_revoked && configuration.has_quorum(can_catch_up)
        {
            return None;
        }
        let get_matched_index = |id: NodeId| self.raft.raft.prs().get(id.into()).map(|p| p.matched);
        let candidates =
            self.membership.iter_candidates().filter(|&id| self.can_succeed(context, id));
        let successor = candidates.min_by_key(|&id| Reverse(get_matched_index(id)));
        successor.filter(|_| self.can_followers_elect(context))
    }

    fn can_succeed(&self, context: &Context, node_id: NodeId) -> bool {
        let follower = self.leadership.as_ref().and_then(|l| l.followers.get(&node_id));
        follower.is_some_and(|follower| follower.is_responsive)
            && self.is_follower_as_healthy(context, node_id)
    }

    /// This leader would not vote for a successor that lacks some of its entries.
    fn can_followers_elect(&self, context: &Context) -> bool {
        self.membership.get_latest().has_quorum(|node_id| self.can_succeed(context, node_id))
    }

    /// Steps down, and lets `successor` campaign without the entries that it lacks. Their proposals
    /// have an unknown outcome.
    fn abdicate(&mut self, context: &mut Context, successor: NodeId) {
        tracing::info!(group_id = self.group_id, successor, "stepping down for a slow network");
        self.step_down(context);
        // Its log is the longest, so it would win an election.
        self.election_deadline += self.options.election_timeout * PREFERRED_LEADER_DELAY;
        let (msg_type, term) = (MessageType::MsgTimeoutNow, self.raft.raft.term);
        let message = Message { msg_type, term, to: successor.into(), ..Message::default() };
        self.send_raft_messages(context, vec![message]);
    }

    fn can_followers_commit_alone(&self, context: &Context) -> bool {
        let delay = self.options.election_timeout * STALLED_LEADER_DELAY;
        let is_steady = |node_id| self.find_successor(context, [node_id], delay).is_some();
        self.membership.get_latest().has_quorum(is_steady)
    }

    /// Returns the first of `candidates` that has been in sync for `delay`.
    pub(super) fn find_successor(
        &self,
        context: &Context,
        candidates: impl IntoIterator<Item = NodeId>,
        delay: Duration,
    ) -> Option<NodeId> {
        let followers = &self.leadership.as_ref()?.followers;
        candidates.into_iter().find(|node_id| {
            let since = followers.get(node_id).and_then(|follower| follower.in_sync_since);
            since.is_some_and(|since| since + delay <= context.now)
        })
    }

    pub(super) fn transfer_leadership(&mut self, successor: Option<NodeId>) {
        if let (Some(leadership), Some(target)) = (&mut self.leadership, successor) {
            tracing::debug!(group_id = self.group_id, target, "transferring leadership");
            leadership.revoke_lease();
            self.raft.transfer_leader(target.into());
        }
    }
}
