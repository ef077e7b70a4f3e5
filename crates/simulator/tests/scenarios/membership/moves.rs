//! What a move carries, and what it leaves behind.

use std::collections::BTreeMap;

use forklog_client::TopicPartition;
use forklog_simenv::Latency;

use super::*;

#[test]
fn replacing_every_node_keeps_records_tails_pins_producers_and_group_offsets() {
    run_scenario_with(&create_settings(3, 3, 1), async |scenario| {
        let (client, cluster, partition) =
            (&scenario.client, &scenario.cluster, get_partition(TOPIC));
        scenario.append_records(TOPIC, 0..300).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_records(FORK, 1000..1100).await?;
        let batch = scenario.prepare_batch(300..310).await?;
        scenario.append_batch(&partition, &batch).await?;
        client.delete_records(&partition, 300).await?;
        let offsets = BTreeMap::from([(partition.clone(), 305)]);
        client.commit_group_offsets("billing", &offsets).await?;
        // Later records push the earlier ones out of the Raft log, so a snapshot must carry them.
        scenario.append_records(TOPIC, 310..1000).await?;

        scenario.join_spare_nodes().await?;
        for node_id in 1..=3 {
            let request = AdminRequest::RemoveNode { node_id };
            scenario.execute_until_accepted(cluster.get_node(4), request).await?;
        }
        wait_until(TIMEOUT, async || {
            let copy_count = cluster.nodes.iter().filter(|n| n.get_segment_bytes() > 0).count();
            assert!(copy_count >= 3, "only {copy_count} nodes have segments");
            ensure!(cluster.list_members().len() == 3, "a removed node still runs");
            Ok(())
        })
        .await?;
        scenario.restart_cluster().await?;

        assert_eq!(scenario.append_batch(&partition, &batch).await?, 300);
        scenario.check_records(TOPIC, 300..1000).await?;
        scenario.check_records(FORK, (0..300).chain(1000..1100)).await?;
        assert_eq!(client.fetch_group_offsets("billing", None).await?, offsets);
        Ok(())
    });
}

#[test]
fn replica_that_moves_away_is_deleted_and_can_move_back() {
    run_scenario_with(&create_settings(4, 0, 1), async |scenario| {
        let cluster = &scenario.cluster;
        for (round, (from, to)) in (0..).zip([(1, 4), (4, 1), (1, 4), (4, 1)]) {
            scenario.append_records(TOPIC, round * 500..round * 500 + 500).await?;
            let node = cluster.get_node(from);
            scenario
                .execute_until_accepted(node, AdminRequest::DrainNode { node_id: from })
                .await?;
            let status = scenario.wait_until_vacant(node, from).await?;
            assert_eq!(count_replicas(&status, to), 2);
            wait_until(COLLECTION_TIMEOUT, async || {
                let entries = ["segments", "shards/checkpoints", "controller/checkpoints"];
                let files =
                    entries.map(|entry| node.host.get_disk().list_files(node.get_data_path(entry)));
                ensure!(files.iter().all(Vec::is_empty), "node {from} still has {files:?}");
                Ok(())
            })
            .await?;
            scenario
                .execute_until_accepted(node, AdminRequest::ResumeNode { node_id: from })
                .await?;
        }
        // With the third voter, the replica that moved back is the quorum.
        cluster.get_node(2).destroy();
        scenario.check_records(TOPIC, 0..2000).await
    });
}

#[test]
fn move_finishes_without_the_controller_but_deletes_nothing() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.client.create_topic("wide", 7, &[]).await?;
        let shards = cluster.get_node(7).get_cluster_status().await?.shards;
        let shard = shards.iter().find(|shard| shard.replicas.iter().all(|&id| id > 2));
        let shard = shard.expect("a shard avoids two of the controller's voters");
        // The first topic took shard 0.
        let partition = TopicPartition::new("wide", (shard.shard_id as i32 + 6) % 7);
        let append_records = async |first_id: i64| {
            let batch = scenario.prepare_batch(first_id..first_id + 100).await?;
            ensure!(scenario.append_batch(&partition, &batch).await? == first_id);
            Ok(())
        };
        append_records(0).await?;
        let departing = cluster.get_node(*shard.replicas.iter().max().expect("it has replicas"));
        scenario.start_move(departing.get_id(), shard.shard_id).await?;

        cluster.nodes.iter().for_each(|node| node.host.cut_power());
        for first_id in [100, 200, 300] {
            cluster.nodes[2..].iter().try_for_each(Node::start_server)?;
            append_records(first_id).await?;
            sleep(Duration::from_millis(first_id as u64 * 10)).await;
            cluster.nodes.iter().for_each(|node| node.host.cut_power());
        }
        let path = departing.get_data_path(format!("segments/{}", shard.shard_id));
        assert_ne!(departing.host.get_disk().get_used_bytes(&path), 0);

        scenario.restart_cluster().await?;
        scenario.wait_until_vacant(departing, departing.get_id()).await?;
        append_records(400).await
    });
}

#[test]
fn move_takes_a_segment_that_is_corrupt_on_the_leader_from_a_follower() {
    let mut settings = create_settings(4, 0, 1);
    settings.node_config.scrub_interval_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_records(TOPIC, 0..2000).await?;
        let leader = cluster.get_node(1);
        let disk = leader.host.get_disk();
        for path in disk.list_files(leader.get_data_path("segments")) {
            disk.flip_bit(path, 5000, 0)?;
        }
        scenario.execute_until_accepted(leader, AdminRequest::DrainNode { node_id: 3 }).await?;
        scenario.wait_until_vacant(leader, 3).await?;
        assert_eq!(
            cluster.get_node(4).check_readiness().ok(),
            Some(()),
            "segments wait for repair"
        );
        scenario.check_records(TOPIC, 0..2000).await
    });
}

#[test]
fn move_copies_no_faster_than_its_rate() {
    let mut settings = create_settings(4, 0, 1);
    settings.node_config.move_rate_mb = 1;
    settings.node_config.segment_size_kb = Some(64);
    run_scenario_with(&settings, async |scenario| {
        for first_id in (0..20_000).step_by(250) {
            let batch = scenario.prepare_batch(first_id..first_id + 250).await?;
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        }
        scenario.start_move(3, 0).await?;
        let learner = scenario.cluster.get_node(4);
        sleep(Duration::from_secs(2)).await;
        let copied_bytes = learner.get_segment_bytes();
        assert!((1..=5 << 19).contains(&copied_bytes), "{copied_bytes} bytes after 2 s");
        scenario.wait_until_vacant(learner, 3).await?;
        assert!(learner.get_segment_bytes() > 4_000_000);
        Ok(())
    });
}

/// The shard's segments are written faster than the repair class copies them.
#[test]
fn move_finishes_while_the_shard_grows_quickly() {
    let mut settings = create_settings(4, 0, 1);
    let latency = Latency { delay_probability: 1.0, ..Latency::default() };
    settings.disk_latency = Latency { max_delay_ms: 5, ..latency };
    settings.network_profile.latency = Latency { max_delay_ms: 3, ..latency };
    settings.node_config.wal_file_size_kb = Some(1024);
    settings.node_config.segment_size_kb = Some(32);
    check_move_under_load(&settings, 20, Duration::ZERO);
}

#[test]
fn move_finishes_although_the_appends_exceed_its_rate() {
    let mut settings = create_settings(4, 0, 1);
    settings.node_config.move_rate_mb = 1;
    settings.node_config.wal_file_size_kb = Some(1024);
    settings.node_config.segment_size_kb = Some(512);
    // 1.6 MB/s.
    check_move_under_load(&settings, 250, Duration::from_millis(250));
}

/// Each of 8 producers pauses after each batch of `batch_length` records.
fn check_move_under_load(settings: &ClusterSettings, batch_length: usize, pause: Duration) {
    run_scenario_with(settings, async |scenario| {
        let append_forever = async |_| {
            let producer = scenario.client.init_producer_id().await?;
            for first_id in (0..).step_by(batch_length) {
                let batch = create_batch(
                    producer,
                    first_id as i32,
                    first_id..first_id + batch_length as i64,
                );
                scenario.append_batch(&get_partition(TOPIC), &batch).await?;
                if !pause.is_zero() {
                    sleep(pause).await;
                }
            }
            anyhow::Ok(())
        };
        let move_replica = async {
            sleep(Duration::from_secs(15)).await;
            scenario.start_move(3, 0).await?;
            scenario.wait_until_vacant(scenario.cluster.get_node(1), 3).await.map(drop)
        };
        tokio::select! {
            biased;
            result = futures::future::try_join_all((0..8).map(append_forever)) => result.map(drop),
            result = move_replica => result,
        }
    });
}

#[test]
fn small_segments_are_copied_and_deleted_concurrently_on_slow_disks() {
    let mut settings = create_settings(4, 0, 1);
    settings.node_config.segment_size_kb = Some(2);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..6000).await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 10, ..Latency::default() };
        scenario.cluster.nodes.iter().for_each(|node| node.host.get_disk().set_latency(latency));
        let (node, start_time) = (scenario.cluster.get_node(1), Instant::now());
        scenario.execute_until_accepted(node, AdminRequest::DrainNode { node_id: 1 }).await?;
        scenario.wait_until_vacant(node, 1).await?;
        let duration = start_time.elapsed();
        ensure!(duration < Duration::from_secs(20), "the drain took {duration:?}");
        scenario.check_records(TOPIC, 0..6000).await?;

        let start_time = Instant::now();
        scenario.client.delete_records(&get_partition(TOPIC), 6000).await?;
        while scenario.cluster.nodes[1..].iter().any(|node| node.get_segment_bytes() > 0) {
            let duration = start_time.elapsed();
            ensure!(duration < Duration::from_secs(30), "segments remain after {duration:?}");
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    });
}
