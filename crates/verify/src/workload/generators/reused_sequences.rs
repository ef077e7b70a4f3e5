//! Producers whose sequences do not identify their records, as with kafkajs, sarama and librdkafka.

use std::sync::Arc;

use kafka_protocol::ResponseError;
use rand::Rng;

use super::episode::{Episode, LogKind};
use crate::history::{Batch, Request, RequestContext};
use crate::workload::client::Client;
use crate::workload::delayed_link::DelayedLink;

/// Twice what a node remembers of a producer.
const MAXIMUM_BATCH_COUNT: usize = 10;

#[derive(Clone, Copy, Debug)]
enum Reuse {
    /// Other records get the sequence of an acknowledged batch.
    Rewind,
    /// A retry has other timestamps.
    Restamp,
    /// A batch whose response was lost is sent again in a new epoch.
    NewEpoch,
    /// The first attempt of a batch arrives many batches after its retry.
    LateAttempt,
}

const REUSES: [Reuse; 5] =
    [Reuse::Rewind, Reuse::Rewind, Reuse::Restamp, Reuse::NewEpoch, Reuse::LateAttempt];

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_episode().await {
        let reuse = client.choose_value(&REUSES);
        let kinds = [LogKind::Topic, LogKind::Fork];
        let mut episode = Episode::start(&mut client, &format!("sequence-{reuse:?}"), &kinds).await;
        episode.reuse_sequence(reuse).await;
        episode.inspect_log().await;
        episode.finish().await;
    }
}

impl Episode<'_> {
    async fn reuse_sequence(&mut self, reuse: Reuse) -> Option<()> {
        self.create_log().await?;
        let first_batch = self.generate_first_batch().await;
        let batch_count = self.client.random.random_range(1..=MAXIMUM_BATCH_COUNT);
        let batches = self.produce_batches(first_batch, batch_count).await?;
        let earlier = &batches[self.client.random.random_range(0..batch_count)];
        match reuse {
            Reuse::Rewind => self.rewind_sequence(earlier).await,
            Reuse::Restamp => self.retry_restamped(earlier).await,
            Reuse::NewEpoch => self.resend_in_new_epoch(batches.last()?).await,
            Reuse::LateAttempt => self.delay_first_attempt(batches.last()?).await,
        }
    }

    /// Sends `batch` and its successors, while a stock client would report them as delivered.
    async fn produce_batches(&mut self, mut batch: Batch, count: usize) -> Option<Vec<Batch>> {
        let mut batches = Vec::new();
        for _ in 0..count {
            let outcome = self.produce_batch(&batch).await;
            if !outcome.is_ok() && !outcome.has_error(ResponseError::DuplicateSequenceNumber) {
                return None;
            }
            let successor = self.generate_successor(&batch);
            batches.push(std::mem::replace(&mut batch, successor));
        }
        Some(batches)
    }

    async fn rewind_sequence(&mut self, earlier: &Batch) -> Option<()> {
        let Batch { producer_id, sequence, ref timestamps, .. } = *earlier;
        let batch = match self.client.random.random_range(0..4) {
            0 => self.generate_batch(producer_id, sequence),
            1 => self.generate_batch(producer_id, sequence + timestamps.len() as i32 - 1),
            _ => self.client.create_batch(producer_id, sequence, timestamps.len() as u64),
        };
        let batch_count = self.client.random.random_range(1..=3);
        let batches = self.produce_batches(batch, batch_count).await?;
        self.retry_restamped(&batches[0]).await
    }

    async fn retry_restamped(&mut self, batch: &Batch) -> Option<()> {
        let timestamps = (1..).zip(&batch.timestamps).map(|(delay, time)| time + delay).collect();
        self.produce_batches(Batch { timestamps, ..batch.clone() }, 1).await.map(drop)
    }

    async fn delay_batch(&mut self, batch: Batch) -> Option<DelayedLink> {
        let request = Request::Append { partition: 0, batch: Arc::new(batch) };
        self.client.delay_request(&self.log, &request, RequestContext::default()).await
    }

    async fn delay_first_attempt(&mut self, previous: &Batch) -> Option<()> {
        let batch = self.generate_successor(previous);
        let link = self.delay_batch(batch.clone()).await?;
        let batch_count = self.client.random.random_range(1..=2 * MAXIMUM_BATCH_COUNT);
        self.produce_batches(batch, batch_count).await?;
        if self.client.random.random() {
            self.rewind_sequence(previous).await;
        }
        link.deliver_request(self.client.timeout).await;
        Some(())
    }

    /// The first copy arrives before or after the resend, and DeleteRecords can pass it in between.
    async fn resend_in_new_epoch(&mut self, previous: &Batch) -> Option<()> {
        let batch = self.generate_successor(previous);
        let resend = Batch { producer_epoch: 1, sequence: 0, ..batch.clone() };
        let link = self.delay_batch(batch).await?;
        if self.client.random.random_ratio(1, 4) {
            self.produce_batch(&resend).await;
        }
        link.deliver_request(self.client.timeout).await;
        self.client.read_to_end(&self.log, 0, i64::MAX).await;
        if !self.log.is_fork && self.client.random.random() {
            let offset = self.log.get_range(0).end;
            self.require_success(&Request::DeleteRecords { partition: 0, offset }).await?;
        }
        self.produce_batches(resend, 2).await.map(drop)
    }
}
