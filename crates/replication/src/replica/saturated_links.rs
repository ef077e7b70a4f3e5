//! Tells an overloaded network from one slow peer.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::NodeId;

/// Election timeouts for which a link counts as saturated after its last report.
const SATURATION_TIMEOUTS: u32 = 8;

/// When each (sender, receiver) in the cluster was last known to be saturated.
#[derive(Default)]
pub(crate) struct SaturatedLinks {
    times: BTreeMap<(NodeId, NodeId), Instant>,
    /// No single peer is an end of all of them, so one slow peer cannot be their cause.
    pub is_overloaded: bool,
}

impl SaturatedLinks {
    pub fn record_links(&mut self, links: impl Iterator<Item = (NodeId, NodeId)>, now: Instant) {
        self.times.extend(links.map(|link| (link, now)));
    }

    pub fn tick(&mut self, node_id: NodeId, election_timeout: Duration, now: Instant) {
        self.times.retain(|_, time| now < *time + election_timeout * SATURATION_TIMEOUTS);
        let is_sole_cause = |peer| {
            peer != node_id && self.times.keys().all(|&(from, to)| from == peer || to == peer)
        };
        let first_link = self.times.keys().next();
        self.is_overloaded =
            first_link.is_some_and(|&(from, to)| !is_sole_cause(from) && !is_sole_cause(to));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_of_one_slow_peer_are_no_overload() {
        let (timeout, now) = (Duration::from_millis(600), Instant::now());
        for (links, expected) in [
            (&[][..], false),
            (&[(1, 2)], false),
            (&[(1, 2), (3, 2), (2, 1), (2, 4)], false),
            (&[(1, 2), (1, 3)], true),
            (&[(1, 2), (3, 4)], true),
        ] {
            let mut saturated_links = SaturatedLinks::default();
            saturated_links.record_links(links.iter().copied(), now);
            saturated_links.tick(1, timeout, now);
            assert_eq!(saturated_links.is_overloaded, expected, "{links:?}");
            saturated_links.tick(1, timeout, now + timeout * SATURATION_TIMEOUTS);
            assert!(!saturated_links.is_overloaded, "{links:?} have not expired");
        }
    }
}
