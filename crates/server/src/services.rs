//! The layers of a running node. Only this crate sees them together.

use std::sync::Arc;

use forklog_access::LogAccess;
use forklog_admission::Admission;
use forklog_broker::Broker;
use forklog_cluster::Cluster;
use forklog_controller::ControllerService;
use forklog_membership::Membership;
use forklog_operations::Operations;
use forklog_remote_logs::RemoteReader;
use forklog_replay::{AppendReceiver, RemoteAppender, ReplayMembership};
use forklog_shards::ShardService;
use forklog_storage::SyncMonitor;

pub(crate) struct Services {
    pub cluster: Arc<Cluster>,
    pub admission: Arc<Admission>,
    pub role: RoleServices,
    pub access: Arc<LogAccess>,
    pub operations: Arc<Operations>,
    pub broker: Arc<Broker>,
}

pub(crate) enum RoleServices {
    Storage(Arc<StorageServices>),
    Replay(Arc<ReplayServices>),
}

pub(crate) struct StorageServices {
    pub cluster: Arc<Cluster>,
    pub sync_monitor: Arc<SyncMonitor>,
    pub shards: Arc<ShardService>,
    pub controller: Arc<ControllerService>,
    pub membership: Arc<Membership>,
    pub append_receiver: AppendReceiver,
}

pub(crate) struct ReplayServices {
    pub membership: Arc<ReplayMembership>,
    pub appender: Arc<RemoteAppender>,
    pub reader: Arc<RemoteReader>,
}

impl Services {
    /// Returns `None` on a replay node.
    pub fn get_storage(&self) -> Option<&Arc<StorageServices>> {
        match &self.role {
            RoleServices::Storage(storage) => Some(storage),
            RoleServices::Replay(_) => None,
        }
    }
}
