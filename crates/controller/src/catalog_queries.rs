//! Confirmed reads of the catalog's branches, quota usage and audit log.

use std::collections::BTreeMap;

use bytes::Bytes;
use forklog_api::{BRANCH_SEPARATOR, BranchPage, BranchSummary, ForkMode};
use forklog_cluster::protocol::{
    CatalogQuery, CheckAdminLogin, CheckNameHistory, CheckNameNotReused, DescribeBranch,
    FindBranch, FindBranchPoint, FindDroppedBranches, GetCopiedOffsets, GetMapVersion,
    GetQuotaUsage, GetStartOffsets, GetStartedPromotion, GetUserVersion, GroupOffsets,
    HasOtherName, HasUnfinishedStop, ListAuditEvents, ListBranches, ListInexactSources,
    ListRevokedPromotions, ListStartedPromotions, respond_now,
};
use forklog_core::catalog::{BranchEntry, Catalog, ForkScope, NameRequest};
use forklog_core::decode;
use forklog_core::fork::CopiedOffset;
use forklog_groups::PartitionId;
use forklog_logs::get_mode;

const MAX_PAGE_SIZE: usize = 1000;
/// A page of branches ends once it names this many topics.
const MAX_TOPICS_PER_PAGE: usize = 10_000;

pub(crate) fn answer_query(catalog: &Catalog, query: CatalogQuery, now_ms: i64) -> Bytes {
    match query {
        CatalogQuery::FindBranch(request) => respond_now(request, |FindBranch { name }| {
            Ok(catalog.get_branch(&name).map(|entry| entry.branch.clone()))
        }),
        CatalogQuery::FindDroppedBranches(request) => {
            respond_now(request, |FindDroppedBranches { mut branch_ids }| {
                // A forced recovery revokes a credential by clearing its hash.
                let is_revoked = |entry: &BranchEntry| entry.branch.password_hash.0.is_empty();
                branch_ids.retain(|&id| catalog.get_branch_by_id(id).is_none_or(is_revoked));
                Ok(branch_ids)
            })
        }
        CatalogQuery::DescribeBranch(request) => {
            respond_now(request, |DescribeBranch { scope, name }| {
                let entry =
                    catalog.get_branch(&name).filter(|entry| scope.contains_branch(&entry.branch));
                Ok(entry.map(|entry| summarize_branch(catalog, entry, now_ms)))
            })
        }
        CatalogQuery::ListBranches(request) => {
            respond_now(request, |ListBranches { scope, after_name, limit }| {
                Ok(list_branches(catalog, &scope, &after_name, limit as usize, now_ms))
            })
        }
        CatalogQuery::GetCopiedOffsets(request) => {
            respond_now(request, |request| Ok(get_copied_offsets(catalog, request)))
        }
        CatalogQuery::FindBranchPoint(request) => {
            respond_now(request, |FindBranchPoint { time_ms, topic_ids }| {
                Ok(catalog.get_branch_points().find_point(time_ms, |id| topic_ids.contains(&id)))
            })
        }
        CatalogQuery::CheckNameNotReused(request) => {
            respond_now(request, |CheckNameNotReused { origin, name }| {
                Ok((catalog.check_name_not_reused(&origin, name), catalog.get_index()))
            })
        }
        CatalogQuery::CheckAdminLogin(request) => {
            respond_now(request, |CheckAdminLogin { origin }| {
                Ok((catalog.check_admin_login(origin), catalog.get_index()))
            })
        }
        CatalogQuery::ListInexactSources(request) => {
            respond_now(request, |ListInexactSources { shard_id, after_id }| {
                Ok(catalog.list_inexact_sources(shard_id, after_id))
            })
        }
        CatalogQuery::GetStartedPromotion(request) => {
            respond_now(request, |GetStartedPromotion { fork_id }| {
                Ok(catalog.get_started_promotion(fork_id).cloned())
            })
        }
        CatalogQuery::ListStartedPromotions(request) => {
            respond_now(request, |ListStartedPromotions { fork_name }| {
                Ok(catalog.list_started_promotions(&fork_name))
            })
        }
        CatalogQuery::ListRevokedPromotions(request) => {
            respond_now(request, |ListRevokedPromotions { sender_name, after_index }| {
                Ok(catalog.list_revoked_promotions(&sender_name, after_index))
            })
        }
        CatalogQuery::GetStartOffsets(request) => {
            respond_now(request, |GetStartOffsets { topic_id }| {
                Ok(catalog.get_start_offsets(topic_id).to_vec())
            })
        }
        CatalogQuery::CheckNameHistory(request) => respond_now(request, |request| {
            let CheckNameHistory { ref name, branch_id, ref owner, reuse, is_topic } = request;
            let request = NameRequest { name, branch_id, owner: owner.as_deref(), reuse, is_topic };
            Ok(catalog.check_name_history(request).map(drop)?)
        }),
        CatalogQuery::HasOtherName(request) => {
            respond_now(request, |HasOtherName { log_id, name }| {
                Ok(catalog.has_other_name(log_id, &name))
            })
        }
        CatalogQuery::HasUnfinishedStop(request) => {
            respond_now(request, |HasUnfinishedStop { fork_ids }| {
                let mut forks = fork_ids.iter().filter_map(|id| catalog.get_fork_by_id(*id));
                Ok(forks.any(|fork| catalog.is_stop_unfinished(fork)))
            })
        }
        CatalogQuery::GetMapVersion(request) => {
            respond_now(request, |GetMapVersion| Ok(catalog.get_map().version))
        }
        CatalogQuery::GetUserVersion(request) => respond_now(request, |GetUserVersion { name }| {
            Ok(catalog.get_map().users.get(&name).map(|user| user.version))
        }),
        CatalogQuery::GetQuotaUsage(request) => {
            respond_now(request, |GetQuotaUsage { owner }| Ok(catalog.get_quota_usage(&owner)))
        }
        CatalogQuery::ListAuditEvents(request) => {
            respond_now(request, |ListAuditEvents { after_sequence, limit }| {
                Ok(catalog
                    .list_audit_events(after_sequence, (limit as usize).clamp(1, MAX_PAGE_SIZE)))
            })
        }
    }
}

fn summarize_branch(catalog: &Catalog, entry: &BranchEntry, now_ms: i64) -> BranchSummary {
    let branch = &entry.branch;
    let names = catalog
        .iter_branch_forks(branch.id)
        .filter_map(|fork| fork.descriptor.name.split_once(BRANCH_SEPARATOR));
    let mut topics: Vec<_> = names.map(|(_, topic)| topic.to_owned()).collect();
    topics.sort();
    let mut modes = catalog.iter_branch_forks(branch.id).map(|fork| get_mode(&fork.descriptor));
    BranchSummary {
        name: branch.name.clone(),
        id: branch.id,
        owner: branch.owner.clone(),
        parent: branch.parent.as_ref().map(|(_, name)| name.clone()),
        topics,
        mode: modes.find(|&mode| mode == ForkMode::Continuous).unwrap_or_default(),
        copied_group_count: entry.copied_offsets.len() as u32,
        point_time_ms: branch.point_time_ms,
        rerun_topics: branch.rerun_topics.clone(),
        uncommitted_record_count: branch.uncommitted_record_count,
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
    GetCopiedOffsets { branch_id, group_id, includes_missing }: GetCopiedOffsets,
) -> GroupOffsets {
    let Some(entry) = catalog.get_branch_by_id(branch_id) else { return GroupOffsets::new() };
    let forks = catalog.iter_branch_forks(branch_id).map(|fork| &fork.descriptor);
    let forks = BTreeMap::from_iter(forks.map(|fork| (fork.parent_id, fork)));
    let translate = |mut copied: CopiedOffset| {
        copied.partition.topic_id = forks.get(&copied.partition.topic_id)?.id;
        Some((copied.partition, copied))
    };
    let includes_missing = includes_missing && entry.branch.reads_missing_partitions();
    let partitions = forks.values().filter(|_| includes_missing).flat_map(|fork| {
        (0..fork.placement.partition_count).map(|index| PartitionId { topic_id: fork.id, index })
    });
    let groups = match &group_id {
        Some(group_id) => entry.copied_offsets.range::<String, _>(group_id..=group_id),
        None => entry.copied_offsets.range::<String, _>(..),
    };
    let decode_group = |(group_id, bytes): (&String, &Bytes)| {
        let offsets: Vec<_> = decode(bytes).expect("the branch's creation encoded them");
        let mut all_offsets =
            BTreeMap::from_iter(partitions.clone().map(|id| (id, CopiedOffset::new(id, 0))));
        all_offsets.extend(offsets.into_iter().filter_map(translate));
        (group_id.clone(), all_offsets.into_values().collect())
    };
    groups.map(decode_group).collect()
}
