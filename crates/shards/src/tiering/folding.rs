//! Moves the descriptions of old chunks from memory to manifests.

use forklog_cluster::Result;
use forklog_core::shard::{ObjectCommand, Shard};
use forklog_core::{LogId, ShardId};
use forklog_storage::SegmentError;

use super::state::Tiering;

/// Replicas evict their copies within this time, and a restart forgets the copies of folded chunks.
const EVICTION_SLACK_MS: i64 = 10_000;
const MANIFESTS_PER_PASS: usize = 32;

pub(super) async fn fold_old_chunks(tiering: &Tiering, shard_id: ShardId) -> Result<()> {
    let Some(now_ms) = tiering.cluster.gossip.get_view().clock.get_expiry_time_ms() else {
        return Ok(());
    };
    let chunk_count = tiering.cluster.config.object_manifest_chunks;
    for _ in 0..MANIFESTS_PER_PASS {
        let (cluster, map) = (tiering.cluster.clone(), tiering.cluster.map.load_full());
        let find_chunks = move |shard: &Shard| {
            map.iter_topics().find_map(|topic| {
                let owner_id = topic.placement.root_id;
                let retention_ms =
                    topic.config.get_local_retention_ms(&cluster.config).unwrap_or(i64::MAX);
                let cutoff_ms = (now_ms - EVICTION_SLACK_MS).saturating_sub(retention_ms);
                shard.get_logs(owner_id).iter().find_map(|&(partition, _)| {
                    let log_id = LogId { owner_id, partition };
                    let chunks = shard.find_foldable_chunks(log_id, cutoff_ms, chunk_count)?;
                    Some((shard.get_objects().get_fence().epoch, log_id, chunks))
                })
            })
        };
        let Some((epoch, log_id, chunks)) = tiering.query_shard(shard_id, find_chunks).await?
        else {
            break;
        };
        let upload = tiering.objects.client.upload_manifest(shard_id, epoch, log_id, &chunks);
        let range = upload.await.map_err(SegmentError::Io)?;
        tiering
            .commit_command(shard_id, ObjectCommand::FoldChunks { log_id, chunks, range })
            .await?;
    }
    Ok(())
}
