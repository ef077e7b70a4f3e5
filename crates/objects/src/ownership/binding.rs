//! Records in the catalog which store the cluster uses, and which disks belong to its owner.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_cluster::protocol::{GetObjectStatus, ObjectStatus};
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::NodeId;
use forklog_core::catalog::{CatalogCommand, StoreBinding, StoreCommand};
use tokio::time::timeout;

use super::Ownership;

const QUERY_TIMEOUT: Duration = Duration::from_secs(1);

impl Ownership {
    pub(super) async fn query_node(&self, node_id: NodeId) -> Result<ObjectStatus> {
        let call = self.client.cluster.call(node_id, TrafficClass::Production, GetObjectStatus);
        timeout(QUERY_TIMEOUT, call).await?
    }

    /// A node that reached another store, or none, could not read what the others upload.
    pub(super) async fn bind_store(&self, store_id: u64) -> Result<()> {
        let (map, mut owner_disks) = (self.client.cluster.map.load_full(), BTreeMap::new());
        for node_id in Vec::from_iter(map.topology.iter_members().map(|(node_id, _)| node_id)) {
            let status = self.query_node(node_id).await?;
            if status.store_id != Some(store_id) {
                let message = format!("node {node_id} does not reach the same object store");
                // It may not have read a new marker yet.
                return Err(RequestError::timed_out(message));
            }
            owner_disks.insert(node_id, status.incarnation);
        }
        let binding = StoreBinding { store_id, owner_disks, ..StoreBinding::default() };
        self.commit_command(CatalogCommand::ObjectStore(StoreCommand::Bind(binding))).await
    }

    pub(super) async fn add_owner_disk(&self, incarnation: u64) -> Result<()> {
        let node_id = self.client.cluster.config.node_id;
        let command = StoreCommand::AddOwnerDisk { node_id, incarnation };
        self.commit_command(CatalogCommand::ObjectStore(command)).await
    }

    /// A new or restored disk belongs to the owner if any other disk of its cluster does.
    pub(super) async fn register_disk(&self, incarnation: u64) -> Result<()> {
        for peer in self.list_peers() {
            if self.query_node(peer).await.is_ok_and(|status| status.is_owner_disk) {
                return self.add_owner_disk(incarnation).await;
            }
        }
        Ok(())
    }
}
