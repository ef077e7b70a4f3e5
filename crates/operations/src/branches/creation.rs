//! Creates a branch: the fork points of all its topics in parallel, then one catalog entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use forklog_access::{
    AuditedAction, LogAccess, NameResolver, Permission, Principal, Security, check_name,
    check_patterns,
};
use forklog_api::{
    BRANCH_SEPARATOR, BRANCH_USER_PREFIX, BranchOptions, BranchSummary, CreatedBranch, Credential,
    FORK_HISTORY_MS, FORK_LEASE_MS, FORK_MODE, FORK_OFFSETS, FORK_PROMOTE_ENABLE, FORK_TIMESTAMP,
    MAX_MESSAGE_BYTES, MESSAGE_TIMESTAMP_AFTER_MAX_MS, NAME_REUSE, Role, Secret,
    format_fork_offsets, is_relative_time, parse_time,
};
use forklog_cluster::protocol::{FindBranch, TopicKey};
use forklog_cluster::{Cluster, RequestError, Result, TrafficClass, commit_command};
use forklog_core::catalog::{
    Branch, CatalogCommand, CatalogError, MAX_FORKS_PER_BRANCH, NameReuse, NewBranch, NewFork,
    TopicConfig,
};
use forklog_core::fork::PrefixTable;
use forklog_core::{Feature, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use futures::{StreamExt, TryStreamExt};
use tokio::time::{Instant, sleep};

use super::group_offsets::{encode_copied_offsets, query_current_offsets};
use super::linked_outputs::{check_linked_outputs, list_incomplete_copies};
use super::management::describe_branch;
use super::rerun::{
    add_missing_offsets, check_edits_follow_offsets, check_rerun_options,
    count_uncommitted_records, encode_unread_input_offsets, is_rerun_topic,
};
use super::start::BranchStart;
use super::transactions::WholeBranch;
use crate::edits::{IndexedEdit, apply_edits, group_edits, select_exact_point};
use crate::forks::{
    LinkedPoints, PreparedFork, commit_creation, confirm_fork_starts, create_new_fork,
    prepare_fork, prepare_linked_forks, reserve_creation_memory,
};
use crate::records::TargetReader;
use crate::topics::DELETION_TIMEOUT;

const CLOSURE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const CONCURRENT_POINT_QUERIES: usize = 16;
/// The fork descriptors of a branch are one Raft entry.
const MAX_BRANCH_BYTES: usize = 2 << 20;

fn list_fork_configs(
    options: &BranchOptions,
    (topic, parent): (&str, &Target),
    mut timestamp: Option<i64>,
    now_ms: i64,
) -> BTreeMap<String, String> {
    let (mut history_ms, mut mode) = (options.history_ms, options.mode.clone());
    if is_rerun_topic(options, topic) {
        // The fork point is the present, but the history counts from the branch point.
        let age_ms = timestamp.take().map_or(0, |time_ms| (now_ms - time_ms).max(0));
        history_ms = history_ms.map(|ms| if ms < 0 { ms } else { ms.saturating_add(age_ms) });
    } else if !options.rerun_topics.is_empty() {
        mode = None;
    }
    let configs = [
        (FORK_OFFSETS, options.offsets.get(topic).map(format_fork_offsets)),
        (FORK_TIMESTAMP, timestamp.map(|timestamp| timestamp.to_string())),
        (FORK_HISTORY_MS, history_ms.map(|history_ms| history_ms.to_string())),
        (FORK_LEASE_MS, options.lease_ms.map(|lease_ms| lease_ms.to_string())),
        (FORK_MODE, mode),
        (NAME_REUSE, options.reuse_name.map(|reuse_name| reuse_name.to_string())),
        (FORK_PROMOTE_ENABLE, parent.accepts_promotions().then(|| true.to_string())),
    ];
    configs.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect()
}

async fn find_parent(
    cluster: &Cluster,
    principal: &Principal,
    options: &BranchOptions,
) -> Result<Option<BranchSummary>> {
    let own_name = principal.get_branch().map(|branch| &branch.name);
    match (own_name, &options.parent) {
        (Some(own_name), Some(name)) if own_name != name => Err(RequestError::invalid_config(
            format!("the credential of the branch {own_name} can only branch {own_name}"),
        )),
        (Some(name), _) | (None, Some(name)) => {
            describe_branch(cluster, principal, name).await.map(Some)
        }
        (None, None) if principal.attempt.expected_id.is_some() => {
            Err(RequestError::invalid_request("the expected ID needs a parent branch"))
        }
        (None, None) => Ok(None),
    }
}

fn select_topics<'a>(
    options: &'a BranchOptions,
    parent: Option<&'a BranchSummary>,
) -> Result<BTreeSet<&'a String>> {
    let topics = parent
        .filter(|_| options.topics.is_empty())
        .map_or(&options.topics, |parent| &parent.topics);
    let topics = BTreeSet::from_iter(topics.iter().chain(&options.rerun_topics));
    if !(1..=MAX_FORKS_PER_BRANCH).contains(&topics.len()) {
        return Err(RequestError::invalid_config(format!(
            "a branch has 1 to {MAX_FORKS_PER_BRANCH} topics, but not {}",
            topics.len()
        )));
    }
    topics.iter().try_for_each(|topic| check_name(topic))?;
    match options.offsets.keys().find(|topic| !topics.contains(topic)) {
        Some(topic) => Err(RequestError::invalid_config(format!(
            "offsets names {topic:.249}, which is not among the topics"
        ))),
        None => Ok(topics),
    }
}

/// Returns what each of `topics` denotes in `parent`, or outside any branch.
async fn resolve_parents<'a>(
    names: &NameResolver,
    principal: &Principal,
    topics: BTreeSet<&'a String>,
    parent: Option<&BranchSummary>,
) -> Result<Vec<(&'a String, Target)>> {
    let resolve = |topic: &'a String| {
        let name = match parent.filter(|_| principal.get_branch().is_none()) {
            Some(parent) => format!("{}{BRANCH_SEPARATOR}{topic}", parent.name),
            None => topic.clone(),
        };
        let resolution = names.resolve(principal, TopicKey::Name(name), Permission::Use);
        async move {
            match resolution.await? {
                // The parent was dropped, and its name was used again.
                Target::Fork { descriptor, .. }
                    if descriptor.branch_id != parent.map(|parent| parent.id) =>
                {
                    Err(RequestError::from(CatalogError::ParentNotFound))
                }
                target => Ok((topic, target)),
            }
        }
    };
    futures::future::try_join_all(Vec::from_iter(topics.into_iter().map(resolve))).await
}

/// A relative time means one instant for all topics.
async fn resolve_timestamp(cluster: &Cluster, options: &BranchOptions) -> Result<Option<i64>> {
    let Some(time) = &options.timestamp else { return Ok(None) };
    let now_ms = cluster.read_current_time_ms(is_relative_time(&time.0)).await?;
    parse_time(&time.0, now_ms)
        .map(Some)
        .map_err(|error| RequestError::invalid_config(format!("{FORK_TIMESTAMP}: {error}")))
}

async fn prepare_forks(
    access: &LogAccess,
    principal: &Principal,
    options: &BranchOptions,
    parents: &[(&String, Target)],
    (start, linked_points): (&BranchStart, LinkedPoints),
    timestamp: Option<i64>,
    edits: &[Vec<IndexedEdit<'_>>],
) -> Result<Vec<PreparedFork>> {
    let (now_ms, linked_points) = (access.cluster.get_current_time_ms(), &linked_points);
    let preparations = parents.iter().zip(edits).map(|((topic, parent), edits)| async move {
        let name = format!("{}{BRANCH_SEPARATOR}{topic}", options.name);
        let result = prepare_fork(
            access,
            principal,
            name,
            parent,
            &list_fork_configs(options, (topic, parent), start.point_time_ms.or(timestamp), now_ms),
            |partition, point| {
                let point = start.select_fork_point(options, (topic, parent), partition, point);
                select_exact_point(
                    edits,
                    partition,
                    linked_points.select_point(parent, partition, point),
                )
            },
        )
        .await
        .and_then(|mut prepared| {
            start.apply_cuts(&access.cluster, options, topic, &mut prepared.fork).map(|()| prepared)
        });
        result.map_err(|error| RequestError {
            message: format!("{topic}: {}", error.message),
            ..error
        })
    });
    let mut forks =
        futures::stream::iter(Vec::from_iter(preparations)).buffered(CONCURRENT_POINT_QUERIES);
    let (mut prepared, mut byte_count) = (Vec::new(), 0);
    while let Some(fork) = forks.try_next().await? {
        byte_count += fork.fork.prefixes.get_heap_size();
        if byte_count > MAX_BRANCH_BYTES {
            let message =
                format!("the fork points exceed {MAX_BRANCH_BYTES} bytes; select fewer topics");
            return Err(RequestError::refused(message));
        }
        prepared.push(fork);
    }
    start.check_offsets_are_inherited(options, parents, &prepared)?;
    Ok(prepared)
}

pub(crate) async fn create_branch(
    access: &Arc<LogAccess>,
    principal: &Principal,
    options: BranchOptions,
) -> Result<CreatedBranch> {
    let name = &options.name;
    check_name(name)?;
    check_patterns(options.copy_groups.iter())?;
    check_rerun_options(&access.cluster, &options)?;
    let user_name = format!("{BRANCH_USER_PREFIX}{name}");
    let (credential, password_hash) = access
        .security
        .create_credential(TrafficClass::Fork, (user_name, Role::Agent), options.password.clone())
        .await?;
    let result = commit_branch(access, principal, &options, password_hash).await;
    // The expected ID is the parent's, and not that of the new branch.
    let principal = &mut principal.clone();
    principal.attempt.expected_id = None;
    match result {
        Err(error) if error.is(ResponseError::TopicAuthorizationFailed) => return Err(error),
        // What an earlier attempt needed can be gone: a parent, its records, or a quota.
        Err(error) => {
            let query = FindBranch { name: name.clone() };
            let Some(branch) = access.cluster.query_catalog(query).await? else {
                return Err(error);
            };
            if !has_credential(&access.security, &branch, &credential).await {
                return Err(CatalogError::BranchExists.into());
            }
            for topic in describe_branch(&access.cluster, principal, name).await?.topics {
                let fork_name = format!("{name}{BRANCH_SEPARATOR}{topic}");
                confirm_fork_starts(access, principal, &fork_name, None).await?;
            }
        }
        Ok(_) => {}
    }
    Ok(CreatedBranch {
        branch: describe_branch(&access.cluster, principal, name).await?,
        credential,
    })
}

async fn has_credential(security: &Security, branch: &Branch, credential: &Credential) -> bool {
    let Ok(hash) = branch.password_hash.0.parse() else { return false };
    security.verify_password(TrafficClass::Fork, &hash, &credential.password.0).await
}

async fn commit_branch(
    access: &Arc<LogAccess>,
    principal: &Principal,
    options: &BranchOptions,
    password_hash: Secret,
) -> Result<TopicId> {
    let name = &options.name;
    let parent = find_parent(&access.cluster, principal, options).await?;
    let topics = select_topics(options, parent.as_ref())?;
    let detail =
        format!("topics={}", Vec::from_iter(topics.iter().map(|topic| topic.as_str())).join(","));
    let detail = parent.as_ref().map_or(String::new(), |parent| format!("parent={} ", parent.name))
        + &detail;
    let parents = resolve_parents(&access.names, principal, topics, parent.as_ref()).await?;
    let topics = Vec::from_iter(parents.iter().map(|(topic, _)| topic.as_str()));
    let edits = group_edits(&access.cluster, &options.edits, &topics, None)?;
    let targets = Vec::from_iter(parents.iter().map(|(_, target)| target));
    let partition_count =
        targets.iter().map(|target| target.get_placement().partition_count as usize).sum();
    let _permit = reserve_creation_memory(access, principal, partition_count).await;
    let (timestamp, patterns) =
        (resolve_timestamp(&access.cluster, options).await?, &options.copy_groups);
    let query_offsets =
        || query_current_offsets(access, principal, parent.as_ref(), &targets, patterns);
    let start = match timestamp.filter(|_| !patterns.is_empty()) {
        Some(time_ms) => {
            BranchStart::query_branch_point(access, principal, options, &parents, time_ms).await?
        }
        // Before the fork points, so that the branch has the output of all input below these offsets.
        None => BranchStart::from_current_offsets(
            query_offsets().await?.merge_groups(principal, patterns),
        ),
    };
    let prepare = |points| {
        prepare_forks(access, principal, options, &parents, (&start, points), timestamp, &edits)
    };
    let query_forks = || prepare_linked_forks(&access.cluster, prepare);
    let prepare_command = || async {
        let incomplete_ids =
            Box::pin(list_incomplete_copies(&access.cluster, options, &targets)).await?;
        let (mut forks, mut groups) = (query_forks().await?, start.groups.clone());
        // A group can have processed the deleted input after the query of its output's fork point.
        // The catalog refuses the command if a later deletion passes these offsets too.
        if let Some(raised_groups) = start.skip_deleted_input(forks.iter().map(|p| &p.fork)) {
            groups = raised_groups;
            forks = query_forks().await?;
        }
        let mut forks = if forks.iter().any(PreparedFork::has_transactions) {
            let patterns = if start.point_time_ms.is_some() { &[][..] } else { patterns };
            let branch = WholeBranch { access, principal, parents: &targets, patterns };
            Box::pin(branch.prepare_again(forks, &mut groups, query_offsets, query_forks)).await?
        } else {
            Vec::from_iter(forks.into_iter().map(|prepared| prepared.fork))
        };
        Box::pin(check_linked_outputs(
            &access.cluster,
            options,
            (&targets, &forks),
            &groups,
            &incomplete_ids,
        ))
        .await?;
        let inputs = topics.iter().zip(&forks).filter(|(topic, _)| is_rerun_topic(options, topic));
        let (rerun_topics, inputs): (Vec<_>, Vec<_>) =
            inputs.map(|(topic, fork)| (topic.to_string(), fork)).unzip();
        add_missing_offsets(&mut groups, &inputs);
        let uncommitted_record_count =
            (!inputs.is_empty()).then(|| count_uncommitted_records(&start, &groups, &inputs));
        let copied_offsets = encode_copied_offsets(&groups)?;
        let input_offsets = encode_unread_input_offsets(
            &start.end_offsets,
            &groups,
            inputs.iter().map(|fork| (fork.parent_id, &fork.prefixes)),
        )
        .filter(|_| access.cluster.supports(Feature::RetainedRerunInputs));
        let mut edit_bytes = 0;
        for (index, fork) in forks.iter_mut().enumerate() {
            if !edits[index].is_empty() {
                check_edits_follow_offsets(&groups, fork.parent_id, &edits[index])?;
                let (target, class) = (&parents[index].1, TrafficClass::Fork);
                let reader = TargetReader { access, principal, target, class, cuts: &[] };
                Box::pin(apply_edits(reader, fork, &edits[index], &mut edit_bytes)).await?;
            }
        }
        let branch = Branch {
            id: 0,
            has_reused_name: false,
            descends_from_rerun: false,
            name: name.clone(),
            owner: principal.get_owner_name().into(),
            owner_id: principal.get_owner_id(),
            parent: parent.as_ref().map(|parent| (parent.id, parent.name.clone())),
            created_at_ms: forks[0].created_at_ms,
            password_hash: password_hash.clone(),
            point_time_ms: start.point_time_ms,
            rerun_topics,
            uncommitted_record_count,
        };
        let branch = NewBranch {
            branch,
            lease_ms: forks[0].lease_ms,
            name_reuse: forks[0].name_reuse,
            copied_offsets,
            input_offsets,
            forks,
        };
        let action = AuditedAction::new("branch.create", name).with_detail(detail.clone());
        Ok(access.guards.audit_command(
            principal,
            action,
            CatalogCommand::CreateBranch(Box::new(branch)),
        ))
    };
    commit_creation(access, principal, prepare_command).await
}

/// Creates a topic that only the branch of `principal` has. Returns its ID.
pub(crate) async fn create_private_topic(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    name_reuse: NameReuse,
    partition_count: u32,
    config: &TopicConfig,
) -> Result<TopicId> {
    let name = principal.get_stored_name(name.into());
    let configs = [
        config.max_batch_bytes.map(|size| (MAX_MESSAGE_BYTES.into(), size.to_string())),
        config
            .max_timestamp_lead_ms
            .map(|lead_ms| (MESSAGE_TIMESTAMP_AFTER_MAX_MS.into(), lead_ms.to_string())),
        config
            .key_placement
            .partitioner
            .map(|value| (forklog_api::PARTITIONER.into(), value.to_string())),
        config.accepts_promotions.then(|| (FORK_PROMOTE_ENABLE.into(), true.to_string())),
    ];
    let fork = NewFork {
        name_reuse,
        requires_idempotence: config.requires_idempotence,
        configs: configs.into_iter().flatten().chain(config.kafka_configs.clone()).collect(),
        ..create_new_fork(&access.cluster, principal, name.clone(), PrefixTable::new(&[]))
    };
    let command = CatalogCommand::CreatePrivateTopic { fork: Box::new(fork), partition_count };
    let action = AuditedAction::new("fork.create", &name)
        .with_detail(format!("partitions={partition_count}"));
    let command = access.guards.audit_command(principal, action, command);
    let deadline = Instant::now() + DELETION_TIMEOUT;
    loop {
        match commit_command(&access.cluster, TrafficClass::Fork, command.clone()).await?.result {
            // The shards of its predecessor have not all reported their end offsets.
            Err(CatalogError::BeingDeleted) if Instant::now() < deadline => {
                sleep(CLOSURE_POLL_INTERVAL).await
            }
            result => return Ok(result?),
        }
    }
}
