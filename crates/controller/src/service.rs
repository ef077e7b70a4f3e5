//! Opens the controller when this node gets a replica of it.

use std::io;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use forklog_admission::Admission;
use forklog_cluster::protocol::{ControllerRequest, encode_error};
use forklog_cluster::{Cluster, RequestError};
use forklog_core::NodeId;
use forklog_core::membership::Assignment;
use forklog_replication::{HostOptions, StatusTable};

use crate::controller::Controller;
use crate::machine::CONTROLLER_GROUP_ID;
use crate::maintenance::list_initial_voters;
use crate::replica::CatalogReplica;

pub struct ControllerService {
    cluster: Arc<Cluster>,
    admission: Arc<Admission>,
    options: HostOptions,
    /// Set once this node has had a replica of the controller.
    controller: OnceLock<Controller>,
}

impl ControllerService {
    pub fn new(cluster: Arc<Cluster>, admission: Arc<Admission>, options: HostOptions) -> Self {
        Self { cluster, admission, options, controller: OnceLock::new() }
    }

    /// Returns `None` if this node has never had a replica.
    pub fn get_replica(&self) -> Option<&CatalogReplica> {
        Some(&self.controller.get()?.replica)
    }

    /// It has one entry, or none without a replica.
    pub fn get_status(&self) -> Arc<StatusTable> {
        self.get_replica().map(|replica| replica.host.get_status()).unwrap_or_default()
    }

    pub fn estimate_pin_table_bytes(&self) -> u64 {
        self.controller.get().map_or(0, Controller::estimate_pin_table_bytes)
    }

    /// Call it on the background pool, when a peer's control connection has ended.
    pub fn handle_disconnection(&self, peer: NodeId) {
        if let Some(controller) = self.controller.get() {
            controller.replay_nodes.handle_disconnection(peer);
        }
    }

    pub async fn handle_request(&self, request: ControllerRequest) -> Bytes {
        match self.controller.get() {
            Some(controller) => controller.handle_request(request).await,
            None => encode_error(RequestError::not_leader("this node is not a controller voter")),
        }
    }

    /// Starts this node's replica of a new cluster's controller, if it is one of the first voters.
    pub async fn create_initial_replica(&self) -> io::Result<()> {
        let voters = list_initial_voters(&self.cluster);
        if voters.contains(&self.cluster.config.node_id) {
            let replica = self.open_replica().await?;
            replica.host.assign_group(CONTROLLER_GROUP_ID, &Assignment::new(voters)).await?;
        }
        Ok(())
    }

    /// Opens the controller's host if this node has its directory.
    pub async fn restore_replica(&self) -> io::Result<()> {
        let Cluster { environment, config, .. } = &*self.cluster;
        let names = environment.disk.list_directory(&config.data_dir).await?;
        if names.iter().any(|name| self.options.directory.ends_with(name)) {
            self.open_replica().await?;
        }
        Ok(())
    }

    /// Opens the controller's host and starts its tasks, unless that is done. Calls must not overlap.
    pub async fn open_replica(&self) -> io::Result<&CatalogReplica> {
        if let Some(replica) = self.get_replica() {
            return Ok(replica);
        }
        let replica = CatalogReplica::open(self.cluster.clone(), self.options.clone()).await?;
        let start = || Controller::start(Arc::new(replica), self.admission.clone());
        Ok(&self.controller.get_or_init(start).replica)
    }
}
