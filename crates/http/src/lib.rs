//! A node's HTTP interface: liveness, readiness and metrics.

mod process_metrics;

use std::io;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::extract::{FromRequestParts, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use forklog_server::NodeHandle;
use tokio::net::TcpListener;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The node, once it has recovered. HTTP starts earlier, so that a liveness probe does not kill a
/// node during a long recovery.
pub type SharedNode = Arc<OnceLock<NodeHandle>>;

/// Serves requests until the future is dropped.
pub async fn serve_http(listener: TcpListener, node: SharedNode) -> io::Result<()> {
    let router = Router::new()
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(encode_metrics))
        .with_state(node);
    axum::serve(listener, router).await
}

/// Extracts the node, or answers 503 while it recovers.
struct StartedNode(NodeHandle);

impl FromRequestParts<SharedNode> for StartedNode {
    type Rejection = (StatusCode, &'static str);

    async fn from_request_parts(_: &mut Parts, node: &SharedNode) -> Result<Self, Self::Rejection> {
        let rejection = (StatusCode::SERVICE_UNAVAILABLE, "the node is recovering\n");
        node.get().cloned().map(Self).ok_or(rejection)
    }
}

async fn check_readiness(StartedNode(node): StartedNode) -> (StatusCode, String) {
    match node.check_readiness() {
        Ok(()) => (StatusCode::OK, "ok\n".into()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, reason + "\n"),
    }
}

async fn encode_metrics(State(node): State<SharedNode>) -> impl IntoResponse {
    // Counting thousands of file descriptors and encoding the text would delay other tasks.
    let encode_text = move || {
        // The node's text comes last because it ends with the end-of-file marker.
        let node_text = node.get().map_or_else(|| "# EOF\n".into(), NodeHandle::encode_metrics);
        process_metrics::encode_process_metrics() + &node_text
    };
    match tokio::task::spawn_blocking(encode_text).await {
        Ok(text) => Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text)),
        Err(error) => Err((StatusCode::INTERNAL_SERVER_ERROR, error.to_string())),
    }
}
