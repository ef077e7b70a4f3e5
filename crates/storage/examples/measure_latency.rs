//! Measures the WAL's append-to-sync latency against a raw write and sync:
//! `cargo run --release -p forklog-storage --example measure_latency -- DIRECTORY`.

use std::fs;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use forklog_env::system::{ThreadCounts, create_node_environment};
use forklog_env::{Environment, Pool, allocate_aligned};
use forklog_storage::{Wal, WalOptions};

const FILE_SIZE: u64 = 16 << 20;
const RUN_DURATION: Duration = Duration::from_secs(1);

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_micros());
    format!("p50 {p50} us, p99 {p99} us")
}

fn measure_raw_writes(path: &Path, length: usize) -> io::Result<Vec<Duration>> {
    let file = fs::File::options().write(true).custom_flags(libc::O_DIRECT).open(path)?;
    let mut buffer = allocate_aligned(length);
    buffer.resize(length, 1);
    let (start_time, mut latencies) = (Instant::now(), Vec::new());
    while start_time.elapsed() < RUN_DURATION {
        let write_time = Instant::now();
        file.write_all_at(&buffer, (latencies.len() * length) as u64 % FILE_SIZE)?;
        file.sync_data()?;
        latencies.push(write_time.elapsed());
    }
    Ok(latencies)
}

async fn measure_appends(wal: &mut Wal, length: usize, duration: Duration) -> Vec<Duration> {
    let record = Bytes::from(vec![1; length]);
    let (start_time, mut latencies) = (Instant::now(), Vec::new());
    while start_time.elapsed() < duration {
        let append_time = Instant::now();
        let sequence = wal.append(vec![record.clone()]);
        wal.wait_for_sync().await;
        latencies.push(append_time.elapsed());
        wal.release_before(sequence);
    }
    latencies
}

async fn run_measurements(environment: Environment, directory: &Path) -> io::Result<()> {
    let raw_path = directory.join("raw");
    fs::write(&raw_path, vec![0; FILE_SIZE as usize])?;
    fs::File::open(&raw_path)?.sync_all()?;
    let options = WalOptions {
        directory: directory.join("wal"),
        file_size: FILE_SIZE,
        retained_file_count: 5,
        pool: forklog_env::Pool::Background,
        sync_monitor: None,
    };
    let start_time = Instant::now();
    let (mut wal, _) = Wal::open(&environment, options, |_, _| ()).await?;
    wal.append(vec![]);
    wal.wait_for_sync().await;
    println!("open to first sync: {:?}", start_time.elapsed());
    measure_appends(&mut wal, 60_000, RUN_DURATION).await;
    for (record_length, raw_length) in [(1000, 4 << 10), (60_000, 64 << 10), (1_000_000, 1 << 20)] {
        for _ in 0..3 {
            let raw = format_latencies(measure_raw_writes(&raw_path, raw_length)?);
            let wal =
                format_latencies(measure_appends(&mut wal, record_length, RUN_DURATION).await);
            println!("{record_length} bytes: raw {raw}; WAL {wal}");
        }
    }
    Ok(())
}

fn main() -> io::Result<()> {
    let parent =
        std::env::args().nth(1).ok_or(io::Error::other("expected a DIRECTORY argument"))?;
    let directory = tempfile::tempdir_in(parent)?;
    let path = directory.path().to_owned();
    let environment = create_node_environment(
        ThreadCounts { production: 1, background: 2, fork: 4, is_fork_priority_idle: true },
        forklog_env::system::AllocatorControl::NONE,
        0,
    )?;
    let task_environment = environment.clone();
    let task = async move { run_measurements(task_environment, &path).await };
    futures::executor::block_on(environment.spawn_with_handle(Pool::Production, task))
}
