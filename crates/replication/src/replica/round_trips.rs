//! Sums the round trips of heartbeats, from which the controller finds slow nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::NodeId;

/// The sum and the count for each peer.
#[derive(Default)]
pub(crate) struct RoundTrips(BTreeMap<NodeId, (Duration, u64)>);

impl RoundTrips {
    pub(super) fn add_sample(&mut self, peer: NodeId, round_trip: Duration) {
        let (sum, count) = self.0.entry(peer).or_default();
        *sum += round_trip;
        *count += 1;
    }

    /// Returns each peer's mean since the last call.
    pub fn take_means(&mut self) -> BTreeMap<NodeId, Duration> {
        let sums = std::mem::take(&mut self.0).into_iter();
        sums.map(|(peer, (sum, count))| (peer, sum.div_f64(count as f64))).collect()
    }
}
