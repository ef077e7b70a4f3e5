//! Claims of the prefix. Only the node that has committed a claim writes it, and only once. So nodes
//! that find the same new claim share one store, and every earlier copy of the cluster finds a claim
//! that it has not committed.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use forklog_api::NodeConfig;
use forklog_cluster::protocol::{ClaimPrefix, ReadPrefixClaim};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::NodeId;
use forklog_core::catalog::{CatalogCommand, PrefixClaim, StoreBinding, StoreCommand};
use forklog_storage::{ObjectFormat, SegmentError};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, future};
use tokio::time::{Instant, timeout};

use super::{Ownership, PASS_INTERVAL};
use crate::marker::{MARKER_KEY, Marker, check_location, check_marker};
use crate::metrics::RequestKind;

/// A claim is renewed this many times in each grace period, within [`CLAIM_INTERVALS`].
const CLAIMS_PER_GRACE_PERIOD: u64 = 8;
const CLAIM_INTERVALS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];
/// A committed claim that the store lacks for this long is replaced.
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_WRITE_ATTEMPTS: usize = 8;
const RETRY_DELAYS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(30)];
/// Above the timeout of the peer's request to the store.
const PEER_READ_TIMEOUT: Duration = Duration::from_secs(12);
/// Between comparisons with the peers' stores, while one diverges or the committed claim is missing.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn get_claim_interval(config: &NodeConfig) -> Duration {
    Duration::from_millis(config.object_deletion_delay_ms / CLAIMS_PER_GRACE_PERIOD)
        .clamp(CLAIM_INTERVALS[0], CLAIM_INTERVALS[1])
}

fn create_changed_marker_error() -> RequestError {
    RequestError::timed_out(format!("the object {MARKER_KEY:?} has changed meanwhile"))
}

/// What this process has learned about the store since its start, or since its last doubt.
#[derive(Default)]
pub(super) struct Confirmation {
    /// The catalog's generation at that time. Only a later claim confirms the store.
    start_generation: Option<u64>,
    /// A majority of the nodes with replicas have found that claim.
    has_majority: bool,
    pub max_stored_generation: u64,
}

impl Confirmation {
    /// `min_generation` was stored before the read began. A lower `generation` may be that of a copy
    /// of the prefix.
    pub fn record_generation(&mut self, generation: u64, min_generation: u64) {
        if generation < min_generation {
            *self = Self::default();
        }
        self.max_stored_generation = self.max_stored_generation.max(generation);
    }
}

pub(super) struct RenewalTimer {
    stored_claim: Option<PrefixClaim>,
    /// When this node first found `stored_claim`.
    change_time: Instant,
    /// Since when the stored claim has not been the committed one.
    mismatch_time: Option<Instant>,
    /// This node's last attempt has failed, and no other node has written a claim since.
    has_failed: bool,
    retry_time: Instant,
    retry_delay: Duration,
    next_comparison_time: Instant,
}

impl RenewalTimer {
    pub fn new() -> Self {
        Self {
            stored_claim: None,
            change_time: Instant::now(),
            mismatch_time: None,
            has_failed: false,
            retry_time: Instant::now(),
            retry_delay: RETRY_DELAYS[0],
            next_comparison_time: Instant::now(),
        }
    }

    fn record_claims(&mut self, stored_claim: PrefixClaim, committed_claim: PrefixClaim) {
        if self.stored_claim.replace(stored_claim) != Some(stored_claim) {
            (self.change_time, self.mismatch_time, self.has_failed) = (Instant::now(), None, false);
        }
        self.mismatch_time = (stored_claim != committed_claim)
            .then(|| self.mismatch_time.unwrap_or_else(Instant::now));
    }

    /// Nodes that start together write their claims concurrently, so in a `file://` store whose
    /// locks are local to each machine, an earlier claim can still overwrite a recent one.
    pub fn has_recent_change(&self) -> bool {
        self.change_time.elapsed() < 2 * PASS_INTERVAL
    }

    /// Each node waits longer than those of a lower `rank`, so it renews only if they do not.
    fn is_renewal_due(&self, claim_interval: Duration, rank: u32) -> bool {
        let delay = 2 * PASS_INTERVAL * rank;
        self.has_failed
            || self.change_time.elapsed() > claim_interval + delay
            || self.mismatch_time.is_some_and(|time| time.elapsed() > WRITE_TIMEOUT + delay)
    }

    fn record_attempt(&mut self, has_failed: bool) {
        (self.has_failed, self.retry_time) = (has_failed, Instant::now() + self.retry_delay);
        self.retry_delay = (self.retry_delay * 2).min(RETRY_DELAYS[1]);
    }
}

impl Ownership {
    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmation.lock().has_majority
    }

    pub(super) fn get_binding(&self) -> Result<StoreBinding> {
        self.client.cluster.map.load().object_store.clone().ok_or_else(|| {
            RequestError::invalid_request("the cluster has not started to use an object store")
        })
    }

    /// Answers [`ReadPrefixClaim`].
    pub async fn read_claim(&self) -> Result<Option<PrefixClaim>> {
        let is_corrupt = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
        let mut result = self.client.fetch_marker().await;
        if result.as_ref().is_err_and(is_corrupt) {
            result = self.client.fetch_marker().await;
        }
        match result {
            Ok(Some(marker)) => check_marker(Some(&marker), &self.client.cluster.map.load())
                .map(|()| Some(marker.claim))
                .map_err(RequestError::invalid_request),
            Err(error) if !is_corrupt(&error) => Err(SegmentError::Io(error).into()),
            _ => Ok(None),
        }
    }

    /// Yields the result of [`Self::read_claim`] on each peer on which it succeeds.
    fn read_peer_claims(&self) -> impl Stream<Item = (NodeId, Option<PrefixClaim>)> + Unpin {
        let read_claim = |peer| async move {
            let call = self.client.cluster.call(peer, TrafficClass::Production, ReadPrefixClaim);
            Some((peer, timeout(PEER_READ_TIMEOUT, call).await.ok()?.ok()?))
        };
        let peers = self.list_peers();
        FuturesUnordered::from_iter(peers.into_iter().map(read_claim)).filter_map(future::ready)
    }

    /// Confirms the store if `claim`, which this node has found there, is new.
    async fn confirm_store(&self, claim: PrefixClaim) {
        let start_generation = self.confirmation.lock().start_generation;
        if start_generation.is_none_or(|generation| claim.generation <= generation) {
            return;
        }
        // A dead member whose replicas were rebuilt does not count.
        let (cluster, mut voter_ids) = (&self.client.cluster, BTreeSet::new());
        for (_, assignment) in cluster.map.load().topology.iter_groups() {
            voter_ids.extend(assignment.configuration.voters.iter().copied());
        }
        let required_count =
            voter_ids.len() / 2 + usize::from(!voter_ids.contains(&cluster.config.node_id));
        let is_match =
            |(peer, stored): &(NodeId, _)| voter_ids.contains(peer) && *stored == Some(claim);
        let matches = self.read_peer_claims().filter(|read| future::ready(is_match(read)));
        let has_majority = matches.take(required_count).count().await == required_count;
        let mut confirmation = self.confirmation.lock();
        if confirmation.start_generation == start_generation {
            confirmation.has_majority = has_majority;
        }
    }

    /// Fails if peers miss `claim` and none finds it: this node may have lost its mount of the store.
    async fn check_claim_is_shared(&self, claim: PrefixClaim) -> Result<()> {
        let (mut reads, mut result) = (self.read_peer_claims(), Ok(()));
        while let Some((peer, stored)) = reads.next().await {
            if stored.is_some_and(|stored| stored.generation >= claim.generation) {
                return Ok(());
            }
            result = Err(RequestError::invalid_request(format!(
                "node {peer} does not find the claim that node {} has written; check that \
                 object_store_url is the same store on all storage nodes",
                self.client.cluster.config.node_id
            )));
        }
        result.inspect_err(|_| *self.confirmation.lock() = Confirmation::default())
    }

    /// Writes `marker` only over an earlier claim of this cluster, so that a delayed write undoes no
    /// later claim, takeover or move.
    pub(super) async fn advance_marker(&self, marker: &Marker) -> Result<()> {
        let is_replaceable = |stored: &Marker| {
            (stored.get_owner_uid(), stored.store_id) == (marker.get_owner_uid(), marker.store_id)
                && marker.claim.covers(stored.claim)
        };
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let stored = self.client.fetch_marker().await.map_err(SegmentError::Io)?;
            let Some(stored) = stored.filter(is_replaceable) else { break };
            if stored.claim == marker.claim {
                return Ok(());
            }
            let write =
                self.client.store.replace_object(MARKER_KEY, stored.encode(), marker.encode());
            match self.client.send_request(RequestKind::Put, write).await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => return Ok(result.map_err(SegmentError::Io)?),
            }
        }
        Err(create_changed_marker_error())
    }

    /// Writes `marker` over a missing or corrupt one, or one of a lower generation, whoever owns that.
    /// The write is conditional, so a delayed one undoes no later claim, takeover or move.
    async fn take_over_marker(&self, marker: &Marker) -> Result<()> {
        let (client, store) = (&self.client, &self.client.store);
        for _ in 0..MAX_WRITE_ATTEMPTS {
            let read = store.read_object(MARKER_KEY, None);
            let write = match client.send_request(RequestKind::Get, read).await {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    store.create_object(MARKER_KEY, marker.encode())
                }
                Err(error) => return Err(SegmentError::Io(error).into()),
                Ok(content) => match ObjectFormat::Marker.decode_value::<Marker>(&content) {
                    Ok(stored) if stored.claim == marker.claim => return Ok(()),
                    Ok(stored) if stored.claim.generation >= marker.claim.generation => break,
                    _ => store.replace_object(MARKER_KEY, content, marker.encode()),
                },
            };
            match client.send_request(RequestKind::Put, write).await {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
                result => return Ok(result.map_err(SegmentError::Io)?),
            }
        }
        Err(create_changed_marker_error())
    }

    async fn advance_claim(&self, store_id: u64, generation: u64, is_takeover: bool) -> Result<()> {
        let token = self.client.cluster.environment.generate_random_u64();
        let claim = PrefixClaim { generation, token };
        self.commit_command(CatalogCommand::ObjectStore(StoreCommand::Claim(claim))).await?;
        let marker = self.create_marker(store_id, claim);
        if is_takeover {
            self.take_over_marker(&marker).await?;
        } else {
            self.advance_marker(&marker).await?;
        }
        self.check_claim_is_shared(claim).await?;
        self.refresh_marker().await;
        Ok(())
    }

    /// The catalog refuses it if another node has committed a claim after that of `binding`.
    async fn renew_claim(&self, incarnation: u64, binding: &StoreBinding) -> Result<()> {
        self.refresh_marker().await;
        self.get_stored_claim(incarnation).map_err(RequestError::timed_out)?;
        self.advance_claim(binding.store_id, binding.claim.generation + 1, false).await
    }

    /// Runs in each pass in which the catalog's claim covers `stored_claim`.
    pub(super) async fn maintain_claim(
        &self,
        incarnation: u64,
        stored_claim: PrefixClaim,
        timer: &mut RenewalTimer,
    ) -> Result<()> {
        if self.confirmation.lock().start_generation.is_none() {
            self.commit_command(CatalogCommand::NoChange).await?;
            self.confirmation.lock().start_generation = Some(self.get_binding()?.claim.generation);
        }
        let binding = self.get_binding()?;
        timer.record_claims(stored_claim, binding.claim);
        if self.is_confirmed() && stored_claim == binding.claim {
            timer.retry_delay = RETRY_DELAYS[0];
        }
        let claim_interval = get_claim_interval(&self.client.cluster.config);
        let is_due = self.confirmation.lock().start_generation >= Some(binding.claim.generation)
            || timer.is_renewal_due(claim_interval, self.get_rank());
        if is_due && Instant::now() >= timer.retry_time {
            let result = self.renew_claim(incarnation, &binding).await;
            timer.record_attempt(result.is_err());
            result?;
        }
        let claim = self.get_binding()?.claim;
        // A node that starts on another copy of the prefix writes its claim there.
        let is_stored = self.get_stored_claim(incarnation) == Ok(claim);
        let is_in_doubt = !is_stored || self.check_no_diverged_peer().is_err();
        let can_confirm = is_stored && !self.is_confirmed();
        if can_confirm || is_in_doubt && Instant::now() >= timer.next_comparison_time {
            timer.next_comparison_time = Instant::now() + COMPARISON_INTERVAL;
            self.compare_stores().await?;
        }
        if can_confirm {
            self.confirm_store(claim).await;
        }
        Ok(())
    }

    /// Returns a peer that finds this cluster's marker.
    async fn find_peer_with_marker(&self) -> Option<NodeId> {
        let mut reads = self.read_peer_claims().filter(|read| future::ready(read.1.is_some()));
        reads.next().await.map(|(peer, _)| peer)
    }

    /// Takes the prefix from any other copy of this cluster, on an operator's request.
    pub async fn claim_prefix(&self, incarnation: u64) -> Result<()> {
        let cluster = &self.client.cluster;
        // `read_claim` reports a failure of the store.
        let _ = self.fetch_or_create_marker(true).await;
        self.refresh_marker().await;
        check_location(self.get_marker().ok().as_ref(), &cluster.map.load(), &self.client.url)
            .map_err(RequestError::refused)?;
        // A backup from before the store was turned on has no binding.
        if let (Err(_), Ok(marker)) = (self.get_binding(), self.get_marker()) {
            self.bind_store(marker.store_id).await?;
        }
        let (store_id, stored_claim) = (self.get_binding()?.store_id, self.read_claim().await?);
        // This node may have lost its mount of the store.
        if stored_claim.is_none()
            && let Some(peer) = self.find_peer_with_marker().await
        {
            return cluster.call(peer, TrafficClass::Production, ClaimPrefix).await;
        }
        self.add_owner_disk(incarnation).await?;
        // The previous owner can have committed a claim that it has not written.
        let previous_generation = (stored_claim.map_or(0, |claim| claim.generation) + 1)
            .max(self.get_binding()?.claim.generation);
        let time_ms = cluster.read_current_time_ms(true).await?;
        let generation = PrefixClaim::get_takeover_generation(previous_generation, time_ms);
        self.advance_claim(store_id, generation, true).await
    }
}
