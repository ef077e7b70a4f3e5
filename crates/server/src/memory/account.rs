//! Attributes the process's memory to its components, for the metrics.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use forklog_core::catalog::Catalog;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;
use tokio::time::sleep;

use crate::node::Node;

const METADATA_INTERVAL: Duration = Duration::from_secs(5);

/// A component whose size another task records.
#[derive(Clone, Copy)]
pub(crate) enum Component {
    Catalog,
    PinTable,
    ShardLogs,
    DescriptorCache,
}

impl Component {
    /// In the order of the variants.
    pub(super) const NAMES: [&str; 4] = ["catalog", "pin_table", "shard_logs", "descriptor_cache"];
}

pub(super) async fn measure_metadata(node: Arc<Node>) {
    loop {
        let estimates =
            node.access_local_shards(|machine| machine.shard.estimate_log_bytes()).await;
        let log_bytes = estimates.iter().map(|(_, byte_count)| byte_count).sum();
        node.memory.record(Component::ShardLogs, log_bytes);
        if let Some(controller) = node.controller.get() {
            node.memory.record(
                Component::Catalog,
                controller.read_local(Catalog::estimate_fork_bytes).await,
            );
            node.memory.record(Component::PinTable, controller.estimate_pin_table_bytes());
        }
        sleep(METADATA_INTERVAL).await;
    }
}

/// Where the process is measured, the components add up to its resident memory.
fn list_components(node: &Node) -> Vec<(&'static str, u64)> {
    let [catch_up_bytes, replay_bytes] = node.segments.get_cache_bytes();
    let controller_statistics =
        node.controller.get().map(|controller| controller.host.get_statistics());
    let mut components = vec![
        ("write_cache", node.shards.get_statistics().memory_bytes.load(Relaxed)),
        ("catch_up_cache", catch_up_bytes),
        ("replay_cache", replay_bytes),
        (
            "controller_log",
            controller_statistics.map_or(0, |statistics| statistics.memory_bytes.load(Relaxed)),
        ),
    ];
    let recorded_bytes =
        node.memory.component_bytes.iter().map(|byte_count| byte_count.load(Relaxed));
    components.extend(Component::NAMES.into_iter().zip(recorded_bytes));
    if let Some(usage) = node.environment.runtime.read_memory_usage() {
        let accounted_bytes = components.iter().map(|(_, byte_count)| byte_count).sum();
        let heap_bytes = usage.allocated_bytes.max(accounted_bytes);
        components.extend([
            ("other_heap", heap_bytes - accounted_bytes),
            ("freed_pages", usage.freed_bytes),
            ("overhead", usage.resident_bytes.saturating_sub(heap_bytes + usage.freed_bytes)),
        ]);
    }
    components
}

pub(crate) fn register_metrics(registry: &mut Registry, node: &Node) {
    let gauges = Family::<[(&str, &str); 1], Gauge>::default();
    for (name, byte_count) in list_components(node) {
        gauges.get_or_create(&[("component", name)]).set(byte_count as i64);
    }
    registry.register("memory_bytes", "Resident memory by component", gauges);
    registry.register(
        "memory_exhausted",
        "1 while forks are refused for memory",
        ConstGauge::new(i64::from(node.memory.is_exhausted())),
    );
}
