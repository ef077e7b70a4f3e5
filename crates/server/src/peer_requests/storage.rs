//! The requests that only a storage node answers.

use bytes::Bytes;
use forklog_access::{handle_direct_append, handle_shard_append};
use forklog_admission::ForkWork;
use forklog_cluster::protocol::{
    DirectAppendWithAttempt, ForwardAppendsWithAttempts, ForwardDeleteRecords, Request,
    ShardRequest, respond, respond_now,
};
use forklog_core::NodeId;
use forklog_env::Pool;
use forklog_replication::RequestPermit;

use crate::services::{Services, StorageServices};

impl Services {
    /// A storage node paces its clients' requests where they arrive. A replay node sees no production,
    /// so their queries are paced here. Appends, reads and group requests have their own admission.
    async fn admit_replay_node_query(&self, peer: NodeId, request: &ShardRequest) {
        let (principal_key, work) = match request {
            // The second change is the fork's drop, which asks no shard.
            ShardRequest::QueryPoints(query) => {
                (query.principal_key, &[ForkWork::CatalogChange; 2][..])
            }
            ShardRequest::CoordinateTransaction(request) if !request.key.is_production() => {
                (u64::from(peer), &[ForkWork::Request][..])
            }
            ShardRequest::GetHoldings(_)
            | ShardRequest::GetGroupOffsets(_)
            | ShardRequest::ListGroupOffsets(_)
            | ShardRequest::RecordBranchTopicDeletion(_)
            | ShardRequest::AllocateProducerId(_)
            | ShardRequest::GetCoordinatorState(_)
            | ShardRequest::ListCoordinatorStates(_)
            | ShardRequest::DescribeProducers(_)
            | ShardRequest::GetHistoryPositions(_)
            | ShardRequest::ListTransactionWrites(_)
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

    pub(super) async fn handle_storage_request(
        &self,
        storage: &StorageServices,
        peer: NodeId,
        request: Request,
        permit: RequestPermit,
    ) -> Bytes {
        match request {
            Request::Shard(ShardRequest::DirectAppend(request)) => {
                respond(request, |request| handle_direct_append(&self.access, request)).await
            }
            Request::Shard(ShardRequest::AppendToShard(request)) => {
                respond(request, |request| handle_shard_append(&self.access, request)).await
            }
            Request::Shard(ShardRequest::DirectAppendWithAttempt(request)) => {
                respond(request, |DirectAppendWithAttempt { append, .. }| {
                    handle_direct_append(&self.access, append)
                })
                .await
            }
            Request::Shard(request) => {
                self.admit_replay_node_query(peer, &request).await;
                storage.shards.handle_request(request).await
            }
            Request::ShardCache(request) => {
                storage.shards.clone().handle_shard_cache_request(peer, request).await
            }
            Request::Controller(request) => storage.controller.handle_request(request).await,
            Request::Membership(request) => storage.membership.handle_request(peer, request).await,
            Request::ForwardAppends(request) => {
                let (receiver, appender) = (&storage.append_receiver, &self.access.appender);
                respond(request, |message| {
                    receiver.append_message(&self.access.cluster, appender, message)
                })
                .await
            }
            Request::ForwardAppendsWithAttempts(request) => {
                respond(request, |ForwardAppendsWithAttempts { message, .. }| {
                    storage.append_receiver.append_message(
                        &self.access.cluster,
                        &self.access.appender,
                        message,
                    )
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
            | Request::AnnounceSplit(_)
            | Request::GetMap(_)
            | Request::GetMapState(_)
            | Request::GetGrantorState(_)
            | Request::RecordCatalogIndex(_)
            | Request::GetProcessTime(_)
            | Request::GetMetadataAge(_)
            | Request::GetProducerEventAge(_)
            | Request::CountCoordinatorLookups(_)
            | Request::GetNodeHealth(_)
            | Request::GetThroughput(_)
            | Request::GetTraffic(_)
            | Request::RevokeLeases(_)
            | Request::ExchangeOpenPositions(_)
            | Request::GetReaderStates(_)
            | Request::ChangeLostPositions(_) => unreachable!("every node answers it"),
        }
    }
}
