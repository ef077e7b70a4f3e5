//! Dates a producer's requests, for the check of reused names.
//!
//! A response does not show that the next request is later, since the client can have sent both long
//! ago. The repetition of a refused batch does: its sender has read the refusal. Without a producer
//! ID, a repetition cannot be recognized, so the refusal ends the connection.

use forklog_cluster::Result;
use forklog_core::compute_digest;
use forklog_env::HashMap;
use forklog_kafka::protocol::messages::produce_request::TopicProduceData;
use forklog_kafka::records::BatchHeader;
use forklog_logs::Target;

use crate::client::Client;
use crate::responses::is_refused_as_late;

/// A further refusal ends the connection, since the next one needs no repetition.
const MAX_REFUSAL_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct RequestAge {
    /// No further request was sent before this catalog index.
    catalog_index: u64,
    /// The catalog index at each refusal, by the digest of its batch.
    refusals: HashMap<[u8; 16], u64>,
}

/// One for each idempotent batch. A retry has the same.
fn iter_batch_digests(topic: &TopicProduceData) -> impl Iterator<Item = [u8; 16]> {
    topic.partition_data.iter().filter_map(|data| {
        let header = BatchHeader::parse(data.records.as_ref()?).ok()?;
        let sequence = (header.producer_id, header.producer_epoch, header.base_sequence);
        (header.producer_id >= 0).then(|| compute_digest(&(&**topic.name, data.index, sequence)))
    })
}

impl RequestAge {
    /// Whether a retry of `topic` would be recognized.
    pub fn is_repeatable(topic: &TopicProduceData) -> bool {
        iter_batch_digests(topic).next().is_some()
    }

    pub async fn check_name_not_reused(
        &mut self,
        client: &Client,
        target: &Target,
        topic: &TopicProduceData,
    ) -> Result<()> {
        if let Some(&index) = iter_batch_digests(topic).find_map(|key| self.refusals.get(&key)) {
            self.catalog_index = self.catalog_index.max(index);
            self.refusals.retain(|_, index| *index > self.catalog_index);
        }
        let mut dated_client = client.clone();
        if let Some(origin) = &mut dated_client.principal.attempt.origin {
            origin.catalog_index = self.catalog_index.max(client.handshake_index.unwrap_or(0));
        }
        let result = dated_client.check_name_not_reused(target).await;
        match iter_batch_digests(topic).next() {
            _ if result.is_ok() => {}
            Some(digest) if self.refusals.len() < MAX_REFUSAL_COUNT => {
                self.refusals.insert(digest, client.access.cluster.get_catalog_index());
            }
            // A fork needs the controller anyway, but a topic's check must not need it again.
            None if target.is_fork() && !is_refused_as_late(&result) => {}
            _ => client.record_late_refusal(),
        }
        result
    }
}
