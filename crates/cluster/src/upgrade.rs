//! The cluster's protocol version. It rises once every member speaks the next one, and never falls.
//! A command that an older node could not apply is refused until then.

use forklog_core::catalog::CatalogCommand;
use forklog_kafka::protocol::ResponseError;

use crate::catalog_changes::commit_command;
use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::map::wait_for_map;
use crate::traffic_class::TrafficClass;

impl Cluster {
    /// Call it before any work for a client. Without a map the node knows neither the users nor the
    /// protocol version, and would omit the checks that release 0.1 lacks.
    pub async fn wait_for_first_map(&self) -> Result<()> {
        if self.map.load().version > 0 {
            return Ok(());
        }
        let message = "the cluster has not formed yet, or this node has not joined it; retry";
        Box::pin(wait_for_map(self, 1)).await.map_err(|_| RequestError::not_leader(message))
    }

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
pub async fn raise_protocol_version(cluster: &Cluster) {
    let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view().clone());
    let get_version =
        |node_id| view.live_nodes.get(&node_id).map_or(0, |report| report.max_protocol_version);
    let members = map.topology.iter_members().map(|(node_id, _)| node_id);
    let version = members.map(get_version).min().unwrap_or(0);
    if map.version > 0 && version > map.protocol_version {
        tracing::info!(version, "raising the cluster's protocol version");
        let command = CatalogCommand::RaiseProtocolVersion { version };
        let _ = commit_command(cluster, TrafficClass::Production, command).await;
    }
}

/// Stops a node that could not apply what the cluster may have committed.
pub async fn check_protocol_version(cluster: &Cluster) {
    let (version, max_version) =
        (cluster.map.load().protocol_version, cluster.config.get_max_protocol_version());
    if version > max_version {
        let reason = format!(
            "the cluster uses protocol version {version}, but this node speaks {max_version} at \
             most: upgrade it, or raise max_protocol_version"
        );
        cluster.environment.stop_node(&reason).await
    }
}
