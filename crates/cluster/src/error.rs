//! The error of any operation that a client asked for, in Kafka's terms.

use std::fmt::Display;

use forklog_api::{AdminError, AdminErrorKind};
use forklog_core::catalog::CatalogError;
use forklog_core::shard::{AppendError, ReadError};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::BatchError;
use forklog_replication::{ReplicaError, RpcError};
use forklog_security::sasl::SaslError;
use forklog_storage::SegmentError;
use serde::{Deserialize, Serialize};

pub type Result<T, E = RequestError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestError {
    pub code: i16,
    pub message: String,
}

impl RequestError {
    pub fn new(error: ResponseError, message: impl Display) -> Self {
        Self { code: error.code(), message: message.to_string() }
    }

    pub fn not_leader(message: impl Display) -> Self {
        Self::new(ResponseError::NotLeaderOrFollower, message)
    }

    /// The operation may still take effect.
    pub fn timed_out(message: impl Display) -> Self {
        Self::new(ResponseError::RequestTimedOut, message)
    }

    pub fn invalid_config(message: impl Display) -> Self {
        Self::new(ResponseError::InvalidConfig, message)
    }

    pub fn invalid_request(message: impl Display) -> Self {
        Self::new(ResponseError::InvalidRequest, message)
    }

    /// A limit or a policy forbids the operation.
    pub fn refused(message: impl Display) -> Self {
        Self::new(ResponseError::PolicyViolation, message)
    }

    pub fn is_not_found(&self) -> bool {
        self.is(ResponseError::UnknownTopicOrPartition) || self.is(ResponseError::UnknownTopicId)
    }

    pub fn is(&self, error: ResponseError) -> bool {
        self.code == error.code()
    }

    pub fn is_retriable(&self) -> bool {
        ResponseError::try_from_code(self.code).is_some_and(|error| error.is_retriable())
    }
}

impl From<ReplicaError> for RequestError {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::NotLeader => Self::not_leader(error),
            ReplicaError::OutcomeUnknown => Self::timed_out(error),
            ReplicaError::Backlogged => Self::new(ResponseError::NotEnoughReplicas, error),
        }
    }
}

impl From<RpcError> for RequestError {
    fn from(error: RpcError) -> Self {
        match error {
            RpcError::Unreachable => Self::not_leader(error),
            RpcError::NoResponse => Self::timed_out(error),
        }
    }
}

impl From<tokio::time::error::Elapsed> for RequestError {
    fn from(_: tokio::time::error::Elapsed) -> Self {
        Self::timed_out("the operation did not finish in time")
    }
}

impl From<ReadError> for RequestError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Dropped => Self::new(ResponseError::UnknownTopicOrPartition, error),
            ReadError::Unavailable | ReadError::Moved => Self::not_leader(error),
        }
    }
}

impl From<SegmentError> for RequestError {
    fn from(error: SegmentError) -> Self {
        Self::new(ResponseError::KafkaStorageError, error)
    }
}

impl From<AppendError> for RequestError {
    fn from(error: AppendError) -> Self {
        let code = match error {
            AppendError::Dropped => ResponseError::UnknownTopicOrPartition,
            AppendError::StaleCatalog
            | AppendError::UncomparedEpoch
            | AppendError::UnconfirmedAfterAbort
            | AppendError::MissingDigest => ResponseError::NotEnoughReplicas,
            // KIP-360: the client aborts, and starts a new epoch.
            AppendError::SequenceOfAbortedBatch => ResponseError::UnknownProducerId,
            AppendError::AmbiguousAfterAbort => ResponseError::InvalidTxnState,
            AppendError::StaleEpoch { .. } | AppendError::NoOpenTransaction => {
                ResponseError::InvalidProducerEpoch
            }
            // Clients report DUPLICATE_SEQUENCE_NUMBER as success, which a sequence alone cannot show.
            AppendError::OutOfOrderSequence { .. } | AppendError::DuplicateSequence => {
                ResponseError::OutOfOrderSequenceNumber
            }
            AppendError::ResentInNewEpoch { .. }
            | AppendError::Resequenced
            | AppendError::UnexpectedOffset { .. }
            | AppendError::IdempotencyKeyReused => ResponseError::InvalidRecord,
            AppendError::TooManyIdempotencyKeys => ResponseError::NotEnoughReplicas,
            // Retriable, since the batch can be the retry of one that was appended.
            AppendError::TooManyRuns => ResponseError::KafkaStorageError,
            AppendError::AlreadyPromoted
            | AppendError::KeyFenced
            | AppendError::Moved
            | AppendError::PossiblyOutdated
            | AppendError::StagedBatchesDiscarded => ResponseError::NotLeaderOrFollower,
            AppendError::TooManyPromotions
            | AppendError::PromotionFenced
            | AppendError::NotStored => ResponseError::PolicyViolation,
        };
        Self::new(code, error)
    }
}

impl From<CatalogError> for RequestError {
    fn from(error: CatalogError) -> Self {
        let code = match error {
            CatalogError::AlreadyExists
            | CatalogError::BranchExists
            | CatalogError::UserExists
            | CatalogError::RequestClosed { outcome: Err(AdminErrorKind::AlreadyExists) } => {
                ResponseError::TopicAlreadyExists
            }
            CatalogError::NotFound
            | CatalogError::ParentNotFound
            | CatalogError::BranchNotFound
            | CatalogError::UserNotFound
            | CatalogError::RequestClosed { outcome: Err(AdminErrorKind::NotFound) } => {
                ResponseError::UnknownTopicOrPartition
            }
            CatalogError::BelowStart { .. } => ResponseError::InvalidConfig,
            CatalogError::PartitionCountNotHigher { .. } => ResponseError::InvalidPartitions,
            CatalogError::SourceNotReadable | CatalogError::DescendantOutOfScope => {
                ResponseError::TopicAuthorizationFailed
            }
            CatalogError::Topology(_) => ResponseError::PolicyViolation,
            CatalogError::LimitExceeded(_)
            | CatalogError::NameReserved
            | CatalogError::NameRetired
            | CatalogError::NameOfOtherOwner
            | CatalogError::NameOfDeletedTopic
            | CatalogError::UserChanged
            | CatalogError::RequestClosed { .. } => ResponseError::PolicyViolation,
            CatalogError::BeingDeleted | CatalogError::Conflict | CatalogError::Superseded => {
                ResponseError::NotLeaderOrFollower
            }
        };
        Self::new(code, error)
    }
}

impl From<SaslError> for RequestError {
    fn from(error: SaslError) -> Self {
        Self::new(ResponseError::SaslAuthenticationFailed, error)
    }
}

impl From<RequestError> for AdminError {
    fn from(error: RequestError) -> Self {
        let kind = match ResponseError::try_from_code(error.code) {
            Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId) => {
                AdminErrorKind::NotFound
            }
            Some(ResponseError::PolicyViolation) => AdminErrorKind::Refused,
            Some(
                ResponseError::TopicAuthorizationFailed
                | ResponseError::GroupAuthorizationFailed
                | ResponseError::ClusterAuthorizationFailed,
            ) => AdminErrorKind::Forbidden,
            Some(ResponseError::SaslAuthenticationFailed) => AdminErrorKind::Unauthenticated,
            Some(ResponseError::TopicAlreadyExists) => AdminErrorKind::AlreadyExists,
            Some(ResponseError::OffsetOutOfRange) => AdminErrorKind::OutOfRange,
            Some(ResponseError::MessageTooLarge) => AdminErrorKind::TooLarge,
            Some(ResponseError::NotEnoughReplicas | ResponseError::ThrottlingQuotaExceeded) => {
                AdminErrorKind::Throttled
            }
            _ if error.is_retriable() => AdminErrorKind::Unavailable,
            _ => AdminErrorKind::InvalidArgument,
        };
        Self::new(kind, error.message)
    }
}

pub fn convert_batch_error(error: BatchError) -> RequestError {
    RequestError::new(
        ResponseError::KafkaStorageError,
        format!("a stored batch is malformed: {error}"),
    )
}

/// For a reader that waits at the end of a stopped fork.
pub fn create_stopped_error() -> RequestError {
    RequestError::refused(
        "the continuous fork was stopped by disk pressure: it keeps its records, but receives no \
         more of its topic's. Create a new fork to follow the topic",
    )
}

/// For a lookup of the fork `name`, by a principal that could see it.
pub fn create_expired_error(name: &str) -> RequestError {
    let message = format!("the fork {name} expired: its lease ended without use");
    RequestError::new(ResponseError::UnknownTopicOrPartition, message)
}
