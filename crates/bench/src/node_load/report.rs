//! The figures of a run, as a table or as JSON.

use std::collections::BTreeMap;
use std::io::Write;

use anyhow::{Context, ensure};
use serde::Serialize;

use super::LoadPlan;
use super::cpu::CpuUsage;
use crate::histogram::{LatencyHistogram, LatencySummary};
use crate::report::{format_columns, format_figure};

/// What a generator or a driver has measured. Latencies run from the scheduled send time.
#[derive(Default)]
pub struct LoadResults {
    /// Of the measured partitions in the measured phase, like `acknowledgement`.
    pub delivery: LatencyHistogram,
    pub acknowledgement: LatencyHistogram,
    pub scheduling_delay: LatencyHistogram,
    /// All deliveries of the run.
    pub checked_count: u64,
}

impl LoadResults {
    pub fn merge(&mut self, other: &Self) {
        self.delivery.merge(&other.delivery);
        self.acknowledgement.merge(&other.acknowledgement);
        self.scheduling_delay.merge(&other.scheduling_delay);
        self.checked_count += other.checked_count;
    }
}

#[derive(Serialize)]
struct PoolFigures {
    cpu_us_per_record: f64,
    busiest_thread_percent: f64,
}

/// Counts and rates are those of one measured node.
#[derive(Serialize)]
pub struct Report {
    nodes: usize,
    raft_peers: f64,
    producer_connections: u32,
    fetch_sessions: f64,
    records_per_s: f64,
    records_per_batch: f64,
    delivery: LatencySummary,
    acknowledgement: LatencySummary,
    scheduling_delay: LatencySummary,
    cpu_us_per_record: Option<f64>,
    pools: BTreeMap<&'static str, PoolFigures>,
    other_node_cores: Option<f64>,
    generator_cores: f64,
    stolen_cores: f64,
    records_checked: u64,
}

impl Report {
    pub fn new(
        plan: &LoadPlan,
        results: &LoadResults,
        usage: &CpuUsage,
        records_per_batch: f64,
    ) -> anyhow::Result<Self> {
        let summarize = |histogram: &LatencyHistogram| {
            histogram.summarize().context("the measured phase has no record")
        };
        let (delivery, acknowledgement) =
            (summarize(&results.delivery)?, summarize(&results.acknowledgement)?);
        let expected_count = acknowledgement.count * u64::from(plan.workload.fan_out);
        ensure!(
            delivery.count == expected_count,
            "expected {expected_count} timed deliveries, but there are {}",
            delivery.count
        );
        let (layout, node_count) = (&plan.layout, plan.layout.measured_node_count as f64);
        let partition_count = layout.partitions.iter().filter(|entry| entry.is_measured).count();
        let total_rate = acknowledgement.count as f64 / plan.workload.phase_s;
        let convert_to_us_per_record = |cores: f64| cores * 1e6 / total_rate;
        let pools = usage.pools.iter().map(|(name, pool)| {
            let cpu_us_per_record = convert_to_us_per_record(pool.cores);
            let busiest_thread_percent = 100.0 * pool.busiest_thread_cores;
            (*name, PoolFigures { cpu_us_per_record, busiest_thread_percent })
        });
        Ok(Self {
            nodes: layout.node_count,
            raft_peers: layout.peer_count as f64 / node_count,
            producer_connections: plan.workload.producers,
            fetch_sessions: f64::from(plan.workload.fan_out) * partition_count as f64 / node_count,
            records_per_s: total_rate / node_count,
            records_per_batch,
            delivery,
            acknowledgement,
            scheduling_delay: summarize(&results.scheduling_delay)?,
            cpu_us_per_record: usage.measured_node_cores.map(convert_to_us_per_record),
            pools: pools.collect(),
            other_node_cores: usage.other_node_cores,
            generator_cores: usage.generator_cores,
            stolen_cores: usage.stolen_cores,
            records_checked: results.checked_count,
        })
    }

    pub fn print(&self, is_json: bool) -> anyhow::Result<()> {
        let text = if is_json { serde_json::to_string(self)? } else { self.format_table() };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }

    fn format_table(&self) -> String {
        let mut rows = Vec::new();
        let mut add_row = |name: &str, value| rows.push(vec![name.into(), format_figure(value)]);
        for (name, value) in [
            ("nodes", self.nodes as f64),
            ("Raft peers", self.raft_peers),
            ("producer connections", self.producer_connections.into()),
            ("fetch sessions", self.fetch_sessions),
            ("records (1/s)", self.records_per_s),
            ("records a batch", self.records_per_batch),
            ("delivery p50 (ms)", self.delivery.p50_ms),
            ("delivery p99 (ms)", self.delivery.p99_ms),
            ("delivery p99.9 (ms)", self.delivery.p999_ms),
            ("delivery max (ms)", self.delivery.max_ms),
            ("acknowledgement p50 (ms)", self.acknowledgement.p50_ms),
            ("acknowledgement p99 (ms)", self.acknowledgement.p99_ms),
            ("generator scheduling delay p99 (ms)", self.scheduling_delay.p99_ms),
        ] {
            add_row(name, Some(value));
        }
        add_row("CPU a record (us)", self.cpu_us_per_record);
        for (name, pool) in &self.pools {
            add_row(&format!("CPU a record, {name} (us)"), Some(pool.cpu_us_per_record));
        }
        for (name, pool) in &self.pools {
            add_row(&format!("busiest thread, {name} (%)"), Some(pool.busiest_thread_percent));
        }
        add_row("other nodes' CPU (cores)", self.other_node_cores);
        add_row("generator CPU (cores)", Some(self.generator_cores));
        add_row("stolen CPU (cores)", Some(self.stolen_cores));
        add_row("records checked", Some(self.records_checked as f64));
        format_columns(&rows)
    }
}
