//! Appends records.

use axum::body::Body;
use axum::http::HeaderMap;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use forklog_api::{
    AppendReceipt, AppendRequest, KeyedAppendReceipt, NewRecord, Partitioner, execute_admin,
};
use serde::Deserialize;
use utoipa::{IntoParams, ToSchema};

use super::reads::PartitionPath;
use super::topics::NamePath;
use crate::caller::{Caller, get_header};
use crate::error::{ApiResult, create_invalid_argument};
use crate::extract::{Path, Query, parse_json};

const MAX_APPEND_BYTES: usize = 8 << 20;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct AppendBody {
    #[schema(min_items = 1, max_items = 100_000)]
    #[serde(deserialize_with = "forklog_api::deserialize_new_records")]
    records: Vec<NewRecord>,
    /// Appends only if the partition ends at this offset.
    #[schema(minimum = 0)]
    expected_offset: Option<i64>,
    /// Selects the partition of the keys. The default is the log's config `partitioner`.
    partitioner: Option<Partitioner>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AppendParameters {
    /// The same as the field of the body.
    #[param(minimum = 0)]
    expected_offset: Option<i64>,
}

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
#[expect(dead_code)]
struct AppendHeaders {
    /// A unique text, such as a UUID. A retry with it returns the first result and appends nothing.
    #[param(rename = "Idempotency-Key", min_length = 1, max_length = 255, nullable = false)]
    idempotency_key: Option<String>,
}

/// Documents the reply for one key, and for several.
#[derive(serde::Serialize, ToSchema)]
#[serde(untagged)]
#[expect(dead_code)]
enum Receipt {
    OneKey(AppendReceipt),
    SeveralKeys(KeyedAppendReceipt),
}

async fn append(
    mut caller: Caller,
    (name, partition): (String, Option<u32>),
    parameters: AppendParameters,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    let idempotency_key = get_header(&headers, "idempotency-key")?.map(str::to_owned);
    caller.select_class(&name);
    let receipt = caller.clone().spawn_work(async move {
        let (body, _reservation) = caller.read_body(body, MAX_APPEND_BYTES, Some(&name)).await?;
        let AppendBody { records, expected_offset, partitioner } = parse_json(&body)?;
        drop(body);
        if expected_offset.zip(parameters.expected_offset).is_some_and(|(a, b)| a != b) {
            return Err(create_invalid_argument(
                "the body and the query differ in expected_offset",
            ));
        }
        let expected_offset = expected_offset.or(parameters.expected_offset);
        let request = AppendRequest {
            name,
            partition,
            partitioner,
            records,
            idempotency_key,
            expected_offset,
        };
        Ok(match request.may_span_partitions() {
            true => Json(execute_admin!(caller, AppendKeyedRecords(request))?).into_response(),
            false => Json(execute_admin!(caller, AppendRecords(request))?).into_response(),
        })
    });
    Ok(receipt.await?)
}

/// Append records to a partition of a topic or fork
///
/// The records are appended together or not at all. The request needs an `Idempotency-Key` or an
/// `expected_offset`, so that a retry cannot append them twice.
#[utoipa::path(post, path = "/v1/topics/{name}/partitions/{index}/records", tag = "records",
    params(PartitionPath, AppendHeaders, AppendParameters), request_body = AppendBody,
    responses((status = OK, body = AppendReceipt, description = "The records are durable")))]
pub(super) async fn append_records(
    Extension(caller): Extension<Caller>,
    Path(PartitionPath { name, index }): Path<PartitionPath>,
    Query(parameters): Query<AppendParameters>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    append(caller, (name, Some(index)), parameters, headers, body).await
}

/// Append records to the partitions of their keys
///
/// The log's config `partitioner` or the body's maps the keys. Records for several partitions need an
/// `Idempotency-Key`, and each partition gets its records together or not at all.
#[utoipa::path(post, path = "/v1/topics/{name}/records", tag = "records",
    params(NamePath, AppendHeaders, AppendParameters), request_body = AppendBody,
    responses((status = OK, body = Receipt, description = "The records are durable")))]
pub(super) async fn append_records_by_key(
    Extension(caller): Extension<Caller>,
    Path(NamePath { name }): Path<NamePath>,
    Query(parameters): Query<AppendParameters>,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Response> {
    append(caller, (name, None), parameters, headers, body).await
}
