//! Branches: their names, their lease, their groups, and their atomicity under faults.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::AdminErrorKind;
use forklog_client::protocol::messages::{ConsumerGroupHeartbeatRequest, GroupId};
use forklog_client::{Connection, ForkOptions, ResponseError, check_error_code};
use forklog_simulator::{
    ClusterSettings, Fault, FaultSettings, Nemesis, RECOVERY_TIMEOUT, wait_until,
};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

const OUTPUT: &str = "output";

/// Returns the scenario as the new branch's credential sees it.
pub async fn create_branch(parent: &Scenario, mut options: Value) -> Result<Scenario> {
    options["password"] = PASSWORD.into();
    parent.execute_json(json!({"create_branch": options})).await?;
    Ok(parent.log_in(&format!("branch/{}", options["name"].as_str().expect("it has a name"))))
}

fn list_texts(items: &Value, field: &str) -> Vec<String> {
    let items = items.as_array().expect("it is a list");
    items.iter().map(|item| item[field].as_str().expect("it is a text").into()).collect()
}

async fn list_fork_names(scenario: &Scenario) -> Result<Vec<String>> {
    let page = scenario.execute_json(json!({"list_forks": {"limit": 10_000}})).await?;
    Ok(list_texts(&page["forks"], "name"))
}

#[test]
fn names_denote_the_forks_of_the_branch_and_nothing_else() {
    run_scenario(async |production| {
        production.client.create_topic("hidden", 1, &[]).await?;
        production.append_records(TOPIC, 0..20).await?;
        let branch = create_branch(production, json!({"name": "storm", "topics": [TOPIC]})).await?;
        production.append_records(TOPIC, 20..30).await?;
        branch.append_records(TOPIC, 100..110).await?;
        // The name of a production topic that the branch cannot see is free in it.
        branch.client.create_topic("hidden", 3, &[]).await?;
        branch.append_records("hidden", 200..300).await?;
        branch.create_fork(FORK, TOPIC).await?;

        let child = create_branch(&branch, json!({"name": "worse-storm"})).await?;
        child.append_records("hidden", 300..310).await?;
        production.restart_cluster().await?;
        branch.check_records(TOPIC, (0..20).chain(100..110)).await?;
        branch.check_records("hidden", 200..300).await?;
        production.check_records(TOPIC, 0..30).await?;
        production.check_records("hidden", []).await?;
        production.check_records("storm:hidden", 200..300).await?;
        assert_eq!(list_fork_names(&child).await?, [TOPIC, "hidden", FORK]);

        production.execute_json(json!({"drop_branch": {"name": "storm"}})).await?;
        sleep(COLLECTION_TIMEOUT).await;
        child.check_records(FORK, (0..20).chain(100..110)).await?;
        child.check_records("hidden", 200..310).await?;
        production.execute_json(json!({"drop_branch": {"name": "worse-storm"}})).await?;
        production.client.delete_topic(TOPIC).await?;
        production.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn failed_creation_leaves_no_fork() {
    run_scenario(async |scenario| {
        scenario.client.create_topic(OUTPUT, 1, &[]).await?;
        let quotas = json!({"live_forks": 2});
        let agent = scenario
            .create_user(
                "planner",
                json!({"role": "agent", "grants": {"read": ["*"]}, "quotas": quotas}),
            )
            .await?;
        // The catalog finds the quota exhausted only at the second fork.
        let result =
            create_branch(&agent, json!({"name": "storm", "topics": [TOPIC, OUTPUT]})).await;
        assert!(result.is_err_and(|error| error.to_string().contains("live_forks=2")));
        assert_eq!(list_fork_names(scenario).await?, Vec::<String>::new());
        create_branch(&agent, json!({"name": "storm", "topics": [OUTPUT]})).await.map(drop)
    });
}

#[test]
fn use_of_one_topic_renews_the_branch_and_its_end_closes_connections() {
    const LEASE: Duration = Duration::from_secs(10);
    run_scenario(async |production| {
        production.client.create_topic(OUTPUT, 1, &[]).await?;
        let options =
            json!({"name": "storm", "topics": [TOPIC, OUTPUT], "lease_ms": LEASE.as_millis()});
        let branch = create_branch(production, options).await?;
        for _ in 0..6 {
            sleep(LEASE / 2).await;
            branch.check_records(TOPIC, []).await?;
        }
        branch.check_records(OUTPUT, []).await?;
        let connection = branch.connect(&production.cluster.nodes[0]).await?;
        sleep(LEASE * 3 / 2).await;
        assert!(connection.is_closed());
        assert_eq!(list_fork_names(production).await?, Vec::<String>::new());
        let events = production
            .execute_json(json!({"list_audit_events": {"after_sequence": 2, "limit": 9}}))
            .await?;
        assert_eq!(list_texts(&events, "action"), ["branch.create", "branch.expire"]);
        branch.expect_refused_login().await
    });
}

#[test]
fn old_connection_never_reaches_a_new_branch_of_the_same_name() {
    run_scenario_with_name_reuse(async |production| {
        let options = json!({"name": "storm", "topics": [TOPIC]});
        let branch = create_branch(production, options.clone()).await?;
        let partition = get_partition(TOPIC);
        let connection = branch.client.get_leader_connection(&partition).await?;
        let batch = branch.prepare_batch(0..10).await?;
        production.execute_json(json!({"drop_branch": {"name": "storm"}})).await?;
        let successor = create_branch(production, options).await?;
        assert!(connection.produce(&partition, batch).await.is_err());
        successor.check_records(TOPIC, []).await
    });
}

#[test]
fn groups_start_from_copied_offsets_capped_at_the_fork_point() {
    run_scenario(async |production| {
        let commit_offset = async |scenario: &Scenario, group_id, offset| {
            scenario
                .client
                .commit_group_offsets(group_id, &[(get_partition(TOPIC), offset)].into())
                .await
        };
        let fetch_offsets = async |scenario: &Scenario| {
            let mut offsets = Vec::new();
            for group_id in ["router-behind", "router-ahead", "billing"] {
                let named = scenario
                    .client
                    .fetch_group_offsets(group_id, Some(&[get_partition(TOPIC)]))
                    .await?;
                assert_eq!(named, scenario.client.fetch_group_offsets(group_id, None).await?);
                offsets.push(named.into_values().next());
            }
            anyhow::Ok(offsets)
        };
        production.append_records(TOPIC, 0..25).await?;
        for (group_id, offset) in [("router-behind", 7), ("router-ahead", 45), ("billing", 9)] {
            commit_offset(production, group_id, offset).await?;
        }
        let options = json!({"name": "storm", "topics": [TOPIC], "copy_groups": ["router-*"]});
        let branch = create_branch(production, options).await?;
        commit_offset(production, "router-behind", 50).await?;
        assert_eq!(fetch_offsets(&branch).await?, [Some(7), Some(25), None]);

        branch.append_records(TOPIC, 100..130).await?;
        commit_offset(&branch, "router-behind", 33).await?;
        let child = create_branch(&branch, json!({"name": "child", "copy_groups": ["*"]})).await?;
        let empty = create_branch(&branch, json!({"name": "empty"})).await?;
        production.restart_cluster().await?;
        assert_eq!(fetch_offsets(&branch).await?, [Some(33), Some(25), None]);
        assert_eq!(fetch_offsets(&child).await?, [Some(33), Some(25), None]);
        assert_eq!(fetch_offsets(&empty).await?, [None; 3]);
        assert_eq!(fetch_offsets(production).await?, [Some(50), Some(45), Some(9)]);
        Ok(())
    });
}

#[test]
fn copied_offset_of_minus_one_is_no_offset() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..5).await?;
        let offsets = [(get_partition(TOPIC), -1)].into();
        production.client.commit_group_offsets("router", &offsets).await?;
        let options = json!({"name": "storm", "topics": [TOPIC], "copy_groups": ["router"]});
        let branch = create_branch(production, options).await?;
        let offsets = branch.client.fetch_group_offsets("router", None).await?;
        assert!(offsets.is_empty(), "{offsets:?}");
        Ok(())
    });
}

#[test]
fn continuous_branch_follows_production_and_only_production_can_promote_it() {
    run_scenario(async |production| {
        production
            .client
            .alter_configs(TOPIC, &[("fork.promote.enable".into(), Some("true".into()))])
            .await?;
        let branch = create_branch(
            production,
            json!({"name": "live", "topics": [TOPIC], "mode": "continuous"}),
        )
        .await?;
        production.append_records(TOPIC, 0..10).await?;
        branch.append_records(TOPIC, 100..110).await?;
        branch.check_records(TOPIC, (0..10).chain(100..110)).await?;
        let error = branch
            .execute_json(json!({"promote_fork": {"name": TOPIC, "check": "none"}}))
            .await
            .unwrap_err();
        assert_eq!(get_error_kind(&error), Some(AdminErrorKind::Forbidden));
        let options = ForkOptions { lease_ms: Some(-1), ..ForkOptions::new(TOPIC) };
        assert_eq!(
            branch.client.create_fork(FORK, &options).await.unwrap_err().get_code(),
            Some(ResponseError::InvalidConfig)
        );
        production.check_records(TOPIC, 0..10).await?;
        production
            .execute_json(json!({"promote_fork": {"name": "live:events", "check": "none"}}))
            .await?;
        let events = production
            .execute_json(json!({"list_audit_events": {"after_sequence": 2, "limit": 9}}))
            .await?;
        assert_eq!(list_texts(&events, "action"), ["branch.create", "fork.promote"]);
        production.check_records(TOPIC, (0..10).chain(100..110)).await
    });
}

/// Repeats the drop until the branch is known to be gone.
async fn drop_branch(scenario: &Scenario, name: &str) -> Result<()> {
    wait_until(RECOVERY_TIMEOUT, async || {
        match scenario.execute_json(json!({"drop_branch": {"name": name}})).await {
            Err(error) if get_error_kind(&error) != Some(AdminErrorKind::NotFound) => Err(error),
            _ => Ok(()),
        }
    })
    .await
}

/// Creates a branch and its child, writes to both and drops both. Every step is repeated until it
/// is acknowledged.
async fn run_branch_life(production: &Scenario, name: &str) -> Result<()> {
    let create = async |parent: &Scenario, options: Value| {
        wait_until(RECOVERY_TIMEOUT, async || create_branch(parent, options.clone()).await).await
    };
    let branch =
        create(production, json!({"name": name, "topics": [TOPIC, OUTPUT], "copy_groups": ["*"]}))
            .await?;
    branch.append_records(OUTPUT, 100..120).await?;
    let child_name = format!("{name}-child");
    let child = create(&branch, json!({"name": child_name, "copy_groups": ["*"]})).await?;
    branch.append_records(TOPIC, 200..210).await?;
    branch.check_records(TOPIC, (0..30).chain(200..210)).await?;
    drop_branch(production, name).await?;
    branch.expect_refused_login().await?;
    child.append_records(OUTPUT, 300..310).await?;
    child.check_records(TOPIC, 0..30).await?;
    child.check_records(OUTPUT, (100..120).chain(300..310)).await?;
    let offsets = wait_until(RECOVERY_TIMEOUT, async || {
        Ok(child.client.fetch_group_offsets("router", None).await?)
    })
    .await?;
    assert_eq!(offsets, [(get_partition(TOPIC), 7)].into());
    drop_branch(production, &child_name).await
}

/// A listing is one read of the catalog, so it has both forks of a branch or neither.
async fn check_listings(scenario: &Scenario) -> Result<()> {
    loop {
        sleep(Duration::from_millis(20)).await;
        let mut topics = BTreeMap::<_, Vec<_>>::new();
        let names = list_fork_names(scenario).await.unwrap_or_default();
        for (branch, topic) in names.iter().filter_map(|name| name.split_once(':')) {
            topics.entry(branch).or_default().push(topic);
        }
        ensure!(
            topics.values().all(|topics| *topics == [TOPIC, OUTPUT]),
            "a branch is partial: {names:?}"
        );
    }
}

#[test]
fn branches_are_atomic_and_private_under_faults() {
    let faults = FaultSettings {
        enabled_faults: Fault::list_all().collect(),
        injection_duration: Duration::from_secs(40),
        max_interval_ms: 3000,
        max_fault_duration_ms: 3000,
        node_lane_count: 1,
    };
    run_scenario_with(&ClusterSettings::default(), async |production| {
        production.client.create_topic(OUTPUT, 2, &[]).await?;
        production.append_records(TOPIC, 0..30).await?;
        production
            .client
            .commit_group_offsets("router", &[(get_partition(TOPIC), 7)].into())
            .await?;
        let (is_injecting, life_count) = (Cell::new(true), Cell::new(0));
        let run_lives = async || {
            while is_injecting.get() {
                run_branch_life(
                    production,
                    &format!("b{}", life_count.replace(life_count.get() + 1)),
                )
                .await?;
                sleep(Duration::from_millis(200)).await;
            }
            anyhow::Ok(())
        };
        let inject_faults = async {
            Nemesis::new(&production.cluster, &faults).inject_faults().await?;
            is_injecting.set(false);
            anyhow::Ok(())
        };
        tokio::select! {
            biased;
            result = check_listings(production) => result?,
            result = futures::future::try_join(try_join_all([(); 3].map(|()| run_lives())), inject_faults) => drop(result?),
        }
        ensure!(life_count.get() >= 6, "only {} branches were created", life_count.get());
        production.cluster.wait_until_healthy().await?;
        production.check_records(TOPIC, 0..30).await?;
        production.check_records(OUTPUT, []).await?;
        assert_eq!(list_fork_names(production).await?, Vec::<String>::new());

        // Retries added no event, and faults lost none.
        let mut events = Vec::new();
        loop {
            let request =
                json!({"list_audit_events": {"after_sequence": 2 + events.len(), "limit": 100}});
            let page = production.execute_json(request).await?;
            let event_count = events.len();
            events
                .extend(list_texts(&page, "action").into_iter().zip(list_texts(&page, "resource")));
            if events.len() == event_count {
                break;
            }
        }
        // The injected membership changes are audited too.
        events.retain(|(action, _)| {
            !action.starts_with("node.")
                && action != "cluster.confirm_disks"
                && action != "shard.split"
        });
        events.sort();
        let names = (0..life_count.get())
            .flat_map(|index| [format!("b{index}"), format!("b{index}-child")]);
        let mut expected = Vec::from_iter(names.flat_map(|name| {
            ["branch.create", "branch.drop"].map(|action| (action.to_owned(), name.clone()))
        }));
        expected.sort();
        assert_eq!(events, expected);
        Ok(())
    });
}

#[test]
fn lag_of_a_branch_counts_from_copied_offsets_until_its_own_commit() {
    run_scenario(async |production| {
        let partition = get_partition(TOPIC);
        production.append_records(TOPIC, 0..50).await?;
        production.client.commit_group_offsets("router", &[(partition.clone(), 10)].into()).await?;
        let options = json!({"name": "storm", "topics": [TOPIC], "copy_groups": ["router"]});
        let branch = create_branch(production, options).await?;
        let request = json!({"get_group_lag": {"group_id": "router"}});
        assert_eq!(branch.execute_json(request.clone()).await?[0]["lag"], 40);
        branch.client.commit_group_offsets("router", &[(partition, 45)].into()).await?;
        let lags = branch.execute_json(request).await?;
        assert_eq!((&lags[0]["lag"], lags.get(1)), (&json!(5), None));
        Ok(())
    });
}

#[test]
fn members_of_a_branch_group_may_have_overlapping_subscriptions() {
    run_scenario(async |production| {
        production.client.create_topic(OUTPUT, 1, &[]).await?;
        let options = json!({"name": "storm", "topics": [TOPIC, OUTPUT]});
        let branch = create_branch(production, options).await?;
        for scenario in [production, &branch] {
            for topics in [&[TOPIC][..], &[OUTPUT], &[TOPIC, OUTPUT]] {
                let names = topics.iter().copied().map(create_topic_name).collect();
                let request = &ConsumerGroupHeartbeatRequest::default()
                    .with_group_id(GroupId("router".into()))
                    .with_member_id(topics.join("-").into())
                    .with_rebalance_timeout_ms(60_000)
                    .with_subscribed_topic_names(Some(names));
                let join_group = |connection: Connection| async move {
                    check_error_code(connection.send(request).await?.error_code, None)
                };
                scenario.client.retry_on_coordinator("router", join_group).await?;
            }
        }
        Ok(())
    });
}

#[test]
fn branch_sees_the_parent_of_a_private_fork_under_its_own_name() {
    run_scenario(async |production| {
        let branch = create_branch(production, json!({"name": "storm", "topics": [TOPIC]})).await?;
        for (name, parent) in [("draft", TOPIC), (FORK, "draft")] {
            let configs = json!({"fork.promote.enable": "true"});
            let request = json!({"name": name, "parent": parent, "configs": configs});
            branch.execute_json(json!({"create_fork": request})).await?;
        }
        let diff = json!({"diff_fork": {"name": FORK, "first_partition": 0, "partition_limit": 1, "record_limit": 0, "max_bytes": 1}});
        for request in [diff, json!({"promote_fork": {"name": FORK, "check": "none"}})] {
            assert_eq!(branch.execute_json(request).await?["parent_name"], "draft");
        }
        assert_eq!(
            branch.client.describe_configs(FORK).await?["fork.parent"].value.as_deref(),
            Some("draft")
        );
        Ok(())
    });
}

#[test]
fn errors_name_a_topic_as_the_branch_addresses_it() {
    run_scenario(async |production| {
        let branch = create_branch(production, json!({"name": "storm", "topics": [TOPIC]})).await?;
        branch.create_fork("draft", TOPIC).await?;
        branch.create_fork(FORK, "draft").await?;
        branch.client.delete_topic("draft").await?;
        let append = json!({"name": TOPIC, "partition": 9, "records": [{}], "expected_offset": 0});
        for (request, expected) in [
            (json!({"describe_topic": {"name": "missing"}}), "is named missing"),
            (json!({"append_records": append}), "partition 9"),
            (json!({"promote_fork": {"name": FORK}}), "its parent draft was dropped"),
        ] {
            let message = branch.execute_json(request).await.unwrap_err().to_string();
            assert!(message.contains(expected) && !message.contains("storm:"), "{message}");
        }
        Ok(())
    });
}
