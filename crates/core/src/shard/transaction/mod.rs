//! Kafka's transactions in a shard. See `docs/internals/transactions.md`.
//!
//! A shard coordinates the transactional IDs that hash to it, and is a participant of each transaction
//! that writes to one of its logs or commits offsets of one of its groups.

mod index;
mod participant;
mod tracked_map;
mod visibility;

use forklog_encoding::wire_format;
use forklog_groups::GroupKey;
use forklog_kafka::records::StoredBatch;

pub use self::index::{OpenAtOffset, TransactionStart};
pub(super) use self::index::{Section, TransactionIndex};
pub use self::participant::OpenTransaction;
use self::tracked_map::TrackedMap;
pub use self::visibility::LogBoundary;
use super::checkpoint::Key;
use super::{Shard, ShardOutput};
use crate::changes::ChangeList;
use crate::{LogId, ShardId, TopicId, compute_digest};

/// A `transactional.id` in the namespace of a principal's groups.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionKey {
    pub namespace: String,
    pub transactional_id: String,
}

impl TransactionKey {
    /// Selects the coordinator's shard, like the hash of a group.
    pub fn compute_hash(&self) -> u32 {
        let (namespace, group_id) = (self.namespace.clone(), self.transactional_id.clone());
        GroupKey { namespace, group_id }.compute_hash()
    }

    /// Identifies the key in an append, since any reader learns the producer IDs. It is never 0.
    pub fn compute_digest(&self) -> u64 {
        u64::from_le_bytes(compute_digest(self)) | 1
    }
}

/// Never denotes two transactions.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionId {
    pub producer_id: i64,
    /// It is higher in each later transaction of the key.
    pub number: u64,
}

/// What a participant knows about a transaction.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transaction {
    pub id: TransactionId,
    pub epoch: i16,
    pub key: TransactionKey,
    pub start_time_ms: i64,
    pub timeout_ms: u32,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Aborted = 0,
    Committed = 1,
}

/// A partition of a topic or fork in a transaction.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogParticipant {
    pub log_id: LogId,
    pub root_id: TopicId,
    /// The shard of the log or an ancestor of that shard. The map forgets a deleted topic's placement.
    pub shard_id: ShardId,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Participant {
    Log(LogParticipant) = 0,
    Group(GroupKey) = 1,
}

/// Each needs [`crate::Feature::Transactions`]. The output is [`ShardOutput::Moved`] if a split has
/// moved one of the `participants`.
#[wire_format]
pub enum TransactionCommand {
    /// Lets the producer write to `participants`.
    Begin { transaction: Transaction, participants: Vec<Participant> } = 0,
    /// Ends the transaction in those `participants` in which it is open. Each log that has records of
    /// it gets a marker.
    End { id: TransactionId, outcome: Outcome, participants: Vec<Participant> } = 1,
}

#[derive(Default)]
pub(super) struct Transactions {
    /// By log and producer ID.
    pub open: TrackedMap<(LogId, i64), OpenTransaction>,
    pub index: TransactionIndex,
}

impl Transactions {
    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        self.open.write_changes(changes, |&(log_id, id)| Key::OpenTransaction(log_id, id));
        self.index.write_changes(changes);
    }
}

impl Shard {
    pub(super) fn apply_transaction_command(
        &mut self,
        command: TransactionCommand,
        (term, time_ms): (u64, i64),
        on_change: &mut impl FnMut((LogId, Option<&StoredBatch>)),
    ) -> ShardOutput {
        match command {
            TransactionCommand::Begin { transaction, participants } => {
                self.begin_transaction(&transaction, &participants, (term, time_ms), on_change)
            }
            TransactionCommand::End { id, outcome, participants } => {
                self.end_transaction((id, outcome), &participants, (term, time_ms), on_change)
            }
        }
    }
}
