//! Without the controller, Metadata never tells a stock consumer that its fork has no partitions.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use forklog_client::protocol::messages::metadata_request::MetadataRequestTopic;
use forklog_client::protocol::messages::{ApiVersionsRequest, MetadataRequest};
use forklog_client::{ClientConfig, ClientError, Connection, OffsetQuery};
use forklog_simulator::{ClusterSettings, Node};
use tokio::time::sleep;

use crate::scenario::*;

/// The software name, and the versions of ApiVersions and of Metadata.
type Library = (&'static str, i16, i16);

const AIOKAFKA: Library = ("", 0, 5);
const KAFKA_PYTHON: Library = ("kafka-python", 3, 12);
const JAVA: Library = ("apache-kafka-java", 3, 12);
const LIBRDKAFKA: Library = ("librdkafka", 3, 12);

/// The client ID, its library, the requested names, and the result of `request_metadata`.
type Case<'a> = (&'a str, Library, Option<&'a [&'a str]>, Option<Vec<(i16, usize)>>);

/// Returns each topic's error code and partition count, or `None` if the node closes the connection.
async fn request_metadata(
    scenario: &Scenario,
    (node, client_id): (&Node, &str),
    (software_name, handshake_version, version): Library,
    names: Option<&[&str]>,
) -> Result<Option<Vec<(i16, usize)>>> {
    let (environment, config) =
        (scenario.client.get_environment(), ClientConfig::new("", client_id));
    let connection =
        Connection::open(environment, &node.config.kafka_address, Arc::new(config)).await?;
    let handshake = ApiVersionsRequest::default().with_client_software_name(software_name.into());
    connection.send_with_version(&handshake, handshake_version, TIMEOUT).await?;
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

async fn check_cases(scenario: &Scenario, node: &Node, cases: &[Case<'_>]) -> Result<()> {
    for (client_id, library, names, expected) in cases {
        let actual = request_metadata(scenario, (node, client_id), *library, *names).await?;
        assert_eq!(actual, *expected, "{client_id} with {library:?} and {names:?}");
    }
    Ok(())
}

const LISTED: (i16, usize) = (0, 1);
/// `LEADER_NOT_AVAILABLE` without partitions.
const UNAVAILABLE: (i16, usize) = (5, 0);

/// Lets node 5 resolve `FORK`, runs `change`, and kills `voter_count` of the controller's three voters.
async fn stop_controller(
    scenario: &Scenario,
    change: impl Future<Output = Result<()>>,
    voter_count: usize,
) -> Result<&Node> {
    scenario.create_fork(FORK, TOPIC).await?;
    let node = &scenario.cluster.nodes[4];
    // The node resolves the fork, whether or not it leads the partition.
    let connection = scenario.connect(node).await?;
    let _ = connection.list_offset(&get_partition(FORK), OffsetQuery::Latest).await;
    change.await?;
    sleep(Duration::from_secs(1)).await;
    scenario.cluster.nodes[..voter_count].iter().for_each(|node| node.host.kill_process());
    sleep(Duration::from_secs(3)).await;
    Ok(node)
}

fn create_settings() -> ClusterSettings {
    ClusterSettings { node_count: 7, ..ClusterSettings::default() }
}

#[test]
fn metadata_without_the_controller_lists_the_partitions_of_a_fork_or_fails() {
    run_scenario_with(&create_settings(), async |scenario| {
        let node = stop_controller(scenario, async { Ok(()) }, 3).await?;
        let (known, unknown): (&[_], &[_]) = (&[TOPIC, FORK], &[TOPIC, "unknown"]);
        let cases: [Case; _] = [
            ("service", AIOKAFKA, Some(known), Some(vec![LISTED; 2])),
            ("service", KAFKA_PYTHON, Some(known), Some(vec![LISTED; 2])),
            ("service", JAVA, Some(known), Some(vec![LISTED; 2])),
            ("aiokafka-producer-1", AIOKAFKA, Some(known), Some(vec![LISTED; 2])),
            ("service", LIBRDKAFKA, Some(known), Some(vec![LISTED, UNAVAILABLE])),
            ("service", AIOKAFKA, Some(unknown), None),
            ("aiokafka-producer-1", AIOKAFKA, Some(unknown), Some(vec![LISTED, UNAVAILABLE])),
            ("service", LIBRDKAFKA, Some(unknown), Some(vec![LISTED, UNAVAILABLE])),
            ("service", LIBRDKAFKA, Some(&[FORK]), None),
            ("service", LIBRDKAFKA, None, Some(vec![LISTED])),
            ("agent-1", AIOKAFKA, Some(&[FORK]), None),
            ("agent-1", LIBRDKAFKA, None, None),
        ];
        check_cases(scenario, node, &cases).await
    });
}

#[test]
fn metadata_without_the_controller_quorum_follows_a_surviving_voter() {
    run_scenario_with(&create_settings(), async |scenario| {
        let replace_fork = async {
            scenario.create_fork("uncached", TOPIC).await?;
            Ok(scenario.client.delete_topic(FORK).await?)
        };
        let node = stop_controller(scenario, replace_fork, 2).await?;
        let names: Option<&[_]> = Some(&[TOPIC, "uncached", FORK, "unknown"]);
        let expected = Some(vec![LISTED, LISTED, UNAVAILABLE, UNAVAILABLE]);
        let cases: [Case; _] = [
            ("service", AIOKAFKA, names, expected.clone()),
            ("service", KAFKA_PYTHON, names, expected),
            ("service", LIBRDKAFKA, Some(&[TOPIC, FORK]), Some(vec![LISTED, UNAVAILABLE])),
        ];
        check_cases(scenario, node, &cases).await
    });
}
