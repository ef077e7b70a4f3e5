//! Lists, summaries and measurements of forks.

use forklog_cluster::RequestError;
use forklog_cluster::protocol::{
    CountForks, FindStoppedForks, GetForkSummary, ListForks, ListForksOf, MeasureForks, ResponseTo,
};
use forklog_core::catalog::Catalog;
use forklog_kafka::protocol::ResponseError;

use crate::controller::Controller;
use crate::fork_summaries::{self, list_fork_ids, summarize_fork};
use crate::usage::list_usage;

pub(super) async fn list_forks(
    controller: &Controller,
    ListForks { scope, root_topic, after_name, limit }: ListForks,
) -> ResponseTo<ListForks> {
    let now_ms = controller.replica.cluster.get_current_time_ms();
    let list_page = move |catalog: &Catalog| {
        fork_summaries::list_forks(catalog, &scope, root_topic, &after_name, limit, now_ms)
    };
    controller.replica.read_confirmed(list_page).await
}

pub(super) async fn list_forks_of(
    controller: &Controller,
    ListForksOf { owner, scope }: ListForksOf,
) -> ResponseTo<ListForksOf> {
    controller.replica.read_confirmed(move |catalog| list_fork_ids(catalog, &owner, &scope)).await
}

pub(super) async fn find_stopped_forks(
    controller: &Controller,
    FindStoppedForks { mut fork_ids }: FindStoppedForks,
) -> ResponseTo<FindStoppedForks> {
    let filter_ids = move |catalog: &Catalog| {
        fork_ids
            .retain(|&id| catalog.get_fork_by_id(id).is_some_and(|fork| catalog.is_stopped(fork)));
        fork_ids
    };
    controller.replica.read_confirmed(filter_ids).await
}

pub(super) async fn get_summary(
    controller: &Controller,
    GetForkSummary { fork_id }: GetForkSummary,
) -> ResponseTo<GetForkSummary> {
    let now_ms = controller.replica.cluster.get_current_time_ms();
    let summarize = move |catalog: &Catalog| {
        Some(summarize_fork(catalog, catalog.get_fork_by_id(fork_id)?, now_ms))
    };
    controller.replica.read_confirmed(summarize).await?.ok_or_else(|| {
        RequestError::new(ResponseError::UnknownTopicOrPartition, "the fork was dropped")
    })
}

pub(super) async fn count_forks(controller: &Controller, _: CountForks) -> ResponseTo<CountForks> {
    controller.replica.read_confirmed(|catalog| catalog.get_fork_count() as u64).await
}

pub(super) async fn measure_forks(
    controller: &Controller,
    MeasureForks { scope, fork_id, limit }: MeasureForks,
) -> ResponseTo<MeasureForks> {
    list_usage(&controller.replica, controller.usage.clone(), scope, fork_id, limit).await
}
