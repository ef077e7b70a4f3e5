//! Authentication without the controller, revocation, ownership, quotas and connection limits.

use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_api::{AdminErrorKind, AdminRequest};
use forklog_client::protocol::messages::DescribeClusterRequest;
use forklog_client::{FetchOptions, ForkOptions, ResponseError, TopicPartition};
use forklog_simulator::{ClusterSettings, wait_until};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::scenario::*;

/// A changed user's connections close within this time.
const REVOCATION_TIME: Duration = Duration::from_millis(500);
/// A quota on tails applies, or is lifted, within this time.
const METERING_TIME: Duration = Duration::from_secs(2);

async fn create_agent(scenario: &Scenario, name: &str, quotas: Value) -> Result<Scenario> {
    scenario
        .create_user(name, json!({"role": "agent", "grants": {"read": [TOPIC]}, "quotas": quotas}))
        .await
}

async fn create_service(scenario: &Scenario) -> Result<Scenario> {
    scenario
        .create_user(
            "router",
            json!({"role": "service", "grants": {"read": [TOPIC], "write": [TOPIC]}}),
        )
        .await
}

async fn can_see_fork(scenario: &Scenario) -> Result<bool> {
    match scenario.execute_json(json!({"describe_fork": {"name": FORK}})).await {
        Err(error) if get_error_kind(&error) == Some(AdminErrorKind::NotFound) => Ok(false),
        result => result.map(|_| true),
    }
}

#[track_caller]
fn check_message<T>(result: Result<T, impl ToString>, expected: &str) {
    let message = result.err().map(|error| error.to_string());
    assert!(
        message.as_ref().is_some_and(|message| message.contains(expected)),
        "expected {expected:?}, got {message:?}"
    );
}

#[test]
fn restarted_node_authenticates_and_authorizes_without_the_controller() {
    let settings = ClusterSettings { node_count: 7, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("hidden", 1, &[]).await?;
        let service = create_service(scenario).await?;
        service.append_records(TOPIC, 0..10).await?;
        sleep(Duration::from_secs(1)).await;
        let mut nodes = scenario.cluster.list_members();
        let voters = nodes[0].get_cluster_status().await?.controller_replicas;
        nodes.iter().for_each(|node| node.host.cut_power());
        nodes.retain(|node| !voters.contains(&node.get_id()));
        nodes.iter().try_for_each(|node| node.start_server())?;
        sleep(Duration::from_secs(2)).await;
        let node = nodes[0];
        let connection = wait_until(TIMEOUT, async || service.connect(node).await).await?;
        let request =
            forklog_client::protocol::messages::MetadataRequest::default().with_topics(None);
        let names = connection.send(&request).await?.topics.into_iter().map(|topic| topic.name);
        assert_eq!(Vec::from_iter(names), [Some(create_topic_name(TOPIC))]);
        check_message(scenario.log_in("nobody").connect(node).await, "closed the connection");
        Ok(())
    });
}

#[test]
fn node_with_an_empty_disk_does_not_call_a_password_wrong() {
    run_scenario(async |scenario| {
        let service = create_service(scenario).await?;
        let node = &scenario.cluster.nodes[2];
        scenario.cluster.isolate_node(node);
        node.host.cut_power();
        node.host.erase_disk();
        node.start_server()?;
        sleep(Duration::from_secs(2)).await;
        check_message(service.connect(node).await, "closed the connection");
        Ok(())
    });
}

#[test]
fn each_change_of_a_user_closes_its_connections_during_a_long_poll() {
    run_scenario(async |scenario| {
        let (service, partition) = (create_service(scenario).await?, get_partition(TOPIC));
        let other_connection = create_agent(scenario, "planner", json!({}))
            .await?
            .connect(&scenario.cluster.nodes[0])
            .await?;
        let changes = [
            json!({"alter_user": {"settings": {"name": "router", "role": "service", "grants": {"read": [TOPIC]}}}}),
            json!({"reset_password": {"name": "router", "password": PASSWORD}}),
            json!({"drop_user": {"name": "router"}}),
        ];
        for (index, change) in (0..).zip(changes) {
            let connection = service.client.get_leader_connection(&partition).await?;
            let options =
                FetchOptions { max_wait: Duration::from_secs(20), ..FetchOptions::default() };
            let fetch = connection.fetch(&partition, 10 * index, options);
            scenario.execute_json(change).await?;
            scenario.append_records(TOPIC, 0..10).await?;
            assert!(fetch.await.is_err() && connection.is_closed());
        }
        assert!(!other_connection.is_closed());
        service.expect_refused_login().await
    });
}

#[test]
fn dropping_a_user_ends_its_branches_and_a_successor_inherits_nothing() {
    run_scenario(async |scenario| {
        let agent = create_agent(scenario, "planner", json!({})).await?;
        agent.create_fork(FORK, TOPIC).await?;
        agent.execute_json(json!({"create_branch": {"name": "storm", "topics": [TOPIC], "password": PASSWORD}})).await?;
        let branch = scenario.log_in("branch/storm");
        let connection = branch.connect(&scenario.cluster.nodes[0]).await?;
        scenario.execute_json(json!({"drop_user": {"name": "planner"}})).await?;
        let successor = create_agent(scenario, "planner", json!({})).await?;
        sleep(REVOCATION_TIME).await;
        assert!(connection.is_closed());
        assert!(can_see_fork(scenario).await? && !can_see_fork(&successor).await?);
        branch.expect_refused_login().await
    });
}

#[test]
fn sharing_applies_at_once_and_only_authorized_use_renews_a_lease() {
    const LEASE: Duration = Duration::from_secs(10);
    run_scenario(async |scenario| {
        let (owner, other) = (
            create_agent(scenario, "planner", json!({})).await?,
            create_agent(scenario, "reviewer", json!({})).await?,
        );
        let lease_ms = Some(LEASE.as_millis() as i64);
        owner
            .client
            .create_fork(FORK, &ForkOptions { lease_ms, ..ForkOptions::new(TOPIC) })
            .await?;
        let share = |added: &[&str], removed: &[&str]| json!({"share_fork": {"name": FORK, "added_users": added, "removed_users": removed}});
        assert!(!can_see_fork(&other).await?);
        owner.execute_json(share(&["reviewer"], &[])).await?;
        check_message(other.execute_json(share(&[], &["reviewer"])).await, "only the owner");
        other.execute_json(json!({"accept_fork": {"name": FORK, "owner": "planner"}})).await?;
        scenario.restart_cluster().await?;
        for index in 0..4 {
            other.append_records(FORK, 10 * index..10 * index + 10).await?;
            sleep(LEASE / 2).await;
        }
        owner.check_records(FORK, 0..40).await?;

        let partition = get_partition(FORK);
        let connection = other.client.get_leader_connection(&partition).await?;
        owner.execute_json(share(&[], &["reviewer"])).await?;
        for _ in 0..15 {
            assert!(
                connection
                    .fetch(&partition, 0, FetchOptions::default())
                    .await
                    .is_err_and(|error| error.is_unknown_topic())
            );
            sleep(LEASE / 10).await;
        }
        assert!(!can_see_fork(&owner).await?);
        Ok(())
    });
}

#[test]
fn quotas_limit_live_forks_and_their_creation_rate() {
    run_scenario(async |scenario| {
        let agent =
            create_agent(scenario, "planner", json!({"live_forks": 3, "forks_per_minute": 10}))
                .await?;
        // The requests overlap, on different nodes.
        let create = async |index: usize| {
            let connection = agent.connect(&scenario.cluster.nodes[index % 3]).await?;
            let request =
                json!({"create_fork": {"name": format!("fork-{index}"), "parent": TOPIC}});
            anyhow::Ok(connection.execute_admin(&serde_json::from_value(request)?).await?)
        };
        let results = futures::future::join_all((0..10).map(create)).await;
        let created = Vec::from_iter((0..10).filter(|&index| results[index].is_ok()));
        assert_eq!(created.len(), 3);
        results
            .into_iter()
            .filter(Result::is_err)
            .for_each(|result| check_message(result, "live_forks=3"));
        agent.client.delete_topic(&format!("fork-{}", created[0])).await?;
        check_message(create(10).await, "forks_per_minute=10");
        sleep(Duration::from_secs(6)).await;
        create(10).await?;
        create_agent(scenario, "reviewer", json!({})).await?.create_fork(FORK, TOPIC).await
    });
}

#[test]
fn quotas_limit_tails_and_their_bytes_until_a_fork_is_dropped() {
    run_scenario_with_name_reuse(async |scenario| {
        for (name, quotas, record_count, expected) in [
            ("planner", json!({"tails": 1}), 10, "tails=1"),
            ("reviewer", json!({"tail_mb": 1}), 3000, "tail_mb=1"),
        ] {
            let (agent, other_fork) =
                (create_agent(scenario, name, quotas).await?, format!("{name}-fork"));
            agent.create_fork(FORK, TOPIC).await?;
            // A branch counts against its owner.
            agent.execute_json(json!({"create_branch": {"name": other_fork, "topics": [TOPIC], "password": PASSWORD}})).await?;
            let (branch, partition) =
                (scenario.log_in(&format!("branch/{other_fork}")), get_partition(TOPIC));
            for (writer, topic) in [(&agent, FORK), (&branch, TOPIC)] {
                writer
                    .append_batch(
                        &get_partition(topic),
                        &writer.prepare_batch(0..record_count).await?,
                    )
                    .await?;
            }
            sleep(METERING_TIME).await;
            scenario.restart_cluster().await?;
            sleep(METERING_TIME).await;
            let usage = agent.execute_json(json!({"describe_user": {}})).await?["usage"].take();
            assert_eq!((&usage["live_forks"], &usage["tails"]), (&json!(3), &json!(2)));
            let branch = scenario.log_in(&format!("branch/{other_fork}"));
            let batch = branch.prepare_batch(0..1).await?;
            let append = async || {
                branch
                    .client
                    .get_leader_connection(&partition)
                    .await?
                    .produce(&partition, batch.clone())
                    .await
            };
            check_message(append().await, expected);
            agent.client.delete_topic(FORK).await?;
            sleep(METERING_TIME).await;
            append().await?;
        }
        Ok(())
    });
}

#[test]
fn replay_quota_delays_only_its_principal() {
    const RECORD_COUNT: i64 = 2000;
    run_scenario(async |scenario| {
        let partition = get_partition(TOPIC);
        scenario.append_batch(&partition, &scenario.prepare_batch(0..RECORD_COUNT).await?).await?;
        let measure_rate = async |reader: Scenario| {
            let connection = reader.client.get_leader_connection(&partition).await?;
            let (start_time, mut byte_count) = (Instant::now(), 0);
            let fetch = || connection.fetch(&partition, 0, FetchOptions::default());
            while byte_count < 10 << 20 {
                byte_count += fetch().await?.get_byte_count();
            }
            // It waits until the earlier responses are within the quota.
            fetch().await?;
            // The bucket starts with one second of the quota.
            anyhow::Ok(
                byte_count as f64 / f64::from(1 << 20) / (start_time.elapsed().as_secs_f64() + 1.0),
            )
        };
        let limited = create_agent(scenario, "planner", json!({"replay_mb_per_second": 1})).await?;
        let other = create_agent(scenario, "reviewer", json!({})).await?;
        let (limited_rate, other_rate) =
            tokio::try_join!(measure_rate(limited), measure_rate(other))?;
        ensure!(
            (0.9..=1.0).contains(&limited_rate) && other_rate > 2.0,
            "the rates are {limited_rate} and {other_rate} MiB/s"
        );
        Ok(())
    });
}

#[test]
fn connection_limits_reserve_a_share_for_production_and_idle_connections_close() {
    let mut settings = ClusterSettings::default();
    (settings.node_config.max_connections, settings.node_config.connection_idle_timeout_ms) =
        (16, 8000);
    run_scenario_with(&settings, async |scenario| {
        let limited = create_agent(scenario, "planner", json!({"connections": 2})).await?;
        let (other, service) =
            (create_agent(scenario, "reviewer", json!({})).await?, create_service(scenario).await?);
        let node = &scenario.cluster.nodes[0];
        sleep(Duration::from_secs(13)).await;
        let mut connections = Vec::new();
        for (principal, count, expected) in [
            (&limited, 2, "quota connections=2"),
            (&other, 10, "their share of max_connections"),
            (&service, 4, "cannot reach"),
        ] {
            for _ in 0..count {
                connections.push(principal.connect(node).await?);
            }
            check_message(principal.connect(node).await, expected);
            sleep(Duration::from_millis(100)).await;
        }
        let active = connections.pop().expect("there are 16");
        for _ in 0..13 {
            sleep(Duration::from_secs(1)).await;
            let code = active.send(&DescribeClusterRequest::default()).await?.error_code;
            assert_eq!(ResponseError::try_from_code(code), None);
        }
        assert!(connections.iter().all(forklog_client::Connection::is_closed));
        limited.connect(node).await.map(drop)
    });
}

#[test]
fn successor_of_an_agent_gets_neither_its_groups_nor_the_right_to_share_its_forks() {
    run_scenario(async |scenario| {
        let agent = create_agent(scenario, "planner", json!({})).await?;
        agent.create_fork(FORK, TOPIC).await?;
        agent.client.commit_group_offsets("readers", &[(get_partition(TOPIC), 7)].into()).await?;
        scenario.execute_json(json!({"drop_user": {"name": "planner"}})).await?;
        let successor = create_agent(scenario, "planner", json!({})).await?;
        assert_eq!(successor.client.fetch_group_offsets("readers", None).await?, [].into());

        let request =
            json!({"share_fork": {"name": FORK, "added_users": ["planner"], "removed_users": []}});
        scenario.execute_json(request.clone()).await?;
        check_message(successor.execute_json(request).await, "only the owner");
        Ok(())
    });
}

#[test]
fn cluster_status_names_only_the_topics_that_the_principal_may_see() {
    run_scenario(async |scenario| {
        scenario.client.create_topic("hidden", 1, &[]).await?;
        let agent = create_agent(scenario, "planner", json!({})).await?;
        let node = &scenario.cluster.nodes[0];
        scenario.cluster.list_other_nodes(node).iter().for_each(|other| other.host.cut_power());
        sleep(Duration::from_secs(20)).await;
        let get_status = async |caller: &Scenario| {
            let connection = caller.connect(node).await?;
            let response = connection.execute_admin(&AdminRequest::ClusterStatus).await?;
            anyhow::Ok(json!(response).to_string())
        };
        assert!(get_status(scenario).await?.contains("topics events, hidden:"));
        let status = get_status(&agent).await?;
        assert!(status.contains("topic events:") && !status.contains("hidden"), "{status}");
        Ok(())
    });
}

#[test]
fn promotion_needs_the_read_grant_for_the_parent() {
    run_scenario(async |scenario| {
        let configs = [("fork.promote.enable".into(), Some("true".into()))];
        scenario.client.alter_configs(TOPIC, &configs).await?;
        let settings = json!({"role": "service", "grants": {"write": [TOPIC]}});
        let writer = scenario.create_user("writer", settings).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.execute_json(json!({"share_fork": {"name": FORK, "added_users": ["writer"], "removed_users": []}})).await?;
        let result = writer.execute_json(json!({"promote_fork": {"name": FORK}})).await;
        check_message(result, "the read grant");
        Ok(())
    });
}

async fn search_records(reader: &Scenario, name: &str) -> Result<Value> {
    let limits = json!({"record_count": 1, "byte_count": 1});
    let request = json!({"name": name, "filter": {"headers": []}, "limits": limits});
    reader.execute_json(json!({"search_records": request})).await
}

fn create_append_request(name: &str, expected_offset: i64) -> Value {
    json!({"append_records": {"name": name, "records": [{}], "expected_offset": expected_offset}})
}

#[test]
fn fork_of_another_user_receives_appends_only_after_their_sender_has_accepted_it() {
    run_scenario_with_name_reuse(async |scenario| {
        let owner = create_agent(scenario, "planner", json!({})).await?;
        let writers = [
            scenario.create_user("operator", json!({"role": "admin"})).await?,
            create_service(scenario).await?,
            create_agent(scenario, "reviewer", json!({})).await?,
        ];
        let create_acceptance = |owner| json!({"accept_fork": {"name": FORK, "owner": owner}});
        // An acceptance does not extend to a later fork of the same name.
        for _ in 0..2 {
            owner.create_fork(FORK, TOPIC).await?;
            owner.execute_json(json!({"share_fork": {"name": FORK, "added_users": ["router", "reviewer"], "removed_users": []}})).await?;
            for (offset, writer) in (0..).zip(&writers) {
                let (partition, batch) = (get_partition(FORK), writer.prepare_batch(0..1).await?);
                let leader = writer.client.get_leader_connection(&partition).await?;
                let error = leader.produce(&partition, batch).await.unwrap_err();
                assert_eq!(error.get_code(), Some(ResponseError::TopicAuthorizationFailed));
                let result = writer.execute_json(create_acceptance("reviewer")).await;
                check_message(result, "belongs to planner");
                let result = writer.execute_json(create_append_request(FORK, offset)).await;
                check_message(result, "forklog fork accept what-if --owner planner");
                writer.execute_json(create_acceptance("planner")).await?;
                writer.execute_json(create_append_request(FORK, offset)).await?;
            }
            owner.client.delete_topic(FORK).await?;
        }
        Ok(())
    });
}

#[test]
fn service_does_not_read_a_shared_fork_in_place_of_a_granted_topic() {
    run_scenario(async |scenario| {
        let agent = create_agent(scenario, "planner", json!({})).await?;
        let settings = json!({"role": "service", "grants": {"read": ["invoices*"]}});
        let service = scenario.create_user("billing", settings).await?;
        for name in [FORK, "invoices-v2"] {
            agent.create_fork(name, TOPIC).await?;
            agent.execute_json(json!({"share_fork": {"name": name, "added_users": ["billing"], "removed_users": []}})).await?;
        }
        search_records(&service, FORK).await?;
        check_message(search_records(&service, "invoices-v2").await, "forklog fork accept");
        Ok(())
    });
}

#[test]
fn only_an_administrator_gives_a_fork_the_name_of_a_deleted_topic() {
    run_scenario_with_name_reuse(async |scenario| {
        let agent = create_agent(scenario, "planner", json!({})).await?;
        scenario.client.create_topic("invoices", 1, &[]).await?;
        scenario.client.delete_topic("invoices").await?;
        scenario.restart_cluster().await?;
        check_message(agent.create_fork("invoices", TOPIC).await, "a deleted topic");
        scenario.create_fork("invoices", TOPIC).await
    });
}

#[test]
fn continuous_fork_is_readable_only_while_its_owner_may_read_what_it_follows() {
    run_scenario(async |scenario| {
        let owner = create_agent(scenario, "planner", json!({})).await?;
        let other = scenario.create_user("reviewer", json!({"role": "agent"})).await?;
        let create_follower = |name, parent| json!({"create_fork": {"name": name, "parent": parent, "mode": "continuous"}});
        let share_fork = |added: &[&str], removed: &[&str]| json!({"share_fork": {"name": FORK, "added_users": added, "removed_users": removed}});
        let set_grants = |read: &[&str]| json!({"alter_user": {"settings": {"name": "planner", "role": "agent", "grants": {"read": read}}}});
        owner.create_fork("severed", TOPIC).await?;
        owner.execute_json(create_follower(FORK, TOPIC)).await?;
        owner.execute_json(create_follower("child", FORK)).await?;
        owner.execute_json(json!({"create_branch": {"name": "storm", "topics": [TOPIC], "mode": "continuous", "password": PASSWORD}})).await?;
        owner.execute_json(share_fork(&["reviewer"], &[])).await?;
        other.execute_json(create_follower("review", FORK)).await?;
        let branch = scenario.log_in("branch/storm");
        let followers = [(&owner, FORK), (&owner, "child"), (&branch, TOPIC), (&other, "review")];

        scenario.execute_json(set_grants(&[])).await?;
        sleep(REVOCATION_TIME).await;
        for (reader, name) in followers {
            check_message(search_records(reader, name).await, "planner may no longer read");
            let partition = get_partition(name);
            let leader = reader.client.get_leader_connection(&partition).await?;
            let error = leader.fetch(&partition, 0, FetchOptions::default()).await.err();
            assert_eq!(error.unwrap().get_code(), Some(ResponseError::TopicAuthorizationFailed));
        }
        search_records(&owner, "severed").await?;
        search_records(scenario, FORK).await?;

        scenario.execute_json(set_grants(&[TOPIC])).await?;
        sleep(REVOCATION_TIME).await;
        for (reader, name) in followers {
            search_records(reader, name).await?;
        }
        owner.execute_json(share_fork(&[], &["reviewer"])).await?;
        check_message(search_records(&other, "review").await, "reviewer may no longer read");
        owner.client.delete_topic(FORK).await?;
        check_message(search_records(&other, "review").await, "reviewer may no longer read");
        search_records(&owner, "child").await.map(drop)
    });
}

#[test]
fn drop_of_its_source_does_not_reopen_a_continuous_fork() {
    run_scenario(async |scenario| {
        let owner = create_agent(scenario, "planner", json!({})).await?;
        let reader = create_agent(scenario, "reviewer", json!({})).await?;
        let follow = |name, parent| json!({"create_fork": {"name": name, "parent": parent, "mode": "continuous"}});
        let share = |name, added: &[&str], removed: &[&str]| json!({"share_fork": {"name": name, "added_users": added, "removed_users": removed}});
        for name in ["unshared", "shared", "private"] {
            owner.create_fork(name, TOPIC).await?;
        }
        owner.execute_json(follow("view", "private")).await?;
        for (name, parent) in
            [("of-unshared", "unshared"), ("of-shared", "shared"), ("of-view", "view")]
        {
            owner.execute_json(share(parent, &["reviewer"], &[])).await?;
            reader.execute_json(follow(name, parent)).await?;
        }
        reader.execute_json(follow("grandchild", "of-unshared")).await?;
        reader.execute_json(follow("of-topic", TOPIC)).await?;
        reader.execute_json(follow("relay", "unshared")).await?;
        reader.execute_json(share("relay", &["planner"], &[])).await?;
        owner.execute_json(follow("of-relay", "relay")).await?;
        owner.execute_json(share("unshared", &[], &["reviewer"])).await?;
        let expect_refusals = async |names: &[&str]| {
            for name in names {
                check_message(search_records(&reader, name).await, "reviewer may no longer read");
            }
        };
        expect_refusals(&["of-unshared", "grandchild"]).await;
        search_records(&reader, "of-view").await?;

        for name in ["unshared", "shared", "view"] {
            owner.client.delete_topic(name).await?;
        }
        expect_refusals(&["of-unshared", "grandchild", "of-view"]).await;
        reader.client.delete_topic("relay").await?;
        check_message(search_records(&owner, "of-relay").await, "reviewer may no longer read");
        search_records(&reader, "of-shared").await?;
        owner.execute_json(share("private", &["reviewer"], &[])).await?;
        search_records(&reader, "of-view").await?;

        scenario.client.delete_topic(TOPIC).await?;
        search_records(&reader, "of-topic").await?;
        scenario
            .execute_json(
                json!({"alter_user": {"settings": {"name": "reviewer", "role": "agent"}}}),
            )
            .await?;
        scenario.restart_cluster().await?;
        expect_refusals(&["of-topic", "of-unshared"]).await;
        Ok(())
    });
}

#[test]
fn promotion_does_not_check_the_keys_of_a_parent_that_follows_a_revoked_topic() {
    run_scenario(async |scenario| {
        let owner = create_agent(scenario, "planner", json!({})).await?;
        let configs =
            [("fork.parent", TOPIC), ("fork.mode", "continuous"), ("fork.promote.enable", "true")];
        let configs = configs.map(|(name, value)| (name.into(), value.into()));
        owner.client.create_topic(FORK, -1, &configs).await?;
        owner.create_fork("draft", FORK).await?;
        let create_append = |name| json!({"append_records": {"name": name, "records": [{"key": "truck-7"}], "expected_offset": 0}});
        owner.execute_json(create_append("draft")).await?;
        scenario
            .execute_json(json!({"alter_user": {"settings": {"name": "planner", "role": "agent"}}}))
            .await?;
        sleep(REVOCATION_TIME).await;
        scenario.execute_json(create_append(TOPIC)).await?;
        let result = owner.execute_json(json!({"promote_fork": {"name": "draft"}})).await;
        ensure!(result.is_err(), "expected a refusal, got {result:?}");
        check_message(result, "planner may no longer read");
        Ok(())
    });
}

#[test]
fn late_attempt_of_a_request_undoes_no_later_change() {
    run_scenario(async |scenario| {
        let agent = create_agent(scenario, "planner", json!({})).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let requests = [
            json!({"create_branch": {"name": "storm", "topics": [TOPIC], "password": PASSWORD}}),
            json!({"create_user": {"settings": {"name": "intern", "role": "admin"}, "password": PASSWORD}}),
            json!({"share_fork": {"name": FORK, "added_users": ["planner"], "removed_users": []}}),
        ];
        let send_attempts = async |node| {
            let connection = scenario.connect(node).await?;
            for (request_id, request) in (0..).zip(&requests) {
                let request = serde_json::from_value(request.clone())?;
                // The answer to a late attempt can be that its result no longer exists.
                if let Err(error) =
                    connection.clone().with_request_id(request_id).execute_admin(&request).await
                {
                    assert_eq!(get_error_kind(&error.into()), Some(AdminErrorKind::NotFound));
                }
            }
            anyhow::Ok(())
        };
        send_attempts(&scenario.cluster.nodes[0]).await?;
        assert!(can_see_fork(&agent).await?);
        for revocation in [
            json!({"drop_branch": {"name": "storm"}}),
            json!({"drop_user": {"name": "intern"}}),
            json!({"share_fork": {"name": FORK, "added_users": [], "removed_users": ["planner"]}}),
        ] {
            scenario.execute_json(revocation).await?;
        }
        scenario.restart_cluster().await?;
        send_attempts(&scenario.cluster.nodes[1]).await?;
        assert!(!can_see_fork(&agent).await?);
        scenario.log_in("intern").expect_refused_login().await?;
        scenario.log_in("branch/storm").expect_refused_login().await
    });
}

#[test]
fn late_attempt_neither_creates_a_deleted_topic_nor_deletes_its_successor() {
    run_scenario_with_name_reuse(async |scenario| {
        let connection = scenario.connect(&scenario.cluster.nodes[0]).await?.with_request_id(1);
        for (name, configs) in [("invoices", vec![]), (FORK, ForkOptions::new(TOPIC).to_configs())]
        {
            connection.create_topic(name, 1, &configs).await?;
            connection.delete_topic(name).await?;
            connection.create_topic(name, 1, &configs).await?;
            scenario.client.create_topic(name, 1, &configs).await?;
            scenario.append_records(name, 0..10).await?;
            connection.delete_topic(name).await?;
            scenario.check_records(name, 0..10).await?;
        }
        Ok(())
    });
}

#[test]
fn isolated_node_gives_no_final_answer_about_a_user_that_it_may_have_missed() {
    run_scenario(async |scenario| {
        let (_, [node, other_node]) = scenario.get_roles().await?;
        check_message(scenario.log_in("planner").connect(node).await, "the password is wrong");
        scenario.cluster.isolate_node(node);
        sleep(Duration::from_secs(5)).await;
        let request = json!({"create_user": {"settings": {"name": "planner", "role": "agent"}, "password": PASSWORD}});
        scenario
            .connect(other_node)
            .await?
            .execute_admin(&serde_json::from_value(request)?)
            .await?;

        check_message(scenario.log_in("planner").connect(node).await, "closed the connection");
        for request in
            [AdminRequest::ListUsers, AdminRequest::DescribeUser { name: Some("planner".into()) }]
        {
            let error = scenario.connect(node).await?.execute_admin(&request).await.unwrap_err();
            assert_eq!(get_error_kind(&error.into()), Some(AdminErrorKind::Unavailable));
        }
        Ok(())
    });
}

#[test]
fn search_keeps_its_progress_when_the_replay_quota_is_used_up() {
    run_scenario(async |scenario| {
        scenario.client.create_topic("wide", 2, &[]).await?;
        for partition in [0; 15].into_iter().chain([1]) {
            let batch = scenario.prepare_batch(0..4000).await?;
            scenario.append_batch(&TopicPartition::new("wide", partition), &batch).await?;
        }
        let quotas = json!({"replay_mb_per_second": 1});
        let settings = json!({"role": "agent", "grants": {"read": ["wide"]}, "quotas": quotas});
        let agent = scenario.create_user("planner", settings).await?;
        let limits = json!({"record_count": 100, "byte_count": 1 << 20});
        let filter = json!({"headers": [["carrier", null]]});
        let mut search = json!({"name": "wide", "filter": filter, "limits": limits});
        for expected_count in [1, 0] {
            let page = agent.execute_json(json!({"search_records": search})).await?;
            assert_eq!(page["remaining_partition_count"], expected_count, "{page}");
            search["cursor"] = page["next_cursor"].clone();
        }
        Ok(())
    });
}
