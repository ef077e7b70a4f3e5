//! The users of a run on a cluster that requires authentication: one service for all producers and
//! consumers, and one user for each agent.

use std::sync::OnceLock;

use anyhow::Context;
use forklog_api::{AdminRequest, Grants, Quotas, Role, Secret, UserSettings};
use forklog_client::{Client, ClientConfig, ClientLogin, Credentials, generate_password};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};

use crate::operations::create_client;
use crate::target::Target;

/// The client that has the administrator's credential.
pub const SETUP_CLIENT_ID: &str = "bench-setup";
const AGENT_PREFIX: &str = "agent-";
/// Each request waits until all nodes have the user, so they are sent on many connections.
const CONCURRENT_REQUESTS: usize = 64;

static RUN_CREDENTIALS: OnceLock<(RunCredentials, ClientConfig)> = OnceLock::new();

/// A worker receives them on its standard input. They are never part of a report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunCredentials {
    administrator: Credentials,
    user_prefix: String,
    password: Secret,
    are_agents_one_user: bool,
}

impl RunCredentials {
    /// Makes them the credentials of all later clients of this process.
    pub fn install_credentials(self) -> anyhow::Result<()> {
        let template = ClientConfig::new("", "").with_credentials(&self.administrator)?;
        RUN_CREDENTIALS.get_or_init(|| (self, template));
        Ok(())
    }

    pub fn get_installed() -> Option<&'static Self> {
        RUN_CREDENTIALS.get().map(|(credentials, _)| credentials)
    }

    fn get_user_name(&self, client_id: &str) -> String {
        let name = match client_id.starts_with(AGENT_PREFIX) {
            true if self.are_agents_one_user => "agent",
            true => client_id,
            false => "service",
        };
        format!("{}-{name}", self.user_prefix)
    }

    fn describe_user(&self, client_id: &str) -> UserSettings {
        let (name, patterns) = (self.get_user_name(client_id), || vec!["bench-*".to_owned()]);
        let (mut grants, mut quotas) =
            (Grants { read: patterns(), ..Grants::default() }, Quotas::default());
        let is_agent = client_id.starts_with(AGENT_PREFIX);
        if !is_agent {
            (grants.write, grants.groups) = (patterns(), patterns());
        }
        if !is_agent || self.are_agents_one_user {
            // It stands for many users.
            quotas.list_entries().into_iter().for_each(|(_, quota)| *quota = Some(u32::MAX.into()));
        }
        UserSettings {
            name,
            role: if is_agent { Role::Agent } else { Role::Service },
            grants,
            quotas,
        }
    }
}

pub fn apply_credentials(config: &mut ClientConfig) {
    let Some((credentials, template)) = RUN_CREDENTIALS.get() else { return };
    config.tls = template.tls.clone();
    config.login = template.login.clone().map(|administrator| match config.client_id.as_str() {
        SETUP_CLIENT_ID => administrator,
        client_id => {
            ClientLogin::new(&credentials.get_user_name(client_id), &credentials.password.0)
        }
    });
}

async fn send_requests(bootstrap_servers: &str, requests: Vec<AdminRequest>) -> anyhow::Result<()> {
    let send_chunk = |chunk: &[AdminRequest]| {
        let (client, chunk): (Client, _) =
            (create_client(bootstrap_servers, SETUP_CLIENT_ID), chunk.to_vec());
        async move {
            for request in chunk {
                client.execute_admin(request).await?;
            }
            anyhow::Ok(())
        }
    };
    let chunks = requests.chunks(requests.len().div_ceil(CONCURRENT_REQUESTS)).map(send_chunk);
    futures::stream::iter(chunks).buffer_unordered(CONCURRENT_REQUESTS).try_collect().await
}

pub enum AgentUsers {
    /// One for each of these agent indexes.
    OneEach(Vec<u32>),
    /// One for all agents, so that they can use each other's forks.
    Shared,
}

/// Gives this process's clients the credentials for `target`. If those include an administrator's,
/// creates the run's users before `body`, and drops them afterwards.
pub async fn run_with_users<T>(
    target: &Target,
    agents: AgentUsers,
    body: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let credentials = RunCredentials {
        administrator: target.credentials.clone(),
        user_prefix: format!("bench-{:08x}", rand::random::<u32>()),
        password: Secret(generate_password()),
        are_agents_one_user: matches!(agents, AgentUsers::Shared),
    };
    credentials.clone().install_credentials()?;
    if target.credentials.token.is_none() {
        return body.await;
    }
    let agent_indexes = if let AgentUsers::OneEach(indexes) = agents { indexes } else { vec![0] };
    let client_ids = agent_indexes
        .iter()
        .map(|index| format!("{AGENT_PREFIX}{index}"))
        .chain(["service".into()]);
    let users: Vec<_> = client_ids.map(|client_id| credentials.describe_user(&client_id)).collect();
    eprintln!("Creating {} users", users.len());
    let drops =
        users.iter().map(|user| AdminRequest::DropUser { name: user.name.clone() }).collect();
    let create = |settings| AdminRequest::CreateUser {
        settings,
        password: Some(credentials.password.clone()),
    };
    send_requests(&target.bootstrap_servers, users.into_iter().map(create).collect())
        .await
        .context("cannot create the users")?;
    let result = body.await;
    if !target.is_local()
        && let Err(error) = send_requests(&target.bootstrap_servers, drops).await
    {
        eprintln!("warning: cannot drop the users {}-*: {error}", credentials.user_prefix);
    }
    result
}
