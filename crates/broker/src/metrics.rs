//! Counts the requests that the Kafka front end refuses for their form.

use forklog_cluster::{Label, escape_label_value};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tokio::time::Instant;

/// Further clients share the label `other`.
const MAX_CLIENT_LABELS: usize = 100;

const REFUSAL_LOG_INTERVAL: std::time::Duration = std::time::Duration::from_secs(10);

#[derive(Default)]
struct Refusals {
    client_labels: std::collections::BTreeSet<String>,
    last_log_time: Option<Instant>,
}

#[derive(Default)]
pub struct BrokerMetrics {
    pub(crate) malformed_requests: Counter,
    refused_batches: Family<Label, Counter>,
    refusals: Mutex<Refusals>,
}

impl BrokerMetrics {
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

    pub fn register_metrics(&self, registry: &mut Registry) {
        registry.register(
            "malformed_requests",
            "Connections closed for a malformed request",
            self.malformed_requests.clone(),
        );
        registry.register(
            "non_idempotent_batches",
            "Batches refused for lack of a producer ID",
            self.refused_batches.clone(),
        );
    }
}
