//! One name of one client, and the steps that all generators share.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use forklog_api::BRANCH_SEPARATOR;
use kafka_protocol::ResponseError;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::{Batch, ForkSpecification, Outcome, Request, RequestContext, Setting};
use crate::workload::administrator::LONG_RETENTION_MS;
use crate::workload::client::Client;
use crate::workload::dispatch::needs_admin_api;
use crate::workload::shared::Topic;

/// A topic starts with one partition, and can get a second.
pub const MAXIMUM_PARTITION_COUNT: i32 = 2;
/// An episode has about 20 operations, so its client is about as busy as the others.
const STEPS_BETWEEN_EPISODES: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogKind {
    Topic,
    Fork,
    /// A severed or continuous fork whose parent accepts promotions.
    PromotableFork,
    /// The only fork of a branch.
    Branch,
}

impl LogKind {
    pub const ALL: &[Self] = &[Self::Topic, Self::Fork, Self::PromotableFork, Self::Branch];
    pub const FORKS: &[Self] = &[Self::Fork, Self::PromotableFork, Self::Branch];
}

impl Client {
    pub fn choose_value<T: Copy>(&mut self, values: &[T]) -> T {
        *values.choose(&mut self.random).expect("`values` is not empty")
    }

    /// Returns false once the workload is stopping.
    pub async fn wait_for_next_episode(&mut self) -> bool {
        for _ in 1..STEPS_BETWEEN_EPISODES {
            self.wait_for_next_step().await;
        }
        self.wait_for_next_step().await
    }
}

/// Its steps return `None` after an error that is not retriable, which ends the episode.
pub struct Episode<'a> {
    pub client: &'a mut Client,
    pub log: Arc<Topic>,
    pub parent: Option<Arc<Topic>>,
    pub group: Arc<str>,
    /// Its creations have `name.reuse=true`.
    pub reuses_name: bool,
    kind: LogKind,
}

fn create_topic_request(accepts_promotions: bool) -> Request {
    Request::CreateTopic { partition_count: 1, retention_ms: LONG_RETENTION_MS, accepts_promotions }
}

impl<'a> Episode<'a> {
    /// Creates the parent, if `kinds` selects a fork. The names include `label` and that kind.
    pub async fn start(client: &'a mut Client, label: &str, kinds: &[LogKind]) -> Self {
        client.choose_node_role();
        let kind = client.choose_value(kinds);
        let name = client.shared.create_name(&format!("{label}-{kind:?}"));
        let topic_name =
            if kind == LogKind::Topic { name.clone() } else { client.shared.create_name("parent") };
        let topic = Topic::new(topic_name, MAXIMUM_PARTITION_COUNT, None);
        topic.is_dropped.store(true, Ordering::Relaxed); // Any step can find it absent.
        // Only a topic can be recreated without it.
        let reuses_name = kind != LogKind::Topic || client.random.random();
        let mut episode = Self {
            client,
            log: topic.clone(),
            parent: None,
            group: name.clone(),
            reuses_name,
            kind,
        };
        if kind != LogKind::Topic {
            if episode.create_log().await.is_some() && episode.client.random.random() {
                episode.append_records(0).await;
            }
            let name = match kind {
                LogKind::Branch => format!("{name}{BRANCH_SEPARATOR}{}", topic.name).into(),
                _ => name,
            };
            episode.log = Topic::new(name, MAXIMUM_PARTITION_COUNT, Some(&topic));
            episode.parent = Some(topic);
        }
        episode
    }

    /// The drop also shows whether the name still exists.
    pub async fn finish(self) {
        for topic in [self.log].into_iter().chain(self.parent) {
            self.client.drop_topic(&topic).await;
        }
    }

    pub fn create_request_id(&self) -> Option<u64> {
        // Not from the seed: recorders on one cluster can have the same seed.
        Some(self.client.shared.environment.generate_random_u64())
    }

    /// Selects among the interfaces that have `request`.
    pub fn choose_context(&mut self, request: &Request) -> RequestContext {
        let [prefers_admin, prefers_id] = self.client.random.random::<[bool; 2]>();
        let (is_admin, has_id) = match request {
            _ if needs_admin_api(&self.log, request) => (true, true),
            Request::CreateTopic { .. } | Request::CreateFork(_) | Request::Drop => {
                (self.log.is_fork && prefers_admin, prefers_id)
            }
            Request::Append { .. } | Request::Read { .. } => (prefers_admin, false),
            _ => (false, false),
        };
        let has_id = (is_admin || has_id) && request.is_write();
        let request_id = self.create_request_id().filter(|_| has_id);
        let reuses_name = self.reuses_name
            && matches!(request, Request::CreateTopic { .. } | Request::CreateFork(_));
        RequestContext { is_admin, request_id, reuses_name, ..RequestContext::default() }
    }

    /// Retries `request` through a random interface, until its outcome is final.
    pub async fn complete_request(&mut self, request: &Request) -> Outcome {
        let context = self.choose_context(request);
        self.client.complete_request(&self.log, request, context).await
    }

    pub async fn require_success(&mut self, request: &Request) -> Option<Outcome> {
        Some(self.complete_request(request).await).filter(Outcome::is_ok)
    }

    pub fn generate_creation(&mut self) -> Request {
        let is_promotable = self.kind == LogKind::PromotableFork;
        let Some(parent) = &self.parent else { return create_topic_request(is_promotable) };
        Request::CreateFork(Box::new(ForkSpecification {
            parent: parent.name.clone(),
            lease_ms: self.client.shared.options.long_lease_ms,
            is_continuous: is_promotable && self.client.random.random(),
            ..ForkSpecification::default()
        }))
    }

    pub async fn create_log(&mut self) -> Option<()> {
        let creation = self.generate_creation();
        let outcome = self.complete_request(&creation).await;
        let errors = [ResponseError::TopicAlreadyExists, ResponseError::DuplicateResource];
        (outcome.is_ok() || errors.into_iter().any(|error| outcome.has_error(error))).then_some(())
    }

    pub fn generate_batch(&mut self, producer_id: i64, sequence: i32) -> Batch {
        let record_count = self.client.random.random_range(1..=4);
        self.client.create_batch(producer_id, sequence, record_count)
    }

    /// The next batch of the producer of `previous`, in the same epoch.
    pub fn generate_successor(&mut self, previous: &Batch) -> Batch {
        let sequence = previous.sequence + previous.timestamps.len() as i32;
        let batch = self.generate_batch(previous.producer_id, sequence);
        Batch { producer_epoch: previous.producer_epoch, ..batch }
    }

    /// The first batch of a new producer.
    pub async fn generate_first_batch(&mut self) -> Batch {
        let producer_id = self.client.allocate_producer_id().await;
        self.generate_batch(producer_id, 0)
    }

    /// Sends `batch` to partition 0 with Produce, until its outcome is final.
    pub async fn produce_batch(&mut self, batch: &Batch) -> Outcome {
        let request = Request::Append { partition: 0, batch: Arc::new(batch.clone()) };
        self.client.complete_request(&self.log, &request, RequestContext::default()).await
    }

    /// Returns the offset and the ID of the first record.
    pub async fn append_records(&mut self, partition: i32) -> Option<(i64, u64)> {
        let batch = Arc::new(self.generate_first_batch().await);
        let record_id = batch.first_record_id;
        let outcome = self.complete_request(&Request::Append { partition, batch }).await;
        Some((outcome.get_offset()?, record_id))
    }

    pub fn generate_commit(&self) -> Request {
        let offset = self.client.shared.allocate_ids(1) as i64;
        Request::CommitOffset { partition: 0, group: self.group.clone(), offset }
    }

    pub fn create_offset_fetch(&self) -> Request {
        Request::FetchOffset { partition: 0, group: self.group.clone() }
    }

    /// Reads the settings, the group offset and the records, and those of the parent.
    pub async fn inspect_log(&mut self) -> Option<()> {
        let settings = match self.kind {
            LogKind::Topic => &[Setting::PartitionCount, Setting::RetentionMs][..],
            _ => &[Setting::LeaseMs, Setting::Sharing],
        };
        for &setting in settings {
            self.require_success(&Request::DescribeSetting { setting }).await?;
        }
        self.complete_request(&self.create_offset_fetch()).await;
        for topic in [&self.log].into_iter().chain(&self.parent) {
            self.client.read_to_end(topic, 0, i64::MAX).await;
        }
        Some(())
    }
}
