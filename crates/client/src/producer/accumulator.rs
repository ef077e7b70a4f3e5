//! Batches that have no sequence number yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use forklog_env::HashMap;
use forklog_kafka::protocol::protocol::StrBytes;
use forklog_kafka::records::BatchBuilder;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use tokio::time::Instant;

use super::{Delivery, ProducerConfig, ProducerRecord, select_partition};
use crate::topic_partition::copy_string;
use crate::{ClientError, Result, TopicPartition};

/// Tokio rounds a deadline up to a whole millisecond and then sleeps for whole milliseconds, so
/// a timer fires about this much late. See `journal/decisions/client-linger.md`.
const TIMER_LATENESS: Duration = Duration::from_micros(999);

/// A future of a batch's base offset.
pub(super) type BatchResult = Shared<oneshot::Receiver<Result<i64>>>;

/// What is needed to complete a batch.
pub(super) struct Completion {
    /// Numbers all batches in creation order.
    pub batch_id: u64,
    pub creation_time: Instant,
    pub record_count: i32,
    pub reserved_byte_count: usize,
    pub sender: oneshot::Sender<Result<i64>>,
}

pub(super) struct OpenBatch {
    pub builder: BatchBuilder,
    pub completion: Completion,
    result: BatchResult,
}

struct TopicState {
    name: StrBytes,
    /// The queue index of each partition that has been written to.
    queue_indexes: Vec<Option<usize>>,
    /// The partition for records without a key.
    sticky_partition: usize,
    /// The batch that the last record without a key joined.
    sticky_batch_id: Option<u64>,
}

struct PartitionQueue {
    partition: TopicPartition,
    batches: VecDeque<OpenBatch>,
    /// The size of the last batch taken, which is the initial capacity of the next.
    previous_size: usize,
}

struct LingeringBatch {
    batch_id: u64,
    queue_index: usize,
    deadline: Instant,
}

pub(super) struct Accumulator {
    linger: Duration,
    batch_size: usize,
    topics: HashMap<Box<str>, TopicState>,
    queues: Vec<PartitionQueue>,
    next_batch_id: u64,
    /// Batches with a lower ID have finished lingering.
    first_lingering_id: u64,
    lingering: VecDeque<LingeringBatch>,
    /// Queues in which a batch has become ready since the sender last looked.
    ready_queues: Vec<usize>,
    incomplete: BTreeMap<u64, BatchResult>,
    first_error: Option<ClientError>,
}

impl Accumulator {
    pub fn new(config: &ProducerConfig) -> Self {
        Self {
            linger: config.linger,
            batch_size: config.batch_size,
            topics: HashMap::default(),
            queues: Vec::new(),
            next_batch_id: 0,
            first_lingering_id: 0,
            lingering: VecDeque::new(),
            ready_queues: Vec::new(),
            incomplete: BTreeMap::new(),
            first_error: None,
        }
    }

    pub fn add_topic(&mut self, topic: &str, partition_count: usize, sticky_partition: usize) {
        let state = self.topics.entry(topic.into()).or_insert_with(|| TopicState {
            name: copy_string(topic),
            queue_indexes: Vec::new(),
            sticky_partition,
            sticky_batch_id: None,
        });
        state.queue_indexes.resize(partition_count.max(state.queue_indexes.len()), None);
    }

    /// Returns the record's delivery and whether the sender must wake, or `None` if the topic has
    /// not been added.
    pub fn append_record(
        &mut self,
        record: &ProducerRecord<'_>,
        timestamp: i64,
        size: usize,
    ) -> Result<Option<(Delivery, bool)>> {
        let Some(queue_index) = self.select_queue(record, size)? else { return Ok(None) };
        let was_ready = !self.ready_queues.is_empty();
        let was_lingering = !self.lingering.is_empty();
        let queue = &self.queues[queue_index];
        if !queue.has_space(size, self.batch_size)
            || queue.batches.back().is_some_and(|batch| !batch.builder.accepts_timestamp(timestamp))
        {
            self.open_batch(queue_index, size);
        }
        let queue = &mut self.queues[queue_index];
        let batch = queue.batches.back_mut().expect("the queue has a batch with space");
        let delivery = Delivery {
            partition: queue.partition.partition,
            record_index: batch.completion.record_count,
            batch: batch.result.clone(),
        };
        batch.builder.append_record(timestamp, record.key, record.value, record.headers);
        batch.completion.record_count += 1;
        batch.completion.reserved_byte_count += size;
        let needs_wake = (!was_ready && !self.ready_queues.is_empty())
            || (!was_lingering && !self.lingering.is_empty());
        Ok(Some((delivery, needs_wake)))
    }

    fn select_queue(&mut self, record: &ProducerRecord<'_>, size: usize) -> Result<Option<usize>> {
        let Some(topic) = self.topics.get_mut(record.topic) else { return Ok(None) };
        let partition_count = topic.queue_indexes.len();
        let partition = match (record.partition, record.key) {
            (Some(partition), _) => partition,
            (None, Some(key)) => select_partition(key, partition_count),
            (None, None) => topic.select_sticky_partition(
                &self.queues,
                size,
                self.batch_size,
                self.next_batch_id,
            ),
        };
        let Some(queue_index) = topic.queue_indexes.get_mut(partition as usize) else {
            return Err(ClientError::InvalidRequest(format!(
                "{} has no partition {partition}: its partition count is {partition_count}",
                record.topic
            )));
        };
        Ok(Some(*queue_index.get_or_insert_with(|| {
            let partition = TopicPartition { topic: topic.name.clone(), partition };
            self.queues.push(PartitionQueue {
                partition,
                batches: VecDeque::new(),
                previous_size: 0,
            });
            self.queues.len() - 1
        })))
    }

    fn open_batch(&mut self, queue_index: usize, size: usize) {
        let (batch_id, creation_time) = (self.next_batch_id, Instant::now());
        self.next_batch_id += 1;
        let queue = &mut self.queues[queue_index];
        if !queue.batches.is_empty() {
            self.ready_queues.push(queue_index);
        }
        let (sender, receiver) = oneshot::channel();
        let result = receiver.shared();
        self.incomplete.insert(batch_id, result.clone());
        queue.batches.push_back(OpenBatch {
            builder: BatchBuilder::with_capacity(
                queue.previous_size.min(self.batch_size).max(size),
            ),
            completion: Completion {
                batch_id,
                creation_time,
                record_count: 0,
                reserved_byte_count: 0,
                sender,
            },
            result,
        });
        let deadline = creation_time + self.linger.saturating_sub(TIMER_LATENESS);
        self.lingering.push_back(LingeringBatch { batch_id, queue_index, deadline });
        if self.linger.is_zero() {
            self.end_linger();
        }
    }

    pub fn get_linger_deadline(&self) -> Option<Instant> {
        self.lingering.front().map(|batch| batch.deadline)
    }

    /// Makes all batches ready.
    pub fn end_linger(&mut self) {
        while let Some(batch) = self.lingering.pop_front() {
            self.first_lingering_id = batch.batch_id + 1;
            self.ready_queues.push(batch.queue_index);
        }
    }

    /// Exchanges the indexes of the newly ready queues with the empty vector `indexes`.
    pub fn take_ready_queues(&mut self, indexes: &mut Vec<usize>) {
        std::mem::swap(&mut self.ready_queues, indexes);
    }

    /// Returns the partitions of the queues from `first_index` on.
    pub fn list_partitions(&self, first_index: usize) -> impl Iterator<Item = &TopicPartition> {
        self.queues[first_index..].iter().map(|queue| &queue.partition)
    }

    /// Removes the first batch of a queue if it is full or has finished lingering.
    pub fn take_ready_batch(&mut self, queue_index: usize) -> Option<OpenBatch> {
        let queue = &mut self.queues[queue_index];
        let is_full = queue.batches.len() > 1;
        let batch = queue
            .batches
            .pop_front_if(|batch| is_full || batch.completion.batch_id < self.first_lingering_id)?;
        queue.previous_size = batch.builder.get_size();
        Some(batch)
    }

    pub fn has_batches(&self, queue_index: usize) -> bool {
        !self.queues[queue_index].batches.is_empty()
    }

    /// Removes the first batch of a queue if it has reached `min_age`.
    pub fn take_old_batch(&mut self, queue_index: usize, min_age: Duration) -> Option<OpenBatch> {
        let is_old = |batch: &mut OpenBatch| batch.completion.creation_time.elapsed() >= min_age;
        self.queues[queue_index].batches.pop_front_if(is_old)
    }

    pub fn record_result(&mut self, batch_id: u64, result: &Result<i64>) {
        self.incomplete.remove(&batch_id);
        if let (Err(error), None) = (result, &self.first_error) {
            self.first_error = Some(error.clone());
        }
    }

    pub fn list_incomplete_batches(&self) -> Vec<BatchResult> {
        self.incomplete.values().cloned().collect()
    }

    pub fn take_first_error(&mut self) -> Option<ClientError> {
        self.first_error.take()
    }
}

impl PartitionQueue {
    fn has_space(&self, record_size: usize, batch_size: usize) -> bool {
        self.batches
            .back()
            .is_some_and(|batch| batch.builder.get_size() + record_size <= batch_size)
    }
}

impl TopicState {
    /// Stays on one partition until its batch is full or sent.
    fn select_sticky_partition(
        &mut self,
        queues: &[PartitionQueue],
        record_size: usize,
        batch_size: usize,
        next_batch_id: u64,
    ) -> i32 {
        let find_open_batch = |partition: usize| {
            let queue = &queues[self.queue_indexes[partition]?];
            let batch =
                queue.batches.back().filter(|_| queue.has_space(record_size, batch_size))?;
            Some(batch.completion.batch_id)
        };
        if find_open_batch(self.sticky_partition).is_none_or(|id| Some(id) != self.sticky_batch_id)
        {
            self.sticky_partition = (self.sticky_partition + 1) % self.queue_indexes.len();
            self.sticky_batch_id = find_open_batch(self.sticky_partition).or(Some(next_batch_id));
        }
        self.sticky_partition as i32
    }
}
