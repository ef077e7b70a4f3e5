//! Decides when a host submits the staged proposals of all its replicas. One such round costs a WAL
//! commit on each replica and two frames for each peer, however many entries it has.
//! See `journal/decisions/replication-rounds.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::Priority;

/// The sustained time between rounds, while earlier ones are uncommitted.
const ROUND_INTERVAL: Duration = Duration::from_millis(1);
/// Up to this rate of high-priority proposals, a round waits only while an earlier one is uncommitted.
const MAX_LIGHT_PROPOSALS_PER_S: f64 = 5_000.0;
/// From this rate, rounds are [`MAX_LOAD_INTERVAL`] apart. The interval is linear between both rates.
const MIN_HEAVY_PROPOSALS_PER_S: f64 = 15_000.0;
const MAX_LOAD_INTERVAL: Duration = Duration::from_millis(2);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// This many rounds may precede their interval, so that random arrivals at a lower rate rarely wait.
const BURST_ROUND_COUNT: u32 = 4;
/// Low-priority proposals wait for a high-priority round until this long after the previous one.
const LOW_PRIORITY_DELAY: Duration = Duration::from_millis(4);

pub(super) struct RoundPacer {
    /// The highest priority of the staged proposals.
    staged_priority: Option<Priority>,
    /// The earliest time of the next high-priority round that overlaps an uncommitted one.
    paced_time: Instant,
    /// The sustained time between all high-priority rounds, from the rate of the previous sample.
    load_interval: Duration,
    /// The earliest time of the next high-priority round, by `load_interval`.
    load_time: Instant,
    sample_start_time: Instant,
    /// High-priority proposals since `sample_start_time`.
    sampled_count: usize,
    /// The earliest time of the next round without a high-priority proposal.
    low_priority_time: Instant,
}

impl RoundPacer {
    pub fn new(now: Instant) -> Self {
        Self {
            staged_priority: None,
            paced_time: now,
            load_interval: Duration::ZERO,
            load_time: now,
            sample_start_time: now,
            sampled_count: 0,
            low_priority_time: now,
        }
    }

    pub fn record_proposals(&mut self, priority: Priority, count: usize) {
        if priority == Priority::High {
            self.sampled_count += count;
        }
        if self.staged_priority != Some(Priority::High) {
            self.staged_priority = Some(priority);
        }
    }

    /// Returns until when a proposal of `priority` would wait, or `None` if it would not.
    fn get_delay_end(
        &self,
        priority: Priority,
        now: Instant,
        is_committing: bool,
    ) -> Option<Instant> {
        let time = match priority {
            Priority::High => is_committing.then_some(self.paced_time).max(Some(self.load_time)),
            Priority::Low => Some(self.low_priority_time),
        };
        time.filter(|&time| time > now)
    }

    /// Whether a new high-priority proposal would wait, and so need not wake the host.
    pub fn is_paused(&self, now: Instant, is_committing: bool) -> bool {
        self.get_delay_end(Priority::High, now, is_committing).is_some()
    }

    /// When the host must look for proposals, even if nothing wakes it.
    pub fn get_deadline(&self, now: Instant, is_committing: bool) -> Option<Instant> {
        let staged_time = (self.staged_priority)
            .map(|priority| self.get_delay_end(priority, now, is_committing).unwrap_or(now));
        staged_time.into_iter().chain(self.get_delay_end(Priority::High, now, is_committing)).min()
    }

    /// Returns whether to submit the staged proposals now. `is_committing` tells whether an earlier
    /// proposal is uncommitted. A low-priority round never delays a high-priority one.
    pub fn try_start_round(&mut self, now: Instant, is_committing: bool) -> bool {
        let is_due =
            |&priority: &Priority| self.get_delay_end(priority, now, is_committing).is_none();
        let Some(priority) = self.staged_priority.filter(is_due) else { return false };
        self.staged_priority = None;
        if priority == Priority::High {
            self.update_load_interval(now);
            self.paced_time = advance_round_time(self.paced_time, now, ROUND_INTERVAL);
            self.load_time = advance_round_time(self.load_time, now, self.load_interval);
            self.low_priority_time = now + LOW_PRIORITY_DELAY;
        }
        true
    }

    fn update_load_interval(&mut self, now: Instant) {
        let duration = now - self.sample_start_time;
        if duration >= SAMPLE_INTERVAL {
            let rate = std::mem::take(&mut self.sampled_count) as f64 / duration.as_secs_f64();
            let load = (rate - MAX_LIGHT_PROPOSALS_PER_S)
                / (MIN_HEAVY_PROPOSALS_PER_S - MAX_LIGHT_PROPOSALS_PER_S);
            self.load_interval = MAX_LOAD_INTERVAL.mul_f64(load.clamp(0.0, 1.0));
            self.sample_start_time = now;
        }
    }
}

/// Returns the earliest time of the round after one at `now`, which had `time` as its earliest.
fn advance_round_time(time: Instant, now: Instant, interval: Duration) -> Instant {
    let burst_start = now.checked_sub(interval * BURST_ROUND_COUNT).unwrap_or(now);
    time.clamp(burst_start, now) + interval
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(250);

    /// Returns the number of rounds in 100 ms with `count` proposals of `priority` at each `STEP`, after
    /// 200 ms of the same load.
    fn count_rounds(pacer: &mut RoundPacer, load: (Priority, usize), is_committing: bool) -> usize {
        let start_time = pacer.paced_time;
        let propose = |step: &u32| {
            pacer.record_proposals(load.0, load.1);
            pacer.try_start_round(start_time + STEP * *step, is_committing)
        };
        (0..1200).filter(propose).filter(|&step| step >= 800).count()
    }

    #[test]
    fn light_load_is_paced_only_while_a_round_is_uncommitted() {
        let pacer = &mut RoundPacer::new(Instant::now());
        assert_eq!(count_rounds(pacer, (Priority::High, 1), true), 100);
        assert_eq!(count_rounds(pacer, (Priority::High, 1), false), 400);
    }

    #[test]
    fn interval_follows_the_rate_of_high_priority_proposals() {
        let pacer = &mut RoundPacer::new(Instant::now());
        assert_eq!(count_rounds(pacer, (Priority::High, 10), false), 50);
        assert_eq!(count_rounds(pacer, (Priority::High, 10), true), 50);
        assert!((70..=73).contains(&count_rounds(pacer, (Priority::High, 3), false)));
        assert_eq!(count_rounds(pacer, (Priority::High, 1), false), 400);
        assert_eq!(count_rounds(pacer, (Priority::Low, 10), true), 400);
        assert_eq!((pacer.load_interval, pacer.sampled_count < 400), (Duration::ZERO, true));
    }

    #[test]
    fn low_priority_proposal_waits_for_a_round_until_its_deadline() {
        let now = Instant::now();
        let mut pacer = RoundPacer::new(now);
        pacer.record_proposals(Priority::High, 1);
        assert!(pacer.try_start_round(now, false));
        pacer.record_proposals(Priority::Low, 1);
        assert!(!pacer.try_start_round(now + STEP, false));
        assert_eq!(pacer.get_deadline(now + STEP, false), Some(now + LOW_PRIORITY_DELAY));
        assert!(pacer.try_start_round(now + LOW_PRIORITY_DELAY, false));
        assert_eq!(pacer.get_deadline(now + LOW_PRIORITY_DELAY, true), None);
    }
}
