//! Tells every other node what this one leads. A broadcast costs a message for each peer, so the
//! intervals grow with the cluster, and a node's rate of messages does not.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use forklog_core::{Feature, encode};
use forklog_replication::Channel;
use tokio::time::{Instant, sleep, timeout_at};

use crate::cluster::Cluster;
use crate::protocol::{Report, Request};
use crate::upgrade::check_protocol_version;
use crate::view::NodeReport;
use crate::view_updates::handle_report;

/// A failover changes several shards within this time.
const MIN_INTERVAL: Duration = Duration::from_millis(10);
const MIN_PERIODIC_INTERVAL: Duration = Duration::from_secs(1);
/// 50 messages a second without a change.
const PERIODIC_INTERVAL_PER_PEER: Duration = Duration::from_millis(20);
/// 100 messages a second while replicas fall behind and catch up.
const MINOR_INTERVAL_PER_PEER: Duration = Duration::from_millis(10);
/// 200 messages a second while leaders keep changing. Without a limit, the reports of elections
/// congest the network and cause more elections: see `journal/measurements/cluster-scale.md`.
const URGENT_INTERVAL_PER_PEER: Duration = Duration::from_millis(5);
/// Urgent broadcasts that can follow each other before their interval applies.
const URGENT_BURST_COUNT: u32 = 6;

fn get_periodic_interval(peer_count: u32) -> Duration {
    (PERIODIC_INTERVAL_PER_PEER * peer_count).max(MIN_PERIODIC_INTERVAL)
}

impl NodeReport {
    /// Whether routing or admission depends on a difference from `previous`.
    pub(crate) fn has_urgent_change(&self, previous: &Self) -> bool {
        let get_flags = |report: &Self| {
            (report.disk.is_full, report.disk.is_over_fork_budget, report.is_memory_exhausted)
        };
        // The other nodes fetch a new map from the controller's leader.
        let get_controller = |report: &Self| Some((report.controller_term?, report.map_version));
        !self.iter_terms().eq(previous.iter_terms())
            || get_controller(self) != get_controller(previous)
            || get_flags(self) != get_flags(previous)
    }

    pub(crate) fn has_minor_change(&self, previous: &Self) -> bool {
        (&self.led_shards, self.map_version, self.recovering_replica_count)
            != (&previous.led_shards, previous.map_version, previous.recovering_replica_count)
    }

    fn iter_terms(&self) -> impl Iterator<Item = (u32, u64)> {
        self.led_shards.iter().map(|led| (led.shard_id, led.term))
    }
}

pub fn create_node_report(cluster: &Cluster) -> NodeReport {
    let map_version = cluster.map.load().version;
    let mut report = NodeReport {
        kafka_address: cluster.config.get_advertised_kafka_address().to_owned(),
        rack: cluster.config.rack.clone(),
        interval: get_periodic_interval(cluster.peers.list_ids().len() as u32),
        release: env!("CARGO_PKG_VERSION").to_owned(),
        max_protocol_version: cluster.config.get_max_protocol_version(),
        map_version,
        catalog_index: map_version
            .max(cluster.gossip.request_catalog_index.load(Ordering::Relaxed)),
        ..NodeReport::default()
    };
    if cluster.supports(Feature::ReportedHttpAddresses) {
        report.http_address = cluster.config.get_advertised_http_address();
    }
    if let Some(local_node) = cluster.get_local_node() {
        local_node.complete_report(&mut report);
    }
    report
}

/// Decides when the next broadcast is due.
struct Schedule {
    last_report: NodeReport,
    last_time: Instant,
    /// When the urgent broadcasts so far would have ended, had each waited for its interval.
    urgent_end_time: Instant,
    /// How early the next periodic broadcast is. One event can make all nodes report; in phase, every
    /// node would get all its reports in one burst.
    jitter: Duration,
}

impl Schedule {
    fn new(last_report: NodeReport, now: Instant) -> Self {
        Self { last_report, last_time: now, urgent_end_time: now, jitter: Duration::ZERO }
    }

    fn get_due_time(&self, report: &NodeReport, peer_count: u32) -> Instant {
        if report.has_urgent_change(&self.last_report) {
            let burst = URGENT_INTERVAL_PER_PEER * peer_count * (URGENT_BURST_COUNT - 1);
            self.last_time + (self.urgent_end_time - self.last_time).saturating_sub(burst)
        } else if report.has_minor_change(&self.last_report) {
            self.last_time + MINOR_INTERVAL_PER_PEER * peer_count
        } else {
            self.last_time + self.last_report.interval - self.jitter
        }
    }

    fn record_broadcast(&mut self, report: NodeReport, peer_count: u32, now: Instant) {
        if report.has_urgent_change(&self.last_report) {
            self.urgent_end_time =
                self.urgent_end_time.max(now) + URGENT_INTERVAL_PER_PEER * peer_count;
        }
        (self.last_report, self.last_time) = (report, now);
    }
}

fn broadcast_report(cluster: &Cluster, report: NodeReport) {
    let request =
        Request::Report(Report { report, wall_time_ms: cluster.environment.get_wall_time_ms() });
    cluster.peers.broadcast(Channel::ControlRpc, &encode(&request));
}

pub(crate) async fn send_reports(cluster: Arc<Cluster>) {
    let mut previous = create_node_report(&cluster);
    broadcast_report(&cluster, previous.clone());
    let mut schedule = Schedule::new(previous.clone(), Instant::now());
    loop {
        check_protocol_version(&cluster).await;
        let (report, peer_count) =
            (create_node_report(&cluster), cluster.peers.list_ids().len() as u32);
        let is_new = |term: &(u32, u64)| previous.iter_terms().all(|known| known != *term);
        cluster.gained_leaderships.inc_by(report.iter_terms().filter(is_new).count() as u64);
        handle_report(
            &cluster,
            cluster.config.node_id,
            report.clone(),
            cluster.environment.get_wall_time_ms(),
        );
        if Instant::now() >= schedule.get_due_time(&report, peer_count) {
            broadcast_report(&cluster, report.clone());
            schedule.record_broadcast(report.clone(), peer_count, Instant::now());
            schedule.jitter =
                report.interval / 4096 * (cluster.environment.generate_random_u64() % 1024) as u32;
        }
        let due_time = schedule.get_due_time(&report, peer_count);
        previous = report;
        let _ = timeout_at(due_time, cluster.gossip.report_changed.notified()).await;
        let elapsed = schedule.last_time.elapsed();
        if elapsed < MIN_INTERVAL {
            sleep(MIN_INTERVAL - elapsed).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::view::LedShard;

    /// Returns the messages of a minute in which `change` alters the report every 10 ms.
    fn count_messages(peer_count: u32, change: impl Fn(&mut LedShard)) -> u32 {
        let start_time = Instant::now();
        let mut report = NodeReport {
            interval: get_periodic_interval(peer_count),
            led_shards: vec![LedShard { shard_id: 0, term: 1, in_sync_replicas: Vec::new() }],
            ..NodeReport::default()
        };
        let mut schedule = Schedule::new(report.clone(), start_time);
        let mut message_count = 0;
        for now in (1..=6000).map(|step| start_time + MIN_INTERVAL * step) {
            change(&mut report.led_shards[0]);
            if now >= schedule.get_due_time(&report, peer_count) {
                schedule.record_broadcast(report.clone(), peer_count, now);
                message_count += peer_count;
            }
        }
        message_count
    }

    #[test]
    fn rate_of_messages_does_not_grow_with_the_cluster() {
        for peer_count in [50, 200, 1000] {
            assert_eq!(count_messages(peer_count, |_| ()), 60 * 50);
            assert_eq!(count_messages(peer_count, |led| led.in_sync_replicas.push(1)), 60 * 100);
            let burst_count = count_messages(peer_count, |led| led.term += 1) - 60 * 200;
            assert_eq!(burst_count, (URGENT_BURST_COUNT - 1) * peer_count);
        }
    }
}
