//! The controller's state machine: the cluster's shards, and one namespace of topics and forks with
//! their leases. Its order decides every race between creation, retention, expiry and drops.

mod announced_splits;
mod apply;
mod audit;
mod base_fences;
mod baselines;
mod branch_points;
mod branches;
mod checkpoint;
mod cluster_map;
mod command;
mod descriptor_changes;
mod edit_layers;
mod followers;
mod fork_access;
mod fork_point_bounds;
mod fork_tree;
mod forks;
mod kafka_configs;
mod key_placement;
mod late_requests;
mod leases;
mod links;
mod membership;
mod names;
mod object_store;
mod pins;
mod promotions;
mod quotas;
mod request_history;
mod requests;
mod restore;
mod retired_names;
mod rewind;
mod splits;
mod stops;
mod tail_readers;
mod timestamp_limits;
mod tombstones;
mod topic_config;
mod topic_ends;
mod usage;
mod users;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use forklog_encoding::wire_format;

use self::baselines::Baselines;
pub use self::branches::{Branch, BranchEntry, CopiedOffsets, MAX_FORKS_PER_BRANCH, NewBranch};
use self::checkpoint::Key;
pub use self::cluster_map::{ClusterMap, Topic};
pub use self::command::{CatalogCommand, CatalogError, CatalogResult, NewFork};
pub use self::descriptor_changes::ForkSelector;
pub use self::edit_layers::EditLayer;
pub use self::fork_point_bounds::ForkPointBounds;
pub use self::forks::ForkEntry;
pub use self::kafka_configs::KafkaConfigs;
pub use self::key_placement::{KeyPlacement, select_key_partition};
pub use self::late_requests::RequestGuard;
pub use self::leases::MAX_TICK_MS;
pub use self::links::{LinkCommand, LinkedTopicUpdate, NewLink};
pub use self::names::{ClosingFork, NameGrant, NameHistory, NameRequest, NameReuse};
pub use self::object_store::{PrefixClaim, StoreBinding, StoreCommand, StoreMove};
pub use self::pins::{
    BasePins, CatalogSnapshot, MergedPin, PinTable, StoppedPin, add_pinned_range,
};
pub use self::promotions::{PromotionStart, StartedPromotion, TransactionEnds};
pub use self::quotas::TailUsage;
pub use self::request_history::{ExchangeId, RequestOrigin, Subject};
pub use self::rewind::{RECOVERY_DROP_ACTION, ShardRewind};
pub use self::topic_config::{INHERITED_LOCAL_RETENTION, TopicConfig};
pub use self::usage::{ForkBytes, ShardHoldings, ShardPass, UsageTable};
pub use self::users::{ForkScope, MAX_SHARES_PER_FORK, User, UserReference};
use crate::branch_point::BranchPointTable;
use crate::{Feature, LogId, Placement, TopicId};

/// Names that share a bucket share a floor for their leader epochs.
const EPOCH_BUCKET_COUNT: u32 = 4096;
const MAX_RESERVED_NAME_COUNT: usize = 4096;

#[wire_format]
#[derive(Default)]
struct Counters {
    /// The Raft index of the last command, plus `skipped_entry_count`.
    index: u64,
    skipped_entry_count: u64,
    last_id: TopicId,
    partition_total: u64,
    /// Time during which the controller had a leader. Leases are measured on it.
    clock_ms: u64,
    /// Time during which forks were served, but the clock waited for a node's report.
    #[tag(80)]
    stalled_ms: u64,
    /// The sequence of the last audit event.
    audit_sequence: u64,
}

#[derive(Default)]
pub struct Catalog {
    counters: Counters,
    map: Arc<ClusterMap>,
    /// Each partition's committed log start. No later fork of the topic reads below it.
    start_offsets: BTreeMap<TopicId, Vec<i64>>,
    base_fences: base_fences::BaseFences,
    forks: BTreeMap<TopicId, ForkEntry>,
    fork_ids: BTreeMap<String, TopicId>,
    tree: fork_tree::ForkTree,
    /// By edit layer without a fork: its expiry on the catalog's clock, which rises with the ID.
    edit_reservations: BTreeMap<TopicId, u64>,
    fork_counts: stops::ForkCounts,
    stops: stops::ForkStops,
    /// (its owner or a user that it is shared with, fork)
    user_forks: BTreeSet<(String, TopicId)>,
    /// (one of its followed sources, fork)
    followers: BTreeSet<(TopicId, TopicId)>,
    /// By [`ClusterMap::get_quota_account`].
    quota_usages: BTreeMap<String, forklog_api::QuotaUsage>,
    tail_readers: tail_readers::TailReaders,
    /// Of the dropped forks that are among `tail_readers`' ancestors.
    dropped_tail_usages: BTreeMap<TopicId, TailUsage>,
    branches: BTreeMap<TopicId, BranchEntry>,
    branch_ids: BTreeMap<String, TopicId>,
    branch_points: BranchPointTable,
    audit_pages: audit::AuditPages,
    audit_shares: audit::AuditShares,
    expirations: leases::Expirations,
    /// By bucket of names: the root and the epoch base of the last topic or fork dropped there.
    epoch_floors: BTreeMap<u32, (TopicId, u32)>,
    /// The controller's term when it last skipped the IDs of an abandoned history, or 0.
    id_skip_term: u64,
    /// The names of the topics that were deleted last, each with the index of its deletion. Their
    /// clients may still be running.
    reserved_names: BTreeMap<String, u64>,
    retired_names: retired_names::RetiredNames,
    topic_ends: topic_ends::TopicEnds,
    closing_forks: BTreeMap<TopicId, ClosingFork>,
    tombstones: tombstones::Tombstones,
    applied_requests: requests::AppliedRequests,
    request_history: request_history::RequestHistory,
    promotions: promotions::StartedPromotions,
    dirty_keys: BTreeSet<Key>,
    /// Those of the last checkpoint. See [`Self::encode_all_entries`].
    stored_keys: BTreeSet<Key>,
    baselines: Baselines,
    /// The index of the last command that dropped or changed a fork, or set the length of its lease.
    last_change_index: u64,
    /// Any fork can have changed up to this index, since checkpoints lack the indexes of changes.
    min_change_index: u64,
    recently_expired_forks: VecDeque<forks::ExpiredFork>,
    /// The index of the last command that can have made data deletable.
    release_index: u64,
    /// No command after this index has lowered a start offset.
    rewind_index: u64,
    /// The estimated memory of `forks` and `baselines`.
    fork_bytes: u64,
}

fn get_epoch_bucket(name: &str) -> u32 {
    name.bytes().fold(0u32, |hash, byte| hash.wrapping_mul(31).wrapping_add(byte.into()))
        % EPOCH_BUCKET_COUNT
}

impl Catalog {
    pub fn get_index(&self) -> u64 {
        self.counters.index
    }

    /// Each partition's committed start. It is empty for a fork, and for a deleted topic.
    pub fn get_start_offsets(&self, topic_id: TopicId) -> &[i64] {
        self.start_offsets.get(&topic_id).map_or(&[], Vec::as_slice)
    }

    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    fn get_map_mut(&mut self) -> &mut ClusterMap {
        self.dirty_keys.insert(Key::Map);
        let map = Arc::make_mut(&mut self.map);
        map.version = self.counters.index;
        map
    }

    fn allocate_id(&mut self) -> TopicId {
        self.counters.last_id += 1;
        while self.is_epoch_in_use(self.counters.last_id) {
            self.counters.last_id += 1;
        }
        self.counters.last_id
    }

    /// Allocates a root ID, and spreads its partitions over the shards.
    fn allocate_placement(&mut self, partition_count: u32) -> Result<Placement, CatalogError> {
        let shard_count = self.map.topology.active_shard_count;
        if shard_count == 0 {
            return Err(CatalogError::Conflict);
        }
        let root_id = self.allocate_id();
        let first_shard_id = (self.counters.partition_total % u64::from(shard_count)) as u32;
        self.counters.partition_total += u64::from(partition_count);
        Ok(Placement::new(root_id, partition_count, first_shard_id, shard_count))
    }

    pub fn check_name_is_free(&self, name: &str) -> Result<(), CatalogError> {
        if self.fork_ids.contains_key(name) || self.map.get_topic(name).is_some() {
            return Err(CatalogError::AlreadyExists);
        }
        if self.map.deleted_topics.iter().any(|topic| topic.name == name) {
            return Err(CatalogError::BeingDeleted);
        }
        Ok(())
    }

    /// Returns an epoch base that keeps the leader epochs of `name` rising. With another root its
    /// partitions are on other shards, whose terms may be lower.
    fn get_epoch_base(&self, name: &str, root_id: TopicId, highest_term: u32) -> u32 {
        let highest_term =
            highest_term.saturating_add(self.map.shard_table.get_highest_term_offset());
        // An abandoned history can have used any name.
        let min_base = u32::from(self.id_skip_term > 0);
        self.epoch_floors.get(&get_epoch_bucket(name)).map_or(
            min_base,
            |&(previous_root_id, base)| {
                base.saturating_add(if previous_root_id == root_id {
                    1
                } else {
                    highest_term.saturating_add(1)
                })
            },
        )
    }

    fn raise_epoch_floor(&mut self, name: &str, root_id: TopicId, epoch_base: u32) {
        let bucket = get_epoch_bucket(name);
        let floor = self.epoch_floors.entry(bucket).or_insert((root_id, epoch_base));
        // No topic has the ID 0, so a bucket of mixed roots always takes the larger step.
        *floor = (if floor.0 == root_id { root_id } else { 0 }, floor.1.max(epoch_base));
        self.dirty_keys.insert(Key::EpochFloor(bucket));
    }

    fn create_topic(
        &mut self,
        name: String,
        reuse: NameReuse,
        partition_count: u32,
        config: TopicConfig,
        highest_term: u32,
        created_at_ms: i64,
    ) -> CatalogResult {
        self.check_name_is_free(&name)?;
        let request =
            NameRequest { name: &name, branch_id: None, owner: None, reuse, is_topic: true };
        let grant = self.check_name_history(request)?;
        let mut placement = self.allocate_placement(partition_count)?;
        if self.map.supports(Feature::PartitionBlocks) {
            placement.keep_ranges_together(&self.map.topology);
        }
        self.take_name(&grant);
        let root_id = placement.root_id;
        let epoch_base = self.get_epoch_base(&name, root_id, highest_term);
        let has_epochs = self.map.supports(Feature::TruncationEpochs);
        let last_skipped_id = if has_epochs { self.map.last_skipped_id } else { 0 };
        self.get_map_mut().insert_topic(Topic {
            name,
            placement,
            epoch_base,
            created_at_ms,
            config,
            earlier_partition_counts: Vec::new(),
            name_history: grant.history,
            first_offset: grant.first_offset,
            is_read_only: false,
            truncation_count: 0,
            last_skipped_id,
        });
        self.start_offsets.insert(root_id, vec![grant.first_offset; partition_count as usize]);
        self.dirty_keys.insert(Key::StartOffsets(root_id));
        Ok(root_id)
    }

    /// Forks keep the placement that they were created with.
    fn add_partitions(
        &mut self,
        topic_id: TopicId,
        partition_count: u32,
        (time_ms, expiry_time_ms): (i64, i64),
    ) -> CatalogResult {
        let topic = self.map.get_topic_by_id(topic_id).ok_or(CatalogError::NotFound)?;
        let mut topic = Topic::clone(topic);
        let current_count = topic.placement.partition_count;
        if partition_count <= current_count {
            return Err(CatalogError::PartitionCountNotHigher { current_count, partition_count });
        }
        let recent_counts = topic.iter_recent_partition_counts(expiry_time_ms);
        topic.earlier_partition_counts = recent_counts.chain([(current_count, time_ms)]).collect();
        topic.placement.grow(partition_count, self.map.topology.active_shard_count);
        self.counters.partition_total += u64::from(partition_count - current_count);
        let starts = self.start_offsets.entry(topic_id).or_default();
        starts.resize(partition_count as usize, topic.first_offset);
        self.get_map_mut().insert_topic(topic);
        self.dirty_keys.insert(Key::StartOffsets(topic_id));
        Ok(topic_id)
    }

    fn drop_name(&mut self, name: &str, expected_id: Option<TopicId>) -> CatalogResult {
        let topic_id = self.map.get_topic(name).map(|topic| topic.placement.root_id);
        let id = topic_id.or(self.fork_ids.get(name).copied());
        let id = id
            .filter(|&id| expected_id.is_none_or(|expected| expected == id))
            .ok_or(CatalogError::NotFound)?;
        if topic_id.is_some() {
            self.get_map_mut().mark_topic_deleted(name);
        } else {
            self.drop_fork(id);
        }
        Ok(id)
    }

    /// Every shard now refuses the topic, so a node with an old map cannot reach it by its name.
    fn finish_topic_deletion(&mut self, topic_id: TopicId, end_offset: Option<i64>) {
        let mut topics = self.map.deleted_topics.iter();
        let Some(index) = topics.position(|topic| topic.placement.root_id == topic_id) else {
            return;
        };
        let topic = self.get_map_mut().deleted_topics.remove(index);
        self.raise_epoch_floor(&topic.name, topic_id, topic.epoch_base);
        self.release_topic_name(&topic, end_offset);
        self.start_offsets.remove(&topic_id);
        self.remove_base_fences(topic_id);
        self.dirty_keys.insert(Key::StartOffsets(topic_id));
        self.release_index = self.counters.index;
        self.reserve_name(topic.name.clone());
    }

    fn reserve_name(&mut self, name: String) {
        self.reserved_names.insert(name, self.counters.index);
        if self.reserved_names.len() > MAX_RESERVED_NAME_COUNT {
            let oldest_index = self.reserved_names.values().copied().min();
            self.reserved_names.retain(|_, index| Some(*index) != oldest_index);
        }
        self.dirty_keys.insert(Key::ReservedNames);
    }

    fn alter_topic(
        &mut self,
        topic_id: TopicId,
        expected: TopicConfig,
        config: TopicConfig,
    ) -> Result<(), CatalogError> {
        let topic = self.map.get_topic_by_id(topic_id).ok_or(CatalogError::NotFound)?;
        if topic.config != expected {
            return Err(CatalogError::Conflict);
        }
        let topic = Topic { config, ..Topic::clone(topic) };
        self.get_map_mut().insert_topic(topic);
        Ok(())
    }

    fn delete_records(
        &mut self,
        map_version: Option<u64>,
        starts: Vec<(LogId, i64)>,
    ) -> Result<(), CatalogError> {
        if map_version.is_some_and(|version| version != self.map.version) {
            return Err(CatalogError::Conflict);
        }
        self.advance_starts(starts);
        Ok(())
    }

    fn expire_records(
        &mut self,
        configs: &[(TopicId, TopicConfig)],
        starts: Vec<(LogId, i64)>,
    ) -> Result<(), CatalogError> {
        let is_changed = |(topic_id, config): &(TopicId, TopicConfig)| {
            self.map.get_topic_by_id(*topic_id).is_none_or(|topic| topic.config != *config)
        };
        if configs.iter().any(is_changed) {
            return Err(CatalogError::Conflict);
        }
        self.advance_starts(starts);
        Ok(())
    }

    fn advance_starts(&mut self, starts: Vec<(LogId, i64)>) {
        for (LogId { owner_id, partition }, offset) in starts {
            let start = self
                .start_offsets
                .get_mut(&owner_id)
                .and_then(|starts| starts.get_mut(partition as usize));
            if let Some(start) = start.filter(|start| **start < offset) {
                *start = offset;
                self.dirty_keys.insert(Key::StartOffsets(owner_id));
                self.release_index = self.counters.index;
            }
        }
    }
}
