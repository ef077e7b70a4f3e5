//! Requests about idempotent producers.

use forklog_cluster::protocol::{AllocateProducerId, ListEarlierBatches, RELEASE_0_3_VERSION};
use forklog_cluster::{Result, convert_batch_error};
use forklog_core::shard::{EarlierBatch, ShardCommand, ShardOutput, tag_producer_id};
use forklog_kafka::records::BatchHeader;

use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(super) async fn allocate_producer_id(
    service: &ShardService,
    AllocateProducerId { shard_id, class }: AllocateProducerId,
) -> Result<i64> {
    let command = ShardCommand::AllocateProducerId {
        time_ms: service.cluster.gossip.get_view().clock.get_time_ms(),
    };
    match service.commit_to_shard(class.get_priority(), shard_id, &command).await? {
        ShardOutput::ProducerId(plain_id) => {
            let map = service.cluster.map.load();
            // Earlier releases read the allocation time only from a plain ID.
            let can_tag = map.protocol_version >= RELEASE_0_3_VERSION && map.cluster_uid != 0;
            Ok(if can_tag { tag_producer_id(plain_id, map.cluster_uid) } else { plain_id })
        }
        output => unreachable!("an allocation returned {output:?}"),
    }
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
