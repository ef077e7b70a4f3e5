//! Authorizes the transaction of a request. Under KIP-890, it also adds the request's partitions to it.

use std::collections::BTreeSet;

use forklog_cluster::{RequestError, Result};
use forklog_core::LogId;
use forklog_core::shard::{Participant, ProducerEpoch, TransactionKey};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_kafka::records::BatchHeader;
use tokio::time::{Instant, timeout_at};

use super::outcome::ResolvedTopic;
use crate::client::Client;
use crate::transactions::{add_participants, authorize_key, create_log_participant};

/// From this version, no AddPartitionsToTxn precedes the request.
const FIRST_IMPLICIT_ADDITION_VERSION: i16 = 12;

/// The logs that a connection has added to the transaction of one epoch.
#[derive(Default)]
pub(super) struct AddedLogs {
    producer: ProducerEpoch,
    log_ids: BTreeSet<LogId>,
}

impl AddedLogs {
    /// Returns the digest for the request's transactional batches, or the error that refuses them.
    pub async fn prepare_transaction(
        &mut self,
        client: &Client,
        (request, version): (&ProduceRequest, i16),
        topics: &[ResolvedTopic],
        deadline: Instant,
    ) -> Result<u64> {
        let transactional_id = request.transactional_id.as_deref().map_or("", |id| id.as_str());
        let preparation = async {
            let key = authorize_key(&client.access, &client.principal, transactional_id).await?;
            let digest = key.compute_digest();
            if version >= FIRST_IMPLICIT_ADDITION_VERSION {
                self.add_new_logs(client, key, request, topics).await?;
            }
            Ok(digest)
        };
        async { timeout_at(deadline, preparation).await? }.await.map_err(
            |mut error: RequestError| {
                // Nothing was appended, and the partitions' leaders have not changed.
                if error.is_retriable() {
                    error.code = ResponseError::NotEnoughReplicas.code();
                }
                error
            },
        )
    }

    async fn add_new_logs(
        &mut self,
        client: &Client,
        key: TransactionKey,
        request: &ProduceRequest,
        topics: &[ResolvedTopic],
    ) -> Result<()> {
        let cluster = &client.access.cluster;
        let (mut logs, mut producer) = (Vec::new(), None);
        for (topic, (_, target)) in request.topic_data.iter().zip(topics) {
            let Ok(target) = target else { continue };
            for data in &topic.partition_data {
                if let Some(Ok(header)) = data.records.as_deref().map(BatchHeader::parse)
                    && header.is_transactional
                    && let Ok(partition) = target.check_partition(data.index)
                {
                    let (producer_id, epoch) = (header.producer_id, header.producer_epoch);
                    // The shard refuses the batches of any other.
                    producer.get_or_insert(ProducerEpoch { producer_id, epoch });
                    logs.push(create_log_participant(cluster, target, partition));
                }
            }
        }
        let Some(producer) = producer else { return Ok(()) };
        if producer != self.producer {
            *self = Self { producer, log_ids: BTreeSet::new() };
        }
        logs.retain(|log| !self.log_ids.contains(&log.log_id));
        if !logs.is_empty() {
            let participants = logs.iter().copied().map(Participant::Log).collect();
            add_participants(cluster, key, producer, participants).await?;
            self.log_ids.extend(logs.iter().map(|log| log.log_id));
        }
        Ok(())
    }
}
