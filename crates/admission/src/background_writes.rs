//! Admits the writes of compaction passes and of splits, which yield disk space to production.

use std::collections::VecDeque;
use std::time::Duration;

use forklog_cluster::{Cluster, DiskReport, RequestError, Result};
use forklog_core::NodeId;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// No background write may fill a disk beyond this.
const MAX_DISK_PERCENT: u64 = 90;
/// A job of up to this share of a disk is no risk, and a pass of that size can free the disk.
const SMALL_JOB_PERCENT: u64 = 1;
/// A node's report normally includes a write after this time.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// The jobs of this many nodes can write to one disk at the highest admitted rate.
const CONCURRENT_WRITER_COUNT: u64 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// Returns the bytes that background writes may still add to `disk`, or `None` if `job_bytes` are
/// too few to limit.
fn get_headroom(disk: &DiskReport, job_bytes: u64) -> Option<u64> {
    let max_bytes = if disk.is_full { 0 } else { disk.limit_bytes / 100 * MAX_DISK_PERCENT };
    // A node that has not measured its disk yet reports a limit of 0.
    (disk.limit_bytes > 0 && job_bytes > disk.limit_bytes / 100 * SMALL_JOB_PERCENT)
        .then(|| max_bytes.saturating_sub(disk.used_bytes))
}

/// Refuses `byte_count` more bytes of a job of `job_bytes` that do not fit on one of `node_ids`.
/// Returns the least headroom that then remains.
pub fn check_background_space(
    cluster: &Cluster,
    node_ids: &[NodeId],
    byte_count: u64,
    job_bytes: u64,
) -> Result<u64> {
    let view = cluster.gossip.get_view();
    let find_headroom = |id| Some((get_headroom(&view.live_nodes.get(id)?.disk, job_bytes)?, *id));
    let Some((free_bytes, node_id)) = node_ids.iter().filter_map(find_headroom).min() else {
        return Ok(u64::MAX);
    };
    free_bytes.checked_sub(byte_count).ok_or_else(|| {
        RequestError::refused(format!(
            "it needs {byte_count} more bytes on node {node_id}, but {free_bytes} are free below \
             {MAX_DISK_PERCENT}% of the disk; add space, or drop forks"
        ))
    })
}

/// The writes that this node has admitted within [`REPORT_DELAY`], oldest first, and their sum.
#[derive(Default)]
pub struct BackgroundWrites(Mutex<(VecDeque<(Instant, u64)>, u64)>);

impl BackgroundWrites {
    /// Like [`check_background_space`], for one write of a job that has `job_bytes` with it. It waits
    /// while the writes that the reports can lack might have taken the space.
    pub async fn admit_write(
        &self,
        cluster: &Cluster,
        node_ids: &[NodeId],
        byte_count: u64,
        job_bytes: u64,
    ) -> Result<()> {
        loop {
            let free_bytes = check_background_space(cluster, node_ids, byte_count, job_bytes)?;
            if self.try_record_write(byte_count, free_bytes) {
                return Ok(());
            }
            sleep(RETRY_DELAY).await;
        }
    }

    fn try_record_write(&self, byte_count: u64, free_bytes: u64) -> bool {
        let (writes, recent_bytes) = &mut *self.0.lock();
        while let Some(write) = writes.pop_front_if(|write| write.0.elapsed() >= REPORT_DELAY) {
            *recent_bytes -= write.1;
        }
        let is_admitted = *recent_bytes <= free_bytes / CONCURRENT_WRITER_COUNT;
        if is_admitted {
            writes.push_back((Instant::now(), byte_count));
            *recent_bytes += byte_count;
        }
        is_admitted
    }
}
