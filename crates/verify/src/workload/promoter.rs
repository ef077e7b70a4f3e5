//! Clients of one topic whose forks are continuous or severed, nested in each other, and promoted
//! while appends, other promotions and drops race with that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::{ConflictCheck, PartitionState};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::administrator::LONG_RETENTION_MS;
use super::client::Client;
use super::producer::Producer;
use super::readers::follow_tail;
use super::shared::Topic;
use crate::history::{ForkSpecification, Outcome, Request, RequestContext, Response, Setting};

/// With this many, about a third of the checks find a conflict that nobody planned.
const KEY_COUNT: u32 = 4000;
const MAXIMUM_FORK_COUNT: usize = 4;
/// Far below the server's limit on continuous ancestors.
const MAXIMUM_DEPTH: usize = 6;
/// A promotion on an idle cluster takes about this long, so a racing request hits any of its steps.
const RACE_DURATION: Duration = Duration::from_millis(25);
/// A node answers a promotion within 8 s, and its report is worth more than a timeout.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);

struct OwnedFork {
    producer: Producer,
    parent: Arc<Topic>,
    depth: usize,
}

impl Client {
    fn get_lineage_topic(&self) -> Arc<Topic> {
        self.shared.registry.lock().lineage[0].clone()
    }

    fn choose_lineage_member(&mut self) -> Arc<Topic> {
        let registry = self.shared.registry.lock();
        registry.lineage.choose(&mut self.random).expect("the topic is listed").clone()
    }

    async fn create_keyed_producer(&mut self, topic: Arc<Topic>) -> Producer {
        let mut producer = Producer::new(topic, self.allocate_producer_id().await);
        producer.key_count = KEY_COUNT;
        producer
    }

    async fn create_lineage_fork(
        &mut self,
        parent: &Topic,
        specification: ForkSpecification,
    ) -> Option<Arc<Topic>> {
        let shared = self.shared.clone();
        let fork = Topic::new(
            shared.create_name("lineage-fork"),
            shared.options.partition_count,
            Some(parent),
        );
        let specification = ForkSpecification {
            parent: parent.name.clone(),
            lease_ms: shared.options.long_lease_ms,
            accepts_promotions: true,
            ..specification
        };
        match self.connect_to_any_node().await.create_fork(&fork, specification).await {
            Outcome::Ok(_) => shared.registry.lock().lineage.push(fork.clone()),
            Outcome::Refused(_) | Outcome::Unknown(_) => return None,
        }
        Some(fork)
    }

    /// The checker compares a log only up to its first record that no client saw, and with its
    /// topic only while it is known not to be stopped.
    async fn read_all_partitions(&mut self, topic: &Topic) {
        for partition in 0..self.shared.options.partition_count {
            self.read_to_end(topic, partition, i64::MAX).await;
        }
        let description = Request::DescribeSetting { setting: Setting::Stopped };
        self.complete_request(topic, &description, RequestContext::default()).await;
    }

    async fn wait_for_race(&mut self) {
        tokio::time::sleep(RACE_DURATION.mul_f64(self.random.random())).await;
    }

    async fn promote_randomly(&mut self, fork: &Topic) {
        let check = match self.random.random_range(0..8) {
            0 => ConflictCheck::None,
            1 => ConflictCheck::Unchanged,
            _ => ConflictCheck::Keys,
        };
        let is_dry_run = self.random.random_ratio(1, 8);
        self.wait_for_race().await;
        self.connect_to_any_node().await.promote_fork(fork, check, is_dry_run).await;
    }

    async fn drop_lineage_fork(&mut self, fork: &Topic) {
        self.shared.registry.lock().lineage.retain(|member| member.name != fork.name);
        self.drop_topic(fork).await;
    }
}

pub async fn create_topic(mut client: Client) {
    let topic = client.create_unlisted_topic("lineage", LONG_RETENTION_MS, true).await;
    client.shared.registry.lock().lineage.push(topic);
}

struct Promoter {
    client: Client,
    /// It promotes or drops while `client` promotes.
    contender: Client,
    /// It appends meanwhile.
    writer: Client,
    forks: Vec<OwnedFork>,
}

pub async fn run_promoter(mut client: Client, [contender, writer]: [Client; 2]) {
    client.timeout = client.timeout.max(REPORT_TIMEOUT);
    let mut promoter = Promoter { client, contender, writer, forks: Vec::new() };
    while promoter.client.wait_for_next_step().await {
        let index = promoter.client.random.random_range(0..MAXIMUM_FORK_COUNT);
        let (partition, choice) =
            (promoter.client.choose_partition(), promoter.client.random.random_range(0..12));
        match (promoter.forks.get_mut(index), choice) {
            (None, _) => promoter.create_fork().await,
            (Some(fork), 0..4) => {
                _ = fork.producer.append_batches(&mut promoter.client, partition, usize::MAX).await
            }
            (Some(_), 4..10) => promoter.race_promotion(index, partition).await,
            (Some(_), _) => promoter.drop_fork(index).await,
        }
    }
}

impl Promoter {
    async fn create_fork(&mut self) {
        let client = &mut self.client;
        let parent = self.forks.get(client.random.random_range(0..MAXIMUM_FORK_COUNT));
        let (parent, depth) = match parent.filter(|fork| fork.depth < MAXIMUM_DEPTH) {
            Some(fork) => (fork.producer.topic.clone(), fork.depth + 1),
            None => (client.get_lineage_topic(), 1),
        };
        let (partition, is_continuous) =
            (client.choose_partition(), client.random.random_ratio(3, 5));
        let has_offset = !is_continuous && client.random.random_ratio(1, 3);
        let specification = ForkSpecification {
            is_continuous,
            offsets: Vec::from_iter(
                has_offset.then(|| (partition, client.choose_offset(&parent, partition))),
            ),
            partitions: client.random.random_ratio(1, 10).then(|| vec![partition]),
            ..ForkSpecification::default()
        };
        if let Some(fork) = client.create_lineage_fork(&parent, specification).await {
            let producer = client.create_keyed_producer(fork).await;
            self.forks.push(OwnedFork { producer, parent, depth });
        }
    }

    /// Writes to the fork, and promotes it while a key of that write goes to the parent or a sibling.
    async fn race_promotion(&mut self, index: usize, partition: i32) {
        let Self { client, contender, writer, forks } = self;
        // About 100 kB, which the server promotes in several entries.
        let round_count = if client.random.random_ratio(1, 25) { 50 } else { 1 };
        for _ in (0..round_count).take_while(|_| !writer.shared.is_stopping()) {
            forks[index].producer.append_batches(client, partition, usize::MAX).await;
        }
        let (fork, parent) = (forks[index].producer.topic.clone(), forks[index].parent.clone());
        let key = forks[index].producer.get_last_key(partition).filter(|_| client.random.random());
        // It can be the fork itself, which makes the two requests duplicates.
        let siblings =
            Vec::from_iter((0..forks.len()).filter(|&i| forks[i].parent.name == parent.name));
        let sibling_index = siblings.choose(&mut client.random).filter(|_| client.random.random());
        let sibling = sibling_index.map(|&index| &mut forks[index].producer);
        let sibling_fork = sibling.as_ref().map(|producer| producer.topic.clone());
        if let Some(producer) = sibling {
            producer.next_key = key;
            producer.append_batches(client, partition, usize::MAX).await;
        }
        let written = if client.random.random_ratio(1, 4) { &fork } else { &parent };
        let mut producer = writer.create_keyed_producer(written.clone()).await;
        producer.next_key = key.filter(|_| sibling_fork.is_none());
        let promote_sibling = async {
            if let Some(fork) = sibling_fork {
                contender.promote_randomly(&fork).await;
            }
        };
        let append = async {
            writer.wait_for_race().await;
            writer.wait_for_race().await;
            producer.append_batches(writer, partition, usize::MAX).await;
        };
        futures::join!(client.promote_randomly(&fork), promote_sibling, append);
        client.get_end_offset(&fork, partition).await;
    }

    /// The drop races with a promotion of the fork, or of a child into it.
    async fn drop_fork(&mut self, index: usize) {
        let fork = self.forks.remove(index).producer.topic;
        let child = self.forks.iter().find(|child| child.parent.name == fork.name);
        let promoted = child.map_or(&fork, |child| &child.producer.topic);
        self.client.read_all_partitions(&fork).await;
        let drop = async {
            self.contender.wait_for_race().await;
            self.contender.drop_lineage_fork(&fork).await;
        };
        futures::join!(self.client.promote_randomly(promoted), drop);
    }
}

/// Appends to the topic and its forks under one producer ID, and trims the topic.
pub async fn run_producer(mut client: Client) {
    let (topic, producer_id) = (client.get_lineage_topic(), client.allocate_producer_id().await);
    let mut producers = BTreeMap::<Arc<str>, Producer>::new();
    while client.wait_for_next_step().await {
        let partition = client.choose_partition();
        if client.random.random_ratio(1, 20) {
            let (topic, range) = (&*topic, topic.get_range(partition));
            let offset = client.random.random_range(range.start..=range.end);
            client.read_to_end(topic, partition, i64::MAX).await;
            client.delete_records(topic, partition, offset).await;
            continue;
        }
        let target =
            if client.random.random() { topic.clone() } else { client.choose_lineage_member() };
        let producer = producers
            .entry(target.name.clone())
            .or_insert_with(|| Producer::new(target, producer_id));
        producer.key_count = KEY_COUNT;
        if !producer.append_batches(&mut client, partition, usize::MAX).await {
            continue;
        }
        // A continuous fork must have the append at once.
        let member = client.choose_lineage_member();
        client.get_end_offset(&member, partition).await;
    }
}

pub async fn run_reader(mut client: Client) {
    while client.wait_for_next_step().await {
        let member = client.choose_lineage_member();
        client.read_randomly(&member).await;
        follow_tail(&mut client, &member).await;
    }
}

/// Shows that a promotion succeeds again, then reads every live log.
pub async fn run_final_checks(mut client: Client) {
    let topic = client.get_lineage_topic();
    let fork = loop {
        let specification = ForkSpecification { is_continuous: true, ..Default::default() };
        match client.create_lineage_fork(&topic, specification).await {
            Some(fork) => break fork,
            None => client.wait_before_retry().await,
        }
    };
    let mut producer = client.create_keyed_producer(fork.clone()).await;
    producer.append_batches(&mut client, 0, usize::MAX).await;
    // A delayed promotion of another fork could make a check refuse this one indefinitely.
    while !matches!(
        client.connect_to_any_node().await.promote_fork(&fork, ConflictCheck::None, false).await,
        Outcome::Ok(Response::Promotion(partitions)) if partitions.iter().all(|p| p.state == PartitionState::Promoted)
    ) {
        client.wait_before_retry().await;
    }
    let members = client.shared.registry.lock().lineage.clone();
    for member in members {
        client.read_all_partitions(&member).await;
    }
}
