//! Thread pools on Tokio, the system clock and the system's randomness.

use std::cell::Cell;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle};

use crate::{MemoryUsage, Pool, Runtime, experiment};

#[derive(Clone, Copy, Debug)]
pub struct ThreadCounts {
    pub production: usize,
    pub background: usize,
    pub fork: usize,
}

thread_local! {
    pub(super) static IS_DEDICATED_THREAD: Cell<bool> = const { Cell::new(false) };
    pub(super) static IS_IDLE_PRIORITY_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub(super) struct SystemRuntime {
    production: Vec<Handle>,
    spawn_count: AtomicUsize,
    replication: Handle,
    background: Handle,
    fork: Handle,
    read_memory_usage: fn() -> Option<MemoryUsage>,
}

impl SystemRuntime {
    pub(super) fn start_pools(
        thread_counts: ThreadCounts,
        read_memory_usage: fn() -> Option<MemoryUsage>,
    ) -> io::Result<Self> {
        let model: String = experiment::get_value("RUNTIME").unwrap_or_default();
        let (production, replication) = match model.as_str() {
            "current_thread" => {
                (vec![start_thread("production", None)?], start_thread("replication", None)?)
            }
            "one_thread" => {
                let handle = start_thread("production", None)?;
                (vec![handle.clone()], handle)
            }
            "per_core" => {
                let start = |index| start_thread("production", Some(index));
                (vec![start(0)?, start(1)?], start_thread("replication", Some(2))?)
            }
            _ => (
                vec![start_pool("production", thread_counts.production, set_short_slice)?],
                start_pool("replication", 1, set_short_slice)?,
            ),
        };
        let fork = if experiment::is_set("SHARED_THREADS") {
            production[0].clone()
        } else {
            start_pool("fork", thread_counts.fork, set_idle_priority)?
        };
        Ok(Self {
            production,
            replication,
            spawn_count: AtomicUsize::new(0),
            background: start_pool("background", thread_counts.background, || ())?,
            fork,
            read_memory_usage,
        })
    }

    pub(super) fn from_current_runtime() -> Self {
        let handle = Handle::current();
        Self {
            production: vec![handle.clone()],
            spawn_count: AtomicUsize::new(0),
            replication: handle.clone(),
            background: handle.clone(),
            fork: handle,
            read_memory_usage: || None,
        }
    }
}

fn start_pool(name: &str, thread_count: usize, on_thread_start: fn()) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .on_thread_start(on_thread_start)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

/// A runtime of one thread. With `core_index` it is pinned to that one of its node's three cores.
fn start_thread(name: &str, core_index: Option<usize>) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        set_short_slice();
        if let Some(core_index) = core_index {
            pin_thread(core_index);
        }
        runtime.block_on(std::future::pending::<()>())
    })?;
    Ok(handle)
}

/// A local cluster's nodes are started with `--config node-ID.toml`.
fn pin_thread(core_index: usize) {
    let parse_id = |argument: String| {
        argument.strip_suffix(".toml")?.rsplit_once('-')?.1.parse::<usize>().ok()
    };
    let node_id = std::env::args().find_map(parse_id).unwrap_or(1);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let mut cores = rustix::thread::CpuSet::new();
    cores.set(((node_id - 1) * 3 + core_index) % core_count);
    let _ = rustix::thread::sched_setaffinity(None, &cores);
}

/// From Linux 6.12, a thread with a shorter slice preempts the running one when it wakes.
fn set_short_slice() {
    let Some(slice_us) = experiment::get_value::<u64>("SLICE_US") else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: 0,
        sched_priority: 0,
        sched_runtime: slice_us * 1000,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: `attributes` outlives the call, and process ID 0 means the calling thread.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
}

/// Under `SCHED_IDLE` the kernel preempts this thread as soon as any other thread wakes, and treats
/// its core as idle when it places that thread.
fn set_idle_priority() {
    IS_IDLE_PRIORITY_THREAD.set(true);
    if experiment::is_set("BEST_EFFORT_IO") {
        // SAFETY: the arguments are integers: the calling thread, and the best-effort class at level 7.
        unsafe { libc::syscall(libc::SYS_ioprio_set, 1, 0, (2 << 13) | 7) };
    }
    let parameters = libc::sched_param { sched_priority: 0 };
    // SAFETY: `parameters` outlives the call, and process ID 0 means the calling thread.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &parameters) };
}

fn spawn_dedicated_thread(task: BoxFuture<'static, ()>) {
    let run_task = || {
        IS_DEDICATED_THREAD.set(true);
        set_short_slice();
        let runtime = Builder::new_current_thread().enable_time().build();
        runtime.expect("a runtime without I/O needs no system resource").block_on(task);
    };
    std::thread::Builder::new()
        .name("dedicated".into())
        .spawn(run_task)
        .expect("cannot start a dedicated thread");
}

impl Runtime for SystemRuntime {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        match pool {
            Pool::Production => {
                let index =
                    self.spawn_count.fetch_add(1, Ordering::Relaxed) % self.production.len();
                drop(self.production[index].spawn(task))
            }
            Pool::Replication => drop(self.replication.spawn(task)),
            Pool::Background => drop(self.background.spawn(task)),
            Pool::Fork => drop(self.fork.spawn(task)),
            Pool::Dedicated => spawn_dedicated_thread(task),
        }
    }

    fn get_wall_time_ms(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as i64
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }

    fn stop_node(&self, reason: &str) {
        eprintln!("error: {reason}");
        std::process::exit(1);
    }

    fn read_memory_usage(&self) -> Option<MemoryUsage> {
        (self.read_memory_usage)()
    }
}
