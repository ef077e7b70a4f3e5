//! Decides from a peer's latest report whether it is alive.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use tokio::time::Instant;

use crate::view::{Absence, ClusterView, NodeReport};

/// A peer is absent after this many of its report intervals.
const MAX_SILENT_INTERVALS: u32 = 3;
/// A running node reports the loss of its leaderships well within this time. One that does not is
/// paused or cut off, which elections thus reveal long before its reports are overdue.
const STALE_CLAIM_TIMEOUT: Duration = Duration::from_millis(150);
/// A report that is later than this causes a probe.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(250);
/// A running node answers a probe within this time.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(250);

pub(crate) struct ReceivedReport {
    pub report: Arc<NodeReport>,
    wall_time_ms: i64,
    received_at: Instant,
    disconnection_time: Option<Instant>,
    /// Since when other nodes have led most of the shards that this report claims.
    stale_since: Option<Instant>,
}

impl ReceivedReport {
    pub fn new(report: NodeReport, wall_time_ms: i64) -> Self {
        Self {
            report: Arc::new(report),
            wall_time_ms,
            received_at: Instant::now(),
            disconnection_time: None,
            stale_since: None,
        }
    }

    pub fn mark_disconnected(&mut self) {
        self.disconnection_time.get_or_insert_with(Instant::now);
    }

    /// Whether nothing suggests that a later report was lost.
    pub fn is_current(&self, now: Instant) -> bool {
        self.disconnection_time.is_none()
            && self.stale_since.is_none()
            && self.get_age(now) < self.report.interval + MAX_REPORT_DELAY
    }

    /// Whether the peer has also had the time to answer a probe.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.disconnection_time.is_some() || now >= self.get_overdue_time()
    }

    pub fn get_overdue_time(&self) -> Instant {
        self.received_at + self.report.interval + MAX_REPORT_DELAY + MAX_PROBE_DELAY
    }

    /// When a peer whose connections are open counts as lost, since it answers no probe either.
    pub fn get_silent_loss_time(&self) -> Option<Instant> {
        self.disconnection_time.is_none().then(|| self.get_deadline() + MAX_PROBE_DELAY)
    }

    pub fn get_age(&self, now: Instant) -> Duration {
        now - self.received_at
    }

    pub fn estimate_wall_time_ms(&self, now: Instant) -> i64 {
        self.wall_time_ms + self.get_age(now).as_millis() as i64
    }

    /// Records whether `view` has other leaders for most of the shards that `sender` claims.
    pub fn check_claims(&mut self, sender: NodeId, view: &ClusterView, now: Instant) {
        let leaders = self.report.led_shards.iter().map(|led| view.get_shard(led.shard_id).leader);
        let stale_count = leaders.flatten().filter(|&leader| leader != sender).count();
        if 2 * stale_count > self.report.led_shards.len() {
            self.stale_since.get_or_insert(now);
        }
    }

    /// The time by which the next report must arrive.
    pub fn get_deadline(&self) -> Instant {
        let deadline = self.received_at + self.report.interval * MAX_SILENT_INTERVALS;
        self.stale_since.map_or(deadline, |since| deadline.min(since + STALE_CLAIM_TIMEOUT))
    }

    pub fn find_absence(&self, now: Instant) -> Option<Absence> {
        (self.disconnection_time.is_some() || now >= self.get_deadline()).then(|| Absence {
            last_report: self.report.clone(),
            last_report_time: self.received_at,
            detection_time: self.disconnection_time.unwrap_or(now).min(self.get_deadline()),
            is_disconnected: self.disconnection_time.is_some(),
        })
    }
}
