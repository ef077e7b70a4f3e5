//! Thread pools on Tokio, the system clock and the system's randomness.

use std::cell::Cell;
use std::io;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::BoxFuture;
use tokio::runtime::{Builder, Handle};

use super::AllocatorControl;
use super::idle_priority::IdleThreads;
use super::production_pool::ProductionPool;
use super::read_buffers::{count_releasable_bytes, release_free_memory};
use crate::{MemoryUsage, Pool, Runtime};

#[derive(Clone, Copy, Debug)]
pub struct ThreadCounts {
    pub production: usize,
    pub background: usize,
    pub fork: usize,
    /// False on a node that serves no production.
    pub is_fork_priority_idle: bool,
}

thread_local! {
    pub(super) static IS_DEDICATED_THREAD: Cell<bool> = const { Cell::new(false) };
    pub(super) static IS_FORK_THREAD: Cell<bool> = const { Cell::new(false) };
}

pub fn is_fork_thread() -> bool {
    IS_FORK_THREAD.get()
}

pub(super) struct SystemRuntime {
    /// A client has none, and uses `background`.
    production: Option<ProductionPool>,
    replication: Handle,
    links: Handle,
    background: Handle,
    fork: Handle,
    allocator: AllocatorControl,
    clock_offset_ms: i64,
}

impl SystemRuntime {
    pub(super) fn start_pools(
        thread_counts: ThreadCounts,
        allocator: AllocatorControl,
        clock_offset_ms: i64,
    ) -> io::Result<Self> {
        let idle_threads =
            thread_counts.is_fork_priority_idle.then(IdleThreads::start_monitor).transpose()?;
        let prepare_fork_thread = move || {
            IS_FORK_THREAD.set(true);
            if let Some(idle_threads) = &idle_threads {
                idle_threads.add_current_thread();
            }
        };
        Ok(Self {
            production: Some(ProductionPool::start(thread_counts.production)?),
            replication: start_pool("replication", 1, || ())?,
            links: start_pool("links", 1, || ())?,
            background: start_pool("background", thread_counts.background, || ())?,
            fork: start_pool("fork", thread_counts.fork, prepare_fork_thread)?,
            allocator,
            clock_offset_ms,
        })
    }

    pub(super) fn from_current_runtime() -> Self {
        let handle = Handle::current();
        Self {
            production: None,
            replication: handle.clone(),
            links: handle.clone(),
            background: handle.clone(),
            fork: handle,
            allocator: AllocatorControl::NONE,
            clock_offset_ms: 0,
        }
    }
}

pub(super) fn start_pool(
    name: &str,
    thread_count: usize,
    on_thread_start: impl Fn() + Send + Sync + 'static,
) -> io::Result<Handle> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .on_thread_start(on_thread_start)
        .enable_all()
        .build()?;
    Ok(Box::leak(Box::new(runtime)).handle().clone())
}

pub(super) fn read_clock(clock_id: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` outlives the call.
    let status = unsafe { libc::clock_gettime(clock_id, &mut time) };
    assert_eq!(status, 0, "cannot read the clock {clock_id}");
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn spawn_dedicated_thread(task: BoxFuture<'static, ()>) {
    let run_task = || {
        IS_DEDICATED_THREAD.set(true);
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
            Pool::Production => match &self.production {
                Some(pool) => pool.spawn(task),
                None => drop(self.background.spawn(task)),
            },
            Pool::Replication => drop(self.replication.spawn(task)),
            Pool::Links => drop(self.links.spawn(task)),
            Pool::Background => drop(self.background.spawn(task)),
            Pool::Fork => drop(self.fork.spawn(task)),
            Pool::Dedicated => spawn_dedicated_thread(task),
        }
    }

    fn get_wall_time_ms(&self) -> i64 {
        self.get_wall_time_us() / 1000
    }

    fn get_wall_time_us(&self) -> i64 {
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as i64
            + self.clock_offset_ms * 1000
    }

    fn get_time_since_boot(&self) -> Duration {
        read_clock(libc::CLOCK_BOOTTIME)
    }

    fn generate_random_u64(&self) -> u64 {
        rand::random()
    }

    fn stop_node(&self, reason: &str) {
        eprintln!("error: {reason}");
        std::process::exit(1);
    }

    fn read_memory_usage(&self) -> Option<MemoryUsage> {
        let usage = (self.allocator.read_memory_usage)()?;
        Some(MemoryUsage { freed_bytes: usage.freed_bytes + count_releasable_bytes(), ..usage })
    }

    fn release_freed_pages(&self) {
        release_free_memory();
        (self.allocator.release_freed_pages)()
    }
}
