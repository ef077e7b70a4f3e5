//! Requests about idempotent producers.

use forklog_cluster::protocol::{AllocateProducerId, ListEarlierBatches};
use forklog_cluster::{Result, TrafficClass, convert_batch_error};
use forklog_core::Feature;
use forklog_core::shard::{
    EarlierBatch, ShardCommand, ShardOutput, TransactionError, tag_producer_id,
};
use forklog_kafka::records::BatchHeader;

use crate::machine::ShardMachine;
use crate::producer_ids::wait_for_next_second;
use crate::service::ShardService;

pub(super) async fn allocate_producer_id(
    service: &ShardService,
    AllocateProducerId { shard_id, class }: AllocateProducerId,
) -> Result<i64> {
    let needs_tag = service.cluster.supports(Feature::TaggedProducerIds);
    let plain_id = loop {
        let command = ShardCommand::AllocateProducerId {
            time_ms: service.cluster.gossip.get_view().clock.get_time_ms(),
            needs_tag,
            is_fork_work: needs_tag && class != TrafficClass::Production,
        };
        match service.commit_to_shard(class.get_priority(), shard_id, &command).await? {
            ShardOutput::ProducerId(plain_id) => break plain_id,
            ShardOutput::TransactionRefused(TransactionError::NoProducerId) => {
                wait_for_next_second(&service.cluster).await;
            }
            output => unreachable!("an allocation returned {output:?}"),
        }
    };
    let cluster_uid = service.cluster.map.load().cluster_uid;
    Ok(if cluster_uid == 0 { plain_id } else { tag_producer_id(plain_id, cluster_uid, needs_tag) })
}

pub(super) async fn list_earlier_batches(
    service: &ShardService,
    ListEarlierBatches { shard_id, class, log_id, header, session_id }: ListEarlierBatches,
) -> Result<Vec<EarlierBatch>> {
    let header = BatchHeader::parse(&header).map_err(convert_batch_error)?;
    let list_batches = move |machine: &mut ShardMachine| {
        machine.shard.list_earlier_epoch_batches(log_id, &header, session_id)
    };
    service.access_shard(class.get_priority(), shard_id, list_batches).await
}
