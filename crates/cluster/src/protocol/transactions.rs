//! The responses of a transaction's coordinator.

use forklog_core::shard::{CoordinatorState, Outcome, ProducerEpoch};
use forklog_encoding::wire_format;

#[wire_format]
#[derive(Clone, Copy)]
pub struct CoordinatorReply {
    pub producer: ProducerEpoch,
    /// That of the latest transaction.
    pub number: Option<u64>,
}

/// The state of a transactional ID, under Kafka's names.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionPhase {
    Empty = 0,
    Ongoing = 1,
    PrepareCommit = 2,
    PrepareAbort = 3,
    CompleteCommit = 4,
    CompleteAbort = 5,
}

#[wire_format]
pub struct CoordinatorSummary {
    pub producer_id: i64,
    pub phase: TransactionPhase,
    /// That of the unfinished transaction.
    pub start_time_ms: Option<i64>,
}

impl From<&CoordinatorState> for CoordinatorSummary {
    fn from(state: &CoordinatorState) -> Self {
        let unfinished = state.get_unfinished_transaction();
        let phase = match (unfinished.map(|latest| latest.outcome), state.get_last_outcome()) {
            (Some(None), _) => TransactionPhase::Ongoing,
            (Some(Some(Outcome::Committed)), _) => TransactionPhase::PrepareCommit,
            (Some(Some(Outcome::Aborted)), _) => TransactionPhase::PrepareAbort,
            (None, Some(Outcome::Committed)) => TransactionPhase::CompleteCommit,
            (None, Some(Outcome::Aborted)) => TransactionPhase::CompleteAbort,
            (None, None) => TransactionPhase::Empty,
        };
        let start_time_ms = unfinished.map(|latest| latest.transaction.start_time_ms);
        Self { producer_id: state.producer.producer_id, phase, start_time_ms }
    }
}

/// A point in the history of commits that a shard's leader keeps.
#[wire_format]
#[derive(Clone, Copy)]
pub struct HistoryPosition {
    pub term: u64,
    pub index: u64,
    /// The splits of the shard that the sender knew.
    pub split_count: usize,
}
