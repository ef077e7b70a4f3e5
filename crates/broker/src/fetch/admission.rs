//! Reserves the memory of a fetch's response before its batches are read.

use std::collections::VecDeque;

use forklog_admission::{ForkWork, MIN_PROGRESS_BYTES, MemoryPermit, MemoryUse};
use forklog_cluster::{RequestError, TrafficClass};
use forklog_env::Pool;
use forklog_logs::{MAX_BATCH_BYTES, ReadPlan};
use tokio::time::Instant;

use super::pass::{Content, Pass};
use super::session::FetchSession;
use crate::client::Client;
use crate::deadlines::finish_fork_work;
use crate::transport::Output;

const MAX_PRODUCTION_RESPONSE_BYTES: usize = 16 << 20;
/// A production response takes this part of the memory that is free for such responses.
const AVAILABLE_MEMORY_DIVISOR: usize = 4;
/// Twice the clients' default limit for one partition.
const MIN_LARGE_RESPONSE_BYTES: usize = 2 << 20;
/// One encoded partition of a response, without its records.
const RESPONSE_ENTRY_BYTES: usize = 48;
/// Fewer entries fit into a socket's buffer.
const MIN_WIDE_RESPONSE_ENTRIES: usize = 4096;

/// The size limit of a response falls as slow clients hold more unsent bytes.
pub(super) fn choose_production_response_bytes(client: &Client) -> usize {
    (client.access.admission.memory.get_available_unsent_bytes() / AVAILABLE_MEMORY_DIVISOR)
        .clamp(MIN_PROGRESS_BYTES, MAX_PRODUCTION_RESPONSE_BYTES)
}

/// Reserves memory for the records of the fork class, or replaces them with a retriable error.
pub(super) async fn admit_fork_contents(
    client: &Client,
    session: &FetchSession,
    pass: &mut Pass,
    fork_deadline: Instant,
    response_permit: &mut Option<MemoryPermit>,
) {
    let is_fork_work = |slot_index: u32| {
        let topic = &session.topics[session.slots[slot_index as usize].topic_index];
        topic
            .target
            .as_ref()
            .is_ok_and(|target| client.principal.get_class(target) == TrafficClass::Fork)
    };
    let contents: Vec<_> = pass
        .contents
        .iter_mut()
        .filter(|(slot_index, content)| content.count_bytes() > 0 && is_fork_work(*slot_index))
        .map(|(_, content)| content)
        .collect();
    let byte_count = contents.iter().map(|content| content.count_bytes()).sum();
    if byte_count == 0 {
        return;
    }
    let (access, principal_key, is_shared) = (
        client.access.clone(),
        client.principal.key,
        client.get_class() == TrafficClass::Production,
    );
    let principal = client.principal.clone();
    let admission = client.access.cluster.environment.spawn_with_handle(Pool::Fork, async move {
        // Clients retry a partition only after an error that they know from Kafka's fetches.
        let within_quota = access.security.admit_replay(&principal, fork_deadline).await;
        within_quota.map_err(|error| RequestError::not_leader(error.message))?;
        if is_shared {
            // Production's records must not wait between slices, so the cost is paid in advance.
            access
                .admission
                .pacer
                .admit_work(principal_key, ForkWork::Response { byte_count })
                .await;
        }
        Ok(access.reserve_memory(&principal, MemoryUse::ForkResponse, byte_count).await)
    });
    match finish_fork_work(fork_deadline, admission).await {
        // A production consumer that stalls keeps its connection, so it must hold no fork memory.
        Ok(permit) => *response_permit = (!is_shared).then_some(permit),
        Err(error) => {
            contents.into_iter().for_each(|content| *content = Content::Failed(error.clone()))
        }
    }
}

/// Reserves memory for the first of `plans` that read segments, and leaves the others for the next
/// fetch. So responses shrink as more consumers rewind, and wait only if one partition does not fit.
pub(super) async fn admit_production_reads(
    client: &Client,
    plans: &mut VecDeque<(usize, ReadPlan)>,
    max_read_batch_bytes: Option<usize>,
) -> Option<MemoryPermit> {
    let (access, memory_use) = (&client.access, MemoryUse::LargeProductionResponse);
    let max_bytes = access.admission.memory.get_budget(memory_use).get_available_bytes()
        / AVAILABLE_MEMORY_DIVISOR;
    let max_batch_bytes = max_read_batch_bytes.unwrap_or(MAX_BATCH_BYTES as usize);
    let mut byte_count = 0;
    plans.retain(|(_, plan)| {
        let read_bytes = plan.estimate_read_bytes(max_batch_bytes);
        let is_admitted =
            read_bytes == 0 || byte_count == 0 || byte_count + read_bytes <= max_bytes;
        byte_count += if is_admitted { read_bytes } else { 0 };
        is_admitted
    });
    let is_large =
        plans.iter().map(|(_, plan)| plan.byte_count).sum::<usize>() >= MIN_LARGE_RESPONSE_BYTES;
    let memory_use = if is_large { memory_use } else { MemoryUse::ProductionResponse };
    access.reserve_memory_if_large(&client.principal, memory_use, byte_count).await
}

/// Reserves memory for the `entry_count` partitions of a production response, if they are many and
/// the response has no reservation yet.
pub(super) async fn admit_wide_response(
    client: &Client,
    entry_count: usize,
    response_permit: &mut Option<MemoryPermit>,
) {
    if entry_count >= MIN_WIDE_RESPONSE_ENTRIES
        && response_permit.is_none()
        && client.get_class() == TrafficClass::Production
    {
        let (memory_use, byte_count) =
            (MemoryUse::LargeProductionResponse, entry_count * RESPONSE_ENTRY_BYTES);
        let reservation = client.access.reserve_memory(&client.principal, memory_use, byte_count);
        *response_permit = Some(Box::pin(reservation).await);
    }
}

/// Whether `pass` has nothing to send because its reads were delayed. It then frees what the
/// fetch has reserved for them.
pub(super) fn release_if_delayed(output: &mut Output, pass: &Pass) -> bool {
    let has_news = |(_, content): &(u32, Content)| {
        content.count_bytes() > 0 || matches!(content, Content::Failed(_))
    };
    let is_delayed = pass.has_delayed_read && !pass.contents.iter().any(has_news);
    if is_delayed {
        (output.permit, output.replay_turn) = (None, None);
    }
    is_delayed
}
