//! Starts the clients of each role, and runs the final checks after them.

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_api::NodeRole;
use forklog_env::Pool;
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle, join_all};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::administrator::Administrator;
use super::client::Client;
use super::producer::Producer;
use super::shared::{Shared, Topic};
use super::{forker, producer, promoter, readers};
use crate::history::ForkSpecification;

/// Runs the client with the given index among those of its role.
pub type Role = fn(Client, usize) -> BoxFuture<'static, ()>;

#[derive(Clone)]
pub struct Clients {
    pub shared: Arc<Shared>,
    seeds: Arc<Mutex<SmallRng>>,
    running_ids: Arc<Mutex<BTreeSet<Arc<str>>>>,
}

impl Clients {
    pub fn new(shared: Shared) -> Self {
        let seeds = Arc::new(Mutex::new(SmallRng::seed_from_u64(shared.options.seed)));
        Self { shared: Arc::new(shared), seeds, running_ids: Arc::default() }
    }

    pub fn create_client(&self, id: String) -> Client {
        Client::new(&self.shared, id, &mut self.seeds.lock())
    }

    fn spawn_client<T: Send + 'static>(
        &self,
        id: String,
        run: impl FnOnce(Client) -> BoxFuture<'static, T>,
    ) -> RemoteHandle<T> {
        let client = self.create_client(id);
        let (id, running_ids) = (client.id.clone(), self.running_ids.clone());
        running_ids.lock().insert(id.clone());
        let task = run(client).inspect(move |_| _ = running_ids.lock().remove(&id));
        self.shared.environment.spawn_with_handle(Pool::Background, task)
    }

    pub fn describe_running_clients(&self) -> String {
        let describe_client = |id: &Arc<str>| match self.shared.recorder.get_last_failure(id) {
            Some(failure) => format!("\n    {id}: {}", serde_json::json!(failure)),
            None => format!("\n    {id}: waits for a connection, a producer ID or a coordinator"),
        };
        self.running_ids.lock().iter().map(describe_client).collect()
    }

    async fn run_lineage(&self) {
        let setup = |client| promoter::create_topic(client).boxed();
        self.spawn_client("lineage-administrator".into(), setup).await;
        let mut tasks = Vec::new();
        for index in 0..self.shared.options.promoter_count {
            let contenders = ["contender", "contender-writer"]
                .map(|role| self.create_client(format!("{role}-{index}")));
            tasks.extend([
                self.spawn_client(format!("promoter-{index}"), |client| {
                    promoter::run_promoter(client, contenders).boxed()
                }),
                self.spawn_client(format!("lineage-producer-{index}"), |client| {
                    promoter::run_producer(client).boxed()
                }),
                self.spawn_client(format!("lineage-reader-{index}"), |client| {
                    promoter::run_reader(client).boxed()
                }),
            ]);
        }
        join_all(tasks).await;
        let run_final_checks = |client| promoter::run_final_checks(client).boxed();
        self.spawn_client("lineage-final".into(), run_final_checks).await;
    }

    pub async fn run(self) {
        let setup = |client| Administrator::create_topics(client).boxed();
        let administrator = self.spawn_client("administrator".into(), setup).await;
        let options = &self.shared.options;
        let mut observer = self.create_client("observer".into());
        for role in [NodeRole::Storage, NodeRole::Replay] {
            observer.node_role = role;
            observer.discover_nodes().await;
        }
        let known_count = self.shared.registry.lock().get_nodes(NodeRole::Storage).len();
        let node_count =
            options.replay_node_count + known_count.max(self.shared.bootstrap_servers.len());

        let mut tasks =
            vec![self.spawn_client("administrator".into(), |_| administrator.run().boxed())];
        let mut spawn_role = |role: &str, count: usize, run: Role| {
            for index in 0..count {
                tasks.push(
                    self.spawn_client(format!("{role}-{index}"), |client| run(client, index)),
                );
            }
        };
        let service_count = options.forker_count / 3;
        spawn_role("producer", options.producer_count, |client, _| {
            producer::run_producer(client).boxed()
        });
        spawn_role("tail-reader", options.reader_count, |client, _| {
            readers::run_tail_reader(client).boxed()
        });
        spawn_role("random-reader", options.reader_count, |client, _| {
            readers::run_random_reader(client).boxed()
        });
        spawn_role("committer", 1, |client, _| readers::run_committer(client).boxed());
        spawn_role("prober", node_count, |client, index| {
            readers::run_prober(client, index).boxed()
        });
        spawn_role("agent", options.forker_count - service_count, |client, _| {
            forker::run_forker(client).boxed()
        });
        spawn_role("forker", service_count, |client, _| forker::run_forker(client).boxed());
        spawn_role("fork-writer", 1, |client, _| producer::run_fork_writer(client).boxed());
        for (role, count, run) in options.generators.iter().flat_map(|g| g.list_roles(node_count)) {
            spawn_role(role, count, run);
        }
        let run_lineage = async {
            if options.promoter_count > 0 {
                self.run_lineage().await;
            }
        };
        futures::join!(join_all(tasks), run_lineage);

        let run_final_checks = |partition| {
            let run = move |client| run_final_checks(client, partition).boxed();
            self.spawn_client(format!("final-{partition}"), run)
        };
        join_all((0..options.partition_count).map(run_final_checks)).await;
    }
}

/// Shows that each kind of operation succeeds again, then reads `partition` of every live log.
async fn run_final_checks(mut client: Client, partition: i32) {
    let shared = client.shared.clone();
    let (topics, mut forks): (Vec<_>, Vec<_>) = {
        let registry = shared.registry.lock();
        (registry.topics.clone(), registry.forks.values().cloned().collect())
    };
    let producer_id = client.allocate_producer_id().await;
    for topic in &topics {
        Producer::new(topic.clone(), producer_id)
            .append_batches(&mut client, partition, usize::MAX)
            .await;
    }
    while !client.use_group_offset(&topics[0]).await {
        client.wait_before_retry().await;
    }
    let fork = loop {
        let fork = Topic::new(
            shared.create_name("final"),
            shared.options.partition_count,
            Some(&topics[0]),
        );
        let specification = ForkSpecification {
            parent: topics[0].name.clone(),
            offsets: Vec::new(),
            timestamp: None,
            partitions: Some(vec![partition]),
            lease_ms: shared.options.long_lease_ms,
            ..ForkSpecification::default()
        };
        shared.registry.lock().uncertain_names.insert(fork.name.clone());
        if client.connect_to_any_node().await.create_fork(&fork, specification).await.is_ok() {
            break fork;
        }
        client.wait_before_retry().await;
    };
    Producer::new(fork.clone(), producer_id)
        .append_batches(&mut client, partition, usize::MAX)
        .await;
    forks.push(fork);
    for topic in topics.iter().chain(&forks) {
        client.read_to_end(topic, partition, i64::MAX).await;
    }
}
