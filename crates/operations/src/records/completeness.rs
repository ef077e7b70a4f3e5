//! What keeps a read up to a fixed end offset from looking complete when it is not.

use std::time::Duration;

use forklog_api::{PartitionOffsets, describe_late_compaction};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{RequestError, Result};
use forklog_core::fork::Prefix;
use tokio::time::{Instant, sleep};

use super::routing::{PartitionCut, TargetReader};
use crate::forks::query_prefixes;

const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn describe_partition((partition, contents): (u32, Prefix)) -> PartitionOffsets {
    let Prefix { start: start_offset, end: end_offset, base, purged_offset, .. } = contents;
    let (compaction_horizon, split_epochs) = (base.horizon, None);
    PartitionOffsets {
        partition,
        start_offset,
        end_offset,
        compaction_horizon,
        purged_offset,
        split_epochs,
        copy_origin: None,
    }
}

/// A reader with these cuts sees what was committed when `contents` were queried.
pub(crate) fn list_cuts(contents: &[(u32, Prefix)]) -> Vec<PartitionCut> {
    let has_open_transaction = |(_, prefix): &&(u32, Prefix)| prefix.get_stable_end() < prefix.end;
    let contents = contents.iter().filter(has_open_transaction);
    contents.flat_map(|(index, prefix)| prefix.cuts.iter().map(|cut| (*index, *cut))).collect()
}

impl TargetReader<'_> {
    pub async fn query_contents(
        self,
        partitions: impl IntoIterator<Item = u32>,
    ) -> Result<Vec<(u32, Prefix)>> {
        let Self { access, principal, target, .. } = self;
        query_prefixes(access, principal, target, partitions, PointRequest::ResolvedEnd).await
    }

    /// Call it when a scan has not advanced from `offset`. A node of release 0.4 stops at an open
    /// transaction despite its cut, and acknowledged records can follow that.
    pub async fn wait_for_transactions(self, partition: u32, offset: i64) -> Result<()> {
        let deadline = Instant::now() + TRANSACTION_TIMEOUT;
        loop {
            sleep(POLL_INTERVAL).await;
            let stable_end = self.query_contents([partition]).await?[0].1.get_stable_end();
            if stable_end > offset {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(RequestError::timed_out(format!(
                    "{} has an open transaction in partition {partition}, for which the records from offset {stable_end} wait; retry after that transaction",
                    self.principal.get_visible_name(self.target)
                )));
            }
        }
    }

    /// Fails if a pass has gone beyond the last stable offset that a partition had before its read. It can then
    /// have removed a key's record because of a later one, which the reader has not seen.
    pub async fn check_compaction(self, end_offsets: &[(u32, i64)]) -> Result<()> {
        if self.target.is_fork() {
            return Ok(());
        }
        let contents = self.query_contents(end_offsets.iter().map(|(index, _)| *index)).await?;
        let mut pairs = contents.iter().zip(end_offsets);
        match pairs.find(|((_, prefix), (_, end_offset))| prefix.base.horizon > *end_offset) {
            None => Ok(()),
            Some((_, &(partition, end_offset))) => {
                let name = self.principal.get_visible_name(self.target);
                let message = describe_late_compaction(name, partition, end_offset);
                Err(RequestError::refused(message))
            }
        }
    }
}
