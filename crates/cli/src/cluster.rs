//! `forklog cluster`.

use forklog_api::{ClusterStatus, Health, NodeState, ObjectStoreStatus, execute_admin};
use forklog_client::Client;

use crate::membership::{MembershipCommand, run_membership};
use crate::output::{Output, format_fields, format_list, format_optional, format_table};
use crate::throughput::print_throughput;
use crate::values::format_size;

#[derive(clap::Args)]
pub struct ClusterArguments {
    #[command(subcommand)]
    command: ClusterCommand,
}

#[derive(clap::Subcommand)]
enum ClusterCommand {
    /// Show the nodes, and any problems
    #[command(after_help = "Examples:\n  forklog cluster status\n  forklog cluster status --json")]
    Status {
        /// Also show each shard; JSON always does
        #[arg(long = "shards")]
        includes_shards: bool,
        /// Exit with an error unless the cluster is healthy or only awaits the restarts of a `move-store`
        #[arg(long = "check")]
        requires_health: bool,
    },
    /// Show the busiest topics, partitions and principals
    #[command(after_help = "Example:\n  forklog cluster throughput --limit 20")]
    Throughput {
        /// The rows of each kind
        #[arg(long, default_value_t = 10)]
        limit: usize,
    },
    #[command(flatten)]
    Membership(MembershipCommand),
}

pub async fn run_cluster(
    arguments: ClusterArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let (includes_shards, requires_health) = match arguments.command {
        ClusterCommand::Status { includes_shards, requires_health } => {
            (includes_shards, requires_health)
        }
        ClusterCommand::Throughput { limit } => {
            return print_throughput(limit, client, output).await;
        }
        ClusterCommand::Membership(command) => {
            return run_membership(command, client, output).await;
        }
    };
    let status = execute_admin!(client, ClusterStatus)?;
    output.print_result(&status, || {
        let mut sections = vec![format_summary(&status), format_nodes(&status)];
        sections.extend((!status.replay_nodes.is_empty()).then(|| format_replay_nodes(&status)));
        sections.extend(includes_shards.then(|| format_shards(&status)));
        sections.extend(status.object_store.map(format_object_store));
        sections.push(format_problems(&status));
        sections.join("\n")
    })?;
    let is_healthy = status.health == Health::Healthy || status.awaits_restarts;
    anyhow::ensure!(is_healthy || !requires_health, "the cluster is {}", format_health(&status));
    Ok(())
}

fn format_health(status: &ClusterStatus) -> String {
    format!("{:?}", status.health).to_lowercase()
}

fn format_summary(status: &ClusterStatus) -> String {
    let alive_count = status.nodes.iter().filter(|node| node.is_alive).count();
    let led_count = status.shards.iter().filter(|shard| shard.leader.is_some()).count();
    format_fields([
        ("Cluster", status.cluster_id.clone()),
        ("Health", format!("{}, as node {} sees it", format_health(status), status.reporting_node)),
        ("Protocol version", status.protocol_version.to_string()),
        ("Controller leader", format_optional(status.controller_leader)),
        ("Nodes", format!("{alive_count} of {} alive", status.nodes.len())),
        ("Shards", format!("{led_count} of {} with a leader", status.shards.len())),
        ("Moving", format!("{} groups", status.moves.len())),
        ("Topics", status.topic_count.to_string()),
        ("Forks", status.fork_count.map_or("unknown".into(), |count| count.to_string())),
    ])
}

fn format_nodes(status: &ClusterStatus) -> String {
    let rows = status.nodes.iter().map(|node| {
        let format_disk_size =
            |bytes| format_optional((!node.release.is_empty()).then(|| format_size(bytes)));
        [
            node.node_id.to_string(),
            node.kafka_address.clone(),
            format_optional(node.rack.as_ref()),
            format_state(node.is_alive, node.state),
            node.release.clone(),
            node.leader_count.to_string(),
            node.replica_count.to_string(),
            format_disk_size(node.disk_used_bytes),
            format_disk_size(node.fork_held_bytes),
            node.waiting_replay_count.to_string(),
        ]
    });
    let header = [
        "NODE",
        "ADDRESS",
        "RACK",
        "STATE",
        "RELEASE",
        "LEADERS",
        "REPLICAS",
        "DISK",
        "HELD BY FORKS",
        "BACKLOG",
    ];
    format_table(header, rows)
}

fn format_state(is_alive: bool, state: NodeState) -> String {
    match (if is_alive { "alive" } else { "down" }, state) {
        (liveness, NodeState::Active) => liveness.into(),
        (liveness, state) => format!("{liveness}, {state}"),
    }
}

fn format_replay_nodes(status: &ClusterStatus) -> String {
    let rows = status.replay_nodes.iter().map(|node| {
        let hit_percent = node.statistics.and_then(|statistics| {
            (100 * statistics.hit_bytes).checked_div(statistics.hit_bytes + statistics.miss_bytes)
        });
        [
            node.node_id.to_string(),
            node.kafka_address.clone(),
            format_optional(node.rack.as_ref()),
            format_state(node.is_alive, node.state),
            node.release.clone(),
            format_optional(node.statistics.map(|statistics| format_size(statistics.cache_bytes))),
            format_optional(hit_percent.map(|percent| format!("{percent}%"))),
            format_optional(node.statistics.map(|statistics| statistics.waiting_replay_count)),
        ]
    });
    let header =
        ["REPLAY NODE", "ADDRESS", "RACK", "STATE", "RELEASE", "CACHE", "HIT RATE", "BACKLOG"];
    format_table(header, rows)
}

fn format_shards(status: &ClusterStatus) -> String {
    let rows = status.shards.iter().map(|shard| {
        [
            shard.shard_id.to_string(),
            format_optional(shard.leader),
            shard.term.to_string(),
            format_list(&shard.replicas),
            format_list(&shard.in_sync_replicas),
        ]
    });
    format_table(["SHARD", "LEADER", "TERM", "REPLICAS", "IN SYNC"], rows)
}

fn format_object_store(store: ObjectStoreStatus) -> String {
    format!(
        "Object store: {} stored, {} to upload, upload lag {} s\n",
        format_size(store.stored_bytes),
        format_size(store.pending_bytes),
        store.upload_lag_ms / 1000
    )
}

fn format_problems(status: &ClusterStatus) -> String {
    if status.problems.is_empty() {
        return "No problems.".into();
    }
    format!("Problems:\n  {}", status.problems.join("\n  "))
}
