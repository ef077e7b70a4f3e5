//! The leases of forks and branches. They run on a clock that stalls while a node has unreported
//! uses, and stalls delay each lease by a bounded time. See `journal/decisions/expiry-delay.md`.

use std::collections::BTreeSet;

use forklog_encoding::wire_format;

use crate::TopicId;

/// The most that one tick adds to the clock, so that a pause of the cluster uses up no lease.
pub const MAX_TICK_MS: u64 = 500;
/// The tick in flight and the next can both count time from before a renewal.
const CLOCK_SLACK_MS: u64 = 2 * MAX_TICK_MS;
const MAX_EXPIRATIONS_PER_TICK: usize = 2000;

#[derive(Clone, Copy)]
pub(super) struct LeaseTime {
    pub clock_ms: u64,
    /// The total time for which the clock has stalled.
    pub stalled_ms: u64,
}

#[wire_format]
#[derive(Clone, Copy)]
pub(super) struct Lease {
    /// -1 for no expiry.
    pub length_ms: i64,
    /// Until this time on the catalog's clock, use needs no renewal. The lease runs from here, so a
    /// fork outlives each use by its full length, at the cost of a commit each tenth of it.
    covered_until_ms: u64,
    /// [`LeaseTime::stalled_ms`] at the start of the lease.
    #[tag(80)]
    stalled_ms: u64,
    /// A node's crash has restarted the lease, and no use has since.
    #[tag(81)]
    pub is_extended: bool,
}

impl Lease {
    pub fn start(length_ms: i64, now: LeaseTime) -> Self {
        Self {
            length_ms,
            covered_until_ms: now.clock_ms + (length_ms.max(0) as u64 / 10).max(MAX_TICK_MS),
            stalled_ms: now.stalled_ms,
            is_extended: false,
        }
    }

    pub fn get_expiry_ms(&self) -> Option<u64> {
        Some(
            self.covered_until_ms
                .saturating_add(self.length_ms.try_into().ok()?)
                .saturating_add(CLOCK_SLACK_MS),
        )
    }

    /// The time for which a use needs no renewal. Stalls count, since they can end the lease too.
    pub fn get_covered_ms(&self, now: LeaseTime) -> u64 {
        let time_ms = now.clock_ms + (now.stalled_ms - self.stalled_ms);
        if self.is_extended { 0 } else { self.covered_until_ms.saturating_sub(time_ms) }
    }
}

/// The forks and branches that can expire.
#[derive(Default)]
pub(super) struct Expirations {
    /// (expiry on the catalog's clock, fork or branch)
    by_clock: BTreeSet<(u64, TopicId)>,
    /// The same on the sum of the clock and its stalls.
    by_total_time: BTreeSet<(u64, TopicId)>,
}

impl Expirations {
    pub fn is_empty(&self) -> bool {
        self.by_clock.is_empty()
    }

    pub fn insert_lease(&mut self, id: TopicId, lease: &Lease) {
        if let Some(expiry_ms) = lease.get_expiry_ms() {
            self.by_clock.insert((expiry_ms, id));
            self.by_total_time.insert((expiry_ms.saturating_add(lease.stalled_ms), id));
        }
    }

    pub fn remove_lease(&mut self, id: TopicId, lease: &Lease) {
        if let Some(expiry_ms) = lease.get_expiry_ms() {
            self.by_clock.remove(&(expiry_ms, id));
            self.by_total_time.remove(&(expiry_ms.saturating_add(lease.stalled_ms), id));
        }
    }

    /// Lists some of those whose leases have ended by `reported_ms`, or would have `max_delay_ms` ago
    /// without stalls.
    pub fn list_expired(
        &self,
        now: LeaseTime,
        reported_ms: u64,
        max_delay_ms: Option<u64>,
    ) -> Vec<TopicId> {
        let ended = self.by_clock.range(..=(now.clock_ms.min(reported_ms), TopicId::MAX));
        let overdue_ms =
            (now.clock_ms + now.stalled_ms).saturating_sub(max_delay_ms.unwrap_or(u64::MAX));
        let overdue = self.by_total_time.range(..=(overdue_ms, TopicId::MAX));
        let mut listed_ids = BTreeSet::new();
        let ids = ended.chain(overdue).map(|(_, id)| *id).filter(|id| listed_ids.insert(*id));
        ids.take(MAX_EXPIRATIONS_PER_TICK).collect()
    }
}
