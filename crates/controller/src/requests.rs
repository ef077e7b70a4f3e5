//! Requests to the controller's leader.

use std::sync::Arc;

use bytes::Bytes;
use forklog_admission::check_fork_memory;
use forklog_cluster::protocol::{
    Commit, CommitGuarded, Committed, ConfirmCleanStop, ControllerRequest, CountForks,
    FindStoppedForks, ForkUse, GetCatalogSnapshot, GetExactPins, GetForkSummary, GetPinTableIndex,
    GetPins, GetPinsAndStops, ListForks, ListForksOf, LookUpDescriptors, MeasureForks, Pins,
    RELEASE_0_2_VERSION, RenewLeases, ReportDisk, Resolve, UsedForks, encode_error, respond,
    respond_now,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::{Catalog, CatalogCommand, ForkScope, PinTable};
use forklog_core::{LogId, ShardId, TopicId};
use forklog_kafka::protocol::ResponseError;

use crate::catalog_queries::answer_query;
use crate::controller::Controller;
use crate::fork_summaries::{list_fork_ids, list_forks, summarize_fork};
use crate::lease_clock::accept_uses;
use crate::machine::CONTROLLER_GROUP_ID;
use crate::pin_budget::accept_forecast;
use crate::resolution::{answer_queries, resolve_keys, resolve_unconfirmed};
use crate::usage::list_usage;

fn collect_pins(
    table: &PinTable,
    shard_id: ShardId,
    topic_logs: Vec<LogId>,
    owner_ids: Vec<TopicId>,
) -> Pins {
    let get_topic_pins =
        |log_id| table.get_topic_pins(log_id).map(|(start, pins)| (log_id, start, pins));
    let dropped_ids = owner_ids.into_iter().filter(|&owner_id| table.is_dropped(owner_id));
    Pins {
        catalog_index: table.catalog_index,
        topic_logs: topic_logs.into_iter().filter_map(get_topic_pins).collect(),
        dropped_owners: dropped_ids
            .map(|owner_id| (owner_id, table.get_dropped_pins(shard_id, owner_id)))
            .collect(),
    }
}

/// `pins` are those that a request of an earlier protocol version cannot return.
fn check_no_pins_omitted(mut pins: impl Iterator) -> Result<()> {
    match pins.next() {
        Some(_) => Err(RequestError::timed_out("the sender's cluster map is outdated")),
        None => Ok(()),
    }
}

impl Controller {
    pub(crate) async fn handle_request(&self, request: ControllerRequest) -> Bytes {
        let replica = &self.replica;
        let now_ms = replica.cluster.get_current_time_ms();
        match request {
            ControllerRequest::Commit(request) => {
                respond(request, |Commit { command, is_fork_work }| {
                    self.commit_command(command, is_fork_work)
                })
                .await
            }
            ControllerRequest::CommitGuarded(request) => {
                respond(request, |CommitGuarded { command, is_fork_work }| async move {
                    let committed = self.commit_command(command, is_fork_work).await?;
                    Ok((committed.catalog_index, committed.has_proposed_starts, committed))
                })
                .await
            }
            ControllerRequest::Resolve(request) => {
                respond(request, |Resolve { validated_index, keys }| {
                    resolve_keys(replica, &self.quotas, validated_index, keys)
                })
                .await
            }
            ControllerRequest::ResolveUnconfirmed(request) => {
                respond(request, |request| resolve_unconfirmed(replica, request)).await
            }
            ControllerRequest::GetPinTableIndex(request) => {
                respond(request, |GetPinTableIndex| async {
                    Ok(self.get_pin_table().await?.catalog_index)
                })
                .await
            }
            ControllerRequest::GetPins(request) => {
                respond(request, |GetPins { shard_id, topic_logs, owner_ids }| async move {
                    let table = self.get_pin_table().await?;
                    check_no_pins_omitted(table.iter_stopped_pins(shard_id))?;
                    check_no_pins_omitted(table.iter_merged_pins(shard_id))?;
                    Ok(collect_pins(&table, shard_id, topic_logs, owner_ids))
                })
                .await
            }
            ControllerRequest::GetPinsAndStops(request) => {
                respond(request, |GetPinsAndStops { shard_id, topic_logs, owner_ids }| async move {
                    let table = self.get_pin_table().await?;
                    check_no_pins_omitted(table.iter_merged_pins(shard_id))?;
                    let stopped_pins = table.iter_stopped_pins(shard_id).collect();
                    Ok((collect_pins(&table, shard_id, topic_logs, owner_ids), stopped_pins))
                })
                .await
            }
            ControllerRequest::GetExactPins(request) => {
                respond(request, |GetExactPins { shard_id, topic_logs, owner_ids }| async move {
                    let table = self.get_pin_table().await?;
                    Ok((
                        collect_pins(&table, shard_id, topic_logs, owner_ids),
                        table.iter_stopped_pins(shard_id).collect(),
                        table.iter_merged_pins(shard_id).cloned().collect(),
                    ))
                })
                .await
            }
            ControllerRequest::LookUpDescriptors(request) => {
                respond(request, |LookUpDescriptors { holder, queries }| {
                    answer_queries(replica, &self.quotas, holder, queries)
                })
                .await
            }
            ControllerRequest::RenewLeases(request) => {
                respond(request, |RenewLeases { holder, queries, mut report }| async move {
                    // A process reports the time 0 until its first report is acknowledged.
                    if report.clock_ms == 0 && self.processes.follows_unclean_stop(replica, holder)
                    {
                        report.uses.push(ForkUse { forks: UsedForks::All, scope: ForkScope::All });
                    }
                    let clock_ms = accept_uses(replica, &self.use_reports, report).await?;
                    self.processes.record_process(replica, holder);
                    Ok((answer_queries(replica, &self.quotas, holder, queries).await?, clock_ms))
                })
                .await
            }
            ControllerRequest::ConfirmCleanStop(request) => {
                respond_now(request, |ConfirmCleanStop { node_id }| {
                    self.processes.record_clean_stop(replica, node_id);
                    Ok(())
                })
            }
            ControllerRequest::ReportDisk(request) => {
                respond(request, |ReportDisk { node_id, forecast }| {
                    accept_forecast(replica, &self.pin_budget, node_id, forecast)
                })
                .await
            }
            ControllerRequest::ExchangeBacklogs(request) => {
                respond_now(request, |request| Ok(self.backlogs.exchange_backlogs(request)))
            }
            ControllerRequest::FindStoppedForks(request) => {
                respond(request, |FindStoppedForks { mut fork_ids }| {
                    replica.read_confirmed(move |catalog| {
                        fork_ids.retain(|&id| {
                            catalog.get_fork_by_id(id).is_some_and(|fork| catalog.is_stopped(fork))
                        });
                        fork_ids
                    })
                })
                .await
            }
            ControllerRequest::ListForks(request) => {
                respond(request, |ListForks { scope, root_topic, after_name, limit }| {
                    replica.read_confirmed(move |catalog| {
                        list_forks(catalog, &scope, root_topic, &after_name, limit, now_ms)
                    })
                })
                .await
            }
            ControllerRequest::ListForksOf(request) => {
                respond(request, |ListForksOf { owner, scope }| {
                    replica.read_confirmed(move |catalog| list_fork_ids(catalog, &owner, &scope))
                })
                .await
            }
            ControllerRequest::GetForkSummary(request) => {
                respond(request, |GetForkSummary { fork_id }| async move {
                    let summarize = move |catalog: &Catalog| {
                        Some(summarize_fork(catalog, catalog.get_fork_by_id(fork_id)?, now_ms))
                    };
                    replica.read_confirmed(summarize).await?.ok_or_else(|| {
                        RequestError::new(
                            ResponseError::UnknownTopicOrPartition,
                            "the fork was dropped",
                        )
                    })
                })
                .await
            }
            ControllerRequest::CountForks(request) => {
                respond(request, |CountForks| {
                    replica.read_confirmed(|catalog| catalog.get_fork_count() as u64)
                })
                .await
            }
            ControllerRequest::MeasureForks(request) => {
                respond(request, |MeasureForks { scope, fork_id, limit }| {
                    list_usage(replica, self.usage.clone(), scope, fork_id, limit)
                })
                .await
            }
            ControllerRequest::GetCatalogSnapshot(request) => {
                respond(request, |GetCatalogSnapshot| async {
                    let snapshot = replica.host.read_snapshot(CONTROLLER_GROUP_ID).await;
                    snapshot.ok_or_else(|| RequestError::timed_out("no checkpoint is readable"))
                })
                .await
            }
            ControllerRequest::ReplayNodes(request) => {
                self.replay_nodes.handle_request(request).await
            }
            ControllerRequest::Query(query) => {
                let answer = move |catalog: &Catalog| answer_query(catalog, query, now_ms);
                replica.read_confirmed(answer).await.unwrap_or_else(encode_error)
            }
        }
    }

    async fn get_pin_table(&self) -> Result<Arc<PinTable>> {
        let min_index = self.replica.read_local(Catalog::get_rewind_index).await;
        self.pin_table
            .load_full()
            .filter(|table| table.catalog_index >= min_index)
            .ok_or_else(|| RequestError::timed_out("the pin table is not built yet"))
    }

    async fn commit_command(
        &self,
        command: CatalogCommand,
        is_fork_work: bool,
    ) -> Result<Committed> {
        let (cluster, new_forks) = (&self.replica.cluster, command.list_new_forks());
        // Only a client's command is audited, and a sender that knew the version would guard it.
        if matches!(command, CatalogCommand::Audited { .. })
            && cluster.map.load().protocol_version >= RELEASE_0_2_VERSION
        {
            return Err(RequestError::not_leader("the node's cluster map is outdated; retry"));
        }
        if !new_forks.is_empty() {
            self.pin_budget.admit_forks(cluster, new_forks)?;
            self.quotas.admit_creation(cluster, &self.admission, new_forks)?;
            let view = cluster.gossip.get_view();
            check_fork_memory(
                &view,
                view.live_nodes.keys().copied(),
                ResponseError::PolicyViolation,
            )?;
        }
        self.replica
            .commit_with_permit(&command, is_fork_work.then_some(&self.fork_proposals))
            .await
    }
}
