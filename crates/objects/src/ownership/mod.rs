//! Binds the cluster to its prefix, and decides whether this node may write, evict and delete. See
//! `journal/decisions/prefix-ownership.md`.

mod binding;
mod claims;
mod copies;
mod moves;
mod suspension;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_api::{OWNER_READ_INTERVAL, OWNER_READ_WAIT};
use forklog_cluster::protocol::{MoveStep, ObjectStatus};
use forklog_cluster::{Result, commit_change, mark_as_superseded, wait_for_map};
use forklog_core::catalog::{CatalogCommand, PrefixClaim};
use forklog_core::{Feature, NodeId};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::claims::{Confirmation, RenewalTimer};
use crate::client::StoreClient;
use crate::marker::{COPY_MESSAGE, MARKER_KEY, Marker, check_marker};
use crate::metrics::RequestKind;

const PASS_INTERVAL: Duration = Duration::from_secs(1);

const UNCONFIRMED_MESSAGE: &str = "the node has not yet found a new claim in the prefix that a \
    majority of the storage nodes find too; if that lasts, check that object_store_url is the same \
    store on all of them, that it is writable, and that the controller has a leader";

pub struct Ownership {
    client: Arc<StoreClient>,
    /// The result of the last read.
    marker: ArcSwap<std::result::Result<Option<Marker>, String>>,
    confirmation: Mutex<Confirmation>,
    /// The storage nodes that use another copy of the prefix.
    diverged_peers: Mutex<BTreeSet<NodeId>>,
    /// One of the two loops has found a successor.
    is_stopping: AtomicBool,
}

impl Ownership {
    pub(crate) fn new(client: Arc<StoreClient>) -> Self {
        let marker = ArcSwap::from_pointee(Err("it has not answered yet".into()));
        let (confirmation, diverged_peers, is_stopping) = Default::default();
        Self { client, marker, confirmation, diverged_peers, is_stopping }
    }

    /// Returns the marker, if it is this cluster's.
    fn get_marker(&self) -> std::result::Result<Marker, String> {
        let (marker, map) = ((**self.marker.load()).clone()?, self.client.cluster.map.load());
        if map.version == 0 {
            return Err("this node has no cluster map yet".into());
        }
        check_marker(marker.as_ref(), &map)?;
        let message = if map.is_restored() { COPY_MESSAGE } else { "the prefix has no owner yet" };
        marker.ok_or_else(|| message.into())
    }

    fn is_owner_disk(&self, incarnation: u64) -> bool {
        let (map, node_id) = (self.client.cluster.map.load(), self.client.cluster.config.node_id);
        let binding = map.object_store.as_ref();
        binding.is_some_and(|binding| binding.owner_disks.get(&node_id) == Some(&incarnation))
    }

    /// Returns the stored claim, unless it or the disk's `incarnation` is of a copy of the cluster.
    fn get_stored_claim(&self, incarnation: u64) -> std::result::Result<PrefixClaim, String> {
        let marker = self.get_marker()?;
        self.client.check_use(&marker)?;
        let claim = marker.claim;
        match &self.client.cluster.map.load().object_store {
            None if claim == PrefixClaim::default() => {
                Err("uploads start once every storage node has the same object_store_url".into())
            }
            Some(binding) if binding.claim.covers(claim) && self.is_owner_disk(incarnation) => {
                Ok(claim)
            }
            _ => Err(COPY_MESSAGE.into()),
        }
    }

    /// Returns the UID of a restored cluster that has taken the prefix from this one. A restored
    /// cluster that has never claimed it, such as a drill, has no successor, and neither has a
    /// cluster before its first claim at a move's destination, whose marker can be of any history.
    fn find_successor(&self) -> Option<u64> {
        let (marker, map) = (self.get_marker().ok()?, self.client.cluster.map.load());
        let binding = map.object_store.as_ref()?;
        // A move to the same URL has cancelled an earlier one.
        if binding
            .last_move
            .as_ref()
            .is_some_and(|last| last.claim == binding.claim && last.source_url != self.client.url)
        {
            return None;
        }
        let was_owner = !map.is_restored() || binding.claimant_uid == map.cluster_uid;
        let is_taken = was_owner && !binding.claim.covers(marker.claim);
        let is_later = |uid: &u64| *uid != map.cluster_uid && !map.predecessor_uids.contains(uid);
        marker.restored_uid.filter(|uid| is_taken && is_later(uid))
    }

    /// Explains why the node, whose disk has `incarnation`, must not write, evict or delete.
    pub fn check_ownership(&self, incarnation: u64) -> std::result::Result<(), String> {
        self.get_stored_claim(incarnation)?;
        self.check_no_diverged_peer()?;
        // The source of a move has the same claim.
        let is_confirmed = self.is_confirmed() && self.get_marker()?.moved_to.is_none();
        if is_confirmed { Ok(()) } else { Err(UNCONFIRMED_MESSAGE.into()) }
    }

    /// Returns the part of the node's status that concerns ownership.
    pub fn get_status(&self, incarnation: u64) -> ObjectStatus {
        let map = self.client.cluster.map.load();
        let last_move = map.object_store.as_ref().and_then(|binding| binding.last_move.as_ref());
        let move_step = last_move.filter(|_| map.supports(Feature::RestoreIsolation)).and_then(
            |last| match self.client.url == last.destination_url {
                true => self.get_stored_claim(incarnation).ok().map(|_| MoveStep::Restarted),
                false => (self.client.url == last.source_url).then_some(MoveStep::AwaitsRestart),
            },
        );
        ObjectStatus {
            move_step,
            store_id: self.get_marker().ok().map(|marker| marker.store_id),
            incarnation,
            is_owner_disk: self.is_owner_disk(incarnation),
            obstacle: self.check_ownership(incarnation).err(),
            ..ObjectStatus::default()
        }
    }

    fn create_marker(&self, store_id: u64, claim: PrefixClaim) -> Marker {
        let cluster = &self.client.cluster;
        let (cluster_id, map) = (cluster.config.cluster_id.clone(), cluster.map.load());
        let (origin_uid, restored_uid) =
            (map.get_origin_uid(), map.is_restored().then_some(map.cluster_uid));
        Marker { cluster_id, origin_uid, store_id, claim, restored_uid, moved_to: None }
    }

    /// A restored cluster creates one only if `is_claiming`.
    async fn fetch_or_create_marker(&self, is_claiming: bool) -> io::Result<Option<Marker>> {
        let (marker, cluster) = (self.client.fetch_marker().await?, &self.client.cluster);
        let map = cluster.map.load_full();
        if marker.is_some()
            || map.object_store.is_some()
            || map.version == 0
            || map.is_restored() && !is_claiming
        {
            return Ok(marker);
        }
        let store_id = cluster.environment.generate_random_u64();
        let content = self.create_marker(store_id, PrefixClaim::default()).encode();
        let request = self.client.store.create_object(MARKER_KEY, content);
        match self.client.send_request(RequestKind::Put, request).await {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => self.client.fetch_marker().await,
        }
    }

    /// Call it before [`Self::check_ownership`] where the result must be current.
    pub async fn refresh_marker(&self) {
        let min_generation = self.confirmation.lock().max_stored_generation;
        let marker = self.fetch_or_create_marker(false).await;
        if let Ok(Some(marker)) = &marker {
            self.confirmation.lock().record_generation(marker.claim.generation, min_generation);
        }
        self.marker.store(Arc::new(marker.map_err(|error| error.to_string())));
    }

    /// Returns once this node's map has `command`, and every change that was committed before it.
    async fn commit_command(&self, command: CatalogCommand) -> Result<()> {
        let cluster = &self.client.cluster;
        wait_for_map(cluster, commit_change(cluster, command).await?).await
    }

    /// The other live storage nodes.
    pub fn list_peers(&self) -> Vec<NodeId> {
        let (cluster, view) = (&self.client.cluster, self.client.cluster.gossip.get_view());
        view.live_nodes.keys().copied().filter(|&id| id != cluster.config.node_id).collect()
    }

    /// The number of live storage nodes with a lower ID.
    fn get_rank(&self) -> u32 {
        let node_id = self.client.cluster.config.node_id;
        self.list_peers().into_iter().filter(|&peer| peer < node_id).count() as u32
    }

    /// Runs on each storage node.
    pub async fn maintain_ownership(&self, get_incarnation: impl Fn() -> u64) {
        self.stop_node(self.run_passes(get_incarnation).await).await
    }

    async fn stop_node(&self, successor_uid: u64) {
        let (cluster, url) = (&self.client.cluster, Some(self.client.url.clone()));
        let environment = &cluster.environment;
        if !self.is_stopping.swap(true, SeqCst) {
            let reason = mark_as_superseded(environment, &cluster.config, successor_uid, url).await;
            environment.stop_node(&reason).await
        }
    }

    /// Runs on each storage node, and must not be starved, since appends wait for it. A pass can wait
    /// for the controller or for peers, which must not delay these reads.
    pub async fn watch_for_successor(&self) {
        let cluster = &self.client.cluster;
        // Each yields the time since boot at which a read began.
        let (mut events, mut next_read_time) = (FuturesUnordered::new(), Instant::now());
        loop {
            tokio::select! {
                biased;
                Some(start_time) = events.next() => match self.find_successor() {
                    Some(successor_uid) => return self.stop_node(successor_uid).await,
                    None => cluster.record_owner_read(start_time),
                },
                () = sleep_until(next_read_time) => {
                    next_read_time = Instant::now() + OWNER_READ_INTERVAL;
                    let start_time = cluster.environment.get_time_since_boot();
                    events.push(self.refresh_marker().map(move |()| start_time).boxed());
                    events.push(sleep(OWNER_READ_WAIT).map(move |()| start_time).boxed());
                }
            }
        }
    }

    /// Returns the UID of a successor.
    async fn run_passes(&self, get_incarnation: impl Fn() -> u64) -> u64 {
        let cluster = &self.client.cluster;
        let (mut timer, mut announcement_time) = (RenewalTimer::new(), Instant::now());
        loop {
            let incarnation = get_incarnation();
            let committed_claim = cluster.map.load().object_store.as_ref().map(|b| b.claim);
            if self.check_ownership(incarnation).is_err()
                || self.get_stored_claim(incarnation).ok() != committed_claim
                || timer.has_recent_change()
            {
                self.refresh_marker().await;
            }
            if let Some(successor_uid) = self.find_successor() {
                return successor_uid;
            }
            let marker = self.get_marker().and_then(|m| self.client.check_use(&m).map(|()| m));
            let result = match (&cluster.map.load_full().object_store, marker) {
                (None, Ok(marker))
                    if marker.claim == PrefixClaim::default() && self.get_rank() == 0 =>
                {
                    self.bind_store(marker.store_id).await
                }
                (Some(_), _) if !self.is_owner_disk(incarnation) => {
                    self.register_disk(incarnation).await
                }
                (Some(binding), Ok(marker)) if binding.claim.covers(marker.claim) => {
                    self.maintain_claim(incarnation, marker.claim, &mut timer).await
                }
                (Some(_), Ok(marker)) => {
                    self.announce_suspension(marker.claim, &mut announcement_time).await
                }
                _ => Ok(()),
            };
            if let Err(error) = result {
                tracing::debug!(error.message, "cannot update the ownership of the prefix");
            }
            sleep(PASS_INTERVAL).await;
        }
    }
}
