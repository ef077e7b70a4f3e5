//! Keeps stock clients away from a node that cannot serve them. `journal/client-failover.md` has
//! each client's behaviour.

use std::io;
use std::time::Duration;

use forklog_cluster::{RequestError, Result};
use forklog_kafka::protocol::messages::ApiKey;

use crate::client::Client;

/// A node in a minority serves the shards that it knows, but then makes an idle client try another.
const MINORITY_DISCOVERY_TIME: Duration = Duration::from_secs(1);

impl Client {
    /// Fails once after each silent loss of a node. That node sends its clients no error, so only an
    /// error from a live one makes them refresh their metadata before a request times out.
    pub(crate) fn check_metadata_age(&mut self) -> Result<()> {
        let loss_time = self.access.cluster.gossip.get_view().silent_loss_time;
        if std::mem::replace(&mut self.reported_loss_time, loss_time) >= loss_time
            || self.is_forklog_client
        {
            return Ok(());
        }
        Err(RequestError::not_leader("a node has failed; refresh the metadata, and retry"))
    }

    /// Clients send these requests to an idle node, which an isolated one is, and stay with it for
    /// as long as it responds. Only a closed connection makes them select another.
    pub(crate) fn check_discovery(&mut self, key: ApiKey, version: i16) -> io::Result<()> {
        use ApiKey::*;
        let is_discovery = match key {
            Metadata | DescribeCluster | FindCoordinator | InitProducerId => true,
            ApiVersions => {
                self.is_forklog_client = version == 0;
                // `forklog cluster status` must reach any node.
                !self.is_forklog_client
            }
            // aiokafka starts with ApiVersions 0 too, but fetches with an older version.
            Fetch => {
                self.is_forklog_client &= version >= 16;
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
