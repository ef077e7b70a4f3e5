//! Requests to the controller's leader.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{
    AuditEvent, BranchPage, BranchSummary, ForkPage, ForkSummary, ForkUsage, QuotaUsage,
};
use forklog_core::branch_point::BranchPoint;
use forklog_core::catalog::{
    Branch, CatalogCommand, CatalogError, CatalogResult, ForkScope, MergedPin, RequestOrigin,
    StartedPromotion, StoppedPin,
};
use forklog_core::shard::{LogSource, PinnedRanges};
use forklog_core::{LogId, NodeId, ShardId, TopicId};
use serde::{Deserialize, Serialize};

use super::descriptor_leases::{DescriptorAnswers, DescriptorQuery, LeaseHolder};
use super::disk_forecast::DiskForecast;
use super::fork_uses::UseReport;
use super::resolution::{Lookup, Resolution, TopicKey};
use super::shards::GroupOffsets;
use super::typing::define_requests;
use crate::error::Result;

define_requests! {
    pub enum ControllerRequest {
        Commit { command: CatalogCommand, is_fork_work: bool } -> Committed = 0;
        /// A key with `true` counts as a use of the fork.
        Resolve { validated_index: u64, keys: Vec<(TopicKey, bool)> } -> Resolution = 1;
        GetPinTableIndex -> u64 = 2;
        ListForks {
            scope: ForkScope,
            root_topic: Option<String>,
            after_name: String,
            limit: u32,
        } -> ForkPage = 4;
        /// Lists a branch's forks, or else those of `owner` outside branches, shared ones included.
        ListForksOf { owner: String, scope: ForkScope } -> Vec<TopicId> = 5;
        Query(CatalogQuery) = 6;
        GetForkSummary { fork_id: TopicId } -> ForkSummary = 7;
        CountForks -> u64 = 8;
        /// Measures `fork_id`, or the `limit` largest forks.
        MeasureForks { scope: ForkScope, fork_id: Option<TopicId>, limit: u32 } -> Vec<ForkUsage> = 9;
        /// Any replica answers it.
        GetCatalogSnapshot -> Bytes = 10;
        /// Also sends `catalog_index` and `has_proposed_starts`.
        CommitGuarded { command: CatalogCommand, is_fork_work: bool } -> (u64, bool, Committed) = 11;
        LookUpDescriptors { holder: LeaseHolder, queries: Vec<DescriptorQuery> } -> DescriptorAnswers = 12;
        /// Renews descriptor leases, and the leases of the forks in `report`. Also reads the lease
        /// clock.
        RenewLeases {
            holder: LeaseHolder,
            queries: Vec<DescriptorQuery>,
            report: UseReport,
        } -> (DescriptorAnswers, u64) = 13;
        /// Also lists the topics that have forks.
        ReportDisk { node_id: NodeId, forecast: DiskForecast } -> Vec<TopicId> = 14;
        FindStoppedForks { fork_ids: Vec<TopicId> } -> Vec<TopicId> = 16;
        ReplayNodes(super::ReplayNodeRequest) = 17;
        /// Also lists each node that has a backlog.
        ExchangeBacklogs {
            node_id: NodeId,
            backlog: ReplayBacklog,
        } -> BTreeMap<NodeId, ReplayBacklog> = 18;
        GetExactPins {
            shard_id: ShardId,
            topic_logs: Vec<LogId>,
            owner_ids: Vec<TopicId>,
        } -> (Pins, Vec<StoppedPin>, Vec<MergedPin>) = 19;
        /// Any intact replica that has `min_map_version` answers it, with its catalog index.
        ResolveUnconfirmed { min_map_version: u64, keys: Vec<TopicKey> } -> (u64, Vec<Lookup>) = 20;
        /// The node is about to exit, and has reported all its uses of forks.
        ConfirmCleanStop { node_id: NodeId } -> () = 21;
    }
}

define_requests! {
    /// The requests that one confirmed read of the catalog answers.
    pub enum CatalogQuery {
        FindBranch { name: String } -> Option<Arc<Branch>> = 0;
        FindDroppedBranches { branch_ids: Vec<TopicId> } -> Vec<TopicId> = 1;
        DescribeBranch { scope: ForkScope, name: String } -> Option<BranchSummary> = 2;
        ListBranches { scope: ForkScope, after_name: String, limit: u32 } -> BranchPage = 3;
        /// Reads one group or all, for the branch's forks. The offsets are not capped. With
        /// `includes_missing`, a rerun's copied group has the offset 0 in each other partition.
        GetCopiedOffsets {
            branch_id: TopicId,
            group_id: Option<String>,
            #[tag(226)] includes_missing: bool,
        } -> GroupOffsets = 4;
        /// The latest one at or before `time_ms`, without other topics than `topic_ids`.
        FindBranchPoint { time_ms: i64, topic_ids: BTreeSet<TopicId> } -> Option<BranchPoint> = 80;
        GetMapVersion -> u64 = 5;
        GetUserVersion { name: String } -> Option<u64> = 6;
        GetQuotaUsage { owner: String } -> QuotaUsage = 7;
        ListAuditEvents { after_sequence: u64, limit: u32 } -> Vec<AuditEvent> = 8;
        /// Also reads the catalog index.
        CheckNameNotReused {
            origin: RequestOrigin,
            name: String,
        } -> (Result<(), CatalogError>, u64) = 9;
        /// One page of the partitions that the survivor of a forced recovery checks, and the ID of
        /// the page's last fork.
        ListInexactSources {
            shard_id: ShardId,
            after_id: TopicId,
        } -> (Vec<LogSource>, Option<TopicId>) = 10;
        GetStartedPromotion { fork_id: TopicId } -> Option<StartedPromotion> = 11;
        /// Those of the live and the dropped forks named `fork_name`.
        ListStartedPromotions { fork_name: String } -> Vec<StartedPromotion> = 12;
        /// Whether the live or dropped log `log_id` is known to have another name than `name`.
        HasOtherName { log_id: TopicId, name: String } -> bool = 13;
        /// Fails as `Catalog::check_name_history` does.
        CheckNameHistory {
            name: String,
            branch_id: Option<TopicId>,
            owner: Option<String>,
            reuse: forklog_core::catalog::NameReuse,
            is_topic: bool,
        } -> () = 50;
        /// See `Catalog::list_revoked_promotions`.
        ListRevokedPromotions {
            sender_name: String,
            after_index: u64,
        } -> Vec<(u64, StartedPromotion)> = 14;
        /// The committed start of each partition.
        GetStartOffsets { topic_id: TopicId } -> Vec<i64> = 15;
        /// Whether one of the forks is stopped, but not yet in all shards.
        HasUnfinishedStop { fork_ids: Vec<TopicId> } -> bool = 16;
        /// See `Catalog::check_admin_login`. Also reads the catalog index.
        CheckAdminLogin { origin: Option<RequestOrigin> } -> ((u64, bool), u64) = 17;
    }
}

#[derive(Serialize, Deserialize)]
pub struct Committed {
    pub result: CatalogResult,
    pub map_version: u64,
    /// Only [`CommitGuarded`] sends it.
    #[serde(skip)]
    pub catalog_index: u64,
    /// The command's forks exist with the start offsets that it proposed. Sent like `catalog_index`.
    #[serde(skip)]
    pub has_proposed_starts: bool,
    /// See [`forklog_core::catalog::Catalog::has_superseded_requests`]. It is never sent.
    #[serde(skip)]
    pub has_superseded_requests: bool,
}

#[forklog_encoding::wire_format]
pub struct Pins {
    pub catalog_index: u64,
    /// For each live topic log: its committed start, and the pins below it.
    pub topic_logs: Vec<(LogId, i64, PinnedRanges)>,
    pub dropped_owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
    /// Of the requested topic logs that are compacted, also if their topic is dropped.
    #[tag(120)]
    pub bases: std::collections::BTreeMap<LogId, forklog_core::catalog::BasePins>,
}

/// The replays that wait on one node, and whose new forks it has no capacity for.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplayBacklog {
    pub replay_count: u64,
    pub refuses_all: bool,
    pub refused_principal_keys: Vec<u64>,
}
