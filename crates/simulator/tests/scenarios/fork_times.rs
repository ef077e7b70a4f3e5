//! Fork points and history starts that are given as times.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use forklog_api::{
    AdminError, AdminErrorKind, FORK_PARENT, FORK_TIMESTAMP, ForkMode,
    MESSAGE_TIMESTAMP_AFTER_MAX_MS,
};
use forklog_client::{
    BatchBuilder, Client, Compression, ForkOptions, OffsetQuery, ResponseError, TopicPartition,
};
use forklog_simulator::{ClusterSettings, Node};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

const MINUTE_MS: i64 = 60_000;
const DAY_MS: i64 = 24 * 60 * MINUTE_MS;

#[derive(Clone, Copy)]
enum Point {
    End,
    Continuous,
    Offset(i64),
    /// From the start of the test.
    Minute(i64),
}

struct Forker<'a> {
    scenario: &'a Scenario,
    start_time_ms: i64,
    fork_count: Cell<usize>,
}

impl<'a> Forker<'a> {
    fn new(scenario: &'a Scenario) -> Self {
        let start_time_ms = scenario.client.get_environment().get_wall_time_ms();
        Self { scenario, start_time_ms, fork_count: Cell::new(0) }
    }

    fn get_time_ms(&self, minute: i64) -> i64 {
        self.start_time_ms + minute * MINUTE_MS
    }

    /// 600 records, each in the middle of one of the minutes before the test.
    fn list_backfill_timestamps(&self) -> Vec<i64> {
        (-600..0).map(|minute| self.get_time_ms(minute) + MINUTE_MS / 2).collect()
    }

    async fn append_timestamps(
        &self,
        topic: &str,
        timestamps: &[i64],
        batch_length: usize,
    ) -> Result<()> {
        let producer = self.scenario.client.init_producer_id().await?;
        for (sequence, timestamps) in
            (0..).step_by(batch_length).zip(timestamps.chunks(batch_length))
        {
            let mut builder = BatchBuilder::new();
            for &timestamp in timestamps {
                builder.append_record(timestamp, None, Some(create_value(0).as_bytes()), &[]);
            }
            let batch = builder.finish(Compression::None, producer.create_stamp(sequence));
            self.scenario.append_batch(&get_partition(topic), &batch).await?;
        }
        Ok(())
    }

    /// Creates a fork, checks its offsets, and returns its name.
    async fn check_fork(
        &self,
        parent: &str,
        point: Point,
        history_minutes: Option<i64>,
        expected: Range<i64>,
    ) -> Result<String> {
        let name = format!("fork-{}", self.fork_count.replace(self.fork_count.get() + 1));
        let history_ms = history_minutes.map(|minutes| minutes * MINUTE_MS);
        let mut options = ForkOptions { history_ms, ..ForkOptions::new(parent) };
        match point {
            Point::End => {}
            Point::Continuous => options.mode = Some(ForkMode::Continuous),
            Point::Offset(offset) => options.offsets = [(0, offset)].into(),
            Point::Minute(minute) => options.timestamp = Some(self.get_time_ms(minute)),
        }
        let (client, partition) = (&self.scenario.client, get_partition(&name));
        client.create_fork(&name, &options).await?;
        let start = client.list_offset(&partition, OffsetQuery::Earliest).await?.offset;
        let end = client.list_offset(&partition, OffsetQuery::Latest).await?.offset;
        assert_eq!(start..end, expected, "{name}: {options:?}");
        Ok(name)
    }
}

#[test]
fn postdated_records_in_a_backfill_move_no_fork_point_or_history_start() {
    run_scenario(async |scenario| {
        scenario.set_topic_config(MESSAGE_TIMESTAMP_AFTER_MAX_MS, i64::MAX).await?;
        let forker = Forker::new(scenario);
        let mut timestamps = forker.list_backfill_timestamps();
        for index in [0, 5, 555, 577, 595].into_iter().chain(100..200) {
            timestamps[index] = forker.start_time_ms + DAY_MS;
        }
        (timestamps[300], timestamps[301], timestamps[570]) = (i64::MAX, -1, -1);
        forker.append_timestamps(TOPIC, &timestamps, 7).await?;
        forker.check_fork(TOPIC, Point::End, Some(20), 580..600).await?;
        let continuous = forker.check_fork(TOPIC, Point::Continuous, Some(50), 550..600).await?;
        let own_timestamps = [forker.start_time_ms + DAY_MS, forker.get_time_ms(-1)];
        for topic in [&continuous, TOPIC, &continuous] {
            forker.append_timestamps(topic, &own_timestamps.repeat(20), 7).await?;
        }
        for _ in ["cached", "sealed"] {
            forker.check_fork(TOPIC, Point::Minute(-20), Some(30), 550..580).await?;
            forker.check_fork(TOPIC, Point::Minute(-20), Some(700), 0..580).await?;
            forker.check_fork(TOPIC, Point::Offset(560), Some(30), 530..560).await?;
            // These two records count with the timestamps of their successors.
            forker.check_fork(TOPIC, Point::Offset(555), Some(30), 526..555).await?;
            forker.check_fork(TOPIC, Point::Offset(570), Some(30), 541..570).await?;
            let parent = forker.check_fork(TOPIC, Point::Minute(-20), None, 0..580).await?;
            forker.check_fork(&parent, Point::Minute(-40), Some(30), 530..560).await?;
            forker.check_fork(&continuous, Point::Minute(0), Some(10), 590..720).await?;
            let query = OffsetQuery::Timestamp(forker.get_time_ms(-20));
            assert_eq!(scenario.client.list_offset(&get_partition(TOPIC), query).await?.offset, 0);
            scenario.restart_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn postdated_records_of_a_live_log_count_with_their_append_time() {
    run_scenario(async |scenario| {
        let config = (MESSAGE_TIMESTAMP_AFTER_MAX_MS.into(), i64::MAX.to_string());
        scenario.client.create_topic("skewed", 1, &[config]).await?;
        let forker = Forker::new(scenario);
        for minute in 0..3 {
            sleep(Duration::from_secs(if minute == 0 { 20 } else { 60 })).await;
            let now_ms = scenario.client.get_environment().get_wall_time_ms();
            // The first record's timestamp has passed when the forks are created.
            let timestamp = if minute == 0 { now_ms + 110_000 } else { now_ms };
            forker.append_timestamps(TOPIC, &[timestamp, now_ms], 1).await?;
            forker.append_timestamps("skewed", &[now_ms + DAY_MS; 1200], 300).await?;
        }
        for _ in ["cached", "sealed"] {
            forker.check_fork(TOPIC, Point::Minute(2), Some(1), 2..4).await?;
            forker.check_fork("skewed", Point::Minute(2), Some(1), 1200..2400).await?;
            scenario.restart_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn record_that_is_postdated_only_for_the_start_of_its_chunk_moves_no_fork_point() {
    run_scenario(async |scenario| {
        let forker = Forker::new(scenario);
        forker.append_timestamps(TOPIC, &[forker.start_time_ms + 80_000], 1).await?;
        let timestamps = [forker.get_time_ms(0) - 1000, forker.get_time_ms(0) + 1000];
        sleep(Duration::from_secs(30)).await;
        forker.append_timestamps(TOPIC, &timestamps, 1).await?;
        for _ in ["cached", "sealed", "restored"] {
            forker.check_fork(TOPIC, Point::Minute(0), None, 0..2).await?;
            scenario.append_records(TOPIC, 0..6000).await?;
            scenario.restart_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn fork_by_time_is_created_while_trims_far_below_its_point_never_pause() {
    const PARTITION_COUNT: i32 = 16;
    const OLD_RECORD_COUNT: i64 = 2000;
    run_scenario(async |scenario| {
        let (client, forker) = (&scenario.client, Forker::new(scenario));
        client.create_topic("wide", PARTITION_COUNT, &[]).await?;
        let partitions = (0..PARTITION_COUNT).map(|index| TopicPartition::new("wide", index));
        for partition in partitions.clone() {
            scenario
                .append_batch(&partition, &scenario.prepare_batch(0..OLD_RECORD_COUNT).await?)
                .await?;
        }
        forker.append_timestamps("wide", &forker.list_backfill_timestamps(), 7).await?;
        let trim_continuously = async |partition: TopicPartition| {
            let trimmer =
                Client::new(client.get_environment().clone(), client.get_config().clone());
            sleep(Duration::from_millis(partition.partition as u64)).await;
            for offset in 1..OLD_RECORD_COUNT {
                trimmer.delete_records(&partition, offset).await?;
            }
            Err::<(), _>(anyhow::anyhow!("the forks were not created during the trims"))
        };
        let create_forks = async {
            sleep(Duration::from_millis(200)).await;
            let options = ForkOptions {
                timestamp: Some(forker.get_time_ms(-20)),
                ..ForkOptions::new("wide")
            };
            for name in ["first", "second", "third"] {
                client.create_fork(name, &options).await?;
                let end = client.list_offset(&get_partition(name), OffsetQuery::Latest).await?;
                assert_eq!(end.offset, OLD_RECORD_COUNT + 580);
            }
            Ok(())
        };
        let trims = futures::future::try_join_all(partitions.map(trim_continuously));
        tokio::select! { biased; result = create_forks => result, result = trims => result.map(drop) }
    });
}

#[test]
fn long_run_of_postdated_records_in_a_backfill_moves_no_fork_point() {
    run_scenario(async |scenario| {
        scenario.set_topic_config(MESSAGE_TIMESTAMP_AFTER_MAX_MS, i64::MAX).await?;
        let forker = Forker::new(scenario);
        forker.append_timestamps(TOPIC, &[forker.start_time_ms + DAY_MS; 4000], 500).await?;
        forker.append_timestamps(TOPIC, &forker.list_backfill_timestamps(), 500).await?;
        forker.check_fork(TOPIC, Point::Minute(-20), Some(30), 4550..4580).await.map(drop)
    });
}

#[test]
fn equal_parents_have_equal_children_however_they_were_cut() {
    run_scenario(async |scenario| {
        let forker = Forker::new(scenario);
        forker.append_timestamps(TOPIC, &forker.list_backfill_timestamps(), 7).await?;
        for parent_point in [Point::Offset(500), Point::Minute(-100)] {
            let parent = forker.check_fork(TOPIC, parent_point, Some(400), 100..500).await?;
            for (point, history_minutes, expected) in [
                (Point::End, 150, 450..500),
                (Point::End, 30, 500..500),
                (Point::Continuous, 150, 450..500),
                (Point::Offset(500), 150, 450..500),
                (Point::Offset(400), 150, 250..400),
                (Point::Minute(-50), 150, 400..500),
                (Point::Minute(-200), 400, 100..400),
                (Point::Minute(-550), 10, 100..100),
            ] {
                forker.check_fork(&parent, point, Some(history_minutes), expected).await?;
            }
        }
        Ok(())
    });
}

async fn execute_on_node(node: &Node, request: Value) -> Result<Value> {
    Ok(json!(node.execute_admin(serde_json::from_value(request)?).await?))
}

/// Checks the present of each request that depends on it, on `node` and on the topic `topic`.
async fn check_current_time(scenario: &Scenario, node: &Node, topic: &str) -> Result<()> {
    let read_clock = || scenario.client.get_environment().get_wall_time_ms();
    let (start_ms, append) =
        (read_clock(), json!({"name": topic, "records": [{"value": "v"}], "expected_offset": 0}));
    execute_on_node(node, json!({"append_records": append})).await?;
    // The first node's clock is right, apart from its offset of milliseconds.
    let end_ms = read_clock() + scenario.cluster.nodes[0].host.get_clock_offset_ms();
    let record =
        scenario.client.list_offset(&get_partition(topic), OffsetQuery::Timestamp(0)).await?;
    // A node whose own clock is wrong lags by the delay of a report.
    let expected_ms = start_ms - 50..=end_ms;
    assert!(expected_ms.contains(&record.timestamp), "{record:?} is not in {expected_ms:?}");

    sleep(Duration::from_millis(300)).await;
    let connection = scenario.connect(node).await?;
    for (time, count) in [("-200ms", 1), ("-1m", 0)] {
        let limits = json!({"record_count": 9, "byte_count": 999});
        let search =
            json!({"name": topic, "filter": {"headers": [], "until": time}, "limits": limits});
        let page = execute_on_node(node, json!({"search_records": search})).await?;
        assert_eq!(
            page["search_records"]["records"].as_array().map(Vec::len),
            Some(count),
            "{page}"
        );

        let (name, configs) =
            (format!("{topic}{time}"), [(FORK_PARENT, topic), (FORK_TIMESTAMP, time)]);
        let configs = configs.map(|(name, value)| (name.into(), value.into()));
        connection.create_topic(&name, -1, &configs).await?;
        let end = scenario.client.list_offset(&get_partition(&name), OffsetQuery::Latest).await?;
        assert_eq!(end.offset, count as i64, "{name}");
    }
    Ok(())
}

async fn create_topic_of_node(scenario: &Scenario, node: &Node) -> Result<String> {
    let name = format!("orders-{}", node.get_id());
    scenario.client.create_topic(&name, 1, &[]).await?;
    Ok(name)
}

#[test]
fn pause_moves_no_relative_time_or_default_timestamp() {
    let settings = ClusterSettings { clock_offsets_ms: vec![0], ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        for (node, pause_ms) in scenario.cluster.nodes.iter().zip([2500, 4000, 20_000]) {
            let topic = create_topic_of_node(scenario, node).await?;
            sleep(Duration::from_secs(10)).await;
            node.host.set_paused(true);
            sleep(Duration::from_millis(pause_ms)).await;
            node.host.set_paused(false);
            sleep(Duration::from_secs(2)).await;
            check_current_time(scenario, node, &topic).await?;
        }
        Ok(())
    });
}

#[test]
fn wrong_clock_of_one_of_two_live_nodes_moves_no_relative_time_or_default_timestamp() {
    for offset_ms in [-60 * MINUTE_MS, 60 * MINUTE_MS] {
        run_scenario(async |scenario| {
            let nodes = &scenario.cluster.nodes;
            nodes[2].host.kill_process();
            nodes[1].host.set_clock_offset_ms(offset_ms);
            sleep(Duration::from_secs(15)).await;
            for node in &nodes[..2] {
                let topic = create_topic_of_node(scenario, node).await?;
                check_current_time(scenario, node, &topic).await?;
            }

            // After a restart, nothing shows which of the two clocks is wrong.
            nodes[0].host.kill_process();
            nodes[0].start_server()?;
            sleep(Duration::from_secs(15)).await;
            let append = |record| {
                let request = json!({"append_records": {"name": TOPIC, "records": [record], "expected_offset": 0}});
                execute_on_node(&nodes[0], request)
            };
            let error = append(json!({"value": "v"})).await.unwrap_err();
            assert_eq!(
                error.downcast_ref().map(|error: &AdminError| error.kind),
                Some(AdminErrorKind::Unavailable)
            );
            assert!(error.to_string().contains("does not know the current time"), "{error}");
            append(json!({"value": "v", "timestamp_ms": 1})).await?;

            scenario.client.create_topic("invoices", 1, &[]).await?;
            nodes[2].start_server()?;
            sleep(Duration::from_secs(5)).await;
            check_current_time(scenario, &nodes[0], "invoices").await
        });
    }
}

#[test]
fn ordinary_records_between_two_long_postdated_runs_decide_the_fork_point() {
    run_scenario(async |scenario| {
        scenario.set_topic_config(MESSAGE_TIMESTAMP_AFTER_MAX_MS, i64::MAX).await?;
        let forker = Forker::new(scenario);
        let runs = [(1100, 1440), (100, -180), (5000, 1440), (100, -60)];
        let timestamps = runs.map(|(count, minute)| vec![forker.get_time_ms(minute); count]);
        forker.append_timestamps(TOPIC, &timestamps.concat(), 500).await?;
        for _ in ["cached", "sealed"] {
            forker.check_fork(TOPIC, Point::Minute(-120), None, 0..1200).await?;
            forker.check_fork(TOPIC, Point::Offset(10), Some(30), 0..10).await?;
            scenario.restart_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn search_past_its_limit_refuses_the_fork_and_names_the_partition() {
    run_scenario(async |scenario| {
        let (client, forker) = (&scenario.client, Forker::new(scenario));
        client.create_topic("wide", 2, &[]).await?;
        let append_run = async |size_mib: usize, minute: i64| {
            for _ in 0..size_mib {
                let mut builder = BatchBuilder::new();
                builder.append_record(forker.get_time_ms(minute), None, Some(&[0; 1 << 20]), &[]);
                let stamp = client.init_producer_id().await?.create_stamp(0);
                let batch = builder.finish(Compression::Zstd, stamp);
                scenario.append_batch(&TopicPartition::new("wide", 1), &batch).await?;
            }
            anyhow::Ok(())
        };
        let by_time =
            ForkOptions { timestamp: Some(forker.get_time_ms(-120)), ..ForkOptions::new("wide") };
        append_run(60, 30).await?;
        append_run(1, -180).await?;
        client.create_fork("below-limit", &by_time).await?;
        let partition = TopicPartition::new("below-limit", 1);
        assert_eq!(client.list_offset(&partition, OffsetQuery::Latest).await?.offset, 61);

        append_run(5, 30).await?;
        append_run(1, -150).await?;
        let by_history = ForkOptions { history_ms: Some(MINUTE_MS), ..ForkOptions::new("wide") };
        for options in [by_time, by_history] {
            let error = client.create_fork(FORK, &options).await.unwrap_err();
            assert_eq!(error.get_code(), Some(ResponseError::PolicyViolation), "{error}");
            let message = error.to_string();
            assert!(message.contains("partition 1") && message.contains("fork.offsets"), "{error}");
        }
        let by_offset = ForkOptions { offsets: [(1, 67)].into(), ..ForkOptions::new("wide") };
        Ok(client.create_fork(FORK, &by_offset).await.map(drop)?)
    });
}

/// A time is resolved at creation or on first use, depending on the postdated records near it.
#[test]
fn chains_of_forks_by_time_equal_a_search_of_all_records() {
    let seed = Cell::new(0);
    run_scenario(async |scenario| {
        let mut random = SmallRng::seed_from_u64(seed.replace(seed.get() + 1));
        let forker = Forker::new(scenario);
        let (mut timestamps, postdated_ms) =
            (forker.list_backfill_timestamps(), forker.get_time_ms(30));
        timestamps.iter_mut().for_each(|time| *time -= random.random_range(0..20) * MINUTE_MS);
        (0..3).for_each(|_| timestamps[random.random_range(300..599)] = postdated_ms);
        forker.append_timestamps(TOPIC, &timestamps, 7).await?;
        let find_offset = |mut offsets: Range<i64>, minute| {
            let end = offsets.end;
            let is_match = |offset: &i64| {
                let time = timestamps[*offset as usize..end as usize].iter();
                let time = time.copied().find(|time| *time != postdated_ms);
                time.is_none_or(|time| time >= forker.get_time_ms(minute))
            };
            offsets.find(is_match).unwrap_or(end)
        };
        for _ in ["cached", "sealed"] {
            for _ in 0..10 {
                let (mut parent, mut offsets, mut minute) = (TOPIC.to_owned(), 0..600, -20);
                for _depth in 0..3 {
                    minute -= random.random_range(-5..200);
                    let history = random.random_bool(0.5).then(|| random.random_range(1..400));
                    let end = find_offset(offsets.clone(), minute);
                    let find_start = |length| find_offset(offsets.clone(), minute - length);
                    offsets = history.map_or(offsets.start, find_start)..end;
                    let point = Point::Minute(minute);
                    parent = forker.check_fork(&parent, point, history, offsets.clone()).await?;
                }
            }
            scenario.restart_cluster().await?;
        }
        Ok(())
    });
}

#[test]
fn topic_refuses_a_timestamp_above_its_limit_unless_the_batch_is_stored() {
    run_scenario(async |scenario| {
        let (client, forker) = (&scenario.client, Forker::new(scenario));
        let configs = client.describe_configs(TOPIC).await?;
        assert_eq!(configs[MESSAGE_TIMESTAMP_AFTER_MAX_MS].value.as_deref(), Some("3600000"));
        let prepare_batch = async |minute| {
            let mut builder = BatchBuilder::new();
            for timestamp in [0, forker.get_time_ms(minute)] {
                builder.append_record(timestamp, None, Some(create_value(minute).as_bytes()), &[]);
            }
            let stamp = client.init_producer_id().await?.create_stamp(0);
            anyhow::Ok(builder.finish(Compression::None, stamp))
        };
        let (leader, partition) = (scenario.get_roles().await?.0, &get_partition(TOPIC));
        leader.host.set_clock_offset_ms(-DAY_MS);
        let connection = scenario.connect(leader).await?;
        let (accepted, refused) = (prepare_batch(59).await?, prepare_batch(61).await?);
        assert_eq!(connection.produce(partition, accepted.clone()).await?, 0);
        let error = connection.produce(partition, refused.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ResponseError::InvalidTimestamp), "{error}");
        let records = json!([{"timestamp_ms": forker.get_time_ms(61)}]);
        let append = json!({"name": TOPIC, "records": records, "expected_offset": 2});
        let error = scenario.execute_json(json!({"append_records": append})).await.unwrap_err();
        assert!(error.to_string().contains(MESSAGE_TIMESTAMP_AFTER_MAX_MS), "{error}");

        scenario.set_topic_config(MESSAGE_TIMESTAMP_AFTER_MAX_MS, 0).await?;
        assert_eq!(connection.produce(partition, accepted).await?, 0);
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_batch(&get_partition(FORK), &refused).await?;
        scenario.check_records(FORK, [59, 59, 61, 61]).await
    });
}
