use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Environment, OpenMode, Pool};
use forklog_simenv::{Host, run_test};
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

pub fn generate_bytes(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into()
}

pub async fn sleep_ms(duration_ms: u64) {
    tokio::time::sleep(Duration::from_millis(duration_ms)).await;
}

/// Cuts the power or kills the process within `max_delay_ms`.
pub async fn crash_at_random_time(host: &Host, random: &mut SmallRng, max_delay_ms: u64) {
    sleep_ms(random.random_range(0..max_delay_ms)).await;
    if random.random_bool(0.7) { host.cut_power() } else { host.kill_process() }
}

/// Starts `run_workload` 30 times on one disk, and crashes each process within `max_delay_ms`.
/// Returns the model that the runs share.
pub fn crash_repeatedly<M: Default, F: Future<Output = ()> + Send + 'static>(
    seed: u64,
    max_delay_ms: u64,
    run_workload: impl Fn(Environment, Arc<Mutex<M>>, SmallRng) -> F,
) -> M {
    run_test(seed, async |simulation| {
        let host = simulation.add_host("node");
        let mut random = simulation.create_random_generator();
        let model = Arc::<Mutex<M>>::default();
        for _ in 0..30 {
            let environment = host.start_process();
            let workload_random = simulation.create_random_generator();
            let workload = run_workload(environment.clone(), model.clone(), workload_random);
            environment.spawn(Pool::Production, workload);
            crash_at_random_time(&host, &mut random, max_delay_ms).await;
        }
        std::mem::take(&mut *model.lock())
    })
}

pub fn restart_after_power_loss(host: &Host) -> Environment {
    host.cut_power();
    host.start_process()
}

pub async fn overwrite_range(environment: &Environment, path: &Path, position: u64, bytes: Bytes) {
    let file = environment.disk.open(path, OpenMode::default()).await.unwrap();
    file.write_at(position, bytes).await.unwrap();
    file.sync().await.unwrap();
}

/// Gives a file a valid header with the next format version.
pub async fn set_newer_version(host: &Host, environment: &Environment, path: &Path) {
    let mut header = host.get_disk().read_file(path).unwrap()[..8].to_vec();
    let version: u32 = if header == b"FLOGSTAT" { 6 } else { 2 };
    header.extend(version.to_le_bytes());
    header.extend(crc_fast::crc32_iscsi(&header).to_le_bytes());
    overwrite_range(environment, path, 0, header.into()).await;
}
