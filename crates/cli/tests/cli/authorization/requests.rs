//! One valid request for each Kafka API and each administration request. They are also the seeds
//! of the `node` fuzz target.

use forklog_client::protocol::messages::*;
use forklog_client::protocol::protocol::{Request, StrBytes};
use forklog_client::{BatchBuilder, Compression, ProducerStamp};
use serde_json::{Value, json};
use uuid::Uuid;

/// What a request names.
#[derive(Clone, Default)]
pub struct Operands {
    /// The topic, fork, branch or user that exists.
    pub name: String,
    /// Replaces `name` in the APIs that take a topic ID, unless it is nil.
    pub topic_id: Uuid,
    /// The name of what the request creates.
    pub new_name: String,
    pub group_id: String,
}

pub trait RequestVisitor {
    type Output;

    fn visit_request<R: Request + 'static>(self, request: R, version: i16) -> Self::Output
    where
        R::Response: std::fmt::Debug;
}

/// Builds a message from its default and the given fields.
macro_rules! build {
    ($type:ty $(, $field:ident = $value:expr)*) => {{
        #[allow(unused_mut)]
        let mut message = <$type>::default();
        $(message.$field = $value;)*
        message
    }};
}

/// With `is_variant`, the API's second form: a fork instead of a topic for CreateTopics, all topics for
/// Metadata, and `group_id` as the transactional ID. Returns `None` for an API without a request here.
#[rustfmt::skip]
pub fn visit_kafka_request<V: RequestVisitor>(
    key: ApiKey,
    is_variant: bool,
    operands: &Operands,
    visitor: V,
) -> Option<V::Output> {
    let text = |text: &str| StrBytes::from(text.to_owned());
    let (name, id) = (TopicName(text(&operands.name)), operands.topic_id);
    let (group, name_unless_id) = (GroupId(text(&operands.group_id)), id.is_nil().then(|| name.clone()));
    let mut batch = BatchBuilder::new();
    batch.append_record(1, None, Some(b"appended"), &[]);
    let batch = batch.finish(Compression::None, ProducerStamp::NONE);
    let transactional_id = TransactionalId(if is_variant { group.0.clone() } else { text("granted-id") });
    let transaction_group = if is_variant { GroupId(text("granted-group")) } else { group.clone() };
    macro_rules! visit {
        ($version:expr, $($fields:tt)*) => { visitor.visit_request(build!($($fields)*), $version) };
    }
    Some(match key {
        ApiKey::ApiVersions => visit!(0, ApiVersionsRequest),
        ApiKey::SaslHandshake => visit!(1, SaslHandshakeRequest, mechanism = text("PLAIN")),
        ApiKey::SaslAuthenticate => visit!(2, SaslAuthenticateRequest, auth_bytes = "\0admin\0x".into()),
        ApiKey::DescribeCluster => visit!(1, DescribeClusterRequest),
        ApiKey::InitProducerId if is_variant => visit!(4, InitProducerIdRequest, transactional_id = Some(transactional_id), transaction_timeout_ms = 1000),
        ApiKey::FindCoordinator if is_variant => visit!(4, FindCoordinatorRequest, key_type = 1, coordinator_keys = vec![transactional_id.0]),
        ApiKey::AddPartitionsToTxn => visit!(3, AddPartitionsToTxnRequest, v3_and_below_transactional_id = transactional_id, v3_and_below_topics = vec![
            build!(add_partitions_to_txn_request::AddPartitionsToTxnTopic, name = name, partitions = vec![0])]),
        ApiKey::AddOffsetsToTxn => visit!(3, AddOffsetsToTxnRequest, transactional_id = transactional_id, group_id = transaction_group),
        ApiKey::TxnOffsetCommit => visit!(3, TxnOffsetCommitRequest, transactional_id = transactional_id, group_id = transaction_group, topics = vec![
            build!(txn_offset_commit_request::TxnOffsetCommitRequestTopic, name = name, partitions = vec![Default::default()])]),
        ApiKey::EndTxn => visit!(3, EndTxnRequest, transactional_id = transactional_id),
        ApiKey::DescribeTransactions => visit!(0, DescribeTransactionsRequest, transactional_ids = vec![transactional_id]),
        ApiKey::ListTransactions => visit!(1, ListTransactionsRequest),
        ApiKey::DescribeProducers => visit!(0, DescribeProducersRequest, topics = vec![
            build!(describe_producers_request::TopicRequest, name = name, partition_indexes = vec![0])]),
        ApiKey::InitProducerId => visit!(4, InitProducerIdRequest, transactional_id = None),
        ApiKey::DescribeLogDirs => visit!(4, DescribeLogDirsRequest, topics = None),
        ApiKey::Metadata if is_variant => visit!(12, MetadataRequest, topics = None),
        ApiKey::Metadata => visit!(12, MetadataRequest, topics = Some(vec![
            build!(metadata_request::MetadataRequestTopic, name = name_unless_id, topic_id = id)])),
        ApiKey::Produce => visit!(9, ProduceRequest, acks = -1, timeout_ms = 30_000, transactional_id = None, topic_data = vec![
            build!(produce_request::TopicProduceData, name = name, partition_data = vec![
                build!(produce_request::PartitionProduceData, records = Some(batch))])]),
        ApiKey::Fetch => visit!(if id.is_nil() { 12 } else { 16 }, FetchRequest, topics = vec![
            build!(fetch_request::FetchTopic, topic = name_unless_id.unwrap_or_default(), topic_id = id, partitions = vec![
                build!(fetch_request::FetchPartition, partition_max_bytes = 1000)])]),
        ApiKey::ListOffsets => visit!(7, ListOffsetsRequest, topics = vec![
            build!(list_offsets_request::ListOffsetsTopic, name = name, partitions = vec![
                build!(list_offsets_request::ListOffsetsPartition, timestamp = -1)])]),
        ApiKey::OffsetForLeaderEpoch => visit!(4, OffsetForLeaderEpochRequest, topics = vec![
            build!(offset_for_leader_epoch_request::OffsetForLeaderTopic, topic = name, partitions = vec![Default::default()])]),
        ApiKey::CreateTopics => visit!(7, CreateTopicsRequest, topics = vec![
            build!(create_topics_request::CreatableTopic, name = TopicName(text(&operands.new_name)), num_partitions = -1, replication_factor = -1,
                configs = Vec::from_iter(is_variant.then(|| build!(create_topics_request::CreatableTopicConfig, name = text("fork.parent"), value = Some(name.0)))))]),
        ApiKey::DeleteTopics => visit!(6, DeleteTopicsRequest, topics = vec![
            build!(delete_topics_request::DeleteTopicState, name = name_unless_id, topic_id = id)]),
        ApiKey::CreatePartitions => visit!(3, CreatePartitionsRequest, topics = vec![
            build!(create_partitions_request::CreatePartitionsTopic, name = name, count = 2, assignments = None)]),
        ApiKey::DeleteRecords => visit!(2, DeleteRecordsRequest, topics = vec![
            build!(delete_records_request::DeleteRecordsTopic, name = name, partitions = vec![
                build!(delete_records_request::DeleteRecordsPartition, offset = 1)])]),
        ApiKey::DescribeConfigs => visit!(4, DescribeConfigsRequest, resources = vec![
            build!(describe_configs_request::DescribeConfigsResource, resource_type = 2, resource_name = name.0, configuration_keys = None)]),
        ApiKey::AlterConfigs => visit!(2, AlterConfigsRequest, resources = vec![
            build!(alter_configs_request::AlterConfigsResource, resource_type = 2, resource_name = name.0)]),
        ApiKey::IncrementalAlterConfigs => visit!(1, IncrementalAlterConfigsRequest, resources = vec![
            build!(incremental_alter_configs_request::AlterConfigsResource, resource_type = 2, resource_name = name.0, configs = vec![
                build!(incremental_alter_configs_request::AlterableConfig, name = text("retention.ms"), value = Some(text("86400000")))])]),
        ApiKey::FindCoordinator => visit!(4, FindCoordinatorRequest, coordinator_keys = vec![group.0]),
        ApiKey::JoinGroup => visit!(9, JoinGroupRequest, group_id = group, session_timeout_ms = 6000, rebalance_timeout_ms = 6000, protocol_type = text("other"), protocols = vec![
            build!(join_group_request::JoinGroupRequestProtocol, name = text("range"))]),
        ApiKey::SyncGroup => visit!(5, SyncGroupRequest, group_id = group, member_id = text("member")),
        ApiKey::Heartbeat => visit!(4, HeartbeatRequest, group_id = group, member_id = text("member")),
        ApiKey::LeaveGroup => visit!(5, LeaveGroupRequest, group_id = group, members = vec![
            build!(leave_group_request::MemberIdentity, member_id = text("member"))]),
        ApiKey::ConsumerGroupHeartbeat => visit!(1, ConsumerGroupHeartbeatRequest, group_id = group, member_id = text("member"), rebalance_timeout_ms = 6000,
            subscribed_topic_names = Some(vec![name]), topic_partitions = Some(Vec::new())),
        ApiKey::OffsetCommit => visit!(8, OffsetCommitRequest, group_id = group, topics = vec![
            build!(offset_commit_request::OffsetCommitRequestTopic, name = name, partitions = vec![
                build!(offset_commit_request::OffsetCommitRequestPartition, committed_offset = 1, committed_metadata = Some(text(&operands.new_name)))])]),
        ApiKey::OffsetFetch => visit!(7, OffsetFetchRequest, group_id = group, topics = None),
        ApiKey::OffsetDelete => visit!(0, OffsetDeleteRequest, group_id = group, topics = vec![
            build!(offset_delete_request::OffsetDeleteRequestTopic, name = name, partitions = vec![Default::default()])]),
        ApiKey::DescribeGroups => visit!(5, DescribeGroupsRequest, groups = vec![group]),
        ApiKey::ConsumerGroupDescribe => visit!(1, ConsumerGroupDescribeRequest, group_ids = vec![group]),
        ApiKey::DeleteGroups => visit!(2, DeleteGroupsRequest, groups_names = vec![group]),
        ApiKey::ListGroups => visit!(4, ListGroupsRequest),
        _ => return None,
    })
}

/// Returns the JSON of the `AdminRequest` named `variant`, or `None` if it has no request here.
pub fn build_admin_request(variant: &str, operands: &Operands) -> Option<Value> {
    let Operands { name, new_name, group_id, .. } = operands;
    let (filter, limits) = (json!({"headers": []}), json!({"record_count": 9, "byte_count": 999}));
    let fields = match variant {
        "cluster_status" | "init_cluster" | "claim_objects" | "confirm_disks" | "list_users" => {
            return Some(variant.into());
        }
        "drain_node" | "resume_node" | "remove_node" => json!({"node_id": 99}),
        "split_shard" => json!({"shard_id": 999, "first_partition": 0}),
        "move_store" => json!({"url": "file:///missing"}),
        "recover_cluster" => json!({"lost_node_ids": [99], "accepts_data_loss": false}),
        "list_topics" | "list_forks" | "list_branches" | "get_fork_usage" => json!({"limit": 1000}),
        "get_throughput" => json!({"limit": 1}),
        "get_traffic" => json!({"after_ms": 0}),
        "list_audit_events" => json!({"after_sequence": 0, "limit": 10}),
        "describe_topic"
        | "describe_append_configs"
        | "describe_fork"
        | "describe_branch"
        | "describe_user"
        | "drop_fork"
        | "drop_fork_tree"
        | "drop_branch"
        | "drop_user"
        | "reset_password" => json!({"name": name}),
        "describe_partitions" => json!({"name": name, "partitions": [0]}),
        "renew_fork" | "renew_branch" => json!({"name": name, "lease_ms": 600_000}),
        "promote_fork" => json!({"name": name, "check": "none"}),
        "read_records" => {
            json!({"name": name, "partition": 0, "filter": filter, "limits": limits, "is_low_priority": false})
        }
        "wait_for_records" => json!({"name": name, "partition": 0, "offset": 0, "wait_ms": 1}),
        "search_records" => json!({"name": name, "filter": filter, "limits": limits}),
        "append_keyed_records" => {
            json!({"name": name, "records": [{"key": "a"}, {"key": "b"}], "partitioner": "crc32", "idempotency_key": new_name})
        }
        "append_records" => {
            json!({"name": name, "records": [{"value": "appended"}], "idempotency_key": new_name})
        }
        "query_records" => {
            json!({"sql": format!("SELECT * FROM \"{name}\""), "row_limit": 9, "max_bytes": 999})
        }
        "diff_content" => json!({"name": name, "record_limit": 9, "max_bytes": 999}),
        "diff_fork" => {
            json!({"name": name, "first_partition": 0, "partition_limit": 9, "record_limit": 9, "max_bytes": 999})
        }
        "create_fork" => json!({"name": new_name, "parent": name, "offsets": {"0": 1}}),
        "share_fork" => json!({"name": name, "added_users": [], "removed_users": ["nobody"]}),
        "accept_fork" => json!({"name": name, "owner": "planner"}),
        "create_branch" => json!({"name": new_name, "topics": [name], "copy_groups": ["*"]}),
        "get_group_lag" => json!({"group_id": group_id}),
        "create_user" => json!({"settings": {"name": new_name, "role": "admin"}}),
        "alter_user" => {
            json!({"settings": {"name": name, "role": "agent", "quotas": {"tails": 9}}})
        }
        _ => return None,
    };
    Some(json!({variant: fields}))
}
