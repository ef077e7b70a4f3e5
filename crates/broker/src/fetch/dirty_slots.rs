//! Reads a session's dirty slots, from the batches that their shards have sent or from the shards.

use forklog_logs::{FetchContext, ReadableOffsets, SlotResult, SlotState};

use super::pass::{Content, Pass, count_bytes};
use super::session::FetchSession;
use super::sources::prepare_reads;
use crate::client::Client;

/// Bounds the time that one read of slots takes on the replication thread.
const MAX_SLOTS_PER_READ: usize = 256;

/// Failed slots keep their errors.
pub(super) async fn repeat_pass(
    client: &Client,
    session: &mut FetchSession,
    mut pass: Pass,
    context: FetchContext,
) -> Pass {
    let mut unchanged = std::mem::take(&mut pass.contents);
    let failed = Vec::from_iter(
        unchanged.extract_if(.., |(_, content)| matches!(content, Content::Failed(_))),
    );
    // Their records were not sent, so they stay ahead of the deferred slots.
    for (slot_index, content) in unchanged.iter().rev() {
        if !matches!(content, Content::Empty) {
            session.dirty_slots.push_front(*slot_index);
        }
    }
    pass = read_dirty_slots(client, session, context).await;
    // Offsets that an earlier pass learned are still news to the client.
    unchanged.retain(|(_, content)| matches!(content, Content::Empty));
    if !unchanged.is_empty() {
        let read_again: forklog_env::HashSet<_> =
            pass.contents.iter().map(|(index, _)| *index).collect();
        unchanged.retain(|(index, _)| !read_again.contains(index));
    }
    pass.has_failure_or_surplus |= !failed.is_empty();
    pass.contents.extend(unchanged.into_iter().chain(failed));
    pass
}

/// Slots that are still dirty go behind those that were not served, which is fair to all.
pub(super) fn requeue_slots(session: &mut FetchSession, contents: &[(u32, Content)]) {
    session.response_count += 1;
    for (slot_index, content) in contents {
        match content {
            Content::Empty => {}
            Content::Batches(batches) if batches.is_empty() => {
                session.dirty_slots.push_front(*slot_index)
            }
            _ => {
                session.slots[*slot_index as usize].last_response_number = session.response_count;
                session.dirty_slots.push_back(*slot_index)
            }
        }
    }
}

/// Serves each dirty slot from the batches that its shard has sent, or else asks the shard. The
/// first slot of the queue that has records gets a batch, and deferred slots keep their order.
pub(super) async fn read_dirty_slots(
    client: &Client,
    session: &mut FetchSession,
    mut context: FetchContext,
) -> Pass {
    session.accept_changes();
    let (mut pass, mut deferred, mut unknown) = (Pass::default(), Vec::new(), Vec::new());
    let (mut postponed, mut delayed) = (Vec::new(), Vec::new());
    while let Some(slot_index) = session.dirty_slots.pop_front() {
        if session.is_slot_delayed(slot_index) {
            delayed.push(slot_index);
            continue;
        }
        if context.is_response_empty && session.slots[slot_index as usize].has_pushed_batches() {
            read_from_shards(client, session, &unknown, &mut context, &mut pass, &mut deferred)
                .await;
            unknown.clear();
        }
        let slot = &mut session.slots[slot_index as usize];
        match slot.read_tail(slot.max_bytes.min(context.remaining_bytes)) {
            None => {
                unknown.push(slot_index);
                postponed.push(slot_index);
            }
            Some(batches) if batches.is_empty() => pass.add_clean_slot(slot_index, slot),
            Some(batches) if context.reserve_bytes(count_bytes(&batches)) => {
                pass.byte_count += count_bytes(&batches);
                // A tail that does not fit is dropped.
                pass.has_failure_or_surplus |= slot.tail.is_none();
                pass.contents.push((slot_index, Content::Batches(batches)));
            }
            Some(_) => {
                deferred.push(slot_index);
                postponed.push(slot_index);
            }
        }
    }
    read_from_shards(client, session, &unknown, &mut context, &mut pass, &mut deferred).await;
    pass.has_failure_or_surplus |= !deferred.is_empty();
    deferred.sort_unstable();
    postponed.retain(|slot_index| deferred.binary_search(slot_index).is_ok());
    session.dirty_slots.extend(postponed.into_iter().chain(delayed));
    pass
}

async fn read_from_shards(
    client: &Client,
    session: &mut FetchSession,
    slot_indexes: &[u32],
    context: &mut FetchContext,
    pass: &mut Pass,
    deferred: &mut Vec<u32>,
) {
    for slot_indexes in slot_indexes.chunks(MAX_SLOTS_PER_READ) {
        // Boxed, so that the common path has a small future.
        let reads = Box::pin(prepare_reads(client, session, slot_indexes, pass)).await;
        let (reader, class) = (&client.access.reader, client.get_class());
        let results = reader.read_slots(class, context, reads).await;
        for result in results {
            if let (read, Err(error)) = &result {
                Box::pin(client.access.cluster.delay_refusal(
                    read.address.class,
                    read.address.shard_id,
                    error,
                ))
                .await;
            }
            accept_result(session, result, pass, deferred);
        }
    }
}

fn accept_result(
    session: &mut FetchSession,
    (read, result): SlotResult,
    pass: &mut Pass,
    deferred: &mut Vec<u32>,
) {
    let (ReadableOffsets { range: offsets, unstable_offset, .. }, state) = match result {
        Ok(outcome) => outcome,
        Err(error) => return pass.add_failure(read.slot_index, error),
    };
    let slot = &mut session.slots[read.slot_index as usize];
    let read_offset = read.address.source.find_read_offset(read.fetch_offset, offsets.start);
    // Without a record to read, each fetch below the first offset gets a gap batch.
    let has_records = read_offset < unstable_offset.unwrap_or(offsets.end);
    slot.fetch_offset = if has_records { read_offset } else { read.fetch_offset };
    (slot.offsets, slot.continuation_offset) = (offsets, Some(slot.fetch_offset));
    slot.unstable_offset = unstable_offset;
    let was_end_reported = session.stopped_slots.remove(&read.slot_index) == Some(true);
    if let SlotState::AtEnd { lease, .. } | SlotState::ReadableToEnd(_, lease) = &state {
        (slot.is_watched, slot.tail) = (true, Some(Default::default()));
        // An earlier term's lease stays listed until its slots are read again.
        session.leases.entry(read.address.shard_id).or_insert_with(|| lease.clone());
    }
    if unstable_offset.is_some() {
        slot.tail = None;
    }
    match state {
        SlotState::AtEnd { flags, is_stopped, .. } => {
            if is_stopped {
                session.stopped_slots.insert(read.slot_index, was_end_reported);
            }
            session.change_flags.extend(flags.map(|flags| (read.slot_index, flags)));
            pass.add_clean_slot(read.slot_index, slot);
        }
        SlotState::Readable(mut plan) | SlotState::ReadableToEnd(mut plan, _) => {
            slot.is_end_unconfirmed = plan.is_end_unconfirmed;
            pass.byte_count += plan.byte_count;
            pass.has_failure_or_surplus |= plan.is_full;
            pass.contents.push((
                read.slot_index,
                plan.take_cached().map_or_else(|| Content::Planned(plan), Content::Batches),
            ));
        }
        SlotState::Deferred => deferred.push(read.slot_index),
    }
}
