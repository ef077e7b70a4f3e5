//! The idempotent producer.
//!
//! [`Producer::send`] appends to a batch in the `accumulator`. One `sender` task takes batches from
//! it when their leader's connection has capacity, and keeps them in their partition's `window`
//! until they are acknowledged.

mod accumulator;
mod sender;
mod window;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use forklog_env::Pool;
use forklog_kafka::records::{Compression, RecordHeader};
use futures::FutureExt;
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, OnceCell, Semaphore};

use accumulator::{Accumulator, BatchResult};
pub use forklog_kafka::partitioner::select_partition;

use crate::{Client, ClientError, ProducerIdentity, Result, TopicPartition};

/// Memory charged for each record in addition to its key, value and headers.
const RECORD_OVERHEAD: usize = 32;

#[derive(Clone)]
pub struct ProducerConfig {
    /// How long a batch that is not full waits for more records. As in the Java client, all open
    /// batches are then sent, in one request for each leader. Default: 1 ms.
    pub linger: Duration,
    /// A batch is full at this size before compression. A larger record gets a batch of its own.
    /// Default: 256 KiB.
    pub batch_size: usize,
    pub compression: Compression,
    /// A request takes no further batch once it has this size. Default: 1 MiB.
    pub max_request_size: usize,
    /// Outstanding requests on each connection. Whatever its value, a partition has at most 5
    /// unacknowledged batches, which is as many as a broker remembers. Default: 5.
    pub max_in_flight: usize,
    /// [`Producer::send`] waits while unacknowledged records hold this many bytes. Default: 64 MiB.
    pub buffer_memory: usize,
    /// A batch of this age is not retried again, unless its partition has had an acknowledgement
    /// within this time. Default: 120 s.
    pub delivery_timeout: Duration,
    /// After a batch has failed, all later ones of its partition fail, so that the partition has a
    /// prefix of the records. Default: false.
    pub stops_at_failure: bool,
    /// Called on the producer's task for each completed batch, in send order for each partition.
    /// It must not block.
    pub on_delivery: Option<DeliveryCallback>,
}

pub type DeliveryCallback = Arc<dyn Fn(&BatchReport<'_>) + Send + Sync>;

impl Default for ProducerConfig {
    fn default() -> Self {
        Self {
            linger: Duration::from_millis(1),
            batch_size: 256 << 10,
            compression: Compression::None,
            max_request_size: 1 << 20,
            max_in_flight: 5,
            buffer_memory: 64 << 20,
            delivery_timeout: Duration::from_secs(120),
            stops_at_failure: false,
            on_delivery: None,
        }
    }
}

/// The outcome of one batch, for [`ProducerConfig::on_delivery`].
#[derive(Debug)]
pub struct BatchReport<'a> {
    pub partition: &'a TopicPartition,
    pub record_count: usize,
    /// The offset of the batch's first record.
    pub result: &'a Result<i64>,
}

/// A record to send. [`Producer::send`] copies it.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProducerRecord<'a> {
    pub topic: &'a str,
    /// `None` selects the partition by key, or without a key, a different one for each batch.
    pub partition: Option<i32>,
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    pub headers: &'a [RecordHeader<'a>],
    /// Epoch milliseconds; `None` is the current time.
    pub timestamp: Option<i64>,
}

impl<'a> ProducerRecord<'a> {
    pub fn new(topic: &'a str, value: &'a [u8]) -> Self {
        Self { topic, value: Some(value), ..Self::default() }
    }

    pub fn with_key(self, key: &'a [u8]) -> Self {
        Self { key: Some(key), ..self }
    }

    pub fn with_partition(self, partition: i32) -> Self {
        Self { partition: Some(partition), ..self }
    }

    pub fn with_timestamp(self, timestamp: i64) -> Self {
        Self { timestamp: Some(timestamp), ..self }
    }

    fn estimate_size(&self) -> usize {
        let get_size = |field: Option<&[u8]>| field.map_or(0, <[u8]>::len);
        let headers = self.headers.iter().map(|header| header.key.len() + get_size(header.value));
        RECORD_OVERHEAD + get_size(self.key) + get_size(self.value) + headers.sum::<usize>()
    }
}

/// A future of one record's offset. The records of a batch share one result, so creating a
/// `Delivery` costs a reference count, and dropping it does not affect the record.
#[derive(Clone)]
pub struct Delivery {
    partition: i32,
    record_index: i32,
    batch: BatchResult,
}

impl Delivery {
    pub fn get_partition(&self) -> i32 {
        self.partition
    }
}

impl Future for Delivery {
    type Output = Result<i64>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Result<i64>> {
        self.batch.poll_unpin(context).map(|result| {
            let base_offset = result.unwrap_or(Err(ClientError::Closed))?;
            Ok(base_offset + i64::from(self.record_index))
        })
    }
}

/// An idempotent producer with `acks=all` and its own connection to each leader.
///
/// The records of a partition are appended in the order of the `send` calls, once each, across
/// retries and leader changes. When a batch fails with a final error or reaches
/// `delivery_timeout`, the batches sent after it fail too, and later ones continue in a new epoch,
/// except with `stops_at_failure`.
///
/// Clones share the producer. Dropping the last one abandons its undelivered records, so call
/// [`flush`](Self::flush) first. It keeps state for each partition that it has written to.
#[derive(Clone)]
pub struct Producer {
    shared: Arc<Shared>,
    _task: Arc<RemoteHandle<()>>,
}

struct Shared {
    client: Client,
    config: ProducerConfig,
    /// Set before the first record is appended.
    identity: OnceCell<ProducerIdentity>,
    accumulator: Mutex<Accumulator>,
    accumulator_changed: Notify,
    /// One permit for each free byte of `buffer_memory`.
    memory: Semaphore,
}

impl Shared {
    fn get_identity(&self) -> ProducerIdentity {
        *self.identity.get().expect("the identity precedes the first record")
    }
}

impl Producer {
    pub fn new(client: &Client, mut config: ProducerConfig) -> Self {
        config.buffer_memory = config.buffer_memory.min(u32::MAX as usize);
        config.max_in_flight = config.max_in_flight.max(1);
        let shared = Arc::new(Shared {
            client: client.clone(),
            identity: OnceCell::new(),
            accumulator: Mutex::new(Accumulator::new(&config)),
            accumulator_changed: Notify::new(),
            memory: Semaphore::new(config.buffer_memory),
            config,
        });
        let sender = sender::Sender::new(shared.clone());
        let task = client.get_environment().spawn_with_handle(Pool::Production, sender.run());
        Self { shared, _task: Arc::new(task) }
    }

    /// Obtains the producer ID and the partition count of `topic`, and returns that count.
    /// [`send`](Self::send) does this on first use. A later call adopts the partitions that the
    /// client's metadata has gained.
    pub async fn prepare_topic(&self, topic: &str) -> Result<usize> {
        let client = &self.shared.client;
        let identity = self.shared.identity.get_or_try_init(|| client.init_producer_id());
        let (identity, metadata) = futures::join!(identity, client.get_topic_metadata(topic));
        let partition_count = identity.and(metadata)?.partitions.len();
        let first_partition =
            client.get_environment().generate_random_u64() as usize % partition_count;
        self.shared.accumulator.lock().add_topic(topic, partition_count, first_partition);
        Ok(partition_count)
    }

    /// Appends `record` to a batch and returns a future of its offset. It waits only for buffer
    /// memory and on the first use of a topic. After an error, the record is not sent.
    pub async fn send(&self, record: ProducerRecord<'_>) -> Result<Delivery> {
        let shared = &self.shared;
        let (size, limit) = (record.estimate_size(), shared.config.buffer_memory);
        if size > limit {
            let message = format!("a record of {size} bytes exceeds buffer_memory, {limit} bytes");
            return Err(ClientError::InvalidRequest(message));
        }
        let permit = match shared.memory.try_acquire_many(size as u32) {
            Ok(permit) => permit,
            Err(_) => {
                self.end_linger();
                shared.memory.acquire_many(size as u32).await.map_err(|_| ClientError::Closed)?
            }
        };
        let timestamp =
            record.timestamp.unwrap_or_else(|| shared.client.get_environment().get_wall_time_ms());
        loop {
            let appended = shared.accumulator.lock().append_record(&record, timestamp, size)?;
            if let Some((delivery, needs_wake)) = appended {
                permit.forget();
                if needs_wake {
                    shared.accumulator_changed.notify_one();
                }
                return Ok(delivery);
            }
            Box::pin(self.prepare_topic(record.topic)).await?;
        }
    }

    /// Sends all batches without further linger and waits for their results. Returns the first
    /// delivery error since the previous flush.
    pub async fn flush(&self) -> Result<()> {
        let results = self.shared.accumulator.lock().list_incomplete_batches();
        self.end_linger();
        for result in results {
            _ = result.await;
        }
        self.shared.accumulator.lock().take_first_error().map_or(Ok(()), Err)
    }

    /// Returns the part of `buffer_memory` that unacknowledged records hold.
    pub fn get_buffered_byte_count(&self) -> usize {
        self.shared.config.buffer_memory - self.shared.memory.available_permits()
    }

    fn end_linger(&self) {
        self.shared.accumulator.lock().end_linger();
        self.shared.accumulator_changed.notify_one();
    }
}
