//! One agent's abuse does not make another agent's requests fail.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{BufMut, Bytes, BytesMut};
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::protocol::messages::{FetchRequest, ProduceRequest, RequestHeader};
use forklog_client::protocol::protocol::{Encodable, Request};
use forklog_client::{
    ClientConfig, Connection, FetchOptions, ForkOptions, OffsetQuery, ResponseError,
};
use forklog_env::{MemoryUsage, Stream};
use forklog_simenv::{Latency, NetworkProfile};
use forklog_simulator::{ClusterSettings, Node};
use futures::future::{join_all, try_join, try_join_all};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::scenario::*;

/// About 1 MB.
const RECORD_COUNT: i64 = 4500;
const FETCH_VERSION: i16 = 12;
const PRODUCE_VERSION: i16 = 9;

fn encode_fetch(client_id: &str) -> Result<BytesMut> {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic =
        FetchTopic::default().with_topic(create_topic_name(TOPIC)).with_partitions(vec![partition]);
    encode_request(client_id, &FetchRequest::default().with_topics(vec![topic]), FETCH_VERSION)
}

/// Appends `batch` to the fork. Each of `error_count` further partitions gets an error message.
fn encode_produce(client_id: &str, batch: Bytes, error_count: usize) -> Result<BytesMut> {
    let mut partitions = vec![PartitionProduceData::default(); 1 + error_count];
    partitions[0].records = Some(batch);
    let topic = TopicProduceData::default()
        .with_name(create_topic_name(FORK))
        .with_partition_data(partitions);
    let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
    encode_request(client_id, &request, PRODUCE_VERSION)
}

fn encode_request<R: Request>(client_id: &str, request: &R, version: i16) -> Result<BytesMut> {
    let header = RequestHeader::default()
        .with_request_api_key(R::KEY)
        .with_request_api_version(version)
        .with_client_id(Some(client_id.to_owned().into()));
    let mut frame = BytesMut::zeroed(size_of::<i32>());
    header.encode(&mut frame, R::header_version(version))?;
    request.encode(&mut frame, version)?;
    let frame_size = (frame.len() - size_of::<i32>()) as i32;
    (&mut frame[..]).put_i32(frame_size);
    Ok(frame)
}

async fn connect_agent(scenario: &Scenario, node: &Node) -> Result<Connection> {
    let config = Arc::new(ClientConfig::new("", "agent-ordinary"));
    let environment = scenario.client.get_environment();
    Ok(Connection::open(environment, &node.config.kafka_address, config).await?)
}

/// Reads the topic without a retry, so that a request that the node refuses fails the test.
async fn read_as_agent(scenario: &Scenario, leader: &Node) -> Result<Vec<i64>> {
    let connection = connect_agent(scenario, leader).await?;
    let mut record_ids = Vec::new();
    while (record_ids.len() as i64) < RECORD_COUNT {
        let (partition, offset) = (get_partition(TOPIC), record_ids.len() as i64);
        let records = connection.fetch(&partition, offset, FetchOptions::default()).await?;
        record_ids.extend(parse_record_ids(&records)?);
    }
    Ok(record_ids)
}

async fn fill_topic(scenario: &Scenario, record_count: i64) -> Result<()> {
    let producer = scenario.client.init_producer_id().await?;
    for first_id in (0..record_count).step_by(100) {
        let batch = create_batch(producer, first_id as i32, first_id..first_id + 100);
        scenario.append_batch(&get_partition(TOPIC), &batch).await?;
    }
    Ok(())
}

/// Returns the size of the response.
async fn skip_response(stream: &mut Box<dyn Stream>) -> Result<usize> {
    let mut frame = vec![0; stream.read_u32().await? as usize];
    Ok(stream.read_exact(&mut frame).await?)
}

/// Opens 100 connections that fetch and never read.
async fn open_stalled_readers(
    scenario: &Scenario,
    leader: &Node,
    agent_count: usize,
) -> Result<Vec<Box<dyn Stream>>> {
    let open_stalled_reader = async |index| {
        let network = &scenario.client.get_environment().network;
        let mut stream = network.connect(&leader.config.kafka_address).await?;
        let client_id = format!("agent-stalled-{}", index % agent_count);
        stream.write_all(&encode_fetch(&client_id)?.repeat(8)).await?;
        Ok(stream)
    };
    try_join_all((0..100).map(open_stalled_reader)).await
}

#[test]
fn agents_that_wait_for_memory_do_not_disconnect_a_stalled_production_reader() {
    // The records stay in the write cache, so the response holds no production memory.
    let mut settings = ClusterSettings::default();
    settings.node_config.segment_size_kb = Some(4096);
    run_scenario_with(&settings, async |scenario| {
        fill_topic(scenario, RECORD_COUNT).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let (leader, _) = scenario.get_roles().await?;
        let network = &scenario.client.get_environment().network;
        let mut stream = network.connect(&leader.config.kafka_address).await?;
        // The append moves the connection to the fork pool, where its fetch of the topic then starts.
        stream
            .write_all(&encode_produce("service", scenario.prepare_batch(0..1).await?, 0)?)
            .await?;
        skip_response(&mut stream).await?;
        stream.write_all(&encode_fetch("service")?).await?;
        let _streams = open_stalled_readers(scenario, leader, 100).await?;
        sleep(Duration::from_secs(15)).await;
        assert!(skip_response(&mut stream).await? > 500_000);
        Ok(())
    });
}

#[test]
fn overloaded_node_refuses_forks_and_finishes_every_replay_without_an_error() {
    const HISTORY_RECORD_COUNT: i64 = 8 * RECORD_COUNT;
    run_scenario(async |scenario| {
        fill_topic(scenario, HISTORY_RECORD_COUNT).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let partition = &get_partition(TOPIC);
        let connections = try_join_all((0..60).map(|index| {
            let config = Arc::new(ClientConfig::new("", &format!("agent-{index}")));
            Connection::open(
                scenario.client.get_environment(),
                &leader.config.kafka_address,
                config,
            )
        }))
        .await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 20, ..Latency::default() };
        scenario
            .cluster
            .get_network()
            .set_profile(NetworkProfile { latency, ..Default::default() });
        let replay_topic = async |connection: Connection| {
            let mut offset = 0;
            while offset < HISTORY_RECORD_COUNT {
                let records = connection.fetch(partition, offset, FetchOptions::default()).await?;
                let record_ids = parse_record_ids(&records)?;
                assert!(!record_ids.is_empty(), "the response at offset {offset} is empty");
                assert_eq!(record_ids, Vec::from_iter((offset..).take(record_ids.len())));
                offset += record_ids.len() as i64;
            }
            anyhow::Ok(())
        };
        let (creator, configs) =
            (connect_agent(scenario, follower).await?, ForkOptions::new(TOPIC).to_configs());
        let check_refusal = async {
            sleep(Duration::from_secs(3)).await;
            let error = creator.clone().create_topic(FORK, -1, &configs).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ResponseError::ThrottlingQuotaExceeded));
            for node in follower.get_cluster_status().await?.nodes {
                assert_eq!(node.waiting_replay_count > 8, node.node_id == leader.get_id());
            }
            assert!(leader.get_metric("replay_backlog")? > 8);
            Ok(())
        };
        try_join(try_join_all(connections.into_iter().map(replay_topic)), check_refusal).await?;
        sleep(Duration::from_secs(1)).await;
        creator.create_topic(FORK, -1, &configs).await?;
        assert_eq!(follower.get_metric("overload_refusals_total")?, 1);
        Ok(())
    });
}

#[test]
fn agent_with_many_stalled_readers_does_not_starve_another() {
    run_scenario(async |scenario| {
        fill_topic(scenario, RECORD_COUNT).await?;
        let (leader, _) = scenario.get_roles().await?;
        let _streams = open_stalled_readers(scenario, leader, 1).await?;
        sleep(Duration::from_millis(500)).await;
        assert_eq!(read_as_agent(scenario, leader).await?, Vec::from_iter(0..RECORD_COUNT));
        Ok(())
    });
}

#[test]
fn incomplete_requests_of_agents_share_one_budget_and_do_not_starve_an_append() {
    const FRAME_SIZE: usize = 2_000_000;
    /// In 3% of 256 MiB.
    const MAX_FRAME_COUNT: usize = 4;
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let connection = connect_agent(scenario, leader).await?;
        connection.create_topic(FORK, -1, &ForkOptions::new(TOPIC).to_configs()).await?;
        let batch = scenario.prepare_batch(0..500).await?;
        let service = scenario.connect(leader).await?;
        service.fetch(&get_partition(FORK), 0, FetchOptions::default()).await?;
        let production_partition = get_partition(TOPIC);
        let production_batch = scenario.prepare_batch(0..RECORD_COUNT).await?;
        let send_incomplete_request = async |agent_index| {
            let network = &scenario.client.get_environment().network;
            let mut stream = network.connect(&leader.config.kafka_address).await?;
            let mut requests = encode_fetch(&format!("agent-{agent_index}"))?;
            requests.put_u32(FRAME_SIZE as u32);
            requests.put_bytes(0, FRAME_SIZE - 1);
            let result = timeout(Duration::from_millis(900), stream.write_all(&requests)).await;
            anyhow::Ok((stream, result.is_ok()))
        };
        let senders = try_join_all((0..10).map(send_incomplete_request)).await?;
        assert_eq!(senders.iter().filter(|(_, was_read)| *was_read).count(), MAX_FRAME_COUNT);
        // Its connection is in the fork class. The ten senders hold the budget for another second.
        let append = service.produce(&production_partition, production_batch);
        assert_eq!(timeout(Duration::from_millis(500), append).await??, 0);
        assert_eq!(connection.produce(&get_partition(FORK), batch).await?, 0);
        Ok(())
    });
}

#[test]
fn exhausted_memory_limits_the_connections_of_agents_until_some_close() {
    /// Of 16 KiB each, in 5% of 256 MiB.
    const MAX_CONNECTION_COUNT: usize = 819;
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let open_connection = async |_| {
            let connection = connect_agent(scenario, leader).await.ok()?;
            connection.list_offset(&get_partition(TOPIC), OffsetQuery::Latest).await.ok()?;
            Some(connection)
        };
        let open_connections = async |count| {
            Vec::from_iter(join_all((0..count).map(open_connection)).await.into_iter().flatten())
        };
        leader.host.set_memory_usage(Some(MemoryUsage {
            resident_bytes: 1 << 40,
            ..MemoryUsage::default()
        }));
        sleep(Duration::from_secs(1)).await;
        let mut connections = open_connections(MAX_CONNECTION_COUNT + 20).await;
        assert_eq!(connections.len(), MAX_CONNECTION_COUNT);
        let batch = scenario.prepare_batch(0..1).await?;
        scenario.connect(leader).await?.produce(&get_partition(TOPIC), batch).await?;

        connections.truncate(MAX_CONNECTION_COUNT - 5);
        sleep(Duration::from_secs(1)).await;
        connections.extend(open_connections(20).await);
        assert_eq!(connections.len(), MAX_CONNECTION_COUNT);

        leader.host.set_memory_usage(None);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(open_connections(20).await.len(), 20);
        Ok(())
    });
}

#[test]
fn incomplete_requests_behind_unread_responses_do_not_starve_an_append() {
    /// Four of them leave less than the batch's size of the budget.
    const FRAME_SIZE: u32 = 1_800_000;
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let connection = connect_agent(scenario, leader).await?;
        connection.create_topic(FORK, -1, &ForkOptions::new(TOPIC).to_configs()).await?;
        let mut stalled_streams = Vec::new();
        for index in 0..4 {
            let batch = scenario.prepare_batch(0..1).await?;
            let mut requests = encode_produce(&format!("writer-{index}"), batch, 30_000)?;
            requests.put_u32(FRAME_SIZE);
            let network = &scenario.client.get_environment().network;
            let mut stream = network.connect(&leader.config.kafka_address).await?;
            let batch = scenario.prepare_batch(0..1).await?;
            // The first append makes it a connection of the fork class.
            stream.write_all(&encode_produce(&format!("writer-{index}"), batch, 0)?).await?;
            stream.write_all(&requests).await?;
            stalled_streams.push(stream);
        }
        sleep(Duration::from_secs(1)).await;
        let batch = scenario.prepare_batch(0..RECORD_COUNT).await?;
        assert_eq!(connection.produce(&get_partition(FORK), batch).await?, 8);
        Ok(())
    });
}

async fn get_tail_bytes(scenario: &Scenario) -> Result<usize> {
    // Leaders report once a second.
    sleep(Duration::from_secs(3)).await;
    let mut user = scenario.execute_json(json!({"describe_user": {}})).await?;
    Ok(serde_json::from_value(user["usage"]["tail_bytes"].take())?)
}

async fn create_fork_owner(scenario: &Scenario) -> Result<Scenario> {
    let settings = json!({"role": "agent", "grants": {"read": [TOPIC]}});
    let owner = scenario.create_user("planner", settings).await?;
    owner.create_fork(FORK, TOPIC).await?;
    Ok(owner)
}

#[test]
fn retried_append_counts_once_against_the_tail_quota() {
    run_scenario(async |scenario| {
        let owner = create_fork_owner(scenario).await?;
        let batch = owner.prepare_batch(0..10).await?;
        let request =
            json!({"append_records": {"name": FORK, "records": [{}], "idempotency_key": "1"}});
        let mut byte_counts = Vec::new();
        for _ in 0..2 {
            owner.append_batch(&get_partition(FORK), &batch).await?;
            owner.execute_json(request.clone()).await?;
            byte_counts.push(get_tail_bytes(&owner).await?);
        }
        assert!(byte_counts[0] > batch.len());
        assert_eq!(byte_counts[1], byte_counts[0]);
        Ok(())
    });
}

#[test]
fn append_counts_against_the_tail_quota_if_its_connection_ends_before_the_commit() {
    run_scenario(async |scenario| {
        let ((leader, _), owner) =
            (scenario.get_roles().await?, create_fork_owner(scenario).await?);
        let batch = scenario.prepare_batch(0..10).await?;
        let network = &scenario.client.get_environment().network;
        let mut stream = network.connect(&leader.config.kafka_address).await?;
        // The first request makes it a connection of the fork class.
        let mut requests = encode_produce("writer", Bytes::new(), 0)?;
        let mut malformed_request = requests.clone();
        // It announces a tagged field that is missing, so the node closes the connection.
        *malformed_request.last_mut().expect("the request is not empty") = 1;
        requests.extend(encode_produce("writer", batch.clone(), 0)?);
        requests.extend(malformed_request);
        stream.write_all(&requests).await?;
        let byte_count = get_tail_bytes(&owner).await?;
        owner.check_records(FORK, 0..10).await?;
        assert_eq!(byte_count, batch.len());
        Ok(())
    });
}
