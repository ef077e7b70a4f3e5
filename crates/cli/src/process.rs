//! Process-wide setup: logging, panics, resource limits and signals.

use std::io::{self, IsTerminal};

use anyhow::Context;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::runtime::Builder;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// The variable that selects log levels, such as `debug` or `info,forklog_storage=trace`.
pub const LOG_VARIABLE: &str = "FORKLOG_LOG";

/// Sends log lines to standard error.
pub fn initialize_logging(default_filter: &str) -> anyhow::Result<()> {
    let filter = std::env::var(LOG_VARIABLE).unwrap_or_else(|_| default_filter.into());
    let targets: Targets = filter.parse().with_context(|| format!("{LOG_VARIABLE}={filter}"))?;
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(io::stderr)
        .with_ansi(io::stderr().is_terminal())
        // Reporting a failed write to standard error on standard error would panic.
        .log_internal_errors(false);
    tracing_subscriber::registry().with(layer).with(targets).init();
    Ok(())
}

/// Tokio catches a task's panic, and a node that lost one of its tasks must not keep running.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |information| {
        print_panic(information);
        std::process::abort();
    }));
}

/// The usual soft limit of 1,024 is far below the connections of a node or of a benchmark.
pub fn raise_file_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!("cannot raise the file descriptor limit: {error}");
    }
}

/// Returns as much of `max_connections` as leaves descriptors for files, peers and the object store.
pub fn fit_connections_to_descriptor_limit(max_connections: u64) -> u64 {
    const RESERVED_DESCRIPTOR_COUNT: u64 = 4096;
    let Some(limit) = getrlimit(Resource::Nofile).current else { return max_connections };
    // HTTP has a quarter as many connections in addition.
    let connection_count = (limit - RESERVED_DESCRIPTOR_COUNT.min(limit / 2)) / 5 * 4;
    if connection_count < max_connections {
        tracing::info!(
            "the open-file limit of {limit} lowers max_connections to {connection_count}"
        );
    }
    connection_count.min(max_connections)
}

/// Runs a future on the calling thread. Spawned tasks have a thread of their own, so they continue
/// while the future blocks on standard input or output.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let result = runtime.block_on(future);
    // A name lookup that is still blocked must not delay the exit.
    runtime.shutdown_background();
    result
}
