//! Makes an idle librdkafka client find another node for its administration requests.
//!
//! It sends them to the controller that its last metadata named. A client without topics refreshes that
//! only on a new connection, and opens none while it has one. See `journal/decisions/client-failover.md`.

use std::io;
use std::time::Duration;

use forklog_core::NodeId;
use forklog_kafka::protocol::messages::ApiKey;
use tokio::time::sleep;

use crate::client::Client;
use crate::client_profile::ClientLibrary;
use crate::metadata::select_controller;

/// Fork threads cannot wait for a change of the view, which has a lock.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(crate) enum NamedController {
    #[default]
    Unknown,
    Node(NodeId),
    /// The client has topics, and refreshes its metadata when a connection fails.
    Irrelevant,
}

impl NamedController {
    pub fn record_request(&mut self, key: ApiKey) {
        use ApiKey::*;
        if matches!(key, Produce | InitProducerId | AddPartitionsToTxn | AddOffsetsToTxn | EndTxn)
            || matches!(key, Fetch | JoinGroup | Heartbeat | ConsumerGroupHeartbeat)
        {
            *self = Self::Irrelevant;
        }
    }

    pub fn record_metadata(&mut self, library: ClientLibrary, node_id: NodeId) {
        if library == ClientLibrary::Librdkafka && !matches!(self, Self::Irrelevant) {
            *self = Self::Node(node_id);
        }
    }
}

/// The client sends no Metadata on a new connection while it has cached topics, or another such request
/// in flight. It then has the controller that every node names to it.
pub(crate) fn infer_named_controller(client: &mut Client, key: ApiKey) {
    use ApiKey::*;
    let is_administration = matches!(key, ListGroups | DescribeGroups | ConsumerGroupDescribe)
        || matches!(key, DeleteGroups | OffsetDelete | DeleteRecords | DescribeConfigs)
        // A consumer with its own assignment sends these too, and only reconnects.
        || matches!(key, ListOffsets | OffsetFetch | OffsetCommit);
    if is_administration && matches!(client.named_controller, NamedController::Unknown) {
        let node_id = select_controller(&client.create_routes(), client).0 as NodeId;
        client.named_controller.record_metadata(client.profile.get_library(), node_id);
    }
}

/// Returns a future that completes, with the reason to close the connection, once the controller that
/// it has named is no longer a broker.
pub(crate) fn watch_named_controller(
    client: &Client,
) -> Option<impl Future<Output = io::Error> + use<>> {
    let NamedController::Node(node_id) = client.named_controller else { return None };
    let (cluster, prefers_replay_nodes) =
        (client.access.cluster.clone(), client.prefers_replay_nodes());
    Some(Box::pin(async move {
        let is_listed = || {
            let routes = cluster.create_routes(prefers_replay_nodes);
            routes.list_brokers().iter().any(|broker| broker.node_id == node_id)
        };
        while node_id == cluster.config.node_id || is_listed() {
            sleep(CHECK_INTERVAL).await;
        }
        io::Error::other(format!("the client's controller, node {node_id}, is no longer a broker"))
    }))
}
