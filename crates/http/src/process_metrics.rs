//! The `process_*` metrics that Prometheus client libraries conventionally export, and the
//! machine's stolen CPU time.

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use rustix::process::{Resource, getrlimit};

/// Returns OpenMetrics text without the end-of-file marker. It is empty if `/proc` is unreadable.
pub(crate) fn encode_process_metrics() -> String {
    let mut text = String::new();
    if let Ok(registry) = collect_process_metrics() {
        encode_registry(&mut text, &registry).expect("writing to a String cannot fail");
    }
    text
}

fn collect_process_metrics() -> procfs::ProcResult<Registry> {
    let process = Process::myself()?;
    let statistics = process.stat()?;
    let ticks_per_second = procfs::ticks_per_second();
    let cpu_seconds = (statistics.utime + statistics.stime) as f64 / ticks_per_second as f64;
    let start_time_seconds = procfs::boot_time_secs()? + statistics.starttime / ticks_per_second;

    let mut root = Registry::default();
    if let Some(stolen_ms) = KernelStats::current().ok().and_then(|kernel| kernel.total.steal_ms())
    {
        let help = "CPU time that the hypervisor took from this machine";
        root.register(
            "forklog_stolen_cpu_seconds",
            help,
            ConstCounter::new(stolen_ms as f64 / 1000.0),
        );
    }
    let registry = root.sub_registry_with_prefix("process");
    registry.register("cpu_seconds", "User and system CPU time", ConstCounter::new(cpu_seconds));
    let gauges = [
        ("resident_memory_bytes", "Resident memory", statistics.rss * procfs::page_size()),
        ("virtual_memory_bytes", "Virtual memory", statistics.vsize),
        ("open_fds", "Open file descriptors", process.fd_count()? as u64),
        (
            "max_fds",
            "File descriptor limit",
            getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX),
        ),
        ("threads", "Threads", statistics.num_threads as u64),
        ("start_time_seconds", "Start time since the Unix epoch", start_time_seconds),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(i64::try_from(value).unwrap_or(i64::MAX)));
    }
    Ok(root)
}
