//! A consumer's position meets a newer log of its name.

use std::time::Duration;

use anyhow::Result;
use bytes::Buf;
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::{
    Connection, FetchOptions, GroupConfig, GroupConsumer, ResponseError, StartOffset,
    check_error_code,
};
use forklog_simulator::{Node, wait_until};
use futures::future::join;
use tokio::time::sleep;

use crate::scenario::*;

/// Fetches [`TOPIC`] by name, as a stock client does. `epoch` is that of its last batch, or -1.
/// Returns the offset of the first batch.
async fn fetch_at(connection: &Connection, offset: i64, epoch: i32) -> forklog_client::Result<i64> {
    let partition = FetchPartition::default()
        .with_fetch_offset(offset)
        .with_last_fetched_epoch(epoch)
        .with_partition_max_bytes(1 << 20);
    let topic = FetchTopic::default().with_topic(create_topic_name(TOPIC));
    let request = FetchRequest::default()
        .with_max_bytes(1 << 20)
        .with_topics(vec![topic.with_partitions(vec![partition])]);
    let response = connection.send_with_version(&request, 12, TIMEOUT).await?;
    let data = &response.responses[0].partitions[0];
    check_error_code(data.error_code, None)?;
    Ok(data.records.clone().expect("the partition has records").get_i64())
}

async fn recreate_topic(scenario: &Scenario) -> Result<()> {
    wait_until(TIMEOUT, async || match scenario.client.delete_topic(TOPIC).await {
        Err(error) if !error.is_unknown_topic() => Err(error.into()),
        _ => Ok(()),
    })
    .await?;
    scenario.client.create_topic(TOPIC, 1, &[]).await?;
    scenario.append_records(TOPIC, 0..30).await
}

/// Fetches from the leader that `observer` knows, on a new connection.
async fn find_served_offset(scenario: &Scenario, observer: &Node, offset: i64) -> Result<i64> {
    wait_until(TIMEOUT, async || {
        let (leader, _) = scenario.query_leader(observer).await?;
        let result = fetch_at(&scenario.connect(leader).await?, offset, -1).await;
        assert_ne!(
            result.as_ref().err().and_then(|error| error.get_code()),
            Some(ResponseError::OffsetOutOfRange)
        );
        Ok(result?)
    })
    .await
}

#[test]
fn position_continues_at_the_first_record_although_its_node_is_cut_off_after_the_fetch() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let (leader, [observer, _]) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        fetch_at(&connection, 0, -1).await?;
        scenario.cluster.isolate_node(leader);
        scenario.wait_for_successor(leader).await?;
        recreate_topic(scenario).await?;
        assert_eq!(find_served_offset(scenario, observer, 10).await?, 10);
        scenario.check_records(TOPIC, 0..30).await?;
        Ok(())
    });
}

#[test]
fn first_response_of_a_moving_reader_is_not_refused_in_the_next_log_after_a_crash() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let (leader, [observer, _]) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        fetch_at(&connection, 0, -1).await?;
        for index in 10..30 {
            scenario.append_records(TOPIC, index..index + 1).await?;
            fetch_at(&connection, index, -1).await?;
            sleep(Duration::from_millis(50)).await;
        }
        leader.host.kill_process();
        scenario.wait_for_successor(leader).await?;
        recreate_topic(scenario).await?;
        assert_eq!(find_served_offset(scenario, observer, 5).await?, 30);
        Ok(())
    });
}

#[test]
fn slow_controller_does_not_reset_a_position_from_a_log_of_another_name() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let partition = get_partition(FORK);
        let fetch_fork =
            async |leader: Connection| leader.fetch(&partition, 0, FetchOptions::default()).await;
        let epoch = scenario.retry_on_leader(&partition, fetch_fork).await?.batches[0].leader_epoch;
        recreate_topic(scenario).await?;
        let (leader, controller) = loop {
            let (leader, _) = scenario.get_roles().await?;
            let controller_id = leader.get_cluster_status().await?.controller_leader;
            match controller_id.filter(|&node_id| node_id != leader.get_id()) {
                Some(node_id) => break (leader, scenario.cluster.get_node(node_id)),
                // Only the shard's leadership returns to this node.
                None => {
                    leader.host.kill_process();
                    sleep(Duration::from_secs(5)).await;
                    leader.start_server()?;
                }
            }
        };
        let connection = scenario.connect(leader).await?;
        controller.host.set_paused(true);
        let resume_controller = async {
            sleep(Duration::from_millis(300)).await;
            controller.host.set_paused(false);
        };
        assert_eq!(join(fetch_at(&connection, 25, epoch), resume_controller).await.0?, 20);
        Ok(())
    });
}

#[test]
fn group_consumer_commits_its_position_in_the_next_log() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let mut config = GroupConfig::new("billing", vec![TOPIC.into()]);
        config.consumer.out_of_range_reset = Some(StartOffset::Earliest);
        (config.initial_offset, config.commit_interval) = (StartOffset::Earliest, None);
        let mut consumer = GroupConsumer::new(&scenario.client, config);
        assert_eq!(consumer.receive().await?.next_offset, 10);
        consumer.commit().await?;
        recreate_topic(scenario).await?;
        while !consumer.receive().await.is_ok_and(|records| records.next_offset == 40) {}
        loop {
            match consumer.commit().await {
                // A request that may be older than the reuse is refused.
                Err(error)
                    if error.get_code() == Some(ResponseError::CoordinatorLoadInProgress) =>
                {
                    sleep(Duration::from_millis(100)).await
                }
                result => return Ok(result?),
            }
        }
    });
}
