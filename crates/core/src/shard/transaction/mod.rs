//! Kafka's transactions in a shard. See `docs/internals/transactions.md`.
//!
//! A shard coordinates the transactional IDs that hash to it, and is a participant of each transaction
//! that writes to one of its logs or commits offsets of one of its groups.

mod abort_table;
mod aborts;
mod coordinator;
mod error;
mod history;
mod index;
mod inspection;
mod offsets;
mod participant;
mod tracked_map;
mod visibility;

use std::sync::Arc;

use forklog_encoding::wire_format;
use forklog_groups::{CommittedOffset, GroupKey, PartitionId};
use forklog_kafka::records::StoredBatch;

pub use self::coordinator::{
    CoordinatorCommand, CoordinatorState, EndTarget, LatestTransaction, MAX_KEY_COUNTS,
    MAX_PARTICIPANT_COUNT, ProducerEpoch, TransactionStatus,
};
pub use self::error::TransactionError;
pub use self::history::{OffsetChange, TransactionWrite, WriteTarget};
pub use self::index::{OpenAtOffset, TransactionStart};
pub(super) use self::index::{Section, TransactionIndex};
pub use self::inspection::ProducerDescription;
pub use self::offsets::StagedOffsets;
pub use self::participant::{BatchSummary, OpenTransaction};
use self::tracked_map::TrackedMap;
pub use self::visibility::LogBoundary;
use super::checkpoint::Key;
use super::{Shard, ShardOutput};
use crate::changes::ChangeList;
use crate::{LogId, ShardId, ShardSplit, TopicId, compute_digest};

/// A `transactional.id` in the namespace of a principal's groups.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TransactionKey {
    pub namespace: String,
    pub transactional_id: String,
}

impl TransactionKey {
    pub fn is_production(&self) -> bool {
        self.namespace.is_empty()
    }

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
    /// An earlier transaction with this epoch was aborted, so its requests can still arrive.
    #[tag(171)]
    pub follows_abort: bool,
}

impl Transaction {
    pub fn get_producer(&self) -> ProducerEpoch {
        ProducerEpoch { producer_id: self.id.producer_id, epoch: self.epoch }
    }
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

impl Participant {
    pub fn is_fork(&self) -> bool {
        matches!(self, Self::Log(log) if log.log_id.owner_id != log.root_id)
    }

    fn is_topic(&self) -> bool {
        matches!(self, Self::Log(_)) && !self.is_fork()
    }
}

/// Each needs [`crate::Feature::Transactions`]. The output is [`ShardOutput::Moved`] if a split has
/// moved its key or one of its `participants`.
#[wire_format]
pub enum TransactionCommand {
    /// Lets the producer write to `participants`.
    Begin { transaction: Arc<Transaction>, participants: Vec<Participant> } = 0,
    /// Ends the transaction in those `participants` in which it is open. Each log that has records of
    /// it gets a marker.
    End { id: TransactionId, outcome: Outcome, participants: Vec<Participant> } = 1,
    Coordinate {
        key: TransactionKey,
        /// It tags a new producer ID.
        cluster_uid: u64,
        command: CoordinatorCommand,
        /// The cluster supports [`crate::Feature::TransactionGuards`].
        #[tag(172)]
        has_guards: bool,
    } = 2,
    /// Adds `offsets`, which have distinct partitions, to the transaction that is open in the group.
    StageOffsets {
        group_key: GroupKey,
        transactional_id: String,
        producer: ProducerEpoch,
        offsets: Vec<(PartitionId, CommittedOffset)>,
    } = 3,
}

#[derive(Default)]
pub(super) struct Transactions {
    /// By log and producer ID.
    pub open: TrackedMap<(LogId, i64), OpenTransaction>,
    pub aborts: abort_table::AbortTable,
    pub index: TransactionIndex,
    history: history::CommitHistory,
    /// By group and producer ID.
    pub staged: TrackedMap<(GroupKey, i64), StagedOffsets>,
    pub coordinated: TrackedMap<TransactionKey, CoordinatorState>,
}

impl Transactions {
    pub fn write_all(&self, changes: &mut ChangeList) {
        let Self { open, aborts, index, staged, coordinated, history: _ } = self;
        changes.set_all(open, |&(log_id, id)| Key::OpenTransaction(log_id, id));
        aborts.write_all(changes);
        index.write_all(changes);
        changes.set_all(staged, |(key, id)| Key::StagedOffsets(key.clone(), *id));
        changes.set_all(coordinated, |key| Key::Coordinator(key.clone()));
    }

    pub fn write_changes(&mut self, changes: &mut ChangeList) {
        self.open.write_changes(changes, |&(log_id, id)| Key::OpenTransaction(log_id, id));
        self.aborts.write_changes(changes);
        self.index.write_changes(changes);
        self.staged.write_changes(changes, |(key, id)| Key::StagedOffsets(key.clone(), *id));
        self.coordinated.write_changes(changes, |key| Key::Coordinator(key.clone()));
    }

    /// The checkpoint entries that coordinators and participants have changed.
    pub fn count_changes(&self) -> usize {
        self.open.count_changes()
            + self.aborts.count_changes()
            + self.staged.count_changes()
            + self.coordinated.count_changes()
    }

    /// The highest ID among the topics and forks with an open transaction, which need not have a log.
    pub fn get_last_owner_id(&self) -> TopicId {
        self.open.last_key_value().map_or(0, |((log_id, _), _)| log_id.owner_id)
    }

    pub fn remove_moved_state(&mut self, split: &ShardSplit) {
        self.open.remove_entries(|(log_id, _)| split.has_log(*log_id));
        self.aborts.remove_moved_logs(split);
        self.staged.remove_entries(|(key, _)| split.has_key(key.compute_hash()));
        self.coordinated.remove_entries(|key| split.has_key(key.compute_hash()));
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
            TransactionCommand::Coordinate { key, cluster_uid, command, has_guards } => {
                if self.check_key_hash(key.compute_hash()).is_err() {
                    return ShardOutput::Moved;
                }
                let get_outcome = |state: &CoordinatorState| state.latest.as_ref()?.outcome;
                let was_undecided =
                    self.get_coordinator_state(&key).and_then(get_outcome).is_none();
                let context =
                    coordinator::CommandContext { cluster_uid, term, time_ms, has_guards };
                match self.apply_coordinator_command(key, command, context) {
                    Ok(state) => {
                        let decision = get_outcome(&state).filter(|_| was_undecided);
                        ShardOutput::Coordinated(Box::new(state), decision)
                    }
                    Err(error) => ShardOutput::TransactionRefused(error),
                }
            }
            TransactionCommand::StageOffsets { group_key, transactional_id, producer, offsets } => {
                if self.check_group(&group_key).is_err() {
                    return ShardOutput::Moved;
                }
                let result = self.stage_offsets(group_key, (&transactional_id, producer), offsets);
                result.map_or_else(ShardOutput::TransactionRefused, |()| ShardOutput::None)
            }
        }
    }
}
