//! No fork takes the disk space that production's retention needs, and none expires for it.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use forklog_api::{
    AdminErrorKind, AdminRequest, FORK_PROMOTE_ENABLE, Health, PageLimits, ReadRequest,
};
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_client::{
    BatchBuilder, Compression, FetchOptions, ForkOptions, OffsetQuery, ResponseError,
};
use forklog_env::OpenMode;
use forklog_simulator::{ClusterSettings, wait_until};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::scenario::*;

const LIMIT_MB: u64 = 4;

/// The limit holds 50 s of [`run_under_load`]'s records.
fn run_with_disk_limit(test: impl AsyncFn(&Scenario) -> Result<()>) {
    let mut settings = ClusterSettings::default();
    settings.node_config.disk_limit_mb = Some(LIMIT_MB);
    settings.node_config.scrub_interval_ms = 3_600_000;
    settings.node_config.segment_size_kb = Some(128);
    run_scenario_with(&settings, test);
}

/// Appends 80 kB/s to [`TOPIC`] for `duration_s`, without retries, and calls `act` once a second.
async fn run_under_load(
    scenario: &Scenario,
    duration_s: i64,
    act: impl AsyncFn(i64) -> Result<()>,
) -> Result<()> {
    let writer = scenario.connect(scenario.get_roles().await?.0).await?;
    let producer = scenario.client.init_producer_id().await?;
    let first_offset = writer.list_offset(&get_partition(TOPIC), OffsetQuery::Latest).await?.offset;
    let produce = async {
        for sequence in (0..duration_s * 400).step_by(100) {
            let offset = first_offset + sequence;
            let batch = create_batch(producer, sequence as i32, offset..offset + 100);
            let append = writer.produce(&get_partition(TOPIC), batch);
            let (result, ()) = tokio::join!(append, sleep(Duration::from_millis(250)));
            result.with_context(|| format!("production's append at offset {offset} failed"))?;
        }
        Ok(())
    };
    let repeat_action = async {
        for index in 0.. {
            sleep(Duration::from_secs(1)).await;
            act(index).await?;
        }
        Ok(())
    };
    tokio::select! { biased; result = produce => result, result = repeat_action => result }
}

async fn describe_fork(scenario: &Scenario, name: &str) -> Result<Value> {
    scenario.execute_json(json!({"describe_fork": {"name": name}})).await
}

/// Returns the records of the stopped fork `name`, after checking what each interface says of it.
async fn read_stopped_fork(scenario: &Scenario, name: &str) -> Result<Vec<i64>> {
    assert_eq!(describe_fork(scenario, name).await?["summary"]["is_stopped"], true);
    let limits = PageLimits { record_count: 1, byte_count: 1, max_value_bytes: None };
    let request = AdminRequest::ReadRecords(ReadRequest::new(name.into(), 0, limits));
    let page = scenario.execute_json(json!(request)).await?;
    assert_eq!(page["is_stopped"], true);
    let end_offset = page["end_offset"].as_i64().context("no end_offset")?;

    let wait = json!({"name": name, "partition": 0, "offset": end_offset, "wait_ms": 100});
    let error = scenario.execute_json(json!({"wait_for_records": wait})).await.unwrap_err();
    assert_eq!(get_error_kind(&error), Some(AdminErrorKind::Refused));
    let reader = scenario.connect(scenario.get_roles().await?.0).await?;
    let fetch = |offset| reader.fetch(&get_partition(name), offset, FetchOptions::default());
    assert_eq!(fetch(end_offset).await?.high_watermark, end_offset);
    let error = fetch(end_offset).await.err().context("the second fetch has succeeded")?;
    assert_eq!(error.get_code(), Some(ResponseError::PolicyViolation));
    assert_eq!(fetch(end_offset - 1).await?.next_offset, end_offset);
    scenario.read_records(name).await
}

#[test]
fn continuous_forks_stop_before_production_lacks_space_and_keep_their_records() {
    run_with_disk_limit(async |scenario| {
        scenario.set_topic_config("retention.ms", 5000).await?;
        let change = (FORK_PROMOTE_ENABLE.into(), Some("true".into()));
        scenario.client.alter_configs(TOPIC, &[change]).await?;
        for (name, parent) in [(FORK, TOPIC), ("unused", TOPIC), ("nested", FORK)] {
            scenario.create_continuous_fork(name, parent).await?;
        }
        let reader = scenario.connect(scenario.get_roles().await?.0).await?;
        run_under_load(scenario, 80, async |_| {
            let options = FetchOptions { partition_max_bytes: 1, ..FetchOptions::default() };
            Ok(reader.fetch(&get_partition(FORK), 0, options).await.map(drop)?)
        })
        .await?;

        let record_ids = read_stopped_fork(scenario, FORK).await?;
        let end_offset = record_ids.len() as i64;
        assert!(end_offset * 200 > (LIMIT_MB << 20) as i64 / 4, "stopped at {end_offset}");
        assert_eq!(record_ids, Vec::from_iter(0..end_offset));
        let pinned_bytes = describe_fork(scenario, FORK).await?["usage"]["pinned_bytes"].as_i64();
        assert!(pinned_bytes < Some((end_offset + 100) * 220), "{pinned_bytes:?} bytes are pinned");
        scenario.restart_cluster().await?;
        for name in ["unused", "nested"] {
            assert_eq!(read_stopped_fork(scenario, name).await?, record_ids);
        }

        // The topic has been idle since the restart, so the budget has recovered.
        let mut builder = BatchBuilder::new();
        builder.append_record(0, Some(b"key"), Some(create_value(7).as_bytes()), &[]);
        let stamp = scenario.client.init_producer_id().await?.create_stamp(0);
        let batch = builder.finish(Compression::None, stamp);
        assert_eq!(scenario.append_batch(&get_partition(FORK), &batch).await?, end_offset);
        scenario.create_continuous_fork("late-child", FORK).await?;
        scenario.create_continuous_fork("new", TOPIC).await?;
        let promote =
            |check| scenario.execute_json(json!({"promote_fork": {"name": FORK, "check": check}}));
        let report = promote("keys").await?;
        assert!(report.to_string().contains("the keys cannot be checked"), "{report}");
        assert_eq!(promote("none").await?["status"], "promoted");
        for name in [FORK, "nested", "late-child"] {
            scenario.check_records(name, (0..end_offset).chain([7])).await?;
        }
        scenario.check_records("unused", 0..end_offset).await?;
        scenario.check_records("new", [7]).await?;
        for (name, is_stopped) in [("late-child", true), ("new", false)] {
            assert_eq!(describe_fork(scenario, name).await?["summary"]["is_stopped"], is_stopped);
        }
        Ok(())
    });
}

#[test]
fn lagging_replica_does_not_resolve_a_timestamp_in_records_that_follow_a_stop() {
    run_with_disk_limit(async |scenario| {
        let cluster = &scenario.cluster;
        scenario.set_topic_config("retention.ms", 5000).await?;
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        let reader = scenario.connect(scenario.get_roles().await?.0).await?;
        run_under_load(scenario, 80, async |_| {
            let options = FetchOptions { partition_max_bytes: 1, ..FetchOptions::default() };
            Ok(reader.fetch(&get_partition(FORK), 0, options).await.map(drop)?)
        })
        .await?;
        let stop_offset = read_stopped_fork(scenario, FORK).await?.len() as i64;
        // This resets the pin budget.
        scenario.restart_cluster().await?;
        scenario.append_records(FORK, 0..1).await?;

        let (leader, mut followers) = scenario.get_roles().await?;
        let controller_id = leader.get_cluster_status().await?.controller_leader;
        followers.sort_by_key(|node| Some(node.get_id()) == controller_id);
        let [lagging, other] = followers;
        cluster.get_network().block_link(&leader.host, &lagging.host);
        scenario.append_records(FORK, 1..10).await?;
        // Only the topic's records after the stop have this timestamp or a later one.
        let options = ForkOptions { timestamp: Some(stop_offset + 2), ..ForkOptions::new(FORK) };
        scenario.connect(leader).await?.create_topic("child", -1, &options.to_configs()).await?;
        sleep(Duration::from_secs(3)).await;

        // A fetch session keeps the fork point that its node has resolved.
        let session = scenario.connect(lagging).await?;
        let partition = FetchPartition::default().with_partition_max_bytes(1);
        let topic = FetchTopic::default().with_topic(create_topic_name("child"));
        let request =
            FetchRequest::default().with_topics(vec![topic.with_partitions(vec![partition])]);
        let response = session.send(&request.clone().with_session_epoch(0)).await?;
        assert_eq!(
            response.responses[0].partitions[0].error_code,
            ResponseError::NotLeaderOrFollower.code()
        );

        cluster.get_network().heal_links(0.0);
        cluster.wait_until_healthy().await?;
        other.host.kill_process();
        scenario.append_records(TOPIC, 0..1).await?;
        leader.host.kill_process();
        other.start_server()?;
        let (request, epoch) = (request.with_session_id(response.session_id), Cell::new(0));
        let end_offset = wait_until(TIMEOUT, async || {
            epoch.update(|epoch| epoch + 1);
            let response = session.send(&request.clone().with_session_epoch(epoch.get())).await?;
            let partition = &response.responses.first().context("no topic")?.partitions[0];
            ensure!(partition.error_code == 0, "error_code is {}", partition.error_code);
            Ok(partition.high_watermark)
        });
        assert_eq!(end_offset.await?, stop_offset + 10);
        Ok(())
    });
}

/// Creates a fork each second, none of which expires. Production pauses after each `load_s`.
fn check_stream_of_severed_forks(config_name: &str, config_value: i64, load_s: i64) {
    run_with_disk_limit(async |scenario| {
        scenario.set_topic_config(config_name, config_value).await?;
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let configs = ForkOptions { lease_ms: Some(-1), ..ForkOptions::new(TOPIC) }.to_configs();
        let (last_index, refusal_count) = (Cell::new(0), Cell::new(0));
        let create_fork = async |_| {
            let index = last_index.get() + 1;
            match connection.create_topic(&format!("fork-{index}"), -1, &configs).await {
                Err(error) if error.to_string().contains("pin budget") => {
                    refusal_count.update(|count| count + 1)
                }
                result => result.map(|_| last_index.set(index))?,
            }
            Ok(())
        };
        for _ in 0..70 / load_s {
            run_under_load(scenario, load_s, create_fork).await?;
        }
        assert!(last_index.get() >= 3 && refusal_count.get() > 0);
        let name = format!("fork-{}", last_index.get());
        let get_offset = async |query| connection.list_offset(&get_partition(&name), query).await;
        let start_offset = get_offset(OffsetQuery::Earliest).await?.offset;
        scenario
            .check_records(&name, start_offset..get_offset(OffsetQuery::Latest).await?.offset)
            .await
    });
}

#[test]
fn stream_of_severed_forks_leaves_space_for_a_short_retention() {
    check_stream_of_severed_forks("retention.ms", 5000, 70);
}

#[test]
fn stream_of_severed_forks_leaves_space_for_production_that_pauses() {
    check_stream_of_severed_forks("retention.ms", 5000, 7);
}

#[test]
fn stream_of_severed_forks_leaves_space_for_a_topic_that_still_grows() {
    check_stream_of_severed_forks("retention.ms", 24_000, 70);
    check_stream_of_severed_forks("retention.bytes", 2_000_000, 70);
}

/// A known issue: the fork was admitted for the earlier rate, and its prefix stays pinned.
#[test]
#[should_panic(expected = "production's append at offset")]
fn severed_fork_leaves_space_for_ingest_that_rises_later() {
    check_rising_ingest(&[FORK]);
}

/// A known issue: no replica moves to a node that has space for the fork's prefix.
#[test]
#[should_panic(expected = "production's append at offset")]
fn replicas_that_a_fork_fills_move_to_larger_nodes() {
    check_rising_ingest_beside_larger_nodes(&[FORK]);
}

#[test]
fn replicas_without_forks_have_space_beside_larger_nodes() {
    check_rising_ingest_beside_larger_nodes(&[]);
}

/// Three nodes of [`LIMIT_MB`] have the only shard, and three without a limit are empty.
fn check_rising_ingest_beside_larger_nodes(fork_names: &[&str]) {
    let mut settings = crate::membership::create_settings(3, 3, 1);
    settings.node_config.disk_limit_mb = Some(LIMIT_MB);
    settings.node_config.scrub_interval_ms = 3_600_000;
    settings.node_config.segment_size_kb = Some(128);
    run_scenario_with(&settings, async |scenario| {
        scenario.join_spare_nodes().await?;
        for mut node in scenario.cluster.nodes[3..].iter().cloned() {
            node.config.disk_limit_mb = None;
            node.host.kill_process();
            node.start_server()?;
            scenario.cluster.wait_until_healthy().await?;
        }
        start_rising_ingest(scenario, fork_names).await?;
        run_under_load(scenario, 60, async |_| Ok(())).await
    });
}

#[test]
fn status_and_error_name_the_fork_that_fills_the_disk() {
    run_with_disk_limit(async |scenario| {
        let list_problems = async || {
            let problems = scenario.cluster.get_node(1).get_cluster_status().await?.problems;
            Ok(problems.into_iter().filter(|problem| problem.contains(FORK)).collect::<String>())
        };
        start_rising_ingest(scenario, &[FORK]).await?;
        let has_warning = Cell::new(false);
        let watch_status = async |_| {
            let problems: Result<_> = list_problems().await;
            has_warning.set(has_warning.get() || problems?.contains("pin budget"));
            Ok(())
        };
        let error = format!("{:#}", run_under_load(scenario, 60, watch_status).await.unwrap_err());
        ensure!(
            error.contains("is full: forks hold") && error.contains(&format!("first: {FORK}")),
            "{error}"
        );
        ensure!(has_warning.get(), "no status has named {FORK} before the disk was full");
        // Retention would free some space now and then.
        scenario.set_topic_config("retention.ms", -1).await?;
        wait_until(TIMEOUT, async || {
            let _ = timeout(Duration::from_secs(1), scenario.append_records(TOPIC, 0..400)).await;
            let problems = list_problems().await?;
            ensure!(problems.contains("is full"), "{problems}");
            Ok(())
        })
        .await
    });
}

#[test]
fn retention_that_fits_only_without_a_fork_is_refused() {
    run_with_disk_limit(async |scenario| {
        let create_topic = async |name, retention_bytes: u64| {
            let configs = [("retention.bytes".into(), retention_bytes.to_string())];
            Ok(scenario.client.create_topic(name, 1, &configs).await.map(drop)?)
        };
        let check_refusal = |result: Result<()>| {
            let error = result.unwrap_err().to_string();
            assert!(error.contains("only without"), "{error}");
            assert!(error.contains(&format!("first: {FORK}")), "{error}");
        };
        run_under_load(scenario, 13, async |_| Ok(())).await?;
        sleep(Duration::from_secs(5)).await;
        scenario.set_topic_config("retention.bytes", 1_000_000).await?;
        sleep(Duration::from_secs(2)).await;
        scenario.create_fork(FORK, TOPIC).await?;
        sleep(Duration::from_secs(2)).await;
        check_refusal(create_topic("large", 2_000_000).await);
        check_refusal(scenario.set_topic_config("retention.bytes", 3_000_000).await);
        create_topic("unlimited", 1 << 40).await?;
        create_topic("first", 1_000_000).await?;
        check_refusal(create_topic("second", 1_000_000).await);
        scenario.set_topic_config("retention.bytes", 999_000).await?;
        scenario.client.delete_topic(FORK).await?;
        wait_until(TIMEOUT, async || create_topic("second", 1_000_000).await).await
    });
}

#[test]
fn error_names_no_fork_that_its_principal_cannot_see() {
    run_with_disk_limit(async |scenario| {
        let grants = json!({"write": [TOPIC], "read": [TOPIC]});
        let service =
            scenario.create_user("service", json!({"role": "service", "grants": grants})).await?;
        start_rising_ingest(scenario, &[FORK]).await?;
        let append_error = run_under_load(&service, 60, async |_| Ok(())).await.unwrap_err();
        let error = format!("{append_error:#}");
        ensure!(error.contains("is full: forks hold") && !error.contains(FORK), "{error}");
        Ok(())
    });
}

/// A known issue: no node keeps space for the history that forks pin in a lost node's replicas.
#[test]
#[should_panic(expected = "the lost replica is not rebuilt")]
fn lost_replica_is_rebuilt_although_a_fork_pins_its_history() {
    check_rebuild_on_smaller_disk(&[FORK]);
}

#[test]
fn lost_replica_without_forks_is_rebuilt_on_a_smaller_disk() {
    check_rebuild_on_smaller_disk(&[]);
}

fn check_rebuild_on_smaller_disk(fork_names: &[&str]) {
    let mut settings = crate::membership::create_settings(4, 0, 1);
    settings.node_config.scrub_interval_ms = 3_600_000;
    settings.node_config.segment_size_kb = Some(128);
    run_scenario_with(&settings, async |scenario| {
        let cluster = &scenario.cluster;
        cluster.get_node(4).host.get_disk().set_capacity_bytes(LIMIT_MB << 20);
        run_under_load(scenario, 60, async |_| Ok(())).await?;
        for name in fork_names {
            scenario.create_fork(name, TOPIC).await?;
        }
        scenario.set_topic_config("retention.ms", 1000).await?;
        sleep(Duration::from_secs(20)).await;
        cluster.get_node(3).host.kill_process();
        let rebuild = scenario.wait_until_vacant(cluster.get_node(1), 3).await;
        rebuild.map(drop).context("the lost replica is not rebuilt")
    });
}

#[test]
fn lower_retention_is_accepted_although_it_fits_only_without_a_fork() {
    run_with_disk_limit(async |scenario| {
        run_under_load(scenario, 13, async |_| Ok(())).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        for retention_bytes in [3_000_000, 1 << 40, 3_000_000] {
            sleep(Duration::from_secs(5)).await;
            scenario.set_topic_config("retention.bytes", retention_bytes).await?;
        }
        Ok(())
    });
}

#[test]
fn fork_leaves_space_for_the_retention_of_partitions_without_records() {
    for (partition_count, record_count) in [(1, 0), (4, 1)] {
        run_with_disk_limit(async |scenario| {
            let configs = [("retention.bytes".into(), (2_000_000 / partition_count).to_string())];
            scenario.client.create_topic("sensors", partition_count, &configs).await?;
            scenario.append_records("sensors", 0..record_count).await?;
            run_under_load(scenario, 13, async |_| Ok(())).await?;
            sleep(Duration::from_secs(5)).await;
            let error = scenario.create_fork(FORK, TOPIC).await.unwrap_err();
            ensure!(error.to_string().contains("pin budget"), "{error}");
            scenario.client.delete_topic("sensors").await?;
            wait_until(TIMEOUT, async || scenario.create_fork(FORK, TOPIC).await).await
        });
    }
}

#[test]
fn copies_of_a_split_stop_no_continuous_fork() {
    run_with_disk_limit(async |scenario| {
        run_under_load(scenario, 12, async |_| Ok(())).await?;
        sleep(Duration::from_secs(5)).await;
        scenario.set_topic_config("retention.ms", 3_600_000).await?;
        sleep(Duration::from_secs(2)).await;
        let fork = json!({"name": FORK, "parent": TOPIC, "mode": "continuous"});
        scenario.execute_json(json!({"create_fork": fork})).await?;
        // The split stays pending while one replica cannot write its copies.
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let (disk, directory) = (follower.host.get_disk(), follower.get_data_path("segments/1"));
        disk.set_write_failure(directory.clone(), std::io::ErrorKind::PermissionDenied, u64::MAX);
        leader.execute_admin(AdminRequest::SplitShard { shard_id: 0, first_partition: 0 }).await?;
        sleep(Duration::from_secs(3)).await;
        scenario.append_records(TOPIC, 4800..6000).await?;
        sleep(Duration::from_secs(2)).await;
        let problems = leader.get_cluster_status().await?.problems.concat();
        ensure!(problems.contains("pin budget"), "{problems}");
        disk.set_write_failure(directory, std::io::ErrorKind::PermissionDenied, 0);
        scenario.cluster.wait_until_healthy().await?;
        assert_ne!(describe_fork(scenario, FORK).await?["summary"]["is_stopped"], true);
        Ok(())
    });
}

#[test]
fn topic_without_forks_has_space_for_ingest_that_rises() {
    check_rising_ingest(&[]);
}

async fn start_rising_ingest(scenario: &Scenario, fork_names: &[&str]) -> Result<()> {
    // At the full rate, the topic alone fills most of the limit.
    scenario.set_topic_config("retention.ms", 28_000).await?;
    for _ in 0..12 {
        run_under_load(scenario, 1, async |_| Ok(())).await?;
        sleep(Duration::from_millis(1400)).await;
    }
    for name in fork_names {
        scenario.create_fork(name, TOPIC).await?;
    }
    Ok(())
}

fn check_rising_ingest(fork_names: &[&str]) {
    run_with_disk_limit(async |scenario| {
        start_rising_ingest(scenario, fork_names).await?;
        run_under_load(scenario, 60, async |_| Ok(())).await
    });
}

#[test]
fn only_topics_that_have_forks_need_space_for_their_prefixes() {
    run_with_disk_limit(async |scenario| {
        scenario.client.create_topic("small", 1, &[]).await?;
        run_under_load(scenario, 28, async |_| Ok(())).await?;
        let error = scenario.create_fork(FORK, TOPIC).await.unwrap_err();
        assert!(error.to_string().contains("pin budget"), "{error}");
        let branch = json!({"create_branch": {"name": "storm", "topics": ["small", TOPIC]}});
        let error = scenario.execute_json(branch).await.unwrap_err();
        assert!(error.to_string().contains("pin budget"), "{error}");
        scenario.create_fork(FORK, "small").await
    });
}

#[test]
fn fork_in_use_outlives_an_exhausted_pin_budget() {
    let mut settings = ClusterSettings::default();
    settings.node_config.disk_limit_mb = Some(2);
    settings.node_config.max_fork_lease_ms = 10_000;
    run_scenario_with(&settings, async |scenario| {
        scenario.set_topic_config("retention.bytes", 1_000_000).await?;
        let reader = scenario.connect(scenario.get_roles().await?.0).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let use_fork = async |_| {
            Ok(reader.list_offset(&get_partition(FORK), OffsetQuery::Latest).await.map(drop)?)
        };
        run_under_load(scenario, 12, use_fork).await?;
        for index in 0..30 {
            sleep(Duration::from_secs(1)).await;
            use_fork(index).await?;
        }
        let error = scenario.create_fork("second", TOPIC).await.unwrap_err();
        assert!(error.to_string().contains("pin budget"), "{error}");
        scenario.execute_json(json!({"renew_fork": {"name": FORK}})).await?;
        wait_until(Duration::from_secs(20), async || {
            ensure!(describe_fork(scenario, FORK).await.is_err(), "the unused fork exists");
            Ok(())
        })
        .await
    });
}

/// Adds a file of `byte_count` bytes to the data directory of a follower.
pub async fn fill_follower_disk(scenario: &Scenario, byte_count: usize) -> Result<()> {
    let follower = scenario.cluster.list_other_nodes(scenario.get_roles().await?.0)[0];
    let (disk, path) = (follower.get_server()?.0.disk, follower.get_data_path("padding"));
    let file = disk.open(&path, OpenMode { create: true, direct: false }).await?;
    Ok(file.write_at(0, vec![1; byte_count].into()).await?)
}

#[test]
fn briefly_full_disk_stops_no_continuous_fork() {
    run_with_disk_limit(async |scenario| {
        scenario.create_continuous_fork(FORK, TOPIC).await?;
        scenario.append_records(TOPIC, 0..100).await?;
        fill_follower_disk(scenario, (LIMIT_MB as usize) << 20).await?;
        sleep(Duration::from_secs(3)).await;
        let error = scenario.create_fork("second", TOPIC).await.unwrap_err();
        assert!(error.to_string().contains("pin budget"), "{error}");
        scenario.append_records(TOPIC, 100..200).await?;
        for node in &scenario.cluster.nodes {
            node.host.get_disk().remove_recursively(node.get_data_path("padding"))?;
        }
        sleep(Duration::from_secs(3)).await;
        scenario.append_records(TOPIC, 200..300).await?;
        scenario.check_records(FORK, 0..300).await
    });
}

#[test]
fn full_disk_without_a_replica_refuses_no_fork() {
    run_scenario_with(&ClusterSettings { node_count: 4, ..Default::default() }, async |scenario| {
        let status = scenario.cluster.get_node(1).get_cluster_status().await?;
        ensure!(!status.shards[0].replicas.contains(&4));
        scenario.cluster.get_node(4).host.get_disk().set_capacity_bytes(0);
        sleep(Duration::from_secs(3)).await;
        scenario.create_fork(FORK, TOPIC).await?;
        assert_eq!(
            scenario.cluster.get_node(1).get_cluster_status().await?.health,
            Health::Degraded
        );
        Ok(())
    });
}

#[test]
fn one_full_follower_fails_no_production_append() {
    run_with_disk_limit(async |scenario| {
        fill_follower_disk(scenario, (LIMIT_MB as usize) << 20).await?;
        run_under_load(scenario, 10, async |_| Ok(())).await
    });
}

#[test]
fn files_stay_within_the_limit_under_a_flood_with_a_short_retention() {
    check_disk_limit_under_flood(0);
}

#[test]
fn follower_that_a_flood_fills_first_stays_within_the_limit() {
    check_disk_limit_under_flood(3 << 20);
}

fn check_disk_limit_under_flood(follower_padding_bytes: usize) {
    const FLOOD_LIMIT_BYTES: u64 = 16 << 20;
    let mut settings = ClusterSettings::default();
    settings.node_config.disk_limit_mb = Some(FLOOD_LIMIT_BYTES >> 20);
    settings.node_config.segment_size_kb = Some(256);
    settings.node_config.blob_min_rate_mb_s = 0;
    run_scenario_with(&settings, async |scenario| {
        scenario.set_topic_config("retention.ms", 1000).await?;
        let leader = scenario.get_roles().await?.0;
        let (writer, producer) =
            (scenario.connect(leader).await?, scenario.client.init_producer_id().await?);
        fill_follower_disk(scenario, follower_padding_bytes).await?;
        let mut offset = 0;
        // Up to 10 MB/s for 20 s.
        for _ in 0..2000 {
            let batch = create_batch(producer, offset as i32, offset..offset + 500);
            let append = writer.produce(&get_partition(TOPIC), batch);
            match tokio::join!(append, sleep(Duration::from_millis(10))).0 {
                Ok(_) => offset += 500,
                Err(error) => ensure!(error.is_retriable(), error),
            }
            for node in &scenario.cluster.nodes {
                let used_bytes = node.host.get_disk().get_used_bytes(&node.config.data_dir);
                ensure!(used_bytes <= FLOOD_LIMIT_BYTES, "the files take {used_bytes} bytes");
            }
        }
        ensure!(offset as u64 * 200 > FLOOD_LIMIT_BYTES, "appends did not resume after {offset}");
        Ok(())
    });
}
