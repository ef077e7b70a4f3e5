//! The offsets that a transaction commits for a consumer group. They are staged outside the group's
//! state, so neither its expiry nor its deletion affects them.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_encoding::wire_format;
use forklog_groups::{CommittedOffset, GroupCommand, GroupKey, PartitionId, is_within_share};

use super::{Outcome, ProducerEpoch, Transaction, TransactionError, TransactionId};
use crate::shard::Shard;

/// For one group in one transaction. It holds 65,536 offsets without metadata.
pub(super) const MAX_STAGED_BYTES: usize = 4 << 20;
/// For all agents in one shard.
const MAX_AGENT_STAGED_BYTES: usize = 2 << 20;
const OFFSET_BYTES: usize = 64;

/// A transaction between its `Begin` and its `End` in one group.
#[wire_format]
#[derive(Clone, Debug)]
pub struct StagedOffsets {
    pub transaction: Arc<Transaction>,
    pub offsets: BTreeMap<PartitionId, CommittedOffset>,
    /// No offsets have followed the latest `Begin`.
    pub is_awaiting_offsets: bool,
    byte_count: usize,
}

fn count_bytes(offset: &CommittedOffset) -> usize {
    OFFSET_BYTES + offset.metadata.len()
}

impl Shard {
    /// One element for each transaction that is open in the group.
    pub fn iter_staged_offsets(&self, key: &GroupKey) -> impl Iterator<Item = &StagedOffsets> {
        let range = (key.clone(), 0)..=(key.clone(), i64::MAX);
        self.transactions.staged.range(range).map(|(_, staged)| staged)
    }

    pub(super) fn begin_in_group(&mut self, key: &GroupKey, transaction: &Arc<Transaction>) {
        let key = (key.clone(), transaction.id.producer_id);
        if self
            .transactions
            .staged
            .get(&key)
            .is_none_or(|open| open.transaction.id < transaction.id)
        {
            let (transaction, offsets) = (transaction.clone(), BTreeMap::new());
            self.transactions.staged.insert(
                key,
                StagedOffsets { transaction, offsets, is_awaiting_offsets: true, byte_count: 0 },
            );
        } else if let Some(open) = self.transactions.staged.get_mut(&key) {
            open.is_awaiting_offsets |= open.transaction.id == transaction.id;
        }
    }

    pub(super) fn stage_offsets(
        &mut self,
        group_key: GroupKey,
        (transactional_id, producer): (&str, ProducerEpoch),
        offsets: Vec<(PartitionId, CommittedOffset)>,
    ) -> Result<(), TransactionError> {
        let key = (group_key, producer.producer_id);
        let is_match = |open: &&StagedOffsets| {
            open.transaction.epoch == producer.epoch
                && open.transaction.key.transactional_id == transactional_id
        };
        let open =
            self.transactions.staged.get(&key).filter(is_match).ok_or(TransactionError::Fenced)?;
        let replaced = offsets.iter().filter_map(|(partition, _)| open.offsets.get(partition));
        let byte_count = open.byte_count
            + offsets.iter().map(|(_, offset)| count_bytes(offset)).sum::<usize>()
            - replaced.map(count_bytes).sum::<usize>();
        if byte_count > MAX_STAGED_BYTES {
            return Err(TransactionError::TooManyOffsets);
        }
        if !key.0.namespace.is_empty() && byte_count > open.byte_count {
            self.check_staging_capacity(&key.0.namespace, byte_count - open.byte_count)?;
        }
        let open = self.transactions.staged.get_mut(&key).expect("the transaction is open");
        open.offsets.extend(offsets);
        (open.byte_count, open.is_awaiting_offsets) = (byte_count, false);
        Ok(())
    }

    fn check_staging_capacity(
        &self,
        namespace: &str,
        added_bytes: usize,
    ) -> Result<(), TransactionError> {
        let (mut total_bytes, mut own_bytes) = (0, 0);
        let groups = self.transactions.staged.iter().rev();
        for ((key, _), staged) in groups.take_while(|((key, _), _)| !key.namespace.is_empty()) {
            total_bytes += staged.byte_count;
            own_bytes += if key.namespace == namespace { staged.byte_count } else { 0 };
        }
        is_within_share(MAX_AGENT_STAGED_BYTES, (total_bytes, own_bytes), added_bytes)
            .then_some(())
            .ok_or(TransactionError::AgentCapacity)
    }

    pub(super) fn end_in_group(
        &mut self,
        key: &GroupKey,
        (id, outcome): (TransactionId, Outcome),
        time_ms: i64,
    ) {
        let key = (key.clone(), id.producer_id);
        if self.transactions.staged.get(&key).is_some_and(|open| open.transaction.id == id)
            && let Some(staged) = self.transactions.staged.remove(&key)
            && outcome == Outcome::Committed
            && !staged.offsets.is_empty()
        {
            self.record_group_commit(&key.0, &staged, time_ms);
            let command =
                GroupCommand::CommitOffsets { key: key.0, offsets: Vec::from_iter(staged.offsets) };
            self.groups.apply(command, time_ms);
        }
    }
}
