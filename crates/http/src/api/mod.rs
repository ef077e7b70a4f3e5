//! The JSON API under `/v1`, and its OpenAPI document.

mod appends;
mod branches;
mod cluster;
mod forks;
mod promotion;
mod query;
mod reads;
mod topics;

use axum::Router;
use axum::http::header;
use axum::middleware::from_fn;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::admission::{Reservation, run_as_fork_work};
use crate::error::ErrorBody;
use crate::route_inputs::RouteInputs;

const JSON_CONTENT_TYPE: &str = "application/json";

#[derive(OpenApi)]
#[openapi(
    info(
        title = "forklog",
        description = "A replicated, partitioned, forkable log. Any node answers any request. \
            Without authentication, the header `X-Client-Id` names the caller, and a name that \
            starts with `agent-` selects the agent role."
    ),
    components(schemas(ErrorBody, forklog_api::Partitioner)),
    security((), ("token" = []))
)]
struct ApiDocument;

pub(crate) fn create_routes() -> (Router, RouteInputs, impl IntoResponse + Clone) {
    let (router, mut document) = OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(cluster::get_cluster_status))
        .routes(routes!(cluster::get_throughput))
        .routes(routes!(cluster::get_traffic))
        .routes(routes!(cluster::get_principal))
        .routes(routes!(topics::list_topics))
        .routes(routes!(topics::describe_topic))
        .routes(routes!(topics::describe_append_configs))
        .routes(routes!(topics::search_records))
        .routes(routes!(query::query_records))
        .routes(routes!(forks::create_fork, forks::list_forks))
        .routes(routes!(forks::describe_fork, forks::drop_fork))
        .routes(routes!(forks::renew_fork))
        .routes(routes!(forks::accept_fork))
        .routes(routes!(forks::diff_fork))
        .routes(routes!(forks::list_fork_usage))
        .routes(routes!(promotion::promote_fork))
        .routes(routes!(branches::create_branch, branches::list_branches))
        .routes(routes!(branches::describe_branch, branches::drop_branch))
        .routes(routes!(branches::renew_branch))
        .route_layer(from_fn(run_as_fork_work))
        // These choose their pool themselves, since they can be production work.
        .routes(routes!(reads::read_records, appends::append_records))
        .routes(routes!(reads::stream_records))
        .routes(routes!(appends::append_records_by_key))
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", scheme);
    let error_response = ResponseBuilder::new()
        .description("An error. Its `code` determines the status.")
        .content(JSON_CONTENT_TYPE, Content::new(Some(Ref::from_schema_name("ErrorBody"))))
        .build();
    for path in document.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.responses.responses.insert("default".into(), error_response.clone().into());
        }
    }
    let inputs = RouteInputs::from_document(&document);
    let document = Bytes::from(document.to_json().expect("the document is serializable"));
    (router, inputs, ([(header::CONTENT_TYPE, JSON_CONTENT_TYPE)], document))
}

/// A JSON response that holds `reservation` until it is written.
fn create_reserved_response(
    reservation: Reservation,
    value: impl Serialize + Send + 'static,
) -> Response {
    let body = serde_json::to_vec(&value).expect("a response is serializable");
    ([(header::CONTENT_TYPE, JSON_CONTENT_TYPE)], reservation.attach_to(body, value))
        .into_response()
}
