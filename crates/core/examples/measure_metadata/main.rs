//! Measures the memory and the time that full-scale metadata takes. The results are in
//! `journal/measurements/metadata-scale.md`.
//!
//! `cargo run --release -p forklog-core --example measure_metadata -- SCENARIO`
//!
//! It writes checkpoint files under `TMPDIR`, which must support direct I/O.

mod branch_points;
mod catalog;
mod report;
mod shards;

use std::hint::black_box;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use forklog_core::Change;
use forklog_core::catalog::Catalog;
use forklog_core::shard::Shard;
use forklog_env::system::create_client_environment;
use forklog_storage::CheckpointFile;

use crate::catalog::ForkKind;
use crate::report::{print_memory, print_size};

const USAGE: &str = "the scenario is one of: history SEGMENT_MIB, uploaded DAYS SEGMENT_MIB, seal, \
                     tails TAILS_PER_SEAL, forks end|timestamp|history|mixed|one-partition, \
                     branch-points DAYS BUDGET_MIB";

async fn open_checkpoint(directory: &Path, index: usize) -> Result<CheckpointFile> {
    let path = directory.join(index.to_string());
    Ok(CheckpointFile::open(&create_client_environment(), path).await?.0)
}

/// Writes `changes` as the base of a new file.
async fn write_checkpoint(directory: &Path, index: usize, changes: &[Change]) -> Result<()> {
    Ok(open_checkpoint(directory, index).await?.append(Bytes::new(), changes).await?)
}

/// Restarts in a new process, so that the memory figures include nothing else.
fn measure_restart(scenario: &str, directory: &Path) -> Result<()> {
    let status = Command::new(std::env::current_exe()?).arg(scenario).arg(directory).status()?;
    ensure!(status.success(), "{scenario} ended with {status}");
    Ok(())
}

async fn restore_all<T>(
    directory: PathBuf,
    restore: impl Fn(std::collections::BTreeMap<Bytes, Bytes>) -> std::io::Result<T>,
) -> Result<()> {
    let (environment, start_time) = (create_client_environment(), Instant::now());
    let (mut machines, mut file_bytes) = (Vec::new(), 0);
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        file_bytes += entry.metadata()?.len();
        let (_, recovery) = CheckpointFile::open(&environment, entry.path()).await?;
        machines.push(restore(recovery.checkpoint.unwrap_or_default().entries)?);
    }
    println!("restart on one thread: {:.2?}", start_time.elapsed());
    print_size("checkpoint files", file_bytes as usize);
    // The allocator returns free memory to the system after a delay, and only while it is in use.
    for _ in 0..30 {
        std::thread::sleep(Duration::from_millis(100));
        black_box(vec![1u8; 1 << 20]);
    }
    print_memory("3 s after restart")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let temporary = tempfile::tempdir()?;
    let directory = temporary.path();
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["history", segment_mib] => shards::measure_history(directory, segment_mib.parse()?).await,
        ["uploaded", days, segment_mib] => {
            shards::measure_uploaded_history(directory, days.parse()?, segment_mib.parse()?).await
        }
        ["branch-points", days, budget_mib] => {
            branch_points::measure(directory, days.parse()?, budget_mib.parse()?).await
        }
        ["seal"] => shards::measure_seal(),
        ["tails", count] => shards::measure_tails(directory, count.parse()?).await,
        ["forks", "one-partition"] => {
            catalog::measure(directory, 300_000, 1, &[ForkKind::End]).await
        }
        ["forks", workload] => {
            use ForkKind::{Child, End, History, Timestamp};
            let kinds: &[_] = match workload {
                "end" => &[End],
                "timestamp" => &[Timestamp],
                "history" => &[History],
                "mixed" => &[End, End, Timestamp, History, Child, Child],
                _ => bail!(USAGE),
            };
            catalog::measure(directory, 30_000, 2000, kinds).await
        }
        ["restore-shards", path] => restore_all(path.into(), |map| Shard::restore(0, map)).await,
        ["restore-catalog", path] => restore_all(path.into(), Catalog::restore).await,
        _ => bail!(USAGE),
    }
}
