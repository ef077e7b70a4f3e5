//! Keeps stock clients away from a node that cannot serve them. `journal/decisions/client-failover.md` has
//! each client's behaviour.

use std::io;
use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use forklog_core::replay::ReplayNode;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ApiKey, ListOffsetsResponse};
use tokio::time::Instant;

use crate::client::Client;

/// A node in a minority serves the shards that it knows, but then makes an idle client try another.
const MINORITY_DISCOVERY_TIME: Duration = Duration::from_secs(1);
/// A client that refreshes its metadata leaves a former leader within this time.
const MISROUTED_LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);
/// `forklog-client` sends a later version of ListOffsets.
const MAX_AIOKAFKA_LOOKUP_VERSION: i16 = 5;

impl Client {
    /// Fails while the client's routes do not lead to this node, or it has no lease on its map.
    pub(crate) fn check_route(&self) -> Result<()> {
        let cluster = &self.access.cluster;
        if cluster.config.is_replay_node() {
            cluster.check_map_lease()?;
            let map = cluster.map.load();
            if !map.replay.nodes.get(&cluster.config.node_id).is_some_and(ReplayNode::is_serving) {
                return Err(RequestError::not_leader("this replay node is out of service; retry"));
            }
        } else if self.principal.is_agent() && cluster.map.load().replay.is_in_use() {
            return Err(RequestError::not_leader("the replay nodes serve agents; retry"));
        }
        Ok(())
    }

    /// Fails once after each silent loss of a node. That node sends its clients no error, so only an
    /// error from a live one makes them refresh their metadata before a request times out. On a replay
    /// node, it fails once after each change of the routes.
    pub(crate) fn check_metadata_age(&mut self) -> Result<()> {
        if self.access.cluster.config.is_replay_node() {
            let version = self.access.cluster.map.load().replay.version;
            return match std::mem::replace(&mut self.reported_replay_version, version) == version {
                true => Ok(()),
                false => Err(RequestError::not_leader(
                    "the replay nodes have changed; refresh the metadata, and retry",
                )),
            };
        }
        let loss_time = self.access.cluster.gossip.get_view().silent_loss_time;
        if std::mem::replace(&mut self.reported_loss_time, loss_time) >= loss_time
            || self.is_forklog_client
        {
            return Ok(());
        }
        Err(RequestError::not_leader("a node has failed; refresh the metadata, and retry"))
    }

    /// Whether a ListOffsets of `version` needs [`Self::check_lookup_route`].
    pub(crate) fn is_aiokafka_lookup(&self, version: i16) -> bool {
        self.has_api_versions_0 && version <= MAX_AIOKAFKA_LOOKUP_VERSION
    }

    /// While aiokafka resets a position, it repeats a refused ListOffsets at the same node until its
    /// metadata expires, after 5 minutes. Only a closed connection makes it refresh that earlier.
    pub(crate) fn check_lookup_route(
        &mut self,
        version: i16,
        response: &ListOffsetsResponse,
    ) -> io::Result<()> {
        let mut partitions = response.topics.iter().flat_map(|topic| &topic.partitions);
        let is_misrouted = self.is_aiokafka_lookup(version)
            && partitions
                .any(|entry| entry.error_code == ResponseError::NotLeaderOrFollower.code());
        let start_time = self.misrouted_lookup_time.unwrap_or_else(Instant::now);
        self.misrouted_lookup_time = is_misrouted.then_some(start_time);
        if is_misrouted && start_time.elapsed() > MISROUTED_LOOKUP_TIMEOUT {
            return Err(io::Error::other("the client repeats ListOffsets at a former leader"));
        }
        Ok(())
    }

    /// Clients send these requests to an idle node, which an isolated one is, and stay with it for
    /// as long as it responds. Only a closed connection makes them select another.
    pub(crate) fn check_discovery(&mut self, key: ApiKey, version: i16) -> io::Result<()> {
        use ApiKey::*;
        let is_discovery = match key {
            Metadata | FindCoordinator | InitProducerId => true,
            // Each command starts with these two, and `cluster status` and `recover` must reach any node.
            DescribeCluster => !self.is_forklog_client,
            ApiVersions => {
                self.has_api_versions_0 = version == 0;
                self.is_forklog_client = self.has_api_versions_0;
                !self.is_forklog_client
            }
            // aiokafka starts with ApiVersions 0 too, but fetches with an older version.
            Fetch => {
                self.is_forklog_client &= version >= 16;
                false
            }
            Produce => {
                self.has_produced = true;
                false
            }
            _ => false,
        };
        let view = self.access.cluster.gossip.get_view();
        if !is_discovery || view.has_majority {
            return Ok(());
        }
        let is_idle = !self.has_production_traffic && !self.has_fork_traffic;
        if view.is_isolated || (is_idle && self.accept_time.elapsed() > MINORITY_DISCOVERY_TIME) {
            return Err(self.refuse_connection("this node reaches no majority of the nodes".into()));
        }
        Ok(())
    }
}
