//! Concurrent clients that use every feature of a cluster and record a [`History`].
//!
//! The workload follows the rules of [`forklog_env`], so a seed replays exactly in the simulator.
//! It injects no faults. Errors do not stop it: only the checker judges the replies.

mod administrator;
mod client;
mod connection;
mod fetch;
mod forker;
mod payload;
mod producer;
mod progress;
mod promoter;
mod readers;
mod recorder;
mod requests;
mod shared;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, Pool};
use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle, join_all};
use parking_lot::Mutex;
pub use progress::{OutcomeCounts, Progress};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::administrator::Administrator;
use self::client::Client;
use self::producer::Producer;
use self::shared::{Shared, Topic};
use crate::history::{ForkSpecification, History};

#[derive(Clone, Debug)]
pub struct WorkloadOptions {
    pub seed: u64,
    /// Starts the name of every topic and fork. Workloads on one cluster need different prefixes.
    pub topic_prefix: String,
    /// Of each topic; at least 1.
    pub partition_count: i32,
    pub producer_count: usize,
    /// The number of tail readers, and of random readers.
    pub reader_count: usize,
    /// Clients that own forks. Two of every three are agents.
    pub forker_count: usize,
    /// Clients that promote the continuous and severed forks of one more topic.
    pub promoter_count: usize,
    /// The mean time between two steps of a client. A step has about two operations.
    pub step_interval: Duration,
    pub request_timeout: Duration,
    /// Bounds [`Workload::finish`] and [`Workload::clean_up`].
    pub finish_timeout: Duration,
    pub short_retention_ms: u64,
    pub short_lease_ms: u64,
    pub long_lease_ms: u64,
    pub temporary_topic_lifetime: Duration,
}

impl WorkloadOptions {
    /// About 200 operations a second, for the simulator.
    pub fn new_light(seed: u64) -> Self {
        Self {
            seed,
            topic_prefix: "verify".into(),
            partition_count: 3,
            producer_count: 3,
            reader_count: 1,
            forker_count: 3,
            promoter_count: 2,
            step_interval: Duration::from_millis(100),
            request_timeout: Duration::from_secs(2),
            finish_timeout: Duration::from_secs(120),
            short_retention_ms: 3000,
            short_lease_ms: 2000,
            long_lease_ms: 3_600_000,
            temporary_topic_lifetime: Duration::from_secs(7),
        }
    }

    /// About 2,000 operations a second, for real processes.
    pub fn new_heavy(seed: u64) -> Self {
        Self {
            partition_count: 6,
            producer_count: 6,
            reader_count: 3,
            forker_count: 6,
            promoter_count: 3,
            step_interval: Duration::from_millis(20),
            finish_timeout: Duration::from_secs(300),
            temporary_topic_lifetime: Duration::from_secs(15),
            ..Self::new_light(seed)
        }
    }
}

/// The cluster did not serve every client within `finish_timeout`.
pub struct LivenessError {
    /// Names each blocked client and its last failure.
    pub message: String,
    /// Still valid input for the checker, which often finds the cause.
    pub history: History,
}

impl fmt::Display for LivenessError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl fmt::Debug for LivenessError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl std::error::Error for LivenessError {}

/// Dropping it cancels its clients.
pub struct Workload {
    clients: Clients,
    task: Option<RemoteHandle<()>>,
}

impl Workload {
    /// `bootstrap_servers` has addresses separated by commas. The cluster need not be up yet.
    pub fn start(
        environment: Environment,
        bootstrap_servers: &str,
        options: WorkloadOptions,
    ) -> Self {
        let seeds = Arc::new(Mutex::new(SmallRng::seed_from_u64(options.seed)));
        let shared = Arc::new(Shared::new(environment.clone(), bootstrap_servers, options));
        let clients = Clients { shared, seeds, running_ids: Arc::default() };
        let task = environment.spawn_with_handle(Pool::Background, clients.clone().run());
        Self { clients, task: Some(task) }
    }

    pub fn get_progress(&self) -> Progress {
        self.clients.shared.recorder.get_progress()
    }

    /// Removes the operations that have completed so far, which bounds a long run's memory. The
    /// whole history is the concatenation of these parts and the result of [`Workload::finish`].
    pub fn take_history(&self) -> History {
        self.clients.shared.recorder.take_history()
    }

    /// Call this once the faults have ended. It waits until every pending append is acknowledged,
    /// checks that appends, forks and commits succeed, and reads every live log in full.
    pub async fn finish(&mut self) -> Result<History, LivenessError> {
        self.finish_within(self.clients.shared.options.finish_timeout).await
    }

    /// Like [`Workload::finish`], with another timeout.
    pub async fn finish_within(&mut self, timeout: Duration) -> Result<History, LivenessError> {
        let shared = &self.clients.shared;
        shared.stop();
        let mut task = self.task.take();
        let result =
            tokio::time::timeout(timeout, futures::future::OptionFuture::from(task.as_mut())).await;
        let blocked_clients = self.clients.describe_running_clients();
        shared.recorder.close();
        let history = shared.recorder.take_history();
        match result {
            Ok(_) => Ok(history),
            Err(_) => {
                let message =
                    format!("clients are still blocked after {timeout:?}:{blocked_clients}");
                Err(LivenessError { message, history })
            }
        }
    }

    /// Drops all forks and topics of this workload. Call it after [`Workload::finish`].
    pub async fn clean_up(&self) -> anyhow::Result<()> {
        let shared = &self.clients.shared;
        let names: BTreeSet<Arc<str>> = {
            let registry = shared.registry.lock();
            let topics =
                registry.topics.iter().chain(registry.forks.values()).chain(&registry.lineage);
            topics.map(|topic| &topic.name).chain(&registry.uncertain_names).cloned().collect()
        };
        let mut client = self.clients.create_client("cleaner".into());
        let drop_all = async {
            for name in names {
                client.drop_topic(&Topic::new(name, 0, None)).await;
            }
        };
        let timeout = shared.options.finish_timeout;
        let result = tokio::time::timeout(timeout, drop_all).await;
        result.map_err(|_| anyhow::anyhow!("cannot drop the workload's topics within {timeout:?}"))
    }
}

#[derive(Clone)]
struct Clients {
    shared: Arc<Shared>,
    seeds: Arc<Mutex<SmallRng>>,
    running_ids: Arc<Mutex<BTreeSet<Arc<str>>>>,
}

impl Clients {
    fn create_client(&self, id: String) -> Client {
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

    fn describe_running_clients(&self) -> String {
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
            let rivals =
                ["rival", "rival-writer"].map(|role| self.create_client(format!("{role}-{index}")));
            tasks.extend([
                self.spawn_client(format!("promoter-{index}"), |client| {
                    promoter::run_promoter(client, rivals).boxed()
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

    async fn run(self) {
        let setup = |client| Administrator::create_topics(client).boxed();
        let administrator = self.spawn_client("administrator".into(), setup).await;
        let options = &self.shared.options;
        let node_count =
            self.shared.registry.lock().nodes.len().max(self.shared.bootstrap_servers.len());

        let mut tasks =
            vec![self.spawn_client("administrator".into(), |_| administrator.run().boxed())];
        let mut spawn_role =
            |role: &str, count: usize, run: fn(Client, usize) -> BoxFuture<'static, ()>| {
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
