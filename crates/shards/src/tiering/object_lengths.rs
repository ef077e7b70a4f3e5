//! Looks for objects in the store, on this node and on others. One node's answer can be wrong, or come
//! from the directory below a lost mount.

use forklog_cluster::protocol::ReadObjectLengths;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{Chunk, ObjectId};
use forklog_core::{NodeId, ShardId};
use forklog_objects::get_extent;
use forklog_storage::SegmentError;
use futures::{StreamExt, TryStreamExt, stream};

use super::state::Tiering;

pub(super) const CONCURRENT_CHECKS: usize = 16;
const MAX_ASKED_PEERS: usize = 4;

/// Whether the object of `chunk`, if it has `object_length`, holds the whole chunk.
pub(super) fn is_chunk_stored(chunk: &Chunk, object_length: u64) -> bool {
    get_extent(chunk).is_some_and(|(_, range)| range.end <= object_length)
}

impl Tiering {
    /// A missing object has the length 0.
    pub async fn read_object_lengths(
        &self,
        shard_id: ShardId,
        object_ids: Vec<ObjectId>,
    ) -> Result<Vec<u64>> {
        self.check_ownership()?;
        let reads = stream::iter(object_ids)
            .map(|object_id| self.objects.client.read_length(shard_id, object_id));
        Ok(reads.buffered(CONCURRENT_CHECKS).try_collect().await.map_err(SegmentError::Io)?)
    }

    /// The shard's replicas come first.
    pub(super) fn list_asked_peers(&self, shard_id: ShardId) -> Vec<NodeId> {
        let (map, mut peers) = (self.cluster.map.load_full(), self.objects.ownership.list_peers());
        peers.sort_by_key(|peer| !map.topology.get_replicas(shard_id).contains(peer));
        peers.truncate(MAX_ASKED_PEERS);
        peers
    }

    /// Returns the first answer of another node that `is_expected`.
    pub(super) async fn read_peer_lengths(
        &self,
        shard_id: ShardId,
        object_ids: &[ObjectId],
        is_expected: impl Fn(&[u64]) -> bool,
    ) -> Result<Vec<u64>> {
        for peer in self.list_asked_peers(shard_id) {
            let request = ReadObjectLengths { shard_id, object_ids: object_ids.to_vec() };
            if let Ok(lengths) = self.cluster.call(peer, TrafficClass::Production, request).await
                && lengths.len() == object_ids.len()
                && is_expected(&lengths)
            {
                return Ok(lengths);
            }
        }
        Err(RequestError::timed_out("no other storage node finds the same objects in the store"))
    }

    /// Fails unless another node finds objects with the same lengths, or none can be asked for that.
    pub(super) async fn confirm_lengths(
        &self,
        shard_id: ShardId,
        objects: impl IntoIterator<Item = (ObjectId, u64)>,
    ) -> Result<()> {
        let is_standalone = self.cluster.map.load().topology.iter_members().count() == 1;
        if is_standalone {
            return Ok(());
        }
        let (object_ids, expected): (Vec<_>, Vec<_>) = objects.into_iter().unzip();
        self.read_peer_lengths(shard_id, &object_ids, |lengths| lengths == expected).await.map(drop)
    }
}
