//! A link carries less than its load, or one write never returns. The shards serve all the same.

use std::convert::Infallible;

use bytes::Bytes;
use forklog_client::TopicPartition;
use forklog_simulator::ClusterSettings;
use futures::future::{join_all, try_join_all};

use super::*;

const SHARD_COUNT: i32 = 6;
const LOAD_TOPIC: &str = "load";
const LINK_BYTES_PER_SECOND: u32 = 400_000;

fn create_settings() -> ClusterSettings {
    let mut settings = crate::membership::create_settings(3, 0, SHARD_COUNT as u32);
    // The load must fill the links before the write cache.
    settings.node_config.segment_size_kb = None;
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    settings
}

async fn list_led_partitions(scenario: &Scenario, node: &Node) -> Result<Vec<i32>> {
    scenario.client.invalidate_topic_metadata(LOAD_TOPIC);
    let metadata = scenario.client.get_topic_metadata(LOAD_TOPIC).await?;
    let is_led =
        |&index: &i32| metadata.get_leader(index).is_ok_and(|id| id as u32 == node.get_id());
    let indexes = Vec::from_iter((0..SHARD_COUNT).filter(is_led));
    ensure!(!indexes.is_empty(), "node {} leads no partition", node.get_id());
    Ok(indexes)
}

/// Returns a load that keeps `batch_count` batches of 84 kB in flight to each partition of
/// [`LOAD_TOPIC`] that one of `nodes` leads, until it no longer does.
async fn prepare_load(
    scenario: &Scenario,
    nodes: &[&Node],
    batch_count: usize,
) -> Result<impl Future<Output = Infallible> + use<>> {
    let mut producers = Vec::new();
    for node in nodes {
        for index in list_led_partitions(scenario, node).await?.repeat(batch_count) {
            let (connection, partition) =
                (scenario.connect(node).await?, TopicPartition::new(LOAD_TOPIC, index));
            let (producer, mut sequence) = (scenario.client.init_producer_id().await?, 0);
            producers.push(async move {
                while connection
                    .produce(&partition, create_batch(producer, sequence, 0..400))
                    .await
                    .is_ok()
                {
                    sequence += 400;
                }
            });
        }
    }
    Ok(async {
        join_all(producers).await;
        std::future::pending().await
    })
}

/// Returns the time until each of `indexes` of [`LOAD_TOPIC`] has taken `batch`.
async fn measure_appends(scenario: &Scenario, indexes: Vec<i32>, batch: Bytes) -> Result<Duration> {
    let start_time = Instant::now();
    let append =
        async |index| scenario.append_batch(&TopicPartition::new(LOAD_TOPIC, index), &batch).await;
    try_join_all(indexes.into_iter().map(append)).await?;
    Ok(start_time.elapsed())
}

#[test]
fn shards_of_a_lost_node_take_appends_although_the_other_links_are_saturated() {
    run_scenario_with(&create_settings(), async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (killed, survivors) = scenario.get_roles().await?;
        let indexes = list_led_partitions(scenario, killed).await?;
        let (load, batch) =
            (prepare_load(scenario, &survivors, 30).await?, scenario.prepare_batch(0..1).await?);
        for node in &scenario.cluster.nodes {
            scenario.cluster.get_network().set_send_rate(&node.host, LINK_BYTES_PER_SECOND);
        }
        let check_failover = async {
            sleep(Duration::from_secs(2)).await;
            killed.host.kill_process();
            let duration = measure_appends(scenario, indexes, batch).await?;
            ensure!(duration < Duration::from_secs(5), "the appends took {duration:?}");
            let [sender, receiver] = survivors.map(Node::get_id);
            let expected = format!("from node {sender} to node {receiver} is saturated");
            wait_until(Duration::from_secs(3), async || {
                let problems = survivors[1].get_cluster_status().await?.problems;
                ensure!(problems.iter().any(|text| text.contains(&expected)), "{problems:?}");
                Ok(())
            })
            .await
        };
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_failover => result,
        }
    });
}

#[test]
fn node_whose_link_is_too_slow_for_its_load_stops_leading() {
    run_scenario_with(&create_settings(), async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        scenario.append_records(TOPIC, 0..100).await?;
        let (slow, others) = scenario.get_roles().await?;
        let (load, batch) =
            (prepare_load(scenario, &[slow], 30).await?, scenario.prepare_batch(0..1).await?);
        scenario.cluster.get_network().set_send_rate(&slow.host, LINK_BYTES_PER_SECOND);
        let check_handover = async {
            let mut problems = Vec::new();
            // A node reports its saturated links within 2 s.
            sleep(Duration::from_secs(1)).await;
            for _ in 0..7 {
                sleep(Duration::from_secs(1)).await;
                problems.extend(others[0].get_cluster_status().await?.problems);
            }
            ensure!(problems.iter().all(|text| !text.contains("check the disks")), "{problems:?}");
            let expected = format!("the network from node {} to nodes", slow.get_id());
            ensure!(problems.iter().any(|text| text.contains(&expected)), "{problems:?}");
            let shards = others[0].get_cluster_status().await?.shards;
            let has_moved = |leader| leader != slow.get_id();
            ensure!(shards.iter().all(|shard| shard.leader.is_some_and(has_moved)), "{shards:?}");
            let duration = measure_appends(scenario, (0..SHARD_COUNT).collect(), batch).await?;
            ensure!(duration < Duration::from_secs(1), "the appends took {duration:?}");
            scenario.check_records(TOPIC, 0..100).await
        };
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_handover => result,
        }
    });
}

#[test]
fn node_whose_inbound_link_is_too_slow_stops_leading() {
    run_scenario_with(&create_settings(), async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (slow, others) = scenario.get_roles().await?;
        let load = prepare_load(scenario, &others, 1).await?;
        for node in others {
            scenario.cluster.get_network().set_link_rate(&node.host, &slow.host, 50_000);
            // The load is then about 1 MB/s for each partition.
            for peer in others {
                scenario.cluster.get_network().set_link_rate(&node.host, &peer.host, 2_000_000);
            }
        }
        let check_handover = wait_until(Duration::from_secs(10), async || {
            let shards = others[0].get_cluster_status().await?.shards;
            let has_moved = |leader| leader != slow.get_id();
            ensure!(shards.iter().all(|shard| shard.leader.is_some_and(has_moved)), "{shards:?}");
            Ok(())
        });
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_handover => result,
        }
    });
}

/// A known issue: commits need only the faster follower, so the other's lag grows.
#[test]
#[should_panic(expected = "the appends took")]
fn follower_on_the_slower_of_two_saturated_links_stays_ready_for_a_failover() {
    let mut settings = create_settings();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (leader, [fast, slow]) = scenario.get_roles().await?;
        let (indexes, network) =
            (list_led_partitions(scenario, leader).await?, scenario.cluster.get_network());
        let (load, batch) =
            (prepare_load(scenario, &[leader], 3).await?, scenario.prepare_batch(0..1).await?);
        // The delay stands for the queue of a full link, which both followers share.
        network.set_send_delay(&leader.host, Duration::from_millis(50));
        network.set_link_rate(&leader.host, &fast.host, 2 * LINK_BYTES_PER_SECOND);
        network.set_link_rate(&leader.host, &slow.host, LINK_BYTES_PER_SECOND);
        let check_failover = async {
            sleep(Duration::from_secs(12)).await;
            fast.host.kill_process();
            let duration = measure_appends(scenario, indexes, batch).await?;
            ensure!(duration < Duration::from_secs(5), "the appends took {duration:?}");
            Ok(())
        };
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_failover => result,
        }
    });
}

/// A known issue: an entry is committed whole, and the next one needs it on the remaining follower.
#[test]
#[should_panic(expected = "the append took")]
fn failover_waits_for_no_large_batch_on_a_slow_link() {
    let mut settings = create_settings();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        let (leader, [fast, slow]) = scenario.get_roles().await?;
        let (partition, network) = (get_partition(TOPIC), scenario.cluster.get_network());
        let batches = [scenario.prepare_batch(0..4000).await?, scenario.prepare_batch(0..1).await?];
        network.set_link_rate(&leader.host, &slow.host, LINK_BYTES_PER_SECOND / 4);
        scenario.append_batch(&partition, &batches[0]).await?;
        fast.host.kill_process();
        let start_time = Instant::now();
        scenario.append_batch(&partition, &batches[1]).await?;
        let duration = start_time.elapsed();
        ensure!(duration < Duration::from_secs(5), "the append took {duration:?}");
        Ok(())
    });
}

#[test]
fn one_slow_follower_delays_no_commit_after_the_round_trip_has_risen() {
    let mut settings = create_settings();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (leader, [fast, slow]) = scenario.get_roles().await?;
        let (indexes, network) =
            (list_led_partitions(scenario, leader).await?, scenario.cluster.get_network());
        let load = prepare_load(scenario, &[leader], 1).await?;
        network.set_send_delay(&fast.host, Duration::from_millis(50));
        network.set_link_rate(&leader.host, &slow.host, LINK_BYTES_PER_SECOND / 2);
        let check_appends = async {
            for _ in 0..12 {
                sleep(Duration::from_millis(250)).await;
                let batch = scenario.prepare_batch(0..1).await?;
                let duration = measure_appends(scenario, indexes.clone(), batch).await?;
                ensure!(duration < Duration::from_secs(1), "the appends took {duration:?}");
            }
            Ok(())
        };
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_appends => result,
        }
    });
}

/// Offers 420 kB/s to each partition that one of `nodes` leads, at any latency. After 6 s, it adds the
/// batches of `burst_duration` at once. Fails if an append of the last 10 of 25 s takes a second.
async fn check_constant_load(
    scenario: &Scenario,
    nodes: &[&Node],
    burst_duration: Duration,
) -> Result<()> {
    const PRODUCERS_PER_PARTITION: usize = 20;
    let [burst_time, check_time, end_time] = [6, 15, 25].map(Duration::from_secs);
    let get_send_time = |batch_index: usize| {
        let time = Duration::from_millis(200) * batch_index as u32;
        time.min(burst_time).max(time.saturating_sub(burst_duration))
    };
    let mut producers = Vec::new();
    for node in nodes {
        for index in list_led_partitions(scenario, node).await? {
            for first_batch_index in 0..PRODUCERS_PER_PARTITION {
                let connection = scenario.connect(node).await?;
                let producer = scenario.client.init_producer_id().await?;
                producers.push(async move {
                    let (partition, start_time) =
                        (TopicPartition::new(LOAD_TOPIC, index), Instant::now());
                    let batch_indexes = (first_batch_index..).step_by(PRODUCERS_PER_PARTITION);
                    let times = batch_indexes.map(get_send_time).take_while(|&t| t < end_time);
                    for (send_time, sequence) in times.zip((0..).step_by(400)) {
                        sleep(send_time.saturating_sub(start_time.elapsed())).await;
                        let batch = create_batch(producer, sequence, 0..400);
                        connection.produce(&partition, batch).await?;
                        let latency = start_time.elapsed().saturating_sub(send_time);
                        ensure!(
                            send_time < check_time || latency < Duration::from_secs(1),
                            "the append at {send_time:?} took {latency:?}"
                        );
                    }
                    Ok(())
                });
            }
        }
    }
    try_join_all(producers).await.map(drop)
}

#[test]
fn shard_with_one_slow_follower_recovers_from_a_burst() {
    let mut settings = create_settings();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (leader, [fast, slow]) = scenario.get_roles().await?;
        let network = scenario.cluster.get_network();
        network.set_link_rate(&leader.host, &fast.host, 4 * LINK_BYTES_PER_SECOND);
        network.set_link_rate(&leader.host, &slow.host, 3 * LINK_BYTES_PER_SECOND / 2);
        check_constant_load(scenario, &[leader], Duration::from_secs(4)).await
    });
}

#[test]
fn one_slow_rack_delays_no_commit_of_the_other_racks() {
    let mut settings = ClusterSettings { node_count: 6, rack_count: 3, ..create_settings() };
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let is_slow = |node: &&Node| node.get_id().is_multiple_of(settings.rack_count);
        let (slow_nodes, fast_nodes): (Vec<_>, Vec<_>) =
            scenario.cluster.nodes.iter().partition(is_slow);
        wait_until(Duration::from_secs(20), async || {
            let list_partitions = |node| list_led_partitions(scenario, node);
            try_join_all(scenario.cluster.nodes.iter().map(list_partitions)).await.map(drop)
        })
        .await?;
        let network = scenario.cluster.get_network();
        for slow in slow_nodes {
            for fast in &fast_nodes {
                network.set_link_rate(&fast.host, &slow.host, LINK_BYTES_PER_SECOND / 2);
            }
        }
        check_constant_load(scenario, &fast_nodes, Duration::ZERO).await
    });
}

#[test]
fn sick_follower_stops_no_commit_in_an_overloaded_network() {
    let mut settings = create_settings();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
        let (leader, [fast, slow]) = scenario.get_roles().await?;
        let (indexes, network) =
            (list_led_partitions(scenario, leader).await?, scenario.cluster.get_network());
        let load = prepare_load(scenario, &[leader], 3).await?;
        for follower in [fast, slow] {
            network.set_link_rate(&leader.host, &follower.host, 5 * LINK_BYTES_PER_SECOND);
        }
        let check_appends = async {
            sleep(Duration::from_secs(5)).await;
            network.set_link_rate(&leader.host, &slow.host, LINK_BYTES_PER_SECOND / 4);
            let start_time = Instant::now();
            while start_time.elapsed() < Duration::from_secs(10) {
                let is_left_behind = start_time.elapsed() > Duration::from_secs(6);
                let limit = Duration::from_millis(if is_left_behind { 600 } else { 2000 });
                let batch = scenario.prepare_batch(0..1).await?;
                let duration = measure_appends(scenario, indexes.clone(), batch).await?;
                ensure!(duration < limit, "{duration:?} after {:?}", start_time.elapsed());
            }
            Ok(())
        };
        tokio::select! {
            biased;
            never = load => match never {},
            result = check_appends => result,
        }
    });
}

#[test]
fn replica_with_one_hung_write_hands_over_and_the_status_names_it() {
    let mut settings = create_settings();
    settings.node_config.segment_size_kb = Some(256);
    for directory in ["segments/0", "shards/checkpoints"] {
        run_scenario_with(&settings, async |scenario| {
            scenario.client.create_topic(LOAD_TOPIC, SHARD_COUNT, &[]).await?;
            let (leader, _) = scenario.get_roles().await?;
            leader.host.get_disk().hang_next_write(leader.get_data_path(directory));
            scenario.append_records(TOPIC, 0..3000).await?;
            let successor = scenario.wait_for_successor(leader).await?;
            let batch = scenario.prepare_batch(0..1).await?;
            measure_appends(scenario, (0..SHARD_COUNT).collect(), batch).await?;
            let expected = format!("node {} cannot write shard 0", leader.get_id());
            wait_for_problems(successor, Health::Degraded, &[&expected]).await?;
            scenario.check_records(TOPIC, 0..3000).await
        });
    }
}

#[test]
fn copy_for_a_shard_without_a_quorum_does_not_yield_to_congestion() {
    let mut settings = crate::membership::create_settings(3, 0, 1);
    settings.node_config.segment_size_kb = Some(1024);
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        let (leader, [lagging, killed]) = scenario.get_roles().await?;
        lagging.host.kill_process();
        // They take 25 MB, and so 12 s at the rate that a congested node allows.
        for _ in 0..120 {
            scenario
                .append_batch(&get_partition(TOPIC), &scenario.prepare_batch(0..1000).await?)
                .await?;
        }
        sleep(Duration::from_secs(5)).await;
        let (batch, start_time) = (scenario.prepare_batch(0..1).await?, Instant::now());
        scenario.cluster.get_network().set_send_delay(&lagging.host, Duration::from_millis(50));
        killed.host.kill_process();
        lagging.start_server()?;
        scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        let (duration, leader_id) = (start_time.elapsed(), leader.get_id());
        ensure!(duration < Duration::from_secs(8), "node {leader_id} took {duration:?}");
        Ok(())
    });
}

#[test]
fn status_names_a_split_that_waits_for_the_controller() {
    run_scenario(async |scenario| {
        scenario.get_roles().await?;
        let status = scenario.cluster.nodes[0].get_cluster_status().await?;
        let leader = scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
        let request = forklog_api::AdminRequest::SplitShard { shard_id: 0, first_partition: 0 };
        leader.execute_admin(request).await?;
        scenario.cluster.list_other_nodes(leader).iter().for_each(|node| node.host.kill_process());
        let expected = "the split of shard 0 waits for the controller";
        wait_for_problems(leader, Health::Unavailable, &[expected]).await.map(drop)
    });
}
