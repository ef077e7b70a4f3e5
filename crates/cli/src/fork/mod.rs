//! `forklog fork`.

mod diff;
mod promotion;
mod tree;

use std::collections::BTreeMap;

use anyhow::Context;
use forklog_api::{
    self as api, ForkDescription, ForkSummary, ForkUsage, execute_admin, parse_fork_offsets,
};
use forklog_client::Client;
use serde_json::json;

pub(crate) use self::promotion::fetch_record_limits;
use self::promotion::{PromoteArguments, promote_fork};
use self::tree::{build_tree, format_tree};
use crate::deletion::{TopicKind, drop_fork_trees, drop_topics};
use crate::edits::EditFile;
use crate::output::{Output, format_fields, format_list, format_table};
use crate::progress::Progress;
use crate::values::{
    format_duration_ms, format_expiry, format_size, format_time_ms, parse_cluster_time,
    parse_duration_limit_ms, parse_duration_ms,
};

const PAGE_SIZE: u32 = 1000;

#[derive(clap::Args)]
pub struct ForkArguments {
    #[command(subcommand)]
    command: ForkCommand,
}

#[derive(clap::Subcommand)]
enum ForkCommand {
    /// Create a fork of a topic or of another fork
    #[command(after_help = "\
Examples:
  FORK=$(forklog fork create --parent shipments)
  forklog fork create what-if --parent shipments
  forklog fork create replay --parent shipments --at -2h --partitions 0-9 --history 6h
  forklog fork create variant --parent what-if --offsets 0:1200,7:88 --lease 10m
  forklog fork create shadow --parent shipments --mode continuous")]
    Create(Box<CreateArguments>),
    /// List forks
    #[command(after_help = "Example:\n  forklog fork list --topic shipments")]
    List {
        /// Only the forks that descend from this topic
        #[arg(long = "topic", value_name = "TOPIC")]
        root_topic: Option<String>,
    },
    /// Show forks under their parents
    #[command(after_help = "Examples:\n  forklog fork tree\n  forklog fork tree what-if")]
    Tree {
        /// Only this topic or fork, and its descendants
        name: Option<String>,
    },
    /// Show a fork's lease, disk usage and offsets
    #[command(after_help = "Example:\n  forklog fork describe what-if")]
    Describe { name: String },
    /// Show where a fork diverges, its own records, and what its parent has received since
    Diff(diff::DiffArguments),
    /// List the forks that hold the most disk
    #[command(after_help = "\
Sizes are those of one replica.
  PINNED     History that the fork can read and that retention has passed
  EXCLUSIVE  What dropping this fork alone would free
  TAIL       The fork's own records

Example:
  forklog fork usage --limit 5")]
    Usage {
        /// The number of forks to list
        #[arg(long, value_name = "COUNT", default_value_t = 20)]
        limit: u32,
    },
    /// Restart a fork's lease
    #[command(after_help = "Example:\n  forklog fork renew what-if --lease 2h")]
    Renew {
        name: String,
        /// A new length for the lease, such as 2h. An administrator can give a severed fork "never"
        #[arg(long = "lease", value_name = "DURATION", allow_negative_numbers = true)]
        #[arg(value_parser = parse_duration_limit_ms)]
        lease_ms: Option<i64>,
    },
    /// Append a fork's own records to its parent
    Promote(PromoteArguments),
    /// Let other users see, read, write, fork and drop a fork
    #[command(
        after_help = "Example:\n  forklog fork share what-if --with reviewer --without planner"
    )]
    Share {
        name: String,
        /// Users to add
        #[arg(long = "with", value_name = "USER,...", value_delimiter = ',')]
        added_users: Vec<String>,
        /// Users to remove
        #[arg(long = "without", value_name = "USER,...", value_delimiter = ',')]
        removed_users: Vec<String>,
    },
    /// Accept another user's fork as a destination of your appends
    #[command(after_help = "Example:\n  forklog fork accept what-if --owner planner")]
    Accept {
        name: String,
        /// The expected owner, who can read what you append
        #[arg(long, value_name = "USER")]
        owner: String,
    },
    /// Drop forks; by default their children stay whole
    #[command(alias = "delete")]
    #[command(
        after_help = "Examples:\n  forklog fork drop what-if variant\n  forklog fork drop what-if --recursive"
    )]
    Drop {
        #[arg(required = true)]
        names: Vec<String>,
        /// Also drop all descendants, atomically for each name
        #[arg(long = "recursive", short = 'r')]
        is_recursive: bool,
    },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// Without it, a unique name is generated, and is all that the command prints
    name: Option<String>,
    /// The topic or fork to branch from
    #[arg(long, value_name = "NAME")]
    parent: String,
    /// Fork points; the fork's first own record gets that offset [default: --at, or the end]
    #[arg(long, value_name = "PARTITION:OFFSET,...", value_parser = parse_fork_offsets)]
    offsets: Option<BTreeMap<u32, i64>>,
    /// Fork at the first record at or after a time: -2h, 2030-01-31T08:00:00Z or epoch milliseconds
    #[arg(long = "at", alias = "timestamp", value_name = "TIME", allow_hyphen_values = true)]
    #[arg(value_parser = parse_cluster_time)]
    timestamp: Option<api::Time>,
    /// The partitions to inherit, such as 0-9,42; the others start empty [default: all]
    #[arg(long, value_name = "PARTITIONS")]
    partitions: Option<String>,
    /// Inherit only this much history before the fork point, such as 6h [default: all]
    #[arg(long = "history", value_name = "DURATION", value_parser = parse_duration_ms)]
    history_ms: Option<i64>,
    /// Drop the fork after this long without use, such as 10m. An administrator can give a severed
    /// fork "never" [default: 1h]
    #[arg(long = "lease", value_name = "DURATION", allow_negative_numbers = true)]
    #[arg(value_parser = parse_duration_limit_ms)]
    lease_ms: Option<i64>,
    /// severed, or continuous to keep receiving the parent's records [default: severed]
    #[arg(long)]
    mode: Option<api::ForkMode>,
    #[command(flatten)]
    edit_file: EditFile,
    /// Let the fork's own forks be promoted into it
    #[arg(long = "accept-promotions")]
    accepts_promotions: bool,
    /// Take the name of a dropped fork. No client of that fork may still run
    #[arg(long)]
    reuse_name: bool,
}

pub async fn run_fork(
    arguments: ForkArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        ForkCommand::Create(arguments) => create_fork(client, *arguments, output).await,
        ForkCommand::List { root_topic } => {
            let forks = list_forks(client, root_topic).await?;
            output.print_result(&forks, || format_forks(&forks))
        }
        ForkCommand::Tree { name } => {
            let forks = list_forks(client, None).await?;
            let entries = build_tree(&forks, name.as_deref());
            if let (Some(name), [entry]) = (&name, &entries[..])
                && entry.fork.is_none()
            {
                // No fork mentions the name, so it is either a topic without forks or a mistake.
                client.get_topic_metadata(name).await?;
            }
            output.print_result(&entries, || match entries.is_empty() {
                true => "No forks.".into(),
                false => format_tree(&entries),
            })
        }
        ForkCommand::Describe { name } => {
            let description = execute_admin!(client, DescribeFork { name })?;
            output.print_result(&description, || format_description(&description))
        }
        ForkCommand::Diff(arguments) => diff::print_diff(client, arguments, output).await,
        ForkCommand::Usage { limit } => {
            let progress = Progress::start_waiting("measuring forks");
            let usages = execute_admin!(client, GetForkUsage { limit })?;
            drop(progress);
            output.print_result(&usages, || format_usages(&usages))
        }
        ForkCommand::Share { name, added_users, removed_users } => {
            let fork = execute_admin!(client, ShareFork { name, added_users, removed_users })?;
            output.print_result(&fork, || {
                format!("Fork {} is shared with: {}", fork.name, format_list(&fork.shared_with))
            })
        }
        ForkCommand::Accept { name, owner } => {
            let fork = execute_admin!(client, AcceptFork { name, owner })?;
            output.print_result(&fork, || format!("Accepted fork {} of {}.", fork.name, fork.owner))
        }
        ForkCommand::Renew { name, lease_ms } => {
            let fork = execute_admin!(client, RenewFork { name, lease_ms })?;
            output.print_result(&fork, || {
                format!(
                    "Renewed fork {}. Expiry: {}.",
                    fork.name,
                    format_expiry(fork.expires_at_ms)
                )
            })
        }
        ForkCommand::Promote(arguments) => promote_fork(client, arguments, output).await,
        ForkCommand::Drop { names, is_recursive: true } => {
            drop_fork_trees(client, names, output).await
        }
        ForkCommand::Drop { names, is_recursive: false } => {
            drop_topics(client, names, TopicKind::Fork, output).await
        }
    }
}

async fn create_fork(
    client: &Client,
    mut arguments: CreateArguments,
    output: &mut Output,
) -> anyhow::Result<()> {
    let is_name_generated = arguments.name.is_none();
    let generate_name = || api::format_generated_name(&arguments.parent, rand::random());
    let request = api::ForkRequest {
        name: arguments.name.unwrap_or_else(generate_name),
        parent: arguments.parent,
        offsets: arguments.offsets,
        timestamp: arguments.timestamp,
        partitions: arguments.partitions.map(api::PartitionSelection::Text),
        history_ms: arguments.history_ms,
        lease_ms: arguments.lease_ms,
        mode: arguments.mode.map(|mode| mode.to_string()),
        reuse_name: arguments.reuse_name.then_some(true),
        configs: None,
        edits: arguments.edit_file.read_edits()?,
    };
    let request = request.with_promotions(arguments.accepts_promotions);
    let (api::ForkRequest { name, parent, .. }, configs) =
        (&request, Vec::from_iter(request.to_configs()));
    let result = match request.edits.is_empty() {
        true => client.create_topic(name, -1, &configs).await.map(drop),
        false => execute_admin!(client, CreateFork(request.clone())).map(drop),
    };
    let result = result.map_err(|error| arguments.edit_file.locate_error(error));
    result.context(format!("cannot create fork {name}"))?;
    let result = json!({"name": name, "parent_name": parent});
    output.print_result(&result, || match is_name_generated {
        true => name.clone(),
        false => format!("Created fork {name} of {parent}."),
    })
}

async fn list_forks(
    client: &Client,
    root_topic: Option<String>,
) -> anyhow::Result<Vec<ForkSummary>> {
    let (mut forks, mut after_name) = (Vec::new(), None);
    let progress = Progress::start("forks listed", None);
    loop {
        let root_topic = root_topic.clone();
        let page = execute_admin!(client, ListForks { root_topic, after_name, limit: PAGE_SIZE })?;
        progress.add_items(page.forks.len());
        forks.extend(page.forks);
        after_name = page.next_name;
        if after_name.is_none() {
            return Ok(forks);
        }
    }
}

fn format_inherited_partitions(fork: &ForkSummary) -> String {
    format!("{} of {}", fork.inherited_partition_count, fork.partition_count)
}

fn format_forks(forks: &[ForkSummary]) -> String {
    let rows = forks.iter().map(|fork| {
        [
            fork.name.clone(),
            fork.parent_name.clone(),
            fork.root_topic.clone(),
            fork.owner.clone(),
            format_inherited_partitions(fork),
            format_expiry(fork.expires_at_ms),
        ]
    });
    format_table(["FORK", "PARENT", "TOPIC", "OWNER", "PARTITIONS", "EXPIRY"], rows)
}

fn format_usages(usages: &[ForkUsage]) -> String {
    let rows = usages.iter().map(|usage| {
        let [pinned, exclusive, tail] =
            [usage.pinned_bytes, usage.exclusive_bytes, usage.tail_bytes].map(format_size);
        [usage.name.clone(), pinned, exclusive, tail]
    });
    format_table(["FORK", "PINNED", "EXCLUSIVE", "TAIL"], rows)
}

fn format_mode(fork: &ForkSummary) -> String {
    match fork.is_stopped {
        true => format!(
            "{}, stopped by disk pressure: receives no more records of its topic",
            fork.mode
        ),
        false => fork.mode.to_string(),
    }
}

fn format_description(description: &ForkDescription) -> String {
    let ForkDescription { summary, partitions, usage, .. } = description;
    let fields = format_fields([
        ("Fork", summary.name.clone()),
        ("ID", summary.id.to_string()),
        ("Parent", summary.parent_name.clone()),
        ("Root topic", summary.root_topic.clone()),
        ("Mode", format_mode(summary)),
        ("Depth", summary.depth.to_string()),
        ("Owner", summary.owner.clone()),
        ("Inherited partitions", format_inherited_partitions(summary)),
        ("Created", format_time_ms(summary.created_at_ms)),
        ("Lease", format_duration_ms(summary.lease_ms)),
        ("Expiry", format_expiry(summary.expires_at_ms)),
        ("Pinned", format_size(usage.pinned_bytes)),
        ("Exclusive", format_size(usage.exclusive_bytes)),
        ("Tail", format_size(usage.tail_bytes)),
    ]);
    let rows = partitions.iter().map(|entry| {
        [
            entry.partition.into(),
            entry.start_offset,
            entry.fork_offset,
            entry.end_offset,
            entry.own_offset_count,
        ]
        .map(|number| number.to_string())
    });
    fields + "\n" + &format_table(["PARTITION", "START", "FORK POINT", "END", "OWN OFFSETS"], rows)
}
