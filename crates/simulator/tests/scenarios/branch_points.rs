//! Branches at a time, whose consumer groups start where they were then.

mod pipeline;
mod rerun_inputs;

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_api::AdminErrorKind;
use forklog_client::{OffsetQuery, TopicPartition};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::branches::create_branch;
use crate::scenario::*;

const OUTPUT: &str = "output";
const GROUP: &str = "router";
const MAX_POINT_INTERVAL: Duration = Duration::from_secs(10);

fn get_time_ms(scenario: &Scenario) -> i64 {
    scenario.client.get_environment().get_wall_time_ms()
}

/// Returns a time whose branch point has all that was acknowledged before the call, and no more.
pub async fn wait_for_point(scenario: &Scenario) -> i64 {
    sleep(MAX_POINT_INTERVAL).await;
    let time_ms = get_time_ms(scenario);
    // It exceeds the offsets of the nodes' clocks.
    sleep(Duration::from_millis(200)).await;
    time_ms
}

fn create_options(name: &str, topics: &[&str], time_ms: i64) -> Value {
    json!({"name": name, "topics": topics, "timestamp": time_ms.to_string(), "copy_groups": ["*"]})
}

async fn commit_offset(scenario: &Scenario, group_id: &str, offset: i64) -> Result<()> {
    let offsets = [(get_partition(TOPIC), offset)].into();
    Ok(scenario.client.commit_group_offsets(group_id, &offsets).await?)
}

async fn fetch_offsets(scenario: &Scenario, group_id: &str) -> Result<Vec<i64>> {
    Ok(scenario
        .client
        .fetch_group_offsets(group_id, None)
        .await
        .map(BTreeMap::into_values)?
        .collect())
}

async fn fetch_point_time_ms(scenario: &Scenario, name: &str) -> Result<Option<i64>> {
    let summary = scenario.execute_json(json!({"describe_branch": {"name": name}})).await?;
    Ok(summary["point_time_ms"].as_i64())
}

async fn expect_refusal(scenario: &Scenario, options: Value, expected_text: &str) -> Result<()> {
    let error = create_branch(scenario, options).await.err().context("the branch was created")?;
    assert!(error.to_string().contains(expected_text), "{error}");
    assert_eq!(get_error_kind(&error), Some(AdminErrorKind::InvalidArgument), "{error}");
    Ok(())
}

#[test]
fn group_starts_where_it_was_at_the_time_also_after_a_restart_and_its_deletion() {
    run_scenario(async |production| {
        production.client.create_topic(OUTPUT, 1, &[]).await?;
        production.append_records(TOPIC, 0..50).await?;
        production.append_records(OUTPUT, 0..20).await?;
        commit_offset(production, GROUP, 20).await?;
        let time_ms = wait_for_point(production).await;
        // These outputs have their inputs' timestamps, which precede `time_ms`.
        production.append_records(TOPIC, 50..60).await?;
        production.append_records(OUTPUT, 20..60).await?;
        for group_id in [GROUP, "later"] {
            commit_offset(production, group_id, 60).await?;
        }
        wait_for_point(production).await;
        production.client.delete_group(GROUP).await?;
        let later_time_ms = wait_for_point(production).await;
        production.restart_cluster().await?;

        let options = create_options("rewind", &[TOPIC, OUTPUT], time_ms);
        let branch = create_branch(production, options).await?;
        branch.check_records(TOPIC, 0..50).await?;
        branch.check_records(OUTPUT, 0..20).await?;
        assert_eq!(fetch_offsets(&branch, GROUP).await?, [20]);
        assert!(fetch_offsets(&branch, "later").await?.is_empty());
        let point_time_ms = fetch_point_time_ms(production, "rewind").await?.context("no time")?;
        assert!((time_ms - 10_100..=time_ms).contains(&point_time_ms), "{point_time_ms}");

        let options = create_options("later", &[TOPIC], later_time_ms);
        let branch = create_branch(production, options).await?;
        assert!(fetch_offsets(&branch, GROUP).await?.is_empty());
        assert_eq!(fetch_offsets(&branch, "later").await?, [60]);
        Ok(())
    });
}

#[test]
fn idle_cluster_records_no_point() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..10).await?;
        let time_ms = wait_for_point(production).await;
        production.restart_cluster().await?;
        sleep(3 * MAX_POINT_INTERVAL).await;
        let options = create_options("rewind", &[TOPIC], get_time_ms(production));
        create_branch(production, options).await?.check_records(TOPIC, 0..10).await?;
        assert!(fetch_point_time_ms(production, "rewind").await?.context("no time")? <= time_ms);
        Ok(())
    });
}

#[test]
fn points_continue_while_any_node_is_paused() {
    run_scenario(async |production| {
        for (index, node) in (0..).step_by(2).zip(&production.cluster.nodes) {
            production.append_records(TOPIC, index..index + 1).await?;
            node.host.set_paused(true);
            let time_ms = wait_for_point(production).await;
            node.host.set_paused(false);
            production.cluster.wait_until_healthy().await?;
            production.append_records(TOPIC, index + 1..index + 2).await?;
            let options = create_options(&format!("rewind-{index}"), &[TOPIC], time_ms);
            create_branch(production, options).await?.check_records(TOPIC, 0..=index).await?;
        }
        Ok(())
    });
}

#[test]
fn partition_that_was_added_later_is_empty() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..10).await?;
        let time_ms = wait_for_point(production).await;
        production.client.create_partitions(TOPIC, 2).await?;
        let partition = TopicPartition::new(TOPIC, 1);
        production.append_batch(&partition, &production.prepare_batch(0..5).await?).await?;
        let later_time_ms = wait_for_point(production).await;
        for (name, time_ms, expected_end) in [("before", time_ms, 0), ("after", later_time_ms, 5)] {
            let branch = create_branch(production, create_options(name, &[TOPIC], time_ms)).await?;
            branch.check_records(TOPIC, 0..10).await?;
            let end = branch.client.list_offset(&partition, OffsetQuery::Latest).await?;
            assert_eq!(end.offset, expected_end);
        }
        Ok(())
    });
}

#[test]
fn recreated_topic_has_only_its_own_points() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..10).await?;
        commit_offset(production, GROUP, 5).await?;
        let old_time_ms = wait_for_point(production).await;
        production.client.delete_topic(TOPIC).await?;
        production.client.create_topic(TOPIC, 1, &[]).await?;
        let empty_time_ms = wait_for_point(production).await;
        production.append_records(TOPIC, 100..120).await?;
        let time_ms = wait_for_point(production).await;
        for time_ms in [0, old_time_ms] {
            let options = create_options("old", &[TOPIC], time_ms);
            expect_refusal(production, options, "events: no branch point at or before").await?;
        }
        for (name, time_ms, end_id) in [("empty", empty_time_ms, 100), ("new", time_ms, 120)] {
            let branch = create_branch(production, create_options(name, &[TOPIC], time_ms)).await?;
            branch.check_records(TOPIC, 100..end_id).await?;
            assert!(fetch_offsets(&branch, GROUP).await?.is_empty());
        }
        Ok(())
    });
}

#[test]
fn group_with_an_offset_of_a_deleted_topic_starts_at_the_first_record() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..10).await?;
        production.client.delete_topic(TOPIC).await?;
        production.client.create_topic(TOPIC, 1, &[]).await?;
        production.append_records(TOPIC, 100..120).await?;
        commit_offset(production, GROUP, 5).await?;
        let options = create_options("new", &[TOPIC], wait_for_point(production).await);
        let offsets = fetch_offsets(&create_branch(production, options).await?, GROUP).await?;
        assert_eq!(offsets, [10]);
        Ok(())
    });
}

#[test]
fn trimmed_offset_or_fork_point_is_refused() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..50).await?;
        commit_offset(production, GROUP, 20).await?;
        commit_offset(production, "billing", 40).await?;
        let time_ms = wait_for_point(production).await;
        production.append_records(TOPIC, 50..60).await?;
        let (client, partition) = (&production.client, &get_partition(TOPIC));

        client.delete_records(partition, 20).await?;
        let branch = create_branch(production, create_options("all", &[TOPIC], time_ms)).await?;
        branch.check_records(TOPIC, 20..50).await?;

        client.delete_records(partition, 21).await?;
        let mut options = create_options("billing", &[TOPIC], time_ms);
        let expected_text = "the group router would start at offset 20 of partition 0";
        expect_refusal(production, options.clone(), expected_text).await?;
        options["copy_groups"] = json!(["billing"]);
        assert_eq!(
            fetch_offsets(&create_branch(production, options).await?, "billing").await?,
            [40]
        );

        client.delete_records(partition, 51).await?;
        let options = create_options("none", &[TOPIC], time_ms);
        expect_refusal(production, options.clone(), "choose a later time").await?;
        sleep(MAX_POINT_INTERVAL).await;
        expect_refusal(production, options, "no branch point at or before").await
    });
}

#[test]
fn offset_that_history_or_explicit_fork_points_exclude_is_refused() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..50).await?;
        commit_offset(production, GROUP, 20).await?;
        let time_ms = wait_for_point(production).await;
        create_branch(production, create_options("whole", &[TOPIC], time_ms)).await?;
        let point_time_ms = fetch_point_time_ms(production, "whole").await?.context("no time")?;

        // A record's timestamp is its ID, and the history is measured from the point's time.
        let mut options = create_options("history", &[TOPIC], time_ms);
        options["history_ms"] = json!(point_time_ms - 21);
        expect_refusal(production, options.clone(), "21 to 50; inherit more history").await?;
        options["history_ms"] = json!(point_time_ms - 20);
        create_branch(production, options).await?.check_records(TOPIC, 20..50).await?;

        let mut options = create_options("offsets", &[TOPIC], time_ms);
        options["offsets"] = json!({TOPIC: {"0": 19}});
        expect_refusal(production, options.clone(), "offsets cannot be combined").await?;
        options["timestamp"] = Value::Null;
        expect_refusal(production, options.clone(), "only the offsets 0 to 19").await?;
        (options["offsets"], options["history_ms"]) = (json!({}), json!(1000));
        expect_refusal(production, options, "50 to 50; inherit more history").await
    });
}

#[test]
fn child_continues_from_its_parent_and_has_no_past_points() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..50).await?;
        commit_offset(production, GROUP, 20).await?;
        let time_ms = wait_for_point(production).await;
        commit_offset(production, GROUP, 50).await?;
        let branch = create_branch(production, create_options("rewind", &[TOPIC], time_ms)).await?;
        let child = create_branch(&branch, json!({"name": "child", "copy_groups": ["*"]})).await?;
        assert_eq!(fetch_offsets(&child, GROUP).await?, [20]);
        assert_eq!(fetch_point_time_ms(production, "child").await?, None);
        let options = create_options("past", &[], wait_for_point(production).await);
        expect_refusal(&branch, options, "recorded only for production's topics").await
    });
}

#[test]
fn service_copies_only_the_groups_of_its_grants() {
    run_scenario(async |production| {
        production.append_records(TOPIC, 0..50).await?;
        commit_offset(production, GROUP, 20).await?;
        commit_offset(production, "billing", 99).await?;
        let settings = json!({"role": "service", "grants": {"read": ["*"], "groups": [GROUP]}});
        let service = production.create_user("routing", settings).await?;
        let options = create_options("rewind", &[TOPIC], wait_for_point(production).await);
        expect_refusal(production, options.clone(), "billing would start at offset 99").await?;
        let branch = create_branch(&service, options).await?;
        assert_eq!(fetch_offsets(&branch, GROUP).await?, [20]);
        assert!(fetch_offsets(&branch, "billing").await?.is_empty());
        Ok(())
    });
}
