//! `forklog mcp`: the MCP server on standard input and output.

use forklog_api::{AdminError, AdminErrorKind, AdminRequest, AdminResponse};
use forklog_client::{Client, ClientError};
use forklog_http::McpServer;

use crate::fork::fetch_record_limits;
use crate::output::Output;

#[derive(clap::Args)]
#[command(
    after_help = r#"An MCP client starts this command. Without a credential or --client-id it has the agent role.

Example of a client's configuration:
  {"mcpServers": {"forklog": {"command": "forklog", "args": ["mcp", "--bootstrap-server", "127.0.0.1:9092"]}}}"#
)]
pub struct McpArguments {}

pub async fn run_mcp(_: McpArguments, client: &Client, _: &mut Output) -> anyhow::Result<()> {
    let client = client.clone();
    let server = McpServer::new(move |request| {
        let client = client.clone();
        async move { execute_request(&client, request).await.map_err(convert_error) }
    });
    server.serve_stdio().await
}

/// With limits, a delayed promotion takes no later record.
async fn execute_request(
    client: &Client,
    mut request: AdminRequest,
) -> Result<AdminResponse, ClientError> {
    if let AdminRequest::PromoteFork(promotion) = &mut request
        && promotion.record_limits.is_none()
        && promotion.expected_record_count.is_none()
    {
        promotion.record_limits = fetch_record_limits(client, &promotion.name).await?;
    }
    client.execute_admin(request).await
}

fn convert_error(error: ClientError) -> AdminError {
    match error {
        ClientError::Admin(error) => error,
        error => AdminError::new(AdminErrorKind::Unavailable, error.to_string()),
    }
}
