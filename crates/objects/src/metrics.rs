//! The counters of a node's requests to the object store.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

#[derive(Clone, Copy)]
pub(crate) enum RequestKind {
    Put,
    Get,
    Head,
    Delete,
    List,
}

const KIND_NAMES: [&str; 5] = ["put", "get", "head", "delete", "list"];

#[derive(Clone, Default)]
pub(crate) struct StoreMetrics {
    /// These two are by [`RequestKind`].
    pub requests: [Counter; 5],
    pub errors: [Counter; 5],
    pub written_bytes: Counter,
    pub read_bytes: Counter,
    pub damaged_reads: Counter,
}

impl StoreMetrics {
    pub fn register_metrics(&self, registry: &mut Registry) {
        for (name, help, counters) in [
            ("object_requests", "Requests to the object store", &self.requests),
            ("object_request_errors", "Those that failed", &self.errors),
        ] {
            let family = Family::<[(&str, &str); 1], Counter>::default();
            for (kind, counter) in KIND_NAMES.into_iter().zip(counters) {
                family.get_or_create(&[("kind", kind)]).inc_by(counter.get());
            }
            registry.register(name, help, family);
        }
        for (name, help, counter) in [
            ("object_written_bytes", "Bytes sent to the object store", &self.written_bytes),
            ("object_read_bytes", "Bytes received from the object store", &self.read_bytes),
            ("object_damaged_reads", "Reads of a missing or corrupt object", &self.damaged_reads),
        ] {
            registry.register(name, help, counter.clone());
        }
    }
}
