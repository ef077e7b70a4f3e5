//! The metrics of appends and reads. Each traffic class updates its own, so the classes share no lock.

use forklog_cluster::{Label, RequestError, TrafficClass};
use forklog_kafka::protocol::ResponseError;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

pub fn iter_append_buckets() -> impl Iterator<Item = f64> {
    exponential_buckets(0.000_25, 2.0, 14)
}

/// Counts by Kafka error, so the protocol bounds the labels.
#[derive(Clone, Default)]
pub struct ErrorCounters(Family<Label, Counter>);

impl ErrorCounters {
    pub fn record_error(&self, error: &RequestError) {
        tracing::debug!(error.code, error.message, "a partition of a request failed");
        if let Some(error) = ResponseError::try_from_code(error.code) {
            self.0.get_or_create(&[("error", format!("{error:?}"))]).inc();
        }
    }
}

#[derive(Clone)]
pub struct ClassMetrics {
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
            "Time from an append request to its response",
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

impl Default for ClassMetrics {
    fn default() -> Self {
        Self {
            appended_bytes: Counter::default(),
            append_errors: ErrorCounters::default(),
            append_seconds: Histogram::new(iter_append_buckets()),
            fetched_bytes: Counter::default(),
            fetch_errors: ErrorCounters::default(),
            connections: Gauge::default(),
        }
    }
}

#[derive(Default)]
pub struct TrafficMetrics {
    classes: [ClassMetrics; 2],
    pub throughput: crate::throughput_meter::ThroughputMeter,
}

impl TrafficMetrics {
    pub fn get_class(&self, class: TrafficClass) -> &ClassMetrics {
        &self.classes[class as usize]
    }

    pub(crate) fn register_metrics(&self, registry: &mut Registry) {
        for (name, class) in ["production", "fork"].into_iter().zip(self.classes.clone()) {
            class.register_metrics(registry.sub_registry_with_prefix(name));
        }
    }
}
