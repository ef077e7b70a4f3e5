use std::path::Path;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use forklog_env::{Environment, read_file, replace_file};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, StoredBatch};
use forklog_simenv::run_test;
use forklog_storage::{BlockQuery, ChunkBatch, build_summary_file};

use crate::segment::{FORK, ID, PATH, get_chunk_id, open_store};
use crate::support::*;

const SUMMARY_PATH: &str = "/segments/3/00000000000000000007.summary";
/// The filters of one chunk then exceed the first read of the file.
const RECORDS_PER_BLOCK: i64 = 12_000;
const BLOCKS_PER_CHUNK: i64 = 3;

/// Two chunks of compressed blocks. A record's key is `key_prefix` and its offset.
fn build_chunks(key_prefix: &str) -> Vec<Vec<ChunkBatch>> {
    let build_batch = |index: i64| {
        let (base_offset, mut builder) = (index * RECORDS_PER_BLOCK, BatchBuilder::new());
        let values = generate_bytes(index as u64, 32 * RECORDS_PER_BLOCK as usize);
        for (offset, value) in (base_offset..).zip(values.chunks(32)) {
            builder.append_record(
                0,
                Some(format!("{key_prefix}{offset}").as_bytes()),
                Some(value),
                &[],
            );
        }
        let bytes = builder.finish(Compression::Lz4, ProducerStamp::NONE);
        ChunkBatch { batch: StoredBatch { base_offset, leader_epoch: 5, bytes }, append_time_ms: 0 }
    };
    let batches = Vec::from_iter((0..2 * BLOCKS_PER_CHUNK).map(build_batch));
    batches.chunks(BLOCKS_PER_CHUNK as usize).map(Vec::from).collect()
}

/// Returns the content of the summary file.
async fn write_files(environment: &Environment, chunks: &[Vec<ChunkBatch>]) -> Bytes {
    let store = open_store(environment).await;
    store.write_segment(ID, chunks).await.unwrap();
    let content = build_summary_file(chunks, |_| async {}).await.unwrap();
    store.write_summary_file(ID, content.clone()).await.unwrap();
    content
}

/// Checks that a store with empty caches selects the block of a key in each chunk. Returns the
/// bytes of the blocks that it read.
async fn check_search(environment: &Environment, key_prefix: &str) -> usize {
    let (store, read_bytes) = (open_store(environment).await, AtomicUsize::new(0));
    for ordinal in 0..2 {
        let offset = (i64::from(ordinal) * BLOCKS_PER_CHUNK + 1) * RECORDS_PER_BLOCK;
        let query = BlockQuery::new(Some(format!("{key_prefix}{offset}").as_bytes()), 0..=0);
        let blocks =
            store.select_blocks(FORK, get_chunk_id(ordinal), 0..i64::MAX, &query, &read_bytes);
        let expected = offset..offset + RECORDS_PER_BLOCK;
        assert_eq!(blocks.await.unwrap(), [expected]);
    }
    read_bytes.into_inner()
}

#[test]
fn first_search_reads_no_block_unless_the_file_is_damaged_or_outdated() {
    run_test(0, async |simulation| {
        let environment = &simulation.add_host("node").start_process();
        let content = write_files(environment, &build_chunks("a")).await;
        assert_eq!(check_search(environment, "a").await, 0);

        let mut variants = Vec::from([0, 10, 4096].map(|length| content[..length].to_vec()));
        for position in [3, 17, 18, 19, 1000, 100_000] {
            variants.push(content.to_vec());
            variants.last_mut().unwrap()[position] ^= 1;
        }
        for variant in variants {
            replace_file(&*environment.disk, Path::new(SUMMARY_PATH), variant.into())
                .await
                .unwrap();
            assert!(check_search(environment, "a").await > 0);
        }

        let store = open_store(environment).await;
        store.write_summary_file(ID, content).await.unwrap();
        store.write_segment(ID, &build_chunks("b")).await.unwrap();
        assert!(check_search(environment, "b").await > 0);
    });
}

#[test]
fn file_does_not_outlive_its_segment() {
    run_test(0, async |simulation| {
        let (environment, chunks) =
            (&simulation.add_host("node").start_process(), build_chunks("a"));
        let has_file = async || {
            read_file(&*environment.disk, Path::new(SUMMARY_PATH)).await.unwrap().is_some()
        };
        let content = write_files(environment, &chunks).await;
        let store = open_store(environment).await;
        assert!(has_file().await);
        store.retain_chunks(ID, &[]).await.unwrap();
        assert!(!has_file().await);
        store.write_summary_file(ID, content).await.unwrap();
        assert!(!has_file().await, "the write came after the removal");

        write_files(environment, &chunks).await;
        environment.disk.remove_file(Path::new(PATH)).await.unwrap();
        open_store(environment).await;
        assert!(!has_file().await, "a crash interrupted the removal");
    });
}
