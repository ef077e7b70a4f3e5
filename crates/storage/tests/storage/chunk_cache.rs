use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use forklog_env::Environment;
use forklog_kafka::records::StoredBatch;
use forklog_simenv::run_test;
use forklog_storage::{
    ChunkBatch, ChunkCache, ChunkCacheOptions, ChunkKey, ChunkReader, ChunkSource, Lifetime,
    SegmentError, SharedIndex, VerifiedBlock, encode_chunk,
};
use futures::future::try_join_all;
use rand::Rng;

use crate::segment::{build_chunk, encode_batches};
use crate::support::*;

const DIRECTORY: &str = "/cache";

struct Origin {
    seed: u64,
    batches: Vec<ChunkBatch>,
    index: SharedIndex,
    blocks: Vec<VerifiedBlock>,
    sent_bytes: AtomicUsize,
    is_down: AtomicBool,
    is_slow: AtomicBool,
    is_of_fork: AtomicBool,
}

#[async_trait]
impl ChunkSource for Origin {
    fn get_key(&self) -> ChunkKey {
        ChunkKey::from_identity(&self.seed)
    }

    async fn read_index(&self) -> Result<SharedIndex, SegmentError> {
        sleep_ms(if self.is_slow.load(Relaxed) { 200 } else { 2 }).await;
        if self.is_down.load(Relaxed) { Err(SegmentError::Missing) } else { Ok(self.index.clone()) }
    }

    async fn read_blocks(
        &self,
        index: &SharedIndex,
        block_range: Range<usize>,
    ) -> Result<Vec<VerifiedBlock>, SegmentError> {
        self.read_index().await?;
        let block_range = index.limit_block_range(block_range, 400_000);
        self.sent_bytes.fetch_add(index.count_bytes(block_range.clone()), Relaxed);
        Ok(self.blocks[block_range].to_vec())
    }

    fn is_of_fork(&self) -> bool {
        self.is_of_fork.load(Relaxed)
    }

    fn get_byte_count(&self) -> Option<u32> {
        Some(self.index.count_bytes(0..self.blocks.len()) as u32)
    }
}

fn create_origins(shapes: &[(i64, usize)]) -> Vec<Arc<Origin>> {
    let create_origin = |(seed, &(batch_count, batch_length))| {
        let batches = build_chunk(seed, batch_count, batch_length);
        let (index, blocks) = encode_chunk(&batches);
        let (sent_bytes, is_down, is_slow, is_of_fork) = Default::default();
        Arc::new(Origin {
            seed,
            batches,
            index: index.into(),
            blocks,
            sent_bytes,
            is_down,
            is_slow,
            is_of_fork,
        })
    };
    (0..).zip(shapes).map(create_origin).collect()
}

fn create_mixed_origins() -> Vec<Arc<Origin>> {
    create_origins(&[(1, 900), (300, 8000), (2, 1_200_000), (3, 300), (1, 200_000), (40, 9000)])
}

fn count_bytes(origins: &[Arc<Origin>]) -> usize {
    origins.iter().map(|origin| origin.index.count_bytes(0..origin.blocks.len())).sum()
}

fn take_sent_bytes(origins: &[Arc<Origin>]) -> usize {
    origins.iter().map(|origin| origin.sent_bytes.swap(0, Relaxed)).sum()
}

struct TestCache {
    cache: ChunkCache,
    /// Too small to hold a full block.
    reader: ChunkReader,
}

impl TestCache {
    async fn open_at(environment: &Environment, directory: &Path, max_disk_bytes: u64) -> Self {
        let directory = directory.into();
        let options = ChunkCacheOptions { directory, max_disk_bytes, max_memory_bytes: 64 << 10 };
        let reader = ChunkReader::new(environment, forklog_env::Pool::Fork, 1 << 10);
        Self { cache: ChunkCache::open(environment, options).await, reader }
    }

    async fn open(environment: &Environment, max_disk_bytes: u64) -> Self {
        Self::open_at(environment, DIRECTORY.as_ref(), max_disk_bytes).await
    }

    async fn check_chunk(
        &self,
        origin: &Arc<Origin>,
        max_bytes: usize,
    ) -> Result<(), SegmentError> {
        let mut batches: Vec<StoredBatch> = Vec::new();
        while batches.len() < origin.batches.len() {
            let source = self.cache.open_chunk(origin.clone(), 1, Lifetime::Persistent);
            let offset = batches.last().map_or(0, StoredBatch::get_end_offset);
            batches.extend(self.reader.read_batches(&source, offset..i64::MAX, max_bytes).await?);
        }
        let expected = origin.batches.iter().map(|entry| &entry.batch);
        assert!(encode_batches(&batches) == encode_batches(expected), "chunk {}", origin.seed);
        Ok(())
    }

    async fn check_chunks(&self, origins: &[Arc<Origin>]) {
        for origin in origins {
            self.check_chunk(origin, 500_000).await.unwrap();
        }
    }
}

#[test]
fn concurrent_readers_fetch_each_byte_once_and_a_restart_keeps_it() {
    run_test(1, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_mixed_origins());
        let cache = TestCache::open(&host.start_process(), 64 << 20).await;
        let reads = origins.iter().cycle().zip(1..30);
        try_join_all(reads.map(|(origin, n)| cache.check_chunk(origin, n << 16))).await.unwrap();
        assert_eq!(take_sent_bytes(&origins), count_bytes(&origins));
        sleep_ms(500).await;

        host.kill_process();
        origins.iter().for_each(|origin| origin.is_down.store(true, Relaxed));
        let cache = TestCache::open(&host.start_process(), 64 << 20).await;
        cache.check_chunks(&origins).await;
        assert_eq!(cache.cache.get_statistics().disk_error_count, 0);
    });
}

#[test]
fn erased_entries_are_not_recovered_after_a_restart() {
    run_test(1, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_mixed_origins());
        let (erased_origins, kept_origins) = origins.split_at(3);
        let cache = TestCache::open(&host.start_process(), 64 << 20).await;
        cache.check_chunks(erased_origins).await;
        for origin in kept_origins {
            let source = cache.cache.open_chunk(origin.clone(), 2, Lifetime::Persistent);
            source.prefetch(true).await.unwrap();
        }
        sleep_ms(500).await;
        cache.cache.erase_entries(&[1].into()).await;
        sleep_ms(500).await;

        host.kill_process();
        kept_origins.iter().for_each(|origin| origin.is_down.store(true, Relaxed));
        let cache = TestCache::open(&host.start_process(), 64 << 20).await;
        let recovered_owner_ids = cache.cache.list_owner_ids();
        cache.check_chunks(&origins).await;
        assert_eq!(cache.cache.get_statistics().disk_error_count, 0);
        assert_eq!(recovered_owner_ids, [2].into());
    });
}

#[test]
fn a_point_read_fills_one_part_and_a_prefetch_the_rest() {
    run_test(2, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_origins(&[(600, 10_000)]));
        let TestCache { cache, reader } = &TestCache::open(&host.start_process(), 64 << 20).await;
        let source = cache.open_chunk(origins[0].clone(), 1, Lifetime::Persistent);
        origins[0].is_down.store(true, Relaxed);
        reader.read_batches(&source, 700..i64::MAX, 1).await.unwrap_err();
        origins[0].is_down.store(false, Relaxed);
        let batches = reader.read_batches(&source, 700..i64::MAX, 1).await.unwrap();
        assert_eq!(batches[0].base_offset, 700);
        sleep_ms(500).await;
        assert!((900_000..=1 << 20).contains(&origins[0].sent_bytes.load(Relaxed)));
        source.prefetch(true).await.unwrap();
        assert_eq!(take_sent_bytes(&origins), count_bytes(&origins));
    });
}

#[test]
fn a_repeated_scan_of_four_capacities_keeps_a_part_within_the_limit() {
    run_test(3, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_origins(&[(2, 35_000); 240]));
        let limit_bytes = count_bytes(&origins) as u64 / 4;
        let cache = TestCache::open(&host.start_process(), limit_bytes).await;
        for pass in 0..5 {
            cache.check_chunks(&origins).await;
            sleep_ms(500).await;
            assert!(host.get_disk().get_used_bytes(DIRECTORY) <= limit_bytes);
            let missed_percent = 100 * take_sent_bytes(&origins) / count_bytes(&origins);
            assert!(pass == 0 || missed_percent <= 85, "{missed_percent}% missed in pass {pass}");
        }
        assert!(!cache.cache.has_spare_capacity());
    });
}

#[test]
fn a_scan_of_many_capacities_writes_an_eighth_and_fetches_each_byte_once() {
    run_test(7, async |simulation| {
        // Each chunk has three parts, and each part takes several reads.
        let (host, origins) = (simulation.add_host("node"), create_origins(&[(25, 100_000); 48]));
        let (warmup_origins, scanned_origins) = origins.split_at(8);
        let cache = TestCache::open(&host.start_process(), 8 << 20).await;
        cache.check_chunks(warmup_origins).await;
        sleep_ms(500).await;
        let earlier_bytes = cache.cache.get_statistics().written_bytes;
        cache.check_chunks(scanned_origins).await;
        sleep_ms(500).await;
        let scanned_bytes = count_bytes(scanned_origins);
        assert_eq!(take_sent_bytes(scanned_origins), scanned_bytes);
        let written_bytes = (cache.cache.get_statistics().written_bytes - earlier_bytes) as usize;
        let expected = scanned_bytes / 10..scanned_bytes / 6;
        assert!(expected.contains(&written_bytes), "{written_bytes} of {scanned_bytes} bytes");
    });
}

#[test]
fn slow_misses_of_tiny_chunks_do_not_delay_a_large_one() {
    run_test(8, async |simulation| {
        let mut origins = create_origins(&[&[(1, 900); 400][..], &[(30, 100_000)]].concat());
        let large_origin = origins.pop().unwrap();
        origins.iter().for_each(|origin| origin.is_slow.store(true, Relaxed));
        let cache = TestCache::open(&simulation.add_host("node").start_process(), 64 << 20).await;
        let read_large_chunk = async {
            sleep_ms(10).await;
            cache.check_chunk(&large_origin, 500_000).await.unwrap();
            assert_eq!(take_sent_bytes(&origins), 0, "it has waited for the tiny chunks");
        };
        let tiny_reads = try_join_all(origins.iter().map(|origin| cache.check_chunk(origin, 1)));
        tokio::join!(tiny_reads, read_large_chunk).0.unwrap();
    });
}

#[test]
fn one_fork_has_few_misses_in_flight() {
    run_test(8, async |simulation| {
        let origins = create_origins(&[(1, 900); 400]);
        for origin in &origins {
            origin.is_slow.store(true, Relaxed);
            origin.is_of_fork.store(true, Relaxed);
        }
        let cache = TestCache::open(&simulation.add_host("node").start_process(), 64 << 20).await;
        let count_first_fills = async {
            // A fill takes two calls of 200 ms.
            sleep_ms(500).await;
            origins.iter().filter(|origin| origin.sent_bytes.load(Relaxed) > 0).count()
        };
        let reads = try_join_all(origins.iter().map(|origin| cache.check_chunk(origin, 1)));
        let (result, fill_count) = tokio::join!(reads, count_first_fills);
        result.unwrap();
        assert_eq!(fill_count, 32);
    });
}

#[test]
fn missed_chunks_displace_prefetched_ones_at_once() {
    run_test(5, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_origins(&[(2, 35_000); 100]));
        let (prefetched, missed) = origins.split_at(55);
        let cache = TestCache::open(&host.start_process(), 4 << 20).await;
        for origin in prefetched {
            cache
                .cache
                .open_chunk(origin.clone(), 1, Lifetime::Persistent)
                .prefetch(true)
                .await
                .unwrap();
        }
        sleep_ms(500).await;
        cache.check_chunks(missed).await;
        sleep_ms(500).await;
        cache.check_chunks(missed).await;
        assert_eq!(take_sent_bytes(missed), count_bytes(missed));
    });
}

#[test]
fn short_chunks_are_bounded_by_memory_and_temporary_ones_are_freed() {
    run_test(4, async |simulation| {
        let host = simulation.add_host("node");
        let TestCache { cache, .. } = TestCache::open(&host.start_process(), 16 << 20).await;
        let keys = Vec::from_iter((0..3000).map(|seed| ChunkKey::from_identity(&seed)));
        for &key in &keys {
            cache.insert_chunk(key, 1, encode_chunk(&build_chunk(0, 1, 900)), Lifetime::Temporary);
        }
        sleep_ms(2000).await;
        assert!((16 << 10..=64 << 10).contains(&cache.get_statistics().memory_bytes));
        keys.into_iter().for_each(|key| cache.remove_short_chunk(key));
        sleep_ms(500).await;
        assert!(host.get_disk().list_files(DIRECTORY).is_empty());
    });
}

#[test]
fn a_corrupt_erased_full_or_hung_disk_only_causes_fetches() {
    let origins = create_mixed_origins();
    let mut error_count = 0;
    for seed in 0..8 {
        run_test(seed, async |simulation| {
            let (host, mut random) =
                (simulation.add_host("node"), simulation.create_random_generator());
            let (disk, mut environment) = (host.get_disk(), host.start_process());
            let mut cache = TestCache::open(&environment, 16 << 20).await;
            for _ in 0..12 {
                cache.check_chunks(&origins).await;
                error_count += cache.cache.get_statistics().disk_error_count;
                disk.set_hung(false);
                sleep_ms(random.random_range(0..300)).await;
                match random.random_range(0..6) {
                    0 => disk.set_capacity_bytes(random.random_range(0..12 << 20)),
                    1 => disk.set_hung(true),
                    2 => {
                        for path in disk.list_files(DIRECTORY) {
                            let _ = environment.disk.remove_file(&path).await;
                        }
                    }
                    3 => {
                        environment = restart_after_power_loss(&host);
                        cache =
                            TestCache::open(&environment, random.random_range(0..16 << 20)).await;
                    }
                    _ => (0..20).for_each(|_| drop(disk.flip_random_bit(DIRECTORY))),
                }
            }
        });
    }
    assert!(error_count > 0);
}

#[tokio::test]
async fn direct_reads_of_the_system_disk_return_what_was_cached() {
    let (directory, origins) =
        (tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap(), create_mixed_origins());
    let environment = forklog_env::system::create_client_environment();
    let cache = TestCache::open_at(&environment, directory.path(), 64 << 20).await;
    cache.check_chunks(&origins).await;
    let byte_count = take_sent_bytes(&origins) as u64;
    for _ in (0..3000).take_while(|_| cache.cache.get_statistics().disk_bytes < byte_count) {
        sleep_ms(10).await;
    }
    cache.check_chunks(&origins).await;
    assert_eq!(take_sent_bytes(&origins), 0);
    assert!(cache.cache.get_statistics().disk_read_bytes > byte_count / 2);
}

#[test]
fn merged_chunks_survive_a_restart_and_leave_original_ones_in_use() {
    run_test(6, async |simulation| {
        let (host, origins) = (simulation.add_host("node"), create_mixed_origins());
        let check_merged_chunks = async |TestCache { cache, reader }: &TestCache| {
            for (origin_index, origin) in origins.iter().enumerate() {
                let source = cache.open_merged_chunk(origin.clone(), 1, None);
                let index = reader.read_index(&source).await.unwrap();
                let convert_block = |block: &VerifiedBlock| match block.clone().into_bytes() {
                    block if origin_index == 5 => block,
                    block => forklog_kafka::records::merge_batches(&block, None),
                };
                let expected = Vec::from_iter(origin.blocks.iter().map(convert_block));
                for start in 0..expected.len() {
                    let range = start..expected.len().min(start + 3);
                    let blocks = reader.read_blocks(&source, &index, range).await.unwrap();
                    assert!(expected[start..].starts_with(&blocks), "chunk {origin_index}");
                }
            }
            assert_eq!(cache.get_statistics().disk_error_count, 0);
        };
        let cache = TestCache::open(&host.start_process(), 64 << 20).await;
        cache.check_chunks(&origins[5..]).await;
        check_merged_chunks(&cache).await;
        assert_eq!(take_sent_bytes(&origins), count_bytes(&origins));
        sleep_ms(500).await;

        host.kill_process();
        origins.iter().for_each(|origin| origin.is_down.store(true, Relaxed));
        check_merged_chunks(&TestCache::open(&host.start_process(), 64 << 20).await).await;
    });
}
