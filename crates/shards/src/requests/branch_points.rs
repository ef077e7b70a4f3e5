//! Reads the offsets of a branch point from the shards that this node leads.

use forklog_cluster::RequestError;
use forklog_cluster::protocol::{GetEndOffsets, ListProductionOffsets, ResponseTo};
use forklog_core::LogId;
use forklog_groups::list_stored_groups;
use forklog_replication::Priority;
use futures::future::try_join_all;

use crate::group_offsets::copy_offsets;
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Bounds one call on the shard host.
const LOGS_PER_READ: usize = 256;

/// The leader's lease suffices, since an older offset only repeats input.
pub(crate) async fn list_production_offsets(
    service: &ShardService,
    ListProductionOffsets { split_counts, topic_ids }: ListProductionOffsets,
) -> ResponseTo<ListProductionOffsets> {
    let list_groups = |(shard_id, split_count)| {
        let read_page = move |key| async move {
            let list = move |machine: &mut ShardMachine, _, _| {
                let check =
                    machine.shard.check_released_count(split_count).map_err(RequestError::from);
                Some(check.map(|()| machine.shard.get_groups().list_groups_from(&key)))
            };
            service
                .router
                .host_for(shard_id)
                .read_leased_or_confirmed(Priority::Low, shard_id, list)
                .await?
        };
        list_stored_groups("", |key| key.namespace.is_empty(), read_page)
    };
    let groups = try_join_all(split_counts.into_iter().map(list_groups)).await?;
    let groups = groups.into_iter().flatten().map(|(key, group)| {
        let is_selected = |topic_id: &_| topic_ids.contains(topic_id);
        let mut offsets = copy_offsets(service, (&key, &group), is_selected);
        // A negative offset, such as -1, means that the group has none.
        offsets.retain(|copied| copied.offset >= 0);
        (key.group_id, offsets)
    });
    Ok(groups.filter(|(_, offsets)| !offsets.is_empty()).collect())
}

pub(crate) async fn read_end_offsets(
    service: &ShardService,
    GetEndOffsets { shards, requires_quorum }: GetEndOffsets,
) -> ResponseTo<GetEndOffsets> {
    let mut reads = Vec::new();
    for (shard_id, log_ids) in shards {
        for log_ids in log_ids.chunks(LOGS_PER_READ).map(<[_]>::to_vec) {
            let read = move |machine: &mut ShardMachine, _, is_confirmed: bool| {
                let get_end = |&id: &LogId| Some((id, machine.shard.get_log(id)?.get_end_offset()));
                let check_log =
                    |id: &LogId| machine.shard.check_partition(id.owner_id, id.partition);
                (is_confirmed || !requires_quorum).then(|| {
                    log_ids
                        .iter()
                        .try_for_each(check_log)
                        .map(|()| Vec::from_iter(log_ids.iter().filter_map(get_end)))
                })
            };
            reads.push(service.router.host_for(shard_id).read_leased_or_confirmed(
                Priority::Low,
                shard_id,
                read,
            ));
        }
    }
    Ok(try_join_all(reads).await?.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}
