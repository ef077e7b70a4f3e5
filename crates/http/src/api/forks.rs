//! Creates, inspects, renews, compares and drops forks.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::response::Response;
use axum::{Extension, Json};
use forklog_api::{
    ContentDiff, ContentDiffRequest, CreatedFork, DiffRequest, ForkDescription, ForkDiff,
    ForkPartition, ForkRequest, ForkSummary, ForkUsage, ThrottleState, execute_admin,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::create_reserved_response;
use super::reads::DEFAULT_PAGE_BYTES;
use super::topics::{NamePath, check_limit, check_list_limit};
use crate::caller::Caller;
use crate::error::{ApiResult, create_invalid_argument};
use crate::extract::{JsonBody, Path, Query};

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct ListParameters {
    /// Only the forks that descend from this topic.
    topic: Option<String>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
    #[param(default = 1000, minimum = 1, maximum = 10000)]
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct UsageParameters {
    #[param(default = 1000, minimum = 1, maximum = 100000)]
    limit: Option<u32>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DiffParameters {
    /// `content` returns only the records that differ, and takes no parameter about partitions.
    #[param(inline)]
    compare: Option<Comparison>,
    /// Lists only the partitions in which the fork has own records. The totals cover all.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    own_only: Option<bool>,
    /// The `next_partition` of the previous page.
    #[param(maximum = 4294967295_u32)]
    first_partition: Option<u32>,
    /// The most partitions in the page.
    #[param(default = 100, minimum = 1, maximum = 10000)]
    partition_limit: Option<u32>,
    /// The most records from each side of each partition. With `content`, the most differences, up to 1,000.
    #[param(default = 10, maximum = 10000)]
    record_limit: Option<u32>,
    /// The page ends once its records have this many bytes.
    #[param(default = 1048576, minimum = 1, maximum = 4194304)]
    max_bytes: Option<u32>,
    /// Cuts longer values to this many bytes.
    #[param(maximum = 4294967295_u32)]
    max_value_bytes: Option<u32>,
}

#[derive(Deserialize, PartialEq, ToSchema)]
#[serde(rename_all = "snake_case")]
enum Comparison {
    Offsets,
    Content,
}

/// Documents the body for each value of `compare`.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code)]
enum Diff {
    Offsets(ForkDiff),
    Content(ContentDiff),
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Renewal {
    /// A new length for the lease, or -1 for no expiry.
    pub lease_ms: Option<i64>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct ForkList {
    forks: Vec<ForkSummary>,
    /// Null on the last page.
    next_cursor: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct UsageList {
    forks: Vec<ForkUsage>,
}

#[derive(Serialize, ToSchema)]
pub(super) struct Fork {
    #[serde(flatten)]
    summary: ForkSummary,
    /// The partitions that have, or had, any record.
    partitions: Vec<ForkPartition>,
    /// History that the fork can read and that retention has passed, in one replica.
    pinned_bytes: u64,
    /// What dropping this fork alone would free.
    exclusive_bytes: u64,
    /// The fork's own records.
    tail_bytes: u64,
    throttle: ThrottleState,
    /// The `record_limits` with which a promotion takes no later record. Null below protocol version 6.
    record_limits: Option<BTreeMap<u32, u64>>,
}

/// Create a fork of a topic or of another fork
#[utoipa::path(post, path = "/v1/forks", tag = "forks", request_body = ForkRequest, responses(
    (status = CREATED, body = CreatedFork, description = "The new fork"),
    (status = OK, body = CreatedFork, description = "The fork that the same request created"),
))]
pub(super) async fn create_fork(
    Extension(caller): Extension<Caller>,
    JsonBody(mut request): JsonBody<ForkRequest>,
) -> ApiResult<(StatusCode, Json<CreatedFork>)> {
    if request.name.is_empty() {
        request.name = caller.generate_name(&request.parent);
    }
    let fork = execute_admin!(caller, CreateFork(request))?;
    Ok((if fork.is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(fork)))
}

/// List forks, in name order
#[utoipa::path(get, path = "/v1/forks", tag = "forks", params(ListParameters),
    responses((status = OK, body = ForkList, description = "A page of forks")))]
pub(super) async fn list_forks(
    Extension(caller): Extension<Caller>,
    Query(ListParameters { topic, cursor, limit }): Query<ListParameters>,
) -> ApiResult<Response> {
    const SUMMARY_BYTES: u32 = 400;
    let limit = check_list_limit(limit)?;
    let byte_count = limit.saturating_mul(SUMMARY_BYTES);
    let reservation = caller.reserve_bytes(byte_count).await?;
    let page = execute_admin!(caller, ListForks { root_topic: topic, after_name: cursor, limit })?;
    let list = ForkList { forks: page.forks, next_cursor: page.next_name };
    Ok(create_reserved_response(reservation, list))
}

/// Get a fork's offsets, expiry, disk usage and throttle state
#[utoipa::path(get, path = "/v1/forks/{name}", tag = "forks", params(NamePath),
    responses((status = OK, body = Fork, description = "The fork")))]
pub(super) async fn describe_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
) -> ApiResult<Json<Fork>> {
    let ForkDescription { summary, partitions, usage, throttle, record_limits } =
        execute_admin!(caller, DescribeFork { name })?;
    let ForkUsage { pinned_bytes, exclusive_bytes, tail_bytes, .. } = usage;
    Ok(Json(Fork {
        summary,
        partitions,
        pinned_bytes,
        exclusive_bytes,
        tail_bytes,
        throttle,
        record_limits,
    }))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct DropParameters {
    /// Also drops all descendants, atomically.
    #[serde(default, deserialize_with = "crate::extract::parse_boolean")]
    recursive: Option<bool>,
}

/// Drop a fork; by default its children stay whole
#[utoipa::path(delete, path = "/v1/forks/{name}", tag = "forks", params(NamePath, DropParameters),
    responses((status = NO_CONTENT, description = "The fork is dropped")))]
pub(super) async fn drop_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    Query(DropParameters { recursive }): Query<DropParameters>,
) -> ApiResult<StatusCode> {
    if recursive == Some(true) {
        execute_admin!(caller, DropForkTree { name })?;
    } else {
        execute_admin!(caller, DropFork { name })?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Restart a fork's lease
#[utoipa::path(post, path = "/v1/forks/{name}/renew", tag = "forks", params(NamePath),
    request_body = Option<Renewal>,
    responses((status = OK, body = ForkSummary, description = "The fork")))]
pub(super) async fn renew_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    JsonBody(Renewal { lease_ms }): JsonBody<Renewal>,
) -> ApiResult<Json<ForkSummary>> {
    Ok(Json(execute_admin!(caller, RenewFork { name, lease_ms })?))
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Acceptance {
    /// The expected owner, who can read what the caller appends.
    owner: String,
}

/// Accept another user's fork as a destination of the caller's appends
#[utoipa::path(post, path = "/v1/forks/{name}/accept", tag = "forks", params(NamePath),
    request_body = Acceptance,
    responses((status = OK, body = ForkSummary, description = "The fork")))]
pub(super) async fn accept_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    JsonBody(Acceptance { owner }): JsonBody<Acceptance>,
) -> ApiResult<Json<ForkSummary>> {
    Ok(Json(execute_admin!(caller, AcceptFork { name, owner })?))
}

/// Compare a fork with its parent
///
/// Returns where the fork diverges, its own records, and what the parent has received since.
#[utoipa::path(get, path = "/v1/forks/{name}/diff", tag = "forks", params(NamePath, DiffParameters),
    responses((status = OK, body = Diff, description = "Totals, and a page of partitions or the first differences")))]
pub(super) async fn diff_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    Query(parameters): Query<DiffParameters>,
) -> ApiResult<Response> {
    let max_bytes = parameters.max_bytes.unwrap_or(DEFAULT_PAGE_BYTES);
    let (record_limit, max_value_bytes) =
        (parameters.record_limit.unwrap_or(10), parameters.max_value_bytes);
    let reservation = caller.reserve_bytes(max_bytes).await?;
    if parameters.compare == Some(Comparison::Content) {
        let DiffParameters { own_only: None, first_partition: None, partition_limit: None, .. } =
            parameters
        else {
            let message =
                "compare=content takes none of own_only, first_partition and partition_limit";
            return Err(create_invalid_argument(message).into());
        };
        let request = ContentDiffRequest { name, record_limit, max_bytes, max_value_bytes };
        let diff = execute_admin!(caller, DiffContent(request))?;
        return Ok(create_reserved_response(reservation, diff));
    }
    let request = DiffRequest {
        name,
        is_own_only: parameters.own_only.unwrap_or(false),
        first_partition: parameters.first_partition.unwrap_or(0),
        partition_limit: parameters.partition_limit.unwrap_or(100),
        record_limit,
        max_bytes,
        max_value_bytes,
    };
    Ok(create_reserved_response(reservation, execute_admin!(caller, DiffFork(request))?))
}

/// List the forks that hold the most disk, largest first
#[utoipa::path(get, path = "/v1/fork-usage", tag = "forks", params(UsageParameters),
    responses((status = OK, body = UsageList, description = "Sizes in one replica")))]
pub(super) async fn list_fork_usage(
    Extension(caller): Extension<Caller>,
    Query(UsageParameters { limit }): Query<UsageParameters>,
) -> ApiResult<Response> {
    /// The list has no pages, since its order changes between measurements.
    const MAX_LIMIT: u32 = 100_000;
    const USAGE_BYTES: u32 = 100;
    let limit = check_limit(limit, MAX_LIMIT)?;
    let reservation = caller.reserve_bytes(limit * USAGE_BYTES).await?;
    let list = UsageList { forks: execute_admin!(caller, GetForkUsage { limit })? };
    Ok(create_reserved_response(reservation, list))
}
