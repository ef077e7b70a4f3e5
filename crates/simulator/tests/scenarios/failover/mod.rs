//! What clients and operators see when a node stops. Times are virtual, and each is compared with
//! the timeout that it must not depend on.

mod bottlenecks;
mod cut_links;
mod handovers;
mod slow_links;

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::{ClusterStatus, Health};
use forklog_client::protocol::messages::ProduceRequest;
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::{
    Assignment, Consumer, ConsumerConfig, Producer, ProducerConfig, ProducerRecord, ResponseError,
    StartOffset,
};
use forklog_simulator::{Node, wait_until};
use futures::future::join;
use tokio::time::{Instant, sleep, timeout};

use crate::scenario::*;

async fn measure_append(producer: &Producer, record_id: i64) -> Result<Duration> {
    let (start_time, value) = (Instant::now(), create_value(record_id));
    producer.send(ProducerRecord::new(TOPIC, value.as_bytes())).await?;
    producer.flush().await?;
    Ok(start_time.elapsed())
}

/// Waits until `observer` reports `health`, and a problem with each of `expected_texts`.
async fn wait_for_problems(
    observer: &Node,
    health: Health,
    expected_texts: &[&str],
) -> Result<ClusterStatus> {
    wait_until(TIMEOUT, async || {
        let status = observer.get_cluster_status().await?;
        let is_reported = |text: &&str| status.problems.iter().any(|found| found.contains(text));
        ensure!(status.health == health && expected_texts.iter().all(is_reported), "{status:?}");
        Ok(status)
    })
    .await
}

#[test]
fn producer_leaves_a_paused_leader_without_waiting_for_its_request_timeout() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let producer = Producer::new(&scenario.client, ProducerConfig::default());
        measure_append(&producer, 0).await?;
        leader.host.set_paused(true);
        let gap = measure_append(&producer, 1).await?;
        assert!(gap < Duration::from_millis(1500), "the append took {gap:?}");
        leader.host.set_paused(false);
        scenario.check_records(TOPIC, 0..2).await
    });
}

#[test]
fn consumer_needs_no_request_timeout_after_a_power_loss_of_all_nodes() {
    run_scenario(async |scenario| {
        scenario.get_roles().await?;
        // Its connection to the leader has only the fetch, which that has received.
        let client = scenario.with_client_id("consumer").client;
        let assignment = Assignment::new(get_partition(TOPIC), StartOffset::Earliest);
        let mut consumer = Consumer::new(&client, ConsumerConfig::default(), vec![assignment]);
        let _ = timeout(Duration::from_millis(1200), consumer.receive()).await;
        scenario.restart_cluster().await?;
        scenario.with_client_id("producer").append_records(TOPIC, 0..1).await?;
        timeout(Duration::from_secs(2), consumer.receive())
            .await?
            .expect("it has no end offset")?;
        Ok(())
    });
}

#[test]
fn rolling_restart_needs_no_election_timeout() {
    run_scenario(async |scenario| {
        scenario.get_roles().await?;
        let producer = Producer::new(&scenario.client, ProducerConfig::default());
        let restart_nodes = async {
            for node in &scenario.cluster.nodes {
                sleep(Duration::from_secs(1)).await;
                node.shut_down().await;
                node.start_server()?;
                scenario.cluster.wait_until_healthy().await?;
            }
            anyhow::Ok(Instant::now())
        };
        let append_records = async {
            for record_id in 0..1500 {
                let gap = measure_append(&producer, record_id).await?;
                ensure!(gap < Duration::from_millis(150), "append {record_id} took {gap:?}");
                sleep(Duration::from_millis(5)).await;
            }
            Ok(Instant::now())
        };
        let (restart_end, append_end) = join(restart_nodes, append_records).await;
        assert!(restart_end? < append_end?, "the appends ended before the restarts");
        scenario.check_records(TOPIC, 0..1500).await
    });
}

#[test]
fn first_refusal_during_a_handover_names_the_new_leader() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        // Repeats of one batch are acknowledged until the handover starts.
        let batch = scenario.prepare_batch(0..1).await?;
        let partition = PartitionProduceData::default().with_records(Some(batch));
        let topic = TopicProduceData::default()
            .with_name(create_topic_name(TOPIC))
            .with_partition_data(vec![partition]);
        let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
        let find_refusal = async {
            loop {
                let response = connection.send(&request).await?;
                let result = &response.responses[0].partition_responses[0];
                if result.error_code == ResponseError::NotLeaderOrFollower.code() {
                    return anyhow::Ok((result.current_leader.leader_id, response.node_endpoints));
                }
            }
        };
        let (hinted_id, endpoints) = join(leader.shut_down(), find_refusal).await.1?;
        assert_eq!(hinted_id.0, scenario.wait_for_successor(leader).await?.get_id() as i32);
        assert!(endpoints.iter().any(|endpoint| endpoint.node_id == hinted_id));
        Ok(())
    });
}

#[test]
fn status_explains_each_stage_of_an_outage() {
    run_scenario(async |scenario| {
        scenario.get_roles().await?;
        let [observer, killed, paused] = &scenario.cluster.nodes[..] else { unreachable!() };
        assert_eq!(wait_for_problems(observer, Health::Healthy, &[]).await?.problems, [""; 0]);

        killed.host.kill_process();
        let expected = ["node 2 is down", "process has probably ended", "not in sync, on node 2"];
        wait_for_problems(observer, Health::Degraded, &expected).await?;

        paused.host.set_paused(true);
        let expected = [
            "no leader for shard 0, which affects topic events",
            "start nodes 2, 3",
            "its connection is silent",
            "the controller is unavailable",
        ];
        let status = wait_for_problems(observer, Health::Unavailable, &expected).await?;
        assert!(status.nodes.iter().all(|node| !node.kafka_address.is_empty()));

        paused.host.set_paused(false);
        killed.start_server()?;
        wait_for_problems(observer, Health::Healthy, &[]).await.map(drop)
    });
}
