//! Transactions over several shards while nodes fail and shards split.

use std::cell::Cell;

use forklog_api::AdminRequest;
use forklog_simulator::Node;
use futures::future::{try_join, try_join_all};
use serde_json::json;
use tokio::time::timeout;

use super::*;
use crate::branches::create_branch;

const WIDE: &str = "wide";
const PARTITION_COUNT: i32 = 6;

fn list_partitions() -> Vec<TopicPartition> {
    (0..PARTITION_COUNT).map(|index| TopicPartition::new(WIDE, index)).collect()
}

/// Writes `record_id` to each partition, and as the group's offset.
async fn write_everywhere(producer: &Producer<'_>, record_id: i64) -> Result<()> {
    for partition in list_partitions() {
        producer.write_records(&partition, record_id..record_id + 1).await?;
    }
    producer.write_offset(record_id).await
}

async fn check_everywhere(scenario: &Scenario, expected: &[i64]) -> Result<()> {
    for partition in list_partitions() {
        assert_eq!(scenario.read_committed(&partition).await?, expected, "{partition:?}");
    }
    Ok(())
}

#[test]
fn decided_transaction_completes_without_its_producer_or_its_coordinator() {
    run_scenario_with(&create_settings(3, 0, 6), async |scenario| {
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        let mut committed_ids = Vec::new();
        // The power fails before the decision, before the markers, among them, and after them.
        for delay_ms in 0..12 {
            let generation = GENERATIONS[delay_ms as usize % 2];
            let producer =
                Producer::start_with_timeout(scenario, "orders", generation, 15_000).await?;
            write_everywhere(&producer, delay_ms).await?;
            // The client can still have a connection from before a node's power loss.
            let found = wait_until(TIMEOUT, async || Ok(producer.find_coordinator().await?));
            let coordinator = scenario.cluster.get_node(found.await?.0);
            let result =
                timeout(Duration::from_millis(2 * delay_ms as u64), producer.end_transaction(true))
                    .await;
            coordinator.host.cut_power();
            let offset = wait_until(TIMEOUT, async || {
                scenario
                    .fetch_stable_offset()
                    .await?
                    .ok_or_else(|| anyhow::anyhow!("it is unstable"))
            });
            let is_committed = offset.await? == delay_ms;
            assert!(is_committed || result.is_err(), "the acknowledged commit {delay_ms} is lost");
            committed_ids.extend(is_committed.then_some(delay_ms));
            coordinator.start_server()?;
            scenario.cluster.wait_until_healthy().await?;
            sleep(Duration::from_secs(3)).await;
            check_everywhere(scenario, &committed_ids).await?;
        }
        ensure!((1..12).contains(&committed_ids.len()), "{committed_ids:?}");
        Ok(())
    });
}

/// Runs transactions of both generations during `cause_faults`, and checks that exactly the committed
/// ones are visible.
async fn run_transactions_during(
    scenario: &Scenario,
    cause_faults: impl Future<Output = Result<()>>,
) -> Result<()> {
    let is_done = &Cell::new(false);
    let run_producer = async |index: i64| {
        let producer =
            Producer::start(scenario, &format!("orders-{index}"), GENERATIONS[index as usize % 2])
                .await?;
        let mut committed_ids = Vec::new();
        for record_id in (index * 100_000..).take_while(|_| !is_done.get()) {
            write_everywhere(&producer, record_id).await?;
            producer.end_transaction(record_id % 3 != 0).await?;
            committed_ids.extend((record_id % 3 != 0).then_some(record_id));
            sleep(Duration::from_millis(300)).await;
        }
        anyhow::Ok(committed_ids)
    };
    let faults = async { cause_faults.await.map(|()| is_done.set(true)) };
    let (committed_ids, ()) = try_join(try_join_all((0..4).map(run_producer)), faults).await?;
    let committed_ids = committed_ids.concat();
    ensure!(committed_ids.len() > 8, "only {committed_ids:?} were committed");
    for partition in list_partitions() {
        let mut record_ids = scenario.read_committed(&partition).await?;
        record_ids.sort_by_key(|record_id| record_id / 100_000);
        assert_eq!(record_ids, committed_ids, "{partition:?}");
    }
    let offset = scenario.fetch_stable_offset().await?;
    ensure!(
        offset.is_some_and(|offset| committed_ids.contains(&offset)),
        "the offset is {offset:?}"
    );
    Ok(())
}

#[test]
fn transactions_stay_whole_while_nodes_are_killed_paused_and_cut_off() {
    run_scenario_with(&create_settings(3, 0, 6), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        let cause_faults = async {
            let pause = || sleep(Duration::from_secs(4));
            for node in &cluster.nodes {
                pause().await;
                node.host.cut_power();
                pause().await;
                node.start_server()?;
                cluster.wait_until_healthy().await?;
                node.host.set_paused(true);
                pause().await;
                node.host.set_paused(false);
                pause().await;
                cluster.isolate_node(node);
                pause().await;
                cluster.get_network().heal_links(0.0);
            }
            Ok(())
        };
        run_transactions_during(scenario, cause_faults).await
    });
}

#[test]
fn transactions_of_a_branch_stay_whole_while_replay_nodes_fail() {
    let settings = ClusterSettings { replay_node_count: 2, ..create_settings(3, 0, 6) };
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        let branch =
            create_branch(scenario, json!({"name": "storm", "topics": [TOPIC, WIDE]})).await?;
        let cause_faults = async {
            let pause = || sleep(Duration::from_secs(4));
            for node in [4, 1, 5].map(|id| cluster.get_node(id)) {
                pause().await;
                node.host.set_paused(true);
                pause().await;
                node.host.set_paused(false);
                pause().await;
                node.host.cut_power();
                pause().await;
                node.start_server()?;
            }
            Ok(())
        };
        run_transactions_during(&branch, cause_faults).await?;
        check_everywhere(scenario, &[]).await
    });
}

#[test]
fn open_transactions_follow_the_splits_of_all_their_shards() {
    run_scenario_with(&create_settings(3, 0, 2), async |scenario| {
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        let split_shards = async {
            // Its fork has no tail yet, and a higher ID than any log.
            scenario.create_fork(FORK, WIDE).await?;
            let (partition, idle) = (
                &TopicPartition::new(FORK, 5),
                Producer::start(scenario, "idle", Generation::Classic).await?,
            );
            idle.add_partition(partition).await?;
            for (shard_id, first_partition) in [(0, 2), (1, 2), (2, 4), (3, 4)] {
                sleep(Duration::from_secs(2)).await;
                let request = AdminRequest::SplitShard { shard_id, first_partition };
                scenario.cluster.get_node(1).execute_admin(request).await?;
                scenario.cluster.wait_until_healthy().await?;
            }
            scenario.restart_cluster().await?;
            idle.send_batch(partition, idle.prepare_batch(partition, 7..8)).await?;
            idle.end_transaction(true).await?;
            assert_eq!(scenario.read_committed(partition).await?.last(), Some(&7));
            Ok(())
        };
        run_transactions_during(scenario, split_shards).await
    });
}

#[test]
fn transactional_id_works_after_a_forced_recovery_has_lost_its_transaction() {
    run_scenario_with(&create_settings(3, 0, 6), async |scenario| {
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        let producer = Producer::start(scenario, "orders", Generation::Classic).await?;
        write_everywhere(&producer, 1).await?;
        producer.end_transaction(true).await?;
        let nodes = &scenario.cluster.nodes;
        sleep(Duration::from_secs(1)).await;
        nodes[0].host.kill_process();
        write_everywhere(&producer, 2).await?;
        nodes[1..].iter().for_each(|node| node.host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;

        let successor = Producer::start(scenario, "orders", Generation::Classic).await?;
        write_everywhere(&successor, 3).await?;
        successor.end_transaction(true).await?;
        check_everywhere(scenario, &[1, 3]).await
    });
}

/// Stops a follower of all shards before `write`, and then loses the other nodes with their disks.
async fn lose_writes(scenario: &Scenario, write: impl Future<Output = Result<()>>) -> Result<()> {
    sleep(Duration::from_secs(2)).await;
    let survivor = scenario.cluster.get_node(3);
    survivor.host.kill_process();
    write.await?;
    scenario.cluster.list_other_nodes(survivor).iter().for_each(|node| node.host.erase_disk());
    scenario.cluster.start_servers()?;
    scenario.accept_data_loss().await
}

#[test]
fn open_transaction_that_a_split_has_moved_cannot_commit_after_a_forced_recovery() {
    check_split_and_recovery_prevent_commits(true);
}

#[test]
fn open_transaction_of_a_forced_recovery_cannot_commit_after_a_split() {
    check_split_and_recovery_prevent_commits(false);
}

fn check_split_and_recovery_prevent_commits(is_split_first: bool) {
    run_unsupervised(&create_settings(3, 0, 1), async |scenario| {
        // The parent's term then exceeds that of its child.
        for _ in 0..8 {
            scenario.restart_cluster().await?;
        }
        scenario.client.create_topic(WIDE, 8, &[]).await?;
        let mut producers = Vec::new();
        for index in 0..8 {
            let name = format!("orders-{index}");
            let producer = Producer::start(scenario, &name, Generation::Classic).await?;
            producer.write_records(&TopicPartition::new(WIDE, index), 0..1).await?;
            producers.push(producer);
        }
        let split_shard = async || {
            let request = AdminRequest::SplitShard { shard_id: 0, first_partition: 4 };
            scenario.execute_until_accepted(scenario.cluster.get_node(1), request).await?;
            sleep(Duration::from_secs(5)).await;
            anyhow::Ok(())
        };
        if is_split_first {
            split_shard().await?;
        }
        let write = async {
            for (producer, index) in producers.iter().zip(0..) {
                producer.write_records(&TopicPartition::new(WIDE, index), 1..2).await?;
            }
            Ok(())
        };
        lose_writes(scenario, write).await?;
        if !is_split_first {
            split_shard().await?;
        }
        for (index, producer) in producers.iter().enumerate() {
            ensure!(producer.end_transaction(true).await.is_err(), "orders-{index} has committed");
        }
        Ok(())
    });
}

/// See docs/known-issues.md. The survivor lacks only the writes of one shard.
#[test]
#[should_panic(expected = "the recovery has kept a part of the transaction")]
fn forced_recovery_keeps_all_or_none_of_a_decided_transaction() {
    run_unsupervised(&create_settings(6, 0, 6), async |scenario| {
        scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
        scenario.cluster.wait_until_healthy().await?;
        let status = scenario.cluster.get_node(1).get_cluster_status().await?;
        let nodes = Vec::from_iter(
            status.shards[0].replicas.iter().map(|&id| scenario.cluster.get_node(id)),
        );
        nodes[0].host.kill_process();
        let producer = Producer::start(scenario, "orders", Generation::Classic).await?;
        write_everywhere(&producer, 7).await?;
        producer.end_transaction(true).await?;
        nodes[1..].iter().for_each(|node| node.host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        check_all_or_no_records(scenario).await
    });
}

/// See docs/known-issues.md. The coordinator's shard is intact.
#[test]
#[should_panic(expected = "the recovery has kept a part of the transaction")]
fn forced_recovery_keeps_all_or_none_of_a_transaction_that_commits_during_the_outage() {
    run_unsupervised(&create_settings(6, 0, 6), async |scenario| {
        let (producer, nodes, name) = start_producer_beside_shard(scenario).await?;
        nodes[0].host.kill_process();
        write_everywhere(&producer, 7).await?;
        nodes[1..].iter().for_each(|node| node.host.erase_disk());
        let result = timeout(Duration::from_secs(10), producer.end_transaction(true)).await;
        ensure!(result.is_err(), "the commit has ended with {result:?}");
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        ensure!(producer.end_transaction(true).await.is_err(), "the commit has succeeded");
        Producer::start(scenario, &name, Generation::Classic).await?;
        check_all_or_no_records(scenario).await
    });
}

/// Returns a producer, the replicas of shard 0, and the transactional ID. The coordinator's shard has at
/// most one of those replicas.
async fn start_producer_beside_shard(
    scenario: &Scenario,
) -> Result<(Producer<'_>, Vec<&Node>, String)> {
    scenario.client.create_topic(WIDE, PARTITION_COUNT as _, &[]).await?;
    scenario.cluster.wait_until_healthy().await?;
    let status = scenario.cluster.get_node(1).get_cluster_status().await?;
    let replica_ids = &status.shards[0].replicas;
    for index in 0..100 {
        let name = format!("orders-{index}");
        let producer = Producer::start(scenario, &name, Generation::Classic).await?;
        let coordinator_id = producer.find_coordinator().await?.0;
        let mut shards = status.shards.iter().filter(|shard| shard.leader == Some(coordinator_id));
        if shards
            .all(|shard| shard.replicas.iter().filter(|id| replica_ids.contains(id)).count() <= 1)
        {
            return Ok((
                producer,
                replica_ids.iter().map(|&id| scenario.cluster.get_node(id)).collect(),
                name,
            ));
        }
    }
    anyhow::bail!("each shard has two of the nodes {replica_ids:?}")
}

async fn check_all_or_no_records(scenario: &Scenario) -> Result<()> {
    let mut record_count = 0;
    for partition in list_partitions() {
        record_count += scenario.read_committed(&partition).await?.len() as i32;
    }
    ensure!(
        [0, PARTITION_COUNT].contains(&record_count),
        "the recovery has kept a part of the transaction: {record_count} records"
    );
    Ok(())
}

/// A cluster grows by two nodes, and loses both when one split is frozen and another has finished.
#[test]
fn status_and_recovery_handle_a_frozen_parent_whose_child_has_lost_its_majority() {
    const WIDE_COUNT: i32 = 8000;
    let mut settings = create_settings(3, 2, 3);
    (settings.node_config.balancing_enabled, settings.node_config.move_rate_mb) = (false, 1);
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    run_unsupervised(&settings, async |scenario| {
        let (cluster, observer) = (&scenario.cluster, scenario.cluster.get_node(1));
        scenario.client.create_topic(WIDE, WIDE_COUNT as _, &[]).await?;
        cluster.wait_until_healthy().await?;
        let leader_id =
            observer.get_cluster_status().await?.shards[0].leader.expect("it is healthy");
        let connection = scenario.connect(cluster.get_node(leader_id)).await?;
        let is_served = async |partition: &TopicPartition| {
            connection.list_offset(partition, forklog_client::OffsetQuery::Latest).await.is_ok()
        };
        let mut slow_partition = TopicPartition::new(WIDE, WIDE_COUNT - 1);
        while !is_served(&slow_partition).await {
            slow_partition.partition -= 1;
        }
        // These records delay the split of shard 0.
        for _ in 0..100 {
            scenario.append_batch(&slow_partition, &scenario.prepare_batch(0..1000).await?).await?;
        }
        for index in 0..12 {
            let name = format!("orders-{index}");
            let producer = Producer::start(scenario, &name, Generation::Classic).await?;
            producer.add_partitions(WIDE, (0..WIDE_COUNT).step_by(201).collect()).await?;
        }
        while cluster.start_spare_node()?.is_some() {}
        timeout(TIMEOUT, async {
            while is_served(&slow_partition).await {
                sleep(Duration::from_millis(1)).await;
            }
        })
        .await?;
        [4, 5].into_iter().for_each(|node_id| cluster.get_node(node_id).host.kill_process());
        sleep(Duration::from_secs(5)).await;

        let problems = observer.get_cluster_status().await?.problems;
        let has_cause = problems.iter().any(|problem| problem.contains("that shard 0 passes to"));
        ensure!(has_cause, "{problems:?}");
        let request = forklog_api::RecoveryRequest {
            lost_node_ids: [4, 5].into(),
            survivor_node_ids: [1, 2, 3].into(),
            accepts_data_loss: true,
        };
        observer.execute_admin(AdminRequest::RecoverCluster(request)).await?;
        scenario.append_batch(&slow_partition, &scenario.prepare_batch(0..1).await?).await.map(drop)
    });
}
