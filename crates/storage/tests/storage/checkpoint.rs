use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use forklog_env::Environment;
use forklog_simenv::{Host, run_test};
use forklog_storage::{
    Change, Checkpoint, CheckpointFile, CheckpointRecovery, read_checked_file, write_checked_file,
};
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;

use crate::support::*;

const PATH: &str = "/data/checkpoint";

async fn open_checkpoint(environment: &Environment) -> (CheckpointFile, CheckpointRecovery) {
    environment.disk.create_directory(Path::new("/data")).await.unwrap();
    CheckpointFile::open(environment, PATH.into()).await.unwrap()
}

fn apply_changes(base: Option<Checkpoint>, metadata: &Bytes, changes: &[Change]) -> Checkpoint {
    let mut entries = base.unwrap_or_default().entries;
    for (key, value) in changes.iter().cloned() {
        entries.remove(&key);
        entries.extend(value.map(|value| (key, value)));
    }
    Checkpoint { metadata: metadata.clone(), entries }
}

/// Writes one page for each frame. Returns the state after 0, 1, ... `count` frames.
async fn write_frames(host: &Host, count: u64) -> (CheckpointFile, Vec<Option<Checkpoint>>) {
    let (mut file, _) = open_checkpoint(&host.start_process()).await;
    let mut states = vec![None];
    for index in 0..count {
        let metadata = generate_bytes(index, 8);
        let changes = [(generate_bytes(index % 10, 4), Some(generate_bytes(index, 50)))];
        states.push(Some(apply_changes(states[index as usize].clone(), &metadata, &changes)));
        file.append(metadata, &changes).await.unwrap();
    }
    (file, states)
}

#[derive(Default)]
struct Model {
    durable: Option<Checkpoint>,
    in_flight: Option<Checkpoint>,
}

async fn run_crash_workload(
    environment: Environment,
    model: Arc<Mutex<Model>>,
    mut random: SmallRng,
) {
    let (mut file, recovery) = open_checkpoint(&environment).await;
    assert_eq!(recovery.damage, None);
    let mut state = recovery.checkpoint;
    {
        let model = model.lock();
        assert!(state == model.durable || (state.is_some() && state == model.in_flight));
    }
    loop {
        let metadata = generate_bytes(random.random(), 8);
        let changes: Vec<Change> = (0..random.random_range(0..5))
            .map(|_| {
                let value = generate_bytes(random.random(), random.random_range(0..12_000));
                (
                    generate_bytes(random.random_range(0..12), 4),
                    random.random_bool(0.8).then_some(value),
                )
            })
            .collect();
        let next_state = apply_changes(state.clone(), &metadata, &changes);
        *model.lock() = Model { durable: state, in_flight: Some(next_state.clone()) };
        if random.random_bool(0.02) {
            file.replace(&next_state).await.unwrap();
        } else {
            file.append(metadata, &changes).await.unwrap();
        }
        state = Some(next_state);
    }
}

#[test]
fn recovers_the_last_or_the_in_flight_state_after_crashes() {
    for seed in 0..100 {
        assert!(crash_repeatedly(seed, 40, run_crash_workload).durable.is_some());
    }
}

#[test]
fn reports_a_flipped_bit_until_the_next_append() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (_, states) = write_frames(&host, 3).await;
        let image = host.get_disk().take_snapshot();
        for position in (0..16).chain((4096..4 * 4096).step_by(131)) {
            host.restore_disk(&image);
            host.get_disk().flip_bit(PATH, position, position as u8 % 8).unwrap();
            let expected = &states[(position as usize / 4096).saturating_sub(1)];
            for should_append in [false, true] {
                let (mut file, recovery) = open_checkpoint(&restart_after_power_loss(&host)).await;
                assert!(recovery.damage.is_some(), "position {position}");
                assert_eq!(&recovery.checkpoint, expected);
                if should_append {
                    file.append("new".into(), &[]).await.unwrap();
                }
            }
            let (_, recovery) = open_checkpoint(&restart_after_power_loss(&host)).await;
            assert_eq!(recovery.damage, None);
            assert_eq!(
                recovery.checkpoint,
                Some(apply_changes(expected.clone(), &"new".into(), &[]))
            );
        }
    });
}

#[test]
fn compacts_when_the_deltas_outgrow_the_base() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (file, states) = write_frames(&host, 200).await;
        assert!(host.get_disk().get_used_bytes("/data") < 150 << 10);
        assert_eq!(file.read().await.unwrap(), states[200]);
        CheckpointFile::remove(&host.start_process(), PATH.as_ref()).await.unwrap();
        assert_eq!(open_checkpoint(&restart_after_power_loss(&host)).await.1.checkpoint, None);
    });
}

#[test]
fn compacts_and_recovers_a_base_of_many_frames_and_reports_its_truncation() {
    run_test(1, async |simulation| {
        let (host, mut random) =
            (simulation.add_host("node"), simulation.create_random_generator());
        let (mut file, _) = open_checkpoint(&host.start_process()).await;
        let mut state = None;
        for index in 0..40 {
            // One frame is longer than a read, and keys repeat within a frame.
            let changes = Vec::from_iter((0..if index == 20 { 400 } else { 40 }).map(|_| {
                let value = generate_bytes(random.random(), random.random_range(0..30_000));
                (
                    generate_bytes(random.random_range(0..400), 4),
                    random.random_bool(0.9).then_some(value),
                )
            }));
            let metadata = generate_bytes(index, 8);
            state = Some(apply_changes(state, &metadata, &changes));
            file.append(metadata, &changes).await.unwrap();
        }
        assert!(host.get_disk().get_used_bytes("/data") < 16 << 20);
        assert_eq!(file.read().await.unwrap(), state);
        let environment = restart_after_power_loss(&host);
        let (file, recovery) = open_checkpoint(&environment).await;
        assert_eq!((recovery.checkpoint, recovery.damage), (state, None));
        file.verify().await.unwrap();

        let handle = environment.disk.open(Path::new(PATH), Default::default()).await.unwrap();
        // One of these lengths ends exactly at a frame.
        for page_count in (120..160).rev() {
            handle.set_length(page_count * 4096).await.unwrap();
            assert_eq!(file.verify().await.unwrap_err().kind(), ErrorKind::InvalidData);
            let (_, recovery) = open_checkpoint(&environment).await;
            assert!(recovery.checkpoint.is_none() && recovery.damage.is_some());
        }
    });
}

#[test]
fn never_compacts_damaged_input() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        let (mut file, states) = write_frames(&host, 34).await;
        host.get_disk().flip_bit(PATH, 3 * 4096 + 30, 0).unwrap();
        let damaged_bytes = host.get_disk().read_file(PATH).unwrap();
        assert_eq!(file.read().await.unwrap_err().kind(), ErrorKind::InvalidData);
        assert_eq!(
            file.append("new".into(), &[]).await.unwrap_err().kind(),
            ErrorKind::InvalidData
        );
        assert_eq!(host.get_disk().read_file(PATH).unwrap(), damaged_bytes);
        file.replace(states[34].as_ref().unwrap()).await.unwrap();
        assert_eq!(file.read().await.unwrap(), states[34]);
    });
}

#[test]
fn retries_an_append_after_the_disk_was_full() {
    for frame_count in [0, 2, 34] {
        run_test(1, async |simulation| {
            let host = simulation.add_host("node");
            let (mut file, mut states) = write_frames(&host, frame_count).await;
            let disk = host.get_disk();
            disk.set_capacity_bytes(disk.get_used_bytes("/data") + 10_000);
            let changes = [("large".into(), Some(generate_bytes(1, 50_000)))];
            let error = file.append("new".into(), &changes).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::StorageFull);
            assert_eq!(&file.read().await.unwrap(), states.last().unwrap());

            disk.set_capacity_bytes(1 << 20);
            file.append("new".into(), &changes).await.unwrap();
            let expected = apply_changes(states.pop().unwrap(), &"new".into(), &changes);
            let (_, recovery) = open_checkpoint(&restart_after_power_loss(&host)).await;
            assert_eq!((recovery.checkpoint, recovery.damage), (Some(expected), None));
        });
    }
}

#[test]
fn rejects_any_damage_to_an_encoded_checkpoint() {
    let checkpoint =
        apply_changes(None, &"metadata".into(), &[("key".into(), Some("value".into()))]);
    let bytes = checkpoint.encode();
    assert_eq!(Checkpoint::decode(bytes.clone()).unwrap(), checkpoint);
    for index in 0..bytes.len() {
        let mut flipped = bytes.to_vec();
        flipped[index] ^= 2;
        for damaged in [flipped.into(), bytes.slice(..index)] {
            assert_eq!(Checkpoint::decode(damaged).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }
}

#[test]
fn tells_a_newer_version_from_corruption() {
    run_test(1, async |simulation| {
        let host = simulation.add_host("node");
        write_frames(&host, 1).await;
        let (environment, path) = (host.start_process(), Path::new("/data/state"));
        set_newer_version(&host, &environment, Path::new(PATH)).await;
        let error = CheckpointFile::open(&environment, PATH.into()).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::Unsupported);

        let read_state =
            async || read_checked_file(&environment, path).await.map_err(|error| error.kind());
        assert_eq!(read_state().await, Ok(None));
        write_checked_file(&environment, path, b"payload").await.unwrap();
        assert_eq!(read_state().await, Ok(Some("payload".into())));
        host.get_disk().flip_bit(path, 8, 1).unwrap();
        assert_eq!(read_state().await, Err(ErrorKind::InvalidData));
        set_newer_version(&host, &environment, path).await;
        assert_eq!(read_state().await, Err(ErrorKind::Unsupported));
    });
}
