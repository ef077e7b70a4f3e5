//! The entry point of the `http` fuzz target.

use std::sync::Arc;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::header;
use forklog_api::NodeConfig;
use forklog_env::Environment;
use forklog_server::NodeHandle;
use tower_service::Service;

use crate::connection::ConnectionUse;

/// A node's routes, without a connection.
#[derive(Clone)]
pub struct Routes(Router);

impl Routes {
    pub fn new(environment: Environment, config: &NodeConfig, node: NodeHandle) -> Self {
        Self(crate::create_router(environment, config, Arc::new(node.into()), true))
    }

    /// Returns the status, or `None` if `method` or `target` is not valid HTTP.
    pub async fn send_request(mut self, method: &str, target: &str, body: Vec<u8>) -> Option<u16> {
        let request = Request::builder()
            .method(method)
            .uri(target)
            .header(header::HOST, "localhost")
            .header(header::ACCEPT, "application/json, text/event-stream")
            .header(header::CONTENT_TYPE, "application/json")
            .extension(ConnectionUse::default());
        let Ok(response) = self.0.call(request.body(Body::from(body)).ok()?).await;
        let status = response.status().as_u16();
        // A stream ends with an error after its last line has reported one.
        let _ = to_bytes(response.into_body(), usize::MAX).await;
        Some(status)
    }
}
