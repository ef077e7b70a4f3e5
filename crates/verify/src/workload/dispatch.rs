//! Sends any [`Request`] to a node that can answer it, through the interface that its context names.

use forklog_api::BRANCH_SEPARATOR;
use forklog_kafka::records::Compression;
use kafka_protocol::ResponseError;

use super::client::{Client, is_absent};
use super::connection::NodeConnection;
use super::payload::encode_batch;
use super::readers::LARGE_READ_BYTES;
use super::shared::Topic;
use crate::history::{Outcome, Request, RequestContext, Setting};

/// A partition's leader can learn of a new topic late.
const ABSENCE_RETRY_COUNT: usize = 5;

/// Whether the Kafka protocol has no message for `request`.
pub fn needs_admin_api(topic: &Topic, request: &Request) -> bool {
    match request {
        Request::CreateFork(_) | Request::Drop => topic.name.contains(BRANCH_SEPARATOR),
        Request::AlterSetting { setting, .. } => {
            !matches!(setting, Setting::PartitionCount | Setting::RetentionMs)
        }
        Request::DescribeSetting { setting } => {
            !matches!(setting, Setting::RetentionMs | Setting::Stopped)
        }
        Request::Promote { .. }
        | Request::Search { .. }
        | Request::CreateUser { .. }
        | Request::DropUser => true,
        _ => false,
    }
}

impl NodeConnection {
    /// Makes and records one attempt.
    pub async fn execute(&self, topic: &Topic, request: &Request) -> Outcome {
        if (self.context.is_admin || needs_admin_api(topic, request))
            && let Some(outcome) = self.execute_admin(topic, request).await
        {
            return outcome;
        }
        match *request {
            Request::CreateTopic { partition_count, retention_ms, accepts_promotions } => {
                self.create_topic(topic, partition_count, retention_ms, accepts_promotions).await
            }
            Request::CreateCompactedTopic { min_lag_ms, delete_retention_ms } => {
                self.create_compacted_topic(topic, min_lag_ms, delete_retention_ms).await
            }
            Request::CreateFork(ref specification) => {
                self.create_fork(topic, *specification.clone()).await
            }
            Request::Drop => self.drop_topic(topic).await,
            Request::DescribeFork => self.describe_fork(topic).await,
            Request::Promote { check, is_dry_run } => {
                self.promote_fork(topic, check, is_dry_run).await
            }
            Request::GetMetadata => self.get_metadata(topic).await,
            Request::Append { partition, ref batch } => {
                let codec_index = batch.first_record_id as usize % Compression::ALL.len();
                let bytes = encode_batch(batch, Compression::ALL[codec_index]);
                self.append(topic, partition, batch.clone(), bytes).await
            }
            Request::Read { partition, offset } => {
                self.read(topic, partition, offset, LARGE_READ_BYTES).await
            }
            Request::GetStartOffset { partition } => self.get_start_offset(topic, partition).await,
            Request::GetEndOffset { partition } => self.get_end_offset(topic, partition).await,
            Request::DeleteRecords { partition, offset } => {
                self.delete_records(topic, partition, offset).await
            }
            Request::CommitOffset { partition, ref group, offset } => {
                self.commit_offset(topic, partition, group, offset).await
            }
            Request::FetchOffset { partition, ref group } => {
                self.fetch_offset(topic, partition, group).await
            }
            _ => self.record(topic, request.clone(), self.send_setting(topic, request)).await,
        }
    }
}

pub fn is_retriable(outcome: &Outcome) -> bool {
    outcome.get_failure().is_some_and(|failure| {
        let error = failure.error_code.and_then(ResponseError::try_from_code);
        error.is_none_or(|error| error.is_retriable())
    })
}

impl Client {
    pub async fn connect_for_request(
        &mut self,
        topic: &Topic,
        request: &Request,
        context: RequestContext,
    ) -> Option<NodeConnection> {
        let node = match (request, request.get_partition().filter(|_| !context.is_admin)) {
            (
                Request::CommitOffset { group, .. }
                | Request::FetchOffset { group, .. }
                | Request::DeleteOffset { group, .. },
                _,
            ) => self.connect_to_coordinator(group).await?,
            (_, Some(partition)) => self.connect_to_leader(topic, partition).await,
            (_, None) => self.connect_to_any_node().await,
        };
        Some(node.with_context(context))
    }

    /// Makes one attempt. Returns `None` if no coordinator is reachable.
    pub async fn attempt_request(
        &mut self,
        topic: &Topic,
        request: &Request,
        context: RequestContext,
    ) -> Option<Outcome> {
        let node = self.connect_for_request(topic, request, context).await?;
        let outcome = Box::pin(node.execute(topic, request)).await;
        if let Some(partition) = request.get_partition() {
            topic.update_route(node.node_role, partition, node.node_id, &outcome);
        }
        Some(outcome)
    }

    /// Retries until `request` succeeds, finds no such name, or gets an error that is not retriable.
    pub async fn complete_request(
        &mut self,
        topic: &Topic,
        request: &Request,
        context: RequestContext,
    ) -> Outcome {
        let mut absence_retries = 0..request.get_partition().map_or(0, |_| ABSENCE_RETRY_COUNT);
        loop {
            match self.attempt_request(topic, request, context).await {
                Some(outcome)
                    if !is_retriable(&outcome)
                        || (is_absent(&outcome) && absence_retries.next().is_none()) =>
                {
                    return outcome;
                }
                _ => self.wait_before_retry().await,
            }
        }
    }
}
