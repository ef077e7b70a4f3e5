//! Collects and prints durations and memory figures.

use std::hint::black_box;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cap::Cap;
use tikv_jemallocator::Jemalloc;

/// The server's allocator, with a count of the requested bytes.
#[global_allocator]
pub static ALLOCATOR: Cap<Jemalloc> = Cap::new(Jemalloc, usize::MAX);

#[derive(Default)]
pub struct Timer(Vec<Duration>);

impl Timer {
    pub fn measure<T>(&mut self, operation: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let result = black_box(operation());
        self.0.push(start_time.elapsed());
        result
    }

    pub fn print(mut self, label: &str) {
        self.0.sort_unstable();
        let (count, samples) = (self.0.len(), &self.0);
        let (median, maximum) = (samples[count / 2], samples[count - 1]);
        println!("{label}: median {median:.1?}, maximum {maximum:.1?} of {count}");
    }
}

pub fn print_size(label: &str, byte_count: usize) {
    println!("{label}: {:.1} MB", byte_count as f64 / 1e6);
}

pub fn print_memory(label: &str) -> Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let read_megabytes = |field: &str| -> Result<usize> {
        let line = status.lines().find_map(|line| line.strip_prefix(field));
        let kibibytes = line.with_context(|| format!("no {field} in /proc/self/status"))?;
        Ok(kibibytes.trim_end_matches("kB").trim().parse::<usize>()? * 1024 / 1_000_000)
    };
    let (resident, peak) = (read_megabytes("VmRSS:")?, read_megabytes("VmHWM:")?);
    let heap = ALLOCATOR.allocated() / 1_000_000;
    println!("{label}: heap {heap} MB, resident {resident} MB, peak resident {peak} MB");
    Ok(())
}
