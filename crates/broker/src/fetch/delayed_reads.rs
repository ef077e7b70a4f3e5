//! A read that waits for the object store leaves its fetch, which then answers with the other
//! partitions and frees its memory. The read goes on into the block cache, and a later pass repeats it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::LogId;
use forklog_env::Environment;
use forklog_kafka::records::StoredBatch;
use futures::future::RemoteHandle;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::pass::{Pass, count_bytes};
use super::session::FetchSession;

/// A fetch with nothing else to send waits until a delayed read is this old, whatever its own
/// `max_wait_ms` is. A client's other partitions can be waiting for its next fetch.
const MIN_DELAYED_READ_WAIT: Duration = Duration::from_secs(2);

pub(super) type ReadTask = (TrafficClass, RemoteHandle<Result<Vec<StoredBatch>>>);

struct DelayedRead {
    log_id: LogId,
    fetch_offset: i64,
    start_time: Instant,
    /// The bytes of the batches that it has read.
    outcome: Arc<OnceLock<Result<usize>>>,
    /// Dropping it cancels the read.
    _task: Option<RemoteHandle<()>>,
}

#[derive(Default)]
pub(super) struct DelayedReads {
    by_slot: BTreeMap<u32, DelayedRead>,
    completion: Arc<Notify>,
}

impl DelayedReads {
    pub(super) fn has_pending_count(&self, min_count: usize) -> bool {
        let pending = self.by_slot.values().filter(|read| read.outcome.get().is_none());
        pending.take(min_count).count() == min_count
    }
}

impl FetchSession {
    fn find_delayed_read(&self, slot_index: u32) -> Option<&DelayedRead> {
        let (read, slot) =
            (self.delayed_reads.by_slot.get(&slot_index)?, &self.slots[slot_index as usize]);
        let log_id = slot.source.as_ref()?.1.log_id;
        (read.log_id == log_id && read.fetch_offset == slot.fetch_offset).then_some(read)
    }

    pub(super) fn is_slot_delayed(&self, slot_index: u32) -> bool {
        self.find_delayed_read(slot_index).is_some_and(|read| read.outcome.get().is_none())
    }

    pub(super) fn has_only_delayed_slots(&self) -> bool {
        !self.dirty_slots.is_empty()
            && self.dirty_slots.iter().all(|&slot_index| self.is_slot_delayed(slot_index))
    }

    /// After a delayed read, the slot asks for no more than that has cached.
    pub(super) fn get_max_read_bytes(&self, slot_index: u32) -> usize {
        let max_bytes = self.slots[slot_index as usize].max_bytes;
        match self.find_delayed_read(slot_index).and_then(|read| read.outcome.get()) {
            Some(&Ok(byte_count)) => max_bytes.min(byte_count),
            _ => max_bytes,
        }
    }

    /// Forgets the slot's delayed read, and returns its outcome if it was for the current position.
    pub(super) fn take_delayed_outcome(&mut self, slot_index: u32) -> Option<Result<usize>> {
        let outcome =
            self.find_delayed_read(slot_index).and_then(|read| read.outcome.get()).cloned();
        self.delayed_reads.by_slot.remove(&slot_index);
        outcome
    }

    /// Unless `is_cancellable`, the read outlives the connection, so that a client that reconnects
    /// finds its blocks.
    pub(super) fn delay_read(
        &mut self,
        environment: &Environment,
        slot_index: u32,
        (class, read): ReadTask,
        is_cancellable: bool,
    ) {
        let Self { slots, delayed_reads, .. } = self;
        let (slot, outcome) = (&slots[slot_index as usize], Arc::new(OnceLock::new()));
        let (shared_outcome, completion) = (outcome.clone(), delayed_reads.completion.clone());
        let finish_read = async move {
            let _ = shared_outcome.set(read.await.map(|batches| count_bytes(&batches)));
            completion.notify_one();
        };
        let mut task = Some(environment.spawn_with_handle(class.get_worker_pool(), finish_read));
        task.take_if(|_| !is_cancellable).into_iter().for_each(RemoteHandle::forget);
        let read = DelayedRead {
            log_id: slot.source.as_ref().expect("the slot was read").1.log_id,
            fetch_offset: slot.fetch_offset,
            start_time: Instant::now(),
            outcome,
            _task: task,
        };
        delayed_reads.by_slot.insert(slot_index, read);
    }

    /// Waits until a delayed read ends or another slot changes. At the deadline the delayed slots
    /// get a retriable error, since a client can take an empty response for the end of the log.
    pub(super) async fn wait_for_delayed_reads(
        &mut self,
        environment: &Environment,
        deadline: Instant,
        pass: &mut Pass,
    ) {
        let reads = self.dirty_slots.iter().filter_map(|&index| self.find_delayed_read(index));
        let deadline =
            reads.map(|read| read.start_time + MIN_DELAYED_READ_WAIT).fold(deadline, Instant::max);
        let completion = self.delayed_reads.completion.clone();
        let change = tokio::select! {
            biased;
            () = completion.notified() => return,
            change = self.wait_for_change(deadline) => change,
        };
        if let Some(change) = change {
            return self.accept_change(change);
        }
        for slot_index in std::mem::take(&mut self.dirty_slots) {
            pass.add_failure(slot_index, create_delay_error());
        }
        self.check_leases(environment);
    }
}

fn create_delay_error() -> RequestError {
    RequestError::not_leader("the object store has not answered yet; retry")
}
