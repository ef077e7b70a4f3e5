//! The client's side of an incremental fetch session (KIP-227).

use std::collections::{BTreeMap, BTreeSet};

use forklog_kafka::protocol::messages::FetchRequest;
use forklog_kafka::protocol::messages::fetch_request::ForgottenTopic;

use crate::topic_partition::group_by_topic;
use crate::{FetchOptions, TopicPartition};

const NO_SESSION_ID: i32 = 0;
const INITIAL_EPOCH: i32 = 0;

/// The fetch offsets for one broker, and what that broker has not been told yet.
#[derive(Default)]
pub(super) struct FetchSession {
    session_id: i32,
    next_epoch: i32,
    offsets: BTreeMap<TopicPartition, i64>,
    changed: BTreeSet<TopicPartition>,
    forgotten: BTreeSet<TopicPartition>,
    full_request_count: usize,
}

impl FetchSession {
    pub fn set_offset(&mut self, partition: &TopicPartition, offset: i64) {
        self.offsets.insert(partition.clone(), offset);
        self.changed.insert(partition.clone());
        self.forgotten.remove(partition);
    }

    pub fn remove_partition(&mut self, partition: &TopicPartition) {
        self.offsets.remove(partition);
        self.changed.remove(partition);
        self.forgotten.insert(partition.clone());
    }

    pub fn build_request(&mut self, options: &FetchOptions) -> FetchRequest {
        let changed = std::mem::take(&mut self.changed);
        let forgotten = std::mem::take(&mut self.forgotten);
        if self.session_id == NO_SESSION_ID {
            // A broker fills a response in request order, so a fixed order would starve the last partitions.
            let first_index = self.full_request_count % self.offsets.len().max(1);
            self.full_request_count += 1;
            let offsets = self.offsets.iter().map(|(partition, offset)| (partition, *offset));
            let offsets = offsets.clone().skip(first_index).chain(offsets.take(first_index));
            return options.build_request(offsets).with_session_epoch(INITIAL_EPOCH);
        }
        let forgotten = forgotten.iter().map(|partition| (partition, partition.partition));
        options
            .build_request(changed.iter().map(|partition| (partition, self.offsets[partition])))
            .with_session_id(self.session_id)
            .with_session_epoch(self.next_epoch)
            .with_forgotten_topics_data(group_by_topic(forgotten, |name, partitions| {
                ForgottenTopic::default().with_topic(name).with_partitions(partitions)
            }))
    }

    /// Records a successful response. A broker can decline or end a session by returning ID 0.
    pub fn advance(&mut self, session_id: i32) {
        let is_new = self.session_id == NO_SESSION_ID;
        self.next_epoch = if is_new { 1 } else { self.next_epoch.checked_add(1).unwrap_or(1) };
        self.session_id = session_id;
    }

    /// Makes the next request a full one.
    pub fn reset(&mut self) {
        self.session_id = NO_SESSION_ID;
    }
}
