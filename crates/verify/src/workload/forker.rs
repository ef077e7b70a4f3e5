//! Clients that create, use and drop forks, through any node.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use tokio::time::Instant;

use super::client::{Client, is_absent};
use super::payload::compute_timestamp;
use super::producer::Producer;
use super::shared::Topic;
use crate::history::{ForkSpecification, Outcome, RequestContext};

const MAXIMUM_FORK_COUNT: usize = 5;
/// Bounds the incarnations of a name, which the checker searches linearly.
const MAXIMUM_NAME_USE_COUNT: u32 = 8;
const RECORDS_READ_BEFORE_DROP: i64 = 200;

struct Name {
    text: Arc<str>,
    use_count: u32,
}

struct OwnedFork {
    producer: Producer,
    name: Name,
    short_lease: Option<Duration>,
    idle_until: Instant,
}

struct Forker {
    client: Client,
    /// Oldest first.
    forks: Vec<OwnedFork>,
    free_names: Vec<Name>,
}

pub async fn run_forker(client: Client) {
    let mut forker = Forker { client, forks: Vec::new(), free_names: Vec::new() };
    while forker.client.wait_for_next_step().await {
        let index = forker.client.random.random_range(0..MAXIMUM_FORK_COUNT);
        match forker.forks.get(index) {
            None => forker.create_fork().await,
            Some(fork) if fork.idle_until <= Instant::now() => forker.use_fork(index).await,
            Some(_) => {}
        }
    }
}

impl Client {
    fn generate_specification(&mut self, parent: &Topic) -> ForkSpecification {
        let options = &self.shared.options;
        let has_short_lease = self.random.random_ratio(1, 12);
        let lease_ms = if has_short_lease { options.short_lease_ms } else { options.long_lease_ms };
        let mut partitions: Vec<i32> = (0..options.partition_count).collect();
        let is_partial = self.random.random_ratio(1, 4);
        if is_partial {
            let included = self.choose_partition();
            partitions.retain(|partition| *partition == included || self.random.random_ratio(1, 3));
        }
        let mut offsets = Vec::new();
        if self.random.random_ratio(2, 5) {
            for partition in partitions.iter().copied() {
                if self.random.random_ratio(2, 3) {
                    offsets.push((partition, self.choose_offset(parent, partition)));
                }
            }
        }
        let timestamp = self.random.random_ratio(1, 4).then(|| {
            let next_id = self.shared.allocate_ids(0);
            let age = if self.random.random() { next_id } else { next_id.min(300) };
            compute_timestamp(next_id - self.random.random_range(0..=age))
        });
        let partitions = is_partial.then_some(partitions);
        ForkSpecification {
            parent: parent.name.clone(),
            offsets,
            timestamp,
            partitions,
            lease_ms,
            ..ForkSpecification::default()
        }
    }
}

/// Lets the first reads of `fork` aim at its fork points.
fn estimate_ranges(
    fork: &Topic,
    parent: &Topic,
    specification: &ForkSpecification,
    partition_count: i32,
) {
    for partition in (0..partition_count).filter(|index| specification.inherits_partition(*index)) {
        let range = parent.get_range(partition);
        let point = specification.offsets.iter().find(|(index, _)| *index == partition);
        let end = point
            .map(|(_, offset)| *offset)
            .or(specification.timestamp.is_none().then_some(range.end));
        fork.observe_range(partition, Some(range.start), end);
    }
}

impl Forker {
    async fn create_fork(&mut self) {
        let client = &mut self.client;
        let shared = client.shared.clone();
        let parent_fork = self.forks.get(client.random.random_range(0..2 * MAXIMUM_FORK_COUNT));
        let parent =
            parent_fork.map_or_else(|| client.choose_topic(), |fork| fork.producer.topic.clone());
        let name = self
            .free_names
            .pop()
            .unwrap_or_else(|| Name { text: shared.create_name("fork"), use_count: 0 });
        // A fork has none of its parent's producer state, so the parent's producer starts again at
        // sequence 0. A reused name needs a new ID, because a delayed append can reach it.
        let producer_id = match parent_fork {
            Some(fork) if name.use_count == 0 => fork.producer.producer_id,
            _ => client.allocate_producer_id().await,
        };
        let specification = client.generate_specification(&parent);
        let short_lease = (specification.lease_ms == shared.options.short_lease_ms)
            .then(|| Duration::from_millis(specification.lease_ms));
        let topic = Topic::new(name.text.clone(), shared.options.partition_count, Some(&parent));
        estimate_ranges(&topic, &parent, &specification, shared.options.partition_count);
        // Without `reuses_name`, the name of a dropped fork must be refused.
        let reuses_name = name.use_count > 0 && client.random.random_ratio(7, 8);
        let context = RequestContext { reuses_name, ..RequestContext::default() };
        let connection = client.connect_to_any_node().await.with_context(context);
        let outcome = connection.create_fork(&topic, specification).await;
        let name = Name { use_count: name.use_count + 1, ..name };
        match outcome {
            Outcome::Ok(_) | Outcome::Unknown(_) => {}
            Outcome::Refused(_) => return self.release_name(name),
        }
        shared.registry.lock().forks.insert(topic.name.clone(), topic.clone());
        // The other forks must show their fork points through reads and appends alone.
        if client.random.random() {
            client.connect_to_any_node().await.describe_fork(&topic).await;
        }
        let producer = Producer::new(topic, producer_id);
        self.forks.push(OwnedFork { producer, name, short_lease, idle_until: Instant::now() });
    }

    fn release_name(&mut self, name: Name) {
        if name.use_count < MAXIMUM_NAME_USE_COUNT {
            self.free_names.push(name);
        }
    }

    async fn use_fork(&mut self, index: usize) {
        let (client, fork) = (&mut self.client, &mut self.forks[index]);
        let topic = fork.producer.topic.clone();
        let partition = client.choose_partition();
        // The oldest fork outlives retention and the deletion of its topic.
        let is_drop = client.random.random_ratio(1, if index == 0 { 100 } else { 6 });
        let exists = match client.random.random_range(0..10) {
            _ if is_drop => {
                client.read_to_end(&topic, partition, RECORDS_READ_BEFORE_DROP).await;
                client.drop_topic(&topic).await;
                false
            }
            0..4 => fork.producer.append_batches(client, partition, usize::MAX).await,
            4..8 => client.read_randomly(&topic).await,
            8 => {
                // The same group ID on a topic must not share offsets with another principal's.
                let target = if client.random.random_ratio(1, 4) {
                    client.choose_topic()
                } else {
                    topic.clone()
                };
                client.use_group_offset(&target).await;
                true
            }
            _ => !is_absent(&client.connect_to_any_node().await.describe_fork(&topic).await),
        };
        if let Some(lease) = fork.short_lease {
            fork.idle_until = Instant::now() + lease.mul_f64(client.random.random_range(0.2..2.0));
        }
        if !exists {
            client.shared.registry.lock().forks.remove(&topic.name);
            let fork = self.forks.remove(index);
            self.release_name(fork.name);
        }
    }
}
