//! A fork has not seen its parent's transactions that were open at the fork point. Their records
//! conflict like later ones, although they lie below that point.

use forklog_cluster::protocol::PartitionAddress;
use forklog_cluster::{RequestError, Result, convert_batch_error};
use forklog_core::fork::TransactionCut;
use forklog_core::shard::{LogSource, TransactionStart};
use forklog_core::{LogId, TopicId};
use forklog_logs::{PartitionReader, ShardAccess, Target};

use super::conflicts::ConflictFinder;
use super::own_records::{READ_BYTES, read_paced};
use crate::service::ShardService;

/// All offsets are the parent's.
#[derive(Default)]
pub(super) struct UnseenTransactions {
    starts: Vec<TransactionStart>,
    fork_offset: i64,
    parent_start: i64,
    /// The parent's batches below it no longer show their producers.
    horizon: i64,
}

pub(super) fn create_open_transaction_refusal() -> RequestError {
    RequestError::refused("the fork has an open transaction; promote it after that has ended")
}

/// Whether `fork` has a cut that `parent` lacks.
pub(super) fn has_new_cuts(fork: &LogSource, parent: &LogSource) -> bool {
    fork.prefix.cuts.iter().any(|cut| !parent.prefix.cuts.contains(cut))
}

impl UnseenTransactions {
    pub async fn query(
        service: &ShardService,
        parent: &PartitionReader<'_>,
        fork_id: TopicId,
    ) -> Result<Self> {
        let has_transactions = |access: ShardAccess, log: &PartitionAddress| {
            Ok(access.shard.has_transactions(&log.source))
        };
        if !parent.logs.query_shard(&parent.address, has_transactions).await? {
            return Ok(Self::default());
        }
        let Target::Fork { descriptor, .. } = service.directory.revalidate(fork_id).await? else {
            return Ok(Self::default());
        };
        let partition = parent.address.source.log_id.partition;
        let prefix = descriptor.prefixes.get(partition);
        let fork_offset = descriptor.get_parent_offset(partition, prefix.end);
        let describe = move |ShardAccess { shard, .. }: ShardAccess, log: &PartitionAddress| {
            let source = &*log.source;
            let find_start = |&TransactionCut { owner_id, producer_id, mut first_offset }: &_| {
                let log_id = LogId { owner_id, partition };
                // For any other log, its own offset is a lower bound.
                if source.list_growing_logs().contains(&log_id) {
                    first_offset = shard.translate_own_offset(source, log_id, first_offset);
                }
                TransactionStart { producer_id, first_offset }
            };
            let cuts = prefix.cuts.iter().filter(|cut| !source.prefix.cuts.contains(cut));
            let starts = cuts.map(find_start).filter(|start| start.first_offset < fork_offset);
            let parent_start = shard.get_offsets(source, log.catalog_index)?.start;
            let horizon = shard.get_base(source.log_id).horizon;
            Ok(Self { starts: starts.collect(), fork_offset, parent_start, horizon })
        };
        parent.logs.query_shard(&parent.address, describe).await
    }

    pub fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Records the conflicts with those that the parent has not aborted.
    pub async fn examine(
        &self,
        parent: &PartitionReader<'_>,
        finder: &mut ConflictFinder,
    ) -> Result<()> {
        let Some(mut offset) = self.starts.iter().map(|start| start.first_offset).min() else {
            return Ok(());
        };
        if offset < self.parent_start && !parent.address.source.is_fork() {
            return Err(RequestError::refused(format!(
                "the keys cannot be checked, since the parent no longer has its offset {offset}, whose transaction was open at the fork point"
            )));
        }
        offset = offset.max(self.parent_start);
        while offset < self.fork_offset {
            let unread = offset..self.fork_offset;
            let plan = parent.plan_read(unread.clone(), READ_BYTES).await?;
            for batch in read_paced(parent, plan).await? {
                let header = batch.parse_header().map_err(convert_batch_error)?;
                let is_in_transaction = |start: &TransactionStart| {
                    start.producer_id == header.producer_id
                        && start.first_offset <= batch.base_offset
                };
                if batch.base_offset < self.horizon || self.starts.iter().any(is_in_transaction) {
                    finder.examine_unseen_batch(&batch, &unread)?;
                }
                offset = batch.get_end_offset();
            }
        }
        Ok(())
    }
}
