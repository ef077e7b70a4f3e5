//! A transactional producer that commits, aborts, and is replaced by a new instance in mid-transaction.

use std::collections::BTreeMap;
use std::sync::Arc;

use forklog_client::ProducerIdentity;
use rand::Rng;

use crate::history::{Batch, INPUT_PARTITION, Outcome, ProducerSession, TransactionStep};
use crate::workload::client::{Client, is_absent};
use crate::workload::dispatch::is_retriable;
use crate::workload::shared::Topic;
use crate::workload::transaction_requests::TransactionalProducer;

pub struct TransactionWriter {
    client: Client,
    producer: TransactionalProducer,
    /// By log and partition, in the current epoch.
    sequences: BTreeMap<(Arc<str>, i32), i32>,
    next_group_offset: i64,
}

impl TransactionWriter {
    pub fn new(mut client: Client, transactional_id: Arc<str>) -> Self {
        let producer = TransactionalProducer {
            session: ProducerSession { transactional_id, number: 0 },
            identity: ProducerIdentity { producer_id: -1, producer_epoch: -1 },
            has_epoch_per_transaction: client.random.random(),
        };
        Self { client, producer, sequences: BTreeMap::new(), next_group_offset: 1 }
    }

    pub fn get_group(&self) -> Arc<str> {
        self.producer.session.transactional_id.clone()
    }

    /// It ends the open transaction.
    pub async fn start_session(&mut self, log: &Topic) {
        self.producer.session.number += 1;
        self.sequences.clear();
        let timeout_ms = self.client.choose_value(&[500, 60_000, 60_000, 60_000]);
        while !self.client.attempt_initialization(log, &mut self.producer, timeout_ms).await.is_ok()
        {
            self.client.wait_before_retry().await;
        }
    }

    fn generate_write(&mut self, log: &Topic) -> TransactionStep {
        let partition = self.client.random.random_range(0..INPUT_PARTITION);
        let record_count = self.client.random.random_range(1..=3);
        let sequence = self.sequences.entry((log.name.clone(), partition)).or_default();
        let ProducerIdentity { producer_id, producer_epoch } = self.producer.identity;
        let batch = self.client.create_batch(producer_id, *sequence, record_count);
        *sequence += record_count as i32;
        TransactionStep::Write { partition, batch: Arc::new(Batch { producer_epoch, ..batch }) }
    }

    /// Retries `step` until its outcome is final, and returns whether it has succeeded.
    async fn complete_step(&mut self, log: &Topic, step: (u64, &TransactionStep)) -> bool {
        loop {
            let attempt = self.client.attempt_step((log, &mut self.producer), step, true).await;
            let outcome = attempt.unwrap_or_else(Outcome::Refused);
            if !is_retriable(&outcome) || is_absent(&outcome) {
                return outcome.is_ok();
            }
            self.client.wait_before_retry().await;
        }
    }

    /// Starts a new instance, and then goes on with the open transaction as the old one.
    async fn replace_instance(&mut self, log: &Topic, transaction_id: u64) {
        let write = self.generate_write(log);
        let offset = TransactionStep::CommitOffset { offset: self.next_group_offset };
        let mut zombie = self.producer.clone();
        self.start_session(log).await;
        for step in [write, offset, TransactionStep::End { is_commit: true }] {
            let adds_participant = self.client.random.random();
            let step = (transaction_id, &step);
            let _ = self.client.attempt_step((log, &mut zombie), step, adds_participant).await;
        }
    }

    /// Afterwards no transaction is open. Only one in a topic has an offset.
    pub async fn run_transaction(&mut self, log: &Topic) {
        let (transaction_id, identity) =
            (self.client.shared.allocate_ids(1), self.producer.identity);
        let step_count = self.client.random.random_range(1..=3);
        let mut steps = Vec::from_iter((0..step_count).map(|_| self.generate_write(log)));
        if !log.is_fork && self.client.random.random_ratio(3, 4) {
            let step = TransactionStep::CommitOffset { offset: self.next_group_offset };
            steps.insert(self.client.random.random_range(0..=step_count), step);
            self.next_group_offset += 1;
        }
        let is_replaced = self.client.random.random_ratio(1, 6);
        let is_commit = self.client.random.random_ratio(2, 3);
        steps.extend((!is_replaced).then_some(TransactionStep::End { is_commit }));
        for step in &steps {
            if !self.complete_step(log, (transaction_id, step)).await {
                return self.start_session(log).await;
            }
            if self.client.random.random_ratio(1, 4) {
                self.client.wait_for_next_step().await;
            }
        }
        if is_replaced {
            self.replace_instance(log, transaction_id).await;
        } else if self.producer.identity != identity {
            self.sequences.clear();
        }
    }
}
