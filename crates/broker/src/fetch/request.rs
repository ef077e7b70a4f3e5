//! Fetch: long polling over a connection's session.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use forklog_admission::{ConnectionMemory, MemoryPermit};
use forklog_cluster::TrafficClass;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::FetchRequest;
use forklog_kafka::wire::{decode_request, encode_fetch_response};
use forklog_logs::{FetchContext, UseGuard};
use futures::future::RemoteHandle;
use tokio::time::{Instant, sleep_until};

use super::admission::{admit_wide_response, choose_production_response_bytes, release_if_delayed};
use super::confirmation::{confirm_reached_ends, confirm_watched_slots};
use super::dirty_slots::{read_dirty_slots, repeat_pass, requeue_slots};
use super::followers::renew_follower_tokens;
use super::forks::{
    has_fork_records, reauthorize_contents, report_stopped_forks, track_fetched_forks,
};
use super::read_ahead::{choose_fork_response_bytes, start_read_ahead};
use super::redirects::redirect_slots;
use super::replays::ReplayProgress;
use super::response::encode_fetch;
use super::session::FetchSession;
use super::session_memory::{MAX_CONTENDED_WAIT, SessionMemory};
use super::sources::resolve_session_topics;
use super::workers::read_planned_batches;
use crate::client::Client;
use crate::decoding::create_protocol_error;
use crate::transport::Output;

const MAX_WAIT: Duration = Duration::from_secs(30);
/// Slots that have records are not watched, so a wait for `min_bytes` polls.
const MIN_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The state of a connection's Fetch requests. All of it but `session` outlives a new fetch session.
pub(crate) struct Fetcher {
    session: FetchSession,
    memory: ConnectionMemory,
    pub session_memory: SessionMemory,
    replay: ReplayProgress,
    /// The largest batch that the last reads from segments returned.
    max_read_batch_bytes: Option<usize>,
    /// Dropping it cancels the task.
    read_ahead: Option<RemoteHandle<()>>,
    /// From `FetchCoalescer::record_response`.
    next_response_time: Option<Instant>,
}

impl Fetcher {
    pub fn new(client: &Client) -> Self {
        Self {
            session: FetchSession::default(),
            memory: ConnectionMemory::new(client.access.admission.memory.clone()),
            session_memory: SessionMemory::new(client.access.admission.memory.clone()),
            replay: ReplayProgress::default(),
            max_read_batch_bytes: None,
            read_ahead: None,
            next_response_time: None,
        }
    }

    /// Call it for a fork connection whose fetch session has `partition_count` partitions.
    pub fn reserve_memory(&mut self, client: &Client, partition_count: usize) -> io::Result<()> {
        let result = self.memory.reserve_partitions(partition_count);
        result.map_err(|reason| client.refuse_for_memory(reason))
    }

    /// The session's forks are in use until the guards are dropped.
    pub fn track_forks(&self, client: &Client) -> Vec<UseGuard> {
        track_fetched_forks(client, &self.session)
    }

    /// Call it only between fetches.
    pub fn release_contended_session(&mut self) {
        if self.session_memory.is_contended() {
            self.drop_session();
        }
    }

    fn drop_session(&mut self) {
        self.session = FetchSession::default();
        self.session_memory.release_bytes();
    }

    /// Applies the request in `body` to the session, and returns it with whether it is a full one.
    /// If production's sessions have no room, a full request waits in its encoded form.
    async fn update_session(
        &mut self,
        client: &Client,
        version: i16,
        (body, _body_permit): (Bytes, Option<MemoryPermit>),
    ) -> io::Result<Result<(FetchRequest, bool), ResponseError>> {
        let environment = &client.access.cluster.environment;
        let create_id = || (environment.generate_random_u64() >> 33) as i32 | 1;
        let mut is_reserved = false;
        loop {
            let request: FetchRequest =
                decode_request(&mut body.clone(), version).map_err(create_protocol_error)?;
            let is_full = match self.session.update(&request, version, create_id) {
                Ok(is_full) => is_full,
                Err(error) => return Ok(Err(error)),
            };
            let partition_count = match client.get_class() {
                TrafficClass::Production => self.session.count_partitions(),
                TrafficClass::Fork => {
                    self.reserve_memory(client, self.session.count_partitions())?;
                    0
                }
            };
            if is_reserved || self.session_memory.try_resize(partition_count) {
                return Ok(Ok((request, is_full)));
            }
            drop(request);
            self.drop_session();
            if !is_full {
                return Ok(Err(ResponseError::FetchSessionIdNotFound));
            }
            Box::pin(self.session_memory.reserve_partitions(client.principal.key, partition_count))
                .await;
            is_reserved = true;
        }
    }

    /// `request` is the encoded request with its memory.
    pub async fn handle_fetch(
        &mut self,
        client: &mut Client,
        (correlation_id, version): (i32, i16),
        request: (Bytes, Option<MemoryPermit>),
        output: &mut Output,
    ) -> io::Result<()> {
        let (request, is_full) = match self.update_session(client, version, request).await? {
            Ok(update) => update,
            Err(error) => {
                encode_fetch_response(
                    &mut output.buffer,
                    correlation_id,
                    version,
                    error.code(),
                    0,
                    &[],
                    &[],
                );
                return Ok(());
            }
        };
        self.session.check_name_bytes().map_err(create_protocol_error)?;
        let start_time = Instant::now();
        let mut deadline =
            start_time + Duration::from_millis(request.max_wait_ms.max(0) as u64).min(MAX_WAIT);
        let (requested_bytes, mut min_bytes) =
            (request.max_bytes.max(0) as usize, request.min_bytes.max(0) as usize);
        self.session.redirects.record_request(client, version, &request.rack_id);
        drop(request);
        let pool_class = client.get_class();
        let ticket = client.access.reader.create_ticket();
        resolve_session_topics(client, &mut self.session).await;
        let _uses = self.track_forks(client);
        if client.get_class() == TrafficClass::Fork {
            self.reserve_memory(client, self.session.count_partitions())?;
        }
        let (session, environment) = (&mut self.session, &client.access.cluster.environment);
        let mut max_bytes = requested_bytes.min(match client.get_class() {
            TrafficClass::Production => choose_production_response_bytes(client),
            TrafficClass::Fork => choose_fork_response_bytes(client, session),
        });

        if !session.follower_tokens.is_empty() {
            Box::pin(renew_follower_tokens(client, session)).await;
        }
        // Batches that are pushed meanwhile wake no task.
        if let Some(time) = self.next_response_time.take().map(|time| time.min(deadline))
            && time > start_time
        {
            sleep_until(time).await;
        }
        session.check_leases(environment);
        session.check_change_flags();
        session.order_dirty_slots(is_full, max_bytes < requested_bytes);
        let mut context = FetchContext {
            subscriber: session.subscriber.clone(),
            remaining_bytes: max_bytes,
            is_response_empty: true,
            ticket,
            is_final: false,
            isolation: session.isolation,
        };
        let mut pass = read_dirty_slots(client, session, context.clone()).await;
        if redirect_slots(client, session, &mut pass, start_time) {
            min_bytes = 0;
        }
        loop {
            let mut has_waited = false;
            while pass.byte_count < min_bytes.min(max_bytes.max(1)) && !pass.has_failure_or_surplus
            {
                if self.session_memory.is_contended() {
                    deadline = deadline.min(start_time + MAX_CONTENDED_WAIT);
                }
                if pass.byte_count > 0 {
                    if Instant::now() >= deadline {
                        break;
                    }
                    sleep_until(deadline.min(Instant::now() + MIN_BYTES_POLL_INTERVAL)).await;
                } else if session.has_only_delayed_slots() {
                    Box::pin(session.wait_for_delayed_reads(environment, deadline, &mut pass))
                        .await;
                } else if session.dirty_slots.is_empty() {
                    has_waited |= Instant::now() < deadline;
                    let change = tokio::select! {
                        biased;
                        change = session.wait_for_change(deadline) => change,
                        () = client.access.cluster.wait_for_shortened_poll(start_time),
                            if pool_class == TrafficClass::Production =>
                        {
                            deadline = Instant::now();
                            None
                        }
                        () = self.session_memory.wait_for_contention() => {
                            deadline = Instant::now();
                            None
                        }
                    };
                    match change {
                        Some(change) => session.accept_change(change),
                        _ if std::mem::take(&mut has_waited) => {
                            // After a wait that is longer than a lease, a valid lease shows a quorum
                            // round since the request, even if this machine's clocks were frozen before.
                            session.check_leases(environment);
                        }
                        _ => break,
                    }
                }
                pass = repeat_pass(client, session, pass, context.clone()).await;
            }
            if let Some(ticket) = ticket
                && Box::pin(confirm_watched_slots(client, session, ticket)).await
            {
                context.is_final = true;
                pass = repeat_pass(client, session, pass, context.clone()).await;
            }
            if [pool_class, client.get_class()] == [TrafficClass::Fork; 2]
                && !Box::pin(self.replay.wait_for_turn(client, &pass, &mut output.replay_turn))
                    .await
            {
                // After an error a client asks for metadata, and it can take an empty response for the
                // end of the log. So a replay that still waits gets one batch.
                (max_bytes, context.remaining_bytes, context.is_final) = (1, 1, true);
                pass = Box::pin(repeat_pass(client, session, pass, context.clone())).await;
            }
            let (max_batch_bytes, permit) = (&mut self.max_read_batch_bytes, &mut output.permit);
            read_planned_batches(client, session, &mut pass, max_bytes, max_batch_bytes, permit)
                .await;
            if !release_if_delayed(output, &pass) {
                break;
            }
            // With `min_bytes` of 0, the next pass would not wait for the delayed reads.
            (min_bytes, context.is_final) = (min_bytes.max(1), false);
            pass = Box::pin(repeat_pass(client, session, pass, context.clone())).await;
        }
        let entry_count = if is_full { session.full_request.len() } else { pass.contents.len() };
        admit_wide_response(client, entry_count, &mut output.permit).await;
        if ticket.is_some() {
            Box::pin(confirm_reached_ends(client, session, &mut pass)).await;
        }
        if has_fork_records(client, session, &pass) {
            Box::pin(reauthorize_contents(client, session, &mut pass)).await;
        }
        client.check_principal().await?;
        session.sent_bytes += pass.byte_count;
        self.session_memory.record_response(pass.byte_count);
        if pool_class == TrafficClass::Production
            && pass.byte_count > 0
            && !pass.has_failure_or_surplus
        {
            self.next_response_time =
                client.broker.coalescer.record_response(pass.count_batches(), Instant::now());
        }
        requeue_slots(session, &pass.contents);
        report_stopped_forks(client, session, &mut pass);
        let (replay, buffer) = (&mut self.replay, &mut output.buffer);
        encode_fetch(
            client,
            session,
            replay,
            (correlation_id, version),
            is_full,
            pass.contents,
            buffer,
        );
        self.read_ahead = None;
        if pass.has_failure_or_surplus && pool_class == TrafficClass::Fork {
            self.read_ahead = start_read_ahead(client, session, max_bytes);
        }
        Ok(())
    }
}
