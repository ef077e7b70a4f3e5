//! Changes of membership that meet elections, stale nodes and lost disks.

use std::collections::BTreeMap;

use forklog_client::OffsetQuery;
use tokio::time::timeout;

use super::*;

/// Offers a batch of its own to every node, and adds those that are acknowledged to `expected`.
async fn append_on_all_nodes(
    scenario: &Scenario,
    batches: impl Iterator<Item = (i64, bytes::Bytes)>,
    expected: &mut BTreeMap<i64, i64>,
) {
    let append = async |(node, (record_id, batch))| {
        let produce = async {
            anyhow::Ok(scenario.connect(node).await?.produce(&get_partition(TOPIC), batch).await?)
        };
        Some((timeout(Duration::from_secs(1), produce).await.ok()?.ok()?, record_id))
    };
    let appends = scenario.cluster.nodes.iter().zip(batches).map(append);
    for (offset, record_id) in futures::future::join_all(appends).await.into_iter().flatten() {
        assert_eq!(
            expected.insert(offset, record_id),
            None,
            "offset {offset} is acknowledged twice"
        );
    }
}

/// Two voters are replaced at once, so the old and the new voters have disjoint majorities. The
/// network splits between them at each stage of the change.
#[test]
fn membership_change_that_meets_a_leader_change_gives_no_two_majorities() {
    for delay_ms in (0..600).step_by(60) {
        run_scenario_with(&create_settings(5, 0, 1), async |scenario| {
            let (cluster, mut batches) = (&scenario.cluster, Vec::new());
            for record_id in 0..20 {
                batches.push((record_id, scenario.prepare_batch(record_id..record_id + 1).await?));
            }
            let drain = AdminRequest::DrainNode { node_id: 2 };
            let drain = scenario.execute_until_accepted(cluster.get_node(2), drain);
            try_join(drain, scenario.start_move(1, 0)).await?;
            sleep(Duration::from_millis(delay_ms)).await;

            let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| node.host.clone()));
            let (mut batches, mut expected) = (batches.into_iter(), BTreeMap::new());
            for boundary in [2, 3] {
                cluster.get_network().partition_hosts(&hosts[..boundary], &hosts[boundary..]);
                append_on_all_nodes(scenario, &mut batches, &mut expected).await;
                sleep(Duration::from_secs(3)).await;
                append_on_all_nodes(scenario, &mut batches, &mut expected).await;
                cluster.get_network().heal_links(1.0);
            }
            scenario.wait_until_vacant(cluster.get_node(3), 1).await?;
            let records = scenario.read_records(TOPIC).await?;
            for (offset, record_id) in expected {
                assert_eq!(records.get(offset as usize), Some(&record_id), "delay_ms {delay_ms}");
            }
            Ok(())
        });
    }
}

#[test]
fn removed_node_that_still_runs_disturbs_no_healthy_leader() {
    run_scenario_with(&create_settings(4, 0, 1), async |scenario| {
        let cluster = &scenario.cluster;
        let (leader, removed) = (cluster.get_node(1), cluster.get_node(3));
        let (_, epoch) = scenario.query_leader(leader).await?;
        // It can send but not receive, so it campaigns and never learns of its removal.
        for sender in cluster.list_other_nodes(removed) {
            cluster.get_network().block_link(&sender.host, &removed.host);
        }
        scenario.execute_until_accepted(leader, AdminRequest::RemoveNode { node_id: 3 }).await?;
        scenario.wait_until_vacant(leader, 3).await?;
        for first_id in (0..100).step_by(10) {
            scenario.append_records(TOPIC, first_id..first_id + 10).await?;
            sleep(Duration::from_secs(1)).await;
        }
        assert!(removed.host.is_running());
        assert_eq!(scenario.query_leader(leader).await?.1, epoch);

        cluster.get_network().heal_links(0.0);
        cluster.wait_until_healthy().await?;
        assert!(!removed.is_member(), "the node stops once it reaches a peer");
        assert_eq!(scenario.query_leader(leader).await?.1, epoch);
        Ok(())
    });
}

/// The paused leader's followers delete their replicas and later get new ones, which must not give
/// it a quorum of its old configuration.
#[test]
fn stale_leader_gets_no_quorum_from_replicas_that_moved_away_and_back() {
    run_scenario_with(&create_settings(6, 0, 1), async |scenario| {
        let (cluster, partition) = (&scenario.cluster, get_partition(TOPIC));
        let (stale, operator) = (cluster.get_node(1), cluster.get_node(6));
        scenario.append_records(TOPIC, 0..10).await?;
        let connection = scenario.connect(stale).await?;
        stale.host.set_paused(true);
        cluster.isolate_node(stale);
        for node_id in [1, 2, 3] {
            scenario.execute_until_accepted(operator, AdminRequest::DrainNode { node_id }).await?;
            scenario.wait_until_vacant(operator, node_id).await?;
        }
        scenario.append_records(TOPIC, 10..20).await?;
        for node_id in [2, 3] {
            scenario.execute_until_accepted(operator, AdminRequest::ResumeNode { node_id }).await?;
        }
        let batch = scenario.prepare_batch(90..100).await?;
        let drain =
            scenario.execute_until_accepted(operator, AdminRequest::DrainNode { node_id: 5 });
        try_join(drain, scenario.start_move(4, 0)).await?;

        let hosts = Vec::from_iter(cluster.nodes.iter().map(|node| node.host.clone()));
        cluster.get_network().heal_links(0.0);
        cluster.get_network().partition_hosts(&hosts[..3], &hosts[3..]);
        stale.host.set_paused(false);
        assert!(connection.produce(&partition, batch).await.is_err());
        for node in cluster.nodes[..3].iter().cycle().take(30) {
            let result =
                scenario.connect(node).await?.list_offset(&partition, OffsetQuery::Latest).await;
            assert!(!matches!(&result, Ok(end) if end.offset != 20), "{result:?}");
            sleep(Duration::from_millis(200)).await;
        }
        cluster.get_network().heal_links(1.0);
        cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..20).await
    });
}

/// The restored replica knows only voters that have left since.
#[test]
fn replica_restored_to_an_earlier_configuration_does_not_vote_until_it_has_caught_up() {
    run_scenario_with(&create_settings(5, 0, 1), async |scenario| {
        let (cluster, partition) = (&scenario.cluster, get_partition(TOPIC));
        let restored = cluster.get_node(3);
        scenario.append_records(TOPIC, 0..10).await?;
        let image = restored.host.get_disk().copy_files().await;
        for node_id in [1, 2] {
            scenario.execute_until_accepted(restored, AdminRequest::DrainNode { node_id }).await?;
            scenario.wait_until_vacant(restored, node_id).await?;
        }
        sleep(Duration::from_secs(5)).await;
        let leader_id = scenario.query_leader(restored).await?.0.get_id();
        let lagging = cluster.get_node(if leader_id == 4 { 5 } else { 4 });
        let intact = cluster.get_node(9 - lagging.get_id());
        cluster.isolate_node(lagging);
        scenario.append_records(TOPIC, 10..20).await?;

        intact.host.kill_process();
        restored.host.restore_disk(&image);
        cluster.get_network().heal_links(1.0);
        restored.start_server()?;
        for node in [restored, lagging].into_iter().cycle().take(40) {
            sleep(Duration::from_millis(500)).await;
            let result =
                scenario.connect(node).await?.list_offset(&partition, OffsetQuery::Latest).await;
            assert!(result.is_err(), "node {} answered {result:?}", node.get_id());
        }
        intact.start_server()?;
        cluster.wait_until_healthy().await?;
        intact.host.kill_process();
        scenario.check_records(TOPIC, 0..20).await
    });
}

#[test]
fn wiped_voter_of_five_recovers_while_another_is_down() {
    let mut settings = create_settings(15, 0, 1);
    settings.node_config.rebuild_timeout_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        scenario.create_fork(FORK, TOPIC).await?;
        cluster.get_node(5).destroy();
        cluster.get_node(4).host.erase_disk();
        cluster.start_servers()?;
        wait_until(TIMEOUT, async || cluster.get_node(4).check_readiness()).await?;

        // The recovered voter is now part of the only quorum.
        cluster.get_node(1).destroy();
        scenario.create_fork("child", FORK).await
    });
}

/// A wiped initial node starts from `initial_nodes`. A peer that remembers a higher incarnation then
/// restarts its recovery, which must not go back to asking those nodes.
#[test]
fn wiped_initial_voter_recovers_after_the_other_initial_voters_were_removed() {
    run_scenario_with(&create_settings(3, 2, 1), async |scenario| {
        let (cluster, wiped) = (&scenario.cluster, scenario.cluster.get_node(1));
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.join_spare_nodes().await?;
        for node_id in [2, 3] {
            scenario.execute_until_accepted(wiped, AdminRequest::RemoveNode { node_id }).await?;
        }
        // An incarnation is at least the wall time.
        for clock_offset_ms in [3_600_000, 0] {
            cluster.wait_until_healthy().await?;
            sleep(Duration::from_secs(3)).await;
            wiped.host.erase_disk();
            wiped.host.set_clock_offset_ms(clock_offset_ms);
            wiped.start_server()?;
        }
        cluster.wait_until_healthy().await?;
        cluster.get_node(4).destroy();
        scenario.create_fork("child", FORK).await
    });
}
