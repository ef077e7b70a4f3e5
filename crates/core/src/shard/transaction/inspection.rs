//! Reads of the transactions that are open in a shard's logs and groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_encoding::wire_format;

use super::{LogParticipant, Participant, ProducerEpoch, Transaction, TransactionId};
use crate::LogId;
use crate::shard::Shard;

#[wire_format]
pub struct ProducerDescription {
    pub producer: ProducerEpoch,
    pub last_sequence: i32,
    pub last_append_time_ms: i64,
    /// The first offset of its open transaction, as readers see it.
    pub transaction_offset: Option<i64>,
}

/// Each open transaction, with its participants in one shard.
pub type Participations = BTreeMap<TransactionId, (Arc<Transaction>, Vec<Participant>)>;

impl Shard {
    /// Lists the open transactions that `is_selected` accepts.
    pub fn list_participations(
        &self,
        is_selected: impl Fn(TransactionId) -> bool,
    ) -> Participations {
        let mut participations = Participations::new();
        let mut add_participant = |transaction: &Arc<Transaction>, participant| {
            let entry = participations.entry(transaction.id);
            entry.or_insert_with(|| (transaction.clone(), Vec::new())).1.push(participant);
        };
        for (&(log_id, _), open) in self.transactions.open.iter() {
            if is_selected(open.transaction.id) {
                let log = LogParticipant { log_id, root_id: open.root_id, shard_id: self.shard_id };
                add_participant(&open.transaction, Participant::Log(log));
            }
        }
        for ((key, _), staged) in self.transactions.staged.iter() {
            if is_selected(staged.transaction.id) {
                add_participant(&staged.transaction, Participant::Group(key.clone()));
            }
        }
        participations
    }

    /// An ID repeats for each participant in which the transaction is open.
    pub fn iter_open_transaction_ids(&self) -> impl Iterator<Item = TransactionId> {
        let in_logs = self.transactions.open.values().map(|open| open.transaction.id);
        in_logs.chain(self.transactions.staged.values().map(|staged| staged.transaction.id))
    }

    /// Omits the archived producers.
    pub fn describe_producers(&self, log_id: LogId) -> Vec<ProducerDescription> {
        let Some(log) = self.get_log(log_id) else { return Vec::new() };
        let state = log.get_state();
        let descriptions = state.producers.as_slice().iter().map(|producer| {
            let open = self.transactions.open.get(&(log_id, producer.id));
            let first_offset = open.and_then(|open| open.first_offset);
            producer
                .describe_state(first_offset.map(|offset| self.get_visible_offset(log_id, offset)))
        });
        descriptions.collect()
    }
}
