//! CPU time of the measured nodes' threads, of the other nodes and of the generator.

use std::collections::BTreeMap;
use std::time::Instant;

use procfs::process::Process;

use super::LoadPlan;
use crate::node_counters::read_stolen_ms;
use crate::resources::{ProcessSource, read_total_usage};
use crate::target::Target;
use crate::timeline::RunClock;

/// The names of the threads that carry production. All other threads form the pool `other`.
const POOL_NAMES: [&str; 4] = ["production", "replication", "links", "background"];

#[derive(Default)]
pub struct PoolUsage {
    pub cores: f64,
    pub busiest_thread_cores: f64,
}

/// Means over the measured phase. Those of the nodes need their process IDs.
pub struct CpuUsage {
    /// Of the measured nodes. It lacks threads that ended during the phase.
    pub pools: BTreeMap<&'static str, PoolUsage>,
    pub measured_node_cores: Option<f64>,
    pub other_node_cores: Option<f64>,
    pub generator_cores: f64,
    pub stolen_cores: f64,
}

struct Sample {
    time: Instant,
    /// The pool and the CPU seconds, by thread ID.
    threads: BTreeMap<i32, (&'static str, f64)>,
    measured_node_seconds: f64,
    other_node_seconds: f64,
    generator_seconds: f64,
    stolen_seconds: f64,
}

fn read_sample(
    measured_pids: &[u32],
    other_pids: &[u32],
    generator_pid: u32,
) -> anyhow::Result<Sample> {
    let (time, mut threads) = (Instant::now(), BTreeMap::new());
    for pid in measured_pids {
        // A thread can end between the listing and the read.
        for stat in Process::new(*pid as i32)?.tasks()?.flatten().flat_map(|task| task.stat()) {
            let pool = POOL_NAMES.into_iter().find(|name| *name == stat.comm).unwrap_or("other");
            let seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
            threads.insert(stat.pid, (pool, seconds));
        }
    }
    let read_seconds = |pids: &[u32]| {
        let sources = Vec::from_iter(pids.iter().copied().map(ProcessSource::Pid));
        read_total_usage(&sources).map(|usage| usage.cpu_seconds)
    };
    Ok(Sample {
        time,
        threads,
        measured_node_seconds: read_seconds(measured_pids)?,
        generator_seconds: read_seconds(&[generator_pid])?,
        other_node_seconds: read_seconds(other_pids)?,
        stolen_seconds: read_stolen_ms() as f64 / 1000.0,
    })
}

/// The processes of `target` must be in the order of their node IDs.
pub async fn sample_cpu(
    target: &Target,
    plan: &LoadPlan,
    generator_pid: u32,
    clock: RunClock,
) -> anyhow::Result<CpuUsage> {
    let pids = Vec::from_iter(target.server_processes.iter().filter_map(|source| match source {
        ProcessSource::Pid(pid) => Some(*pid),
        ProcessSource::Metrics(_) => None,
    }));
    let (other_pids, measured_pids) =
        pids.split_at(pids.len().saturating_sub(plan.layout.measured_node_count));
    clock.sleep_until(plan.phase.start).await;
    let before = read_sample(measured_pids, other_pids, generator_pid)?;
    clock.sleep_until(plan.phase.end).await;
    let after = read_sample(measured_pids, other_pids, generator_pid)?;

    let duration_s = (after.time - before.time).as_secs_f64();
    let mut pools = BTreeMap::<_, PoolUsage>::new();
    for (thread_id, (name, seconds)) in &after.threads {
        let previous_seconds = before.threads.get(thread_id).map_or(0.0, |(_, seconds)| *seconds);
        let (pool, cores) =
            (pools.entry(*name).or_default(), (seconds - previous_seconds) / duration_s);
        pool.cores += cores;
        pool.busiest_thread_cores = pool.busiest_thread_cores.max(cores);
    }
    let get_cores =
        |get_seconds: fn(&Sample) -> f64| (get_seconds(&after) - get_seconds(&before)) / duration_s;
    let has_pids = !pids.is_empty();
    Ok(CpuUsage {
        pools,
        measured_node_cores: has_pids.then(|| get_cores(|sample| sample.measured_node_seconds)),
        other_node_cores: has_pids.then(|| get_cores(|sample| sample.other_node_seconds)),
        generator_cores: get_cores(|sample| sample.generator_seconds),
        stolen_cores: get_cores(|sample| sample.stolen_seconds),
    })
}
