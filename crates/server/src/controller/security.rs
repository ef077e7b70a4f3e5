//! The controller's part in branches, quotas and the audit log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use bytes::Bytes;
use forklog_api::{BRANCH_SEPARATOR, BranchPage, BranchSummary, ForkMode, QuotaUsage};
use forklog_core::catalog::{BranchEntry, Catalog, ForkScope, NewFork};
use forklog_core::{TopicId, decode, encode};
use forklog_env::HashMap;
use forklog_groups::PartitionId;
use forklog_kafka::protocol::ResponseError;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Controller, ControllerRequest};
use crate::error::Result;
use crate::node::{Node, TrafficClass};
use crate::security::RateLimiter;

const MAX_PAGE_SIZE: usize = 1000;
/// A page of branches ends once it names this many topics.
const MAX_TOPICS_PER_PAGE: usize = 10_000;
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// By group ID: partitions and their committed offsets.
pub(crate) type GroupOffsets = BTreeMap<String, Vec<(PartitionId, i64)>>;

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum SecurityRequest {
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
    /// `QuotaUsage`
    GetQuotaUsage { owner: String },
    /// `Vec<AuditEvent>`
    ListAuditEvents { after_sequence: u64, limit: u32 },
}

impl Node {
    pub(crate) async fn ask_catalog<T: DeserializeOwned>(
        self: &Arc<Self>,
        request: SecurityRequest,
    ) -> Result<T> {
        self.call_controller(TrafficClass::Fork, ControllerRequest::Security(request)).await
    }
}

pub(super) async fn handle_request(
    node: &Node,
    controller: &Controller,
    request: SecurityRequest,
) -> Bytes {
    fn respond(value: impl Serialize) -> Bytes {
        encode(&Result::<_>::Ok(value))
    }
    let now_ms = node.gossip.get_view().clock.get_time_ms();
    let read = move |catalog: &Catalog| match request {
        SecurityRequest::FindBranch { name } => {
            respond(catalog.get_branch(&name).map(|entry| &entry.branch))
        }
        SecurityRequest::FindDroppedBranches { mut branch_ids } => {
            branch_ids.retain(|&id| catalog.get_branch_by_id(id).is_none());
            respond(branch_ids)
        }
        SecurityRequest::DescribeBranch { scope, name } => {
            let entry =
                catalog.get_branch(&name).filter(|entry| scope.contains_branch(&entry.branch));
            respond(entry.map(|entry| summarize_branch(catalog, entry, now_ms)))
        }
        SecurityRequest::ListBranches { scope, after_name, limit } => {
            respond(list_branches(catalog, &scope, &after_name, limit as usize, now_ms))
        }
        SecurityRequest::GetCopiedOffsets { branch_id, group_id } => {
            respond(get_copied_offsets(catalog, branch_id, group_id))
        }
        SecurityRequest::GetQuotaUsage { owner } => respond(catalog.get_quota_usage(&owner)),
        SecurityRequest::ListAuditEvents { after_sequence, limit } => respond(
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

/// The leader's state of the quotas that apply to the whole cluster. A new leader starts with full
/// buckets.
#[derive(Default)]
pub(super) struct ClusterQuotas {
    /// By owner.
    creation_rates: Mutex<HashMap<String, RateLimiter>>,
    /// See [`QuotaViolations`](crate::security::QuotaViolations).
    pub owners_over_quota: ArcSwap<Vec<(String, String)>>,
}

impl ClusterQuotas {
    /// All of `forks` have one owner.
    pub fn admit_creation(&self, node: &Node, forks: &[NewFork]) -> Result<()> {
        let Some(NewFork { owner, .. }) = forks.first() else { return Ok(()) };
        let Some(limit) = node.get_quotas(owner).forks_per_minute else { return Ok(()) };
        let result = self.creation_rates.lock().entry(owner.clone()).or_default().try_acquire(
            forks.len() as u64,
            limit,
            Duration::from_secs(60),
        );
        result.map_err(|delay| {
            let message = format!(
                "{owner} exceeds its quota forks_per_minute={limit}; retry in {} ms",
                delay.as_millis() + 1
            );
            node.record_quota_error(ResponseError::ThrottlingQuotaExceeded, message)
        })
    }
}

/// Returns the error message for the appends of `owner`, if its tails exceed a quota.
fn describe_violation(node: &Node, owner: &str, usage: &QuotaUsage) -> Option<String> {
    let quotas = node.get_quotas(owner);
    let limits = [
        ("tails", quotas.tails, usage.tails),
        ("tail_mb", quotas.tail_mb, usage.tail_bytes.div_ceil(1 << 20)),
    ];
    limits.into_iter().find_map(|(name, limit, used)| {
        let limit = limit.filter(|&limit| used > limit)?;
        Some(format!(
            "the forks of {owner} exceed its quota {name}={limit}; drop forks or branches"
        ))
    })
}

pub(super) async fn maintain_quotas(node: Arc<Node>) {
    let controller = super::duties::get_controller(&node);
    loop {
        sleep(QUOTA_CHECK_INTERVAL).await;
        if !controller.is_leader() {
            continue;
        }
        let node = node.clone();
        let list_violations = move |catalog: &Catalog| {
            let usages = catalog.iter_quota_usages().filter(|(_, usage)| usage.tail_bytes > 0);
            usages
                .filter_map(|(owner, usage)| {
                    Some((owner.clone(), describe_violation(&node, owner, usage)?))
                })
                .collect()
        };
        controller
            .quotas
            .owners_over_quota
            .store(Arc::new(controller.read_local(list_violations).await));
        controller.quotas.creation_rates.lock().retain(|_, limiter| !limiter.is_full());
    }
}
