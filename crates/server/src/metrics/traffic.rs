//! Keeps five minutes of a node's traffic, and combines that of all nodes for the console.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_api::{ThrottleState, TrafficCounts, TrafficHistory, TrafficSample};
use forklog_core::NodeId;
use futures::future::join_all;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::iter_append_buckets;
use crate::cluster::Request;
use crate::node::{Node, TrafficClass};

const INTERVAL_MS: i64 = 2000;
const SAMPLE_COUNT: usize = 150;
/// A node's clock and timer can be this late, so a newer interval may lack some nodes.
const SETTLING_TIME_MS: i64 = 250;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Probes alone hold a busy client back for 6% of the time.
const THROTTLED_DELAY_US: u64 = INTERVAL_MS as u64 * 1000 / 4;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct NodeSample {
    time_ms: i64,
    counts: TrafficCounts,
    /// For each bucket, production's appends that were at most that slow.
    append_counts: Vec<u64>,
}

/// Oldest first. A reader on the fork pool takes no lock.
#[derive(Default)]
pub(crate) struct RecentTraffic(ArcSwap<VecDeque<Arc<NodeSample>>>);

impl RecentTraffic {
    pub fn list_samples(&self, after_ms: i64) -> Vec<Arc<NodeSample>> {
        self.0.load().iter().filter(|sample| sample.time_ms > after_ms).cloned().collect()
    }
}

impl NodeSample {
    fn combine(&self, other: &Self, combine: fn(u64, u64) -> u64) -> Self {
        let get_other = |index| other.append_counts.get(index).copied().unwrap_or(0);
        let append_counts = self.append_counts.iter().enumerate();
        Self {
            time_ms: self.time_ms,
            counts: self.counts.combine(other.counts, combine),
            append_counts: append_counts.map(|(i, &count)| combine(count, get_other(i))).collect(),
        }
    }

    fn estimate_append_quantile_us(&self, quantile: f64) -> Option<u64> {
        let rank = quantile * *self.append_counts.last().filter(|&&count| count > 0)? as f64;
        let (mut lower_bound, mut lower_count) = (0.0, 0.0);
        for (bound, &count) in iter_append_buckets().zip(&self.append_counts) {
            if count as f64 >= rank {
                let share = (rank - lower_count) / (count as f64 - lower_count);
                return Some(((lower_bound + (bound - lower_bound) * share) * 1e6) as u64);
            }
            (lower_bound, lower_count) = (bound, count as f64);
        }
        Some((lower_bound * 1e6) as u64)
    }
}

/// A histogram shows its buckets only to an encoder.
fn read_buckets(histogram: &Histogram) -> Vec<u64> {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register("latency", "", histogram.clone());
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String grows");
    let buckets = text.lines().filter(|line| line.starts_with("latency_bucket"));
    buckets.filter_map(|line| line.rsplit_once(' ')?.1.parse().ok()).collect()
}

fn read_totals(node: &Node, time_ms: i64) -> NodeSample {
    let [production, fork] = &node.metrics.classes;
    let counts = TrafficCounts {
        production_appended_bytes: production.appended_bytes.get(),
        production_fetched_bytes: production.fetched_bytes.get(),
        fork_appended_bytes: fork.appended_bytes.get(),
        fork_fetched_bytes: fork.fetched_bytes.get(),
        created_fork_count: node.metrics.created_forks.get(),
        fork_delay_us: node.admission.pacer.get_delay_us(),
    };
    NodeSample { time_ms, counts, append_counts: read_buckets(&production.append_seconds) }
}

/// Run it on the background pool, since it takes the lock of production's histogram.
pub(crate) async fn sample_traffic(node: Arc<Node>) {
    let mut previous_totals = NodeSample::default();
    loop {
        // All nodes end their intervals at the same times.
        let now_ms = node.gossip.get_view().clock.get_time_ms();
        let time_ms = ((now_ms + SETTLING_TIME_MS) / INTERVAL_MS + 1) * INTERVAL_MS;
        sleep(Duration::from_millis(time_ms.abs_diff(now_ms))).await;
        let totals = read_totals(&node, time_ms);
        let mut samples = VecDeque::clone(&node.metrics.traffic.0.load());
        samples.retain(|sample| sample.time_ms < time_ms);
        samples.drain(..(samples.len() + 1).saturating_sub(SAMPLE_COUNT));
        samples.push_back(Arc::new(totals.combine(&previous_totals, u64::saturating_sub)));
        node.metrics.traffic.0.store(Arc::new(samples));
        previous_totals = totals;
    }
}

/// A node that does not answer has no samples.
async fn fetch_samples(node: &Arc<Node>, node_id: NodeId, after_ms: i64) -> Vec<NodeSample> {
    let request = Request::GetTraffic { after_ms };
    let samples = timeout(QUERY_TIMEOUT, node.call(node_id, TrafficClass::Fork, &request)).await;
    samples.ok().and_then(Result::ok).unwrap_or_default()
}

pub(crate) async fn get_traffic(node: &Arc<Node>, after_ms: i64) -> TrafficHistory {
    let view = node.gossip.get_view().clone();
    let settled_ms = view.clock.get_time_ms() - SETTLING_TIME_MS;
    let fetches = view.live_nodes.keys().map(|&node_id| fetch_samples(node, node_id, after_ms));
    let mut sums = BTreeMap::<i64, NodeSample>::new();
    for sample in join_all(fetches).await.into_iter().flatten() {
        let sum = sums.entry(sample.time_ms).or_default();
        *sum = sample.combine(sum, u64::saturating_add);
    }
    let samples = sums.range(..=settled_ms).map(|(&time_ms, sum)| TrafficSample {
        time_ms,
        production_append_p50_us: sum.estimate_append_quantile_us(0.5),
        production_append_p99_us: sum.estimate_append_quantile_us(0.99),
        counts: sum.counts,
    });
    TrafficHistory { interval_ms: INTERVAL_MS, samples: samples.collect() }
}

/// The state of the nodes that lead `shard_ids`, and of the pin budget, which every node can exhaust.
pub(crate) async fn get_throttle_state(
    node: &Arc<Node>,
    shard_ids: impl Iterator<Item = u32>,
) -> ThrottleState {
    let view = node.gossip.get_view().clone();
    let leaders: std::collections::BTreeSet<_> =
        shard_ids.filter_map(|shard_id| view.get_shard(shard_id).leader).collect();
    let after_ms = view.clock.get_time_ms() - INTERVAL_MS - SETTLING_TIME_MS;
    let check_leader = async |node_id: NodeId| {
        let delay_us = fetch_samples(node, node_id, after_ms).await.last()?.counts.fork_delay_us;
        (delay_us >= THROTTLED_DELAY_US)
            .then(|| format!("node {node_id} delays fork work to protect production's latency"))
    };
    let checks: Vec<_> = leaders.into_iter().map(check_leader).collect();
    let mut reasons: Vec<_> = join_all(checks).await.into_iter().flatten().collect();
    reasons.extend(view.find_node_over_fork_budget(view.live_nodes.keys().copied()).map(
        |node_id| {
            format!(
                "the pin budget of node {node_id} is exhausted: appends and new forks are refused"
            )
        },
    ));
    ThrottleState { is_throttled: !reasons.is_empty(), reasons }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimates_quantiles_within_their_buckets() {
        let histogram = Histogram::new(iter_append_buckets());
        let read_sample =
            || NodeSample { append_counts: read_buckets(&histogram), ..Default::default() };
        histogram.observe(1000.0);
        let earlier = read_sample();
        (0..100).for_each(|index| histogram.observe(if index < 90 { 0.0015 } else { 0.02 }));
        let sample = read_sample().combine(&earlier, u64::saturating_sub);
        assert!((1000..2000).contains(&sample.estimate_append_quantile_us(0.5).unwrap()));
        assert!((16_000..32_000).contains(&sample.estimate_append_quantile_us(0.99).unwrap()));
        assert_eq!(
            earlier.combine(&earlier, u64::saturating_sub).estimate_append_quantile_us(0.5),
            None
        );
    }
}
