//! The cluster's protocol version. It rises once every member speaks the next one, and never falls.
//! A command that an older node could not apply is refused until then.

use std::time::Duration;

use forklog_api::PROTOCOL_VERSION_RANGE;
use forklog_core::Feature;
use forklog_core::catalog::{CatalogCommand, ClusterMap};
use forklog_kafka::protocol::ResponseError;
use futures::future::join_all;
use tokio::time::timeout;

use crate::catalog_changes::commit_command;
use crate::cluster::Cluster;
use crate::error::{RequestError, Result};
use crate::map::wait_for_map;
use crate::protocol::GetReport;
use crate::traffic_class::TrafficClass;

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

impl Cluster {
    /// Call it before any work for a client. Without a map the node knows neither the users nor the
    /// protocol version.
    pub async fn wait_for_first_map(&self) -> Result<()> {
        if self.map.load().version > 0 {
            return Ok(());
        }
        let message = "the cluster has not formed yet, or this node has not joined it; retry";
        Box::pin(wait_for_map(self, 1)).await.map_err(|_| RequestError::not_leader(message))
    }

    /// Whether every member can decode and apply what `feature` adds. Once true, it stays true.
    pub fn supports(&self, feature: Feature) -> bool {
        self.map.load().supports(feature)
    }

    /// Refuses a client's `operation` until the cluster supports `feature`.
    pub fn require_feature(&self, feature: Feature, operation: &str) -> Result<()> {
        let required_version = feature.get_version();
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

/// Returns the highest version that all running replay nodes speak. One that has failed does not
/// count: it holds no data, and may never return.
async fn query_replay_version(cluster: &Cluster, map: &ClusterMap) -> u32 {
    let query_version = async |node_id, is_available| {
        let call = cluster.call(node_id, TrafficClass::Production, GetReport);
        match timeout(REPORT_TIMEOUT, call).await {
            Ok(Ok((report, _))) => report.max_protocol_version,
            _ if is_available => 0,
            _ => u32::MAX,
        }
    };
    let queries = map.replay.iter_members().map(|(id, node)| query_version(id, node.is_available));
    join_all(Vec::from_iter(queries)).await.into_iter().min().unwrap_or(u32::MAX)
}

/// A storage node that is down may return with an older release, so all must be alive. The lowest
/// version of this build needs no such proof, since no node without it can connect.
pub async fn raise_protocol_version(cluster: &Cluster) {
    let (map, view) = (cluster.map.load_full(), cluster.gossip.get_view().clone());
    let get_version =
        |node_id| view.live_nodes.get(&node_id).map_or(0, |report| report.max_protocol_version);
    let members = map.topology.iter_members().map(|(node_id, _)| node_id);
    let min_version = *PROTOCOL_VERSION_RANGE.start();
    let version = members.map(get_version).min().unwrap_or(0).max(min_version);
    if map.version == 0 || version <= map.protocol_version {
        return;
    }
    let version = version.min(query_replay_version(cluster, &map).await).max(min_version);
    if version > map.protocol_version {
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
