//! Records and reports where topics ended after a restore or a forced recovery.

use std::sync::Arc;

use forklog_cluster::protocol::FindTruncationEnd;
use forklog_cluster::{Cluster, Result};
use forklog_core::encode;
use forklog_core::shard::ShardCommand;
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
    FindTruncationEnd { shard_id, source, truncation_count }: FindTruncationEnd,
) -> Result<i64> {
    let find_end = move |machine: &mut ShardMachine, _| {
        machine.shard.find_truncation_end(&source, truncation_count)
    };
    let host = service.router.host_for(shard_id);
    Ok(host.read_confirmed(Priority::High, shard_id, find_end).await??)
}
