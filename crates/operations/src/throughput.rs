//! Ranks topics, partitions and principals by their throughput, on one node and in the cluster.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_access::LogAccess;
use forklog_api::{ByteCounts, ThroughputReport, ThroughputRow};
use forklog_cluster::protocol::GetThroughput;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, escape_label_value};
use forklog_core::Feature;
use forklog_kafka::protocol::ResponseError;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(5);
const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// The rows of each kind that a node keeps.
const MAX_ROW_COUNT: usize = 1000;
const EXPORTED_ROW_COUNT: usize = 20;

/// Sums the rows of each name and partition, and returns the `limit` busiest.
fn rank_rows(rows: Vec<ThroughputRow>, limit: usize) -> Vec<ThroughputRow> {
    let mut sums = BTreeMap::<_, ByteCounts>::new();
    for ThroughputRow { name, partition, bytes_per_second } in rows {
        *sums.entry((name, partition)).or_default() += bytes_per_second;
    }
    let create_row =
        |((name, partition), bytes_per_second)| ThroughputRow { name, partition, bytes_per_second };
    let mut rows = Vec::from_iter(sums.into_iter().map(create_row));
    rows.sort_by_key(|row| Reverse(row.bytes_per_second.to_array().iter().sum::<u64>()));
    rows.truncate(limit);
    rows
}

fn rank_report(report: ThroughputReport, limit: usize) -> ThroughputReport {
    let [topics, partitions, principals] =
        [report.topics, report.partitions, report.principals].map(|rows| rank_rows(rows, limit));
    ThroughputReport { topics, partitions, principals, missing_nodes: report.missing_nodes }
}

fn take_report(access: &LogAccess, elapsed: Duration) -> ThroughputReport {
    let (map, mut report) = (access.cluster.map.load(), ThroughputReport::default());
    let create_row = |name: &str, partition, counts: ByteCounts| {
        let compute_rate = |count| (count as f64 / elapsed.as_secs_f64()).ceil() as u64;
        let bytes_per_second = counts.to_array().map(compute_rate).into();
        ThroughputRow { name: name.into(), partition, bytes_per_second }
    };
    for thread_counts in access.metrics.throughput.take_counts() {
        for ((topic_id, partition), counts) in thread_counts.partitions {
            // A deleted topic, and one of a branch, count only for their principals.
            let Some(topic) = map.get_topic_by_id(topic_id) else { continue };
            report.topics.push(create_row(&topic.name, None, counts));
            report.partitions.push(create_row(&topic.name, Some(partition), counts));
        }
        let principals = thread_counts.principals.into_values();
        report.principals.extend(principals.map(|(name, counts)| create_row(&name, None, counts)));
    }
    rank_report(report, MAX_ROW_COUNT)
}

pub(crate) async fn sample_throughput(access: &LogAccess, latest: &ArcSwap<ThroughputReport>) {
    loop {
        let start_time = Instant::now();
        sleep(INTERVAL).await;
        latest.store(Arc::new(take_report(access, start_time.elapsed())));
    }
}

pub(crate) async fn get_throughput(cluster: &Cluster, limit: usize) -> Result<ThroughputReport> {
    cluster.require_feature(Feature::ThroughputReports, "a throughput report")?;
    if !(1..=MAX_ROW_COUNT).contains(&limit) {
        let message = format!("limit is {limit}, but must be between 1 and {MAX_ROW_COUNT}");
        return Err(RequestError::new(ResponseError::InvalidRequest, message));
    }
    let map = cluster.map.load_full();
    let storage_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
    let node_ids = Vec::from_iter(storage_ids.chain(map.replay.iter_members().map(|(id, _)| id)));
    let calls = Vec::from_iter(node_ids.iter().map(|&node_id| {
        timeout(QUERY_TIMEOUT, cluster.call(node_id, TrafficClass::Production, GetThroughput))
    }));
    let mut total = ThroughputReport::default();
    for (node_id, result) in node_ids.into_iter().zip(futures::future::join_all(calls).await) {
        let Ok(Ok(report)) = result else {
            total.missing_nodes.push(node_id);
            continue;
        };
        total.topics.extend_from_slice(&report.topics);
        total.partitions.extend_from_slice(&report.partitions);
        total.principals.extend_from_slice(&report.principals);
    }
    Ok(rank_report(total, limit))
}

pub(crate) fn register_throughput_metrics(registry: &mut Registry, report: &ThroughputReport) {
    const COLUMNS: [(&str, &str); 4] =
        [("production", "append"), ("production", "fetch"), ("fork", "append"), ("fork", "fetch")];
    for (kind, name_label, rows) in [
        ("topic", "topic", &report.topics),
        ("partition", "topic", &report.partitions),
        ("principal", "principal", &report.principals),
    ] {
        let family = Family::<Vec<(&str, String)>, Gauge>::default();
        for row in rows.iter().take(EXPORTED_ROW_COUNT) {
            let rates = COLUMNS.into_iter().zip(row.bytes_per_second.to_array());
            for ((class, direction), rate) in rates.filter(|(_, rate)| *rate > 0) {
                let mut labels = vec![(name_label, escape_label_value(&row.name))];
                labels.extend(row.partition.map(|partition| ("partition", partition.to_string())));
                labels.extend([("class", class.into()), ("direction", direction.into())]);
                family.get_or_create(&labels).set(rate as i64);
            }
        }
        let help = format!("Throughput of the node's busiest {kind}s");
        registry.register(format!("{kind}_bytes_per_second"), help, family);
    }
}
