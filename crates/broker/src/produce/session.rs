//! The state of a connection's Produce requests, and the order of their stages.

use std::io;
use std::time::Duration;

use forklog_core::Feature;
use forklog_core::shard::SessionId;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{ProduceRequest, RequestHeader};
use forklog_logs::MAX_VALIDATION_AGE;
use smallvec::SmallVec;
use tokio::time::Instant;

use super::admit::Admission;
use super::forwarding::ForwardingOrder;
use super::interruptions::InterruptionRecorder;
use super::outcome::{PartitionAppend, ProduceOutcome};
use super::propose::{Proposal, ShardEntries};
use super::refused_transaction::{TransactionalSender, defer_unrecorded_gap};
use super::resolve::{TargetResolver, check_producer_cluster};
use super::respond::{ResponseBuilder, takes_leader_from_success};
use super::retries::{RetryHistory, RetryTracker};
use super::sources::ResolvedSources;
use super::transaction::AddedLogs;
use super::validate::{BatchContext, prepare_batch};
use crate::broker_aliases::WindowTracker;
use crate::client::Client;
use crate::client_profile::ClientProfile;
use crate::transport::{Output, RequestReader, Shutdown};

#[derive(Default)]
pub(crate) struct ProduceSession {
    resolver: TargetResolver,
    forwarding: ForwardingOrder,
    retries: RetryTracker,
    window: WindowTracker,
    added_logs: AddedLogs,
    interruptions: InterruptionRecorder,
    /// `None` after a response that leaves the outcome of a batch unknown.
    session_id: Option<SessionId>,
}

impl ProduceSession {
    /// Call it before reading from the socket.
    pub fn forget_targets(&mut self) {
        self.resolver.forget_targets();
    }

    /// Returns once the batches are queued in their shards, which fixes their order. The returned
    /// future waits for their commits.
    pub async fn start_request(
        &mut self,
        client: &mut Client,
        reader: &mut RequestReader,
        header: RequestHeader,
        request: ProduceRequest,
        start_time: Instant,
    ) -> io::Result<impl Future<Output = ProduceOutcome> + Send + use<>> {
        self.interruptions.record_request(client, &request, header.request_api_version);
        let map_version = client.access.cluster.map.load().version;
        let topics = self.resolver.resolve_topics(client, &request).await;
        check_producer_cluster(client, &request)?;
        if !client.has_production_traffic {
            reader.release_production_memory();
        }
        let admission = Admission::new(client, &request, &topics, &mut self.window);
        let deadline =
            start_time + Duration::from_millis(request.timeout_ms.clamp(1000, 60_000) as u64);
        let fork_deadline = client.get_fork_deadline();
        let fork_timeout = fork_deadline - Instant::now();
        // The appends need the other half of the time, or each retry would only repeat the reads.
        let read_deadline = fork_deadline - fork_timeout / 2;
        let (cluster, is_response_expected) = (&client.access.cluster, request.acks != 0);
        let create_id =
            || SessionId((cluster.environment.generate_random_u64() as u32).to_le_bytes());
        let mut transaction_key_digest = None;
        if request.transactional_id.is_some() {
            let deadline = if client.has_production_traffic { deadline } else { read_deadline };
            let request = (&request, header.request_api_version);
            let preparation =
                self.added_logs.prepare_transaction(client, request, &topics, deadline);
            transaction_key_digest = Some(Box::pin(preparation).await);
        }
        let sender = TransactionalSender::new(client, &request, header.request_api_version);
        let context = BatchContext {
            presumes_session: sender.is_some()
                && client.profile.may_be_kafkajs()
                && !ClientProfile::starts_new_epochs(header.request_api_version),
            batch_timeout_ms: (sender.is_some()
                && client.profile.expires_batches(header.request_api_version))
            .then_some(request.timeout_ms.max(0).cast_unsigned()),
            transaction_key_digest,
            sources: ResolvedSources::look_up(client, &request, &topics, read_deadline).await,
            session_id: *self.session_id.get_or_insert_with(create_id),
            has_batch_timestamps: cluster.supports(Feature::BatchTimestamps),
            is_response_expected,
            deadlines: [deadline, fork_deadline],
        };
        let partitions = Vec::new();
        let mut outcome =
            ProduceOutcome { header, is_response_expected, start_time, topics, partitions };
        let entries = self.build_entries(client, request, admission, &context, &mut outcome).await;
        let connection_id = reader.origin_tracker.get_connection_id();
        // After an abort, the shard would take a forwarded copy for the client's confirmation.
        let may_forward =
            context.transaction_key_digest.is_none() && takes_leader_from_success(client, &outcome);
        let forwarding = may_forward.then_some(&mut self.forwarding);
        let proposals = entries.propose(client, connection_id, fork_deadline, forwarding).await;
        if start_time.elapsed() > MAX_VALIDATION_AGE {
            // Resolving is what renews a lease, and the buffered requests can each wait as long.
            self.forget_targets();
        }
        let time_limits = (deadline, fork_timeout);
        Ok(wait_for_commits(client, outcome, proposals, sender, map_version, time_limits))
    }

    /// Admits and validates each batch of `request`, and adds it to `outcome`.
    async fn build_entries(
        &mut self,
        client: &Client,
        request: ProduceRequest,
        mut admission: Admission,
        context: &BatchContext,
        outcome: &mut ProduceOutcome,
    ) -> ShardEntries {
        let mut entries = ShardEntries::default();
        for (topic_index, topic) in request.topic_data.into_iter().enumerate() {
            for data in topic.partition_data {
                let records = data.records.unwrap_or_default();
                let mut append = PartitionAppend::new(topic_index, data.index, &records);
                let history = match outcome.describe_batch(&append) {
                    Some(batch) => self.retries.record_arrival(batch, client.profile.get_library()),
                    None => RetryHistory::default(),
                };
                append.is_gap_confirmed = history.is_gap_confirmed;
                let destination = (&outcome.topics[topic_index].1, append.partition);
                let preparation = match admission.admit_batch(append.header) {
                    Ok(()) => prepare_batch(client, destination, records, history, context).await,
                    Err(error) => Err(error),
                };
                match preparation {
                    Ok(batch) => entries.add_batch(batch, outcome.partitions.len(), &mut append),
                    Err(error) => append.result = Err(error),
                }
                outcome.partitions.push(append);
            }
        }
        entries
    }

    /// Call it for the outcomes in the order of their requests.
    pub fn finish_request(
        &mut self,
        client: &Client,
        mut outcome: ProduceOutcome,
        output: &mut Output,
        shutdown: &mut Shutdown,
    ) -> io::Result<()> {
        self.window.record_response();
        let partitions = std::mem::take(&mut outcome.partitions);
        let mut builder = ResponseBuilder::new(client, &outcome);
        for mut append in partitions {
            if let Some(batch) = outcome.describe_batch(&append) {
                self.retries.record_result(batch, append.stored_digest, &mut append.result);
            }
            defer_unrecorded_gap(&mut append);
            if append.result.as_ref().is_err_and(|error| error.is(ResponseError::RequestTimedOut)) {
                self.session_id = None;
            }
            if append.result.as_ref().is_err_and(|error| error.is_retriable()) {
                self.interruptions.record_failure();
            }
            builder.add_partition(append);
        }
        builder.record_latency();
        match outcome.is_response_expected {
            true => builder.push_response(output),
            false => builder.signal_refusal(shutdown),
        }
    }
}

/// Completes `outcome`. A refusal for a topic's config stands only once `map_version` is confirmed.
fn wait_for_commits(
    client: &Client,
    mut outcome: ProduceOutcome,
    proposals: SmallVec<[Proposal; 1]>,
    sender: Option<Box<TransactionalSender>>,
    map_version: u64,
    time_limits: (Instant, Duration),
) -> impl Future<Output = ProduceOutcome> + Send + use<> {
    let (access, principal_key) = (client.access.clone(), client.principal.key);
    let refused_principal = (outcome.is_response_expected
        && outcome.partitions.iter().any(|append| append.breaks_topic_config(&outcome.topics)))
    .then(|| Box::new(client.principal.clone()));
    async move {
        if let Some(principal) = refused_principal
            && let Err(error) =
                Box::pin(access.confirmer.confirm_configs(&principal, map_version)).await
        {
            let ProduceOutcome { topics, partitions, .. } = &mut outcome;
            let refused = partitions.iter_mut().filter(|append| append.breaks_topic_config(topics));
            refused.for_each(|append| append.result = Err(error.clone()));
        }
        for proposal in proposals {
            proposal.collect_results((&access, principal_key), &mut outcome, time_limits).await;
        }
        if let Some(sender) = sender {
            Box::pin(sender.record_refusals(&access, &mut outcome)).await;
        }
        outcome
    }
}
