//! Answers a process that has dialed an address and not a node. It can be of any cluster, so it may
//! only find the cluster and ask to join it.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::protocol::{MembershipRequest, Request, encode_error, respond_now};
use forklog_cluster::{PeerVerification, RequestError, describe_duplicate};
use forklog_core::{NodeId, decode};
use forklog_replication::{PeerConnection, ProcessIdentity, RpcHandler, serve_rpc};

use super::outdated_peers::{check_peer_version, create_memberless_map};
use crate::services::Services;

struct GuestHandler {
    services: Arc<Services>,
    identity: ProcessIdentity,
    version: u32,
}

#[async_trait]
impl RpcHandler for GuestHandler {
    async fn handle_request(self: Arc<Self>, peer: NodeId, encoded: Bytes) -> io::Result<Bytes> {
        let Self { services, identity, version } = &*self;
        let cluster = &services.cluster;
        if !identity.is_foreign_to(&cluster.get_process_identity())
            && let Err(error) = check_peer_version(cluster, *version)
        {
            match decode(&encoded)? {
                Request::GetMap(request) => {
                    return Ok(respond_now(request, |_| Ok(create_memberless_map(cluster).into())));
                }
                // Its answer prevents the formation of a second cluster.
                Request::Membership(MembershipRequest::GetFormationState(_)) => {}
                _ => return Ok(encode_error(error)),
            }
        }
        match (decode(&encoded)?, services.get_storage()) {
            (Request::GetMap(_), _) => {}
            (Request::GetMapForReplayNode(_), _) => {
                let verification = services.cluster.peers.verify_process(peer, *identity).await;
                if let PeerVerification::Duplicate(address) = verification {
                    let error = RequestError::refused(describe_duplicate(peer, &address));
                    return Ok(encode_error(error));
                }
            }
            (Request::Membership(request), Some(storage)) => {
                return Ok(storage.membership.handle_guest_request(peer, *identity, request).await);
            }
            _ => {
                return Ok(encode_error(RequestError::not_leader(
                    forklog_membership::REPLAY_NODE_REFUSAL,
                )));
            }
        }
        services.clone().handle_request(peer, encoded).await
    }
}

pub(crate) async fn serve_guest(services: Arc<Services>, connection: PeerConnection) {
    let PeerConnection { identity, version, .. } = connection;
    let handler = Arc::new(GuestHandler { services, identity, version });
    let result = serve_rpc(connection, handler, |_| async {}).await;
    tracing::debug!(?result, "a guest's connection ended");
}
