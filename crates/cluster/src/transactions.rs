//! Routes the requests of transactions, and converts their errors.

use forklog_core::ShardId;
use forklog_core::catalog::ClusterMap;
use forklog_core::shard::{Participant, TransactionError};
use forklog_kafka::protocol::ResponseError;

use crate::error::RequestError;
use crate::topology::find_group_shard;

/// Returns `None` before the cluster has formed.
pub fn find_participant_shard(map: &ClusterMap, participant: &Participant) -> Option<ShardId> {
    match participant {
        Participant::Log(log) => {
            Some(map.shard_table.follow_partition(log.shard_id, log.root_id, log.log_id.partition))
        }
        Participant::Group(key) => find_group_shard(map, key),
    }
}

pub fn get_transaction_error_code(error: TransactionError) -> ResponseError {
    match error {
        // librdkafka can abort after this code, but not after INVALID_TXN_STATE.
        TransactionError::UnknownProducer | TransactionError::Recovered => {
            ResponseError::InvalidProducerIdMapping
        }
        TransactionError::Fenced => ResponseError::InvalidProducerEpoch,
        TransactionError::NoTransaction
        | TransactionError::OtherOutcome
        | TransactionError::RefusedBatch => ResponseError::InvalidTxnState,
        TransactionError::Unconfirmed { .. } | TransactionError::NoProducerId => {
            ResponseError::CoordinatorLoadInProgress
        }
        TransactionError::TooManyOffsets => ResponseError::InvalidCommitOffsetSize,
        TransactionError::TooManyParticipants
        | TransactionError::MixedLogs
        | TransactionError::AgentCapacity
        | TransactionError::TooManyKeys => ResponseError::PolicyViolation,
    }
}

impl From<TransactionError> for RequestError {
    fn from(error: TransactionError) -> Self {
        Self::new(get_transaction_error_code(error), error)
    }
}
