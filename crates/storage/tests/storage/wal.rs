use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Environment, OpenMode};
use forklog_simenv::{Host, Latency, run_test};
use forklog_storage::{Wal, WalOptions, WalRecovery};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::timeout;

use crate::support::*;

const DIRECTORY: &str = "/wal";
const FILE_SIZE: u64 = 64 << 10;
/// A record of 100 bytes takes one page, and the file header takes another.
const RECORDS_PER_FILE: u64 = 15;

fn get_options() -> WalOptions {
    WalOptions {
        directory: DIRECTORY.into(),
        file_size: FILE_SIZE,
        retained_file_count: 5,
        pool: forklog_env::Pool::Background,
        sync_monitor: None,
    }
}

fn get_file_path(id: u64) -> PathBuf {
    Path::new(DIRECTORY).join(format!("{id:012}.wal"))
}

async fn open_wal(environment: &Environment) -> (Wal, WalRecovery, Vec<(u64, Bytes)>) {
    let mut records = Vec::new();
    let on_record = |sequence, record| records.push((sequence, record));
    let (wal, recovery) = Wal::open(environment, get_options(), on_record).await.unwrap();
    (wal, recovery, records)
}

async fn append_durably(wal: &mut Wal, record: Bytes) -> u64 {
    let sequence = wal.append(vec![record]);
    while wal.wait_for_sync().await < sequence {}
    sequence
}

fn get_small_records(count: u64) -> Vec<(u64, Bytes)> {
    (1..=count).map(|sequence| (sequence, generate_bytes(sequence, 100))).collect()
}

/// Writes one commit for each record, and returns a new process.
async fn write_small_records(host: &Host, count: u64) -> Environment {
    let (mut wal, ..) = open_wal(&host.start_process()).await;
    for (_, record) in get_small_records(count) {
        append_durably(&mut wal, record).await;
    }
    sleep_ms(500).await;
    restart_after_power_loss(host)
}

/// Checks that corruption is reported until the first append, and never after it.
async fn check_corruption_and_repair(host: &Host, valid_count: u64) {
    let mut expected = get_small_records(valid_count);
    for should_append in [false, true] {
        let (mut wal, recovery, records) = open_wal(&restart_after_power_loss(host)).await;
        assert!(recovery.corruption.is_some());
        assert_eq!((recovery.last_sequence, &records), (valid_count, &expected));
        if should_append {
            expected.push((append_durably(&mut wal, "new".into()).await, "new".into()));
        } else {
            wal.release_before(valid_count + 1);
            sleep_ms(500).await;
        }
    }
    let (_wal, recovery, records) = open_wal(&restart_after_power_loss(host)).await;
    assert_eq!((recovery.corruption, records), (None, expected));
}

#[derive(Default)]
struct Model {
    records: BTreeMap<u64, Bytes>,
    durable_sequence: u64,
    release_sequence: u64,
}

async fn run_crash_workload(
    environment: Environment,
    model: Arc<Mutex<Model>>,
    mut random: SmallRng,
) {
    let (mut wal, recovery, records) = open_wal(&environment).await;
    {
        let mut model = model.lock();
        assert_eq!(recovery.corruption, None);
        assert!(recovery.last_sequence >= model.durable_sequence);
        let first_sequence = recovery.last_sequence + 1 - records.len() as u64;
        assert!(first_sequence <= model.release_sequence.max(1));
        for (expected_sequence, (sequence, record)) in (first_sequence..).zip(records) {
            assert_eq!(sequence, expected_sequence);
            assert!(record == model.records[&sequence], "record {sequence} differs");
        }
        model.durable_sequence = recovery.last_sequence;
        model.records.split_off(&(recovery.last_sequence + 1));
    }
    loop {
        for _ in 0..random.random_range(1..4) {
            let max_length = [20, 600, 9000, 9000, 150_000][random.random_range(0..5)];
            let record = generate_bytes(random.random(), random.random_range(0..max_length));
            let middle = random.random_range(0..=record.len());
            let sequence = wal.append(vec![record.slice(..middle), record.slice(middle..)]);
            model.lock().records.insert(sequence, record);
        }
        let durable_sequence = wal.wait_for_sync().await;
        let mut model = model.lock();
        model.durable_sequence = durable_sequence;
        let release_sequence = (durable_sequence + 1).saturating_sub(random.random_range(0..12));
        model.release_sequence = model.release_sequence.max(release_sequence);
        wal.release_before(release_sequence);
    }
}

#[test]
fn keeps_synced_records_and_reports_no_corruption_after_crashes() {
    for seed in 0..150 {
        assert!(crash_repeatedly(seed, 150, run_crash_workload).durable_sequence > 10);
    }
}

#[test]
fn reports_a_flipped_bit_in_any_sector_of_any_commit() {
    const COUNT: u64 = RECORDS_PER_FILE + 2;
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let mut random = simulation.create_random_generator();
        write_small_records(&host, COUNT).await;
        let image = host.get_disk().take_snapshot();
        for record_index in 0..COUNT {
            for sector_index in 0..8 {
                host.restore_disk(&image);
                let path = get_file_path(1 + record_index / RECORDS_PER_FILE);
                let max_index = if random.random() { 20 } else { 512 };
                let position = (1 + record_index % RECORDS_PER_FILE) * 4096
                    + sector_index * 512
                    + random.random_range(0..max_index);
                host.get_disk().flip_bit(path, position, random.random_range(0..8)).unwrap();
                check_corruption_and_repair(&host, record_index).await;
            }
        }
    });
}

#[test]
fn ignores_a_flipped_bit_after_the_last_commit() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let environment = write_small_records(&host, 3).await;
        host.get_disk().flip_bit(get_file_path(1), 4 * 4096, 0).unwrap();
        host.get_disk().flip_bit(get_file_path(2), 4096, 0).unwrap();
        let (_wal, recovery, records) = open_wal(&environment).await;
        assert_eq!((recovery.corruption, records), (None, get_small_records(3)));
    });
}

#[test]
fn reports_a_zeroed_commit_before_a_later_one() {
    for record_index in [2, RECORDS_PER_FILE - 1] {
        run_test(1, async |simulation| {
            let host = simulation.add_host("node");
            let environment = write_small_records(&host, record_index + 2).await;
            let position = (1 + record_index) * 4096;
            overwrite_range(&environment, &get_file_path(1), position, vec![0; 4096].into()).await;
            check_corruption_and_repair(&host, record_index).await;
        });
    }
}

#[test]
fn reports_a_missing_truncated_or_damaged_file() {
    let manifest_path = Path::new(DIRECTORY).join("manifest");
    let cases = [(manifest_path, 0), (get_file_path(1), 0), (get_file_path(2), RECORDS_PER_FILE)];
    for (path, valid_count) in cases {
        for fault in ["remove", "truncate", "flip"] {
            run_test(1, async |simulation| {
                let host = simulation.add_host("node");
                let Environment { disk, .. } = write_small_records(&host, 20).await;
                let file = disk.open(&path, OpenMode::default()).await.unwrap();
                match fault {
                    "remove" => disk.remove_file(&path).await.unwrap(),
                    "truncate" => file.set_length(24).await.unwrap(),
                    _ => host.get_disk().flip_bit(&path, 8, 1).unwrap(),
                }
                file.sync().await.unwrap();
                disk.sync_directory(Path::new(DIRECTORY)).await.unwrap();
                check_corruption_and_repair(&host, valid_count).await;
            });
        }
    }
}

#[test]
fn does_not_join_sectors_of_two_torn_commits() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let path = get_file_path(1);
        let mut environment = write_small_records(&host, 1).await;
        let mut pages = Vec::new();
        for attempt in 0..2 {
            let (mut wal, recovery, _) = open_wal(&environment).await;
            assert_eq!((recovery.last_sequence, recovery.corruption), (1, None));
            append_durably(&mut wal, generate_bytes(attempt, 7000)).await;
            environment = restart_after_power_loss(&host);
            pages.push(host.get_disk().read_file(&path).unwrap().slice(3 * 4096..4 * 4096));
            // The second attempt's last page reverts to the first attempt's.
            overwrite_range(&environment, &path, 3 * 4096, pages[0].clone()).await;
            if attempt == 0 {
                overwrite_range(&environment, &path, 2 * 4096, vec![0; 4096].into()).await;
            }
        }
        let (_wal, recovery, _) = open_wal(&environment).await;
        assert_eq!((recovery.last_sequence, recovery.corruption), (1, None));
    });
}

#[test]
fn recycles_released_files() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (mut wal, ..) =
            open_wal(&write_small_records(&host, 10 * RECORDS_PER_FILE + 1).await).await;
        assert_eq!(wal.get_size(), 10 * FILE_SIZE + 2 * 4096);
        assert_eq!(wal.get_oldest_file_end_sequence(), Some(RECORDS_PER_FILE + 1));
        wal.release_before(RECORDS_PER_FILE);
        assert_eq!(wal.get_size(), 10 * FILE_SIZE + 2 * 4096);
        wal.release_before(10 * RECORDS_PER_FILE + 1);
        assert_eq!((wal.get_size(), wal.get_oldest_file_end_sequence()), (2 * 4096, None));

        sleep_ms(500).await;
        let paths = host.get_disk().list_files(DIRECTORY);
        assert_eq!(paths.len(), 6, "expected a manifest, an active file and 4 spares: {paths:?}");
        for _ in 0..20 * RECORDS_PER_FILE {
            let sequence = append_durably(&mut wal, "record".into()).await;
            wal.release_before(sequence);
            sleep_ms(5).await;
        }
        sleep_ms(500).await;
        assert_eq!(host.get_disk().list_files(DIRECTORY), paths);
    });
}

#[test]
fn reuses_the_files_of_a_backlog_and_removes_them_after_it() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (mut wal, ..) = open_wal(&host.start_process()).await;
        let mut paths = BTreeSet::new();
        for _ in 0..10 {
            let record = generate_bytes(1, 20 * FILE_SIZE as usize);
            let sequence = append_durably(&mut wal, record).await;
            paths.extend(host.get_disk().list_files(DIRECTORY));
            wal.release_before(sequence + 1);
        }
        assert!(paths.len() < 30, "{} files were created", paths.len());
        sleep_ms(10_000).await;
        // One file is the manifest.
        assert_eq!(
            host.get_disk().list_files(DIRECTORY).len(),
            get_options().retained_file_count + 1
        );
        let (_, recovery, _) = open_wal(&restart_after_power_loss(&host)).await;
        assert_eq!((recovery.last_sequence, recovery.corruption), (10, None));
    });
}

#[test]
fn waits_while_the_disk_is_full() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        host.get_disk().set_capacity_bytes(3 * FILE_SIZE);
        let (mut wal, ..) = open_wal(&host.start_process()).await;
        let record = generate_bytes(1, 5 * FILE_SIZE as usize);
        wal.append(vec![record.clone()]);
        assert!(timeout(Duration::from_secs(5), wal.wait_for_sync()).await.is_err());
        host.get_disk().set_capacity_bytes(10 * FILE_SIZE);
        assert_eq!(wal.wait_for_sync().await, 1);
        assert_eq!(open_wal(&restart_after_power_loss(&host)).await.2, [(1, record)]);
    });
}

#[test]
fn stops_the_node_after_a_failed_sync() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (mut wal, ..) = open_wal(&write_small_records(&host, 1).await).await;
        sleep_ms(500).await;
        host.get_disk().set_sync_failure(true);
        wal.append(vec!["record".into()]);
        assert!(timeout(Duration::from_secs(5), wal.wait_for_sync()).await.is_err());
        assert!(host.get_stop_reason().unwrap().contains("sync of /wal/"));
    });
}

#[test]
fn refuses_a_newer_version() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let environment = write_small_records(&host, 1).await;
        set_newer_version(&host, &environment, &get_file_path(1)).await;
        let error = Wal::open(&environment, get_options(), |_, _| ()).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::Unsupported, "{error}");
    });
}

/// The eraser starts after 90 s, while the writer takes spare files at a rate that the seed selects.
#[test]
fn erasure_overwrites_released_records_and_keeps_all_others() {
    const MARKER: &[u8] = b"released record ";
    for seed in 0..40 {
        run_test(seed, async |simulation| {
            let (host, mut random) =
                (simulation.add_host("node"), simulation.create_random_generator());
            let (environment, disk) = (host.start_process(), host.get_disk());
            disk.set_latency(Latency {
                delay_probability: 0.5,
                max_delay_ms: 3,
                ..Latency::default()
            });
            let options =
                WalOptions { file_size: 600 << 10, retained_file_count: 20, ..get_options() };
            let (mut wal, _) = Wal::open(&environment, options, |_, _| ()).await.unwrap();
            let sequence = append_durably(&mut wal, MARKER.repeat(400_000).into()).await;
            wal.release_before(sequence + 1);
            wal.start_erasure(Duration::from_secs(90));
            sleep_ms(90_000 - random.random_range(0..30)).await;
            let (max_length, mut expected) = (random.random_range(1000..400_000), Vec::new());
            for index in 0..random.random_range(1..40) {
                let record = generate_bytes(index, random.random_range(1..max_length));
                expected.push((append_durably(&mut wal, record.clone()).await, record));
            }
            if seed % 2 == 0 {
                sleep_ms(30_000).await;
                for path in disk.list_files(DIRECTORY) {
                    let content = disk.read_file(&path).unwrap();
                    assert!(!content.windows(MARKER.len()).any(|w| w == MARKER), "{path:?}");
                }
            }
            let (_, recovery, records) = open_wal(&restart_after_power_loss(&host)).await;
            assert_eq!(recovery.corruption, None);
            assert!(records == expected);
        });
    }
}

#[test]
fn stops_the_node_after_a_failed_sync_of_an_erasure() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (mut wal, ..) = open_wal(&write_small_records(&host, 1).await).await;
        wal.release_before(2);
        wal.start_erasure(Duration::from_secs(10));
        sleep_ms(9000).await;
        host.get_disk().set_sync_failure(true);
        sleep_ms(2000).await;
        assert!(!host.get_disk().is_sync_failure_pending());
        assert!(host.get_stop_reason().unwrap().contains("sync of /wal/"));
    });
}
