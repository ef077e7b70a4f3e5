//! Builds OffsetFetch responses. A client that overlooks an error starts from its reset policy, and one
//! that does not retry it never fetches, so an error takes the form that each client retries.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_fetch_response::{
    OffsetFetchResponseGroup, OffsetFetchResponsePartition, OffsetFetchResponsePartitions,
    OffsetFetchResponseTopic, OffsetFetchResponseTopics,
};
use kafka_protocol::messages::{OffsetFetchResponse, TopicName};
use uuid::Uuid;

use crate::{CommittedOffset, KafkaResult};

pub(super) const NO_OFFSET: CommittedOffset = CommittedOffset {
    offset: -1,
    leader_epoch: -1,
    metadata: String::new(),
    retention_ms: None,
    is_reset: false,
};
/// `RD_KAFKA_OFFSET_STORED`. If its assignment has changed since the request, librdkafka starts an
/// unstable partition at the response's offset: -1 applies `auto.offset.reset`, and this one asks again.
const STORED_OFFSET: i64 = -1000;
/// librdkafka sends this version also with `isolation.level=read_uncommitted`, and sarama never does.
const FIRST_UNSTABLE_ERROR_VERSION: i16 = 9;

/// A topic's name and its ID. A request has only one of them.
pub(super) type RequestedTopic = (TopicName, Uuid);
/// Without duplicates, so that a small request cannot repeat large metadata in the response.
pub(super) type RequestedPartitions = BTreeMap<RequestedTopic, BTreeSet<i32>>;
/// For each topic: its name and ID, the error code of its partitions, and their offsets.
pub(super) type FetchedOffsets = Vec<(RequestedTopic, i16, Vec<FetchedOffset>)>;

pub(super) struct FetchedOffset {
    pub index: i32,
    pub committed: CommittedOffset,
    /// An open transaction has an offset of the partition.
    pub is_unstable: bool,
}

/// The properties of a request that decide the form of an error.
#[derive(Clone, Copy)]
pub(super) struct ResponseFormat {
    pub version: i16,
    pub requires_stable: bool,
}

impl ResponseFormat {
    /// The OffsetFetch response before version 8.
    pub fn build_single_group_response(
        self,
        requested: Option<RequestedPartitions>,
        result: KafkaResult<FetchedOffsets>,
    ) -> OffsetFetchResponse {
        let (error_code, fetched) = self.expand_error(requested, result);
        let topics = fetched.into_iter().map(|((name, _), error_code, offsets)| {
            let partitions = offsets.into_iter().map(|offset| {
                let (index, committed, error_code) = self.prepare_offset(offset, error_code);
                OffsetFetchResponsePartition::default()
                    .with_partition_index(index)
                    .with_committed_offset(committed.offset)
                    .with_committed_leader_epoch(committed.get_visible_epoch())
                    .with_metadata(Some(committed.metadata.into()))
                    .with_error_code(error_code)
            });
            OffsetFetchResponseTopic::default()
                .with_name(name)
                .with_partitions(partitions.collect())
        });
        OffsetFetchResponse::default().with_error_code(error_code).with_topics(topics.collect())
    }

    /// One group of the OffsetFetch response since version 8.
    pub fn build_group_response(
        self,
        requested: Option<RequestedPartitions>,
        result: KafkaResult<FetchedOffsets>,
    ) -> OffsetFetchResponseGroup {
        let (error_code, fetched) = self.expand_error(requested, result);
        let topics = fetched.into_iter().map(|((name, uuid), error_code, offsets)| {
            let partitions = offsets.into_iter().map(|offset| {
                let (index, committed, error_code) = self.prepare_offset(offset, error_code);
                OffsetFetchResponsePartitions::default()
                    .with_partition_index(index)
                    .with_committed_offset(committed.offset)
                    .with_committed_leader_epoch(committed.get_visible_epoch())
                    .with_metadata(Some(committed.metadata.into()))
                    .with_error_code(error_code)
            });
            OffsetFetchResponseTopics::default()
                .with_topic_id(uuid)
                .with_name(name)
                .with_partitions(partitions.collect())
        });
        OffsetFetchResponseGroup::default()
            .with_error_code(error_code)
            .with_topics(topics.collect())
    }

    /// Returns the partition's index, offset and error code. `error_code` is that of its topic.
    fn prepare_offset(self, offset: FetchedOffset, error_code: i16) -> (i32, CommittedOffset, i16) {
        if offset.is_unstable && self.requires_stable {
            let placeholder = CommittedOffset { offset: STORED_OFFSET, ..NO_OFFSET };
            return (offset.index, placeholder, ResponseError::UnstableOffsetCommit.code());
        }
        // Only sarama needs an epoch without an offset, and it never requires stable ones.
        let is_missing = self.requires_stable && offset.committed.offset == NO_OFFSET.offset;
        let leader_epoch = if is_missing { -1 } else { offset.committed.leader_epoch };
        (offset.index, CommittedOffset { leader_epoch, ..offset.committed }, error_code)
    }

    /// Returns the group's error code and its topics. A failure lists each requested partition with an
    /// error too, since aiokafka and sarama read only those, and aiokafka takes a missing one for -1.
    fn expand_error(
        self,
        requested: Option<RequestedPartitions>,
        result: KafkaResult<FetchedOffsets>,
    ) -> (i16, FetchedOffsets) {
        use ResponseError::*;
        let error = match result {
            Ok(fetched) => return (0, fetched),
            // aiokafka and sarama 1.22 do not retry this one.
            Err(CoordinatorNotAvailable) => NotCoordinator,
            Err(error) => error,
        };
        // After NOT_COORDINATOR, librdkafka repeats the request only if a partition is unstable.
        let accepts_unstable = self.requires_stable || self.version >= FIRST_UNSTABLE_ERROR_VERSION;
        let (partition_error, placeholder) = match error {
            NotCoordinator | CoordinatorLoadInProgress if accepts_unstable => {
                (UnstableOffsetCommit, CommittedOffset { offset: STORED_OFFSET, ..NO_OFFSET })
            }
            _ => (error, NO_OFFSET),
        };
        let topics = requested.into_iter().flatten().map(|(topic, indexes)| {
            let offsets = indexes.into_iter().map(|index| FetchedOffset {
                index,
                committed: placeholder.clone(),
                is_unstable: false,
            });
            (topic, partition_error.code(), offsets.collect())
        });
        (error.code(), topics.collect())
    }
}
