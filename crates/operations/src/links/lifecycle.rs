//! Creates a link, follows its source's topics, and takes it through a cut-over.

use std::collections::BTreeMap;

use forklog_access::{AuditedAction, LogAccess, Principal, check_name, check_patterns};
use forklog_api::{Link, LinkSettings, LinkState, LinkedTopic, NAME_REUSE, SourceTopic};
use forklog_cluster::{RequestError, Result};
use forklog_core::ShardId;
use forklog_core::catalog::{CatalogCommand, LinkCommand, LinkedTopicUpdate, NewLink, TopicConfig};
use forklog_core::shard::LinkChange;
use forklog_kafka::protocol::ResponseError;
use futures::future::try_join_all;

use super::copies::commit_entry;
use super::find_link;
use crate::name_reuse::parse_name_reuse;
use crate::topic_configs::set_config;
use crate::topics::{change_map, check_partition_count};

/// Every node keeps a link's settings in its map.
const MAX_SOURCE_LENGTH: usize = 4096;

/// Applies the configs in which `current` differs from `previous`, so that others keep local values.
fn change_configs(
    mut config: TopicConfig,
    previous: &SourceTopic,
    current: &SourceTopic,
) -> Result<TopicConfig> {
    for name in previous.configs.keys().chain(current.configs.keys()) {
        let (previous_value, value) = (previous.configs.get(name), current.configs.get(name));
        let mut unaltered = config.clone();
        let is_local = [previous, current].iter().any(|topic| topic.may_have_placeholder(name))
            && set_config(&mut unaltered, name, previous_value.map(String::as_str)).is_ok()
            && unaltered != config;
        if previous_value != value && !is_local {
            set_config(&mut config, name, value.map(String::as_str)).map_err(|error| {
                let message = format!("the source's topic {}: {}", current.name, error.message);
                RequestError { message, ..error }
            })?;
        }
    }
    Ok(config)
}

/// Returns the link after `command`.
async fn commit_link_command(
    access: &LogAccess,
    principal: &Principal,
    action: AuditedAction<'_>,
    command: LinkCommand,
) -> Result<Link> {
    let name = action.resource;
    let command = access.guards.audit_command(principal, action, CatalogCommand::Link(command));
    change_map(&access.cluster, command).await?;
    access.confirmer.confirm_map(principal).await?;
    Ok(Link::clone(&*find_link(&access.cluster, name)?))
}

fn check_settings(settings: &LinkSettings, link: Option<&Link>) -> Result<()> {
    let LinkSettings { name, source_address, source_cluster_id, group_patterns } = settings;
    check_name(name)?;
    check_patterns(group_patterns.iter())?;
    if source_address.len() + source_cluster_id.len() > MAX_SOURCE_LENGTH {
        let message = format!("the source's addresses and ID exceed {MAX_SOURCE_LENGTH} bytes");
        return Err(RequestError::invalid_config(message));
    }
    match link {
        Some(link) if link.state != LinkState::Following => Err(RequestError::refused(format!(
            "the cut-over of the link {name} has begun: choose another name for further topics"
        ))),
        Some(link) if link.settings.source_cluster_id != *source_cluster_id => {
            Err(RequestError::refused(format!(
                "the link {name} follows the cluster {}, but the source is {source_cluster_id}: \
                 choose another name for its link, or first drop all topics of this one",
                link.settings.source_cluster_id
            )))
        }
        _ => Ok(()),
    }
}

pub(super) async fn create_link(
    access: &LogAccess,
    principal: &Principal,
    settings: &LinkSettings,
    sources: &[SourceTopic],
    reuses_names: bool,
) -> Result<Link> {
    let (cluster, map) = (&access.cluster, access.cluster.map.load_full());
    let link = map.links.get(&settings.name).map(|link| &**link);
    check_settings(settings, link)?;
    if sources.is_empty() {
        return Err(RequestError::invalid_request("a link needs at least one topic"));
    }
    let mut topics = BTreeMap::new();
    for source @ SourceTopic { name, uuid, .. } in sources {
        check_name(name)?;
        check_partition_count(source.partition_count)?;
        let is_same = |t: &LinkedTopic| t.source.name == *name && t.source.uuid == *uuid;
        if link.is_some_and(|link| link.topics.iter().any(is_same)) {
            continue;
        }
        if map.get_topic(name).is_some() {
            let message = format!("the topic {name} exists, and is no copy of the source's");
            return Err(RequestError::new(ResponseError::TopicAlreadyExists, message));
        }
        let config = change_configs(TopicConfig::default(), &SourceTopic::default(), source)?;
        topics.insert(name.as_str(), (source.clone(), config));
    }
    let reuse_config = reuses_names.then(|| (NAME_REUSE.to_owned(), "true".to_owned()));
    let names = Vec::from_iter(topics.keys().copied()).join(",");
    let new_link = NewLink {
        settings: settings.clone(),
        topics: topics.into_values().collect(),
        name_reuse: parse_name_reuse(cluster, principal, &BTreeMap::from_iter(reuse_config))?,
        highest_term: cluster.gossip.get_view().get_highest_term(),
        created_at_ms: cluster.gossip.get_view().clock.get_append_time_ms(),
    };
    let action = AuditedAction::new("link.create", &settings.name)
        .with_detail(format!("source={} topics={names}", settings.source_address));
    commit_link_command(access, principal, action, LinkCommand::Create(Box::new(new_link))).await
}

pub(super) async fn update_topic(
    access: &LogAccess,
    principal: &Principal,
    link_name: &str,
    previous: &LinkedTopic,
    current: &SourceTopic,
) -> Result<()> {
    let link = find_link(&access.cluster, link_name)?;
    let topic = access.cluster.map.load().get_topic_by_id(previous.topic_id).cloned();
    let is_current = link.state == LinkState::Following && link.topics.contains(previous);
    let Some(topic) = topic.filter(|_| is_current) else { return Ok(()) };
    let SourceTopic { name, partition_count, configs, .. } = current;
    check_partition_count(*partition_count)?;
    if *name != topic.name || *partition_count < previous.source.partition_count {
        return Err(RequestError::invalid_request("a linked topic keeps its name and partitions"));
    }
    let time_ms = access.cluster.gossip.get_view().clock.get_append_time_ms();
    let mut config = change_configs(topic.config.clone(), &previous.source, current)?;
    config.key_placement =
        topic.config.key_placement.with_partitioner(config.key_placement.partitioner, time_ms);
    let command = LinkCommand::UpdateTopic(Box::new(LinkedTopicUpdate {
        link_name: link_name.into(),
        previous: previous.clone(),
        current: current.clone(),
        expected_config: topic.config.clone(),
        config,
        time_ms,
    }));
    let action = AuditedAction::new("link.update", link_name)
        .with_detail(format!("topic={name} partitions={partition_count} configs={configs:?}"));
    commit_link_command(access, principal, action, command).await.map(drop)
}

/// Returns once every shard refuses the entries of the link's earlier epochs.
async fn fence_link(access: &LogAccess, link: &Link) -> Result<()> {
    let (cluster, map) = (&*access.cluster, access.cluster.map.load_full());
    let mut shard_ids = Vec::from_iter(0..map.topology.shards.len() as ShardId);
    // The child of a pending split gets its parent's fences.
    shard_ids.retain(|&shard_id| !map.is_unannounced_child(shard_id));
    let fence_shard = |shard_id| {
        let change = LinkChange::Fence { split_count: map.shard_table.count_splits(shard_id) };
        commit_entry(cluster, shard_id, (link, link.epoch), change, Vec::new())
    };
    try_join_all(shard_ids.into_iter().map(fence_shard)).await.map(drop)
}

pub(super) async fn set_state(
    access: &LogAccess,
    principal: &Principal,
    name: &str,
    epoch: u64,
    state: LinkState,
) -> Result<Link> {
    let mut link = Link::clone(&*find_link(&access.cluster, name)?);
    if link.state != state {
        let action = match (link.state, state, link.epoch == epoch) {
            (LinkState::Following, LinkState::Closed, true) => "link.close",
            (LinkState::Closed, LinkState::Following, true) => "link.reopen",
            (LinkState::Closed, LinkState::CutOver, true) => "link.cutover",
            _ => return Err(RequestError::refused(format!("the link {name} changed meanwhile"))),
        };
        if state == LinkState::CutOver {
            fence_link(access, &link).await?;
        }
        let command = LinkCommand::SetState { name: name.into(), epoch, state };
        let action = AuditedAction::new(action, name);
        link = commit_link_command(access, principal, action, command).await?;
    }
    if link.state == LinkState::Closed {
        fence_link(access, &link).await?;
    }
    Ok(link)
}
