//! One production consumer group, which times and checks every record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use forklog_kafka::records::Record;
use tokio::sync::watch;
use tokio::time::timeout;

use super::{ProducerSet, SendLogs};
use crate::checker::DeliveryChecker;
use crate::drivers::{GroupMember, GroupOptions, ReceiveError, select_driver};
use crate::measurements::{Counter, Recorder};
use crate::plan::Plan;
use crate::record::Source;
use crate::timeline::RunClock;
use crate::workload::Behavior;

const JOIN_TIMEOUT: Duration = Duration::from_secs(180);
/// An acknowledged record that has not arrived this long after the last send is lost.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

pub struct GroupReader {
    member: Box<dyn GroupMember>,
    producers: Arc<ProducerSet>,
    /// By partition.
    checkers: BTreeMap<u32, DeliveryChecker>,
}

impl GroupReader {
    /// Joins the group that is the `copy`-th reader of `block`, and starts at its end.
    pub async fn join(
        plan: &Plan,
        block: u32,
        copy: u32,
        producers: Arc<ProducerSet>,
    ) -> anyhow::Result<Self> {
        let options = GroupOptions {
            client_id: format!("consumer-{block}-{copy}"),
            group_id: format!("{}-group-{block}-{copy}", plan.run_name),
            partitions: plan.workload.get_block_partitions(block),
        };
        let joining = select_driver(plan.workload.client)?.join_group(plan, &options);
        let result = timeout(JOIN_TIMEOUT, joining).await.unwrap_or_else(|error| Err(error.into()));
        let (member, positions) =
            result.with_context(|| format!("cannot join the group {}", options.group_id))?;
        let (format, writer_count) = (plan.get_record_format(), producers.writer_count);
        let create_checker = |(partition, start_offset)| {
            let mut checker = DeliveryChecker::new(format, partition, start_offset, writer_count);
            if plan.workload.behavior == Behavior::Promotion {
                checker.accept_promotions();
            }
            (partition, checker)
        };
        Ok(Self {
            member,
            producers,
            checkers: positions.into_iter().map(create_checker).collect(),
        })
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
        if let Err(error) = self.member.commit_and_close().await {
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
        let mut receipt_time = None;
        let mut check_record = |partition, record: &Record<'_>| {
            let now = *receipt_time.get_or_insert_with(|| clock.get_time());
            let checker = self.checkers.get_mut(&partition).expect("the group assigned its block");
            let identity = match checker.check_record(record) {
                Ok(identity) => identity,
                Err(violation) => {
                    return recorder
                        .lock()
                        .violations
                        .add(format_args!("partition {partition}: {violation}"));
                }
            };
            // A promoted record has no scheduled time.
            let Source::Producer(source) = identity.source else { return };
            let scheduled_time = Duration::from_nanos(identity.scheduled_ns);
            // Another process's clock can differ from this one by more than the latency.
            if self.producers.local_sources.contains(&source) {
                recorder.record_delivery(scheduled_time, now.saturating_sub(scheduled_time));
            } else {
                recorder.add_count(scheduled_time, Counter::UntimedDeliveries, 1);
            }
        };
        let result = self.member.receive_records(&mut check_record).await;
        match &result {
            Ok(()) => {}
            Err(ReceiveError::Violation(violation)) => recorder.lock().violations.add(violation),
            Err(ReceiveError::Transient(message) | ReceiveError::Fatal(message)) => {
                recorder.record_production_error(clock.get_time(), message);
            }
        }
        !matches!(result, Err(ReceiveError::Fatal(_)))
    }
}
