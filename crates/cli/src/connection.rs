//! The flags that all client commands share, and the client that they configure.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use forklog_client::protocol::messages::DescribeClusterRequest;
use forklog_client::{Client, ClientConfig, ClientError, CredentialArguments};
use forklog_env::system::create_client_environment;
use futures::future::select_ok;
use tokio::time::{Instant, sleep};

use crate::output::Output;
use crate::process::block_on;
use crate::values::parse_duration;

pub const BOOTSTRAP_SERVER_VARIABLE: &str = "FORKLOG_BOOTSTRAP_SERVER";

/// A wrong address fails after this time, not after the much longer `--timeout`.
const FIRST_CONNECTION_TIMEOUT: Duration = Duration::from_secs(3);
const DEFAULT_CLIENT_ID: &str = "forklog-cli";
const MAX_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct ClientCommand<T: clap::Args> {
    #[command(flatten)]
    arguments: T,
    #[command(flatten)]
    options: ClientOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Client options")]
struct ClientOptions {
    /// Any nodes of the cluster, separated by commas
    #[arg(long, global = true, value_name = "HOST:PORT", default_value = "127.0.0.1:9092")]
    #[arg(env = BOOTSTRAP_SERVER_VARIABLE, alias = "bootstrap-servers")]
    bootstrap_server: String,
    /// Print JSON
    #[arg(long, global = true)]
    json: bool,
    /// The Kafka client ID; one that starts with "agent-" selects the agent role
    #[arg(long, global = true, value_name = "ID", default_value = DEFAULT_CLIENT_ID)]
    client_id: String,
    /// How long a request is retried
    #[arg(long, global = true, value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = parse_duration)]
    timeout: Duration,
    #[command(flatten)]
    credentials: CredentialArguments,
}

impl<T: clap::Args> ClientCommand<T> {
    pub fn with_default_client_id(mut self, client_id: &str) -> Self {
        if self.options.client_id == DEFAULT_CLIENT_ID {
            self.options.client_id = client_id.into();
        }
        self
    }

    pub fn run_with(
        self,
        run: impl AsyncFnOnce(T, &Client, &mut Output) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        block_on(async {
            let client = connect_client(&self.options).await?;
            run(self.arguments, &client, &mut Output::new(self.options.json)).await
        })
    }
}

async fn connect_client(options: &ClientOptions) -> anyhow::Result<Client> {
    let timeout = options.timeout;
    ensure!(
        !timeout.is_zero() && timeout <= MAX_TIMEOUT,
        "--timeout must be above 0 and at most 24h"
    );
    let mut config = ClientConfig::new(&options.bootstrap_server, &options.client_id)
        .with_credentials(&options.credentials.read_credentials()?)?;
    config.operation_timeout = timeout;
    config.request_timeout = config.request_timeout.min(timeout);
    config.connect_timeout = config.connect_timeout.min(timeout);
    ensure!(!config.bootstrap_servers.is_empty(), "--bootstrap-server is empty");
    for address in &config.bootstrap_servers {
        forklog_api::parse_address(address)
            .map_err(|error| anyhow!("--bootstrap-server: {error}"))?;
    }

    let client = Client::new(create_client_environment(), config);
    wait_for_connection(&client, ["--bootstrap-server", "--token-file", "--ca-file"]).await?;
    Ok(client)
}

/// The error names the flags for the address, the token and the authority. It is a `ClientError` if a
/// node has refused the connection.
pub async fn wait_for_connection(
    client: &Client,
    [address_flag, token_flag, authority_flag]: [&str; 3],
) -> anyhow::Result<()> {
    let timeout = FIRST_CONNECTION_TIMEOUT.min(client.get_config().operation_timeout);
    let deadline = Instant::now() + timeout;
    while let Err(error) = connect_to_any_server(client).await {
        ensure!(error.is_retriable(), error);
        let hint = match (&error, &client.get_config().tls) {
            (ClientError::Disconnected { .. }, _) => {
                format!("does the cluster require {token_flag}?")
            }
            (_, None) => {
                format!("is {address_flag} a running node, and does it require {authority_flag}?")
            }
            _ => format!("is {address_flag} a running node?"),
        };
        ensure!(Instant::now() < deadline, "{error}; {hint}");
        sleep(client.get_config().max_backoff).await;
    }
    Ok(())
}

async fn connect_to_any_server(client: &Client) -> forklog_client::Result<()> {
    let addresses = client.get_config().bootstrap_servers.iter();
    let connections = addresses.map(|address| Box::pin(client.get_connection_to(address)));
    // A node that requires authentication closes the connection at the first request without it.
    let (connection, _) = select_ok(connections).await?;
    // A link's source can be a Kafka broker before 2.8.
    if connection.supports_version::<DescribeClusterRequest>(0) {
        connection.send(&DescribeClusterRequest::default()).await?;
    }
    Ok(())
}
