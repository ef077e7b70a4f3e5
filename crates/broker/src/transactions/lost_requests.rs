//! Detects a request of kafkajs that was lost with a connection to the coordinator.
//!
//! kafkajs looks up its coordinator before each request. After an idle close or a `disconnect`, the new
//! connection therefore carries a request for each lookup that has named its node since the last checkpoint.

use forklog_cluster::{ClientRoutes, LookupKey, ProducerEvent, TrafficClass};
use forklog_core::NodeId;
use forklog_core::shard::{ProducerEpoch, Transaction};
use tokio::time::Instant;

use super::omitted_batches::create_producer_key;
use crate::client::Client;

const KAFKAJS_FIND_COORDINATOR_VERSION: i16 = 2;

/// A node has no checkpoint of the requests to another coordinator, so each has its own lookups.
fn create_lookup_key(client: &Client, transactional_id: &str, coordinator_id: NodeId) -> LookupKey {
    // A branch has its owner's `key`, but its own transactional IDs.
    let name =
        format!("{coordinator_id} {} {transactional_id}", client.principal.get_group_namespace());
    LookupKey::new(client.principal.is_agent(), client.principal.key, &name)
}

/// Call it before a FindCoordinator response that names `node_id` for `transactional_id`.
pub(crate) fn record_lookup(
    client: &Client,
    version: i16,
    transactional_id: &str,
    node_id: NodeId,
) {
    if version == KAFKAJS_FIND_COORDINATOR_VERSION && client.profile.may_be_kafkajs() {
        client.access.cluster.record_coordinator_lookup(create_lookup_key(
            client,
            transactional_id,
            node_id,
        ));
    }
}

/// Call it for each request but a successful AddPartitionsToTxn, whose response can be the lost one.
pub(super) fn record_checkpoint(client: &Client, producer: ProducerEpoch, time: Instant) {
    if client.profile.may_be_kafkajs() {
        let key = create_producer_key(client, producer);
        client.access.cluster.record_producer_event(key, ProducerEvent::Checkpoint, time);
    }
}

/// The other additions of the same send can succeed at a new coordinator.
pub(super) fn record_failed_addition(client: &Client, producer: ProducerEpoch) {
    if client.profile.may_be_kafkajs() {
        let (key, event) = (create_producer_key(client, producer), ProducerEvent::FailedAddition);
        client.access.cluster.record_producer_event(key, event, Instant::now());
    }
}

/// Counts a connection's requests since it last ended a transaction.
#[derive(Default)]
pub(super) struct RequestCounter {
    request_count: u64,
    /// The first request's producer and its last checkpoint, if that precedes the connection.
    checkpoint: Option<(ProducerEpoch, Instant)>,
}

impl RequestCounter {
    /// Call it before [`record_checkpoint`].
    pub fn count_request(&mut self, client: &Client, producer: ProducerEpoch) {
        if self.request_count == 0 {
            let key = create_producer_key(client, producer);
            let time =
                client.access.cluster.find_producer_event_time(key, ProducerEvent::Checkpoint);
            self.checkpoint =
                time.filter(|&time| time < client.accept_time).map(|time| (producer, time));
        }
        self.request_count += 1;
    }

    /// Returns the instant of the checkpoint if a later lookup has no request on this connection.
    pub async fn find_lost_request(
        &self,
        client: &Client,
        (routes, class): (&ClientRoutes, TrafficClass),
        transaction: &Transaction,
    ) -> Option<Instant> {
        let (_, time) =
            self.checkpoint.filter(|(producer, _)| *producer == transaction.get_producer())?;
        let cluster = &client.access.cluster;
        let key =
            create_lookup_key(client, &transaction.key.transactional_id, cluster.config.node_id);
        let lookup_count = cluster.count_coordinator_lookups((routes, class), key, time).await;
        (lookup_count > self.request_count).then_some(time)
    }
}
