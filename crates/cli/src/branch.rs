//! `forklog branch`.

use std::collections::BTreeMap;

use forklog_api::{
    BranchOptions, BranchSummary, GENERATED_BRANCH_PREFIX, Secret, Time, execute_admin,
    format_generated_name, parse_fork_offsets,
};
use forklog_client::{Client, generate_password};

use crate::edits::EditFile;
use crate::output::{Output, format_fields, format_list, format_optional, format_table};
use crate::user::format_credential;
use crate::values::{
    format_duration_ms, format_expiry, format_time_ms, parse_assignment, parse_cluster_time,
    parse_duration_limit_ms, parse_duration_ms,
};

const PAGE_SIZE: u32 = 1000;

#[derive(clap::Args)]
pub struct BranchArguments {
    #[command(subcommand)]
    command: BranchCommand,
}

#[derive(clap::Subcommand)]
enum BranchCommand {
    /// Fork several topics at once, and print the credential that sees them under their own names
    #[command(after_help = "\
Examples:
  forklog branch create --topics shipments,routes --json > branch.json
  forklog branch create storm --topics shipments,sensors,routes --copy-groups '*'
  forklog branch create yesterday --topics shipments --at -24h --lease 10m
  forklog branch create --topics routes --at -20m --copy-groups router --rerun shipments --edits edits.jsonl
  forklog branch create worse-storm --parent storm")]
    Create(Box<CreateArguments>),
    /// List branches
    #[command(after_help = "Example:\n  forklog branch list")]
    List,
    /// Show a branch's topics and lease
    #[command(after_help = "Example:\n  forklog branch describe storm")]
    Describe { name: String },
    /// Restart a branch's lease
    #[command(after_help = "Example:\n  forklog branch renew storm --lease 2h")]
    Renew {
        name: String,
        /// A new length for the lease, such as 2h. An administrator can give a severed branch "never"
        #[arg(long = "lease", value_name = "DURATION", allow_negative_numbers = true)]
        #[arg(value_parser = parse_duration_limit_ms)]
        lease_ms: Option<i64>,
    },
    /// Drop a branch with its topics and its credential; its children stay whole
    #[command(alias = "delete")]
    #[command(after_help = "Example:\n  forklog branch drop storm")]
    Drop { name: String },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// Without it, a unique name is generated
    #[arg(value_parser = clap::builder::NonEmptyStringValueParser::new())]
    name: Option<String>,
    /// The topics or forks [default with a parent: all of its topics]
    #[arg(long, alias = "topic", value_name = "NAME,...", value_delimiter = ',')]
    topics: Vec<String>,
    /// The branch to start from [default: production, or the branch of the credential]
    #[arg(long, value_name = "BRANCH")]
    parent: Option<String>,
    /// Fork points of one topic; repeatable [default: --at, or the end]
    #[arg(long, value_name = "TOPIC=PARTITION:OFFSET,...", value_parser = parse_topic_offsets)]
    offsets: Vec<(String, BTreeMap<u32, i64>)>,
    /// Fork at the first record at or after a time: -2h, 2030-01-31T08:00:00Z or epoch milliseconds.
    /// With --copy-groups, start the topics and the groups where they were at that time
    #[arg(long = "at", alias = "timestamp", value_name = "TIME", allow_hyphen_values = true)]
    #[arg(value_parser = parse_cluster_time)]
    timestamp: Option<Time>,
    /// Inherit only this much history before the fork points, such as 6h [default: all]
    #[arg(long = "history", value_name = "DURATION", value_parser = parse_duration_ms)]
    history_ms: Option<i64>,
    /// Drop the branch after this long without use, such as 10m. An administrator can give a severed
    /// branch "never" [default: 1h]
    #[arg(long = "lease", value_name = "DURATION", allow_negative_numbers = true)]
    #[arg(value_parser = parse_duration_limit_ms)]
    lease_ms: Option<i64>,
    /// Consumer groups that start from the parent's committed offsets, such as '*' [default: none]
    #[arg(long, value_name = "PATTERN,...", value_delimiter = ',')]
    copy_groups: Vec<String>,
    /// With --at and --copy-groups: input topics that keep their records up to the present, so that
    /// the groups process those again
    #[arg(long = "rerun", value_name = "TOPIC,...", value_delimiter = ',')]
    rerun_topics: Vec<String>,
    #[command(flatten)]
    edit_file: EditFile,
    /// The value of the config fork.mode for all topics [default: severed]
    #[arg(long)]
    mode: Option<String>,
    /// Take the name of a dropped branch. No client of that branch may still run
    #[arg(long)]
    reuse_name: bool,
}

fn parse_topic_offsets(text: &str) -> Result<(String, BTreeMap<u32, i64>), String> {
    let (topic, offsets) = parse_assignment(text)?;
    Ok((topic, parse_fork_offsets(&offsets)?))
}

impl From<CreateArguments> for BranchOptions {
    fn from(arguments: CreateArguments) -> Self {
        let mut offsets = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (topic, topic_offsets) in arguments.offsets {
            offsets.entry(topic).or_default().extend(topic_offsets);
        }
        let generate_name = || format_generated_name(GENERATED_BRANCH_PREFIX, rand::random());
        Self {
            name: arguments.name.unwrap_or_else(generate_name),
            topics: arguments.topics,
            parent: arguments.parent,
            offsets,
            timestamp: arguments.timestamp,
            history_ms: arguments.history_ms,
            mode: arguments.mode,
            lease_ms: arguments.lease_ms,
            copy_groups: arguments.copy_groups,
            rerun_topics: arguments.rerun_topics,
            edits: Vec::new(),
            reuse_name: arguments.reuse_name.then_some(true),
            // It makes a retry safe.
            password: Some(Secret(generate_password())),
        }
    }
}

pub async fn run_branch(
    arguments: BranchArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        BranchCommand::Create(arguments) => {
            let mut edit_file = arguments.edit_file.clone();
            let options = BranchOptions { edits: edit_file.read_edits()?, ..(*arguments).into() };
            let created = execute_admin!(client, CreateBranch(options))
                .map_err(|error| edit_file.locate_error(error))?;
            let BranchSummary { name, topics, point_time_ms, .. } = &created.branch;
            let point = point_time_ms.map(|time_ms| format!(" at {}", format_time_ms(time_ms)));
            output.print_result(&created, || {
                format!(
                    "Created branch {name} of {}{}.\n{}{}",
                    topics.join(", "),
                    point.unwrap_or_default(),
                    format_rerun(&created.branch)
                        .map_or(String::new(), |text| format!("It reruns {text}.\n")),
                    format_credential(&created.credential)
                )
            })
        }
        BranchCommand::List => {
            let branches = list_branches(client).await?;
            output.print_result(&branches, || format_branches(&branches))
        }
        BranchCommand::Describe { name } => {
            let branch = execute_admin!(client, DescribeBranch { name })?;
            output.print_result(&branch, || format_description(&branch))
        }
        BranchCommand::Renew { name, lease_ms } => {
            let branch = execute_admin!(client, RenewBranch { name, lease_ms })?;
            output.print_result(&branch, || {
                format!(
                    "Renewed branch {}. Expiry: {}.",
                    branch.name,
                    format_expiry(branch.expires_at_ms)
                )
            })
        }
        BranchCommand::Drop { name } => {
            let branch = execute_admin!(client, DropBranch { name })?;
            output.print_result(&serde_json::json!({"dropped": [branch.name]}), || {
                format!("Dropped branch {}.", branch.name)
            })
        }
    }
}

async fn list_branches(client: &Client) -> anyhow::Result<Vec<BranchSummary>> {
    let (mut branches, mut after_name) = (Vec::new(), None);
    loop {
        let page = execute_admin!(client, ListBranches { after_name, limit: PAGE_SIZE })?;
        branches.extend(page.branches);
        after_name = page.next_name;
        if after_name.is_none() {
            return Ok(branches);
        }
    }
}

fn format_branches(branches: &[BranchSummary]) -> String {
    let rows = branches.iter().map(|branch| {
        [
            branch.name.clone(),
            branch.owner.clone(),
            format_optional(branch.parent.as_ref()),
            format_expiry(branch.expires_at_ms),
            format_list(&branch.topics),
        ]
    });
    format_table(["BRANCH", "OWNER", "PARENT", "EXPIRY", "TOPICS"], rows)
}

fn format_rerun(branch: &BranchSummary) -> Option<String> {
    let (topics, record_count) = (branch.rerun_topics.join(", "), branch.uncommitted_record_count?);
    Some(format!("{topics}, of which {record_count} records were uncommitted at the branch point"))
}

fn format_description(branch: &BranchSummary) -> String {
    format_fields([
        ("Name", branch.name.clone()),
        ("Owner", branch.owner.clone()),
        ("Parent", format_optional(branch.parent.as_ref())),
        ("Topics", format_list(&branch.topics)),
        ("Mode", branch.mode.to_string()),
        ("Copied groups", branch.copied_group_count.to_string()),
        ("Branch point", format_optional(branch.point_time_ms.map(format_time_ms))),
        ("Rerun", format_optional(format_rerun(branch))),
        ("Created", format_time_ms(branch.created_at_ms)),
        ("Lease", format_duration_ms(branch.lease_ms)),
        ("Expiry", format_expiry(branch.expires_at_ms)),
    ])
}
