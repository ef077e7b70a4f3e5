//! Asks the nodes that serve readers for the exact positions behind their copies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{
    GetReaderStates, OpenPosition, PositionCopy, PositionKey, ReaderState,
};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass};
use forklog_core::TopicId;
use futures::future::join_all;
use tokio::time::timeout;

use super::{LostPositions, PEER_TIMEOUT, select_keys};

/// Above the time in which a failed node leaves the view.
const DISCONNECTION_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) type ReaderStates = BTreeMap<PositionKey, ReaderState>;

/// A copy stays as it is if its node does not answer within `call_timeout`. Its connection then counts
/// as open while that node is live.
async fn fetch_states(
    cluster: &Cluster,
    copies: BTreeMap<PositionKey, PositionCopy>,
    call_timeout: Duration,
) -> ReaderStates {
    let mut keys_by_node = BTreeMap::<_, Vec<_>>::new();
    copies.iter().for_each(|(key, copy)| keys_by_node.entry(copy.node_id).or_default().push(*key));
    let calls = keys_by_node.into_iter().map(|(node_id, keys)| async move {
        let call =
            cluster.call(node_id, TrafficClass::Production, GetReaderStates { keys: keys.clone() });
        let states = timeout(call_timeout, call).await.ok().and_then(Result::ok);
        Vec::from_iter(keys.into_iter().zip(states.unwrap_or_default()))
    });
    let answers = BTreeMap::from_iter(join_all(calls).await.into_iter().flatten());
    let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
    let get_state = |(key, copy): (_, PositionCopy)| {
        let is_connected = view.live_nodes.contains_key(&copy.node_id)
            || map.replay.iter_available_ids().any(|node_id| node_id == copy.node_id);
        let fallback = Some(ReaderState { copy, is_connected });
        Some((key, answers.get(&key).copied().unwrap_or(fallback)?))
    };
    copies.into_iter().filter_map(get_state).collect()
}

impl LostPositions {
    /// `readers` has pairs of a reader digest and a log ID. Returns all positions of each reader that
    /// has one in a log before that ID.
    pub(crate) async fn fetch_reader_states(
        &self,
        cluster: &Cluster,
        readers: &[(u64, TopicId)],
    ) -> Result<ReaderStates> {
        let copies = timeout(PEER_TIMEOUT, self.copies.lock()).await;
        let copies = copies
            .map_err(|_| RequestError::not_leader("the readers' positions are locked; retry"))?;
        let mut selected = BTreeMap::new();
        for &(digest, log_id) in readers {
            let entries = copies.range(select_keys(digest));
            if entries.clone().any(|(_, copy)| copy.position.log_id < log_id) {
                selected.extend(entries);
            }
        }
        drop(copies);
        Ok(fetch_states(cluster, selected, PEER_TIMEOUT).await)
    }
}

/// Each of `first_positions` replaces one copy from an ended connection that it continues in the same log.
pub(super) async fn withdraw_resumed_copies(
    cluster: Arc<Cluster>,
    positions: Arc<LostPositions>,
    first_positions: Vec<(PositionKey, OpenPosition)>,
) {
    let is_resumed = |old: &OpenPosition, new: &OpenPosition| {
        new.min_offset > 0 && old.log_id == new.log_id && old.contains_offset(new.min_offset)
    };
    let (copies, mut selected) = (positions.copies.lock().await, BTreeMap::new());
    for (new_key, new) in &first_positions {
        let entries = copies.range(select_keys(new_key.digest));
        selected.extend(
            entries.filter(|(key, copy)| *key != new_key && is_resumed(&copy.position, new)),
        );
    }
    drop(copies);
    let states = fetch_states(&cluster, selected, DISCONNECTION_TIMEOUT).await;
    for (new_key, new) in &first_positions {
        let mut entries = states.range(select_keys(new_key.digest));
        if let Some((key, _)) =
            entries.find(|(_, state)| !state.is_connected && is_resumed(&state.copy.position, new))
        {
            positions.change_copy(*key, None);
        }
    }
}
