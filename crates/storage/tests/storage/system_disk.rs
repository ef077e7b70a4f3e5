//! Direct I/O and hole punching on a real file system.

use std::path::Path;

use forklog_env::system::create_client_environment;
use forklog_env::{OpenMode, Pool, allocate_aligned};
use forklog_storage::{CheckpointFile, Wal, WalOptions};

use crate::segment::*;
use crate::segment_faults::transfer_segment;
use crate::support::{generate_bytes, sleep_ms};

fn get_wal_options(directory: &Path) -> WalOptions {
    WalOptions {
        directory: directory.join("wal"),
        file_size: 1 << 20,
        retained_file_count: 5,
        pool: Pool::Background,
        sync_monitor: None,
    }
}

/// The first WAL stands for a killed process whose last write still keeps its file open.
#[tokio::test]
async fn wal_recovery_waits_for_the_writes_of_an_earlier_process() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (environment, options) = (create_client_environment(), get_wal_options(directory.path()));
    let (mut earlier_wal, _) = Wal::open(&environment, options.clone(), |_, _| ()).await.unwrap();
    earlier_wal.append(vec!["first".into()]);
    earlier_wal.wait_for_sync().await;
    let write_late = async move {
        sleep_ms(300).await;
        earlier_wal.append(vec!["late".into()]);
        earlier_wal.wait_for_sync().await;
    };
    let mut records = Vec::new();
    let recover = Wal::open(&environment, options, |_, record| records.push(record));
    tokio::join!(recover, write_late).0.unwrap();
    assert_eq!(records, ["first", "late"]);
}

#[tokio::test]
async fn reads_back_each_kind_of_file() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let environment = create_client_environment();
    let value = generate_bytes(1, 3 << 20);

    let options = get_wal_options(directory.path());
    let (mut wal, _) = Wal::open(&environment, options.clone(), |_, _| ()).await.unwrap();
    wal.append(vec![value.clone()]);
    wal.wait_for_sync().await;
    drop(wal);
    let mut records = Vec::new();
    Wal::open(&environment, options, |_, record| records.push(record)).await.unwrap();
    assert!(records == [value.clone()]);

    let path = directory.path().join("checkpoint");
    let (mut file, _) = CheckpointFile::open(&environment, path.clone()).await.unwrap();
    file.append("first".into(), &[]).await.unwrap();
    file.append(value.clone(), &[]).await.unwrap();
    let (_, recovery) = CheckpointFile::open(&environment, path).await.unwrap();
    assert!(recovery.checkpoint.unwrap().metadata == value);

    let source = open_store_at(&environment, &directory.path().join("source")).await;
    let destination = open_store_at(&environment, &directory.path().join("destination")).await;
    let chunks = build_mixed_chunks();
    source.write_segment(ID, &chunks).await.unwrap();
    source.retain_chunks(ID, &[1, 3, 5]).await.unwrap();
    transfer_segment(&source, &destination, &[1, 3, 5]).await.unwrap();
    for ordinal in [1, 3, 5] {
        check_chunk(&destination, FORK, &chunks, ordinal).await.unwrap();
    }
}

/// A dedicated thread blocks in the write, and another pool uses io_uring if the kernel allows it.
#[tokio::test]
async fn writes_durably_and_reports_an_error_on_each_kind_of_thread() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (environment, path) = (create_client_environment(), directory.path().join("file"));
    for (seed, pool) in [(1, Pool::Background), (2, Pool::Dedicated)] {
        let mode = OpenMode { create: true, direct: true };
        let file = environment.disk.open(&path, mode).await.unwrap();
        let mut page = allocate_aligned(4096);
        page.extend_from_slice(&generate_bytes(seed, 4096));
        let page = page.freeze();
        let check_writes = async move {
            file.write_durably(1 << 63, page.clone()).await.unwrap_err();
            for position in [0, 8192] {
                file.write_durably(position, page.clone()).await.unwrap();
                assert!(file.read_at(position, 4096).await.unwrap() == page);
            }
        };
        environment.spawn_with_handle(pool, check_writes).await;
    }
}
