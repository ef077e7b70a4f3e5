//! Segment files of an abandoned history, as a restore in place or a forced recovery leaves them.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use bytes::Bytes;
use forklog_client::ProducerIdentity;
use forklog_simulator::{ClusterSettings, Node, wait_until};
use forklog_storage::{
    BlobOptions, ChunkBatch, ChunkId, ReadClass, SegmentId, SegmentStore, SegmentStoreOptions,
};

use crate::scenario::*;

const RECORD_COUNT: i64 = 2000;

fn create_settings_without_scrub() -> ClusterSettings {
    let mut settings = ClusterSettings::default();
    settings.node_config.scrub_interval_ms = 3_600_000;
    settings
}

/// Ends the node's process.
async fn open_segment_store(node: &Node) -> Result<SegmentStore> {
    node.host.kill_process();
    let options = SegmentStoreOptions {
        directory: node.get_data_path("segments"),
        fork_cache_bytes: 1 << 20,
        catch_up_cache_bytes: 1 << 20,
        blobs: BlobOptions { min_length: 1 << 20, min_bytes_per_second: 0, file_size: 1 << 20 },
        sync_monitor: Default::default(),
    };
    Ok(SegmentStore::open(&node.host.start_process(), options).await?)
}

/// Gives `targets` a file for each segment of `source`, with the same offsets and length, but other
/// records that were appended earlier. Leaves all these nodes stopped.
async fn write_abandoned_segments(
    source: &Node,
    targets: &[&Node],
    producer: ProducerIdentity,
) -> Result<()> {
    let (store, mut segments) = (open_segment_store(source).await?, Vec::new());
    for shard_id in store.list_shards().await? {
        for seal_index in store.list_segments(shard_id).await? {
            let segment_id = SegmentId { shard_id, seal_index };
            let id = ChunkId { segment_id, ordinal: 0 };
            let batches = store.read_batches(ReadClass::CatchUp, id, 0, i64::MAX, 1 << 20).await?;
            let chunk = batches.into_iter().map(|mut batch| {
                let first_id = batch.base_offset + RECORD_COUNT;
                batch.bytes = create_batch(producer, 0, first_id..first_id + 10);
                ChunkBatch { batch, append_time_ms: 1 }
            });
            segments.push((segment_id, [Vec::from_iter(chunk)]));
        }
    }
    ensure!(segments.len() > 10, "the source has only {} segments", segments.len());
    source.host.kill_process();
    for target in targets {
        let store = open_segment_store(target).await?;
        for (segment_id, chunks) in &segments {
            store.write_segment(*segment_id, chunks).await?;
        }
        target.host.kill_process();
    }
    Ok(())
}

fn read_segment_files(node: &Node) -> Result<Vec<(PathBuf, Bytes)>> {
    let (disk, directory) = (node.host.get_disk(), node.get_data_path("segments"));
    let paths = disk.list_files(&directory).into_iter();
    let paths = paths.filter(|path| path.extension().is_some_and(|name| name == "segment"));
    paths.map(|path| Ok((path.strip_prefix(&directory)?.into(), disk.read_file(&path)?))).collect()
}

async fn wait_until_segments_match(node: &Node, expected: &[(PathBuf, Bytes)]) -> Result<()> {
    wait_until(TIMEOUT, async || {
        let actual = read_segment_files(node)?;
        let differing_count = expected.iter().filter(|file| !actual.contains(file)).count();
        ensure!(
            differing_count == 0,
            "{differing_count} segments of node {} differ",
            node.get_id()
        );
        Ok(())
    })
    .await
}

#[test]
fn snapshot_replaces_segments_of_an_abandoned_history() {
    run_scenario_with(&create_settings_without_scrub(), async |scenario| {
        let producer = scenario.client.init_producer_id().await?;
        let (_, [source, lagging]) = scenario.get_roles().await?;
        lagging.host.kill_process();
        scenario.append_records(TOPIC, 0..RECORD_COUNT).await?;
        write_abandoned_segments(source, &[lagging], producer).await?;
        let expected = read_segment_files(source)?;
        scenario.cluster.start_servers()?;
        wait_until_segments_match(lagging, &expected).await
    });
}

#[test]
fn segments_of_an_abandoned_history_are_never_served() {
    run_scenario_with(&create_settings_without_scrub(), async |scenario| {
        let producer = scenario.client.init_producer_id().await?;
        scenario.append_records(TOPIC, 0..RECORD_COUNT).await?;
        let (leader, [source, _]) = scenario.get_roles().await?;
        write_abandoned_segments(source, &[leader], producer).await?;
        scenario.cluster.start_servers()?;
        wait_until(TIMEOUT, async || {
            ensure!(
                scenario.get_roles().await?.0.get_id() == leader.get_id(),
                "another node leads"
            );
            Ok(())
        })
        .await?;
        scenario.check_records(TOPIC, 0..RECORD_COUNT).await
    });
}

#[test]
fn scrub_replaces_segments_of_an_abandoned_history_from_the_only_intact_replica() {
    run_scenario(async |scenario| {
        let producer = scenario.client.init_producer_id().await?;
        scenario.append_records(TOPIC, 0..RECORD_COUNT).await?;
        let (leader, [source, follower]) = scenario.get_roles().await?;
        write_abandoned_segments(source, &[leader, follower], producer).await?;
        let expected = read_segment_files(source)?;
        scenario.cluster.start_servers()?;
        wait_until_segments_match(leader, &expected).await?;
        wait_until_segments_match(follower, &expected).await
    });
}
