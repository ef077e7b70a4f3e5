//! Everything that a node needs from outside its own memory: threads, the wall clock, randomness,
//! the network, the disk and the object store. [`system`] implements them on Linux, and the simulator
//! implements them deterministically.
//!
//! Code that the simulator runs follows these rules, so that a seed replays exactly:
//!
//! - Monotonic time comes from `tokio::time`, which the simulator virtualizes.
//! - Tasks start through [`Environment::spawn`], so that the simulator can pause and kill a node.
//! - `tokio::select!` is `biased`, and `tokio::sync::watch` is not used: both draw from an
//!   unseeded generator otherwise.
//! - Hash tables are this crate's [`HashMap`] and [`HashSet`].

mod disk;
mod network;
mod object_store;
pub mod system;

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, RemoteHandle};

pub use disk::{
    ChangeTime, DESCRIPTOR_SHORTAGE, DIRECT_IO_ALIGNMENT, Disk, DiskSpace, File, HUGE_PAGE_SIZE,
    OpenMode, allocate_aligned, allocate_huge, read_file, replace_file,
};
pub use network::{BulkTraffic, Listener, Network, Stream, WindowMonitor};

pub use self::object_store::{ObjectStore, ObjectStores, STORE_THROTTLED, WriteReceipt};

/// A hash map whose iteration order depends only on its history.
pub type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
/// A hash set whose iteration order depends only on its history.
pub type HashSet<T> = std::collections::HashSet<T, foldhash::fast::FixedState>;
/// A hash table whose entries have indexes, so that an iteration can be resumed.
pub type IndexMap<K, V> = indexmap::IndexMap<K, V, foldhash::fast::FixedState>;

/// The threads on which a task runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Production connections.
    Production,
    /// One thread for the shards' Raft host. An append passes it several
    /// times, and must not wait behind a round of fetches each time.
    Replication,
    /// One thread for the Raft connections of the shards.
    Links,
    /// The controller, segment flushes, checkpoints, catch-up reads, repair and HTTP.
    Background,
    /// Fork and agent work, at the lowest scheduling priority.
    Fork,
    /// A new thread for this task alone. Its disk operations block that thread, which saves two
    /// wake-ups for each operation.
    Dedicated,
}

/// The memory of the whole process.
#[derive(Clone, Copy, Debug, Default)]
pub struct MemoryUsage {
    pub resident_bytes: u64,
    /// Live heap allocations.
    pub allocated_bytes: u64,
    /// Resident pages without an allocation, which the allocator reuses or returns within seconds.
    pub freed_bytes: u64,
    /// Resident pages of the program's file, which the kernel can reclaim.
    pub file_bytes: u64,
}

/// Threads, the wall clock and randomness.
pub trait Runtime: Send + Sync {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>);
    /// Milliseconds since the Unix epoch. It can jump in both directions.
    fn get_wall_time_ms(&self) -> i64;
    /// The same clock, in microseconds.
    fn get_wall_time_us(&self) -> i64 {
        self.get_wall_time_ms() * 1000
    }
    /// A monotonic clock that, unlike `Instant`, also counts the time for which the machine was
    /// suspended. A lease must expire by it.
    fn get_time_since_boot(&self) -> Duration;
    /// Outside a simulation, it comes from a cryptographically secure generator.
    fn generate_random_u64(&self) -> u64;
    /// Stops the node after an error that it must not survive, such as a failed sync. In the
    /// simulator the call returns, and no task of the node is polled again.
    fn stop_node(&self, reason: &str);
    /// Returns `None` where it is not measured.
    fn read_memory_usage(&self) -> Option<MemoryUsage> {
        None
    }
    /// Returns the pages of [`MemoryUsage::freed_bytes`] to the kernel now.
    fn release_freed_pages(&self) {}
}

/// The injected dependencies of one node or client.
#[derive(Clone)]
pub struct Environment {
    pub runtime: Arc<dyn Runtime>,
    pub network: Arc<dyn Network>,
    pub disk: Arc<dyn Disk>,
    pub object_stores: Arc<dyn ObjectStores>,
}

impl Environment {
    /// Starts a detached task.
    pub fn spawn(&self, pool: Pool, task: impl Future<Output = ()> + Send + 'static) {
        self.runtime.spawn(pool, Box::pin(task));
    }

    /// Starts a task and returns its result. Dropping the handle cancels the task.
    pub fn spawn_with_handle<T: Send + 'static>(
        &self,
        pool: Pool,
        task: impl Future<Output = T> + Send + 'static,
    ) -> RemoteHandle<T> {
        let (remote, handle) = task.remote_handle();
        self.spawn(pool, remote);
        handle
    }

    pub fn get_wall_time_ms(&self) -> i64 {
        self.runtime.get_wall_time_ms()
    }

    pub fn get_wall_time_us(&self) -> i64 {
        self.runtime.get_wall_time_us()
    }

    pub fn get_time_since_boot(&self) -> Duration {
        self.runtime.get_time_since_boot()
    }

    /// Returns 192 random bits in hexadecimal.
    pub fn generate_nonce(&self) -> String {
        (0..3).map(|_| format!("{:016x}", self.generate_random_u64())).collect()
    }

    pub fn generate_random_u64(&self) -> u64 {
        self.runtime.generate_random_u64()
    }

    /// See [`Runtime::stop_node`].
    pub async fn stop_node<T>(&self, reason: &str) -> T {
        self.runtime.stop_node(reason);
        std::future::pending().await
    }
}
