//! What production tells the controllers: whether it is active, and its latency in and between probes.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

const PROBE_PERIOD_US: u64 = 1_000_000;
const PROBE_DURATION_US: u64 = 60_000;
/// Work that began before a probe needs this long to finish.
const PROBE_SETTLING_US: u64 = 10_000;
/// The baseline is the median of this many probes.
const PROBE_COUNT: usize = 7;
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

    /// Returns the end of the probe that contains `time`, if one does.
    pub fn find_probe_end(&self, time: Instant) -> Option<Instant> {
        let (_, phase_us) = self.locate_time(time);
        (phase_us < PROBE_DURATION_US)
            .then(|| time + Duration::from_micros(PROBE_DURATION_US - phase_us))
    }
}

/// A count and a sum of latencies, which both only grow.
#[derive(Debug, Default)]
struct Totals {
    count: AtomicU64,
    sum_us: AtomicU64,
}

impl Totals {
    fn add_latency(&self, latency: Duration) {
        self.sum_us.fetch_add(latency.as_micros() as u64, Relaxed);
        self.count.fetch_add(1, Relaxed);
    }
}

#[derive(Debug, Default)]
struct Probe {
    period: AtomicU64,
    totals: Totals,
}

/// The latencies of one kind of production operation. Concurrent writers can misplace a sample,
/// which is within the noise.
#[derive(Debug)]
pub struct LatencyMonitor {
    pub schedule: ProbeSchedule,
    between_probes: Totals,
    /// A ring buffer, indexed by period.
    probes: [Probe; PROBE_COUNT],
}

impl LatencyMonitor {
    pub fn new(schedule: ProbeSchedule) -> Self {
        Self { schedule, between_probes: Totals::default(), probes: Default::default() }
    }

    pub fn record_latency(&self, start_time: Instant, latency: Duration) {
        let (period, phase_us) = self.schedule.locate_time(start_time);
        if !(PROBE_SETTLING_US..PROBE_DURATION_US).contains(&phase_us) {
            return self.between_probes.add_latency(latency);
        }
        let probe = &self.probes[period as usize % PROBE_COUNT];
        if probe.period.swap(period, Relaxed) != period {
            probe.totals.count.store(0, Relaxed);
            probe.totals.sum_us.store(0, Relaxed);
        }
        probe.totals.add_latency(latency);
    }

    /// The median of the recent probes' mean latencies.
    pub fn compute_baseline(&self) -> Option<Duration> {
        let get_mean = |probe: &Probe| {
            probe.totals.sum_us.load(Relaxed).checked_div(probe.totals.count.load(Relaxed))
        };
        let mut means_us: Vec<_> = self.probes.iter().filter_map(get_mean).collect();
        means_us.sort_unstable();
        means_us.get(means_us.len() / 2).map(|&mean_us| Duration::from_micros(mean_us))
    }

    /// The count and the sum in microseconds of all latencies between probes.
    pub(crate) fn get_totals(&self) -> (u64, u64) {
        (self.between_probes.count.load(Relaxed), self.between_probes.sum_us.load(Relaxed))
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
