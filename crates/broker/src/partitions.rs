//! CreatePartitions.

use forklog_api::REQUEST_ID_TAG;
use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::create_partitions_request::CreatePartitionsTopic;
use forklog_kafka::protocol::messages::create_partitions_response::CreatePartitionsTopicResult;
use forklog_kafka::protocol::messages::{CreatePartitionsRequest, CreatePartitionsResponse};
use forklog_operations::add_partitions;

use crate::client::Client;
use crate::responses::{prevent_whole_retry, split_admin_error};

async fn grow_topic(
    client: &Client,
    topic: &CreatePartitionsTopic,
    is_dry_run: bool,
) -> Result<()> {
    if topic.assignments.as_ref().is_some_and(|assignments| !assignments.is_empty()) {
        return Err(RequestError::new(
            ResponseError::InvalidReplicaAssignment,
            "manual replica assignment is not supported",
        ));
    }
    let partition_count = topic.count.max(0) as u32;
    let request_id = topic.unknown_tagged_fields.get(&REQUEST_ID_TAG);
    let principal =
        client.principal.for_attempt_of(request_id.map(|id| ("grow", id, topic.name.as_str())));
    add_partitions(&client.access, &principal, &topic.name, partition_count, is_dry_run).await
}

pub(crate) async fn create_partitions(
    client: &Client,
    request: CreatePartitionsRequest,
) -> CreatePartitionsResponse {
    let mut response = CreatePartitionsResponse::default();
    for topic in request.topics {
        let result = grow_topic(client, &topic, request.validate_only).await;
        let result = client.handle_late_refusal(result);
        let mut entry = CreatePartitionsTopicResult::default().with_name(topic.name);
        (entry.error_code, entry.error_message) = split_admin_error(&result);
        response.results.push(entry);
    }
    prevent_whole_retry(response.results.iter_mut().map(|entry| &mut entry.error_code));
    response
}
