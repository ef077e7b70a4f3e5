//! Creates, alters and deletes topics, and drops forks.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_access::{AuditedAction, LogAccess, Permission, Principal, check_reference};
use forklog_admission::{FORK_USAGE_HINT, MAX_NAMED_FORK_COUNT, name_largest_forks};
use forklog_api::{
    CLEANUP_POLICY, COMPRESSION_TYPE, MAX_MESSAGE_BYTES, MESSAGE_TIMESTAMP_AFTER_MAX_MS,
    MESSAGE_TIMESTAMP_BEFORE_MAX_MS, MESSAGE_TIMESTAMP_TYPE, NAME_REUSE, PARTITIONER,
    PRODUCER_IDEMPOTENCE_REQUIRED, RETENTION_BYTES, RETENTION_MS,
};
use forklog_cluster::protocol::TopicKey;
use forklog_cluster::{
    Cluster, RequestError, Result, TrafficClass, commit_command, enforce_map,
    find_side_without_map, wait_for_map_everywhere,
};
use forklog_core::catalog::{CatalogCommand, CatalogError, NameReuse, TopicConfig};
use forklog_core::{Feature, NodeId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_logs::Target;
use tokio::time::{sleep, timeout};

use crate::branches::{create_private_topic, record_topic_deletion};
use crate::compaction_configs::{COMPACTION_CONFIGS, abort_earlier_passes};
use crate::forks::{confirm_topic_starts, measure_forks};
use crate::kafka_configs::{check_compaction_lags, is_legacy_default};
use crate::name_reuse::{check_name_history, parse_name_reuse};
use crate::topic_configs::set_config;

const MAX_PARTITION_COUNT: u32 = 100_000;
/// A refusal names no fork if their measurement takes longer.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const DELETION_TIMEOUT: Duration = Duration::from_secs(10);
/// The configs that any node applies to an append or copies into a fork, by its own map.
const APPEND_CONFIGS: [&str; 8] = [
    CLEANUP_POLICY,
    COMPRESSION_TYPE,
    MAX_MESSAGE_BYTES,
    MESSAGE_TIMESTAMP_AFTER_MAX_MS,
    MESSAGE_TIMESTAMP_BEFORE_MAX_MS,
    MESSAGE_TIMESTAMP_TYPE,
    PARTITIONER,
    PRODUCER_IDEMPOTENCE_REQUIRED,
];

pub(crate) fn check_partition_count(partition_count: u32) -> Result<()> {
    if !(1..=MAX_PARTITION_COUNT).contains(&partition_count) {
        let message =
            format!("a topic has 1 to {MAX_PARTITION_COUNT} partitions, but not {partition_count}");
        return Err(RequestError::new(ResponseError::InvalidPartitions, message));
    }
    Ok(())
}

pub(crate) async fn change_map(cluster: &Cluster, command: CatalogCommand) -> Result<TopicId> {
    let committed = commit_command(cluster, TrafficClass::Production, command).await?;
    wait_for_map_everywhere(cluster, committed.map_version).await;
    Ok(committed.result?)
}

/// Adds the largest forks that `principal` can see to a refusal for disk space.
async fn explain_disk_refusal<T>(
    cluster: &Cluster,
    principal: &Principal,
    result: Result<T>,
) -> Result<T> {
    let error = match result {
        Err(error) if error.message.contains(FORK_USAGE_HINT) => error,
        result => return result,
    };
    let usages = measure_forks(cluster, principal, None, MAX_NAMED_FORK_COUNT);
    let usages = timeout(MEASUREMENT_TIMEOUT, usages).await.ok().and_then(Result::ok);
    Err(name_largest_forks(error, &usages.unwrap_or_default()))
}

/// Resolves the target of a change.
async fn resolve_managed_target(
    access: &LogAccess,
    principal: &Principal,
    key: TopicKey,
) -> Result<Target> {
    let name = match &key {
        TopicKey::Name(name) => principal.create_log_subject(name),
        TopicKey::Id(_) => None,
    };
    let resolve = || access.names.resolve(principal, key.clone(), Permission::Manage);
    let result = access.confirmer.resolve_on_confirmed_map(principal, resolve).await;
    let target = access.guards.commit_refusal(principal, TrafficClass::Fork, name, result).await?;
    // The command itself is checked against the connection's last response.
    if principal.attempt.handshake_index.is_some() {
        access.guards.check_name_not_reused(principal, &target).await?;
    }
    Ok(target)
}

/// Until the upgrade is complete, a config that is set to its default reads back as unset.
fn omit_unsupported_fields(cluster: &Cluster, config: &mut TopicConfig) {
    if !cluster.supports(Feature::ExplicitDefaults) {
        config.explicit_defaults.clear();
    }
    if !cluster.supports(Feature::KafkaConfigs) {
        config.kafka_configs.retain(|name, value| !is_legacy_default(name, value));
    }
}

fn check_config(access: &LogAccess, config: &TopicConfig) -> Result<()> {
    check_compaction_lags(config)?;
    for (name, value) in &config.kafka_configs {
        if !is_legacy_default(name, value) {
            access.cluster.require_feature(Feature::KafkaConfigs, &format!("{name}={value}"))?;
        }
    }
    if config.key_placement.partitioner.is_some() {
        access.cluster.require_feature(Feature::PartitionerConfig, PARTITIONER)?;
    }
    if config.max_timestamp_lead_ms.is_some() {
        access.cluster.require_feature(Feature::TimestampLimits, MESSAGE_TIMESTAMP_AFTER_MAX_MS)?;
    }
    Ok(())
}

/// Returns the topic's ID, which is 0 with `is_dry_run`.
pub async fn create_topic(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    partition_count: u32,
    configs: &BTreeMap<String, String>,
    is_dry_run: bool,
) -> Result<TopicId> {
    if principal.get_branch().is_none() {
        principal.authorize_topic(Permission::Manage, name)?;
    }
    check_partition_count(partition_count)?;
    let mut config = TopicConfig::default();
    let name_reuse = match parse_name_reuse(&access.cluster, principal, configs)? {
        // The principal manages this name, so no agent's dropped fork may keep it from production.
        NameReuse::OwnName if principal.get_branch().is_none() => NameReuse::AnyName,
        name_reuse => name_reuse,
    };
    let mut stored_configs = configs.iter().filter(|(name, _)| *name != NAME_REUSE);
    stored_configs.try_for_each(|(name, value)| set_config(&mut config, name, Some(value)))?;
    check_config(access, &config)?;
    omit_unsupported_fields(&access.cluster, &mut config);
    if is_dry_run {
        check_name_history(&access.cluster, principal, name, name_reuse, true).await?;
        return Ok(0);
    }
    if principal.get_branch().is_some() {
        return create_private_topic(access, principal, name, name_reuse, partition_count, &config)
            .await;
    }
    if access.cluster.map.load().topology.shards.is_empty() {
        return Err(RequestError::not_leader("the cluster has not formed yet; retry"));
    }
    let highest_term = access.cluster.gossip.get_view().get_highest_term();
    let created_at_ms = access.cluster.gossip.get_view().clock.get_append_time_ms();
    let action = AuditedAction::new("topic.create", name)
        .with_detail(format!("partitions={partition_count}"));
    let command = CatalogCommand::CreateTopic {
        name: name.to_owned(),
        partition_count,
        config,
        highest_term,
        created_at_ms,
        name_reuse,
    };
    let command = access.guards.audit_command(principal, action, command);
    let result = change_map(&access.cluster, command).await;
    explain_disk_refusal(&access.cluster, principal, result).await
}

/// Whether a limit of `config` is below that of `earlier`, and none is above.
fn is_retention_lowered(earlier: &TopicConfig, config: &TopicConfig) -> bool {
    earlier.is_retention_raised(config) && !config.is_retention_raised(earlier)
}

/// With `is_incremental`, configs that are not named keep their values.
pub async fn alter_topic(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    changes: &[(&str, Option<&str>)],
    is_incremental: bool,
    is_dry_run: bool,
) -> Result<()> {
    let Target::Topic(topic) =
        resolve_managed_target(access, principal, TopicKey::Name(name.into())).await?
    else {
        return Err(RequestError::invalid_config(format!(
            "{name} is a fork, whose configs cannot change; `forklog fork renew` sets its lease"
        )));
    };
    let mut config = if is_incremental { topic.config.clone() } else { TopicConfig::default() };
    changes.iter().try_for_each(|(name, value)| set_config(&mut config, name, *value))?;
    let now_ms = access.cluster.gossip.get_view().clock.get_append_time_ms();
    config.key_placement =
        topic.config.key_placement.with_partitioner(config.key_placement.partitioner, now_ms);
    check_config(access, &config)?;
    omit_unsupported_fields(&access.cluster, &mut config);
    if !is_dry_run {
        let (topic_id, expected) = (topic.placement.root_id, topic.config.clone());
        let action = AuditedAction::new("topic.alter", name).with_detail(format!("{config:?}"));
        let sets_retention = !is_incremental
            || changes
                .iter()
                .any(|(name, _)| [RETENTION_MS, RETENTION_BYTES, CLEANUP_POLICY].contains(name));
        // The retry of a rise finds its own configs.
        let may_raise_retention = sets_retention && !is_retention_lowered(&expected, &config);
        let command = CatalogCommand::AlterTopic { topic_id, expected, config };
        let command = access.guards.audit_command(principal, action, command);
        let result = change_map(&access.cluster, command).await;
        explain_disk_refusal(&access.cluster, principal, result).await?;
        if !is_incremental || changes.iter().any(|(name, _)| APPEND_CONFIGS.contains(name)) {
            let side = enforce_map(&access.cluster, access.cluster.map.load().version).await?;
            check_no_other_side_serves(side, "configs", &format!("{name} now has the new ones"))?;
        }
        if may_raise_retention {
            confirm_topic_starts(access, principal, topic_id).await?;
        }
        if !is_incremental || changes.iter().any(|(name, _)| COMPACTION_CONFIGS.contains(name)) {
            abort_earlier_passes(&access.cluster, topic_id).await?;
        }
    }
    Ok(())
}

/// Fails if there is a `side` of nodes that can serve producers by an old map. `subject` is what has
/// changed, and `outcome` ends the error's message.
fn check_no_other_side_serves(
    side: Option<Vec<NodeId>>,
    subject: &str,
    outcome: &str,
) -> Result<()> {
    let Some(node_ids) = side else { return Ok(()) };
    Err(RequestError::timed_out(format!(
        "the nodes {node_ids:?} do not respond, and can give producers the old {subject} \
         until they are back or removed; {outcome}"
    )))
}

/// Raises the topic's partition count to `partition_count`. Its forks keep theirs. After a success,
/// no node reports the old count.
pub async fn add_partitions(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    partition_count: u32,
    is_dry_run: bool,
) -> Result<()> {
    check_reference(name)?;
    let Target::Topic(topic) =
        resolve_managed_target(access, principal, TopicKey::Name(name.into())).await?
    else {
        let message = format!("{name} is a fork, whose partition count cannot change");
        return Err(RequestError::new(ResponseError::InvalidPartitions, message));
    };
    Target::Topic(topic.clone()).check_writable()?;
    check_partition_count(partition_count)?;
    let (topic_id, current_count) = (topic.placement.root_id, topic.placement.partition_count);
    // The refusal of an equal count can answer a retry, and tells it that the change is complete.
    if !is_dry_run && partition_count >= current_count {
        let outcome = format!("{name} has {current_count} partitions");
        let version = access.cluster.map.load().version;
        let side = match partition_count == current_count {
            true => enforce_map(&access.cluster, version).await?,
            false => find_side_without_map(&access.cluster, version).await?,
        };
        check_no_other_side_serves(side, "partition count", &outcome)?;
    }
    if partition_count <= current_count {
        return Err(CatalogError::PartitionCountNotHigher { current_count, partition_count }.into());
    }
    if !is_dry_run {
        let action = AuditedAction::new("topic.alter", name)
            .with_detail(format!("partitions={partition_count}"));
        let clock = access.cluster.gossip.get_view().clock;
        let command = CatalogCommand::AddPartitions {
            topic_id,
            partition_count,
            time_ms: clock.get_append_time_ms(),
            expiry_time_ms: access
                .cluster
                .supports(Feature::PartitionCountExpiry)
                .then(|| clock.get_expiry_time_ms().unwrap_or(i64::MIN)),
        };
        let command = access.guards.audit_command(principal, action, command);
        let result = commit_command(&access.cluster, TrafficClass::Production, command).await;
        let committed = explain_disk_refusal(&access.cluster, principal, result).await?;
        wait_for_map_everywhere(&access.cluster, committed.map_version).await;
        committed.result?;
        let outcome = format!("{name} now has {partition_count} partitions");
        let side = enforce_map(&access.cluster, committed.map_version).await?;
        check_no_other_side_serves(side, "partition count", &outcome)?;
    }
    Ok(())
}

/// Returns what was dropped. A topic's name is free again when this returns.
pub async fn drop_topic_or_fork(
    access: &LogAccess,
    principal: &Principal,
    key: TopicKey,
) -> Result<Target> {
    let target = resolve_managed_target(access, principal, key).await?;
    let command = CatalogCommand::Drop {
        name: target.get_name().to_owned(),
        expected_id: Some(target.get_id()),
    };
    let action = if target.is_fork() { "fork.drop" } else { "topic.drop" };
    let command = access.guards.audit_command(
        principal,
        AuditedAction::new(action, target.get_name()),
        command,
    );
    if let Target::Fork { descriptor, .. } = &target {
        record_topic_deletion(access, descriptor).await?;
        commit_command(&access.cluster, TrafficClass::Fork, command).await?.result?;
        return Ok(target);
    }
    let topic_id = change_map(&access.cluster, command).await?;
    let is_present = || {
        let map = access.cluster.map.load();
        map.iter_topics()
            .chain(&map.deleted_topics)
            .any(|topic| topic.placement.root_id == topic_id)
    };
    timeout(DELETION_TIMEOUT, async {
        while is_present() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await?;
    Ok(target)
}
