//! What clients sent and received, stored as one JSON line for each [`Operation`].
//!
//! All times come from one process's monotonic clock and are unique, so they are also the global
//! order of events. Every attempt of a request is its own operation.

use std::io::{self, BufRead, Write};
use std::sync::Arc;

use anyhow::Context;
use forklog_api::{ConflictCheck, PartitionPromotion};
use kafka_protocol::ResponseError;
use serde::{Deserialize, Serialize};

pub use crate::transaction_history::{
    INPUT_PARTITION, Marker, ProducerSession, TransactionStep, TransactionalRequest,
};

/// Operations in any order. It must include the creation of every topic that it names.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct History {
    pub operations: Vec<Operation>,
}

impl History {
    pub fn read_json_lines(reader: impl BufRead) -> anyhow::Result<Self> {
        let parse_line = |(index, line): (usize, io::Result<String>)| {
            serde_json::from_str(&line?).with_context(|| format!("invalid line {}", index + 1))
        };
        let operations = reader.lines().enumerate().map(parse_line);
        Ok(Self { operations: operations.collect::<anyhow::Result<_>>()? })
    }

    pub fn write_json_lines(&self, mut writer: impl Write) -> io::Result<()> {
        for operation in &self.operations {
            serde_json::to_writer(&mut writer, operation)?;
            writer.write_all(b"\n")?;
        }
        writer.flush()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Operation {
    pub id: u64,
    /// The Kafka `client.id`, unless [`is_librdkafka_client`].
    pub client: Arc<str>,
    pub node_id: i32,
    pub invoked_ns: u64,
    pub completed_ns: u64,
    /// The name of a topic or of a fork.
    pub topic: Arc<str>,
    pub request: Request,
    pub outcome: Outcome,
    #[serde(default, skip_serializing_if = "is_default")]
    pub context: RequestContext,
}

/// Such a client sends librdkafka's default `client.id`, so nodes forward its appends to the leader.
pub fn is_librdkafka_client(client: &str) -> bool {
    client.starts_with("librdkafka-")
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// How a request was sent, which decides what a node can know of its sender's intent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct RequestContext {
    /// It used the administration API, as HTTP and MCP do. There, "not found" is final.
    #[serde(skip_serializing_if = "is_default")]
    pub is_admin: bool,
    /// Equal for all attempts of one request, of which at most one takes effect.
    #[serde(skip_serializing_if = "is_default")]
    pub request_id: Option<u64>,
    /// An earlier request of its connection had no response yet.
    #[serde(skip_serializing_if = "is_default")]
    pub is_pipelined: bool,
    /// The workload delivered it only after its completion. The checker ignores this field.
    #[serde(skip_serializing_if = "is_default")]
    pub is_delayed: bool,
    /// It reads at, or commits, a position that its consumer had at this time. If a later
    /// creation has `reuses_name`, the consumer has presented `leader_epoch`.
    #[serde(skip_serializing_if = "is_default")]
    pub position_ns: Option<u64>,
    /// It is a creation with `name.reuse=true`.
    #[serde(skip_serializing_if = "is_default")]
    pub reuses_name: bool,
    /// The epoch of the batch before that position.
    #[serde(skip_serializing_if = "is_default")]
    pub leader_epoch: Option<i32>,
    /// Its client uses the fork continuously, through the node that the cluster directs it to.
    #[serde(skip_serializing_if = "is_default")]
    pub is_continuous_use: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    CreateTopic {
        partition_count: i32,
        retention_ms: u64,
        /// Only the forks of such a topic are continuous or promoted.
        #[serde(default)]
        accepts_promotions: bool,
    },
    /// It has one partition, and one client uses it and its forks.
    CreateCompactedTopic {
        min_lag_ms: u64,
        delete_retention_ms: u64,
    },
    CreateFork(Box<ForkSpecification>),
    /// Drops a fork or deletes a topic.
    Drop,
    /// Answered by [`Response::ForkPoints`].
    DescribeFork,
    /// Answered by [`Response::Promotion`].
    Promote {
        check: ConflictCheck,
        is_dry_run: bool,
    },
    GetMetadata,
    /// Answered by the batch's base offset.
    Append {
        partition: i32,
        batch: Arc<Batch>,
    },
    /// Answered by [`Response::Records`].
    Read {
        partition: i32,
        offset: i64,
    },
    GetStartOffset {
        partition: i32,
    },
    GetEndOffset {
        partition: i32,
    },
    /// Answered by the new start offset.
    DeleteRecords {
        partition: i32,
        offset: i64,
    },
    /// Only retries repeat an `offset`, so that a fetched offset identifies its commit.
    CommitOffset {
        partition: i32,
        group: Arc<str>,
        offset: i64,
    },
    /// Answered by the committed offset, or -1.
    FetchOffset {
        partition: i32,
        group: Arc<str>,
    },
    /// OffsetDelete, or DeleteGroups for a group that has no other offset.
    DeleteOffset {
        partition: i32,
        group: Arc<str>,
        deletes_group: bool,
    },
    /// Searches all partitions for the record's key. Answered by its offset, or -1.
    Search {
        record_id: u64,
    },
    /// Only retries repeat a `value` in one log.
    AlterSetting {
        setting: Setting,
        value: i64,
    },
    /// Answered by the value, as an offset.
    DescribeSetting {
        setting: Setting,
    },
    /// The user has the name of the topic.
    CreateUser {
        quota: i64,
    },
    DropUser,
    /// A log with such a request, and its forks, have a checker of their own.
    Transactional(Box<TransactionalRequest>),
    /// Not a request: from invocation to completion, the only fault was one cut link between nodes.
    CutLink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Setting {
    PartitionCount,
    RetentionMs,
    LeaseMs,
    /// The quota of [`Request::CreateUser`], or -1 without that user.
    UserQuota,
    /// 1 if the fork is shared with that user, and otherwise -1.
    Sharing,
    /// 1 if disk pressure has stopped the continuous fork, and otherwise 0. No client writes it.
    Stopped,
}

/// The `fork.*` configs of a creation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ForkSpecification {
    pub parent: Arc<str>,
    /// Pairs of a partition and its fork point.
    pub offsets: Vec<(i32, i64)>,
    pub timestamp: Option<i64>,
    /// The inherited partitions; `None` is all of them.
    pub partitions: Option<Vec<i32>>,
    pub lease_ms: u64,
    #[serde(default)]
    pub is_continuous: bool,
    #[serde(default)]
    pub accepts_promotions: bool,
    /// Of a branch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copied_groups: Vec<Arc<str>>,
}

impl ForkSpecification {
    pub fn inherits_partition(&self, partition: i32) -> bool {
        self.partitions.as_ref().is_none_or(|partitions| partitions.contains(&partition))
    }
}

/// A fifth of the records with this key or a higher one are tombstones.
pub const FIRST_DELETABLE_KEY: u32 = 0xffff_ff00;

pub fn is_tombstone(key: u32, record_id: u64) -> bool {
    key >= FIRST_DELETABLE_KEY && record_id.is_multiple_of(5)
}

/// One record for each timestamp, with consecutive record IDs that are unique in the history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub producer_id: i64,
    #[serde(default, skip_serializing_if = "is_default")]
    pub producer_epoch: i16,
    pub sequence: i32,
    pub first_record_id: u64,
    pub timestamps: Vec<i64>,
    /// One for each record. If there are none, each key is the record's ID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub keys: Vec<u32>,
    /// It is sent without `producer_id` and `sequence`, which then give its connection and its order there.
    #[serde(default, skip_serializing_if = "is_default")]
    pub is_unsequenced: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Ok(Response),
    /// The request had no effect and never will.
    Refused(Failure),
    /// The request may take effect at any time after its invocation, even after its completion.
    Unknown(Failure),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Response {
    Done,
    Offset(i64),
    /// Pairs of a partition and its resolved fork point.
    ForkPoints(Vec<(i32, i64)>),
    Records(Box<Records>),
    /// Each partition in which the fork has own records.
    Promotion(Vec<PartitionPromotion>),
    /// The fetched bytes failed a checksum, or held a record that no client generated.
    Corrupt(String),
}

/// One partition of a Fetch response.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Records {
    /// In the order of the response. It can start below the requested offset.
    pub runs: Vec<RecordRun>,
    /// The offsets that the response's batches cover without a record.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<std::ops::Range<i64>>,
    /// `None` if an incremental response left the partition out.
    pub high_watermark: Option<i64>,
    pub start_offset: Option<i64>,
    /// These two are only in the response to a [`Request::Transactional`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stable_offset: Option<i64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub markers: Vec<Marker>,
}

impl Records {
    /// The offset at which a reader continues, or `None` if the response has no batch.
    pub fn get_end_offset(&self) -> Option<i64> {
        self.runs.last().map(RecordRun::get_end_offset).max(self.gaps.last().map(|gap| gap.end))
    }
}

/// Records with consecutive offsets and consecutive IDs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordRun {
    pub offset: i64,
    pub first_record_id: u64,
    pub count: u32,
}

impl RecordRun {
    pub fn get_end_offset(&self) -> i64 {
        self.offset.saturating_add(self.count.into())
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Failure {
    /// The Kafka error code, if a reply arrived.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error_code: Option<i16>,
    /// The offset field of the error reply, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub offset: Option<i64>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub message: String,
}

impl Failure {
    /// A failure without a usable reply.
    pub fn from_message(message: impl ToString) -> Self {
        Self { message: message.to_string(), ..Self::default() }
    }
}

impl Outcome {
    pub fn get_response(&self) -> Option<&Response> {
        match self {
            Self::Ok(response) => Some(response),
            Self::Refused(_) | Self::Unknown(_) => None,
        }
    }

    pub fn get_offset(&self) -> Option<i64> {
        match self {
            Self::Ok(Response::Offset(offset)) => Some(*offset),
            _ => None,
        }
    }

    pub fn get_records(&self) -> Option<&Records> {
        match self {
            Self::Ok(Response::Records(records)) => Some(records),
            _ => None,
        }
    }

    pub fn get_failure(&self) -> Option<&Failure> {
        match self {
            Self::Ok(_) => None,
            Self::Refused(failure) | Self::Unknown(failure) => Some(failure),
        }
    }

    pub fn is_ok(&self) -> bool {
        matches!(self, Self::Ok(_))
    }

    pub fn is_refused(&self) -> bool {
        matches!(self, Self::Refused(_))
    }

    pub fn has_error(&self, error: ResponseError) -> bool {
        self.get_failure().is_some_and(|failure| failure.error_code == Some(error.code()))
    }
}

impl Request {
    pub fn get_partition(&self) -> Option<i32> {
        match self {
            Self::CreateTopic { .. }
            | Self::CreateCompactedTopic { .. }
            | Self::CreateFork(_)
            | Self::Drop
            | Self::DescribeFork
            | Self::Promote { .. }
            | Self::GetMetadata
            | Self::Search { .. }
            | Self::AlterSetting { .. }
            | Self::DescribeSetting { .. }
            | Self::CreateUser { .. }
            | Self::DropUser
            | Self::CutLink => None,
            Self::Transactional(request) => request.get_partition(),
            Self::Append { partition, .. }
            | Self::Read { partition, .. }
            | Self::GetStartOffset { partition }
            | Self::GetEndOffset { partition }
            | Self::DeleteRecords { partition, .. }
            | Self::CommitOffset { partition, .. }
            | Self::DeleteOffset { partition, .. }
            | Self::FetchOffset { partition, .. } => Some(*partition),
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(
            self,
            Self::CreateTopic { .. }
                | Self::CreateFork(_)
                | Self::CreateCompactedTopic { .. }
                | Self::Drop
                | Self::Promote { is_dry_run: false, .. }
                | Self::Append { .. }
                | Self::DeleteRecords { .. }
                | Self::CommitOffset { .. }
                | Self::DeleteOffset { .. }
                | Self::AlterSetting { .. }
                | Self::CreateUser { .. }
                | Self::DropUser
        ) || matches!(self, Self::Transactional(request) if request.is_write())
    }

    /// Whether it says nothing about the topic whose name the user has.
    pub fn is_for_user(&self) -> bool {
        matches!(
            self,
            Self::CreateUser { .. }
                | Self::DropUser
                | Self::AlterSetting { setting: Setting::UserQuota, .. }
                | Self::DescribeSetting { setting: Setting::UserQuota }
        )
    }

    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::CreateCompactedTopic { .. } | Self::CreateTopic { .. } => "create_topic",
            Self::CreateFork(_) => "create_fork",
            Self::Drop => "drop",
            Self::DescribeFork => "describe_fork",
            Self::Promote { .. } => "promote",
            Self::GetMetadata => "get_metadata",
            Self::Append { .. } => "append",
            Self::Read { .. } => "read",
            Self::GetStartOffset { .. } => "get_start_offset",
            Self::GetEndOffset { .. } => "get_end_offset",
            Self::DeleteRecords { .. } => "delete_records",
            Self::CommitOffset { .. } => "commit_offset",
            Self::FetchOffset { .. } => "fetch_offset",
            Self::DeleteOffset { .. } => "delete_offset",
            Self::Search { .. } => "search",
            Self::AlterSetting { .. } => "alter_setting",
            Self::DescribeSetting { .. } => "describe_setting",
            Self::CreateUser { .. } => "create_user",
            Self::DropUser => "drop_user",
            Self::Transactional(request) => request.get_kind(),
            Self::CutLink => "cut_link",
        }
    }
}

impl Operation {
    /// The answer, if this is a successful description of [`Setting::Stopped`].
    pub fn get_stop_state(&self) -> Option<bool> {
        let is_description = self.request == Request::DescribeSetting { setting: Setting::Stopped };
        self.outcome.get_offset().filter(|_| is_description).map(|value| value == 1)
    }

    /// The latest time at which the request can have taken effect.
    pub fn get_effect_deadline_ns(&self) -> u64 {
        match self.outcome {
            Outcome::Unknown(_) => u64::MAX,
            _ => self.completed_ns,
        }
    }

    /// The request must not act on a log whose creation began after this time.
    pub fn get_target_deadline_ns(&self) -> u64 {
        match self.context.position_ns {
            Some(position_ns) => position_ns,
            None if self.context.is_pipelined => self.get_effect_deadline_ns(),
            None => self.completed_ns,
        }
    }
}
