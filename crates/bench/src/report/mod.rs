//! The result of a run, and the figures that follow from it.

mod nodes;
mod table;

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use nodes::NodeSummary;
pub use table::{format_columns, format_figure};

use crate::histogram::{LatencyHistogram, LatencySummary};
use crate::measurements::{Counter, Latency, Measurements, PhaseMeasurements};
use crate::plan::Plan;
use crate::series::DiskRelease;
use crate::timeline::{PhaseKind, Timeline};
use crate::workload::BYTES_PER_MB;

/// Everything from which a report can be computed again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunResult {
    pub plan: Plan,
    /// When the warm-up started.
    pub start_unix_ms: i64,
    pub node_count: usize,
    pub worker_indexes: Vec<u32>,
    pub worker_count: u32,
    pub measurements: Measurements,
}

impl RunResult {
    /// Combines the results of all workers of one run.
    pub fn merge(results: Vec<Self>) -> anyhow::Result<Self> {
        let mut results = results.into_iter();
        let mut merged = results.next().context("there is no result to merge")?;
        for result in results {
            let (expected, actual) = (&merged.plan, &result.plan);
            ensure!(
                (&expected.run_name, &expected.workload, merged.worker_count)
                    == (&actual.run_name, &actual.workload, result.worker_count),
                "the results of workers {:?} and {:?} differ in start time, workload or worker count",
                merged.worker_indexes,
                result.worker_indexes
            );
            merged.worker_indexes.extend(result.worker_indexes);
            merged.measurements.merge(&result.measurements);
        }
        merged.worker_indexes.sort();
        ensure!(
            merged.worker_indexes.iter().copied().eq(0..merged.worker_count),
            "expected one result from each of {} workers, but got those of {:?}",
            merged.worker_count,
            merged.worker_indexes
        );
        Ok(merged)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct PhaseSummary {
    pub kind: PhaseKind,
    pub duration_s: f64,
    pub latencies: BTreeMap<Latency, LatencySummary>,
    pub interval_p99_ms: Vec<Option<f64>>,
    /// The slowest delivery of each interval, which bounds what a fault in it cost.
    pub interval_max_ms: Vec<Option<f64>>,
    pub worst_interval_p99_ms: Option<f64>,
    pub ingest_mb_s: f64,
    pub production_errors: u64,
    pub replay_mb_s: f64,
    pub replay_wire_mb_s: f64,
    pub fork_append_mb_s: f64,
    pub abuse_operations_per_s: f64,
    pub tasks_started: u64,
    pub tasks_done: u64,
    /// Explicitly, at the creation of their fork.
    pub tasks_refused: u64,
    pub tasks_failed: u64,
    /// Of the tasks that ended in this phase. The counts above are of those that were due in it.
    pub tasks_finished_per_s: f64,
    /// Of the storage nodes.
    pub server_cpu_cores: Option<f64>,
    /// `server_cpu_cores` minus that of the control phases.
    pub storage_agent_cpu_cores: Option<f64>,
    pub replay_node_cpu_cores: f64,
    #[serde(flatten)]
    pub nodes: NodeSummary,
    pub server_peak_memory_mb: Option<f64>,
    pub production_generator_cpu_cores: f64,
    pub agent_generator_cpu_cores: f64,
    /// The sum over the generator's machines.
    pub generator_stolen_cores: f64,
}

impl PhaseSummary {
    /// Summarizes consecutive or separate phases of one kind, each `duration_s` long, as one.
    fn new(kind: PhaseKind, duration_s: f64, phases: &[&PhaseMeasurements]) -> Self {
        let duration_s = duration_s * phases.len() as f64;
        let mut total = PhaseMeasurements::default();
        phases.iter().for_each(|phase| total.merge(phase));
        let get_rate = |name| total.get_count(name) as f64 / duration_s.max(f64::EPSILON);
        let intervals = phases.iter().flat_map(|phase| &phase.delivery_intervals);
        let (interval_p99_ms, interval_max_ms): (Vec<_>, Vec<_>) = intervals
            .map(LatencyHistogram::summarize)
            .map(|summary| summary.map(|summary| (summary.p99_ms, summary.max_ms)).unzip())
            .unzip();
        let peaks = phases.iter().map(|phase| phase.get_count(Counter::ServerPeakMemoryBytes));
        let peak_bytes = peaks.max().filter(|bytes| *bytes > 0);
        let latencies = total.latencies.iter();
        let tasks_started = total.get_count(Counter::TasksStarted);
        let tasks_done = total.get_count(Counter::TasksDone);
        let tasks_refused = total.get_count(Counter::TasksRefused);
        Self {
            kind,
            duration_s,
            latencies: latencies
                .filter_map(|(name, all)| Some((*name, all.summarize()?)))
                .collect(),
            worst_interval_p99_ms: interval_p99_ms.iter().flatten().copied().reduce(f64::max),
            interval_p99_ms,
            interval_max_ms,
            ingest_mb_s: get_rate(Counter::AcknowledgedBytes) / BYTES_PER_MB,
            production_errors: total.get_count(Counter::ProductionErrors),
            replay_mb_s: get_rate(Counter::ReplayBytes) / BYTES_PER_MB,
            replay_wire_mb_s: get_rate(Counter::ReplayWireBytes) / BYTES_PER_MB,
            fork_append_mb_s: get_rate(Counter::ForkAppendBytes) / BYTES_PER_MB,
            abuse_operations_per_s: get_rate(Counter::AbuseOperations),
            tasks_started,
            tasks_done,
            tasks_refused,
            tasks_failed: tasks_started.saturating_sub(tasks_done + tasks_refused),
            tasks_finished_per_s: get_rate(Counter::TaskCompletions),
            storage_agent_cpu_cores: None,
            replay_node_cpu_cores: get_rate(Counter::ReplayNodeCpuMs) / 1000.0,
            nodes: NodeSummary::new(&total, duration_s.max(f64::EPSILON)),
            generator_stolen_cores: get_rate(Counter::GeneratorStolenMs) / 1000.0,
            server_cpu_cores: peak_bytes.map(|_| get_rate(Counter::ServerCpuMs) / 1000.0),
            server_peak_memory_mb: peak_bytes.map(|bytes| bytes as f64 / BYTES_PER_MB),
            production_generator_cpu_cores: get_rate(Counter::ProductionGeneratorCpuMs) / 1000.0,
            agent_generator_cpu_cores: get_rate(Counter::AgentGeneratorCpuMs) / 1000.0,
        }
    }

    fn compare_with_control(mut self, control: &Self) -> Self {
        let cores = self.server_cpu_cores.zip(control.server_cpu_cores);
        self.storage_agent_cpu_cores =
            cores.filter(|_| self.kind == PhaseKind::Agents).map(|(own, control)| own - control);
        self
    }

    pub fn get_delivery_p99_ms(&self) -> Option<f64> {
        Some(self.latencies.get(&Latency::Delivery)?.p99_ms)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// All control phases together.
    pub control: PhaseSummary,
    /// All phases with agents together.
    pub agents: Option<PhaseSummary>,
    /// Delivery p99 with agents over that of the control.
    pub p99_ratio: Option<f64>,
    pub records_checked: u64,
    /// After the drop of the idle forks.
    pub disk_release: Option<DiskRelease>,
    pub phases: Vec<PhaseSummary>,
    pub raw: RunResult,
}

impl Report {
    pub fn new(mut raw: RunResult) -> Self {
        let timeline = Timeline::new(&raw.plan.workload);
        raw.measurements.phases.resize_with(timeline.phases.len(), Default::default);
        let phases = || timeline.phases.iter().zip(&raw.measurements.phases);
        let summarize_kind = |kind, duration_s| {
            let selected = phases().filter(|(phase, _)| phase.kind == kind).map(|(_, all)| all);
            PhaseSummary::new(kind, duration_s, &selected.collect::<Vec<_>>())
        };
        let control = summarize_kind(PhaseKind::Control, raw.plan.workload.get_control_s());
        let agents = (raw.plan.workload.agents > 0).then(|| {
            summarize_kind(PhaseKind::Agents, raw.plan.workload.phase_s)
                .compare_with_control(&control)
        });
        let agents_p99_ms = agents.as_ref().and_then(PhaseSummary::get_delivery_p99_ms);
        let summaries = phases().map(|(phase, measurements)| {
            let duration_s = (phase.span.end - phase.span.start).as_secs_f64();
            PhaseSummary::new(phase.kind, duration_s, &[measurements])
                .compare_with_control(&control)
        });
        let phases = summaries.collect();
        let count_records = |phase: &PhaseMeasurements| {
            let delivery = phase.latencies.get(&Latency::Delivery).and_then(|all| all.summarize());
            delivery.map_or(0, |all| all.count)
                + phase.get_count(Counter::UntimedDeliveries)
                + phase.get_count(Counter::AgentRecordsChecked)
        };
        Self {
            p99_ratio: agents_p99_ms.zip(control.get_delivery_p99_ms()).map(|(a, b)| a / b),
            control,
            agents,
            records_checked: raw.measurements.phases.iter().map(count_records).sum(),
            disk_release: timeline.drop_time.and_then(|time| {
                DiskRelease::find(&raw.measurements.server_samples, time.as_secs_f64())
            }),
            phases,
            raw,
        }
    }

    /// With `is_json`, the output has only the JSON, and the headline goes to standard error.
    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        if is_json {
            println!("{}", serde_json::to_string(self)?);
            eprintln!("{}", table::format_headline(self));
        } else {
            println!("{}\n{}", table::format_report(self), table::format_headline(self));
        }
        Ok(())
    }

    pub fn check_correctness(&self) -> anyhow::Result<()> {
        let violations = &self.raw.measurements.violations;
        let first_message = violations.messages.first().map_or("", String::as_str);
        ensure!(
            violations.count == 0,
            "{} checks failed; the first: {first_message}",
            violations.count
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::measurements::Recorder;
    use crate::workload::Profile;

    /// Returns the result of one of two workers, with one delivery in each measured phase.
    fn create_result(worker_index: u32, control_ms: u64, agents_ms: u64) -> RunResult {
        let workload = Profile::Small.get_workload();
        let timeline = Timeline::new(&workload);
        let [control_time, agents_time] = [1, 3].map(|index| timeline.phases[index].span.start);
        let recorder = Recorder::new(timeline);
        recorder.record_delivery(control_time, Duration::from_millis(control_ms));
        recorder.record_delivery(agents_time, Duration::from_millis(agents_ms));
        recorder.add_count(agents_time, Counter::ReplayBytes, 50_000_000);
        let plan = Plan {
            http_addresses: Vec::new(),
            workload,
            bootstrap_servers: String::new(),
            agent_bootstrap_servers: String::new(),
            run_name: "bench".into(),
            topic: "bench".into(),
            history_end_timestamp: 0,
            supports_forks: true,
            needs_cleanup: false,
        };
        let (worker_indexes, measurements) = (vec![worker_index], recorder.collect_measurements());
        RunResult {
            plan,
            start_unix_ms: 0,
            node_count: 3,
            worker_indexes,
            worker_count: 2,
            measurements,
        }
    }

    #[test]
    fn merged_report_adds_rates_and_pools_latencies() {
        let results = vec![create_result(1, 1, 1), create_result(0, 1, 2)];
        let report = Report::new(RunResult::merge(results).unwrap());
        assert_eq!((report.p99_ratio, report.records_checked), (Some(2.0), 4));
        assert_eq!(report.agents.unwrap().replay_mb_s, 10.0);
    }

    #[test]
    fn merge_refuses_missing_repeated_and_foreign_results() {
        let mut foreign = create_result(1, 1, 1);
        foreign.plan.run_name = "other".into();
        for others in [vec![], vec![create_result(0, 1, 1)], vec![foreign]] {
            assert!(RunResult::merge([vec![create_result(0, 1, 1)], others].concat()).is_err());
        }
    }

    #[test]
    fn one_violation_fails_the_run() {
        let mut result = create_result(0, 1, 1);
        assert!(Report::new(result.clone()).check_correctness().is_ok());
        result.measurements.violations.add("corrupt");
        assert!(Report::new(result).check_correctness().is_err());
    }
}
