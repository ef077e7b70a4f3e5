//! Serves a connection: its handshake, its moves between pools, and its loop of requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_access::ConnectionSlot;
use forklog_admission::{ForkWork, MemoryUse};
use forklog_api::ADMIN_API_KEY;
use forklog_cluster::TrafficClass;
use forklog_env::{Pool, Stream};
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::wire::OutputBuffer;
use futures::StreamExt;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

use crate::broker::Broker;
use crate::client::Client;
use crate::connection::Connection;
use crate::paced_output::FORK_WRITE_TIMEOUT;

/// librdkafka sends one partition in each request.
const MAX_PIPELINED_REQUESTS: usize = 1024;
/// A ListOffsets request for one partition of the longest name.
const MAX_OVERLAPPING_LOOKUP_SIZE: usize = 320;
const MAX_PIPELINED_BYTES: usize = 16 << 20;
const MAX_BUFFERED_OUTPUT: usize = 64 << 10;
/// After a late request, the connection ends once it has had no request in progress for this long.
const DRAIN_IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// It also ends after this long, since a client can send requests without waiting for any.
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(1);

impl Broker {
    pub fn serve_client(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        remote_address: String,
        catalog_index: u64,
    ) {
        let access = &self.operations.access;
        let Some(slot) = ConnectionSlot::reserve(&access.security) else { return };
        let client = Client {
            broker: self.clone(),
            access: access.clone(),
            principal: access.security.identify_client(""),
            client_id: "".into(),
            remote_address,
            has_production_traffic: false,
            has_fork_traffic: false,
            is_forklog_client: false,
            has_api_versions_0: false,
            is_java_or_kafka_python: false,
            has_produced: false,
            misrouted_lookup_time: None,
            accept_time: Instant::now(),
            late_refusal_flag: Arc::default(),
            reported_loss_time: access.cluster.gossip.get_view().silent_loss_time,
            reported_replay_version: access.cluster.map.load().replay.version,
        };
        // The first request decides the pool, so that agents' connections never reach production.
        let connection = Connection::new(client, catalog_index);
        access.cluster.environment.spawn(Pool::Background, connection.start(stream, slot));
    }
}

impl Connection {
    pub async fn start(mut self, stream: Box<dyn Stream>, slot: ConnectionSlot) {
        match Box::pin(self.perform_handshake(stream, slot)).await {
            Ok(stream) => {
                self.record_handshake();
                self.move_to_pool(stream);
            }
            Err(error) => self.log_end(&error),
        }
    }

    /// Continues the connection on the threads of its class.
    fn move_to_pool(mut self, stream: Box<dyn Stream>) {
        let (access, class) = (self.client.access.clone(), self.client.get_class());
        let pool = if class == TrafficClass::Fork { Pool::Fork } else { Pool::Production };
        access.cluster.environment.clone().spawn(pool, async move {
            let connections = &access.metrics.get_class(class).connections;
            connections.inc();
            let result = async { self.serve(stream.move_to_current_pool()?, class).await }.await;
            connections.dec();
            match result {
                Ok(stream) => self.move_to_pool(stream),
                Err(error) => self.log_end(&error),
            }
        });
    }

    fn log_end(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.client.broker.metrics.malformed_requests.inc();
        }
        tracing::debug!(client_id = &*self.client.client_id, self.client.remote_address, %error, "a connection ended");
    }

    /// Draining ends early if it would hold reserved memory, or delay the responses by a long poll.
    fn is_shutdown_due(&mut self) -> bool {
        if !self.is_draining() {
            return false;
        }
        let now = Instant::now();
        *self.drain_deadline.get_or_insert(now + MAX_DRAIN_DURATION) <= now
            || self.output.len() >= MAX_BUFFERED_OUTPUT
            || self.request_permit.is_some()
            || self.response_permit.is_some()
            || self.next_request.as_ref().is_some_and(|(header, _)| is_long_poll(header))
    }

    fn accept_frame(&mut self, frame: Option<Bytes>) -> io::Result<()> {
        self.next_request = Some(self.decode_frame(frame)?);
        Ok(())
    }

    /// Returns the stream when the connection belongs to another class than `class`.
    async fn serve(
        &mut self,
        stream: Box<dyn Stream>,
        class: TrafficClass,
    ) -> io::Result<Box<dyn Stream>> {
        if self.client.principal.is_agent() {
            self.reserve_memory(0)?;
        }
        let window = stream.get_window_monitor();
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut is_shut_down = false;
        loop {
            if self.is_shutdown_due() {
                self.drain_pipeline().await?;
                self.shutdown_time = Some(Instant::now());
                self.write_response(&mut writer, window, class).await?;
            }
            if self.shutdown_time.is_some() {
                if !std::mem::replace(&mut is_shut_down, true) {
                    // After a move to another pool, it is already shut down.
                    let _ = timeout(FORK_WRITE_TIMEOUT, writer.shutdown()).await?;
                }
                self.output = OutputBuffer::default();
                self.next_request
                    .take_if(|(header, _)| header.request_api_key != ApiKey::Produce as i16);
            }
            let next_key = self.next_request.as_ref().map(|(header, _)| header.request_api_key);
            if next_key.is_some_and(|key| key != ApiKey::Produce as i16) {
                self.release_production_memory();
            }
            let is_misplaced = self.client.get_class() != class;
            if is_misplaced || next_key.is_some_and(|key| Some(key) != self.pipelined_key) {
                self.drain_pipeline().await?;
                match self.request_permit {
                    Some(_) => self.write_with_timeout(&mut writer).await?,
                    None => self.write_response(&mut writer, window, class).await?,
                }
                if self.is_shutdown_due() {
                    continue;
                }
                if is_misplaced {
                    return Ok(reader.unsplit(writer));
                }
            }
            if let Some(work) =
                next_key.filter(|_| class == TrafficClass::Fork).and_then(classify_request)
            {
                let _uses = self.track_fetched_forks();
                Box::pin(self.client.access.admit_fork_work(&self.client.principal, work)).await;
            }
            // An administration request checks for itself, since some work without a current map.
            if next_key.is_some_and(|key| key != ADMIN_API_KEY) {
                self.client.check_principal().await?;
            }
            match self.next_request.take() {
                Some((header, body)) if header.request_api_key == ApiKey::Produce as i16 => {
                    let size = body.len();
                    let append = self.start_produce(header, body).await?;
                    // The write cache now accounts for it, and a stalled shard must not block others.
                    self.request_permit
                        .take_if(|permit| permit.memory_use == MemoryUse::ProductionRequest);
                    self.push_request(ApiKey::Produce, size, append);
                }
                Some((header, body)) if header.request_api_key == ApiKey::CreateTopics as i16 => {
                    self.start_creation(header, body).await?;
                }
                Some((header, body)) if header.request_api_key == ApiKey::DeleteTopics as i16 => {
                    self.start_deletion(header, body).await?;
                }
                Some((header, body))
                    if header.request_api_key == ApiKey::ListOffsets as i16
                        && class == TrafficClass::Fork
                        && !self.client.is_aiokafka_lookup(header.request_api_version)
                        && body.len() <= MAX_OVERLAPPING_LOOKUP_SIZE =>
                {
                    Box::pin(self.start_offset_lookup(header, body)).await?;
                }
                Some((header, body)) => {
                    if self.pipelined_key.is_some() {
                        self.drain_pipeline().await?;
                    }
                    // It can drop a fork that the next request names.
                    self.produce_state.forget_targets();
                    let permit = self.request_permit.take().filter(|_| !is_long_poll(&header));
                    self.detect_abandonment(&header, &body, &mut reader).await;
                    self.handle_request(header, body).await?;
                    drop(permit);
                    self.record_response();
                    self.write_response(&mut writer, window, class).await?;
                }
                None if self.client.principal.is_agent()
                    && self.output.len() >= MAX_BUFFERED_OUTPUT
                    && self.request_permit.is_none() =>
                {
                    self.drain_pipeline().await?;
                    self.write_response(&mut writer, window, class).await?;
                }
                None => {}
            }
            if self.is_shutdown_due() {
                continue;
            }
            if !self.frames.has_buffered_frame() {
                self.produce_state.forget_targets();
            }
            let has_capacity = self.pipeline.len().max(self.pipelined_names.len())
                < MAX_PIPELINED_REQUESTS
                && self.pipelined_bytes < MAX_PIPELINED_BYTES
                && self.output.len() < MAX_BUFFERED_OUTPUT;
            // Only reading a frame enforces the timeout on the memory that it holds.
            let may_read = has_capacity || self.request_permit.is_some();
            if self.client.get_class() != class {
                continue;
            }
            let is_draining = self.is_draining();
            tokio::select! {
                biased;
                // Polling an empty pipeline costs each fetch a cache miss.
                Some(outcome) = self.pipeline.next(), if !self.pipeline.is_empty() => self.finish_request(outcome)?,
                result = self.output.write_to(&mut writer), if !self.output.is_empty() && !is_draining => result?,
                frame = self.client.read_frame(&mut self.frames, &mut self.origin_tracker, &mut self.request_permit, &mut reader), if may_read => {
                    if let Err(error) = frame.and_then(|frame| self.accept_frame(frame)) {
                        self.request_permit = None;
                        // A client that has closed only its own direction still gets its responses.
                        self.drain_pipeline().await?;
                        self.write_with_timeout(&mut writer).await?;
                        return Err(error);
                    }
                }
                () = async { Box::pin(sleep(DRAIN_IDLE_TIMEOUT)).await }, if is_draining && self.pipeline.is_empty() => {
                    self.drain_deadline = Some(Instant::now());
                }
            }
        }
    }

    async fn write_with_timeout(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        timeout(FORK_WRITE_TIMEOUT, self.output.write_to(writer)).await?
    }
}

/// The client chooses how long such a request takes, so it must not keep others from request memory.
fn is_long_poll(header: &RequestHeader) -> bool {
    let key = ApiKey::try_from(header.request_api_key);
    matches!(key, Ok(ApiKey::Fetch | ApiKey::JoinGroup | ApiKey::SyncGroup))
}

/// An append is admitted by its size, once it is validated. Each further entry of a request that
/// creates or deletes is admitted when it starts.
fn classify_request(api_key: i16) -> Option<ForkWork> {
    match ApiKey::try_from(api_key) {
        Ok(ApiKey::Produce) => None,
        Ok(ApiKey::CreateTopics | ApiKey::DeleteTopics) => Some(ForkWork::CatalogChange),
        _ => Some(ForkWork::Request),
    }
}
