//! This node's replica of the catalog: its state machine, reads and commits.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_cluster::protocol::{Committed, GetCatalogSnapshot};
use forklog_cluster::{Cluster, RequestError, Result, list_peer_addresses, publish_map};
use forklog_core::catalog::{Catalog, CatalogCommand};
use forklog_core::{LazyChanges, NodeId, decode, encode};
use forklog_replication::{
    Channel, GroupFiles, GroupId, Host, HostOptions, Priority, StateMachine,
};

pub const CONTROLLER_GROUP_ID: GroupId = 0;
const MAX_FORK_COUNT: usize = 500_000;

pub struct CatalogMachine(pub Catalog);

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

pub struct CatalogReplica {
    pub host: Host<CatalogMachine>,
    pub(crate) cluster: Arc<Cluster>,
}

impl CatalogReplica {
    pub(crate) async fn open(cluster: Arc<Cluster>, mut options: HostOptions) -> io::Result<Self> {
        options.peer_addresses = list_peer_addresses(&cluster.config, &cluster.map.load().topology);
        Ok(Self {
            host: Host::open(options, Arc::new(CatalogFiles(cluster.clone()))).await?,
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
                Ok(replica) => read(&replica.get_machine().0),
                Err(_) => read(&Catalog::default()),
            })
            .await
    }

    pub(crate) async fn read_confirmed<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Catalog) -> T + Send + 'static,
    ) -> Result<T> {
        let seen_index = self.cluster.gossip.get_view().highest_catalog_index;
        let read_if_whole = move |machine: &mut CatalogMachine, _| {
            check_catalog_index(&machine.0, seen_index).map(|()| read(&machine.0))
        };
        self.host.read_confirmed(Priority::High, CONTROLLER_GROUP_ID, read_if_whole).await?
    }

    pub(crate) async fn commit(&self, command: &CatalogCommand) -> Result<Committed> {
        let is_new_fork = !command.list_new_forks().is_empty();
        let seen_index = match command {
            CatalogCommand::SkipLostEntries { .. } => 0,
            _ => self.cluster.gossip.get_view().highest_catalog_index,
        };
        let command = encode(command);
        let (reply, result) = tokio::sync::oneshot::channel();
        let propose = move |replicas: &mut forklog_replication::Replicas<CatalogMachine>| {
            let replica = replicas.get_mut(CONTROLLER_GROUP_ID)?;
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
        if committed.map_version > self.cluster.map.load().version {
            publish_map(&self.cluster, self.read_local(|catalog| catalog.get_map().clone()).await);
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
