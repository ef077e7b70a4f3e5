//! Binds the cluster to its prefix, and decides whether this node may write, evict and delete. See
//! `journal/prefix-ownership.md`.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use forklog_cluster::protocol::{GetObjectStatus, ObjectStatus, RELEASE_0_2_VERSION};
use forklog_cluster::{RequestError, Result, TrafficClass, commit_change, wait_for_map};
use forklog_core::NodeId;
use forklog_core::catalog::{CatalogCommand, PrefixClaim, StoreBinding, StoreCommand};
use forklog_storage::SegmentError;
use tokio::time::{Instant, sleep, timeout};

use crate::client::StoreClient;
use crate::marker::{MARKER_KEY, Marker, check_marker};
use crate::metrics::RequestKind;

const PASS_INTERVAL: Duration = Duration::from_secs(1);
const REFRESH_INTERVAL: Duration = Duration::from_secs(15);
const QUERY_TIMEOUT: Duration = Duration::from_secs(1);
/// A claim is renewed this many times in each grace period, within [`CLAIM_INTERVALS`].
const CLAIMS_PER_GRACE_PERIOD: u64 = 8;
const CLAIM_INTERVALS: [Duration; 2] = [Duration::from_secs(10), Duration::from_secs(600)];

const COPY_MESSAGE: &str = "the cluster was restored from a backup, or a copy of it has claimed the \
    prefix; stop every other copy, and then run `forklog cluster claim-objects`";

pub struct Ownership {
    client: Arc<StoreClient>,
    /// The result of the last read.
    marker: ArcSwap<std::result::Result<Option<Marker>, String>>,
}

impl Ownership {
    pub(crate) fn new(client: Arc<StoreClient>) -> Self {
        Self { client, marker: ArcSwap::from_pointee(Err("it has not answered yet".into())) }
    }

    /// Returns the marker, if it is this cluster's.
    fn get_marker(&self) -> std::result::Result<Marker, String> {
        let (marker, map) = ((**self.marker.load()).clone()?, self.client.cluster.map.load());
        if map.protocol_version < RELEASE_0_2_VERSION {
            return Err(format!(
                "the cluster is not at protocol version {RELEASE_0_2_VERSION} yet"
            ));
        }
        check_marker(marker.as_ref(), &map)?;
        marker.ok_or_else(|| "the prefix has no owner yet".into())
    }

    fn is_owner_disk(&self, incarnation: u64) -> bool {
        let (map, node_id) = (self.client.cluster.map.load(), self.client.cluster.config.node_id);
        let binding = map.object_store.as_ref();
        binding.is_some_and(|binding| binding.owner_disks.get(&node_id) == Some(&incarnation))
    }

    /// Explains why the node, whose disk has `incarnation`, must not write, evict or delete.
    pub fn check_ownership(&self, incarnation: u64) -> std::result::Result<(), String> {
        let marker = self.get_marker()?;
        match &self.client.cluster.map.load().object_store {
            None => {
                Err("uploads start once every storage node has the same object_store_url".into())
            }
            Some(binding)
                if binding.claim.covers(marker.claim) && self.is_owner_disk(incarnation) =>
            {
                Ok(())
            }
            Some(_) => Err(COPY_MESSAGE.into()),
        }
    }

    /// Returns the part of the node's status that concerns ownership.
    pub fn get_status(&self, incarnation: u64) -> ObjectStatus {
        ObjectStatus {
            store_id: self.get_marker().ok().map(|marker| marker.store_id),
            incarnation,
            is_owner_disk: self.is_owner_disk(incarnation),
            obstacle: self.check_ownership(incarnation).err(),
            ..ObjectStatus::default()
        }
    }

    fn create_marker(&self, store_id: u64, claim: PrefixClaim) -> Marker {
        let cluster = &self.client.cluster;
        let (cluster_id, cluster_uid) =
            (cluster.config.cluster_id.clone(), cluster.map.load().cluster_uid);
        Marker { cluster_id, cluster_uid, store_id, claim }
    }

    async fn fetch_or_create_marker(&self) -> io::Result<Option<Marker>> {
        let (marker, cluster) = (self.client.fetch_marker().await?, &self.client.cluster);
        let map = cluster.map.load_full();
        if marker.is_some()
            || map.object_store.is_some()
            || map.protocol_version < RELEASE_0_2_VERSION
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
        let marker = self.fetch_or_create_marker().await;
        self.marker.store(Arc::new(marker.map_err(|error| error.to_string())));
    }

    async fn commit_command(&self, command: StoreCommand) -> Result<()> {
        let cluster = &self.client.cluster;
        wait_for_map(cluster, commit_change(cluster, CatalogCommand::ObjectStore(command)).await?)
            .await
    }

    async fn query_node(&self, node_id: NodeId) -> Result<ObjectStatus> {
        let call = self.client.cluster.call(node_id, TrafficClass::Production, GetObjectStatus);
        timeout(QUERY_TIMEOUT, call).await?
    }

    /// A node that reached another store, or none, could not read what the others upload.
    async fn bind_store(&self, store_id: u64) -> Result<()> {
        let (map, mut owner_disks) = (self.client.cluster.map.load_full(), BTreeMap::new());
        for node_id in Vec::from_iter(map.topology.iter_members().map(|(node_id, _)| node_id)) {
            let status = self.query_node(node_id).await?;
            if status.store_id != Some(store_id) {
                return Ok(());
            }
            owner_disks.insert(node_id, status.incarnation);
        }
        let binding = StoreBinding { store_id, claim: PrefixClaim::default(), owner_disks };
        self.commit_command(StoreCommand::Bind(binding)).await
    }

    /// A new or restored disk belongs to the owner if any other disk of its cluster does.
    async fn register_disk(&self, incarnation: u64) -> Result<()> {
        let cluster = &self.client.cluster;
        let peers = Vec::from_iter(cluster.gossip.get_view().live_nodes.keys().copied());
        for peer in peers {
            if self.query_node(peer).await.is_ok_and(|status| status.is_owner_disk) {
                let node_id = cluster.config.node_id;
                return self
                    .commit_command(StoreCommand::AddOwnerDisk { node_id, incarnation })
                    .await;
            }
        }
        Ok(())
    }

    async fn write_claim(&self, store_id: u64, claim: PrefixClaim) -> Result<()> {
        let marker = self.create_marker(store_id, claim);
        let request = self.client.store.write_object(MARKER_KEY, vec![marker.encode()]);
        self.client.send_request(RequestKind::Put, request).await.map_err(SegmentError::Io)?;
        self.marker.store(Arc::new(Ok(Some(marker))));
        Ok(())
    }

    async fn advance_claim(&self, store_id: u64, previous_generation: u64) -> Result<()> {
        let token = self.client.cluster.environment.generate_random_u64();
        let claim = PrefixClaim { generation: previous_generation + 1, token };
        self.commit_command(StoreCommand::Claim(claim)).await?;
        self.write_claim(store_id, claim).await
    }

    /// Makes every earlier copy of this cluster find a claim that it has not committed.
    async fn renew_claim(&self, incarnation: u64, binding: &StoreBinding) -> Result<()> {
        self.refresh_marker().await;
        match self.check_ownership(incarnation).and_then(|()| self.get_marker()) {
            Ok(marker) if marker.claim.generation >= binding.claim.generation => {
                self.advance_claim(binding.store_id, marker.claim.generation).await
            }
            Ok(_) => self.write_claim(binding.store_id, binding.claim).await,
            Err(_) => Ok(()),
        }
    }

    /// Takes the prefix from any other copy of this cluster, on an operator's request.
    pub async fn claim_prefix(&self, incarnation: u64) -> Result<()> {
        let map = self.client.cluster.map.load_full();
        let binding = map.object_store.as_ref().ok_or_else(|| {
            RequestError::invalid_request("the cluster has not started to use an object store")
        })?;
        let marker = self.client.fetch_marker().await.map_err(SegmentError::Io)?;
        if marker.is_some() {
            check_marker(marker.as_ref(), &map).map_err(RequestError::invalid_request)?;
        }
        let node_id = self.client.cluster.config.node_id;
        self.commit_command(StoreCommand::AddOwnerDisk { node_id, incarnation }).await?;
        let generation = marker.map_or(0, |marker| marker.claim.generation);
        // The previous owner can have committed one claim that it has not written.
        self.advance_claim(binding.store_id, binding.claim.generation.max(generation + 1)).await
    }

    /// Runs on each storage node.
    pub async fn maintain_ownership(&self, get_incarnation: impl Fn() -> u64) {
        let cluster = &self.client.cluster;
        let interval_ms = cluster.config.object_deletion_delay_ms / CLAIMS_PER_GRACE_PERIOD;
        let claim_interval =
            Duration::from_millis(interval_ms).clamp(CLAIM_INTERVALS[0], CLAIM_INTERVALS[1]);
        let (mut refresh_time, mut claim_time) = (Instant::now(), Instant::now());
        loop {
            let incarnation = get_incarnation();
            if self.check_ownership(incarnation).is_err()
                || refresh_time.elapsed() > REFRESH_INTERVAL
            {
                refresh_time = Instant::now();
                self.refresh_marker().await;
            }
            let first_node_id = cluster.gossip.get_view().live_nodes.keys().next().copied();
            let is_first_node = first_node_id == Some(cluster.config.node_id);
            let result = match (&cluster.map.load_full().object_store, self.get_marker()) {
                (None, Ok(marker)) if is_first_node => self.bind_store(marker.store_id).await,
                (Some(_), _) if !self.is_owner_disk(incarnation) => {
                    self.register_disk(incarnation).await
                }
                (Some(binding), _) if is_first_node && claim_time.elapsed() > claim_interval => {
                    claim_time = Instant::now();
                    self.renew_claim(incarnation, binding).await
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
