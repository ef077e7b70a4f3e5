//! The replicated state of one shard's groups: committed offsets and memberships.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use crate::consumer::EpochFloor;
use crate::consumer_protocol::PROTOCOL_TYPE;
use crate::limits::MAX_DELETED_TOPICS_OF_AGENTS;
use crate::member_history::MemberHistory;
use crate::offset_table::OffsetTable;
use crate::stored_group::{EntryId, Header};
use crate::{
    CommittedOffset, ConsumerChanges, GroupCommand, GroupKey, Membership, PartitionId, Scope,
    Silences, StoredGroup,
};

/// Kafka's default `offsets.retention.minutes`.
pub(crate) const OFFSET_RETENTION_MS: i64 = 7 * 24 * 60 * 60 * 1000;
/// Bounds the time for which [`GroupCommand::ExpireGroups`] occupies the apply thread.
const MAX_EXPIRED_GROUPS_PER_COMMAND: usize = 64;
/// Bounds the time of a checkpoint's start, and of one page of a listing.
const MAX_GROUPS_PER_CALL: usize = 1024;

/// What the quota charges for offsets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct OffsetBytes {
    total: usize,
    by_namespace: BTreeMap<String, usize>,
    /// In production's namespace.
    by_topic: BTreeMap<u64, usize>,
}

fn replace_bytes<K: Clone + Ord>(counts: &mut BTreeMap<K, usize>, key: &K, [old, new]: [usize; 2]) {
    match counts.get(key).unwrap_or(&0) + new - old {
        0 => counts.remove(key),
        count => counts.insert(key.clone(), count),
    };
}

/// A checkpoint entry of the whole store.
fn encode_store_entry(id: EntryId, value: &impl serde::Serialize) -> (Bytes, Option<Bytes>) {
    let key = GroupKey { namespace: String::new(), group_id: String::new() };
    (forklog_encoding::encode(&(key, id)).into(), Some(forklog_encoding::encode(value).into()))
}

/// A deterministic state machine. The cost of a command with a key depends only on that group.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupStore {
    groups: BTreeMap<GroupKey, Arc<StoredGroup>>,
    /// The groups that have an offset for each topic ID.
    groups_by_topic: BTreeMap<u64, BTreeSet<GroupKey>>,
    /// The groups without members, by [`StoredGroup::get_expiry_ms`].
    idle_groups: BTreeSet<(i64, GroupKey)>,
    /// The groups that have an offset with a retention below the default.
    short_retention_count: usize,
    /// The groups that changed since the last checkpoint, as they were at it.
    checkpointed_groups: BTreeMap<GroupKey, Arc<StoredGroup>>,
    offset_bytes: OffsetBytes,
    /// Of the last [`GroupCommand::ClearMemberships`].
    restored_uid: Option<u64>,
    is_restored_uid_changed: bool,
    epoch_floor: EpochFloor,
    checkpointed_epoch_floor: EpochFloor,
    member_history: MemberHistory,
    is_member_history_changed: bool,
}

impl GroupStore {
    /// Applies a committed command. `now_ms` must be the same on every replica.
    pub fn apply(&mut self, command: GroupCommand, now_ms: i64) {
        match command {
            GroupCommand::CommitOffsets { key, offsets } => {
                self.commit_offsets(&key, offsets, now_ms);
            }
            GroupCommand::DeleteOffsets { key, partitions } => {
                self.delete_offsets(&key, &partitions);
            }
            GroupCommand::StoreMembership { key, scope, membership, records_history } => {
                self.is_member_history_changed |=
                    records_history && self.member_history.record_group(&key);
                self.store_membership(&key, scope, membership, now_ms);
            }
            GroupCommand::DeleteGroup { key } => self.delete_group(&key),
            GroupCommand::ClearMemberships { cluster_uid, marks_offsets } => {
                self.clear_memberships(cluster_uid, marks_offsets, now_ms)
            }
            GroupCommand::ExpireGroups => self.expire_groups(now_ms),
            GroupCommand::RecordTopicDeletion { topic_id, name } => {
                let groups = self.groups.iter();
                let groups = groups.filter(|(key, group)| group.is_consuming(key, topic_id, &name));
                let keys = Vec::from_iter(groups.map(|(key, _)| key.clone()));
                self.record_deletion(&keys, topic_id, &name);
            }
            GroupCommand::RecordBranchTopicDeletion { namespace, topic_id, name } => {
                let keys = self.list_consuming_groups(&namespace, topic_id, &name);
                self.record_deletion(&keys, topic_id, &name);
                self.evict_agent_deletions();
            }
            GroupCommand::ClearTopicDeletions { key, names } => self.clear_deletions(&key, &names),
            GroupCommand::StoreConsumers { key, scope, changes, group_epoch } => {
                self.epoch_floor.record_epoch(group_epoch);
                self.store_consumers(&key, scope, changes, Silences::new(), now_ms);
            }
            GroupCommand::CommitRetainedOffsets { key, offsets, retention_ms } => {
                let since_ms =
                    now_ms.saturating_add(retention_ms.saturating_sub(OFFSET_RETENTION_MS));
                self.mark_changed(&key);
                self.update_group(&key, |group| {
                    group.header.idle_since_ms = group.header.idle_since_ms.max(since_ms);
                });
                self.commit_offsets(&key, offsets, now_ms);
            }
            GroupCommand::StoreConsumersWithSilences {
                key,
                scope,
                changes,
                silences,
                group_epoch,
            } => {
                self.epoch_floor.record_epoch(group_epoch);
                self.store_consumers(&key, scope, changes, silences, now_ms);
            }
        }
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.checkpointed_groups.len() >= MAX_GROUPS_PER_CALL
    }

    /// Returns the checkpoint entries that changed since the previous call. `None` deletes a key.
    /// The iterator finds and encodes them, which is work for another thread.
    pub fn take_changes(&mut self) -> impl Iterator<Item = (Bytes, Option<Bytes>)> + use<> {
        let versions = std::mem::take(&mut self.checkpointed_groups)
            .into_iter()
            .map(|(key, previous)| (self.groups.get(&key).cloned(), key, previous));
        let changes = Vec::from_iter(versions).into_iter().flat_map(|(group, key, previous)| {
            group.unwrap_or_default().encode_changes(&key, &previous)
        });
        let restored_uid = std::mem::take(&mut self.is_restored_uid_changed)
            .then(|| encode_store_entry(EntryId::RestoredUid, &self.restored_uid));
        let previous_floor =
            std::mem::replace(&mut self.checkpointed_epoch_floor, self.epoch_floor);
        let epoch_floor = (previous_floor != self.epoch_floor)
            .then(|| encode_store_entry(EntryId::EpochFloor, &self.epoch_floor.0));
        let member_history = std::mem::take(&mut self.is_member_history_changed)
            .then(|| encode_store_entry(EntryId::MemberHistory, &self.member_history));
        changes.chain(restored_uid).chain(epoch_floor).chain(member_history)
    }

    /// Returns all checkpoint entries.
    pub fn encode_all_entries(&self) -> impl Iterator<Item = (Bytes, Option<Bytes>)> + use<> {
        let checkpointed_groups = self.groups.keys().map(|key| (key.clone(), Arc::default()));
        let mut store = Self {
            checkpointed_groups: checkpointed_groups.collect(),
            is_restored_uid_changed: self.restored_uid.is_some(),
            checkpointed_epoch_floor: EpochFloor::default(),
            is_member_history_changed: !self.member_history.is_empty(),
            ..self.clone()
        };
        store.take_changes()
    }

    /// Loads one checkpoint entry. Entries may arrive in any order.
    pub fn restore_entry(
        &mut self,
        key: &[u8],
        value: Bytes,
    ) -> Result<(), forklog_encoding::DecodeError> {
        let (key, entry_id): (GroupKey, EntryId) = forklog_encoding::decode(key)?;
        match entry_id {
            EntryId::Header => {
                let header = forklog_encoding::decode(&value)?;
                self.update_group(&key, |group| group.header = header);
            }
            EntryId::Membership(scope) => {
                let membership = forklog_encoding::decode(&value)?;
                self.update_group(&key, |group| group.memberships.insert(scope, membership));
            }
            EntryId::Offset(partition) => {
                let offset = forklog_encoding::decode(&value)?;
                self.update_offsets(&key, partition.topic_id, |table| {
                    table.insert_offset(partition, offset)
                });
            }
            EntryId::Consumer(id) => {
                let record = forklog_encoding::decode(&value)?;
                self.update_group(&key, |group| group.consumers.insert(id, record));
            }
            EntryId::RestoredUid => self.restored_uid = forklog_encoding::decode(&value)?,
            EntryId::EpochFloor => {
                self.epoch_floor = EpochFloor(forklog_encoding::decode(&value)?);
                self.checkpointed_epoch_floor = self.epoch_floor;
            }
            EntryId::MemberHistory => self.member_history = forklog_encoding::decode(&value)?,
            EntryId::DeletedTopic(name) => {
                let deleted = forklog_encoding::decode(&value)?;
                self.update_group(&key, |group| group.deleted_topics.insert(name, deleted));
            }
            EntryId::Silences(scope) => {
                let silences = forklog_encoding::decode(&value)?;
                self.update_group(&key, |group| group.silences.insert(scope, silences));
            }
        }
        Ok(())
    }

    /// Returns the group of the checkpoint entry with `key`, or `None` if it is of the whole store.
    pub fn decode_group_key(key: &[u8]) -> Result<Option<GroupKey>, forklog_encoding::DecodeError> {
        let (key, entry_id): (GroupKey, EntryId) = forklog_encoding::decode(key)?;
        let is_store_entry =
            matches!(entry_id, EntryId::RestoredUid | EntryId::EpochFloor | EntryId::MemberHistory);
        Ok((!is_store_entry).then_some(key))
    }

    /// Deletes a bounded number of the groups that `is_selected` accepts. Returns whether none remains.
    pub fn delete_groups(&mut self, is_selected: impl Fn(&GroupKey) -> bool) -> bool {
        let keys = self.groups.keys().filter(|key| is_selected(key));
        let keys = Vec::from_iter(keys.take(MAX_EXPIRED_GROUPS_PER_COMMAND).cloned());
        keys.iter().for_each(|key| self.delete_group(key));
        keys.len() < MAX_EXPIRED_GROUPS_PER_COMMAND
    }

    /// The topics and forks that have offsets here, in ascending order.
    pub fn list_topic_ids(&self) -> Vec<u64> {
        self.iter_topic_ids(0).collect()
    }

    pub fn iter_topic_ids(&self, first_id: u64) -> impl Iterator<Item = u64> {
        self.groups_by_topic.range(first_id..).map(|(id, _)| *id)
    }

    /// Each offset that a group has committed for the topic or fork.
    pub fn iter_topic_offsets(
        &self,
        topic_id: u64,
    ) -> impl Iterator<Item = (&GroupKey, PartitionId)> {
        let keys = self.groups_by_topic.get(&topic_id).into_iter().flatten();
        keys.flat_map(move |key| {
            self.groups[key].offsets.iter_partitions(topic_id).map(move |id| (key, id))
        })
    }

    /// Deletes the offsets of dropped topics and forks, and the groups that this leaves empty.
    pub fn remove_topics(&mut self, topic_ids: &[u64]) {
        for &topic_id in topic_ids {
            for key in self.groups_by_topic.get(&topic_id).cloned().unwrap_or_default() {
                self.mark_changed(&key);
                self.update_offsets(&key, topic_id, |table| table.remove_topic(topic_id));
                self.free_group_if_empty(&key);
            }
        }
    }

    /// A bounded page of the groups from `first_key` on, in key order.
    pub fn list_groups_from(&self, first_key: &GroupKey) -> Vec<(GroupKey, Arc<StoredGroup>)> {
        let groups = self.groups.range(first_key..).take(MAX_GROUPS_PER_CALL);
        groups.map(|(key, group)| (key.clone(), group.clone())).collect()
    }

    pub fn get_group(&self, key: &GroupKey) -> Option<&Arc<StoredGroup>> {
        self.groups.get(key)
    }

    /// False only if no group of this key has had a classic member, even before a deletion. A
    /// restored store lacks the members that joined after its backup.
    pub fn may_have_had_members(&self, key: &GroupKey) -> bool {
        self.restored_uid.is_some()
            || self.member_history.may_contain_group(key)
            || self.groups.get(key).is_some_and(|group| !group.header.protocol_type.is_empty())
    }

    pub(crate) fn get_epoch_floor(&self) -> EpochFloor {
        self.epoch_floor
    }

    pub(crate) fn has_short_retention(&self) -> bool {
        self.short_retention_count > 0
    }

    /// The earliest time at which [`GroupCommand::ExpireGroups`] deletes offsets, and their group.
    pub(crate) fn get_next_expiry(&self) -> Option<(i64, GroupKey)> {
        self.idle_groups.first().cloned()
    }

    /// The groups of `namespace` whose members consume the topic.
    pub fn list_consuming_groups(
        &self,
        namespace: &str,
        topic_id: u64,
        name: &str,
    ) -> Vec<GroupKey> {
        let first_key = GroupKey { namespace: namespace.to_owned(), group_id: String::new() };
        let groups = self.groups.range(first_key..).take_while(|(k, _)| k.namespace == namespace);
        let groups = groups.filter(|(key, group)| group.is_consuming(key, topic_id, name));
        groups.map(|(key, _)| key.clone()).collect()
    }

    fn record_deletion(&mut self, keys: &[GroupKey], topic_id: u64, name: &str) {
        for key in keys {
            self.mark_changed(key);
            self.update_group(key, |group| group.record_deletion(topic_id, name));
        }
    }

    fn clear_deletions(&mut self, key: &GroupKey, names: &[String]) {
        self.mark_changed(key);
        self.update_group(key, |group| {
            names.iter().for_each(|name| _ = group.deleted_topics.remove(name));
        });
        self.free_group_if_empty(key);
    }

    /// No quota counts the names of deleted topics, so agents' groups keep only the latest ones.
    fn evict_agent_deletions(&mut self) {
        // Production's namespace is the empty string, which sorts first.
        let first_key = GroupKey { namespace: "\0".into(), group_id: String::new() };
        let mut deletions =
            Vec::from_iter(self.groups.range(first_key..).flat_map(|(key, group)| {
                group.deleted_topics.iter().map(move |(name, id)| (*id, key, name))
            }));
        let excess_count = deletions.len().saturating_sub(MAX_DELETED_TOPICS_OF_AGENTS);
        if excess_count == 0 {
            return;
        }
        deletions.select_nth_unstable(excess_count);
        let evicted = deletions[..excess_count].iter();
        for (key, name) in
            Vec::from_iter(evicted.map(|&(_, key, name)| (key.clone(), name.clone())))
        {
            self.clear_deletions(&key, &[name]);
        }
    }

    fn commit_offsets(
        &mut self,
        key: &GroupKey,
        offsets: Vec<(PartitionId, CommittedOffset)>,
        now_ms: i64,
    ) {
        self.mark_changed(key);
        let mut offsets = offsets.into_iter().peekable();
        while let Some(topic_id) = offsets.peek().map(|(partition, _)| partition.topic_id) {
            self.update_offsets(key, topic_id, |table| {
                while let Some((partition, offset)) =
                    offsets.next_if(|(id, _)| id.topic_id == topic_id)
                {
                    table.insert_offset(partition, offset);
                }
            });
        }
        self.update_group(key, |group| {
            if !group.has_members() {
                group.header.idle_since_ms = group.header.idle_since_ms.max(now_ms);
            }
        });
        self.free_group_if_empty(key);
    }

    fn delete_offsets(&mut self, key: &GroupKey, partitions: &[PartitionId]) {
        self.mark_changed(key);
        for partitions in partitions.chunk_by(|left, right| left.topic_id == right.topic_id) {
            self.update_offsets(key, partitions[0].topic_id, |table| {
                partitions.iter().rev().for_each(|&partition| table.remove_offset(partition));
            });
        }
        self.free_group_if_empty(key);
    }

    /// Runs `update`, which changes only offsets of `topic_id`, and maintains the indexes of offsets.
    fn update_offsets(
        &mut self,
        key: &GroupKey,
        topic_id: u64,
        update: impl FnOnce(&mut OffsetTable),
    ) {
        let (usages, has_topic) = self.update_group(key, |group| {
            let old_usage = group.offsets.get_usage();
            update(&mut group.offsets);
            let has_topic = group.offsets.iter_partitions(topic_id).next().is_some();
            ([old_usage, group.offsets.get_usage()], has_topic)
        });
        if usages[0] == usages[1] {
            return;
        }
        let byte_counts = usages.map(|usage| usage.count_bytes(key.count_bytes()));
        self.offset_bytes.total = self.offset_bytes.total + byte_counts[1] - byte_counts[0];
        replace_bytes(&mut self.offset_bytes.by_namespace, &key.namespace, byte_counts);
        if key.is_production() {
            replace_bytes(&mut self.offset_bytes.by_topic, &topic_id, byte_counts);
        }
        let keys = self.groups_by_topic.entry(topic_id).or_default();
        if has_topic {
            keys.insert(key.clone());
        } else if keys.remove(key) && keys.is_empty() {
            self.groups_by_topic.remove(&topic_id);
        }
    }

    pub(crate) fn list_offset_namespaces(&self) -> BTreeSet<String> {
        self.offset_bytes.by_namespace.keys().cloned().collect()
    }

    /// The bytes of all offsets and of those in `namespaces`, apart from production's own: those of its
    /// groups in `production_topic_ids`.
    pub(crate) fn count_fork_class_bytes(
        &self,
        namespaces: &BTreeSet<String>,
        production_topic_ids: &[u64],
    ) -> (usize, usize) {
        let OffsetBytes { total, by_namespace, by_topic } = &self.offset_bytes;
        let exempt_bytes: usize =
            production_topic_ids.iter().filter_map(|id| by_topic.get(id)).sum();
        let namespace_bytes: usize =
            namespaces.iter().filter_map(|name| by_namespace.get(name)).sum();
        (
            total - exempt_bytes,
            namespace_bytes - if namespaces.contains("") { exempt_bytes } else { 0 },
        )
    }

    fn store_membership(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        membership: Option<Arc<Membership>>,
        now_ms: i64,
    ) {
        self.update_members(key, |group| match membership {
            Some(membership) => {
                group.header.protocol_type.clone_from(&membership.protocol_type);
                group.header.uses_consumer_protocol = false;
                group.memberships.insert(scope, membership);
            }
            None => {
                group.memberships.remove(&scope);
                group.header.idle_since_ms = group.header.idle_since_ms.max(now_ms);
            }
        });
    }

    fn update_members(&mut self, key: &GroupKey, update: impl FnOnce(&mut StoredGroup)) {
        self.mark_changed(key);
        self.update_group(key, update);
        self.free_group_if_empty(key);
    }

    fn store_consumers(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        changes: ConsumerChanges,
        mut silences: Silences,
        now_ms: i64,
    ) {
        self.update_members(key, |group| {
            for (member_id, record) in changes {
                match record {
                    Some(record) => group.consumers.insert((scope, member_id), record),
                    None => group.consumers.remove(&(scope, member_id)),
                };
            }
            silences
                .retain(|member_id, _| group.consumers.contains_key(&(scope, member_id.clone())));
            match silences.is_empty() {
                true => group.silences.remove(&scope),
                false => group.silences.insert(scope, silences),
            };
            let idle_since_ms = group.header.idle_since_ms.max(now_ms);
            let protocol_type = PROTOCOL_TYPE.to_owned();
            group.header = Header { protocol_type, uses_consumer_protocol: true, idle_since_ms };
        });
    }

    fn clear_memberships(&mut self, cluster_uid: u64, marks_offsets: bool, now_ms: i64) {
        if self.restored_uid.replace(cluster_uid) == Some(cluster_uid) {
            return;
        }
        self.is_restored_uid_changed = true;
        // Members can have joined an idle group after the backup.
        let groups = self.groups.iter().filter(|(_, group)| {
            group.has_members() || (marks_offsets && !group.header.protocol_type.is_empty())
        });
        for key in Vec::from_iter(groups.map(|(key, _)| key.clone())) {
            self.mark_changed(&key);
            self.update_group(&key, |group| {
                if group.has_members() {
                    group.header.idle_since_ms = group.header.idle_since_ms.max(now_ms);
                }
                (group.memberships, group.consumers, group.silences) = Default::default();
                if marks_offsets {
                    group.offsets.mark_reset();
                }
            });
            self.free_group_if_empty(&key);
        }
    }

    fn delete_group(&mut self, key: &GroupKey) {
        self.mark_changed(key);
        let topic_ids = self.update_group(key, |group| {
            (group.memberships, group.consumers, group.silences) = Default::default();
            group.deleted_topics.clear();
            BTreeSet::from_iter(group.offsets.iter_topic_ids())
        });
        for topic_id in topic_ids {
            self.update_offsets(key, topic_id, |table| table.remove_topic(topic_id));
        }
        self.free_group_if_empty(key);
    }

    fn expire_groups(&mut self, now_ms: i64) {
        let expired_keys: Vec<_> = (self.idle_groups.iter())
            .take_while(|(expiry_ms, _)| *expiry_ms <= now_ms)
            .take(MAX_EXPIRED_GROUPS_PER_COMMAND)
            .map(|(_, key)| key.clone())
            .collect();
        for key in &expired_keys {
            let group = &self.groups[key];
            match now_ms.saturating_sub(group.header.idle_since_ms) {
                idle_ms @ ..OFFSET_RETENTION_MS => {
                    self.delete_offsets(key, &group.offsets.list_expired_partitions(idle_ms))
                }
                _ => self.delete_group(key),
            }
        }
    }

    /// Runs `update` on the group, which it creates if necessary, and maintains `idle_groups`.
    fn update_group<T>(&mut self, key: &GroupKey, update: impl FnOnce(&mut StoredGroup) -> T) -> T {
        let (old_expiry_ms, group) = match self.groups.get_mut(key) {
            Some(group) => (group.get_expiry_ms(), group),
            None => (None, self.groups.entry(key.clone()).or_default()),
        };
        let group = Arc::make_mut(group);
        self.short_retention_count -= usize::from(group.offsets.get_min_retention_ms().is_some());
        let result = update(group);
        self.short_retention_count += usize::from(group.offsets.get_min_retention_ms().is_some());
        let new_expiry_ms = group.get_expiry_ms();
        if new_expiry_ms != old_expiry_ms {
            if let Some(expiry_ms) = old_expiry_ms {
                self.idle_groups.remove(&(expiry_ms, key.clone()));
            }
            self.idle_groups.extend(new_expiry_ms.map(|expiry_ms| (expiry_ms, key.clone())));
        }
        result
    }

    fn free_group_if_empty(&mut self, key: &GroupKey) {
        if let Some(group) = self.groups.get(key)
            && group.is_empty()
            && let Some(expiry_ms) = group.get_expiry_ms()
        {
            self.idle_groups.remove(&(expiry_ms, key.clone()));
            self.groups.remove(key);
        }
    }

    /// Call it before the change.
    fn mark_changed(&mut self, key: &GroupKey) {
        if !self.checkpointed_groups.contains_key(key) {
            let group = self.groups.get(key).cloned().unwrap_or_default();
            self.checkpointed_groups.insert(key.clone(), group);
        }
    }
}

/// Lists the groups from `first_namespace` on, while `is_selected`. `read_page` runs
/// [`GroupStore::list_groups_from`], so the result is no snapshot of one instant.
pub async fn list_stored_groups<
    E,
    F: Future<Output = Result<Vec<(GroupKey, Arc<StoredGroup>)>, E>>,
>(
    first_namespace: &str,
    is_selected: impl Fn(&GroupKey) -> bool,
    read_page: impl Fn(GroupKey) -> F,
) -> Result<Vec<(GroupKey, Arc<StoredGroup>)>, E> {
    let mut groups = Vec::new();
    let mut first_key = GroupKey { namespace: first_namespace.to_owned(), group_id: String::new() };
    loop {
        let mut page = read_page(first_key).await?;
        page.retain(|(key, _)| is_selected(key));
        let next_group = (page.len() == MAX_GROUPS_PER_CALL).then(|| page.pop()).flatten();
        groups.append(&mut page);
        let Some((next_key, _)) = next_group else { return Ok(groups) };
        first_key = next_key;
    }
}
