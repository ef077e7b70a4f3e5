use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{OpenMode, allocate_aligned, replace_file};
use forklog_simenv::{INJECTED_SYNC_ERROR, run_test};
use tokio::time::timeout;

const BUFFERED: OpenMode = OpenMode { create: true, direct: false };
const DIRECT: OpenMode = OpenMode { create: true, direct: true };

fn create_block(value: u8, length: usize) -> Bytes {
    let mut block = allocate_aligned(length);
    block.resize(length, value);
    block.freeze()
}

#[test]
fn power_loss_keeps_synced_data_and_tears_unsynced_data_at_sectors() {
    let kept_sector_counts: BTreeSet<usize> = (0..100)
        .map(|seed| {
            run_test(seed, async |simulation| {
                let host = simulation.add_host("host");
                let disk = host.start_process().disk;
                let file = disk.open(Path::new("/file"), DIRECT).await.unwrap();
                file.write_at(0, create_block(1, 8192)).await.unwrap();
                file.sync().await.unwrap();
                disk.sync_directory(Path::new("/")).await.unwrap();
                file.write_at(4096, create_block(2, 4096)).await.unwrap();

                host.kill_process();
                assert_eq!(host.get_disk().read_file("/file").unwrap()[4096..], [2; 4096]);
                host.cut_power();

                let content = host.get_disk().read_file("/file").unwrap();
                assert_eq!(content[..4096], [1; 4096]);
                assert!(content.chunks(512).all(|sector| sector == [1; 512] || sector == [2; 512]));
                content.chunks(512).filter(|sector| sector[0] == 2).count()
            })
        })
        .collect();
    assert!(kept_sector_counts.is_superset(&[0, 4, 8].into()), "{kept_sector_counts:?}");
}

#[test]
fn power_loss_can_undo_each_unsynced_name_change() {
    let outcomes: BTreeSet<_> = (0..100)
        .map(|seed| {
            run_test(seed, async |simulation| {
                let host = simulation.add_host("host");
                let disk = host.start_process().disk;
                replace_file(&*disk, Path::new("/a"), "a".into()).await.unwrap();
                replace_file(&*disk, Path::new("/b"), "b".into()).await.unwrap();
                disk.rename(Path::new("/a"), Path::new("/c")).await.unwrap();
                disk.remove_file(Path::new("/b")).await.unwrap();
                host.cut_power();
                host.start_process().disk.list_directory(Path::new("/")).await.unwrap().concat()
            })
        })
        .collect();
    assert_eq!(Vec::from_iter(outcomes), ["a", "ab", "bc", "c"]);
}

#[test]
fn sync_retry_does_not_write_the_data_of_a_failed_sync() {
    let is_data_lost = |seed| {
        run_test(seed, async |simulation| {
            let host = simulation.add_host("host");
            let disk = host.start_process().disk;
            let file = disk.open(Path::new("/file"), BUFFERED).await.unwrap();
            disk.sync_directory(Path::new("/")).await.unwrap();
            file.write_at(0, "data".into()).await.unwrap();
            host.get_disk().set_sync_failure(true);
            assert_eq!(file.sync().await.unwrap_err().to_string(), INJECTED_SYNC_ERROR);
            file.sync().await.unwrap();
            assert_eq!(file.read_at(0, 100).await.unwrap(), "data");
            host.cut_power();
            host.get_disk().read_file("/file").unwrap() != "data"
        })
    };
    assert!((0..20).any(is_data_lost));
}

#[test]
fn direct_io_rejects_a_misaligned_position_length_or_address() {
    run_test(0, async |simulation| {
        let disk = simulation.add_host("host").start_process().disk;
        let file = disk.open(Path::new("/file"), DIRECT).await.unwrap();
        let block = create_block(1, 8192);
        for (position, range) in [(512, 0..4096), (0, 0..512), (0, 1..4097)] {
            let error = file.write_at(position, block.slice(range)).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::InvalidInput);
        }
        assert_eq!(file.read_at(0, 100).await.unwrap_err().kind(), ErrorKind::InvalidInput);
    });
}

#[test]
fn only_allocated_pages_of_linked_or_open_files_use_capacity() {
    run_test(0, async |simulation| {
        let host = simulation.add_host("host");
        host.get_disk().set_capacity_bytes(8192);
        let disk = host.start_process().disk;
        let file = disk.open(Path::new("/file"), BUFFERED).await.unwrap();
        file.write_at(1 << 30, create_block(1, 8192)).await.unwrap();
        let error = file.write_at(0, "data".into()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::StorageFull);

        file.punch_hole(1 << 30, 4097).await.unwrap();
        assert_eq!(file.read_at((1 << 30) + 4095, 3).await.unwrap(), [0, 0, 1][..]);
        file.write_at(0, "data".into()).await.unwrap();

        disk.remove_file(Path::new("/file")).await.unwrap();
        assert_eq!(host.get_disk().get_used_bytes("/"), 8192);
        drop(file);
        assert_eq!(host.get_disk().get_used_bytes("/"), 0);
    });
}

#[test]
fn hung_disk_completes_operations_only_after_the_hang() {
    run_test(0, async |simulation| {
        let host = simulation.add_host("host");
        let disk = host.start_process().disk;
        host.get_disk().set_hung(true);
        let mut operation = disk.create_directory(Path::new("/data"));
        assert!(timeout(Duration::from_secs(60), &mut operation).await.is_err());
        host.get_disk().set_hung(false);
        operation.await.unwrap();
    });
}

#[test]
fn snapshot_keeps_file_identities_and_copy_changes_them() {
    run_test(0, async |simulation| {
        let (host, path) = (simulation.add_host("host"), Path::new("/file"));
        let disk = host.start_process().disk;
        replace_file(&*disk, path, "old".into()).await.unwrap();
        let identity = disk.get_file_identity(path).await.unwrap();
        let (snapshot, copy) =
            (host.get_disk().take_snapshot(), host.get_disk().copy_files().await);
        replace_file(&*disk, path, "new".into()).await.unwrap();

        for (image, is_identity_kept) in [(snapshot, true), (copy, false)] {
            host.restore_disk(&image);
            let restored_identity = host.start_process().disk.get_file_identity(path).await;
            assert_eq!(restored_identity.unwrap() == identity, is_identity_kept);
            assert_eq!(host.get_disk().read_file(path).unwrap(), "old");
        }
        assert!(disk.remove_file(path).await.is_err(), "a killed process changed the disk");
    });
}

#[test]
fn bit_flip_changes_one_bit_durably() {
    run_test(0, async |simulation| {
        let host = simulation.add_host("host");
        let disk = host.start_process().disk;
        replace_file(&*disk, Path::new("/file"), create_block(0, 5000)).await.unwrap();
        let (path, position) = host.get_disk().flip_random_bit("/").unwrap();
        host.cut_power();
        let content = host.get_disk().read_file(path).unwrap();
        assert_ne!(content[position as usize], 0);
        assert_eq!(content.iter().map(|byte| byte.count_ones()).sum::<u32>(), 1);
    });
}
