//! Confirmed reads of the catalog's branches, quota usage and audit log.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::{BRANCH_SEPARATOR, BranchPage, BranchSummary, ForkMode};
use forklog_core::catalog::{BranchEntry, Catalog, ForkScope, RequestOrigin};
use forklog_core::{TopicId, decode, encode};
use forklog_groups::PartitionId;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Controller, ControllerRequest};
use crate::error::Result;
use crate::node::{Node, TrafficClass};

const MAX_PAGE_SIZE: usize = 1000;
/// A page of branches ends once it names this many topics.
const MAX_TOPICS_PER_PAGE: usize = 10_000;

/// By group ID: partitions and their committed offsets.
pub(crate) type GroupOffsets = BTreeMap<String, Vec<(PartitionId, i64)>>;

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum CatalogQuery {
    /// `Option<Branch>`
    FindBranch { name: String },
    /// Those of the IDs that no branch has.
    FindDroppedBranches { branch_ids: Vec<TopicId> },
    /// `Option<BranchSummary>`
    DescribeBranch { scope: ForkScope, name: String },
    /// [`BranchPage`]
    ListBranches { scope: ForkScope, after_name: String, limit: u32 },
    /// The [`GroupOffsets`] of one group or of all, for the branch's forks. They are not capped.
    GetCopiedOffsets { branch_id: TopicId, group_id: Option<String> },
    /// The version of the cluster map.
    GetMapVersion,
    /// The user's version, or `None` if it does not exist.
    GetUserVersion { name: String },
    /// `QuotaUsage`
    GetQuotaUsage { owner: String },
    /// `Vec<AuditEvent>`
    ListAuditEvents { after_sequence: u64, limit: u32 },
    /// `Result<(), CatalogError>` and the catalog index. Since protocol version 4.
    CheckNameNotReused { origin: RequestOrigin, name: String },
}

impl Node {
    pub(crate) async fn query_catalog<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: CatalogQuery,
    ) -> Result<T> {
        self.call_controller(TrafficClass::Fork, ControllerRequest::Query(request)).await
    }
}

pub(super) async fn handle_query(
    node: &Node,
    controller: &Controller,
    request: CatalogQuery,
) -> Bytes {
    fn respond(value: impl Serialize) -> Bytes {
        encode(&Result::<_>::Ok(value))
    }
    let now_ms = node.gossip.get_view().clock.get_time_ms();
    let read = move |catalog: &Catalog| match request {
        CatalogQuery::FindBranch { name } => {
            respond(catalog.get_branch(&name).map(|entry| &entry.branch))
        }
        CatalogQuery::FindDroppedBranches { mut branch_ids } => {
            branch_ids.retain(|&id| catalog.get_branch_by_id(id).is_none());
            respond(branch_ids)
        }
        CatalogQuery::DescribeBranch { scope, name } => {
            let entry =
                catalog.get_branch(&name).filter(|entry| scope.contains_branch(&entry.branch));
            respond(entry.map(|entry| summarize_branch(catalog, entry, now_ms)))
        }
        CatalogQuery::ListBranches { scope, after_name, limit } => {
            respond(list_branches(catalog, &scope, &after_name, limit as usize, now_ms))
        }
        CatalogQuery::GetCopiedOffsets { branch_id, group_id } => {
            respond(get_copied_offsets(catalog, branch_id, group_id))
        }
        CatalogQuery::CheckNameNotReused { origin, name } => {
            respond((catalog.check_name_not_reused(&origin, name), catalog.get_index()))
        }
        CatalogQuery::GetMapVersion => respond(catalog.get_map().version),
        CatalogQuery::GetUserVersion { name } => {
            respond(catalog.get_map().users.get(&name).map(|user| user.version))
        }
        CatalogQuery::GetQuotaUsage { owner } => respond(catalog.get_quota_usage(&owner)),
        CatalogQuery::ListAuditEvents { after_sequence, limit } => respond(
            catalog.list_audit_events(after_sequence, (limit as usize).clamp(1, MAX_PAGE_SIZE)),
        ),
    };
    controller
        .read_confirmed(node, read)
        .await
        .unwrap_or_else(|error| encode(&Result::<()>::Err(error)))
}

fn summarize_branch(catalog: &Catalog, entry: &BranchEntry, now_ms: i64) -> BranchSummary {
    let branch = &entry.branch;
    let names = catalog
        .iter_branch_forks(branch.id)
        .filter_map(|fork| fork.descriptor.name.split_once(BRANCH_SEPARATOR));
    let mut topics: Vec<_> = names.map(|(_, topic)| topic.to_owned()).collect();
    topics.sort();
    let mut modes =
        catalog.iter_branch_forks(branch.id).map(|fork| crate::forks::get_mode(&fork.descriptor));
    BranchSummary {
        name: branch.name.clone(),
        id: branch.id,
        owner: branch.owner.clone(),
        parent: branch.parent.as_ref().map(|(_, name)| name.clone()),
        topics,
        mode: modes.find(|&mode| mode == ForkMode::Continuous).unwrap_or_default(),
        copied_group_count: entry.copied_offsets.len() as u32,
        created_at_ms: branch.created_at_ms,
        lease_ms: catalog.get_lease_ms(branch.id),
        expires_at_ms: catalog
            .get_remaining_lease_ms(branch.id)
            .map(|ms| now_ms.saturating_add_unsigned(ms)),
    }
}

fn list_branches(
    catalog: &Catalog,
    scope: &ForkScope,
    after_name: &str,
    limit: usize,
    now_ms: i64,
) -> BranchPage {
    let (mut page, mut topic_count) = (BranchPage::default(), 0);
    for entry in
        catalog.iter_branches_after(after_name).filter(|entry| scope.contains_branch(&entry.branch))
    {
        if page.branches.len() >= limit.clamp(1, MAX_PAGE_SIZE)
            || topic_count >= MAX_TOPICS_PER_PAGE
        {
            page.next_name = page.branches.last().map(|branch| branch.name.clone());
            break;
        }
        let summary = summarize_branch(catalog, entry, now_ms);
        topic_count += summary.topics.len();
        page.branches.push(summary);
    }
    page
}

fn get_copied_offsets(
    catalog: &Catalog,
    branch_id: TopicId,
    group_id: Option<String>,
) -> GroupOffsets {
    let Some(entry) = catalog.get_branch_by_id(branch_id) else { return GroupOffsets::new() };
    let forks = catalog.iter_branch_forks(branch_id).map(|fork| &fork.descriptor);
    let fork_ids: BTreeMap<_, _> = forks.map(|fork| (fork.parent_id, fork.id)).collect();
    let translate = |(partition, offset): (PartitionId, i64)| {
        Some((PartitionId { topic_id: *fork_ids.get(&partition.topic_id)?, ..partition }, offset))
    };
    let groups = match &group_id {
        Some(group_id) => entry.copied_offsets.range::<String, _>(group_id..=group_id),
        None => entry.copied_offsets.range::<String, _>(..),
    };
    let decode_group = |(group_id, bytes): (&String, &Bytes)| {
        let offsets: Vec<_> = decode(bytes).expect("the branch's creation encoded them");
        (group_id.clone(), offsets.into_iter().filter_map(translate).collect())
    };
    groups.map(decode_group).collect()
}
