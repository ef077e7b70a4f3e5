//! Leases on the end offsets of severed forks. Until one expires, the leader acknowledges
//! no later append to its fork, so only a fast replay of a fork without recent appends takes one.

use std::collections::BTreeSet;
use std::time::Duration;

use forklog_cluster::protocol::END_LEASE;
use forklog_core::TopicId;
use forklog_env::HashMap;
use forklog_replication::HeldLease;

const RENEWAL_INTERVAL: Duration = Duration::from_millis(20);
const MIN_UNCHANGED_DURATION: Duration = Duration::from_secs(2);

/// Times since boot.
#[derive(Default)]
struct EndLease {
    held: HeldLease,
    next_request_time: Duration,
    use_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct EndLeases {
    by_fork: HashMap<TopicId, EndLease>,
    demanded_ids: BTreeSet<TopicId>,
    /// Those of the running sync.
    requested_ids: Vec<TopicId>,
}

impl EndLeases {
    /// Returns whether the fork's lease is valid, and demands or renews it.
    pub fn use_lease(&mut self, fork_id: TopicId, now: Duration) -> bool {
        let lease = self.by_fork.entry(fork_id).or_default();
        let is_fast = lease
            .use_time
            .replace(now)
            .is_some_and(|time| now < time + END_LEASE.get_grantor_duration());
        if is_fast && now >= lease.next_request_time {
            lease.next_request_time = now + RENEWAL_INTERVAL;
            self.demanded_ids.insert(fork_id);
        } else if !is_fast {
            // This fetch uses the lease again after its confirmation, which shows no fast replay.
            lease.next_request_time = lease.next_request_time.max(now + RENEWAL_INTERVAL);
        }
        lease.held.is_valid(now)
    }

    pub fn record_append(&mut self, fork_id: TopicId, now: Duration) {
        if let Some(lease) = self.by_fork.get_mut(&fork_id) {
            lease.next_request_time = now + MIN_UNCHANGED_DURATION;
            self.demanded_ids.remove(&fork_id);
        }
    }

    pub fn has_demand(&self) -> bool {
        !self.demanded_ids.is_empty()
    }

    pub fn start_sync(&mut self) -> Vec<TopicId> {
        self.requested_ids = std::mem::take(&mut self.demanded_ids).into_iter().collect();
        self.requested_ids.clone()
    }

    /// Call it if the leader answered the sync that began at `start_time` under its own lease.
    pub fn record_grants(&mut self, start_time: Duration) {
        for fork_id in self.requested_ids.drain(..) {
            self.by_fork.entry(fork_id).or_default().held.extend(start_time, END_LEASE);
        }
    }

    pub fn remove_unused(&mut self, now: Duration) {
        self.by_fork
            .retain(|_, lease| now < lease.next_request_time + END_LEASE.get_grantor_duration());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of fetches that had a lease, of one every `interval_ms` in `times_ms`.
    fn count_leased_fetches(
        leases: &mut EndLeases,
        times_ms: std::ops::Range<u64>,
        interval_ms: usize,
    ) -> usize {
        let has_lease = |&now: &Duration| {
            let is_valid = leases.use_lease(7, now);
            leases.use_lease(7, now + Duration::from_millis(2));
            leases.start_sync();
            leases.record_grants(now);
            is_valid
        };
        times_ms.step_by(interval_ms).map(Duration::from_millis).filter(has_lease).count()
    }

    #[test]
    fn only_a_fast_replay_of_an_unchanged_fork_holds_a_lease() {
        let mut leases = EndLeases::default();
        assert_eq!(count_leased_fetches(&mut leases, 0..1000, 100), 0);
        assert!(!leases.by_fork[&7].held.is_valid(Duration::ZERO));
        assert_eq!(count_leased_fetches(&mut leases, 1000..2000, 10), 97);
        leases.record_append(7, Duration::from_secs(2));
        assert_eq!(count_leased_fetches(&mut leases, 2050..3900, 10), 0);
    }
}
