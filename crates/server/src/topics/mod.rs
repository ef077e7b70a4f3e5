//! Creates, alters and deletes topics, and drops forks.

mod configs;
mod names;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::TopicId;
use forklog_core::catalog::{CatalogCommand, CatalogError, TopicConfig};
use forklog_kafka::protocol::ResponseError;
use tokio::time::{sleep, timeout};

use self::configs::set_config;
pub(crate) use self::configs::{FIXED_CONFIGS, MAX_BATCH_BYTES, parse_boolean, parse_integer};
pub(crate) use self::names::{check_name, check_reference};
use crate::cluster::{ADD_PARTITIONS_VERSION, wait_for_map_everywhere};
use crate::controller::{TopicKey, commit_command};
use crate::error::{RequestError, Result};
use crate::forks::{Access, Principal, Target};
use crate::map_confirmation::MapDependence;
use crate::node::{Node, TrafficClass};
use crate::security::AuditedAction;

const MAX_PARTITION_COUNT: u32 = 100_000;
const DELETION_TIMEOUT: Duration = Duration::from_secs(10);

fn check_partition_count(partition_count: u32) -> Result<()> {
    if !(1..=MAX_PARTITION_COUNT).contains(&partition_count) {
        let message =
            format!("a topic has 1 to {MAX_PARTITION_COUNT} partitions, but not {partition_count}");
        return Err(RequestError::new(ResponseError::InvalidPartitions, message));
    }
    Ok(())
}

pub(crate) async fn change_map(node: &Arc<Node>, command: CatalogCommand) -> Result<TopicId> {
    let committed = commit_command(node, TrafficClass::Production, command).await?;
    wait_for_map_everywhere(node, committed.map_version).await;
    Ok(committed.result?)
}

/// Resolves the target of a change.
async fn resolve_managed_target(
    node: &Arc<Node>,
    principal: &Principal,
    key: TopicKey,
) -> Result<Target> {
    let name = match &key {
        TopicKey::Name(name) => principal.create_log_subject(name),
        TopicKey::Id(_) => None,
    };
    // The controller resolves a name that the map lacks.
    let dependence = match node.find_topic(&key) {
        Some(_) => MapDependence::AnyOutcome,
        None => MapDependence::Refusal,
    };
    let resolve = || node.resolve(principal, key.clone(), Access::Manage);
    let result = node.run_on_confirmed_map(principal, dependence, resolve).await;
    node.commit_refusal(principal, TrafficClass::Fork, name, result).await
}

/// Returns the topic's ID, which is 0 with `is_dry_run`.
pub(crate) async fn create_topic(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
    partition_count: u32,
    configs: &BTreeMap<String, String>,
    is_dry_run: bool,
) -> Result<TopicId> {
    if principal.get_branch().is_none() {
        principal.authorize_topic(Access::Manage, name)?;
    }
    check_partition_count(partition_count)?;
    let mut config = TopicConfig::default();
    configs.iter().try_for_each(|(name, value)| set_config(&mut config, name, Some(value)))?;
    if is_dry_run {
        return Ok(0);
    }
    if principal.get_branch().is_some() {
        return crate::branches::create_private_topic(
            node,
            principal,
            name,
            partition_count,
            &config,
        )
        .await;
    }
    if node.map.load().topology.shards.is_empty() {
        return Err(RequestError::not_leader("the cluster has not formed yet; retry"));
    }
    let highest_term = node.gossip.get_view().get_highest_term();
    let created_at_ms = node.gossip.get_view().clock.get_append_time_ms();
    let action = AuditedAction::new("topic.create", name)
        .with_detail(format!("partitions={partition_count}"));
    let command = CatalogCommand::CreateTopic {
        name: name.to_owned(),
        partition_count,
        config,
        highest_term,
        created_at_ms,
    };
    change_map(node, node.audit_command(principal, action, command)).await
}

/// With `is_incremental`, configs that are not named keep their values.
pub(crate) async fn alter_topic(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
    changes: &[(&str, Option<&str>)],
    is_incremental: bool,
    is_dry_run: bool,
) -> Result<()> {
    let Target::Topic(topic) =
        resolve_managed_target(node, principal, TopicKey::Name(name.into())).await?
    else {
        return Err(RequestError::invalid_config(format!(
            "{name} is a fork, whose configs cannot change; `forklog fork renew` sets its lease"
        )));
    };
    let mut config = if is_incremental { topic.config.clone() } else { TopicConfig::default() };
    changes.iter().try_for_each(|(name, value)| set_config(&mut config, name, *value))?;
    if !is_dry_run {
        let (topic_id, expected) = (topic.placement.root_id, topic.config.clone());
        let action = AuditedAction::new("topic.alter", name).with_detail(format!("{config:?}"));
        let command = CatalogCommand::AlterTopic { topic_id, expected, config };
        change_map(node, node.audit_command(principal, action, command)).await?;
    }
    Ok(())
}

/// Raises the topic's partition count to `partition_count`. Its forks keep theirs.
pub(crate) async fn add_partitions(
    node: &Arc<Node>,
    principal: &Principal,
    name: &str,
    partition_count: u32,
    is_dry_run: bool,
) -> Result<()> {
    check_reference(name)?;
    let Target::Topic(topic) =
        resolve_managed_target(node, principal, TopicKey::Name(name.into())).await?
    else {
        let message = format!("{name} is a fork, whose partition count cannot change");
        return Err(RequestError::new(ResponseError::InvalidPartitions, message));
    };
    check_partition_count(partition_count)?;
    node.require_protocol_version(ADD_PARTITIONS_VERSION, "adding partitions")?;
    let (topic_id, current_count) = (topic.placement.root_id, topic.placement.partition_count);
    if partition_count <= current_count {
        return Err(CatalogError::PartitionCountNotHigher { current_count, partition_count }.into());
    }
    if !is_dry_run {
        let action = AuditedAction::new("topic.alter", name)
            .with_detail(format!("partitions={partition_count}"));
        let time_ms = node.gossip.get_view().clock.get_append_time_ms();
        let command = CatalogCommand::AddPartitions { topic_id, partition_count, time_ms };
        change_map(node, node.audit_command(principal, action, command)).await?;
    }
    Ok(())
}

/// Returns what was dropped. A topic's name is free again when this returns.
pub(crate) async fn drop_topic_or_fork(
    node: &Arc<Node>,
    principal: &Principal,
    key: TopicKey,
) -> Result<Target> {
    let target = resolve_managed_target(node, principal, key).await?;
    let command = CatalogCommand::Drop {
        name: target.get_name().to_owned(),
        expected_id: Some(target.get_id()),
    };
    let action = if target.is_fork() { "fork.drop" } else { "topic.drop" };
    let command =
        node.audit_command(principal, AuditedAction::new(action, target.get_name()), command);
    if target.is_fork() {
        commit_command(node, TrafficClass::Fork, command).await?.result?;
        return Ok(target);
    }
    let topic_id = change_map(node, command).await?;
    let is_present = || {
        let map = node.map.load();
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
