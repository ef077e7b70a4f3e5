//! Forks during commits, and branches of a two-stage exactly-once pipeline, also at branch points.

use std::cell::Cell;

use forklog_simulator::{Fault, FaultSettings, Nemesis, NodeFault};
use futures::future::{try_join, try_join_all};
use serde_json::json;

use super::reads::start_producer;
use super::*;
use crate::branches::create_branch;

/// The group that is named like one topic copies its records to both partitions of the next.
const TOPICS: [&str; 3] = ["input", "intermediate", "output"];

/// Copies each committed record once, while `is_running` holds.
async fn run_stage(scenario: &Scenario, stage: usize, is_running: &Cell<bool>) -> Result<()> {
    let (group, input) = (TOPICS[stage], &get_partition(TOPICS[stage]));
    let (producer, mut offset) = (start_producer(scenario, group).await?, 0);
    while is_running.get() {
        let (record_ids, next_offset) = scenario.read_committed_from(input, offset).await?;
        if record_ids.is_empty() {
            sleep(Duration::from_millis(2)).await;
            continue;
        }
        for is_commit in [false, true].into_iter().skip(usize::from(next_offset % 3 > 0)) {
            for partition in [0, 1].map(|index| TopicPartition::new(TOPICS[stage + 1], index)) {
                let record_ids = record_ids[0]..record_ids[0] + record_ids.len() as i64;
                producer.write_records(&partition, record_ids).await?;
            }
            producer.send_group_offset((group, input), next_offset).await?;
            producer.end_transaction(is_commit).await?;
        }
        offset = next_offset;
    }
    Ok(())
}

/// Each stage's output and its unprocessed input must together be its whole input. Returns the number
/// of records in the last output.
async fn check_branch(branch: &Scenario) -> Result<usize> {
    let mut outputs = Vec::new();
    for stage in 0..2 {
        let (group, input) = (TOPICS[stage], &get_partition(TOPICS[stage]));
        let fetch = async || Ok(branch.client.fetch_group_offsets(group, None).await?);
        let offset = wait_until(TIMEOUT, fetch).await?.get(input).copied().unwrap_or(0);
        let (all, pending) = (
            branch.read_committed(input).await?,
            branch.read_committed_from(input, offset).await?.0,
        );
        for index in [0, 1] {
            outputs = branch.read_committed(&TopicPartition::new(TOPICS[stage + 1], index)).await?;
            assert_eq!([&outputs[..], &pending].concat(), all, "stage {stage}, partition {index}");
        }
    }
    Ok(outputs.len())
}

fn check_pipeline(enabled_faults: &[Fault]) {
    let mut settings = create_settings(3, 0, 4);
    settings.network_profile.latency.spike_probability = 0.01;
    settings.network_profile.latency.max_spike_ms = 30;
    run_unsupervised(&settings, async |scenario| {
        for topic in TOPICS {
            scenario.client.create_topic(topic, 2, &[]).await?;
        }
        let (is_running, environment) = (&Cell::new(true), scenario.client.get_environment());
        sleep(Duration::from_secs(10)).await;
        let feed_input = async {
            for record_id in (0..).take_while(|_| is_running.get()) {
                wait_until(TIMEOUT, async || {
                    scenario.append_records(TOPICS[0], record_id..record_id + 1).await
                })
                .await?;
                sleep(Duration::from_millis(30)).await;
            }
            anyhow::Ok(())
        };
        let create_branches = async {
            let mut branches = Vec::new();
            for index in 0..12 {
                sleep(Duration::from_millis(900)).await;
                let mut options =
                    json!({"name": format!("b{index}"), "topics": TOPICS, "copy_groups": ["*"]});
                if index % 4 == 3 {
                    options["timestamp"] =
                        (environment.get_wall_time_ms() - 100).to_string().into();
                    options["rerun_topics"] = json!(&TOPICS[..index / 8]);
                }
                branches.push(
                    wait_until(TIMEOUT, async || create_branch(scenario, options.clone()).await)
                        .await?,
                );
            }
            is_running.set(false);
            anyhow::Ok(branches)
        };
        let faults = FaultSettings {
            enabled_faults: enabled_faults.to_vec(),
            injection_duration: Duration::from_secs(10),
            max_interval_ms: 3000,
            max_fault_duration_ms: 1000,
            node_lane_count: 1,
        };
        let stages = try_join_all([0, 1].map(|stage| run_stage(scenario, stage, is_running)));
        let nemesis = Nemesis::new(&scenario.cluster, &faults);
        let background = try_join(try_join(stages, feed_input), nemesis.inject_faults());
        let (branches, _) = try_join(create_branches, background).await?;
        let mut output_count = 0;
        for branch in &branches {
            output_count = check_branch(branch).await?.max(output_count);
        }
        assert!(output_count > 10, "the pipeline has copied only {output_count} records");
        Ok(())
    });
}

#[test]
fn branch_has_the_outputs_of_exactly_the_inputs_below_its_offsets() {
    check_pipeline(&[]);
}

#[test]
fn branch_has_whole_transactions_while_nodes_are_killed_and_paused() {
    check_pipeline(&[Fault::Node(NodeFault::Kill), Fault::Node(NodeFault::Pause)]);
}

#[test]
fn fork_at_the_end_has_the_same_transactions_in_each_partition() {
    const FORK_COUNT: usize = 40;
    let list_partitions = |name: &str| [0, 1, 2, 3].map(|index| TopicPartition::new(name, index));
    run_scenario_with(&create_settings(3, 0, 4), async |scenario| {
        scenario.client.create_topic("wide", 4, &[]).await?;
        let (producer, is_running) = (start_producer(scenario, "writer").await?, Cell::new(true));
        let committed_count = Cell::new(0);
        let commit_transactions = async {
            while is_running.get() {
                let (record_id, partitions) = (committed_count.get(), list_partitions("wide"));
                let write = |partition| producer.write_records(partition, record_id..record_id + 1);
                try_join_all(partitions.iter().map(write)).await?;
                producer.end_transaction(true).await?;
                committed_count.set(record_id + 1);
            }
            anyhow::Ok(())
        };
        let create_forks = async {
            let mut min_counts = Vec::new();
            for index in 0..FORK_COUNT {
                min_counts.push(committed_count.get() as usize);
                scenario.create_fork(&format!("fork-{index}"), "wide").await?;
            }
            is_running.set(false);
            Ok(min_counts)
        };
        let (min_counts, ()) = try_join(create_forks, commit_transactions).await?;
        assert!(committed_count.get() > 5, "the forks were created among too few commits");
        for (index, min_count) in min_counts.into_iter().enumerate() {
            let partitions = list_partitions(&format!("fork-{index}"));
            let reads = partitions.iter().map(|partition| scenario.read_committed(partition));
            let contents = try_join_all(reads).await?;
            let expected = Vec::from_iter(0..contents[0].len().max(min_count) as i64);
            assert_eq!(contents, vec![expected; 4], "fork {index}");
        }
        Ok(())
    });
}

/// A transaction can be decided before its group's shard has applied the offset.
#[test]
fn branch_during_commits_has_the_offset_of_its_last_transaction() {
    const BRANCH_COUNT: usize = 40;
    run_scenario_with(&create_settings(3, 0, 4), async |scenario| {
        let (producer, is_running) = (start_producer(scenario, "writer").await?, Cell::new(true));
        let partition = &get_partition(TOPIC);
        scenario.client.create_topic("output", 1, &[]).await?;
        scenario.append_records(TOPIC, 0..1000).await?;
        let commit_transactions = async {
            for record_id in (0..).take_while(|_| is_running.get()) {
                producer.write_records(&get_partition("output"), record_id..record_id + 1).await?;
                producer.write_offset(record_id + 1).await?;
                producer.end_transaction(true).await?;
            }
            anyhow::Ok(())
        };
        let create_branches = async {
            let mut branches = Vec::new();
            for index in 0..BRANCH_COUNT {
                let (name, topics) = (format!("b{index}"), [TOPIC, "output"]);
                let options = json!({"name": name, "topics": topics, "copy_groups": [GROUP]});
                branches.push(create_branch(scenario, options).await?);
            }
            is_running.set(false);
            Ok(branches)
        };
        let mut offset = 0;
        for branch in try_join(create_branches, commit_transactions).await?.0 {
            let fetch = async || Ok(branch.client.fetch_group_offsets(GROUP, None).await?);
            offset = wait_until(TIMEOUT, fetch).await?.get(partition).copied().unwrap_or(0);
            branch.check_committed("output", 0..offset).await?;
        }
        assert!(offset > 5, "the branches were created among only {offset} commits");
        Ok(())
    });
}
