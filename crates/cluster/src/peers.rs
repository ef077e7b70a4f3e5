//! The RPC clients of a node's peers. Calls across a cut link go through a third node.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use forklog_api::{NodeConfig, NodeRole};
use forklog_core::catalog::ClusterMap;
use forklog_core::{NodeId, encode};
use forklog_env::Pool;
use forklog_replication::{
    ANY_NODE, Channel, Dialer, HANDSHAKE_TIMEOUT, ProcessIdentity, RpcClient,
};
use parking_lot::Mutex;

use crate::error::{RequestError, Result};
use crate::peer_verification::PeerVerification;
use crate::protocol::{PeerRequest, Relay, Request, decode_response, encode_request};
use crate::topology::list_peer_addresses;

pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A JoinGroup waits for the group's slowest member.
const GROUP_CALL_TIMEOUT: Duration = Duration::from_secs(3600);
/// Without progress, a storage node's call ends before the request to the store that it stands in for.
const CHUNK_CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RPC_CHANNELS: &[Channel] = &[
    Channel::ControlRpc,
    Channel::ForkRpc,
    Channel::RepairRpc,
    Channel::AppendRpc,
    Channel::GroupRpc,
    Channel::ChunkRpc,
];

pub fn get_pool(channel: Channel) -> Pool {
    match channel {
        Channel::ForkRpc | Channel::AppendRpc | Channel::GroupRpc | Channel::ChunkRpc => Pool::Fork,
        _ => Pool::Background,
    }
}

struct PeerClient {
    address: String,
    role: NodeRole,
    client: RpcClient,
    /// On the control channel, the node that relayed the last probe, or [`ANY_NODE`] for none.
    relay: AtomicU32,
    /// On the control channel, the process that last answered at `address`. Locked during a probe.
    boot_id: tokio::sync::Mutex<Option<u64>>,
}

/// Clients for each other node and each RPC channel.
pub struct Peers {
    pub dialer: Dialer,
    is_replay_node: bool,
    clients: ArcSwap<BTreeMap<(Channel, NodeId), Arc<PeerClient>>>,
    /// Each node's address in the map, and the one that it has announced in its place.
    announced_addresses: Mutex<BTreeMap<NodeId, (String, String)>>,
}

impl Peers {
    pub fn new(dialer: Dialer, config: &NodeConfig, map: &ClusterMap) -> Self {
        let peers = Self {
            dialer,
            is_replay_node: config.is_replay_node(),
            clients: ArcSwap::default(),
            announced_addresses: Mutex::default(),
        };
        peers.set_addresses(config, map);
        peers
    }

    fn create_client(&self, peer: NodeId, address: &str, channel: Channel) -> RpcClient {
        RpcClient::new(self.dialer.clone(), peer, address.into(), channel, get_pool(channel))
    }

    /// Returns each storage node's address, with the announced ones in place of outdated ones.
    pub fn list_addresses(
        &self,
        config: &NodeConfig,
        map: &ClusterMap,
    ) -> BTreeMap<NodeId, String> {
        let mut addresses = list_peer_addresses(config, &map.topology);
        let mut announced = self.announced_addresses.lock();
        announced.retain(|peer, (outdated, _)| addresses.get(peer) == Some(outdated));
        addresses.extend(announced.iter().map(|(peer, (_, address))| (*peer, address.clone())));
        addresses
    }

    /// `address` applies until the map has another than `outdated_address`, or it fails a probe.
    pub fn record_announcement(&self, peer: NodeId, outdated_address: String, address: String) {
        self.announced_addresses.lock().insert(peer, (outdated_address, address));
    }

    /// Keeps the connections to peers whose address is unchanged. Calls must not overlap.
    pub fn set_addresses(&self, config: &NodeConfig, map: &ClusterMap) {
        let mut addresses = self.list_addresses(config, map);
        let replay_nodes = map.replay.iter_registered_members();
        addresses.extend(replay_nodes.map(|(id, node)| (id, node.addresses.peer_address.clone())));
        let (previous, mut clients) = (self.clients.load(), BTreeMap::new());
        for &channel in RPC_CHANNELS {
            for (&peer, address) in addresses.iter().filter(|(id, _)| **id != self.dialer.node_id) {
                let known =
                    previous.get(&(channel, peer)).filter(|known| known.address == *address);
                let create = || {
                    Arc::new(PeerClient {
                        address: address.clone(),
                        role: match map.replay.nodes.contains_key(&peer) {
                            true => NodeRole::Replay,
                            false => NodeRole::Storage,
                        },
                        client: self.create_client(peer, address, channel),
                        relay: ANY_NODE.into(),
                        boot_id: None.into(),
                    })
                };
                clients.insert((channel, peer), known.cloned().unwrap_or_else(create));
            }
        }
        self.clients.store(Arc::new(clients));
    }

    pub fn has_address(&self, peer: NodeId) -> bool {
        self.clients.load().contains_key(&(Channel::ControlRpc, peer))
    }

    /// Compares the process with `identity`, which names the ID `peer`, with the one at that ID's
    /// address.
    pub async fn verify_process(
        &self,
        peer: NodeId,
        identity: ProcessIdentity,
    ) -> PeerVerification {
        let own_identity = self.dialer.process.get_identity();
        let boot_id = identity.boot_id;
        if peer == own_identity.node_id && boot_id != own_identity.boot_id {
            return PeerVerification::Duplicate("the contacted address".into());
        }
        let Some(known) = self.clients.load().get(&(Channel::ControlRpc, peer)).cloned() else {
            return PeerVerification::UnknownAddress;
        };
        let verify = async {
            let mut known_boot_id = known.boot_id.lock().await;
            if *known_boot_id == Some(boot_id) {
                return Some(PeerVerification::Verified);
            }
            let listener = self.dialer.probe_address(&known.address).await.ok()?;
            *known_boot_id = Some(listener.boot_id);
            if listener.boot_id == boot_id {
                return Some(PeerVerification::Verified);
            }
            let ProcessIdentity { node_id, cluster_uid, .. } = listener;
            (node_id == peer && cluster_uid != 0 && cluster_uid == own_identity.cluster_uid)
                .then(|| PeerVerification::Duplicate(known.address.clone()))
        };
        let result = tokio::time::timeout(HANDSHAKE_TIMEOUT, verify).await;
        result.ok().flatten().unwrap_or_else(|| {
            // The node can have returned to its address in the map.
            let is_failed = |id: NodeId, address: &str| id == peer && address == known.address;
            self.announced_addresses.lock().retain(|id, (_, address)| !is_failed(*id, address));
            PeerVerification::Unconfirmed(known.address.clone())
        })
    }

    /// Reports use the control channel, so it always has a recent result.
    pub fn is_link_up(&self, peer: NodeId) -> bool {
        let clients = self.clients.load();
        clients.get(&(Channel::ControlRpc, peer)).is_some_and(|known| !known.client.has_failed())
    }

    /// The node that carries the calls to `peer` while the direct link is down.
    pub fn get_relay(&self, peer: NodeId) -> Option<NodeId> {
        let clients = self.clients.load();
        let known = clients.get(&(Channel::ControlRpc, peer))?;
        let relay = known.relay.load(Ordering::Relaxed);
        (relay != ANY_NODE && known.client.has_failed()).then_some(relay)
    }

    pub(crate) fn set_relay(&self, peer: NodeId, relay: Option<NodeId>) {
        if let Some(known) = self.clients.load().get(&(Channel::ControlRpc, peer)) {
            known.relay.store(relay.unwrap_or(ANY_NODE), Ordering::Relaxed);
        }
    }

    /// The other storage nodes.
    pub fn list_ids(&self) -> Vec<NodeId> {
        let (clients, channel) = (self.clients.load(), Channel::ControlRpc);
        let peers = clients.range((channel, 0)..=(channel, NodeId::MAX));
        peers.filter(|(_, peer)| peer.role == NodeRole::Storage).map(|((_, id), _)| *id).collect()
    }

    /// Sends `request` to every peer of either role, and ignores the responses.
    pub fn broadcast(&self, channel: Channel, request: &Bytes) {
        for (_, peer) in self.clients.load().range((channel, 0)..=(channel, NodeId::MAX)) {
            peer.client.send(request.clone());
        }
    }

    pub async fn call_encoded(
        &self,
        peer: NodeId,
        channel: Channel,
        request: Bytes,
    ) -> Result<Bytes> {
        let known = self.clients.load().get(&(channel, peer)).cloned().ok_or_else(|| {
            RequestError::not_leader(format!("node {peer} is not a known member of the cluster"))
        })?;
        let timeout = match channel {
            Channel::GroupRpc => GROUP_CALL_TIMEOUT,
            Channel::ChunkRpc if !self.is_replay_node => CHUNK_CALL_TIMEOUT,
            _ => CALL_TIMEOUT,
        };
        Ok(known.client.call(request, timeout).await?)
    }

    /// Calls whichever node listens on `address`, over a connection of its own.
    pub async fn call_address<R: PeerRequest<Service: Into<Request>>>(
        &self,
        address: &str,
        request: R,
    ) -> Result<R::Response> {
        let client = self.create_client(ANY_NODE, address, Channel::RepairRpc);
        decode_response::<R>(&client.call(encode_request(request), CALL_TIMEOUT).await?)
    }

    pub async fn call<R: PeerRequest<Service: Into<Request>>>(
        &self,
        peer: NodeId,
        channel: Channel,
        request: R,
    ) -> Result<R::Response> {
        self.call_via(peer, self.get_relay(peer), channel, request).await
    }

    pub(crate) async fn call_via<R: PeerRequest<Service: Into<Request>>>(
        &self,
        peer: NodeId,
        relay: Option<NodeId>,
        channel: Channel,
        request: R,
    ) -> Result<R::Response> {
        decode_response::<R>(
            &self.call_encoded_via(peer, relay, channel, encode_request(request)).await?,
        )
    }

    pub(crate) async fn call_encoded_via(
        &self,
        peer: NodeId,
        relay: Option<NodeId>,
        channel: Channel,
        mut request: Bytes,
    ) -> Result<Bytes> {
        if relay.is_some() {
            let (sender, receiver) = (self.dialer.node_id, peer);
            request = encode(&Request::Relay(Relay { sender, receiver, channel, request }));
        }
        self.call_encoded(relay.unwrap_or(peer), channel, request).await
    }
}
