//! The replicated record of a member under the consumer protocol. See `command` for the encoding.

use std::collections::BTreeSet;

use forklog_encoding::wire_format;
use kafka_protocol::ResponseError;
use serde::{Deserialize, Serialize};

use crate::{KafkaResult, PartitionId, TopicReference};

pub type Partitions = BTreeSet<PartitionId>;

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assignor {
    Uniform = 0,
    Range = 1,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubscribedTopic {
    pub name: String,
    pub reference: TopicReference,
}

/// What the client has said about itself. A heartbeat repeats only the fields that changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerProfile {
    /// Set for a static member.
    pub instance_id: Option<String>,
    pub rack_id: Option<String>,
    pub client_id: String,
    pub client_host: String,
    pub rebalance_timeout_ms: u32,
    pub assignor: Option<Assignor>,
    pub topic_names: BTreeSet<String>,
    pub topic_pattern: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsumerRecord {
    pub profile: ConsumerProfile,
    /// What the names and the pattern denoted at the latest resolution, in name order.
    pub topics: Vec<SubscribedTopic>,
    /// Rises whenever the member gains partitions or confirms a revocation.
    pub epoch: i32,
    /// The epoch of a client that missed the latest response.
    pub previous_epoch: i32,
    /// The member has lost no partition since this epoch, so commits from it on are valid.
    pub min_commit_epoch: i32,
    pub assigned: Partitions,
    /// No longer assigned, but owned until the member confirms their revocation.
    pub revoking: Partitions,
    /// A static member that has shut down keeps its partitions until its session expires.
    pub has_departed: bool,
}

impl ConsumerProfile {
    pub(crate) fn get_subscription(&self) -> (&BTreeSet<String>, Option<&str>) {
        (&self.topic_names, self.topic_pattern.as_deref())
    }

    pub(crate) fn has_same_subscription(&self, other: &Self) -> bool {
        self.get_subscription() == other.get_subscription()
    }

    /// The size of the variable-length fields of a record with this profile and `topics`.
    pub(crate) fn count_bytes(&self, topics: &[SubscribedTopic]) -> usize {
        let optional_fields = [&self.instance_id, &self.rack_id, &self.topic_pattern];
        let strings = (optional_fields.into_iter().flatten())
            .chain([&self.client_id])
            .chain(&self.topic_names)
            .chain(topics.iter().map(|topic| &topic.name));
        strings.map(|string| string.len() + size_of::<String>()).sum()
    }
}

impl ConsumerRecord {
    pub(crate) fn check_heartbeat_epoch(&self, epoch: i32) -> KafkaResult<()> {
        let is_valid = [self.epoch, self.previous_epoch].contains(&epoch) && !self.has_departed;
        is_valid.then_some(()).ok_or(ResponseError::FencedMemberEpoch)
    }

    /// The partitions that no other member may be given.
    pub(crate) fn list_owned(&self) -> impl Iterator<Item = &PartitionId> {
        self.assigned.iter().chain(&self.revoking)
    }

    /// The topics that the member subscribes to or has not given up yet, with repetitions.
    pub(crate) fn list_topic_ids(&self) -> impl Iterator<Item = u64> {
        let subscribed_ids = self.topics.iter().map(|topic| topic.reference.id);
        subscribed_ids.chain(self.revoking.iter().map(|partition| partition.topic_id))
    }
}
