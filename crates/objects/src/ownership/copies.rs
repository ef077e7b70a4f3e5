//! Finds nodes that use another copy of the prefix. Nothing shows which copy the operator will keep,
//! so neither side changes an object while both run, whichever has the majority.

use std::time::Duration;

use forklog_cluster::protocol::ReadPrefixClaim;
use forklog_cluster::{RequestError, Result, TrafficClass};
use futures::future::join_all;
use tokio::time::timeout;

use super::Ownership;

/// Bounds the time for which a hung peer delays this node's confirmation.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(2);

impl Ownership {
    /// Updates `diverged_peers`. A peer diverges if it finds another claim of this cluster than this
    /// node finds both before and after. One that finds none keeps its state while it is live.
    pub(super) async fn compare_stores(&self) -> Result<()> {
        let (cluster, own_claim) = (&self.client.cluster, self.read_claim().await?);
        let read_peer_claim = |peer| async move {
            let call = cluster.call(peer, TrafficClass::Production, ReadPrefixClaim);
            Some((peer, timeout(COMPARISON_TIMEOUT, call).await.ok()?.ok()??))
        };
        // After a start, the view can lack a node that runs.
        let map = cluster.map.load_full();
        let member_ids = map.topology.iter_members().map(|(node_id, _)| node_id);
        let peers = Vec::from_iter(member_ids.filter(|&node_id| node_id != cluster.config.node_id));
        let peer_claims = join_all(peers.into_iter().map(read_peer_claim)).await;
        if own_claim.is_none() || self.read_claim().await? != own_claim {
            return Err(RequestError::timed_out("the stored claim changed during the comparison"));
        }
        let (live_peers, mut diverged_peers) = (self.list_peers(), self.diverged_peers.lock());
        diverged_peers.retain(|peer| live_peers.contains(peer));
        for (peer, claim) in peer_claims.into_iter().flatten() {
            if Some(claim) == own_claim {
                diverged_peers.remove(&peer);
            } else {
                diverged_peers.insert(peer);
            }
        }
        Ok(())
    }

    pub(super) fn check_no_diverged_peer(&self) -> std::result::Result<(), String> {
        let peers = Vec::from_iter(self.diverged_peers.lock().iter().copied());
        if peers.is_empty() {
            return Ok(());
        }
        Err(format!(
            "the nodes {peers:?} use another copy of the prefix; check that object_store_url is the \
             same store on all storage nodes, and change it only after `forklog cluster move-store`"
        ))
    }
}
