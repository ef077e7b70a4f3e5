//! Records and reports where topics ended after a restore or a forced recovery.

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
        (!truncation_counts.is_empty())
            .then(|| encode(&ShardCommand::RecordTruncations { truncation_counts }))
    })
}

pub(crate) async fn find_truncation_end(
    service: &ShardService,
    FindTruncationEnd { shard_id, source, truncation_count, recorded_count }: FindTruncationEnd,
) -> Result<i64> {
    let (host, owner_id) = (service.router.host_for(shard_id), source.log_id.owner_id);
    let find_end = move |shard: &Shard| shard.find_truncation_end(&source, truncation_count);
    let Some(recorded_count) = recorded_count else {
        let read = move |machine: &mut ShardMachine, _| find_end(&machine.shard);
        return Ok(host.read_confirmed(Priority::High, shard_id, read).await??);
    };
    let end = host.call(Priority::High, move |replicas| {
        let shard = &replicas.get_mut(shard_id).ok()?.get_machine().shard;
        shard.has_recorded_truncations(owner_id, recorded_count).then(|| find_end(shard))
    });
    Ok(end.await.unwrap_or(Err(ReadError::Unavailable))?)
}
