//! The Model Context Protocol server, over HTTP and over standard input and output.

mod contents;
mod parameters;
mod results;
mod tools;

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, Bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::response::IntoResponse;
use forklog_api::{AdminError, AdminRequest, AdminResponse};
use futures::FutureExt;
use futures::future::BoxFuture;
use rmcp::ServiceExt;
use rmcp::transport::streamable_http_server::session::never::NeverSessionManager;
use rmcp::transport::{StreamableHttpServerConfig, StreamableHttpService};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use self::contents::quote_contents;
use crate::caller::Caller;

/// The client ID of a caller that has no credential and names none, so that it has the agent role.
pub const DEFAULT_MCP_CLIENT_ID: &str = "agent-mcp";
/// A parsed JSON value takes up to 40 times the bytes of its text.
const MAX_MESSAGE_VALUE_COUNT: usize = 100_000;
const PIPE_BYTES: usize = 64 << 10;

type AdminResult = Result<AdminResponse, AdminError>;

/// The tools, for one principal. It has no other state, so any node can take any request.
#[derive(Clone)]
pub struct McpServer(Arc<dyn Fn(AdminRequest) -> BoxFuture<'static, AdminResult> + Send + Sync>);

impl McpServer {
    pub fn new<F: Future<Output = AdminResult> + Send + 'static>(
        execute: impl Fn(AdminRequest) -> F + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(move |request| execute(request).boxed()))
    }

    /// Serves one client until it closes standard input.
    pub async fn serve_stdio(self) -> anyhow::Result<()> {
        let (input, output) = rmcp::transport::stdio();
        let (mut writer, reader) = tokio::io::duplex(PIPE_BYTES);
        tokio::spawn(async move {
            let mut lines = BufReader::new(input).split(b'\n');
            while let Some(line) = lines.next_segment().await? {
                writer.write_all(&quote_contents(&line)).await?;
                writer.write_u8(b'\n').await?;
            }
            std::io::Result::Ok(())
        });
        self.serve((reader, output)).await?.waiting().await?;
        Ok(())
    }

    async fn execute_admin(&self, request: AdminRequest) -> AdminResult {
        self.0(request).await
    }
}

pub(crate) async fn handle_request(
    Extension(caller): Extension<Caller>,
    parts: Parts,
    body: Bytes,
) -> impl IntoResponse {
    let request = Request::from_parts(parts, Body::from(quote_contents(&body)));
    let server = McpServer::new(move |request| {
        let caller = caller.clone();
        async move { caller.execute_admin(request).await }
    });
    // `authenticate` has checked the host and the origin.
    let config = StreamableHttpServerConfig::default()
        .disable_allowed_hosts()
        .with_legacy_session_mode(false)
        .with_json_response(true)
        .with_max_request_body_values(MAX_MESSAGE_VALUE_COUNT);
    let sessions = Arc::new(NeverSessionManager::default());
    StreamableHttpService::new(move || Ok(server.clone()), sessions, config).handle(request).await
}
