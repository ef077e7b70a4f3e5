//! CPU and memory of the servers and of the generator's own processes.

use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use procfs::WithCurrentSystemInfo;
use procfs::process::Process;

use crate::measurements::{Counter, Measurements};
use crate::timeline::{RunClock, Timeline};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// An HTTP endpoint with metrics in Prometheus's text format.
#[derive(Clone, Debug)]
pub struct MetricsEndpoint {
    pub address: String,
    pub path: String,
}

impl MetricsEndpoint {
    pub fn parse_url(url: &str) -> Result<Self, String> {
        let parts = url.strip_prefix("http://").and_then(|rest| rest.split_once('/'));
        let (address, path) = parts.ok_or("expected http://HOST:PORT/PATH")?;
        Ok(Self { address: address.into(), path: format!("/{path}") })
    }

    pub fn fetch_text(&self) -> anyhow::Result<String> {
        forklog_launcher::fetch_http(&self.address, &self.path)
    }
}

#[derive(Clone, Debug)]
pub enum ProcessSource {
    Pid(u32),
    /// It has the `process_*` metrics.
    Metrics(MetricsEndpoint),
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    /// Bytes sent to storage. `None` without access to `/proc/PID/io`.
    pub written_bytes: Option<u64>,
}

impl ProcessSource {
    pub fn read_usage(&self) -> anyhow::Result<ResourceUsage> {
        let usage = match self {
            Self::Pid(pid) => read_process_usage(*pid),
            Self::Metrics(endpoint) => endpoint.fetch_text().and_then(|text| parse_metrics(&text)),
        };
        usage.with_context(|| format!("cannot read the CPU and memory of {self:?}"))
    }
}

fn read_process_usage(pid: u32) -> anyhow::Result<ResourceUsage> {
    let process = Process::new(pid.try_into()?)?;
    let stat = process.stat()?;
    Ok(ResourceUsage {
        cpu_seconds: (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64,
        resident_bytes: stat.rss_bytes().get(),
        written_bytes: process.io().ok().map(|io| io.write_bytes),
    })
}

/// Returns the value of a metric without labels.
pub fn find_metric(text: &str, name: &str) -> anyhow::Result<f64> {
    let parse_line = |line: &str| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok();
    text.lines().find_map(parse_line).with_context(|| format!("the metric {name} is missing"))
}

fn parse_metrics(text: &str) -> anyhow::Result<ResourceUsage> {
    Ok(ResourceUsage {
        cpu_seconds: find_metric(text, "process_cpu_seconds_total")?,
        resident_bytes: find_metric(text, "process_resident_memory_bytes")? as u64,
        written_bytes: None,
    })
}

/// Returns the sum over `sources`.
pub fn read_total_usage(sources: &[ProcessSource]) -> anyhow::Result<ResourceUsage> {
    let mut total = ResourceUsage { written_bytes: Some(0), ..Default::default() };
    for source in sources {
        let usage = source.read_usage()?;
        total.cpu_seconds += usage.cpu_seconds;
        total.resident_bytes += usage.resident_bytes;
        total.written_bytes = total.written_bytes.zip(usage.written_bytes).map(|(a, b)| a + b);
    }
    Ok(total)
}

/// Samples until the end of the timeline. Each source adds its CPU time to its counter. A process
/// that has ended adds nothing more.
pub async fn sample_resources(
    sources: &[(Counter, ProcessSource)],
    timeline: &Timeline,
    clock: RunClock,
) -> Measurements {
    let read_usages = || {
        join_all(sources.iter().map(async |(_, source)| {
            let source = source.clone();
            tokio::task::spawn_blocking(move || source.read_usage()).await.ok()?.ok()
        }))
    };
    let mut measurements = Measurements::default();
    clock.sleep_until(Duration::ZERO).await;
    let mut previous_usages = read_usages().await;
    for (index, phase) in timeline.phases.iter().enumerate() {
        let results = measurements.get_phase_mut(index);
        let mut time = phase.span.start;
        while time < phase.span.end {
            time = phase.span.end.min(time + SAMPLE_INTERVAL);
            clock.sleep_until(time).await;
            let mut server_bytes = 0;
            let usages = read_usages().await.into_iter().zip(&mut previous_usages);
            for ((counter, _), (usage, previous)) in sources.iter().zip(usages) {
                let Some(usage) = usage else { continue };
                let cpu_seconds =
                    usage.cpu_seconds - previous.replace(usage).unwrap_or(usage).cpu_seconds;
                results.add_count(*counter, (cpu_seconds * 1000.0).round() as u64);
                if *counter == Counter::ServerCpuMs {
                    server_bytes += usage.resident_bytes;
                }
            }
            let peak_bytes = results.counters.entry(Counter::ServerPeakMemoryBytes).or_default();
            *peak_bytes = server_bytes.max(*peak_bytes);
        }
    }
    measurements
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn process_metrics_are_parsed() {
        let text = "# TYPE process_cpu_seconds counter\nprocess_cpu_seconds_total 1.5\n\
                    process_resident_memory_bytes_max 9\nprocess_resident_memory_bytes 2e3\n";
        let expected =
            ResourceUsage { cpu_seconds: 1.5, resident_bytes: 2000, written_bytes: None };
        assert_eq!(parse_metrics(text).unwrap(), expected);
        assert!(parse_metrics("").unwrap_err().to_string().contains("is missing"));
    }
}
