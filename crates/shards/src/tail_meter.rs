//! Reports the appends to forks that this node has accepted to the catalog, once a second. What a
//! crash or an unavailable controller loses is never charged.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::{Cluster, TrafficClass, commit_command};
use forklog_core::TopicId;
use forklog_core::catalog::{CatalogCommand, TailUsage};
use forklog_core::shard::{AppendItem, AppendResult};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// One batch for a fork.
pub(crate) struct TailAppend {
    fork_id: TopicId,
    byte_count: u32,
}

impl TailAppend {
    /// Returns `None` for an append to a topic.
    pub fn from_item(item: &AppendItem) -> Option<Self> {
        let append = Self { fork_id: item.log_id.owner_id, byte_count: item.batch_size };
        item.tail_origin.is_some().then_some(append)
    }
}

pub(crate) struct TailMeter(mpsc::UnboundedSender<(TopicId, TailUsage)>);

pub(crate) struct TailReporter(mpsc::UnboundedReceiver<(TopicId, TailUsage)>);

impl TailMeter {
    pub fn new() -> (Self, TailReporter) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), TailReporter(receiver))
    }

    pub(crate) fn record_tail_appends(
        &self,
        appends: &[Option<TailAppend>],
        results: &[AppendResult],
    ) {
        for (append, result) in appends.iter().zip(results) {
            if let (Some(append), Ok(appended)) = (append, result)
                && !appended.is_retry
            {
                let tail_count = appended.is_first.into();
                let usage = TailUsage { tail_count, byte_count: append.byte_count.into() };
                let _ = self.0.send((append.fork_id, usage));
            }
        }
    }
}

impl TailReporter {
    pub async fn report_usage(mut self, cluster: Arc<Cluster>) {
        while let Some(first) = self.0.recv().await {
            let (mut usages, deadline) =
                (BTreeMap::from([first]), Instant::now() + REPORT_INTERVAL);
            while let Ok(Some((fork_id, usage))) = timeout_at(deadline, self.0.recv()).await {
                usages.entry(fork_id).or_default().add_usage(usage);
            }
            let command = CatalogCommand::ChargeTails(usages.into_iter().collect());
            if let Err(error) = commit_command(&cluster, TrafficClass::Fork, command).await {
                tracing::debug!(error.message, "cannot report the usage of tails");
            }
        }
    }
}
