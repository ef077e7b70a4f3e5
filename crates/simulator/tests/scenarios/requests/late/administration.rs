//! Every administration request. HTTP and MCP send the same ones.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use forklog_api::{AdminErrorKind, AdminRequest};
use forklog_simulator::ClusterSettings;
use serde_json::{Value, json};

use super::{Sender, execute_all, send_json};
use crate::scenario::*;

const READ_ONLY_REQUESTS: &str = "cluster_status list_topics describe_topic get_traffic \
    read_records wait_for_records search_records diff_fork get_group_lag list_forks describe_fork \
    get_fork_usage list_branches describe_branch list_users describe_user list_audit_events \
    describe_append_configs describe_partitions get_throughput diff_content query_records";
/// These check their own precondition when they run, and success ends it permanently.
const SELF_CHECKING_REQUESTS: &str =
    "init_cluster recover_cluster confirm_disks move_store split_shard";
/// No request undoes these, so a late one replaces no later decision.
const IRREVOCABLE_REQUESTS: &str = "claim_objects";

fn create_fork(name: &str, parent: &str) -> Value {
    json!({"create_fork": {"name": name, "parent": parent}})
}

fn drop_name(kind: &str, name: &str) -> Value {
    json!({format!("drop_{kind}"): {"name": name}})
}

/// Each request that changes something, with the requests that make a delayed copy outdated.
fn list_cases() -> Vec<(Value, Vec<Value>)> {
    let settings = |role| json!({"name": "intern", "role": role});
    let create_user = json!({"create_user": {"settings": settings("agent"), "password": PASSWORD}});
    let create_branch = json!({"create_branch": {"name": "storm", "topics": [TOPIC]}});
    let reuse_fork = || vec![drop_name("fork", FORK), create_fork(FORK, TOPIC)];
    let reuse_user = || vec![drop_name("user", "intern"), create_user.clone()];
    let reuse_branch = || vec![drop_name("branch", "storm"), create_branch.clone()];
    let reverse = |requests: Vec<Value>| requests.into_iter().rev().collect();
    let append = |offset| {
        let records = json!([{"value": "what if"}]);
        json!({"append_records": {"name": FORK, "records": records, "expected_offset": offset}})
    };
    let records = json!([{"key": "a"}, {"key": "b"}]);
    let keyed_append =
        json!({"append_keyed_records": {"name": FORK, "records": records, "idempotency_key": "1"}});
    let renew_fork = |lease_ms| json!({"renew_fork": {"name": FORK, "lease_ms": lease_ms}});
    let renew_branch = |lease_ms| json!({"renew_branch": {"name": "storm", "lease_ms": lease_ms}});
    let share = |added: &[&str], removed: &[&str]| json!({"share_fork": {"name": FORK, "added_users": added, "removed_users": removed}});
    let alter_user = |role| json!({"alter_user": {"settings": settings(role)}});
    let reset_password = || json!({"reset_password": {"name": "intern"}});
    let change_node = |verb| json!({format!("{verb}_node"): {"node_id": 4}});
    vec![
        (create_fork(FORK, TOPIC), reverse(reuse_fork())),
        (create_user.clone(), reverse(reuse_user())),
        (create_branch.clone(), reverse(reuse_branch())),
        (create_fork("child", FORK), reuse_fork()),
        (append(0), reuse_fork()),
        (keyed_append, reuse_fork()),
        (json!({"promote_fork": {"name": FORK}}), [reuse_fork(), vec![append(0)]].concat()),
        (renew_fork(600_000), reuse_fork()),
        (renew_fork(600_000), vec![renew_fork(900_000)]),
        (share(&["intern"], &[]), reuse_fork()),
        (share(&["intern"], &[]), reuse_user()),
        (share(&["intern"], &[]), vec![share(&[], &["intern"])]),
        (drop_name("fork", FORK), reuse_fork()),
        (drop_name("fork_tree", FORK), vec![create_fork(FORK, TOPIC)]),
        (renew_branch(600_000), reuse_branch()),
        (renew_branch(600_000), vec![renew_branch(900_000)]),
        (drop_name("branch", "storm"), reuse_branch()),
        (alter_user("admin"), reuse_user()),
        (alter_user("admin"), vec![alter_user("agent")]),
        (reset_password(), reuse_user()),
        (reset_password(), vec![reset_password()]),
        (drop_name("user", "intern"), reuse_user()),
        (change_node("drain"), vec![change_node("drain"), change_node("resume")]),
        (change_node("resume"), vec![change_node("resume"), change_node("drain")]),
        (change_node("remove"), vec![change_node("resume")]),
    ]
}

#[test]
fn every_administration_request_is_read_only_or_has_a_case() {
    // The error lists all variants.
    let error = serde_json::from_value::<AdminRequest>(json!("unknown")).unwrap_err().to_string();
    let kinds = BTreeSet::from_iter(error.split('`').skip(3).step_by(2));
    let cases = list_cases();
    let tested = cases.iter().flat_map(|(request, _)| request.as_object().unwrap().keys());
    let exempt = [READ_ONLY_REQUESTS, SELF_CHECKING_REQUESTS, IRREVOCABLE_REQUESTS]
        .map(str::split_whitespace);
    let classified = tested.map(String::as_str).chain(exempt.into_iter().flatten());
    // It needs a user, and has its own test.
    assert_eq!(kinds, classified.chain(["accept_fork"]).collect());
}

#[test]
fn late_administration_request_of_any_kind_is_refused_until_it_is_repeated() {
    let mut settings = ClusterSettings { node_count: 4, ..ClusterSettings::default() };
    settings.node_config.name_reuse = true;
    run_scenario_with(&settings, async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let sender = Sender::connect(scenario, &scenario.cluster.nodes[0]).await?;
        for (request, later_requests) in list_cases() {
            let send = async |connection: &_| send_json(connection, &request).await.map(drop);
            let result = sender.expect_one_refusal(send, execute_all(scenario, &later_requests));
            result.await.with_context(|| format!("{request} after {later_requests:?}"))?;
        }
        Ok(())
    });
}

#[test]
fn late_acceptance_does_not_cover_a_newer_fork() {
    run_scenario_with_name_reuse(async |scenario| {
        let operator = scenario.create_user("operator", json!({"role": "admin"})).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let sender = Sender::connect(&operator, &scenario.cluster.nodes[0]).await?;
        let request = json!({"accept_fork": {"name": FORK, "owner": "service"}});
        let send = async |connection: &_| send_json(connection, &request).await.map(drop);
        let later_requests = [drop_name("fork", FORK), create_fork(FORK, TOPIC)];
        sender.expect_one_refusal(send, execute_all(scenario, &later_requests)).await
    });
}

#[test]
fn attempt_on_a_new_connection_does_not_run_after_a_final_refusal_of_its_request_id() {
    run_scenario(async |scenario| {
        execute_all(
            scenario,
            &[json!({"create_fork": {"name": "taken", "parent": TOPIC, "lease_ms": -1}})],
        )
        .await?;
        let cases = [
            (drop_name("fork", FORK), AdminErrorKind::NotFound),
            (create_fork("child", FORK), AdminErrorKind::NotFound),
            (create_fork("taken", TOPIC), AdminErrorKind::AlreadyExists),
        ];
        let expect_refusals = async |node| {
            let connection = scenario.connect(node).await?.with_request_id(1);
            for (request, expected_kind) in &cases {
                let error = send_json(&connection, request).await.unwrap_err();
                assert_eq!(get_error_kind(&error.into()), Some(*expected_kind), "{request}");
            }
            anyhow::Ok(())
        };
        expect_refusals(&scenario.cluster.nodes[0]).await?;
        execute_all(scenario, &[create_fork(FORK, TOPIC), drop_name("fork", "taken")]).await?;
        scenario.restart_cluster().await?;
        expect_refusals(&scenario.cluster.nodes[1]).await
    });
}

#[test]
fn late_append_is_refused_by_a_node_whose_map_lacks_the_topic() {
    run_scenario(async |scenario| {
        for (node, name) in scenario.cluster.nodes.iter().zip(["first", "second", "third"]) {
            scenario.cluster.wait_until_healthy().await?;
            let sender = Sender::connect(scenario, node).await?;
            let other = scenario.connect(scenario.cluster.list_other_nodes(node)[0]).await?;
            // A change that is not in the map puts the connection's index above the map's version.
            send_json(&sender.connection, &create_fork(&format!("{name}-fork"), TOPIC)).await?;
            scenario.cluster.isolate_node(node);
            tokio::time::sleep(Duration::from_secs(5)).await;
            other.create_topic(name, 1, &[]).await?;
            other.delete_topic(name).await?;
            other.create_topic(name, 1, &[]).await?;
            let records = json!([{"value": "old"}]);
            let request =
                json!({"append_records": {"name": name, "records": records, "expected_offset": 0}});
            let send = async |connection: &_| send_json(connection, &request).await;
            let result = sender.deliver_after(send, async { Ok(()) }).await?;
            assert!(result.is_err(), "{result:?}");
            scenario.check_records(name, []).await?;
        }
        Ok(())
    });
}
