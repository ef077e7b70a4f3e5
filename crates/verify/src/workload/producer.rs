//! Idempotent producers that pipeline batches and retry them with the same sequence.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use forklog_kafka::records::Compression;
use futures::future::join_all;
use rand::Rng;

use super::client::{Client, is_absent};
use super::connection::NodeConnection;
use super::payload::{compute_timestamp, encode_batch};
use super::shared::{Acknowledgement, Topic};
use crate::history::{Batch, Outcome};

/// Kafka's limit for idempotent producers.
const MAXIMUM_IN_FLIGHT: usize = 5;
/// More than a node remembers, so that some re-sends are too old for their original offset.
const RESEND_WINDOW: usize = 7;

#[derive(Clone)]
struct EncodedBatch {
    batch: Arc<Batch>,
    bytes: Bytes,
}

#[derive(Default)]
struct PartitionState {
    next_sequence: i32,
    /// The latest batches, oldest first.
    sent: VecDeque<EncodedBatch>,
}

/// One producer ID's appends to one topic or fork.
pub struct Producer {
    pub topic: Arc<Topic>,
    pub producer_id: i64,
    /// The keys of its records are below this, so that they repeat. With 0, they are unique.
    pub key_count: u32,
    /// The key of its next record, if not a random one.
    pub next_key: Option<u32>,
    partitions: BTreeMap<i32, PartitionState>,
}

impl Client {
    /// Returns a batch of new records, in epoch 0.
    pub fn create_batch(&self, producer_id: i64, sequence: i32, record_count: u64) -> Batch {
        let first_record_id = self.shared.allocate_ids(record_count);
        let record_ids = first_record_id..first_record_id + record_count;
        let timestamps = record_ids.map(compute_timestamp).collect();
        Batch { producer_id, sequence, first_record_id, timestamps, ..Batch::default() }
    }

    /// Retries until it succeeds.
    pub async fn allocate_producer_id(&mut self) -> i64 {
        loop {
            if let Ok(producer_id) = self.connect_to_any_node().await.allocate_producer_id().await {
                return producer_id;
            }
            self.wait_before_retry().await;
        }
    }
}

impl Producer {
    pub fn new(topic: Arc<Topic>, producer_id: i64) -> Self {
        Self { topic, producer_id, key_count: 0, next_key: None, partitions: BTreeMap::new() }
    }

    /// The key of its latest record in `partition`.
    pub fn get_last_key(&self, partition: i32) -> Option<u32> {
        self.partitions.get(&partition)?.sent.back()?.batch.keys.last().copied()
    }

    fn create_batch(&mut self, client: &mut Client, partition: i32) -> EncodedBatch {
        let record_count = client.random.random_range(1..=8);
        let state = self.partitions.entry(partition).or_default();
        let batch = Batch {
            keys: (0..if self.key_count == 0 { 0 } else { record_count })
                .map(|_| {
                    self.next_key
                        .take()
                        .unwrap_or_else(|| client.random.random_range(0..self.key_count))
                })
                .collect(),
            ..client.create_batch(self.producer_id, state.next_sequence, record_count)
        };
        let compression = Compression::ALL[client.random.random_range(0..Compression::ALL.len())];
        let encoded =
            EncodedBatch { bytes: encode_batch(&batch, compression), batch: Arc::new(batch) };
        state.next_sequence += record_count as i32;
        if state.sent.len() == RESEND_WINDOW {
            state.sent.pop_front();
        }
        state.sent.push_back(encoded.clone());
        encoded
    }

    async fn send_batch(
        &self,
        node: &NodeConnection,
        partition: i32,
        encoded: &EncodedBatch,
    ) -> Outcome {
        let EncodedBatch { batch, bytes } = encoded.clone();
        let outcome = node.append(&self.topic, partition, batch, bytes).await;
        self.topic.update_route(node.node_role, partition, node.node_id, &outcome);
        if let Some(offset) = outcome.get_offset() {
            let end_offset = offset.saturating_add(encoded.batch.timestamps.len() as i64);
            self.topic.observe_range(partition, None, Some(end_offset));
            node.shared.add_acknowledgement(Acknowledgement {
                topic: self.topic.clone(),
                partition,
                end_offset,
            });
        }
        outcome
    }

    /// Appends new batches, then sometimes re-sends an acknowledged one. Returns false if the topic
    /// no longer exists or `attempt_limit` is reached; the producer must not be used then.
    pub async fn append_batches(
        &mut self,
        client: &mut Client,
        partition: i32,
        attempt_limit: usize,
    ) -> bool {
        let batch_count = if client.random.random_bool(0.5) {
            1
        } else {
            client.random.random_range(2..=MAXIMUM_IN_FLIGHT)
        };
        let mut pending: Vec<_> =
            (0..batch_count).map(|_| self.create_batch(client, partition)).collect();
        for _ in 0..attempt_limit {
            let node = client.connect_to_leader(&self.topic, partition).await;
            let outcomes =
                join_all(pending.iter().map(|batch| self.send_batch(&node, partition, batch)))
                    .await;
            if outcomes.iter().any(is_absent) && self.topic.can_be_absent() {
                return false;
            }
            pending.drain(..outcomes.iter().take_while(|outcome| outcome.is_ok()).count());
            if pending.is_empty() {
                if client.random.random_ratio(1, 4) {
                    self.resend_batch(client, partition).await;
                }
                return true;
            }
            // A direct retry then races with a forwarded attempt, or the reverse.
            client.choose_node_role();
            client.wait_before_retry().await;
        }
        false
    }

    async fn resend_batch(&self, client: &mut Client, partition: i32) {
        let sent = &self.partitions[&partition].sent;
        let batch = &sent[client.random.random_range(0..sent.len())];
        let node = client.connect_to_leader(&self.topic, partition).await;
        self.send_batch(&node, partition, batch).await;
    }
}

/// Appends to the topics, with one producer ID throughout.
pub async fn run_producer(mut client: Client) {
    let producer_id = client.allocate_producer_id().await;
    let mut producers: BTreeMap<Arc<str>, Producer> = BTreeMap::new();
    while client.wait_for_next_step().await {
        let (topic, partition) = (client.choose_topic(), client.choose_partition());
        let producer = producers
            .entry(topic.name.clone())
            .or_insert_with(|| Producer::new(topic, producer_id));
        // After a failover, the new leader must know batches that it has never acknowledged.
        if producer.partitions.contains_key(&partition) && client.random.random_ratio(1, 8) {
            producer.resend_batch(&mut client, partition).await;
        }
        producer.append_batches(&mut client, partition, usize::MAX).await;
        producers.retain(|_, producer| !producer.topic.is_dropped.load(Ordering::Relaxed));
    }
}

/// Appends to other clients' forks, so that appends race with drops, reuse of names and children.
pub async fn run_fork_writer(mut client: Client) {
    while client.wait_for_next_step().await {
        let Some(fork) = client.choose_fork() else { continue };
        let mut producer = Producer::new(fork, client.allocate_producer_id().await);
        let partition = client.choose_partition();
        for _ in 0..3 {
            // The name can denote a new fork by now, which never accepts this sequence.
            if !producer.append_batches(&mut client, partition, 3).await
                || !client.wait_for_next_step().await
            {
                break;
            }
        }
    }
}
