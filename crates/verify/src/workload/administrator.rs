//! Creates and deletes topics and records.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use rand::Rng;
use tokio::time::Instant;

use super::client::{Client, is_absent};
use super::shared::Topic;
use crate::history::{Outcome, Request};

pub const LONG_RETENTION_MS: u64 = 7 * 24 * 3_600_000;

impl Client {
    async fn create_topic(&mut self, label: &str, retention_ms: u64) -> Arc<Topic> {
        let topic = self.create_unlisted_topic(label, retention_ms, false).await;
        self.shared.registry.lock().topics.push(topic.clone());
        topic
    }

    /// Retries until it succeeds, each time with a new name, so that a name has one creation.
    pub async fn create_unlisted_topic(
        &mut self,
        label: &str,
        retention_ms: u64,
        accepts_promotions: bool,
    ) -> Arc<Topic> {
        loop {
            let topic = Topic::new(
                self.shared.create_name(label),
                self.shared.options.partition_count,
                None,
            );
            match self
                .connect_to_any_node()
                .await
                .create_topic(
                    &topic,
                    self.shared.options.partition_count,
                    retention_ms,
                    accepts_promotions,
                )
                .await
            {
                Outcome::Ok(_) => return topic,
                Outcome::Refused(_) | Outcome::Unknown(_) => {}
            }
            self.wait_before_retry().await;
        }
    }

    /// Retries until the topic or fork is gone.
    pub async fn drop_topic(&mut self, topic: &Topic) {
        topic.is_dropped.store(true, Ordering::Relaxed);
        loop {
            let outcome = self.connect_to_any_node().await.execute(topic, &Request::Drop).await;
            if outcome.is_ok() || is_absent(&outcome) {
                return;
            }
            self.wait_before_retry().await;
        }
    }
}

pub struct Administrator {
    client: Client,
    /// Loses records to DeleteRecords.
    trimmed_topic: Arc<Topic>,
    /// Is deleted and replaced while it has forks.
    temporary_topic: Arc<Topic>,
}

impl Administrator {
    pub async fn create_topics(mut client: Client) -> Self {
        client.discover_nodes().await;
        client.create_topic("retained", LONG_RETENTION_MS).await;
        client.create_topic("expiring", client.shared.options.short_retention_ms).await;
        let trimmed_topic = client.create_topic("trimmed", LONG_RETENTION_MS).await;
        let temporary_topic = client.create_topic("temporary", LONG_RETENTION_MS).await;
        Self { client, trimmed_topic, temporary_topic }
    }

    pub async fn run(self) {
        let Self { mut client, trimmed_topic, mut temporary_topic } = self;
        let lifetime = client.shared.options.temporary_topic_lifetime;
        let mut deletion_time = Instant::now() + lifetime;
        while client.wait_for_next_step().await {
            if Instant::now() >= deletion_time {
                client
                    .shared
                    .registry
                    .lock()
                    .topics
                    .retain(|topic| topic.name != temporary_topic.name);
                client.drop_topic(&temporary_topic).await;
                temporary_topic = client.create_topic("temporary", LONG_RETENTION_MS).await;
                deletion_time = Instant::now() + lifetime;
            } else if client.random.random_ratio(1, 8) {
                let (topic, partition) = (&*trimmed_topic, client.choose_partition());
                let offset = client.choose_offset(topic, partition);
                client.delete_records(topic, partition, offset).await;
            }
        }
    }
}
