use std::io;
use std::path::Path;

use forklog_simenv::{Host, run_test};
use forklog_storage::TransferClass::Repair;
use forklog_storage::{
    Blob, BlobReader, ChunkBatch, ReadClass, SegmentError, SegmentId, SegmentStore,
};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::segment::*;
use crate::support::*;

const BLOB_DIRECTORY: &str = "/segments/blobs";
const OTHER_ID: SegmentId = SegmentId { shard_id: 4, seal_index: 7 };
/// Longer than the writer's idle timeout and two rounds of hole punching.
const COLLECTION_TIME_MS: u64 = 12_000;

/// Offers the chunks' batches in turns, as concurrent producers would.
fn offer_batches(store: &SegmentStore, chunks: &[Vec<ChunkBatch>]) -> Vec<Blob> {
    let round_count = chunks.iter().map(Vec::len).max().unwrap_or(0);
    let rounds = (0..round_count).flat_map(|index| chunks.iter().filter_map(move |c| c.get(index)));
    rounds.filter_map(|item| store.get_blob_store().offer_bytes(item.batch.bytes.clone())).collect()
}

async fn write_with_blobs(store: &SegmentStore, id: SegmentId, chunks: &[Vec<ChunkBatch>]) {
    store.write_segment_at_pace(id, chunks, &offer_batches(store, chunks), false).await.unwrap();
}

/// Its first chunk alternates between blobs and batches that stay in the segment's file.
fn build_interleaved_chunks() -> Vec<Vec<ChunkBatch>> {
    let (short, long) = (build_chunk(8, 60, 300), build_chunk(9, 60, 20_000));
    let chunk = (0..60).map(|index| [&short, &long, &long][index % 3][index].clone()).collect();
    std::iter::once(chunk).chain(build_mixed_chunks()).collect()
}

async fn check_segment(store: &SegmentStore, chunks: &[Vec<ChunkBatch>], ordinals: &[u32]) {
    for &ordinal in ordinals {
        check_chunk(store, FORK, chunks, ordinal).await.unwrap();
    }
    store.verify_segment(ID, ordinals).await.unwrap();
}

async fn restart_store(host: &Host) -> SegmentStore {
    let store = open_store(&restart_after_power_loss(host)).await;
    store.recover_blob_references().await;
    store
}

fn count_batch_bytes(chunks: &[Vec<ChunkBatch>]) -> u64 {
    chunks.iter().flatten().map(|item| item.batch.bytes.len() as u64).sum()
}

#[test]
fn stores_large_batches_once_and_sends_a_peer_the_plain_segment() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (chunks, ordinals) = (build_interleaved_chunks(), Vec::from_iter(0..7));
        write_with_blobs(&open_store(&host.start_process()).await, ID, &chunks).await;
        let store = restart_store(&host).await;
        sleep_ms(COLLECTION_TIME_MS).await;
        check_segment(&store, &chunks, &ordinals).await;
        let (disk, batch_bytes) = (host.get_disk(), count_batch_bytes(&chunks));
        assert!(disk.read_file(PATH).unwrap().len() < 50_000);
        assert!(disk.get_used_bytes(DIRECTORY) < batch_bytes * 105 / 100);

        let peer = simulation.add_host("peer");
        let peer_store = open_store(&peer.start_process()).await;
        peer_store.write_segment(ID, &chunks).await.unwrap();
        let expected = peer.get_disk().read_file(PATH).unwrap();
        peer_store.retain_chunks(ID, &[]).await.unwrap();
        let manifest = store.describe_segment(Repair, ID, ordinals).await.unwrap();
        let read_range = async |position, length| {
            Ok(store.read_segment_range(Repair, ID, position, length).await?)
        };
        peer_store.import_segment(Repair, ID, manifest, read_range).await.unwrap();
        assert!(peer.get_disk().read_file(PATH).unwrap() == expected);

        // Any range is the same, also one that starts inside a batch's rewritten prefix.
        let mut random = SmallRng::seed_from_u64(1);
        let positions =
            (4096..4800).chain((0..200).map(|_| random.random_range(4096..batch_bytes - 9000)));
        for (position, length) in positions.zip([1, 7, 16, 5000, 9000].into_iter().cycle()) {
            let bytes = store.read_segment_range(Repair, ID, position, length).await.unwrap();
            assert!(bytes == expected[position as usize..][..length as usize], "at {position}");
        }
    });
}

#[test]
fn frees_dead_blobs_and_keeps_those_of_other_segments_across_power_loss() {
    for seed in 0..20 {
        run_test(seed, async |simulation| {
            let mut random = SmallRng::seed_from_u64(seed);
            let host = simulation.add_host("node");
            let store = open_store(&host.start_process()).await;
            let chunks = Vec::from_iter((0..3).map(|seed| build_chunk(seed, 10, 100_000)));
            let blobs = offer_batches(&store, &chunks);
            store.write_segment_at_pace(ID, &chunks[..2], &blobs, false).await.unwrap();
            store.write_segment_at_pace(OTHER_ID, &chunks[2..], &blobs, false).await.unwrap();
            drop(blobs);
            store.retain_chunks(OTHER_ID, &[]).await.unwrap();
            store.retain_chunks(ID, &[1]).await.unwrap();
            sleep_ms(random.random_range(0..6000)).await;

            let store = restart_store(&host).await;
            store.retain_chunks(ID, &[1]).await.unwrap();
            sleep_ms(COLLECTION_TIME_MS).await;
            check_segment(&store, &chunks, &[1]).await;
            let used_bytes = host.get_disk().get_used_bytes(DIRECTORY);
            assert!(used_bytes < count_batch_bytes(&chunks[..1]) * 5 / 4, "{used_bytes} bytes");

            store.retain_chunks(ID, &[]).await.unwrap();
            sleep_ms(COLLECTION_TIME_MS).await;
            assert_eq!(host.get_disk().list_files(DIRECTORY), [""; 0].map(Path::new));
        });
    }
}

#[test]
fn a_blob_is_durable_once_it_has_a_location_and_lives_while_it_is_held() {
    for seed in 0..20 {
        run_test(seed, async |simulation| {
            let host = simulation.add_host("node");
            let store = open_store(&host.start_process()).await.get_blob_store();
            let bytes = generate_bytes(seed, 3_000_000);
            let blob = store.offer_bytes(bytes.clone()).unwrap();
            let location = blob.wait_for_location().await.unwrap();
            let _unsynced_blob = store.offer_bytes(generate_bytes(99, 50_000));
            crash_at_random_time(&host, &mut SmallRng::seed_from_u64(seed), 5).await;

            let segments = open_store(&host.start_process()).await;
            let store = segments.get_blob_store();
            let blob = store.recover_blob(location, bytes.clone());
            segments.recover_blob_references().await;
            sleep_ms(COLLECTION_TIME_MS).await;
            assert!(BlobReader::new(&store).read_blob(location, []).await.unwrap() == bytes);
            assert_eq!(host.get_disk().list_files(BLOB_DIRECTORY).len(), 1);

            drop(blob);
            sleep_ms(COLLECTION_TIME_MS).await;
            assert_eq!(
                BlobReader::new(&store).read_blob(location, []).await.unwrap_err().kind(),
                io::ErrorKind::InvalidData
            );
        });
    }
}

#[test]
fn neither_a_dropped_store_nor_a_corrupt_root_makes_blobs_look_unreferenced() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let chunks = [build_chunk(1, 10, 50_000)];
        write_with_blobs(&open_store(&host.start_process()).await, ID, &chunks).await;
        sleep_ms(COLLECTION_TIME_MS).await;

        host.get_disk().flip_bit(PATH, 100, 0).unwrap();
        let store = open_store(&restart_after_power_loss(&host)).await;
        let restore_root = async {
            sleep_ms(COLLECTION_TIME_MS).await;
            host.get_disk().flip_bit(PATH, 100, 0).unwrap();
        };
        futures::join!(store.recover_blob_references(), restore_root);
        sleep_ms(COLLECTION_TIME_MS).await;
        check_segment(&store, &chunks, &[0]).await;
    });
}

#[test]
fn a_corrupt_blob_is_not_served_and_an_import_replaces_it() {
    run_test(1, async |simulation| {
        let (host, peer) = (simulation.add_host("node"), simulation.add_host("peer"));
        let (store, peer_store) =
            (open_store(&host.start_process()).await, open_store(&peer.start_process()).await);
        let chunks = [build_chunk(1, 10, 50_000)];
        // Each replica has another damaged block.
        for (host, store, position) in [(&host, &store, 1000), (&peer, &peer_store, 400_000)] {
            write_with_blobs(store, ID, &chunks).await;
            let path = &host.get_disk().list_files(BLOB_DIRECTORY)[0];
            host.get_disk().flip_bit(path, position, 0).unwrap();
        }
        let result = check_chunk(&store, ReadClass::CatchUp, &chunks, 0).await;
        assert!(matches!(result, Err(SegmentError::Corrupt(_))), "{result:?}");
        assert!(matches!(store.verify_segment(ID, &[0]).await, Err(SegmentError::Corrupt(_))));

        let manifest = peer_store.describe_segment(Repair, ID, vec![0]).await.unwrap();
        let read_range = async |position, length| {
            Ok(peer_store.read_segment_range(Repair, ID, position, length).await?)
        };
        store.import_segment(Repair, ID, manifest, read_range).await.unwrap();
        sleep_ms(COLLECTION_TIME_MS).await;
        check_segment(&store, &chunks, &[0]).await;
        assert_eq!(host.get_disk().list_files(BLOB_DIRECTORY).len(), 0);
    });
}

#[test]
fn a_blob_that_does_not_fit_on_the_disk_is_written_with_its_segment() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let store = open_store(&host.start_process()).await;
        let chunks = [build_chunk(1, 10, 50_000)];
        host.get_disk().set_capacity_bytes(10_000);
        let blobs = offer_batches(&store, &chunks);
        assert_eq!(blobs[9].wait_for_location().await, None);
        host.get_disk().set_capacity_bytes(u64::MAX);
        store.write_segment_at_pace(ID, &chunks, &blobs, false).await.unwrap();
        check_segment(&store, &chunks, &[0]).await;
        assert_eq!(host.get_disk().list_files(BLOB_DIRECTORY).len(), 0);
    });
}

/// Collects blobs for a while, and tells whether a blob file then has the first batch of `chunks`.
async fn is_stored_after_collection(host: &Host, chunks: &[Vec<ChunkBatch>]) -> bool {
    sleep_ms(COLLECTION_TIME_MS).await;
    let (disk, value) = (host.get_disk(), &chunks[0][0].batch.bytes[100..200]);
    let has_value = |path| disk.read_file(path).unwrap().windows(100).any(|bytes| bytes == value);
    disk.list_files(BLOB_DIRECTORY).into_iter().any(has_value)
}

#[test]
fn blobs_that_a_crash_or_a_repair_leaves_without_a_segment_are_erased() {
    run_test(1, async |simulation| {
        let (host, peer) = (simulation.add_host("node"), simulation.add_host("peer"));
        let [live, repaired, unlogged, logged] =
            [1, 2, 3, 4].map(|seed| [build_chunk(seed, 3, 20_000)]);
        let store = open_store(&host.start_process()).await;
        let blobs = [&unlogged, &logged].map(|chunks| offer_batches(&store, chunks));
        write_with_blobs(&store, ID, &live).await;
        write_with_blobs(&store, OTHER_ID, &repaired).await;
        let location = blobs[1][0].wait_for_location().await.unwrap();
        assert_eq!(host.get_disk().list_files(BLOB_DIRECTORY).len(), 1);

        let store = open_store(&restart_after_power_loss(&host)).await;
        let blob = store.get_blob_store().recover_blob(location, logged[0][0].batch.bytes.clone());
        let check_erasures = async {
            assert!(is_stored_after_collection(&host, &logged).await, "the WAL needs it");
            drop(blob);
            assert!(!is_stored_after_collection(&host, &logged).await);
            assert!(!is_stored_after_collection(&host, &unlogged).await);
            assert!(is_stored_after_collection(&host, &repaired).await);

            let peer_store = open_store(&peer.start_process()).await;
            peer_store.write_segment(OTHER_ID, &repaired).await.unwrap();
            let manifest = peer_store.describe_segment(Repair, OTHER_ID, vec![0]).await.unwrap();
            let read_range = async |position, length| {
                Ok(peer_store.read_segment_range(Repair, OTHER_ID, position, length).await?)
            };
            store.import_segment(Repair, OTHER_ID, manifest, read_range).await.unwrap();
            assert!(!is_stored_after_collection(&host, &repaired).await);
            check_segment(&store, &live, &[0]).await;
        };
        tokio::select! { biased; () = store.collect_blobs() => unreachable!(), () = check_erasures => {} }
    });
}

#[test]
fn adjacent_blobs_take_one_read() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let store = open_store(&host.start_process()).await.get_blob_store();
        let values = Vec::from_iter((0..100).map(|seed| generate_bytes(seed, 2000)));
        let (mut blobs, mut locations) = (Vec::new(), Vec::new());
        for value in &values {
            blobs.push(store.offer_bytes(value.clone()).unwrap());
            locations.push(blobs[blobs.len() - 1].wait_for_location().await.unwrap());
        }
        let (mut reader, disk) = (BlobReader::new(&store), host.get_disk());
        for (index, value) in values.iter().enumerate() {
            let next_locations = locations[index + 1..].iter().copied();
            assert!(reader.read_blob(locations[index], next_locations).await.unwrap() == value);
            disk.set_read_failure(&disk.list_files(BLOB_DIRECTORY)[0], false).unwrap();
        }
    });
}
