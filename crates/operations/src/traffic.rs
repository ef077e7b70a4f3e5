//! Keeps five minutes of a node's traffic, and combines that of all nodes for the console.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_access::{LogAccess, iter_append_buckets};
use forklog_api::{ThrottleState, TrafficCounts, TrafficHistory, TrafficSample};
use forklog_cluster::protocol::{GetTraffic, NodeSample};
use forklog_cluster::{Cluster, TrafficClass};
use forklog_core::NodeId;
use futures::future::join_all;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tokio::time::{sleep, timeout};

const INTERVAL_MS: i64 = 2000;
const SAMPLE_COUNT: usize = 150;
/// A node's clock and timer can be this late, so a newer interval may lack some nodes.
const SETTLING_TIME_MS: i64 = 250;
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Probes alone hold a busy client back for 6% of the time.
const THROTTLED_DELAY_US: u64 = INTERVAL_MS as u64 * 1000 / 4;

/// Oldest first. A reader on the fork pool takes no lock.
#[derive(Default)]
pub struct RecentTraffic(ArcSwap<VecDeque<Arc<NodeSample>>>);

impl RecentTraffic {
    pub fn list_samples(&self, after_ms: i64) -> Vec<Arc<NodeSample>> {
        self.0.load().iter().filter(|sample| sample.time_ms > after_ms).cloned().collect()
    }
}

fn combine_samples(
    sample: &NodeSample,
    other: &NodeSample,
    combine: fn(u64, u64) -> u64,
) -> NodeSample {
    let get_other = |index| other.append_counts.get(index).copied().unwrap_or(0);
    let append_counts = sample.append_counts.iter().enumerate();
    NodeSample {
        time_ms: sample.time_ms,
        counts: sample.counts.combine(other.counts, combine),
        append_counts: append_counts.map(|(i, &count)| combine(count, get_other(i))).collect(),
    }
}

fn estimate_append_quantile_us(sample: &NodeSample, quantile: f64) -> Option<u64> {
    let rank = quantile * *sample.append_counts.last().filter(|&&count| count > 0)? as f64;
    let (mut lower_bound, mut lower_count) = (0.0, 0.0);
    for (bound, &count) in iter_append_buckets().zip(&sample.append_counts) {
        if count as f64 >= rank {
            let share = (rank - lower_count) / (count as f64 - lower_count);
            return Some(((lower_bound + (bound - lower_bound) * share) * 1e6) as u64);
        }
        (lower_bound, lower_count) = (bound, count as f64);
    }
    Some((lower_bound * 1e6) as u64)
}

/// A histogram shows its buckets only to an encoder.
fn read_buckets(histogram: &Histogram) -> Vec<u64> {
    let (mut registry, mut text) = (Registry::default(), String::new());
    registry.register("latency", "", histogram.clone());
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("a String grows");
    let buckets = text.lines().filter(|line| line.starts_with("latency_bucket"));
    buckets.filter_map(|line| line.rsplit_once(' ')?.1.parse().ok()).collect()
}

fn read_totals(access: &LogAccess, created_forks: &Counter, time_ms: i64) -> NodeSample {
    let [production, fork] =
        [TrafficClass::Production, TrafficClass::Fork].map(|class| access.metrics.get_class(class));
    let counts = TrafficCounts {
        production_appended_bytes: production.appended_bytes.get(),
        production_fetched_bytes: production.fetched_bytes.get(),
        fork_appended_bytes: fork.appended_bytes.get(),
        fork_fetched_bytes: fork.fetched_bytes.get(),
        created_fork_count: created_forks.get(),
        fork_delay_us: access.admission.pacer.get_delay_us(),
    };
    NodeSample { time_ms, counts, append_counts: read_buckets(&production.append_seconds) }
}

/// Run it on the background pool, since it takes the lock of production's histogram.
pub(crate) async fn sample_traffic(
    access: &LogAccess,
    created_forks: &Counter,
    traffic: &RecentTraffic,
) {
    let mut previous_totals = NodeSample::default();
    loop {
        // All nodes end their intervals at the same times.
        let now_ms = access.cluster.get_current_time_ms();
        let time_ms = ((now_ms + SETTLING_TIME_MS) / INTERVAL_MS + 1) * INTERVAL_MS;
        sleep(Duration::from_millis(time_ms.abs_diff(now_ms))).await;
        let totals = read_totals(access, created_forks, time_ms);
        let mut samples = VecDeque::clone(&traffic.0.load());
        samples.retain(|sample| sample.time_ms < time_ms);
        samples.drain(..(samples.len() + 1).saturating_sub(SAMPLE_COUNT));
        samples.push_back(Arc::new(combine_samples(
            &totals,
            &previous_totals,
            u64::saturating_sub,
        )));
        traffic.0.store(Arc::new(samples));
        previous_totals = totals;
    }
}

/// A node that does not answer has no samples.
async fn fetch_samples(cluster: &Cluster, node_id: NodeId, after_ms: i64) -> Vec<Arc<NodeSample>> {
    let request = GetTraffic { after_ms };
    let samples = timeout(QUERY_TIMEOUT, cluster.call(node_id, TrafficClass::Fork, request)).await;
    samples.ok().and_then(Result::ok).unwrap_or_default()
}

pub(crate) async fn get_traffic(cluster: &Cluster, after_ms: i64) -> TrafficHistory {
    let view = cluster.gossip.get_view().clone();
    let settled_ms = cluster.get_current_time_ms() - SETTLING_TIME_MS;
    let map = cluster.map.load_full();
    let node_ids =
        Vec::from_iter(view.live_nodes.keys().copied().chain(map.replay.iter_available_ids()));
    let fetches = node_ids.iter().map(|&node_id| fetch_samples(cluster, node_id, after_ms));
    let mut sums = BTreeMap::<i64, (NodeSample, u32)>::new();
    for (node_id, samples) in node_ids.iter().zip(join_all(fetches).await) {
        for sample in samples {
            let (sum, node_count) = sums.entry(sample.time_ms).or_default();
            *sum = combine_samples(&sample, sum, u64::saturating_add);
            *node_count += u32::from(view.live_nodes.contains_key(node_id));
        }
    }
    let samples = sums.range(..=settled_ms).map(|(&time_ms, (sum, node_count))| TrafficSample {
        time_ms,
        node_count: *node_count,
        production_append_p50_us: estimate_append_quantile_us(sum, 0.5),
        production_append_p99_us: estimate_append_quantile_us(sum, 0.99),
        counts: sum.counts,
    });
    TrafficHistory { interval_ms: INTERVAL_MS, samples: samples.collect() }
}

/// The state of the nodes that lead `shard_ids`, and of the pin budget, which every node can exhaust.
pub(crate) async fn get_throttle_state(
    cluster: &Cluster,
    shard_ids: impl Iterator<Item = u32>,
) -> ThrottleState {
    let view = cluster.gossip.get_view().clone();
    let leaders: std::collections::BTreeSet<_> =
        shard_ids.filter_map(|shard_id| view.get_shard(shard_id).leader).collect();
    let after_ms = cluster.get_current_time_ms() - INTERVAL_MS - SETTLING_TIME_MS;
    let check_leader = async |node_id: NodeId| {
        let delay_us = fetch_samples(cluster, node_id, after_ms).await.last()?.counts.fork_delay_us;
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
        let sample = combine_samples(&read_sample(), &earlier, u64::saturating_sub);
        assert!((1000..2000).contains(&estimate_append_quantile_us(&sample, 0.5).unwrap()));
        assert!((16_000..32_000).contains(&estimate_append_quantile_us(&sample, 0.99).unwrap()));
        assert_eq!(
            estimate_append_quantile_us(
                &combine_samples(&earlier, &earlier, u64::saturating_sub),
                0.5
            ),
            None
        );
    }
}
