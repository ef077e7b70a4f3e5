//! Without the controller, Metadata never tells a stock consumer that its fork has no partitions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{ApiVersionsRequest, MetadataRequest};
use forklog_client::{ClientConfig, ClientError, Connection, OffsetQuery, ResponseError};
use forklog_simulator::{ClusterSettings, Node};
use tokio::time::sleep;

use crate::scenario::*;

/// The versions of ApiVersions and of Metadata.
type RequestVersions = (i16, i16);

const AIOKAFKA: RequestVersions = (0, 5);
const LIBRDKAFKA: RequestVersions = (3, 12);

/// Returns each topic's error code and partition count, or `None` if the node closes the connection.
async fn request_metadata(
    scenario: &Scenario,
    (node, client_id): (&Node, &str),
    (handshake_version, version): RequestVersions,
    names: Option<&[&str]>,
) -> Result<Option<Vec<(i16, usize)>>> {
    let (environment, config) =
        (scenario.client.get_environment(), ClientConfig::new("", client_id));
    let connection =
        Connection::open(environment, &node.config.kafka_address, Arc::new(config)).await?;
    connection
        .send_with_version(&ApiVersionsRequest::default(), handshake_version, TIMEOUT)
        .await?;
    let create_topic =
        |name: &&str| MetadataRequestTopic::default().with_name(Some(create_topic_name(name)));
    let topics = names.map(|names| names.iter().map(create_topic).collect());
    let request = MetadataRequest::default().with_topics(topics);
    let topics = match connection.send_with_version(&request, version, TIMEOUT).await {
        Err(ClientError::Disconnected { .. }) => return Ok(None),
        response => response?.topics,
    };
    Ok(Some(topics.iter().map(|topic| (topic.error_code, topic.partitions.len())).collect()))
}

#[test]
fn metadata_without_the_controller_lists_the_partitions_of_a_fork_or_fails() {
    let settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let node = &scenario.cluster.nodes[4];
        // The node resolves the fork, whether or not it leads the partition.
        let connection = scenario.connect(node).await?;
        let _ = connection.list_offset(&get_partition(FORK), OffsetQuery::Latest).await;
        // These are two of the controller's three voters.
        scenario.cluster.nodes[..2].iter().for_each(|node| node.host.kill_process());
        sleep(Duration::from_secs(3)).await;

        let (listed, unavailable) = ((0, 1), (ResponseError::LeaderNotAvailable.code(), 0));
        let cases: [(_, _, Option<&[&str]>, _); 8] = [
            ("service", AIOKAFKA, Some(&[TOPIC, FORK]), Some(vec![listed; 2])),
            ("service", LIBRDKAFKA, Some(&[TOPIC, FORK]), Some(vec![listed; 2])),
            ("service", AIOKAFKA, Some(&[TOPIC, "unknown"]), None),
            ("service", LIBRDKAFKA, Some(&[TOPIC, "unknown"]), Some(vec![listed, unavailable])),
            ("service", LIBRDKAFKA, Some(&[FORK]), None),
            ("service", LIBRDKAFKA, None, Some(vec![listed])),
            ("agent-1", AIOKAFKA, Some(&[FORK]), None),
            ("agent-1", LIBRDKAFKA, None, None),
        ];
        for (client_id, versions, names, expected) in cases {
            let actual = request_metadata(scenario, (node, client_id), versions, names).await?;
            assert_eq!(actual, expected, "{client_id} with versions {versions:?} and {names:?}");
        }
        Ok(())
    });
}
