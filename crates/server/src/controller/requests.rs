//! Requests to the controller's leader.

use std::sync::Arc;

use bytes::Bytes;
use either::Either;
use forklog_api::{ForkPage, ForkSummary};
use forklog_core::catalog::{Catalog, CatalogCommand, ForkEntry, ForkScope, Topic};
use forklog_core::fork::ForkDescriptor;
use forklog_core::shard::PinnedRanges;
use forklog_core::{LogId, ShardId, TopicId, encode};
use forklog_kafka::protocol::ResponseError;
use serde::{Deserialize, Serialize};

use super::{Committed, Controller, GROUP_ID};
use crate::error::{RequestError, Result};
use crate::memory::check_fork_memory;
use crate::node::Node;

const MAX_PAGE_SIZE: usize = 10_000;
/// While renewals are refused, a node asks again after this long.
const REFUSED_RENEWAL_COVERAGE_MS: u64 = 500;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum TopicKey {
    Name(String),
    Id(TopicId),
}

impl TopicKey {
    /// The error for a key that denotes nothing that the principal can see.
    pub fn create_missing_error(&self) -> RequestError {
        match self {
            Self::Name(name) => RequestError::new(
                ResponseError::UnknownTopicOrPartition,
                format!("no topic or fork is named {name}"),
            ),
            Self::Id(_) => {
                RequestError::new(ResponseError::UnknownTopicId, "no topic or fork has that ID")
            }
        }
    }
}

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum ControllerRequest {
    /// [`Committed`]
    Commit { command: CatalogCommand, is_fork_work: bool },
    /// [`Resolution`]. A key with `true` counts as a use of the fork.
    Resolve { validated_index: u64, keys: Vec<(TopicKey, bool)> },
    /// The catalog index of the pin table.
    GetPinTableIndex,
    /// [`Pins`] of the logs in `shard_id`.
    GetPins { shard_id: ShardId, topic_logs: Vec<LogId>, owner_ids: Vec<TopicId> },
    /// [`ForkPage`]
    ListForks { scope: ForkScope, root_topic: Option<String>, after_name: String, limit: u32 },
    /// The IDs of a branch's forks, or else of those of `owner` outside branches, shared ones included.
    ListForksOf { owner: String, scope: ForkScope },
    /// See its variants.
    Security(super::SecurityRequest),
    /// [`ForkSummary`]
    GetForkSummary { fork_id: TopicId },
    /// The number of forks.
    CountForks,
    /// `ForkUsage` of the fork, or of the `limit` largest.
    MeasureForks { scope: ForkScope, fork_id: Option<TopicId>, limit: u32 },
    /// The checkpoint, from any replica.
    GetSnapshot,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Lookup {
    Topic(Arc<Topic>),
    /// For `covered_ms`, use of the fork needs no renewal. `None` is for ever.
    Fork {
        descriptor: Arc<ForkDescriptor>,
        covered_ms: Option<u64>,
    },
    Missing {
        has_expired: bool,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Resolution {
    pub catalog_index: u64,
    /// The cached forks that are no longer valid, or `None` for all.
    pub invalidations: Option<Vec<TopicId>>,
    pub lookups: Vec<Lookup>,
    pub owners_over_quota: crate::security::QuotaViolations,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pins {
    pub catalog_index: u64,
    /// For each live topic log: its committed start, and the pins below it.
    pub topic_logs: Vec<(LogId, i64, PinnedRanges)>,
    pub dropped_owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
}

pub(crate) async fn handle_request(node: &Arc<Node>, request: ControllerRequest) -> Bytes {
    let Some(controller) = node.controller.get() else {
        return encode(&Result::<()>::Err(RequestError::not_leader(
            "this node is not a controller voter",
        )));
    };
    let get_pin_table = || {
        controller
            .pin_table
            .load_full()
            .ok_or_else(|| RequestError::timed_out("the pin table is not built yet"))
    };
    let now_ms = node.gossip.get_view().clock.get_time_ms();
    match request {
        ControllerRequest::Commit { command, is_fork_work } => {
            encode(&commit(node, controller, command, is_fork_work).await)
        }
        ControllerRequest::Resolve { validated_index, keys } => {
            encode(&resolve(node, controller, validated_index, keys).await)
        }
        ControllerRequest::GetPinTableIndex => {
            encode(&get_pin_table().map(|table| table.catalog_index))
        }
        ControllerRequest::GetPins { shard_id, topic_logs, owner_ids } => {
            encode(&get_pin_table().map(|table| {
                let get_topic_pins = |log_id| {
                    table.get_topic_pins(log_id).map(|(start, pins)| (log_id, start, pins))
                };
                let dropped_ids =
                    owner_ids.into_iter().filter(|&owner_id| table.is_dropped(owner_id));
                Pins {
                    catalog_index: table.catalog_index,
                    topic_logs: topic_logs.into_iter().filter_map(get_topic_pins).collect(),
                    dropped_owners: dropped_ids
                        .map(|owner_id| (owner_id, table.get_dropped_pins(shard_id, owner_id)))
                        .collect(),
                }
            }))
        }
        ControllerRequest::ListForks { scope, root_topic, after_name, limit } => {
            let list = move |catalog: &Catalog| {
                list_forks(catalog, &scope, root_topic, &after_name, limit, now_ms)
            };
            encode(&controller.read_confirmed(node, list).await)
        }
        ControllerRequest::ListForksOf { owner, scope } => {
            let list = move |catalog: &Catalog| {
                let forks = match &scope {
                    ForkScope::Branch(branch_id) => {
                        Either::Left(catalog.iter_branch_forks(*branch_id))
                    }
                    _ => Either::Right(
                        catalog
                            .iter_forks_of(&owner)
                            .filter(|fork| fork.descriptor.branch_id.is_none()),
                    ),
                };
                forks.take(MAX_PAGE_SIZE).map(|fork| fork.descriptor.id).collect::<Vec<_>>()
            };
            encode(&controller.read_confirmed(node, list).await)
        }
        ControllerRequest::Security(request) => {
            super::security::handle_request(node, controller, request).await
        }
        ControllerRequest::GetForkSummary { fork_id } => {
            let summarize = move |catalog: &Catalog| {
                Some(summarize_fork(catalog, catalog.get_fork_by_id(fork_id)?, now_ms))
            };
            let dropped = || {
                RequestError::new(ResponseError::UnknownTopicOrPartition, "the fork was dropped")
            };
            encode(
                &controller
                    .read_confirmed(node, summarize)
                    .await
                    .and_then(|summary| summary.ok_or_else(dropped)),
            )
        }
        ControllerRequest::CountForks => {
            encode(&controller.read_confirmed(node, Catalog::get_fork_count).await)
        }
        ControllerRequest::MeasureForks { scope, fork_id, limit } => {
            encode(&super::usage::list_usage(node, controller, scope, fork_id, limit).await)
        }
        ControllerRequest::GetSnapshot => encode(
            &controller
                .host
                .read_snapshot(GROUP_ID)
                .await
                .ok_or_else(|| RequestError::timed_out("no checkpoint is readable")),
        ),
    }
}

fn check_pin_budget(node: &Node) -> Result<()> {
    let view = node.gossip.get_view();
    match view.find_node_over_fork_budget(view.live_nodes.keys().copied()) {
        Some(node_id) => {
            Err(crate::forks::create_pin_budget_error(ResponseError::PolicyViolation, node_id))
        }
        None => Ok(()),
    }
}

async fn commit(
    node: &Node,
    controller: &Controller,
    command: CatalogCommand,
    is_fork_work: bool,
) -> Result<Committed> {
    if command.is_pinning() {
        check_pin_budget(node)?;
        controller.quotas.admit_creation(node, command.list_new_forks())?;
    }
    if !command.list_new_forks().is_empty() {
        let view = node.gossip.get_view();
        check_fork_memory(&view, view.live_nodes.keys().copied(), ResponseError::PolicyViolation)?;
    }
    let _permit = if is_fork_work { controller.fork_proposals.acquire().await.ok() } else { None };
    controller.commit(node, &command).await
}

fn look_up(catalog: &Catalog, key: &TopicKey) -> Lookup {
    let (topic, fork) = match key {
        TopicKey::Name(name) => (catalog.get_map().get_topic(name), catalog.get_fork(name)),
        TopicKey::Id(id) => (catalog.get_map().get_topic_by_id(*id), catalog.get_fork_by_id(*id)),
    };
    match (topic, fork) {
        (Some(topic), _) => Lookup::Topic(topic.clone()),
        (_, Some(fork)) => Lookup::Fork {
            descriptor: fork.descriptor.clone(),
            covered_ms: catalog.get_covered_ms(fork.descriptor.id),
        },
        _ => Lookup::Missing {
            has_expired: matches!(key, TopicKey::Name(name) if catalog.has_recently_expired(name)),
        },
    }
}

/// Renews the leases that a use would otherwise outrun, before the use is answered.
async fn resolve(
    node: &Node,
    controller: &Controller,
    validated_index: u64,
    keys: Vec<(TopicKey, bool)>,
) -> Result<Resolution> {
    let keys = Arc::new(keys);
    let read = || {
        let (keys, owners_over_quota) =
            (keys.clone(), controller.quotas.owners_over_quota.load_full());
        controller.read_confirmed(node, move |catalog| Resolution {
            catalog_index: catalog.get_index(),
            invalidations: catalog.list_invalidations_after(validated_index),
            lookups: keys.iter().map(|(key, _)| look_up(catalog, key)).collect(),
            owners_over_quota,
        })
    };
    let mut resolution = read().await?;
    let (is_within_budget, now_ms) =
        (check_pin_budget(node).is_ok(), node.gossip.get_view().clock.get_time_ms());
    let mut fork_ids = Vec::new();
    for (lookup, (_, is_use)) in resolution.lookups.iter_mut().zip(keys.iter()) {
        if let Lookup::Fork { descriptor, covered_ms: Some(covered_ms @ 0) } = lookup
            && *is_use
        {
            *covered_ms = REFUSED_RENEWAL_COVERAGE_MS;
            // Its creation reserved headroom for the longest lease.
            if is_within_budget
                || now_ms - descriptor.created_at_ms < node.config.max_fork_lease_ms / 2
            {
                fork_ids.push(descriptor.id);
            }
        }
    }
    if fork_ids.is_empty() {
        return Ok(resolution);
    }
    controller.commit(node, &CatalogCommand::RenewForks { fork_ids, lease_ms: None }).await?;
    read().await
}

fn summarize_fork(catalog: &Catalog, entry: &ForkEntry, now_ms: i64) -> ForkSummary {
    let fork = &entry.descriptor;
    ForkSummary {
        name: fork.name.clone(),
        id: fork.id,
        parent_name: fork.parent_name.clone(),
        parent_id: fork.parent_id,
        root_topic: fork.root_name.clone(),
        owner: fork.owner.clone(),
        mode: crate::forks::get_mode(fork),
        shared_with: fork.shared_with.iter().map(|user| user.name.clone()).collect(),
        depth: fork.depth,
        partition_count: fork.placement.partition_count,
        inherited_partition_count: crate::forks::list_inherited_partitions(fork).len() as u32,
        created_at_ms: fork.created_at_ms,
        lease_ms: catalog.get_lease_ms(fork.id),
        expires_at_ms: catalog
            .get_remaining_lease_ms(fork.id)
            .map(|ms| now_ms.saturating_add_unsigned(ms)),
    }
}

fn list_forks<'a>(
    catalog: &'a Catalog,
    scope: &ForkScope,
    root_topic: Option<String>,
    after_name: &str,
    limit: u32,
    now_ms: i64,
) -> ForkPage {
    let is_selected = |fork: &&ForkEntry| {
        scope.contains_fork(&fork.descriptor)
            && root_topic.as_ref().is_none_or(|root| *root == fork.descriptor.root_name)
    };
    // A principal's own forks are few among all.
    let sort_by_name = |mut forks: Vec<&'a ForkEntry>| {
        forks.retain(|fork| *fork.descriptor.name > *after_name);
        forks.sort_unstable_by_key(|fork| &fork.descriptor.name);
        Either::Left(forks.into_iter())
    };
    let candidates = match scope {
        ForkScope::All => Either::Right(catalog.iter_forks_after(after_name)),
        ForkScope::User(user) => sort_by_name(catalog.iter_forks_of(&user.name).collect()),
        ForkScope::Branch(branch_id) => {
            sort_by_name(catalog.iter_branch_forks(*branch_id).collect())
        }
    };
    let mut selected = candidates.filter(is_selected);
    let page = selected.by_ref().take((limit as usize).clamp(1, MAX_PAGE_SIZE));
    let forks: Vec<_> = page.map(|fork| summarize_fork(catalog, fork, now_ms)).collect();
    ForkPage { next_name: selected.next().and(forks.last()).map(|fork| fork.name.clone()), forks }
}
