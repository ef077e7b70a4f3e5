//! Random fork trees on a real cluster agree with a reference model that copies records.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::*;
use forklog_env::system::create_client_environment;
use futures::future::join_all;
use rand::prelude::*;

use crate::support::TestCluster;

const SEEDS: [u64; 4] = [1, 2, 3, 4];
const OPERATION_COUNT: usize = 250;
const PARTITION_COUNT: usize = 3;
/// Few enough that names are reused often.
const NAME_COUNT: usize = 10;
const READ_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, PartialEq, Eq)]
struct ModelRecord {
    timestamp: i64,
    /// Unique, and short enough for an assertion message.
    key: String,
    value: Vec<u8>,
}

/// The records of each partition. A record's index is its offset.
type ModelTopic = [Vec<ModelRecord>; PARTITION_COUNT];

struct ModelTest {
    seed: u64,
    random: StdRng,
    client: Client,
    /// One producer for each codec. They outlive topics, so that they meet reused names.
    producers: [Producer; 5],
    topics: BTreeMap<String, ModelTopic>,
    record_count: i64,
    operations: Vec<String>,
}

#[test]
fn agrees_with_a_model_that_copies() {
    // Small segments move most records out of memory, and the restart empties the caches.
    let mut cluster = TestCluster::start(&["segment_size_kb=16", "name.reuse=true"]);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _guard = runtime.enter();
    let bootstrap_servers = &cluster.runner.bootstrap_servers;
    let mut tests = SEEDS.map(|seed| ModelTest::new(seed, bootstrap_servers));
    for _ in 0..2 {
        runtime.block_on(join_all(
            tests.iter_mut().map(|test| test.run_operations(OPERATION_COUNT / 2)),
        ));
        for node_id in 1..=3 {
            cluster.nodes.restart_node(node_id).unwrap();
        }
        cluster.nodes.wait_until_ready().unwrap();
        runtime.block_on(join_all(tests.iter_mut().map(ModelTest::check_all_topics)));
    }
}

impl ModelTest {
    fn new(seed: u64, bootstrap_servers: &str) -> Self {
        let config = ClientConfig::new(bootstrap_servers, "model-test");
        let client = Client::new(create_client_environment(), config);
        // Only `flush` ends a batch, so batch boundaries follow from the seed.
        let linger = Duration::from_secs(10);
        let producers = Compression::ALL.map(|compression| {
            Producer::new(&client, ProducerConfig { compression, linger, ..Default::default() })
        });
        let random = StdRng::seed_from_u64(seed);
        let (topics, operations) = Default::default();
        Self { seed, random, client, producers, topics, record_count: 0, operations }
    }

    async fn run_operations(&mut self, operation_count: usize) {
        for _ in 0..operation_count {
            let existing_name = self.topics.keys().choose(&mut self.random).cloned();
            let new_name =
                format!("seed-{}-{}", self.seed, self.random.random_range(0..NAME_COUNT));
            let is_unused = !self.topics.contains_key(&new_name);
            match (existing_name, self.random.random_range(0..100)) {
                (None, _) => self.create_topic(new_name).await,
                (Some(_), 0..2) if is_unused => self.create_topic(new_name).await,
                (Some(parent), 0..30) if is_unused => self.create_fork(new_name, &parent).await,
                (Some(name), 0..65) => self.append_records(&name).await,
                (Some(parent), 65..68) if is_unused => {
                    self.fork_after_end(&new_name, &parent).await
                }
                (Some(name), 90..) if self.topics.len() > 3 => self.drop_topic(&name).await,
                (Some(name), _) => self.read_random_range(&name).await,
            }
        }
    }

    async fn create_topic(&mut self, name: String) {
        self.operations.push(format!("create {name}"));
        self.client.create_topic(&name, PARTITION_COUNT as i32, &[]).await.unwrap();
        self.topics.insert(name, ModelTopic::default());
    }

    async fn create_fork(&mut self, name: String, parent: &str) {
        let mut topic = self.topics[parent].clone();
        let mut options = ForkOptions::new(parent);
        if self.random.random_bool(0.3) {
            let record = topic.iter().flatten().choose(&mut self.random);
            options.timestamp =
                record.map(|record| record.timestamp + self.random.random_range(-1..=1));
        }
        if self.random.random_bool(0.2) {
            let mut partitions = (0..PARTITION_COUNT as i32).choose_multiple(&mut self.random, 2);
            partitions.sort();
            options.partitions = Some(partitions);
        }
        for (index, records) in (0..).zip(&mut topic) {
            if options.partitions.as_ref().is_some_and(|partitions| !partitions.contains(&index)) {
                records.clear();
            } else if self.random.random_bool(0.3) {
                records.truncate(self.random.random_range(0..=records.len()));
                options.offsets.insert(index, records.len() as i64);
            } else if let Some(timestamp) = options.timestamp {
                records.truncate(find_timestamp(records, timestamp).unwrap_or(records.len()));
            }
        }
        self.operations.push(format!("fork {name} with {options:?}"));
        self.client.create_fork(&name, &options).await.unwrap();
        self.topics.insert(name, topic);
    }

    async fn fork_after_end(&mut self, name: &str, parent: &str) {
        let mut options = ForkOptions::new(parent);
        options.offsets.insert(0, self.topics[parent][0].len() as i64 + 1);
        self.operations.push(format!("refused fork {name} with {options:?}"));
        let error = self.client.create_fork(name, &options).await.unwrap_err();
        assert!(!error.is_retriable() && error.get_code().is_some(), "{error}");
    }

    async fn drop_topic(&mut self, name: &str) {
        self.operations.push(format!("drop {name}"));
        self.client.delete_topic(name).await.unwrap();
        self.topics.remove(name);
        let error = self.client.describe_configs(name).await.unwrap_err();
        assert!(error.is_unknown_topic(), "{error}");
    }

    async fn append_records(&mut self, name: &str) {
        let index = self.random.random_range(0..PARTITION_COUNT);
        let count = self.random.random_range(1..30);
        let codec_index = self.random.random_range(0..self.producers.len());
        let codec = Compression::ALL[codec_index];
        self.operations.push(format!("append {count} records to {name}/{index} with {codec}"));

        let records = &mut self.topics.get_mut(name).unwrap()[index];
        let mut deliveries = Vec::new();
        for _ in 0..count {
            self.record_count += 1;
            let value_size = self.random.random_range(0..600);
            let record = ModelRecord {
                // Unordered within a batch and between neighbouring batches.
                timestamp: 1_700_000_000_000
                    + 10 * self.record_count
                    + self.random.random_range(0..200),
                key: self.record_count.to_string(),
                value: (0..value_size).map(|_| self.random.random()).collect(),
            };
            let request = ProducerRecord::new(name, &record.value)
                .with_key(record.key.as_bytes())
                .with_partition(index as i32)
                .with_timestamp(record.timestamp);
            deliveries
                .push((records.len(), self.producers[codec_index].send(request).await.unwrap()));
            records.push(record);
        }
        self.producers[codec_index].flush().await.unwrap();
        for (expected_offset, delivery) in deliveries {
            assert_eq!(delivery.await, Ok(expected_offset as i64));
        }
    }

    async fn read_random_range(&mut self, name: &str) {
        let index = self.random.random_range(0..PARTITION_COUNT);
        let start_offset = self.random.random_range(0..=self.topics[name][index].len());
        self.check_partition(name, index, start_offset).await;
    }

    async fn check_all_topics(&mut self) {
        for name in Vec::from_iter(self.topics.keys().cloned()) {
            for index in 0..PARTITION_COUNT {
                self.check_partition(&name, index, 0).await;
            }
        }
    }

    async fn check_partition(&mut self, name: &str, index: usize, start_offset: usize) {
        self.operations.push(format!("read {name}/{index} from {start_offset}"));
        let expected = &self.topics[name][index];
        let partition = TopicPartition::new(name, index as i32);
        let timestamp = expected.get(start_offset).map_or(i64::MAX, |record| record.timestamp);
        let timestamp_offset =
            find_timestamp(expected, timestamp).map_or(-1, |offset| offset as i64);
        for (query, expected_offset) in [
            (OffsetQuery::Earliest, 0),
            (OffsetQuery::Latest, expected.len() as i64),
            (OffsetQuery::Timestamp(timestamp), timestamp_offset),
        ] {
            let listed = self.client.list_offset(&partition, query).await.unwrap();
            assert_eq!(listed.offset, expected_offset, "{query:?} of {partition}");
        }

        let mut config = ConsumerConfig::default();
        config.fetch.partition_max_bytes = *[1, 10_000, 1 << 20].choose(&mut self.random).unwrap();
        // Without an end offset the client hides no record that the server should not have sent.
        let assignment = Assignment::new(partition, StartOffset::Offset(start_offset as i64));
        let mut consumer = Consumer::new(&self.client, config, vec![assignment]);
        let mut next_offset = start_offset;
        while next_offset < expected.len() {
            let records = tokio::time::timeout(READ_TIMEOUT, consumer.receive()).await.unwrap();
            let check_record = |record: Record| {
                let actual = ModelRecord {
                    timestamp: record.timestamp,
                    key: String::from_utf8_lossy(record.key.unwrap()).into(),
                    value: record.value.unwrap().into(),
                };
                assert_eq!(record.offset, next_offset as i64);
                assert_eq!(Some(&actual.key), expected.get(next_offset).map(|record| &record.key));
                assert!(actual == expected[next_offset], "offset {next_offset} has other content");
                next_offset += 1;
            };
            records.unwrap().unwrap().for_each_record(check_record).unwrap();
        }
    }
}

impl Drop for ModelTest {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("Operations of seed {}:\n{}", self.seed, self.operations.join("\n"));
        }
    }
}

fn find_timestamp(records: &[ModelRecord], timestamp: i64) -> Option<usize> {
    records.iter().position(|record| record.timestamp >= timestamp)
}
