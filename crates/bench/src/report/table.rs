//! The report as text.

use super::{PhaseSummary, Report};
use crate::histogram::LatencySummary;
use crate::measurements::Latency;
use crate::timeline::PhaseKind;
use crate::workload::BYTES_PER_MB;

type Statistic = (&'static str, fn(&LatencySummary) -> f64);
type Figure = (&'static str, fn(&PhaseSummary) -> Option<f64>);

const P50: Statistic = ("p50", |summary| summary.p50_ms);
const P99: Statistic = ("p99", |summary| summary.p99_ms);
const P999: Statistic = ("p99.9", |summary| summary.p999_ms);
const MAX: Statistic = ("max", |summary| summary.max_ms);

const LATENCY_ROWS: [(&str, Latency, &[Statistic]); 13] = [
    ("delivery", Latency::Delivery, &[P50, P99, P999, MAX]),
    ("acknowledgement", Latency::Acknowledgement, &[P50, P99]),
    ("append gap", Latency::AppendGap, &[MAX]),
    ("generator scheduling delay", Latency::SchedulingDelay, &[P99, MAX]),
    ("fork creation, one partition", Latency::NarrowForkCreation, &[P50, P99]),
    ("fork creation, all partitions", Latency::WideForkCreation, &[P50, P99]),
    ("fork creation, all by timestamp", Latency::TimestampForkCreation, &[P50, P99]),
    ("fork creation to first record", Latency::ForkFirstRecord, &[P50, P99]),
    ("delivery on a continuous fork", Latency::ContinuousDelivery, &[P50, P99]),
    ("promotion", Latency::Promotion, &[P50, P99]),
    ("agent task", Latency::Task, &[P50, P99]),
    ("burst start to fork creation", Latency::BurstCreation, &[P50, MAX]),
    ("drop start to idle fork's drop", Latency::IdleForkDrop, &[P50, MAX]),
];

const FIGURE_ROWS: [Figure; 25] = [
    ("delivery p99, worst 5 s (ms)", |phase| phase.worst_interval_p99_ms),
    ("ingest (MB/s)", |phase| Some(phase.ingest_mb_s)),
    ("production errors", |phase| Some(phase.production_errors as f64)),
    ("replay (MB/s)", |phase| omit_zero(phase.replay_mb_s)),
    ("replay as fetched (MB/s)", |phase| omit_zero(phase.replay_wire_mb_s)),
    ("fork appends (MB/s)", |phase| omit_zero(phase.fork_append_mb_s)),
    ("abusive operations (1/s)", |phase| omit_zero(phase.abuse_operations_per_s)),
    ("agent tasks started", |phase| omit_zero(phase.tasks_started as f64)),
    ("agent tasks done", |phase| (phase.tasks_started > 0).then_some(phase.tasks_done as f64)),
    ("agent tasks refused", |phase| omit_zero(phase.tasks_refused as f64)),
    ("agent tasks failed", |phase| (phase.tasks_started > 0).then_some(phase.tasks_failed as f64)),
    ("agent tasks finished (1/s)", |phase| omit_zero(phase.tasks_finished_per_s)),
    ("server CPU (cores)", |phase| phase.server_cpu_cores),
    ("server peak memory (MB)", |phase| phase.server_peak_memory_mb),
    ("server CPU for agents (cores)", |phase| phase.storage_agent_cpu_cores),
    ("sent for agents (MB/s)", |phase| omit_zero(phase.nodes.storage_agent_mb_s?)),
    ("sent for agents / appended", |phase| omit_zero(phase.nodes.storage_sends_per_appended_byte?)),
    ("replay node requests (1/s)", |phase| omit_zero(phase.nodes.replay_node_requests_per_s?)),
    ("replay node CPU (cores)", |phase| omit_zero(phase.replay_node_cpu_cores)),
    ("replay node hit rate (%)", |phase| phase.nodes.replay_node_hit_percent),
    ("stolen, worst server (cores)", |phase| phase.nodes.storage_stolen_cores),
    ("stolen, worst replay node (cores)", |phase| phase.nodes.replay_node_stolen_cores),
    ("stolen, all generators (cores)", |phase| Some(phase.generator_stolen_cores)),
    ("generator CPU, production (cores)", |phase| omit_zero(phase.production_generator_cpu_cores)),
    ("generator CPU, agents (cores)", |phase| omit_zero(phase.agent_generator_cpu_cores)),
];

fn omit_zero(value: f64) -> Option<f64> {
    (value != 0.0).then_some(value)
}

pub(super) fn format_report(report: &Report) -> String {
    let (plan, measurements) = (&report.raw.plan, &report.raw.measurements);
    let workload = &plan.workload;
    let mut lines = vec![format!(
        "{} nodes, {} partitions, {} groups, {} MB/s; {} agents, {} forks a minute, {:.0} MB/s of \
         replay requested",
        report.raw.node_count,
        workload.partitions,
        workload.get_block_count() * workload.fan_out,
        workload.ingest_mb_s,
        workload.agents,
        workload.forks_per_minute,
        workload.get_replay_demand_mb_s(),
    )];
    if workload.agents > 0 && !plan.supports_forks {
        lines.push("The cluster has no forks: agents read the topic and write nothing.".into());
    }
    lines.push(format_columns(&list_rows(report)));
    let logs = [
        ("refusal", &measurements.fork_refusals),
        ("agent error", &measurements.agent_errors),
        ("production error", &measurements.production_errors),
        ("FAILED CHECK", &measurements.violations),
    ];
    for (label, log) in logs {
        lines.extend(log.messages.iter().map(|message| format!("{label}: {message}")));
    }
    lines.join("\n")
}

fn list_rows(report: &Report) -> Vec<Vec<String>> {
    let is_measured =
        |phase: &&PhaseSummary| matches!(phase.kind, PhaseKind::Control | PhaseKind::Agents);
    let phases: Vec<_> = report.phases.iter().filter(is_measured).collect();
    let mut header = vec![String::new()];
    header.extend(phases.iter().map(|phase| format!("{:?}", phase.kind).to_lowercase()));
    header.extend(report.agents.as_ref().map(|_| "ratio".into()));
    let mut rows = vec![header];
    let mut add_row = |label: String, get_value: &dyn Fn(&PhaseSummary) -> Option<f64>| {
        let mut values: Vec<_> = phases.iter().map(|phase| get_value(phase)).collect();
        if let Some(agents) = &report.agents {
            let control = get_value(&report.control).and_then(omit_zero);
            values.push(get_value(agents).zip(control).map(|(agents, control)| agents / control));
        }
        if values.iter().any(Option::is_some) {
            rows.push([label].into_iter().chain(values.into_iter().map(format_figure)).collect());
        }
    };
    for (label, latency, statistics) in LATENCY_ROWS {
        for (name, get_statistic) in statistics {
            let get_value = |phase: &PhaseSummary| phase.latencies.get(&latency).map(get_statistic);
            add_row(format!("{label} {name} (ms)"), &get_value);
        }
    }
    for (label, get_value) in FIGURE_ROWS {
        add_row(label.into(), &get_value);
    }
    rows
}

/// Returns `NAME=VALUE` pairs, for people and for `grep`.
pub(super) fn format_headline(report: &Report) -> String {
    let phase = report.agents.as_ref().unwrap_or(&report.control);
    let delivery = phase.latencies.get(&Latency::Delivery);
    let measurements = &report.raw.measurements;
    let done_percent = 100.0 * phase.tasks_done as f64 / phase.tasks_started as f64;
    let figures = [
        ("p99_ms", phase.get_delivery_p99_ms()),
        ("p999_ms", delivery.map(|summary| summary.p999_ms)),
        ("worst_5s_p99_ms", phase.worst_interval_p99_ms),
        ("control_p99_ms", report.agents.as_ref().and(report.control.get_delivery_p99_ms())),
        ("ratio", report.p99_ratio),
        ("ingest_mb_s", Some(phase.ingest_mb_s)),
        ("replay_mb_s", report.agents.as_ref().map(|agents| agents.replay_mb_s)),
        ("tasks_done_percent", (phase.tasks_started > 0).then_some(done_percent)),
        ("tasks_refused", omit_zero(phase.tasks_refused as f64)),
        ("tasks_per_s", (phase.tasks_started > 0).then_some(phase.tasks_finished_per_s)),
        ("server_cores", phase.server_cpu_cores),
        ("replay_node_cores", omit_zero(phase.replay_node_cpu_cores)),
        ("hit_percent", phase.nodes.replay_node_hit_percent),
        (
            "released_mb",
            report.disk_release.map(|release| release.released_bytes as f64 / BYTES_PER_MB),
        ),
        ("release_s", report.disk_release.map(|release| release.duration_s)),
        ("production_errors", Some(measurements.production_errors.count as f64)),
        ("records_checked", Some(report.records_checked as f64)),
        ("failed_checks", Some(measurements.violations.count as f64)),
    ];
    let present = figures.into_iter().filter(|(_, value)| value.is_some());
    let pairs = present.map(|(name, value)| format!("{name}={}", format_figure(value)));
    pairs.collect::<Vec<_>>().join(" ")
}

pub fn format_figure(value: Option<f64>) -> String {
    match value {
        None => "-".into(),
        Some(value) if value.fract() == 0.0 || value.abs() >= 1000.0 => format!("{value:.0}"),
        Some(value) => format!("{value:.2}"),
    }
}

/// Aligns the first column to the left and the others to the right.
pub fn format_columns(rows: &[Vec<String>]) -> String {
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let format_row = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(column, cell)| match column {
            0 => format!("{cell:0$}", get_width(0)),
            _ => format!("{cell:>0$}", get_width(column) + 3),
        });
        cells.collect::<String>()
    };
    rows.iter().map(format_row).collect::<Vec<_>>().join("\n")
}
