//! A cluster that grows from one node, and the disks that remember it.

use forklog_api::Health;
use forklog_client::OffsetQuery;
use forklog_simenv::DiskImage;

use super::lost_majority::recover_cluster;
use super::*;
use crate::disks::flip_bit_in_record;

/// Returns a copy of node 1 from before the growth. Ten records precede the copy, and ten follow.
async fn copy_and_grow(scenario: &Scenario) -> Result<DiskImage> {
    let first = scenario.cluster.get_node(1);
    scenario.append_records(TOPIC, 0..10).await?;
    first.host.kill_process();
    let image = first.host.get_disk().copy_files().await;
    first.start_server()?;
    scenario.join_spare_nodes().await?;
    scenario.append_records(TOPIC, 10..20).await?;
    Ok(image)
}

/// Like [`copy_and_grow`], after a forced recovery that removes nodes 2 and 3.
async fn recover_copy_and_grow(scenario: &Scenario) -> Result<DiskImage> {
    scenario.cluster.nodes[1..3].iter().for_each(Node::destroy);
    sleep(Duration::from_secs(5)).await;
    recover_cluster(scenario, scenario.cluster.get_node(1), &[2, 3], true).await?;
    sleep(Duration::from_secs(10)).await;
    copy_and_grow(scenario).await
}

/// Restarts node 1 from `image`. It knows no address of another node.
fn restore_first_node(scenario: &Scenario, image: &DiskImage) -> Result<Node> {
    let mut first = scenario.cluster.get_node(1).clone();
    first.config.seed_addresses.clear();
    first.host.restore_disk(image);
    first.start_server()?;
    Ok(first)
}

/// Checks that `node` returns no other end offset during 10 s.
async fn check_end_offsets(scenario: &Scenario, node: &Node, expected_offset: i64) {
    for _ in 0..200 {
        sleep(Duration::from_millis(50)).await;
        if let Ok(connection) = scenario.connect(node).await
            && let Ok(end) =
                connection.list_offset(&get_partition(TOPIC), OffsetQuery::Latest).await
        {
            assert_eq!(end.offset, expected_offset);
        }
    }
}

#[test]
fn copy_of_the_one_node_period_finds_the_current_voters_and_never_leads_alone() {
    run_scenario_with(&create_settings(1, 2, 1), async |scenario| {
        let first = restore_first_node(scenario, &copy_and_grow(scenario).await?)?;
        check_end_offsets(scenario, &first, 20).await;
        scenario.cluster.wait_until_healthy().await?;
        scenario.cluster.get_node(2).host.kill_process();
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn block_snapshot_of_the_one_node_period_answers_no_client_before_its_peers_reach_it() {
    run_scenario_with(&create_settings(1, 2, 1), async |scenario| {
        let first = scenario.cluster.get_node(1);
        scenario.append_records(TOPIC, 0..10).await?;
        first.host.cut_power();
        let image = first.host.get_disk().take_snapshot();
        first.start_server()?;
        scenario.join_spare_nodes().await?;
        scenario.append_records(TOPIC, 10..20).await?;

        scenario.cluster.isolate_node(first);
        let first = restore_first_node(scenario, &image)?;
        let heal_links = async {
            sleep(Duration::from_secs(1)).await;
            scenario.cluster.get_network().heal_links(1.0);
        };
        futures::join!(heal_links, check_end_offsets(scenario, &first, 20));
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn copy_of_the_one_node_period_that_no_peer_reaches_waits_for_one() {
    run_scenario_with(&create_settings(1, 2, 1), async |scenario| {
        let image = copy_and_grow(scenario).await?;
        scenario.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        let first = scenario.cluster.get_node(1);
        first.host.restore_disk(&image);
        first.start_server()?;
        scenario.check_no_service(TOPIC).await;
        let error = format!("{:#}", first.check_readiness().unwrap_err());
        assert!(error.contains("confirm-disks"), "{error}");
        scenario.cluster.start_servers()?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn copy_of_the_only_survivor_of_a_forced_recovery_waits_for_a_peer() {
    for has_seeds in [true, false] {
        run_scenario_with(&create_settings(3, 2, 1), async |scenario| {
            let mut survivor = scenario.cluster.get_node(1).clone();
            let image = recover_copy_and_grow(scenario).await?;
            scenario.cluster.nodes.iter().for_each(|node| node.host.kill_process());
            // Without seeds, its settings name only the removed nodes.
            survivor.config.seed_addresses.retain(|_| has_seeds);
            survivor.host.restore_disk(&image);
            survivor.start_server()?;
            scenario.check_no_service(TOPIC).await;
            let error = format!("{:#}", survivor.check_readiness().unwrap_err());
            assert!(error.contains("confirm-disks"), "{error}");
            scenario.cluster.start_servers()?;
            scenario.cluster.wait_until_healthy().await?;
            scenario.check_records(TOPIC, 0..20).await
        });
    }
}

#[test]
fn copy_of_the_only_survivor_serves_once_it_is_confirmed() {
    run_scenario_with(&create_settings(3, 0, 1), async |scenario| {
        restore_first_node(scenario, &recover_copy_and_grow(scenario).await?)?;
        scenario.check_no_service(TOPIC).await;
        scenario.cluster.confirm_disks().await?;
        scenario.check_records(TOPIC, 0..10).await
    });
}

#[test]
fn wrongly_confirmed_copy_of_the_one_node_period_stops_when_its_peers_return() {
    run_scenario_with(&create_settings(1, 2, 1), async |scenario| {
        let image = copy_and_grow(scenario).await?;
        scenario.cluster.isolate_node(scenario.cluster.get_node(1));
        let first = restore_first_node(scenario, &image)?;
        check_end_offsets(scenario, &first, 20).await;
        first.execute_admin(AdminRequest::ConfirmDisks).await?;
        wait_until(TIMEOUT, async || first.check_readiness()).await?;
        scenario.cluster.get_network().heal_links(1.0);
        wait_until(TIMEOUT, async || {
            let problems = scenario.cluster.get_node(2).get_cluster_status().await?.problems;
            ensure!(
                problems.iter().any(|text| text.contains("node 1 has diverged")),
                "{problems:?}"
            );
            Ok(())
        })
        .await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn wal_that_corruption_cuts_back_to_one_voter_waits_for_the_later_voters() {
    let mut settings = create_settings(1, 2, 1);
    settings.node_config.segment_size_kb = Some(64);
    settings.node_config.wal_file_size_kb = Some(1024);
    run_scenario_with(&settings, async |scenario| {
        copy_and_grow(scenario).await?;
        let first = scenario.cluster.get_node(1);
        scenario.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        flip_bit_in_record(first, "shards/wal", 5)?;
        first.start_server()?;
        scenario.check_no_service(TOPIC).await;
        scenario.cluster.start_servers()?;
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn growing_cluster_is_degraded_and_its_only_replica_is_not_replaced_by_an_empty_one() {
    let mut settings = create_settings(1, 2, 1);
    settings.node_config.move_rate_mb = 1;
    settings.node_config.memory_limit_mb = 64;
    settings.node_config.segment_size_kb = Some(256);
    run_scenario_with(&settings, async |scenario| {
        let (cluster, producer) = (&scenario.cluster, scenario.client.init_producer_id().await?);
        for first_id in (0..40_000).step_by(1000) {
            let batch = create_batch(producer, first_id as i32, first_id..first_id + 1000);
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        }
        scenario.restart_cluster().await?;
        while cluster.start_spare_node()?.is_some() {}
        sleep(Duration::from_secs(5)).await;
        let status = cluster.get_node(1).get_cluster_status().await?;
        assert_eq!((status.shards[0].replicas.len(), status.health), (1, Health::Degraded));
        assert!(status.problems.iter().any(|text| text.contains("fewer than 3")), "{status:?}");
        assert_eq!(cluster.get_node(1).get_metric("under_replicated_shards")?, 1);
        let readiness = Vec::from_iter(cluster.nodes.iter().map(|n| n.check_readiness().is_ok()));
        assert_eq!(readiness, [true, false, false]);

        cluster.get_node(1).host.erase_disk();
        cluster.start_servers()?;
        scenario.check_no_service(TOPIC).await;
        scenario.accept_data_loss().await
    });
}

#[test]
fn node_that_returns_empty_during_its_rebuild_is_not_ready_while_its_voter_recovers() {
    let mut settings = create_settings(4, 0, 1);
    settings.node_config.move_rate_mb = 1;
    settings.node_config.memory_limit_mb = 64;
    settings.node_config.segment_size_kb = Some(256);
    run_scenario_with(&settings, async |scenario| {
        let (cluster, producer) = (&scenario.cluster, scenario.client.init_producer_id().await?);
        for first_id in (0..40_000).step_by(1000) {
            let batch = create_batch(producer, first_id as i32, first_id..first_id + 1000);
            scenario.append_batch(&get_partition(TOPIC), &batch).await?;
        }
        scenario.restart_cluster().await?;
        let node = cluster.get_node(3);
        node.host.erase_disk();
        wait_until(TIMEOUT, async || {
            let moves = cluster.get_node(1).get_cluster_status().await?.moves;
            ensure!(moves.iter().any(|moving| moving.shard_id.is_some()), "no shard is rebuilt");
            Ok(())
        })
        .await?;
        node.start_server()?;
        while node.check_readiness().is_err() {
            sleep(Duration::from_millis(1)).await;
        }
        assert_eq!(node.get_metric("recovering_replicas")?, 0);
        Ok(())
    });
}

#[test]
fn node_that_returns_after_all_its_peers_were_replaced_catches_up() {
    run_scenario_with(&create_settings(3, 3, 1), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_records(TOPIC, 0..10).await?;
        let mut returning = cluster.get_node(3).clone();
        returning.config.seed_addresses.clear();
        returning.host.kill_process();
        while cluster.start_spare_node()?.is_some() {}
        sleep(Duration::from_secs(3)).await;
        for node_id in [1, 2] {
            let observer = cluster.get_node(4);
            scenario.execute_until_accepted(observer, AdminRequest::RemoveNode { node_id }).await?;
            scenario.wait_until_vacant(observer, node_id).await?;
            sleep(Duration::from_secs(5)).await;
            ensure!(!cluster.get_node(node_id).is_member());
        }
        returning.start_server()?;
        wait_until(TIMEOUT, async || {
            let nodes = returning.get_cluster_status().await?.nodes;
            ensure!(nodes.iter().any(|node| node.node_id == 6), "node 3 knows only {nodes:?}");
            Ok(())
        })
        .await
    });
}

/// While node 3 is down, node 4 replaces `replaced_id` and gets ten records. Node 1 then stops, and
/// node 3, which knows no address of node 4, is returned.
async fn miss_replacement(scenario: &Scenario, replaced_id: u32) -> Result<Node> {
    let (cluster, first) = (&scenario.cluster, scenario.cluster.get_node(1));
    let mut returning = cluster.get_node(3).clone();
    returning.host.kill_process();
    cluster.start_spare_node()?;
    sleep(Duration::from_secs(10)).await;
    let request = AdminRequest::RemoveNode { node_id: replaced_id };
    scenario.execute_until_accepted(first, request).await?;
    scenario.wait_until_vacant(first, replaced_id).await?;
    sleep(Duration::from_secs(5)).await;
    scenario.append_records(TOPIC, 0..10).await?;
    first.host.kill_process();
    returning.config.seed_addresses.clear();
    Ok(returning)
}

fn create_settings_without_rebuilds() -> ClusterSettings {
    let mut settings = create_settings(3, 1, 1);
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    settings
}

#[test]
fn returning_node_forms_a_majority_with_a_member_that_it_has_missed() {
    run_scenario_with(&create_settings_without_rebuilds(), async |scenario| {
        miss_replacement(scenario, 2).await?.start_server()?;
        sleep(Duration::from_secs(10)).await;
        scenario.check_records(TOPIC, 0..10).await
    });
}

#[test]
fn node_that_missed_a_running_member_refuses_a_forced_recovery() {
    for replaced_id in [2, 3] {
        run_scenario_with(&create_settings_without_rebuilds(), async |scenario| {
            let (cluster, returning) =
                (&scenario.cluster, miss_replacement(scenario, replaced_id).await?);
            cluster.get_node(2).host.kill_process();
            cluster.isolate_node(&returning);
            returning.start_server()?;
            sleep(Duration::from_secs(1)).await;
            let error =
                recover_cluster(scenario, &returning, &[1, 2], true).await.unwrap_err().to_string();
            assert!(
                error.contains("the survivor 4 is no storage node in the cluster map"),
                "{error}"
            );

            returning.destroy();
            recover_cluster(scenario, cluster.get_node(4), &[1, 2, 3], true).await?;
            scenario.check_records(TOPIC, 0..10).await
        });
    }
}
