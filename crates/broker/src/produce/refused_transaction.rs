//! Keeps a transaction from committing once one of its batches is finally refused. Its coordinator
//! records that before the client gets the refusal, since some clients commit regardless.

use std::sync::Arc;

use forklog_access::{LogAccess, Principal};
use forklog_cluster::{RequestError, Result};
use forklog_core::Feature;
use forklog_core::shard::{AppendError, ProducerEpoch};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::ProduceRequest;
use forklog_logs::Target;

use super::outcome::{PartitionAppend, ProduceOutcome};
use crate::client::Client;
use crate::client_profile::ClientProfile;
use crate::transactions::{authorize_key, record_refusal};

/// The sender of a request with a `transactional_id`.
pub(super) struct TransactionalSender {
    principal: Principal,
    profile: ClientProfile,
    transactional_id: String,
    /// A log records its refused batches, and its commit asks that log.
    has_checked_commit: bool,
}

impl TransactionalSender {
    pub fn new(client: &Client, request: &ProduceRequest, version: i16) -> Option<Box<Self>> {
        let transactional_id = request.transactional_id.as_ref()?.to_string();
        let (principal, profile) = (client.principal.clone(), client.profile);
        let has_checked_commit = profile.has_checked_commit(version, &client.client_id);
        (client.access.cluster.supports(Feature::TransactionGuards))
            .then(|| Box::new(Self { principal, profile, transactional_id, has_checked_commit }))
    }

    /// Returns the producer of a transactional batch whose records its client will not send again.
    fn find_refused_producer(
        &self,
        append: &PartitionAppend,
        target: &Result<Target>,
    ) -> Option<ProducerEpoch> {
        let header = append.header.filter(|header| header.is_transactional)?;
        let error = append.result.as_ref().err().filter(|error| !error.is_retriable())?;
        let is_final = if error.is(ResponseError::OutOfOrderSequenceNumber) {
            append.is_gap_confirmed
        } else if error.is(ResponseError::MessageTooLarge) {
            let is_known_to_log =
                self.has_checked_commit && append.shard_error == Some(AppendError::NotStored);
            header.record_count == 1 || !(is_known_to_log || self.profile.splits_large_batches())
        } else if append.shard_error == Some(AppendError::NoOpenTransaction) {
            // Unless the client has added an earlier log of the name, the batch's transaction has ended.
            target.as_ref().is_ok_and(Target::may_have_predecessor)
        } else {
            true
        };
        is_final.then_some(ProducerEpoch {
            producer_id: header.producer_id,
            epoch: header.producer_epoch,
        })
    }

    /// Returns whether `producer` has an open transaction, which can now only be aborted.
    async fn record_refusal(&self, access: &LogAccess, producer: ProducerEpoch) -> Result<bool> {
        match authorize_key(access, &self.principal, &self.transactional_id).await {
            Ok(key) => record_refusal(&access.cluster, key, producer).await,
            // EndTxn gets the same error.
            Err(error) if !error.is_retriable() => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// A refusal that the coordinator may lack becomes retriable.
    pub async fn record_refusals(&self, access: &Arc<LogAccess>, outcome: &mut ProduceOutcome) {
        let mut last_recording: Option<(ProducerEpoch, Result<bool>)> = None;
        for append in &mut outcome.partitions {
            // The damage can hide the producer, so this refusal cannot be recorded.
            if let Err(error) = &mut append.result
                && error.is(ResponseError::CorruptMessage)
                && self.profile.drops_corrupt_batches()
            {
                error.code = ResponseError::NotEnoughReplicas.code();
            }
            if append.may_be_repartitioned
                && append.shard_error == Some(AppendError::UnconfirmedAfterAbort)
            {
                append.result = Err(AppendError::AmbiguousAfterAbort.into());
            }
            let target = &outcome.topics[append.topic_index].1;
            let Some(producer) = self.find_refused_producer(append, target) else { continue };
            let recording = match last_recording.take() {
                Some((previous, recording)) if previous == producer => recording,
                _ => self.record_refusal(access, producer).await,
            };
            if let Err(error) = &mut append.result {
                self.convert_error(error, &recording);
            }
            last_recording = Some((producer, recording));
        }
    }

    fn convert_error(&self, error: &mut RequestError, recording: &Result<bool>) {
        use ResponseError::*;
        let is_sequence_error = error.is(OutOfOrderSequenceNumber) || error.is(UnknownProducerId);
        match recording {
            Err(_) => error.code = NotEnoughReplicas.code(),
            Ok(true) if error.is(InvalidProducerEpoch) => {
                let message =
                    "the transaction has added an earlier topic or fork of this name; abort it";
                *error = RequestError::new(InvalidTxnState, message);
            }
            Ok(_) if is_sequence_error && self.profile.hides_sequence_errors() => {
                error.code = InvalidTxnState.code();
            }
            Ok(_) => {}
        }
    }
}

/// Call it once the tracker of retries has had the result. If batches overlap, the tracker can confirm
/// a gap that was unconfirmed at the batch's arrival, and so is unknown to the coordinator.
pub(super) fn defer_unrecorded_gap(append: &mut PartitionAppend) {
    if append.header.is_some_and(|header| header.is_transactional)
        && !append.is_gap_confirmed
        && let Err(error) = &mut append.result
        && error.is(ResponseError::OutOfOrderSequenceNumber)
    {
        error.code = ResponseError::NotEnoughReplicas.code();
    }
}
