use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use forklog_env::Pool;
use forklog_simenv::run_test;
use forklog_storage::TransferClass::Repair;
use forklog_storage::{ReadClass, SegmentError, SegmentStore};
use tokio::time::timeout;

use crate::segment::*;
use crate::support::*;

const ALL_ORDINALS: [u32; 6] = [0, 1, 2, 3, 4, 5];

pub async fn transfer_segment(
    source: &SegmentStore,
    destination: &SegmentStore,
    live_ordinals: &[u32],
) -> Result<(), SegmentError> {
    let manifest = source.describe_segment(Repair, ID, live_ordinals.to_vec()).await?;
    let read_range = |position, length| async move {
        Ok(source.read_segment_range(Repair, ID, position, length).await?)
    };
    destination.import_segment(Repair, ID, manifest, read_range).await
}

#[test]
fn leaves_a_whole_segment_or_none_after_a_crash() {
    let chunks = Arc::new(build_mixed_chunks());
    let mut outcome_counts = [0; 2];
    for seed in 0..100 {
        let is_present = run_test(seed, async |simulation| {
            let host = simulation.add_host("node");
            let environment = host.start_process();
            let store = open_store(&environment).await;
            let is_written = Arc::new(AtomicBool::new(false));
            let (task_chunks, task_is_written) = (chunks.clone(), is_written.clone());
            environment.spawn(Pool::Background, async move {
                store.write_segment(ID, &task_chunks).await.unwrap();
                task_is_written.store(true, Ordering::Relaxed);
            });
            crash_at_random_time(&host, &mut simulation.create_random_generator(), 25).await;

            let listed = open_store(&host.start_process()).await.list_segments(3).await.unwrap();
            assert_eq!(host.get_disk().list_files(DIRECTORY).len(), listed.len());
            if listed.is_empty() {
                assert!(!is_written.load(Ordering::Relaxed));
            } else {
                let store = open_store(&restart_after_power_loss(&host)).await;
                store.verify_segment(ID, &ALL_ORDINALS).await.unwrap();
            }
            !listed.is_empty()
        });
        outcome_counts[usize::from(is_present)] += 1;
    }
    assert!(!outcome_counts.contains(&0), "{outcome_counts:?}");
}

#[test]
fn never_serves_a_flipped_bit() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let environment = host.start_process();
        let chunks = [build_chunk(0, 3, 100), build_chunk(1, 2, 200)];
        let store = open_store(&environment).await;
        store.write_segment(ID, &chunks).await.unwrap();
        let checked_length = store.verify_segment(ID, &[0, 1]).await.unwrap().byte_count;
        for position in (0..64).chain(4090..checked_length + 8) {
            host.get_disk().flip_bit(PATH, position, position as u8 % 8).unwrap();
            let store = open_store(&environment).await;
            let read_result = check_chunk(&store, FORK, &chunks, 0)
                .await
                .and(check_chunk(&store, ReadClass::CatchUp, &chunks, 1).await);
            let is_corrupt = matches!(read_result, Err(SegmentError::Corrupt(_)));
            assert_eq!(is_corrupt, position < checked_length, "{position}: {read_result:?}");
            let result = store.verify_segment(ID, &[0, 1]).await;
            assert!(matches!(result, Err(SegmentError::Corrupt(_))), "{position}: {result:?}");
            host.get_disk().flip_bit(PATH, position, position as u8 % 8).unwrap();
        }
    });
}

#[test]
fn transfers_an_identical_file_or_only_its_live_chunks() {
    run_test(1, async |simulation| {
        let hosts = ["source", "destination"].map(|name| simulation.add_host(name));
        let source = open_store(&hosts[0].start_process()).await;
        let destination = open_store(&hosts[1].start_process()).await;
        let chunks = build_mixed_chunks();
        source.write_segment(ID, &chunks).await.unwrap();
        let expected_bytes = hosts[0].get_disk().read_file(PATH).unwrap();
        transfer_segment(&source, &destination, &ALL_ORDINALS).await.unwrap();
        assert!(hosts[1].get_disk().read_file(PATH).unwrap() == expected_bytes);
        destination.write_segment(ID, &chunks).await.unwrap();
        assert!(hosts[1].get_disk().read_file(PATH).unwrap() == expected_bytes);

        source.retain_chunks(ID, &[1, 4]).await.unwrap();
        let read_bytes = source.get_statistics().repair.disk_read_bytes;
        transfer_segment(&source, &destination, &[1, 4]).await.unwrap();
        assert!(source.get_statistics().repair.disk_read_bytes - read_bytes < 40_000);
        assert!(hosts[1].get_disk().get_used_bytes(DIRECTORY) < 25_000);
        for ordinal in [1, 4] {
            check_chunk(&destination, FORK, &chunks, ordinal).await.unwrap();
        }
    });
}

#[test]
fn repairs_from_a_peer_that_is_damaged_in_another_block() {
    run_test(1, async |simulation| {
        let hosts = ["source", "destination"].map(|name| simulation.add_host(name));
        let source = open_store(&hosts[0].start_process()).await;
        let destination = open_store(&hosts[1].start_process()).await;
        let chunks = build_mixed_chunks();
        source.write_segment(ID, &chunks).await.unwrap();
        hosts[0].get_disk().flip_bit(PATH, 5000, 0).unwrap();
        let result = transfer_segment(&source, &destination, &ALL_ORDINALS).await;
        assert!(matches!(result, Err(SegmentError::Corrupt(_))));
        assert!(hosts[1].get_disk().list_files(DIRECTORY).is_empty());

        destination.write_segment(ID, &chunks).await.unwrap();
        let length = hosts[1].get_disk().get_used_bytes(DIRECTORY);
        hosts[1].get_disk().flip_bit(PATH, 300_000, 0).unwrap();
        assert!(check_chunk(&destination, FORK, &chunks, 0).await.is_err());
        transfer_segment(&source, &destination, &ALL_ORDINALS).await.unwrap();
        check_chunk(&destination, FORK, &chunks, 0).await.unwrap();
        destination.verify_segment(ID, &ALL_ORDINALS).await.unwrap();
        sleep_ms(2000).await;
        assert_eq!(hosts[1].get_disk().get_used_bytes(DIRECTORY), length);
    });
}

#[test]
fn removes_the_file_of_a_failed_or_cancelled_write() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let store = open_store(&host.start_process()).await;
        let chunks = build_mixed_chunks();
        host.get_disk().set_capacity_bytes(500_000);
        let error = store.write_segment(ID, &chunks).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);
        assert_eq!(host.get_disk().get_used_bytes(DIRECTORY), 0);

        host.get_disk().set_capacity_bytes(10 << 20);
        store.write_segment(ID, &chunks).await.unwrap();
        let manifest = store.describe_segment(Repair, ID, vec![0]).await.unwrap();
        let import = store.import_segment(Repair, ID, manifest, |_, _| std::future::pending());
        assert!(timeout(Duration::from_secs(1), import).await.is_err());
        store.write_segment(ID, &chunks).await.unwrap();
        assert_eq!(host.get_disk().list_files(DIRECTORY), [Path::new(PATH)]);
    });
}

#[test]
fn refuses_a_newer_version() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let environment = host.start_process();
        let store = open_store(&environment).await;
        store.write_segment(ID, &[]).await.unwrap();
        set_newer_version(&host, &environment, Path::new(PATH)).await;
        let error = io::Error::from(store.verify_segment(ID, &[]).await.unwrap_err());
        assert_eq!(error.kind(), ErrorKind::Unsupported, "{error}");
    });
}
