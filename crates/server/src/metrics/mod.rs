//! The node's Prometheus metrics. Each traffic class updates its own, so the classes share no lock.

mod cluster;
mod lag;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use arc_swap::ArcSwap;
use forklog_kafka::protocol::ResponseError;
use forklog_storage::SyncMonitor;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::time::Instant;

pub(crate) use self::traffic::{get_throttle_state, get_traffic, sample_traffic};
use crate::error::RequestError;
use crate::lag::TopicLag;
use crate::node::{Node, TrafficClass};
use crate::security::Principal;

/// Further clients share the label `other`.
const MAX_CLIENT_LABELS: usize = 100;
/// That of a topic name.
const MAX_LABEL_LENGTH: usize = 249;
const REFUSAL_LOG_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);

type Label = [(&'static str, String); 1];

fn iter_append_buckets() -> impl Iterator<Item = f64> {
    exponential_buckets(0.000_25, 2.0, 14)
}

/// Counts by Kafka error, so the protocol bounds the labels.
#[derive(Clone, Default)]
pub(crate) struct ErrorCounters(Family<Label, Counter>);

impl ErrorCounters {
    pub fn record_error(&self, error: &RequestError) {
        if let Some(error) = ResponseError::try_from_code(error.code) {
            self.0.get_or_create(&[("error", format!("{error:?}"))]).inc();
        }
    }
}

/// The encoder writes label values as they are.
fn escape_label_value(text: &str) -> String {
    let prefix: String = text.chars().take(MAX_LABEL_LENGTH).collect();
    prefix.replace('\\', "\\\\").replace('"', "\\\"").replace('\n', "\\n")
}

#[derive(Clone)]
pub(crate) struct ClassMetrics {
    pub appended_bytes: Counter,
    pub append_errors: ErrorCounters,
    pub append_seconds: Histogram,
    pub fetched_bytes: Counter,
    pub fetch_errors: ErrorCounters,
    pub connections: Gauge,
}

impl ClassMetrics {
    fn register_metrics(self, registry: &mut Registry) {
        registry.register("appended_bytes", "Bytes of acknowledged batches", self.appended_bytes);
        registry.register(
            "append_errors",
            "Batches that were answered with an error",
            self.append_errors.0,
        );
        registry.register(
            "append_seconds",
            "Time from a Produce request to its response",
            self.append_seconds,
        );
        registry.register(
            "fetched_bytes",
            "Bytes of batches sent to consumers",
            self.fetched_bytes,
        );
        registry.register(
            "fetch_errors",
            "Partitions of fetches that were answered with an error",
            self.fetch_errors.0,
        );
        registry.register(
            "connections",
            "Kafka connections on the threads of this class",
            self.connections,
        );
    }
}

#[derive(Default)]
struct Refusals {
    client_labels: std::collections::BTreeSet<String>,
    last_log_time: Option<Instant>,
}

pub(crate) struct Metrics {
    classes: [ClassMetrics; 2],
    pub security: crate::security::SecurityMetrics,
    pub traffic: traffic::RecentTraffic,
    pub created_forks: Counter,
    pub malformed_requests: Counter,
    pub repaired_segments: Counter,
    pub damaged_segments: Gauge,
    pub gained_leaderships: Counter,
    /// Largest first.
    consumer_lags: ArcSwap<Vec<TopicLag>>,
    refused_batches: Family<Label, Counter>,
    refusals: Mutex<Refusals>,
    sync_monitor: Arc<SyncMonitor>,
}

impl Metrics {
    pub fn new(sync_monitor: Arc<SyncMonitor>) -> Self {
        let create_class = |_| ClassMetrics {
            appended_bytes: Counter::default(),
            append_errors: ErrorCounters::default(),
            append_seconds: Histogram::new(iter_append_buckets()),
            fetched_bytes: Counter::default(),
            fetch_errors: ErrorCounters::default(),
            connections: Gauge::default(),
        };
        Self {
            classes: std::array::from_fn(create_class),
            security: Default::default(),
            traffic: Default::default(),
            created_forks: Counter::default(),
            malformed_requests: Counter::default(),
            repaired_segments: Counter::default(),
            damaged_segments: Gauge::default(),
            gained_leaderships: Counter::default(),
            consumer_lags: ArcSwap::default(),
            refused_batches: Family::default(),
            refusals: Mutex::default(),
            sync_monitor,
        }
    }

    pub fn get_class(&self, class: TrafficClass) -> &ClassMetrics {
        &self.classes[class as usize]
    }

    pub fn set_consumer_lags(&self, mut lags: Vec<TopicLag>) {
        lags.sort_by_key(|lag| std::cmp::Reverse(lag.record_count));
        self.consumer_lags.store(Arc::new(lags));
    }

    /// Some clients show no message of the broker, so the node names them.
    pub fn record_non_idempotent_batch(&self, client_id: &str) {
        let mut refusals = self.refusals.lock();
        let mut label = escape_label_value(client_id);
        if refusals.last_log_time.is_none_or(|time| time.elapsed() >= REFUSAL_LOG_INTERVAL) {
            refusals.last_log_time = Some(Instant::now());
            tracing::warn!(
                client_id = label,
                "refused a batch without a producer ID; set enable.idempotence=true"
            );
        }
        if refusals.client_labels.len() < MAX_CLIENT_LABELS {
            refusals.client_labels.insert(label.clone());
        } else if !refusals.client_labels.contains(&label) {
            label = "other".into();
        }
        self.refused_batches.get_or_create(&[("client_id", label)]).inc();
    }

    pub fn encode(&self, node: &Node, principal: &Principal) -> String {
        let mut registry = Registry::with_prefix("forklog");
        self.security.register_metrics(&mut registry);
        for (name, class) in ["production", "fork"].into_iter().zip(self.classes.clone()) {
            class.register_metrics(registry.sub_registry_with_prefix(name));
        }
        registry.register(
            "created_forks",
            "Forks created through this node",
            self.created_forks.clone(),
        );
        registry.register(
            "malformed_requests",
            "Connections closed for a malformed request",
            self.malformed_requests.clone(),
        );
        registry.register(
            "repaired_segments",
            "Segments replaced with the copy of a peer",
            self.repaired_segments.clone(),
        );
        registry.register(
            "damaged_segments",
            "Segments that wait for repair",
            self.damaged_segments.clone(),
        );
        registry.register(
            "non_idempotent_batches",
            "Batches refused for lack of a producer ID",
            self.refused_batches.clone(),
        );
        registry.register(
            "wal_syncs",
            "Group commits of the WAL",
            ConstCounter::new(self.sync_monitor.get_sync_count()),
        );
        registry.register(
            "wal_sync_seconds",
            "Time spent in group commits",
            ConstCounter::new(self.sync_monitor.get_total_latency().as_secs_f64()),
        );
        register_segment_statistics(&mut registry, node);
        register_gauges(&mut registry, node);
        crate::memory::register_metrics(&mut registry, node);
        cluster::register_cluster_metrics(&mut registry, node);
        lag::register_lag_metrics(&mut registry, &self.consumer_lags.load(), |group_id| {
            principal.can_use_group(group_id)
        });
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to memory succeeds");
        text
    }
}

fn register_segment_statistics(registry: &mut Registry, node: &Node) {
    let statistics = node.segments.get_statistics();
    let [read_bytes, written_bytes, hits, misses] =
        std::array::from_fn(|_| Family::<Label, Counter>::default());
    let queue_lengths = Family::<Label, Gauge>::default();
    let depth_limits = Family::<Label, Gauge<f64, std::sync::atomic::AtomicU64>>::default();
    for (name, class) in [
        ("flush", statistics.flush),
        ("catch_up", statistics.catch_up),
        ("repair", statistics.repair),
        ("fork", statistics.fork),
    ] {
        let label = [("class", name.to_owned())];
        read_bytes.get_or_create(&label).inc_by(class.disk_read_bytes);
        written_bytes.get_or_create(&label).inc_by(class.written_bytes);
        hits.get_or_create(&label).inc_by(class.cache_hit_count);
        misses.get_or_create(&label).inc_by(class.cache_miss_count);
        queue_lengths.get_or_create(&label).set(class.queue_length as i64);
        depth_limits.get_or_create(&label).set(class.depth_limit);
    }
    registry.register("segment_read_bytes", "Bytes read from segment files", read_bytes);
    registry.register("segment_written_bytes", "Bytes written to segment files", written_bytes);
    registry.register("block_cache_hits", "Block lookups that did not read the disk", hits);
    registry.register("block_cache_misses", "Block lookups that read the disk", misses);
    registry.register(
        "disk_queue_length",
        "Operations that wait for the I/O scheduler",
        queue_lengths,
    );
    registry.register(
        "disk_depth_limit",
        "Operations that the I/O scheduler allows in flight",
        depth_limits,
    );
}

fn register_gauges(registry: &mut Registry, node: &Node) {
    let (status, statistics, disk) =
        (node.shards.get_status(), node.shards.get_statistics(), node.gossip.disk.load());
    let gauges = [
        ("replicas", "Shard replicas on this node", status.len() as u64),
        ("leaders", "Shards that this node leads", node.list_led_shards().len() as u64),
        (
            "recovering_replicas",
            "Replicas that neither vote nor answer yet",
            status.values().filter(|s| s.is_recovering).count() as u64,
        ),
        (
            "live_nodes",
            "Nodes that reported recently",
            node.gossip.get_view().live_nodes.len() as u64,
        ),
        (
            "write_cache_bytes",
            "Memory of recent entries",
            statistics.memory_bytes.load(Ordering::Relaxed),
        ),
        (
            "unflushed_bytes",
            "Applied entries that are not in segments yet",
            statistics.unflushed_bytes.load(Ordering::Relaxed),
        ),
        ("wal_bytes", "WAL files, spares included", statistics.wal_bytes.load(Ordering::Relaxed)),
        (
            "fork_work_limit",
            "Cost a second of fork work that production's latency allows, in response bytes",
            node.admission.pacer.get_rate(),
        ),
        ("disk_used_bytes", "Live chunks and the WAL", disk.used_bytes),
        ("fork_held_bytes", "Chunks that only pins and tails hold", disk.fork_held_bytes),
        (
            "pin_budget_exhausted",
            "1 while forks are refused for disk space",
            disk.is_over_fork_budget.into(),
        ),
        ("disk_full", "1 while appends are refused for disk space", disk.is_full.into()),
    ];
    register_constants(registry, gauges);
    registry.register(
        "fork_work_cost",
        "Cost of the fork work that has asked for admission, in response bytes",
        prometheus_client::metrics::counter::ConstCounter::new(
            node.admission.pacer.get_admitted_cost(),
        ),
    );
}

fn register_constants<const N: usize>(registry: &mut Registry, gauges: [(&str, &str, u64); N]) {
    for (name, help, value) in gauges {
        registry.register(
            name,
            help,
            prometheus_client::metrics::gauge::ConstGauge::new(value as i64),
        );
    }
}
