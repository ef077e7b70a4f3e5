//! Decides from a peer's latest report whether it is alive.

use std::sync::Arc;
use std::time::Duration;

use forklog_core::NodeId;
use tokio::time::Instant;

use super::{ClusterView, NodeReport};

const LIVENESS_TIMEOUT: Duration = Duration::from_secs(3);
/// A running node reports the loss of a leadership well within this time. One that does not is
/// paused or cut off, which an election thus reveals long before [`LIVENESS_TIMEOUT`].
const STALE_CLAIM_TIMEOUT: Duration = Duration::from_millis(150);

/// Why a peer does not count as alive.
pub(crate) struct Absence {
    pub last_report: Arc<NodeReport>,
    pub last_report_time: Instant,
    /// Otherwise its connection is open and silent.
    pub is_disconnected: bool,
}

pub(super) struct ReceivedReport {
    pub report: Arc<NodeReport>,
    wall_time_ms: i64,
    received_at: Instant,
    is_disconnected: bool,
    /// Since when another node has led a shard that this report claims.
    stale_since: Option<Instant>,
}

impl ReceivedReport {
    pub fn new(report: NodeReport, wall_time_ms: i64) -> Self {
        Self {
            report: Arc::new(report),
            wall_time_ms,
            received_at: Instant::now(),
            is_disconnected: false,
            stale_since: None,
        }
    }

    pub fn mark_disconnected(&mut self) {
        self.is_disconnected = true;
    }

    pub fn estimate_wall_time_ms(&self, now: Instant) -> i64 {
        self.wall_time_ms + (now - self.received_at).as_millis() as i64
    }

    /// Records whether `view` has another leader for a shard that `sender` claims.
    pub fn check_claims(&mut self, sender: NodeId, view: &ClusterView, now: Instant) {
        let mut leaders =
            self.report.led_shards.iter().map(|led| view.get_shard(led.shard_id).leader);
        if leaders.any(|leader| leader.is_some_and(|leader| leader != sender)) {
            self.stale_since.get_or_insert(now);
        }
    }

    /// The time by which the next report must arrive.
    pub fn get_deadline(&self) -> Instant {
        let deadline = self.received_at + LIVENESS_TIMEOUT;
        self.stale_since.map_or(deadline, |since| deadline.min(since + STALE_CLAIM_TIMEOUT))
    }

    pub fn find_absence(&self, now: Instant) -> Option<Absence> {
        (self.is_disconnected || now >= self.get_deadline()).then(|| Absence {
            last_report: self.report.clone(),
            last_report_time: self.received_at,
            is_disconnected: self.is_disconnected,
        })
    }
}
