//! The parts of the requests to a transaction's coordinator, and of its responses.

use forklog_core::shard::{CoordinatorState, Outcome, ProducerEpoch};
use forklog_encoding::wire_format;

use crate::process_time::ProcessTime;

/// The connection of a client's request to its coordinator.
#[wire_format]
#[derive(Clone, Copy, PartialEq)]
pub struct CoordinatorClient {
    pub connection_id: u64,
    /// On the coordinator's clock. The request was not sent before it.
    pub min_send_time: ProcessTime,
    /// Otherwise an addition is refused only if it is known to be late.
    pub tolerates_refusal: bool,
}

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
