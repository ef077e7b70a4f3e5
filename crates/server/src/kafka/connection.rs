//! One client connection. Consecutive Produce, CreateTopics or DeleteTopics requests overlap their
//! commits; any other request waits for the earlier responses, so a connection holds one large
//! response at most.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use forklog_core::catalog::CatalogTime;
use forklog_env::{HashSet, Pool, Stream};
use forklog_groups::ConnectionLogs;
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::protocol::protocol::Decodable;
use forklog_kafka::wire::{FrameReader, OutputBuffer, decode_request, decode_request_header};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;

use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, timeout};

use super::fetch::FetchSession;
use super::paced_output::FORK_WRITE_TIMEOUT;
use super::produce::{ProduceOutcome, ProduceState};
use super::topic_pipeline::TopicOutcome;
use super::{Broker, Client};
use crate::forks::ForkWork;
use crate::late_requests::OriginTracker;
use crate::memory::{ConnectionMemory, MemoryPermit, MemoryUse};
use crate::node::TrafficClass;
use crate::security::ConnectionSlot;

pub(super) const MAX_REQUEST_SIZE: usize = 64 << 20;
/// librdkafka sends one partition in each request.
const MAX_PIPELINED_REQUESTS: usize = 1024;
const MAX_PIPELINED_BYTES: usize = 16 << 20;
const MAX_BUFFERED_OUTPUT: usize = 64 << 10;

pub(super) enum Outcome {
    Produce(ProduceOutcome),
    Topics(TopicOutcome),
}

pub(super) struct Connection {
    pub broker: Arc<Broker>,
    pub client: Client,
    pub output: OutputBuffer,
    pub fetch_session: FetchSession,
    pub group_logs: Arc<ConnectionLogs>,
    pub produce_state: ProduceState,
    /// When the node shut down its own direction, to signal a refusal with `acks=0`.
    pub shutdown_time: Option<Instant>,
    /// The memory that `output` holds.
    pub response_permit: Option<MemoryPermit>,
    /// The largest batch that the last reads from segments returned.
    pub max_read_batch_bytes: Option<usize>,
    pub frames: FrameReader,
    pub origin_tracker: OriginTracker,
    /// The memory that the frame being read, or `next_request`, holds.
    pub request_permit: Option<MemoryPermit>,
    memory: ConnectionMemory,
    /// Requests of one API key, whose commits overlap.
    pipeline: FuturesOrdered<BoxFuture<'static, Outcome>>,
    /// The size of each request in `pipeline`, and its memory.
    request_sizes: VecDeque<(usize, Option<MemoryPermit>)>,
    pipelined_key: Option<i16>,
    /// The topics and forks that `pipeline` is creating or deleting.
    pub pipelined_names: HashSet<String>,
    pipelined_bytes: usize,
    /// A request that was read on another pool.
    pub next_request: Option<(RequestHeader, Bytes)>,
}

impl Connection {
    pub fn new(broker: Arc<Broker>, client: Client, min_connect_time: CatalogTime) -> Self {
        Self {
            origin_tracker: OriginTracker::new(&client.node.environment, min_connect_time),
            broker,
            request_permit: None,
            memory: ConnectionMemory::new(client.node.clone()),
            client,
            output: OutputBuffer::default(),
            fetch_session: FetchSession::default(),
            group_logs: Arc::default(),
            produce_state: ProduceState::default(),
            shutdown_time: None,
            response_permit: None,
            max_read_batch_bytes: None,
            frames: FrameReader::new(MAX_REQUEST_SIZE),
            pipeline: FuturesOrdered::new(),
            request_sizes: VecDeque::new(),
            pipelined_key: None,
            pipelined_names: HashSet::default(),
            pipelined_bytes: 0,
            next_request: None,
        }
    }

    pub async fn start(mut self, stream: Box<dyn Stream>, slot: ConnectionSlot) {
        match Box::pin(self.perform_handshake(stream, slot)).await {
            Ok(stream) => self.move_to_pool(stream),
            Err(error) => self.log_end(&error),
        }
    }

    /// Continues the connection on the threads of its class.
    fn move_to_pool(mut self, stream: Box<dyn Stream>) {
        let (node, class) = (self.client.node.clone(), self.client.get_class());
        let pool = if class == TrafficClass::Fork { Pool::Fork } else { Pool::Production };
        node.environment.clone().spawn(pool, async move {
            let connections = &node.metrics.get_class(class).connections;
            connections.inc();
            let result = async { self.serve(stream.move_to_current_pool()?, class).await }.await;
            connections.dec();
            match result {
                Ok(stream) => self.move_to_pool(stream),
                Err(error) => self.log_end(&error),
            }
        });
    }

    /// Call it for a fork connection whose fetch session has `partition_count` partitions.
    pub(super) fn reserve_memory(&mut self, partition_count: usize) -> io::Result<()> {
        let result = self.memory.reserve_partitions(partition_count);
        result.map_err(|reason| self.client.refuse_connection(reason))
    }

    /// Call it before a request that has been read may wait for fork work.
    pub(super) fn release_production_memory(&mut self) {
        self.request_permit
            .take_if(|permit| permit.memory_use.get_class() == TrafficClass::Production);
    }

    fn log_end(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.client.node.metrics.malformed_requests.inc();
        }
        tracing::debug!(client_id = &*self.client.client_id, self.client.remote_address, %error, "a connection ended");
    }

    pub(super) fn decode_frame(
        &mut self,
        frame: Option<Bytes>,
    ) -> io::Result<(RequestHeader, Bytes)> {
        let mut frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
        let header = decode_request_header(&mut frame).map_err(create_protocol_error)?;
        self.client.set_client_id(header.client_id.as_deref().unwrap_or_default());
        self.client.principal.attempt.origin = Some(self.origin_tracker.get_origin());
        Ok((header, frame))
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
        let (mut reader, mut writer) = tokio::io::split(stream);
        let mut is_shut_down = false;
        loop {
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
                    Some(_) => {
                        timeout(FORK_WRITE_TIMEOUT, self.output.write_to(&mut writer)).await??
                    }
                    None => self.output.write_to(&mut writer).await?,
                }
                if is_misplaced {
                    return Ok(reader.unsplit(writer));
                }
            }
            if let Some(work) =
                next_key.filter(|_| class == TrafficClass::Fork).and_then(classify_request)
            {
                let _uses = self.track_fetched_forks();
                Box::pin(self.client.node.admit_fork_work(&self.client.principal, work)).await;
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
                Some((header, body)) => {
                    // It can drop a fork that the next request names.
                    self.produce_state.forget_targets();
                    let permit = self.request_permit.take().filter(|_| !is_long_poll(&header));
                    self.handle_request(header, body).await?;
                    drop(permit);
                    self.origin_tracker.record_response(&self.client.node);
                    self.write_response(&mut writer, class).await?;
                }
                None => {}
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
            tokio::select! {
                biased;
                // Polling an empty pipeline costs each fetch a cache miss.
                Some(outcome) = self.pipeline.next(), if !self.pipeline.is_empty() => self.finish_request(outcome)?,
                result = self.output.write_to(&mut writer), if !self.output.is_empty() => result?,
                frame = self.client.read_frame(&mut self.frames, &mut self.origin_tracker, &mut self.request_permit, &mut reader), if may_read => {
                    if let Err(error) = frame.and_then(|frame| self.accept_frame(frame)) {
                        self.request_permit = None;
                        // A client that has closed only its own direction still gets its responses.
                        self.drain_pipeline().await?;
                        timeout(FORK_WRITE_TIMEOUT, self.output.write_to(&mut writer)).await??;
                        return Err(error);
                    }
                }
                Some(log_id) = self.fetch_session.wait_for_lost_log() => self.announce_lost_log(log_id),
            }
        }
    }

    pub fn push_request(&mut self, key: ApiKey, size: usize, outcome: BoxFuture<'static, Outcome>) {
        (self.pipelined_key, self.pipelined_bytes) =
            (Some(key as i16), self.pipelined_bytes + size);
        self.request_sizes.push_back((size, self.request_permit.take()));
        self.pipeline.push_back(outcome);
    }

    pub async fn drain_pipeline(&mut self) -> io::Result<()> {
        while let Some(outcome) = self.pipeline.next().await {
            self.finish_request(outcome)?;
        }
        self.pipelined_key = None;
        Ok(())
    }

    fn finish_request(&mut self, outcome: Outcome) -> io::Result<()> {
        self.pipelined_bytes -= self.request_sizes.pop_front().expect("each request has a size").0;
        self.origin_tracker.record_response(&self.client.node);
        match outcome {
            Outcome::Produce(outcome) => self.finish_produce(outcome),
            Outcome::Topics(outcome) => self.finish_topic_request(outcome),
        }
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

pub(super) fn decode_supported<T: Decodable>(
    key: ApiKey,
    header: &RequestHeader,
    mut body: Bytes,
) -> io::Result<T> {
    let version = header.request_api_version;
    if !super::versions::is_supported(key, version) {
        return Err(create_protocol_error(format!("unsupported {key:?} version {version}")));
    }
    decode_request(&mut body, version).map_err(create_protocol_error)
}

pub(super) fn create_protocol_error(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}
