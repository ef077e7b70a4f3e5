//! How much each counter in the nodes' `/metrics` increases in each phase.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

use crate::measurements::{Counter, Measurements};
use crate::resources::MetricsEndpoint;
use crate::target::Target;
use crate::timeline::{RunClock, Timeline};

/// By metric name with its labels.
type CounterValues = BTreeMap<String, f64>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeCounters {
    pub is_replay_node: bool,
    /// Counters that did not change are absent.
    pub increases: CounterValues,
}

impl NodeCounters {
    pub fn merge(&mut self, other: &Self) {
        self.is_replay_node = other.is_replay_node;
        for (series, increase) in &other.increases {
            *self.increases.entry(series.clone()).or_default() += increase;
        }
    }

    /// Returns the sum over all labels of the metric `name`.
    pub fn get_increase(&self, name: &str) -> f64 {
        let series = self.increases.iter();
        let selected = series.filter(|(series, _)| series.split('{').next() == Some(name));
        selected.fold(0.0, |sum, (_, increase)| sum + increase)
    }
}

/// Includes the sum and the count of each histogram.
fn parse_counters(text: &str) -> CounterValues {
    let parse_line = |line: &str| {
        let (series, value) = line.rsplit_once(' ')?;
        let name = series.split('{').next()?;
        let is_counter = ["_total", "_sum", "_count"].iter().any(|suffix| name.ends_with(suffix));
        is_counter.then_some((series.to_owned(), value.parse().ok()?))
    };
    text.lines().filter(|line| !line.starts_with('#')).filter_map(parse_line).collect()
}

/// A counter that a restart has lowered is omitted.
fn subtract_counters(after: &CounterValues, before: &CounterValues) -> CounterValues {
    let increases = after
        .iter()
        .map(|(series, value)| (series.clone(), value - before.get(series).unwrap_or(&0.0)));
    increases.filter(|(_, increase)| *increase > 0.0).collect()
}

async fn read_counters(endpoint: &MetricsEndpoint) -> Option<CounterValues> {
    let endpoint = endpoint.clone();
    let text = tokio::task::spawn_blocking(move || endpoint.fetch_text()).await.ok()?.ok()?;
    Some(parse_counters(&text))
}

/// Returns the CPU time that the hypervisor has taken from this machine.
pub fn read_stolen_ms() -> u64 {
    KernelStats::current().ok().and_then(|statistics| statistics.total.steal_ms()).unwrap_or(0)
}

/// Reads the counters at each phase boundary. A node that does not answer at both boundaries of a
/// phase is absent from it.
pub async fn sample_node_counters(
    target: &Target,
    timeline: &Timeline,
    clock: RunClock,
) -> Measurements {
    let storage_nodes = target.metrics_endpoints.iter().map(|endpoint| (endpoint, false));
    let replay_nodes = target.replay_metrics_endpoints.iter().map(|endpoint| (endpoint, true));
    let nodes: Vec<_> = storage_nodes.chain(replay_nodes).collect();
    let read_sample = async |time| {
        clock.sleep_until(time).await;
        (
            read_stolen_ms(),
            join_all(nodes.iter().map(|(endpoint, _)| read_counters(endpoint))).await,
        )
    };
    let mut measurements = Measurements::default();
    let (mut previous_stolen_ms, mut previous_values) = read_sample(Duration::ZERO).await;
    for (index, phase) in timeline.phases.iter().enumerate() {
        let (stolen_ms, values) = read_sample(phase.span.end).await;
        let results = measurements.get_phase_mut(index);
        results.add_count(Counter::GeneratorStolenMs, stolen_ms.saturating_sub(previous_stolen_ms));
        for (&(endpoint, is_replay_node), pair) in
            nodes.iter().zip(values.iter().zip(&previous_values))
        {
            if let (Some(after), Some(before)) = pair {
                let increases = subtract_counters(after, before);
                let counters = NodeCounters { is_replay_node, increases };
                results.nodes.insert(endpoint.address.clone(), counters);
            }
        }
        (previous_stolen_ms, previous_values) = (stolen_ms, values);
    }
    measurements
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn increase_sums_labels_and_ignores_gauges_and_resets() {
        let before = parse_counters("calls_total{kind=\"a b\"} 2\nreset_total 9\nlevel 1\n");
        let after = parse_counters(
            "# HELP calls_total 4\ncalls_total{kind=\"a b\"} 5\ncalls_total{kind=\"c\"} 1e1\n\
             calls_total_count 7\nreset_total 1\nlevel 8\n",
        );
        let increases = subtract_counters(&after, &before);
        let counters = NodeCounters { is_replay_node: false, increases };
        let names = ["calls_total", "reset_total", "level"];
        assert_eq!(names.map(|name| counters.get_increase(name)), [13.0, 0.0, 0.0]);
    }
}
