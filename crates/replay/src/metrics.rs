//! Counts what a replay node forwards.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub struct ForwardingMetrics {
    pub(crate) batches: Counter,
    pub(crate) entries: Counter,
    pub(crate) messages: Counter,
}

impl ForwardingMetrics {
    pub fn register_metrics(&self, registry: &mut Registry) {
        let Self { batches, entries, messages } = self.clone();
        registry.register("forwarded_batches", "Batches sent to storage nodes", batches);
        registry.register("forwarded_entries", "Raft entries that those batches form", entries);
        registry.register("forwarded_messages", "Messages that carried those entries", messages);
    }
}
