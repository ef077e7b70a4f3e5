//! Keeps this node's replicas equal to the cluster map, and the map equal to what groups commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use forklog_api::UNCONFIRMED_DISK_MESSAGE;
use forklog_cluster::{
    Freshness, TrafficClass, change_topology, set_stored_map_unconfirmed, store_cluster_uid,
    store_map,
};
use forklog_controller::CONTROLLER_GROUP_ID;
use forklog_core::NodeId;
use forklog_core::catalog::ClusterMap;
use forklog_core::membership::{Assignment, Group, TopologyCommand};
use forklog_env::Pool;
use forklog_replication::{GroupId, Host, StateMachine};
use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::time::{Instant, sleep, timeout};

use crate::membership::{Membership, list_replica_statuses};
use crate::readiness::is_awaiting_confirmation;

const RETRY_DELAY: Duration = Duration::from_secs(1);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(50);
/// How often the disk is searched for files that a crash or a late repair left of a deleted replica.
const SWEEP_INTERVAL: Duration = Duration::from_secs(30);
const RECORD_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Reconciler {
    /// What each replica was last given.
    assignments: BTreeMap<Group, Assignment>,
    /// Deletions run apart, since that of a large replica takes minutes.
    removals: BTreeMap<Group, RemoteHandle<()>>,
    /// The controller has confirmed a map of this process. An older map, which an erased node can get
    /// from any peer, shows a shard that has acknowledged records as new.
    is_map_confirmed: bool,
    stored_version: u64,
    last_sweep_time: Option<Instant>,
}

impl Reconciler {
    async fn reconcile_group<M: StateMachine>(
        &mut self,
        membership: &Membership,
        (host, group_id): (&Host<M>, GroupId),
        (group, assignment): (Group, &Assignment),
        has_files: bool,
    ) -> io::Result<()> {
        if self.removals.contains_key(&group) {
            return Ok(());
        }
        if assignment.includes(membership.cluster.config.node_id) {
            if self.assignments.get(&group) != Some(assignment) {
                host.assign_group(group_id, assignment).await?;
                self.assignments.insert(group, assignment.clone());
            }
        } else if has_files || host.get_status().contains_key(&group_id) {
            self.assignments.remove(&group);
            let (host, assignment) = (host.clone(), assignment.clone());
            let remove = async move {
                if let Err(error) = host.remove_group(group_id, assignment).await {
                    tracing::error!(%group, %error, "cannot delete the files of a replica");
                }
            };
            self.removals.insert(
                group,
                membership.cluster.environment.spawn_with_handle(Pool::Background, remove),
            );
        }
        Ok(())
    }

    async fn reconcile(&mut self, membership: &Membership, map: &ClusterMap) -> io::Result<()> {
        // In this order, the first stored map is at least the one that has been confirmed.
        let is_confirmed = !membership.cluster.may_have_forgotten_map();
        let can_grant_leases = membership.cluster.can_grant_map_leases();
        let is_current = membership.cluster.map.load().version == map.version;
        let is_storable = can_grant_leases && (self.stored_version > 0 || is_current);
        if self.stored_version == 0 {
            let cluster = &membership.cluster;
            store_cluster_uid(&cluster.environment, &cluster.config, map.cluster_uid).await?;
        }
        self.removals.retain(|_, removal| removal.now_or_never().is_none());
        let is_sweep_due = self.last_sweep_time.is_none_or(|time| time.elapsed() >= SWEEP_INTERVAL);
        let mut stored_shards = BTreeSet::new();
        if is_sweep_due {
            for host in membership.shards.router.iter_hosts() {
                stored_shards.extend(host.list_stored_groups().await?);
            }
            stored_shards.extend(membership.shards.segments.list_shards().await?);
            self.last_sweep_time = Some(Instant::now());
        }
        for (shard_id, assignment) in (0..).zip(&map.topology.shards) {
            if assignment.configuration.version == 0 && !self.is_map_confirmed {
                continue;
            }
            let (group, has_files) = (Group::Shard(shard_id), stored_shards.contains(&shard_id));
            self.reconcile_group(
                membership,
                (membership.shards.router.host_for(shard_id), shard_id),
                (group, assignment),
                has_files,
            )
            .await?;
        }
        let assignment = &map.topology.controller;
        if assignment.includes(membership.cluster.config.node_id) {
            membership.controller.open_replica().await?;
        }
        if let Some(controller) = membership.controller.get_replica() {
            let replica = (&controller.host, CONTROLLER_GROUP_ID);
            self.reconcile_group(
                membership,
                replica,
                (Group::Controller, assignment),
                is_sweep_due,
            )
            .await?;
        }
        if self.stored_version < map.version && is_storable {
            let (environment, config) =
                (&membership.cluster.environment, &membership.cluster.config);
            if !is_confirmed {
                set_stored_map_unconfirmed(environment, config, true).await?;
            }
            store_map(environment, config, map).await?;
            if is_confirmed && is_current {
                set_stored_map_unconfirmed(environment, config, false).await?;
            }
            self.stored_version = map.version;
            membership.cluster.record_stored_map(map.version);
        }
        Ok(())
    }
}

/// `applied_addresses` are those of the last call, with their map's version.
fn apply_addresses(
    membership: &Membership,
    map: &ClusterMap,
    applied_addresses: &mut Option<(u64, BTreeMap<NodeId, String>)>,
) {
    let addresses = membership.cluster.peers.list_addresses(&membership.cluster.config, map);
    let current_addresses = Some((map.version, addresses.clone()));
    if map.version > 0 && *applied_addresses != current_addresses {
        *applied_addresses = current_addresses;
        membership.cluster.peers.set_addresses(&membership.cluster.config, map);
        if let Some(controller) = membership.controller.get_replica() {
            controller.host.set_peer_addresses(addresses.clone());
        }
        membership.shards.router.set_peer_addresses(&addresses);
    }
}

pub(crate) async fn follow_maps(membership: Arc<Membership>) {
    let (mut reconciler, mut applied_addresses) = (Reconciler::default(), None);
    let mut is_wait_logged = false;
    loop {
        let map = membership.cluster.map.load_full();
        apply_addresses(&membership, &map, &mut applied_addresses);
        let mut reconciliation = Box::pin(async {
            match (map.version, membership.formation.is_requested()) {
                (0, false) => Ok(()),
                (0, true) => membership.controller.create_initial_replica().await,
                _ => reconciler.reconcile(&membership, &map).await,
            }
        });
        // It waits for the disk, which can hang.
        let result = loop {
            if let Ok(result) = timeout(RETRY_DELAY, &mut reconciliation).await {
                break result;
            }
            apply_addresses(&membership, &membership.cluster.map.load(), &mut applied_addresses);
        };
        if let Err(error) = result {
            tracing::error!(%error, "cannot act on the cluster map; retrying");
        } else if !is_wait_logged && is_awaiting_confirmation(&membership) {
            is_wait_logged = true;
            tracing::error!("{UNCONFIRMED_DISK_MESSAGE}");
        }
        drop(reconciliation);
        let needs_confirmation = !reconciler.is_map_confirmed
            && map.topology.shards.iter().any(|shard| shard.configuration.version == 0);
        let freshness = Freshness::Linearizable(TrafficClass::Production);
        tokio::select! {
            biased;
            result = membership.cluster.read_map(freshness), if needs_confirmation => {
                reconciler.is_map_confirmed = result.is_ok();
                if result.is_err() {
                    sleep(CONFIRMATION_RETRY_DELAY).await;
                }
            }
            _ = membership.cluster.gossip.map_changed.notified() => {}
            _ = sleep(RETRY_DELAY), if !needs_confirmation => {}
        }
    }
}

/// Tells the catalog each configuration that a group led by this node has committed.
pub(crate) async fn record_configurations(membership: Arc<Membership>) {
    loop {
        let shard_ids: Vec<_> =
            membership.shards.list_led_shards().into_iter().map(Group::Shard).collect();
        let is_moving = |group| {
            membership
                .cluster
                .map
                .load()
                .topology
                .get_assignment(group)
                .is_some_and(|a| !a.is_settled())
        };
        let is_forming = membership.cluster.map.load().topology.shards.iter().any(|shard| {
            shard.configuration.version == 0 && shard.includes(membership.cluster.config.node_id)
        });
        if !is_forming && !shard_ids.into_iter().chain([Group::Controller]).any(is_moving) {
            // A new map changes the view, and so does each second.
            membership.cluster.gossip.view_changed.notified().await;
        }
        sleep(RECORD_INTERVAL).await;
        let (map, statuses) =
            (membership.cluster.map.load_full(), list_replica_statuses(&membership).into_iter());
        let unrecorded = statuses.filter(|(group, status)| {
            (status.is_established_leader || status.awaits_formation_record)
                && map.topology.get_assignment(*group).is_some_and(|assignment| {
                    assignment.configuration.version < status.configuration.version
                })
        });
        let configurations: Vec<_> =
            unrecorded.map(|(group, status)| (group, status.configuration)).collect();
        if !configurations.is_empty() {
            let command = TopologyCommand::RecordConfigurations(configurations);
            if let Err(error) = change_topology(&membership.cluster, command).await {
                tracing::debug!(error.message, "cannot record configurations; retrying");
            }
        }
    }
}
