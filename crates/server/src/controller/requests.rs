//! Requests to the controller's leader.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::catalog::{Catalog, CatalogCommand, ForkScope, PinTable};
use forklog_core::shard::PinnedRanges;
use forklog_core::{LogId, ShardId, TopicId, encode};
use forklog_kafka::protocol::ResponseError;
use serde::{Deserialize, Serialize};

use super::fork_summaries::{list_fork_ids, list_forks, summarize_fork};
use super::resolution::{TopicKey, resolve_keys};
use super::{Committed, Controller, GROUP_ID};
use crate::error::{RequestError, Result};
use crate::memory::check_fork_memory;
use crate::node::Node;

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum ControllerRequest {
    /// [`Committed`]
    Commit { command: CatalogCommand, is_fork_work: bool },
    /// `Resolution`. A key with `true` counts as a use of the fork.
    Resolve { validated_index: u64, keys: Vec<(TopicKey, bool)> },
    /// The catalog index of the pin table.
    GetPinTableIndex,
    /// [`Pins`] of the logs in `shard_id`.
    GetPins { shard_id: ShardId, topic_logs: Vec<LogId>, owner_ids: Vec<TopicId> },
    /// `ForkPage`
    ListForks { scope: ForkScope, root_topic: Option<String>, after_name: String, limit: u32 },
    /// The IDs of a branch's forks, or else of those of `owner` outside branches, shared ones included.
    ListForksOf { owner: String, scope: ForkScope },
    /// See its variants.
    Query(super::CatalogQuery),
    /// `ForkSummary`
    GetForkSummary { fork_id: TopicId },
    /// The number of forks.
    CountForks,
    /// `ForkUsage` of the fork, or of the `limit` largest.
    MeasureForks { scope: ForkScope, fork_id: Option<TopicId>, limit: u32 },
    /// The checkpoint, from any replica.
    GetSnapshot,
    /// The catalog index, `has_proposed_starts` and [`Committed`]. Since protocol version 4.
    CommitGuarded { command: CatalogCommand, is_fork_work: bool },
    /// The time of the lease clock. Since protocol version 4.
    ReportUses(crate::fork_uses::UseReport),
    /// The IDs of the topics that have forks. Since protocol version 4.
    ReportDisk { node_id: forklog_core::NodeId, forecast: crate::disk_forecast::DiskForecast },
    /// [`Pins`] as for `GetPins`, and the shard's `StoppedPin`s. Since protocol version 4.
    GetPinsAndStops { shard_id: ShardId, topic_logs: Vec<LogId>, owner_ids: Vec<TopicId> },
    /// Those of the forks that are stopped. Since protocol version 4.
    FindStoppedForks { fork_ids: Vec<TopicId> },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Pins {
    pub catalog_index: u64,
    /// For each live topic log: its committed start, and the pins below it.
    pub topic_logs: Vec<(LogId, i64, PinnedRanges)>,
    pub dropped_owners: Vec<(TopicId, Vec<(u32, PinnedRanges)>)>,
}

impl Pins {
    fn new(
        table: &PinTable,
        shard_id: ShardId,
        topic_logs: Vec<LogId>,
        owner_ids: Vec<TopicId>,
    ) -> Self {
        let get_topic_pins =
            |log_id| table.get_topic_pins(log_id).map(|(start, pins)| (log_id, start, pins));
        let dropped_ids = owner_ids.into_iter().filter(|&owner_id| table.is_dropped(owner_id));
        Self {
            catalog_index: table.catalog_index,
            topic_logs: topic_logs.into_iter().filter_map(get_topic_pins).collect(),
            dropped_owners: dropped_ids
                .map(|owner_id| (owner_id, table.get_dropped_pins(shard_id, owner_id)))
                .collect(),
        }
    }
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
        ControllerRequest::CommitGuarded { command, is_fork_work } => {
            let result = commit(node, controller, command, is_fork_work).await;
            encode(&result.map(|committed| {
                (committed.catalog_index, committed.has_proposed_starts, committed)
            }))
        }
        ControllerRequest::Resolve { validated_index, keys } => {
            encode(&resolve_keys(node, controller, validated_index, keys).await)
        }
        ControllerRequest::GetPinTableIndex => {
            encode(&get_pin_table().map(|table| table.catalog_index))
        }
        ControllerRequest::GetPins { shard_id, topic_logs, owner_ids } => {
            encode(&get_pin_table().and_then(|table| {
                if table.iter_stopped_pins(shard_id).next().is_some() {
                    return Err(RequestError::timed_out("the sender's cluster map is outdated"));
                }
                Ok(Pins::new(&table, shard_id, topic_logs, owner_ids))
            }))
        }
        ControllerRequest::GetPinsAndStops { shard_id, topic_logs, owner_ids } => {
            encode(&get_pin_table().map(|table| {
                let stopped_pins = Vec::from_iter(table.iter_stopped_pins(shard_id));
                (Pins::new(&table, shard_id, topic_logs, owner_ids), stopped_pins)
            }))
        }
        ControllerRequest::ReportUses(report) => {
            encode(&super::lease_clock::accept_uses(node, controller, report).await)
        }
        ControllerRequest::ReportDisk { node_id, forecast } => {
            encode(&super::pin_budget::accept_forecast(controller, node_id, forecast).await)
        }
        ControllerRequest::FindStoppedForks { mut fork_ids } => {
            let find = move |catalog: &Catalog| {
                let get_descriptor = |id| Some(&catalog.get_fork_by_id(id)?.descriptor);
                fork_ids
                    .retain(|&id| get_descriptor(id).is_some_and(|fork| catalog.is_stopped(fork)));
                fork_ids
            };
            encode(&controller.read_confirmed(node, find).await)
        }
        ControllerRequest::ListForks { scope, root_topic, after_name, limit } => {
            let list = move |catalog: &Catalog| {
                list_forks(catalog, &scope, root_topic, &after_name, limit, now_ms)
            };
            encode(&controller.read_confirmed(node, list).await)
        }
        ControllerRequest::ListForksOf { owner, scope } => {
            let list = move |catalog: &Catalog| list_fork_ids(catalog, &owner, &scope);
            encode(&controller.read_confirmed(node, list).await)
        }
        ControllerRequest::Query(request) => {
            super::catalog_queries::handle_query(node, controller, request).await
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

async fn commit(
    node: &Node,
    controller: &Controller,
    command: CatalogCommand,
    is_fork_work: bool,
) -> Result<Committed> {
    if !command.list_new_forks().is_empty() {
        controller.pin_budget.admit_forks(node, command.list_new_forks())?;
        controller.quotas.admit_creation(node, command.list_new_forks())?;
        let view = node.gossip.get_view();
        check_fork_memory(&view, view.live_nodes.keys().copied(), ResponseError::PolicyViolation)?;
    }
    let _permit = if is_fork_work { controller.fork_proposals.acquire().await.ok() } else { None };
    controller.commit(node, &command).await
}
