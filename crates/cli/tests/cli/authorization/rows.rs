//! The rule that each operation follows.

use forklog_client::protocol::messages::ApiKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Inspect,
    Read,
    /// Reads the records of whatever has the name.
    Consume,
    Write,
    Manage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Needs no credential.
    Public,
    /// Any principal may send it, and its response names only what that principal may see.
    Authenticated,
    /// For administrators and services.
    Production,
    Admin,
    /// Names a topic or fork.
    Target(Access),
    /// The same, and also takes a topic ID.
    TargetOrId(Access),
    CreateTopic,
    CreateBranch,
    /// Names a branch.
    Branch,
    Share,
    Promote,
    /// Names a consumer group.
    Group,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Kafka(ApiKey),
    /// See `visit_kafka_request`.
    KafkaVariant(ApiKey),
    Admin(&'static str),
    /// The method, the route, and the administration request whose fields are the body.
    Http(&'static str, &'static str, Option<&'static str>),
}

use Access::*;
use Operation::{Http, Kafka, KafkaVariant};
use Rule::*;

pub const ROWS: &[(Operation, Rule)] = &[
    (Kafka(ApiKey::ApiVersions), Public),
    (Kafka(ApiKey::SaslHandshake), Public),
    (Kafka(ApiKey::SaslAuthenticate), Authenticated),
    (Kafka(ApiKey::DescribeCluster), Authenticated),
    (Kafka(ApiKey::InitProducerId), Authenticated),
    (Kafka(ApiKey::DescribeLogDirs), Admin),
    (KafkaVariant(ApiKey::Metadata), Authenticated),
    (Kafka(ApiKey::Metadata), TargetOrId(Inspect)),
    (Kafka(ApiKey::DescribeConfigs), Target(Inspect)),
    (Kafka(ApiKey::Fetch), TargetOrId(Consume)),
    (Kafka(ApiKey::ListOffsets), Target(Read)),
    (Kafka(ApiKey::OffsetForLeaderEpoch), Target(Read)),
    (KafkaVariant(ApiKey::CreateTopics), Target(Read)),
    (Kafka(ApiKey::Produce), Target(Write)),
    (Kafka(ApiKey::CreateTopics), CreateTopic),
    (Kafka(ApiKey::DeleteTopics), TargetOrId(Manage)),
    (Kafka(ApiKey::CreatePartitions), Target(Manage)),
    (Kafka(ApiKey::DeleteRecords), Target(Manage)),
    (Kafka(ApiKey::AlterConfigs), Target(Manage)),
    (Kafka(ApiKey::IncrementalAlterConfigs), Target(Manage)),
    (Kafka(ApiKey::ListGroups), Authenticated),
    (Kafka(ApiKey::FindCoordinator), Group),
    (Kafka(ApiKey::JoinGroup), Group),
    (Kafka(ApiKey::SyncGroup), Group),
    (Kafka(ApiKey::Heartbeat), Group),
    (Kafka(ApiKey::LeaveGroup), Group),
    (Kafka(ApiKey::ConsumerGroupHeartbeat), Group),
    (Kafka(ApiKey::OffsetCommit), Group),
    (Kafka(ApiKey::OffsetFetch), Group),
    (Kafka(ApiKey::OffsetDelete), Group),
    (Kafka(ApiKey::DescribeGroups), Group),
    (Kafka(ApiKey::ConsumerGroupDescribe), Group),
    (Kafka(ApiKey::DeleteGroups), Group),
    (Operation::Admin("cluster_status"), Authenticated),
    (Operation::Admin("get_throughput"), Admin),
    (Operation::Admin("get_traffic"), Authenticated),
    (Operation::Admin("drain_node"), Admin),
    (Operation::Admin("resume_node"), Admin),
    (Operation::Admin("remove_node"), Admin),
    (Operation::Admin("split_shard"), Admin),
    (Operation::Admin("init_cluster"), Admin),
    (Operation::Admin("claim_objects"), Admin),
    (Operation::Admin("confirm_disks"), Admin),
    (Operation::Admin("move_store"), Admin),
    (Operation::Admin("recover_cluster"), Admin),
    (Operation::Admin("list_topics"), Authenticated),
    (Operation::Admin("list_forks"), Authenticated),
    (Operation::Admin("get_fork_usage"), Authenticated),
    (Operation::Admin("list_branches"), Authenticated),
    (Operation::Admin("describe_topic"), Target(Inspect)),
    (Operation::Admin("describe_append_configs"), Target(Inspect)),
    (Operation::Admin("describe_fork"), Target(Inspect)),
    (Operation::Admin("read_records"), Target(Consume)),
    (Operation::Admin("wait_for_records"), Target(Read)),
    (Operation::Admin("search_records"), Target(Read)),
    (Operation::Admin("create_fork"), Target(Read)),
    (Operation::Admin("query_records"), Target(Read)),
    (Operation::Admin("diff_content"), Target(Read)),
    (Operation::Admin("diff_fork"), Target(Read)),
    (Operation::Admin("append_keyed_records"), Target(Write)),
    (Operation::Admin("append_records"), Target(Write)),
    (Operation::Admin("renew_fork"), Target(Manage)),
    (Operation::Admin("drop_fork"), Target(Manage)),
    (Operation::Admin("drop_fork_tree"), Target(Manage)),
    (Operation::Admin("share_fork"), Share),
    (Operation::Admin("accept_fork"), Target(Inspect)),
    (Operation::Admin("promote_fork"), Promote),
    (Operation::Admin("get_group_lag"), Group),
    (Operation::Admin("create_branch"), CreateBranch),
    (Operation::Admin("describe_branch"), Branch),
    (Operation::Admin("renew_branch"), Branch),
    (Operation::Admin("drop_branch"), Branch),
    (Operation::Admin("create_user"), Admin),
    (Operation::Admin("list_users"), Admin),
    (Operation::Admin("describe_user"), Admin),
    (Operation::Admin("alter_user"), Admin),
    (Operation::Admin("reset_password"), Admin),
    (Operation::Admin("drop_user"), Admin),
    (Operation::Admin("list_audit_events"), Admin),
    (Http("get", "/healthz", None), Public),
    (Http("get", "/readyz", None), Public),
    (Http("get", "/openapi.json", None), Public),
    (Http("get", "/", None), Public),
    (Http("get", "/metrics", None), Production),
    (Http("post", "/mcp", None), Authenticated),
    (Http("get", "/v1/cluster", None), Authenticated),
    (Http("get", "/v1/cluster/throughput", None), Admin),
    (Http("get", "/v1/cluster/traffic", None), Authenticated),
    (Http("get", "/v1/branches", None), Authenticated),
    (Http("get", "/v1/principal", None), Authenticated),
    (Http("get", "/v1/topics", None), Authenticated),
    (Http("get", "/v1/forks", None), Authenticated),
    (Http("get", "/v1/fork-usage", None), Authenticated),
    (Http("get", "/v1/topics/{name}", None), Target(Inspect)),
    (Http("get", "/v1/forks/{name}", None), Target(Inspect)),
    (Http("get", "/v1/topics/{name}/search", None), Target(Read)),
    (Http("get", "/v1/topics/{name}/partitions/{index}/records", None), Target(Consume)),
    (Http("get", "/v1/topics/{name}/partitions/{index}/records/stream", None), Target(Consume)),
    (Http("get", "/v1/forks/{name}/diff", None), Target(Read)),
    (Http("post", "/v1/query", Some("query_records")), Target(Read)),
    (Http("post", "/v1/forks", Some("create_fork")), Target(Read)),
    (Http("get", "/v1/topics/{name}/append-configs", None), Target(Inspect)),
    (Http("post", "/v1/topics/{name}/records", Some("append_records")), Target(Write)),
    (
        Http("post", "/v1/topics/{name}/partitions/{index}/records", Some("append_records")),
        Target(Write),
    ),
    (Http("post", "/v1/forks/{name}/renew", Some("renew_fork")), Target(Manage)),
    (Http("post", "/v1/forks/{name}/accept", Some("accept_fork")), Target(Inspect)),
    (Http("delete", "/v1/forks/{name}", None), Target(Manage)),
    (Http("post", "/v1/forks/{name}/promote", Some("promote_fork")), Promote),
    (Http("post", "/v1/branches", Some("create_branch")), CreateBranch),
    (Http("get", "/v1/branches/{name}", None), Branch),
    (Http("post", "/v1/branches/{name}/renew", Some("renew_branch")), Branch),
    (Http("delete", "/v1/branches/{name}", None), Branch),
];
