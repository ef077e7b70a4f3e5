//! The third stage: checks a batch's records against its target's configs, and builds its item of a
//! Raft entry.

use bytes::Bytes;
use forklog_cluster::{RequestError, Result, TrafficClass};
use forklog_core::shard::{AppendItem, BatchEvidence, FirstSequence, SessionId};
use forklog_core::{Feature, ShardId};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::{
    BATCH_HEADER_SIZE, BatchHeader, stamp_append_time, validate_and_visit_batch,
};
use forklog_logs::{MAX_BATCH_BYTES, RecordSummary, Target};
use tokio::time::Instant;

use super::new_epoch::compare_new_epoch;
use super::retries::RetryHistory;
use super::sources::ResolvedSources;
use crate::client::Client;
use crate::client_profile::ClientLibrary;

/// What the batches of one request share.
pub(super) struct BatchContext {
    pub sources: ResolvedSources,
    /// Present if the request has a `transactional_id`.
    pub transaction_key_digest: Option<Result<u64>>,
    /// See [`AppendItem::presumes_session`].
    pub presumes_session: bool,
    /// See [`AppendItem::batch_timeout_ms`].
    pub batch_timeout_ms: Option<u32>,
    pub has_batch_timestamps: bool,
    pub session_id: SessionId,
    pub is_response_expected: bool,
    /// By [`TrafficClass`].
    pub deadlines: [Instant; 2],
}

pub(super) struct PreparedBatch {
    pub key: (TrafficClass, ShardId),
    pub item: AppendItem,
    pub batch: Bytes,
    pub evidence: Option<BatchEvidence>,
    /// The answer unless the shard has stored the batch, which `item` then only looks up.
    pub refusal: Option<RequestError>,
    /// After a retriable error, the client can repeat or omit the records of other partitions.
    pub may_be_repartitioned: bool,
}

pub(super) async fn prepare_batch(
    client: &Client,
    (target, partition): (&Result<Target>, i32),
    records: Bytes,
    history: RetryHistory,
    context: &BatchContext,
) -> Result<PreparedBatch> {
    let refusal = match target {
        Ok(target) => check_limits(client, target, &records, context)?,
        Err(_) => None,
    };
    let mut summary = RecordSummary::default();
    let validation = validate_and_visit_batch(records, |record| summary.add_record(record));
    let (header, mut batch, mut content) = validation.map_err(|error| {
        refusal.clone().unwrap_or_else(|| RequestError::new(error.get_error_code(), error))
    })?;
    let target = target.as_ref().map_err(Clone::clone)?;
    let partition = target.check_partition(partition)?;
    target.check_writable()?;
    if header.producer_id < 0
        && target
            .get_idempotence_override()
            .unwrap_or(client.access.cluster.config.producer_idempotence_required)
    {
        client.broker.metrics.record_non_idempotent_batch(&client.client_id);
        let Client { access, principal, client_id, remote_address, .. } = client;
        access.refused_producers.record_refusal(principal, client_id, remote_address, target);
        let message = "a batch without a producer ID could be duplicated by a retry: set enable.idempotence=true on the \
                       producer, or producer.idempotence.required=false on the topic";
        return Err(RequestError::new(ResponseError::PolicyViolation, message));
    }
    let refusal = match target.check_records(&client.access.cluster, &summary) {
        Err(error) if header.producer_id < 0 || !context.is_response_expected => {
            return Err(error);
        }
        result => refusal.or(result.err()),
    };
    if let Some(content) = content.as_mut().filter(|_| !context.has_batch_timestamps) {
        content.min_timestamp = None;
    }
    if let Some(time_ms) = target.get_log_append_time(&client.access.cluster) {
        batch = stamp_append_time(batch, time_ms);
        if let Some(content) = content.as_mut()
            && client.access.cluster.supports(Feature::ProducerBounds)
        {
            content.max_create_time = Some(header.max_timestamp);
        }
    }
    let shard_id = target.get_shard_id(&client.access.cluster, partition);
    let source = context.sources.get_source(target, partition)?;
    if refusal.is_some() {
        batch.truncate(BATCH_HEADER_SIZE);
    }
    let mut item = AppendItem::new(
        &source,
        target.get_catalog_index(),
        &batch,
        &client.access.cluster.map.load(),
    );
    if header.is_transactional {
        item.transaction_key_digest =
            context.transaction_key_digest.clone().ok_or_else(|| {
                let message = "the batch is transactional, but the request has no transactional_id";
                RequestError::new(ResponseError::TransactionalIdAuthorizationFailed, message)
            })??;
        item.presumes_session = context.presumes_session;
        item.batch_timeout_ms = context.batch_timeout_ms;
    }
    // kafka-python and aiokafka keep the sequences of a refused batch across an abort.
    let may_follow_gap = match header.is_transactional {
        true => history.is_gap_confirmed && client.profile.get_library() == ClientLibrary::Other,
        false => history.is_gap_confirmed || history.may_skip_sequences,
    };
    item.records_gap = may_follow_gap && client.access.cluster.supports(Feature::ProducerBounds);
    if refusal.is_some() {
        item.first_sequence = FirstSequence::RetryOnly;
    } else if history.is_gap_confirmed {
        item.first_sequence = match target.may_have_replaced_log_of(header.producer_id) {
            true => FirstSequence::Any,
            false => FirstSequence::AnyIfExpired,
        };
    }
    let class = client.principal.get_class(target);
    if refusal.is_none() && header.starts_later_epoch() {
        let comparison = compare_new_epoch(
            client,
            client.principal.create_address(target, shard_id, source.into()),
            (header, batch.clone()),
            context.session_id,
            context.deadlines[class as usize],
        );
        let comparison = Box::pin(comparison).await?;
        item.compared_offset = comparison.compared_offset;
        if let Some((content, fingerprint)) = content.as_mut().zip(comparison.first_fingerprint) {
            content.fingerprints[0] = fingerprint;
        }
    }
    let evidence = content.map(|content| BatchEvidence {
        content,
        session_id: context.session_id,
        may_skip_sequences: history.may_skip_sequences,
        stored_digest: history.stored_digest,
    });
    let may_be_repartitioned = item.presumes_session && target.get_placement().partition_count > 1;
    Ok(PreparedBatch {
        key: (class, shard_id),
        item,
        batch,
        evidence,
        refusal,
        may_be_repartitioned,
    })
}

/// Returns the refusal of a batch that an earlier attempt can have stored, under other limits.
/// Fails for any other batch that exceeds a limit.
fn check_limits(
    client: &Client,
    target: &Target,
    records: &[u8],
    context: &BatchContext,
) -> Result<Option<RequestError>> {
    let Err(refusal) = client.access.directory.check_append_limits(target, records) else {
        return Ok(None);
    };
    // A fork's configs never change.
    let max_stored_size =
        if target.is_fork() { target.get_max_batch_size() } else { MAX_BATCH_BYTES as usize };
    let may_be_retry = context.is_response_expected
        && records.len() <= max_stored_size
        && BatchHeader::parse(records).is_ok_and(|header| header.producer_id >= 0);
    if may_be_retry { Ok(Some(refusal)) } else { Err(refusal) }
}
