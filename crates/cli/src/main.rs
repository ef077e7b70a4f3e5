//! The `forklog` binary: the server, a local cluster, and the client commands.

mod allocator;
mod audit;
mod backup;
mod branch;
mod cluster;
mod connection;
mod consume;
mod deletion;
mod dev;
mod edits;
mod fork;
mod group;
mod help;
mod link;
mod mcp;
mod membership;
mod output;
mod partitions;
mod process;
mod produce;
mod progress;
mod query;
mod security;
mod server;
mod throughput;
mod tls_reloading;
mod topic;
mod user;
mod values;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

use crate::connection::ClientCommand;
use crate::output::OutputClosed;

/// A replicated, partitioned, forkable log that speaks the Kafka protocol.
#[derive(Parser)]
#[command(
    name = "forklog",
    version,
    after_help = "\
Examples:
  forklog dev
  forklog topic create shipments
  echo loaded | forklog produce shipments
  forklog fork create what-if --parent shipments
  forklog consume what-if --until-end"
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run production traffic and forking agents on a temporary cluster
    Demo(forklog_bench::DemoArguments),
    /// Run a cluster on loopback, one process a node
    Dev(dev::DevArguments),
    /// Run one node
    Server(server::ServerArguments),
    /// Create, inspect, change and drop topics
    Topic(ClientCommand<topic::TopicArguments>),
    /// Create, inspect, compare, promote and drop forks
    Fork(ClientCommand<fork::ForkArguments>),
    /// Inspect consumer groups, and change their offsets
    Group(ClientCommand<group::GroupArguments>),
    /// Run an application on private forks of several topics
    Branch(ClientCommand<branch::BranchArguments>),
    /// Append the lines of standard input to a topic or fork
    Produce(ClientCommand<produce::ProduceArguments>),
    /// Print the records of a topic or fork
    Consume(ClientCommand<consume::ConsumeArguments>),
    /// Follow topics of a Kafka or forklog cluster, and move them here
    Link(ClientCommand<link::LinkArguments>),
    /// Run read-only SQL over topics and forks
    Query(ClientCommand<query::QueryArguments>),
    /// Inspect the cluster, and drain or remove nodes
    Cluster(ClientCommand<cluster::ClusterArguments>),
    /// Back up the storage nodes of a stopped cluster
    Backup(backup::FileCommand<backup::BackupCommand>),
    /// Make a new cluster from a backup
    Restore(backup::FileCommand<backup::RestoreCommand>),
    /// Serve the Model Context Protocol on standard input and output
    Mcp(ClientCommand<mcp::McpArguments>),
    /// Create, inspect, change and drop users
    User(ClientCommand<user::UserArguments>),
    /// Print the log of changes to forks, branches, topics and users
    Audit(ClientCommand<audit::AuditArguments>),
    /// Generate certificates and the first administrator
    #[command(subcommand)]
    Security(security::SecurityCommand),
    /// Measure a cluster under production traffic and agents
    Bench(Box<forklog_bench::BenchArguments>),
    /// Run a workload while nodes fail, and check the recorded history
    Verify(forklog_verify::VerifyArguments),
    /// Print a completion script for a shell
    Completions(help::CompletionArguments),
}

fn build_command() -> clap::Command {
    help::add_inherited_examples(Arguments::command())
}

fn main() -> ExitCode {
    allocator::disable_oversize_decay();
    let arguments = Arguments::from_arg_matches(&build_command().get_matches());
    match run_command(arguments.unwrap_or_else(|error| error.exit()).command) {
        Err(error) if !error.is::<OutputClosed>() => {
            let _ = writeln!(io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
        _ => ExitCode::SUCCESS,
    }
}

fn run_command(command: Command) -> anyhow::Result<()> {
    process::abort_on_panic();
    process::initialize_logging(if matches!(command, Command::Server(_)) {
        // The MCP library logs each request, and each error of a client.
        "info,rmcp=off"
    } else {
        "warn,forklog_link=info"
    })?;
    process::raise_file_descriptor_limit();

    match command {
        Command::Demo(arguments) => forklog_bench::run_demo(arguments),
        Command::Dev(arguments) => dev::run_dev(arguments),
        Command::Server(arguments) => server::run_server(arguments),
        Command::Topic(command) => command.run_with(topic::run_topic),
        Command::Fork(command) => command.run_with(fork::run_fork),
        Command::Group(command) => command.run_with(group::run_group),
        Command::Produce(command) => command.run_with(produce::run_produce),
        Command::Consume(command) => command.run_with(consume::run_consume),
        Command::Query(command) => command.run_with(query::run_query),
        Command::Cluster(command) => command.run_with(cluster::run_cluster),
        Command::Link(command) => command.run_with(link::run_link),
        Command::Backup(command) => backup::run_backup(command),
        Command::Restore(command) => backup::run_restore(command),
        Command::Mcp(command) => command
            .with_default_client_id(forklog_http::DEFAULT_MCP_CLIENT_ID)
            .run_with(mcp::run_mcp),
        Command::Branch(command) => command.run_with(branch::run_branch),
        Command::User(command) => command.run_with(user::run_user),
        Command::Audit(command) => command.run_with(audit::run_audit),
        Command::Security(command) => security::run_security(command),
        Command::Bench(arguments) => forklog_bench::run_bench(*arguments),
        Command::Verify(arguments) => forklog_verify::run_verify(arguments),
        Command::Completions(arguments) => help::print_completions(arguments, build_command()),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn defines_consistent_arguments() {
        super::build_command().debug_assert();
    }
}
