//! Joins this node to the cluster, keeps its replicas equal to the cluster map, and on the
//! controller's leader plans where replicas and leaders go.

mod divergence;
mod forced_recovery;
mod formation;
mod join;
mod load;
mod planning;
mod replicas;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use forklog_api::NodeConfig;
use forklog_core::catalog::CatalogCommand;
use forklog_core::membership::{Group, NodeState, Topology, TopologyCommand};
use forklog_core::{NodeId, ShardId, encode};
use forklog_env::Pool;
use forklog_replication::{GroupStatus, HostOptions};
use forklog_storage::SyncMonitor;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::divergence::query_diverged_groups;
pub(crate) use self::forced_recovery::recover_groups;
pub(crate) use self::formation::{explain_missing_map, initialize_cluster, load_formation_request};
pub(crate) use self::planning::plan_placement;
use crate::cluster::{Request, wait_for_map_everywhere};
use crate::controller::commit_command;
use crate::error::Result;
use crate::node::{Node, TrafficClass};
use crate::security::{AuditedAction, Principal};

pub(crate) struct Membership {
    /// For a node that becomes a voter of the controller.
    pub controller_options: HostOptions,
    sync_monitor: Arc<SyncMonitor>,
    load: Mutex<load::LoadReport>,
    formation: formation::Formation,
}

impl Membership {
    pub fn new(controller_options: HostOptions, sync_monitor: Arc<SyncMonitor>) -> Self {
        let formation =
            formation::Formation::new(controller_options.dialer.environment.generate_random_u64());
        Self { controller_options, sync_monitor, load: Mutex::default(), formation }
    }
}

/// Each variant's comment names the response.
#[derive(Serialize, Deserialize)]
pub(crate) enum MembershipRequest {
    /// The cluster map, if it is newer than the sender's.
    Join(join::JoinRequest),
    /// [`load::LoadReport`]
    GetLoad,
    /// The [`forklog_replication::ReplicaSummary`] of each replica, by [`Group`].
    GetReplicaSummaries,
    /// The end offset of each log, in the state from which a forced recovery continues.
    GetForcedEndOffsets { shard_id: ShardId },
    /// `()`
    ForceSoleVoter { group: Group, version: u64, term: u64 },
    /// [`formation::FormationState`]
    GetFormationState,
    /// `()`
    StartFormation { boot_id: u64 },
    /// `Vec<Group>`. Since protocol version 4.
    ListDivergedGroups,
}

pub(crate) async fn handle_request(
    node: &Arc<Node>,
    peer: NodeId,
    request: MembershipRequest,
) -> Bytes {
    match request {
        MembershipRequest::Join(request) => encode(&join::admit_node(node, peer, request).await),
        MembershipRequest::ListDivergedGroups => {
            encode(&Result::<_>::Ok(divergence::list_local_diverged_groups(node)))
        }
        MembershipRequest::GetLoad => encode(&Result::<_>::Ok(load::create_report(node).await)),
        MembershipRequest::GetReplicaSummaries => {
            encode(&Result::<_>::Ok(forced_recovery::summarize_replicas(node).await))
        }
        MembershipRequest::GetForcedEndOffsets { shard_id } => {
            encode(&forced_recovery::list_end_offsets(node, shard_id).await)
        }
        MembershipRequest::ForceSoleVoter { group, version, term } => {
            encode(&forced_recovery::force_sole_voter(node, group, version, term).await)
        }
        MembershipRequest::GetFormationState => {
            encode(&Result::<_>::Ok(formation::get_state(node)))
        }
        MembershipRequest::StartFormation { boot_id } => {
            encode(&formation::start_formation(node, boot_id))
        }
    }
}

fn list_replica_statuses(node: &Node) -> Vec<(Group, GroupStatus)> {
    let shards = node.shards.get_status();
    let controller = node.controller.get().map(|c| c.host.get_status()).unwrap_or_default();
    (shards.iter().map(|(&shard_id, status)| (Group::Shard(shard_id), status.clone())))
        .chain(controller.values().map(|status| (Group::Controller, status.clone())))
        .collect()
}

async fn call_node<T: DeserializeOwned>(
    node: &Arc<Node>,
    node_id: NodeId,
    request: MembershipRequest,
) -> Result<T> {
    node.call(node_id, TrafficClass::Production, &Request::Membership(request)).await
}

/// Returns the version of the resulting cluster map.
async fn change_topology(node: &Arc<Node>, command: TopologyCommand) -> Result<u64> {
    commit_change(node, CatalogCommand::Topology(command)).await
}

/// Commits an operator's request with its audit event, and waits until the nodes have the new map.
pub(crate) async fn commit_node_state(
    node: &Arc<Node>,
    principal: &Principal,
    node_id: NodeId,
    state: NodeState,
) -> Result<()> {
    let action = match state {
        NodeState::Active => "node.resume",
        NodeState::Draining => "node.drain",
        NodeState::Removing => "node.remove",
        NodeState::Removed => "node.declare_lost",
    };
    let command = CatalogCommand::Topology(TopologyCommand::SetNodeState { node_id, state });
    let command =
        node.audit_command(principal, AuditedAction::new(action, &node_id.to_string()), command);
    wait_for_map_everywhere(node, commit_change(node, command).await?).await;
    Ok(())
}

async fn commit_change(node: &Arc<Node>, command: CatalogCommand) -> Result<u64> {
    let committed = commit_command(node, TrafficClass::Production, command).await?;
    committed.result?;
    Ok(committed.map_version)
}

/// Returns each member's address. `initial_nodes` overrides the map, so that a node can have its
/// own route to a peer.
pub(crate) fn list_peer_addresses(
    config: &NodeConfig,
    topology: &Topology,
) -> BTreeMap<NodeId, String> {
    let registered = topology.iter_members().map(|(id, entry)| (id, entry.peer_address.clone()));
    let configured = config.get_initial_nodes().into_iter().map(|n| (n.node_id, n.peer_address));
    registered.chain(configured).filter(|(node_id, _)| !topology.is_removed(*node_id)).collect()
}

pub(crate) fn is_only_node(config: &NodeConfig, topology: &Topology) -> bool {
    match topology.iter_members().take(2).count() {
        0 => config.get_initial_nodes().len() == 1,
        member_count => member_count == 1,
    }
}

pub(crate) fn spawn_tasks(node: &Arc<Node>) {
    let environment = &node.environment;
    environment.spawn(Pool::Background, join::maintain_registration(node.clone()));
    environment.spawn(Pool::Background, join::contact_absent_members(node.clone()));
    environment.spawn(Pool::Background, replicas::follow_maps(node.clone()));
    environment.spawn(Pool::Background, replicas::record_configurations(node.clone()));
    environment.spawn(Pool::Background, load::measure_load(node.clone()));
}
