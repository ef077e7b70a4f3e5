//! The cluster's wall time, from the clocks that nodes report. It has two bounds, so that a wrong
//! clock can only make data live longer.

mod current_time;

use std::time::Duration;

use tokio::time::Instant;

use self::current_time::CurrentTime;

/// The delay of reports makes the cluster's time lag. Within this, the node's own clock is better.
pub(crate) const MAX_REPORT_LAG_MS: i64 = 50;
/// Reports that waited in a queue make the other clocks look slow by up to this much.
const MAX_REPORT_DELAY_MS: i64 = 60_000;
/// A larger step towards earlier expiry must last, since a report outlives its clock's error and can
/// then agree with the next node's.
const MAX_STEP_MS: i64 = 200;
const STEP_CONFIRMATION: Duration = Duration::from_secs(5);

pub(crate) fn is_within_report_lag(difference_ms: i64) -> bool {
    difference_ms.abs() <= MAX_REPORT_LAG_MS
}

#[derive(Clone, Copy)]
struct Estimate {
    time_ms: i64,
    measured_at: Instant,
    /// Since when the samples have been a step away.
    step_start: Option<Instant>,
}

impl Estimate {
    fn new(time_ms: i64) -> Self {
        Self { time_ms, measured_at: Instant::now(), step_start: None }
    }

    fn get_time_ms(&self) -> i64 {
        self.time_ms + self.measured_at.elapsed().as_millis() as i64
    }

    /// Follows `sample_ms`, except for a new step in `unsafe_direction`, which is 1 or -1.
    fn update(self, sample_ms: i64, unsafe_direction: i64) -> Self {
        let is_step = (sample_ms - self.get_time_ms()) * unsafe_direction > MAX_STEP_MS;
        let step_start = self.step_start.unwrap_or_else(Instant::now);
        if is_step && step_start.elapsed() < STEP_CONFIRMATION {
            return Self { step_start: Some(step_start), ..self };
        }
        Self::new(sample_ms)
    }
}

#[derive(Clone, Copy)]
pub struct ClusterClock {
    append_time: Estimate,
    expiry_time: Estimate,
    current_time: Option<CurrentTime>,
    /// When this node first had enough clocks.
    known_since: Option<Instant>,
}

impl ClusterClock {
    pub fn new(own_time_ms: i64) -> Self {
        let estimate = Estimate::new(own_time_ms);
        Self { append_time: estimate, expiry_time: estimate, current_time: None, known_since: None }
    }

    /// One clock alone is not enough, unless the cluster has one node.
    pub fn update(
        self,
        own_time_ms: i64,
        time_since_boot: Duration,
        peer_times_ms: Vec<i64>,
        has_peers: bool,
    ) -> Self {
        let mut times_ms = peer_times_ms;
        if has_peers && times_ms.is_empty() {
            return self;
        }
        times_ms.push(own_time_ms);
        times_ms.sort_unstable();
        let (lower_ms, upper_ms) =
            (times_ms[(times_ms.len() - 1) / 2], times_ms[times_ms.len() / 2]);
        let append_ms = own_time_ms.clamp(upper_ms, upper_ms + MAX_REPORT_DELAY_MS);
        let current_time = CurrentTime::update(
            self.current_time,
            (lower_ms, upper_ms),
            own_time_ms,
            time_since_boot,
        );
        if self.known_since.is_none() {
            let (append_time, expiry_time) = (Estimate::new(append_ms), Estimate::new(lower_ms));
            return Self {
                append_time,
                expiry_time,
                current_time,
                known_since: Some(Instant::now()),
            };
        }
        Self {
            append_time: self.append_time.update(append_ms, -1),
            expiry_time: self.expiry_time.update(lower_ms, 1),
            current_time,
            ..self
        }
    }

    /// Whether the times rest on more than this node's own clock.
    pub fn is_known(&self) -> bool {
        self.known_since.is_some()
    }

    /// A time that is not too early, for dating what can expire.
    pub fn get_append_time_ms(&self) -> i64 {
        self.append_time.get_time_ms()
    }

    /// How far one fast clock can put [`Self::get_append_time_ms`] ahead of the median.
    pub fn get_max_lead_ms(&self) -> i64 {
        MAX_REPORT_DELAY_MS
    }

    /// A time that is not too late. It can be far too early, so it is not the present.
    pub fn get_time_ms(&self) -> i64 {
        self.expiry_time.get_time_ms()
    }

    /// The time for deciding what has expired. The first samples count as a step.
    pub fn get_expiry_time_ms(&self) -> Option<i64> {
        self.known_since
            .filter(|since| since.elapsed() >= STEP_CONFIRMATION)
            .map(|_| self.get_time_ms())
    }
}
