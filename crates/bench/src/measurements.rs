//! Raw results. Those of threads, processes and machines all combine through one `merge`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

use crate::histogram::LatencyHistogram;
use crate::node_counters::NodeCounters;
use crate::series::ServerSample;
use crate::timeline::Timeline;

pub const INTERVAL_LENGTH: Duration = Duration::from_secs(5);
const MAX_MESSAGE_COUNT: usize = 10;
const STRIPE_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Latency {
    /// From the scheduled send time to a consumer's receipt.
    Delivery,
    /// From the scheduled send time to the acknowledgement.
    Acknowledgement,
    /// How long a partition with an outstanding append went without an acknowledgement.
    AppendGap,
    /// From the scheduled send time to the actual one.
    SchedulingDelay,
    NarrowForkCreation,
    WideForkCreation,
    /// Of a wide fork.
    TimestampForkCreation,
    /// From the creation request to the first record read.
    ForkFirstRecord,
    /// From the scheduled start of a task to its end.
    Task,
    /// From the scheduled start of the burst to one fork's creation.
    BurstCreation,
    /// From the scheduled drop of the idle forks to one fork's drop.
    IdleForkDrop,
    /// From a production record's scheduled send time to its receipt on a continuous fork.
    ContinuousDelivery,
    Promotion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counter {
    AcknowledgedBytes,
    ProductionErrors,
    /// Deliveries that were checked but not timed, because another process sent them.
    UntimedDeliveries,
    /// Keys and values.
    ReplayBytes,
    /// The batches as they were fetched.
    ReplayWireBytes,
    ForkAppendBytes,
    AgentRecordsChecked,
    /// Iterations of the loop of an abusive behavior.
    AbuseOperations,
    TasksStarted,
    /// Like `TasksRefused`, in the phase in which the task was due.
    TasksDone,
    TasksRefused,
    /// In the phase in which the task ended.
    TaskCompletions,
    /// Of the storage nodes, like `ServerPeakMemoryBytes`.
    ServerCpuMs,
    ReplayNodeCpuMs,
    ServerPeakMemoryBytes,
    ProductionGeneratorCpuMs,
    AgentGeneratorCpuMs,
    GeneratorStolenMs,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseMeasurements {
    pub latencies: BTreeMap<Latency, LatencyHistogram>,
    pub counters: BTreeMap<Counter, u64>,
    /// Delivery latency in each `INTERVAL_LENGTH` of scheduled send time.
    pub delivery_intervals: Vec<LatencyHistogram>,
    /// By HTTP address.
    pub nodes: BTreeMap<String, NodeCounters>,
}

impl PhaseMeasurements {
    pub fn record_latency(&mut self, name: Latency, latency: Duration) {
        self.latencies.entry(name).or_default().record(latency);
    }

    pub fn add_count(&mut self, name: Counter, count: u64) {
        *self.counters.entry(name).or_default() += count;
    }

    pub fn get_count(&self, name: Counter) -> u64 {
        self.counters.get(&name).copied().unwrap_or(0)
    }

    /// Adds the measurements of the same period from elsewhere.
    pub fn merge(&mut self, other: &Self) {
        for (name, histogram) in &other.latencies {
            self.latencies.entry(*name).or_default().merge(histogram);
        }
        for (name, count) in &other.counters {
            self.add_count(*name, *count);
        }
        for (address, counters) in &other.nodes {
            self.nodes.entry(address.clone()).or_default().merge(counters);
        }
        for (index, histogram) in other.delivery_intervals.iter().enumerate() {
            get_or_extend(&mut self.delivery_intervals, index).merge(histogram);
        }
    }
}

/// A count of events with the first few distinct messages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MessageLog {
    pub count: u64,
    pub messages: Vec<String>,
}

impl MessageLog {
    pub fn add(&mut self, message: impl Display) {
        self.count += 1;
        self.keep_message(message);
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        other.messages.iter().for_each(|message| self.keep_message(message));
    }

    fn keep_message(&mut self, message: impl Display) {
        if self.messages.len() < MAX_MESSAGE_COUNT {
            let message = format!("{message:#}");
            if !self.messages.contains(&message) {
                self.messages.push(message);
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measurements {
    /// By phase index.
    pub phases: Vec<PhaseMeasurements>,
    pub violations: MessageLog,
    pub production_errors: MessageLog,
    pub agent_errors: MessageLog,
    pub fork_refusals: MessageLog,
    pub server_samples: Vec<ServerSample>,
}

impl Measurements {
    pub fn get_phase_mut(&mut self, index: usize) -> &mut PhaseMeasurements {
        get_or_extend(&mut self.phases, index)
    }

    pub fn merge(&mut self, other: &Self) {
        for (index, phase) in other.phases.iter().enumerate() {
            self.get_phase_mut(index).merge(phase);
        }
        for (index, sample) in other.server_samples.iter().enumerate() {
            get_or_extend(&mut self.server_samples, index).merge(sample);
        }
        self.violations.merge(&other.violations);
        self.production_errors.merge(&other.production_errors);
        self.agent_errors.merge(&other.agent_errors);
        self.fork_refusals.merge(&other.fork_refusals);
    }
}

/// Collects measurements from many threads, which seldom share a lock.
pub struct Recorder {
    timeline: Timeline,
    stripes: [Mutex<Measurements>; STRIPE_COUNT],
}

impl Recorder {
    pub fn new(timeline: Timeline) -> Self {
        Self { timeline, stripes: Default::default() }
    }

    /// Returns the calling thread's measurements.
    pub fn lock(&self) -> MutexGuard<'_, Measurements> {
        static THREAD_COUNT: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static THREAD_INDEX: usize = THREAD_COUNT.fetch_add(1, Ordering::Relaxed));
        self.stripes[THREAD_INDEX.with(|index| index % STRIPE_COUNT)].lock()
    }

    /// `time` selects the phase, here and below.
    pub fn record_latency(&self, time: Duration, name: Latency, latency: Duration) {
        let index = self.timeline.find_phase_index(time);
        self.lock().get_phase_mut(index).record_latency(name, latency);
    }

    pub fn add_count(&self, time: Duration, name: Counter, count: u64) {
        self.lock().get_phase_mut(self.timeline.find_phase_index(time)).add_count(name, count);
    }

    pub fn record_delivery(&self, scheduled_time: Duration, latency: Duration) {
        let index = self.timeline.find_phase_index(scheduled_time);
        let time_in_phase = scheduled_time - self.timeline.phases[index].span.start;
        let interval_index = time_in_phase.div_duration_f64(INTERVAL_LENGTH) as usize;
        let mut measurements = self.lock();
        let phase = measurements.get_phase_mut(index);
        phase.record_latency(Latency::Delivery, latency);
        get_or_extend(&mut phase.delivery_intervals, interval_index).record(latency);
    }

    pub fn record_production_error(&self, time: Duration, error: impl Display) {
        self.add_count(time, Counter::ProductionErrors, 1);
        self.lock().production_errors.add(error);
    }

    pub fn collect_measurements(&self) -> Measurements {
        let mut total = Measurements::default();
        self.stripes.iter().for_each(|stripe| total.merge(&stripe.lock()));
        total
    }
}

fn get_or_extend<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if items.len() <= index {
        items.resize_with(index + 1, T::default);
    }
    &mut items[index]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Profile;

    fn record_samples(samples: impl Iterator<Item = u64>) -> Measurements {
        let recorder = Recorder::new(Timeline::new(&Profile::Small.get_workload()));
        for sample in samples {
            let time = Duration::from_millis(sample * 20);
            recorder.record_delivery(time, Duration::from_micros(sample * sample));
            recorder.add_count(time, Counter::ReplayBytes, sample);
        }
        recorder.collect_measurements()
    }

    fn copy_through_json(measurements: &Measurements) -> Measurements {
        serde_json::from_str(&serde_json::to_string(measurements).unwrap()).unwrap()
    }

    #[test]
    fn merged_json_results_equal_one_recording() {
        // The second part needs larger histograms and more intervals than the first.
        let mut merged = copy_through_json(&record_samples(0..150));
        merged.merge(&copy_through_json(&record_samples(150..1000)));
        assert_eq!(merged, record_samples(0..1000));
        let control = merged.phases[1].latencies[&Latency::Delivery].summarize().unwrap();
        assert_eq!((control.count, merged.phases[1].delivery_intervals.len()), (500, 2));
        assert!((control.p99_ms / (594.0 * 594.0 / 1000.0) - 1.0).abs() < 0.001);
    }

    #[test]
    fn merge_counts_every_violation_and_bounds_the_messages() {
        let mut part = Measurements::default();
        (0..100).for_each(|index| part.violations.add(index));
        let mut merged = part.clone();
        merged.merge(&part);
        assert_eq!(merged.violations.count, 200);
        assert_eq!(merged.violations.messages.len(), MAX_MESSAGE_COUNT);
    }

    #[test]
    fn malformed_histogram_is_an_error() {
        assert!(serde_json::from_str::<LatencyHistogram>("\"AAAA\"").is_err());
    }
}
