//! One link process. It takes its share of the partitions, and keeps a copier for each pair of their
//! leaders. The process with the first share also follows the source's topics and groups.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_api::{Link, LinkState, READ_DETAILS_PROTOCOL_VERSION};
use forklog_client::{Client, ClientError, TopicPartition};
use forklog_env::Pool;
use futures::future::RemoteHandle;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::Clients;
use crate::administration::{find_link, read_protocol_version};
use crate::copier::{CopierContext, Leaders, run_copier};
use crate::cursor::Assignment;
use crate::error_log::ErrorLog;
use crate::groups::{OffsetRead, follow_groups, set_offsets_error};
use crate::key_comparison::compare_keys;
use crate::source_topics::{
    follow_topics, get_tombstone_retention_ms, is_recreated, list_topic_names, read_source_metadata,
};
use crate::transactions::{confirm_transactions, get_sample_interval, store_sample, store_writers};

const REFRESH_INTERVAL: Duration = Duration::from_millis(400);
/// Limits the refreshes that the errors of copiers cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
const NODE_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const VERSION_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// The status shows the error of the group offsets after this many consecutive failed rounds.
const MIN_REPORTED_FAILURE_COUNT: usize = 3;

struct Process {
    context: Arc<CopierContext>,
    /// Without one, the process copies only while no other does.
    process_id: Option<u64>,
    /// It takes every `count`th partition from `index`.
    share: Option<Share>,
    copiers: BTreeMap<Leaders, (Vec<Assignment>, RemoteHandle<()>)>,
    /// When to ask for the target's protocol version, unless that is known to be current.
    version_check_time: Instant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Share {
    index: usize,
    count: usize,
}

/// Copies until the link is cut over. It retries the errors of both clusters without limit, except
/// a refusal by the target.
pub async fn run_link(clients: &Clients, name: &str) -> Result<()> {
    let process_id = clients.target.get_environment().generate_random_u64();
    run_process(clients, name, Some(process_id)).await
}

pub(crate) async fn run_process(
    clients: &Clients,
    name: &str,
    process_id: Option<u64>,
) -> Result<()> {
    let source =
        Client::new(clients.source.get_environment().clone(), clients.source.get_config().clone());
    let config_clients = &Clients { source, target: clients.target.clone() };
    let context = CopierContext {
        clients: clients.clone(),
        config_source: config_clients.source.clone(),
        link_name: name.into(),
        failure: Notify::new(),
        accepts_details: false.into(),
        has_recent_transactions: false.into(),
        is_source_forklog: Default::default(),
        original_topic_ids: Default::default(),
        cutover_transaction_ends: Default::default(),
    };
    let mut process = Process {
        context: Arc::new(context),
        process_id,
        share: None,
        copiers: BTreeMap::new(),
        version_check_time: Instant::now(),
    };
    let (sender, receiver) = watch::channel(None);
    let topic_step = |link| async move { follow_topics(config_clients, &link).await.map(drop) };
    let context = &*process.context.clone();
    let failure_count = &AtomicUsize::new(0);
    let group_step = |link| async move {
        // Below protocol version 7, the target would delete the offsets of a group that the source lacks.
        let is_current = context.accepts_details.load(Relaxed);
        let read = if is_current { OffsetRead::All } else { OffsetRead::Listed };
        let result = follow_groups(clients, &link, read).await;
        failure_count
            .store(result.as_ref().map_or(failure_count.load(Relaxed) + 1, |()| 0), Relaxed);
        if is_current
            && (result.is_ok() || failure_count.load(Relaxed) >= MIN_REPORTED_FAILURE_COUNT)
        {
            let report = set_offsets_error(&clients.target, &link, result.as_ref().err()).await;
            return result.and(report);
        }
        result
    };
    let transaction_step = |link| async move {
        if context.accepts_details.load(Relaxed) {
            let has_confirmed = confirm_transactions(context, &link).await?;
            context.has_recent_transactions.store(has_confirmed, Relaxed);
        }
        Ok(())
    };
    let writer_step = |link| async move {
        // Another process can have copied a transaction while the confirmation waits.
        if context.accepts_details.load(Relaxed) && store_writers(context, &link).await? {
            context.has_recent_transactions.store(true, Relaxed);
        }
        Ok(())
    };
    let sample_step = |link| async move {
        match context.has_recent_transactions.load(Relaxed) {
            true => store_sample(context, &link).await,
            false => Ok(()),
        }
    };
    let key_step = |link| async move {
        match context.accepts_details.load(Relaxed) {
            true => Box::pin(compare_keys(context, &link)).await,
            false => Ok(()),
        }
    };
    tokio::select! {
        biased;
        result = process.follow_link(sender) => result,
        never = refresh_nodes(&config_clients.source) => match never {},
        never = repeat_step(receiver.clone(), |_| FOLLOW_INTERVAL, topic_step) => match never {},
        never = repeat_step(receiver.clone(), |_| FOLLOW_INTERVAL, writer_step) => match never {},
        never = repeat_step(receiver.clone(), |_| FOLLOW_INTERVAL, transaction_step) => match never {},
        never = repeat_step(receiver.clone(), get_sample_interval, sample_step) => match never {},
        never = repeat_step(receiver.clone(), |_| FOLLOW_INTERVAL, key_step) => match never {},
        never = repeat_step(receiver, |_| FOLLOW_INTERVAL, group_step) => match never {},
    }
}

/// Lets a client that is rarely used outlive its bootstrap servers.
async fn refresh_nodes(client: &Client) -> Infallible {
    loop {
        // The requests for the share report an unreachable source.
        let _ = client.list_nodes().await;
        sleep(NODE_REFRESH_INTERVAL).await;
    }
}

/// Repeats `step` while `links` has a link.
async fn repeat_step<F: Future<Output = Result<()>>>(
    mut links: watch::Receiver<Option<Link>>,
    get_interval: fn(&Link) -> Duration,
    step: impl Fn(Link) -> F,
) -> Infallible {
    let mut errors = ErrorLog::default();
    loop {
        let link = links.wait_for(Option::is_some).await.ok().and_then(|link| link.clone());
        let mut interval = link.as_ref().map_or(FOLLOW_INTERVAL, get_interval);
        if let Some(link) = link
            && let Err(error) = step(link).await
        {
            errors.log_error(error);
            interval = FOLLOW_INTERVAL;
        }
        sleep(interval).await;
    }
}

/// All processes register with the node that has the lowest ID.
async fn register_process(
    target: &Client,
    name: &str,
    process_id: Option<u64>,
) -> Result<Vec<u64>> {
    let node_id = target.list_nodes().await?.into_keys().next().context("no node is available")?;
    let connection = target.get_connection(node_id).await?;
    Ok(execute_link!(connection, RegisterProcess { name: name.into(), process_id })?)
}

impl Process {
    /// Sends the link to `first_share_link` while this process has its first share.
    async fn follow_link(&mut self, first_share_link: watch::Sender<Option<Link>>) -> Result<()> {
        let (context, mut errors) = (self.context.clone(), ErrorLog::default());
        let Clients { source, target } = &context.clients;
        loop {
            match find_link(target, &context.link_name).await {
                Ok(link) if link.state == LinkState::CutOver => return Ok(()),
                Ok(link) => {
                    self.update_copiers(&link)
                        .await
                        .unwrap_or_else(|error| errors.log_error(error));
                    let is_first = self.share.is_some_and(|share| share.index == 0);
                    let is_followed = is_first && link.state == LinkState::Following;
                    first_share_link.send_replace(is_followed.then_some(link));
                }
                Err(error) if error.downcast_ref().is_some_and(ClientError::is_retriable) => {
                    errors.log_error(error);
                }
                Err(error) => return Err(error),
            }
            sleep(MIN_REFRESH_INTERVAL).await;
            if timeout(REFRESH_INTERVAL, context.failure.notified()).await.is_ok() {
                source.select_next_node();
                target.select_next_node();
            }
        }
    }

    /// Keeps the previous share if the registration fails.
    async fn update_share(&mut self) -> Result<()> {
        let CopierContext { clients, link_name, .. } = &*self.context;
        let process_ids = register_process(&clients.target, link_name, self.process_id).await?;
        let index = match self.process_id {
            Some(process_id) => process_ids.binary_search(&process_id).ok(),
            None => process_ids.is_empty().then_some(0),
        };
        let share = index.map(|index| Share { index, count: process_ids.len().max(1) });
        if std::mem::replace(&mut self.share, share) != share
            && let Some(Share { index, count }) = share
        {
            tracing::info!("copying share {} of {count} of the link {link_name}", index + 1);
        }
        Ok(())
    }

    async fn update_target_version(&mut self) -> Result<()> {
        let CopierContext { clients, accepts_details, .. } = &*self.context;
        if !accepts_details.load(Relaxed) && self.version_check_time <= Instant::now() {
            let version = read_protocol_version(&clients.target).await?;
            accepts_details.store(version >= READ_DETAILS_PROTOCOL_VERSION, Relaxed);
            self.version_check_time = Instant::now() + VERSION_CHECK_INTERVAL;
        }
        Ok(())
    }

    async fn update_copiers(&mut self, link: &Link) -> Result<()> {
        self.update_target_version().await?;
        let Clients { source, target } = &self.context.clients.clone();
        // A process that cannot reach the source does not register, so the others take its share.
        let source_topics = read_source_metadata(source, link).await?;
        let mut outcome = self.update_share().await;
        let Some(share) = self.share.filter(|_| link.state == LinkState::Following) else {
            self.copiers.clear();
            return outcome;
        };
        let target_topics = target.describe_topics(&list_topic_names(link)).await?.topics;
        let topic_ids = link.topics.iter().map(|topic| topic.topic_id);
        let metadata = BTreeMap::from_iter(topic_ids.zip(source_topics.iter().zip(&target_topics)));
        let mut assignments = BTreeMap::<Leaders, Vec<Assignment>>::new();
        for (topic, id) in link.iter_partitions().skip(share.index).step_by(share.count) {
            let (source_topic, target_topic) = match metadata[&id.topic_id] {
                (Ok(source_topic), Ok(target_topic)) => (source_topic, target_topic),
                (Err(error), _) => {
                    outcome = outcome.and_then(|()| Err(error.clone()).context("the source"));
                    continue;
                }
                (_, Err(_)) => continue,
            };
            let (index, is_recreated) = (id.partition as i32, is_recreated(topic, source_topic));
            let leaders = Leaders {
                source: source_topic.get_leader(index).ok().filter(|_| !is_recreated),
                target: target_topic.get_leader(index).ok(),
            };
            if leaders.source.is_some() || is_recreated {
                assignments.entry(leaders).or_default().push(Assignment {
                    id,
                    partition: TopicPartition::new(&topic.source.name, index),
                    source_uuid: Uuid::from_bytes(topic.source.uuid),
                    leader_epoch: source_topic.get_partition(index).map_or(-1, |p| p.leader_epoch),
                    is_recreated,
                    is_initial: id.partition < topic.initial_partition_count,
                    tombstone_retention_ms: get_tombstone_retention_ms(&topic.source.configs),
                });
            }
        }
        self.copiers.retain(|leaders, (current, _)| assignments.get(leaders) == Some(current));
        for (leaders, assignments) in assignments {
            self.copiers.entry(leaders).or_insert_with(|| {
                let copier = run_copier(self.context.clone(), leaders, assignments.clone());
                (assignments, target.get_environment().spawn_with_handle(Pool::Production, copier))
            });
        }
        outcome
    }
}
