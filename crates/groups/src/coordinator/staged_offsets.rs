//! TxnOffsetCommit. It is checked like an OffsetCommit, and its offsets wait for their transaction.

use kafka_protocol::ResponseError;
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::txn_offset_commit_request::TxnOffsetCommitRequestTopic;
use kafka_protocol::messages::txn_offset_commit_response::{
    TxnOffsetCommitResponsePartition, TxnOffsetCommitResponseTopic,
};
use kafka_protocol::messages::{
    OffsetCommitRequest, TxnOffsetCommitRequest, TxnOffsetCommitResponse,
};

use super::{Coordinator, get_error_code};
use crate::{ConnectionFlag, GroupBackend, RequestContext, TransactionalProducer};

/// kafkajs sends this version. Of all retriable errors, it repeats the request only after
/// UNKNOWN_TOPIC_OR_PARTITION, as every other client does too.
const KAFKAJS_VERSION: i16 = 1;

fn convert_topic(topic: &TxnOffsetCommitRequestTopic) -> OffsetCommitRequestTopic {
    let partitions = topic.partitions.iter().map(|partition| {
        OffsetCommitRequestPartition::default()
            .with_partition_index(partition.partition_index)
            .with_committed_offset(partition.committed_offset)
            .with_committed_leader_epoch(partition.committed_leader_epoch)
            .with_committed_metadata(partition.committed_metadata.clone())
    });
    OffsetCommitRequestTopic::default()
        .with_name(topic.name.clone())
        .with_partitions(partitions.collect())
}

/// `get_next_code` returns the error code of each partition, in the order of the request.
fn create_response(
    request: TxnOffsetCommitRequest,
    mut get_next_code: impl FnMut() -> i16,
) -> TxnOffsetCommitResponse {
    let topics = request.topics.into_iter().map(|topic| {
        let partitions = topic.partitions.iter().map(|partition| {
            TxnOffsetCommitResponsePartition::default()
                .with_partition_index(partition.partition_index)
                .with_error_code(get_next_code())
        });
        TxnOffsetCommitResponseTopic::default()
            .with_partitions(partitions.collect())
            .with_name(topic.name)
    });
    TxnOffsetCommitResponse::default().with_topics(topics.collect())
}

pub fn create_refusal_response(
    request: TxnOffsetCommitRequest,
    error_code: i16,
) -> TxnOffsetCommitResponse {
    create_response(request, || error_code)
}

impl<B: GroupBackend> Coordinator<B> {
    pub async fn stage_offsets(
        &self,
        context: &RequestContext<B::Principal>,
        request: TxnOffsetCommitRequest,
    ) -> TxnOffsetCommitResponse {
        let producer = TransactionalProducer {
            transactional_id: request.transactional_id.to_string(),
            producer_id: request.producer_id.0,
            epoch: request.producer_epoch,
            origin: context.origin,
            checks_aborts: context.origin.is_abandoned
                || !context.connection_flags.has_flag(ConnectionFlag::KeepsUnansweredOffsets),
        };
        let mut commit = OffsetCommitRequest::default()
            .with_group_id(request.group_id.clone())
            .with_generation_id_or_member_epoch(request.generation_id_or_member_epoch)
            .with_member_id(request.member_id.clone())
            .with_group_instance_id(request.group_instance_id.clone())
            .with_topics(request.topics.iter().map(convert_topic).collect());
        let results = self.try_commit_offsets(context, &mut commit, Some(producer)).await;
        let results =
            self.confirm_fencing(context, &request.group_id, results).await.map_err(|error| {
                match error {
                    // Producers do not expect the consumer protocol's error.
                    ResponseError::StaleMemberEpoch => ResponseError::IllegalGeneration,
                    error => error,
                }
            });
        let mut error_codes = results.iter().flatten().map(get_error_code);
        create_response(request, || {
            let code = error_codes.next().unwrap_or(get_error_code(&results));
            let is_loading = code == ResponseError::CoordinatorLoadInProgress.code();
            match is_loading && context.version == KAFKAJS_VERSION {
                true => ResponseError::UnknownTopicOrPartition.code(),
                false => code,
            }
        })
    }
}
