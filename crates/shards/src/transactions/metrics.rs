//! The metrics of the transactions that this node coordinates.

use std::sync::atomic::AtomicU64;

use forklog_core::shard::Outcome;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

#[derive(Clone, Default)]
pub(crate) struct TransactionMetrics {
    committed: Counter,
    aborted: Counter,
    timed_out: Counter,
    open: Gauge,
    oldest_age_seconds: Gauge<f64, AtomicU64>,
}

impl TransactionMetrics {
    pub(super) fn record_decision(&self, outcome: Outcome, is_timeout: bool) {
        match outcome {
            Outcome::Committed => self.committed.inc(),
            Outcome::Aborted => self.aborted.inc(),
        };
        self.timed_out.inc_by(is_timeout.into());
    }

    /// `start_times_ms` has an element for each transaction that is not complete.
    pub(super) fn record_open(&self, start_times_ms: &[i64], now_ms: i64) {
        self.open.set(start_times_ms.len() as i64);
        let age_ms = start_times_ms.iter().min().map_or(0, |start_ms| now_ms - start_ms);
        self.oldest_age_seconds.set(age_ms.max(0) as f64 / 1000.0);
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let Self { committed, aborted, timed_out, open, oldest_age_seconds } = self.clone();
        registry.register("committed_transactions", "Commits that this node decided", committed);
        registry.register("aborted_transactions", "Aborts that this node decided", aborted);
        registry.register("timed_out_transactions", "Aborts at the timeout", timed_out);
        registry.register("open_transactions", "Transactions that are not complete", open);
        registry.register(
            "oldest_transaction_age_seconds",
            "Time since the start of the oldest open transaction",
            oldest_age_seconds,
        );
    }
}
