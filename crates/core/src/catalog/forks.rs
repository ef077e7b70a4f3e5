//! The life of a fork in the catalog: creation, its lease, and its drop.

use std::ops::Bound;
use std::sync::Arc;

use forklog_api::{AuditEvent, FORK_PARTITIONS, parse_partition_ranges};

use super::checkpoint::Key;
use super::leases::{Lease, LeaseTime, MAX_TICK_MS};
use super::names::{NameGrant, NameRequest};
use super::{
    Catalog, CatalogError, CatalogResult, ForkScope, NewFork, Subject, TailUsage, UserReference,
};
use crate::fork::{FollowedSource, ForkDescriptor, Prefix, PrefixTable};
use crate::{Feature, Placement, TopicId};

const MAX_RECENTLY_EXPIRED_NAMES: usize = 4096;

pub struct ForkEntry {
    pub descriptor: Arc<ForkDescriptor>,
    /// Without expiry for a fork in a branch.
    pub(super) lease: Lease,
    pub(super) tail_usage: TailUsage,
    /// The index of the last command that replaced `descriptor`, or 0.
    pub(super) change_index: u64,
    /// The continuous child of the root topic through which this fork receives the topic's records.
    /// This and the next field are derived once, since a list or a tick handles thousands of forks.
    pub(super) follower_id: Option<TopicId>,
    pub inherited_partition_count: u32,
    /// The result of [`Self::find_first_ancestor_id`], if `descriptor` does not give it.
    pub(super) stored_first_ancestor_id: Option<TopicId>,
}

impl ForkEntry {
    /// The child of the root topic from which this fork descends. It can be this fork. It is unknown
    /// only for some forks from before [`FIRST_ANCESTOR_VERSION`], and for their descendants.
    pub(super) fn find_first_ancestor_id(&self) -> Option<TopicId> {
        match self.descriptor.depth {
            1 => Some(self.descriptor.id),
            2 => Some(self.descriptor.parent_id),
            _ => self.follower_id.or(self.stored_first_ancestor_id),
        }
    }
}

/// Who could see an expired fork. One in a branch never expires by itself.
pub(super) struct ExpiredFork {
    id: TopicId,
    name: String,
    owner: String,
    shared_user_ids: Vec<u64>,
}

impl ExpiredFork {
    fn from_descriptor(fork: &ForkDescriptor) -> Self {
        let shared_user_ids = fork.shared_with.iter().map(|user| user.id).collect();
        Self { id: fork.id, name: fork.name.clone(), owner: fork.owner.clone(), shared_user_ids }
    }

    fn is_in_scope(&self, scope: &ForkScope) -> bool {
        match scope {
            ForkScope::All => true,
            ForkScope::User(user) => {
                user.is_owner(&self.owner, self.id) || self.shared_user_ids.contains(&user.id)
            }
            ForkScope::Branch(_) => false,
        }
    }
}

/// What a new fork takes from its parent.
struct Parent {
    name: String,
    root_name: String,
    depth: u32,
    placement: Placement,
    epoch_base: u32,
    first_offset: i64,
    requires_idempotence: Option<bool>,
}

impl Parent {
    fn create_empty(placement: Placement, first_offset: i64) -> Self {
        let (name, root_name) = Default::default();
        Self {
            name,
            root_name,
            depth: 0,
            placement,
            epoch_base: 0,
            first_offset,
            requires_idempotence: None,
        }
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

    pub fn estimate_memory_bytes(&self) -> u64 {
        self.fork_bytes + self.branch_points.get_byte_count()
    }

    /// The forks whose names sort after `name`, in name order.
    pub fn iter_forks_after(&self, name: &str) -> impl Iterator<Item = &ForkEntry> {
        let fork_ids = self.fork_ids.range::<str, _>((Bound::Excluded(name), Bound::Unbounded));
        fork_ids.map(|(_, fork_id)| &self.forks[fork_id])
    }

    /// The forks that `user_name` owns or that are shared with it, also under an earlier user of that name.
    pub fn iter_forks_of(&self, user_name: &str) -> impl Iterator<Item = &ForkEntry> + use<'_> {
        let keys = (user_name.to_owned(), 0)..=(user_name.to_owned(), TopicId::MAX);
        self.user_forks.range(keys).map(|(_, fork_id)| &self.forks[fork_id])
    }

    /// The time on which leases are measured.
    pub fn get_clock_ms(&self) -> u64 {
        self.counters.clock_ms
    }

    pub(super) fn get_lease_time(&self) -> LeaseTime {
        LeaseTime { clock_ms: self.counters.clock_ms, stalled_ms: self.counters.stalled_ms }
    }

    pub fn has_leases(&self) -> bool {
        !self.expirations.is_empty() || !self.edit_reservations.is_empty()
    }

    /// Returns the ID of the fork or branch whose lease keeps `id` alive, and that lease.
    fn find_lease(&self, id: TopicId) -> Option<(TopicId, Lease)> {
        match self.forks.get(&id) {
            Some(fork) => {
                fork.descriptor.branch_id.map_or(Some((id, fork.lease)), |id| self.find_lease(id))
            }
            None => Some((id, self.branches.get(&id)?.lease)),
        }
    }

    /// The length of the lease of a fork or branch, or -1 for no expiry.
    pub fn get_lease_ms(&self, id: TopicId) -> i64 {
        self.find_lease(id).map_or(-1, |(_, lease)| lease.length_ms)
    }

    /// The time until the fork or branch expires if it is not used.
    pub fn get_remaining_lease_ms(&self, id: TopicId) -> Option<u64> {
        Some(self.find_lease(id)?.1.get_expiry_ms()?.saturating_sub(self.counters.clock_ms))
    }

    /// The time for which the fork can be used without a renewal.
    pub fn get_covered_ms(&self, fork_id: TopicId) -> Option<u64> {
        let (_, lease) = self.find_lease(fork_id)?;
        lease.get_expiry_ms()?;
        Some(lease.get_covered_ms(self.get_lease_time()))
    }

    /// Whether `ExtendLeases` would restart the fork's lease.
    pub fn can_extend_lease(&self, fork_id: TopicId) -> bool {
        self.get_covered_ms(fork_id) == Some(0)
            && self.find_lease(fork_id).is_some_and(|(_, lease)| !lease.is_extended)
    }

    /// Whether `scope` contained a fork `name` that has expired. Best effort, for error messages.
    pub fn has_recently_expired(&self, name: &str, scope: &ForkScope) -> bool {
        self.recently_expired_forks.iter().any(|fork| fork.name == name && fork.is_in_scope(scope))
    }

    pub(super) fn create_fork(&mut self, mut fork: NewFork) -> CatalogResult {
        let grant = self.check_new_fork(&fork, false)?;
        self.check_edit_layer(&fork)?;
        let parent_fork = self.forks.get(&fork.parent_id).map(|entry| &entry.descriptor);
        if let Some(parent) = parent_fork {
            fork.max_trimmed_time_ms = parent.max_trimmed_time_ms;
        }
        let parent = match (parent_fork, self.map.get_topic_by_id(fork.parent_id)) {
            // The child reads a part of what its parent pins or holds.
            (Some(parent), _) => Parent {
                name: parent.name.clone(),
                root_name: parent.root_name.clone(),
                depth: parent.depth,
                placement: parent.placement,
                epoch_base: parent.epoch_base,
                first_offset: parent.first_offset,
                requires_idempotence: parent.requires_idempotence,
            },
            (_, Some(topic)) => {
                // The added partitions can have acknowledged records, which the fork would lack.
                let partition_count = topic.placement.partition_count;
                if fork.expected_partition_count.is_some_and(|count| count != partition_count) {
                    return Err(CatalogError::Conflict);
                }
                let start_offsets = &self.start_offsets[&fork.parent_id];
                if let Some(prefixes) = apply_start_offsets(&fork.prefixes, start_offsets)? {
                    // The list lacks the transactions that start below the raised start.
                    fork.excluded_transactions.take_if(|_| prefixes.is_continuous());
                    (fork.prefixes, fork.max_trimmed_time_ms) = (prefixes, None);
                }
                self.check_base_fences(&fork)?;
                Parent {
                    name: topic.name.clone(),
                    root_name: topic.name.clone(),
                    epoch_base: topic.epoch_base,
                    requires_idempotence: topic.config.requires_idempotence,
                    ..Parent::create_empty(topic.placement, topic.first_offset)
                }
            }
            (None, None) => return Err(CatalogError::ParentNotFound),
        };
        self.check_source_access(&fork, &parent.root_name)?;
        Ok(self.add_child(parent, fork, grant))
    }

    /// Its root is an ID that no topic has, like that of a fork whose topic was deleted.
    pub(super) fn create_private_topic(
        &mut self,
        fork: NewFork,
        partition_count: u32,
    ) -> CatalogResult {
        let grant = self.check_new_fork(&fork, true)?;
        let placement = self.allocate_placement(partition_count)?;
        let create_row = |partition| (partition, Prefix::create_empty(grant.first_offset));
        let prefixes = PrefixTable::new(&Vec::from_iter(
            (0..partition_count).filter(|_| grant.first_offset > 0).map(create_row),
        ));
        let parent = Parent::create_empty(placement, grant.first_offset);
        Ok(self.add_child(
            parent,
            NewFork { parent_id: placement.root_id, prefixes, ..fork },
            grant,
        ))
    }

    fn check_new_fork(&self, fork: &NewFork, is_topic: bool) -> Result<NameGrant, CatalogError> {
        fork.branch_id.map_or(Ok(()), |branch_id| self.check_branch_capacity(branch_id))?;
        self.check_name_is_free(&fork.name)?;
        if !fork.is_created_by_admin && self.reserved_names.contains_key(&fork.name) {
            return Err(CatalogError::NameReserved);
        }
        self.check_fork_quota(&fork.owner, fork.max_live_forks)?;
        self.check_name_history(NameRequest {
            name: &fork.name,
            branch_id: fork.branch_id,
            owner: Some(&fork.owner),
            reuse: fork.name_reuse,
            is_topic,
        })
    }

    fn list_followed_sources(&self, fork: &NewFork) -> Box<[FollowedSource]> {
        if !fork.prefixes.is_continuous() {
            return Box::default();
        }
        let parent = self.forks.get(&fork.parent_id).map(|entry| &entry.descriptor);
        let own_source = (fork.owner_id.map(|id| UserReference { name: fork.owner.clone(), id }))
            .filter(|reader| {
                !parent.is_some_and(|parent| reader.is_owner(&parent.owner, parent.id))
            })
            .map(|reader| FollowedSource { source_id: fork.parent_id, reader });
        let inherited = parent.into_iter().flat_map(|parent| &parent.followed_sources);
        inherited.cloned().chain(own_source).collect()
    }

    fn add_child(&mut self, parent: Parent, fork: NewFork, grant: NameGrant) -> TopicId {
        self.take_name(&grant);
        let followed_sources = self.list_followed_sources(&fork);
        let edits = self.take_edit_layer(&fork);
        let (placement, lease_ms) =
            (parent.placement, if fork.branch_id.is_some() { -1 } else { fork.lease_ms });
        let mut descriptor = ForkDescriptor {
            id: self.allocate_id(),
            parent_id: fork.parent_id,
            parent_name: parent.name,
            root_name: parent.root_name,
            owner: fork.owner,
            shared_with: Vec::new(),
            is_created_by_admin: fork.is_created_by_admin,
            accepting_user_ids: Box::default(),
            followed_sources,
            branch_id: fork.branch_id,
            depth: parent.depth + 1,
            created_at_ms: fork.created_at_ms,
            placement,
            epoch_base: parent.epoch_base.max(self.get_epoch_base(
                &fork.name,
                placement.root_id,
                fork.highest_term,
            )),
            request_digest: fork.request_digest,
            requires_idempotence: fork.requires_idempotence.or(parent.requires_idempotence),
            configs: fork.configs,
            prefixes: fork.prefixes,
            name: fork.name,
            name_history: grant.history,
            first_offset: parent.first_offset,
            edits,
            excluded_transactions: fork.excluded_transactions,
            max_trimmed_time_ms: fork.max_trimmed_time_ms,
            truncation_count: 0,
            preceding_truncation_count: 0,
        };
        self.compress_offsets(&mut descriptor);
        let fork_id = descriptor.id;
        self.dirty_keys.extend([Key::Fork(fork_id), Key::Lease(fork_id)]);
        self.insert_fork(descriptor, Lease::start(lease_ms, self.get_lease_time()));
        if self.map.supports(Feature::FirstAncestors)
            && self.forks[&fork_id].find_first_ancestor_id().is_none()
            && let Some(parent) = self.forks.get(&fork.parent_id)
            && let Some(ancestor_id) = parent.find_first_ancestor_id()
        {
            self.store_first_ancestor_id(fork_id, ancestor_id);
        }
        fork_id
    }

    pub(super) fn store_first_ancestor_id(&mut self, fork_id: TopicId, ancestor_id: TopicId) {
        if let Some(fork) = self.forks.get_mut(&fork_id) {
            fork.stored_first_ancestor_id = Some(ancestor_id);
            self.dirty_keys.insert(Key::FirstAncestor(fork_id));
        }
    }

    pub(super) fn insert_fork(&mut self, descriptor: ForkDescriptor, lease: Lease) {
        self.retain_baselines(&descriptor);
        self.fork_bytes += descriptor.estimate_memory_bytes();
        self.expirations.insert_lease(descriptor.id, &lease);
        self.add_to_user_index(&descriptor);
        self.charge_fork(descriptor.id, &descriptor.owner);
        self.add_tail_reader(&descriptor);
        self.tree.edges.insert((descriptor.parent_id, descriptor.id));
        if let Some(branch) = descriptor.branch_id.and_then(|id| self.branches.get_mut(&id)) {
            branch.fork_ids.insert(descriptor.id);
        }
        self.fork_ids.insert(descriptor.name.clone(), descriptor.id);
        let entry = ForkEntry {
            follower_id: descriptor.prefixes.find_follower_id(descriptor.id),
            inherited_partition_count: count_inherited_partitions(&descriptor),
            descriptor: Arc::new(descriptor),
            lease,
            tail_usage: TailUsage::default(),
            change_index: 0,
            stored_first_ancestor_id: None,
        };
        self.fork_counts.change_count(&entry, 1);
        self.forks.insert(entry.descriptor.id, entry);
    }

    /// `id` is that of a fork or a branch.
    fn restart_lease(&mut self, id: TopicId, length_ms: Option<i64>, is_extended: bool) {
        let Some((id, previous)) = self.find_lease(id) else { return };
        self.expirations.remove_lease(id, &previous);
        let length_ms = length_ms.unwrap_or(previous.length_ms);
        let mut lease = Lease::start(length_ms, self.get_lease_time());
        lease.is_extended = is_extended;
        self.expirations.insert_lease(id, &lease);
        self.dirty_keys.insert(Key::Lease(id));
        match self.branches.get_mut(&id) {
            Some(branch) => branch.lease = lease,
            None => self.forks.get_mut(&id).expect("the lease was found").lease = lease,
        }
    }

    pub(super) fn extend_leases(&mut self, fork_ids: Vec<TopicId>) {
        for fork_id in fork_ids {
            if self.can_extend_lease(fork_id) {
                self.restart_lease(fork_id, None, true);
            }
        }
    }

    /// `id` is that of a fork or a branch.
    pub(super) fn renew_fork(&mut self, id: TopicId, length_ms: Option<i64>) {
        self.restart_lease(id, length_ms, false);
        if length_ms.is_some() && self.find_lease(id).is_some() {
            // Nodes must not rely on the coverage of the earlier lease.
            self.last_change_index = self.counters.index;
        }
    }

    pub(super) fn drop_fork(&mut self, fork_id: TopicId) -> String {
        let entry = self.forks.remove(&fork_id).expect("the fork exists");
        self.fork_counts.change_count(&entry, -1);
        self.dirty_keys.extend(entry.stored_first_ancestor_id.map(|_| Key::FirstAncestor(fork_id)));
        let ForkEntry { descriptor, lease, tail_usage, .. } = entry;
        self.expirations.remove_lease(fork_id, &lease);
        self.release_baselines(&descriptor);
        self.fork_bytes -= descriptor.estimate_memory_bytes();
        self.remove_from_user_index(&descriptor);
        self.update_followers(&descriptor);
        self.remove_tree_node(fork_id, descriptor.parent_id);
        self.release_dropped_fork(&descriptor, tail_usage);
        self.retire_promotion(fork_id);
        if let Some(branch) = descriptor.branch_id.and_then(|id| self.branches.get_mut(&id)) {
            branch.fork_ids.remove(&fork_id);
        }
        self.retire_fork_name(&descriptor);
        self.raise_epoch_floor(
            &descriptor.name,
            descriptor.placement.root_id,
            descriptor.epoch_base,
        );
        self.dirty_keys.extend([Key::Fork(fork_id), Key::Lease(fork_id)]);
        self.release_index = self.counters.index;
        self.last_change_index = self.counters.index;
        self.fork_ids.remove_entry(&descriptor.name).expect("a fork has its name").0
    }

    /// `id` is that of a fork or a branch.
    fn find_owner(&self, id: TopicId) -> Option<&str> {
        let fork_owner = self.forks.get(&id).map(|fork| &*fork.descriptor.owner);
        fork_owner.or_else(|| Some(&self.branches.get(&id)?.branch.owner))
    }

    /// Returns the names that have expired.
    pub(super) fn advance_clock(
        &mut self,
        elapsed_ms: u64,
        reported_ms: u64,
        max_delay_ms: Option<u64>,
        time_ms: i64,
    ) -> Vec<Subject> {
        self.counters.clock_ms += elapsed_ms.min(MAX_TICK_MS);
        self.expire_edit_reservations(self.counters.clock_ms);
        let ids = self.expirations.list_expired(self.get_lease_time(), reported_ms, max_delay_ms);
        let names = ids.iter().filter_map(|&id| self.find_name(id)).collect();
        for id in ids {
            let owner = self.find_owner(id).map(str::to_owned).unwrap_or_default();
            let (action, resource) = match self.branches.get(&id) {
                Some(entry) => {
                    let name = entry.branch.name.clone();
                    self.drop_branch(id).expect("the branch exists");
                    ("branch.expire", name)
                }
                None => {
                    let fork = ExpiredFork::from_descriptor(&self.forks[&id].descriptor);
                    self.recently_expired_forks.truncate(MAX_RECENTLY_EXPIRED_NAMES - 1);
                    self.recently_expired_forks.push_front(fork);
                    let name = self.drop_fork(id);
                    ("fork.expire", name)
                }
            };
            let event =
                AuditEvent { time_ms, action: action.into(), resource, ..AuditEvent::default() };
            self.append_owned_audit_event(event, &owner);
        }
        names
    }
}

fn count_inherited_partitions(fork: &ForkDescriptor) -> u32 {
    let partition_count = fork.placement.partition_count;
    let selection = fork.configs.iter().find(|(name, _)| name == FORK_PARTITIONS);
    let ranges = selection.and_then(|(_, text)| parse_partition_ranges(text, partition_count).ok());
    ranges.map_or(partition_count, |ranges| ranges.iter().map(|r| r.end - r.start).sum())
}

/// Raises each prefix's start to the topic's committed start, below which data may be deleted.
/// Returns `None` if no start rises.
fn apply_start_offsets(
    prefixes: &PrefixTable,
    start_offsets: &[i64],
) -> Result<Option<PrefixTable>, CatalogError> {
    let mut is_behind = false;
    prefixes.visit_rows(|partition, prefix| {
        is_behind |= prefix.start < start_offsets[partition as usize]
    });
    if !is_behind {
        return Ok(None);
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
    Ok(Some(PrefixTable::new(&rows)))
}
