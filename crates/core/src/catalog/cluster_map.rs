//! The part of the catalog that every node keeps: all that production needs without the controller.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use forklog_api::NodeRole;
use forklog_encoding::wire_format;
use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{NameHistory, StoreBinding, TopicConfig};
use crate::membership::{NodeState, SlowResource, Topology, TopologyError};
use crate::replay::ReplaySet;
use crate::shard::{IDEMPOTENCY_KEY_LIFETIME_MS, MIN_IDEMPOTENCY_KEY_LIFETIME_MS};
use crate::{Feature, NodeId, Placement, ShardId, ShardTable, TopicId};

#[wire_format]
#[derive(Clone, Debug)]
pub struct Topic {
    pub name: String,
    pub placement: Placement,
    /// Added to a shard's term to give a partition's leader epoch.
    pub epoch_base: u32,
    pub created_at_ms: i64,
    pub config: TopicConfig,
    /// Earlier partition counts, each with the time at which it was raised. The retry of an append
    /// must find its idempotency key in the partition that such a count selected.
    pub earlier_partition_counts: Vec<(u32, i64)>,
    #[tag(50)]
    pub name_history: NameHistory,
    /// The offset of the first record of each partition, also of an added one.
    #[tag(51)]
    pub first_offset: i64,
    /// Only its link appends to it. A topic is created so, and an old map can therefore only refuse.
    #[tag(40)]
    pub is_read_only: bool,
    /// The restores and forced recoveries that can have truncated one of its partitions.
    #[tag(70)]
    pub truncation_count: u32,
    /// The last log ID that a restore or a forced recovery had skipped at the topic's creation, or 0.
    /// A linked topic has 0, since its offsets are those of its source.
    #[tag(71)]
    pub last_skipped_id: TopicId,
}

impl Topic {
    /// The entries of `earlier_partition_counts` whose idempotency keys are still valid at `now_ms`.
    pub fn iter_recent_partition_counts(&self, now_ms: i64) -> impl Iterator<Item = (u32, i64)> {
        let counts = self.earlier_partition_counts.iter().copied();
        counts.filter(move |&(_, time_ms)| is_routing_change_recent(time_ms, now_ms))
    }
}

/// Whether an idempotency key from before `change_time_ms` can still be valid at `now_ms`. An attempt
/// that was in flight can have stored its key shortly after the change.
pub(super) fn is_routing_change_recent(change_time_ms: i64, now_ms: i64) -> bool {
    now_ms.saturating_sub(change_time_ms)
        < IDEMPOTENCY_KEY_LIFETIME_MS + MIN_IDEMPOTENCY_KEY_LIFETIME_MS
}

/// `remote` makes the derived functions inherent. They cover the fields of release 0.1, and the traits'
/// implementations add the later ones.
#[wire_format]
#[derive(Clone, Debug, Default)]
#[serde(remote = "Self")]
pub struct ClusterMap {
    /// The catalog index of the last change.
    pub version: u64,
    /// Chosen at random when the cluster formed or was restored.
    pub cluster_uid: u64,
    /// By name.
    #[tag(40)]
    pub links: BTreeMap<String, Arc<forklog_api::Link>>,
    /// The UID before each restore, oldest first.
    #[tag(70)]
    pub predecessor_uids: Vec<u64>,
    /// The last log ID that the latest restore or forced recovery has skipped.
    #[tag(71)]
    pub(super) last_skipped_id: TopicId,
    /// Whether the latest restore has revoked the backup's credentials.
    #[tag(72)]
    pub has_revoking_restore: bool,
    /// Whether the cluster has formed with [`Feature::UniqueClusterIds`].
    #[tag(73)]
    pub has_unique_id: bool,
    /// The restores, and the forced recoveries of a shard.
    #[tag(74)]
    pub truncation_count: u32,
    /// The nodes that are slower than the others, and the main cause for each.
    #[tag(90)]
    pub slow_nodes: BTreeMap<NodeId, SlowResource>,
    /// Every member speaks this version of the peer protocol, so its commands may be committed.
    pub protocol_version: u32,
    pub topology: Topology,
    #[tag(120)]
    pub shard_table: ShardTable,
    topics: BTreeMap<TopicId, Arc<Topic>>,
    topic_ids: BTreeMap<String, TopicId>,
    /// Their names stay reserved until their shards have closed them.
    pub deleted_topics: Vec<Arc<Topic>>,
    /// By name.
    pub users: Arc<BTreeMap<String, Arc<super::User>>>,
    /// Encoded since protocol version 4.
    #[serde(skip)]
    pub replay: ReplaySet,
    /// Encoded since protocol version 4.
    #[serde(skip)]
    pub object_store: Option<StoreBinding>,
    /// Encoded since protocol version 5, and read only by release 0.3: the map's version and the boot
    /// ID at the start of each of the controller's last leaders.
    #[serde(skip)]
    pub(super) lineage: Vec<(u64, u64)>,
}

impl Serialize for ClusterMap {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        #[derive(Serialize)]
        struct BaseFields<'map>(#[serde(with = "ClusterMap")] &'map ClusterMap);

        let (base, Self { replay, object_store, lineage, .. }) = (BaseFields(self), self);
        if self.supports(Feature::MapLineage) {
            (base, replay, object_store, lineage).serialize(serializer)
        } else if self.supports(Feature::ReplayNodes) {
            (base, replay, object_store).serialize(serializer)
        } else {
            (base,).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for ClusterMap {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, MapVisitor)
    }
}

struct MapVisitor;

impl<'de> Visitor<'de> for MapVisitor {
    type Value = ClusterMap;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a cluster map")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<ClusterMap, A::Error> {
        #[derive(Deserialize)]
        struct BaseFields(#[serde(with = "ClusterMap")] ClusterMap);

        let create_error = |length| de::Error::invalid_length(length, &self);
        let BaseFields(mut map) = parts.next_element()?.ok_or_else(|| create_error(0))?;
        if map.supports(Feature::ReplayNodes) {
            map.replay = parts.next_element()?.ok_or_else(|| create_error(1))?;
            map.object_store = parts.next_element()?.ok_or_else(|| create_error(2))?;
        }
        if map.supports(Feature::MapLineage) {
            map.lineage = parts.next_element()?.ok_or_else(|| create_error(3))?;
        }
        Ok(map)
    }
}

impl ClusterMap {
    /// Whether every member speaks the protocol version of `feature`.
    pub fn supports(&self, feature: Feature) -> bool {
        self.protocol_version >= feature.get_version()
    }

    /// Whether `other` differs only in its version, its nodes or its object store.
    pub fn has_same_topics_and_users(&self, other: &Self) -> bool {
        let encode_fields = |map: &Self| {
            let topics = (&map.topics, &map.deleted_topics, &map.links);
            crate::encode(&(map.protocol_version, topics, &map.users))
        };
        self.version == other.version || encode_fields(self) == encode_fields(other)
    }

    /// The shard whose leader coordinates the key with `key_hash`, once the cluster has formed.
    pub fn find_coordinator_shard(&self, key_hash: u32) -> Option<ShardId> {
        self.shard_table.find_coordinator_shard(self.topology.initial_shard_count, key_hash)
    }

    /// The shards that can hold a coordinator key, ascending. Before the cluster has formed, it is shard 0.
    pub fn list_coordinator_shards(&self) -> Vec<ShardId> {
        self.shard_table.list_coordinator_shards(self.topology.initial_shard_count.max(1))
    }

    /// Whether `shard_id` can hold partitions.
    pub fn is_shard_in_use(&self, shard_id: ShardId) -> bool {
        shard_id < self.topology.active_shard_count
            || self.shard_table.find_origin(shard_id).is_some()
    }

    pub fn iter_shards_in_use(&self) -> impl Iterator<Item = ShardId> {
        (0..self.topology.shards.len() as ShardId).filter(|&id| self.is_shard_in_use(id))
    }

    /// The state of a node of either role.
    pub fn get_node_state(&self, node_id: NodeId) -> Option<NodeState> {
        let storage_state = self.topology.nodes.get(&node_id).map(|node| node.state);
        storage_state.or_else(|| Some(self.replay.nodes.get(&node_id)?.state))
    }

    /// Fails if `node_id` is that of a node of another role than `expected`.
    pub fn check_node_role(
        &self,
        node_id: NodeId,
        expected: NodeRole,
    ) -> Result<(), TopologyError> {
        let (is_in_use, role) = match expected {
            NodeRole::Storage => (self.replay.nodes.contains_key(&node_id), NodeRole::Replay),
            NodeRole::Replay => (self.topology.nodes.contains_key(&node_id), NodeRole::Storage),
        };
        if is_in_use { Err(TopologyError::OtherRole { node_id, role }) } else { Ok(()) }
    }

    pub fn get_topic(&self, name: &str) -> Option<&Arc<Topic>> {
        self.topics.get(self.topic_ids.get(name)?)
    }

    pub fn get_topic_by_id(&self, topic_id: TopicId) -> Option<&Arc<Topic>> {
        self.topics.get(&topic_id)
    }

    pub fn iter_topics(&self) -> impl ExactSizeIterator<Item = &Arc<Topic>> {
        self.topics.values()
    }

    pub(super) fn insert_topic(&mut self, topic: Topic) {
        self.topic_ids.insert(topic.name.clone(), topic.placement.root_id);
        self.topics.insert(topic.placement.root_id, Arc::new(topic));
    }

    /// Needs [`Feature::TruncationEpochs`]. It raises the epochs of the selected topics, so the caller
    /// skips a log ID, which keeps them below those of later logs.
    pub(super) fn record_truncation(&mut self, is_selected: impl Fn(&Placement) -> bool) {
        self.truncation_count += 1;
        for topic in self.topics.values_mut().filter(|topic| is_selected(&topic.placement)) {
            Arc::make_mut(topic).truncation_count += 1;
        }
    }

    pub(super) fn mark_topic_deleted(&mut self, name: &str) {
        self.remove_linked_topic(name);
        self.deleted_topics
            .extend(self.topic_ids.remove(name).and_then(|id| self.topics.remove(&id)));
    }
}
