//! On a leader with saturated links: pauses appends, so that those which a failover needs get the
//! network. See `journal/bugs/replication/saturated-links.md`.

use super::leadership::Follower;
use super::{Context, Replica, TICKS_PER_ELECTION_TIMEOUT};
use crate::{NodeId, StateMachine};

/// Election timeouts for which the node's other groups yield to a new leader's first commit.
const MAX_FIRST_COMMIT_TIMEOUTS: u32 = 5;

impl<M: StateMachine> Replica<M> {
    /// Whether `node_id` is a voter whose appends wait for the network.
    pub(super) fn is_delayed_by_link(&self, context: &Context, node_id: NodeId) -> bool {
        self.membership.get_latest().is_voter(node_id)
            && (context.outbox.get_window(node_id))
                .is_some_and(|window| window.is_full(0) || window.has_queued_appends(self.group_id))
    }

    /// One follower would commit the entries while the other falls ever further behind, and a failover
    /// would wait for all of that lag. So those that are ahead pause while a voter lags. They do not
    /// pause while their own path is free, since the bottleneck is then that voter's alone.
    pub(super) fn pace_followers(&self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let (now, timeout) = (context.now, self.options.election_timeout);
        let is_voter = |node_id| self.membership.get_latest().is_voter(node_id);
        let voters = || leadership.followers.iter().filter(|(node_id, _)| is_voter(**node_id));
        let is_ahead = |follower: &Follower| follower.caught_up_time == Some(now);
        if !leadership.has_applied_own_entry
            && leadership.get_time_since_election() < timeout * MAX_FIRST_COMMIT_TIMEOUTS
            && voters().any(|(&id, f)| f.is_healthy && self.is_delayed_by_link(context, id))
        {
            context.first_commit_deadline = now + timeout * 2 / TICKS_PER_ELECTION_TIMEOUT;
        }
        let outbox = &context.outbox;
        let is_congested = |id| outbox.get_window(id).is_some_and(|w| w.is_congested(now));
        let has_lagging_voter = voters().any(|(&node_id, follower)| {
            follower.caught_up_time.is_some_and(|time| time < now)
                && outbox.has_queued_appends(node_id, self.group_id)
        });
        let is_yielding = leadership.has_applied_own_entry && now < context.first_commit_deadline;
        let is_pausing = (has_lagging_voter || is_yielding)
            && self.raft.raft.lead_transferee.is_none()
            && voters().all(|(&node_id, follower)| !is_ahead(follower) || is_congested(node_id));
        for (&node_id, _) in voters().filter(|(_, follower)| is_pausing && is_ahead(follower)) {
            if let Some((window, _)) = context.outbox.get_window_mut(node_id) {
                window.pause_group(self.group_id);
            }
        }
    }
}
