//! A machine: a disk, a wall clock, a network address and at most one process.

use std::sync::Arc;
use std::time::Duration;

use forklog_env::{Environment, MemoryUsage, ObjectStores, Pool, Runtime};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;

use crate::context::Context;
use crate::process::Process;
use crate::{DiskImage, SchedulingProfile, SimulatedDisk, SimulatedNetwork};

/// 2030-01-01T00:00:00Z.
pub(crate) const START_WALL_TIME_MS: i64 = 1_893_456_000_000;

#[derive(Default)]
struct HostState {
    process: Option<Arc<Process>>,
    scheduling_profile: SchedulingProfile,
    clock_offset_ms: i64,
    /// The time since boot at `boot_clock_start`.
    boot_clock_base: Duration,
    /// A virtual time.
    boot_clock_start: Duration,
    is_frozen: bool,
    stop_reason: Option<String>,
    memory_usage: Option<MemoryUsage>,
}

#[derive(Clone)]
pub struct Host {
    name: Arc<str>,
    pub(crate) index: usize,
    context: Arc<Context>,
    network: SimulatedNetwork,
    disk: SimulatedDisk,
    object_stores: Arc<dyn ObjectStores>,
    state: Arc<Mutex<HostState>>,
}

impl Host {
    pub(crate) fn new(
        name: &str,
        context: Arc<Context>,
        network: SimulatedNetwork,
        object_stores: Arc<dyn ObjectStores>,
    ) -> Self {
        let index = network.register_host(name);
        let disk = SimulatedDisk::new(context.clone());
        Self {
            name: name.into(),
            index,
            context,
            network,
            disk,
            object_stores,
            state: Arc::default(),
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_disk(&self) -> &SimulatedDisk {
        &self.disk
    }

    /// Applies to processes that start later.
    pub fn set_scheduling_profile(&self, profile: SchedulingProfile) {
        self.state.lock().scheduling_profile = profile;
    }

    pub fn get_clock_offset_ms(&self) -> i64 {
        self.state.lock().clock_offset_ms
    }

    /// Sets the difference between this host's wall clock and the true time.
    pub fn set_clock_offset_ms(&self, offset_ms: i64) {
        self.state.lock().clock_offset_ms = offset_ms;
        self.disk.set_clock_offset_ms(offset_ms);
    }

    /// Sets the result of [`Runtime::read_memory_usage`].
    pub fn set_memory_usage(&self, usage: Option<MemoryUsage>) {
        self.state.lock().memory_usage = usage;
    }

    /// Kills the current process, if any, powers the host on and starts a process without tasks.
    pub fn start_process(&self) -> Environment {
        self.kill_process();
        let mut state = self.state.lock();
        let process =
            Arc::new(Process::new(&self.name, self.context.clone(), state.scheduling_profile));
        state.process = Some(process.clone());
        state.stop_reason = None;
        Environment {
            network: self.network.attach_process(self.index, process.clone()),
            disk: self.disk.attach_process(process.clone()),
            object_stores: self.object_stores.clone(),
            runtime: Arc::new(ProcessRuntime { host: self.clone(), process }),
        }
    }

    pub fn is_running(&self) -> bool {
        self.state.lock().process.is_some()
    }

    /// Returns the reason that the latest process gave to [`Runtime::stop_node`].
    pub fn get_stop_reason(&self) -> Option<String> {
        self.state.lock().stop_reason.clone()
    }

    /// While a process is paused, none of its tasks is polled, and time goes on.
    pub fn set_paused(&self, is_paused: bool) {
        if let Some(process) = &self.state.lock().process {
            process.set_paused(is_paused);
        }
    }

    /// Like a hypervisor that pauses a virtual machine and hides that: the process is paused, and
    /// the time since boot stops.
    pub fn set_frozen(&self, is_frozen: bool) {
        self.set_paused(is_frozen);
        let time_since_boot = self.get_time_since_boot();
        let mut state = self.state.lock();
        state.boot_clock_base = time_since_boot;
        (state.boot_clock_start, state.is_frozen) = (self.context.get_elapsed_time(), is_frozen);
    }

    /// A suspend as the process sees it: the time since boot jumps by `duration`, but `Instant`
    /// and timers do not.
    pub fn add_suspended_time(&self, duration: Duration) {
        self.state.lock().boot_clock_base += duration;
    }

    fn get_time_since_boot(&self) -> Duration {
        let state = self.state.lock();
        let elapsed_time = self.context.get_elapsed_time() - state.boot_clock_start;
        state.boot_clock_base + if state.is_frozen { Duration::ZERO } else { elapsed_time }
    }

    /// Like SIGKILL: connections close, and unsynced data stays readable and unsynced.
    pub fn kill_process(&self) {
        let Some(process) = self.state.lock().process.take() else { return };
        process.kill();
        self.network.close_sockets(self.index);
        self.disk.close_files();
    }

    /// Kills the process without closing its connections. Unsynced data is lost, kept or torn.
    pub fn cut_power(&self) {
        self.network.cut_power(self.index);
        self.kill_process();
        self.disk.cut_power();
    }

    /// Kills the process and removes all files and directories.
    pub fn erase_disk(&self) {
        self.restore_disk(&DiskImage::default());
    }

    /// Kills the process and replaces all files and directories with those of `image`.
    pub fn restore_disk(&self, image: &DiskImage) {
        self.kill_process();
        self.disk.restore_image(image);
    }

    /// Like `rsync --inplace`: as [`Self::restore_disk`], but all files get a new change time.
    pub fn restore_disk_in_place(&self, image: &DiskImage) {
        self.restore_disk(image);
        self.disk.set_change_time_ms(self.get_wall_time_ms());
    }

    fn get_wall_time_ms(&self) -> i64 {
        let elapsed_ms = self.context.get_elapsed_time().as_millis() as i64;
        START_WALL_TIME_MS + elapsed_ms + self.state.lock().clock_offset_ms
    }
}

struct ProcessRuntime {
    host: Host,
    process: Arc<Process>,
}

impl Runtime for ProcessRuntime {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        self.process.spawn_task(pool, task);
    }

    fn get_wall_time_ms(&self) -> i64 {
        self.host.get_wall_time_ms()
    }

    fn get_time_since_boot(&self) -> Duration {
        self.host.get_time_since_boot()
    }

    fn generate_random_u64(&self) -> u64 {
        self.host.context.lock_random().random()
    }

    fn read_memory_usage(&self) -> Option<MemoryUsage> {
        self.host.state.lock().memory_usage
    }

    fn stop_node(&self, reason: &str) {
        if self.process.check_alive().is_ok() {
            tracing::error!(reason, "node stopped");
            self.host.state.lock().stop_reason = Some(reason.to_owned());
            self.host.kill_process();
        }
    }
}
