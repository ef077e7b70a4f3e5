//! The operator's recovery of groups that have lost two replicas.

use forklog_api::{AdminResponse, Health, RecoveredGroup, RecoveryRequest};
use forklog_client::OffsetQuery;
use forklog_simenv::DiskImage;
use forklog_simulator::Cluster;

use super::*;

pub(super) async fn recover_cluster(
    scenario: &Scenario,
    node: &Node,
    lost_node_ids: &[u32],
    accepts_data_loss: bool,
) -> Result<Vec<RecoveredGroup>> {
    let member_ids = scenario.cluster.list_members().into_iter().map(Node::get_id);
    let request = AdminRequest::RecoverCluster(RecoveryRequest {
        lost_node_ids: lost_node_ids.iter().copied().collect(),
        survivor_node_ids: member_ids.filter(|id| !lost_node_ids.contains(id)).collect(),
        accepts_data_loss,
    });
    match node.execute_admin(request).await? {
        AdminResponse::RecoverCluster(groups) => Ok(groups),
        response => anyhow::bail!("expected recovered groups, but got {response:?}"),
    }
}

impl Scenario {
    /// Recovers the groups whose majority has restarted without its data, and waits for their replicas.
    pub async fn accept_data_loss(&self) -> Result<()> {
        sleep(Duration::from_secs(5)).await;
        ensure!(!recover_cluster(self, &self.cluster.nodes[0], &[], true).await?.is_empty());
        self.cluster.wait_until_healthy().await
    }

    /// Checks that no node answers for `topic` during 20 s.
    pub async fn check_no_service(&self, topic: &str) {
        for node in self.cluster.list_members().into_iter().cycle().take(100) {
            sleep(Duration::from_millis(200)).await;
            if let Ok(connection) = self.connect(node).await {
                let result =
                    connection.list_offset(&get_partition(topic), OffsetQuery::Latest).await;
                assert!(result.is_err(), "node {} answered {result:?}", node.get_id());
            }
        }
    }

    async fn check_operator_is_required(&self, topic: &str) -> Result<()> {
        self.check_no_service(topic).await;
        let status = self.cluster.nodes[0].get_cluster_status().await?;
        let is_named = |text: &String| text.contains("has lost data") && text.contains(topic);
        assert!(
            status.health == Health::Unavailable && status.problems.iter().any(is_named),
            "{status:?}"
        );
        Ok(())
    }

    /// Returns a topic and its replicas in ascending order, of which at most one votes in the controller.
    pub async fn create_topic_outside_controller(&self) -> Result<(String, Vec<u32>)> {
        let shards = self.cluster.get_node(1).get_cluster_status().await?.shards;
        let shard = shards.iter().find(|s| s.replicas.iter().filter(|&&id| id > 3).count() >= 2);
        let mut shard = shard.expect("a shard has two replicas outside the controller").clone();
        for index in 0..shard.shard_id {
            self.client.create_topic(&format!("topic-{}", index + 1), 1, &[]).await?;
        }
        shard.replicas.sort_unstable();
        Ok((format!("topic-{}", shard.shard_id), shard.replicas))
    }
}

#[test]
fn two_replaced_disks_wait_for_the_operator() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (topic, replicas) = &scenario.create_topic_outside_controller().await?;
        scenario.append_records(topic, 0..20).await?;
        sleep(Duration::from_secs(1)).await;
        scenario.cluster.get_node(replicas[0]).host.cut_power();
        scenario.append_records(topic, 20..70).await?;
        scenario.create_fork(FORK, topic).await?;
        replicas[1..].iter().for_each(|&id| scenario.cluster.get_node(id).host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.check_operator_is_required(topic).await?;
        scenario.cluster.nodes.iter().for_each(|node| node.host.cut_power());
        scenario.cluster.start_servers()?;
        scenario.check_operator_is_required(topic).await?;

        scenario.accept_data_loss().await?;
        scenario.append_records(topic, 100..200).await?;
        scenario.check_records(topic, (0..20).chain(100..200)).await?;
        let request = AdminRequest::DescribeFork { name: FORK.into() };
        assert!(scenario.cluster.nodes[0].execute_admin(request).await.is_err());
        Ok(())
    });
}

#[test]
fn shard_whose_replicas_were_all_erased_waits_for_the_operator() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (topic, replicas) = &scenario.create_topic_outside_controller().await?;
        scenario.append_records(topic, 0..20).await?;
        sleep(Duration::from_secs(2)).await;
        replicas.iter().for_each(|&id| scenario.cluster.get_node(id).host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.check_operator_is_required(topic).await?;

        scenario.accept_data_loss().await?;
        scenario.append_records(topic, 100..200).await?;
        scenario.cluster.get_node(replicas[0]).host.cut_power();
        scenario.check_records(topic, 100..200).await
    });
}

/// It is down from before the first map. A new group needs all of its replicas.
const LATE_NODE_ID: u32 = 6;

/// Runs `test` with the replicas of [`TOPIC`], whose shard cannot form until [`LATE_NODE_ID`] starts.
/// None of them votes in the controller.
fn run_with_unformed_shard(test: impl AsyncFn(&Scenario, &[u32]) -> Result<()>) {
    for seed in 0..3 {
        let result = forklog_simenv::run_test(seed, async |simulation| {
            let scenario = Scenario::new(Cluster::start(simulation, &create_settings(9, 0, 9))?);
            let node = scenario.cluster.get_node(LATE_NODE_ID);
            while !format!("{:?}", node.check_readiness()).contains("has not formed") {
                sleep(Duration::from_millis(1)).await;
            }
            // The first map waits for a report of each node.
            sleep(Duration::from_millis(10)).await;
            node.host.cut_power();
            sleep(Duration::from_secs(5)).await;
            let shards = scenario.cluster.get_node(1).get_cluster_status().await?.shards;
            let is_eligible =
                |ids: &[u32]| ids.contains(&LATE_NODE_ID) && ids.iter().all(|&id| id > 3);
            let shard = shards.iter().find(|shard| is_eligible(&shard.replicas));
            let shard = shard.unwrap_or_else(|| panic!("no eligible shard in {shards:?}"));
            assert_eq!(shard.leader, None);
            for index in 0..shard.shard_id {
                scenario.client.create_topic(&format!("topic-{index}"), 1, &[]).await?;
            }
            scenario.client.create_topic(TOPIC, 1, &[]).await?;
            sleep(Duration::from_secs(2)).await;
            test(&scenario, &shard.replicas).await
        });
        result.unwrap_or_else(|error| panic!("seed {seed}: {error:?}"));
    }
}

fn restart_on_erased_disks(cluster: &Cluster, node_ids: &[u32]) -> Result<()> {
    node_ids.iter().for_each(|&id| cluster.get_node(id).host.erase_disk());
    cluster.start_servers()
}

#[test]
fn shard_acknowledges_nothing_until_the_map_has_recorded_its_formation() {
    run_with_unformed_shard(async |scenario @ Scenario { cluster, .. }, replicas| {
        // The late node gets its map from the controller, but reaches the other replicas only without it.
        for &node_id in replicas.iter().filter(|&&id| id != LATE_NODE_ID) {
            let [host, late_host] =
                [node_id, LATE_NODE_ID].map(|id| cluster.get_node(id).host.clone());
            cluster.get_network().partition_hosts(&[host], &[late_host]);
        }
        cluster.start_servers()?;
        sleep(Duration::from_secs(10)).await;
        cluster.nodes[..3].iter().for_each(|node| node.host.cut_power());
        cluster.get_network().heal_links(1.0);
        scenario.check_no_service(TOPIC).await;

        cluster.start_servers()?;
        scenario.append_records(TOPIC, 0..10).await?;
        restart_on_erased_disks(cluster, replicas)?;
        scenario.check_operator_is_required(TOPIC).await
    });
}

#[test]
fn erased_replicas_start_no_empty_shard_from_a_map_that_predates_its_formation() {
    run_with_unformed_shard(async |scenario @ Scenario { cluster, .. }, replicas| {
        let stale_node = cluster.nodes.iter().rfind(|node| !replicas.contains(&node.get_id()));
        stale_node.expect("the cluster has nine nodes").host.cut_power();
        cluster.get_node(LATE_NODE_ID).start_server()?;
        scenario.append_records(TOPIC, 0..10).await?;
        // Only the stale node can give the erased nodes a map.
        let is_current =
            |node: &&Node| node.host.is_running() && !replicas.contains(&node.get_id());
        cluster.isolate_nodes(&Vec::from_iter(cluster.nodes.iter().filter(is_current).cloned()));
        restart_on_erased_disks(cluster, replicas)?;
        sleep(Duration::from_secs(20)).await;
        cluster.get_network().heal_links(1.0);
        scenario.check_operator_is_required(TOPIC).await
    });
}

#[test]
fn two_replaced_disks_of_three_nodes_lose_nothing_that_the_third_has() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..500).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        assert_eq!(recover_cluster(scenario, &scenario.cluster.nodes[0], &[], true).await?, []);
        sleep(Duration::from_secs(1)).await;
        scenario.cluster.nodes[..2].iter().for_each(|node| node.host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.check_operator_is_required(TOPIC).await?;
        scenario.accept_data_loss().await?;
        scenario.cluster.nodes[2].host.cut_power();
        scenario.check_records(FORK, 0..500).await
    });
}

/// Starts `nodes` on empty disks, and returns the disks that they had.
async fn start_without_disks(scenario: &Scenario, nodes: &[&Node]) -> Result<Vec<DiskImage>> {
    nodes.iter().for_each(|node| node.host.cut_power());
    let images = Vec::from_iter(nodes.iter().map(|node| node.host.get_disk().take_snapshot()));
    nodes.iter().for_each(|node| node.host.erase_disk());
    scenario.cluster.start_servers()?;
    sleep(Duration::from_secs(8)).await;
    Ok(images)
}

#[test]
fn intact_disks_that_return_after_a_start_on_empty_ones_need_no_operator() {
    for (node_count, returned_count) in [(3, 2), (3, 1), (5, 2)] {
        run_scenario_with(&create_settings(node_count, 0, node_count), async |scenario| {
            scenario.append_records(TOPIC, 0..100).await?;
            let shard = &scenario.cluster.get_node(1).get_cluster_status().await?.shards[0];
            let nodes = [1, 2].map(|index| scenario.cluster.get_node(shard.replicas[index]));
            let images = start_without_disks(scenario, &nodes).await?;
            for (node, image) in nodes.iter().zip(&images).take(returned_count) {
                node.host.restore_disk(image);
            }
            scenario.cluster.start_servers()?;
            scenario.cluster.wait_until_healthy().await?;
            scenario.check_records(TOPIC, 0..100).await
        });
    }
}

#[test]
fn disk_that_returns_after_its_replacement_has_acknowledged_entries_has_lost_data() {
    run_scenario(async |scenario| {
        let [lagging, replaced, erased] = [1, 2, 3].map(|id| scenario.cluster.get_node(id));
        let images = start_without_disks(scenario, &[replaced]).await?;
        scenario.cluster.wait_until_healthy().await?;
        sleep(Duration::from_secs(3)).await;
        lagging.host.cut_power();
        scenario.append_records(TOPIC, 0..100).await?;
        erased.host.erase_disk();
        replaced.host.restore_disk(&images[0]);
        scenario.cluster.start_servers()?;
        scenario.check_operator_is_required(TOPIC).await
    });
}

#[test]
fn recovery_from_a_lagging_survivor_loses_only_what_it_lacks() {
    run_scenario_with(&create_settings(4, 1, 1), async |scenario| {
        let (cluster, survivor) = (&scenario.cluster, scenario.cluster.get_node(3));
        scenario.append_records(TOPIC, 0..500).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        sleep(Duration::from_secs(1)).await;
        cluster.isolate_node(survivor);
        scenario.append_records(TOPIC, 500..510).await?;
        scenario.client.create_topic("late", 1, &[]).await?;
        scenario.create_fork("lost", TOPIC).await?;
        scenario.append_records("lost", 7000..7010).await?;
        [1, 2].iter().for_each(|&node_id| cluster.get_node(node_id).destroy());
        cluster.get_network().heal_links(1.0);
        sleep(3 * REBUILD_TIMEOUT).await;

        for (lost_node_ids, expected) in
            [(&[1][..], "node 2 is down"), (&[1, 2, 4], "node 4 is up")]
        {
            let error = recover_cluster(scenario, survivor, lost_node_ids, true).await.unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
        let groups = recover_cluster(scenario, survivor, &[1, 2], false).await?;
        let summaries = groups.iter().map(|g| (g.shard_id, g.survivor_id, g.is_survivor_suspect));
        assert_eq!(Vec::from_iter(summaries), [(None, 3, false), (Some(0), 3, false)]);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(survivor.get_cluster_status().await?.shards[0].leader, None);

        assert_eq!(recover_cluster(scenario, survivor, &[1, 2], true).await?, groups);
        scenario.append_records(TOPIC, 600..610).await?;
        scenario.join_spare_nodes().await?;
        scenario.wait_until_vacant(survivor, 1).await?;
        wait_until(TIMEOUT, async || {
            let status = survivor.get_cluster_status().await?;
            ensure!(count_replicas(&status, 5) == 2 && status.moves.is_empty(), "{status:?}");
            Ok(())
        })
        .await?;

        survivor.destroy();
        scenario.check_records(TOPIC, (0..500).chain(600..610)).await?;
        scenario.check_records(FORK, 0..500).await?;
        // The topic comes back from the cluster map of node 4. The fork's name is free again.
        scenario.append_records("late", 0..10).await?;
        scenario.create_fork("lost", "late").await?;
        scenario.check_records("lost", 0..10).await
    });
}

/// The intact replica cannot know whether the other two committed more without it.
#[test]
fn dead_node_and_wiped_replica_wait_for_the_operator() {
    run_scenario_with(&create_settings(4, 0, 1), async |scenario| {
        let (cluster, intact) = (&scenario.cluster, scenario.cluster.get_node(1));
        scenario.append_records(TOPIC, 0..500).await?;
        cluster.get_node(2).destroy();
        cluster.get_node(3).host.erase_disk();
        cluster.start_servers()?;
        sleep(3 * REBUILD_TIMEOUT).await;
        assert_eq!(intact.get_cluster_status().await?.shards[0].leader, None);

        let groups = recover_cluster(scenario, cluster.get_node(4), &[2], true).await?;
        assert!(
            groups.len() == 2 && groups.iter().all(|group| group.survivor_id == 1),
            "{groups:?}"
        );
        scenario.wait_until_vacant(intact, 2).await?;
        cluster.wait_until_healthy().await?;
        intact.destroy();
        scenario.check_records(TOPIC, 0..500).await
    });
}

#[test]
fn dead_node_that_was_replaced_is_not_needed_to_recover_a_wiped_replica() {
    run_scenario_with(&create_settings(4, 0, 1), async |scenario| {
        let cluster = &scenario.cluster;
        scenario.append_records(TOPIC, 0..500).await?;
        cluster.get_node(2).destroy();
        scenario.wait_until_vacant(cluster.get_node(1), 2).await?;
        cluster.get_node(3).host.erase_disk();
        cluster.start_servers()?;
        cluster.wait_until_healthy().await?;
        cluster.get_node(1).destroy();
        scenario.check_records(TOPIC, 0..500).await
    });
}

/// The catalog survives whole, and so knows offsets that the shard's survivor never had.
#[test]
fn recovery_drops_forks_of_lost_records_and_trims_no_new_record() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (cluster, client) = (&scenario.cluster, &scenario.client);
        let (topic, replicas) = &scenario.create_topic_outside_controller().await?;
        let (survivor, lost_ids) = (cluster.get_node(replicas[0]), &replicas[1..]);
        scenario.append_records(topic, 0..100).await?;
        scenario.create_fork("whole", topic).await?;
        sleep(Duration::from_secs(1)).await;
        survivor.host.cut_power();
        scenario.append_records(topic, 100..200).await?;
        scenario.create_fork("cut", topic).await?;
        client.delete_records(&get_partition(topic), 150).await?;
        lost_ids.iter().for_each(|&node_id| cluster.get_node(node_id).destroy());
        survivor.start_server()?;

        let groups =
            wait_until(TIMEOUT, async || recover_cluster(scenario, survivor, lost_ids, true).await)
                .await?;
        assert_eq!(groups.iter().map(|group| group.dropped_fork_count).sum::<u64>(), 1);
        assert_eq!(Vec::from_iter(groups.iter().flat_map(|group| &group.dropped_forks)), ["cut"]);
        scenario.append_records(topic, 500..600).await?;
        sleep(COLLECTION_TIMEOUT).await;
        // The deletion still holds for the old records.
        scenario.check_records(topic, 500..600).await?;
        scenario.check_records("whole", 0..100).await?;
        let result =
            survivor.execute_admin(AdminRequest::DescribeFork { name: "cut".into() }).await;
        assert!(result.is_err(), "{result:?}");
        Ok(())
    });
}
