//! On a leader: which followers are in sync, and how many appends each may have in flight.

use raft::ProgressState;
use raft::eraftpb::Message;

use super::catch_up::{MAX_CATCH_UP_WINDOW, Rank};
use super::messages::UNSYNCED_ENTRIES_MARK;
use super::{Context, MAX_INFLIGHT_MESSAGES, Replica};
use crate::transport::BULK_COPY_MARK;
use crate::{NodeId, StateMachine};

/// Election timeouts without a response or a delivery, after which a follower loses its full window.
const MAX_SILENT_TIMEOUTS: u32 = 2;
/// Election timeouts within which a follower must catch up, to keep its full window.
const MAX_LAG_TIMEOUTS: u32 = 16;

impl<M: StateMachine> Replica<M> {
    /// A follower is in sync if it has what was committed one election timeout ago.
    pub(super) fn update_in_sync_followers(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (now, timeout, raft) = (context.now, self.options.election_timeout, &self.raft.raft);
        leadership.commit_samples.push_back((now, raft.raft_log.committed));
        while leadership.commit_samples.pop_front_if(|(time, _)| *time + timeout < now).is_some() {}
        let required_index = leadership.commit_samples[0].1;
        let evicted_index = raft.store().get_start().index;
        for node_id in self.membership.get_latest().iter_members() {
            let Some(follower) = leadership.followers.get(&node_id) else { continue };
            let matched_index =
                raft.prs().get(node_id.into()).map_or(0, |progress| progress.matched);
            // Responses can be so rare that a round of the controller would otherwise have no sample.
            if follower.echoed_stamp > 0 && context.outbox.is_saturated(node_id, now) {
                let age = leadership.get_stamp_age(follower.echoed_stamp);
                context.round_trips.add_sample(node_id, age);
            }
            let is_in_sync = follower.is_healthy
                && matched_index >= required_index
                && leadership.is_stamp_younger_than(follower.echoed_stamp, timeout);
            let max_silence = timeout * MAX_SILENT_TIMEOUTS;
            let is_reachable = leadership.is_stamp_younger_than(follower.echoed_stamp, max_silence)
                || (context.outbox.get_window(node_id))
                    .is_some_and(|window| window.has_delivered_within(max_silence, now));
            let follower = leadership.followers.entry(node_id).or_default();
            follower.is_responsive = follower.is_healthy && is_reachable;
            // Queued appends would keep evicted entries in memory, outside of any budget.
            follower.caught_up_time = (matched_index >= required_index)
                .then_some(now)
                .or(follower.caught_up_time.filter(|_| matched_index >= evicted_index))
                .filter(|&time| now < time + timeout * MAX_LAG_TIMEOUTS)
                .filter(|_| follower.is_responsive);
            if is_in_sync != follower.in_sync_since.is_some() {
                follower.in_sync_since = is_in_sync.then_some(now);
                context.has_status_changed = true;
            }
        }
    }

    pub(super) fn update_windows(&mut self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let (configuration, followers) = (self.membership.get_latest(), &leadership.followers);
        let is_in_sync =
            |node_id| followers.get(&node_id).is_none_or(|f| f.in_sync_since.is_some());
        for (&node_id, follower) in followers {
            let is_delayed = configuration.is_voter(node_id)
                && follower.caught_up_time.is_some()
                && context.outbox.is_delayed(node_id, self.group_id);
            let Some(progress) = self.raft.raft.mut_prs().get_mut(node_id.into()) else { continue };
            if is_in_sync(node_id) || is_delayed {
                progress.ins.set_cap(MAX_INFLIGHT_MESSAGES);
                continue;
            }
            // If the messages in flight were lost, raft-rs would free one with each heartbeat
            // response, and send nothing until they fit the smaller window.
            if progress.ins.count() > MAX_CATCH_UP_WINDOW {
                progress.become_probe();
                if let Some((window, _)) = context.outbox.get_window_mut(node_id) {
                    window.discard_appends(self.group_id);
                }
            }
            let rank = if self.membership.get_preferred_leader() == Some(node_id) {
                Rank::PreferredLeader
            } else if configuration.is_voter(node_id) {
                Rank::Voter
            } else {
                Rank::Learner
            };
            progress.ins.set_cap(if !configuration.has_quorum(is_in_sync) {
                // Commits may be waiting for it.
                MAX_CATCH_UP_WINDOW
            } else if progress.state == ProgressState::Replicate {
                context.catch_up_limits.request_window(node_id, rank, self.group_id)
            } else {
                1
            });
        }
    }

    /// Returns whether Raft may see the response. raft-rs answers each with an append beyond the
    /// window, which is right only if the earlier appends are no longer on their way.
    pub(super) fn admit_heartbeat_response(
        &mut self,
        context: &mut Context,
        message: &mut Message,
    ) -> bool {
        let leadership = self.leadership.as_mut().filter(|l| l.term == message.term);
        let stamp = std::mem::take(&mut message.context)[..].try_into().map(u64::from_le_bytes);
        let (Some(leadership), Ok(stamp)) = (leadership, stamp) else { return true };
        let node_id = message.from as NodeId;
        let mut is_probe_pending = false;
        if let Some(progress) = self.raft.raft.mut_prs().get_mut(message.from) {
            is_probe_pending = progress.state == ProgressState::Probe
                && message.commit_term & UNSYNCED_ENTRIES_MARK != 0;
            progress.recent_active = true;
        }
        // A response can arrive on both lanes, and only the main one shows the delay of appends.
        let round_trip = leadership.get_stamp_age(stamp);
        if message.commit_term & BULK_COPY_MARK == 0 {
            context.catch_up_limits.record_round_trip(node_id, round_trip);
            context.round_trips.add_sample(node_id, round_trip);
        }
        if !leadership.record_echo(node_id, stamp, !message.reject) {
            return false;
        }
        if let Some(follower) = leadership.followers.get_mut(&node_id) {
            follower.impairment_mask = message.log_term;
        }
        let is_admitted =
            leadership.followers.get(&node_id).is_none_or(|f| stamp > f.stamp_before_entries);
        self.handle_checkpoint_request(message.index);
        is_admitted && !is_probe_pending
    }
}
