//! The consumer of explicitly assigned partitions.
//!
//! Each partition has one cursor, which is either in the `dispatcher`, waiting for a leader, or in
//! that leader's `fetcher`. A partition therefore never has two fetches outstanding.

mod dispatcher;
mod fetcher;
mod session;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicI64, AtomicUsize, Ordering};

use forklog_env::Pool;
use forklog_kafka::LogEpoch;
use forklog_kafka::protocol::ResponseError;
use futures::future::RemoteHandle;
use tokio::sync::{Notify, mpsc};

use crate::{Client, ClientError, FetchOptions, FetchedRecords, TopicPartition, check_error_code};

/// Values of a position that are not offsets.
const UNRESOLVED_POSITION: i64 = -1;
const FAILED_POSITION: i64 = -2;

#[derive(Clone, Debug)]
pub struct ConsumerConfig {
    pub fetch: FetchOptions,
    /// No fetch starts while this many bytes wait for `receive`. Default: 16 MiB.
    pub max_buffered_bytes: usize,
    /// Where a partition continues after `OffsetOutOfRange` has been reported. With `None`, the
    /// default, it stops.
    pub out_of_range_reset: Option<StartOffset>,
    /// Whether a partition that its topic's metadata lacks is looked up again instead of failing.
    /// Default: false.
    pub waits_for_partitions: bool,
}

impl Default for ConsumerConfig {
    fn default() -> Self {
        Self {
            fetch: FetchOptions::default(),
            max_buffered_bytes: 16 << 20,
            out_of_range_reset: None,
            waits_for_partitions: false,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartOffset {
    Earliest,
    Latest,
    /// The first record at or after these epoch milliseconds, else the end.
    Timestamp(i64),
    Offset(i64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Assignment {
    pub partition: TopicPartition,
    pub start: StartOffset,
    /// The partition stops before this offset. With `None`, it follows the log.
    pub end_offset: Option<i64>,
}

impl Assignment {
    pub fn new(partition: TopicPartition, start: StartOffset) -> Self {
        Self { partition, start, end_offset: None }
    }

    pub fn with_end_offset(self, end_offset: i64) -> Self {
        Self { end_offset: Some(end_offset), ..self }
    }
}

/// A final error, such as `UnknownTopicOrPartition`. A position is also `OffsetOutOfRange` once its
/// name was dropped and created again.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}{error}", .partition.as_ref().map(|partition| format!("{partition}: ")).unwrap_or_default())]
pub struct ConsumerError {
    /// The partition that has stopped; the others continue. `None` if a group consumer has stopped.
    pub partition: Option<TopicPartition>,
    pub error: ClientError,
}

/// Reads a fixed set of partitions, with one connection and one long-polling fetch for each leader.
/// It retries retriable errors without limit and follows leader changes. To seek or to change the
/// partitions, create another consumer. Dropping it closes its connections.
pub struct Consumer {
    receiver: Receiver,
    _task: RemoteHandle<()>,
}

impl Consumer {
    /// Starts fetching. If a partition is listed twice, its last assignment applies.
    pub fn new(client: &Client, config: ConsumerConfig, assignments: Vec<Assignment>) -> Self {
        let (receiver, task) = start_fetching(client, config, assignments);
        Self { receiver, _task: task }
    }

    /// Returns the next records of any partition, in offset order for each partition and with at
    /// least one batch. Returns `None` once every partition has reached its `end_offset` or failed.
    /// Cancel-safe.
    pub async fn receive(&mut self) -> Option<Result<FetchedRecords, ConsumerError>> {
        self.receiver.receive().await
    }

    /// Waits until every start offset is resolved, so that a record produced afterwards is received
    /// even with [`StartOffset::Latest`]. Returns the position of each partition that has one.
    pub async fn wait_for_positions(&self) -> BTreeMap<TopicPartition, i64> {
        self.receiver.progress.wait_for_positions().await
    }
}

pub(crate) fn start_fetching(
    client: &Client,
    config: ConsumerConfig,
    assignments: Vec<Assignment>,
) -> (Receiver, RemoteHandle<()>) {
    let assignments = assignments.into_iter().map(|entry| (entry.partition.clone(), entry));
    let assignments = BTreeMap::from_iter(assignments);
    let progress = Arc::new(Progress {
        partitions: assignments.keys().cloned().collect(),
        positions: assignments.keys().map(|_| AtomicI64::new(UNRESOLVED_POSITION)).collect(),
        log_epochs: assignments.keys().map(|_| AtomicI32::new(-1)).collect(),
        position_resolved: Notify::new(),
        buffered_byte_count: AtomicUsize::new(0),
        max_buffered_bytes: config.max_buffered_bytes.max(1),
        buffer_drained: Notify::new(),
    });
    let (output, items) = mpsc::unbounded_channel();
    let cursors = assignments.into_values().enumerate().map(|(index, assignment)| Cursor {
        index,
        partition: assignment.partition,
        position: assignment.start,
        log_epoch: None,
        is_resetting: false,
        leader_hint: Default::default(),
        end_offset: assignment.end_offset.unwrap_or(i64::MAX),
        output: output.clone(),
        progress: progress.clone(),
    });
    let dispatch = dispatcher::dispatch_cursors(client.clone(), config, cursors.collect());
    let task = client.get_environment().spawn_with_handle(Pool::Production, dispatch);
    (Receiver { items, progress, unconfirmed: None }, task)
}

/// The state that fetchers, the receiver and a group member share.
pub(crate) struct Progress {
    pub partitions: Vec<TopicPartition>,
    /// For each partition, the offset after the last processed record, or its start offset.
    positions: Vec<AtomicI64>,
    /// For each partition, the leader epoch of the last processed batch, or -1.
    log_epochs: Vec<AtomicI32>,
    position_resolved: Notify,
    buffered_byte_count: AtomicUsize,
    max_buffered_bytes: usize,
    buffer_drained: Notify,
}

impl Progress {
    pub fn get_positions(&self) -> BTreeMap<TopicPartition, i64> {
        let positions = self.positions.iter().map(|position| position.load(Ordering::SeqCst));
        self.partitions.iter().cloned().zip(positions).filter(|(_, offset)| *offset >= 0).collect()
    }

    /// The epochs that identify the logs of the positions. Call it before `get_positions`, so that no
    /// position gets the epoch of a later log.
    pub fn get_log_epochs(&self) -> BTreeMap<TopicPartition, i32> {
        let epochs = self.log_epochs.iter().map(|epoch| epoch.load(Ordering::SeqCst));
        let entries = self.partitions.iter().cloned().zip(epochs);
        entries.filter(|(_, epoch)| LogEpoch::identifies_log(*epoch)).collect()
    }

    pub async fn wait_for_positions(&self) -> BTreeMap<TopicPartition, i64> {
        let is_resolved =
            |position: &AtomicI64| position.load(Ordering::SeqCst) != UNRESOLVED_POSITION;
        wait_until(&self.position_resolved, || self.positions.iter().all(is_resolved)).await;
        self.get_positions()
    }

    fn set_initial_position(&self, index: usize, position: i64) {
        let (current, ordering) = (&self.positions[index], Ordering::SeqCst);
        if current.compare_exchange(UNRESOLVED_POSITION, position, ordering, ordering).is_ok() {
            self.position_resolved.notify_waiters();
        }
    }

    fn has_buffer_space(&self) -> bool {
        self.buffered_byte_count.load(Ordering::SeqCst) < self.max_buffered_bytes
    }

    async fn wait_for_buffer_space(&self) {
        wait_until(&self.buffer_drained, || self.has_buffer_space()).await;
    }

    fn release_buffer_space(&self, byte_count: usize) {
        if self.buffered_byte_count.fetch_sub(byte_count, Ordering::SeqCst)
            >= self.max_buffered_bytes
        {
            self.buffer_drained.notify_waiters();
        }
    }
}

async fn wait_until(changed: &Notify, is_satisfied: impl Fn() -> bool) {
    loop {
        let notified = changed.notified();
        if is_satisfied() {
            return;
        }
        notified.await;
    }
}

enum Item {
    /// A cursor's index and its records.
    Records(usize, FetchedRecords),
    Error(ConsumerError),
    /// Where a cursor continues after `OffsetOutOfRange`, and the epoch of that log.
    Reset {
        index: usize,
        offset: i64,
        epoch: i32,
    },
}

pub(crate) struct Receiver {
    items: mpsc::UnboundedReceiver<Item>,
    pub progress: Arc<Progress>,
    /// The cursor index, next offset and leader epoch of the records last returned.
    unconfirmed: Option<(usize, i64, i32)>,
}

impl Receiver {
    pub async fn receive(&mut self) -> Option<Result<FetchedRecords, ConsumerError>> {
        loop {
            self.confirm_processing();
            match self.items.recv().await? {
                Item::Records(index, records) => {
                    self.progress.release_buffer_space(records.get_byte_count());
                    let epoch = records.batches.last().map_or(-1, |batch| batch.leader_epoch);
                    self.unconfirmed = Some((index, records.next_offset, epoch));
                    return Some(Ok(records));
                }
                Item::Error(error) => return Some(Err(error)),
                Item::Reset { index, offset, epoch } => {
                    self.unconfirmed = Some((index, offset, epoch));
                }
            }
        }
    }

    /// Of the records last returned, only those below `end_offset` will count as processed.
    pub fn limit_processing(&mut self, end_offset: i64) {
        if let Some((_, next_offset, _)) = &mut self.unconfirmed {
            *next_offset = end_offset.min(*next_offset);
        }
    }

    /// Advances the position past the records last returned.
    pub fn confirm_processing(&mut self) {
        if let Some((index, next_offset, epoch)) = self.unconfirmed.take() {
            self.progress.positions[index].store(next_offset, Ordering::SeqCst);
            self.progress.log_epochs[index].store(epoch, Ordering::SeqCst);
        }
    }
}

/// The fetch position of one partition. The receiver's channel closes with the last cursor.
struct Cursor {
    index: usize,
    partition: TopicPartition,
    position: StartOffset,
    /// Identifies the log that `position` is in, once a node has told it.
    log_epoch: Option<i32>,
    /// `position` is `out_of_range_reset`, and the receiver still has the earlier one.
    is_resetting: bool,
    leader_hint: crate::client::LeaderHint,
    end_offset: i64,
    output: mpsc::UnboundedSender<Item>,
    progress: Arc<Progress>,
}

impl Cursor {
    /// Fails if `epoch`, which came with the batch at `offset`, is that of another log, or of this one
    /// after a truncation below `offset`.
    async fn bind_to_log(
        &mut self,
        connection: &crate::Connection,
        offset: i64,
        epoch: i32,
    ) -> Result<(), ClientError> {
        if !LogEpoch::identifies_log(epoch) {
            return Ok(());
        }
        if let Some(previous_epoch) = self.log_epoch.filter(|previous| *previous != epoch) {
            let end = connection.find_truncation_end(&self.partition, previous_epoch).await?;
            if end.is_none_or(|end| end < offset) {
                return check_error_code(ResponseError::OffsetOutOfRange.code(), None);
            }
        }
        self.log_epoch = Some(epoch);
        Ok(())
    }

    fn deliver_records(&self, records: FetchedRecords) {
        self.progress.buffered_byte_count.fetch_add(records.get_byte_count(), Ordering::SeqCst);
        _ = self.output.send(Item::Records(self.index, records));
    }

    /// Moves the receiver's position to `offset`, since no record need follow a reset.
    fn report_reset(&self, offset: i64) {
        let (index, epoch) = (self.index, self.log_epoch.unwrap_or(-1));
        _ = self.output.send(Item::Reset { index, offset, epoch });
    }

    fn report_error(&self, error: ClientError) {
        let partition = Some(self.partition.clone());
        _ = self.output.send(Item::Error(ConsumerError { partition, error }));
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.progress.set_initial_position(self.index, FAILED_POSITION);
    }
}
