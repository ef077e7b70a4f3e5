//! The environment of a real process on Linux.

mod disk;
mod durable_write;
mod network;
mod runtime;

use std::io;
use std::sync::Arc;

pub use runtime::ThreadCounts;

use crate::{Environment, MemoryUsage};

/// Creates a node's environment. Its thread pools run until the process exits.
pub fn create_node_environment(
    thread_counts: ThreadCounts,
    read_memory_usage: fn() -> Option<MemoryUsage>,
) -> io::Result<Environment> {
    Ok(create_environment(runtime::SystemRuntime::start_pools(thread_counts, read_memory_usage)?))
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
    }
}
