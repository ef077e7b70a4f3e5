//! A node's lease on its cluster map. Storage nodes that [can serve](can_serve) among themselves grant
//! it, by showing that they have no later map.
//!
//! A storage node needs it for Metadata, for appends, and once after its start, and renews it on demand. A replay node needs
//! it for every request, and renews it all the time. That also shows when the storage nodes can have been restored
//! from a backup: a restore reuses IDs, indexes and terms, but it ends every storage process.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_api::NodeState;
use forklog_core::NodeId;
use forklog_core::membership::Topology;
use forklog_replication::LeaseDuration;
use futures::StreamExt;
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::error::Result;
use crate::map::fetch_map;
use crate::map_freshness::{
    Freshness, POLL_TIMEOUT, RETRY_DELAY, create_unleased_map_error, poll_map_states,
};
use crate::traffic_class::TrafficClass;

/// Release 0.3 waits this long for a node that does not confirm added partitions.
pub(crate) const STORAGE_MAP_LEASE: LeaseDuration =
    LeaseDuration::from_grantor_duration(Duration::from_millis(500));
pub(crate) const REPLAY_MAP_LEASE: LeaseDuration =
    LeaseDuration::from_holder_duration(Duration::from_secs(2));
const REPLAY_RENEWAL_INTERVAL: Duration = Duration::from_millis(250);
/// An append renews a lease that ends sooner, so that a steady producer never waits for one.
const RENEWAL_MARGIN: Duration = Duration::from_millis(225);
/// A node serves a revoked agent or administrator for this long at most, whichever nodes it reaches.
pub(crate) const AGENT_LEASE: LeaseDuration =
    LeaseDuration::from_holder_duration(Duration::from_secs(5));

/// Whether the nodes that pass `is_counted` are most storage nodes, or most voters of a shard.
pub(crate) fn can_serve(topology: &Topology, is_counted: impl Fn(NodeId) -> bool) -> bool {
    let counted_members = topology.iter_members().filter(|(node_id, _)| is_counted(*node_id));
    2 * counted_members.count() > topology.iter_members().count()
        || topology.shards.iter().any(|shard| shard.configuration.has_quorum(&is_counted))
}

#[derive(PartialEq)]
enum Renewal {
    Granted,
    /// Only new processes have answered, and one of them is in a working cluster.
    Restarted,
    Failed,
}

/// With `contact_time`, a time since boot, one of the nodes must have run since then. Its answer
/// advances that time.
async fn renew_lease(cluster: &Cluster, contact_time: &mut Option<Duration>) -> Renewal {
    let request_time = cluster.environment.get_time_since_boot();
    let mut states = poll_map_states(cluster, TrafficClass::Production, true);
    let (mut grantor_ids, mut has_old_process, mut has_majority) = (BTreeSet::new(), false, false);
    let is_granted =
        |ids: &BTreeSet<_>| can_serve(&cluster.map.load().topology, |id| ids.contains(&id));
    let (mut newest_version, mut source_id) = (0, 0);
    while let Some((node_id, state)) = states.next().await {
        let now = cluster.environment.get_time_since_boot();
        // A restore fits into a pause of this process.
        if now - request_time > 2 * POLL_TIMEOUT {
            return Renewal::Failed;
        }
        if contact_time.is_some_and(|time| state.uptime < now - time) {
            has_majority |= state.has_majority;
        } else if state.version > 0 {
            (*contact_time, has_old_process) = (Some(now), true);
        }
        grantor_ids.extend((state.version > 0).then_some(node_id));
        (newest_version, source_id) = (newest_version, source_id).max((state.version, node_id));
        if !has_old_process || !is_granted(&grantor_ids) {
            continue;
        }
        let result = timeout(POLL_TIMEOUT, fetch_map(cluster, source_id, newest_version)).await;
        // A later map can have other members and voters.
        if result == Ok(Ok(())) && is_granted(&grantor_ids) {
            let is_replay_node = cluster.config.is_replay_node();
            let duration = if is_replay_node { REPLAY_MAP_LEASE } else { STORAGE_MAP_LEASE };
            cluster.freshness.lease.extend(request_time, duration);
            cluster.freshness.has_unconfirmed_users.store(false, SeqCst);
            return Renewal::Granted;
        }
    }
    if has_majority && !has_old_process { Renewal::Restarted } else { Renewal::Failed }
}

pub(crate) async fn renew_storage_map_lease(cluster: Arc<Cluster>) {
    let request_first_lease = async {
        while !cluster.has_map_lease() {
            let _ = cluster.read_map(Freshness::Leased).await;
        }
    };
    let run_rounds = async {
        loop {
            let round = cluster.freshness.lease_rounds.start_round().await;
            if cluster.holds_map_lease_for(RENEWAL_MARGIN)
                || renew_lease(&cluster, &mut None).await == Renewal::Granted
            {
                round.report_success();
            }
            cluster.freshness.is_renewal_requested.store(false, SeqCst);
        }
    };
    futures::join!(request_first_lease, run_rounds);
}

/// Returns once nothing in this process's memory can be trusted.
pub async fn renew_replay_map_lease(cluster: &Cluster) {
    let mut contact_time = None;
    loop {
        let round = timeout(REPLAY_RENEWAL_INTERVAL, cluster.freshness.lease_rounds.start_round());
        let round = round.await.unwrap_or_default();
        match renew_lease(cluster, &mut contact_time).await {
            Renewal::Granted => round.report_success(),
            Renewal::Restarted => return,
            Renewal::Failed => {}
        }
    }
}

impl Cluster {
    pub(crate) fn holds_map_lease(&self) -> bool {
        self.holds_map_lease_for(Duration::ZERO)
    }

    fn holds_map_lease_for(&self, duration: Duration) -> bool {
        // No change waits for a storage node's lease after its removal, of which it may not learn.
        self.freshness.lease.is_valid(self.environment.get_time_since_boot() + duration)
            && (self.config.is_replay_node()
                || self.map.load().get_node_state(self.config.node_id) == Some(NodeState::Active))
    }

    /// Whether the cached map is [`Freshness::Leased`], and the node has missed no read of its store's
    /// owner. It renews the lease before that ends.
    pub fn holds_append_lease(&self) -> bool {
        if !self.has_recent_owner_read() {
            return false;
        }
        if self.holds_map_lease_for(RENEWAL_MARGIN) {
            return true;
        }
        let is_held = self.holds_map_lease();
        if is_held && !self.freshness.is_renewal_requested.swap(true, SeqCst) {
            self.freshness.lease_rounds.request_round();
        }
        is_held
    }

    /// Call it before an append reads its topic's configs. An isolated node fails at once, so that its
    /// producers turn to another.
    pub async fn wait_for_append_lease(&self) -> Result<()> {
        if self.holds_append_lease() {
            return Ok(());
        }
        Box::pin(self.wait_for_owner_read()).await;
        let wait_for_isolation = async {
            sleep(RETRY_DELAY).await;
            while !self.gossip.get_view().is_isolated {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            result = Box::pin(self.read_map(Freshness::Leased)) => result.map(drop),
            () = Box::pin(wait_for_isolation) => Err(create_unleased_map_error()),
        }
    }

    /// Afterwards, the cached map has each revocation that is older than `AGENT_LEASE`.
    pub async fn wait_for_agent_lease(&self, class: TrafficClass) -> Result<()> {
        if self.freshness.agent_lease.is_valid(self.environment.get_time_since_boot()) {
            return Ok(());
        }
        Box::pin(self.read_map(Freshness::Linearizable(class))).await.map(drop)
    }

    /// Whether the cached map may authorize a request. A revocation waits for each storage node, so
    /// such a node needs only one lease, which shows that its disk has not lost a revocation.
    pub fn has_map_lease(&self) -> bool {
        match self.config.is_replay_node() {
            true => self.holds_map_lease() || self.map.load().version == 0,
            false => !self.freshness.has_unconfirmed_users.load(SeqCst),
        }
    }

    pub fn check_map_lease(&self) -> Result<()> {
        self.has_map_lease().then_some(()).ok_or_else(create_unleased_map_error)
    }

    pub async fn wait_for_map_lease(&self) -> Result<()> {
        if self.has_map_lease() {
            return Ok(());
        }
        let _ = Box::pin(timeout(POLL_TIMEOUT, self.read_map(Freshness::Leased))).await;
        self.check_map_lease()
    }
}
