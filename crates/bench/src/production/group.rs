//! One production consumer group, which times and checks every record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_client::{FetchedRecords, GroupConfig, GroupConsumer, StartOffset};
use tokio::sync::watch;
use tokio::time::timeout;

use super::SendLogs;
use crate::checker::{DeliveryChecker, Violation};
use crate::measurements::Recorder;
use crate::operations::create_client;
use crate::plan::Plan;
use crate::record::Source;
use crate::timeline::RunClock;
use crate::workload::Behavior;

const JOIN_TIMEOUT: Duration = Duration::from_secs(180);
/// An acknowledged record that has not arrived this long after the last send is lost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct GroupReader {
    consumer: GroupConsumer,
    /// By partition.
    checkers: BTreeMap<u32, DeliveryChecker>,
}

impl GroupReader {
    /// Joins the group that is the `copy`-th reader of `block`, and starts after the history.
    pub async fn join(
        plan: &Plan,
        block: u32,
        copy: u32,
        producer_count: u32,
    ) -> anyhow::Result<Self> {
        let (format, layout) = (plan.get_record_format(), plan.get_history_layout());
        let partitions = plan.workload.get_block_partitions(block);
        let group_id = format!("{}-group-{block}-{copy}", plan.topic);
        let config = GroupConfig {
            partitions: Some(partitions.clone().map(|partition| partition as i32).collect()),
            initial_offset: StartOffset::Latest,
            commit_interval: Some(Duration::from_millis(plan.workload.commit_interval_ms)),
            ..GroupConfig::new(&group_id, vec![plan.topic.clone()])
        };
        let client = create_client(&plan.bootstrap_servers, &format!("consumer-{block}-{copy}"));
        let mut consumer = GroupConsumer::new(&client, config);
        let assignment = async {
            let positions = consumer.wait_for_assignment().await?;
            let (expected, actual) = (partitions.len(), positions.len());
            ensure!(
                actual == expected,
                "expected {expected} readable partitions, but got {actual}"
            );
            // Without a commit, a member that must rejoin would start at the end again.
            while consumer.commit().await.is_err() {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            Ok(())
        };
        let result =
            timeout(JOIN_TIMEOUT, assignment).await.unwrap_or_else(|error| Err(error.into()));
        result.with_context(|| format!("cannot join the group {group_id}"))?;
        client.close_connections();
        let create_checker = |partition| {
            let start_offset = layout.get_record_count(partition);
            let mut checker = DeliveryChecker::new(format, partition, start_offset, producer_count);
            if plan.workload.behavior == Behavior::Promotion {
                checker.accept_promotions();
            }
            (partition, checker)
        };
        Ok(Self { consumer, checkers: partitions.map(create_checker).collect() })
    }

    /// Reads until `send_logs` has a value and all its acknowledged records have arrived.
    pub async fn read_records(
        mut self,
        clock: RunClock,
        recorder: Arc<Recorder>,
        mut send_logs: watch::Receiver<Option<Arc<SendLogs>>>,
    ) -> BTreeMap<u32, DeliveryChecker> {
        let reading = async { while self.receive_records(clock, &recorder).await {} };
        tokio::select! {
            () = reading => {}
            _ = send_logs.changed() => {
                let send_logs = send_logs.borrow().clone().unwrap_or_default();
                let catching_up = async {
                    while !self.is_caught_up(&send_logs) && self.receive_records(clock, &recorder).await {}
                };
                // The caller's completeness check reports what is still missing.
                let _ = timeout(CATCH_UP_TIMEOUT, catching_up).await;
            }
        }
        if let Err(error) = self.consumer.close().await {
            let message = format_args!("the last offset commit failed: {error}");
            recorder.record_production_error(clock.get_time(), message);
        }
        self.checkers
    }

    fn is_caught_up(&self, send_logs: &SendLogs) -> bool {
        self.checkers.iter().all(|(partition, checker)| checker.is_caught_up(&send_logs[partition]))
    }

    /// Returns whether the consumer can continue. Cancel-safe.
    async fn receive_records(&mut self, clock: RunClock, recorder: &Recorder) -> bool {
        match self.consumer.receive().await {
            Ok(records) => {
                self.check_records(records, clock.get_time(), recorder);
                true
            }
            Err(error) => {
                recorder.record_production_error(clock.get_time(), &error);
                error.partition.is_some()
            }
        }
    }

    fn check_records(&mut self, mut records: FetchedRecords, now: Duration, recorder: &Recorder) {
        let partition = records.partition.partition as u32;
        let report_violation = |violation: Violation| {
            recorder.lock().violations.add(format_args!("partition {partition}: {violation}"));
        };
        let checker = self.checkers.get_mut(&partition).expect("the group assigned its block");
        // After a rebalance, delivery restarts at the committed offset.
        if self.consumer.get_assignment_count() > 1 {
            records.start_offset = records.start_offset.max(checker.get_next_offset());
        }
        let result = records.for_each_record(|record| match checker.check_record(&record) {
            // A promoted record has no scheduled time.
            Ok(identity) if matches!(identity.source, Source::Fork(_)) => {}
            Ok(identity) => {
                let scheduled_time = Duration::from_nanos(identity.scheduled_ns);
                recorder.record_delivery(scheduled_time, now.saturating_sub(scheduled_time));
            }
            Err(violation) => report_violation(violation),
        });
        if let Err(error) = result {
            report_violation(Violation::Unreadable(error.to_string()));
        }
    }
}
