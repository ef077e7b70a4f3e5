//! The operator's forced recovery of groups that have lost their majority permanently. The surviving
//! replica with the most recent log becomes the only voter, and the planner then adds others.
//! It needs no controller, since the controller can be one of those groups.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_api::{RecoveredGroup, RecoveryRequest};
use forklog_cluster::protocol::{
    ForceController, ForceSoleVoter, GetControllerCommitIndex, GetMap, GetReplicaSummaries,
    GetSeenCounters, RecordForcedRecovery, SeenCounters,
};
use forklog_cluster::{
    Cluster, RequestError, Result, TrafficClass, commit_command, publish_map, query_replica_health,
};
use forklog_controller::CONTROLLER_GROUP_ID;
use forklog_core::catalog::{CatalogCommand, CatalogError, ClusterMap};
use forklog_core::fork::is_base_id;
use forklog_core::membership::{
    Assignment, Group, TERM_AND_VERSION_STEP, TopologyCommand, TopologyError,
};
use forklog_core::shard::find_last_owner_id;
use forklog_core::{Feature, LogId, NodeId, ShardId, TopicId, encode};
use forklog_replication::{
    GroupId, Host, Priority, ReplicaError, ReplicaSummary, StateMachine, SuffixReplacement,
};
use forklog_shards::{ShardMachine, ShardService};
use tokio::time::{Instant, sleep};

use crate::formation::explain_missing_map;
use crate::membership::Membership;
use crate::rewind::{create_overtaken_error, rewind_catalog};
use crate::split_recovery::{find_freed_owners, list_descendant_ends, reopen_splits};

const NEW_REPLICA_TIMEOUT: Duration = Duration::from_secs(10);
const NEW_REPLICA_POLL_INTERVAL: Duration = Duration::from_millis(100);

type Survivors = Vec<(NodeId, ReplicaSummary)>;

async fn summarize_host<M: StateMachine>(host: &Host<M>) -> Vec<(GroupId, ReplicaSummary)> {
    let group_ids: Vec<_> = host.get_status().keys().copied().collect();
    host.call(Priority::High, |replicas| {
        let summarize = |id| Some((id, replicas.get_mut(id).ok()?.get_summary()));
        group_ids.into_iter().filter_map(summarize).collect()
    })
    .await
}

pub(crate) async fn summarize_replicas(membership: &Membership) -> Vec<(Group, ReplicaSummary)> {
    let mut summaries = Vec::new();
    for host in membership.shards.router.iter_hosts() {
        let shards = summarize_host(host).await.into_iter();
        summaries.extend(shards.map(|(id, summary)| (Group::Shard(id), summary)));
    }
    if let Some(controller) = membership.controller.get_replica() {
        let replicas = summarize_host(&controller.host).await.into_iter();
        summaries.extend(replicas.map(|(_, summary)| (Group::Controller, summary)));
    }
    summaries
}

/// Returns the highest ID of a topic or fork with a log on `host`. That includes unapplied entries,
/// since a replica that has restarted learns only from a leader that its last ones are committed.
async fn find_last_id(host: &Host<ShardMachine>) -> TopicId {
    let (group_ids, mut last_id) = (Vec::from_iter(host.get_status().keys().copied()), 0);
    for group_id in group_ids {
        let read = host.call(Priority::High, move |replicas| {
            let replica = replicas.get_mut(group_id).ok()?;
            let last_owner =
                replica.get_machine().shard.iter_owners(0).rfind(|(id, _)| !is_base_id(*id));
            let page = replica.list_commands_after(replica.get_applied_index(), usize::MAX);
            Some((last_owner.map(|(id, _)| id), page.map_or(Vec::new(), |page| page.commands)))
        });
        let (applied_id, commands) = read.await.unwrap_or_default();
        let unapplied_ids = commands.iter().filter_map(|command| find_last_owner_id(command));
        last_id = unapplied_ids.chain(applied_id).fold(last_id, TopicId::max);
    }
    last_id
}

pub(crate) async fn get_seen_counters(membership: &Membership) -> SeenCounters {
    let (cluster, mut last_id) = (&membership.cluster, 0);
    for host in membership.shards.router.iter_hosts() {
        last_id = find_last_id(host).await.max(last_id);
    }
    let (map, view) = (cluster.map.load(), cluster.gossip.get_view());
    let shard_ids = map.topology.iter_groups().filter_map(|(group, _)| group.get_shard_id());
    let shard_terms = shard_ids.map(|id| (id, view.get_shard(id).term)).collect();
    SeenCounters { shard_terms, last_id }
}

pub(crate) async fn list_end_offsets(
    shards: &ShardService,
    shard_id: ShardId,
) -> Result<Vec<(LogId, i64)>> {
    let read = shards.router.host_for(shard_id).read_forced_state(
        shard_id,
        |ShardMachine { shard, .. }| {
            let list_ends = |(owner_id, _)| {
                let logs = shard.get_logs(owner_id).iter();
                logs.map(move |(partition, log)| {
                    (LogId { owner_id, partition: *partition }, log.get_end_offset())
                })
            };
            shard.iter_owners(0).flat_map(list_ends).collect()
        },
    );
    Ok(read.await?)
}

pub(crate) async fn get_controller_commit_index(membership: &Membership) -> Result<u64> {
    let replica = membership.controller.get_replica().ok_or(ReplicaError::NotLeader)?;
    Ok(replica.host.get_commit_index(CONTROLLER_GROUP_ID).await?)
}

pub(crate) async fn force_sole_voter(
    membership: &Membership,
    group: Group,
    version_and_term: (u64, u64),
    replacement: Option<SuffixReplacement>,
) -> Result<()> {
    let is_forced = match (group, membership.controller.get_replica()) {
        (Group::Shard(shard_id), _) => {
            let command = membership.shards.create_split_recovery(shard_id).await?;
            let replacement =
                command.map(|command| SuffixReplacement { commit_index: u64::MAX, command });
            membership
                .shards
                .router
                .host_for(shard_id)
                .force_sole_voter(shard_id, version_and_term, replacement)
                .await
        }
        (Group::Controller, Some(controller)) => {
            let host = &controller.host;
            host.force_sole_voter(CONTROLLER_GROUP_ID, version_and_term, replacement).await
        }
        (Group::Controller, None) => Err(ReplicaError::NotLeader),
    }?;
    is_forced.then_some(()).ok_or_else(|| create_overtaken_error(group))
}

/// Continues the controller from its committed entries and then `command`. Its uncommitted entries can
/// have allocated IDs that the lost replicas gave to other logs, and so could any command before `command`.
async fn force_controller(
    cluster: &Cluster,
    (survivor_id, replica_ids): (NodeId, Vec<NodeId>),
    ForceSoleVoter { version, term, .. }: ForceSoleVoter,
    command: &CatalogCommand,
) -> Result<()> {
    let mut commit_index = 0;
    for node_id in replica_ids {
        let call = cluster.call(node_id, TrafficClass::Production, GetControllerCommitIndex);
        commit_index = call.await?.max(commit_index);
    }
    let replacement = SuffixReplacement { commit_index, command: encode(command) };
    let request = ForceController { version, term, replacement };
    cluster.call(survivor_id, TrafficClass::Production, request).await
}

/// Every other node must answer, since any of them can hold the most recent log of a group.
async fn list_survivors(
    cluster: &Cluster,
    map: &ClusterMap,
    lost_ids: &BTreeSet<NodeId>,
) -> Result<BTreeMap<Group, Survivors>> {
    let query_node = async |(node_id, _)| {
        let request = GetReplicaSummaries;
        (node_id, cluster.call(node_id, TrafficClass::Production, request).await)
    };
    let mut survivors = BTreeMap::<_, Survivors>::new();
    for (node_id, summaries) in
        futures::future::join_all(map.topology.iter_members().map(query_node)).await
    {
        match (summaries, lost_ids.contains(&node_id)) {
            (Ok(summaries), false) => summaries.into_iter().for_each(|(group, summary)| {
                survivors.entry(group).or_default().push((node_id, summary))
            }),
            (Ok(_), true) => {
                return Err(RequestError::refused(format!(
                    "node {node_id} is up, so it is not lost"
                )));
            }
            (Err(_), false) => return Err(create_down_error(node_id)),
            (Err(_), true) => {}
        }
    }
    Ok(survivors)
}

/// Returns the counters of the remaining nodes.
async fn list_seen_counters(
    cluster: &Cluster,
    map: &ClusterMap,
    lost_ids: &BTreeSet<NodeId>,
) -> Result<Vec<SeenCounters>> {
    let node_ids =
        map.topology.iter_members().map(|(id, _)| id).filter(|id| !lost_ids.contains(id));
    let calls = node_ids.map(|id| cluster.call(id, TrafficClass::Production, GetSeenCounters));
    futures::future::try_join_all(Vec::from_iter(calls)).await
}

/// Takes the latest map of the remaining nodes, also of those that only that map names. A successful
/// revocation is in all their maps, but this node's disk can be new or old.
async fn adopt_latest_map(cluster: &Cluster, lost_ids: &BTreeSet<NodeId>) -> Result<()> {
    let mut results = BTreeMap::new();
    loop {
        let map = cluster.map.load_full();
        let node_ids = map.topology.iter_members().map(|(id, _)| id);
        let node_ids = Vec::from_iter(node_ids.filter(|id| !lost_ids.contains(id)));
        let Some(&node_id) = node_ids.iter().find(|id| !results.contains_key(*id)) else {
            let down_id = node_ids.into_iter().find(|id| results.get(id) == Some(&false));
            return down_id.map_or(Ok(()), |node_id| Err(create_down_error(node_id)));
        };
        let result = cluster.call(node_id, TrafficClass::Production, GetMap).await;
        results.insert(node_id, result.map(|map| publish_map(cluster, map)).is_ok());
    }
}

fn create_down_error(node_id: NodeId) -> RequestError {
    RequestError::refused(format!("node {node_id} is down; start it, or declare it lost too"))
}

/// A node that was down can lack a member that has later logs. Only the operator knows of that one.
fn check_survivors(map: &ClusterMap, own_id: NodeId, request: &RecoveryRequest) -> Result<()> {
    let RecoveryRequest { lost_node_ids, survivor_node_ids, accepts_data_loss } = request;
    if survivor_node_ids.is_empty() && !accepts_data_loss {
        return Ok(());
    }
    let member_ids = BTreeSet::from_iter(map.topology.iter_members().map(|(node_id, _)| node_id));
    let message = if survivor_node_ids.is_empty() {
        "a recovery needs --survivors: the ID of every storage node that still runs".into()
    } else if let Some(node_id) = survivor_node_ids.intersection(lost_node_ids).next() {
        format!("node {node_id} is both in --survivors and in --lost-nodes")
    } else if let Some(node_id) = survivor_node_ids.difference(&member_ids).next() {
        format!(
            "the survivor {node_id} is no storage node in the cluster map of node {own_id}, and can \
             have later records; send the command to it, or restart node {own_id} with it in \
             seed_addresses"
        )
    } else if let Some(node_id) = (&member_ids - lost_node_ids).difference(survivor_node_ids).next()
    {
        format!("node {node_id} is neither in --survivors nor in --lost-nodes")
    } else {
        return Ok(());
    };
    Err(RequestError::refused(message))
}

/// Returns the replicas that cannot recover by themselves. A node that is down cannot
/// tell, so each of its recovering replicas counts while its group has no leader.
async fn list_stalled_replicas(
    cluster: &Cluster,
    survivors: &BTreeMap<Group, Survivors>,
) -> Result<BTreeSet<(Group, NodeId)>> {
    let view = cluster.gossip.get_view().clone();
    let mut recovering_groups = BTreeMap::<NodeId, Vec<Group>>::new();
    for (&group, survivors) in survivors {
        let leader =
            group.get_shard_id().map_or(view.controller_leader, |id| view.get_shard(id).leader);
        for (node_id, _) in survivors.iter().filter(|(_, s)| s.is_recovering && leader.is_none()) {
            recovering_groups.entry(*node_id).or_default().push(group);
        }
    }
    let mut replicas = BTreeSet::new();
    for (node_id, groups) in recovering_groups {
        let health = query_replica_health(cluster, node_id).await?;
        let groups = health.map_or(groups, |health| health.stalled_groups);
        replicas.extend(groups.into_iter().map(|group| (group, node_id)));
    }
    Ok(replicas)
}

/// Returns the replica to continue from, or `None` if the group can recover by itself. Of equal ones,
/// it takes `preferred_id`.
fn choose_survivor<'a>(
    assignment: &Assignment,
    survivors: &'a Survivors,
    lost_ids: &BTreeSet<NodeId>,
    preferred_id: Option<NodeId>,
    is_lost: impl Fn(NodeId) -> bool,
    is_stalled: impl Fn(NodeId) -> bool,
) -> Option<&'a (NodeId, ReplicaSummary)> {
    let best = survivors.iter().max_by_key(|(id, summary)| {
        let is_preferred = Some(*id) == preferred_id;
        (summary.last_position, summary.configuration.version, !summary.is_recovering, is_preferred)
    })?;
    let configuration = &best.1.configuration;
    let is_intact = |id| survivors.iter().any(|(other, s)| *other == id && !s.is_recovering);
    let mut members = configuration.iter_members().chain(assignment.configuration.iter_members());
    // A recovering sole voter waits for every node.
    let is_sole_voter = configuration.has_quorum(|id| id == best.0);
    let awaits_lost_node = members.any(&is_lost)
        || is_sole_voter
            && (!lost_ids.is_empty() || assignment.target.voters.iter().any(|&id| is_lost(id)));
    let is_stopped = awaits_lost_node && !configuration.has_quorum(is_intact)
        || !configuration.has_quorum(|id| !is_stalled(id));
    is_stopped.then_some(best)
}

/// Returns the groups that cannot continue without the lost nodes, or whose majority has lost data. With
/// `accepts_data_loss`, it forces them to. It can be repeated after a failure.
pub async fn recover_groups(
    membership: &Membership,
    request: &RecoveryRequest,
) -> Result<Vec<RecoveredGroup>> {
    let mut new_shards = Vec::new();
    let mut groups = recover_existing_groups(membership, request, &mut new_shards).await?;
    // The parent of such a shard can be frozen, and only the shard's leader ends that.
    if request.accepts_data_loss && !new_shards.is_empty() {
        wait_for_replicas(&membership.cluster, &request.lost_node_ids, &new_shards).await?;
        groups.extend(recover_existing_groups(membership, request, &mut Vec::new()).await?);
    }
    Ok(groups)
}

async fn wait_for_replicas(
    cluster: &Cluster,
    lost_ids: &BTreeSet<NodeId>,
    groups: &[Group],
) -> Result<()> {
    let deadline = Instant::now() + NEW_REPLICA_TIMEOUT;
    loop {
        let survivors = list_survivors(cluster, &cluster.map.load_full(), lost_ids).await?;
        let Some(group) = groups.iter().find(|group| !survivors.contains_key(group)) else {
            return Ok(());
        };
        if Instant::now() > deadline {
            return Err(RequestError::refused(format!(
                "the new {group} has no replica yet; run the command again to recover it, and see \
                 the audit log for dropped forks"
            )));
        }
        sleep(NEW_REPLICA_POLL_INTERVAL).await;
    }
}

/// Prevents a successful commit of each unfinished transaction that can lose a part. A stopped shard accepts
/// no write, so a later transaction loses none. `intact_shard_ids` ascend, so a split's parent is first.
async fn record_recovery(
    cluster: &Cluster,
    intact_shard_ids: Vec<ShardId>,
    stopped_shard_ids: Vec<ShardId>,
) -> Result<()> {
    if stopped_shard_ids.is_empty() || !cluster.supports(Feature::TransactionGuards) {
        return Ok(());
    }
    for shard_id in intact_shard_ids {
        let request =
            RecordForcedRecovery { shard_id, stopped_shard_ids: stopped_shard_ids.clone() };
        let call = cluster.call_shard_leader(TrafficClass::Production, shard_id, request);
        call.await.map_err(|error| {
            RequestError::refused(format!(
                "shard {shard_id} needs no recovery, but cannot record it in its open transactions \
                 ({}); run the command again once it has a leader",
                error.message
            ))
        })?;
    }
    Ok(())
}

/// Adds to `new_shards` those that have lost their majority before the creation of any remaining replica.
async fn recover_existing_groups(
    membership: &Membership,
    request: &RecoveryRequest,
    new_shards: &mut Vec<Group>,
) -> Result<Vec<RecoveredGroup>> {
    let cluster = &*membership.cluster;
    let (lost_ids, accepts_data_loss) = (&request.lost_node_ids, request.accepts_data_loss);
    adopt_latest_map(cluster, lost_ids).await?;
    let map = cluster.map.load_full();
    if map.version == 0 {
        return Err(RequestError::not_leader(explain_missing_map(membership)));
    }
    check_survivors(&map, cluster.config.node_id, request)?;
    if let Some(&node_id) = lost_ids.iter().find(|id| !map.topology.nodes.contains_key(id)) {
        return Err(CatalogError::from(TopologyError::UnknownNode(node_id)).into());
    }
    let is_lost = |node_id| lost_ids.contains(&node_id) || map.topology.is_removed(node_id);
    let mut survivors = list_survivors(cluster, &map, lost_ids).await?;
    let stalled_replicas = list_stalled_replicas(cluster, &survivors).await?;
    let seen_counters = list_seen_counters(cluster, &map, lost_ids).await?;
    let highest_term = survivors.values().flatten().map(|(_, s)| s.term).max().unwrap_or(0);
    let (mut groups, mut requests, mut intact_shard_ids) = (Vec::new(), Vec::new(), Vec::new());
    let (mut is_controller_forced, mut controller_ids) = (false, Vec::new());
    for (group, assignment) in map.topology.iter_groups() {
        let survivors = survivors.remove(&group).unwrap_or_default();
        if survivors.is_empty() {
            let replicas = &assignment.configuration.voters;
            // The replicas of a new shard are created once the controller has confirmed that it is new.
            let is_new_shard = group != Group::Controller && assignment.configuration.version == 0;
            if is_new_shard && !replicas.iter().copied().all(is_lost) {
                let has_quorum = assignment.configuration.has_quorum(|id| !is_lost(id));
                new_shards.extend((!has_quorum).then_some(group));
                continue;
            }
            return Err(RequestError::refused(format!(
                "no replica of {group} survives; start one of the nodes {replicas:?}, with an \
                 empty data directory if its disk is lost"
            )));
        }
        let is_stalled = |node_id| stalled_replicas.contains(&(group, node_id));
        // The survivor of a split's parent can have the only copies of the child's segments.
        let origin = group.get_shard_id().and_then(|id| map.shard_table.find_origin(id));
        let preferred_id = origin.and_then(|(parent_id, _)| {
            Some(
                groups
                    .iter()
                    .find(|g: &&RecoveredGroup| g.shard_id == Some(parent_id))?
                    .survivor_id,
            )
        });
        let survivor =
            choose_survivor(assignment, &survivors, lost_ids, preferred_id, is_lost, is_stalled);
        if group == Group::Controller {
            controller_ids.extend(survivors.iter().map(|(node_id, _)| *node_id));
            // An earlier attempt can have forced it, and failed before the catalog recorded that.
            let forced_version = assignment.configuration.version + TERM_AND_VERSION_STEP;
            is_controller_forced = survivor.is_some()
                || survivors.iter().any(|(_, other)| other.configuration.version >= forced_version);
        }
        let Some((survivor_id, summary)) = survivor else {
            intact_shard_ids.extend(group.get_shard_id());
            continue;
        };
        let shard_id = group.get_shard_id();
        let known_term = shard_id.map_or(0, |id| {
            let seen_terms = seen_counters.iter().filter_map(|seen| seen.shard_terms.get(&id));
            // A split's child has open transactions that began in the terms of its ancestors.
            let is_child = map.shard_table.find_origin(id).is_some()
                || map.topology.find_pending_parent(id).is_some();
            let all_terms = seen_counters.iter().flat_map(|seen| seen.shard_terms.values());
            let seen_terms = seen_terms.chain(all_terms.filter(|_| is_child));
            // If all nodes have restarted, only the other groups' terms show an earlier restore.
            let needs_highest = summary.is_recovering || is_child;
            let terms = seen_terms.copied().chain(needs_highest.then_some(highest_term));
            terms.fold(cluster.gossip.get_view().get_shard(id).term, u64::max)
        });
        groups.push(RecoveredGroup {
            shard_id,
            survivor_id: *survivor_id,
            last_index: summary.last_position.1,
            is_survivor_suspect: summary.is_recovering,
            dropped_fork_count: 0,
            dropped_forks: Vec::new(),
        });
        let version = assignment.configuration.version.max(summary.configuration.version);
        let term = survivors.iter().map(|(_, summary)| summary.term).fold(known_term, u64::max);
        let (version, term) = (version + TERM_AND_VERSION_STEP, term + TERM_AND_VERSION_STEP);
        requests.push(ForceSoleVoter { group, version, term });
    }
    if !accepts_data_loss || groups.is_empty() && lost_ids.is_empty() && !is_controller_forced {
        return Ok(groups);
    }
    adopt_latest_map(cluster, lost_ids).await?;
    // The controller is first, since each shard's recovery needs it.
    let forced_groups = groups.clone();
    let mut pending = groups.iter_mut().zip(requests).peekable();
    let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view().clone());
    let seen_index = view.highest_catalog_index;
    let mut command = CatalogCommand::SkipLostEntries { seen_index, map: map.clone() };
    if let Some((group, request)) = pending.next_if(|(group, _)| group.shard_id.is_none()) {
        let time_ms = cluster.get_current_time_ms();
        let recovery = CatalogCommand::RecoverController { seen_index, map, time_ms };
        force_controller(cluster, (group.survivor_id, controller_ids), request, &recovery).await?;
        // Its commit shows that the recovery is applied.
        command = CatalogCommand::NoChange;
    }
    commit_command(cluster, TrafficClass::Production, command).await?.result?;
    if let Some(last_id) = seen_counters.iter().map(|seen| seen.last_id).max() {
        let command = CatalogCommand::Topology(TopologyCommand::SkipUsedIds { last_id });
        commit_command(cluster, TrafficClass::Production, command).await?.result?;
    }
    let stopped_ids = forced_groups.iter().filter_map(|group| group.shard_id);
    let stopped_ids = stopped_ids.chain(new_shards.iter().filter_map(|group| group.get_shard_id()));
    record_recovery(cluster, intact_shard_ids, stopped_ids.collect()).await?;
    reopen_splits(cluster, &forced_groups).await?;
    for (group, request) in pending {
        let shard_id = group.shard_id.expect("only the first group is the controller");
        let descendant_ends = list_descendant_ends(cluster, shard_id, &forced_groups).await?;
        let freed_ids =
            find_freed_owners(cluster, (shard_id, group.survivor_id), &forced_groups).await?;
        rewind_catalog(cluster, (shard_id, request.version), group, descendant_ends, freed_ids)
            .await?;
        cluster.call(group.survivor_id, TrafficClass::Production, request).await?;
    }

    Ok(groups)
}
