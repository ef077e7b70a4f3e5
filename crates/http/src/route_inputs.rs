//! Refuses a query, header or body that its route would ignore, since it can hold a condition such
//! as `dry_run`. A route's own extractors refuse the unknown names in a query or body that it takes.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{MatchedPath, Request, State};
use axum::http::{HeaderMap, Method};
use axum::middleware::Next;
use axum::response::Response;
use forklog_api::AdminError;
use forklog_env::HashMap;
use serde::Deserialize;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use crate::admission::collect_body;
use crate::caller::{EXPECTED_ID_HEADER, IDEMPOTENCY_KEY_HEADER, REQUEST_ID_HEADER};
use crate::error::{ApiResult, create_invalid_argument};
use crate::extract::parse_json;

/// An empty object fits, with whitespace.
const MAX_EMPTY_BODY_BYTES: usize = 64;

/// What one method of one path takes.
#[derive(Clone, Copy, Default)]
struct OperationInputs {
    has_query: bool,
    has_body: bool,
    has_idempotency_key: bool,
    has_expected_id: bool,
}

impl OperationInputs {
    fn from_operation(operation: &Operation) -> Self {
        let has_parameter = |location| {
            let mut parameters = operation.parameters.iter().flatten();
            parameters.any(|entry| matches!(entry, RefOr::T(p) if p.parameter_in == location))
        };
        Self {
            has_query: has_parameter(ParameterIn::Query),
            has_body: operation.request_body.is_some(),
            has_idempotency_key: has_parameter(ParameterIn::Header),
            // The path names the target, or the body of a creation names the parent.
            has_expected_id: has_parameter(ParameterIn::Path) || operation.request_body.is_some(),
        }
    }

    fn check_query(self, query: &str) -> Result<(), AdminError> {
        match form_urlencoded::parse(query.as_bytes()).next() {
            Some((name, _)) if !self.has_query => {
                let hint = if self.has_body { "; its options go in the JSON body" } else { "" };
                let message = format!("this route takes no query, but got `{name:.80}`{hint}");
                Err(create_invalid_argument(message))
            }
            _ => Ok(()),
        }
    }

    fn check_headers(self, method: &Method, headers: &HeaderMap) -> Result<(), AdminError> {
        for name in headers.keys().map(|name| name.as_str()) {
            let is_accepted = match name {
                REQUEST_ID_HEADER => true,
                EXPECTED_ID_HEADER => self.has_expected_id,
                // Outside an append, it is another name of the request ID.
                IDEMPOTENCY_KEY_HEADER => {
                    self.has_idempotency_key || !headers.contains_key(REQUEST_ID_HEADER)
                }
                "if-match" | "if-unmodified-since" => false,
                // On a read it only saves a transfer, so the whole response is a correct answer.
                "if-none-match" if !method.is_safe() => false,
                _ if name.starts_with("forklog-") => false,
                _ => continue,
            };
            if !is_accepted {
                let message = format!("this route does not take the header {name}");
                return Err(create_invalid_argument(message));
            }
            if headers.get_all(name).iter().count() > 1 {
                return Err(create_invalid_argument(format!("the header {name} is repeated")));
            }
        }
        Ok(())
    }
}

async fn check_body_is_empty(body: Body) -> Result<(), AdminError> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct EmptyObject {}
    match collect_body(body, MAX_EMPTY_BODY_BYTES).await {
        Ok(bytes) if parse_json::<EmptyObject>(&bytes).is_ok() => Ok(()),
        Err(error) if error.kind.is_retriable() => Err(error),
        _ => Err(create_invalid_argument("this route takes no body")),
    }
}

/// By path template and method.
pub(crate) struct RouteInputs(HashMap<String, HashMap<Method, OperationInputs>>);

impl RouteInputs {
    /// The routes of `document`, and the MCP endpoint.
    pub fn from_document(document: &OpenApi) -> Self {
        let paths = document.paths.paths.iter().map(|(path, item)| {
            let operations = [
                (Method::GET, &item.get),
                (Method::HEAD, &item.get),
                (Method::POST, &item.post),
                (Method::DELETE, &item.delete),
            ];
            let operations = operations.into_iter().filter_map(|(method, operation)| {
                Some((method, OperationInputs::from_operation(operation.as_ref()?)))
            });
            (path.clone(), operations.collect())
        });
        let mcp_inputs = OperationInputs { has_body: true, ..OperationInputs::default() };
        Self(
            paths
                .chain([("/mcp".into(), HashMap::from_iter([(Method::POST, mcp_inputs)]))])
                .collect(),
        )
    }
}

pub(crate) async fn refuse_ignored_inputs(
    State(routes): State<Arc<RouteInputs>>,
    path: MatchedPath,
    mut request: Request,
    next: Next,
) -> ApiResult<Response> {
    // The router refuses any other method.
    if let Some(inputs) = routes.0[path.as_str()].get(request.method()) {
        inputs.check_query(request.uri().query().unwrap_or_default())?;
        inputs.check_headers(request.method(), request.headers())?;
        if !inputs.has_body && !request.body().is_end_stream() {
            check_body_is_empty(std::mem::take(request.body_mut())).await?;
        }
    }
    Ok(next.run(request).await)
}
