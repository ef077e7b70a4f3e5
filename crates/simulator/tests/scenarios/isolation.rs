//! One agent's abuse does not make another agent's requests fail.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{BufMut, BytesMut};
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::{FetchRequest, RequestHeader};
use forklog_client::protocol::protocol::{Encodable, HeaderVersion, Request};
use forklog_client::{ClientConfig, Connection, FetchOptions, ForkOptions, OffsetQuery};
use forklog_env::MemoryUsage;
use forklog_simulator::Node;
use futures::future::{join_all, try_join_all};
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

/// About 1 MB.
const RECORD_COUNT: i64 = 4500;
const FETCH_VERSION: i16 = 12;

fn encode_fetch(client_id: &str) -> Result<BytesMut> {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic =
        FetchTopic::default().with_topic(create_topic_name(TOPIC)).with_partitions(vec![partition]);
    let header = RequestHeader::default()
        .with_request_api_key(FetchRequest::KEY)
        .with_request_api_version(FETCH_VERSION)
        .with_client_id(Some(client_id.to_owned().into()));
    let mut frame = BytesMut::zeroed(size_of::<i32>());
    header.encode(&mut frame, FetchRequest::header_version(FETCH_VERSION))?;
    FetchRequest::default().with_topics(vec![topic]).encode(&mut frame, FETCH_VERSION)?;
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

#[test]
fn agent_with_many_stalled_readers_does_not_starve_another() {
    run_scenario(async |scenario| {
        let producer = scenario.client.init_producer_id().await?;
        for first_id in (0..RECORD_COUNT).step_by(100) {
            let batch = create_batch(producer, first_id as i32, first_id..first_id + 100);
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        }
        let (leader, _) = scenario.get_roles().await?;
        let (network, fetches) =
            (&scenario.client.get_environment().network, encode_fetch("agent-greedy")?.repeat(8));
        let open_stalled_reader = async |_| {
            let mut stream = network.connect(&leader.config.kafka_address).await?;
            stream.write_all(&fetches).await.map(|()| stream)
        };
        let _streams = try_join_all((0..100).map(open_stalled_reader)).await?;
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
