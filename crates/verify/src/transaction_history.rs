//! The requests to a log that has transactions. See [`crate::history::Request::Transactional`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::history::Batch;

/// One instance of a producer. Its transactional ID is also the ID of its group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProducerSession {
    pub transactional_id: Arc<str>,
    /// It is higher in each later instance, which fences this one.
    pub number: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionStep {
    /// Answered by the batch's base offset.
    Write { partition: i32, batch: Arc<Batch> },
    /// For [`INPUT_PARTITION`]. It is higher in each later transaction of the producer.
    CommitOffset { offset: i64 },
    /// A producer commits only once all its other steps have succeeded.
    End { is_commit: bool },
}

/// It has no transactional record, and each group has an offset only there.
pub const INPUT_PARTITION: i32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransactionalRequest {
    Initialize(ProducerSession),
    /// `transaction_id` is unique in the history.
    Step {
        session: ProducerSession,
        transaction_id: u64,
        step: TransactionStep,
    },
    /// Answered by [`crate::history::Response::Records`].
    Read {
        partition: i32,
        offset: i64,
        is_committed: bool,
    },
    /// Answered by the offset or -1. A topic's group has no open transaction, and a branch's has not
    /// committed since the creation.
    FetchOffset {
        group: Arc<str>,
    },
}

/// A marker in a Fetch response.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Marker {
    pub offset: i64,
    pub producer_id: i64,
    pub is_commit: bool,
}

impl TransactionalRequest {
    pub fn get_partition(&self) -> Option<i32> {
        match self {
            Self::Step { step: TransactionStep::Write { partition, .. }, .. }
            | Self::Read { partition, .. } => Some(*partition),
            _ => None,
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Initialize(_) | Self::Step { .. })
    }

    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Initialize(_) => "initialize_producer",
            Self::Step { step: TransactionStep::Write { .. }, .. } => "transactional_append",
            Self::Step { step: TransactionStep::CommitOffset { .. }, .. } => "transactional_offset",
            Self::Step { step: TransactionStep::End { .. }, .. } => "end_transaction",
            Self::Read { is_committed: true, .. } => "read_committed",
            Self::Read { .. } => "read",
            Self::FetchOffset { .. } => "fetch_offset",
        }
    }
}
