//! On a leader in an overloaded network: limits a group's rate to that of its slower voter.
//!
//! A commit needs only the faster follower. The other's lag would grow for as long as the overload
//! lasts, and a failover would wait for all of it.
//! See `journal/bugs/replication/follower-lags-on-saturated-links.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::leadership::Follower;
use super::log::ReplicaLog;
use super::{Context, MAX_MESSAGE_BYTES, Replica, TICKS_PER_ELECTION_TIMEOUT};
use crate::{NodeId, StateMachine};

/// Election timeouts for which a link counts as saturated, since pacing relieves some of them.
const SATURATION_TIMEOUTS: u32 = 8;
/// The time constant of a [`RateMeter`].
const RATE_TICKS: f64 = (4 * TICKS_PER_ELECTION_TIMEOUT) as f64;
/// The time constant with which a group's peak rate decays.
const PEAK_RATE_TICKS: f64 = (16 * TICKS_PER_ELECTION_TIMEOUT) as f64;
/// A paced group commits this share of what its lagging voter receives, so the lag shrinks.
const PACED_SHARE: f64 = 0.5;
/// A group keeps this share of its peak rate. A voter that receives less is left behind.
const MIN_PEAK_SHARE: f64 = 0.25;
/// A voter that lacks no more committed entries is awaited at any rate.
const MAX_UNRATED_ENTRY_COUNT: u64 = 2;

/// When each (sender, receiver) in the cluster was last known to be saturated.
#[derive(Default)]
pub(crate) struct SaturatedLinks {
    times: BTreeMap<(NodeId, NodeId), Instant>,
    /// No single peer is an end of all of them, so one slow peer cannot be their cause.
    pub is_overloaded: bool,
}

impl SaturatedLinks {
    pub fn record_links(&mut self, links: impl Iterator<Item = (NodeId, NodeId)>, now: Instant) {
        self.times.extend(links.map(|link| (link, now)));
    }

    pub fn tick(&mut self, node_id: NodeId, election_timeout: Duration, now: Instant) {
        self.times.retain(|_, time| now < *time + election_timeout * SATURATION_TIMEOUTS);
        let is_sole_cause = |peer| {
            peer != node_id && self.times.keys().all(|&(from, to)| from == peer || to == peer)
        };
        let first_link = self.times.keys().next();
        self.is_overloaded =
            first_link.is_some_and(|&(from, to)| !is_sole_cause(from) && !is_sole_cause(to));
    }
}

/// The moving average of the entry bytes by which an index advances in a tick.
#[derive(Default)]
pub(super) struct RateMeter {
    index: u64,
    bytes_per_tick: f64,
}

impl RateMeter {
    fn record_index(&mut self, log: &ReplicaLog, index: u64) {
        // The first index that is known shows no progress.
        let start_index = if self.index == 0 { index } else { self.index };
        let indexes = start_index.max(log.get_start().index) + 1..=index;
        let entries = indexes.filter_map(|index| log.get_entry(index));
        let byte_count: usize = entries.map(|entry| entry.data.len()).sum();
        self.bytes_per_tick += (byte_count as f64 - self.bytes_per_tick) / RATE_TICKS;
        self.index = index;
    }
}

#[derive(Default)]
pub(super) struct Pacing {
    commit_rate: RateMeter,
    peak_bytes_per_tick: f64,
    /// The last index that the followers ahead of the slowest voter may be sent.
    max_index: u64,
    /// The bytes by which `max_index` is ahead of the paced rate.
    excess_bytes: f64,
}

impl Pacing {
    /// Admits the entries that the `slowest` voter will have within an election timeout, and at least
    /// one message. If it lags by more, entries follow at a lower rate than its own, so commits go on.
    fn advance_max_index(&mut self, log: &ReplicaLog, slowest: &RateMeter, min_rate: f64) {
        let get_size = |index| log.get_entry(index).map(|entry| entry.data.len() as f64);
        let mut lead_bytes = (slowest.bytes_per_tick * f64::from(TICKS_PER_ELECTION_TIMEOUT))
            .max(MAX_MESSAGE_BYTES as f64);
        let mut lead_end_index = slowest.index;
        while lead_bytes >= 0.0
            && let Some(size) = get_size(lead_end_index + 1)
        {
            (lead_bytes, lead_end_index) = (lead_bytes - size, lead_end_index + 1);
        }
        if lead_end_index > self.max_index {
            (self.max_index, self.excess_bytes) =
                (lead_end_index, get_size(lead_end_index).unwrap_or_default());
        }
        self.excess_bytes =
            self.excess_bytes.max(0.0) - min_rate.max(slowest.bytes_per_tick * PACED_SHARE);
        while self.excess_bytes < 0.0
            && let Some(size) = get_size(self.max_index + 1)
        {
            (self.max_index, self.excess_bytes) = (self.max_index + 1, self.excess_bytes + size);
        }
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn pace_followers(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (raft, log, pacing) = (&self.raft.raft, self.raft.store(), &mut leadership.pacing);
        pacing.commit_rate.record_index(log, raft.raft_log.committed);
        let decayed_peak = pacing.peak_bytes_per_tick * (1.0 - 1.0 / PEAK_RATE_TICKS);
        pacing.peak_bytes_per_tick = decayed_peak.max(pacing.commit_rate.bytes_per_tick);
        for (&node_id, follower) in &mut leadership.followers {
            let matched_index = raft.prs().get(node_id.into()).map_or(0, |p| p.matched);
            follower.rate.record_index(log, matched_index);
        }

        // A group that was paced from the start of its load has no peak of its own.
        let min_rate = pacing.peak_bytes_per_tick.max(context.mean_bytes_per_tick) * MIN_PEAK_SHARE;
        // The rate of a voter that receives large entries is low between two of them.
        let is_awaited = |&(&node_id, follower): &(&NodeId, &Follower)| {
            follower.is_responsive
                && (follower.rate.bytes_per_tick > min_rate
                    || follower.rate.index + MAX_UNRATED_ENTRY_COUNT >= raft.raft_log.committed)
                && self.membership.get_latest().is_voter(node_id)
                && context.outbox.is_delayed(node_id, self.group_id)
        };
        let slowest = leadership.followers.iter().filter(is_awaited).min_by_key(|f| f.1.rate.index);
        let is_enabled = context.saturated_links.is_overloaded && raft.lead_transferee.is_none();
        let Some((&slowest_id, slowest)) = slowest.filter(|_| is_enabled) else {
            return (pacing.max_index, pacing.excess_bytes) = (0, 0.0);
        };
        pacing.max_index = pacing.max_index.max(raft.raft_log.committed);
        pacing.advance_max_index(log, &slowest.rate, min_rate);
        let is_ahead = |&(&node_id, follower): &(&NodeId, &Follower)| {
            node_id != slowest_id && follower.rate.index >= slowest.rate.index
        };
        for (&node_id, _) in leadership.followers.iter().filter(is_ahead) {
            if let Some((window, _)) = context.outbox.get_window_mut(node_id) {
                window.limit_group(self.group_id, pacing.max_index);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_of_one_slow_peer_are_no_overload() {
        let (timeout, now) = (Duration::from_millis(600), Instant::now());
        for (links, expected) in [
            (&[][..], false),
            (&[(1, 2)], false),
            (&[(1, 2), (3, 2), (2, 1), (2, 4)], false),
            (&[(1, 2), (1, 3)], true),
            (&[(1, 2), (3, 4)], true),
        ] {
            let mut saturated_links = SaturatedLinks::default();
            saturated_links.record_links(links.iter().copied(), now);
            saturated_links.tick(1, timeout, now);
            assert_eq!(saturated_links.is_overloaded, expected, "{links:?}");
            saturated_links.tick(1, timeout, now + timeout * SATURATION_TIMEOUTS);
            assert!(!saturated_links.is_overloaded, "{links:?} have not expired");
        }
    }
}
