//! What the commands restore and refuse, and their interruption.

use forklog_backup::{BackupOptions, verify_backup};
use tokio::time::timeout;

use super::*;

#[test]
fn restored_cluster_has_the_records_and_forks_of_the_backup() {
    for node_count in [1, 3, 5] {
        let settings = ClusterSettings { node_count, ..ClusterSettings::default() };
        run_scenario_with(&settings, async |scenario| {
            scenario.append_records(TOPIC, 0..305).await?;
            scenario.create_fork(FORK, TOPIC).await?;
            // The second backup is of a restored cluster.
            for end_id in [310, 315] {
                scenario.append_records(FORK, end_id - 5..end_id).await?;
                let backup = scenario.back_up_cluster().await?;
                scenario.cluster.start_servers()?;
                scenario.append_records(TOPIC, 1000..1100).await?;
                scenario.client.delete_topic(FORK).await?;
                scenario.restore_cluster(&backup).await?;
                scenario.restart_cluster().await?;
                let scenario = scenario.restart_client();
                scenario.check_records(TOPIC, 0..305).await?;
                scenario.check_records(FORK, 0..end_id).await?;
            }
            Ok(())
        });
    }
}

/// Running clients keep the IDs and the leader epochs of the history that a restore abandons.
#[test]
fn restored_cluster_repeats_no_log_id_or_leader_epoch() {
    for node_count in [1, 3] {
        let settings = ClusterSettings { node_count, ..ClusterSettings::default() };
        run_scenario_with(&settings, async |scenario| {
            let client = &scenario.client;
            let describe_topic = async |name| {
                client.invalidate_topic_metadata(name);
                client.get_topic_metadata(name).await
            };
            scenario.append_records(TOPIC, 0..10).await?;
            let backup = scenario.back_up_cluster().await?;
            for _ in 0..5 {
                scenario.restart_cluster().await?;
            }
            client.create_topic("abandoned", 1, &[]).await?;
            let mut used_ids = vec![describe_topic("abandoned").await?.topic_id.as_u64_pair()];
            let abandoned_epoch = describe_topic(TOPIC).await?.partitions[0].leader_epoch;

            for name in ["first", "second"] {
                scenario.restore_cluster(&backup).await?;
                scenario.restart_cluster().await?;
                client.create_topic(name, 1, &[]).await?;
                let (cluster_uid, log_id) = describe_topic(name).await?.topic_id.as_u64_pair();
                assert!(used_ids.iter().all(|used| used.0 != cluster_uid && used.1 != log_id));
                used_ids.push((cluster_uid, log_id));
                let epoch = describe_topic(TOPIC).await?.partitions[0].leader_epoch;
                assert!(epoch > abandoned_epoch, "{epoch}");
            }

            // Only a restore skips IDs.
            scenario.restart_cluster().await?;
            client.create_topic("next", 1, &[]).await?;
            let expected = (used_ids[2].0, used_ids[2].1 + 1);
            assert_eq!(describe_topic("next").await?.topic_id.as_u64_pair(), expected);
            scenario.check_records(TOPIC, 0..10).await
        });
    }
}

#[test]
fn node_without_a_backup_catches_up_with_the_most_recent_replica() {
    run_scenario(async |scenario| {
        let (_, [excluded, lagging]) = scenario.get_roles().await?;
        sleep(Duration::from_secs(2)).await;
        lagging.host.kill_process();
        scenario.append_records(TOPIC, 0..100).await?;
        let backup = scenario.back_up_cluster().await?;
        scenario.restore_cluster_without(&backup, &[excluded.get_id()]).await?;
        scenario.restart_cluster().await?;
        scenario.restart_client().check_records(TOPIC, 0..100).await
    });
}

#[test]
fn replica_that_is_catching_up_does_not_count_towards_a_majority() {
    run_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        scenario.append_records(TOPIC, 0..10).await?;
        scenario.cluster.wait_until_healthy().await?;
        sleep(Duration::from_secs(2)).await;
        nodes[2].host.erase_disk();
        nodes[2].start_server()?;
        // The erased node gets the map, and then has no peer from which it could recover.
        let map_path = nodes[2].config.data_dir.join(forklog_api::CLUSTER_MAP_FILE_NAME);
        timeout(TIMEOUT, async {
            while nodes[2].host.get_disk().read_file(&map_path).is_err() {
                sleep(Duration::from_millis(1)).await;
            }
        })
        .await?;
        nodes[..2].iter().for_each(|node| node.host.kill_process());
        sleep(Duration::from_secs(2)).await;
        let backup = scenario.back_up_cluster().await?;

        add_plan(&nodes[0], &backup, &[]).await?;
        let result = add_plan(&nodes[0], &backup, &[1]).await;
        expect_error(result.map(drop), "its nodes [1, 3] are left out or were still catching up");
        let options = BackupOptions { excluded_ids: [1].into(), accepts_data_loss: true };
        let (backup, _) = add_plan_with(&nodes[0], &backup, &options).await?;
        for node in nodes {
            restore_from_plan(node, &backup).await?;
        }
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        scenario.restart_client().check_records(TOPIC, 0..10).await
    });
}

#[test]
fn incomplete_or_mixed_backup_is_refused() {
    run_scenario(async |scenario| {
        let (nodes, mut rolling) = (&scenario.cluster.nodes, Backup::new());
        scenario.append_records(TOPIC, 0..10).await?;
        let earlier = scenario.back_up_cluster().await?;
        for node in nodes {
            scenario.cluster.start_servers()?;
            sleep(Duration::from_secs(5)).await;
            rolling.append(&mut back_up_node(node).await?);
        }
        let later = scenario.back_up_cluster().await?;
        scenario.restore_cluster(&later).await?;
        let foreign = scenario.back_up_cluster().await?;
        let replace_node_3 = |source: &Backup| {
            let is_of_node_3 = |path: &PathBuf| path.file_stem() == Some("node-3".as_ref());
            let mut backup = later.clone();
            backup.retain(|path, _| !is_of_node_3(path));
            backup.extend(source.clone().into_iter().filter(|(path, _)| is_of_node_3(path)));
            backup
        };

        for (backup, excluded_ids, expected) in [
            (Backup::new(), &[][..], "has no backup"),
            (replace_node_3(&Backup::new()), &[], "lacks the manifests of the nodes [3]"),
            (later.clone(), &[2, 3], "needs a majority"),
            (later.clone(), &[9], "has no node 9"),
            (replace_node_3(&earlier), &[], "a later state of node 3"),
            (rolling, &[], "a later state of node 1"),
            (replace_node_3(&foreign), &[], "are of different clusters"),
        ] {
            expect_error(add_plan(&nodes[0], &backup, excluded_ids).await.map(drop), expected);
        }
        let (mut backup, _) = add_plan(&nodes[0], &later, &[]).await?;
        backup.extend(earlier);
        expect_error(restore_from_plan(&nodes[0], &backup).await, "lacks the backup of node 1");
        Ok(())
    });
}

#[test]
fn rolling_backup_is_refused_if_a_node_stops_just_after_the_previous_one_has_returned() {
    run_scenario(async |scenario| {
        let nodes = &scenario.cluster.nodes;
        scenario.append_records(TOPIC, 0..10).await?;
        let mut backups = Vec::new();
        for _ in 0..5 {
            let mut backup = back_up_node(&nodes[0]).await?;
            nodes[0].start_server()?;
            wait_until(TIMEOUT, async || nodes[0].check_readiness()).await?;
            sleep(Duration::from_millis(200)).await;
            backup.append(&mut back_up_node(&nodes[1]).await?);
            backups.push(backup);
            scenario.restart_cluster().await?;
        }
        for backup in backups {
            let result = add_plan(&nodes[0], &backup, &[3]).await;
            expect_error(result.map(drop), "a later state of node 1");
        }
        Ok(())
    });
}

#[test]
fn damaged_backup_is_refused_and_leaves_no_directory_that_starts() {
    run_unsupervised(&ClusterSettings::default(), async |scenario| {
        scenario.append_records(TOPIC, 0..300).await?;
        let node = &scenario.cluster.nodes[0];
        let (intact, _) = add_plan(node, &scenario.back_up_cluster().await?, &[]).await?;
        let flip_bit: fn(&mut Vec<u8>) = |content| content[22] ^= 1;
        for (name, damage_file, expected) in [
            ("node-1.manifest", flip_bit, "checksum is invalid"),
            ("node-1.archive", |content| content.truncate(content.len() / 2), "is truncated"),
            ("node-1.archive", flip_bit, "has a wrong checksum"),
        ] {
            let (mut backup, path) = (intact.clone(), Path::new(BACKUP_DIRECTORY).join(name));
            let mut content = backup[&path].to_vec();
            damage_file(&mut content);
            backup.insert(path, content.into());
            let environment = install_files(node, &backup).await?;
            let options = BackupOptions::default();
            let verification = verify_backup(&environment, BACKUP_DIRECTORY.as_ref(), &options);
            expect_error(verification.await, expected);
            expect_error(run_restore(&environment, node).await, expected);
        }
        node.host.kill_process();
        node.start_server()?;
        wait_for_stop_reason(node, "has not finished").await?;
        restore_from_plan(node, &intact).await
    });
}

/// Repeats `command`, and cuts the power after a longer time in each attempt, until one has finished.
async fn run_with_power_losses<T>(
    node: &Node,
    command: impl AsyncFn(&Environment, &Node) -> Result<T>,
) -> Result<()> {
    let mut duration = Duration::ZERO;
    loop {
        let result = timeout(duration, command(&node.host.start_process(), node)).await;
        node.host.cut_power();
        if let Ok(result) = result {
            ensure!(duration > Duration::from_millis(20), "it finished within {duration:?}");
            return result.map(drop);
        }
        duration += Duration::from_millis(2);
    }
}

#[test]
fn interrupted_commands_can_be_repeated() {
    run_scenario(async |scenario| {
        let (nodes, mut backup) = (&scenario.cluster.nodes, Backup::new());
        scenario.append_records(TOPIC, 0..300).await?;
        nodes.iter().for_each(|node| node.host.cut_power());
        for node in nodes {
            run_with_power_losses(node, run_backup).await?;
            backup.append(&mut back_up_node(node).await?);
        }
        let (backup, _) = add_plan(&nodes[0], &backup, &[]).await?;
        expect_error(add_plan(&nodes[0], &backup, &[]).await.map(drop), "is already a plan");
        let files = take_files(&nodes[0], &nodes[0].host.start_process()).await?;
        ensure!(files == backup, "the plan has changed");
        for node in nodes {
            install_files(node, &backup).await?;
            run_with_power_losses(node, run_restore).await?;
        }
        for delay_ms in (0..1500).step_by(100) {
            scenario.cluster.start_servers()?;
            sleep(Duration::from_millis(delay_ms)).await;
            nodes.iter().for_each(|node| node.host.cut_power());
        }
        scenario.restart_cluster().await?;
        scenario.append_records(TOPIC, 300..310).await?;
        for node in nodes {
            ensure!(!run_restore(&node.host.start_process(), node).await?);
        }
        scenario.restart_cluster().await?;
        scenario.restart_client().check_records(TOPIC, 0..310).await
    });
}
