//! Decides whose connections count as those of a member. Node N is the process that answers at this
//! node's address for N, unless it belongs to another cluster.

use std::io;
use std::sync::atomic::Ordering;

use forklog_core::NodeId;
use forklog_core::membership::TopologyError;
use forklog_env::Stream;
use forklog_replication::{PeerConnection, ProcessIdentity, accept_peer};

use crate::cluster::Cluster;

/// How a process that names a `node_id` relates to the one at the address of that ID.
#[derive(Debug, PartialEq, Eq)]
pub enum PeerVerification {
    Verified,
    /// Another process of this cluster runs with the ID, at this address.
    Duplicate(String),
    /// Neither the process nor a member answers at this address.
    Unconfirmed(String),
    UnknownAddress,
}

impl Cluster {
    pub fn get_process_identity(&self) -> ProcessIdentity {
        self.peers.dialer.process.get_identity()
    }

    /// Returns the `cluster_uid` of the last other cluster that has dialed this process as its member.
    pub fn get_claiming_cluster_uid(&self) -> Option<u64> {
        Some(self.claiming_cluster_uid.load(Ordering::Relaxed)).filter(|uid| *uid != 0)
    }

    async fn check_member(&self, connection: &mut PeerConnection) -> Result<(), String> {
        let PeerConnection { peer, identity, own_identity, .. } = *connection;
        if identity.is_foreign_to(&own_identity) {
            self.claiming_cluster_uid.store(identity.cluster_uid, Ordering::Relaxed);
            return Err(format!(
                "it belongs to another cluster with the same cluster_id: its cluster UID is \
                 {:016x}, not {:016x}",
                identity.cluster_uid, own_identity.cluster_uid
            ));
        }
        let is_same_cluster =
            own_identity.cluster_uid != 0 && identity.cluster_uid == own_identity.cluster_uid;
        let is_rpc = !connection.channel.is_raft();
        let may_be_unregistered = is_same_cluster && is_rpc;
        // A replay node registers each new address through the controller, over such a connection.
        if may_be_unregistered && self.map.load().replay.nodes.contains_key(&peer) {
            return Ok(());
        }
        match self.peers.verify_process(peer, identity).await {
            PeerVerification::Verified => Ok(()),
            // It has joined after this node's map.
            PeerVerification::UnknownAddress if may_be_unregistered => Ok(()),
            PeerVerification::UnknownAddress => Err("its address is not known yet".into()),
            PeerVerification::Duplicate(address) => Err(describe_duplicate(peer, &address)),
            PeerVerification::Unconfirmed(address) => Err(format!(
                "that process does not answer at {address}, the address of its node_id"
            )),
        }
    }

    /// Reads the handshake of an inbound connection. The result is either a member's, or a
    /// [guest's](PeerConnection::is_guest).
    pub async fn accept_peer(&self, stream: Box<dyn Stream>) -> io::Result<PeerConnection> {
        let mut connection = accept_peer(&self.peers.dialer, stream).await?;
        if !connection.is_guest {
            if let Err(reason) = self.check_member(&mut connection).await {
                return Err(connection.refuse(reason).await);
            }
            self.peers.dialer.process.record_member(connection.identity);
        }
        Ok(connection)
    }
}

pub fn describe_duplicate(node_id: NodeId, address: &str) -> String {
    TopologyError::NodeIdInUse { node_id, peer_address: address.into() }.to_string()
}
