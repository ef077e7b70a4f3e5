//! Sizes the responses of fork work, and loads the blocks of the next one while the client receives
//! this one. Both make one reader faster, and both stop when many readers keep the node busy anyway.
//! See `journal/decisions/replay-reads.md`.

use std::time::Duration;

use forklog_admission::MemoryUse;
use forklog_cluster::protocol::PartitionAddress;
use forklog_env::Pool;
use futures::StreamExt;
use futures::future::RemoteHandle;
use futures::stream::FuturesUnordered;
use tokio::time::sleep;

use super::session::FetchSession;
use super::workers::MAX_CONCURRENT_READS;
use crate::client::Client;

/// A connection's first response is about one block, so that its first record comes quickly. The limit
/// then grows with the bytes that the connection has fetched.
const FIRST_RESPONSE_BYTES: usize = 128 << 10;
/// Between these two, the limit is a fraction of the memory that is free for responses.
const BUSY_RESPONSE_BYTES: usize = 1 << 20;
const IDLE_RESPONSE_BYTES: usize = 16 << 20;
const AVAILABLE_MEMORY_DIVISOR: usize = 4;
const MAX_READ_AHEAD_SLOT_COUNT: usize = 128;
/// A connection that does not fetch again gives up its share of the cache after this long.
const READ_AHEAD_LIFETIME: Duration = Duration::from_millis(500);

fn has_backlog(client: &Client) -> bool {
    client.access.admission.backlogs.get_local_count() > 0
}

pub(super) fn choose_fork_response_bytes(client: &Client, session: &FetchSession) -> usize {
    let budget = client.access.admission.memory.get_budget(MemoryUse::ForkResponse);
    let available_bytes = if has_backlog(client) { 0 } else { budget.get_available_bytes() };
    let max_bytes = (available_bytes / AVAILABLE_MEMORY_DIVISOR)
        .clamp(BUSY_RESPONSE_BYTES, IDLE_RESPONSE_BYTES);
    (session.sent_bytes * 4).clamp(FIRST_RESPONSE_BYTES, max_bytes)
}

/// Returns the unread offsets and the byte limit of the slots that the next fetch will read first.
fn predict_reads(
    client: &Client,
    session: &FetchSession,
) -> Vec<(PartitionAddress, std::ops::Range<i64>, usize)> {
    // A client without a session lists its partitions in about the same order again.
    let (first, second) = match session.follows_request_order && session.id == 0 {
        true => (&session.full_request[..], &[][..]),
        false => session.dirty_slots.as_slices(),
    };
    let predict_read = |&slot_index: &u32| {
        let slot = &session.slots[slot_index as usize];
        let offset = slot.continuation_offset.filter(|offset| slot.offsets.contains(offset))?;
        let target = session.topics[slot.topic_index].target.as_ref().ok()?;
        let (shard_id, source) = slot.source.clone()?;
        let address = client.principal.create_address(target, shard_id, source);
        Some((address, offset..slot.offsets.end, slot.max_bytes))
    };
    first.iter().chain(second).filter_map(predict_read).take(MAX_READ_AHEAD_SLOT_COUNT).collect()
}

/// Call it on the fork pool, after a response of `max_bytes` that has left records unread.
pub(super) fn start_read_ahead(
    client: &Client,
    session: &FetchSession,
    max_bytes: usize,
) -> Option<RemoteHandle<()>> {
    let access = client.access.clone();
    let is_useful = session.sent_bytes > FIRST_RESPONSE_BYTES && !has_backlog(client);
    let permit = is_useful.then(|| access.admission.admit_read_ahead(max_bytes)).flatten()?;
    let (reads, mut remaining_bytes) = (predict_reads(client, session), permit.num_permits());
    let read_ahead = async move {
        let mut loads = FuturesUnordered::new();
        for (address, offsets, max_bytes) in reads {
            let reader = access.open_partition(address.clone());
            let Ok(plan) = reader.plan_read(offsets, max_bytes.min(remaining_bytes)).await else {
                break;
            };
            remaining_bytes = remaining_bytes.saturating_sub(plan.byte_count);
            if loads.len() == MAX_CONCURRENT_READS {
                loads.next().await;
            }
            let task_access = access.clone();
            let load = async move { task_access.open_partition(address).load_blocks(plan).await };
            loads.push(access.cluster.environment.spawn_with_handle(Pool::Fork, load));
            if remaining_bytes == 0 {
                break;
            }
        }
        loads.count().await;
        sleep(READ_AHEAD_LIFETIME).await;
        drop(permit);
    };
    Some(client.access.cluster.environment.spawn_with_handle(Pool::Fork, read_ahead))
}
