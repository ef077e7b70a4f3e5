//! Limits what this node sends to replicas that lag. It shares the network with production, and a
//! peer's connection with all other groups, so the limits follow the queueing delay of heartbeats.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::TICKS_PER_ELECTION_TIMEOUT;
use super::election::PREFERRED_LEADER_DELAY;
use crate::{GroupId, NodeId};

/// Messages in flight to one follower that lags.
pub(super) const MAX_CATCH_UP_WINDOW: usize = 8;
/// Above this, a peer's connection counts as congested.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(12);
/// A connection that stays congested has a window at one of this many ticks.
const CONGESTED_TICK_PERIOD: u64 = 4;
/// The node counts as congested for this many ticks after most of its peers were.
const CONGESTION_TICKS: u64 = 8;
/// From when a preferred leader is in sync until it has taken over.
const HANDOVER_TICKS: u64 = ((PREFERRED_LEADER_DELAY + 1) * TICKS_PER_ELECTION_TIMEOUT) as u64;
/// Replaces [`CONGESTED_TICK_PERIOD`] while a preferred leader is returning.
const HANDOVER_TICK_PERIOD: u64 = 20;
const MIN_COPY_BYTES_PER_SECOND: u64 = 2 << 20;
const RATE_INTERVAL: Duration = Duration::from_secs(2);
/// Added to the shortest round trip at each tick, so that it follows a change of the route.
const ROUND_TRIP_DRIFT: Duration = Duration::from_micros(50);

/// The lowest rank is served first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    /// Once it is in sync, it takes the group's clients off this node. So it is never held back.
    PreferredLeader,
    Voter,
    Learner,
}

/// The followers on one peer that asked for a window during one tick.
#[derive(Default)]
struct Demand {
    follower_count: usize,
    first: Option<(Rank, GroupId)>,
}

#[derive(Default)]
struct PeerLimit {
    min_round_trip: Option<Duration>,
    /// The shortest one since the last tick.
    round_trip: Option<Duration>,
    message_count: usize,
    previous_demand: Demand,
    demand: Demand,
}

impl PeerLimit {
    /// Returns whether the connection is congested, if it was measured since the last tick.
    fn tick(&mut self) -> Option<bool> {
        self.previous_demand = std::mem::take(&mut self.demand);
        self.min_round_trip = self.min_round_trip.map(|time| time + ROUND_TRIP_DRIFT);
        let round_trip = self.round_trip.take()?;
        let min_round_trip = self.min_round_trip.unwrap_or(round_trip).min(round_trip);
        self.min_round_trip = Some(min_round_trip);
        let is_congested = round_trip > min_round_trip + MAX_QUEUEING_DELAY;
        let count =
            if is_congested { self.message_count / 2 } else { self.message_count * 3 / 2 + 1 };
        self.message_count = count.min(self.previous_demand.follower_count * MAX_CATCH_UP_WINDOW);
        Some(is_congested)
    }
}

#[derive(Default)]
pub(crate) struct CatchUpLimits {
    peers: BTreeMap<NodeId, PeerLimit>,
    tick_count: u64,
    congestion_end_tick: u64,
    /// Until then a preferred leader is returning, and this node serves more than its share.
    handover_end_tick: u64,
    /// The bytes that all replicas have applied since `rate_time`.
    pub(super) applied_bytes: u64,
    rate_time: Option<Instant>,
    applied_bytes_per_second: u64,
}

impl CatchUpLimits {
    /// `round_trip` is that of a heartbeat.
    pub(super) fn record_round_trip(&mut self, peer: NodeId, round_trip: Duration) {
        let shortest = self.peers.entry(peer).or_default().round_trip.get_or_insert(round_trip);
        *shortest = round_trip.min(*shortest);
    }

    /// Call it before the replicas' ticks.
    pub fn tick(&mut self, now: Instant) {
        self.tick_count += 1;
        let samples = self.peers.values_mut().filter_map(PeerLimit::tick);
        if samples.map(|is_congested| if is_congested { 1 } else { -1 }).sum::<i32>() > 0 {
            self.congestion_end_tick = self.tick_count + CONGESTION_TICKS;
        }
        let elapsed = now - *self.rate_time.get_or_insert(now);
        if elapsed >= RATE_INTERVAL {
            let byte_count = std::mem::take(&mut self.applied_bytes);
            self.applied_bytes_per_second = (byte_count as f64 / elapsed.as_secs_f64()) as u64;
            self.rate_time = Some(now);
        }
    }

    /// The bytes a second of segments that this node may send, if it is congested. The two sources
    /// of a returning node still send it half as much again as its shards append.
    pub fn get_copy_rate_limit(&self) -> Option<u64> {
        let is_handover_due = self.tick_count < self.handover_end_tick;
        let rate = if is_handover_due { 0 } else { self.applied_bytes_per_second * 3 / 4 };
        (self.tick_count < self.congestion_end_tick).then(|| rate.max(MIN_COPY_BYTES_PER_SECOND))
    }

    /// Returns a follower's window until the next tick. Only the first follower has a minimum.
    pub(super) fn request_window(&mut self, peer: NodeId, rank: Rank, group_id: GroupId) -> usize {
        if rank == Rank::PreferredLeader {
            self.handover_end_tick = self.tick_count + HANDOVER_TICKS;
            return MAX_CATCH_UP_WINDOW;
        }
        let is_handover_due = self.tick_count < self.handover_end_tick;
        let period = if is_handover_due { HANDOVER_TICK_PERIOD } else { CONGESTED_TICK_PERIOD };
        let (limit, key) = (self.peers.entry(peer).or_default(), (rank, group_id));
        limit.demand.follower_count += 1;
        limit.demand.first = Some(limit.demand.first.map_or(key, |first| first.min(key)));
        let window = if limit.previous_demand.first.is_none_or(|first| first == key) {
            limit.message_count.max(self.tick_count.is_multiple_of(period).into())
        } else {
            limit.message_count / limit.previous_demand.follower_count
        };
        window.min(MAX_CATCH_UP_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the windows of a learner and a voter on one peer after 3 s at 40 MB/s.
    fn run_ticks(
        limits: &mut CatchUpLimits,
        start_time: Instant,
        round_trip_ms: u64,
    ) -> [usize; 2] {
        let run_tick = |_| {
            limits.record_round_trip(2, Duration::from_millis(round_trip_ms));
            limits.applied_bytes += 2_000_000;
            limits.tick(start_time + Duration::from_millis(50 * limits.tick_count));
            [(Rank::Learner, 0), (Rank::Voter, 1)]
                .map(|(rank, group_id)| limits.request_window(2, rank, group_id))
        };
        std::array::from_fn::<_, 60, _>(run_tick)[59]
    }

    #[test]
    fn congestion_leaves_one_follower_a_window_and_limits_copies() {
        let (mut limits, start_time) = (CatchUpLimits::default(), Instant::now());
        // The first round trip is that of a distant peer.
        for (round_trip_ms, expected_windows, expected_limit) in [
            (80, [MAX_CATCH_UP_WINDOW; 2], None),
            (200, [0, 1], Some(30_000_000)),
            (90, [MAX_CATCH_UP_WINDOW; 2], None),
        ] {
            assert_eq!(run_ticks(&mut limits, start_time, round_trip_ms), expected_windows);
            assert_eq!(limits.get_copy_rate_limit(), expected_limit);
        }
        assert_eq!(limits.request_window(2, Rank::PreferredLeader, 2), MAX_CATCH_UP_WINDOW);
        run_ticks(&mut limits, start_time, 200);
        assert_eq!(limits.get_copy_rate_limit(), Some(MIN_COPY_BYTES_PER_SECOND));
    }
}
