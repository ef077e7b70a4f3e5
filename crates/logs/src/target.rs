//! What a name denotes.

use std::sync::Arc;

use forklog_api::{FORK_PARTITIONS, ForkMode, parse_partitions};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::catalog::{ClusterMap, KeyPlacement, NameHistory, Topic};
use forklog_core::fork::{ForkDescriptor, Prefix};
use forklog_core::shard::{LogSource, get_allocation_time_ms};
use forklog_core::{LogId, Placement, ShardId, TopicId};
use forklog_groups::LogEpoch;
use forklog_kafka::protocol::ResponseError;

/// Two nodes' estimates of the cluster's time differ by the network's delay.
const CLOCK_SLACK_MS: i64 = 1000;

#[derive(Clone)]
pub enum Target {
    Topic(Arc<Topic>),
    /// The fork existed at `catalog_index`, and at some time after the request arrived.
    Fork {
        descriptor: Arc<ForkDescriptor>,
        catalog_index: u64,
    },
}

impl Target {
    pub fn is_fork(&self) -> bool {
        matches!(self, Self::Fork { .. })
    }

    pub fn get_id(&self) -> TopicId {
        match self {
            Self::Topic(topic) => topic.placement.root_id,
            Self::Fork { descriptor, .. } => descriptor.id,
        }
    }

    pub fn get_name(&self) -> &str {
        match self {
            Self::Topic(topic) => &topic.name,
            Self::Fork { descriptor, .. } => &descriptor.name,
        }
    }

    pub fn get_placement(&self) -> Placement {
        match self {
            Self::Topic(topic) => topic.placement,
            Self::Fork { descriptor, .. } => descriptor.placement,
        }
    }

    /// The shard that holds `partition`, by this node's map.
    pub fn get_shard_id(&self, cluster: &Cluster, partition: u32) -> ShardId {
        cluster.map.load().shard_table.get_shard_id(&self.get_placement(), partition)
    }

    pub fn get_catalog_index(&self) -> u64 {
        match self {
            Self::Topic(_) => 0,
            Self::Fork { catalog_index, .. } => *catalog_index,
        }
    }

    pub fn get_idempotence_override(&self) -> Option<bool> {
        match self {
            Self::Topic(topic) => topic.config.requires_idempotence,
            Self::Fork { descriptor, .. } => descriptor.requires_idempotence,
        }
    }

    /// A fork that was created without a partitioner follows its topic's.
    pub fn get_key_placement(&self, map: &ClusterMap) -> KeyPlacement {
        let descriptor = match self {
            Self::Topic(topic) => return topic.config.key_placement,
            Self::Fork { descriptor, .. } => descriptor,
        };
        match descriptor.configs.iter().find(|(name, _)| name == forklog_api::PARTITIONER) {
            Some((_, value)) => {
                KeyPlacement { partitioner: value.parse().ok(), ..KeyPlacement::default() }
            }
            None => (map.get_topic_by_id(descriptor.placement.root_id))
                .map(|topic| topic.config.key_placement)
                .unwrap_or_default(),
        }
    }

    /// Whether this fork has followed the partitioner of a topic that is dropped, so that its last
    /// value and its changes are unknown.
    pub fn has_lost_key_placement(&self, map: &ClusterMap) -> bool {
        let Self::Fork { descriptor, .. } = self else { return false };
        !descriptor.root_name.is_empty()
            && self.get_kafka_config(forklog_api::PARTITIONER).is_none()
            && map.get_topic_by_id(descriptor.placement.root_id).is_none()
    }

    pub fn check_writable(&self) -> Result<()> {
        match self {
            Self::Topic(topic) if topic.is_read_only => Err(RequestError::refused(format!(
                "{} is a linked topic, which is read-only until `forklog link cutover`: change \
                 its source, or fork it",
                topic.name
            ))),
            _ => Ok(()),
        }
    }

    pub fn accepts_promotions(&self) -> bool {
        match self {
            Self::Topic(topic) => topic.config.accepts_promotions,
            Self::Fork { descriptor, .. } => {
                descriptor.configs.iter().any(|(name, _)| name == forklog_api::FORK_PROMOTE_ENABLE)
            }
        }
    }

    fn get_epoch_base(&self) -> u32 {
        match self {
            Self::Topic(topic) => topic.epoch_base,
            Self::Fork { descriptor, .. } => descriptor.epoch_base,
        }
    }

    fn get_name_history(&self) -> NameHistory {
        let history = match self {
            Self::Topic(topic) => topic.name_history,
            Self::Fork { descriptor, .. } => descriptor.name_history,
        };
        match history {
            // Reusing a name raises its epoch base.
            NameHistory::Unknown if self.get_epoch_base() > 0 => NameHistory::Reused,
            NameHistory::Unknown => NameHistory::New,
            history => history,
        }
    }

    /// False if no earlier topic or fork had this name.
    pub fn may_have_predecessor(&self) -> bool {
        self.get_name_history() != NameHistory::New
    }

    /// False if no earlier log of this name had one of this log's offsets.
    pub fn may_repeat_offsets(&self) -> bool {
        self.get_name_history() == NameHistory::Reused
    }

    /// The epoch that clients see in its batches.
    pub fn get_log_epoch(&self) -> LogEpoch {
        let ancestor_ids = match self {
            Self::Topic(_) => [self.get_id(); 2],
            // Its root is the earlier log of its name.
            Self::Fork { descriptor: fork, .. } if fork.name == fork.root_name => {
                [fork.parent_id; 2]
            }
            Self::Fork { descriptor: fork, .. } => [fork.parent_id, fork.placement.root_id],
        };
        let epoch = LogEpoch::new(self.get_id(), ancestor_ids, self.may_repeat_offsets());
        match self {
            Self::Topic(topic) => epoch
                .with_last_skipped_id(topic.last_skipped_id)
                .with_truncation_count(topic.truncation_count),
            Self::Fork { descriptor, .. } => {
                epoch.with_truncation_count(descriptor.truncation_count)
            }
        }
    }

    /// Rises with leadership and with each reuse of the name, and is above the epoch of the batches.
    pub fn get_leader_epoch(&self, leader_version: u64) -> i32 {
        let step =
            i32::try_from(u64::from(self.get_epoch_base()) + leader_version).unwrap_or(i32::MAX);
        self.get_log_epoch().get_value().saturating_add(step)
    }

    /// Whether the producer can have appended to an earlier topic or fork of this name.
    pub fn may_have_replaced_log_of(&self, producer_id: i64) -> bool {
        let created_at_ms = match self {
            Self::Topic(topic) => topic.created_at_ms,
            Self::Fork { descriptor, .. } => descriptor.created_at_ms,
        };
        self.may_have_predecessor()
            && get_allocation_time_ms(producer_id) <= created_at_ms.saturating_add(CLOCK_SLACK_MS)
    }

    pub fn check_partition(&self, partition: impl Into<i64>) -> Result<u32> {
        let partition = partition.into();
        let partition_count = self.get_placement().partition_count;
        u32::try_from(partition).ok().filter(|&partition| partition < partition_count).ok_or_else(
            || {
                let message = format!(
                    "partition {partition} does not exist: the topic or fork has {partition_count} partitions"
                );
                RequestError::new(ResponseError::UnknownTopicOrPartition, message)
            },
        )
    }

    pub fn get_source(&self, partition: u32) -> LogSource {
        match self {
            Self::Topic(topic) => LogSource {
                log_id: LogId { owner_id: topic.placement.root_id, partition },
                root_id: topic.placement.root_id,
                prefix: Prefix::create_empty(topic.first_offset),
                first_offset: topic.first_offset,
            },
            Self::Fork { descriptor, .. } => descriptor.get_source(partition),
        }
    }
}

pub fn get_mode(fork: &ForkDescriptor) -> ForkMode {
    if fork.prefixes.is_continuous() { ForkMode::Continuous } else { ForkMode::Severed }
}

/// The partitions that `fork.partitions` selected, or all.
pub fn list_inherited_partitions(fork: &ForkDescriptor) -> Vec<u32> {
    let partition_count = fork.placement.partition_count;
    let selection = fork.configs.iter().find(|(name, _)| name == FORK_PARTITIONS);
    let selected = selection.and_then(|(_, text)| parse_partitions(text, partition_count).ok());
    selected.unwrap_or_else(|| (0..partition_count).collect())
}
