//! The steps of a split that run on the parent's leader.

use bytes::Bytes;
use forklog_cluster::protocol::{CheckSplitSize, ExportSplit, IsSplitFrozen};
use forklog_cluster::{RequestError, Result};
use forklog_core::ShardId;
use forklog_core::fork::is_base_id;
use forklog_core::shard::{ShardCommand, SplitCommand};
use forklog_replication::{Priority, ReplicaError};
use tokio::time::sleep;

use super::POLL_INTERVAL;
use crate::machine::ShardMachine;
use crate::service::ShardService;

/// Waits until the checkpoint that an applied command has requested is durable.
async fn wait_for_checkpoint(service: &ShardService, shard_id: ShardId) -> Result<()> {
    let mut required_index = None;
    loop {
        let read_indexes = |machine: &mut ShardMachine| {
            let is_taken = !machine.shard.is_checkpoint_requested();
            (is_taken.then_some(machine.seal_index), machine.durable_index)
        };
        let (seal_index, durable_index) =
            service.access_shard(Priority::High, shard_id, read_indexes).await?;
        required_index = required_index.or(seal_index);
        if required_index.is_some_and(|index| index <= durable_index) {
            return Ok(());
        }
        if !service.list_led_shards().contains(&shard_id) {
            return Err(ReplicaError::NotLeader.into());
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn export_split(service: &ShardService, request: ExportSplit) -> Result<Bytes> {
    let ExportSplit { parent_id, split, is_final } = request;
    release_splits(service, parent_id).await?;
    let command =
        if is_final { SplitCommand::Freeze(split) } else { SplitCommand::RequestCheckpoint };
    service.commit_to_shard(Priority::High, parent_id, &ShardCommand::Split(command)).await?;
    wait_for_checkpoint(service, parent_id).await?;
    let snapshot = service.router.host_for(parent_id).read_snapshot(parent_id).await;
    snapshot.ok_or_else(|| RequestError::timed_out("no checkpoint is readable"))
}

/// The last export has the whole checkpoint, so the freeze lasts in proportion to the shard's logs.
/// Those of topics do not count, since only a split can reduce them.
pub(crate) async fn check_tail_count(
    service: &ShardService,
    CheckSplitSize { shard_id, is_started }: CheckSplitSize,
) -> Result<()> {
    const STARTED_SPLIT_FACTOR: u64 = 4;
    let (map, limit) = (service.cluster.map.load_full(), service.cluster.config.max_split_tails);
    let count_tails = move |ShardMachine { shard, .. }: &mut ShardMachine| {
        let owner_ids = shard.iter_owners(0).map(|(owner_id, _)| owner_id);
        let fork_ids = owner_ids.filter(|&id| !is_base_id(id) && map.get_topic_by_id(id).is_none());
        fork_ids.map(|id| shard.get_logs(id).len() as u64).sum::<u64>()
    };
    let tail_count = service.access_shard(Priority::High, shard_id, count_tails).await?;
    if tail_count > limit.saturating_mul(if is_started { STARTED_SPLIT_FACTOR } else { 1 }) {
        return Err(RequestError::refused(format!(
            "shard {shard_id} has {tail_count} tails (written partitions of forks), and \
             max_split_tails is {limit}; its split would stop appends for too long, so drop idle \
             forks first, or raise that setting"
        )));
    }
    Ok(())
}

pub(crate) async fn is_split_frozen(
    service: &ShardService,
    request: IsSplitFrozen,
) -> Result<bool> {
    let has_split = move |machine: &mut ShardMachine| {
        let mut splits = machine.shard.get_splits().iter();
        splits.any(|split| split.child_id == request.child_id && !split.is_abandoned())
    };
    service.access_shard(Priority::High, request.shard_id, has_split).await
}

/// Deletes what the finished splits of `parent_id` have moved.
pub(super) async fn release_splits(service: &ShardService, parent_id: ShardId) -> Result<()> {
    loop {
        let map = service.cluster.map.load_full();
        let find_split = move |machine: &mut ShardMachine| {
            machine.shard.find_releasable_split(map.get_recorded_splits(parent_id))
        };
        let Some(split) = service.access_shard(Priority::High, parent_id, find_split).await? else {
            return Ok(());
        };
        let command = ShardCommand::Split(SplitCommand::Release(split));
        service.commit_to_shard(Priority::High, parent_id, &command).await?;
    }
}
