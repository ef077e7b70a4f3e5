//! A revoked agent creates no further fork, and a recursive drop ends a whole tree.

use std::time::Duration;

use anyhow::Result;
use forklog_api::AdminErrorKind;
use forklog_client::FetchOptions;
use forklog_simulator::ClusterSettings;
use futures::future::join;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

fn create_agent_settings(name: &str, topics: &[&str]) -> Value {
    json!({"name": name, "role": "agent", "grants": {"read": topics}})
}

async fn create_agent(admin: &Scenario, name: &str, topics: &[&str]) -> Result<Scenario> {
    admin.create_user(name, create_agent_settings(name, topics)).await
}

async fn set_read_grant(admin: &Scenario, name: &str, topics: &[&str]) -> Result<Value> {
    let settings = create_agent_settings(name, topics);
    admin.execute_json(json!({"alter_user": {"settings": settings}})).await
}

async fn set_share(owner: &Scenario, name: &str, user: &str, is_shared: bool) -> Result<Value> {
    let mut share = json!({"name": name, "added_users": [], "removed_users": []});
    share[if is_shared { "added_users" } else { "removed_users" }] = json!([user]);
    owner.execute_json(json!({"share_fork": share})).await
}

async fn create_branch(owner: &Scenario, name: &str, parent: Option<&str>) -> Result<Scenario> {
    let options = json!({"name": name, "parent": parent, "topics": [TOPIC], "password": PASSWORD});
    owner.execute_json(json!({"create_branch": options})).await?;
    Ok(owner.log_in(&format!("branch/{name}")))
}

async fn drop_tree(sender: &Scenario, name: &str) -> Result<Value> {
    sender.execute_json(json!({"drop_fork_tree": {"name": name}})).await
}

async fn list_fork_names(admin: &Scenario) -> Result<Vec<Value>> {
    let page = admin.execute_json(json!({"list_forks": {"limit": 1000}})).await?;
    Ok(page["forks"].as_array().unwrap().iter().map(|fork| fork["name"].clone()).collect())
}

fn expect_revoked<T>(result: Result<T>) {
    let error = result.err().expect("the creation succeeded");
    assert!(error.to_string().contains("may no longer read"), "{error}");
}

#[test]
fn agent_without_its_grant_creates_no_fork_or_branch() {
    run_scenario(async |admin| {
        admin.append_records(TOPIC, 0..10).await?;
        let agent = create_agent(admin, "planner", &[TOPIC]).await?;
        agent.create_fork(FORK, TOPIC).await?;
        let branch = create_branch(&agent, "storm", None).await?;
        branch.client.create_topic("scratch", 1, &[]).await?;
        set_read_grant(admin, "planner", &[]).await?;

        expect_revoked(agent.create_fork("child", FORK).await);
        expect_revoked(agent.create_fork("child", "storm:events").await);
        expect_revoked(create_branch(&agent, "calm", Some("storm")).await);
        expect_revoked(branch.create_fork("child", TOPIC).await);
        expect_revoked(create_branch(&branch, "calm", Some("storm")).await);
        branch.create_fork("scratch-copy", "scratch").await?;
        agent.check_records(FORK, 0..10).await?;

        set_read_grant(admin, "planner", &[TOPIC]).await?;
        agent.create_fork("child", FORK).await
    });
}

#[test]
fn share_permits_forks_only_while_it_leads_to_a_grant() {
    run_scenario(async |admin| {
        let owner = create_agent(admin, "planner", &[TOPIC]).await?;
        let sharee = create_agent(admin, "reviewer", &[]).await?;
        owner.create_fork(FORK, TOPIC).await?;
        set_share(&owner, FORK, "reviewer", true).await?;
        sharee.create_fork("dropped", FORK).await?;
        sharee.create_fork("copy", "dropped").await?;
        sharee.client.delete_topic("dropped").await?;
        sharee.create_fork("permitted", "copy").await?;

        set_share(&owner, FORK, "reviewer", false).await?;
        expect_revoked(sharee.create_fork("refused", "copy").await);

        set_share(&owner, FORK, "reviewer", true).await?;
        set_share(&sharee, "copy", "planner", true).await?;
        set_read_grant(admin, "planner", &[]).await?;
        expect_revoked(sharee.create_fork("refused", FORK).await);
        expect_revoked(owner.create_fork("refused", "copy").await);

        admin.create_fork("excerpt", TOPIC).await?;
        set_share(admin, "excerpt", "planner", true).await?;
        owner.create_fork("own-excerpt", "excerpt").await
    });
}

#[test]
fn recursive_drop_ends_all_descendants_or_none() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |admin| {
        admin.append_records(TOPIC, 0..10).await?;
        let owner = create_agent(admin, "planner", &[TOPIC]).await?;
        let sharee = create_agent(admin, "reviewer", &[]).await?;
        for (name, parent) in [(FORK, TOPIC), ("other", TOPIC), ("a", FORK), ("b", "a"), ("c", "a")]
        {
            owner.create_fork(name, parent).await?;
        }
        owner.client.delete_topic("a").await?;
        set_share(&owner, "c", "reviewer", true).await?;
        sharee.create_fork("d", "c").await?;
        let error = drop_tree(&owner, FORK).await.unwrap_err();
        assert_eq!(get_error_kind(&error), Some(AdminErrorKind::Forbidden), "{error}");
        assert!(drop_tree(admin, TOPIC).await.unwrap_err().to_string().contains("not a fork"));

        let (node, partition) = (&admin.cluster.replay_nodes[0], get_partition("d"));
        let connection = sharee.connect(node).await?;
        connection.fetch(&partition, 0, FetchOptions::default()).await?;
        assert_eq!(drop_tree(admin, FORK).await?, 4);
        assert!(connection.fetch(&partition, 0, FetchOptions::default()).await.is_err());
        assert_eq!(list_fork_names(admin).await?, ["other"]);
        owner.check_records("other", 0..10).await
    });
}

#[test]
fn concurrent_creations_and_drops_leave_no_descendant() {
    run_scenario(async |admin| {
        let agent = create_agent(admin, "planner", &[TOPIC]).await?;
        agent.create_fork(FORK, TOPIC).await?;
        agent.create_fork("chain-0", FORK).await?;
        let extend_chain = async {
            for index in 1..1000 {
                let parent = format!("chain-{}", index - 1);
                agent.create_fork(&format!("chain-{index}"), &parent).await?;
                agent.client.delete_topic(&parent).await?;
            }
            anyhow::Ok(())
        };
        let drop_later = async {
            sleep(Duration::from_millis(200)).await;
            drop_tree(admin, FORK).await
        };
        let (chain_result, drop_result) = join(extend_chain, drop_later).await;
        assert!(drop_result?.as_u64() >= Some(2));
        assert!(chain_result.is_err());
        assert!(list_fork_names(admin).await?.is_empty());
        Ok(())
    });
}
