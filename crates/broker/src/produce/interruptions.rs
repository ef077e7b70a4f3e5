//! Records the events of a connection after which kafkajs repeats a transactional send.

use std::sync::Arc;

use forklog_access::LogAccess;
use forklog_cluster::{ProducerEvent, ProducerKey};
use forklog_core::shard::ProducerEpoch;
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_kafka::records::BatchHeader;
use tokio::time::Instant;

use crate::client::Client;
use crate::client_profile::ClientProfile;
use crate::transactions::create_producer_key;

/// It records a failure when its connection ends.
#[derive(Default)]
pub(super) struct InterruptionRecorder(Option<Box<(Arc<LogAccess>, ProducerKey)>>);

impl InterruptionRecorder {
    pub fn record_request(&mut self, client: &Client, request: &ProduceRequest, version: i16) {
        if request.transactional_id.is_none()
            || !client.profile.has_checked_commit(version, &client.client_id)
        {
            return;
        }
        let mut partitions = request.topic_data.iter().flat_map(|topic| &topic.partition_data);
        let header = partitions.find_map(|data| BatchHeader::parse(data.records.as_deref()?).ok());
        let Some(BatchHeader { producer_id, producer_epoch: epoch, .. }) = header else { return };
        let key = create_producer_key(client, ProducerEpoch { producer_id, epoch });
        if self.0.as_ref().is_some_and(|recorded| recorded.1 == key) {
            return;
        }
        self.0 = Some(Box::new((client.access.clone(), key)));
        if ClientProfile::may_connect_before_additions(version) {
            let cluster = &client.access.cluster;
            cluster.record_producer_event(key, ProducerEvent::Connection, client.accept_time);
        }
    }

    pub fn record_failure(&self) {
        if let Some((access, key)) = self.0.as_deref() {
            access.cluster.record_producer_event(*key, ProducerEvent::Failure, Instant::now());
        }
    }
}

impl Drop for InterruptionRecorder {
    fn drop(&mut self) {
        self.record_failure();
    }
}
