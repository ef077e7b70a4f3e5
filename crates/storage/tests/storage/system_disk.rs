//! Direct I/O and hole punching on a real file system.

use forklog_env::system::create_client_environment;
use forklog_storage::{CheckpointFile, Wal, WalOptions};

use crate::segment::*;
use crate::segment_faults::transfer_segment;
use crate::support::generate_bytes;

#[tokio::test]
async fn reads_back_each_kind_of_file() {
    let directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let environment = create_client_environment();
    let value = generate_bytes(1, 3 << 20);

    let options = WalOptions {
        directory: directory.path().join("wal"),
        file_size: 1 << 20,
        retained_file_count: 5,
        pool: forklog_env::Pool::Background,
        sync_monitor: None,
    };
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
