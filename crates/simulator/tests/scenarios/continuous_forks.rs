//! Forks that keep receiving their parents' records.

use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use forklog_api::{AdminRequest, ForkMode};
use forklog_client::{Client, FetchOptions, ForkOptions, OffsetQuery, ResponseError};
use forklog_simulator::ClusterSettings;
use futures::future::join;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::scenario::*;

pub fn describe_continuous_fork(parent: &str) -> ForkOptions {
    ForkOptions { mode: Some(ForkMode::Continuous), ..ForkOptions::new(parent) }
}

impl Scenario {
    pub async fn create_continuous_fork(&self, name: &str, parent: &str) -> Result<()> {
        Ok(self.client.create_fork(name, &describe_continuous_fork(parent)).await.map(drop)?)
    }

    async fn check_ranges<const N: usize>(
        &self,
        topic: &str,
        ranges: [Range<i64>; N],
    ) -> Result<()> {
        self.check_records(topic, ranges.into_iter().flatten()).await
    }
}

#[test]
fn mixed_tree_outlives_retention_its_ancestors_and_a_restart_and_then_frees_the_disks() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..50).await?;
        scenario.create_continuous_fork("first", TOPIC).await?;
        scenario.create_continuous_fork("second", "first").await?;
        for (topic, first_id) in [(TOPIC, 100), ("second", 200), ("first", 300), (TOPIC, 400)] {
            scenario.append_records(topic, first_id..first_id + 50).await?;
        }
        // Inside a batch of the topic that both continuous forks have renumbered.
        let mut options = ForkOptions::new("second");
        options.offsets.insert(0, 225);
        scenario.client.create_fork("severed", &options).await?;
        scenario.create_continuous_fork("third", "severed").await?;
        for (topic, first_id) in [("third", 500), ("severed", 600), ("third", 700)] {
            scenario.append_records(topic, first_id..first_id + 50).await?;
        }
        for name in ["first", "severed"] {
            scenario.client.delete_topic(name).await?;
        }
        scenario.append_records(TOPIC, 800..850).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 200).await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.restart_cluster().await?;

        let second = [0..50, 100..150, 200..250, 300..350, 400..450, 800..850];
        scenario.check_ranges("second", second.clone()).await?;
        let third = [0..50, 100..150, 200..250, 300..350, 400..425, 500..550, 600..650, 700..750];
        scenario.check_ranges("third", third).await?;
        // A record's timestamp is its ID.
        for (timestamp, offset) in [(205, 105), (251, 150), (424, 224), (425, 225), (707, 332)] {
            let (partition, query) = (get_partition("third"), OffsetQuery::Timestamp(timestamp));
            assert_eq!(scenario.client.list_offset(&partition, query).await?.offset, offset);
        }

        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.delete_topic("third").await?;
        sleep(COLLECTION_TIMEOUT).await;
        scenario.append_records("second", 900..910).await?;
        scenario.check_records("second", second.into_iter().flatten().chain(900..910)).await?;
        scenario.client.delete_topic("second").await?;
        scenario.wait_until_disks_hold_only(&[]).await
    });
}

#[test]
fn long_poll_wakes_on_an_append_to_any_log_that_the_fork_follows() {
    run_scenario(async |scenario| {
        scenario.create_continuous_fork("middle", TOPIC).await?;
        scenario.create_continuous_fork(FORK, "middle").await?;
        let reader = scenario.connect(scenario.get_roles().await?.0).await?;
        let options = FetchOptions { max_wait: Duration::from_secs(8), ..FetchOptions::default() };
        for (offset, topic) in (0..).zip([TOPIC, "middle", FORK, TOPIC, TOPIC, FORK, "middle"]) {
            let (start_time, fetch) =
                (Instant::now(), reader.fetch(&get_partition(FORK), offset, options));
            let append = async {
                sleep(Duration::from_millis(500)).await;
                scenario.append_records(topic, offset..offset + 1).await
            };
            let (records, result) = join(fetch, append).await;
            result?;
            assert_eq!(parse_record_ids(&records?)?, [offset]);
            assert!(
                start_time.elapsed() < options.max_wait,
                "the append to {topic} woke no reader"
            );
        }
        Ok(())
    });
}

#[test]
fn fetch_after_a_parent_acknowledgement_returns_the_record_without_waiting() {
    run_scenario(async |scenario| {
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        let leader = scenario.get_roles().await?.0;
        let (reader, writer) = (scenario.connect(leader).await?, scenario.connect(leader).await?);
        let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
        let (fork, producer) = (get_partition(FORK), scenario.client.init_producer_id().await?);
        for offset in 0..100 {
            assert_eq!(reader.fetch(&fork, offset, options).await?.next_offset, offset);
            let batch = create_batch(producer, offset as i32, offset..offset + 1);
            writer.produce(&get_partition(TOPIC), batch).await?;
            assert_eq!(parse_record_ids(&reader.fetch(&fork, offset, options).await?)?, [offset]);
        }
        Ok(())
    });
}

#[test]
fn one_producer_writes_to_parent_and_fork_and_its_retries_keep_their_offsets() {
    run_scenario(async |scenario| {
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        let producer = scenario.client.init_producer_id().await?;
        let append = async |topic, sequence: i32, first_id| {
            let batch = create_batch(producer, sequence, first_id..first_id + 10);
            scenario.append_batch(&get_partition(topic), &batch).await
        };
        for _ in 0..2 {
            assert_eq!(append(TOPIC, 0, 0).await?, 0);
            assert_eq!(append(FORK, 0, 10).await?, 10);
            assert_eq!(append(TOPIC, 10, 20).await?, 10);
            assert_eq!(append(FORK, 10, 30).await?, 30);
            scenario.restart_cluster().await?;
        }
        scenario.check_ranges(TOPIC, [0..10, 20..30]).await?;
        scenario.check_records(FORK, 0..40).await
    });
}

#[test]
fn past_fork_point_endless_lease_and_deep_chain_are_refused() {
    run_scenario(async |scenario| {
        let base = describe_continuous_fork(TOPIC);
        let mut parent = TOPIC.to_owned();
        for depth in 1..=64 {
            scenario.create_continuous_fork(&format!("depth-{depth}"), &parent).await?;
            parent = format!("depth-{depth}");
        }
        for (options, code, text) in [
            (
                ForkOptions { timestamp: Some(5), ..base.clone() },
                ResponseError::InvalidConfig,
                "takes neither",
            ),
            (
                ForkOptions { offsets: [(0, 0)].into(), ..base.clone() },
                ResponseError::InvalidConfig,
                "takes neither",
            ),
            (
                ForkOptions { lease_ms: Some(-1), ..base },
                ResponseError::PolicyViolation,
                "must expire",
            ),
            (describe_continuous_fork(&parent), ResponseError::PolicyViolation, "at most 64"),
        ] {
            let error = scenario.client.create_fork(FORK, &options).await.unwrap_err();
            assert!(error.get_code() == Some(code) && error.to_string().contains(text), "{error}");
        }
        let renewal = AdminRequest::RenewFork { name: parent.clone(), lease_ms: Some(-1) };
        assert!(scenario.client.execute_admin(renewal).await.is_err());
        for (record_id, topic) in (0..).zip([&parent, TOPIC, "depth-32"]) {
            scenario.append_records(topic, record_id..record_id + 1).await?;
        }
        scenario.check_records(&parent, 0..3).await
    });
}

#[test]
fn fork_that_is_described_as_stopped_has_its_final_end() {
    let mut settings = ClusterSettings::default();
    (settings.disk_latency.delay_probability, settings.disk_latency.max_delay_ms) = (1.0, 20);
    settings.node_config.disk_limit_mb = Some(4);
    settings.node_config.segment_size_kb = Some(128);
    run_scenario_with(&settings, async |scenario| {
        let describe_fork = || scenario.execute_json(json!({"describe_fork": {"name": FORK}}));
        scenario.set_topic_config("retention.ms", 1000).await?;
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        let append_continuously = async |_| {
            let config = scenario.client.get_config().clone();
            let client = Client::new(scenario.client.get_environment().clone(), config);
            let writer = Scenario { cluster: scenario.cluster.clone(), client };
            loop {
                let _ = writer.append_records(TOPIC, 0..20).await;
            }
        };
        let appends = futures::future::join_all((0..8).map(append_continuously));
        let describe_until_stopped = async {
            loop {
                let description = describe_fork().await?;
                if description["summary"]["is_stopped"] == true {
                    sleep(Duration::from_secs(1)).await;
                    let later = describe_fork().await?;
                    assert_eq!(description["partitions"], later["partitions"]);
                    return Ok(());
                }
            }
        };
        tokio::select! { biased; result = describe_until_stopped => result, _ = appends => Ok(()) }
    });
}
