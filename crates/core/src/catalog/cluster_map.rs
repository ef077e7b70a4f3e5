//! The part of the catalog that every node keeps: all that production needs without the controller.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::membership::Topology;
use crate::shard::{IDEMPOTENCY_KEY_LIFETIME_MS, MIN_IDEMPOTENCY_KEY_LIFETIME_MS};
use crate::{Placement, TopicId};

const DEFAULT_RETENTION_MS: i64 = 7 * 24 * 3_600_000;

/// `None` is the default. -1 is no limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicConfig {
    pub retention_ms: Option<i64>,
    pub retention_bytes: Option<i64>,
    pub requires_idempotence: Option<bool>,
    pub accepts_promotions: bool,
    pub max_batch_bytes: Option<u32>,
}

impl TopicConfig {
    pub fn get_retention_ms(&self) -> Option<i64> {
        Some(self.retention_ms.unwrap_or(DEFAULT_RETENTION_MS)).filter(|&limit| limit >= 0)
    }

    pub fn get_retention_bytes(&self) -> Option<u64> {
        self.retention_bytes?.try_into().ok()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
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
}

impl Topic {
    /// The entries of `earlier_partition_counts` whose idempotency keys are still valid at `now_ms`.
    /// An attempt that was in flight can have stored its key shortly after the change.
    pub fn iter_recent_partition_counts(&self, now_ms: i64) -> impl Iterator<Item = (u32, i64)> {
        let counts = self.earlier_partition_counts.iter().copied();
        counts.filter(move |&(_, time_ms)| {
            now_ms.saturating_sub(time_ms)
                < IDEMPOTENCY_KEY_LIFETIME_MS + MIN_IDEMPOTENCY_KEY_LIFETIME_MS
        })
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterMap {
    /// The catalog index of the last change.
    pub version: u64,
    /// Chosen at random when the cluster formed.
    pub cluster_uid: u64,
    /// Every member speaks this version of the peer protocol, so its commands may be committed.
    pub protocol_version: u32,
    pub topology: Topology,
    topics: BTreeMap<TopicId, Arc<Topic>>,
    topic_ids: BTreeMap<String, TopicId>,
    /// Their names stay reserved until their shards have closed them.
    pub deleted_topics: Vec<Arc<Topic>>,
    /// By name.
    pub users: Arc<BTreeMap<String, Arc<super::User>>>,
}

impl ClusterMap {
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

    pub(super) fn mark_topic_deleted(&mut self, name: &str) {
        self.deleted_topics
            .extend(self.topic_ids.remove(name).and_then(|id| self.topics.remove(&id)));
    }
}
