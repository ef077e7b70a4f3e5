//! Kafka's requests for transactions. `docs/internals/transactions.md` has the protocol.

mod coordinator;
mod description;
mod lost_requests;
mod offsets;
mod omitted_batches;
mod producer;
mod stalled_offsets;

pub(crate) use self::coordinator::{
    add_participants, authorize_key, create_log_participant, record_refusal,
};
pub(crate) use self::description::{describe_producers, describe_transactions, list_transactions};
pub(crate) use self::lost_requests::record_lookup;
pub(crate) use self::omitted_batches::{create_producer_key, hides_leaders, record_metadata};
pub(crate) use self::producer::{
    TransactionSession, add_group, add_partitions, end_transaction, initialize_producer,
};
