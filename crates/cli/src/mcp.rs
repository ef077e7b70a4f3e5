//! `forklog mcp`: the MCP server on standard input and output.

use forklog_api::{AdminError, AdminErrorKind};
use forklog_client::{Client, ClientError};
use forklog_http::McpServer;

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
        async move { client.execute_admin(request).await.map_err(convert_error) }
    });
    server.serve_stdio().await
}

fn convert_error(error: ClientError) -> AdminError {
    match error {
        ClientError::Admin(error) => error,
        error => AdminError::new(AdminErrorKind::Unavailable, error.to_string()),
    }
}
