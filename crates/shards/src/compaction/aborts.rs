//! Orders passes against a change of their topic's configs. A pass confirms the configs after its
//! `StartBase` has committed. So it either reads the new configs, or has a pending base that a confirmed
//! read after the change finds.

use forklog_cluster::Result;
use forklog_cluster::protocol::AbortPasses;
use forklog_core::shard::{CompactionCommand, ShardCommand};
use forklog_replication::Priority;

use crate::machine::ShardMachine;
use crate::service::ShardService;

pub(crate) async fn abort_passes(service: &ShardService, request: AbortPasses) -> Result<()> {
    let AbortPasses { shard_id, topic_id, kafka_configs } = request;
    let list_pending = move |ShardMachine { shard, .. }: &mut ShardMachine, _| {
        let states = shard.iter_compactions().filter(|(log_id, _)| log_id.owner_id == topic_id);
        Vec::from_iter(states.filter_map(|(log_id, state)| Some((log_id, state.pending?.id))))
    };
    let host = service.router.host_for(shard_id);
    let pending = host.read_confirmed(Priority::High, shard_id, list_pending).await?;
    let last_pass = service.compaction.last_pass.load_full();
    for (log_id, base_id) in pending {
        // A client that sets the same configs periodically must not keep a long pass from ending.
        if last_pass.as_deref().is_none_or(|pass| pass.0 != base_id || pass.1 != kafka_configs) {
            let command =
                ShardCommand::Compaction { log_id, command: CompactionCommand::AbortPass };
            service.commit_to_shard(Priority::High, shard_id, &command).await?;
        }
    }
    Ok(())
}
