//! This node's replica of the catalog: its state machine, reads and commits.

use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_api::PROTOCOL_VERSION_RANGE;
use forklog_cluster::protocol::{Committed, GetCatalogSnapshot};
use forklog_cluster::{Cluster, RequestError, Result, list_peer_addresses, publish_map};
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::{Feature, NodeId, encode};
use forklog_env::Pool;
use forklog_replication::{
    Channel, GroupFiles, GroupId, Host, HostOptions, Priority, ReplicaError, Replicas,
};
use tokio::sync::{Semaphore, oneshot};

use crate::lease_table::LeaseTable;
use crate::machine::{CONTROLLER_GROUP_ID, CatalogMachine};
use crate::restore::{check_identity, is_part_of_restore};
use crate::revocation::LeaseRevoker;

const MAX_FORK_COUNT: usize = 500_000;

struct CatalogFiles(Arc<Cluster>);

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
        self.0
            .peers
            .call(source, Channel::RepairRpc, GetCatalogSnapshot)
            .await
            .map_err(|error| io::Error::other(error.message))
    }

    async fn fetch_files(
        &self,
        _host: &Host<CatalogMachine>,
        _source: NodeId,
        _group_id: GroupId,
        _machine: &CatalogMachine,
        _durable_index: u64,
    ) -> io::Result<()> {
        Ok(())
    }

    async fn remove_files(&self, _group_id: GroupId) -> io::Result<()> {
        Ok(())
    }
}

pub struct CatalogReplica {
    pub host: Host<CatalogMachine>,
    pub(crate) cluster: Arc<Cluster>,
    revoker: LeaseRevoker,
}

impl CatalogReplica {
    pub(crate) async fn open(cluster: Arc<Cluster>, mut options: HostOptions) -> io::Result<Self> {
        options.peer_addresses = list_peer_addresses(&cluster.config, &cluster.map.load().topology);
        Ok(Self {
            host: Host::open(options, Arc::new(CatalogFiles(cluster.clone()))).await?,
            revoker: LeaseRevoker::start(&cluster),
            cluster,
        })
    }

    pub fn is_leader(&self) -> bool {
        self.host
            .get_status()
            .get(&CONTROLLER_GROUP_ID)
            .is_some_and(|status| status.is_established_leader)
    }

    /// Damage starts a repair from a peer.
    pub async fn verify_checkpoint(&self) {
        self.host.verify_checkpoint(CONTROLLER_GROUP_ID).await;
    }

    /// Reads the local replica, which may be behind. A deleted one reads as an empty catalog.
    pub async fn read_local<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Catalog) -> T + Send + 'static,
    ) -> T {
        self.host
            .call(Priority::High, |replicas| match replicas.get_mut(CONTROLLER_GROUP_ID) {
                Ok(replica) => read(&replica.get_machine().catalog),
                Err(_) => read(&Catalog::default()),
            })
            .await
    }

    pub(crate) async fn read_confirmed<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Catalog) -> T + Send + 'static,
    ) -> Result<T> {
        let seen_index = self.cluster.gossip.get_view().highest_catalog_index;
        let cluster_uid = self.cluster.get_process_identity().cluster_uid;
        let read_if_whole = move |machine: &mut CatalogMachine, _| {
            check_catalog(&machine.catalog, seen_index, cluster_uid)
                .map(|()| read(&machine.catalog))
        };
        self.host.read_confirmed(Priority::High, CONTROLLER_GROUP_ID, read_if_whole).await?
    }

    /// While the leader's Raft lease is valid, first runs `read` with `false`. If that returns `None`,
    /// it runs with `true` after a quorum round, and must then return a result.
    pub(crate) async fn read_with_leases<T: Send + 'static>(
        &self,
        read: impl Fn(&Catalog, &mut LeaseTable, bool) -> Option<T> + Send + 'static,
    ) -> Result<T> {
        let seen_index = self.cluster.gossip.get_view().highest_catalog_index;
        let cluster_uid = self.cluster.get_process_identity().cluster_uid;
        let read_if_whole = move |machine: &mut CatalogMachine, term, is_confirmed| {
            let (catalog, table) = machine.get_leader_state(term);
            let check = check_catalog(catalog, seen_index, cluster_uid);
            check.map(|()| read(catalog, table, is_confirmed)).transpose()
        };
        self.host
            .read_leased_or_confirmed(Priority::High, CONTROLLER_GROUP_ID, read_if_whole)
            .await?
    }

    pub(crate) async fn commit(&self, command: &CatalogCommand) -> Result<Committed> {
        self.commit_with_permit(command, None).await
    }

    /// Ends the descriptor leases that `command` conflicts with, and only then takes one of
    /// `permits`, so that a dead holder delays no other command.
    pub(crate) async fn commit_with_permit(
        &self,
        command: &CatalogCommand,
        permits: Option<&Semaphore>,
    ) -> Result<Committed> {
        let guard = match command.find_changed_forks() {
            Some(selector) => Some(self.revoker.end_leases(&self.host, selector).await?),
            None => None,
        };
        let _permit = match permits {
            Some(permits) => permits.acquire().await.ok(),
            None => None,
        };
        let is_new_fork = !command.list_new_forks().is_empty();
        let seen_index = match command {
            CatalogCommand::SkipLostEntries { .. } | CatalogCommand::RecoverController { .. } => 0,
            _ => self.cluster.gossip.get_view().highest_catalog_index,
        };
        // A raise before a recovery could give the catalog's map a higher version than the recovered one.
        let needs_min_version = !matches!(
            command,
            CatalogCommand::SkipLostEntries { .. }
                | CatalogCommand::RecoverController { .. }
                | CatalogCommand::RaiseProtocolVersion { .. }
        );
        let cluster_uid = match is_part_of_restore(command) {
            true => 0,
            false => self.cluster.get_process_identity().cluster_uid,
        };
        // Until the protocol version rises, no replica may retire a name or continue a topic's offsets.
        let refuses_reuse =
            !self.cluster.supports(Feature::RetiredNames) && !self.cluster.config.name_reuse;
        let checked_command = refuses_reuse.then(|| command.clone());
        let command = encode(command);
        let (reply, mut result) = oneshot::channel();
        let expected_term = guard.as_ref().map(|guard| guard.term);
        if guard.is_some() {
            // The guard must last until the entry is applied, even if this future is dropped.
            let (sender, receiver) = oneshot::channel();
            let output = std::mem::replace(&mut result, receiver);
            self.cluster.environment.spawn(Pool::Background, async move {
                let output = output.await;
                drop(guard);
                let _ = output.map(|output| sender.send(output));
            });
        }
        let propose = move |replicas: &mut Replicas<CatalogMachine>| {
            let replica = replicas.get_mut(CONTROLLER_GROUP_ID)?;
            let is_expected = |term: &u64| expected_term.is_none_or(|expected| expected == *term);
            replica.get_leader_term().filter(is_expected).ok_or(ReplicaError::NotLeader)?;
            if is_new_fork && replica.get_machine().catalog.get_fork_count() >= MAX_FORK_COUNT {
                let message = format!(
                    "the cluster has {MAX_FORK_COUNT} live forks, which is the limit; drop some"
                );
                return Err(RequestError::refused(message));
            }
            check_catalog(&replica.get_machine().catalog, seen_index, cluster_uid)?;
            // A catalog of release 0.1 or 0.2 would apply `command` by that release's rules.
            let version = *PROTOCOL_VERSION_RANGE.start();
            if needs_min_version
                && replica.get_machine().catalog.get_map().protocol_version < version
            {
                let raise = CatalogCommand::RaiseProtocolVersion { version };
                replica.propose(encode(&raise), oneshot::channel().0);
            }
            if checked_command
                .is_some_and(|command| replica.get_machine().catalog.reuses_tombstone(&command))
            {
                return Err(RequestError::refused(
                    "the name is retired: choose a new name, or use the node setting name.reuse=true until the protocol version is 6",
                ));
            }
            replica.propose(command, reply);
            Ok(())
        };
        self.host.call(Priority::High, propose).await?;
        let committed = result.await.unwrap_or(Err(ReplicaError::OutcomeUnknown))?;
        if committed.map_version > self.cluster.map.load().version {
            publish_map(&self.cluster, self.read_local(|catalog| catalog.get_map().clone()).await);
        }
        Ok(committed)
    }
}

/// A catalog that lost entries on all its voters would reuse IDs and release data that forks read.
fn check_catalog(catalog: &Catalog, seen_index: u64, cluster_uid: u64) -> Result<()> {
    check_identity(catalog.get_map(), cluster_uid)?;
    if catalog.get_index() < seen_index {
        let index = catalog.get_index();
        return Err(RequestError::not_leader(format!(
            "the catalog is at index {index}, but a node has seen index {seen_index}"
        )));
    }
    Ok(())
}
