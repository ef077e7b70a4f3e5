//! Log output with virtual time.

use std::fmt;

use anyhow::{Context, Result};
use tokio::time::Instant;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::layer::SubscriberExt;

struct VirtualTime {
    start_time: Instant,
}

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:8.3}", self.start_time.elapsed().as_secs_f64())
    }
}

/// Prints this thread's events that match `filter`, such as `info,forklog_replication=debug`, with
/// the virtual time and the host. Call it at the start of a simulation.
pub fn enable_tracing(filter: &str) -> Result<DefaultGuard> {
    let targets: Targets = filter.parse().with_context(|| format!("invalid filter {filter:?}"))?;
    // The span that names the host belongs to the simulated runtime.
    let targets = targets.with_target("forklog_simenv", tracing::Level::ERROR);
    let output = tracing_subscriber::fmt::layer()
        .with_timer(VirtualTime { start_time: Instant::now() })
        .with_ansi(false)
        .with_test_writer();
    Ok(tracing::subscriber::set_default(tracing_subscriber::registry().with(targets).with(output)))
}
