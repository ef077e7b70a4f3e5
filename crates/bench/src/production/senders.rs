//! The production producers, the threads that schedule their sends, and their acknowledgements.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;

use super::arrivals::{Arrival, generate_arrivals};
use super::{ProducerSet, SendLogs};
use crate::checker::SendLog;
use crate::drivers::{ProducerOptions, RecordSender, SendOutcome, select_driver};
use crate::measurements::{Counter, Latency, Recorder};
use crate::plan::Plan;
use crate::record::{RecordIdentity, Source, select_compression};
use crate::timeline::{RunClock, Timeline};
use crate::workload::ClientLibrary;

/// A record that full buffers have delayed by this much is counted as failed, and not sent.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_secs(30);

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

    fn complete_records(&self, producer_index: usize, outcome: SendOutcome) {
        let now = self.clock.get().expect("the run has started").get_time();
        let recorder = &self.recorder;
        let state = &mut *self.partitions[&outcome.partition].lock();
        let send_log = &mut state.send_logs[producer_index];
        for (index, record) in
            (0..).zip(state.pending[producer_index].drain(..outcome.record_count))
        {
            let time = record.scheduled_time;
            match &outcome.result {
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

/// The producers for which one thread sends.
struct SenderThread {
    producers: Vec<Box<dyn RecordSender>>,
    /// The index of `producers[0]` among the local producers.
    first_index: usize,
    /// The `Source::Producer` index of each producer.
    sources: Vec<u32>,
    arrivals: Box<dyn Iterator<Item = Arrival> + Send>,
}

pub struct Senders {
    plan: Plan,
    threads: Vec<SenderThread>,
    tracker: Arc<Tracker>,
}

impl Senders {
    pub async fn connect(
        plan: &Plan,
        set: &ProducerSet,
        recorder: Arc<Recorder>,
    ) -> anyhow::Result<Self> {
        let (workload, driver) = (&plan.workload, select_driver(plan.workload.client)?);
        let create_state = || PartitionState {
            last_acknowledgement_time: Duration::ZERO,
            pending: set.local_ids.iter().map(|_| VecDeque::new()).collect(),
            send_logs: vec![SendLog::default(); set.local_ids.len()],
        };
        let partitions =
            set.partitions.iter().map(|partition| (*partition, create_state().into())).collect();
        let tracker = Arc::new(Tracker { partitions, clock: OnceLock::new(), recorder });
        let start_producer = |(index, id): (usize, &u32)| {
            let tracker = tracker.clone();
            let options = ProducerOptions {
                client_id: format!("producer-{id}"),
                compression: select_compression(*id, workload.compressed_share),
                on_outcome: Arc::new(move |outcome| tracker.complete_records(index, outcome)),
            };
            driver.start_producer(plan, options)
        };
        let producers = try_join_all(set.local_ids.iter().enumerate().map(start_producer)).await;
        let mean_record_size = plan.get_record_format().get_mean_size();
        let mut producers = producers.context("cannot start a producer")?.into_iter();
        let producers_per_thread = match workload.client {
            ClientLibrary::Builtin | ClientLibrary::Java => set.local_ids.len(),
            // Its send waits for a lock that its own threads hold, which must not delay other producers.
            ClientLibrary::Librdkafka => 1,
        };
        let create_thread = |first_index| {
            let indexes = first_index..first_index + producers_per_thread;
            let part = ProducerSet {
                local_ids: set.local_ids[indexes.clone()].to_vec(),
                local_sources: set.local_sources[indexes].to_vec(),
                ..set.clone()
            };
            Ok(SenderThread {
                producers: producers.by_ref().take(producers_per_thread).collect(),
                first_index,
                arrivals: Box::new(generate_arrivals(workload, mean_record_size, &part)?),
                sources: part.local_sources,
            })
        };
        let threads = (0..set.local_ids.len()).step_by(producers_per_thread).map(create_thread);
        Ok(Self { plan: plan.clone(), threads: threads.collect::<anyhow::Result<_>>()?, tracker })
    }

    /// Sends until the end of the timeline, and waits for the outcome of every record. The logs
    /// are those of the local producers.
    pub async fn send_records(self, clock: RunClock) -> anyhow::Result<SendLogs> {
        let Self { plan, threads, tracker } = self;
        tracker.clock.get_or_init(|| clock);
        let start_thread = |thread: SenderThread| {
            let runtime = tokio::runtime::Handle::current();
            let schedule = thread.follow_schedule(plan.clone(), tracker.clone(), clock);
            async { tokio::task::spawn_blocking(move || runtime.block_on(schedule)).await? }
        };
        // A producer's destruction must not delay the last records of the others.
        drop(try_join_all(threads.into_iter().map(start_thread)).await?);
        let partitions = tracker.partitions.iter();
        Ok(partitions
            .map(|(partition, state)| (*partition, state.lock().send_logs.clone()))
            .collect())
    }
}

impl SenderThread {
    /// Blocks its thread between sends, because Tokio's timer has a resolution of 1 ms.
    async fn follow_schedule(
        self,
        plan: Plan,
        tracker: Arc<Tracker>,
        clock: RunClock,
    ) -> anyhow::Result<Vec<Box<dyn RecordSender>>> {
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let Self { mut producers, first_index, sources, arrivals } = self;
        let (format, end_time) =
            (plan.get_record_format(), Timeline::new(&plan.workload).get_end());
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
            let source = Source::Producer(sources[producer_index]);
            let scheduled_ns = time.as_nanos() as u64;
            let create_identity =
                |sequence| RecordIdentity { source, partition, sequence, key_index, scheduled_ns };
            let arrival = Arrival { producer_index: first_index + producer_index, ..arrival };
            let sequence = tracker
                .add_pending(&arrival, |sequence| format.get_size(&create_identity(sequence)));
            let (identity, timestamp) = (create_identity(sequence), clock.to_unix_ms(time));
            producers[producer_index].send_record(&identity, timestamp).await?;
        }
        join_all(producers.iter().map(|producer| producer.wait_for_outcomes())).await;
        Ok(producers)
    }
}
