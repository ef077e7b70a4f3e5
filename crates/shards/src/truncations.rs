//! Records and reports where logs ended after a restore or a forced recovery.

use std::sync::Arc;

use forklog_cluster::protocol::FindTruncationEnd;
use forklog_cluster::{Cluster, Result};
use forklog_core::encode;
use forklog_core::shard::{ReadError, Shard, ShardCommand};
use forklog_replication::{LeaderCommandSource, Priority};

use crate::machine::ShardMachine;
use crate::service::ShardService;

/// The node's map has a truncation before its replica can lead: `restore node` writes it there, and a
/// forced recovery reads the controller's map first.
pub(crate) fn create_leader_command_source(cluster: Arc<Cluster>) -> LeaderCommandSource {
    Arc::new(move || {
        let map = cluster.map.load();
        let topics = map.iter_topics().filter(|topic| topic.truncation_count > 0);
        let truncation_counts =
            Vec::from_iter(topics.map(|topic| (topic.placement.root_id, topic.truncation_count)));
        let cluster_count = map.truncation_count;
        (cluster_count > 0 || !truncation_counts.is_empty())
            .then(|| encode(&ShardCommand::RecordTruncations { truncation_counts, cluster_count }))
    })
}

pub(crate) async fn find_truncation_end(
    service: &ShardService,
    request: FindTruncationEnd,
) -> Result<i64> {
    let FindTruncationEnd { shard_id, source, truncation_count, recorded_count, catalog_index } =
        request;
    let (host, owner_id) = (service.router.host_for(shard_id), source.log_id.owner_id);
    let find_end = move |shard: &Shard| match catalog_index.zip(truncation_count) {
        Some((index, count)) => shard.find_fork_truncation_end(&source, index, count),
        None => shard.find_truncation_end(&source, truncation_count),
    };
    let Some(recorded_count) = recorded_count else {
        let read = move |machine: &mut ShardMachine, _| find_end(&machine.shard);
        return Ok(host.read_confirmed(Priority::High, shard_id, read).await??);
    };
    let end = host.call(Priority::High, move |replicas| {
        let shard = &replicas.get_mut(shard_id).ok()?.get_machine().shard;
        let is_recorded = match catalog_index {
            Some(_) => shard.has_recorded_cluster_truncations(recorded_count),
            None => shard.has_recorded_truncations(owner_id, recorded_count),
        };
        is_recorded.then(|| find_end(shard))
    });
    Ok(end.await.unwrap_or(Err(ReadError::Unavailable))?)
}
