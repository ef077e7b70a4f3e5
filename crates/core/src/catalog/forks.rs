//! The life of a fork in the catalog: creation, its lease, and its drop.

use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use super::{Catalog, CatalogError, CatalogResult, NewFork};
use crate::TopicId;
use crate::fork::{ForkDescriptor, PrefixTable};

/// The most that one tick adds to the clock, so that a pause of the cluster uses up no lease.
pub const MAX_TICK_MS: u64 = 500;
/// The tick in flight and the next can both count time from before a renewal.
const CLOCK_SLACK_MS: u64 = 2 * MAX_TICK_MS;
const MAX_EXPIRATIONS_PER_TICK: usize = 2000;
const MAX_INVALIDATIONS: usize = 65_536;
const MAX_RECENTLY_EXPIRED_NAMES: usize = 4096;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Lease {
    /// -1 for no expiry.
    length_ms: i64,
    /// Until this time on the catalog's clock, use needs no renewal. The lease runs from here, so a
    /// fork outlives each use by its full length, at the cost of a commit each tenth of it.
    covered_until_ms: u64,
}

impl Lease {
    fn start(length_ms: i64, clock_ms: u64) -> Self {
        Self {
            length_ms,
            covered_until_ms: clock_ms + (length_ms.max(0) as u64 / 10).max(MAX_TICK_MS),
        }
    }

    fn get_expiry_ms(&self) -> Option<u64> {
        Some(
            self.covered_until_ms
                .saturating_add(self.length_ms.try_into().ok()?)
                .saturating_add(CLOCK_SLACK_MS),
        )
    }
}

pub struct ForkEntry {
    pub descriptor: Arc<ForkDescriptor>,
    pub(super) lease: Lease,
}

impl ForkEntry {
    pub fn get_lease_ms(&self) -> i64 {
        self.lease.length_ms
    }
}

impl Catalog {
    pub fn get_fork(&self, name: &str) -> Option<&ForkEntry> {
        self.forks.get(self.fork_ids.get(name)?)
    }

    pub fn get_fork_by_id(&self, fork_id: TopicId) -> Option<&ForkEntry> {
        self.forks.get(&fork_id)
    }

    pub fn get_fork_count(&self) -> usize {
        self.forks.len()
    }

    pub fn estimate_fork_bytes(&self) -> u64 {
        self.fork_bytes
    }

    /// The forks whose names sort after `name`, in name order.
    pub fn iter_forks_after(&self, name: &str) -> impl Iterator<Item = &ForkEntry> {
        let fork_ids = self.fork_ids.range::<str, _>((Bound::Excluded(name), Bound::Unbounded));
        fork_ids.map(|(_, fork_id)| &self.forks[fork_id])
    }

    pub fn iter_forks_of(&self, owner: &str) -> impl Iterator<Item = &ForkEntry> {
        let keys = (owner.to_owned(), 0)..=(owner.to_owned(), TopicId::MAX);
        self.owned_forks.range(keys).map(|(_, fork_id)| &self.forks[fork_id])
    }

    pub fn has_leases(&self) -> bool {
        !self.expirations.is_empty()
    }

    /// The time until the fork expires if it is not used.
    pub fn get_remaining_lease_ms(&self, fork: &ForkEntry) -> Option<u64> {
        Some(fork.lease.get_expiry_ms()?.saturating_sub(self.counters.clock_ms))
    }

    /// The time for which the fork can be used without a renewal.
    pub fn get_covered_ms(&self, fork: &ForkEntry) -> Option<u64> {
        fork.lease.get_expiry_ms()?;
        Some(fork.lease.covered_until_ms.saturating_sub(self.counters.clock_ms))
    }

    /// Best effort, for error messages.
    pub fn has_recently_expired(&self, name: &str) -> bool {
        self.recently_expired_names.iter().any(|expired| expired == name)
    }

    /// The forks that were dropped or given another lease after `index`, or `None` if that is too long ago.
    pub fn list_invalidations_after(&self, index: u64) -> Option<Vec<TopicId>> {
        let first = self.invalidations.partition_point(|(other, _)| *other <= index);
        (index >= self.invalidation_floor_index)
            .then(|| self.invalidations.range(first..).map(|(_, id)| *id).collect())
    }

    pub(super) fn create_fork(&mut self, fork: NewFork) -> CatalogResult {
        self.check_name_is_free(&fork.name)?;
        let mut prefixes = fork.prefixes;
        let parent_fork = self.forks.get(&fork.parent_id).map(|entry| &entry.descriptor);
        let (
            parent_name,
            root_name,
            parent_depth,
            placement,
            parent_epoch_base,
            requires_idempotence,
        ) = match (parent_fork, self.map.get_topic_by_id(fork.parent_id)) {
            // The child reads a part of what its parent pins or holds.
            (Some(p), _) => {
                (&p.name, &p.root_name, p.depth, p.placement, p.epoch_base, p.requires_idempotence)
            }
            (_, Some(topic)) => {
                // The added partitions can have acknowledged records, which the fork would lack.
                let partition_count = topic.placement.partition_count;
                if fork.expected_partition_count.is_some_and(|count| count != partition_count) {
                    return Err(CatalogError::Conflict);
                }
                prefixes = apply_start_offsets(prefixes, &self.start_offsets[&fork.parent_id])?;
                (
                    &topic.name,
                    &topic.name,
                    0,
                    topic.placement,
                    topic.epoch_base,
                    topic.config.requires_idempotence,
                )
            }
            (None, None) => return Err(CatalogError::ParentNotFound),
        };
        let mut descriptor = ForkDescriptor {
            id: self.counters.last_id + 1,
            parent_id: fork.parent_id,
            parent_name: parent_name.clone(),
            root_name: root_name.clone(),
            owner: fork.owner,
            depth: parent_depth + 1,
            created_at_ms: fork.created_at_ms,
            placement,
            epoch_base: parent_epoch_base.max(self.get_epoch_base(
                &fork.name,
                placement.root_id,
                fork.highest_term,
            )),
            requires_idempotence: fork.requires_idempotence.or(requires_idempotence),
            request_digest: fork.request_digest,
            configs: fork.configs,
            prefixes,
            name: fork.name,
        };
        self.compress_offsets(&mut descriptor);
        let fork_id = descriptor.id;
        self.counters.last_id = fork_id;
        self.dirty_keys.extend([Key::Fork(fork_id), Key::Lease(fork_id)]);
        self.insert_fork(descriptor, Lease::start(fork.lease_ms, self.counters.clock_ms));
        Ok(fork_id)
    }

    pub(super) fn insert_fork(&mut self, descriptor: ForkDescriptor, lease: Lease) {
        self.retain_baselines(&descriptor);
        self.fork_bytes += descriptor.estimate_memory_bytes();
        self.expirations.extend(lease.get_expiry_ms().map(|expiry_ms| (expiry_ms, descriptor.id)));
        self.owned_forks.insert((descriptor.owner.clone(), descriptor.id));
        self.fork_ids.insert(descriptor.name.clone(), descriptor.id);
        self.forks.insert(descriptor.id, ForkEntry { descriptor: Arc::new(descriptor), lease });
    }

    pub(super) fn renew_fork(&mut self, fork_id: TopicId, length_ms: Option<i64>) {
        let Some(fork) = self.forks.get_mut(&fork_id) else { return };
        if let Some(expiry_ms) = fork.lease.get_expiry_ms() {
            self.expirations.remove(&(expiry_ms, fork_id));
        }
        fork.lease =
            Lease::start(length_ms.unwrap_or(fork.lease.length_ms), self.counters.clock_ms);
        self.expirations.extend(fork.lease.get_expiry_ms().map(|expiry_ms| (expiry_ms, fork_id)));
        self.dirty_keys.insert(Key::Lease(fork_id));
        if length_ms.is_some() {
            // Nodes must not rely on the coverage of the earlier lease.
            self.invalidate_cached_fork(fork_id);
        }
    }

    fn invalidate_cached_fork(&mut self, fork_id: TopicId) {
        self.invalidations.push_back((self.counters.index, fork_id));
        if self.invalidations.len() > MAX_INVALIDATIONS {
            self.invalidation_floor_index =
                self.invalidations.pop_front().map_or(0, |(index, _)| index);
        }
    }

    pub(super) fn drop_fork(&mut self, fork_id: TopicId) -> String {
        let ForkEntry { descriptor, lease } = self.forks.remove(&fork_id).expect("the fork exists");
        if let Some(expiry_ms) = lease.get_expiry_ms() {
            self.expirations.remove(&(expiry_ms, fork_id));
        }
        self.release_baselines(&descriptor);
        self.fork_bytes -= descriptor.estimate_memory_bytes();
        self.owned_forks.remove(&(descriptor.owner.clone(), fork_id));
        self.raise_epoch_floor(
            &descriptor.name,
            descriptor.placement.root_id,
            descriptor.epoch_base,
        );
        self.dirty_keys.extend([Key::Fork(fork_id), Key::Lease(fork_id)]);
        self.release_index = self.counters.index;
        self.invalidate_cached_fork(fork_id);
        self.fork_ids.remove_entry(&descriptor.name).expect("a fork has its name").0
    }

    pub(super) fn advance_clock(&mut self, elapsed_ms: u64) {
        self.counters.clock_ms += elapsed_ms.min(MAX_TICK_MS);
        let expired = self
            .expirations
            .iter()
            .take_while(|(expiry_ms, _)| *expiry_ms <= self.counters.clock_ms);
        for fork_id in expired.take(MAX_EXPIRATIONS_PER_TICK).map(|(_, id)| *id).collect::<Vec<_>>()
        {
            let name = self.drop_fork(fork_id);
            self.recently_expired_names.truncate(MAX_RECENTLY_EXPIRED_NAMES - 1);
            self.recently_expired_names.push_front(name);
        }
    }
}

/// Raises each prefix's start to the topic's committed start, below which data may be deleted.
fn apply_start_offsets(
    prefixes: PrefixTable,
    start_offsets: &[i64],
) -> Result<PrefixTable, CatalogError> {
    let mut is_behind = false;
    prefixes.visit_rows(|partition, prefix| {
        is_behind |= prefix.start < start_offsets[partition as usize]
    });
    if !is_behind {
        return Ok(prefixes);
    }
    let mut rows = Vec::new();
    prefixes.visit_rows(|partition, prefix| rows.push((partition, prefix.clone())));
    for (partition, prefix) in &mut rows {
        let start_offset = start_offsets[*partition as usize].max(prefix.start);
        // A higher start can also move an unresolved fork point past the bound found for it.
        if prefix.end < start_offset
            || (prefix.start < start_offset && prefix.end_timestamp.is_some())
        {
            return Err(CatalogError::BelowStart {
                partition: *partition,
                offset: prefix.end,
                start_offset,
            });
        }
        prefix.restrict(start_offset..prefix.end);
    }
    Ok(PrefixTable::new(&rows))
}
