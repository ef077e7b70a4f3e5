//! Reads of the cluster map that must not be old. See `journal/decisions/map-freshness.md`.
//!
//! [`Cluster::map`] is the cached map. It suffices for routing, and for a success that a shard or the
//! catalog validates. Any other answer that rests on the map needs [`Cluster::read_map`].

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_core::catalog::ClusterMap;
use forklog_core::{Feature, NodeId};
use forklog_replication::HeldLease;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use tokio::time::{sleep, timeout};

use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::map::{fetch_map, wait_for_map};
use crate::map_lease::{AGENT_LEASE, can_serve};
use crate::protocol::{GetGrantorState, GetMapState, GetMapVersion, MapState};
use crate::round_queue::RoundQueue;
use crate::traffic_class::TrafficClass;

/// About two elections of the controller.
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(3);
pub(crate) const POLL_TIMEOUT: Duration = Duration::from_secs(1);
/// A poll asks one shard's replicas at once, and all other nodes after this delay.
const POLL_HEDGE_DELAY: Duration = Duration::from_millis(20);
/// A working controller confirms a first map sooner, which saves storing it as unconfirmed.
const LEASE_CONFIRMATION_DELAY: Duration = Duration::from_millis(250);
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Which changes a map has. A change is *enforced* once `map_enforcement` has confirmed it.
#[derive(Clone, Copy)]
pub enum Freshness {
    /// Each change that was enforced before the call. It takes no message while the node's lease
    /// lasts, and otherwise most replicas of any shard, or most storage nodes.
    Leased,
    /// Each change that most storage nodes had before the call.
    Majority(TrafficClass),
    /// Each change that was committed before the call. It needs the controller.
    Linearizable(TrafficClass),
}

/// Only [`Cluster::read_map`] returns one, so a function that takes it cannot get the cached map.
#[derive(Clone)]
pub struct FreshMap(Arc<ClusterMap>);

impl std::ops::Deref for FreshMap {
    type Target = ClusterMap;

    fn deref(&self) -> &ClusterMap {
        &self.0
    }
}

#[derive(Default)]
pub(crate) struct FreshnessState {
    pub lease: HeldLease,
    pub lease_rounds: RoundQueue,
    /// An append has found the lease about to end, and its round has not finished.
    pub is_renewal_requested: AtomicBool,
    /// Each of `controller_rounds` extends it.
    pub agent_lease: HeldLease,
    /// See [`Cluster::record_owner_read`].
    pub owner_read_lease: HeldLease,
    /// By [`TrafficClass`].
    controller_rounds: [RoundQueue; 2],
    stored_version: AtomicU64,
    /// The node can have had a later map than it has now, and no peer need show that. It began without
    /// a map, or with one by which it is a quorum alone, as on a copy from before the cluster's growth.
    may_have_forgotten: AtomicBool,
    /// The node has each enforced change that it has ever confirmed. A lease from other nodes shows
    /// that. Only the controller clears `may_have_forgotten`, which covers the other changes too.
    can_grant_leases: AtomicBool,
    /// The map is from the disk, which can be a copy from before a revocation. The first lease clears it.
    pub has_unconfirmed_users: AtomicBool,
}

impl FreshnessState {
    pub fn new(stored_map: &ClusterMap, is_unconfirmed: bool, config: &NodeConfig) -> Self {
        let is_sole_grantor = can_serve(&stored_map.topology, |id| id == config.node_id);
        let requires_authentication = config.is_authentication_required();
        let can_grant_leases = stored_map.version > 0 && !is_sole_grantor;
        Self {
            may_have_forgotten: (is_unconfirmed || !can_grant_leases).into(),
            can_grant_leases: can_grant_leases.into(),
            has_unconfirmed_users: (stored_map.version > 0 && requires_authentication).into(),
            ..Self::default()
        }
    }
}

pub fn create_unconfirmed_map_error() -> RequestError {
    RequestError::not_leader(
        "the controller has not confirmed that this node's topics and users are current; retry",
    )
}

pub(crate) fn create_unleased_map_error() -> RequestError {
    RequestError::not_leader("too few storage nodes have confirmed this node's cluster map; retry")
}

/// Yields the states of the storage nodes that answer, as they arrive.
pub(crate) fn poll_map_states(
    cluster: &Cluster,
    class: TrafficClass,
    is_for_lease: bool,
) -> impl Stream<Item = (NodeId, MapState)> + Unpin {
    let map = cluster.map.load();
    let (own_id, shard_count) = (cluster.config.node_id, map.topology.shards.len() as u32);
    let shard_ids = (0..shard_count).map(|index| index.wrapping_add(own_id) % shard_count);
    let mut replica_sets = shard_ids.map(|shard_id| map.topology.get_replicas(shard_id));
    let first_ids = replica_sets.clone().find(|ids| ids.contains(&own_id)).or(replica_sets.next());
    let is_for_lease = is_for_lease && map.supports(Feature::LeaseConfirmedMaps);
    let query_state = |(node_id, _)| {
        let is_delayed = first_ids.is_some_and(|ids| !ids.contains(&node_id));
        async move {
            if is_delayed {
                sleep(POLL_HEDGE_DELAY).await;
            }
            let state = match is_for_lease {
                true => timeout(POLL_TIMEOUT, cluster.call(node_id, class, GetGrantorState)).await,
                false => timeout(POLL_TIMEOUT, cluster.call(node_id, class, GetMapState)).await,
            };
            Some((node_id, state.ok()?.ok()?))
        }
    };
    FuturesUnordered::from_iter(map.topology.iter_members().map(query_state))
        .filter_map(std::future::ready)
}

async fn fetch_map_of_majority(cluster: &Cluster, class: TrafficClass) -> Result<()> {
    let mut missing_count = cluster.map.load().topology.iter_members().count() / 2 + 1;
    let mut states = poll_map_states(cluster, class, false);
    while missing_count > 0 {
        let (node_id, state) = states.next().await.ok_or_else(create_unleased_map_error)?;
        fetch_map(cluster, node_id, state.version).await?;
        missing_count -= usize::from(state.version > 0);
    }
    Ok(())
}

pub(crate) async fn run_controller_rounds(cluster: Arc<Cluster>, class: TrafficClass) {
    loop {
        let round = cluster.freshness.controller_rounds[class as usize].start_round().await;
        let request_time = cluster.environment.get_time_since_boot();
        if let Ok(Ok(version)) =
            timeout(CONTROLLER_TIMEOUT, cluster.call_controller(class, GetMapVersion)).await
            && wait_for_map(&cluster, version).await.is_ok()
        {
            cluster.freshness.agent_lease.extend(request_time, AGENT_LEASE);
            round.report_success();
        }
    }
}

/// Lets a storage node that may have forgotten a map answer polls and store its map, once that is current.
pub(crate) async fn confirm_first_map(cluster: Arc<Cluster>) {
    let freshness = Freshness::Linearizable(TrafficClass::Production);
    let allow_grants = || {
        cluster.freshness.can_grant_leases.store(true, SeqCst);
        cluster.gossip.map_changed.notify_one();
    };
    let confirm_by_controller = async {
        while cluster.may_have_forgotten_map() {
            if cluster.map.load().version > 0 && cluster.read_map(freshness).await.is_ok() {
                cluster.freshness.may_have_forgotten.store(false, SeqCst);
                allow_grants();
            }
            sleep(RETRY_DELAY).await;
        }
    };
    // Until then this node does not count for its own lease.
    let confirm_by_lease = async {
        while !cluster.can_grant_map_leases() {
            let is_supported = cluster.supports(Feature::LeaseConfirmedMaps);
            sleep(if is_supported { LEASE_CONFIRMATION_DELAY } else { RETRY_DELAY }).await;
            if is_supported && cluster.read_map(Freshness::Leased).await.is_ok() {
                allow_grants();
            }
        }
    };
    futures::join!(confirm_by_controller, confirm_by_lease);
}

impl Cluster {
    /// Afterwards, the cached map has `freshness` too. Each error is retriable.
    pub async fn read_map(&self, freshness: Freshness) -> Result<FreshMap> {
        match freshness {
            Freshness::Leased if self.holds_map_lease() => {}
            Freshness::Leased => {
                let request_lease = async {
                    while !self.freshness.lease_rounds.join_round().await {
                        sleep(RETRY_DELAY).await;
                    }
                };
                let result = timeout(2 * POLL_TIMEOUT, request_lease).await;
                result.map_err(|_| create_unleased_map_error())?;
            }
            Freshness::Majority(class) => Box::pin(fetch_map_of_majority(self, class)).await?,
            Freshness::Linearizable(class) => {
                let round = self.freshness.controller_rounds[class as usize].join_round();
                if timeout(CONTROLLER_TIMEOUT, round).await != Ok(true) {
                    return Err(create_unconfirmed_map_error());
                }
            }
        }
        Ok(FreshMap(self.map.load_full()))
    }

    /// Until it is true, the map must not be stored: the next start would grant leases on it.
    pub fn can_grant_map_leases(&self) -> bool {
        self.freshness.can_grant_leases.load(SeqCst)
    }

    /// Until it is false, the map must be stored as unconfirmed.
    pub fn may_have_forgotten_map(&self) -> bool {
        self.freshness.may_have_forgotten.load(SeqCst)
    }

    /// This node's answer to a poll.
    pub fn get_map_state(&self) -> MapState {
        MapState {
            version: if self.may_have_forgotten_map() { 0 } else { self.map.load().version },
            stored_version: self.freshness.stored_version.load(SeqCst),
            uptime: self.environment.get_time_since_boot().saturating_sub(self.start_time),
            has_majority: self.gossip.get_view().has_majority,
        }
    }

    /// This node's answer to a poll for a lease.
    pub fn get_grantor_state(&self) -> MapState {
        let version = if self.can_grant_map_leases() { self.map.load().version } else { 0 };
        MapState { version, ..self.get_map_state() }
    }

    /// Call it once `version` of the map is durable.
    pub fn record_stored_map(&self, version: u64) {
        self.freshness.stored_version.store(version, SeqCst);
    }
}
