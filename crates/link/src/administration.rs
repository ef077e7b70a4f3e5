//! Creates, describes and resumes links.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use forklog_api::{
    AdminErrorKind, CopyChange, CopyState, CopyStep, FORK_MODE, FORK_PARENT, FORK_PROMOTE_ENABLE,
    FORK_STOPPED, ForkMode, Link, LinkSettings, LinkStatus, execute_admin,
};
use forklog_client::{Client, ClientError, ResponseError};

use crate::Clients;
use crate::fetch_session::check_topic_id;
use crate::source_compaction::describe_partitions;
use crate::source_topics::describe_source_topic;

/// From this version, a forklog source refuses a fetch with a leader epoch from before a forced recovery.
const MIN_SOURCE_PROTOCOL_VERSION: u32 = 6;

pub(crate) async fn read_protocol_version(cluster: &Client) -> Result<u32> {
    Ok(execute_admin!(cluster, ClusterStatus)?.protocol_version)
}

/// A cluster's protocol version never falls, so one check covers the life of a link.
async fn check_source_version(source: &Client, topic_name: &str) -> Result<()> {
    // Only forklog has this config, and it lists the default too.
    if source.describe_configs(topic_name).await?.contains_key(FORK_PROMOTE_ENABLE) {
        let version = read_protocol_version(source).await?;
        ensure!(
            version >= MIN_SOURCE_PROTOCOL_VERSION,
            "the source is a forklog cluster at protocol version {version}, which cannot tell a link that it has lost records; upgrade it to version {MIN_SOURCE_PROTOCOL_VERSION}"
        );
    }
    Ok(())
}

/// A continuous fork of a linked topic does not show which of its records are of a transaction.
/// A fork whose ancestors the link's user cannot describe is accepted.
async fn check_followed_topic(source: &Client, topic_name: &str) -> Result<()> {
    let (mut name, continuous) = (topic_name.to_owned(), ForkMode::Continuous.to_string());
    let mut visited_names = BTreeSet::new();
    loop {
        // In a branch, a fork has its parent's name.
        if !visited_names.insert(name.clone()) {
            return Ok(());
        }
        let configs = source.describe_configs(&name).await;
        let is_hidden = matches!(
            configs.as_ref().err().and_then(ClientError::get_code),
            Some(
                ResponseError::UnknownTopicOrPartition
                    | ResponseError::TopicAuthorizationFailed
                    | ResponseError::InvalidTopicException
            )
        );
        if is_hidden && name != topic_name {
            return Ok(());
        }
        let mut configs = configs.with_context(|| format!("cannot read the configs of {name}"))?;
        let mut take_value = |key| configs.remove(key).and_then(|entry| entry.value);
        let Some(parent_name) = take_value(FORK_PARENT) else { break };
        if take_value(FORK_MODE).as_ref() != Some(&continuous)
            || take_value(FORK_STOPPED).as_deref() == Some("true")
        {
            return Ok(());
        }
        name = parent_name;
    }
    if name != topic_name {
        let partitions = describe_partitions(source, &name, &[(0, i64::MAX)].into()).await?;
        let mut origins = partitions.iter().flatten().filter_map(|offsets| offsets.copy_origin);
        ensure!(
            origins.all(|origin| origin.link_epoch.is_none()),
            "it is a continuous fork of the linked topic {name}, so a fork of its copy could have a part of a transaction; link {name} instead"
        );
    }
    Ok(())
}

/// Creates the link, or adds the topics that it lacks. Without `group_patterns`, a new link copies
/// the offsets of all groups.
pub async fn create_link(
    Clients { source, target }: &Clients,
    name: &str,
    topic_names: &[&str],
    group_patterns: Option<Vec<String>>,
    reuses_names: bool,
) -> Result<Link> {
    let existing = list_links(target).await?.into_iter().find(|link| link.settings.name == name);
    let linked_topics = existing.as_ref().map_or(Vec::new(), |link| link.topics.clone());
    let group_patterns = group_patterns.or(existing.map(|link| link.settings.group_patterns));
    let mut topics = Vec::new();
    for name in topic_names {
        let describe = async {
            let metadata = source.get_topic_metadata(name).await?;
            if let Ok(node_id) = metadata.get_leader(0) {
                check_topic_id(&source.get_connection(node_id).await?, metadata.topic_id)?;
            }
            describe_source_topic(source, &metadata).await
        };
        topics.push(describe.await.with_context(|| format!("cannot read {name} in the source"))?);
        if linked_topics.iter().all(|topic| topic.source.name != *name) {
            let check = check_followed_topic(source, name);
            check.await.with_context(|| format!("cannot link {name}"))?;
        }
    }
    if let Some(topic_name) = topic_names.first() {
        check_source_version(source, topic_name).await?;
    }
    let settings = LinkSettings {
        name: name.into(),
        source_address: source.get_config().bootstrap_servers.join(","),
        source_cluster_id: source.describe_topics(&[]).await?.cluster_id,
        group_patterns: group_patterns.unwrap_or_else(|| vec!["*".into()]),
    };
    Ok(execute_link!(target, Create { settings, topics, reuses_names })?)
}

pub async fn list_links(target: &Client) -> Result<Vec<Link>> {
    Ok(execute_link!(target, List { is_confirmed: true })?)
}

/// Needs the controller only to confirm that the link does not exist, so the result can be old.
pub async fn find_link(target: &Client, name: &str) -> Result<Link> {
    let links = execute_link!(target, List { is_confirmed: false })?;
    match links.into_iter().find(|link| link.settings.name == name) {
        Some(link) => Ok(link),
        None => confirm_link(target, name).await,
    }
}

pub(crate) async fn confirm_link(target: &Client, name: &str) -> Result<Link> {
    let link = list_links(target).await?.into_iter().find(|link| link.settings.name == name);
    link.with_context(|| format!("no link has the name {name}"))
}

pub async fn get_status(target: &Client, name: &str) -> Result<LinkStatus> {
    Ok(match execute_link!(target, GetFullStatus { name: name.into() }) {
        Err(ClientError::Admin(error)) if error.kind == AdminErrorKind::InvalidArgument => {
            execute_link!(target, GetStatus { name: name.into() })
        }
        result => result,
    }?)
}

/// In the order of [`Link::iter_partitions`].
pub(crate) async fn read_copies(target: &Client, link: &Link) -> Result<Vec<CopyState>> {
    read_copy_states(target, link, false).await
}

/// Like [`read_copies`]. Only a target at protocol version 7 accepts `includes_details`.
pub(crate) async fn read_copy_states(
    target: &Client,
    link: &Link,
    includes_details: bool,
) -> Result<Vec<CopyState>> {
    let partition_ids = link.iter_partitions().map(|(_, id)| id).collect();
    let copies = execute_link!(target, GetCopies { partition_ids, includes_details })?;
    Ok(copies.into_iter().collect::<Result<_, _>>().map_err(ClientError::from)?)
}

/// Has the link check and copy its stopped partitions again, and returns their number.
pub async fn resume_partitions(
    target: &Client,
    name: &str,
    accepts_data_loss: bool,
) -> Result<usize> {
    let link = confirm_link(target, name).await?;
    let copies = link.iter_partitions().zip(read_copies(target, &link).await?);
    let stopped = copies.filter(|(_, copy)| copy.position.stop_reason.is_some());
    let changes = Vec::from_iter(stopped.map(|((_, partition_id), copy)| CopyChange {
        partition_id,
        expected_offset: copy.end_offset,
        step: CopyStep::Resume { accepts_data_loss },
        batches: Bytes::new(),
    }));
    let results = execute_link!(target, ChangeCopies { name: name.into(), changes })?;
    Ok(results.into_iter().collect::<Result<Vec<_>, _>>()?.len())
}
