//! The layers of a running node. Only this crate sees them together.

use std::sync::Arc;

use forklog_access::LogAccess;
use forklog_admission::Admission;
use forklog_broker::Broker;
use forklog_cluster::Cluster;
use forklog_controller::ControllerService;
use forklog_membership::Membership;
use forklog_operations::Operations;
use forklog_shards::ShardService;
use forklog_storage::SyncMonitor;

pub(crate) struct Services {
    pub cluster: Arc<Cluster>,
    pub admission: Arc<Admission>,
    pub sync_monitor: Arc<SyncMonitor>,
    pub shards: Arc<ShardService>,
    pub controller: Arc<ControllerService>,
    pub membership: Arc<Membership>,
    pub access: Arc<LogAccess>,
    pub operations: Arc<Operations>,
    pub broker: Arc<Broker>,
}
