//! The best estimate of the present, for relative times and for the times that clients see. Expiry
//! needs bounds instead, which [`super::ClusterClock`] has.

use std::pin::pin;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

use super::{MAX_STEP_MS, STEP_CONFIRMATION, is_within_report_lag};
use crate::cluster::Cluster;
use crate::{RequestError, Result};

/// Two clocks that differ by more than this do not confirm each other. It is far above the delay of
/// a report, which counts as an error of the clock.
const MAX_CLOCK_ERROR_MS: i64 = 2000;
/// A node that has just started has the reports of its peers within this time.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Views are built every second, so a longer interval means that the node was paused or had no peer.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(2);

/// A clock drifts by at most this fraction of the elapsed time, as the leases assume.
const DRIFT_DIVISOR: i64 = 10;

/// The wall time of the clocks' majority. It advances with the time since boot, which also counts a suspend.
#[derive(Clone, Copy)]
pub(super) struct CurrentTime {
    /// The wall time less the time since boot.
    boot_time_ms: i64,
    updated_at: Duration,
    /// Since when the median has been behind the estimate.
    step_start: Option<Duration>,
    /// The upper median less the lower one.
    gap_ms: i64,
    /// The part of `gap_ms` that arose in steps, each of which showed the wrong clock.
    stepped_gap_ms: i64,
}

impl CurrentTime {
    fn get_time_ms(&self, time_since_boot: Duration) -> i64 {
        self.boot_time_ms + time_since_boot.as_millis() as i64
    }

    /// Whether the medians have drifted apart, so that either can be wrong.
    fn is_ambiguous(&self) -> bool {
        self.gap_ms.min((self.gap_ms - self.stepped_gap_ms).abs()) > MAX_CLOCK_ERROR_MS
    }

    fn compute_stepped_gap_ms(&self, gap_ms: i64, time_since_boot: Duration) -> i64 {
        let elapsed_ms = time_since_boot.saturating_sub(self.updated_at).as_millis() as i64;
        let change_ms = gap_ms - self.gap_ms;
        let is_step = change_ms.abs() > MAX_STEP_MS + elapsed_ms / DRIFT_DIVISOR;
        match gap_ms {
            ..=MAX_STEP_MS => 0,
            _ => (self.stepped_gap_ms + if is_step { change_ms } else { 0 }).max(0),
        }
    }

    /// Returns `None` while `previous` is `None` and the lower and the upper median disagree.
    pub fn update(
        previous: Option<Self>,
        (lower_ms, upper_ms): (i64, i64),
        own_time_ms: i64,
        time_since_boot: Duration,
    ) -> Option<Self> {
        let expected_ms = match previous {
            Some(previous) => previous.get_time_ms(time_since_boot),
            None if upper_ms - lower_ms > MAX_CLOCK_ERROR_MS => return None,
            None => own_time_ms,
        };
        // Of two clocks, the one that continues the earlier estimate has not jumped.
        let is_lower = expected_ms.abs_diff(lower_ms) < expected_ms.abs_diff(upper_ms);
        let mut time_ms = if is_lower { lower_ms } else { upper_ms };
        let mut step_start = None;
        if is_within_report_lag(own_time_ms - time_ms) {
            time_ms = own_time_ms;
        } else if let Some(previous) = previous
            && time_ms < expected_ms
            && !is_within_report_lag(expected_ms - time_ms)
        {
            // Reports that waited in a queue make all peers look slow, so the step must last.
            let was_running =
                time_since_boot.saturating_sub(previous.updated_at) < MAX_UPDATE_INTERVAL;
            let start = previous.step_start.filter(|_| was_running).unwrap_or(time_since_boot);
            if time_since_boot.saturating_sub(start) < STEP_CONFIRMATION {
                (time_ms, step_start) = (expected_ms, Some(start));
            }
        }
        let boot_time_ms = time_ms - time_since_boot.as_millis() as i64;
        let gap_ms = upper_ms - lower_ms;
        let stepped_gap_ms =
            previous.map_or(0, |previous| previous.compute_stepped_gap_ms(gap_ms, time_since_boot));
        Some(Self { boot_time_ms, updated_at: time_since_boot, step_start, gap_ms, stepped_gap_ms })
    }
}

impl Cluster {
    pub const MAX_CLOCK_ERROR_MS: i64 = MAX_CLOCK_ERROR_MS;

    /// Until two clocks have agreed since the node's start, it returns a time that is not too late.
    pub fn get_current_time_ms(&self) -> i64 {
        let clock = &self.gossip.get_view().clock;
        let Some(current_time) = clock.current_time else { return clock.get_time_ms() };
        let time_ms = current_time.get_time_ms(self.environment.get_time_since_boot());
        let own_time_ms = self.environment.get_wall_time_ms();
        if is_within_report_lag(own_time_ms - time_ms) { own_time_ms } else { time_ms }
    }

    /// With `needs_confirmation`, it fails unless two clocks have agreed since the node's start, and
    /// have not drifted apart.
    pub async fn read_current_time_ms(&self, needs_confirmation: bool) -> Result<i64> {
        let is_ready = || {
            !needs_confirmation
                || self
                    .gossip
                    .get_view()
                    .clock
                    .current_time
                    .is_some_and(|time| !time.is_ambiguous())
        };
        if !is_ready() {
            let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
            loop {
                let view_changed = pin!(self.gossip.view_changed.notified());
                if is_ready() {
                    break;
                }
                if timeout_at(deadline, view_changed).await.is_err() {
                    return Err(RequestError::not_leader(format!(
                        "node {} does not know the current time: no two live nodes have clocks within \
                         {MAX_CLOCK_ERROR_MS} ms of each other; correct the clocks, start another \
                         node, or give an absolute timestamp",
                        self.config.node_id
                    )));
                }
            }
        }
        Ok(self.get_current_time_ms())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_700_000_000_000;
    const HOUR_MS: i64 = 3_600_000;

    /// Each sample has its second, and the errors of the lower median, the upper median and the own
    /// clock. Returns the estimate's error after each.
    fn list_errors(samples: &[(u64, [i64; 3])]) -> Vec<Option<i64>> {
        let mut current_time = None;
        let apply_sample = |&(second, errors_ms): &(u64, [i64; 3])| {
            let (time_ms, uptime) = (START_MS + second as i64 * 1000, Duration::from_secs(second));
            let [lower_ms, upper_ms, own_ms] = errors_ms.map(|error_ms| time_ms + error_ms);
            current_time = CurrentTime::update(current_time, (lower_ms, upper_ms), own_ms, uptime);
            Some(current_time.filter(|time| !time.is_ambiguous())?.get_time_ms(uptime) - time_ms)
        };
        samples.iter().map(apply_sample).collect()
    }

    #[test]
    fn delayed_reports_after_repeated_pauses_do_not_move_the_estimate() {
        for own_ms in [0, HOUR_MS, -HOUR_MS] {
            let (fresh, delayed) = ([0, 0, own_ms], [-150, -150, own_ms]);
            let samples = [(0, fresh), (4, delayed), (24, delayed), (44, delayed), (45, fresh)];
            assert_eq!(list_errors(&samples), [Some(0); 5]);
        }
    }

    #[test]
    fn own_clock_is_outvoted_at_once_if_slow_and_after_the_confirmation_if_it_drifted_ahead() {
        assert_eq!(list_errors(&[(0, [-900; 3]), (1, [0, 0, -900])]), [Some(-900), Some(0)]);
        let later_samples = (1..=6).map(|second| (second, [0, 0, 900]));
        let samples = Vec::from_iter([(0, [900; 3])].into_iter().chain(later_samples));
        assert_eq!(list_errors(&samples)[5..], [Some(900), Some(0)]);
    }

    #[test]
    fn two_clocks_that_drift_apart_give_no_time_until_they_agree() {
        for sign in [1, -1] {
            let create_sample =
                |second: u64, error_ms: i64| (second, [error_ms.min(0), error_ms.max(0), error_ms]);
            let drift = (0..=300).map(|second| create_sample(second, sign * 10 * second as i64));
            let errors = list_errors(&Vec::from_iter(drift.chain([create_sample(301, 0)])));
            assert!(errors[..=200].iter().all(Option::is_some));
            assert_eq!(errors[201..=300], [None; 100]);
            assert!(errors[301].is_some());
            // The nodes had no contact during the drift.
            let samples = [create_sample(0, 0), create_sample(300, sign * 3000)];
            assert_eq!(list_errors(&samples), [Some(0), None]);
        }
    }

    #[test]
    fn two_clocks_that_disagree_need_an_earlier_estimate() {
        for error_ms in [HOUR_MS, -HOUR_MS] {
            for own_ms in [0, error_ms] {
                let split = [error_ms.min(0), error_ms.max(0), own_ms];
                let samples = [(0, split), (1, [0, 0, own_ms]), (2, split), (99, split)];
                assert_eq!(list_errors(&samples), [None, Some(0), Some(0), Some(0)]);
            }
        }
    }
}
