//! Builds a node's layers, lowest first, and starts their tasks.

mod replay;
mod shared;
mod storage;

use std::io;
use std::sync::Arc;

use forklog_access::SecuritySettings;
use forklog_api::{NodeConfig, NodeRole};
use forklog_env::Environment;

use crate::services::Services;

pub(crate) async fn start_services(
    environment: Environment,
    config: NodeConfig,
    security: SecuritySettings,
) -> io::Result<Arc<Services>> {
    let layers = shared::LowerLayers::open(environment, config, security).await?;
    match layers.cluster.config.role {
        NodeRole::Storage => storage::start_storage_node(layers).await,
        NodeRole::Replay => replay::start_replay_node(layers).await,
    }
}
