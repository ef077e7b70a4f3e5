//! Reads on a follower. The leader names an index that covers every acknowledged command, and the
//! follower answers once it has applied that index.

use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Replica;
use crate::StateMachine;

/// Above the longest wait of a fetch.
const COMMIT_BROADCAST_DURATION: Duration = Duration::from_secs(35);

#[derive(Default)]
pub(super) struct FollowerReads {
    /// Until then, the leader sends each new commit index at once, and not with its next message.
    broadcast_end_time: Option<Instant>,
    waiters: Vec<(u64, oneshot::Sender<()>)>,
}

impl<M: StateMachine> Replica<M> {
    /// Call it on the leader for each read of a follower.
    pub fn extend_commit_broadcast(&mut self) {
        if self.get_leader_term().is_some() {
            self.broadcast_commits_until(Instant::now() + COMMIT_BROADCAST_DURATION);
        }
    }

    pub(super) fn broadcast_commits_until(&mut self, end_time: Instant) {
        if self.follower_reads.broadcast_end_time.replace(end_time).is_none() {
            self.raft.skip_bcast_commit(false);
            self.raft.ping();
            self.is_poll_required = true;
        }
    }

    /// The result completes once this replica has applied `index`.
    pub fn wait_for_applied_index(&mut self, index: u64) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.follower_reads.waiters.push((index, sender));
        self.advance_follower_reads(Instant::now());
        receiver
    }

    /// Whether the state has all that the leader of `term` had at `index`, an entry of that term.
    pub fn has_applied_entry(&self, term: u64, index: u64) -> bool {
        self.recovery.is_none()
            && !self.is_installing_snapshot()
            && self.applied_index >= index
            && self.raft.raft.raft_log.match_term(self.applied_index, term)
    }

    pub(super) fn advance_follower_reads(&mut self, now: Instant) {
        let FollowerReads { broadcast_end_time, waiters } = &mut self.follower_reads;
        let is_finished = |(index, sender): &mut (u64, oneshot::Sender<()>)| {
            *index <= self.applied_index || sender.is_closed()
        };
        waiters.extract_if(.., is_finished).for_each(|(_, sender)| _ = sender.send(()));
        if broadcast_end_time.take_if(|time| *time <= now).is_some() {
            self.raft.skip_bcast_commit(true);
        }
    }
}
