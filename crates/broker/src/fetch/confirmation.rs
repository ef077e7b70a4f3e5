//! On a replay node, confirms each end of a log that a response shows, after the fetch has waited
//! and read. A storage node's answers are confirmed when they are made.

use forklog_cluster::RequestError;
use forklog_logs::ReadTicket;
use futures::future::join_all;

use super::pass::{Content, Pass};
use super::session::FetchSession;
use crate::client::Client;

/// Afterwards, every append that was acknowledged before `ticket` shows in a dirty slot. Returns
/// whether a slot has become dirty.
pub(super) async fn confirm_watched_slots(
    client: &Client,
    session: &mut FetchSession,
    ticket: ReadTicket,
) -> bool {
    let (shard_ids, dirty_count) = (session.list_watched_shards(), session.dirty_slots.len());
    session.unwatch_shards(&client.access.reader.confirm_watchers(ticket, shard_ids).await);
    session.check_change_flags();
    session.accept_changes();
    session.dirty_slots.len() > dirty_count
}

/// Confirms the offsets of each slot whose batches have reached an unconfirmed end, although its
/// plan was expected to stay below it.
pub(super) async fn confirm_reached_ends(
    client: &Client,
    session: &mut FetchSession,
    pass: &mut Pass,
) {
    let mut confirmations = Vec::new();
    for (slot_index, content) in &mut pass.contents {
        let slot = &session.slots[*slot_index as usize];
        if let Content::Batches(batches) = content
            && slot.is_end_unconfirmed
            && batches.last().is_some_and(|last| last.get_end_offset() >= slot.offsets.end)
            && let (Ok(target), Some((shard_id, source))) =
                (&session.topics[slot.topic_index].target, &slot.source)
        {
            let address = client.principal.create_address(target, *shard_id, source.clone());
            let reader = &client.access.reader;
            confirmations.push(async move {
                (*slot_index, content, reader.confirm_offsets(&address).await)
            });
        }
    }
    for (slot_index, content, result) in join_all(confirmations).await {
        match result {
            Ok(offsets) => {
                let slot = &mut session.slots[slot_index as usize];
                (slot.offsets, slot.unstable_offset) = (offsets.range, offsets.unstable_offset);
                slot.tail.take_if(|_| offsets.unstable_offset.is_some());
            }
            Err(error) => *content = Content::Failed(RequestError::not_leader(error.message)),
        }
    }
}
