//! The replicated state of one shard's groups: committed offsets and memberships.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::consumer_protocol::PROTOCOL_TYPE;
use crate::{
    CommittedOffset, ConsumerChanges, ConsumerRecord, GroupCommand, GroupKey, Membership,
    PartitionId, Scope,
};

/// Kafka's default `offsets.retention.minutes`.
const OFFSET_RETENTION_MS: i64 = 7 * 24 * 60 * 60 * 1000;
/// Bounds the time for which [`GroupCommand::ExpireGroups`] occupies the apply thread.
const MAX_EXPIRED_GROUPS_PER_COMMAND: usize = 64;

/// The scope and the member ID of a member that uses the consumer protocol.
type ConsumerId = (Scope, String);

/// Identifies a checkpoint entry within its group.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum EntryId {
    Header,
    Membership(Scope),
    Offset(PartitionId),
    Consumer(ConsumerId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// That of the latest membership. Empty if the group has only ever committed offsets.
    pub protocol_type: String,
    /// Whether the latest member used the consumer protocol.
    pub uses_consumer_protocol: bool,
    /// When the group lost its last member or, if later, last committed without members.
    idle_since_ms: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct StoredGroup {
    pub header: Header,
    pub memberships: BTreeMap<Scope, Arc<Membership>>,
    pub consumers: BTreeMap<ConsumerId, Arc<ConsumerRecord>>,
    pub offsets: BTreeMap<PartitionId, CommittedOffset>,
}

impl StoredGroup {
    pub fn has_members(&self) -> bool {
        !self.memberships.is_empty() || !self.consumers.is_empty()
    }

    /// The start of the retention period, which runs only while there is no member.
    fn get_idle_since_ms(&self) -> Option<i64> {
        (!self.has_members()).then_some(self.header.idle_since_ms)
    }

    fn list_partitions(&self, topic_id: u64) -> impl Iterator<Item = PartitionId> {
        let range = PartitionId { topic_id, index: 0 }..=PartitionId { topic_id, index: u32::MAX };
        self.offsets.range(range).map(|(partition, _)| *partition)
    }

    fn encode_entry(&self, entry_id: &EntryId) -> Option<Bytes> {
        match entry_id {
            EntryId::Header => Some(encode_value(&self.header)),
            EntryId::Membership(scope) => self.memberships.get(scope).map(encode_value),
            EntryId::Offset(partition) => self.offsets.get(partition).map(encode_value),
            EntryId::Consumer(id) => self.consumers.get(id).map(encode_value),
        }
    }
}

/// A deterministic state machine. The cost of a command depends only on the groups that it changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupStore {
    groups: BTreeMap<GroupKey, StoredGroup>,
    /// The groups that have an offset for each topic ID.
    groups_by_topic: BTreeMap<u64, BTreeSet<GroupKey>>,
    /// The groups without members, by `idle_since_ms`.
    idle_groups: BTreeSet<(i64, GroupKey)>,
    changed_entries: BTreeMap<GroupKey, BTreeSet<EntryId>>,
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
            GroupCommand::StoreMembership { key, scope, membership } => {
                self.store_membership(&key, scope, membership, now_ms);
            }
            GroupCommand::DeleteGroup { key } => self.delete_group(&key),
            GroupCommand::ExpireGroups => self.expire_groups(now_ms),
            GroupCommand::StoreConsumers { key, scope, changes } => {
                self.store_consumers(&key, scope, changes, now_ms);
            }
        }
    }

    /// Returns the checkpoint entries that changed since the previous call. `None` deletes a key.
    pub fn take_changes(&mut self) -> Vec<(Bytes, Option<Bytes>)> {
        let mut changes = Vec::new();
        for (key, entry_ids) in std::mem::take(&mut self.changed_entries) {
            let group = self.groups.get(&key);
            changes.extend(entry_ids.into_iter().map(|entry_id| {
                let value = group.and_then(|group| group.encode_entry(&entry_id));
                (encode_value(&(&key, entry_id)), value)
            }));
        }
        changes
    }

    /// Loads one checkpoint entry. Entries may arrive in any order.
    pub fn restore_entry(&mut self, key: &[u8], value: Bytes) -> Result<(), postcard::Error> {
        let (key, entry_id): (GroupKey, EntryId) = postcard::from_bytes(key)?;
        match entry_id {
            EntryId::Header => {
                let header = postcard::from_bytes(&value)?;
                self.update_group(&key, |group| group.header = header);
            }
            EntryId::Membership(scope) => {
                let membership = postcard::from_bytes(&value)?;
                self.update_group(&key, |group| group.memberships.insert(scope, membership));
            }
            EntryId::Offset(partition) => {
                let offset = postcard::from_bytes(&value)?;
                self.update_group(&key, |group| group.offsets.insert(partition, offset));
                self.groups_by_topic.entry(partition.topic_id).or_default().insert(key);
            }
            EntryId::Consumer(id) => {
                let record = postcard::from_bytes(&value)?;
                self.update_group(&key, |group| group.consumers.insert(id, record));
            }
        }
        Ok(())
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
            self.groups[key].list_partitions(topic_id).map(move |id| (key, id))
        })
    }

    /// Deletes the offsets of dropped topics and forks, and the groups that this leaves empty.
    pub fn remove_topics(&mut self, topic_ids: &[u64]) {
        for &topic_id in topic_ids {
            for key in self.groups_by_topic.remove(&topic_id).unwrap_or_default() {
                let partitions: Vec<_> = self.groups[&key].list_partitions(topic_id).collect();
                self.delete_offsets(&key, &partitions);
            }
        }
    }

    /// The committed offsets of the groups from `first_key` on, in key order.
    pub fn iter_offsets_from(
        &self,
        first_key: &GroupKey,
    ) -> impl Iterator<Item = (&GroupKey, Vec<(PartitionId, i64)>)> {
        self.groups.range(first_key.clone()..).map(|(key, group)| {
            (key, group.offsets.iter().map(|(id, committed)| (*id, committed.offset)).collect())
        })
    }

    pub(crate) fn get_group(&self, key: &GroupKey) -> Option<&StoredGroup> {
        self.groups.get(key)
    }

    pub(crate) fn count_groups(&self) -> usize {
        self.groups.len()
    }

    /// The groups of `namespace` and of all namespaces that sort after it.
    pub(crate) fn list_groups_from(
        &self,
        namespace: &str,
    ) -> impl Iterator<Item = (&GroupKey, &StoredGroup)> {
        self.groups.range(GroupKey { namespace: namespace.to_owned(), group_id: String::new() }..)
    }

    /// The earliest time at which [`GroupCommand::ExpireGroups`] deletes a group.
    pub(crate) fn get_next_expiry_ms(&self) -> Option<i64> {
        self.idle_groups.first().map(|(since_ms, _)| since_ms.saturating_add(OFFSET_RETENTION_MS))
    }

    fn commit_offsets(
        &mut self,
        key: &GroupKey,
        offsets: Vec<(PartitionId, CommittedOffset)>,
        now_ms: i64,
    ) {
        self.mark_changed(key, offsets.iter().map(|(partition, _)| EntryId::Offset(*partition)));
        let mut added_topic_ids = BTreeSet::new();
        let is_idle = self.update_group(key, |group| {
            for (partition, offset) in offsets {
                if group.offsets.insert(partition, offset).is_none() {
                    added_topic_ids.insert(partition.topic_id);
                }
            }
            if !group.has_members() {
                group.header.idle_since_ms = group.header.idle_since_ms.max(now_ms);
            }
            !group.has_members()
        });
        for topic_id in added_topic_ids {
            self.groups_by_topic.entry(topic_id).or_default().insert(key.clone());
        }
        if is_idle {
            self.mark_changed(key, [EntryId::Header]);
            self.free_group_if_empty(key);
        }
    }

    fn delete_offsets(&mut self, key: &GroupKey, partitions: &[PartitionId]) {
        let Some(group) = self.groups.get_mut(key) else { return };
        for partition in partitions {
            group.offsets.remove(partition);
            if group.list_partitions(partition.topic_id).next().is_none()
                && let Some(keys) = self.groups_by_topic.get_mut(&partition.topic_id)
            {
                keys.remove(key);
                if keys.is_empty() {
                    self.groups_by_topic.remove(&partition.topic_id);
                }
            }
        }
        self.mark_changed(key, partitions.iter().copied().map(EntryId::Offset));
        self.free_group_if_empty(key);
    }

    fn store_membership(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        membership: Option<Arc<Membership>>,
        now_ms: i64,
    ) {
        self.update_group(key, |group| match membership {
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
        self.mark_changed(key, [EntryId::Header, EntryId::Membership(scope)]);
        self.free_group_if_empty(key);
    }

    fn store_consumers(
        &mut self,
        key: &GroupKey,
        scope: Scope,
        changes: ConsumerChanges,
        now_ms: i64,
    ) {
        let entry_ids = changes.iter().map(|(id, _)| EntryId::Consumer((scope, id.clone())));
        self.mark_changed(key, entry_ids.chain([EntryId::Header]));
        self.update_group(key, |group| {
            for (member_id, record) in changes {
                match record {
                    Some(record) => group.consumers.insert((scope, member_id), record),
                    None => group.consumers.remove(&(scope, member_id)),
                };
            }
            let idle_since_ms = group.header.idle_since_ms.max(now_ms);
            let protocol_type = PROTOCOL_TYPE.to_owned();
            group.header = Header { protocol_type, uses_consumer_protocol: true, idle_since_ms };
        });
        self.free_group_if_empty(key);
    }

    fn delete_group(&mut self, key: &GroupKey) {
        let (member_entry_ids, partitions) = self.update_group(key, |group| {
            let memberships = std::mem::take(&mut group.memberships).into_keys();
            let consumers = std::mem::take(&mut group.consumers).into_keys();
            let entry_ids =
                memberships.map(EntryId::Membership).chain(consumers.map(EntryId::Consumer));
            (entry_ids, Vec::from_iter(group.offsets.keys().copied()))
        });
        self.mark_changed(key, member_entry_ids);
        self.delete_offsets(key, &partitions);
    }

    fn expire_groups(&mut self, now_ms: i64) {
        let expired_keys: Vec<_> = (self.idle_groups.iter())
            .take_while(|(since_ms, _)| since_ms.saturating_add(OFFSET_RETENTION_MS) <= now_ms)
            .take(MAX_EXPIRED_GROUPS_PER_COMMAND)
            .map(|(_, key)| key.clone())
            .collect();
        for key in &expired_keys {
            self.delete_group(key);
        }
    }

    /// Runs `update` on the group, which it creates if necessary, and maintains `idle_groups`.
    fn update_group<T>(&mut self, key: &GroupKey, update: impl FnOnce(&mut StoredGroup) -> T) -> T {
        let (old_since_ms, group) = match self.groups.get_mut(key) {
            Some(group) => (group.get_idle_since_ms(), group),
            None => (None, self.groups.entry(key.clone()).or_default()),
        };
        let result = update(group);
        let new_since_ms = group.get_idle_since_ms();
        if new_since_ms != old_since_ms {
            if let Some(since_ms) = old_since_ms {
                self.idle_groups.remove(&(since_ms, key.clone()));
            }
            self.idle_groups.extend(new_since_ms.map(|since_ms| (since_ms, key.clone())));
        }
        result
    }

    fn free_group_if_empty(&mut self, key: &GroupKey) {
        if let Some(group) = self.groups.get(key)
            && group.offsets.is_empty()
            && let Some(since_ms) = group.get_idle_since_ms()
        {
            self.idle_groups.remove(&(since_ms, key.clone()));
            self.groups.remove(key);
            self.mark_changed(key, [EntryId::Header]);
        }
    }

    fn mark_changed(&mut self, key: &GroupKey, entry_ids: impl IntoIterator<Item = EntryId>) {
        match self.changed_entries.get_mut(key) {
            Some(changed_ids) => changed_ids.extend(entry_ids),
            None => self.changed_entries.entry(key.clone()).or_default().extend(entry_ids),
        }
    }
}

fn encode_value(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("group records contain only sized sequences").into()
}
