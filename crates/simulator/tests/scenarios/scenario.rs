//! A cluster with one topic, and a client whose records are identified by numbers.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forklog_api::AdminErrorKind;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{MetadataRequest, TopicName};
use forklog_client::{
    BatchBuilder, Client, ClientConfig, ClientError, ClientLogin, Compression, Connection,
    FetchOptions, FetchedRecords, ForkOptions, OffsetQuery, ProducerIdentity, ResponseError,
    TopicPartition,
};
use forklog_simulator::{Cluster, ClusterSettings, Node, enable_tracing, wait_until};
use serde_json::{Value, json};

pub const TOPIC: &str = "events";
pub const FORK: &str = "what-if";
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// Data that nothing retains or pins leaves the disks within this time.
pub const COLLECTION_TIMEOUT: Duration = Duration::from_secs(30);
/// That of every user and branch.
pub const PASSWORD: &str = "0123456789abcdef";
const SEED_COUNT: u64 = 5;

pub struct Scenario {
    pub cluster: Rc<Cluster>,
    pub client: Client,
}

/// Runs `test` on the default cluster, once for each seed.
pub fn run_scenario(test: impl AsyncFn(&Scenario) -> Result<()>) {
    run_scenario_with(&ClusterSettings::default(), test);
}

/// Like [`run_scenario`], with the node setting `name.reuse=true`.
pub fn run_scenario_with_name_reuse(test: impl AsyncFn(&Scenario) -> Result<()>) {
    let mut settings = ClusterSettings::default();
    settings.node_config.name_reuse = true;
    run_scenario_with(&settings, test);
}

pub fn run_scenario_with(settings: &ClusterSettings, test: impl AsyncFn(&Scenario) -> Result<()>) {
    run_unsupervised(settings, async |scenario| scenario.cluster.supervise(test(scenario)).await);
}

/// Nodes may stop themselves during `test`. `SIMULATOR_TRACE=FILTER` prints the log of each run.
pub fn run_unsupervised(settings: &ClusterSettings, test: impl AsyncFn(&Scenario) -> Result<()>) {
    for seed in 0..SEED_COUNT {
        let result = forklog_simenv::run_test(seed, async |simulation| {
            let filter = std::env::var("SIMULATOR_TRACE").ok();
            let _guard = filter.map(|filter| enable_tracing(&filter)).transpose()?;
            let scenario = Scenario::new(Cluster::start(simulation, settings)?);
            let prepare_cluster = async {
                scenario.cluster.wait_until_healthy().await?;
                scenario.cluster.wait_for_replay_nodes().await?;
                scenario.client.create_topic(TOPIC, 1, &[]).await?;
                Ok(())
            };
            scenario.cluster.supervise(prepare_cluster).await?;
            test(&scenario).await
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    }
}

pub fn get_partition(topic: &str) -> TopicPartition {
    TopicPartition::new(topic, 0)
}

pub fn create_topic_name(topic: &str) -> TopicName {
    TopicName(get_partition(topic).topic)
}

/// The value is long, so that a hundred records fill several segments.
pub fn create_value(record_id: i64) -> String {
    format!("record-{record_id:0>193}")
}

pub fn create_batch(producer: ProducerIdentity, sequence: i32, record_ids: Range<i64>) -> Bytes {
    let mut builder = BatchBuilder::new();
    for record_id in record_ids {
        builder.append_record(record_id, None, Some(create_value(record_id).as_bytes()), &[]);
    }
    builder.finish(Compression::None, producer.create_stamp(sequence))
}

pub fn parse_record_ids(records: &FetchedRecords) -> Result<Vec<i64>> {
    let mut values = Vec::new();
    records.for_each_record(|record| values.push(record.value.unwrap_or_default().to_vec()))?;
    let parse_value =
        |value| Ok(String::from_utf8(value)?.trim_start_matches("record-").parse()?);
    values.into_iter().map(parse_value).collect()
}

pub fn get_error_kind(error: &anyhow::Error) -> Option<AdminErrorKind> {
    match error.downcast_ref()? {
        ClientError::Admin(error) => Some(error.kind),
        ClientError::AfterUnknownOutcome(error) => get_error_kind(&error.as_ref().clone().into()),
        _ => None,
    }
}

impl Scenario {
    pub fn new(cluster: Cluster) -> Self {
        let environment = cluster.simulation.add_host("client").start_process();
        let config = ClientConfig::new(&cluster.list_kafka_addresses().join(","), "service");
        Self { cluster: Rc::new(cluster), client: Client::new(environment, config) }
    }

    /// Sends the JSON of an `AdminRequest`, and returns the content of its response.
    pub async fn execute_json(&self, request: Value) -> Result<Value> {
        let response = json!(self.client.execute_admin(serde_json::from_value(request)?).await?);
        response
            .as_object()
            .and_then(|fields| fields.values().next())
            .cloned()
            .context("no content")
    }

    /// Returns this scenario with a client that authenticates as `user_name`.
    pub fn log_in(&self, user_name: &str) -> Self {
        let login = Some(ClientLogin::new(user_name, PASSWORD));
        let config = ClientConfig { login, ..ClientConfig::clone(self.client.get_config()) };
        Self {
            cluster: self.cluster.clone(),
            client: Client::new(self.client.get_environment().clone(), config),
        }
    }

    /// Without authentication, `client_id` selects the principal.
    pub fn with_client_id(&self, client_id: &str) -> Self {
        let config =
            ClientConfig { client_id: client_id.into(), ..self.client.get_config().clone() };
        let client = Client::new(self.client.get_environment().clone(), config);
        Self { cluster: self.cluster.clone(), client }
    }

    /// Creates a user, and logs in as it.
    pub async fn create_user(&self, name: &str, mut settings: Value) -> Result<Self> {
        settings["name"] = name.into();
        self.execute_json(json!({"create_user": {"settings": settings, "password": PASSWORD}}))
            .await?;
        Ok(self.log_in(name))
    }

    /// Waits until a node decides on a new login, and checks that it refuses.
    pub async fn expect_refused_login(&self) -> Result<()> {
        let is_accepted = wait_until(TIMEOUT, async || {
            let config = Arc::new(ClientConfig::clone(self.client.get_config()));
            let address = &self.cluster.list_members()[0].config.kafka_address;
            match Connection::open(self.client.get_environment(), address, config).await {
                Err(error) if error.get_code() == Some(ResponseError::SaslAuthenticationFailed) => {
                    Ok(false)
                }
                result => Ok(result.map(|_| true)?),
            }
        });
        ensure!(!is_accepted.await?, "the credential is still valid");
        Ok(())
    }

    pub async fn connect(&self, node: &Node) -> Result<Connection> {
        let config = Arc::new(ClientConfig {
            login: self.client.get_config().login.clone(),
            ..ClientConfig::new("", "service")
        });
        let environment = self.client.get_environment();
        Ok(Connection::open(environment, &node.config.kafka_address, config).await?)
    }

    /// Returns the leader of [`TOPIC`] in the metadata of `observer`, and its epoch.
    pub async fn query_leader(&self, observer: &Node) -> Result<(&Node, i32)> {
        let topic = MetadataRequestTopic::default().with_name(Some(create_topic_name(TOPIC)));
        let request = MetadataRequest::default().with_topics(Some(vec![topic]));
        let response = self.connect(observer).await?.send(&request).await?;
        let partition = response.topics[0].partitions.first().context("no partition")?;
        let leader_id = u32::try_from(partition.leader_id.0).context("no leader")?;
        Ok((self.cluster.get_node(leader_id), partition.leader_epoch))
    }

    /// Returns the leader of [`TOPIC`] and the other two nodes, once leadership is balanced.
    pub async fn get_roles(&self) -> Result<(&Node, [&Node; 2])> {
        self.cluster.wait_until_healthy().await?;
        tokio::time::sleep(Duration::from_secs(5)).await;
        let (leader, _) = self.query_leader(&self.cluster.nodes[0]).await?;
        let followers = self.cluster.list_other_nodes(leader);
        Ok((leader, [followers[0], followers[1]]))
    }

    pub async fn wait_for_successor(&self, old_leader: &Node) -> Result<&Node> {
        wait_until(TIMEOUT, async || {
            let (leader, _) =
                self.query_leader(self.cluster.list_other_nodes(old_leader)[0]).await?;
            ensure!(leader.get_id() != old_leader.get_id(), "node {} leads", leader.get_id());
            Ok(leader)
        })
        .await
    }

    /// Repeats `request` on the leader of `partition` until it succeeds.
    pub async fn retry_on_leader<T>(
        &self,
        partition: &TopicPartition,
        request: impl AsyncFn(Connection) -> forklog_client::Result<T>,
    ) -> Result<T> {
        wait_until(TIMEOUT, async || {
            self.client.invalidate_topic_metadata(&partition.topic);
            let metadata = self.client.try_get_topic_metadata(&partition.topic).await?;
            let leader_id = metadata.get_leader(partition.partition)?;
            Ok(request(self.client.get_connection(leader_id).await?).await?)
        })
        .await
    }

    /// Returns the first batch of a new producer.
    pub async fn prepare_batch(&self, record_ids: Range<i64>) -> Result<Bytes> {
        Ok(create_batch(self.client.init_producer_id().await?, 0, record_ids))
    }

    pub async fn append_batch(&self, partition: &TopicPartition, batch: &Bytes) -> Result<i64> {
        self.retry_on_leader(partition, async |leader| {
            leader.produce(partition, batch.clone()).await
        })
        .await
    }

    /// Appends batches of ten records to partition 0.
    pub async fn append_records(&self, topic: &str, record_ids: Range<i64>) -> Result<()> {
        let producer = self.client.init_producer_id().await?;
        for first_id in record_ids.clone().step_by(10) {
            let sequence = (first_id - record_ids.start) as i32;
            let batch =
                create_batch(producer, sequence, first_id..record_ids.end.min(first_id + 10));
            self.append_batch(&get_partition(topic), &batch).await?;
        }
        Ok(())
    }

    /// Creates a fork at the end of `parent`.
    pub async fn create_fork(&self, name: &str, parent: &str) -> Result<()> {
        Ok(self.client.create_fork(name, &ForkOptions::new(parent)).await.map(drop)?)
    }

    pub async fn read_records(&self, topic: &str) -> Result<Vec<i64>> {
        let partition = &get_partition(topic);
        self.retry_on_leader(partition, async |leader| {
            let mut offset = leader.list_offset(partition, OffsetQuery::Earliest).await?.offset;
            let end_offset = leader.list_offset(partition, OffsetQuery::Latest).await?.offset;
            let mut record_ids = Vec::new();
            while offset < end_offset {
                let records = leader.fetch(partition, offset, FetchOptions::default()).await?;
                record_ids.extend(parse_record_ids(&records).expect("served records are intact"));
                offset = records.next_offset;
            }
            Ok(record_ids)
        })
        .await
    }

    /// Checks that partition 0 of `topic` holds exactly `expected`.
    pub async fn check_records(
        &self,
        topic: &str,
        expected: impl IntoIterator<Item = i64>,
    ) -> Result<()> {
        assert_eq!(self.read_records(topic).await?, Vec::from_iter(expected), "records of {topic}");
        Ok(())
    }

    pub async fn set_topic_config(&self, name: &str, value: i64) -> Result<()> {
        Ok(self.client.alter_configs(TOPIC, &[(name.into(), Some(value.to_string()))]).await?)
    }

    /// Waits until the segments of each node are no larger than ranges of `record_counts` require.
    pub async fn wait_until_disks_hold_only(&self, record_counts: &[i64]) -> Result<()> {
        // An 8 KiB segment has at least 30 records and takes 12 KiB. Each end of a range can keep
        // one more segment.
        let get_range_bytes = |&record_count: &i64| (record_count as u64 / 30 + 2) * (12 << 10);
        let max_bytes: u64 = record_counts.iter().map(get_range_bytes).sum();
        wait_until(COLLECTION_TIMEOUT, async || {
            let sizes = Vec::from_iter(self.cluster.nodes.iter().map(Node::get_segment_bytes));
            let is_freed = sizes.iter().all(|&size| size <= max_bytes);
            ensure!(is_freed, "expected at most {max_bytes} segment bytes, but got {sizes:?}");
            Ok(())
        })
        .await
    }

    /// Cuts the power of all nodes, which also empties their caches, and waits for recovery.
    pub async fn restart_cluster(&self) -> Result<()> {
        self.cluster.nodes.iter().for_each(|node| node.host.cut_power());
        self.cluster.start_servers()?;
        self.cluster.wait_until_healthy().await
    }
}
