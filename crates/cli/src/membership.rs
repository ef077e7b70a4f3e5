//! The subcommands of `forklog cluster` that change it.

use std::time::Duration;

use anyhow::{bail, ensure};
use forklog_api::{
    CLAIM_TAKEOVER_DURATION, ClusterStatus, NodeState, RecoveredGroup, RecoveryRequest,
    execute_admin,
};
use forklog_client::Client;
use serde::Serialize;
use serde_json::json;

use crate::output::{Output, format_list, format_table};

const REPLICA_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

const DATA_LOSS_WARNING: &str = "\
What may be lost: everything that only the lost nodes had synced, even if it was acknowledged.
  Of a shard: its last appends and group offsets. New records reuse those offsets,
    and forks that inherit lost records are dropped.
  Of the controller: its last changes of forks, leases and users. Since any revocation may be
    among them, all shares of forks and all credentials of branches are revoked.
The lost nodes must never run again with their data directories.";

#[derive(clap::Args)]
pub struct DrainArguments {
    #[arg(value_name = "NODE_ID", required = true)]
    node_ids: Vec<u32>,
    /// Return at once, instead of when the replicas have moved
    #[arg(long)]
    no_wait: bool,
}

#[derive(clap::Subcommand)]
pub enum MembershipCommand {
    /// Form a new cluster of the initial_nodes, once
    #[command(after_help = "\
All initial nodes must be running. It changes nothing if one of them knows of a cluster.
Keep it out of start-up scripts: erased nodes that are cut off from their cluster would form a second one.

Example:
  forklog cluster init --bootstrap-server 10.0.0.1:9092")]
    Init,
    /// Let a restored cluster write to and delete from its object store again
    #[command(after_help = "\
Stop every other copy of the cluster first. After object_deletion_delay_ms, this cluster deletes
all objects that it does not refer to, such as those that were written after the backup.
The command takes 10 s, in which the nodes that a restored cluster replaces find its claim and exit.

Example:
  forklog cluster claim-objects")]
    ClaimObjects,
    /// Stop changing the object store, so that a copy of it can continue at another URL
    #[command(after_help = "\
Afterwards copy all objects to URL, and restart each node with it as object_store_url. Until the
first restart, the present URL cancels the move.

Example:
  forklog cluster move-store s3://new-history/production")]
    MoveStore { url: String },
    /// Continue from copied data directories that lack nothing
    #[command(after_help = "\
Use it only if no node has run on its original directory since the copy, or ever will. Otherwise
acknowledged records are lost, and their offsets are reused; `forklog restore` is for that case.
All storage nodes must be running.

Example:
  forklog cluster confirm-disks")]
    ConfirmDisks,
    /// Move all replicas or agents off nodes, which stay members
    #[command(after_help = "Example:\n  forklog cluster drain 4")]
    Drain(DrainArguments),
    /// Let a drained node take replicas again, or cancel its removal
    #[command(after_help = "Example:\n  forklog cluster resume 4")]
    Resume { node_id: u32 },
    /// Drain nodes, running or dead, and remove them permanently
    #[command(after_help = "\
A node is added by starting it: forklog server --node-id 7 --seed-addresses HOST:PORT

Example:
  forklog cluster remove 4 5 6")]
    Remove(DrainArguments),
    /// Move a shard's highest partitions, and half of its consumer groups, to a new shard
    #[command(after_help = "Example:\n  forklog cluster split-shard 7 --first-partition 1000")]
    SplitShard {
        shard_id: u32,
        /// The lowest partition number that moves, in each topic
        #[arg(long)]
        first_partition: u32,
    },
    /// Continue after the majority of a shard or of the controller is lost permanently
    #[command(after_help = format!("{DATA_LOSS_WARNING}

Examples:
  forklog cluster recover
  forklog cluster recover --lost-nodes 2,3
  forklog cluster recover --lost-nodes 2,3 --survivors 1,4 --accept-data-loss"))]
    Recover {
        /// The nodes that will never return. Omit those that run with an empty disk
        #[arg(long = "lost-nodes", value_name = "NODE_ID,...", value_delimiter = ',')]
        lost_node_ids: Vec<u32>,
        /// All storage nodes that run, from your own inventory; a node's cluster map can lack some
        #[arg(long = "survivors", value_name = "NODE_ID,...", value_delimiter = ',')]
        survivor_node_ids: Vec<u32>,
        /// Recover the groups. Without this flag, they are only listed
        #[arg(long = "accept-data-loss")]
        accepts_data_loss: bool,
    },
}

pub async fn run_membership(
    command: MembershipCommand,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    match command {
        MembershipCommand::Init => {
            let formation = execute_admin!(client, InitCluster)?;
            let node_list = format_list(&formation.node_ids);
            output.print_result(&formation, || match formation.is_new {
                true => format!("Formed a new cluster of the nodes {node_list}."),
                false => format!("The cluster already exists, with the nodes {node_list}."),
            })
        }
        MembershipCommand::ClaimObjects => {
            execute_admin!(client, ClaimObjects)?;
            tokio::time::sleep(CLAIM_TAKEOVER_DURATION).await;
            output.print_result(&json!({ "is_owner": true }), || {
                "The cluster owns its prefix in the object store.".into()
            })
        }
        MembershipCommand::Drain(arguments) => drain_nodes(arguments, false, client, output).await,
        MembershipCommand::Remove(arguments) => drain_nodes(arguments, true, client, output).await,
        MembershipCommand::Resume { node_id } => {
            let state = execute_admin!(client, ResumeNode { node_id })?;
            let progress = NodeProgress { node_id, state, replicas_to_move: 0 };
            output.print_result(&progress, || progress.format_text())
        }
        MembershipCommand::SplitShard { shard_id, first_partition } => {
            execute_admin!(client, SplitShard { shard_id, first_partition })?;
            output.print_result(&json!({ "shard_id": shard_id, "first_partition": first_partition }), || {
                format!("Shard {shard_id} is being split. `forklog cluster status` counts the new shard as moving until that has finished.")
            })
        }
        MembershipCommand::MoveStore { url } => {
            execute_admin!(client, MoveStore { url: url.clone() })?;
            output.print_result(&json!({ "url": url }), || {
                format!(
                    "The cluster now changes objects only at {url}. If they are elsewhere, copy all of \
                     them there, and then restart each node with that object_store_url."
                )
            })
        }
        MembershipCommand::ConfirmDisks => {
            let node_ids = execute_admin!(client, ConfirmDisks)?;
            output.print_result(&json!({ "node_ids": node_ids }), || {
                format!("Confirmed the disks of the nodes {}.", format_list(&node_ids))
            })
        }
        MembershipCommand::Recover {
            lost_node_ids: lost_ids,
            survivor_node_ids,
            accepts_data_loss,
        } => {
            let request = RecoveryRequest {
                lost_node_ids: lost_ids.iter().copied().collect(),
                survivor_node_ids: survivor_node_ids.into_iter().collect(),
                accepts_data_loss,
            };
            let groups = execute_admin!(client, RecoverCluster(request))?;
            output.print_result(&groups, || format_recovery(&groups, &lost_ids, accepts_data_loss))
        }
    }
}

/// Returns the node's state if it is listed, and the number of replicas that it has or is to get.
fn inspect_node(status: &ClusterStatus, node_id: u32) -> (Option<NodeState>, usize) {
    let node = status.nodes.iter().find(|node| node.node_id == node_id);
    let shards = status.shards.iter().map(|shard| (Some(shard.shard_id), &shard.replicas));
    let groups = shards.chain([(None, &status.controller_replicas)]);
    let is_held = |(shard_id, replicas): &(Option<u32>, &Vec<u32>)| {
        let mut moves = status.moves.iter().filter(|moving| moving.shard_id == *shard_id);
        replicas.contains(&node_id) || moves.any(|moving| moving.members.contains(&node_id))
    };
    let replay_node = status.replay_nodes.iter().find(|node| node.node_id == node_id);
    let state = node.map(|node| node.state).or(replay_node.map(|node| node.state));
    (state, groups.filter(is_held).count())
}

/// The cluster checks each node by itself, when the earlier ones are already accepted.
fn check_node_list(status: &ClusterStatus, node_ids: &[u32]) -> anyhow::Result<()> {
    let active = status.nodes.iter().filter(|node| node.state == NodeState::Active);
    let (leaving, remaining): (Vec<_>, Vec<_>) =
        active.partition(|node| node_ids.contains(&node.node_id));
    let (remaining_count, replica_count) = (remaining.len(), status.nodes.len().min(REPLICA_COUNT));
    ensure!(
        leaving.is_empty() || remaining_count >= replica_count,
        "only {remaining_count} active nodes would remain for {replica_count} replicas; no node was changed"
    );
    Ok(())
}

/// A repetition changes nothing, and returns the state that the controller has confirmed.
async fn request_departure(
    client: &Client,
    node_id: u32,
    is_removal: bool,
) -> forklog_client::Result<NodeState> {
    match is_removal {
        true => execute_admin!(client, RemoveNode { node_id }),
        false => execute_admin!(client, DrainNode { node_id }),
    }
}

async fn drain_nodes(
    arguments: DrainArguments,
    is_removal: bool,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let mut node_ids = arguments.node_ids.clone();
    // A removed node exits, and it may be the only bootstrap server.
    client.list_nodes().await?;
    if node_ids.len() > 1 {
        let status = execute_admin!(client, ClusterStatus)?;
        check_node_list(&status, &node_ids)?;
        // A mistyped ID is then refused before any member changes.
        node_ids.sort_by_key(|&node_id| inspect_node(&status, node_id).0.is_some());
    }
    for (index, &node_id) in node_ids.iter().enumerate() {
        if let Err(error) = request_departure(client, node_id, is_removal).await {
            ensure!(index > 0, error);
            bail!(
                "{error}; the request for the nodes {} was accepted",
                format_list(&node_ids[..index])
            );
        }
    }
    let mut results = Vec::new();
    for node_id in arguments.node_ids {
        results.push(wait_for_node(node_id, is_removal, arguments.no_wait, client, output).await?);
    }
    match (output.is_json, &results[..]) {
        (false, _) => Ok(()),
        (true, [result]) => output.print_result(result, String::new),
        (true, _) => output.print_result(&results, String::new),
    }
}

/// Prints each step as text.
async fn wait_for_node(
    node_id: u32,
    is_removal: bool,
    no_wait: bool,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<NodeProgress> {
    let mut printed = None;
    loop {
        let (state, replicas_to_move) =
            inspect_node(&execute_admin!(client, ClusterStatus)?, node_id);
        let state = match state {
            Some(state) => state,
            None if request_departure(client, node_id, is_removal).await? == NodeState::Removed => {
                NodeState::Removed
            }
            // The status came from a node whose cluster map is empty or predates this node.
            None => {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
        };
        let progress = NodeProgress { node_id, state, replicas_to_move };
        if !output.is_json && printed.replace(progress) != Some(progress) {
            output.print_result(&progress, || progress.format_text())?;
        }
        match (state, replicas_to_move) {
            _ if no_wait => return Ok(progress),
            (NodeState::Removed, _) | (NodeState::Draining, 0) => return Ok(progress),
            (NodeState::Active, _) => bail!("node {node_id} is active again"),
            _ => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize)]
struct NodeProgress {
    node_id: u32,
    state: NodeState,
    replicas_to_move: usize,
}

impl NodeProgress {
    fn format_text(&self) -> String {
        let Self { node_id, state, replicas_to_move } = *self;
        match (state, replicas_to_move) {
            (NodeState::Active, _) => format!("Node {node_id} is active."),
            (NodeState::Removed, _) => format!("Node {node_id} is removed."),
            (NodeState::Draining, 0) => format!("Node {node_id} is drained."),
            (NodeState::Removing, 0) => format!("Node {node_id} is being removed."),
            _ => format!("Node {node_id} has {replicas_to_move} replicas left to move."),
        }
    }
}

const REVOCATION_NOTICE: &str = "Revocations may have been lost. `forklog audit` lists the shares and \
    branch credentials that the recovery revoked. Repeat each change of a user that had not succeeded.\n";

const TRANSACTION_NOTICE: &str = "A transaction that ran near the time of the loss may be committed in \
    only some of its partitions and groups. Restart the transactional producers.\n";

fn format_recovery(groups: &[RecoveredGroup], lost_ids: &[u32], is_done: bool) -> String {
    if groups.is_empty() && lost_ids.is_empty() {
        return "No group has lost the data of its majority, so nothing was changed.".into();
    }
    if groups.is_empty() && !is_done {
        return "Every group has a majority without these nodes, so `forklog cluster remove` \
                replaces them without loss."
            .into();
    }
    let rows = groups.iter().map(|group| {
        let extent = if group.is_survivor_suspect {
            "any amount: it lost data too"
        } else {
            "later entries"
        };
        [
            group.shard_id.map_or("controller".into(), |shard_id| format!("shard {shard_id}")),
            group.survivor_id.to_string(),
            group.last_index.to_string(),
            extent.into(),
        ]
    });
    let table = format_table(["GROUP", "SURVIVOR", "LAST INDEX", "MAY BE LOST"], rows);
    let conclusion = if is_done {
        let fork_count: u64 = groups.iter().map(|group| group.dropped_fork_count).sum();
        let removed = if lost_ids.is_empty() {
            "no node"
        } else {
            &format!("the nodes {}", format_list(lost_ids))
        };
        let names = groups.iter().flat_map(|group| &group.dropped_forks);
        let lines =
            Vec::from_iter(names.map(|name| format!("Dropped the fork {name}.\n"))).concat();
        let revocations = match groups.iter().any(|group| group.shard_id.is_none()) {
            true => REVOCATION_NOTICE,
            false => "",
        };
        let transactions = match groups.iter().any(|group| group.shard_id.is_some()) {
            true => TRANSACTION_NOTICE,
            false => "",
        };
        format!(
            "{lines}{revocations}{transactions}Recovered {} groups, dropped {fork_count} forks, and removed {removed}.",
            groups.len()
        )
    } else {
        "Nothing was changed. To recover these groups, add --survivors and --accept-data-loss."
            .into()
    };
    format!("{table}\n{DATA_LOSS_WARNING}\n{conclusion}")
}
