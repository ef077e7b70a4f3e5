//! The parts of a fetch that may read the disk or re-encode a batch, and so run on worker threads.

use std::collections::VecDeque;
use std::sync::Arc;

use forklog_admission::MemoryPermit;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::LogSource;
use forklog_kafka::records::StoredBatch;
use forklog_logs::{PartitionReader, ReadPlan};
use forklog_storage::DELAYED_READ_THRESHOLD;
use futures::future::RemoteHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::admission::{admit_fork_contents, admit_production_reads};
use super::delayed_reads::ReadTask;
use super::pass::{Content, Pass, count_bytes};
use super::session::FetchSession;
use crate::client::Client;
use crate::deadlines::{FORK_ADMISSION_TIMEOUT, create_delay_error, finish_fork_work};

pub(super) const MAX_CONCURRENT_READS: usize = 16;

/// Work that misses its deadline goes on, so that the retry finds its blocks in the cache.
pub(super) async fn join_reader<T: 'static>(
    client: &Client,
    (class, mut task): (TrafficClass, RemoteHandle<Result<T>>),
    fork_deadline: Instant,
) -> Result<T> {
    if class == TrafficClass::Production {
        return task.await;
    }
    let result = finish_fork_work(fork_deadline, &mut task).await;
    if client.has_production_traffic {
        task.forget();
    }
    result
}

/// Runs `work` with a reader of the slot, on the worker pool of the slot's class.
pub(super) fn spawn_reader<T: Send + 'static>(
    client: &Client,
    session: &FetchSession,
    slot_index: u32,
    source: Arc<LogSource>,
    work: impl for<'a> FnOnce(PartitionReader<'a>) -> futures::future::BoxFuture<'a, T> + Send + 'static,
) -> (TrafficClass, RemoteHandle<T>) {
    let target = session.topics[session.slots[slot_index as usize].topic_index]
        .target
        .as_ref()
        .expect("a slot with a source has a target");
    let shard_id = target.get_shard_id(&client.access.cluster, source.log_id.partition);
    let (access, address) =
        (client.access.clone(), client.principal.create_address(target, shard_id, source));
    let class = address.class;
    let task = async move { work(access.open_partition(address)).await };
    (class, client.access.cluster.environment.spawn_with_handle(class.get_worker_pool(), task))
}

/// What a fetch does about a read that takes longer than [`DELAYED_READ_THRESHOLD`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum SlowReadPolicy {
    Wait,
    Delay,
    /// For local copies of uploaded chunks.
    DelayIfStoreIsSlow,
    /// For the repetition of a delayed read, which must make progress if its blocks are no longer cached.
    ReleaseMemoryIfStoreIsSlow,
}

/// Returns `None` once the read counts as waiting for the store, which is not before `delay_time`.
async fn join_unless_delayed(
    client: &Client,
    (class, task): &mut ReadTask,
    policy: SlowReadPolicy,
    delay_time: Instant,
    fork_deadline: Instant,
) -> Option<Result<Vec<StoredBatch>>> {
    if let Ok(result) = timeout_at(delay_time, &mut *task).await {
        return Some(result);
    }
    while policy != SlowReadPolicy::Delay && client.access.cluster.slow_store_reads.is_empty() {
        if *class == TrafficClass::Fork && Instant::now() >= fork_deadline {
            return Some(Err(create_delay_error()));
        }
        if let Ok(result) = timeout(DELAYED_READ_THRESHOLD, &mut *task).await {
            return Some(result);
        }
    }
    None
}

/// Returns `None` if the slot needs no read in
/// this pass: its delayed read has failed, or it is delayed at once.
fn start_planned_read(
    client: &Client,
    session: &mut FetchSession,
    (slot_index, content): &mut (u32, Content),
    mut plan: ReadPlan,
) -> Option<(ReadTask, SlowReadPolicy)> {
    let policy = match session.take_delayed_outcome(*slot_index) {
        Some(Err(error)) => {
            *content = Content::Failed(error);
            return None;
        }
        Some(Ok(_)) => SlowReadPolicy::ReleaseMemoryIfStoreIsSlow,
        None if plan.may_need_store(&client.access.cluster) => SlowReadPolicy::Delay,
        None if plan.has_uploaded_chunk() => SlowReadPolicy::DelayIfStoreIsSlow,
        None => SlowReadPolicy::Wait,
    };
    // Further reads would each hold the fetch up, and together overflow the block cache.
    let is_delayed = policy == SlowReadPolicy::Delay
        && session.delayed_reads.has_pending_count(MAX_CONCURRENT_READS);
    if is_delayed {
        plan.limit_to_first_batch();
    }
    let (_, source) =
        session.slots[*slot_index as usize].source.clone().expect("the slot was read");
    let task = spawn_reader(client, session, *slot_index, source, |reader| {
        Box::pin(async move { reader.read_batches(plan).await })
    });
    // Fork work beside production has a shorter deadline.
    let is_shared = task.0 == TrafficClass::Fork && client.has_production_traffic;
    if is_delayed && !is_shared {
        session.delay_read(&client.access.cluster.environment, *slot_index, task, true);
        return None;
    }
    Some((task, if is_shared { SlowReadPolicy::Wait } else { policy }))
}

/// A plan only estimates sealed bytes, and a batch is never split. So reads run in windows, and
/// those that would pass `max_bytes` are left for the next fetch.
pub(super) async fn read_planned_batches(
    client: &Client,
    session: &mut FetchSession,
    pass: &mut Pass,
    max_bytes: usize,
    max_read_batch_bytes: &mut Option<usize>,
    response_permit: &mut Option<MemoryPermit>,
) {
    let mut fork_deadline = client.get_fork_deadline();
    if pass.byte_count > 0 && (client.has_fork_traffic || client.principal.is_agent()) {
        let admission_deadline = fork_deadline.min(Instant::now() + FORK_ADMISSION_TIMEOUT);
        Box::pin(admit_fork_contents(client, session, pass, admission_deadline, response_permit))
            .await;
    }
    // Cached batches do not count here, or they could starve a large sealed one.
    let (mut plans, mut byte_count) = (VecDeque::new(), 0);
    for (position, (_, content)) in pass.contents.iter_mut().enumerate() {
        *content = match std::mem::replace(content, Content::Empty) {
            Content::Planned(plan) => {
                plans.push_back((position, plan));
                Content::Batches(Vec::new())
            }

            other => other,
        };
    }
    if plans.is_empty() {
        return;
    }
    if client.get_class() == TrafficClass::Production {
        *response_permit =
            Box::pin(admit_production_reads(client, &mut plans, *max_read_batch_bytes)).await;
        fork_deadline = client.get_fork_deadline();
    }
    *max_read_batch_bytes = None;
    let mut released_memory_use = None;
    while !plans.is_empty() && (byte_count == 0 || byte_count < max_bytes) {
        let (mut reads, delay_time) = (Vec::new(), Instant::now() + DELAYED_READ_THRESHOLD);
        for (position, plan) in plans.drain(..plans.len().min(MAX_CONCURRENT_READS)) {
            match start_planned_read(client, session, &mut pass.contents[position], plan) {
                Some(read) => reads.push((position, read)),
                None => pass.has_delayed_read = true,
            }
        }
        for (position, (mut task, policy)) in reads {
            let result = if policy == SlowReadPolicy::Wait {
                join_reader(client, task, fork_deadline).await
            } else if let Some(result) =
                join_unless_delayed(client, &mut task, policy, delay_time, fork_deadline).await
            {
                result
            } else if policy == SlowReadPolicy::ReleaseMemoryIfStoreIsSlow {
                if let Some(permit) = response_permit.take() {
                    released_memory_use = Some(permit.memory_use);
                }
                join_reader(client, task, fork_deadline).await
            } else {
                session.delay_read(
                    &client.access.cluster.environment,
                    pass.contents[position].0,
                    task,
                    false,
                );
                pass.has_delayed_read = true;
                continue;
            };
            let batch_sizes = result.iter().flatten().map(|batch| batch.bytes.len());
            *max_read_batch_bytes = (*max_read_batch_bytes).max(batch_sizes.max());
            match result {
                Ok(batches) if byte_count > 0 && byte_count + count_bytes(&batches) > max_bytes => {
                    byte_count = max_bytes.max(byte_count)
                }
                Ok(batches) => {
                    byte_count += count_bytes(&batches);
                    pass.contents[position].1 = Content::Batches(batches);
                }
                Err(error) => pass.contents[position].1 = Content::Failed(error),
            }
        }
    }
    if let Some(memory_use) = released_memory_use {
        let (access, principal) = (&client.access, &client.principal);
        *response_permit =
            Box::pin(access.reserve_memory_if_large(principal, memory_use, byte_count)).await;
    }
}
