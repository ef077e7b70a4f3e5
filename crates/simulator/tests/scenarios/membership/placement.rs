//! What the controller does about dead, new and slow nodes, without an operator.

use std::collections::{BTreeMap, BTreeSet};

use forklog_simenv::Latency;

use super::*;

#[test]
fn replicas_of_a_dead_node_are_rebuilt_only_after_the_timeout() {
    run_scenario_with(&create_settings(5, 0, 5), async |scenario| {
        let (cluster, observer) = (&scenario.cluster, scenario.cluster.get_node(5));
        scenario.append_records(TOPIC, 0..1000).await?;
        let replica_count = count_replicas(&observer.get_cluster_status().await?, 1);
        cluster.get_node(1).destroy();
        sleep(REBUILD_TIMEOUT * 9 / 10).await;
        let status = observer.get_cluster_status().await?;
        assert_eq!((count_replicas(&status, 1), status.moves.len()), (replica_count, 0));
        scenario.wait_until_vacant(observer, 1).await?;

        // Shard 0 and the controller started on the nodes 1 to 3, and now survive the loss of a second.
        cluster.get_node(2).destroy();
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.check_records(FORK, 0..1000).await
    });
}

#[test]
fn lost_rack_is_not_rebuilt_in_the_other_two() {
    let settings = ClusterSettings { rack_count: 3, ..create_settings(6, 0, 6) };
    run_scenario_with(&settings, async |scenario| {
        let (cluster, observer) = (&scenario.cluster, scenario.cluster.get_node(1));
        let check_racks = async || {
            let status = observer.get_cluster_status().await?;
            let groups = status.shards.iter().map(|shard| &shard.replicas);
            for replicas in groups.chain([&status.controller_replicas]) {
                assert_eq!(BTreeSet::from_iter(replicas.iter().map(|id| id % 3)).len(), 3);
            }
            anyhow::Ok(status)
        };
        [3, 6].iter().for_each(|&node_id| cluster.get_node(node_id).host.cut_power());
        sleep(3 * REBUILD_TIMEOUT).await;
        assert_eq!(check_racks().await?.moves, []);
        scenario.append_records(TOPIC, 0..100).await?;

        // One node of the rack is enough to take all of its replicas.
        cluster.get_node(6).start_server()?;
        scenario.wait_until_vacant(observer, 3).await?;
        assert_eq!(count_replicas(&check_racks().await?, 6), 7);
        Ok(())
    });
}

#[test]
fn new_nodes_take_their_share_and_add_shards_for_new_partitions() {
    run_scenario_with(&create_settings(3, 3, 6), async |scenario| {
        let (client, observer) = (&scenario.client, scenario.cluster.get_node(1));
        scenario.append_records(TOPIC, 0..100).await?;
        let offsets = BTreeMap::from([(get_partition(TOPIC), 7)]);
        let groups = Vec::from_iter((0..8).map(|index| format!("group-{index}")));
        for group in &groups {
            client.commit_group_offsets(group, &offsets).await?;
        }
        scenario.join_spare_nodes().await?;
        wait_until(TIMEOUT, async || {
            let status = observer.get_cluster_status().await?;
            let has_share = |node: &forklog_api::NodeStatus| {
                (5..=7).contains(&node.replica_count) && (1..=3).contains(&node.leader_count)
            };
            ensure!(status.shards.len() == 12 && status.nodes.iter().all(has_share), "{status:?}");
            Ok(())
        })
        .await?;

        scenario.check_records(TOPIC, 0..100).await?;
        for group in &groups {
            assert_eq!(client.fetch_group_offsets(group, None).await?, offsets);
        }
        // The controller activates a new shard once it has seen its leader.
        sleep(Duration::from_secs(1)).await;
        client.create_topic("wide", 12, &[]).await?;
        for partition in 0..12 {
            let partition = forklog_client::TopicPartition::new("wide", partition);
            scenario.append_batch(&partition, &scenario.prepare_batch(0..100).await?).await?;
        }
        wait_until(TIMEOUT, async || {
            let node = scenario
                .cluster
                .get_node(observer.get_cluster_status().await?.shards[11].replicas[0]);
            let byte_count = node.host.get_disk().get_used_bytes(node.get_data_path("segments/11"));
            ensure!(byte_count > 0, "the last shard has no records");
            Ok(())
        })
        .await
    });
}

#[test]
fn leadership_leaves_a_slow_node_and_returns_when_it_has_recovered() {
    let settings = create_settings(3, 0, 6);
    run_scenario_with(&settings, async |scenario| {
        let (slow, observer) = (scenario.cluster.get_node(1), scenario.cluster.get_node(2));
        let wait_for_leader_count = async |expected| {
            wait_until(3 * TIMEOUT, async || {
                let status = observer.get_cluster_status().await?;
                ensure!(status.nodes[0].leader_count == expected, "{status:?}");
                Ok(status)
            })
            .await
        };
        // Too fast to count as hung.
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 200, ..Latency::default() };
        slow.host.get_disk().set_latency(latency);
        wait_for_leader_count(0).await?;
        sleep(TIMEOUT).await;
        let status = observer.get_cluster_status().await?;
        assert_eq!((status.nodes[0].leader_count, status.nodes[0].replica_count), (0, 6));
        assert_ne!(status.controller_leader, Some(1));

        slow.host.get_disk().set_latency(settings.disk_latency);
        wait_for_leader_count(2).await.map(drop)
    });
}

#[test]
fn leadership_leaves_a_node_whose_pauses_are_too_short_for_an_election() {
    for is_controller_leader in [false, true] {
        run_scenario_with(&create_settings(3, 0, 6), async |scenario| {
            scenario.get_roles().await?;
            let nodes = &scenario.cluster.nodes;
            let controller_id = nodes[0].get_cluster_status().await?.controller_leader;
            let is_selected =
                |node: &&Node| (Some(node.get_id()) == controller_id) == is_controller_leader;
            let paused = nodes.iter().find(is_selected).expect("the controller has a leader");
            for _ in 0..60 {
                paused.host.set_paused(true);
                sleep(Duration::from_millis(400)).await;
                paused.host.set_paused(false);
                sleep(Duration::from_millis(100)).await;
            }
            let status = scenario.cluster.list_other_nodes(paused)[0].get_cluster_status().await?;
            let leaders = status.shards.iter().map(|shard| shard.leader);
            for leader in leaders.chain([status.controller_leader]) {
                assert!(leader.is_some_and(|leader| leader != paused.get_id()), "{status:?}");
            }
            Ok(())
        });
    }
}

#[test]
fn cluster_of_one_node_grows_to_three_replicas() {
    run_scenario_with(&create_settings(1, 2, 2), async |scenario| {
        scenario.append_records(TOPIC, 0..500).await?;
        scenario.join_spare_nodes().await?;
        wait_until(TIMEOUT, async || {
            let status = scenario.cluster.get_node(2).get_cluster_status().await?;
            let counts = [1, 2, 3].map(|node_id| count_replicas(&status, node_id));
            ensure!(counts == [7; 3] && status.moves.is_empty(), "{status:?}");
            Ok(())
        })
        .await?;
        scenario.cluster.get_node(1).destroy();
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.check_records(FORK, 0..500).await
    });
}

#[test]
fn drain_finishes_although_a_destination_has_just_failed() {
    let mut settings = create_settings(6, 0, 12);
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        let observer = scenario.cluster.get_node(2);
        scenario.append_records(TOPIC, 0..1000).await?;
        sleep(Duration::from_secs(5)).await;
        scenario.cluster.get_node(6).host.set_paused(true);
        scenario.execute_until_accepted(observer, AdminRequest::DrainNode { node_id: 1 }).await?;
        scenario.wait_until_vacant(observer, 1).await?;
        scenario.check_records(TOPIC, 0..1000).await
    });
}
