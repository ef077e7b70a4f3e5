//! What the transactions of the last seconds have written to a shard. It is not replicated. A fork
//! uses it to take whole transactions from partitions that it reads at different instants.

use std::collections::{BTreeSet, VecDeque};

use forklog_encoding::wire_format;
use forklog_groups::{GroupKey, PartitionId};

use super::{StagedOffsets, TransactionId, TransactionKey};
use crate::shard::Shard;
use crate::{LogId, TopicId};

const HISTORY_DURATION_MS: i64 = 15_000;
/// Logs and group offsets together.
const MAX_HISTORY_ITEM_COUNT: usize = 16_384;

#[wire_format]
#[derive(Clone, Debug)]
pub struct OffsetChange {
    pub partition: PartitionId,
    /// The group's committed offset before the transaction. Only release 0.4 uses it.
    pub previous_offset: Option<i64>,
    pub offset: i64,
    #[tag(224)]
    pub metadata: String,
}

#[wire_format]
#[derive(Clone, Debug)]
pub enum WriteTarget {
    /// Its first record has the own offset `first_offset`, and `visible_offset` for the owner's readers.
    Log {
        log_id: LogId,
        first_offset: i64,
        visible_offset: i64,
    } = 0,
    Group(Box<(GroupKey, Vec<OffsetChange>)>) = 1,
}

/// One participant's part of a transaction that is committed or open there.
#[wire_format]
#[derive(Clone, Debug)]
pub struct TransactionWrite {
    pub id: TransactionId,
    /// Present if it is open.
    pub open_key: Option<Box<TransactionKey>>,
    pub target: WriteTarget,
}

impl TransactionWrite {
    fn count_items(&self) -> usize {
        match &self.target {
            WriteTarget::Log { .. } => 1,
            WriteTarget::Group(group) => {
                2 + group.1.iter().map(|c| 1 + c.metadata.len() / size_of::<Self>()).sum::<usize>()
            }
        }
    }
}

#[derive(Default)]
pub(in crate::shard) struct CommitHistory {
    /// With their times.
    writes: VecDeque<(TransactionWrite, i64)>,
    /// The number of writes that have left `writes`.
    first_position: u64,
    item_count: usize,
}

impl CommitHistory {
    fn add_write(&mut self, id: TransactionId, target: WriteTarget, time_ms: i64) {
        while let Some((oldest, _)) = self.writes.pop_front_if(|(_, oldest_time_ms)| {
            self.item_count >= MAX_HISTORY_ITEM_COUNT
                || *oldest_time_ms < time_ms - HISTORY_DURATION_MS
        }) {
            self.item_count -= oldest.count_items();
            self.first_position += 1;
        }
        let write = TransactionWrite { id, open_key: None, target };
        self.item_count += write.count_items();
        self.writes.push_back((write, time_ms));
    }
}

impl Shard {
    fn describe_log_write(&self, log_id: LogId, first_offset: i64) -> WriteTarget {
        let run = self.iter_own_runs(log_id, first_offset).next();
        let visible_offset = run.map_or(first_offset, |run| run.fork_offset);
        WriteTarget::Log { log_id, first_offset, visible_offset }
    }

    fn describe_group_write(&self, key: &GroupKey, staged: &StagedOffsets) -> WriteTarget {
        let group = self.groups.get_group(key);
        let changes = staged.offsets.iter().map(|(&partition, staged)| OffsetChange {
            partition,
            previous_offset: group.and_then(|group| group.find_offset(partition)),
            offset: staged.offset,
            metadata: staged.metadata.clone(),
        });
        WriteTarget::Group(Box::new((key.clone(), changes.collect())))
    }

    pub(super) fn record_log_commit(&mut self, id: TransactionId, log: (LogId, i64), time_ms: i64) {
        let target = self.describe_log_write(log.0, log.1);
        self.transactions.history.add_write(id, target, time_ms);
    }

    /// Call it before the group gets the offsets.
    pub(super) fn record_group_commit(
        &mut self,
        key: &GroupKey,
        staged: &StagedOffsets,
        time_ms: i64,
    ) {
        let target = self.describe_group_write(key, staged);
        self.transactions.history.add_write(staged.transaction.id, target, time_ms);
    }

    /// It is valid while this replica leads the shard in one term.
    pub fn get_history_position(&self) -> u64 {
        self.transactions.history.first_position + self.transactions.history.writes.len() as u64
    }

    /// The writes to `owner_ids` and to their offsets that were committed since `position`, in order,
    /// and then the open ones. Returns `None` if the history starts after `position`.
    pub fn list_transaction_writes(
        &self,
        position: u64,
        (owner_ids, partitions): (&BTreeSet<TopicId>, Option<&BTreeSet<u32>>),
        includes_groups: bool,
        includes_metadata: bool,
    ) -> Option<Vec<TransactionWrite>> {
        let is_observed = |log_id: &LogId| {
            owner_ids.contains(&log_id.owner_id)
                && partitions.is_none_or(|partitions| partitions.contains(&log_id.partition))
        };
        let history = &self.transactions.history;
        let skipped_count = position.checked_sub(history.first_position)? as usize;
        let committed = history.writes.iter().skip(skipped_count).map(|(write, _)| write.clone());
        let in_logs = self.transactions.open.iter().filter_map(|(&(log_id, _), open)| {
            let first_offset = open.first_offset.filter(|_| is_observed(&log_id))?;
            Some((&open.transaction, self.describe_log_write(log_id, first_offset)))
        });
        let in_groups = self.transactions.staged.iter().filter(|_| includes_groups);
        let in_groups = in_groups.map(|((key, _), staged)| {
            (&staged.transaction, self.describe_group_write(key, staged))
        });
        let open = in_logs.chain(in_groups).map(|(transaction, target)| TransactionWrite {
            id: transaction.id,
            open_key: Some(Box::new(transaction.key.clone())),
            target,
        });
        let mut writes = Vec::from_iter(committed.chain(open));
        writes.retain_mut(|write| match &mut write.target {
            WriteTarget::Log { log_id, .. } => is_observed(log_id),
            WriteTarget::Group(group) => {
                group.1.retain(|change| owner_ids.contains(&change.partition.topic_id));
                if !includes_metadata {
                    group.1.iter_mut().for_each(|change| change.metadata.clear());
                }
                includes_groups && !group.1.is_empty()
            }
        });
        Some(writes)
    }
}
