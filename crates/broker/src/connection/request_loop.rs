//! Serves a connection: its handshake, its moves between pools, and its loop of requests.

use std::io;
use std::sync::Arc;

use forklog_access::{AnonymousConnection, ConnectionSlot};
use forklog_admission::{ForkWork, MemoryUse};
use forklog_api::ADMIN_API_KEY;
use forklog_cluster::TrafficClass;
use forklog_env::{Pool, Stream};
use forklog_kafka::protocol::messages::{
    ApiKey, CreateTopicsRequest, DeleteTopicsRequest, ListOffsetsRequest,
};
use forklog_kafka::wire::OutputBuffer;
use futures::future::OptionFuture;
use tokio::io::AsyncWriteExt;
use tokio::time::{sleep, timeout};

use super::Connection;
use crate::abandoned_requests::detect_abandonment;
use crate::broker::Broker;
use crate::client::Client;
use crate::handshake::Handshake;
use crate::named_controller::watch_named_controller;
use crate::transport::{
    DRAIN_IDLE_TIMEOUT, FORK_WRITE_TIMEOUT, MAX_PIPELINED_REQUESTS, RawRequest,
};

/// A ListOffsets request for one partition of the longest name.
const MAX_OVERLAPPING_LOOKUP_SIZE: usize = 320;
const MAX_BUFFERED_OUTPUT: usize = 64 << 10;

impl Broker {
    pub fn serve_client(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        remote_address: String,
        catalog_index: u64,
    ) {
        let access = &self.operations.access;
        let Some((slot, anonymous)) = ConnectionSlot::reserve(&access.security) else { return };
        let client = Client::new(self.clone(), remote_address);
        // The first request decides the pool, so that agents' connections never reach production.
        let connection = Connection::new(client, catalog_index);
        access
            .cluster
            .environment
            .spawn(Pool::Background, connection.start(stream, slot, anonymous));
    }
}

impl Connection {
    async fn start(
        mut self,
        stream: Box<dyn Stream>,
        slot: ConnectionSlot,
        anonymous: Option<AnonymousConnection>,
    ) {
        let Self { client, reader, output, .. } = &mut self;
        let handshake = Box::pin(Handshake { client, reader, output }.perform(stream, slot));
        let result = match anonymous {
            Some(anonymous) => (anonymous.run_until_evicted(handshake).await)
                .filter(|_| anonymous.prevent_eviction())
                .unwrap_or_else(|| Err(io::Error::other("it was evicted before it authenticated"))),
            None => handshake.await,
        };
        match result {
            Ok((stream, first_request)) => {
                self.next_request = first_request;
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
        self.shutdown.is_draining(&self.client)
            && (self.shutdown.check_drain_deadline()
                || self.output.buffer.len() >= MAX_BUFFERED_OUTPUT
                || self.reader.permit.is_some()
                || self.output.permit.is_some()
                || self.next_request.as_ref().is_some_and(is_long_poll))
    }

    /// Returns the stream when the connection belongs to another class than `class`.
    async fn serve(
        &mut self,
        stream: Box<dyn Stream>,
        class: TrafficClass,
    ) -> io::Result<Box<dyn Stream>> {
        if self.client.principal.is_agent() {
            self.fetcher.reserve_memory(&self.client, 0)?;
        }
        let window = stream.get_window_monitor();
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut is_shut_down = false;
        loop {
            if self.is_shutdown_due() {
                self.drain_pipeline().await?;
                self.shutdown.start();
                self.write_responses(&mut writer, window, class).await?;
            }
            if self.shutdown.has_started() {
                if !std::mem::replace(&mut is_shut_down, true) {
                    // After a move to another pool, it is already shut down.
                    let _ = timeout(FORK_WRITE_TIMEOUT, writer.shutdown()).await?;
                }
                self.output.buffer = OutputBuffer::default();
                self.next_request.take_if(|request| !request.has_key(ApiKey::Produce));
            }
            let next_key = self.next_request.as_ref().map(|request| request.header.request_api_key);
            if next_key.is_some_and(|key| key != ApiKey::Produce as i16) {
                self.reader.release_production_memory();
            }
            let is_misplaced = self.client.get_class() != class;
            if is_misplaced || next_key.is_some_and(|key| Some(key) != self.pipeline.get_api_key())
            {
                self.drain_pipeline().await?;
                match self.reader.permit {
                    Some(_) => self.output.write_with_timeout(&mut writer).await?,
                    None => self.write_responses(&mut writer, window, class).await?,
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
                let _uses = self.fetcher.track_forks(&self.client);
                Box::pin(self.client.access.admit_fork_work(&self.client.principal, work)).await;
            }
            match next_key {
                // An administration request checks for itself, since some work without a current map.
                None | Some(ADMIN_API_KEY) => {}
                // It precedes such a request.
                Some(key) if key == ApiKey::DescribeCluster as i16 => {
                    let Client { principal, access, .. } = &self.client;
                    let result = principal.check_unchanged(&access.cluster);
                    result.map_err(|error| io::Error::other(error.message))?;
                }
                Some(_) => self.client.check_principal().await?,
            }
            match self.next_request.take() {
                Some(request) if request.has_key(ApiKey::Produce) => {
                    self.start_produce(request).await?
                }
                Some(request) if request.has_key(ApiKey::CreateTopics) => {
                    self.start_topic_request::<CreateTopicsRequest>(request).await?;
                }
                Some(request) if request.has_key(ApiKey::DeleteTopics) => {
                    self.start_topic_request::<DeleteTopicsRequest>(request).await?;
                }
                Some(request)
                    if request.has_key(ApiKey::ListOffsets)
                        && class == TrafficClass::Fork
                        && !self
                            .client
                            .profile
                            .is_aiokafka_lookup(request.header.request_api_version)
                        && request.body.len() <= MAX_OVERLAPPING_LOOKUP_SIZE =>
                {
                    Box::pin(self.start_topic_request::<ListOffsetsRequest>(request)).await?;
                }
                Some(request) => {
                    if self.pipeline.get_api_key().is_some() {
                        self.drain_pipeline().await?;
                    }
                    // It can drop a fork that the next request names.
                    self.produce_session.forget_targets();
                    let permit = (self.reader.permit)
                        .take_if(|permit| permit.memory_use != MemoryUse::FetchRequest)
                        .filter(|_| !is_long_poll(&request));
                    detect_abandonment(&request, &mut self.reader, &mut reader, &self.group_flags)
                        .await;
                    self.handle_request(request).await?;
                    drop(permit);
                    self.record_response();
                    self.write_responses(&mut writer, window, class).await?;
                }
                None if self.client.principal.is_agent()
                    && self.output.buffer.len() >= MAX_BUFFERED_OUTPUT
                    && self.reader.permit.is_none() =>
                {
                    self.drain_pipeline().await?;
                    self.write_responses(&mut writer, window, class).await?;
                }
                None => {}
            }
            if self.is_shutdown_due() {
                continue;
            }
            if !self.reader.has_buffered_request() {
                self.produce_session.forget_targets();
            }
            let has_capacity = self.pipeline.has_capacity()
                && self.pending_names.count_names() < MAX_PIPELINED_REQUESTS
                && self.output.buffer.len() < MAX_BUFFERED_OUTPUT;
            // Only reading a frame enforces the timeout on the memory that it holds.
            let may_read = has_capacity || self.reader.permit.is_some();
            if self.client.get_class() != class {
                continue;
            }
            let is_draining = self.shutdown.is_draining(&self.client);
            let expects_offsets = self.transaction_session.expected_offsets.is_some();
            let is_idle = self.pipeline.is_empty() && self.output.buffer.is_empty();
            self.fetcher.release_contended_session();
            self.reader.reserved_fetch_size =
                self.fetcher.session_memory.get_reserved_request_size();
            let controller_loss = is_idle.then(|| watch_named_controller(&self.client)).flatten();
            tokio::select! {
                biased;
                // Polling an empty pipeline costs each fetch a cache miss.
                Some(outcome) = self.pipeline.wait_for_outcome(), if !self.pipeline.is_empty() => self.finish_request(outcome)?,
                result = self.output.buffer.write_to(&mut writer), if !self.output.buffer.is_empty() && !is_draining => result?,
                result = self.reader.read_request(&mut self.client, &mut reader), if may_read => {
                    if let Err(error) = result.map(|request| self.next_request = Some(request)) {
                        self.reader.permit = None;
                        // A client that has closed only its own direction still gets its responses.
                        self.drain_pipeline().await?;
                        self.output.write_with_timeout(&mut writer).await?;
                        return Err(error);
                    }
                }
                result = self.transaction_session.check_expected_offsets(), if expects_offsets => result?,
                () = self.fetcher.session_memory.wait_for_contention() => {}
                Some(error) = OptionFuture::from(controller_loss) => return Err(error),
                () = async { Box::pin(sleep(DRAIN_IDLE_TIMEOUT)).await }, if is_draining && self.pipeline.is_empty() => {
                    self.shutdown.end_draining();
                }
            }
        }
    }
}

/// The client chooses how long such a request takes, so it must not keep others from request memory.
fn is_long_poll(request: &RawRequest) -> bool {
    let key = ApiKey::try_from(request.header.request_api_key);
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
