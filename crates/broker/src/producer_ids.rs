//! InitProducerId.

use forklog_access::OriginTracker;
use forklog_cluster::protocol::AllocateProducerId;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{InitProducerIdRequest, InitProducerIdResponse};

use crate::client::Client;
use crate::transactions::initialize_producer;

/// Any shard can issue the ID of a producer without transactions, so this needs no controller.
pub(crate) async fn allocate_producer_id(
    client: &Client,
    tracker: &OriginTracker,
    version: i16,
    request: InitProducerIdRequest,
) -> InitProducerIdResponse {
    if let Some(transactional_id) = &request.transactional_id {
        return initialize_producer(client, tracker, version, transactional_id, &request).await;
    }
    let response = InitProducerIdResponse::default().with_producer_epoch(-1);
    let (access, view) = (&client.access, client.access.cluster.gossip.get_view().clone());
    let mut shard_ids = client.broker.replicas.list_led_shards();
    if shard_ids.is_empty() {
        shard_ids.extend(
            (0..access.cluster.map.load().topology.active_shard_count)
                .filter(|&id| view.get_shard(id).leader.is_some()),
        );
    }
    let choice = access.cluster.environment.generate_random_u64() as usize % shard_ids.len().max(1);
    let shard_id = shard_ids.get(choice).copied().unwrap_or(0);
    match access
        .cluster
        .call_shard_leader(
            client.get_class(),
            shard_id,
            AllocateProducerId { shard_id, class: client.get_class() },
        )
        .await
    {
        Ok(producer_id) => response.with_producer_id(producer_id.into()).with_producer_epoch(0),
        Err(_) => response.with_error_code(ResponseError::CoordinatorLoadInProgress.code()),
    }
}
