//! Runs SQL over records.

use axum::Extension;
use axum::response::Response;
use forklog_api::{DEFAULT_QUERY_ROW_COUNT, QueryRequest, QueryResult, execute_admin};
use serde::Deserialize;
use utoipa::ToSchema;

use super::create_reserved_response;
use crate::caller::Caller;
use crate::error::ApiResult;
use crate::extract::JsonBody;

const DEFAULT_RESULT_BYTES: u32 = 1 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct QueryBody {
    /// One `SELECT` in SQLite's dialect.
    sql: String,
    /// The most rows to return: 1,000 by default, and at most 10,000.
    row_limit: Option<u32>,
    /// The largest size of the rows: 1 MiB by default.
    max_bytes: Option<u32>,
}

/// Query topics and forks with SQL
///
/// Each is a table with the columns partition, offset, timestamp, key, value and headers.
#[utoipa::path(post, path = "/v1/query", tag = "records", request_body = QueryBody,
    responses((status = OK, body = QueryResult)))]
pub(super) async fn query_records(
    Extension(caller): Extension<Caller>,
    JsonBody(body): JsonBody<QueryBody>,
) -> ApiResult<Response> {
    let row_limit = body.row_limit.unwrap_or(DEFAULT_QUERY_ROW_COUNT);
    let max_bytes = body.max_bytes.unwrap_or(DEFAULT_RESULT_BYTES);
    let reservation = caller.reserve_bytes(max_bytes).await?;
    let request = QueryRequest { sql: body.sql, row_limit, max_bytes, is_inspection: false };
    Ok(create_reserved_response(reservation, execute_admin!(caller, QueryRecords(request))?))
}
