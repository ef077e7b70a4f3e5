//! Promotes a fork.

use std::collections::BTreeMap;

use axum::http::StatusCode;
use axum::{Extension, Json};
use forklog_api::{
    ConflictCheck, PromotionReport, PromotionRequest, PromotionStatus, execute_admin,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::topics::NamePath;
use crate::caller::Caller;
use crate::error::{ApiResult, ErrorBody};
use crate::extract::{JsonBody, Path};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct PromotionOptions {
    #[serde(default)]
    check: ConflictCheck,
    /// With the check `keys`: leave out the records of each key in conflict, and promote the others.
    #[serde(default)]
    skip_conflicts: bool,
    /// Check and report, but append nothing.
    #[serde(default)]
    dry_run: bool,
    /// Refuse unless the fork has exactly this many own offsets, promoted ones included.
    #[schema(minimum = 0)]
    expected_record_count: Option<i64>,
    /// The `fork_id` of the dry run. A newer fork of the same name counts as not found.
    expected_fork_id: Option<u64>,
    /// From the fork's description: how many of each partition's first own records can be promoted.
    /// Later records stay in the fork, however long this request is delayed.
    record_limits: Option<BTreeMap<u32, u64>>,
}

/// Documents the statuses that come with either body.
#[derive(Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code)]
enum ReportOrError {
    Report(PromotionReport),
    Error(ErrorBody),
}

/// Append a fork's own records to its parent
///
/// The parent needs `fork.promote.enable=true`. A repeated request appends nothing twice.
#[utoipa::path(post, path = "/v1/forks/{name}/promote", tag = "forks", params(NamePath),
    request_body = Option<PromotionOptions>, responses(
    (status = OK, body = PromotionReport, description = "Promoted, or ready after a dry run"),
    (status = CONFLICT, body = ReportOrError, description = "A conflict or a limit; `status` says whether records entered the parent"),
    (status = SERVICE_UNAVAILABLE, body = ReportOrError, description = "Incomplete; repeat it"),
))]
pub(super) async fn promote_fork(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    JsonBody(options): JsonBody<PromotionOptions>,
) -> ApiResult<(StatusCode, Json<PromotionReport>)> {
    let PromotionOptions {
        check,
        dry_run: is_dry_run,
        skip_conflicts: skips_conflicts,
        expected_record_count,
        expected_fork_id,
        record_limits,
    } = options;
    let request = PromotionRequest {
        name,
        check,
        is_dry_run,
        skips_conflicts,
        expected_record_count,
        expected_fork_id,
        record_limits,
    };
    let report = execute_admin!(caller, PromoteFork(request))?;
    let status = match report.status {
        PromotionStatus::Promoted | PromotionStatus::Ready => StatusCode::OK,
        PromotionStatus::Refused
        | PromotionStatus::Partial
        | PromotionStatus::PromotedWithConflict => StatusCode::CONFLICT,
        PromotionStatus::Incomplete => StatusCode::SERVICE_UNAVAILABLE,
    };
    Ok((status, Json(report)))
}
