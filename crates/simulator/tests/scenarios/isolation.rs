//! One agent's abuse does not make another agent's requests fail.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::{BufMut, BytesMut};
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::protocol::messages::{FetchRequest, RequestHeader};
use forklog_client::protocol::protocol::{Encodable, HeaderVersion, Request};
use forklog_client::{ClientConfig, Connection, FetchOptions};
use forklog_simulator::Node;
use futures::future::try_join_all;
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::scenario::*;

/// About 1 MB.
const RECORD_COUNT: i64 = 4500;
const FETCH_VERSION: i16 = 12;

fn encode_fetch(client_id: &'static str) -> Result<BytesMut> {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topic =
        FetchTopic::default().with_topic(create_topic_name(TOPIC)).with_partitions(vec![partition]);
    let header = RequestHeader::default()
        .with_request_api_key(FetchRequest::KEY)
        .with_request_api_version(FETCH_VERSION)
        .with_client_id(Some(client_id.into()));
    let mut frame = BytesMut::zeroed(size_of::<i32>());
    header.encode(&mut frame, FetchRequest::header_version(FETCH_VERSION))?;
    FetchRequest::default().with_topics(vec![topic]).encode(&mut frame, FETCH_VERSION)?;
    let frame_size = (frame.len() - size_of::<i32>()) as i32;
    (&mut frame[..]).put_i32(frame_size);
    Ok(frame)
}

/// Reads the topic without a retry, so that a request that the node refuses fails the test.
async fn read_as_agent(scenario: &Scenario, leader: &Node) -> Result<Vec<i64>> {
    let config = Arc::new(ClientConfig::new("", "agent-reader"));
    let environment = scenario.client.get_environment();
    let connection = Connection::open(environment, &leader.config.kafka_address, config).await?;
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
