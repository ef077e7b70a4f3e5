//! The production producers, the thread that schedules their sends, and their acknowledgements.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use forklog_client::{BatchReport, Producer, ProducerConfig};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use super::SendLogs;
use super::arrivals::{Arrival, generate_arrivals};
use crate::checker::SendLog;
use crate::measurements::{Counter, Latency, Recorder};
use crate::operations::{create_client, send_record};
use crate::plan::{Plan, Share};
use crate::record::{RecordIdentity, Source, select_compression};
use crate::timeline::{RunClock, Timeline};

/// A record that full buffers have delayed by this much is counted as failed, and not sent.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_secs(30);
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(60);

struct PendingRecord {
    scheduled_time: Duration,
    payload_size: u64,
}

struct PartitionState {
    last_acknowledgement_time: Duration,
    /// By producer index, like `send_logs`. A producer completes a partition's records in order.
    pending: Vec<VecDeque<PendingRecord>>,
    send_logs: Vec<SendLog>,
}

/// What the scheduler and the producers' callbacks share.
struct Tracker {
    partitions: BTreeMap<u32, Mutex<PartitionState>>,
    clock: OnceLock<RunClock>,
    recorder: Arc<Recorder>,
}

impl Tracker {
    /// Returns the record's sequence number.
    fn add_pending(&self, arrival: &Arrival, get_size: impl FnOnce(u64) -> u64) -> u64 {
        let mut state = self.partitions[&arrival.partition].lock();
        let completed_count = state.send_logs[arrival.producer_index].get_completed_count();
        let pending = &mut state.pending[arrival.producer_index];
        let sequence = completed_count + pending.len() as u64;
        let record =
            PendingRecord { scheduled_time: arrival.time, payload_size: get_size(sequence) };
        pending.push_back(record);
        sequence
    }

    fn complete_batch(&self, producer_index: usize, report: &BatchReport<'_>) {
        let now = self.clock.get().expect("the run has started").get_time();
        let recorder = &self.recorder;
        let state = &mut *self.partitions[&(report.partition.partition as u32)].lock();
        let send_log = &mut state.send_logs[producer_index];
        for (index, record) in (0..).zip(state.pending[producer_index].drain(..report.record_count))
        {
            let time = record.scheduled_time;
            match report.result {
                Ok(base_offset) => {
                    send_log.add_acknowledgement(base_offset + index);
                    recorder.record_latency(time, Latency::Acknowledgement, now - time);
                    recorder.add_count(now, Counter::AcknowledgedBytes, record.payload_size);
                    if index == 0 {
                        let gap_start = time.max(state.last_acknowledgement_time).min(now);
                        recorder.record_latency(gap_start, Latency::AppendGap, now - gap_start);
                        state.last_acknowledgement_time = now;
                    }
                }
                Err(error) => {
                    send_log.add_failure();
                    recorder.record_production_error(time, format_args!("a send failed: {error}"));
                }
            }
        }
    }
}

pub struct Senders {
    plan: Plan,
    producers: Vec<Producer>,
    tracker: Arc<Tracker>,
    arrivals: Box<dyn Iterator<Item = Arrival> + Send>,
}

impl Senders {
    pub async fn connect(
        plan: &Plan,
        share: Share,
        partitions: impl Iterator<Item = u32>,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        let workload = &plan.workload;
        let producer_ids: Vec<_> =
            share.select_items(workload.producers.max(share.count)).collect();
        let create_state = || PartitionState {
            last_acknowledgement_time: Duration::ZERO,
            pending: producer_ids.iter().map(|_| VecDeque::new()).collect(),
            send_logs: vec![SendLog::default(); producer_ids.len()],
        };
        let partitions = partitions.map(|partition| (partition, create_state().into())).collect();
        let tracker = Arc::new(Tracker { partitions, clock: OnceLock::new(), recorder });
        let create_producer = |(index, id): (usize, &u32)| {
            let tracker = tracker.clone();
            let config = ProducerConfig {
                linger: Duration::from_millis(workload.linger_ms),
                compression: select_compression(*id, workload.compressed_share),
                delivery_timeout: DELIVERY_TIMEOUT,
                on_delivery: Some(Arc::new(move |report| tracker.complete_batch(index, report))),
                ..Default::default()
            };
            Producer::new(
                &create_client(&plan.bootstrap_servers, &format!("producer-{id}")),
                config,
            )
        };
        let producers: Vec<_> = producer_ids.iter().enumerate().map(create_producer).collect();
        let preparations = producers.iter().map(|producer| producer.prepare_topic(&plan.topic));
        try_join_all(preparations).await.context("cannot start a producer")?;

        let mean_record_size = plan.get_record_format().get_mean_size();
        let is_selected = |partition| tracker.partitions.contains_key(&partition);
        let arrivals = generate_arrivals(workload, mean_record_size, is_selected, producers.len())?;
        Ok(Self {
            plan: plan.clone(),
            producers,
            arrivals: Box::new(arrivals),
            tracker: tracker.clone(),
        })
    }

    pub fn get_producer_count(&self) -> u32 {
        self.producers.len() as u32
    }

    /// Sends until the end of the timeline, and waits for the outcome of every record.
    pub async fn send_records(self, clock: RunClock) -> anyhow::Result<SendLogs> {
        let (producers, tracker) = (self.producers.clone(), self.tracker.clone());
        tracker.clock.get_or_init(|| clock);
        let runtime = tokio::runtime::Handle::current();
        tokio::task::spawn_blocking(move || runtime.block_on(self.follow_schedule(clock)))
            .await??;
        // The callbacks have recorded the errors.
        join_all(producers.iter().map(Producer::flush)).await;
        let partitions = tracker.partitions.iter();
        Ok(partitions
            .map(|(partition, state)| (*partition, state.lock().send_logs.clone()))
            .collect())
    }

    /// Blocks its thread between sends, because Tokio's timer has a resolution of 1 ms.
    async fn follow_schedule(self, clock: RunClock) -> anyhow::Result<()> {
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let Self { plan, producers, tracker, arrivals } = self;
        let (format, end_time) =
            (plan.get_record_format(), Timeline::new(&plan.workload).get_end());
        let mut value = Vec::new();
        for arrival in arrivals.take_while(|arrival| arrival.time < end_time) {
            let Arrival { time, key_index, partition, producer_index } = arrival;
            clock.block_until(time);
            let delay = clock.get_time().saturating_sub(time);
            tracker.recorder.record_latency(time, Latency::SchedulingDelay, delay);
            if delay > MAX_SCHEDULING_DELAY {
                let message = format_args!("a record was not sent within {MAX_SCHEDULING_DELAY:?}");
                tracker.recorder.record_production_error(time, message);
                continue;
            }
            let source = Source::Producer(producer_index as u32);
            let scheduled_ns = time.as_nanos() as u64;
            let create_identity =
                |sequence| RecordIdentity { source, partition, sequence, key_index, scheduled_ns };
            let sequence = tracker
                .add_pending(&arrival, |sequence| format.get_size(&create_identity(sequence)));
            let (producer, identity) = (&producers[producer_index], create_identity(sequence));
            let timestamp = Some(clock.to_unix_ms(time));
            send_record(producer, &plan.topic, format, &identity, timestamp, &mut value).await?;
        }
        Ok(())
    }
}
