//! The figures that follow from the nodes' counters.

use serde::Serialize;

use crate::measurements::PhaseMeasurements;
use crate::workload::BYTES_PER_MB;

/// A figure is `None` if no node of its role was sampled.
#[derive(Clone, Debug, Serialize)]
pub struct NodeSummary {
    /// Records that storage nodes sent to agents and to replay nodes.
    pub storage_agent_mb_s: Option<f64>,
    /// The same bytes over those that production and agents appended.
    pub storage_sends_per_appended_byte: Option<f64>,
    pub replay_node_requests_per_s: Option<f64>,
    pub replay_node_hit_percent: Option<f64>,
    /// CPU time that the hypervisor took from the machine that lost most.
    pub storage_stolen_cores: Option<f64>,
    pub replay_node_stolen_cores: Option<f64>,
}

impl NodeSummary {
    pub fn new(phase: &PhaseMeasurements, duration_s: f64) -> Self {
        let combine = |is_replay_node: bool, names: &[&str], operation: fn(f64, f64) -> f64| {
            let nodes = phase.nodes.values().filter(|node| node.is_replay_node == is_replay_node);
            let increases =
                nodes.map(|node| names.iter().map(|name| node.get_increase(name)).sum());
            increases.reduce(operation).map(|increase| increase / duration_s)
        };
        let sum_storage_rates = |names: &[&str]| combine(false, names, |a, b| a + b);
        let sum_replay_rates = |names: &[&str]| combine(true, names, |a, b| a + b);
        let divide = |dividend: Option<f64>, divisor: Option<f64>| {
            Some(dividend? / divisor.filter(|divisor| *divisor > 0.0)?)
        };
        let sent = sum_storage_rates(&[
            "forklog_fork_fetched_bytes_total",
            "forklog_replay_sent_bytes_total",
        ]);
        // The node that a client appends through counts the bytes.
        let appends =
            ["forklog_production_appended_bytes_total", "forklog_fork_appended_bytes_total"];
        let forwarded = sum_replay_rates(&appends).unwrap_or(0.0);
        let appended = sum_storage_rates(&appends).map(|direct| direct + forwarded);
        let lookups =
            ["forklog_replay_cache_hit_bytes_total", "forklog_replay_cache_miss_bytes_total"];
        let hit_share = divide(sum_replay_rates(&lookups[..1]), sum_replay_rates(&lookups));
        let stolen = ["forklog_stolen_cpu_seconds_total"];
        Self {
            storage_agent_mb_s: sent.map(|rate| rate / BYTES_PER_MB),
            storage_sends_per_appended_byte: divide(sent, appended),
            replay_node_requests_per_s: sum_storage_rates(&["forklog_replay_requests_total"]),
            replay_node_hit_percent: hit_share.map(|share| 100.0 * share),
            storage_stolen_cores: combine(false, &stolen, f64::max),
            replay_node_stolen_cores: combine(true, &stolen, f64::max),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node_counters::NodeCounters;

    #[test]
    fn bytes_that_replay_nodes_serve_are_not_charged_to_storage_nodes() {
        let create_node = |is_replay_node, fetched_bytes, stolen_seconds| {
            let increases = [
                ("forklog_fork_fetched_bytes_total", fetched_bytes),
                ("forklog_production_appended_bytes_total", 4e6),
                ("forklog_stolen_cpu_seconds_total", stolen_seconds),
            ];
            let increases = increases.map(|(name, value)| (name.to_owned(), value)).into();
            NodeCounters { is_replay_node, increases }
        };
        let nodes = [
            ("a".into(), create_node(false, 2e6, 1.0)),
            ("b".into(), create_node(false, 10e6, 3.0)),
            ("c".into(), create_node(true, 900e6, 5.0)),
        ];
        let phase = PhaseMeasurements { nodes: nodes.into(), ..Default::default() };
        let summary = NodeSummary::new(&phase, 2.0);
        assert_eq!(summary.storage_agent_mb_s, Some(6.0));
        assert_eq!(summary.storage_sends_per_appended_byte, Some(1.0));
        assert_eq!(summary.storage_stolen_cores, Some(1.5));
        assert_eq!(summary.replay_node_hit_percent, None);
    }
}
