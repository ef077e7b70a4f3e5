use std::path::Path;
use std::time::Duration;

use forklog_env::Environment;
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, StoredBatch};
use forklog_simenv::run_test;
use forklog_storage::{
    BlobOptions, ChunkBatch, ChunkId, MAX_BLOCK_LENGTH, ReadClass, SegmentError, SegmentId,
    SegmentStore, SegmentStoreOptions, TransferClass,
};
use futures::future::join_all;
use rand::Rng;
use tokio::time::timeout;

use crate::support::*;

pub const DIRECTORY: &str = "/segments";
pub const PATH: &str = "/segments/3/00000000000000000007.segment";
pub const ID: SegmentId = SegmentId { shard_id: 3, seal_index: 7 };
pub const FORK: ReadClass = ReadClass::Fork { principal: 1, fork_id: 2 };
const BASE_OFFSET: i64 = 100;

pub async fn open_store_at(environment: &Environment, directory: &Path) -> SegmentStore {
    let options = SegmentStoreOptions {
        directory: directory.into(),
        fork_cache_bytes: 8 << 20,
        catch_up_cache_bytes: 1 << 20,
        blobs: BlobOptions { min_length: 1000, min_bytes_per_second: 0, file_size: 1 << 20 },
        sync_monitor: Default::default(),
    };
    SegmentStore::open(environment, options).await.unwrap()
}

pub async fn open_store(environment: &Environment) -> SegmentStore {
    open_store_at(environment, Path::new(DIRECTORY)).await
}

pub fn get_chunk_id(ordinal: u32) -> ChunkId {
    ChunkId { segment_id: ID, ordinal }
}

fn get_record_timestamp(offset: i64) -> i64 {
    offset * 10 + offset * 7919 % 500
}

/// Each batch has two records, and is appended one second after the previous one.
pub fn build_chunk(seed: u64, batch_count: i64, batch_length: usize) -> Vec<ChunkBatch> {
    let build_batch = |index: i64| {
        let base_offset = BASE_OFFSET + 2 * index;
        let mut builder = BatchBuilder::new();
        for offset in [base_offset, base_offset + 1] {
            let value = generate_bytes(seed << 32 | offset as u64, batch_length / 2);
            builder.append_record(get_record_timestamp(offset), None, Some(&value), &[]);
        }
        let bytes = builder.finish(Compression::None, ProducerStamp::NONE);
        let batch = StoredBatch { base_offset, leader_epoch: 5, bytes };
        ChunkBatch { batch, append_time_ms: 1000 * index }
    };
    (0..batch_count).map(build_batch).collect()
}

pub fn build_mixed_chunks() -> Vec<Vec<ChunkBatch>> {
    let shapes = [(200, 2000), (1, 900), (0, 0), (2, 700_000), (3, 300), (40, 9000)];
    (0..).zip(shapes).map(|(seed, (count, length))| build_chunk(seed, count, length)).collect()
}

pub fn encode_batches<'a>(batches: impl IntoIterator<Item = &'a StoredBatch>) -> Vec<u8> {
    let mut bytes = Vec::new();
    batches.into_iter().for_each(|batch| batch.encode(&mut bytes));
    bytes
}

/// Reads a whole chunk, and panics if it is served with different content.
pub async fn check_chunk(
    store: &SegmentStore,
    class: ReadClass,
    chunks: &[Vec<ChunkBatch>],
    ordinal: u32,
) -> Result<(), SegmentError> {
    let mut batches: Vec<StoredBatch> = Vec::new();
    loop {
        let offset = batches.last().map_or(BASE_OFFSET, StoredBatch::get_end_offset);
        let next =
            store.read_batches(class, get_chunk_id(ordinal), offset, i64::MAX, 1 << 20).await?;
        if next.is_empty() {
            break;
        }
        batches.extend(next);
    }
    let expected = chunks[ordinal as usize].iter().map(|entry| &entry.batch);
    assert!(encode_batches(&batches) == encode_batches(expected), "chunk {ordinal} differs");
    Ok(())
}

#[test]
fn reads_and_searches_any_range() {
    run_test(1, async |simulation| {
        let store = open_store(&simulation.add_host("node").start_process()).await;
        let mut random = simulation.create_random_generator();
        let chunks = build_mixed_chunks();
        store.write_segment(ID, &chunks).await.unwrap();
        assert_eq!(store.list_segments(3).await.unwrap(), [7]);
        assert!(store.list_segments(4).await.unwrap().is_empty());
        for _ in 0..500 {
            let class = if random.random() { FORK } else { ReadClass::CatchUp };
            let ordinal = random.random_range(0..chunks.len());
            let (chunk_id, chunk) = (get_chunk_id(ordinal as u32), &chunks[ordinal]);
            let chunk_end = BASE_OFFSET + 2 * chunk.len() as i64;
            let start = random.random_range(BASE_OFFSET..=chunk_end);
            let end = random.random_range(start + 1..chunk_end + 5);
            let max_bytes = random.random_range(0..400_000);

            let mut byte_count = 0;
            let expected = (chunk.iter().map(|entry| &entry.batch))
                .filter(|batch| batch.get_end_offset() > start && batch.base_offset < end)
                .take_while(|batch| {
                    byte_count += batch.bytes.len();
                    byte_count <= max_bytes.max(batch.bytes.len())
                });
            let batches = store.read_batches(class, chunk_id, start, end, max_bytes).await.unwrap();
            let (actual, expected) = (encode_batches(&batches), encode_batches(expected));
            assert!(expected.starts_with(&actual) && actual.is_empty() == expected.is_empty());
            assert!(expected.len() - actual.len() < MAX_BLOCK_LENGTH, "a whole block was left out");

            let timestamp = random.random_range(start * 10..chunk_end * 10 + 600);
            let expected = (start..end.min(chunk_end))
                .find(|offset| get_record_timestamp(*offset) >= timestamp);
            let found = store.find_timestamp(class, chunk_id, start..end, timestamp).await.unwrap();
            assert_eq!(found.map(|position| position.offset), expected);
        }
        let error = store.read_batches(FORK, get_chunk_id(6), 0, 1, 1).await.unwrap_err();
        assert!(error.to_string().contains("none with ordinal 6"), "{error}");
    });
}

#[test]
fn replay_looks_up_each_block_once() {
    run_test(1, async |simulation| {
        let store = open_store(&simulation.add_host("node").start_process()).await;
        let chunks = [build_chunk(0, 100, 20_000)];
        store.write_segment(ID, &chunks).await.unwrap();
        let mut offset = BASE_OFFSET;
        while offset < BASE_OFFSET + 200 {
            let read =
                store.read_batches(FORK, get_chunk_id(0), offset, i64::MAX, MAX_BLOCK_LENGTH);
            offset = read.await.unwrap().last().unwrap().get_end_offset();
        }
        let statistics = store.get_statistics().fork;
        assert_eq!((statistics.cache_miss_count, statistics.cache_hit_count), (17, 0));
    });
}

#[test]
fn shrunk_replay_cache_keeps_the_indexes_of_small_chunks() {
    const CHUNK_COUNT: u32 = 2000;
    run_test(1, async |simulation| {
        let store = open_store(&simulation.add_host("node").start_process()).await;
        let chunks = Vec::from_iter((0..CHUNK_COUNT).map(|seed| build_chunk(seed.into(), 1, 100)));
        store.write_segment(ID, &chunks).await.unwrap();
        store.set_fork_cache_capacity(1 << 20);
        let read_chunks = async || {
            for ordinal in (0..CHUNK_COUNT).step_by(20) {
                check_chunk(&store, FORK, &chunks, ordinal).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
            store.get_statistics().fork.disk_read_bytes
        };
        assert_eq!(read_chunks().await, read_chunks().await);
    });
}

#[test]
fn marks_each_four_seconds_of_append_time() {
    run_test(1, async |simulation| {
        let store = open_store(&simulation.add_host("node").start_process()).await;
        let chunks = [build_chunk(0, 200, 2000)];
        store.write_segment(ID, &chunks).await.unwrap();
        let mut remainder = &chunks[0][..];
        let indexes = store.read_chunk_indexes(TransferClass::Repair, ID, &[0]).await.unwrap();
        for mark in &indexes[0].marks {
            let count =
                remainder.partition_point(|entry| entry.batch.base_offset < mark.end_offset);
            assert!((1..=4).contains(&count));
            let byte_count: usize =
                remainder[..count].iter().map(|entry| entry.batch.bytes.len()).sum();
            assert_eq!(mark.byte_count, byte_count as u64);
            assert_eq!(mark.max_append_time_ms, remainder[count - 1].append_time_ms);
            remainder = &remainder[count..];
        }
        assert!(remainder.is_empty());
    });
}

#[test]
fn reads_one_of_many_small_chunks_without_the_whole_index() {
    run_test(1, async |simulation| {
        let store = open_store(&simulation.add_host("node").start_process()).await;
        let chunks: Vec<_> = (0..100_000).map(|seed| build_chunk(seed, 1, 20)).collect();
        store.write_segment(ID, &chunks).await.unwrap();
        check_chunk(&store, FORK, &chunks, 54_321).await.unwrap();
        assert!(store.get_statistics().fork.disk_read_bytes < 64 << 10);
        for ordinal in (0..100_000).step_by(271).chain([99_999]) {
            check_chunk(&store, FORK, &chunks, ordinal).await.unwrap();
        }
    });
}

#[test]
fn shares_one_read_among_concurrent_misses_despite_cancellations() {
    for seed in 0..20 {
        run_test(seed, async |simulation| {
            let store = open_store(&simulation.add_host("node").start_process()).await;
            let chunks = [build_chunk(0, 20, 2000)];
            store.write_segment(ID, &chunks).await.unwrap();
            let results = join_all([1, 2, 60_000, 60_000, 60_000].map(|timeout_ms| {
                timeout(Duration::from_millis(timeout_ms), check_chunk(&store, FORK, &chunks, 0))
            }))
            .await;
            assert!(results[2..].iter().all(|result| matches!(result, Ok(Ok(())))));
            let statistics = store.get_statistics();
            assert!(statistics.fork.disk_read_bytes < 80_000, "{statistics:?}");
            assert_eq!((statistics.fork.queue_length, statistics.catch_up.disk_read_bytes), (0, 0));
        });
    }
}

#[test]
fn frees_dead_chunks_and_keeps_live_ones() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let store = open_store(&host.start_process()).await;
        let chunks = build_mixed_chunks();
        store.write_segment(ID, &chunks).await.unwrap();
        assert!(store.retain_chunks(ID, &[4, 1]).await.is_err());
        assert!(store.retain_chunks(ID, &[1, 6]).await.is_err());
        for (live_ordinals, max_used_bytes) in
            [(&[0, 1, 4, 5][..], 810_000), (&[1, 4], 25_000), (&[1, 4], 25_000)]
        {
            store.retain_chunks(ID, live_ordinals).await.unwrap();
            assert!(host.get_disk().get_used_bytes(DIRECTORY) < max_used_bytes);
            store.verify_segment(ID, live_ordinals).await.unwrap();
        }
        for ordinal in [1, 4] {
            check_chunk(&store, FORK, &chunks, ordinal).await.unwrap();
        }
        for _ in 0..2 {
            store.retain_chunks(ID, &[]).await.unwrap();
        }
        sleep_ms(2000).await;
        assert_eq!(host.get_disk().get_used_bytes(DIRECTORY), 0);
        assert!(matches!(check_chunk(&store, FORK, &chunks, 1).await, Err(SegmentError::Missing)));
    });
}
