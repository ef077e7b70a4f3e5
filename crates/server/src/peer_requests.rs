//! Passes each peer request to the layer that answers it.

mod guests;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_access::handle_direct_append;
use forklog_admission::{ForkWork, MemoryUse};
use forklog_cluster::protocol::{
    AwaitMap, CatalogQuery, ChangeLostPositions, ControllerRequest, DirectAppendWithAttempt,
    ForwardAppendsWithAttempts, ForwardDeleteRecords, GetMap, GetReport, GetTraffic,
    PromoteWithFencing, Relay, Report, Request, RevokeLeases, ShardRequest, encode_error, respond,
    respond_now,
};
use forklog_cluster::{
    Cluster, DiskReport, LedShard, LocalNode, NodeReport, RequestError, create_node_report,
    get_pool, handle_disconnection, handle_report, wait_for_map,
};
use forklog_core::{NodeId, decode};
use forklog_env::{Pool, Stream};
use forklog_operations::handle_record_request;
use forklog_replication::{Channel, RequestPermit, RpcHandler, serve_rpc};
use forklog_shards::answer_promotion_query;
use futures::FutureExt;
use futures::future::OptionFuture;

use self::guests::serve_guest;
use crate::services::{Services, StorageServices};

/// A node that the map lacks has either just joined, or is of a history that a restore has abandoned.
/// So it reaches no shard, changes nothing in the catalog, and gets no confirmation of its map.
fn check_sender(cluster: &Cluster, sender: NodeId, request: &Request) -> Result<(), RequestError> {
    let needs_membership = match request {
        Request::Controller(request) => matches!(
            request,
            ControllerRequest::Commit(_)
                | ControllerRequest::CommitGuarded(_)
                | ControllerRequest::Query(CatalogQuery::GetMapVersion(_))
        ),
        Request::Shard(_)
        | Request::Mirror(_)
        | Request::PromoteWithFencing(_)
        | Request::ForwardAppends(_)
        | Request::ForwardAppendsWithAttempts(_)
        | Request::ForwardGroupRequest(_)
        | Request::ForwardDeleteRecords(_) => true,
        _ => false,
    };
    let map = cluster.map.load();
    if needs_membership && map.version > 0 && map.get_node_state(sender).is_none() {
        let node_id = cluster.config.node_id;
        return Err(RequestError::not_leader(format!(
            "the cluster map of node {node_id} lacks node {sender}"
        )));
    }
    Ok(())
}

#[async_trait]
impl RpcHandler for Services {
    async fn handle_request(self: Arc<Self>, peer: NodeId, encoded: Bytes) -> io::Result<Bytes> {
        self.handle_reserved_request(peer, encoded, None).await
    }

    async fn handle_reserved_request(
        self: Arc<Self>,
        peer: NodeId,
        encoded: Bytes,
        mut permit: RequestPermit,
    ) -> io::Result<Bytes> {
        let cluster = &self.cluster;
        let (peer, decoded) = match decode(&encoded)? {
            Request::Relay(Relay { sender, receiver, request, .. })
                if receiver == cluster.config.node_id =>
            {
                (sender, decode(&request)?)
            }
            decoded => (peer, decoded),
        };
        if let Err(error) = check_sender(cluster, peer, &decoded) {
            return Ok(encode_error(error));
        }
        Ok(match decoded {
            Request::Report(Report { report, wall_time_ms }) => {
                handle_report(cluster, peer, report, wall_time_ms);
                Bytes::new()
            }
            Request::Relay(Relay { receiver, channel, request, .. }) => {
                // A group request can wait for later ones.
                drop((request, permit.take_if(|_| channel == Channel::GroupRpc)));
                let response = cluster.peers.call_encoded(receiver, channel, encoded).await;
                response.unwrap_or_else(encode_error)
            }
            Request::GetReport(request) => respond_now(request, |GetReport| {
                Ok((create_node_report(cluster), cluster.environment.get_wall_time_ms()))
            }),
            Request::AwaitMap(request) => {
                respond(request, |AwaitMap { version }| wait_for_map(cluster, version)).await
            }
            Request::GetMap(request) => respond_now(request, |GetMap| Ok(cluster.map.load_full())),
            Request::GetMapState(request) => respond_now(request, |_| Ok(cluster.get_map_state())),
            Request::GetTraffic(request) => respond_now(request, |GetTraffic { after_ms }| {
                Ok(self.operations.traffic.list_samples(after_ms))
            }),
            Request::ChangeLostPositions(request) => {
                respond(request, |ChangeLostPositions { changes }| {
                    self.broker.lost_positions.apply_changes(changes).map(Ok)
                })
                .await
            }
            Request::GetReaderStates(request) => {
                let positions = &self.broker.lost_positions;
                respond(request, |request| positions.get_reader_states(request.keys)).await
            }
            Request::ExchangeOpenPositions(request) => {
                let positions = &self.broker.lost_positions;
                respond(request, |request| positions.exchange_open_positions(request).map(Ok)).await
            }
            Request::Shard(ShardRequest::Records(request)) => {
                handle_record_request(&self.access, *request).await
            }
            Request::RevokeLeases(request) => {
                respond_now(request, |RevokeLeases { holder, fork_ids }| {
                    self.access.directory.revoke_leases(holder, &fork_ids)
                })
            }
            request => match self.get_storage() {
                Some(storage) => {
                    drop(encoded);
                    self.handle_storage_request(storage, peer, request, permit).await
                }
                None => encode_error(RequestError::not_leader("a replay node has no replica")),
            },
        })
    }
}

impl Services {
    /// A storage node paces its clients' requests where they arrive. A replay node sees no production,
    /// so their queries are paced here. Appends, reads and group requests have their own admission.
    async fn admit_replay_node_query(&self, peer: NodeId, request: &ShardRequest) {
        let (principal_key, work) = match request {
            // The second change is the fork's drop, which asks no shard.
            ShardRequest::QueryPoints(query) => {
                (query.principal_key, &[ForkWork::CatalogChange; 2][..])
            }
            ShardRequest::GetHoldings(_)
            | ShardRequest::GetGroupOffsets(_)
            | ShardRequest::ListGroupOffsets(_)
            | ShardRequest::AllocateProducerId(_)
            | ShardRequest::GetStops(_) => (u64::from(peer), &[ForkWork::Request][..]),
            _ => return,
        };
        if self.cluster.map.load().replay.nodes.contains_key(&peer) {
            let admission = self.admission.clone();
            let admit_query = async move {
                for &work in work {
                    admission.pacer.admit_work(principal_key, work).await;
                }
            };
            self.cluster.environment.spawn_with_handle(Pool::Fork, admit_query).await;
        }
    }

    async fn handle_storage_request(
        &self,
        storage: &StorageServices,
        peer: NodeId,
        request: Request,
        permit: RequestPermit,
    ) -> Bytes {
        match request {
            Request::PromoteWithFencing(request) => {
                respond(request, |PromoteWithFencing { mut query, fencing }| {
                    query.fencing = Some(fencing);
                    answer_promotion_query(&storage.shards, query)
                })
                .await
            }
            Request::Shard(ShardRequest::DirectAppend(request)) => {
                respond(request, |request| handle_direct_append(&self.access, request, None)).await
            }
            Request::Shard(ShardRequest::DirectAppendWithAttempt(request)) => {
                respond(request, |DirectAppendWithAttempt { append, attempt }| {
                    handle_direct_append(&self.access, append, Some(attempt))
                })
                .await
            }
            Request::Shard(request) => {
                self.admit_replay_node_query(peer, &request).await;
                storage.shards.handle_request(request).await
            }
            Request::Mirror(request) => {
                storage.shards.clone().handle_mirror_request(peer, request).await
            }
            Request::Controller(request) => storage.controller.handle_request(request).await,
            Request::Membership(request) => storage.membership.handle_request(peer, request).await,
            Request::ForwardAppends(request) => {
                let (receiver, appender) = (&storage.append_receiver, &self.access.appender);
                respond(request, |message| receiver.append_message(appender, message)).await
            }
            Request::ForwardAppendsWithAttempts(request) => {
                respond(request, |ForwardAppendsWithAttempts { mut message, attempts }| {
                    for (append, attempt) in message.appends.iter_mut().zip(attempts) {
                        append.attempt = attempt;
                    }
                    storage.append_receiver.append_message(&self.access.appender, message)
                })
                .await
            }
            Request::ForwardGroupRequest(request) => {
                respond(request, |request| self.broker.answer_forwarded_request(request, permit))
                    .await
            }
            Request::GetMapForReplayNode(request) => respond_now(request, |request| {
                self.cluster.check_replay_authentication(request.requires_authentication)?;
                Ok(self.cluster.map.load_full())
            }),
            Request::ForwardDeleteRecords(request) => {
                respond(request, |ForwardDeleteRecords { guard, starts }| {
                    self.access.appender.delete_records(guard, starts)
                })
                .await
            }
            Request::Report(_)
            | Request::Relay(_)
            | Request::GetReport(_)
            | Request::AwaitMap(_)
            | Request::GetMap(_)
            | Request::GetMapState(_)
            | Request::GetTraffic(_)
            | Request::RevokeLeases(_)
            | Request::ExchangeOpenPositions(_)
            | Request::GetReaderStates(_)
            | Request::ChangeLostPositions(_) => unreachable!("every node answers it"),
        }
    }
}

impl LocalNode for Services {
    fn complete_report(&self, report: &mut NodeReport) {
        let Some(storage) = self.get_storage() else { return };
        let (shards, controller) =
            (storage.shards.host.get_status(), storage.controller.get_status());
        let led_shards = shards.iter().filter(|(_, status)| status.is_established_leader);
        report.led_shards.extend(led_shards.map(|(&shard_id, status)| LedShard {
            shard_id,
            term: status.term,
            in_sync_replicas: status.in_sync_replicas.clone(),
        }));
        report.controller_term = controller
            .values()
            .find(|status| status.is_established_leader)
            .map(|status| status.term);
        let (statuses, node_id) =
            (shards.values().chain(controller.values()), self.cluster.config.node_id);
        let recovering = statuses
            .filter(|status| status.is_recovering && status.configuration.is_voter(node_id));
        report.recovering_replica_count = recovering.count() as u32;
        report.damaged_segment_count = storage.shards.count_damaged_segments();
        report.catalog_index = report.catalog_index.max(storage.shards.get_catalog_index());
        report.disk = DiskReport::clone(&storage.shards.disk_report.load());
        report.is_memory_exhausted = self.admission.memory.is_exhausted();
    }
}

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
            (Channel::ShardRaft, Some(storage), _) => storage.shards.host.accept_link(connection),
            (Channel::ControllerRaft, _, Some(replica)) => replica.host.accept_link(connection),
            (channel @ (Channel::ShardRaft | Channel::ControllerRaft), ..) => {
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
                    let result = serve_rpc(connection, services.clone(), reserve_memory).await;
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
