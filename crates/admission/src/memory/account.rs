//! Attributes the process's memory to its components, for the metrics.

use std::sync::atomic::Ordering::Relaxed;

use forklog_env::Environment;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use super::limit::{Component, Memory};

/// Where the process is measured, the components add up to its resident memory.
fn list_components(
    memory: &Memory,
    environment: &Environment,
    mut components: Vec<(&'static str, u64)>,
) -> Vec<(&'static str, u64)> {
    let recorded_bytes = memory.component_bytes.iter().map(|byte_count| byte_count.load(Relaxed));
    components.extend(Component::NAMES.into_iter().zip(recorded_bytes));
    if let Some(usage) = environment.runtime.read_memory_usage() {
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

/// `caches` has the name and the size of each of the node's caches.
pub fn register_memory_metrics(
    registry: &mut Registry,
    memory: &Memory,
    environment: &Environment,
    caches: Vec<(&'static str, u64)>,
) {
    let gauges = Family::<[(&str, &str); 1], Gauge>::default();
    for (name, byte_count) in list_components(memory, environment, caches) {
        gauges.get_or_create(&[("component", name)]).set(byte_count as i64);
    }
    registry.register("memory_bytes", "Resident memory by component", gauges);
    registry.register(
        "memory_exhausted",
        "1 while forks are refused for memory",
        ConstGauge::new(i64::from(memory.is_exhausted())),
    );
}
