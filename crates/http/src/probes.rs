//! Liveness, readiness and metrics. They never run on the fork pool. Only metrics need a credential,
//! where clients must authenticate.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Extension, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_request};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use forklog_api::{AdminError, AdminErrorKind};
use forklog_server::{NodeHandle, Principal, TrafficClass};

use crate::caller::{Caller, authenticate};
use crate::connection::ConnectionUse;
use crate::error::ApiResult;
use crate::{Server, SharedNode, process_metrics};

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) fn create_routes(server: Arc<Server>, is_authentication_required: bool) -> Router {
    let mut metrics = get(encode_metrics);
    if is_authentication_required {
        metrics = metrics
            .route_layer(from_fn(refuse_agent))
            .route_layer(from_fn_with_state(server.clone(), authenticate));
    }
    let keep_off_fork_pool = async |request: Request| {
        ConnectionUse::from_request(&request).record_use(TrafficClass::Production);
        request
    };
    Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", metrics)
        .route_layer(map_request(keep_off_fork_pool))
        .with_state(server.node.clone())
}

async fn refuse_agent(
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    if caller.principal.is_agent() {
        let message = "the metrics take a service or an administrator";
        return Err(AdminError::new(AdminErrorKind::Forbidden, message).into());
    }
    Ok(next.run(request).await)
}

async fn check_readiness(State(node): State<SharedNode>) -> (StatusCode, String) {
    match node.get().map_or(Err("the node is recovering".into()), NodeHandle::check_readiness) {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn encode_metrics(
    State(node): State<SharedNode>,
    caller: Option<Extension<Caller>>,
) -> ApiResult<impl IntoResponse> {
    // There is no caller on a node without `admin_password_hash`, but a peer can have the setting.
    if let (None, Some(node)) = (&caller, node.get()) {
        node.authenticate_http(None, "metrics").await?;
    }
    let principal = caller.map_or_else(Principal::create_local_admin, |caller| caller.0.principal);
    // Counting thousands of file descriptors and encoding the text would delay other tasks.
    let encode_text = move || {
        // The node's text comes last because it ends with the end-of-file marker.
        let node_text =
            node.get().map_or_else(|| "# EOF\n".into(), |node| node.encode_metrics(&principal));
        process_metrics::encode_process_metrics() + &node_text
    };
    Ok(match tokio::task::spawn_blocking(encode_text).await {
        Ok(text) => Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text)),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    })
}
