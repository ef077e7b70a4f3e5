//! Keeps forks from taking production's disk space: admits a fork only if its prefix fits, and stops
//! the continuous forks once their growth does not. See `journal/decisions/disk-protection.md`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use forklog_admission::create_pin_budget_error;
use forklog_cluster::protocol::{DiskForecast, StopForks};
use forklog_cluster::{Cluster, Result, TrafficClass};
use forklog_core::catalog::{Catalog, CatalogCommand, NewFork};
use forklog_core::{NodeId, TopicId};
use forklog_kafka::protocol::ResponseError;
use forklog_replication::ReplicaError;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::replica::CatalogReplica;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// An entry of [`PinBudget`] that is not refreshed is removed after this long.
const MAX_ENTRY_AGE: Duration = Duration::from_secs(3);
const STOP_TIMEOUT: Duration = Duration::from_secs(1);

/// The leader's view of all nodes' disks.
#[derive(Default)]
pub(crate) struct PinBudget(Mutex<BudgetState>);

#[derive(Default)]
struct BudgetState {
    forecasts: BTreeMap<NodeId, (DiskForecast, Instant)>,
    /// The topics that have a live fork, or an admitted one that is not committed yet.
    forked_topics: BTreeMap<TopicId, Instant>,
}

impl BudgetState {
    fn find_exhausted_node(&self, added_topic_ids: &[TopicId]) -> Option<NodeId> {
        let topic_ids = self.forked_topics.keys().chain(added_topic_ids);
        let mut forecasts = self.forecasts.iter();
        let exhausted = forecasts.find(|(_, (forecast, _))| !forecast.can_pin(topic_ids.clone()));
        exhausted.map(|(node_id, _)| *node_id)
    }
}

impl PinBudget {
    /// What the forked topics retain, relative to the `stored_bytes` of all replicas.
    pub fn compute_prefix_percent(&self, stored_bytes: u64) -> u64 {
        let state = self.0.lock();
        let forecasts = state.forecasts.values().map(|(forecast, _)| forecast);
        let prefix_bytes: u64 =
            forecasts.map(|forecast| forecast.count_prefix_bytes(state.forked_topics.keys())).sum();
        (prefix_bytes * 100).div_ceil(stored_bytes.max(1)).min(100)
    }

    /// Lists each node's forecast with what forks hold there, or will once retention has passed their
    /// prefixes. It omits a node on which that is within the forks' allowance.
    pub fn list_possible_pins(&self) -> Vec<(NodeId, DiskForecast, u64)> {
        let state = self.0.lock();
        let pins = state.forecasts.iter().filter_map(|(&node_id, (forecast, _))| {
            let prefix_bytes = forecast.count_prefix_bytes(state.forked_topics.keys());
            let pin_bytes = prefix_bytes.max(forecast.held_bytes);
            (!forecast.is_within_allowance(pin_bytes))
                .then(|| (node_id, forecast.clone(), pin_bytes))
        });
        pins.collect()
    }

    pub fn admit_forks(&self, cluster: &Cluster, forks: &[NewFork]) -> Result<()> {
        let (map, view, mut state) = (cluster.map.load(), cluster.gossip.get_view(), self.0.lock());
        let parent_ids = forks.iter().map(|fork| fork.parent_id);
        let topic_ids = parent_ids.filter(|&id| map.get_topic_by_id(id).is_some());
        let added_ids =
            Vec::from_iter(topic_ids.clone().filter(|id| !state.forked_topics.contains_key(id)));
        let exhausted_node_id = view
            .find_node_over_fork_budget(view.live_nodes.keys().copied())
            .or_else(|| added_ids.first().and_then(|_| state.find_exhausted_node(&added_ids)));
        if let Some(node_id) = exhausted_node_id {
            return Err(create_pin_budget_error(ResponseError::PolicyViolation, node_id));
        }
        state.forked_topics.extend(topic_ids.map(|id| (id, Instant::now())));
        Ok(())
    }
}

/// Returns the topics that have forks.
pub(crate) async fn accept_forecast(
    replica: &CatalogReplica,
    budget: &PinBudget,
    node_id: NodeId,
    forecast: DiskForecast,
) -> Result<Vec<TopicId>> {
    if !replica.is_leader() {
        return Err(ReplicaError::NotLeader.into());
    }
    let topic_ids = replica.read_local(Catalog::list_forked_topic_ids).await;
    let (mut state, now) = (budget.0.lock(), Instant::now());
    state.forecasts.insert(node_id, (forecast, now));
    state.forecasts.retain(|_, (_, time)| now - *time < MAX_ENTRY_AGE);
    state.forked_topics.extend(topic_ids.into_iter().map(|id| (id, now)));
    state.forked_topics.retain(|_, time| now - *time < MAX_ENTRY_AGE);
    Ok(state.forked_topics.keys().copied().collect())
}

async fn start_stop(replica: &CatalogReplica, budget: &PinBudget) -> Result<()> {
    let exhausted_node_id = budget.0.lock().find_exhausted_node(&[]);
    if let Some(node_id) = exhausted_node_id
        && replica.read_local(Catalog::find_running_follower_id).await.is_some()
    {
        tracing::warn!(node_id, "the pin budget is exhausted: stopping all continuous forks");
        replica.commit(&CatalogCommand::StopForks).await?;
    }
    Ok(())
}

/// Commits the catalog's last stop in each shard, also if the budget has recovered since.
async fn finish_stop(replica: &CatalogReplica) -> Result<()> {
    let Some((stop_id, topics)) = replica.read_local(Catalog::find_unfinished_stop).await else {
        return Ok(());
    };
    let (table, mut calls) = (replica.cluster.map.load().shard_table.clone(), Vec::new());
    for (placement, stop_ids) in topics {
        calls.extend(table.list_shard_ids(&placement).into_iter().map(|shard_id| {
            let (topic_id, stop_ids) = (placement.root_id, stop_ids.clone());
            let split_count = table.count_splits(shard_id);
            let request = StopForks { shard_id, topic_id, stop_ids, split_count };
            replica.cluster.call_shard_leader(TrafficClass::Production, shard_id, request)
        }));
    }
    timeout(STOP_TIMEOUT, join_all(calls)).await?.into_iter().collect::<Result<()>>()?;
    replica.commit(&CatalogCommand::FinishStop { stop_id }).await.map(drop)
}

pub(crate) async fn stop_continuous_forks(replica: Arc<CatalogReplica>, budget: Arc<PinBudget>) {
    loop {
        sleep(CHECK_INTERVAL).await;
        if !replica.is_leader() {
            *budget.0.lock() = BudgetState::default();
        } else if let Err(error) =
            start_stop(&replica, &budget).await.and(finish_stop(&replica).await)
        {
            tracing::debug!(error.message, "the continuous forks are not stopped yet");
        }
    }
}
