//! A time series of the servers' disk, memory and file descriptors, from their `/metrics`.

use std::time::Duration;

use anyhow::Context;
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::resources::{MetricsEndpoint, find_metric};
use crate::timeline::RunClock;

/// Sums over the nodes that answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ServerSample {
    /// Since the start of the run.
    pub time_s: f64,
    pub node_count: usize,
    pub disk_used_bytes: u64,
    pub fork_held_bytes: u64,
    pub resident_bytes: u64,
    pub max_node_resident_bytes: u64,
    pub open_descriptors: u64,
}

impl ServerSample {
    fn parse(text: &str) -> anyhow::Result<Self> {
        let find_count = |name| find_metric(text, name).map(|value| value as u64);
        let resident_bytes = find_count("process_resident_memory_bytes")?;
        Ok(Self {
            time_s: 0.0,
            node_count: 1,
            disk_used_bytes: find_count("forklog_disk_used_bytes")?,
            fork_held_bytes: find_count("forklog_fork_held_bytes")?,
            resident_bytes,
            max_node_resident_bytes: resident_bytes,
            open_descriptors: find_count("process_open_fds")?,
        })
    }

    /// Adds the sample of other nodes at the same time.
    pub fn merge(&mut self, other: &Self) {
        self.time_s = self.time_s.max(other.time_s);
        self.node_count += other.node_count;
        self.disk_used_bytes += other.disk_used_bytes;
        self.fork_held_bytes += other.fork_held_bytes;
        self.resident_bytes += other.resident_bytes;
        self.max_node_resident_bytes =
            self.max_node_resident_bytes.max(other.max_node_resident_bytes);
        self.open_descriptors += other.open_descriptors;
    }
}

pub async fn read_server_sample(endpoints: &[MetricsEndpoint]) -> ServerSample {
    let reads = endpoints.iter().map(async |endpoint| {
        let endpoint = endpoint.clone();
        let read = move || ServerSample::parse(&endpoint.fetch_text()?);
        tokio::task::spawn_blocking(read).await.context("the read was cancelled")?
    });
    let mut total = ServerSample::default();
    join_all(reads).await.iter().flatten().for_each(|sample| total.merge(sample));
    total
}

/// Samples from time zero to `end_time`. An `interval` of zero gives no samples.
pub async fn sample_servers(
    endpoints: &[MetricsEndpoint],
    interval: Duration,
    end_time: Duration,
    clock: RunClock,
) -> Vec<ServerSample> {
    let (mut samples, mut time) = (Vec::new(), Duration::ZERO);
    while !endpoints.is_empty() && !interval.is_zero() && time <= end_time {
        clock.sleep_until(time).await;
        // A sample that a slow node has delayed past its interval stays empty.
        let is_current = clock.get_time() < time + interval;
        let sample = read_server_sample(if is_current { endpoints } else { &[] }).await;
        samples.push(ServerSample { time_s: time.as_secs_f64(), ..sample });
        time += interval;
    }
    samples
}

/// How the fork-held disk fell after a drop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct DiskRelease {
    pub released_bytes: u64,
    /// From the start of the drop until `RELEASED_SHARE` of `released_bytes` was free.
    pub duration_s: f64,
}

impl DiskRelease {
    /// Less than all, because the active forks keep changing the level.
    const RELEASED_SHARE: f64 = 0.95;

    /// Compares the last sample up to `drop_time_s` with the lowest one after it. Samples that lack
    /// a node are ignored.
    pub fn find(samples: &[ServerSample], drop_time_s: f64) -> Option<Self> {
        let node_count = samples.iter().map(|sample| sample.node_count).max()?;
        let complete = samples.iter().filter(|sample| sample.node_count == node_count);
        let (before, after): (Vec<&ServerSample>, _) =
            complete.partition(|sample| sample.time_s <= drop_time_s);
        let level = before.last()?.fork_held_bytes;
        let get_decline = |sample: &&ServerSample| level.saturating_sub(sample.fork_held_bytes);
        let released_bytes = after.iter().map(get_decline).max().filter(|bytes| *bytes > 0)?;
        let threshold = released_bytes as f64 * Self::RELEASED_SHARE;
        let sample = after.iter().find(|sample| get_decline(sample) as f64 >= threshold)?;
        Some(Self { released_bytes, duration_s: sample.time_s - drop_time_s })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_ignores_a_sample_that_lacks_a_node() {
        let levels = [(2, 900), (2, 1000), (1, 0), (2, 700), (2, 210), (2, 200), (2, 300)];
        let create_sample = |(time, (node_count, fork_held_bytes))| ServerSample {
            time_s: f64::from(time),
            node_count,
            fork_held_bytes,
            ..Default::default()
        };
        let samples: Vec<_> = (0..).zip(levels).map(create_sample).collect();
        let expected = DiskRelease { released_bytes: 800, duration_s: 3.0 };
        assert_eq!(DiskRelease::find(&samples, 1.0), Some(expected));
        assert_eq!(DiskRelease::find(&samples, 5.0), None);
    }
}
