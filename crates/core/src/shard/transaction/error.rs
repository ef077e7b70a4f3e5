//! Why a shard refuses a step of a transaction.

use forklog_encoding::wire_format;

use super::coordinator::MAX_PARTICIPANT_COUNT;
use super::offsets::MAX_STAGED_BYTES;

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransactionError {
    #[error("the coordinator does not know the transactional.id; initialize the producer again")]
    UnknownProducer = 0,
    #[error(
        "the producer is fenced: another one has its transactional.id, or its transaction has \
         exceeded transaction.timeout.ms"
    )]
    Fenced = 1,
    #[error("the producer has no open transaction")]
    NoTransaction = 2,
    #[error("the transaction has ended with the other outcome")]
    OtherOutcome = 3,
    /// The request may be of an earlier transaction than `number`, which is open.
    #[error("the connection has not carried this transaction before; send EndTxn again to confirm")]
    Unconfirmed { number: u64 } = 4,
    #[error("a transaction can have at most {MAX_PARTICIPANT_COUNT} partitions and groups")]
    TooManyParticipants = 5,
    #[error("a transaction cannot write to both topics and forks")]
    MixedLogs = 6,
    #[error("the open transactions of agents have too many partitions or offsets in this shard")]
    AgentCapacity = 7,
    #[error("the coordinator's shard has the maximum number of open transactions")]
    TooManyKeys = 8,
    #[error("a transaction's offsets of one group can take at most {MAX_STAGED_BYTES} bytes")]
    TooManyOffsets = 9,
    #[error("a batch of the transaction was refused, so it can only be aborted")]
    RefusedBatch = 10,
    #[error("the shard has issued all producer IDs of this second; retry")]
    NoProducerId = 11,
    #[error("a forced recovery can have lost a part of the transaction, so it can only be aborted")]
    Recovered = 20,
}
