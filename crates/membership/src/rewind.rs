//! Rewinds the catalog to the state from which a shard's forced recovery continues.

use std::collections::BTreeSet;

use forklog_api::RecoveredGroup;
use forklog_cluster::protocol::{
    FindLostForks, GetForcedEndOffsets, ListAuditEvents, ListInexactSources,
};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, CatalogError, RECOVERY_DROP_ACTION, ShardRewind};
use forklog_core::membership::Group;
use forklog_core::{LogId, NodeId, ShardId, TopicId};

const CLASS: TrafficClass = TrafficClass::Production;

pub(crate) fn create_overtaken_error(group: Group) -> RequestError {
    RequestError::refused(format!(
        "another run of the recovery has recovered {group} meanwhile; run the command again for the \
         groups that remain, and see the audit log for dropped forks"
    ))
}

/// The forks of the consecutive audit events of a recovery that follow `after_sequence`.
async fn list_dropped_names(cluster: &Cluster, mut after_sequence: u64) -> Result<Vec<String>> {
    let mut names = Vec::new();
    loop {
        let request = ListAuditEvents { after_sequence, limit: u32::MAX };
        let events = cluster.call_controller(CLASS, request).await?;
        let mut drops =
            events.into_iter().take_while(|e| e.action == RECOVERY_DROP_ACTION).peekable();
        if drops.peek().is_none() {
            return Ok(names);
        }
        for event in drops {
            after_sequence = event.sequence;
            names.push(event.resource);
        }
    }
}

/// Has the survivor check the forks after `rewind.last_checked_id`, and adds the results to `rewind`.
async fn check_remaining_forks(
    cluster: &Cluster,
    survivor_id: NodeId,
    freed_ids: &BTreeSet<TopicId>,
    rewind: &mut ShardRewind,
) -> Result<()> {
    let shard_id = rewind.shard_id;
    loop {
        let request = ListInexactSources { shard_id, after_id: rewind.last_checked_id };
        let (sources, Some(last_id)) = cluster.call_controller(CLASS, request).await? else {
            return Ok(());
        };
        for source in &sources {
            let mut owner_ids =
                source.prefix.tails.iter().map(|(_, id)| id).chain([&source.root_id]);
            if owner_ids.any(|id| freed_ids.contains(id)) {
                rewind.lost_fork_ids.push(source.log_id.owner_id);
            }
        }
        if !sources.is_empty() {
            let request = FindLostForks { shard_id, sources };
            rewind.lost_fork_ids.extend(cluster.call(survivor_id, CLASS, request).await?);
        }
        rewind.lost_fork_ids.sort_unstable();
        rewind.lost_fork_ids.dedup();
        rewind.last_checked_id = last_id;
    }
}

/// Drops the forks that inherit records which the survivor of `group` lacks, and lists them there.
pub(crate) async fn rewind_catalog(
    cluster: &Cluster,
    (shard_id, forced_version): (ShardId, u64),
    group: &mut RecoveredGroup,
    descendant_ends: Vec<(LogId, i64)>,
    freed_ids: BTreeSet<TopicId>,
) -> Result<()> {
    let survivor_id = group.survivor_id;
    let mut end_offsets =
        cluster.call(survivor_id, CLASS, GetForcedEndOffsets { shard_id }).await?;
    // Of two ends of one log, the catalog takes the later entry.
    end_offsets.extend(descendant_ends);
    end_offsets.retain(|(log_id, _)| !freed_ids.contains(&log_id.owner_id));
    end_offsets.sort_unstable();
    let mut rewind = ShardRewind {
        shard_id,
        forced_version,
        end_offsets,
        last_checked_id: 0,
        lost_fork_ids: freed_ids.iter().copied().collect(),
        time_ms: 0,
    };
    let sequence = loop {
        check_remaining_forks(cluster, survivor_id, &freed_ids, &mut rewind).await?;
        rewind.time_ms = cluster.get_current_time_ms();
        let command = CatalogCommand::RewindCheckedShard(Box::new(rewind.clone()));
        match commit_command(cluster, CLASS, command).await?.result {
            // A fork was created after the check. Its point came from the shard's last leader, so
            // the number of such forks is bounded.
            Err(CatalogError::Superseded) => {}
            Err(CatalogError::Conflict) => {
                return Err(create_overtaken_error(Group::Shard(shard_id)));
            }
            result => break result?,
        }
    };
    group.dropped_forks = list_dropped_names(cluster, sequence).await?;
    group.dropped_fork_count = group.dropped_forks.len() as u64;
    Ok(())
}
