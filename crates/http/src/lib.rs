//! A node's HTTP interface: probes and metrics, the JSON API, MCP and the console. The last three
//! only translate; each operation is an [`AdminRequest`](forklog_api::AdminRequest).

mod admission;
mod api;
mod caller;
mod connection;
mod connection_slots;
mod console;
mod error;
mod extract;
#[cfg(fuzzing)]
pub mod fuzzing;
mod mcp;
mod probes;
mod process_metrics;
mod route_inputs;

use std::convert::Infallible;
use std::sync::{Arc, OnceLock};

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response};
use axum::response::Response;
use axum::routing::{get, post};
use forklog_api::NodeConfig;
use forklog_env::Environment;
use forklog_server::NodeHandle;
use tokio::net::TcpListener;

use self::admission::WaitingReads;
pub use self::mcp::{DEFAULT_MCP_CLIENT_ID, McpServer};

/// The node, once it has recovered. HTTP starts earlier, so that a liveness probe does not kill a
/// node during a long recovery.
pub type SharedNode = Arc<OnceLock<NodeHandle>>;

struct Server {
    environment: Environment,
    node: SharedNode,
    waiting_reads: WaitingReads,
    is_loopback: bool,
}

/// Serves requests until the future is dropped. Call it on `Pool::Background`.
pub async fn serve_http(
    environment: Environment,
    config: NodeConfig,
    listener: TcpListener,
    tls: Option<forklog_security::NodeTls>,
    node: SharedNode,
) -> Infallible {
    let is_loopback = listener.local_addr().is_ok_and(|address| address.ip().is_loopback());
    let router = create_router(environment.clone(), &config, node.clone(), is_loopback);
    connection::accept_connections(environment, listener, tls, config.max_connections, node, router)
        .await
}

fn create_router(
    environment: Environment,
    config: &NodeConfig,
    node: SharedNode,
    is_loopback: bool,
) -> Router {
    let server =
        Arc::new(Server { environment, node, waiting_reads: WaitingReads::default(), is_loopback });
    let (api_routes, inputs, document) = api::create_routes();
    Router::new()
        .route("/mcp", post(mcp::handle_request).route_layer(from_fn(admission::run_as_fork_work)))
        .merge(api_routes)
        .route_layer(from_fn_with_state(Arc::new(inputs), route_inputs::refuse_ignored_inputs))
        .route_layer(from_fn_with_state(server.clone(), caller::authenticate))
        .route("/openapi.json", get(document))
        .merge(console::create_routes())
        .merge(probes::create_routes(server, config.is_authentication_required()))
        .fallback(error::refuse_path)
        .method_not_allowed_fallback(error::refuse_method)
        .layer(map_response(add_security_headers))
}

/// Records are users' text, which a browser must never take for a page.
async fn add_security_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    response
}
