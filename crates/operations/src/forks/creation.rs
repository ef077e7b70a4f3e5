//! Creates a fork: one parallel query to the partitions' leaders, then one catalog entry.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_access::{AuditedAction, LogAccess, Permission, Principal};
use forklog_admission::{MemoryPermit, MemoryUse};
use forklog_api::{
    Edit, FORK_LEASE_MS, FORK_PARENT, FORK_PARTITIONS, ForkMode, PARTITIONER, Role,
    parse_partitions,
};
use forklog_cluster::protocol::PointRequest;
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{CatalogCommand, CatalogError, ForkPointBounds, NameReuse, NewFork};
use forklog_core::fork::{ExcludedTransactions, MAX_CONTINUOUS_DEPTH, Prefix, PrefixTable};
use forklog_core::{Feature, LogId, TopicId, compute_digest};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};

use super::linked_transactions::{LinkedPoints, list_linked_ends};
use super::options::ForkOptions;
use super::parent_starts::confirm_fork_starts;
use super::points::{query_points, query_prefixes};
use super::whole_transactions::{PreparedFork, prepare_whole_fork};
use crate::edits::{apply_edits, group_edits, select_exact_point};
use crate::name_reuse::{check_name_history, parse_name_reuse};
use crate::operations::Operations;
use crate::records::TargetReader;

/// A descriptor grows with the partitions in which ancestors have records that the fork reads.
const MAX_DESCRIPTOR_BYTES: usize = 1 << 20;
/// A shard learns a start that the catalog committed within one retention pass.
const RETENTION_RACE_TIMEOUT: Duration = Duration::from_secs(5);
const RETENTION_RACE_DELAY: Duration = Duration::from_millis(10);
/// The state of a creation's task and of its calls, and a point query too small for a reservation.
const CREATION_BYTES: usize = 64 << 10;
/// The requested point and its row in each copy of the command.
const CREATION_BYTES_PER_PARTITION: usize = 96;

/// Hold the result until the forks, which inherit `partition_count` partitions in total, are committed.
pub(crate) async fn reserve_creation_memory(
    access: &LogAccess,
    principal: &Principal,
    partition_count: usize,
) -> MemoryPermit {
    let byte_count = CREATION_BYTES + partition_count * CREATION_BYTES_PER_PARTITION;
    access.reserve_memory(principal, MemoryUse::ForkCreation, byte_count).await
}

/// An invalid selection counts as all partitions, and [`ForkOptions::parse`] reports it.
fn count_inherited_partitions(configs: &BTreeMap<String, String>, partition_count: u32) -> usize {
    configs
        .get(FORK_PARTITIONS)
        .and_then(|selection| parse_partitions(selection, partition_count).ok())
        .map_or(partition_count as usize, |partitions| partitions.len())
}

/// Tells a repeated request from another one for the same name.
pub(crate) fn compute_request_digest(
    principal: &Principal,
    configs: &BTreeMap<String, String>,
    edits: &[Edit],
) -> u64 {
    let compute_content_digest = || {
        u64::from_le_bytes(match edits {
            [] => compute_digest(&(&principal.name, configs)),
            // Only JSON names the fields that a record has.
            _ => compute_digest(&(&principal.name, configs, serde_json::to_string(edits).ok())),
        })
    };
    principal.attempt.get_creation_digest().unwrap_or_else(compute_content_digest)
}

pub(crate) fn check_continuous_depth(rows: &[(u32, Prefix)]) -> Result<()> {
    let get_depth = |prefix: &Prefix| prefix.merges.len() + usize::from(prefix.is_continuous);
    if rows.iter().any(|(_, prefix)| get_depth(prefix) > MAX_CONTINUOUS_DEPTH) {
        let message = format!(
            "a chain of forks has at most {MAX_CONTINUOUS_DEPTH} continuous or edited ones, dropped ancestors included; fork an ancestor that is nearer to the topic"
        );
        return Err(RequestError::new(ResponseError::PolicyViolation, message));
    }
    Ok(())
}

/// Fails if the descriptor would exceed its limit.
pub(super) fn build_prefix_table(cluster: &Cluster, rows: &[(u32, Prefix)]) -> Result<PrefixTable> {
    let mut prefixes = PrefixTable::new(rows);
    if cluster.supports(Feature::WideTransactionForks) {
        prefixes.compact_cuts();
    }
    let count_items = |count: fn(&Prefix) -> usize| rows.iter().map(|row| count(&row.1)).sum();
    let (item_count, items, remedy): (usize, _, _) = match prefixes.get_heap_size() {
        ..=MAX_DESCRIPTOR_BYTES => return Ok(prefixes),
        size if size - prefixes.get_cut_size() > MAX_DESCRIPTOR_BYTES => {
            (count_items(|p| p.tails.len() + p.merges.len()), "tails of its ancestors", "")
        }
        _ => (
            count_items(|prefix| prefix.cuts.len()),
            "parts of open transactions",
            ", or repeat the request once fewer transactions are open",
        ),
    };
    Err(RequestError::refused(format!(
        "the fork would inherit {item_count} {items}, above the limit of {MAX_DESCRIPTOR_BYTES} bytes of metadata; select fewer partitions{remedy}"
    )))
}

/// Returns the fork's ID, which is 0 with `is_dry_run`, and its partition count.
pub async fn create_fork(
    operations: &Operations,
    principal: &Principal,
    name: &str,
    partition_count: Option<u32>,
    configs: &BTreeMap<String, String>,
    is_dry_run: bool,
) -> Result<(TopicId, u32)> {
    create_edited_fork(operations, principal, name, partition_count, configs, &[], is_dry_run).await
}

/// Like [`create_fork`]. The fork shows its parent's records with `edits`.
pub(crate) async fn create_edited_fork(
    operations: &Operations,
    principal: &Principal,
    name: &str,
    partition_count: Option<u32>,
    configs: &BTreeMap<String, String>,
    edits: &[Edit],
    is_dry_run: bool,
) -> Result<(TopicId, u32)> {
    let access = &operations.access;
    match attempt_creation(access, principal, name, partition_count, configs, edits, is_dry_run)
        .await
    {
        // What an earlier attempt needed can be gone: the parent, its records, or a quota.
        Err(error) if !error.is_retriable() || error.is_not_found() => {
            Err(match access.names.resolve_name(principal, name, Permission::Inspect).await {
                Ok(_) => CatalogError::AlreadyExists.into(),
                Err(cause) if cause.is_retriable() && !cause.is_not_found() => cause,
                Err(_) => error,
            })
        }
        Err(error) => Err(error),
        Ok(created) => {
            if is_dry_run {
                let reuse = parse_name_reuse(&access.cluster, principal, configs)?;
                Box::pin(check_name_history(&access.cluster, principal, name, reuse, false))
                    .await?;
            } else {
                operations.created_forks.inc();
                access.directory.prefetch_descriptor(created.0);
            }
            Ok(created)
        }
    }
}

async fn attempt_creation(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    partition_count: Option<u32>,
    configs: &BTreeMap<String, String>,
    edits: &[Edit],
    is_dry_run: bool,
) -> Result<(TopicId, u32)> {
    let parent_name = configs[FORK_PARENT].trim();
    let sorted_edits = &group_edits(&access.cluster, edits, &[parent_name], Some(parent_name))?[0];
    // The fork copies its parent's configs, which the catalog does not validate.
    access.cluster.read_map(forklog_cluster::Freshness::Leased).await?;
    let parent =
        access.names.resolve_request_target(principal, parent_name, Permission::Use).await?;
    let parent_partition_count = parent.get_placement().partition_count;
    if let Some(count) = partition_count.filter(|&count| count != parent_partition_count) {
        let message = format!(
            "a fork's partition count is -1 or its parent's, {parent_partition_count}, but not {count}"
        );
        return Err(RequestError::new(ResponseError::InvalidPartitions, message));
    }
    if principal.get_branch().is_some() && configs.contains_key(FORK_LEASE_MS) {
        let message = format!("{FORK_LEASE_MS}: a fork in a branch has the lease of the branch");
        return Err(RequestError::invalid_config(message));
    }
    let inherited_count = count_inherited_partitions(configs, parent_partition_count);
    let _permit = reserve_creation_memory(access, principal, inherited_count).await;
    let name = principal.get_stored_name(name.into());
    let prepare_command = || async {
        let prepare = |points: LinkedPoints| {
            let parent = &parent;
            prepare_fork(access, principal, name.clone(), parent, configs, move |index, point| {
                select_exact_point(sorted_edits, index, points.select_point(parent, index, point))
            })
        };
        let mut fork = prepare_whole_fork(access, principal, &parent, prepare).await?;
        if !edits.is_empty() {
            let reader = TargetReader {
                access,
                principal,
                target: &parent,
                class: TrafficClass::Fork,
                cuts: &[],
            };
            Box::pin(apply_edits(reader, &mut fork, sorted_edits, &mut 0)).await?;
            fork.request_digest = compute_request_digest(principal, configs, edits);
        }
        let action = AuditedAction::new("fork.create", &name)
            .with_detail(format!("parent={}", parent.get_name()));
        Ok(access.guards.audit_command(
            principal,
            action,
            CatalogCommand::CreateFork(Box::new(fork)),
        ))
    };
    // Boxed, so that a creation that waits for memory is small.
    let fork_id = match is_dry_run {
        true => Box::pin(prepare_command()).await.map(|_| 0)?,
        false => Box::pin(commit_creation(access, principal, prepare_command)).await?,
    };
    Ok((fork_id, parent_partition_count))
}

/// Returns a fork of `principal` with the stored name `name`, without a parent or configs.
pub(crate) fn create_new_fork(
    cluster: &Cluster,
    principal: &Principal,
    name: String,
    prefixes: PrefixTable,
) -> NewFork {
    let (view, owner) = (cluster.gossip.get_view(), principal.get_owner_name());
    NewFork {
        name,
        parent_id: 0,
        expected_partition_count: None,
        owner: owner.into(),
        owner_id: principal.get_owner_id(),
        is_created_by_admin: principal.role == Role::Admin,
        max_live_forks: cluster.get_quotas(owner).live_forks,
        branch_id: principal.get_branch().map(|branch| branch.id),
        created_at_ms: view.clock.get_append_time_ms(),
        lease_ms: -1,
        requires_idempotence: None,
        configs: Vec::new(),
        request_digest: 0,
        prefixes,
        name_reuse: NameReuse::Refused,
        highest_term: view.get_highest_term(),
        edit_layer: None,
        excluded_transactions: None,
        max_trimmed_time_ms: None,
    }
}

/// Refuses a fork whose `partitions` are served by nodes with a long backlog.
fn check_backlogs(
    access: &LogAccess,
    principal: &Principal,
    parent: &Target,
    partitions: &[u32],
) -> Result<()> {
    let (cluster, placement) = (&access.cluster, parent.get_placement());
    let routes = cluster.create_routes(principal.is_agent() || cluster.config.is_replay_node());
    let find_nodes = |&partition: &u32| {
        [
            routes.find_leader(&placement, LogId { owner_id: placement.root_id, partition }),
            routes
                .view
                .get_shard(routes.map.shard_table.get_shard_id(&placement, partition))
                .leader,
        ]
    };
    access.admission.backlogs.admit_fork(principal.key, partitions.iter().map(find_nodes))
}

/// Confirms the fork points that `configs` select in `parent`. `select_point` can replace that of
/// each partition.
pub(crate) async fn prepare_fork(
    access: &LogAccess,
    principal: &Principal,
    name: String,
    parent: &Target,
    configs: &BTreeMap<String, String>,
    select_point: impl Fn(u32, PointRequest) -> PointRequest,
) -> Result<PreparedFork> {
    let parent_partition_count = parent.get_placement().partition_count;
    let options =
        ForkOptions::parse(&access.cluster, principal, configs, parent_partition_count).await?;
    check_backlogs(access, principal, parent, &options.partitions)?;
    let default_point = match options.mode {
        ForkMode::Severed => options.timestamp.map_or(PointRequest::End, PointRequest::Timestamp),
        ForkMode::Continuous => PointRequest::Continuous,
    };
    let get_point = |partition| {
        options.offsets.get(partition).map_or(default_point, |&offset| PointRequest::Offset(offset))
    };
    let points: Vec<_> = options
        .partitions
        .iter()
        .map(|partition| (*partition, select_point(*partition, get_point(partition))))
        .collect();
    let linked_ends = list_linked_ends(&access.cluster, parent, &points);
    let rows = query_points(access, principal, parent, &points, (options.history_ms, true)).await?;
    check_continuous_depth(&rows)?;
    let prefixes = build_prefix_table(&access.cluster, &rows)?;
    let inherited = parent.get_key_placement(&access.cluster.map.load()).partitioner;
    let partitioner =
        options.partitioner.or(inherited).map(|value| (PARTITIONER.into(), value.to_string()));
    let fork = NewFork {
        parent_id: parent.get_id(),
        expected_partition_count: Some(parent_partition_count),
        lease_ms: options.lease_ms,
        requires_idempotence: options.requires_idempotence,
        configs: options
            .stored_configs
            .into_iter()
            .chain(partitioner)
            .chain(parent.iter_inherited_configs())
            .collect(),
        name_reuse: parse_name_reuse(&access.cluster, principal, configs)?,
        request_digest: compute_request_digest(principal, configs, &[]),
        excluded_transactions: ExcludedTransactions::from_rows(&rows),
        max_trimmed_time_ms: find_max_trimmed_time(&rows),
        ..create_new_fork(&access.cluster, principal, name, prefixes)
    };
    Ok(PreparedFork::new(fork, &rows, linked_ends))
}

/// See [`NewFork::max_trimmed_time_ms`].
fn find_max_trimmed_time(rows: &[(u32, Prefix)]) -> Option<i64> {
    let prefixes = rows.iter().map(|(_, prefix)| prefix);
    let mut partial = prefixes.filter(|p| p.start > 0 || p.start_timestamp.is_some()).peekable();
    partial.peek()?;
    partial.try_fold(0, |time_ms, prefix| Some(prefix.max_trimmed_time_ms?.max(time_ms)))
}

/// Returns how far the topics of `forks` can be trimmed without moving a fork point that is a time.
async fn query_fork_point_bounds(
    access: &LogAccess,
    principal: &Principal,
    forks: &[NewFork],
) -> Result<Vec<ForkPointBounds>> {
    let (map, mut bounds) = (access.cluster.map.load_full(), Vec::new());
    for fork in forks {
        let (mut partitions, mut timestamp) = (Vec::new(), None);
        fork.prefixes.visit_rows(|partition, prefix| {
            partitions.extend(prefix.end_timestamp.map(|_| partition));
            timestamp = timestamp.or(prefix.end_timestamp);
        });
        let Some((topic, timestamp)) = map.get_topic_by_id(fork.parent_id).zip(timestamp) else {
            continue;
        };
        let (parent, point) =
            (Target::Topic(topic.clone()), PointRequest::BeforeTimestamp(timestamp));
        let rows = query_prefixes(access, principal, &parent, partitions, point).await?;
        let min_offsets = rows.iter().map(|(partition, prefix)| (*partition, prefix.end)).collect();
        bounds.push(ForkPointBounds { topic_id: fork.parent_id, timestamp, min_offsets });
    }
    Ok(bounds)
}

/// Commits the creation of a fork or branch, and returns its ID.
pub(crate) async fn commit_creation<F: Future<Output = Result<CatalogCommand>>>(
    access: &LogAccess,
    principal: &Principal,
    prepare_command: impl Fn() -> F,
) -> Result<TopicId> {
    let deadline = Instant::now() + RETENTION_RACE_TIMEOUT;
    let (mut bounds, mut attempt_count) = (Vec::new(), 0);
    loop {
        attempt_count += 1;
        let command = prepare_command().await?.with_fork_point_bounds(bounds);
        let forks = command.list_new_forks().to_vec();
        let committed = commit_command(&access.cluster, TrafficClass::Fork, command).await?;
        match committed.result {
            Ok(id) if committed.has_proposed_starts => return Ok(id),
            // The next query sees the new start, and refuses an explicit offset with the new range.
            Err(CatalogError::BelowStart { .. })
                if attempt_count == 1 || Instant::now() < deadline =>
            {
                sleep(RETENTION_RACE_DELAY).await;
                bounds = query_fork_point_bounds(access, principal, &forks).await?;
            }
            Err(CatalogError::BelowStart { partition, .. }) => {
                return Err(RequestError::timed_out(format!(
                    "the start of partition {partition} keeps advancing near the fork point or a copied offset; retry"
                )));
            }
            result => {
                let id = result?;
                let confirmations = forks
                    .iter()
                    .map(|fork| confirm_fork_starts(access, principal, &fork.name, Some(fork)));
                try_join_all(Vec::from_iter(confirmations)).await?;
                return Ok(id);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_valid_selection_reduces_the_partition_count() {
        assert_eq!(count_inherited_partitions(&BTreeMap::new(), 2000), 2000);
        for (selection, expected_count) in [("0", 1), ("0-9,20", 11), ("", 2000), ("2000", 2000)] {
            let configs = BTreeMap::from([(FORK_PARTITIONS.to_owned(), selection.to_owned())]);
            assert_eq!(count_inherited_partitions(&configs, 2000), expected_count, "{selection:?}");
        }
    }
}
