//! Opens the data directories in `tests/formats`, one for each release. See `docs/internals/formats.md`.
//!
//! The simulator sets the wall clock, so no producer, group or idempotency key in them ever expires.

mod archive;
mod content;
mod groups;
mod protocol_6;
mod protocol_7;

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forklog_api::{AdminRequest, NodeConfig};
use forklog_client::{Client, ClientConfig, ProducerIdentity};
use forklog_simulator::{Cluster, ClusterSettings, Node, OBJECT_STORE_URL, wait_until};
use serde_json::{Value, json};
use tokio::time::sleep;

use self::archive::{
    Files, has_objects, install_node_files, install_objects, read_archive, read_node_files,
    read_objects, write_archive,
};
use self::content::{DataSet, describe_cluster};
use crate::object_store::restart_with_url;
use crate::scenario::*;

const ARCHIVE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/formats");
/// The entry of an archive that holds the result of [`describe_cluster`] and the producer IDs.
const EXPECTED_ENTRY: &str = "expected.json";
/// The first data set is in checkpoints and segments, and the second only in the WALs.
const DATA_SET_PREFIXES: [&str; 2] = ["checkpoint", "wal"];
/// Every Raft group takes a checkpoint within this time.
const CHECKPOINT_DELAY: Duration = Duration::from_secs(11 * 60);
/// The wall time at which an archive is opened, from the start of the run that wrote it.
const OPENING_TIME: Duration = Duration::from_secs(20 * 60);

fn get_archive_path(release: &str, has_store: bool) -> PathBuf {
    let suffix = if has_store { "-store" } else { "" };
    Path::new(ARCHIVE_DIRECTORY).join(format!("{release}{suffix}.tar.zst"))
}

fn read_latest_archive() -> Files {
    let changelog = Path::new(ARCHIVE_DIRECTORY).join("../../CHANGELOG.md");
    let changelog = std::fs::read_to_string(changelog).unwrap();
    let mut headings = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    let release = headings.find(|heading| *heading != "Unreleased").unwrap();
    read_archive(&get_archive_path(release, false)).expect("the latest release has an archive")
}

/// With `has_store`, the cluster also has a replay node.
fn run_cluster(has_store: bool, test: impl AsyncFnOnce(&Scenario) -> Result<()>) {
    let defaults = ClusterSettings::default();
    let node_config = NodeConfig {
        initial_shard_count: Some(3),
        memory_limit_mb: 128,
        segment_size_kb: Some(1024),
        blob_min_batch_bytes: 2000,
        blob_min_rate_mb_s: 0,
        group_consumer_session_timeout_ms: groups::SESSION_TIMEOUT_MS.into(),
        ..defaults.node_config
    };
    let mut settings =
        ClusterSettings { spare_node_count: 2, rack_count: 3, node_config, ..defaults };
    if has_store {
        settings.replay_node_count = 1;
        settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
        settings.node_config.local_retention_ms = 0;
        settings.node_config.object_manifest_chunks = 2;
    }
    let result = forklog_simenv::run_test(0, async |simulation| {
        let environment = simulation.add_host("client").start_process();
        let cluster = Rc::new(Cluster::start(simulation, &settings)?);
        let config = ClientConfig::new(&cluster.list_kafka_addresses()[..3].join(","), "service");
        test(&Scenario { cluster, client: Client::new(environment, config) }).await
    });
    result.unwrap();
}

#[test]
#[ignore = "replaces the archives of this release in tests/formats"]
fn write_current_archives() {
    write_current_archive(false);
    write_current_archive(true);
}

fn write_current_archive(has_store: bool) {
    run_cluster(has_store, async |scenario| {
        let (cluster, mut expected, mut members) = (&scenario.cluster, json!({}), Vec::new());
        let delays = [CHECKPOINT_DELAY, COLLECTION_TIMEOUT / 2];
        for (shard_id, (prefix, delay)) in (0..).zip(DATA_SET_PREFIXES.into_iter().zip(delays)) {
            add_and_remove_node(cluster).await?;
            let producer = scenario.client.init_producer_id().await?;
            expected["producers"][prefix] = json!((producer.producer_id, producer.producer_epoch));
            let data_set = DataSet { scenario, prefix };
            members.push(data_set.write_content(producer).await?);
            data_set.write_protocol_7_content().await?;
            data_set.write_protocol_6_content(shard_id).await?;
            sleep(delay).await;
            data_set.append_last_batch().await?;
        }
        expected["protocol_version"] =
            cluster.nodes[0].get_cluster_status().await?.protocol_version.into();
        expected["cluster"] = describe_cluster(scenario).await?;
        // A coordinator stores no targets, and computes them again at a member's next heartbeat.
        let groups = expected["cluster"]["groups"].as_array_mut().context("no list of groups")?;
        for group in groups.iter_mut().filter(|group| group[1] == "consumer") {
            group[2] = "CompletingRebalance".into();
        }
        assert!(cluster.simulation.get_elapsed_time() < OPENING_TIME);
        let mut files = Files::from([(EXPECTED_ENTRY.into(), format!("{expected:#}\n").into())]);
        for node in cluster.list_members().into_iter().chain(&cluster.replay_nodes) {
            node.host.kill_process();
            files.append(&mut read_node_files(node)?);
        }
        files.append(&mut read_objects(cluster.simulation.get_object_store()));
        write_archive(&get_archive_path(env!("CARGO_PKG_VERSION"), has_store), &files)
    });
}

async fn add_and_remove_node(cluster: &Cluster) -> Result<()> {
    cluster.wait_until_healthy().await?;
    let node = cluster.start_spare_node()?.context("no spare node is left")?;
    cluster.wait_until_healthy().await?;
    sleep(Duration::from_secs(30)).await;
    cluster.nodes[0].execute_admin(AdminRequest::RemoveNode { node_id: node.get_id() }).await?;
    wait_for_stop_reason(node).await?;
    cluster.wait_until_healthy().await
}

async fn wait_for_stop_reason(node: &Node) -> Result<String> {
    wait_until(TIMEOUT, async || node.host.get_stop_reason().context("the node is running")).await
}

/// Checks equality, except that objects of `actual` can have fields that a later release added.
fn check_fields(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            for (name, field) in fields {
                check_fields(&actual[name], field, &format!("{path}.{name}"));
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (index, item) in expected.iter().enumerate() {
                check_fields(&actual[index], item, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

async fn start_from_files(cluster: &Cluster, files: &Files) -> Result<()> {
    cluster.nodes.iter().chain(&cluster.replay_nodes).for_each(|node| node.host.kill_process());
    install_objects(cluster.simulation.get_object_store(), files);
    for node in cluster.list_members().into_iter().chain(&cluster.replay_nodes) {
        node.host.set_clock_offset_ms(OPENING_TIME.as_millis() as i64);
        install_node_files(node, files).await?;
    }
    cluster.start_servers()?;
    cluster.supervise(cluster.confirm_disks()).await?;
    cluster.supervise(cluster.wait_until_healthy()).await
}

async fn check_archive(scenario: &Scenario, files: &Files) -> Result<()> {
    let expected: Value = serde_json::from_slice(&files[Path::new(EXPECTED_ENTRY)])?;
    let mut data_sets = Vec::new();
    for prefix in DATA_SET_PREFIXES {
        let (producer_id, producer_epoch) =
            serde_json::from_value(expected["producers"][prefix].clone())?;
        data_sets
            .push((DataSet { scenario, prefix }, ProducerIdentity { producer_id, producer_epoch }));
    }
    let has_protocol_6_content = expected["protocol_version"].as_u64() >= Some(6);
    let has_protocol_7_content = expected["protocol_version"].as_u64() >= Some(7);
    let check_content = async || {
        check_fields(&describe_cluster(scenario).await?, &expected["cluster"], "cluster");
        for (data_set, producer) in &data_sets {
            data_set.check_content(*producer).await.context(data_set.prefix)?;
            if has_protocol_6_content {
                data_set.check_protocol_6_content().await.context(data_set.prefix)?;
            }
            if has_protocol_7_content {
                data_set.check_protocol_7_content().await.context(data_set.prefix)?;
            }
        }
        anyhow::Ok(())
    };
    check_content().await?;
    // The collector and the scrub have then passed over every file.
    sleep(COLLECTION_TIMEOUT).await;
    for node in scenario.cluster.list_members() {
        let is_segment = |path: &Path| {
            path.starts_with(node.host.get_name()) && path.extension() == Some("segment".as_ref())
        };
        let current_files = read_node_files(node)?;
        for (path, content) in files.iter().filter(|(path, _)| is_segment(path)) {
            ensure!(current_files.get(path) == Some(content), "{path:?} was changed or removed");
        }
    }
    scenario.restart_cluster().await?;
    check_content().await?;
    for (data_set, producer) in &data_sets {
        data_set.check_later_appends(*producer).await.context(data_set.prefix)?;
        if has_protocol_6_content {
            data_set.check_later_protocol_6_requests().await.context(data_set.prefix)?;
        }
        if has_protocol_7_content {
            data_set.check_later_protocol_7_requests().await.context(data_set.prefix)?;
        }
    }
    Ok(())
}

#[test]
fn data_of_each_release_is_read_completely() {
    for entry in std::fs::read_dir(ARCHIVE_DIRECTORY).unwrap() {
        let path = entry.unwrap().path();
        println!(
            "opening {path:?}; after a failure, see \"Changing a format\" in docs/internals/formats.md"
        );
        let files = read_archive(&path).unwrap();
        run_cluster(has_objects(&files), async |scenario| {
            start_from_files(&scenario.cluster, &files).await?;
            scenario.cluster.supervise(check_archive(scenario, &files)).await
        });
    }
}

#[test]
fn data_of_release_0_1_moves_to_an_object_store() {
    let files = read_archive(&get_archive_path("0.1.0", false)).unwrap();
    run_cluster(false, async |scenario| {
        let cluster = &scenario.cluster;
        start_from_files(cluster, &files).await?;
        let restart_node = |node| restart_with_url(node, Some(OBJECT_STORE_URL));
        for node in cluster.list_members() {
            restart_node(node)?;
            cluster.wait_until_healthy().await?;
        }
        // The blobs of the entries in the WAL stay.
        wait_until(TIMEOUT, async || {
            for node in cluster.list_members() {
                let mut paths = read_node_files(node)?.into_keys();
                ensure!(paths.all(|path| path.extension() != Some("segment".as_ref())));
            }
            Ok(())
        })
        .await?;
        cluster.list_members().into_iter().try_for_each(restart_node)?;
        cluster.wait_until_healthy().await?;
        // No segment is expected to remain.
        let expected = files.clone().into_iter().filter(|(path, _)| path == EXPECTED_ENTRY);
        let mut nodes = cluster.nodes.clone();
        nodes
            .iter_mut()
            .for_each(|node| node.config.object_store_url = Some(OBJECT_STORE_URL.into()));
        let cluster = Rc::new(Cluster {
            simulation: cluster.simulation.clone(),
            nodes,
            replay_nodes: Vec::new(),
        });
        let scenario = Scenario { cluster, client: scenario.client.clone() };
        scenario.cluster.supervise(check_archive(&scenario, &expected.collect())).await
    });
}

/// Returns `content` with the next format version, and the error that must refuse it.
fn raise_format_version(content: &[u8]) -> Result<(Bytes, String)> {
    let version: u32 = if content.starts_with(b"FLOGSTAT") { 5 } else { 1 };
    let header = [&content[..8], &(version + 1).to_le_bytes()].concat();
    let checksum = crc_fast::crc32_iscsi(&header).to_le_bytes();
    let message = format!(
        "has format version {}, and this build of forklog reads versions up to {version}",
        version + 1
    );
    Ok(([&header[..], &checksum, &content[16..]].concat().into(), message))
}

#[test]
fn newer_version_of_any_file_is_refused_before_anything_is_written() {
    let mut files = read_latest_archive();
    files.retain(|path, _| path.starts_with("node-1"));
    for magic in ["FLOGSTAT", "FLOG_WAL", "FLOGCKPT", "FLOG_SEG", "FLOGBLOB"] {
        assert!(files.values().any(|content| content.starts_with(magic.as_bytes())), "{magic}");
    }
    run_cluster(false, async |scenario| {
        scenario.cluster.nodes.iter().for_each(|node| node.host.kill_process());
        let node = &scenario.cluster.nodes[0];
        for (path, content) in &files {
            let (newer_content, message) = raise_format_version(content)?;
            let mut newer_files = files.clone();
            newer_files.insert(path.clone(), newer_content);
            install_node_files(node, &newer_files).await?;
            node.start_server()?;
            let reason = wait_for_stop_reason(node).await.with_context(|| format!("{path:?}"))?;
            let name = node.get_data_path(path.strip_prefix("node-1")?).display().to_string();
            ensure!(reason.contains(&name) && reason.contains(&message), "{path:?}: {reason}");
            ensure!(read_node_files(node)? == newer_files, "{path:?}: the node changed a file");
        }
        Ok(())
    });
}

#[test]
fn earlier_release_can_open_a_directory_only_while_its_protocol_version_is_limited() {
    for (max_protocol_version, expected_version) in [(Some(5), 3), (Some(6), 4), (None, 5)] {
        let mut settings = ClusterSettings::default();
        settings.node_config.max_protocol_version = max_protocol_version;
        run_scenario_with(&settings, async |scenario| {
            let files = read_node_files(&scenario.cluster.nodes[0])?;
            let versions = files.values().filter_map(|content| content.get(8));
            assert_eq!(versions.max(), Some(&expected_version));
            Ok(())
        });
    }
}

/// The check at startup reads only the newest segments of a shard.
#[test]
fn newer_segment_that_is_found_later_stops_the_node_and_is_not_repaired() {
    let files = read_latest_archive();
    run_cluster(false, async |scenario| {
        start_from_files(&scenario.cluster, &files).await?;
        let node = &scenario.cluster.nodes[0];
        let disk = node.host.get_disk();
        let path = disk.list_files(node.get_data_path("segments/0")).remove(0);
        let content = disk.read_file(&path)?;
        let (newer_content, message) = raise_format_version(&content)?;
        for (position, (old, new)) in (0..).zip(content.iter().zip(&newer_content)) {
            for bit_index in (0..8).filter(|bit_index| (old ^ new) >> bit_index & 1 == 1) {
                disk.flip_bit(&path, position, bit_index)?;
            }
        }
        let reason = wait_for_stop_reason(node).await?;
        ensure!(reason.contains(&message), "{reason}");
        ensure!(disk.read_file(&path)? == newer_content, "{path:?} was replaced");
        Ok(())
    });
}
