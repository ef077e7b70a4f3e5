//! Forced recoveries whose survivor has abandoned entries, or that overlap other requests.

use forklog_client::ForkOptions;
use forklog_client::protocol::messages::CreateTopicsRequest;
use forklog_client::protocol::messages::create_topics_request::CreatableTopic;
use futures::future::{join, join_all};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::lost_majority::recover_cluster;
use super::*;

async fn describe_fork(scenario: &Scenario, name: &str) -> Result<Option<Value>> {
    let page = scenario.execute_json(json!({"list_forks": {"limit": 100}})).await?;
    let mut forks = page["forks"].as_array().into_iter().flatten();
    Ok(forks.find(|fork| fork["name"] == name).cloned())
}

#[test]
fn recovery_discards_the_abandoned_entries_of_a_former_controller_leader() {
    run_scenario_with(&create_settings(4, 0, 1), async |scenario| {
        let (cluster, observer) = (&scenario.cluster, scenario.cluster.get_node(4));
        sleep(Duration::from_secs(5)).await;
        let leader_id = observer.get_cluster_status().await?.controller_leader.unwrap();
        let lost_ids = Vec::from_iter((1..=3).filter(|node_id| *node_id != leader_id));
        let (survivor, lost_nodes) =
            (cluster.get_node(leader_id), lost_ids.iter().map(|&id| cluster.get_node(id)));
        lost_nodes.clone().for_each(|node| node.host.get_disk().set_hung(true));
        let create_draft = async |index| {
            let topic = CreatableTopic::default()
                .with_name(create_topic_name(&format!("draft-{index}")))
                .with_num_partitions(1)
                .with_replication_factor(-1);
            let request = CreateTopicsRequest::default().with_topics(vec![topic]);
            anyhow::Ok(scenario.connect(survivor).await?.send(&request).await?)
        };
        let drafts = timeout(Duration::from_millis(300), join_all((0..20).map(create_draft)));
        assert!(drafts.await.is_err(), "the creations ended without a quorum");
        for node in lost_nodes.clone().chain([survivor]) {
            node.host.cut_power();
            node.host.get_disk().set_hung(false);
        }
        lost_nodes.clone().try_for_each(Node::start_server)?;
        scenario.client.create_topic("invoices", 1, &[]).await?;
        sleep(Duration::from_secs(1)).await;
        lost_nodes.for_each(Node::destroy);
        survivor.start_server()?;
        sleep(Duration::from_secs(3)).await;

        recover_cluster(scenario, observer, &lost_ids, true).await?;
        sleep(Duration::from_secs(3)).await;
        let topics =
            scenario.execute_json(json!({"list_topics": {"limit": 100}})).await?.to_string();
        assert!(topics.contains("invoices") && !topics.contains("draft"), "{topics}");
        Ok(())
    });
}

#[test]
fn recovery_drops_a_fork_whose_prefix_the_survivor_has_with_abandoned_records() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (cluster, (topic, replicas)) =
            (&scenario.cluster, &scenario.create_topic_outside_controller().await?);
        let (survivor, lost_ids) = (cluster.get_node(replicas[0]), &replicas[1..]);
        let lost_nodes = lost_ids.iter().map(|&node_id| cluster.get_node(node_id));
        let partition = &get_partition(topic);
        let get_leader = async || {
            scenario.client.invalidate_topic_metadata(topic);
            anyhow::Ok(scenario.client.try_get_topic_metadata(topic).await?.get_leader(0)? as u32)
        };
        scenario.append_records(topic, 0..10).await?;
        scenario.create_fork("whole", topic).await?;
        // Each other leader is stopped in turn, until the survivor leads.
        while let leader_id = wait_until(TIMEOUT, &get_leader).await?
            && leader_id != survivor.get_id()
        {
            cluster.get_node(leader_id).shut_down().await;
            cluster.start_servers()?;
            cluster.wait_until_healthy().await?;
        }
        let (connection, batch) =
            (scenario.connect(survivor).await?, scenario.prepare_batch(100..110).await?);
        cluster.isolate_node(survivor);
        assert!(connection.produce(partition, batch).await.is_err());
        survivor.host.kill_process();
        cluster.get_network().heal_links(1.0);
        scenario.append_records(topic, 10..13).await?;
        scenario.create_fork("replaced", topic).await?;
        lost_nodes.for_each(Node::destroy);
        survivor.start_server()?;

        let groups =
            wait_until(TIMEOUT, async || recover_cluster(scenario, survivor, lost_ids, true).await)
                .await?;
        assert_eq!(Vec::from_iter(groups.iter().flat_map(|g| &g.dropped_forks)), ["replaced"]);
        scenario.check_records("whole", 0..10).await?;
        // The survivor cannot know that these were never acknowledged.
        scenario.check_records(topic, (0..10).chain(100..110)).await
    });
}

/// Destroys the controller's two voters outside a topic's shard, and returns the topic, the
/// remaining voter and the lost IDs. The topic has a shared fork.
async fn lose_controller_majority(scenario: &Scenario) -> Result<(String, &Node, Vec<u32>)> {
    let (topic, replicas) = scenario.create_topic_outside_controller().await?;
    scenario.create_user("reviewer", json!({"role": "agent"})).await?;
    scenario.create_fork("shared", &topic).await?;
    let share = json!({"name": "shared", "added_users": ["reviewer"], "removed_users": []});
    scenario.execute_json(json!({"share_fork": share})).await?;
    sleep(Duration::from_secs(2)).await;
    let survivor_id = replicas[0].min(3);
    let lost_ids = Vec::from_iter((1..=3).filter(|node_id| *node_id != survivor_id));
    lost_ids.iter().for_each(|&node_id| scenario.cluster.get_node(node_id).destroy());
    sleep(Duration::from_secs(3)).await;
    Ok((topic, scenario.cluster.get_node(survivor_id), lost_ids))
}

#[test]
fn fork_that_is_created_during_a_recovery_gets_no_id_of_a_lost_entry() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (topic, survivor, lost_ids) = &lose_controller_majority(scenario).await?;
        let options = ForkOptions::new(topic);
        let (recovery, creation) = join(
            recover_cluster(scenario, survivor, lost_ids, true),
            scenario.client.create_fork(FORK, &options),
        )
        .await;
        recovery?;
        creation?;
        let fork = describe_fork(scenario, FORK).await?.unwrap();
        assert!(fork["id"].as_u64() > Some(1 << 28), "{fork}");
        Ok(())
    });
}

#[test]
fn recovery_that_a_crash_interrupts_still_withdraws_the_shares() {
    run_scenario_with(&create_settings(7, 0, 7), async |scenario| {
        let (_, survivor, lost_ids) = &lose_controller_majority(scenario).await?;
        let crash_after_force = async {
            while survivor.get_cluster_status().await?.controller_leader.is_none() {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(500)).await;
            survivor.host.cut_power();
            anyhow::Ok(())
        };
        join(recover_cluster(scenario, survivor, lost_ids, true), crash_after_force).await.1?;
        survivor.start_server()?;
        sleep(Duration::from_secs(5)).await;
        recover_cluster(scenario, survivor, lost_ids, true).await?;
        assert_eq!(describe_fork(scenario, "shared").await?.unwrap()["shared_with"], json!([]));
        Ok(())
    });
}
