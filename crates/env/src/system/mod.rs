//! The environment of a real process on Linux.

mod bulk_stream;
mod checksum_receipts;
mod directory_store;
mod disk;
mod durable_write;
mod idle_priority;
mod network;
mod object_store;
mod production_pool;
mod read_buffers;
mod ring_reads;
mod runtime;
mod staged_files;

use std::io;
use std::sync::Arc;

pub use runtime::{ThreadCounts, is_fork_thread};

use crate::{Environment, MemoryUsage};

/// The functions of the binary's global allocator.
#[derive(Clone, Copy)]
pub struct AllocatorControl {
    pub read_memory_usage: fn() -> Option<MemoryUsage>,
    pub release_freed_pages: fn(),
}

impl AllocatorControl {
    pub const NONE: Self = Self { read_memory_usage: || None, release_freed_pages: || () };
}

/// Creates a node's environment. Its thread pools run until the process exits.
pub fn create_node_environment(
    thread_counts: ThreadCounts,
    allocator: AllocatorControl,
    clock_offset_ms: i64,
) -> io::Result<Environment> {
    let runtime = runtime::SystemRuntime::start_pools(thread_counts, allocator, clock_offset_ms)?;
    Ok(create_environment(runtime))
}

/// Creates an environment whose pools are all the calling task's Tokio runtime, for clients.
pub fn create_client_environment() -> Environment {
    create_environment(runtime::SystemRuntime::from_current_runtime())
}

fn create_environment(runtime: runtime::SystemRuntime) -> Environment {
    Environment {
        runtime: Arc::new(runtime),
        network: Arc::new(network::TcpNetwork),
        disk: Arc::new(disk::SystemDisk),
        object_stores: Arc::new(object_store::SystemObjectStores),
    }
}
