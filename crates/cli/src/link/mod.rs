//! `forklog link`.

mod source;
mod status;

use std::time::Duration;

use forklog_api::{Link, LinkState};
use forklog_client::{Client, ClientError};
use forklog_launcher::listen_for_termination;
use forklog_link::{Clients, CutoverOptions, find_link, get_status};
use serde_json::json;

use self::source::{SourceArguments, check_connection};
use self::status::{format_state, format_status};
use crate::output::{Output, format_list, format_table};
use crate::values::parse_duration;

#[derive(clap::Args)]
pub struct LinkArguments {
    #[command(subcommand)]
    command: LinkCommand,
}

#[derive(clap::Subcommand)]
enum LinkCommand {
    /// Create read-only copies of another cluster's topics, or add topics to a link
    #[command(after_help = "\
Examples:
  forklog link create production --source kafka-1:9092,kafka-2:9092 --topics shipments,routes
  forklog link create pilot --source kafka-1:9093 --topics shipments --source-ca-file ca.pem --source-token-file link.token")]
    Create {
        name: String,
        /// Any brokers of the Kafka or forklog cluster, separated by commas
        #[arg(long = "source", value_name = "HOST:PORT")]
        address: String,
        /// The source's topics. Their copies have the same names
        #[arg(
            long,
            alias = "topic",
            value_name = "NAME,...",
            value_delimiter = ',',
            required = true
        )]
        topics: Vec<String>,
        /// The consumer groups whose offsets are copied, such as 'billing-*', or '' for none [default: all]
        #[arg(long = "groups", value_name = "PATTERN,...", value_delimiter = ',')]
        group_patterns: Option<Vec<String>>,
        /// Take the names of deleted topics. No client of those topics may still run
        #[arg(long)]
        reuse_name: bool,
        #[command(flatten)]
        source: SourceArguments,
    },
    /// Copy records and group offsets until the cut-over; several processes share the partitions
    #[command(after_help = "Example:\n  forklog link run production")]
    Run(ExistingLink),
    /// List links
    #[command(after_help = "Example:\n  forklog link list")]
    List,
    /// Show the lag of a link, and why a partition has stopped
    #[command(after_help = "Example:\n  forklog link status production")]
    Status {
        name: String,
        /// Print a row for each partition
        #[arg(long)]
        partitions: bool,
    },
    /// Check and copy the stopped partitions again
    #[command(after_help = "Example:\n  forklog link resume production --accept-data-loss")]
    Resume {
        name: String,
        /// Skip the records and tombstones that the source has deleted so far without their being copied
        #[arg(long = "accept-data-loss")]
        accepts_data_loss: bool,
    },
    /// Wait until nothing is missing, and make the topics writable. Stop the source's clients first
    #[command(after_help = "\
Examples:
  forklog link cutover production
  forklog link cutover west --accept-data-loss")]
    Cutover(CutoverArguments),
}

#[derive(clap::Args)]
struct ExistingLink {
    name: String,
    /// Other brokers of the same cluster than those that the link was created with
    #[arg(long = "source", value_name = "HOST:PORT")]
    address: Option<String>,
    #[command(flatten)]
    source: SourceArguments,
}

impl ExistingLink {
    fn create_clients(self, link: &Link, target: &Client) -> anyhow::Result<Clients> {
        let address = self.address.as_ref().unwrap_or(&link.settings.source_address);
        Ok(Clients { source: self.source.create_client(address, target)?, target: target.clone() })
    }
}

#[derive(clap::Args)]
struct CutoverArguments {
    /// Fail after this time, and leave the link following its source
    #[arg(long, value_name = "DURATION", default_value = "10m", value_parser = parse_duration)]
    max_wait: Duration,
    /// Groups that continue from their offsets in this cluster, such as those that have already moved here
    #[arg(long = "keep-offsets", value_name = "PATTERN,...", value_delimiter = ',')]
    kept_group_patterns: Vec<String>,
    /// Cut over although the copy has deleted records that the source retains
    #[arg(long = "accept-deleted-records")]
    accepts_deleted_records: bool,
    /// Fail over at once without the source, and lose what was not copied
    #[arg(long = "accept-data-loss", alias = "force")]
    accepts_data_loss: bool,
    #[command(flatten)]
    link: ExistingLink,
}

pub async fn run_link(
    arguments: LinkArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match arguments.command {
        LinkCommand::Create { name, address, topics, mut group_patterns, reuse_name, source } => {
            let source = source.create_client(&address, client)?;
            check_connection(&source).await?;
            group_patterns.iter_mut().for_each(|patterns| patterns.retain(|p| !p.is_empty()));
            let (clients, topics) = (
                Clients { source, target: client.clone() },
                Vec::from_iter(topics.iter().map(|t| t.trim())),
            );
            forklog_link::create_link(&clients, &name, &topics, group_patterns, reuse_name).await?;
            let status = get_status(client, &name).await?;
            output.print_result(&status, || {
                format!(
                    "{}`forklog link run {name}` copies the records.",
                    format_status(&status, false)
                )
            })
        }
        LinkCommand::Run(arguments) => run_process(arguments, client).await,
        LinkCommand::List => print_links(&forklog_link::list_links(client).await?, output),
        LinkCommand::Status { name, partitions } => {
            let status = get_status(client, &name).await?;
            output.print_result(&status, || format_status(&status, partitions))
        }
        LinkCommand::Resume { name, accepts_data_loss } => {
            let count = forklog_link::resume_partitions(client, &name, accepts_data_loss).await?;
            let result = json!({ "resumed_partition_count": count });
            output.print_result(&result, || format!("Resumed partitions: {count}"))
        }
        LinkCommand::Cutover(arguments) => cut_over(arguments, client, output).await,
    }
}

async fn run_process(arguments: ExistingLink, target: &Client) -> anyhow::Result<()> {
    let link = find_link(target, &arguments.name).await?;
    let (clients, name) = (arguments.create_clients(&link, target)?, &link.settings.name);
    // A source that is down can return, but a refused credential stays wrong.
    match check_connection(&clients.source).await {
        Err(error) if error.is::<ClientError>() => return Err(error),
        Err(error) => tracing::warn!("{error:#}"),
        Ok(()) => {}
    }
    tokio::select! {
        result = forklog_link::run_link(&clients, name) => result?,
        () = listen_for_termination()? => return Ok(()),
    }
    eprintln!("The link {name} is cut over, so nothing is left to copy.");
    Ok(())
}

async fn cut_over(
    CutoverArguments {
        max_wait,
        kept_group_patterns,
        accepts_deleted_records,
        accepts_data_loss,
        link: arguments,
    }: CutoverArguments,
    target: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let link = find_link(target, &arguments.name).await?;
    let name = &link.settings.name;
    if accepts_data_loss {
        let mut status = forklog_link::force_cutover(target, name, &kept_group_patterns).await?;
        status.state = LinkState::CutOver;
        return output.print_result(&status, || {
            format_status(&status, false)
                + "The topics are writable. They lack their lag, and all that the source received \
                   after its last read."
        });
    }
    let options = CutoverOptions { max_wait, kept_group_patterns, accepts_deleted_records };
    let clients = arguments.create_clients(&link, target)?;
    forklog_link::cut_over(&clients, name, &options, |reason| eprintln!("waiting: {reason}"))
        .await?;
    output.print_result(&get_status(target, name).await?, || {
        format!("The topics of {name} are writable. Start their clients on this cluster.")
    })
}

fn print_links(links: &[Link], output: &mut Output) -> anyhow::Result<()> {
    let list_topics =
        |link: &Link| Vec::from_iter(link.topics.iter().map(|t| t.source.name.clone()));
    let describe_link = |link @ Link { settings, state, .. }: &Link| {
        json!({
            "name": settings.name,
            "source": settings.source_address,
            "state": state,
            "groups": settings.group_patterns,
            "topics": list_topics(link),
        })
    };
    let create_row = |link @ Link { settings, state, .. }: &Link| {
        let (name, address) = (settings.name.clone(), settings.source_address.clone());
        let groups = format_list(&settings.group_patterns);
        [name, address, format_state(state), groups, format_list(&list_topics(link))]
    };
    output.print_result(&Vec::from_iter(links.iter().map(describe_link)), || {
        format_table(["LINK", "SOURCE", "STATE", "GROUPS", "TOPICS"], links.iter().map(create_row))
    })
}
