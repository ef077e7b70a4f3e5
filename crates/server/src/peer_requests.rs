//! Passes each peer request to the layer that answers it.

mod connections;
mod guests;
mod node_report;
mod outdated_peers;
mod storage;

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::protocol::{
    AwaitMap, CatalogQuery, ControllerRequest, GetMap, GetReport, GetTraffic, Relay, Report,
    Request, RevokeLeases, ShardRequest, encode_error, respond, respond_now,
};
use forklog_cluster::{Cluster, RequestError, create_node_report, handle_report, wait_for_map};
use forklog_core::{NodeId, decode};
use forklog_operations::handle_record_request;
use forklog_replication::{Channel, RequestPermit, RpcHandler};

pub(crate) use self::connections::serve_peer;
use crate::services::Services;

/// A node that the map lacks has either just joined, or is of a history that a forced recovery has abandoned.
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
        | Request::ShardCache(_)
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
            Request::AnnounceSplit(request) => respond_now(request, |announcement| {
                forklog_cluster::accept_announced_split(cluster, announcement);
                Ok(())
            }),
            Request::RecordCatalogIndex(request) => respond_now(request, |request| {
                cluster.record_catalog_index(request.index);
                Ok(())
            }),
            Request::GetProcessTime(request) => {
                respond_now(request, |_| Ok(cluster.get_process_time()))
            }
            Request::GetMetadataAge(request) => {
                respond_now(request, |request| Ok(cluster.get_metadata_age(request.slot)))
            }
            Request::GetProducerEventAge(request) => respond_now(request, |request| {
                Ok(cluster.get_producer_event_age(request.key, request.event))
            }),
            Request::CountCoordinatorLookups(request) => respond_now(request, |request| {
                Ok(cluster.count_local_lookups(request.key, request.max_age))
            }),
            Request::GetMap(request) => respond_now(request, |GetMap| Ok(cluster.map.load_full())),
            Request::GetMapState(request) => respond_now(request, |_| Ok(cluster.get_map_state())),
            Request::GetGrantorState(request) => {
                respond_now(request, |_| Ok(cluster.get_grantor_state()))
            }
            Request::GetNodeHealth(request) => {
                respond_now(request, |_| Ok(self.access.get_node_health()))
            }
            Request::GetThroughput(request) => {
                respond_now(request, |_| Ok(self.operations.throughput.load_full()))
            }
            Request::GetTraffic(request) => respond_now(request, |GetTraffic { after_ms }| {
                Ok(self.operations.traffic.list_samples(after_ms))
            }),
            Request::ChangeLostPositions(request) => respond_now(request, |_| Ok(())),
            Request::ExchangeOpenPositions(request) => respond_now(request, |_| Ok(Vec::new())),
            Request::GetReaderStates(request) => respond_now(request, |_| Ok(Vec::new())),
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
