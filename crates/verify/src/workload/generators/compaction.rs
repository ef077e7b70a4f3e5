//! Overwrites and deletes a few keys of a compacted topic, and forks it at every offset.
//!
//! The client completes each append before its next request, so the checker knows each log exactly.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use kafka_protocol::ResponseError;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::{FIRST_DELETABLE_KEY, ForkSpecification, Outcome, Request, RequestContext};
use crate::workload::client::Client;
use crate::workload::shared::Topic;

const ROUND_COUNT: usize = 30;
const KEY_COUNT: u32 = 8;
const MAX_FORK_COUNT: usize = 5;

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_step().await {
        let topic = Topic::new(client.shared.create_name("compacted"), 1, None);
        let mut episode = CompactionEpisode { client: &mut client, topic, forks: Vec::new() };
        episode.run_rounds().await;
        episode.finish().await;
    }
}

struct CompactionEpisode<'a> {
    client: &'a mut Client,
    topic: Arc<Topic>,
    /// Each with whether it is continuous. A full disk can stop such a fork, so it is only read.
    forks: Vec<(Arc<Topic>, bool)>,
}

impl CompactionEpisode<'_> {
    async fn complete_request(&mut self, log: &Topic, request: Request) -> Outcome {
        self.client.complete_request(log, &request, RequestContext::default()).await
    }

    async fn create_log(&mut self, log: &Topic, request: Request) -> bool {
        log.is_dropped.store(true, Ordering::Relaxed); // Any step can find it absent.
        self.client.shared.registry.lock().uncertain_names.insert(log.name.clone());
        let outcome = self.complete_request(log, request).await;
        outcome.is_ok() || outcome.has_error(ResponseError::TopicAlreadyExists)
    }

    /// Returns the log's new end offset.
    async fn append_records(&mut self, log: &Topic) -> Option<i64> {
        let producer_id = self.client.allocate_producer_id().await;
        let record_count = self.client.random.random_range(1..=4);
        let mut batch = self.client.create_batch(producer_id, 0, record_count);
        let choose_key = |_| FIRST_DELETABLE_KEY + self.client.random.random_range(0..KEY_COUNT);
        batch.keys = (0..record_count).map(choose_key).collect();
        let request = Request::Append { partition: 0, batch: Arc::new(batch) };
        Some(self.complete_request(log, request).await.get_offset()? + record_count as i64)
    }

    async fn create_fork(&mut self, parent: &Topic, offset: Option<i64>) {
        let fork = Topic::new(self.client.shared.create_name("compacted-fork"), 1, Some(parent));
        let is_continuous = offset.is_none() && self.client.random.random();
        let specification = ForkSpecification {
            parent: parent.name.clone(),
            offsets: Vec::from_iter(offset.map(|offset| (0, offset))),
            lease_ms: self.client.shared.options.long_lease_ms,
            is_continuous,
            ..ForkSpecification::default()
        };
        if self.create_log(&fork, Request::CreateFork(Box::new(specification))).await {
            self.client.read_to_end(&fork, 0, i64::MAX).await;
            self.forks.push((fork, is_continuous));
        }
    }

    async fn read_and_drop(&mut self, log: &Topic) {
        self.client.choose_node_role();
        self.client.read_to_end(log, 0, i64::MAX).await;
        self.client.drop_topic(log).await;
    }

    async fn run_rounds(&mut self) -> Option<()> {
        let (topic, mut end_offset) = (&self.topic.clone(), 0);
        let request = Request::CreateCompactedTopic {
            min_lag_ms: self.client.choose_value(&[0, 0, 3000]),
            delete_retention_ms: self.client.choose_value(&[0, 5000]),
        };
        self.create_log(topic, request).await.then_some(())?;
        for _ in 0..ROUND_COUNT {
            let first_offset =
                std::mem::replace(&mut end_offset, self.append_records(topic).await?);
            let earlier_offset = self.client.random.random_range(0..=end_offset);
            for offset in (first_offset..end_offset).chain([earlier_offset]) {
                self.create_fork(topic, Some(offset)).await;
            }
            match self.forks.choose(&mut self.client.random).cloned() {
                Some((fork, false)) if self.client.random.random() => {
                    self.append_records(&fork).await?;
                    self.create_fork(&fork, None).await
                }
                _ => self.create_fork(topic, None).await,
            }
            while self.forks.len() > MAX_FORK_COUNT {
                // Mostly a recent one, so that some forks outlive the collection of their parent's base.
                let first_index = if self.client.random.random_ratio(1, 10) { 0 } else { 3 };
                let index = self.client.random.random_range(first_index..self.forks.len());
                let (fork, _) = self.forks.remove(index);
                self.read_and_drop(&fork).await;
            }
            self.client.read_to_end(topic, 0, i64::MAX).await;
            self.client.wait_for_next_episode().await.then_some(())?;
        }
        Some(())
    }

    async fn finish(mut self) {
        self.read_and_drop(&self.topic.clone()).await;
        while let Some((fork, _)) = self.forks.pop() {
            self.client.wait_for_next_episode().await;
            self.read_and_drop(&fork).await;
        }
    }
}
