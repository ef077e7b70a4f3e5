//! Reports the final end offsets of deleted topics and of closed forks.

use forklog_cluster::protocol::{CloseFork, GetTopicEnd};
use forklog_cluster::{Result, TrafficClass};
use forklog_core::shard::ShardCommand;
use forklog_replication::Priority;

use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(crate) async fn read_topic_end(service: &ShardService, request: GetTopicEnd) -> Result<i64> {
    let GetTopicEnd { shard_id, topic_id, split_count } = request;
    let find_end = move |machine: &mut ShardMachine, _| {
        machine.shard.check_split_count(split_count)?;
        let logs = machine.shard.get_logs(topic_id).iter();
        Ok(logs.map(|(_, log)| log.get_end_offset()).fold(0, i64::max))
    };
    service.router.host_for(shard_id).read_confirmed(Priority::High, shard_id, find_end).await?
}

pub(crate) async fn close_fork(service: &ShardService, request: CloseFork) -> Result<i64> {
    let CloseFork { shard_id, fork_id, drop_index, sources } = request;
    let (priority, command) =
        (TrafficClass::Fork.get_priority(), ShardCommand::CloseFork { fork_id, drop_index });
    service.commit_to_shard(priority, shard_id, &command).await?;
    let find_end = move |machine: &mut ShardMachine, _| {
        // The pin table counts a closing fork as live, so a missing log was never written.
        sources.iter().try_fold(0, |end, source| {
            Ok(machine.shard.get_offsets(source, u64::MAX)?.end.max(end))
        })
    };
    service.router.host_for(shard_id).read_confirmed(priority, shard_id, find_end).await?
}
