//! The leaders' work for transactions. `docs/internals/transactions.md` has the protocol.

mod admission;
mod coordinator;
mod delivery;
mod history;
mod metrics;
mod participant;
mod recovery;
mod timeouts;

pub(crate) use self::coordinator::{
    coordinate_transaction, list_states, read_state, read_statuses,
};
pub(crate) use self::history::{list_writes, read_positions};
pub(crate) use self::metrics::TransactionMetrics;
pub(crate) use self::participant::{
    commit_commands, describe_batches, describe_producers, has_staged_offsets,
};
pub(crate) use self::recovery::record_forced_recovery;
pub(crate) use self::timeouts::finish_overdue_transactions;
