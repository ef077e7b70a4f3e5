//! The controller: the catalog on its own Raft host, so that a burst of forks shares no thread, WAL
//! or connection with production.

mod catalog_queries;
mod fork_summaries;
mod lease_clock;
mod maintenance;
mod pin_budget;
mod quotas;
mod requests;
mod resolution;
mod usage;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use arc_swap::ArcSwapOption;
use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::catalog::{Catalog, CatalogCommand, CatalogResult, PinTable};
use forklog_core::membership::{Assignment, get_controller_size};
use forklog_core::{LazyChanges, NodeId, decode, encode};
use forklog_env::Pool;
use forklog_replication::{Channel, GroupFiles, GroupId, Host, Priority, StateMachine};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

pub(crate) use self::catalog_queries::{CatalogQuery, GroupOffsets};
pub(crate) use self::requests::{ControllerRequest, Pins, handle_request};
pub(crate) use self::resolution::{Lookup, Resolution, TopicKey};
use crate::cluster::{Peers, Request};
use crate::error::{RequestError, Result};
use crate::membership::{list_peer_addresses, plan_placement};
use crate::node::{Node, TrafficClass};

pub(crate) const GROUP_ID: GroupId = 0;
/// Bounds the entries that cluster control can find ahead of its own.
const MAX_FORK_PROPOSALS_IN_FLIGHT: usize = 512;
const MAX_FORK_COUNT: usize = 500_000;

pub(crate) struct CatalogMachine(pub Catalog);

#[derive(Serialize, Deserialize)]
pub(crate) struct Committed {
    pub result: CatalogResult,
    pub map_version: u64,
    /// Only [`ControllerRequest::CommitGuarded`] sends it.
    #[serde(skip)]
    catalog_index: u64,
    /// The command's forks exist with the start offsets that it proposed. Sent like `catalog_index`.
    #[serde(skip)]
    pub has_proposed_starts: bool,
}

fn list_starts(prefixes: &forklog_core::fork::PrefixTable) -> Vec<(u32, i64)> {
    let mut starts = Vec::new();
    prefixes.visit_rows(|partition, prefix| starts.push((partition, prefix.start)));
    starts
}

impl StateMachine for CatalogMachine {
    type Output = Committed;
    type Files = ();

    fn restore(_group_id: GroupId, entries: BTreeMap<Bytes, Bytes>) -> io::Result<Self> {
        Catalog::restore(entries).map(Self)
    }

    fn apply(&mut self, index: u64, _term: u64, command: &Bytes) -> Committed {
        let command: CatalogCommand = decode(command).expect("a committed entry is a command");
        let proposals = command.list_new_forks().to_vec();
        let result = self.0.apply(index, command);
        let has_proposed_starts = proposals.iter().all(|proposal| {
            self.0.get_fork(&proposal.name).is_some_and(|fork| {
                fork.descriptor.created_at_ms == proposal.created_at_ms
                    && list_starts(&fork.descriptor.prefixes) == list_starts(&proposal.prefixes)
            })
        });
        Committed {
            result,
            map_version: self.0.get_map().version,
            catalog_index: self.0.get_index(),
            has_proposed_starts,
        }
    }

    fn take_checkpoint(&mut self, _index: u64) -> (LazyChanges, ()) {
        (Box::new(self.0.take_checkpoint().into_iter()), ())
    }
}

struct CatalogFiles(Arc<Peers>);

#[async_trait]
impl GroupFiles<CatalogMachine> for CatalogFiles {
    async fn write_files(
        &self,
        _group_id: GroupId,
        _index: u64,
        _files: &(),
        _blobs: &[forklog_storage::Blob],
        _is_urgent: bool,
    ) -> io::Result<()> {
        Ok(())
    }

    async fn fetch_snapshot(&self, source: NodeId, _group_id: GroupId) -> io::Result<Bytes> {
        let request = Request::Controller(ControllerRequest::GetSnapshot);
        self.0
            .call(source, Channel::RepairRpc, &request)
            .await
            .map_err(|error| io::Error::other(error.message))
    }

    async fn fetch_files(
        &self,
        _source: NodeId,
        _group_id: GroupId,
        _machine: &CatalogMachine,
    ) -> io::Result<()> {
        Ok(())
    }

    async fn remove_files(&self, _group_id: GroupId) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) struct Controller {
    pub host: Host<CatalogMachine>,
    pin_table: ArcSwapOption<PinTable>,
    fork_proposals: Semaphore,
    quotas: quotas::ClusterQuotas,
    usage: Arc<usage::UsageCache>,
    pin_budget: pin_budget::PinBudget,
    use_reports: tokio::sync::mpsc::Sender<crate::fork_uses::UseReport>,
}

impl Controller {
    pub fn is_leader(&self) -> bool {
        self.host.get_status().get(&GROUP_ID).is_some_and(|status| status.is_established_leader)
    }

    pub fn estimate_pin_table_bytes(&self) -> u64 {
        self.pin_table.load().as_ref().map_or(0, |table| table.estimate_memory_bytes())
    }

    /// Damage starts a repair from a peer.
    pub async fn verify_checkpoint(&self) {
        self.host.verify_checkpoint(GROUP_ID).await;
    }

    /// Reads the local replica, which may be behind. A deleted one reads as an empty catalog.
    pub async fn read_local<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Catalog) -> T + Send + 'static,
    ) -> T {
        self.host
            .call(Priority::High, |replicas| match replicas.get_mut(GROUP_ID) {
                Ok(replica) => read(&replica.get_machine().0),
                Err(_) => read(&Catalog::default()),
            })
            .await
    }

    async fn read_confirmed<T: Send + 'static>(
        &self,
        node: &Node,
        read: impl FnOnce(&Catalog) -> T + Send + 'static,
    ) -> Result<T> {
        let seen_index = node.gossip.get_view().highest_catalog_index;
        let read_if_whole = move |machine: &mut CatalogMachine, _| {
            check_catalog_index(&machine.0, seen_index).map(|()| read(&machine.0))
        };
        self.host.read_confirmed(Priority::High, GROUP_ID, read_if_whole).await?
    }

    async fn commit(&self, node: &Node, command: &CatalogCommand) -> Result<Committed> {
        let is_new_fork = !command.list_new_forks().is_empty();
        let seen_index = match command {
            CatalogCommand::SkipLostEntries { .. } => 0,
            _ => node.gossip.get_view().highest_catalog_index,
        };
        let command = encode(command);
        let (reply, result) = tokio::sync::oneshot::channel();
        let propose = move |replicas: &mut forklog_replication::Replicas<CatalogMachine>| {
            let replica = replicas.get_mut(GROUP_ID)?;
            replica.get_leader_term().ok_or(forklog_replication::ReplicaError::NotLeader)?;
            if is_new_fork && replica.get_machine().0.get_fork_count() >= MAX_FORK_COUNT {
                let message = format!(
                    "the cluster has {MAX_FORK_COUNT} live forks, which is the limit; drop some"
                );
                return Err(RequestError::refused(message));
            }
            check_catalog_index(&replica.get_machine().0, seen_index)
                .map(|()| replica.propose(command, reply))
        };
        self.host.call(Priority::High, propose).await?;
        let committed =
            result.await.unwrap_or(Err(forklog_replication::ReplicaError::OutcomeUnknown))?;
        if committed.map_version > node.map.load().version {
            crate::cluster::publish_map(
                node,
                self.read_local(|catalog| catalog.get_map().clone()).await,
            );
        }
        Ok(committed)
    }
}

/// A catalog that lost entries on all its voters would reuse IDs and release data that forks read.
fn check_catalog_index(catalog: &Catalog, seen_index: u64) -> Result<()> {
    if catalog.get_index() < seen_index {
        let index = catalog.get_index();
        return Err(RequestError::not_leader(format!(
            "the catalog is at index {index}, but a node has seen index {seen_index}"
        )));
    }
    Ok(())
}

/// Commits `command` through the controller's leader.
pub(crate) async fn commit_command(
    node: &Arc<Node>,
    class: TrafficClass,
    command: CatalogCommand,
) -> Result<Committed> {
    let is_fork_work = class == TrafficClass::Fork;
    if !matches!(command, CatalogCommand::Guarded { .. } | CatalogCommand::CloseRequest { .. }) {
        return node
            .call_controller(class, ControllerRequest::Commit { command, is_fork_work })
            .await;
    }
    let request = ControllerRequest::CommitGuarded { command, is_fork_work };
    let (catalog_index, has_proposed_starts, committed) =
        node.call_controller(class, request).await?;
    node.record_catalog_index(catalog_index);
    Ok(Committed { has_proposed_starts, ..committed })
}

/// The first voters are the initial nodes with the lowest IDs.
fn list_initial_voters(node: &Node) -> Vec<NodeId> {
    let nodes = node.config.get_initial_nodes();
    nodes.iter().take(get_controller_size(nodes.len())).map(|node| node.node_id).collect()
}

/// Starts this node's replica of a new cluster's controller, if it is one of the first voters.
pub(crate) async fn create_initial_replica(node: &Arc<Node>) -> io::Result<()> {
    let voters = list_initial_voters(node);
    if voters.contains(&node.config.node_id) {
        open_controller(node).await?.host.assign_group(GROUP_ID, &Assignment::new(voters)).await?;
    }
    Ok(())
}

/// Opens the controller's host if this node has its directory.
pub(crate) async fn restore_controller(node: &Arc<Node>) -> io::Result<()> {
    let names = node.environment.disk.list_directory(&node.config.data_dir).await?;
    if names.iter().any(|name| node.membership.controller_options.directory.ends_with(name)) {
        open_controller(node).await?;
    }
    Ok(())
}

/// Opens the controller's host and starts its tasks, unless that is done. Calls must not overlap.
pub(crate) async fn open_controller(node: &Arc<Node>) -> io::Result<&Controller> {
    if let Some(controller) = node.controller.get() {
        return Ok(controller);
    }
    let mut options = node.membership.controller_options.clone();
    options.peer_addresses = list_peer_addresses(&node.config, &node.map.load().topology);
    let host = Host::open(options, Arc::new(CatalogFiles(node.peers.clone()))).await?;
    let (use_reports, report_receiver) =
        tokio::sync::mpsc::channel(lease_clock::MAX_QUEUED_REPORT_COUNT);
    let controller = node.controller.get_or_init(|| Controller {
        host,
        pin_table: ArcSwapOption::empty(),
        fork_proposals: Semaphore::new(MAX_FORK_PROPOSALS_IN_FLIGHT),
        quotas: Default::default(),
        usage: Default::default(),
        pin_budget: Default::default(),
        use_reports,
    });
    node.environment.spawn(Pool::Background, maintenance::maintain_catalog(node.clone()));
    node.environment
        .spawn(Pool::Background, lease_clock::advance_lease_clock(node.clone(), report_receiver));
    node.environment.spawn(Pool::Background, pin_budget::stop_continuous_forks(node.clone()));
    node.environment.spawn(Pool::Background, maintenance::maintain_pin_table(node.clone()));
    node.environment.spawn(Pool::Background, quotas::maintain_quotas(node.clone()));
    node.environment.spawn(Pool::Background, plan_placement(node.clone()));
    Ok(controller)
}
