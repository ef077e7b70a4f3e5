//! Creates, inspects, renews and drops branches.

use axum::http::StatusCode;
use axum::{Extension, Json};
use forklog_api::{
    BranchOptions, BranchSummary, CreatedBranch, GENERATED_BRANCH_PREFIX, execute_admin,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::forks::Renewal;
use super::topics::{ListParameters, check_list_limit};
use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::{JsonBody, Path, Query};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub(super) struct BranchPath {
    /// The name of the branch.
    name: String,
}

#[derive(Serialize, ToSchema)]
pub(super) struct BranchList {
    branches: Vec<BranchSummary>,
    /// Null on the last page.
    next_cursor: Option<String>,
}

/// Create a branch: forks of several topics, under their original names
///
/// An application that connects with `kafka_config`, or sends `token`, sees the branch in place of
/// production.
#[utoipa::path(post, path = "/v1/branches", tag = "branches", request_body = BranchOptions,
    responses((status = CREATED, body = CreatedBranch, description = "The branch and its credential")))]
pub(super) async fn create_branch(
    Extension(caller): Extension<Caller>,
    JsonBody(mut options): JsonBody<BranchOptions>,
) -> ApiResult<(StatusCode, Json<CreatedBranch>)> {
    if options.name.is_empty() {
        options.name = caller.generate_name(GENERATED_BRANCH_PREFIX);
    }
    Ok((StatusCode::CREATED, Json(execute_admin!(caller, CreateBranch(options))?)))
}

/// List branches, in name order
#[utoipa::path(get, path = "/v1/branches", tag = "branches", params(ListParameters),
    responses((status = OK, body = BranchList, description = "A page of branches")))]
pub(super) async fn list_branches(
    Extension(caller): Extension<Caller>,
    Query(ListParameters { cursor, limit }): Query<ListParameters>,
) -> ApiResult<Json<BranchList>> {
    let limit = check_list_limit(limit)?;
    let page = execute_admin!(caller, ListBranches { after_name: cursor, limit })?;
    Ok(Json(BranchList { branches: page.branches, next_cursor: page.next_name }))
}

/// Get a branch's topics and expiry
#[utoipa::path(get, path = "/v1/branches/{name}", tag = "branches", params(BranchPath),
    responses((status = OK, body = BranchSummary, description = "The branch")))]
pub(super) async fn describe_branch(
    Extension(caller): Extension<Caller>,
    Path(BranchPath { name }): Path<BranchPath>,
) -> ApiResult<Json<BranchSummary>> {
    Ok(Json(execute_admin!(caller, DescribeBranch { name })?))
}

/// Drop a branch, its forks and its credential
#[utoipa::path(delete, path = "/v1/branches/{name}", tag = "branches", params(BranchPath),
    responses((status = NO_CONTENT, description = "The branch is dropped")))]
pub(super) async fn drop_branch(
    Extension(caller): Extension<Caller>,
    Path(BranchPath { name }): Path<BranchPath>,
) -> ApiResult<StatusCode> {
    execute_admin!(caller, DropBranch { name })?;
    Ok(StatusCode::NO_CONTENT)
}

/// Restart a branch's lease
#[utoipa::path(post, path = "/v1/branches/{name}/renew", tag = "branches", params(BranchPath),
    request_body = Option<Renewal>,
    responses((status = OK, body = BranchSummary, description = "The branch")))]
pub(super) async fn renew_branch(
    Extension(caller): Extension<Caller>,
    Path(BranchPath { name }): Path<BranchPath>,
    JsonBody(Renewal { lease_ms }): JsonBody<Renewal>,
) -> ApiResult<Json<BranchSummary>> {
    Ok(Json(execute_admin!(caller, RenewBranch { name, lease_ms })?))
}
