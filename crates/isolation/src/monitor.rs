//! What production tells the controllers: whether it is active, and its slowest operation in
//! each window of time.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

pub(crate) const WINDOW_DURATION: Duration = Duration::from_millis(50);
const WINDOW_US: u64 = WINDOW_DURATION.as_micros() as u64;
/// The first window of each period is a probe.
const WINDOWS_PER_PERIOD: u64 = 20;
const PROBE_PERIOD_US: u64 = WINDOWS_PER_PERIOD * WINDOW_US;
/// Work that began before a probe needs this long to finish. The probe's window follows.
const PROBE_SETTLING_US: u64 = 10_000;
const PROBE_DURATION_US: u64 = PROBE_SETTLING_US + WINDOW_US;
const PROBE_COUNT: usize = 15;
/// The tail is the latency that this share of the windows exceeds. A delay affects the operations of a
/// few milliseconds, so that is near the 99th percentile of operations.
pub(crate) const SLOW_WINDOW_SHARE: f64 = 0.2;
const PRODUCTION_IDLE_TIME: Duration = Duration::from_secs(5);

/// Probes start at each whole second of a common time, so that nodes that share a device or a
/// network pause together. Clones share their alignment.
#[derive(Clone, Debug)]
pub struct ProbeSchedule {
    creation_time: Instant,
    creation_phase_us: Arc<AtomicU64>,
}

impl ProbeSchedule {
    pub fn new(time_ms: i64) -> Self {
        let schedule = Self { creation_time: Instant::now(), creation_phase_us: Arc::default() };
        schedule.align_probes(time_ms);
        schedule
    }

    /// `time_ms` is the common time now.
    pub fn align_probes(&self, time_ms: i64) {
        let elapsed_us = self.creation_time.elapsed().as_micros() as i64;
        let creation_time_us = time_ms.wrapping_mul(1000).wrapping_sub(elapsed_us);
        self.creation_phase_us
            .store(creation_time_us.rem_euclid(PROBE_PERIOD_US as i64) as u64, Relaxed);
    }

    /// Returns the number of the period that contains `time`, and the microseconds since its start.
    fn locate_time(&self, time: Instant) -> (u64, u64) {
        let time_us =
            (time - self.creation_time).as_micros() as u64 + self.creation_phase_us.load(Relaxed);
        (time_us / PROBE_PERIOD_US, time_us % PROBE_PERIOD_US)
    }

    /// Returns the number of the window that contains `time`, which is never 0.
    pub(crate) fn locate_window(&self, time: Instant) -> u64 {
        let (period, phase_us) = self.locate_time(time);
        ((period + 1) * PROBE_PERIOD_US + phase_us - PROBE_SETTLING_US) / WINDOW_US
    }

    /// Returns the end of the probe that contains `time`, if one does.
    pub fn find_probe_end(&self, time: Instant) -> Option<Instant> {
        let (_, phase_us) = self.locate_time(time);
        (phase_us < PROBE_DURATION_US)
            .then(|| time + Duration::from_micros(PROBE_DURATION_US - phase_us))
    }
}

/// The highest latency in one window.
#[derive(Debug, Default)]
struct Peak {
    window: AtomicU64,
    latency_us: AtomicU64,
}

impl Peak {
    fn record_latency(&self, window: u64, latency: Duration) {
        let latency_us = latency.as_micros() as u64;
        // Most samples write nothing, so the threads of production share the cache line.
        if self.window.load(Relaxed) != window {
            self.latency_us.store(latency_us, Relaxed);
            self.window.store(window, Relaxed);
        } else if self.latency_us.load(Relaxed) < latency_us {
            self.latency_us.fetch_max(latency_us, Relaxed);
        }
    }

    /// Returns the window and its latency, unless none was ever recorded.
    fn load_sample(&self) -> Option<(u64, Duration)> {
        let window = self.window.load(Relaxed);
        (window > 0).then(|| (window, Duration::from_micros(self.latency_us.load(Relaxed))))
    }
}

/// Production's latency without lower-class work.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Baseline {
    /// See [`SLOW_WINDOW_SHARE`].
    pub tail: Duration,
    /// From the median probe to `tail`, which is the less certain the larger this is.
    pub spread: Duration,
    /// The peak of the latest probe.
    pub latest_peak: Duration,
}

/// The latencies of one kind of production operation. Concurrent writers can lose a sample, which is
/// within the noise.
#[derive(Debug)]
pub struct LatencyMonitor {
    pub schedule: ProbeSchedule,
    /// A ring buffer of the operations that started between probes, indexed by the window of their end.
    windows: [Peak; WINDOWS_PER_PERIOD as usize],
    /// A ring buffer, indexed by period.
    probes: [Peak; PROBE_COUNT],
}

impl LatencyMonitor {
    pub fn new(schedule: ProbeSchedule) -> Self {
        Self { schedule, windows: Default::default(), probes: Default::default() }
    }

    pub fn record_latency(&self, start_time: Instant, latency: Duration) {
        let window = self.schedule.locate_window(start_time);
        // An operation from the end of a probe meets the work that resumes after it.
        let settled_time = start_time + Duration::from_micros(PROBE_SETTLING_US);
        if window.is_multiple_of(WINDOWS_PER_PERIOD)
            && self.schedule.locate_window(settled_time) == window
        {
            let period = (window / WINDOWS_PER_PERIOD) as usize;
            return self.probes[period % PROBE_COUNT].record_latency(window, latency);
        }
        let window = self.schedule.locate_window(start_time + latency);
        let window = window + u64::from(window.is_multiple_of(WINDOWS_PER_PERIOD));
        self.windows[(window % WINDOWS_PER_PERIOD) as usize].record_latency(window, latency);
    }

    pub(crate) fn compute_baseline(&self) -> Option<Baseline> {
        let mut samples = Vec::from_iter(self.probes.iter().filter_map(Peak::load_sample));
        let &(_, latest_peak) = samples.iter().max()?;
        samples.sort_unstable_by_key(|&(_, latency)| std::cmp::Reverse(latency));
        // A new sample exceeds the k-th highest of n with a probability of k / (n + 1).
        let rank = ((samples.len() + 1) as f64 * SLOW_WINDOW_SHARE) as usize;
        let tail = samples[rank.saturating_sub(1)].1;
        Some(Baseline { tail, spread: tail - samples[samples.len() / 2].1, latest_peak })
    }

    /// Returns `None` for a probe, for a window in which no operation ended, and after a period.
    pub(crate) fn get_peak(&self, window: u64) -> Option<Duration> {
        let (stored_window, latency) =
            self.windows[(window % WINDOWS_PER_PERIOD) as usize].load_sample()?;
        (stored_window == window).then_some(latency)
    }
}

/// Whether production has appended recently. If not, lower classes get the hardware.
#[derive(Debug)]
pub struct ActivityMonitor {
    creation_time: Instant,
    /// Milliseconds after `creation_time`.
    active_until_ms: AtomicU64,
}

impl Default for ActivityMonitor {
    fn default() -> Self {
        Self { creation_time: Instant::now(), active_until_ms: AtomicU64::new(0) }
    }
}

impl ActivityMonitor {
    fn convert_to_ms(&self, time: Instant) -> u64 {
        (time - self.creation_time).as_millis() as u64
    }

    pub fn record_activity(&self, now: Instant) {
        self.active_until_ms.store(self.convert_to_ms(now + PRODUCTION_IDLE_TIME), Relaxed);
    }

    pub fn is_active(&self, now: Instant) -> bool {
        self.convert_to_ms(now) < self.active_until_ms.load(Relaxed)
    }
}
