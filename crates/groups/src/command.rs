//! The replicated commands and the records that they carry.
//!
//! These types are stored in the WAL and in checkpoints, so a new field needs a tag.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use forklog_encoding::wire_format;

use crate::ConsumerRecord;

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupKey {
    /// Empty for production, else the agent principal.
    pub namespace: String,
    pub group_id: String,
}

impl GroupKey {
    /// Part of the stored format: it selects the group's shard. It is FNV-1a.
    pub fn compute_hash(&self) -> u32 {
        let bytes = self.namespace.bytes().chain([0]).chain(self.group_id.bytes());
        bytes.fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
    }

    pub(crate) fn count_bytes(&self) -> usize {
        self.namespace.len() + self.group_id.len()
    }

    /// Whether the members of `scope` are agents or consume forks.
    pub(crate) fn is_fork_class(&self, scope: Scope) -> bool {
        !self.is_production() || matches!(scope, Scope::Fork(_))
    }

    pub fn is_production(&self) -> bool {
        self.namespace.is_empty()
    }
}

/// A set of members of one group that rebalance together, independently of its other members.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Scope {
    /// Consumers of production topics, and members of other protocol types than `consumer`.
    Primary = 0,
    /// Consumers of forks. The value is the lowest fork ID that the first member subscribed to,
    /// with other high bits if that scope had members.
    Fork(u64) = 1,
    /// Consumers whose subscriptions name nothing that exists.
    Unresolved = 2,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartitionId {
    pub topic_id: u64,
    pub index: u32,
}

impl PartitionId {
    pub(crate) fn get_topic_range(topic_id: u64) -> RangeInclusive<Self> {
        Self { topic_id, index: 0 }..=Self { topic_id, index: u32::MAX }
    }
}

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CommittedOffset {
    pub offset: i64,
    pub leader_epoch: i32,
    pub metadata: String,
    /// The offset expires once its group has been idle for this long, which is below the default.
    #[tag(110)]
    pub retention_ms: Option<u32>,
    /// A restore or a client outside the group has set it. It needs `Feature::ResetMarks`.
    #[tag(187)]
    pub is_reset: bool,
}

/// An assignment strategy that a member supports, with the member's input to it.
#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Protocol {
    pub name: String,
    pub metadata: Bytes,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberRecord {
    pub member_id: String,
    /// Set for a static member.
    pub instance_id: Option<String>,
    pub client_id: String,
    pub client_host: String,
    /// Only what remains of it, for a member that left or fell silent before a rebalance ended.
    pub session_timeout_ms: u32,
    pub rebalance_timeout_ms: u32,
    /// In the member's order of preference.
    pub protocols: Vec<Protocol>,
    /// The ID that each subscribed name denoted for the member, in name order and with 0 for none, and
    /// then a 0. A record of release 0.1 is shorter: it lists only the forks, in ID order.
    pub log_ids: Vec<u64>,
    pub assignment: Bytes,
}

/// The result of a completed rebalance under the classic protocol.
#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Membership {
    pub generation: i32,
    pub protocol_type: String,
    pub protocol_name: String,
    pub leader_id: String,
    pub members: Vec<MemberRecord>,
}

/// Member IDs with their new records. `None` removes the member.
pub type ConsumerChanges = Vec<(String, Option<Arc<ConsumerRecord>>)>;

/// By member ID, the milliseconds of its session that a member has used without sending a heartbeat.
pub type Silences = BTreeMap<String, u32>;

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GroupCommand {
    CommitOffsets {
        key: GroupKey,
        offsets: Vec<(PartitionId, CommittedOffset)>,
    } = 0,
    DeleteOffsets {
        key: GroupKey,
        partitions: Vec<PartitionId>,
    } = 1,
    /// Replaces the membership of `scope`. `None` records that its last member has left.
    StoreMembership {
        key: GroupKey,
        scope: Scope,
        membership: Option<Arc<Membership>>,
        /// See [`crate::GroupStore::may_have_had_members`]. It needs `Feature::ResetMarks`.
        #[tag(189)]
        records_history: bool,
    } = 2,
    DeleteGroup {
        key: GroupKey,
    } = 3,
    /// Deletes a bounded number of groups that have had no member and no commit for 7 days, or their
    /// offsets with a shorter retention.
    ExpireGroups = 4,
    /// Changes members of `scope` that use the consumer protocol.
    StoreConsumers {
        key: GroupKey,
        scope: Scope,
        changes: ConsumerChanges,
        /// The highest epoch that a member of `scope` has had. It is 0 before protocol 7.
        #[tag(170)]
        group_epoch: i32,
    } = 5,
    /// Like [`Self::CommitOffsets`], and the group does not expire for `retention_ms`. Since protocol 5.
    CommitRetainedOffsets {
        key: GroupKey,
        offsets: Vec<(PartitionId, CommittedOffset)>,
        retention_ms: i64,
    } = 6,
    /// Like [`Self::StoreConsumers`], which clears the scope's `silences`. Since protocol 5.
    StoreConsumersWithSilences {
        key: GroupKey,
        scope: Scope,
        changes: ConsumerChanges,
        silences: Silences,
        #[tag(170)]
        group_epoch: i32,
    } = 7,
    /// Removes the members of all groups, once for each `cluster_uid`. They can have read past the
    /// backup from which that cluster was restored.
    ClearMemberships {
        cluster_uid: u64,
        /// Sets [`CommittedOffset::is_reset`] in each group that has had members.
        #[tag(188)]
        marks_offsets: bool,
    } = 70,
    /// The groups whose members consume the topic start the next topic of `name` at its first
    /// record. It and the next two need `Feature::RecreatedTopicOffsets`.
    RecordTopicDeletion {
        topic_id: u64,
        name: String,
    } = 80,
    /// Reverts [`Self::RecordTopicDeletion`] for one group.
    ClearTopicDeletions {
        key: GroupKey,
        names: Vec<String>,
    } = 81,
    /// Like [`Self::RecordTopicDeletion`], for the topic of the branch whose groups have `namespace`.
    RecordBranchTopicDeletion {
        namespace: String,
        topic_id: u64,
        name: String,
    } = 82,
}

impl GroupCommand {
    /// Returns `None` for a command that applies to all groups.
    pub fn get_key(&self) -> Option<&GroupKey> {
        match self {
            Self::CommitOffsets { key, .. }
            | Self::DeleteOffsets { key, .. }
            | Self::StoreMembership { key, .. }
            | Self::DeleteGroup { key }
            | Self::StoreConsumers { key, .. }
            | Self::CommitRetainedOffsets { key, .. }
            | Self::ClearTopicDeletions { key, .. }
            | Self::StoreConsumersWithSilences { key, .. } => Some(key),
            Self::ExpireGroups
            | Self::ClearMemberships { .. }
            | Self::RecordTopicDeletion { .. }
            | Self::RecordBranchTopicDeletion { .. } => None,
        }
    }
}
