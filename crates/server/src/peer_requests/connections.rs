//! Inbound peer connections.

use std::sync::Arc;

use forklog_admission::MemoryUse;
use forklog_cluster::{get_pool, handle_disconnection};
use forklog_env::{Pool, Stream};
use forklog_replication::{Channel, serve_rpc};
use futures::future::OptionFuture;

use super::guests::serve_guest;
use super::outdated_peers::wait_for_outdated_replay_node;
use crate::services::Services;

/// Hands an inbound peer connection to the pool and the component of its channel.
pub(crate) fn serve_peer(services: &Arc<Services>, stream: Box<dyn Stream>) {
    let services = services.clone();
    services.cluster.environment.clone().spawn(Pool::Background, async move {
        let connection = match services.cluster.accept_peer(stream).await {
            Ok(connection) if connection.is_guest => {
                return serve_guest(services, connection).await;
            }
            Ok(connection) => connection,
            Err(error) => return tracing::warn!(%error, "refused a peer connection"),
        };
        let storage = services.get_storage();
        let controller = storage.and_then(|storage| storage.controller.get_replica());
        match (connection.channel, storage, controller) {
            (Channel::ShardRaft | Channel::BulkRaft, Some(storage), _) => {
                storage.shards.router.accept_link(connection)
            }
            (Channel::ControllerRaft, _, Some(replica)) => replica.host.accept_link(connection),
            (channel, ..) if channel.is_raft() => {
                tracing::debug!(connection.peer, ?channel, "this node has no such replica")
            }
            (channel, ..) => {
                services.cluster.environment.clone().spawn(get_pool(channel), async move {
                    let peer = connection.peer;
                    let reserve_memory = |byte_count| {
                        let reserve = || {
                            services.admission.memory.reserve_bytes(
                                channel as u64,
                                MemoryUse::PeerRequest,
                                byte_count,
                            )
                        };
                        OptionFuture::from((get_pool(channel) == Pool::Fork).then(reserve))
                    };
                    let refusal =
                        wait_for_outdated_replay_node(&services.cluster, peer, connection.version);
                    let result = tokio::select! {
                        biased;
                        () = refusal => Ok(()),
                        result = serve_rpc(connection, services.clone(), reserve_memory) => result,
                    };
                    if channel == Channel::ControlRpc {
                        handle_disconnection(&services.cluster, peer);
                        if let Some(storage) = services.get_storage() {
                            storage.controller.handle_disconnection(peer);
                        }
                    }
                    tracing::debug!(?channel, ?result, "an inbound RPC connection ended");
                })
            }
        }
    });
}
