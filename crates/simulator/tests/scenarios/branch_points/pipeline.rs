//! Branches of a two-stage pipeline that runs under faults.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_client::{BatchBuilder, Compression, FetchOptions, OffsetQuery, TopicPartition};
use forklog_simulator::{
    ClusterSettings, Fault, FaultSettings, Nemesis, RECOVERY_TIMEOUT, wait_until,
};
use futures::future::{try_join, try_join_all};
use serde_json::json;
use tokio::time::sleep;

use super::{MAX_POINT_INTERVAL, OUTPUT, create_options, fetch_point_time_ms, get_time_ms};
use crate::branches::create_branch;
use crate::scenario::*;

/// The group that is named like one topic copies its records to the next.
const TOPICS: [&str; 3] = ["input", "intermediate", OUTPUT];
const PARTITION_COUNT: i32 = 2;

/// Each stage's input and output partition.
fn list_stages() -> Vec<[TopicPartition; 2]> {
    let list_partitions = |topics: &'static [&str]| {
        (0..PARTITION_COUNT)
            .map(|index| [0, 1].map(|side| TopicPartition::new(topics[side], index)))
    };
    TOPICS.windows(2).flat_map(list_partitions).collect()
}

/// A record's timestamp is its ID, so an output has that of its input.
async fn append_ids(scenario: &Scenario, partition: &TopicPartition, ids: &[i64]) -> Result<()> {
    let init_producer = async || Ok(scenario.client.init_producer_id().await?);
    let stamp = wait_until(RECOVERY_TIMEOUT, init_producer).await?.create_stamp(0);
    let mut builder = BatchBuilder::new();
    ids.iter()
        .for_each(|&id| builder.append_record(id, None, Some(create_value(id).as_bytes()), &[]));
    scenario.append_batch(partition, &builder.finish(Compression::None, stamp)).await.map(drop)
}

/// Reads from `offset` to the end.
async fn read_ids(
    scenario: &Scenario,
    partition: &TopicPartition,
    offset: i64,
) -> Result<Vec<i64>> {
    let read = scenario.retry_on_leader(partition, async |leader| {
        let end_offset = leader.list_offset(partition, OffsetQuery::Latest).await?.offset;
        let (mut offset, mut ids) = (offset, Vec::new());
        while offset < end_offset {
            let records = leader.fetch(partition, offset, FetchOptions::default()).await?;
            ids.extend(parse_record_ids(&records).expect("served records are intact"));
            offset = records.next_offset;
        }
        Ok(ids)
    });
    read.await
}

async fn run_source(scenario: &Scenario) -> Result<()> {
    for id in 0.. {
        let partition = TopicPartition::new(TOPICS[0], id as i32 % PARTITION_COUNT);
        append_ids(scenario, &partition, &[id]).await?;
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// Commits each input's offset once its output is acknowledged.
async fn run_stage(scenario: &Scenario, [input, output]: [TopicPartition; 2]) -> Result<()> {
    let mut offset = 0;
    loop {
        let ids = read_ids(scenario, &input, offset).await?;
        if ids.is_empty() {
            sleep(Duration::from_millis(20)).await;
            continue;
        }
        append_ids(scenario, &output, &ids).await?;
        offset += ids.len() as i64;
        let offsets = [(input.clone(), offset)].into();
        let commit =
            async || Ok(scenario.client.commit_group_offsets(&input.topic, &offsets).await?);
        wait_until(RECOVERY_TIMEOUT, commit).await?;
    }
}

/// Checks that the output of each input below a group's offset exists. Returns the sum of the offsets.
async fn check_no_input_is_skipped(branch: &Scenario) -> Result<usize> {
    let mut processed_count = 0;
    for [input, output] in list_stages() {
        let offsets = branch.client.fetch_group_offsets(&input.topic, None).await?;
        let offset = *offsets.get(&input).context("the group has no offset")? as usize;
        let (inputs, outputs) =
            try_join(read_ids(branch, &input, 0), read_ids(branch, &output, 0)).await?;
        ensure!(
            outputs.starts_with(&inputs[..offset]),
            "{input:?} continues at offset {offset}, but has only {} outputs",
            outputs.len()
        );
        processed_count += offset;
    }
    Ok(processed_count)
}

#[test]
fn branches_of_a_running_pipeline_skip_no_input_under_faults() {
    let faults = FaultSettings {
        enabled_faults: Fault::list_all().collect(),
        injection_duration: Duration::from_secs(60),
        max_interval_ms: 3000,
        max_fault_duration_ms: 3000,
        node_lane_count: 1,
    };
    let mut settings = ClusterSettings::default();
    settings.node_config.initial_shard_count = Some(3);
    // A stage can finish a step while one request of a branch point is delayed.
    let latency = &mut settings.network_profile.latency;
    (latency.spike_probability, latency.max_spike_ms) = (0.03, 200);
    run_scenario_with(&settings, async |production| {
        for topic in TOPICS {
            production.client.create_topic(topic, PARTITION_COUNT, &[]).await?;
        }
        let stages = list_stages().into_iter().map(|stage| run_stage(production, stage));
        let pipeline = try_join(run_source(production), try_join_all(stages));
        let is_injecting = Cell::new(true);
        let inject_faults = async {
            Nemesis::new(&production.cluster, &faults).inject_faults().await?;
            is_injecting.set(false);
            production.cluster.wait_until_healthy().await
        };
        let branch_at_present = async {
            let mut branches = Vec::new();
            while is_injecting.get() {
                let time_ms = get_time_ms(production);
                let name = format!("present-{time_ms}");
                let options = json!({"name": name, "topics": TOPICS, "copy_groups": ["*"]});
                let create = async || create_branch(production, options.clone()).await;
                branches.push((time_ms, wait_until(RECOVERY_TIMEOUT, create).await?));
                sleep(Duration::from_secs(3)).await;
            }
            Ok(branches)
        };
        let run_test = async {
            sleep(MAX_POINT_INTERVAL).await;
            try_join(branch_at_present, inject_faults).await
        };
        let (branches, ()) = tokio::select! {
            biased;
            result = run_test => result?,
            result = pipeline => return result.map(drop),
        };

        let mut processed_counts = BTreeSet::new();
        for (time_ms, present_branch) in branches {
            check_no_input_is_skipped(&present_branch).await?;
            let name = format!("past-{time_ms}");
            let branch = create_branch(production, create_options(&name, &TOPICS, time_ms)).await?;
            processed_counts.insert(check_no_input_is_skipped(&branch).await?);
            ensure!(fetch_point_time_ms(production, &name).await?.context("no time")? <= time_ms);
        }
        ensure!(processed_counts.len() >= 6, "the branches had processed {processed_counts:?}");
        Ok(())
    });
}
