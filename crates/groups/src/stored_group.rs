//! One group's replicated state, and its checkpoint entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_encoding::wire_format;
use serde::Serialize;

use crate::limits::MAX_DELETED_TOPICS_PER_GROUP;
use crate::offset_table::OffsetTable;
use crate::store::OFFSET_RETENTION_MS;
use crate::{
    CommittedOffset, ConsumerRecord, GroupKey, Membership, PartitionId, ResolvedLog, Scope,
    Silences, TopicReference,
};

/// The scope and the member ID of a member that uses the consumer protocol.
type ConsumerId = (Scope, String);

/// Identifies a checkpoint entry within its group.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EntryId {
    Header = 0,
    Membership(Scope) = 1,
    Offset(PartitionId) = 2,
    Consumer(ConsumerId) = 3,
    Silences(Scope) = 4,
    DeletedTopic(String) = 5,
    /// Of the whole store, under an empty group key.
    RestoredUid = 70,
    /// Likewise.
    EpochFloor = 71,
    /// Likewise.
    MemberHistory = 72,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    /// That of the latest membership. Empty if the group has only ever committed offsets.
    pub protocol_type: String,
    /// Whether the latest member used the consumer protocol.
    pub uses_consumer_protocol: bool,
    /// When the group lost its last member or, if later, last committed without members. A commit
    /// with a longer retention than the default sets it later by the difference.
    pub idle_since_ms: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredGroup {
    pub(crate) header: Header,
    pub(crate) memberships: BTreeMap<Scope, Arc<Membership>>,
    pub(crate) consumers: BTreeMap<ConsumerId, Arc<ConsumerRecord>>,
    /// No value is empty.
    pub(crate) silences: BTreeMap<Scope, Silences>,
    pub(crate) offsets: OffsetTable,
    /// By name, the IDs of the topics that were deleted while members consumed them.
    pub(crate) deleted_topics: BTreeMap<String, u64>,
}

impl StoredGroup {
    pub fn has_members(&self) -> bool {
        !self.memberships.is_empty() || !self.consumers.is_empty()
    }

    /// When the first of its offsets expires. A retention period runs only while there is no member.
    pub(crate) fn get_expiry_ms(&self) -> Option<i64> {
        let retention_ms =
            self.offsets.get_min_retention_ms().map_or(OFFSET_RETENTION_MS, i64::from);
        (!self.has_members()).then_some(self.header.idle_since_ms.saturating_add(retention_ms))
    }

    /// Omits a link's placeholder, as [`Self::iter_offsets`] does.
    pub fn find_committed(&self, partition: PartitionId) -> Option<CommittedOffset> {
        self.offsets.get_offset(partition).filter(|committed| !committed.is_placeholder())
    }

    pub fn iter_offsets(&self) -> impl Iterator<Item = (PartitionId, i64)> {
        self.offsets.iter_committed_offsets()
    }

    pub fn find_offset(&self, partition: PartitionId) -> Option<i64> {
        self.find_committed(partition).map(|committed| committed.offset)
    }

    pub fn find_metadata(&self, partition: PartitionId) -> Option<String> {
        self.find_committed(partition).map(|committed| committed.metadata)
    }

    /// The store keeps no empty group.
    pub(crate) fn is_empty(&self) -> bool {
        !self.has_members() && self.offsets.is_empty() && self.deleted_topics.is_empty()
    }

    /// Whether the group has members, and consumes the production topic `topic_id`. A member can
    /// have noticed its deletion already, and then has only its `name`.
    pub(crate) fn is_consuming(&self, key: &GroupKey, topic_id: u64, name: &str) -> bool {
        let mut classic_records = self.memberships.values().flat_map(|scope| &scope.members);
        let is_subscribed = |record: &Arc<ConsumerRecord>| {
            record.list_topic_ids().any(|id| id == topic_id)
                || (key.is_production() && record.profile.topic_names.contains(name))
        };
        self.has_members()
            && (self.offsets.iter_partitions(topic_id).next().is_some()
                || classic_records.any(|record| record.log_ids.contains(&topic_id))
                || self.consumers.values().any(is_subscribed))
    }

    pub(crate) fn record_deletion(&mut self, topic_id: u64, name: &str) {
        self.deleted_topics.insert(name.to_owned(), topic_id);
        if self.deleted_topics.len() > MAX_DELETED_TOPICS_PER_GROUP {
            let oldest_id = self.deleted_topics.values().copied().min();
            self.deleted_topics.retain(|_, id| Some(*id) != oldest_id);
        }
    }

    /// The offset in each partition of `log` without a committed one, if `log` has replaced a topic
    /// that the group was consuming. Its reset policy could skip records there.
    pub(crate) fn find_initial_offset(&self, name: &str, log: ResolvedLog) -> Option<i64> {
        self.is_successor(name, log.topic).then_some(log.first_offset)
    }

    /// Like [`Self::find_initial_offset`], for all such partitions. `find_topic` returns the topic
    /// that has a name, and its first offset.
    pub fn list_initial_offsets(
        &self,
        find_topic: impl Fn(&str) -> Option<(TopicReference, i64)>,
    ) -> Vec<(PartitionId, i64)> {
        let mut offsets = Vec::new();
        for name in self.deleted_topics.keys() {
            let successor = find_topic(name).filter(|(topic, _)| self.is_successor(name, *topic));
            let Some((topic, first_offset)) = successor else { continue };
            let partitions =
                (0..topic.partition_count).map(|index| PartitionId { topic_id: topic.id, index });
            let uncommitted = partitions.filter(|id| self.find_committed(*id).is_none());
            offsets.extend(uncommitted.map(|id| (id, first_offset)));
        }
        offsets
    }

    fn is_successor(&self, name: &str, topic: TopicReference) -> bool {
        !topic.is_fork && self.deleted_topics.get(name).is_some_and(|&id| id < topic.id)
    }

    fn encode_entry(&self, entry_id: &EntryId) -> Option<Bytes> {
        match entry_id {
            EntryId::RestoredUid | EntryId::EpochFloor | EntryId::MemberHistory => None,
            EntryId::Header => (!self.is_empty()).then(|| encode_value(&self.header)),
            EntryId::Membership(scope) => self.memberships.get(scope).map(encode_value),
            EntryId::Offset(partition) => {
                self.offsets.get_offset(*partition).as_ref().map(encode_value)
            }
            EntryId::Consumer(id) => self.consumers.get(id).map(encode_value),
            EntryId::Silences(scope) => self.silences.get(scope).map(encode_value),
            EntryId::DeletedTopic(name) => self.deleted_topics.get(name).map(encode_value),
        }
    }

    /// The entries that `other` lacks, or has with another value.
    fn iter_differences(&self, other: &Self) -> impl Iterator<Item = EntryId> {
        let has_header = !self.is_empty() && (other.is_empty() || self.header != other.header);
        (has_header.then_some(EntryId::Header).into_iter())
            .chain(
                iter_different_keys(&self.memberships, &other.memberships).map(EntryId::Membership),
            )
            .chain(self.offsets.iter_differences(&other.offsets).map(EntryId::Offset))
            .chain(iter_different_keys(&self.consumers, &other.consumers).map(EntryId::Consumer))
            .chain(iter_different_keys(&self.silences, &other.silences).map(EntryId::Silences))
            .chain(
                iter_different_keys(&self.deleted_topics, &other.deleted_topics)
                    .map(EntryId::DeletedTopic),
            )
    }

    /// The checkpoint entries that turn `previous` into this group. `None` deletes a key.
    pub(crate) fn encode_changes(
        &self,
        key: &GroupKey,
        previous: &Self,
    ) -> Vec<(Bytes, Option<Bytes>)> {
        let mut entry_ids =
            Vec::from_iter(self.iter_differences(previous).chain(previous.iter_differences(self)));
        entry_ids.sort();
        entry_ids.dedup();
        entry_ids.iter().map(|id| (encode_value(&(key, id)), self.encode_entry(id))).collect()
    }
}

fn iter_different_keys<K: Clone + Ord, V: Eq>(
    map: &BTreeMap<K, V>,
    other: &BTreeMap<K, V>,
) -> impl Iterator<Item = K> {
    map.iter().filter(|&(key, value)| other.get(key) != Some(value)).map(|(key, _)| key.clone())
}

fn encode_value(value: &impl Serialize) -> Bytes {
    forklog_encoding::encode(value).into()
}
