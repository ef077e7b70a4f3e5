//! The cluster's protocol version. It rises once every member speaks the next one, and never falls.
//! A command that an older node could not apply is refused until then.

use std::sync::Arc;

use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

use crate::controller::commit_command;
use crate::error::{RequestError, Result};
use crate::node::{Node, TrafficClass};

/// The version that introduced [`CatalogCommand::AddPartitions`].
pub(crate) const ADD_PARTITIONS_VERSION: u32 = 3;
/// The version that introduced every entry type and peer request that release 0.1 lacks.
pub(crate) const RELEASE_0_2_VERSION: u32 = 4;

impl Node {
    pub fn require_protocol_version(&self, required_version: u32, operation: &str) -> Result<()> {
        let version = self.map.load().protocol_version;
        if version < required_version {
            let message = format!(
                "{operation} needs protocol version {required_version}, but the cluster is at \
                 {version}: upgrade every node, and unset max_protocol_version"
            );
            return Err(RequestError::new(ResponseError::UnsupportedVersion, message));
        }
        Ok(())
    }
}

/// A member that is down may return with an older release, so all must be alive.
pub(crate) async fn raise_protocol_version(node: &Arc<Node>) {
    let (map, view) = (node.map.load_full(), node.gossip.get_view().clone());
    let get_version =
        |node_id| view.live_nodes.get(&node_id).map_or(0, |report| report.max_protocol_version);
    let members = map.topology.iter_members().map(|(node_id, _)| node_id);
    let version = members.map(get_version).min().unwrap_or(0);
    if map.version > 0 && version > map.protocol_version {
        tracing::info!(version, "raising the cluster's protocol version");
        let command = CatalogCommand::RaiseProtocolVersion { version };
        let _ = commit_command(node, TrafficClass::Production, command).await;
    }
}

/// Stops a node that could not apply what the cluster may have committed.
pub(super) async fn check_protocol_version(node: &Node) {
    let (version, max_version) =
        (node.map.load().protocol_version, node.config.get_max_protocol_version());
    if version > max_version {
        let reason = format!(
            "the cluster uses protocol version {version}, but this node speaks {max_version} at \
             most: upgrade it, or raise max_protocol_version"
        );
        node.environment.stop_node(&reason).await
    }
}
