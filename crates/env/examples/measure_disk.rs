//! Measures the latency that one disk alone gives a replicated append, without any server code.
//!
//! Each WAL thread syncs continuously. An append at a given time is durable when two of three WALs
//! have completed a sync that started after it. See `journal/measurements/earlier-performance.md`.

use std::fs::{File, OpenOptions};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use clap::Parser;

const COMMIT_SIZE: usize = 12 << 10;
const READ_SIZE: usize = 64 << 10;
const WRITE_SIZE: usize = 256 << 10;
const WAL_SIZE: usize = 24 << 20;
const HISTORY_SIZE: usize = 1 << 30;
const APPEND_INTERVAL: Duration = Duration::from_micros(100);

#[derive(Parser)]
struct Options {
    /// A directory on the disk to measure.
    directory: PathBuf,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    wals: u16,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..))]
    seconds: u64,
    /// Evenly paced random reads.
    #[arg(long, default_value_t = 0)]
    read_mb_s: u32,
    /// Evenly paced writes to growing files.
    #[arg(long, default_value_t = 0)]
    write_mb_s: u32,
    /// Threads that only use CPU time.
    #[arg(long, default_value_t = 0)]
    busy_threads: usize,
}

fn create_buffer(length: usize) -> BytesMut {
    let mut buffer = forklog_env::allocate_aligned(length);
    buffer.resize(length, 0);
    rand::fill(&mut buffer[..]);
    buffer
}

fn create_file(directory: &Path, length: usize, flags: i32) -> File {
    let mut options = OpenOptions::new();
    options.read(true).write(true).custom_flags(libc::O_TMPFILE | libc::O_DIRECT | flags);
    let file = options.open(directory).expect("cannot create a file in the directory");
    let buffer = create_buffer(WRITE_SIZE);
    (0..length).step_by(WRITE_SIZE).for_each(|position| write_buffer(&file, &buffer, position));
    file.sync_all().expect("a sync failed");
    file
}

fn write_buffer(file: &File, buffer: &[u8], position: usize) {
    file.write_all_at(buffer, position as u64).expect("a write failed");
}

/// Returns the start time of each call.
fn repeat_operation(
    duration: Duration,
    interval: Duration,
    mut operation: impl FnMut(usize),
) -> Vec<Instant> {
    let (start_time, mut start_times) = (Instant::now(), Vec::new());
    let mut due_time = start_time + interval.mul_f64(rand::random());
    while start_time.elapsed() < duration {
        thread::sleep(due_time - Instant::now());
        start_times.push(Instant::now());
        operation(start_times.len() - 1);
        due_time += interval;
    }
    start_times
}

/// Returns the start times of each WAL's syncs.
fn run_load(options: &Options) -> Vec<Vec<Instant>> {
    let (directory, duration) = (&options.directory, Duration::from_secs(options.seconds));
    let history = &create_file(directory, HISTORY_SIZE, 0);
    let wals: Vec<_> =
        (0..options.wals).map(|_| create_file(directory, WAL_SIZE, libc::O_DSYNC)).collect();
    let compute_interval =
        |size: usize, mb_s| Duration::from_micros((size * wals.len()) as u64).checked_div(mb_s);
    thread::scope(|scope| {
        for _ in &wals {
            if let Some(interval) = compute_interval(READ_SIZE, options.read_mb_s) {
                let mut buffer = create_buffer(READ_SIZE);
                let read_block = move |_| {
                    let position = rand::random_range(0..HISTORY_SIZE / READ_SIZE) * READ_SIZE;
                    history.read_exact_at(&mut buffer, position as u64).expect("a read failed");
                };
                scope.spawn(move || repeat_operation(duration, interval, read_block));
            }
            if let Some(interval) = compute_interval(WRITE_SIZE, options.write_mb_s) {
                let (file, buffer) = (create_file(directory, 0, 0), create_buffer(WRITE_SIZE));
                let write_block = move |index| write_buffer(&file, &buffer, index * WRITE_SIZE);
                scope.spawn(move || repeat_operation(duration, interval, write_block));
            }
        }
        let end_time = Instant::now() + duration;
        for _ in 0..options.busy_threads {
            scope.spawn(move || while Instant::now() < end_time {});
        }
        let start_wal = |wal| {
            let buffer = create_buffer(COMMIT_SIZE);
            let commit = move |index| write_buffer(wal, &buffer, index * COMMIT_SIZE % WAL_SIZE);
            scope.spawn(move || repeat_operation(duration, Duration::ZERO, commit))
        };
        let threads: Vec<_> = wals.iter().map(start_wal).collect();
        threads.into_iter().map(|thread| thread.join().expect("a WAL thread failed")).collect()
    })
}

/// Returns `None` after the last sync.
fn compute_append_latency(sync_times: &[Vec<Instant>], append_index: u32) -> Option<Duration> {
    let append_time = sync_times.last()?[0] + APPEND_INTERVAL * append_index;
    let find_durable_time = |replica_index: usize| {
        let times = &sync_times[(append_index as usize + replica_index) % sync_times.len()];
        times.get(times.partition_point(|&time| time < append_time) + 1).copied()
    };
    let mut durable_times = [find_durable_time(0)?, find_durable_time(1)?, find_durable_time(2)?];
    durable_times.sort();
    Some(durable_times[1] - append_time)
}

fn main() {
    let sync_times = run_load(&Options::parse());
    let mut latencies: Vec<_> =
        (0..).map_while(|index| compute_append_latency(&sync_times, index)).collect();
    latencies.sort();
    let [p50, p99, p999] = [500, 990, 999]
        .map(|permille| latencies[latencies.len() * permille / 1000].as_secs_f64() * 1000.0);
    println!("p50_ms={p50:.2} p99_ms={p99:.2} p999_ms={p999:.2}");
}
