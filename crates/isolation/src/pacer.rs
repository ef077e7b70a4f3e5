//! Spaces the starts of operations.

use std::time::Duration;

use tokio::time::Instant;

use crate::ProbeSchedule;

/// Timers fire up to this late, and the following operations make up for it.
const TIMER_SLACK: Duration = Duration::from_millis(2);

/// Operations that start out of turn get at most this part of the limit, in bursts of this length.
const EARLY_SHARE_DIVISOR: u32 = 4;
const MAX_EARLY_BURST: Duration = Duration::from_millis(20);

pub struct Pacer {
    next_start_time: Instant,
    /// Until when the operations that started out of turn have used their share.
    early_end_time: Instant,
}

impl Default for Pacer {
    fn default() -> Self {
        Self { next_start_time: Instant::now(), early_end_time: Instant::now() }
    }
}

impl Pacer {
    pub fn get_next_start_time(&self) -> Instant {
        self.next_start_time
    }

    /// Returns when an operation may start out of turn, unless that is after `latest_time`. The next
    /// one in turn makes up for it.
    pub fn reserve_early_start(
        &mut self,
        now: Instant,
        latest_time: Instant,
        interval: Duration,
    ) -> Option<Instant> {
        let start_time = now + (self.early_end_time - now).saturating_sub(MAX_EARLY_BURST);
        (start_time <= latest_time.max(now)).then(|| {
            self.early_end_time = self.early_end_time.max(now) + interval * EARLY_SHARE_DIVISOR;
            self.next_start_time += interval;
            start_time
        })
    }

    /// Records an operation that starts at `now`, and whose share of the limit lasts `interval`. The
    /// lower limit of a probe delays nothing past its end.
    pub fn record_start(&mut self, now: Instant, interval: Duration, schedule: &ProbeSchedule) {
        let lateness = (now - self.next_start_time).min(TIMER_SLACK);
        let next_start_time = now + interval - lateness;
        self.next_start_time =
            schedule.find_probe_end(now).map_or(next_start_time, |end| end.min(next_start_time));
    }
}
