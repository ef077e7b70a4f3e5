//! Only a leader plans uploads, sweeps and deletes. So a node that cannot use the store hands its
//! leaderships over, if another node can.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_cluster::protocol::ProbeStore;
use forklog_cluster::{Result, TrafficClass};
use forklog_core::ShardId;
use forklog_core::shard::ObjectId;
use forklog_replication::Impairment;
use forklog_storage::SegmentError;
use tokio::time::{Instant, sleep, timeout};

use super::state::Tiering;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
/// Nodes find the end of a common outage at different times.
const HANDOVER_DELAY: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// No upload has this ID.
const PROBE_OBJECT_ID: ObjectId = ObjectId { epoch: 0, nonce: [0; 8] };
const PROBE_CONTENT: Bytes = Bytes::from_static(b"probe");

impl Tiering {
    /// Fails unless this node can delete the shard's objects and, if it has a replica, write one.
    pub async fn probe_store(&self, shard_id: ShardId) -> Result<()> {
        self.check_ownership()?;
        let epoch = self.query_shard(shard_id, |shard| shard.get_objects().get_fence().epoch).await;
        let client = &self.objects.client;
        let probe = async {
            // A store without the permission to delete also refuses that for a missing object.
            client.delete_object(shard_id, PROBE_OBJECT_ID).await?;
            let Ok(epoch @ 1..) = epoch else { return Ok(()) };
            let object_id = client.upload_object(shard_id, epoch, vec![PROBE_CONTENT]).await?;
            client.delete_object(shard_id, object_id).await
        };
        Ok(probe.await.map_err(SegmentError::Io)?)
    }

    /// Returns the shard whose objects this node still cannot change.
    async fn recheck_failed_change(&self) -> Option<ShardId> {
        let shard_id = (*self.failed_change_shard_id.lock())?;
        if self.probe_store(shard_id).await.is_err() {
            return Some(shard_id);
        }
        *self.failed_change_shard_id.lock() = None;
        None
    }

    /// Whether another replica of `change_shard_id` can change its objects, or without one, another node
    /// can read. The peer sends a request to the store, since its status can be 15 s old.
    async fn probe_peers(&self, change_shard_id: Option<ShardId>) -> bool {
        let Some(shard_id) = change_shard_id else {
            return self.read_peer_lengths(0, &[PROBE_OBJECT_ID], |_| true).await.is_ok();
        };
        let mut peers = self.list_asked_peers(shard_id);
        peers.retain(|peer| self.cluster.map.load().topology.get_replicas(shard_id).contains(peer));
        for peer in peers {
            let request = ProbeStore { shard_id };
            if self.cluster.call(peer, TrafficClass::Production, request).await.is_ok() {
                return true;
            }
        }
        false
    }
}

pub(super) async fn report_store_failures(tiering: Arc<Tiering>) {
    // Since when another node's requests to the store have succeeded while this one's have not.
    let (mut failure_time, mut is_impaired) = (None, false);
    loop {
        sleep(PASS_INTERVAL).await;
        let (was_impaired, can_read) = (is_impaired, tiering.check_ownership().is_ok());
        let change_shard_id = match can_read {
            true => tiering.recheck_failed_change().await,
            false => None,
        };
        if can_read && change_shard_id.is_none() {
            (failure_time, is_impaired) = (None, false);
        } else if !is_impaired {
            let probe = timeout(PROBE_TIMEOUT, tiering.probe_peers(change_shard_id));
            let has_answered = probe.await.unwrap_or(false);
            failure_time = has_answered.then(|| failure_time.unwrap_or_else(Instant::now));
            is_impaired = failure_time.is_some_and(|time| time.elapsed() >= HANDOVER_DELAY);
        }
        if is_impaired != was_impaired {
            tiering.router.set_impairment(Impairment::ObjectStore, is_impaired);
        }
    }
}
