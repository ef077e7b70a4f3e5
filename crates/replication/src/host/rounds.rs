//! Decides when a host submits the staged proposals of all its replicas. One such round costs a WAL
//! commit on each replica and two frames for each peer, however many entries it has.
//! See `journal/decisions/replication-rounds.md`.

use std::time::Duration;

use tokio::time::Instant;

use super::Priority;

/// The sustained time between rounds, while earlier ones are uncommitted.
const ROUND_INTERVAL: Duration = Duration::from_millis(1);
/// This many rounds may precede their interval, so that random arrivals at a lower rate rarely wait.
const BURST_ROUND_COUNT: u32 = 4;
/// Low-priority proposals wait for a high-priority round until this long after the previous one.
const LOW_PRIORITY_DELAY: Duration = Duration::from_millis(4);

pub(super) struct RoundPacer {
    /// The highest priority of the staged proposals.
    staged_priority: Option<Priority>,
    /// The earliest time of the next high-priority round that overlaps an uncommitted one.
    paced_time: Instant,
    /// The earliest time of the next round without a high-priority proposal.
    low_priority_time: Instant,
}

impl RoundPacer {
    pub fn new(now: Instant) -> Self {
        Self { staged_priority: None, paced_time: now, low_priority_time: now }
    }

    pub fn record_proposal(&mut self, priority: Priority) {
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
            Priority::High => is_committing.then_some(self.paced_time),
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
            let burst_start = now.checked_sub(ROUND_INTERVAL * BURST_ROUND_COUNT).unwrap_or(now);
            self.paced_time = self.paced_time.clamp(burst_start, now) + ROUND_INTERVAL;
            self.low_priority_time = now + LOW_PRIORITY_DELAY;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// Returns the number of rounds in 100 ms with a proposal of `priority` at each `STEP`.
    fn count_rounds(priority: Priority, is_committing: bool) -> u32 {
        let start_time = Instant::now();
        let mut pacer = RoundPacer::new(start_time);
        let propose = |step: &u32| {
            pacer.record_proposal(priority);
            pacer.try_start_round(start_time + STEP * *step, is_committing)
        };
        (1000..2000).filter(propose).count() as u32
    }

    #[test]
    fn only_rounds_that_overlap_a_commit_are_paced() {
        assert_eq!(count_rounds(Priority::High, true), 100 + BURST_ROUND_COUNT);
        assert_eq!(count_rounds(Priority::High, false), 1000);
        assert_eq!(count_rounds(Priority::Low, true), 1000);
    }

    #[test]
    fn low_priority_proposal_waits_for_a_round_until_its_deadline() {
        let now = Instant::now();
        let mut pacer = RoundPacer::new(now);
        pacer.record_proposal(Priority::High);
        assert!(pacer.try_start_round(now, false));
        pacer.record_proposal(Priority::Low);
        assert!(!pacer.try_start_round(now + STEP, false));
        assert_eq!(pacer.get_deadline(now + STEP, false), Some(now + LOW_PRIORITY_DELAY));
        assert!(pacer.try_start_round(now + LOW_PRIORITY_DELAY, false));
        assert_eq!(pacer.get_deadline(now + LOW_PRIORITY_DELAY, true), None);
    }
}
