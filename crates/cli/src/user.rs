//! `forklog user`.

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use forklog_api::{
    AdminErrorKind, Credential, Grants, Quotas, Role, Secret, UserDescription, UserSettings,
    execute_admin,
};
use forklog_client::{Client, ClientError, generate_password};
use serde_json::json;

use crate::output::{Output, format_fields, format_list, format_optional, format_table};
use crate::values::{format_size, parse_assignment};

#[derive(clap::Args)]
pub struct UserArguments {
    #[command(subcommand)]
    command: UserCommand,
}

#[derive(clap::Subcommand)]
enum UserCommand {
    /// Create a user, and print its credential
    #[command(after_help = "\
A pattern is a name, or a prefix followed by *.

Examples:
  forklog user create router --role service --read shipments --write routes --group 'router*'
  forklog user create planner --role agent --read '*' --quota live_forks=100")]
    Create {
        name: String,
        #[arg(long, value_parser = create_role_parser())]
        role: Role,
        /// Succeed, change nothing and print no credential if the user exists
        #[arg(long)]
        if_not_exists: bool,
        #[command(flatten)]
        changes: SettingChanges,
        #[command(flatten)]
        password: PasswordArguments,
    },
    /// List users
    #[command(after_help = "Example:\n  forklog user list")]
    List,
    /// Show a user's grants, quotas and usage
    #[command(after_help = "Example:\n  forklog user describe planner")]
    Describe {
        /// [default: the sender]
        name: Option<String>,
    },
    /// Replace a user's role, lists of grants or quotas; its connections are closed
    #[command(
        after_help = "Examples:\n  forklog user alter router --read shipments,sensors --write ''\n  forklog user alter planner --quota live_forks=default"
    )]
    Alter {
        name: String,
        #[arg(long, value_parser = create_role_parser())]
        role: Option<Role>,
        #[command(flatten)]
        changes: SettingChanges,
    },
    /// Replace a user's password, and print its credential; its connections are closed
    #[command(after_help = "Example:\n  forklog user reset-password planner")]
    ResetPassword {
        name: String,
        #[command(flatten)]
        password: PasswordArguments,
    },
    /// Drop a user; its connections are closed, and the credentials of its branches end
    #[command(alias = "delete")]
    #[command(after_help = "Example:\n  forklog user drop planner")]
    Drop { name: String },
}

#[derive(clap::Args)]
struct SettingChanges {
    /// Topics that it may read, fork and branch
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
    read: Option<Vec<String>>,
    /// Topics that a service may append to
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
    write: Option<Vec<String>>,
    /// Topics that a service may create, alter, trim and delete
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
    manage: Option<Vec<String>>,
    /// Production consumer groups that a service may use
    #[arg(long = "group", value_name = "PATTERN,...", value_delimiter = ',')]
    groups: Option<Vec<String>>,
    /// Production's values of transactional.id that a service may use
    #[arg(long = "transactional-id", value_name = "PATTERN,...", value_delimiter = ',')]
    transactional_ids: Option<Vec<String>>,
    /// A number, or "default", for live_forks, forks_per_minute, tails, tail_mb,
    /// replay_mb_per_second or connections; repeatable
    #[arg(long = "quota", value_name = "NAME=VALUE", value_parser = parse_assignment)]
    quotas: Vec<(String, String)>,
}

#[derive(clap::Args)]
struct PasswordArguments {
    /// Read the password from the first line of standard input [default: generate one]
    #[arg(long)]
    password_stdin: bool,
}

fn create_role_parser() -> impl TypedValueParser<Value = Role> {
    PossibleValuesParser::new(["admin", "service", "agent"])
        .try_map(|name| serde_json::from_value(name.into()))
}

impl PasswordArguments {
    /// The command chooses the password, so that its retry has the same effect.
    fn get_password(&self) -> anyhow::Result<Option<Secret>> {
        if !self.password_stdin {
            return Ok(Some(Secret(generate_password())));
        }
        let line = std::io::stdin().lines().next().context("standard input has no password")??;
        Ok(Some(Secret(line.trim_start_matches('\u{feff}').trim().into())))
    }
}

impl SettingChanges {
    fn apply_to(self, settings: &mut UserSettings) -> anyhow::Result<()> {
        let Grants { read, write, manage, groups, transactional_ids } = &mut settings.grants;
        for (patterns, change) in [
            (read, self.read),
            (write, self.write),
            (manage, self.manage),
            (groups, self.groups),
            (transactional_ids, self.transactional_ids),
        ] {
            if let Some(change) = change {
                *patterns = change.into_iter().filter(|pattern| !pattern.is_empty()).collect();
            }
        }
        for (name, value) in self.quotas {
            let entry =
                settings.quotas.list_entries().into_iter().find(|(known, _)| *known == name);
            let (_, quota) =
                entry.with_context(|| format!("--quota: no quota is named {name:?}"))?;
            *quota = value.parse().ok();
            ensure!(
                quota.is_some() || value == "default",
                "--quota: {name} must be a number or \"default\", but is {value:?}"
            );
        }
        Ok(())
    }
}

pub async fn run_user(
    arguments: UserArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        UserCommand::Create { name, role, if_not_exists, changes, password } => {
            let mut settings = UserSettings {
                name: name.clone(),
                role,
                grants: Grants::default(),
                quotas: Quotas::default(),
            };
            changes.apply_to(&mut settings)?;
            let password = password.get_password()?;
            let credential = match execute_admin!(client, CreateUser { settings, password }) {
                Err(ClientError::Admin(error))
                    if if_not_exists && error.kind == AdminErrorKind::AlreadyExists =>
                {
                    let result = json!({"user_name": name, "is_created": false});
                    return output.print_result(&result, || format!("User {name} already exists."));
                }
                result => result?,
            };
            output.print_result(&credential, || {
                format!(
                    "Created user {}.\n{}",
                    credential.user_name,
                    format_credential(&credential)
                )
            })
        }
        UserCommand::List => {
            let users = execute_admin!(client, ListUsers)?;
            output.print_result(&users, || format_users(&users))
        }
        UserCommand::Describe { name } => {
            let user = execute_admin!(client, DescribeUser { name })?;
            output.print_result(&user, || format_description(&user))
        }
        UserCommand::Alter { name, role, changes } => {
            let UserDescription { mut settings, version, .. } =
                execute_admin!(client, DescribeUser { name: Some(name) })?;
            settings.role = role.unwrap_or(settings.role);
            changes.apply_to(&mut settings)?;
            let settings =
                execute_admin!(client, AlterUser { settings, expected_version: Some(version) })?;
            output.print_result(&settings, || format!("Altered user {}.", settings.name))
        }
        UserCommand::ResetPassword { name, password } => {
            let reset =
                execute_admin!(client, ResetPassword { name, password: password.get_password()? })?;
            let (credential, node_ids) = (&reset.credential, &reset.unconfirmed_node_ids);
            let result = output.print_result(&reset, || format_credential(credential));
            ensure!(
                node_ids.is_empty(),
                forklog_api::describe_unconfirmed_revocation(&credential.user_name, node_ids)
            );
            result
        }
        UserCommand::Drop { name } => {
            let name = execute_admin!(client, DropUser { name })?;
            output.print_result(&json!({"dropped": [name]}), || format!("Dropped user {name}."))
        }
    }
}

pub fn format_credential(credential: &Credential) -> String {
    let properties = credential.kafka_config.iter().filter(|(key, _)| *key != "ssl.ca.pem");
    let properties: String =
        properties.map(|(key, value)| format!("  {key}={}\n", value.0)).collect();
    format!(
        "The credential cannot be shown again. For Kafka clients:\n\n{properties}\nFor forklog commands, and as an HTTP bearer token:\n\n  FORKLOG_TOKEN={}",
        credential.token.0
    )
}

fn format_grants(grants: &Grants) -> [String; 5] {
    [&grants.read, &grants.write, &grants.manage, &grants.groups, &grants.transactional_ids]
        .map(|patterns| format_list(patterns))
}

fn format_users(users: &[UserSettings]) -> String {
    let rows = users.iter().map(|user| {
        let [read, write, manage, groups, ids] = format_grants(&user.grants);
        [user.name.clone(), user.role.to_string(), read, write, manage, groups, ids]
    });
    format_table(["USER", "ROLE", "READ", "WRITE", "MANAGE", "GROUPS", "TRANSACTIONAL IDS"], rows)
}

fn format_description(user: &UserDescription) -> String {
    let (settings, usage, mut quotas) = (&user.settings, user.usage, user.effective_quotas);
    let identity = [("Name", settings.name.clone()), ("Role", settings.role.to_string())];
    let grants = ["Read", "Write", "Manage", "Groups", "Transactional IDs"]
        .into_iter()
        .zip(format_grants(&settings.grants));
    let rows = quotas.list_entries().map(|(name, limit)| {
        let used = match name {
            "live_forks" => Some(usage.live_forks.to_string()),
            "tails" => Some(usage.tails.to_string()),
            "tail_mb" => Some(format_size(usage.tail_bytes)),
            _ => None,
        };
        [name.into(), limit.map_or("none".into(), |limit| limit.to_string()), format_optional(used)]
    });
    format!(
        "{}\n{}",
        format_fields(identity.into_iter().chain(grants)),
        format_table(["QUOTA", "LIMIT", "USED"], rows)
    )
}
