//! The arguments of the tools. A model reads the comments as their descriptions.

use std::borrow::Cow;
use std::collections::BTreeMap;

use forklog_api::{
    Blob, BranchOptions, ConflictCheck, Edit, EditOperation, EditRecord, ForkRequest,
    GENERATED_BRANCH_PREFIX, Header, NewRecord, PartitionSelection, Partitioner, RecordFilter,
    TIME_DESCRIPTION, Time, deserialize_present, format_generated_name,
};
use rmcp::schemars::{self, JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::Deserialize;

/// A key, a value or a header's value. Unlike the HTTP API, MCP takes any JSON here, which
/// [`quote_contents`](super::contents::quote_contents) has replaced with a string.
#[derive(Deserialize)]
#[serde(try_from = "serde_json::Value")]
pub(super) struct Content(Blob);

impl TryFrom<serde_json::Value> for Content {
    type Error = String;

    fn try_from(value: serde_json::Value) -> Result<Self, String> {
        if value.is_array() {
            return Err("a search takes one key, but got a list: search once for each element, or pass a stored JSON array as a string".into());
        }
        Blob::deserialize(value).map(Self).map_err(|error| error.to_string())
    }
}

impl JsonSchema for Content {
    fn inline_schema() -> bool {
        true
    }

    fn schema_name() -> Cow<'static, str> {
        "Content".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({"anyOf": [{"type": "string"}, {"type": "object"}]})
    }
}

fn create_time_schema(_: &mut SchemaGenerator) -> Schema {
    json_schema!({"anyOf": [{"type": "string", "description": TIME_DESCRIPTION}, {"type": "integer"}]})
}

fn create_check_schema(_: &mut SchemaGenerator) -> Schema {
    json_schema!({"type": "string", "enum": ["keys", "unchanged", "none"]})
}

fn create_operation_schema(_: &mut SchemaGenerator) -> Schema {
    json_schema!({"type": "string", "enum": ["replace", "insert", "omit"]})
}

fn create_partitioner_schema(_: &mut SchemaGenerator) -> Schema {
    json_schema!({"type": "string", "enum": Partitioner::ALL})
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ListTopics {
    /// The next_cursor of the previous page.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ListForks {
    /// Only the forks that descend from this topic.
    pub topic: Option<String>,
    /// The next_cursor of the previous page.
    pub cursor: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DescribeTopic {
    /// The name of a topic or fork.
    pub name: String,
    /// The next_partition of the previous page.
    #[serde(default)]
    pub first_partition: u32,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DropFork {
    /// The name of the fork.
    pub name: String,
    /// Also drop all forks that descend from it.
    pub recursive: Option<bool>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateFork {
    /// Omit it to get a unique name in the result. Otherwise a name that was never used, of
    /// letters, digits, '.', '_' and '-'.
    name: Option<String>,
    /// The topic or fork to branch from.
    parent: String,
    /// Fork at this time, so that the fork has only earlier records. The default is now.
    #[serde(default)]
    #[schemars(schema_with = "create_time_schema")]
    at: Option<Time>,
    /// Fork points by partition, such as {"0": 1200}. The fork has the records below them.
    offsets: Option<BTreeMap<u32, i64>>,
    /// The partitions to inherit, such as "0-9,42". The default is all.
    #[schemars(with = "Option<String>")]
    partitions: Option<PartitionSelection>,
    /// Inherit only this many milliseconds of history before the fork point.
    history_ms: Option<i64>,
    /// Drop the fork after this many milliseconds without use. The default is an hour.
    lease_ms: Option<i64>,
    /// "severed" (the default), or "continuous" to also receive the parent's later records.
    mode: Option<String>,
    /// Records of the parent to replace, insert or omit. The fork keeps all others.
    #[serde(default)]
    edits: Vec<EditArgument>,
    /// Take the name of a dropped fork. No client of that fork may still run.
    reuse_name: Option<bool>,
}

impl From<CreateFork> for ForkRequest {
    fn from(fork: CreateFork) -> Self {
        let CreateFork {
            name,
            parent,
            at,
            offsets,
            partitions,
            history_ms,
            lease_ms,
            mode,
            reuse_name,
            edits,
        } = fork;
        let name = name.unwrap_or_else(|| format_generated_name(&parent, rand::random()));
        let (timestamp, configs) = (at, None);
        Self {
            name,
            parent,
            offsets,
            timestamp,
            partitions,
            history_ms,
            lease_ms,
            mode,
            reuse_name,
            configs,
            edits: edits.into_iter().map(Into::into).collect(),
        }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct ReadRecords {
    /// The name of a topic or fork.
    pub name: String,
    pub partition: u32,
    /// The first offset. The default is the partition's start; -10 reads its last 10 records.
    pub offset: Option<i64>,
    /// The topic_id of the previous page. The read fails if the name was created again since.
    pub topic_id: Option<u64>,
    /// The most records in the page. The default is 20.
    pub limit: Option<u32>,
    /// Longer values are cut to this many bytes. The default is 2000, and the maximum 24000.
    pub max_value_bytes: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct SearchRecords {
    /// The name of a topic or fork.
    pub name: String,
    /// Only records with exactly this key.
    key: Option<Content>,
    /// Only records with all of these headers. A null value matches any value.
    headers: Option<BTreeMap<String, Option<Content>>>,
    /// Only records at or after this time.
    #[serde(default)]
    #[schemars(schema_with = "create_time_schema")]
    since: Option<Time>,
    /// Only records before this time.
    #[serde(default)]
    #[schemars(schema_with = "create_time_schema")]
    until: Option<Time>,
    /// The partitions to search, such as "0-9,42". The default is all.
    pub partitions: Option<String>,
    /// Search only the key's partition, if you know how the producers choose it: crc32 for
    /// librdkafka and confluent-kafka, fnv1a for sarama, murmur2 for most others.
    #[serde(default)]
    #[schemars(schema_with = "create_partitioner_schema")]
    pub partitioner: Option<Partitioner>,
    /// The next_cursor of the previous page. Repeat the other arguments with it.
    pub cursor: Option<String>,
    /// The most records in the page. The default is 20.
    pub limit: Option<u32>,
    /// Longer values are cut to this many bytes. The default is 2000, and the maximum 24000.
    pub max_value_bytes: Option<u32>,
}

fn convert_headers(
    headers: Option<BTreeMap<String, Option<Content>>>,
) -> impl Iterator<Item = (Blob, Option<Blob>)> {
    headers.into_iter().flatten().map(|(name, value)| (name.into(), value.map(|value| value.0)))
}

impl SearchRecords {
    pub fn take_filter(&mut self) -> RecordFilter {
        RecordFilter {
            key: self.key.take().map(|key| key.0),
            headers: convert_headers(self.headers.take()).collect(),
            since: self.since.take(),
            until: self.until.take(),
        }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
pub(super) struct RecordArgument {
    key: Option<Content>,
    /// Text, a JSON object, or {"base64": "..."} for binary data.
    value: Option<Content>,
    headers: Option<BTreeMap<String, Option<Content>>>,
    /// Epoch milliseconds. The default is now.
    timestamp_ms: Option<i64>,
}

impl From<RecordArgument> for NewRecord {
    fn from(RecordArgument { key, value, headers, timestamp_ms }: RecordArgument) -> Self {
        let headers = convert_headers(headers).map(|(key, value)| Header { key, value }).collect();
        Self { key: key.map(|key| key.0), value: value.map(|value| value.0), headers, timestamp_ms }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
struct EditArgument {
    /// Required for a branch.
    topic: Option<String>,
    partition: u32,
    /// The record's offset in the parent. An insertion goes before that record.
    offset: i64,
    #[schemars(schema_with = "create_operation_schema")]
    operation: EditOperation,
    /// For replace and insert. A replacement keeps the parent's value of each field that you leave out.
    record: Option<EditRecordArgument>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(inline)]
struct EditRecordArgument {
    #[serde(default, deserialize_with = "deserialize_present")]
    key: Option<Option<Content>>,
    /// Text, a JSON object, or {"base64": "..."} for binary data.
    #[serde(default, deserialize_with = "deserialize_present")]
    value: Option<Option<Content>>,
    headers: Option<BTreeMap<String, Option<Content>>>,
    timestamp_ms: Option<i64>,
}

impl From<EditArgument> for Edit {
    fn from(EditArgument { topic, partition, offset, operation, record }: EditArgument) -> Self {
        let convert_content = |content: Option<Content>| content.map(|content| content.0);
        let record = record.map(|record| EditRecord {
            key: record.key.map(convert_content),
            value: record.value.map(convert_content),
            headers: record.headers.map(|headers| {
                convert_headers(Some(headers)).map(|(key, value)| Header { key, value }).collect()
            }),
            timestamp_ms: record.timestamp_ms,
        });
        Self { topic, partition, offset, operation, record }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct AppendRecords {
    /// The name of the fork.
    pub name: String,
    /// The default is the one that the topic's partitioner selects for the key. If describe_topic
    /// shows no partitioner, use the partition in which you found the key's earlier records.
    pub partition: Option<u32>,
    /// Instead of partition, for a topic without a partitioner: how its producers map keys.
    #[serde(default)]
    #[schemars(schema_with = "create_partitioner_schema")]
    pub partitioner: Option<Partitioner>,
    pub records: Vec<RecordArgument>,
    /// Any text that is new for each append. Repeat it only to retry, which appends nothing twice.
    /// Required unless expected_offset is given.
    pub idempotency_key: Option<String>,
    /// Append only if the partition ends at this offset.
    pub expected_offset: Option<i64>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct DiffFork {
    /// The name of the fork.
    pub name: String,
    /// The next_partition of the previous page.
    #[serde(default)]
    pub first_partition: u32,
    /// Also list the partitions in which only the parent has new records. The totals always count them.
    #[serde(default)]
    pub all_partitions: bool,
    /// "content" counts and lists only the records that differ, matched by key; use it after a rerun.
    /// The default, "offsets", lists what each side has appended since the fork point.
    pub compare: Option<Comparison>,
    /// The most records from each side of each partition (5 by default), or with "content" the most
    /// differences (20). 0 gives only counts.
    pub record_limit: Option<u32>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PromoteFork {
    /// The name of the fork.
    pub name: String,
    /// Check for conflicts and report, but append nothing.
    #[serde(default)]
    pub dry_run: bool,
    /// What the parent must not have received since the fork point: "keys" (the default) that the
    /// fork wrote, any record for "unchanged", or "none" to check nothing.
    #[serde(default)]
    #[schemars(schema_with = "create_check_schema")]
    pub check: ConflictCheck,
    /// Leave out the records of each key in conflict, and promote the others.
    #[serde(default)]
    pub skip_conflicts: bool,
    /// Refuse unless the fork has exactly this many own offsets, as diff_fork counted them.
    pub expected_record_count: Option<i64>,
    /// The fork_id of the dry run, so that a newer fork of the same name is not promoted.
    pub expected_fork_id: Option<u64>,
    /// By partition: promote only this many of its first own records. Later ones stay in the fork.
    pub record_limits: Option<std::collections::BTreeMap<u32, u64>>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct CreateBranch {
    /// Omit it to get a unique name in the result. Otherwise a name that was never used, of
    /// letters, digits, '.', '_' and '-'.
    name: Option<String>,
    /// The topics to fork, besides rerun_topics.
    #[serde(default)]
    topics: Vec<String>,
    /// Branch at this time. The default is now. With copy_groups, the topics and groups start where
    /// they were shortly before it, at the returned point_time_ms.
    #[serde(default)]
    #[schemars(schema_with = "create_time_schema")]
    at: Option<Time>,
    /// Drop the branch after this many milliseconds without use. The default is an hour.
    lease_ms: Option<i64>,
    /// "severed" (the default), or "continuous" to also receive the topics' later records.
    mode: Option<String>,
    /// Patterns of the consumer groups that start from production's offsets, such as "*".
    #[serde(default)]
    copy_groups: Vec<String>,
    /// With at and copy_groups: the input topics. They keep their records up to now, while the other
    /// topics and the groups are rewound, so the application processes all input since then again.
    #[serde(default)]
    rerun_topics: Vec<String>,
    /// Records of the topics to replace, insert or omit. The branch keeps all others.
    #[serde(default)]
    edits: Vec<EditArgument>,
    /// Take the name of a dropped branch. No client of that branch may still run.
    reuse_name: Option<bool>,
}

impl From<CreateBranch> for BranchOptions {
    fn from(
        CreateBranch {
            name,
            topics,
            at,
            lease_ms,
            mode,
            copy_groups,
            rerun_topics,
            edits,
            reuse_name,
        }: CreateBranch,
    ) -> Self {
        let name =
            name.unwrap_or_else(|| format_generated_name(GENERATED_BRANCH_PREFIX, rand::random()));
        Self {
            name,
            topics,
            timestamp: at,
            lease_ms,
            mode,
            copy_groups,
            rerun_topics,
            edits: edits.into_iter().map(Into::into).collect(),
            reuse_name,
            ..Self::default()
        }
    }
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct BranchName {
    /// The name of the branch.
    pub name: String,
}

#[derive(Deserialize, JsonSchema, PartialEq)]
#[serde(rename_all = "snake_case")]
#[schemars(inline)]
pub(super) enum Comparison {
    Offsets,
    Content,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct QueryRecords {
    /// One SELECT, such as: SELECT json_extract(value, '$.lane'), count(*) FROM "what-if" GROUP BY 1
    pub sql: String,
    /// The most rows to return. The default is 100.
    pub row_limit: Option<u32>,
}
