//! What the stages of a Produce request have decided for its batches.

use forklog_cluster::{RequestError, Result};
use forklog_core::shard::{AppendError, Appended};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{RequestHeader, TopicName};
use forklog_kafka::records::{BatchDigest, BatchHeader};
use forklog_logs::Target;
use tokio::time::Instant;
use uuid::Uuid;

use super::retries::TrackedBatch;

/// A request has the name before version 13, and from then on only the ID.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct RequestedTopic {
    pub name: TopicName,
    pub uuid: Uuid,
}

pub(super) type ResolvedTopic = (RequestedTopic, Result<Target>);

pub(super) struct PartitionAppend {
    pub topic_index: usize,
    pub partition: i32,
    /// Present if the batch's header is well-formed.
    pub header: Option<BatchHeader>,
    /// Present if the batch is valid and has a producer ID.
    pub digest: Option<BatchDigest>,
    /// See [`Self::compare_with_original`].
    pub stored_digest: Option<BatchDigest>,
    /// Why the shard has refused the batch.
    pub shard_error: Option<AppendError>,
    /// Another node leads the shard, and has given the result.
    pub is_forwarded: bool,
    /// A sequence error is final, if the batch has a transaction.
    pub is_gap_confirmed: bool,
    /// See [`super::validate::PreparedBatch::may_be_repartitioned`].
    pub may_be_repartitioned: bool,
    pub result: Result<Appended>,
}

impl PartitionAppend {
    pub fn new(topic_index: usize, partition: i32, records: &[u8]) -> Self {
        Self {
            topic_index,
            partition,
            header: BatchHeader::parse(records).ok(),
            digest: None,
            stored_digest: None,
            shard_error: None,
            is_forwarded: false,
            is_gap_confirmed: false,
            may_be_repartitioned: false,
            result: Err(RequestError::timed_out("")),
        }
    }

    /// Whether a config in the cluster map has refused the batch. A fork's configs never change.
    pub fn breaks_topic_config(&self, topics: &[ResolvedTopic]) -> bool {
        self.result.as_ref().is_err_and(|error| {
            error.is(ResponseError::MessageTooLarge)
                || error.is(ResponseError::InvalidTimestamp)
                || error.is(ResponseError::PolicyViolation)
                || error.message.contains(forklog_api::CLEANUP_POLICY)
        }) && matches!(topics[self.topic_index].1, Ok(Target::Topic(_)))
    }
}

pub(crate) struct ProduceOutcome {
    pub(super) header: RequestHeader,
    pub is_response_expected: bool,
    pub(super) start_time: Instant,
    pub(super) topics: Vec<ResolvedTopic>,
    pub(super) partitions: Vec<PartitionAppend>,
}

impl ProduceOutcome {
    /// Returns `None` if the header of the batch of `append` is malformed.
    pub(super) fn describe_batch(&self, append: &PartitionAppend) -> Option<TrackedBatch<'_>> {
        Some(TrackedBatch {
            topic: &self.topics[append.topic_index].0,
            partition: append.partition,
            header: append.header?,
            api_version: self.header.request_api_version,
            arrival_time: self.start_time,
        })
    }
}
