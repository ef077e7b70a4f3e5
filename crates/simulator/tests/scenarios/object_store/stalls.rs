//! What goes on while the store hangs or fails.

use std::time::Duration;

use forklog_api::{
    AdminRequest, AdminResponse, LOCAL_RETENTION_MS, PageLimits, PromotionRequest, PromotionStatus,
    ReadRequest,
};
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::{ClientConfig, Connection, FetchOptions};
use forklog_simenv::ObjectStoreFaults;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout};

use super::*;

const LOCAL_TOPIC: &str = "local";
/// Well below the store's timeout.
const LOCAL_READ_TIMEOUT: Duration = Duration::from_secs(4);
const STORE_READ_TIMEOUT: Duration = Duration::from_millis(10_500);

/// Evicts the first records of [`TOPIC`], keeps those of [`LOCAL_TOPIC`] on the disks, empties the
/// caches, and makes the store hang. Returns the leader.
async fn prepare_outage(scenario: &Scenario) -> Result<&Node> {
    scenario.client.create_topic(LOCAL_TOPIC, 1, &[]).await?;
    let config = [(LOCAL_RETENTION_MS.into(), Some("-1".into()))];
    scenario.client.alter_configs(LOCAL_TOPIC, &config).await?;
    scenario.append_evicted_records(0..4000).await?;
    scenario.append_records(LOCAL_TOPIC, 0..300).await?;
    scenario.wait_until_uploaded().await?;
    scenario.restart_cluster().await?;
    let (leader, _) = scenario.get_roles().await?;
    let faults = ObjectStoreFaults { hang_probability: 1.0, ..Default::default() };
    scenario.get_store().set_faults(faults);
    Ok(leader)
}

/// The replay node starts during the outage, so its cache is empty.
fn create_replay_settings() -> ClusterSettings {
    ClusterSettings { spare_replay_node_count: 1, ..create_settings(|_| ()) }
}

pub(super) async fn start_replay_node(scenario: &Scenario) -> Result<&Node> {
    let node = scenario.cluster.start_spare_replay_node()?.expect("it has a spare replay node");
    scenario.cluster.wait_for_replay_nodes().await?;
    Ok(node)
}

pub(super) async fn read_record(node: &Node, name: &str, offset: i64) -> Result<()> {
    let limits = PageLimits { record_count: 1, byte_count: 1000, max_value_bytes: None };
    let request = ReadRequest { offset: Some(offset), ..ReadRequest::new(name.into(), 0, limits) };
    match node.execute_admin(AdminRequest::ReadRecords(request)).await? {
        AdminResponse::ReadRecords(page) => assert_eq!(page.records[0].offset, offset),
        response => panic!("expected a page, but got {response:?}"),
    }
    Ok(())
}

/// `Node::execute_admin` and a default client would give up after 10 s themselves.
async fn check_read_times_out(scenario: &Scenario, node: &Node) -> Result<()> {
    let config = ClientConfig { request_timeout: TIMEOUT, ..ClientConfig::new("", "service") };
    let (environment, address) = (scenario.client.get_environment(), &node.config.kafka_address);
    let connection = Connection::open(environment, address, config.into()).await?;
    let limits = PageLimits { record_count: 1, byte_count: 1000, max_value_bytes: None };
    let request = ReadRequest { offset: Some(0), ..ReadRequest::new(TOPIC.into(), 0, limits) };
    let start_time = Instant::now();
    let error = connection.execute_admin(&AdminRequest::ReadRecords(request)).await.unwrap_err();
    assert!(error.to_string().contains("timed out"), "{error}");
    assert!(start_time.elapsed() < STORE_READ_TIMEOUT, "{:?}", start_time.elapsed());
    Ok(())
}

fn create_fetch_of_both_topics(max_bytes: i32) -> FetchRequest {
    let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
    let topics = [TOPIC, LOCAL_TOPIC].map(|name| {
        let topic = FetchTopic::default().with_topic(create_topic_name(name));
        topic.with_partitions(vec![partition.clone()])
    });
    let request = FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1);
    request.with_max_bytes(max_bytes).with_topics(topics.into()).with_session_epoch(-1)
}

/// Fetches both topics from offset 0, and returns the bytes of [`LOCAL_TOPIC`].
async fn fetch_both_topics(connection: &Connection, max_bytes: i32) -> Result<usize> {
    let response = connection.send(&create_fetch_of_both_topics(max_bytes)).await?;
    Ok(response.responses[1].partitions[0].records.as_ref().map_or(0, |records| records.len()))
}

#[test]
fn a_hung_store_delays_no_local_partition_of_a_fetch() {
    run_store_scenario(async |scenario| {
        let leader = prepare_outage(scenario).await?;
        // With the lower limit, the evicted partition alone would fill the response.
        for max_bytes in [8 << 20, 1000] {
            let connection = scenario.connect(leader).await?;
            let fetch = timeout(LOCAL_READ_TIMEOUT, fetch_both_topics(&connection, max_bytes));
            assert!(fetch.await?? > 0, "max_bytes={max_bytes}");
        }
        Ok(())
    });
}

/// A restarted replica lists the evicted chunks of its remaining segments as local copies, until the
/// store confirms their objects again.
#[test]
fn evicted_records_delay_no_local_reader_after_a_restart_during_an_outage() {
    // Only whole pages of a segment are freed.
    let settings = create_settings(|config| config.segment_size_kb = Some(64));
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOCAL_TOPIC, 1, &[]).await?;
        let config = [(LOCAL_RETENTION_MS.into(), Some("-1".into()))];
        scenario.client.alter_configs(LOCAL_TOPIC, &config).await?;
        for first_id in (0..4000).step_by(100) {
            scenario.append_records(TOPIC, first_id..first_id + 100).await?;
            scenario.append_records(LOCAL_TOPIC, first_id..first_id + 100).await?;
        }
        scenario.wait_until_uploaded().await?;
        sleep(COLLECTION_TIMEOUT).await;
        let faults = ObjectStoreFaults { hang_probability: 1.0, ..Default::default() };
        scenario.get_store().set_faults(faults);
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let fetch_local_records = async |_| {
            let connection = scenario.connect(leader).await?;
            timeout(LOCAL_READ_TIMEOUT, fetch_both_topics(&connection, 8 << 20)).await?
        };
        for byte_count in join_all((0..12).map(fetch_local_records)).await {
            assert!(byte_count? > 0);
        }
        Ok(())
    });
}

#[test]
fn a_slow_store_still_serves_a_fetch() {
    run_store_scenario(async |scenario| {
        prepare_outage(scenario).await?;
        let fixed_delay = Duration::from_secs(3);
        scenario.get_store().set_faults(ObjectStoreFaults { fixed_delay, ..Default::default() });
        let partition = &get_partition(TOPIC);
        let fetch = async |leader: Connection| leader.fetch(partition, 0, Default::default()).await;
        let records = scenario.retry_on_leader(partition, fetch).await?;
        assert_eq!(parse_record_ids(&records)?[..10], Vec::from_iter(0..10));
        Ok(())
    });
}

/// Reads the local topic through `node`, beside 40 reads of evicted records.
async fn check_local_read(node: &Node) -> Result<()> {
    let stalled_reads = join_all((0..40).map(|index| read_record(node, TOPIC, index * 90)));
    let local_read = async {
        sleep(Duration::from_millis(100)).await;
        timeout(LOCAL_READ_TIMEOUT, read_record(node, LOCAL_TOPIC, 0)).await
    };
    let (results, local_result) = join(stalled_reads, local_read).await;
    assert!(results.iter().all(Result::is_err));
    local_result?
}

#[test]
fn reads_of_a_hung_store_delay_no_read_of_a_local_copy() {
    run_store_scenario(async |scenario| check_local_read(prepare_outage(scenario).await?).await);
}

#[test]
fn a_replay_node_reads_the_replicas_copies_while_the_store_hangs() {
    run_scenario_with(&create_replay_settings(), async |scenario| {
        prepare_outage(scenario).await?;
        check_local_read(start_replay_node(scenario).await?).await
    });
}

#[test]
fn a_replay_node_reports_a_hung_store_within_its_timeout() {
    run_scenario_with(&create_replay_settings(), async |scenario| {
        prepare_outage(scenario).await?;
        let node = start_replay_node(scenario).await?;
        let (connection, start_time) = (scenario.connect(node).await?, Instant::now());
        let partition = get_partition(TOPIC);
        let fetch = connection.fetch(&partition, 2000, FetchOptions::default());
        let (fetched, read) = join(fetch, check_read_times_out(scenario, node)).await;
        assert!(fetched.is_err());
        read?;
        assert!(start_time.elapsed() < STORE_READ_TIMEOUT, "{:?}", start_time.elapsed());
        Ok(())
    });
}

#[test]
fn repeated_reads_report_a_hung_store_within_its_timeout() {
    run_store_scenario(async |scenario| {
        let leader = prepare_outage(scenario).await?;
        for delay_ms in [0, 0, 500, 2500] {
            sleep(Duration::from_millis(delay_ms)).await;
            check_read_times_out(scenario, leader).await?;
        }
        Ok(())
    });
}

#[test]
fn a_rebuilt_leader_reads_its_followers_copies_while_the_store_is_down() {
    let defaults = ObjectStoreFaults::default;
    for faults in [
        ObjectStoreFaults { hang_probability: 1.0, ..defaults() },
        ObjectStoreFaults { refusal_probability: 1.0, ..defaults() },
    ] {
        run_store_scenario(async |scenario| {
            scenario.set_topic_config(LOCAL_RETENTION_MS, -1).await?;
            scenario.append_records(TOPIC, 0..2000).await?;
            scenario.wait_until_uploaded().await?;
            let (leader, _) = scenario.get_roles().await?;
            leader.host.erase_disk();
            leader.start_server()?;
            sleep(COLLECTION_TIMEOUT).await;
            assert_eq!(scenario.get_roles().await?.0.get_id(), leader.get_id());
            assert!(leader.get_segment_bytes() < 50_000);
            scenario.get_store().set_faults(faults.clone());
            scenario.check_records(TOPIC, 0..2000).await
        });
    }
}

#[test]
fn promotions_that_wait_for_the_store_delay_no_other_promotion() {
    run_store_scenario(async |scenario| {
        scenario.create_wide_forks(12, &["evicted"]).await?;
        scenario.enable_promotion(TOPIC).await?;
        let leader = prepare_outage(scenario).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_keyed_to(&get_partition(FORK), &[("a", 0)]).await?;
        let promote_fork = async |name: &str| {
            let request = PromotionRequest { name: name.into(), ..PromotionRequest::default() };
            match leader.execute_admin(AdminRequest::PromoteFork(request)).await? {
                AdminResponse::PromoteFork(report) => anyhow::Ok(report),
                response => panic!("expected a report, but got {response:?}"),
            }
        };
        let local_promotion = async {
            sleep(Duration::from_millis(500)).await;
            timeout(LOCAL_READ_TIMEOUT, promote_fork(FORK)).await
        };
        tokio::select! {
            biased;
            report = local_promotion => assert_eq!(report??.status, PromotionStatus::Promoted),
            report = promote_fork("evicted") => panic!("it needs the store, but got {report:?}"),
        }
        Ok(())
    });
}

#[test]
fn a_leader_that_cannot_reach_the_store_hands_over() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        let (leader, followers) = scenario.get_roles().await?;
        let denied_hosts = [leader.host.get_name().into()].into();
        scenario.get_store().set_faults(ObjectStoreFaults { denied_hosts, ..Default::default() });
        sleep(COLLECTION_TIMEOUT).await;
        scenario.append_records(TOPIC, 0..500).await?;
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(followers.map(Node::get_segment_bytes), [0, 0]);
        scenario.get_store().set_faults(Default::default());
        sleep(COLLECTION_TIMEOUT).await;
        assert_eq!(scenario.get_roles().await?.0.get_id(), leader.get_id());
        scenario.check_records(TOPIC, 0..500).await
    });
}

#[test]
fn a_leader_that_cannot_delete_objects_hands_over_unless_no_node_can() {
    run_store_scenario(async |scenario| {
        scenario.append_evicted_records(0..500).await?;
        let (leader, _) = scenario.get_roles().await?;
        let set_read_only_nodes = |nodes: &[Node]| {
            let read_only_hosts = nodes.iter().map(|node| node.host.get_name().into()).collect();
            let faults = ObjectStoreFaults { read_only_hosts, ..Default::default() };
            scenario.get_store().set_faults(faults);
        };
        let list_leaders = async || {
            let shards = leader.get_cluster_status().await?.shards;
            anyhow::Ok(Vec::from_iter(shards.iter().map(|shard| (shard.leader, shard.term))))
        };
        let expected = list_leaders().await?;
        set_read_only_nodes(&scenario.cluster.nodes);
        scenario.client.delete_topic(TOPIC).await?;
        sleep(2 * TIMEOUT).await;
        assert!(!scenario.cluster.list_objects().is_empty());
        assert_eq!(list_leaders().await?, expected);

        set_read_only_nodes(std::slice::from_ref(leader));
        scenario.cluster.wait_until_objects_are_deleted().await?;
        set_read_only_nodes(&[]);
        sleep(TIMEOUT).await;
        assert!(
            list_leaders().await?.iter().map(|(id, _)| id).eq(expected.iter().map(|(id, _)| id))
        );
        Ok(())
    });
}

#[test]
fn a_common_outage_of_the_store_moves_no_leader() {
    run_store_scenario(async |scenario| {
        scenario.wait_until_uploaded().await?;
        let (leader, _) = scenario.get_roles().await?;
        let (_, expected_epoch) = scenario.query_leader(leader).await?;
        let faults = ObjectStoreFaults { refusal_probability: 1.0, ..Default::default() };
        for faults in [faults, Default::default()] {
            scenario.get_store().set_faults(faults);
            sleep(TIMEOUT).await;
        }
        assert_eq!(scenario.query_leader(leader).await?.1, expected_epoch);
        Ok(())
    });
}

/// Fetches evicted records beside [`LOCAL_TOPIC`] at `local_offset`, where that has none.
fn check_delayed_partition_fails(local_offset: i64, min_bytes: i32) {
    run_store_scenario(async |scenario| {
        let connection = scenario.connect(prepare_outage(scenario).await?).await?;
        let topics = [(TOPIC, 0), (LOCAL_TOPIC, local_offset)].map(|(name, offset)| {
            let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
            let topic = FetchTopic::default().with_topic(create_topic_name(name));
            topic.with_partitions(vec![partition.with_fetch_offset(offset)])
        });
        let request = FetchRequest::default().with_max_wait_ms(500).with_min_bytes(min_bytes);
        let request = request.with_max_bytes(8 << 20).with_topics(topics.into());
        let response = connection.send(&request.with_session_epoch(-1)).await?;
        assert_ne!(response.responses[0].partitions[0].error_code, 0);
        Ok(())
    });
}

#[test]
fn delayed_partition_is_not_empty_beside_a_failed_one() {
    check_delayed_partition_fails(1000, 1);
}

#[test]
fn delayed_partition_is_not_empty_with_zero_min_bytes() {
    check_delayed_partition_fails(300, 0);
}

#[test]
fn delayed_partition_is_not_empty_beside_a_metadata_refresh() {
    run_store_scenario(async |scenario| {
        let connection = scenario.connect(prepare_outage(scenario).await?).await?;
        let (_, [follower, _]) = scenario.get_roles().await?;
        // After the silent loss of a node, an error replaces the first partition's records.
        follower.host.set_paused(true);
        sleep(Duration::from_secs(5)).await;
        let topics = [LOCAL_TOPIC, TOPIC].map(|name| {
            let partition = FetchPartition::default().with_partition_max_bytes(1 << 20);
            let topic = FetchTopic::default().with_topic(create_topic_name(name));
            topic.with_partitions(vec![partition])
        });
        let request = FetchRequest::default().with_max_wait_ms(500).with_min_bytes(1);
        let request = request.with_max_bytes(8 << 20).with_topics(topics.into());
        let response = connection.send(&request.with_session_epoch(-1)).await?;
        follower.host.set_paused(false);
        let has_error = |index: usize| response.responses[index].partitions[0].error_code != 0;
        assert_eq!([0, 1].map(has_error), [true; 2]);
        Ok(())
    });
}

#[test]
fn partition_that_an_earlier_fetch_has_delayed_is_not_empty_beside_a_metadata_refresh() {
    run_store_scenario(async |scenario| {
        let connection = scenario.connect(prepare_outage(scenario).await?).await?;
        let (_, [follower, _]) = scenario.get_roles().await?;
        assert!(fetch_both_topics(&connection, 8 << 20).await? > 0);
        follower.host.set_paused(true);
        sleep(Duration::from_secs(5)).await;
        let response = connection.send(&create_fetch_of_both_topics(8 << 20)).await?;
        follower.host.set_paused(false);
        assert!(response.responses.iter().all(|topic| topic.partitions[0].error_code != 0));
        Ok(())
    });
}
