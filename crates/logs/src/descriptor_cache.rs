//! The fork descriptors that a node has fetched from the controller, within a memory budget.

use std::sync::Arc;
use std::time::Duration;

use forklog_cluster::protocol::TopicKey;
use forklog_core::TopicId;
use forklog_core::fork::ForkDescriptor;
use forklog_env::HashMap;

pub(crate) struct CachedFork {
    pub descriptor: Arc<ForkDescriptor>,
    /// A time since boot, which also advances while the machine is suspended.
    pub covered_until: Option<Duration>,
    was_used: bool,
}

impl CachedFork {
    /// A descriptor from the network has its own copy of its baselines.
    fn get_weight(&self) -> u64 {
        self.descriptor.estimate_memory_bytes()
            + self.descriptor.prefixes.get_baseline_heap_size() as u64
    }
}

#[derive(Default)]
pub(crate) struct DescriptorCache {
    forks: HashMap<TopicId, CachedFork>,
    ids: HashMap<String, TopicId>,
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

    pub fn find(&mut self, key: &TopicKey) -> Option<&CachedFork> {
        let fork = match key {
            TopicKey::Name(name) => self.forks.get_mut(self.ids.get(name)?),
            TopicKey::Id(id) => self.forks.get_mut(id),
        }?;
        fork.was_used = true;
        Some(fork)
    }

    pub fn insert(&mut self, descriptor: Arc<ForkDescriptor>, covered_until: Option<Duration>) {
        let fork_id = descriptor.id;
        self.remove(fork_id);
        self.ids.insert(descriptor.name.clone(), fork_id);
        let fork = CachedFork { descriptor, covered_until, was_used: true };
        self.used_bytes += fork.get_weight();
        self.forks.insert(fork_id, fork);
    }

    fn remove(&mut self, fork_id: TopicId) {
        if let Some(fork) = self.forks.remove(&fork_id) {
            self.used_bytes -= fork.get_weight();
            self.ids.remove(&fork.descriptor.name);
        }
    }

    /// `None` stands for all forks.
    pub fn invalidate(&mut self, fork_ids: Option<Vec<TopicId>>) {
        match fork_ids {
            Some(fork_ids) => fork_ids.into_iter().for_each(|fork_id| self.remove(fork_id)),
            None => *self = Self::new(self.capacity),
        }
    }

    /// Removes the forks that were not used since the previous call.
    pub fn remove_unused(&mut self) {
        let take_unused_id = |(fork_id, fork): (&TopicId, &mut CachedFork)| {
            (!std::mem::take(&mut fork.was_used)).then_some(*fork_id)
        };
        let fork_ids = self.forks.iter_mut().filter_map(take_unused_id).collect();
        self.invalidate(Some(fork_ids));
        self.forks.shrink_to(2 * self.forks.len());
        self.ids.shrink_to(2 * self.ids.len());
    }

    /// Above the capacity, frees a quarter of it: the unused forks first, and then the oldest.
    pub fn shrink_to_capacity(&mut self) {
        if self.used_bytes <= self.capacity {
            return;
        }
        self.remove_unused();
        let mut fork_ids = Vec::from_iter(self.forks.keys().copied());
        fork_ids.sort_unstable();
        for fork_id in fork_ids {
            if self.used_bytes > self.capacity / 4 * 3 {
                self.remove(fork_id);
            }
        }
    }
}
