//! Serves a topic's partitions from a follower (KIP-392). Each request first has the follower catch up
//! with the leader, so its answers are as fresh as the leader's.

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_core::ShardId;
use forklog_logs::Target;
use futures::future::join_all;

use super::session::FetchSession;
use crate::client::Client;

/// Returns the shards of `slot_indexes` for which the client means to read a follower. It does if it
/// is in this node's rack, or has the current leader's epoch. Any other client has old metadata.
fn list_followed_shards(
    client: &Client,
    session: &FetchSession,
    slot_indexes: impl Iterator<Item = u32>,
) -> BTreeSet<ShardId> {
    let routes = client.create_routes();
    let find_shard = |slot_index: u32| {
        let slot = &session.slots[slot_index as usize];
        let (shard_id, _) = *slot.source.as_ref().filter(|_| slot.is_member)?;
        let Ok(target @ Target::Topic(_)) = &session.topics[slot.topic_index].target else {
            return None;
        };
        let get_epoch = || target.get_leader_epoch(routes.get_leader_version(shard_id));
        let is_followed = !client.access.reader.serves_shard(shard_id)
            && (session.redirects.is_in_own_rack(client) || slot.leader_epoch >= get_epoch());
        is_followed.then_some(shard_id)
    };
    // The refusal of a slow node sends the client back to the leader.
    let is_enabled = session.redirects.is_enabled()
        && !routes.map.slow_nodes.contains_key(&client.access.cluster.config.node_id);
    slot_indexes.filter(|_| is_enabled).filter_map(find_shard).collect()
}

async fn confirm_shards(client: &Client, session: &mut FetchSession, shard_ids: BTreeSet<ShardId>) {
    let tokens = join_all(shard_ids.iter().map(|&id| client.access.reader.confirm_follower(id)));
    for (token, shard_id) in tokens.await.into_iter().zip(shard_ids) {
        let address = token.as_ref().map(Arc::as_ptr);
        let previous = session.follower_tokens.insert(shard_id, token).flatten();
        if previous.as_ref().map(Arc::as_ptr) != address {
            session.cancel_shard_watches(shard_id);
        }
    }
}

/// Call it at the start of each request. Afterwards, every append to a followed shard that was
/// acknowledged before the call shows in a dirty slot.
pub(super) async fn renew_follower_tokens(client: &Client, session: &mut FetchSession) {
    let shard_ids = list_followed_shards(client, session, 0..session.slots.len() as u32);
    let ended = session.follower_tokens.extract_if(.., |id, _| !shard_ids.contains(id));
    for (shard_id, _) in Vec::from_iter(ended) {
        session.cancel_shard_watches(shard_id);
    }
    confirm_shards(client, session, shard_ids).await;
}

/// Confirms the followed shards of `slot_indexes` that this request has not tried yet.
pub(super) async fn add_follower_tokens(
    client: &Client,
    session: &mut FetchSession,
    slot_indexes: &[u32],
) {
    let mut shard_ids = list_followed_shards(client, session, slot_indexes.iter().copied());
    shard_ids.retain(|shard_id| !session.follower_tokens.contains_key(shard_id));
    confirm_shards(client, session, shard_ids).await;
}
