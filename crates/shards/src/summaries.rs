//! Writes the summary files of the new segments of led shards, since only a leader serves searches.
//! It is fork work on batches that are still in the write cache. See `journal/decisions/key-filters.md`.

use std::sync::Arc;

use forklog_admission::ForkWork;
use forklog_env::Pool;
use forklog_storage::build_summary_file;
use tokio::sync::mpsc;

use crate::files::{NewSegment, convert_chunks};
use crate::service::ShardService;

pub(crate) const SUMMARY_QUEUE_LENGTH: usize = 1024;
/// It shares the capacity for fork work like one principal.
const PRINCIPAL_KEY: u64 = 0;

pub(crate) async fn summarize_segments(
    service: Arc<ShardService>,
    mut queue: mpsc::Receiver<NewSegment>,
) {
    let pacer = &service.admission.pacer;
    let admit_block = |byte_count| async move {
        pacer.admit_work(PRINCIPAL_KEY, ForkWork::Response { byte_count }).await;
        tokio::task::yield_now().await;
    };
    while let Some((segment_id, chunks)) = queue.recv().await {
        if service.list_led_shards().contains(&segment_id.shard_id)
            && let Some(chunks) = chunks.upgrade()
            && let Some(content) = build_summary_file(&convert_chunks(&chunks), admit_block).await
        {
            // A fork thread that is preempted in the file system would hold up flushes.
            let segments = service.segments.clone();
            let write = async move { segments.write_summary_file(segment_id, content).await };
            if let Err(error) =
                service.cluster.environment.spawn_with_handle(Pool::Background, write).await
            {
                tracing::debug!(?segment_id, %error, "cannot write a summary file");
            }
        }
    }
}
