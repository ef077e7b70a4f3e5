//! Lists, describes and searches topics.

use axum::response::Response;
use axum::{Extension, Json};
use forklog_api::{
    AppendConfigs, Partitioner, SearchPage, SearchRequest, TopicDescription, TopicPage,
    execute_admin,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::create_reserved_response;
use super::reads::{FilterParameters, create_limits};
use crate::caller::Caller;
use crate::error::{ApiResult, create_invalid_argument};
use crate::extract::{FilteredQuery, Path, Query};

const DEFAULT_LIST_LIMIT: u32 = 1000;
const MAX_LIST_LIMIT: u32 = 10_000;

pub(super) fn check_list_limit(limit: Option<u32>) -> ApiResult<u32> {
    check_limit(limit, MAX_LIST_LIMIT)
}

pub(super) fn check_limit(limit: Option<u32>, max_limit: u32) -> ApiResult<u32> {
    match limit.unwrap_or(DEFAULT_LIST_LIMIT) {
        limit if (1..=max_limit).contains(&limit) => Ok(limit),
        limit => {
            let message = format!("limit must be from 1 to {max_limit}, but is {limit}");
            Err(create_invalid_argument(message).into())
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct NamePath {
    /// The name of a topic or fork.
    pub name: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ListParameters {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    #[param(default = 1000, minimum = 1, maximum = 10000)]
    pub limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct SearchParameters {
    /// Such as `0-9,42`. The default is all.
    partitions: Option<String>,
    /// Searches only the partition to which this partitioner maps `key`.
    partitioner: Option<Partitioner>,
    /// The `next_cursor` of the previous page. Repeat the other parameters with it.
    cursor: Option<String>,
    /// The most records in the page.
    #[param(default = 1000, minimum = 1, maximum = 10000)]
    limit: Option<u32>,
    /// The most bytes of records in the page. A larger record is returned alone.
    #[param(default = 1048576, minimum = 1, maximum = 4194304)]
    max_bytes: Option<u32>,
    /// Cuts longer values to this many bytes.
    #[param(maximum = 4294967295_u32)]
    max_value_bytes: Option<u32>,
}

/// List topics, in name order
#[utoipa::path(get, path = "/v1/topics", tag = "topics", params(ListParameters),
    responses((status = OK, body = TopicPage, description = "A page of topics")))]
pub(super) async fn list_topics(
    Extension(caller): Extension<Caller>,
    Query(ListParameters { cursor, limit }): Query<ListParameters>,
) -> ApiResult<Json<TopicPage>> {
    let limit = check_list_limit(limit)?;
    Ok(Json(execute_admin!(caller, ListTopics { after_name: cursor, limit })?))
}

/// Get the offsets of each partition of a topic or fork
#[utoipa::path(get, path = "/v1/topics/{name}", tag = "topics", params(NamePath),
    responses((status = OK, body = TopicDescription, description = "The topic or fork")))]
pub(super) async fn describe_topic(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
) -> ApiResult<Json<TopicDescription>> {
    Ok(Json(execute_admin!(caller, DescribeTopic { name })?))
}

/// Get the configs that a producer must follow, also while the cluster has no controller
#[utoipa::path(get, path = "/v1/topics/{name}/append-configs", tag = "topics", params(NamePath),
    responses((status = OK, body = AppendConfigs, description = "The configs in effect")))]
pub(super) async fn describe_append_configs(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
) -> ApiResult<Json<AppendConfigs>> {
    Ok(Json(execute_admin!(caller, DescribeAppendConfigs { name })?))
}

/// Search a topic or fork by key, header and time
///
/// The nodes evaluate the filter, as fork work. Repeat the request with `cursor` until
/// `next_cursor` is null.
#[utoipa::path(get, path = "/v1/topics/{name}/search", tag = "records",
    params(NamePath, FilterParameters, SearchParameters),
    responses((status = OK, body = SearchPage, description = "A page of matching records")))]
pub(super) async fn search_records(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    FilteredQuery(parameters, filter): FilteredQuery<SearchParameters>,
) -> ApiResult<Response> {
    let SearchParameters { partitions, partitioner, cursor, .. } = parameters;
    let limits = create_limits(parameters.limit, parameters.max_bytes, parameters.max_value_bytes);
    let reservation = caller.reserve_bytes(limits.byte_count).await?;
    let request = SearchRequest { name, partitions, partitioner, filter, limits, cursor };
    Ok(create_reserved_response(reservation, execute_admin!(caller, SearchRecords(request))?))
}
