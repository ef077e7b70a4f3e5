//! The fork descriptors that a node has fetched from the controller, and its leases on them. All
//! times are times since boot, which also advance while the machine is suspended.

use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::{DESCRIPTOR_LEASE, TopicKey};
use forklog_core::TopicId;
use forklog_core::fork::ForkDescriptor;
use forklog_env::HashMap;
use forklog_replication::{HeldLease, LeaseDuration};

use crate::target::Target;

/// A lease is renewed for this long after the last lookup of its fork.
const RENEWAL_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// A descriptor leaves the cache this long after its last lookup.
const EVICTION_IDLE_TIMEOUT: Duration = Duration::from_secs(45);

#[derive(Clone)]
pub(crate) struct ForkVersion {
    pub descriptor: Arc<ForkDescriptor>,
    /// `descriptor` was current at this index.
    pub catalog_index: u64,
}

impl From<ForkVersion> for Target {
    fn from(ForkVersion { descriptor, catalog_index }: ForkVersion) -> Self {
        Self::Fork { descriptor, catalog_index }
    }
}

struct CachedFork {
    version: ForkVersion,
    lease: HeldLease,
    last_lookup_time: Duration,
    weight: u64,
}

/// A descriptor from the network has its own copy of its baselines.
fn get_weight(descriptor: &ForkDescriptor) -> u64 {
    descriptor.estimate_memory_bytes() + descriptor.prefixes.get_baseline_heap_size() as u64
}

#[derive(Default)]
pub(crate) struct DescriptorCache {
    forks: HashMap<TopicId, CachedFork>,
    /// The newest of the cached forks with each name.
    ids: HashMap<String, TopicId>,
    /// A revocation can arrive before the response that grants its lease.
    revocation_times: HashMap<TopicId, Duration>,
    used_bytes: u64,
    capacity: u64,
}

impl DescriptorCache {
    pub fn new(capacity: u64) -> Self {
        Self { capacity, ..Self::default() }
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    fn find_fork(&mut self, key: &TopicKey) -> Option<&mut CachedFork> {
        match key {
            TopicKey::Name(name) => self.forks.get_mut(self.ids.get(name)?),
            TopicKey::Id(id) => self.forks.get_mut(id),
        }
    }

    /// Returns the fork that `key` denotes at `now`, if a lease shows that.
    pub fn find_leased(&mut self, key: &TopicKey, now: Duration) -> Option<ForkVersion> {
        let fork = self.find_fork(key)?;
        fork.last_lookup_time = now;
        fork.lease.is_valid(now).then(|| fork.version.clone())
    }

    /// Returns the fork that `key` denoted last, which can be outdated.
    pub fn find_last_version(&mut self, key: &TopicKey) -> Option<ForkVersion> {
        Some(self.find_fork(key)?.version.clone())
    }

    /// Stores the answer to a request that was sent at `request_time`.
    pub fn insert(
        &mut self,
        version: ForkVersion,
        request_time: Duration,
        duration: LeaseDuration,
    ) {
        let fork_id = version.descriptor.id;
        let is_revoked = self.revocation_times.get(&fork_id) >= Some(&request_time);
        let extend_lease = |fork: &CachedFork| {
            if !is_revoked {
                fork.lease.extend(request_time, duration);
            }
        };
        let weight = get_weight(&version.descriptor);
        if let Some(fork) = self.forks.get_mut(&fork_id) {
            // A lease that is valid now also covers each later version, since that is unchanged.
            extend_lease(fork);
            if version.catalog_index > fork.version.catalog_index {
                self.used_bytes = self.used_bytes + weight - fork.weight;
                (fork.version, fork.weight) = (version, weight);
            }
            return;
        }
        let newest_id = self.ids.entry(version.descriptor.name.clone()).or_insert(fork_id);
        *newest_id = fork_id.max(*newest_id);
        self.used_bytes += weight;
        let fork = CachedFork {
            version,
            lease: HeldLease::default(),
            last_lookup_time: request_time,
            weight,
        };
        extend_lease(&fork);
        self.forks.insert(fork_id, fork);
        self.shrink_to_capacity();
    }

    pub fn remove(&mut self, fork_id: TopicId) {
        let Some(CachedFork { version, weight, .. }) = self.forks.remove(&fork_id) else { return };
        self.used_bytes -= weight;
        if self.ids.get(&version.descriptor.name) == Some(&fork_id) {
            self.ids.remove(&version.descriptor.name);
        }
    }

    /// Also ends the lease that the response to any earlier request grants.
    pub fn revoke_lease(&mut self, fork_id: TopicId, now: Duration) {
        self.revocation_times.insert(fork_id, now);
        self.remove(fork_id);
    }

    /// The leased forks that are in use.
    pub fn list_renewals(&self, now: Duration) -> Vec<ForkVersion> {
        let forks = self.forks.values().filter(|fork| {
            fork.lease.is_valid(now) && now < fork.last_lookup_time + RENEWAL_IDLE_TIMEOUT
        });
        forks.map(|fork| fork.version.clone()).collect()
    }

    pub fn remove_unused(&mut self, now: Duration) {
        let forks = self.forks.iter();
        let unused = forks.filter(|(_, fork)| fork.last_lookup_time + EVICTION_IDLE_TIMEOUT <= now);
        for fork_id in Vec::from_iter(unused.map(|(fork_id, _)| *fork_id)) {
            self.remove(fork_id);
        }
        self.revocation_times
            .retain(|_, time| now <= *time + DESCRIPTOR_LEASE.get_holder_duration());
        self.revocation_times.shrink_to(2 * self.revocation_times.len());
        self.forks.shrink_to(2 * self.forks.len());
        self.ids.shrink_to(2 * self.ids.len());
    }

    /// Above the capacity, frees a quarter of it, starting with the least recently used forks.
    fn shrink_to_capacity(&mut self) {
        if self.used_bytes <= self.capacity {
            return;
        }
        let forks = self.forks.iter().map(|(fork_id, fork)| (fork.last_lookup_time, *fork_id));
        let mut forks = Vec::from_iter(forks);
        forks.sort_unstable();
        for (_, fork_id) in forks {
            if self.used_bytes > self.capacity / 4 * 3 {
                self.remove(fork_id);
            }
        }
    }
}
