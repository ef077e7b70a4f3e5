//! Linked topics, and the requests of `forklog link`. See `docs/internals/links.md`.
//!
//! On the Kafka port the requests travel under [`LINK_API_KEY`], version 0, with request header v1
//! and response header v0. They carry batches, so the bodies are the binary encodings of
//! [`LinkRequest`] and of `Result<LinkResponse, AdminError>`.

mod status;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

pub use self::status::*;
use crate::AdminError;

pub const LINK_API_KEY: i16 = 10001;
/// In bytes. It also limits the `error` of [`CopyStep::SetOffsetsError`].
pub const MAX_STOP_REASON_LENGTH: usize = 500;

#[wire_format(json)]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LinkState {
    #[default]
    Following = 0,
    /// Neither the link nor a producer can append.
    Closed = 1,
    /// The topics are writable. This state is final.
    CutOver = 2,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkSettings {
    pub name: String,
    /// The source's bootstrap servers, separated by commas.
    pub source_address: String,
    pub source_cluster_id: String,
    /// The groups whose offsets are copied.
    pub group_patterns: Vec<String>,
}

/// A topic as the source describes it.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceTopic {
    pub name: String,
    /// Zero if the source has no topic IDs.
    pub uuid: [u8; 16],
    pub partition_count: u32,
    /// The configs that the copy takes.
    pub configs: BTreeMap<String, String>,
}

impl SourceTopic {
    /// Whether it can have a placeholder for the source's value of the config `name`. Release 0.4
    /// stored one for each config that has no effect under the source's policy.
    pub fn may_have_placeholder(&self, name: &str) -> bool {
        let (value, policy) = (self.configs.get(name), self.configs.get("cleanup.policy"));
        match name {
            "retention.ms" | "retention.bytes" => {
                policy.is_some_and(|policy| policy == "compact") && value.is_some_and(|v| v == "-1")
            }
            "delete.retention.ms" => value.is_none(),
            _ => false,
        }
    }
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkedTopic {
    /// The ID of the copy.
    pub topic_id: u64,
    /// These partitions start wherever the source does when they are first read. Later ones must be whole.
    pub initial_partition_count: u32,
    pub source: SourceTopic,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Link {
    pub settings: LinkSettings,
    pub state: LinkState,
    /// The catalog index of the last change of `state`, or of the set of partitions.
    pub epoch: u64,
    /// In the order of their IDs.
    pub topics: Vec<LinkedTopic>,
}

impl Link {
    pub fn iter_partitions(&self) -> impl Iterator<Item = (&LinkedTopic, LinkedPartitionId)> {
        self.topics.iter().flat_map(|topic| {
            let create_id = |partition| LinkedPartitionId { topic_id: topic.topic_id, partition };
            std::iter::repeat(topic).zip((0..topic.source.partition_count).map(create_id))
        })
    }

    pub fn has_partition(&self, id: LinkedPartitionId) -> bool {
        let index = self.topics.binary_search_by_key(&id.topic_id, |topic| topic.topic_id);
        index.is_ok_and(|index| id.partition < self.topics[index].source.partition_count)
    }
}

#[wire_format]
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LinkedPartitionId {
    pub topic_id: u64,
    pub partition: u32,
}

/// What each log of a linked topic replicates. Times are the cluster's append times.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkPosition {
    /// The source's start offset when the copy began. The log has only a gap below it.
    pub first_offset: i64,
    /// The source's high watermark at `report_time_ms`.
    pub source_end_offset: i64,
    /// The leader epoch of the source's batch that ends where the copy does.
    pub source_epoch: Option<i32>,
    /// The offset and the digest of the last copied record.
    pub last_record: Option<(i64, u64)>,
    /// When the source was last read. `None` until it has been.
    pub report_time_ms: Option<i64>,
    /// The copy has all that the source had at this time. During the first copy, its start.
    pub complete_time_ms: i64,
    /// An earlier `source_end_offset` that the copy has not reached, and its time.
    pub pending_end: Option<(i64, i64)>,
    pub has_first_copy: bool,
    /// The next report may show a loss. Without [`ReadDetails`], so may each until the copy has caught up.
    pub accepts_data_loss: bool,
    pub stop_reason: Option<String>,
    /// Responses omit it without `includes_details`, since a link process of release 0.4 cannot decode it.
    #[tag(1)]
    pub compaction: SourceCompaction,
    /// Responses omit it too.
    #[tag(2)]
    pub transactions: CopiedTransactions,
    /// See [`CopyStep::SetOffsetsError`]. Responses omit it too.
    #[tag(3)]
    pub offsets_error: Option<String>,
    /// The source's end offset that completed the first copy, or 0. Responses omit it too.
    #[tag(4)]
    pub first_copy_end_offset: i64,
}

impl LinkPosition {
    /// Counts all records as transactional if no report has had [`ReadDetails`] of a fetch. The result
    /// needs [`READ_DETAILS_PROTOCOL_VERSION`].
    pub fn mark_unknown_transactions(&mut self) {
        if let (None, Some((offset, _))) = (self.compaction.leader_epoch, self.last_record) {
            self.transactions.end_offset = self.transactions.end_offset.max(offset + 1);
        }
    }
}

/// Which of a copy's records can be a part of a transaction whose other records the link lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedTransactions {
    /// No record of a transaction is at or above this offset.
    pub end_offset: i64,
    /// The link has copied all records, in all its partitions, of each transaction below this offset.
    pub whole_offset: i64,
    /// The latest one. The copy need not have reached it.
    pub sample: Option<SourceSample>,
    /// `None` until a link process has asked the source, and while the source is in its first copy.
    pub writer: Option<SourceWriter>,
}

/// What appends to a partition of a link's source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SourceWriter {
    Producers,
    /// The ID is equal in the partitions that the same chain of links has copied.
    Link(u64),
}

/// A partition's part in one read of all last stable offsets of a link's source, and then of all its
/// end offsets. A committed transaction with a record below any `stable_offset` has all its records
/// below the `end_offset`s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceSample {
    /// Random, and equal in all partitions.
    pub id: u64,
    pub stable_offset: i64,
    pub end_offset: i64,
}

/// What a link needs to know of a source partition that is itself a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyOrigin {
    /// Identifies the partition's link in its cluster. `None` after the cut-over.
    pub link_epoch: Option<u64>,
    pub has_first_copy: bool,
    /// The end of [`SourceCompaction::offsets`].
    pub compacted_offset: i64,
    pub transactions: CopiedTransactions,
}

/// What the reports have shown of the source's compaction.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceCompaction {
    /// The lowest `delete.retention.ms` since the copy last reached the source's end.
    pub tombstone_retention_ms: Option<i64>,
    /// A record of these offsets can have been removed for a later one of them before it was copied.
    pub offsets: Range<i64>,
    /// See [`ReadDetails::initial_horizon`]. An accepted loss of tombstones raises it.
    pub initial_horizon: Option<i64>,
    /// The highest [`ReadDetails::leader_epoch`].
    pub leader_epoch: Option<i32>,
    /// The operator has accepted the loss of the tombstones that were purged before this time.
    pub accepted_loss_time_ms: Option<i64>,
    /// It covers the holes with [`ReadDetails::needs_key_comparison`] that no comparison has followed.
    #[tag(1)]
    pub uncompared_offsets: Option<Range<i64>>,
    /// The copy's end at the last accepted loss. A comparison of keys ignores the records below it.
    #[tag(2)]
    pub accepted_loss_offset: i64,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CopyState {
    pub end_offset: i64,
    pub position: LinkPosition,
    /// The append time of the shard's leader when it read this state.
    pub read_time_ms: i64,
    /// No deleted record was appended later. Only at [`READ_DETAILS_PROTOCOL_VERSION`], if it is known.
    #[tag(1)]
    pub max_trimmed_time_ms: Option<i64>,
}

/// The result of one read of the source.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SourceReport {
    /// The source's start offset, but at most the offset of the first copied batch of records.
    pub start_offset: i64,
    pub end_offset: i64,
    /// See [`LinkPosition::source_epoch`].
    pub epoch: Option<i32>,
    /// The time since the read began.
    pub age_ms: u32,
    /// The source's `delete.retention.ms`, if its compaction has removed records of the copied range.
    pub tombstone_retention_ms: Option<i64>,
    /// Only for a cluster at [`READ_DETAILS_PROTOCOL_VERSION`].
    #[tag(1)]
    pub details: Option<ReadDetails>,
}

pub const READ_DETAILS_PROTOCOL_VERSION: u32 = 7;

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReadDetails {
    /// The cluster's append time before the read began. Unlike `age_ms`, it covers the time in transit.
    pub start_time_ms: i64,
    /// The source's compaction has not passed this offset.
    pub stable_offset: i64,
    /// Compaction can have removed records of the copied range.
    pub has_holes: bool,
    /// The latest known `delete.retention.ms`, if the source compacts the topic.
    pub tombstone_retention_ms: Option<i64>,
    /// Compaction has passed the start of the copied range, whatever the source's policy is now.
    pub is_compacted: bool,
    /// After the read, a forklog source can have removed the tombstones below this offset.
    pub purged_offset: i64,
    /// The compaction horizon of a forklog source before the copy's first record was read.
    pub initial_horizon: Option<i64>,
    /// The copied range has a record of a transaction.
    pub has_transactions: bool,
    /// That of the source's partition during the read.
    pub leader_epoch: Option<i32>,
    /// The source has removed the last copied record, so that does not show that it continues the copy.
    pub lacks_last_record: bool,
    /// With `lacks_last_record`, see [`PartitionOffsets::split_epochs`](crate::PartitionOffsets).
    pub split_epochs: Option<Vec<i32>>,
    /// The holes are certain to be from compaction, and the source reports no `purged_offset`.
    pub has_unreported_purge: bool,
    /// The copied range has holes, and the source is Kafka or of release 0.4.
    #[tag(1)]
    pub needs_key_comparison: bool,
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CopyStep {
    Append(SourceReport) = 0,
    Stop {
        reason: String,
    } = 1,
    Resume {
        accepts_data_loss: bool,
    } = 2,
    /// Raises [`CopiedTransactions::whole_offset`] to the change's `expected_offset`, which can be below
    /// the copy's end. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
    ConfirmTransactions = 3,
    /// Stores in a link's first partition why its group offsets are not copied, whatever the
    /// `expected_offset`. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
    SetOffsetsError {
        error: Option<String>,
    } = 4,
    /// Stores [`CopiedTransactions::sample`], whatever the `expected_offset`. It needs
    /// [`READ_DETAILS_PROTOCOL_VERSION`].
    SetSample(SourceSample) = 5,
    /// Stores [`CopiedTransactions::writer`], whatever the `expected_offset`. Its result is whether the
    /// copy has an unconfirmed transaction. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
    SetWriter {
        writer: Option<SourceWriter>,
    } = 6,
    /// The result of a comparison of keys that began when [`SourceCompaction::uncompared_offsets`] ended
    /// at the change's `expected_offset`. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
    FinishKeyComparison {
        /// The copy's last record of a key that the source has deleted. It stops the partition.
        stale_offset: Option<i64>,
    } = 7,
}

impl CopyStep {
    /// Whether it needs [`READ_DETAILS_PROTOCOL_VERSION`].
    pub fn has_details(&self) -> bool {
        !matches!(
            self,
            Self::Append(SourceReport { details: None, .. })
                | Self::Stop { .. }
                | Self::Resume { .. }
        )
    }
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyChange {
    pub partition_id: LinkedPartitionId,
    /// The change applies only if the copy ends here.
    pub expected_offset: i64,
    pub step: CopyStep,
    /// The contiguous batches of an `Append`, from `expected_offset`.
    pub batches: Bytes,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LinkedOffset {
    pub partition_id: LinkedPartitionId,
    pub offset: i64,
    pub metadata: String,
    /// The source's group consumes the topic without an offset, so this one is only for a failover.
    /// It needs [`READ_DETAILS_PROTOCOL_VERSION`].
    #[tag(1)]
    pub is_placeholder: bool,
}

/// By group ID, all offsets that the source has for a link's topics.
pub type LinkedGroups = BTreeMap<String, Vec<LinkedOffset>>;

/// Each takes an administrator, and can be repeated.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkRequest {
    /// Creates the link, or adds the topics that it lacks.
    Create {
        settings: LinkSettings,
        topics: Vec<SourceTopic>,
        reuses_names: bool,
    } = 0,
    /// Without `is_confirmed`, it needs no controller, and the answer can be old.
    List {
        is_confirmed: bool,
    } = 1,
    /// The response omits [`LinkStatus::offsets_error`], which release 0.4 cannot decode.
    GetStatus {
        name: String,
    } = 2,
    /// Follows added partitions and changed configs, if the link still has `previous`.
    UpdateTopic {
        name: String,
        previous: LinkedTopic,
        current: SourceTopic,
    } = 3,
    /// Fails if the link has neither `epoch` nor `state`. After a success for [`LinkState::Closed`],
    /// no request of an earlier epoch takes effect.
    SetState {
        name: String,
        epoch: u64,
        state: LinkState,
    } = 4,
    /// Returns the IDs of the processes that have recently registered with this node, ascending.
    RegisterProcess {
        name: String,
        process_id: Option<u64>,
    } = 5,
    GetCopies {
        partition_ids: Vec<LinkedPartitionId>,
        /// The response has the tagged fields. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
        #[tag(1)]
        includes_details: bool,
    } = 6,
    ChangeCopies {
        name: String,
        changes: Vec<CopyChange>,
    } = 7,
    /// Updates the copied offsets of `groups`, which were read after the link had `epoch`. Returns
    /// the groups that keep an offset which the source does not have.
    CopyOffsets {
        name: String,
        epoch: u64,
        groups: LinkedGroups,
        /// Only the offsets in these partitions change. It needs [`READ_DETAILS_PROTOCOL_VERSION`].
        #[tag(1)]
        partition_ids: Option<Range<LinkedPartitionId>>,
    } = 8,
    /// Returns those of `group_ids` with a client's offset, or with a copied one in a topic for which the
    /// source has since shown them none.
    ListAbsentGroups {
        name: String,
        group_ids: Vec<String>,
    } = 9,
    /// For a failover: turns the placeholders of `group_ids` into copied offsets. The link must be closed.
    ActivatePlaceholders {
        name: String,
        group_ids: Vec<String>,
    } = 20,
    /// Like `GetStatus`, with all fields. Release 0.4 refuses it as malformed.
    GetFullStatus {
        name: String,
    } = 21,
}

/// Each variant answers the [`LinkRequest`] variant of the same name.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkResponse {
    Create(Link) = 0,
    List(Vec<Link>) = 1,
    GetStatus(LinkStatus) = 2,
    UpdateTopic(()) = 3,
    SetState(Link) = 4,
    RegisterProcess(Vec<u64>) = 5,
    GetCopies(Vec<Result<CopyState, AdminError>>) = 6,
    /// Whether each change was applied.
    ChangeCopies(Vec<Result<bool, AdminError>>) = 7,
    CopyOffsets(Vec<String>) = 8,
    ListAbsentGroups(Vec<String>) = 9,
    ActivatePlaceholders(()) = 20,
    GetFullStatus(LinkStatus) = 21,
}
