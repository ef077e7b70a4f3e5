//! Runs interleaved transactions on a topic while it is read, forked and branched. It then forks it at
//! every offset, and runs further transactions of the same producers in forks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_api::BRANCH_SEPARATOR;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::transaction_writer::TransactionWriter;
use crate::history::{ForkSpecification, INPUT_PARTITION, Outcome, Request, RequestContext};
use crate::workload::administrator::LONG_RETENTION_MS;
use crate::workload::client::{Client, is_absent};
use crate::workload::fetch::Fetcher;
use crate::workload::readers::LARGE_READ_BYTES;
use crate::workload::shared::Topic;

const PARTITION_COUNT: i32 = INPUT_PARTITION + 1;
const WRITER_COUNT: usize = 3;
const TRANSACTIONS_PER_WRITER: usize = 5;
const MAX_CONCURRENT_FORK_COUNT: usize = 12;
/// A branch's login can fail for a reason that no retry removes, such as a lack of SASL.
const OFFSET_FETCH_ATTEMPT_COUNT: usize = 20;

pub async fn run_episodes(mut client: Client) {
    while client.wait_for_next_episode().await {
        let topic = Topic::new(client.shared.create_name("transactional"), PARTITION_COUNT, None);
        let mut episode = Episode { client: &mut client, topic: topic.clone(), forks: Vec::new() };
        episode.run_phases().await;
        for fork in std::mem::take(&mut episode.forks) {
            client.drop_topic(&fork.log).await;
        }
        client.drop_topic(&topic).await;
    }
}

#[derive(Clone)]
struct Fork {
    log: Arc<Topic>,
    is_continuous: bool,
    /// That of its branch.
    password: Option<String>,
}

struct Episode<'a> {
    client: &'a mut Client,
    topic: Arc<Topic>,
    forks: Vec<Fork>,
}

/// Follows `log` with one fetch session, until `active_count` is 0.
async fn follow_log(mut client: Client, log: &Topic, active_count: &AtomicUsize) {
    let partition = client.random.random_range(0..INPUT_PARTITION);
    let mut fetcher = Fetcher {
        offsets: BTreeMap::from([(partition, 0)]),
        max_wait_ms: 200,
        partition_max_bytes: client.choose_value(&[1, LARGE_READ_BYTES]),
        uses_session: true,
        accepts_follower: client.random.random(),
        is_committed: Some(true),
        ..Fetcher::default()
    };
    while active_count.load(Ordering::Relaxed) > 0 {
        let node = client.connect_to_leader(log, partition).await;
        fetcher.session = Default::default();
        while active_count.load(Ordering::Relaxed) > 0 {
            if let Some(outcome) = node.fetch(log, &mut fetcher).await.pop().filter(|o| !o.is_ok())
            {
                log.update_route(node.node_role, partition, node.node_id, &outcome);
                break;
            }
        }
        client.wait_before_retry().await;
    }
}

impl Episode<'_> {
    fn create_client(&mut self, label: &str) -> Client {
        let id = format!("{}-{label}", self.client.id);
        Client::new(&self.client.shared.clone(), id, &mut self.client.random)
    }

    async fn create_log(&mut self, log: &Topic, request: Request, context: RequestContext) -> bool {
        log.is_dropped.store(true, Ordering::Relaxed); // Any step can find it absent.
        self.client.shared.registry.lock().uncertain_names.insert(log.name.clone());
        let outcome = self.client.complete_request(log, &request, context).await;
        outcome.is_ok() || outcome.has_error(ResponseError::TopicAlreadyExists)
    }

    /// With `copied_groups`, it is the fork of a new branch.
    async fn create_fork(
        &mut self,
        parent: &Topic,
        specification: ForkSpecification,
    ) -> Option<Fork> {
        let (shared, is_continuous) = (self.client.shared.clone(), specification.is_continuous);
        let (mut name, mut request_id) = (shared.create_name("transactional-fork"), None);
        if !specification.copied_groups.is_empty() {
            name = format!("{name}{BRANCH_SEPARATOR}{}", parent.name).into();
            request_id = Some(shared.environment.generate_random_u64());
        }
        let log = Topic::new(name, PARTITION_COUNT, Some(parent));
        let (parent, lease_ms) = (parent.name.clone(), shared.options.long_lease_ms);
        let request =
            Request::CreateFork(Box::new(ForkSpecification { parent, lease_ms, ..specification }));
        let context = RequestContext { request_id, ..RequestContext::default() };
        self.create_log(&log, request, context).await.then_some(())?;
        let fork = Fork { log, is_continuous, password: request_id.map(|id| format!("{id:032}")) };
        self.forks.push(fork.clone());
        Some(fork)
    }

    /// Reads up to the end or the last stable offset, which it returns.
    async fn read_partition(&mut self, log: &Topic, partition: i32, is_committed: bool) -> i64 {
        let mut fetcher = Fetcher {
            offsets: BTreeMap::from([(partition, 0)]),
            partition_max_bytes: self.client.choose_value(&[300, LARGE_READ_BYTES]),
            is_committed: Some(is_committed),
            ..Fetcher::default()
        };
        let uses_pages = is_committed && self.client.random.random_ratio(1, 4);
        loop {
            let (node, offset) =
                (self.client.connect_to_leader(log, partition).await, fetcher.offsets[&partition]);
            let outcome = match uses_pages {
                true => node.read_page(log, partition, offset).await,
                false => node.fetch(log, &mut fetcher).await.remove(0),
            };
            log.update_route(node.node_role, partition, node.node_id, &outcome);
            if let Some(records) = outcome.get_records() {
                let next_offset = records.get_end_offset().unwrap_or(offset);
                let end = if is_committed { records.stable_offset } else { records.high_watermark };
                if end <= Some(next_offset) {
                    return next_offset;
                }
                fetcher.offsets.insert(partition, next_offset);
                if next_offset > offset {
                    continue;
                }
            } else if is_absent(&outcome) {
                return offset;
            }
            self.client.wait_before_retry().await;
        }
    }

    async fn read_log(&mut self, log: &Topic, is_committed: bool) {
        self.client.choose_node_role();
        for partition in 0..INPUT_PARTITION {
            self.read_partition(log, partition, is_committed).await;
        }
    }

    async fn fetch_offsets(&mut self, groups: &[Arc<str>], branch: Option<(&Topic, &str)>) {
        for group in groups {
            for _ in 0..OFFSET_FETCH_ATTEMPT_COUNT {
                let attempt = self.client.attempt_offset_fetch(&self.topic, group, branch).await;
                if attempt.as_ref().is_ok_and(Outcome::is_ok) {
                    break;
                }
                self.client.wait_before_retry().await;
            }
        }
    }

    /// Creates forks and branches at the end of `parent`, until `active_count` is 0.
    async fn fork_concurrently(
        &mut self,
        parent: &Topic,
        groups: &[Arc<str>],
        active_count: &AtomicUsize,
    ) {
        for _ in 0..MAX_CONCURRENT_FORK_COUNT {
            let is_branch = self.client.random.random_ratio(1, 3);
            let copied_groups = if is_branch { groups.to_vec() } else { Vec::new() };
            let specification = ForkSpecification { copied_groups, ..ForkSpecification::default() };
            if active_count.load(Ordering::Relaxed) > 0
                && let Some(fork) = self.create_fork(parent, specification).await
                && self.client.random.random_ratio(1, 4)
            {
                self.read_log(&fork.log, true).await;
            }
        }
    }

    /// Runs `writers` on `log`, while a reader follows `followed` and this client forks it.
    async fn run_writers(
        &mut self,
        writers: &mut [TransactionWriter],
        (log, followed): (&Topic, &Topic),
        transaction_count: usize,
    ) {
        let copies_groups = !followed.is_fork;
        let groups =
            Vec::from_iter(writers.iter().filter(|_| copies_groups).map(|w| w.get_group()));
        let active_count = &AtomicUsize::new(writers.len());
        let writes = writers.iter_mut().map(|writer| async move {
            for _ in 0..transaction_count {
                writer.run_transaction(log).await;
            }
            active_count.fetch_sub(1, Ordering::Relaxed);
        });
        let writes = join_all(Vec::from_iter(writes));
        let reads = follow_log(self.create_client("reader"), followed, active_count);
        futures::join!(writes, reads, self.fork_concurrently(followed, &groups, active_count));
    }

    /// Forks `parent` at each offset of one partition from `first_offset`, and reads that partition.
    async fn fork_at_every_offset(&mut self, parent: &Topic, partition: i32, first_offset: i64) {
        for offset in first_offset..=self.read_partition(parent, partition, false).await {
            let (offsets, partitions) = (vec![(partition, offset)], Some(vec![partition]));
            let specification = ForkSpecification { offsets, partitions, ..Default::default() };
            if !self.client.shared.is_stopping()
                && let Some(fork) = self.create_fork(parent, specification).await
            {
                self.read_partition(&fork.log, partition, true).await;
                self.forks.pop();
                self.client.drop_topic(&fork.log).await;
            }
        }
    }

    async fn create_writer(&mut self, index: usize) -> TransactionWriter {
        let transactional_id = format!("{}-{index}", self.topic.name).into();
        let client = self.create_client(&index.to_string());
        let mut writer = TransactionWriter::new(client, transactional_id);
        writer.start_session(&self.topic).await;
        writer
    }

    async fn create_input(&mut self) -> Option<()> {
        let (topic, context) = (self.topic.clone(), RequestContext::default());
        let (partition_count, retention_ms) = (PARTITION_COUNT, LONG_RETENTION_MS);
        let request =
            Request::CreateTopic { partition_count, retention_ms, accepts_promotions: false };
        self.create_log(&topic, request, context).await.then_some(())?;
        let producer_id = self.client.allocate_producer_id().await;
        let record_count = 2 * TRANSACTIONS_PER_WRITER as u64;
        let batch = Arc::new(self.client.create_batch(producer_id, 0, record_count));
        let request = Request::Append { partition: INPUT_PARTITION, batch };
        self.client.complete_request(&topic, &request, context).await.is_ok().then_some(())
    }

    async fn run_phases(&mut self) -> Option<()> {
        self.create_input().await?;
        let (topic, mut writers) = (&self.topic.clone(), Vec::new());
        for index in 0..WRITER_COUNT {
            writers.push(self.create_writer(index).await);
        }
        let specification =
            ForkSpecification { is_continuous: true, ..ForkSpecification::default() };
        let follower = self.create_fork(topic, specification).await?.log;
        self.run_writers(&mut writers, (topic, topic), TRANSACTIONS_PER_WRITER).await;

        // The continuous fork has own transactions between its parent's.
        let mut follower_writer = self.create_writer(WRITER_COUNT).await;
        let follower_writes = async {
            follower_writer.run_transaction(&follower).await;
            follower_writer.run_transaction(&follower).await;
        };
        futures::join!(self.run_writers(&mut writers, (topic, &follower), 2), follower_writes);

        // A producer whose transaction the fork point has cut goes on in the fork.
        let partition = self.client.random.random_range(0..INPUT_PARTITION);
        let candidates = self.forks.iter().filter(|f| !f.is_continuous && f.password.is_none());
        let fork = Vec::from_iter(candidates.cloned()).choose(&mut self.client.random).cloned();
        if let Some(Fork { log, .. }) = fork {
            let fork_offset = self.read_partition(&log, partition, false).await;
            self.run_writers(&mut writers, (&log, &log), 1).await;
            self.fork_at_every_offset(&log, partition, fork_offset + 1).await;
        }
        let parent = if self.client.random.random() { topic } else { &follower };
        self.fork_at_every_offset(parent, partition, 0).await;

        let groups = Vec::from_iter(writers.iter().map(TransactionWriter::get_group));
        self.fetch_offsets(&groups, None).await;
        let forks = self.forks.clone();
        for log in [topic].into_iter().chain(forks.iter().map(|fork| &fork.log)) {
            self.read_log(log, false).await;
            self.read_log(log, true).await;
        }
        for Fork { log, password, .. } in &forks {
            if let Some(password) = password {
                self.fetch_offsets(&groups, Some((log, password))).await;
            }
        }
        Some(())
    }
}
