//! Checks or promotes one partition without the records of its conflicting keys.

use forklog_api::{PartitionPromotion, PartitionState};
use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result};
use forklog_core::shard::{PromotionCommand, SkippedRecords};
use forklog_logs::{PartitionReader, ShardAccess, Target};
use tokio::time::Instant;

use super::leader::{PartitionWork, check_not_promoted_since};
use super::own_records::OwnRecords;
use super::scan::ParentScan;
use crate::promotion_resources::ScanId;

/// Every replica keeps these in memory.
const MAX_STORED_CONFLICT_COUNT: usize = 100;

impl PartitionWork<'_> {
    /// `scan` has found no conflict below its offset.
    pub(super) async fn skip_conflicts(
        &self,
        mut command: PromotionCommand,
        (fork, parent): (&PartitionReader<'_>, &Target),
        mut scan: ParentScan<'_>,
        report: &mut PartitionPromotion,
    ) -> Result<PartitionState> {
        let (log_id, own_offsets) = (command.fork_log_id, command.own_offsets.clone());
        let scan_id = ScanId::OwnOffsets(log_id, own_offsets.clone());
        if let Some((offset, conflict_offsets)) = self.service.promotions.get_conflicts(&scan_id) {
            scan.offset = offset;
            scan.finder.restore_conflicts(&conflict_offsets);
        }
        let find_stable_offset = |access: ShardAccess, log: &PartitionAddress| {
            let offsets = access.shard.get_offsets(&log.source, log.catalog_index)?;
            Ok(access.shard.find_unstable_offset(&log.source, &offsets).unwrap_or(offsets.end))
        };
        // A conflict from this offset can still be aborted, so no later request may reuse it.
        let stable_offset = scan.reader.logs.query_shard(&scan.reader.address, find_stable_offset);
        let stable_offset = stable_offset.await?.max(scan.offset);
        let mut state = PartitionState::Unchecked;
        let mut needs_attempt = scan.check_committed().await?;
        while needs_attempt {
            let (finder, offsets) = (&scan.finder, own_offsets.clone());
            if report.has_transactions && finder.conflict_count > 0 {
                (report.conflict_count, report.conflicts) =
                    (finder.conflict_count, scan.finder.conflicts);
                return Err(RequestError::refused(format!(
                    "the parent has since received records with {} of the fork's keys, and skip_conflicts could split a transaction that the fork has here",
                    report.conflict_count
                )));
            }
            let records =
                OwnRecords::read(self.service, fork, offsets, parent, Some(finder)).await?;
            command.skipped = (finder.conflict_count > 0).then(|| {
                Box::new(SkippedRecords {
                    key_count: finder.conflict_count,
                    conflicts: finder
                        .conflicts
                        .iter()
                        .take(MAX_STORED_CONFLICT_COUNT)
                        .cloned()
                        .collect(),
                    ..SkippedRecords::default()
                })
            });
            scan.skipped_conflict_count = finder.conflict_count;
            let position = (log_id, command.parent.get_root_id(), own_offsets.start);
            check_not_promoted_since(self.service, self.shard_id, position).await?;
            state = self.promote(command.clone(), records, Some(&mut scan), report).await?;
            // A conflict that arrives before the proposal needs new batches.
            needs_attempt = scan.finder.conflict_count > scan.skipped_conflict_count
                && Instant::now() < self.deadline;
        }
        let ParentScan { offset, mut finder, .. } = scan;
        if state != PartitionState::Promoted {
            let offset = offset.min(stable_offset);
            finder.conflict_offsets.retain(|_, parent_offset| *parent_offset < offset);
            self.service.promotions.set_conflicts(scan_id, (offset, finder.conflict_offsets));
        }
        (report.conflict_count, report.conflicts) = (finder.conflict_count, finder.conflicts);
        Ok(state)
    }
}
