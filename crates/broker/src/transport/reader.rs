//! Reads a connection's requests. A large request stays in the socket until the node has memory for
//! it, so a backlog waits in its clients. It reserves its whole size only after its first half has
//! arrived, so a stalled client holds memory in proportion to what it has sent.

use std::io;

use bytes::{Buf, Bytes};
use forklog_access::OriginTracker;
use forklog_admission::{
    BytePermit, MAX_UNRESERVED_BYTES, MIN_PROGRESS_BYTES, MemoryPermit, MemoryUse,
};
use forklog_cluster::TrafficClass;
use forklog_env::Environment;
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::wire::{FrameReader, decode_request_header};
use forklog_logs::FORK_WORK_TIMEOUT;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::time::{Instant, timeout};

use crate::client::Client;
use crate::decoding::create_protocol_error;

pub(crate) const MAX_REQUEST_SIZE: usize = 64 << 20;
/// Twice the default limit of librdkafka and the Java client.
const MIN_LARGE_REQUEST_SIZE: usize = 2 << 20;
/// A partition takes as few as 4 bytes in an offset request, and many more once that is decoded.
const OFFSET_REQUEST_FACTOR: usize = 16;
/// The API key, its version, the correlation ID and the length of the client ID.
const FIXED_HEADER_SIZE: usize = 10;

pub(crate) struct RawRequest {
    pub header: RequestHeader,
    pub body: Bytes,
}

impl RawRequest {
    pub fn has_key(&self, key: ApiKey) -> bool {
        self.header.request_api_key == key as i16
    }
}

pub(crate) struct RequestReader {
    frames: FrameReader,
    pub origin_tracker: OriginTracker,
    /// The memory of the frame that is being read, until it has `permit`.
    start_permits: Vec<BytePermit>,
    /// The memory of the frame that is being read, or of the last one until its request starts.
    pub permit: Option<MemoryPermit>,
    /// The connection's fetch session has reserved the memory of a Fetch request up to this size.
    pub reserved_fetch_size: usize,
}

impl RequestReader {
    /// `catalog_index` is from before the connection.
    pub fn new(environment: &Environment, catalog_index: u64) -> Self {
        Self {
            frames: FrameReader::new(MAX_REQUEST_SIZE),
            origin_tracker: OriginTracker::new(environment, catalog_index),
            start_permits: Vec::new(),
            permit: None,
            reserved_fetch_size: 0,
        }
    }

    pub fn set_max_request_size(&mut self, max_size: usize) {
        self.frames.set_max_frame_size(max_size);
    }

    /// Call it before the response is written.
    pub fn record_response(&mut self, client: &Client) {
        self.origin_tracker.record_response(client.access.cluster.get_catalog_index());
    }

    /// Call it before a request that has been read may wait for fork work. A fetch releases its
    /// memory itself, and an offset request keeps it until its response is encoded.
    pub fn release_production_memory(&mut self) {
        self.permit.take_if(|MemoryPermit { memory_use, .. }| {
            memory_use.get_class() == TrafficClass::Production
                && !matches!(memory_use, MemoryUse::FetchRequest | MemoryUse::OffsetRequest)
        });
    }

    pub fn has_buffered_request(&self) -> bool {
        self.frames.has_buffered_frame()
    }

    /// Waits for the start of the next frame, or for the end of `stream`.
    pub async fn is_at_end(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> bool {
        !matches!(self.frames.peek_frame_size(stream).await, Ok(Some(_)))
    }

    /// Takes the client ID from the header of a large frame, so that its sender's budget pays for it.
    pub async fn peek_client_id(
        &mut self,
        client: &mut Client,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        let frames = &mut self.frames;
        let peek = async {
            if frames.peek_frame_size(stream).await?.is_some_and(|size| size > MAX_UNRESERVED_BYTES)
            {
                let header = frames.peek_frame_start(stream, FIXED_HEADER_SIZE).await?;
                let length = (&header[FIXED_HEADER_SIZE - 2..]).get_i16().max(0) as usize;
                let header_size = (FIXED_HEADER_SIZE + length).min(MAX_UNRESERVED_BYTES);
                let header = frames.peek_frame_start(stream, header_size).await?;
                client.set_client_id(
                    str::from_utf8(&header[FIXED_HEADER_SIZE..]).unwrap_or_default(),
                );
            }
            Ok(())
        };
        self.origin_tracker.observe_read(peek).await
    }

    /// Reads a frame without a request header. It reserves no memory.
    pub async fn read_frame(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
        Ok(self.frames.read_frame(stream).await?.ok_or(io::ErrorKind::UnexpectedEof)?)
    }

    /// Cancel-safe. It sets the request's client ID and origin in `client`.
    pub async fn read_request(
        &mut self,
        client: &mut Client,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<RawRequest> {
        let Self { frames, origin_tracker, start_permits, permit, reserved_fetch_size } = self;
        // A wait for memory does not show that the socket is empty, so the tracker does not see it.
        let frame = match origin_tracker.observe_read(frames.peek_frame_size(stream)).await? {
            Some(frame_size) if frame_size > MAX_UNRESERVED_BYTES => {
                let frame = LargeFrame { client, frames, frame_size, start_permits, permit };
                Box::pin(frame.read_frame(stream, *reserved_fetch_size)).await?
            }
            _ => origin_tracker.observe_read(frames.read_frame(stream)).await?,
        };
        let mut body = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
        let header = decode_request_header(&mut body).map_err(create_protocol_error)?;
        client.set_client_id(header.client_id.as_deref().unwrap_or_default());
        client.principal.attempt.origin = Some(origin_tracker.get_origin());
        client.principal.attempt.handshake_index =
            client.handshake_index.filter(|_| is_log_administration(&header));
        Ok(RawRequest { header, body })
    }
}

/// Whether the request alters or deletes a log, so that its refusal as late ends the connection.
fn is_log_administration(header: &RequestHeader) -> bool {
    use ApiKey::*;
    matches!(
        ApiKey::try_from(header.request_api_key),
        Ok(DeleteTopics
            | DeleteRecords
            | AlterConfigs
            | IncrementalAlterConfigs
            | CreatePartitions)
    )
}

/// A frame that needs a reservation. Its state is in the [`RequestReader`], so a read is cancel-safe.
struct LargeFrame<'a> {
    client: &'a Client,
    frames: &'a mut FrameReader,
    frame_size: usize,
    start_permits: &'a mut Vec<BytePermit>,
    permit: &'a mut Option<MemoryPermit>,
}

impl LargeFrame<'_> {
    /// The budgets of the frame's start and of the whole frame.
    fn select_memory_uses(&self, api_key: i16) -> (MemoryUse, MemoryUse) {
        use MemoryUse::*;
        let is_offset_request =
            matches!(api_key.try_into(), Ok(ApiKey::OffsetFetch | ApiKey::ListOffsets));
        match self.client.get_class() {
            TrafficClass::Fork if self.client.principal.is_agent() => {
                (ForkRequestStart, AgentRequest)
            }
            TrafficClass::Fork => (ForkRequestStart, ServiceForkRequest),
            _ if api_key == ApiKey::Fetch as i16 => (ProductionRequestStart, FetchRequest),
            // A request for a fork would hold production's memory while it waits for fork work.
            _ if is_offset_request && !self.client.has_fork_traffic => {
                (ProductionRequestStart, OffsetRequest)
            }
            _ if self.frame_size >= MIN_LARGE_REQUEST_SIZE => {
                (ProductionRequestStart, LargeProductionRequest)
            }
            _ => (ProductionRequestStart, ProductionRequest),
        }
    }

    async fn read_frame(
        mut self,
        stream: &mut (impl AsyncRead + Unpin),
        reserved_fetch_size: usize,
    ) -> io::Result<Option<Bytes>> {
        let Client { access, principal, has_fork_traffic, .. } = self.client;
        let _use =
            (principal.is_agent() || *has_fork_traffic).then(|| access.track_own_forks(principal));
        let memory_use = match self.permit {
            Some(permit) => permit.memory_use,
            None => {
                let api_key =
                    self.frames.peek_frame_start(stream, size_of::<i16>()).await?.get_i16();
                let (start_use, memory_use) = self.select_memory_uses(api_key);
                if memory_use == MemoryUse::FetchRequest && self.frame_size <= reserved_fetch_size {
                    return self.frames.read_frame(stream).await;
                }
                let frame = self.read_start(start_use, stream).await?;
                if frame.is_none() {
                    let byte_count = match memory_use {
                        MemoryUse::OffsetRequest => self.frame_size * OFFSET_REQUEST_FACTOR,
                        _ => self.frame_size,
                    };
                    *self.permit =
                        Some(access.reserve_memory(principal, memory_use, byte_count).await);
                }
                self.start_permits.clear();
                if frame.is_some() {
                    return Ok(frame);
                }
                memory_use
            }
        };
        self.read_with_timeout(memory_use, stream).await
    }

    /// Reads half of the frame, or as much as `memory_use` has room for. Each permit doubles the limit.
    /// Returns the frame if earlier reads had buffered all of it.
    async fn read_start(
        &mut self,
        memory_use: MemoryUse,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        let budget = self.client.access.admission.memory.get_budget(memory_use);
        while self.frames.get_received_size() < self.frame_size / 2 {
            let reserved_size = MAX_UNRESERVED_BYTES << self.start_permits.len();
            let end_size = reserved_size.min(self.frame_size / 2);
            let missing_size = end_size.saturating_sub(self.frames.get_received_size());
            if missing_size == 0 {
                let Some(permit) = budget.try_reserve_bytes(reserved_size) else { break };
                self.start_permits.push(permit);
                continue;
            }
            let mut part = stream.take(missing_size as u64);
            match self.read_with_timeout(memory_use, &mut part).await {
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof && part.limit() == 0 => {
                }
                result => return result,
            }
        }
        Ok(None)
    }

    /// Fails if the client is slow, and others need its memory.
    async fn read_with_timeout(
        &mut self,
        memory_use: MemoryUse,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        let budget = self.client.access.admission.memory.get_budget(memory_use);
        let (start_time, interval) = (Instant::now(), memory_use.get_progress_interval());
        loop {
            let min_received_size = self.frames.get_received_size() + MIN_PROGRESS_BYTES;
            if let Ok(result) = timeout(interval, self.frames.read_frame(stream)).await {
                return result;
            }
            let (received_size, elapsed) = (self.frames.get_received_size(), start_time.elapsed());
            let is_slow = received_size < min_received_size
                || (memory_use == MemoryUse::AgentRequest && elapsed >= FORK_WORK_TIMEOUT);
            let is_memory_needed = match self.permit {
                Some(_) => budget.has_waiters(),
                None => !self.start_permits.is_empty() && budget.is_half_used(),
            };
            if is_slow && is_memory_needed {
                return Err(self.client.refuse_for_memory(format!(
                    "only {received_size} of a request's {} bytes arrived in {elapsed:?}, and others wait for its memory",
                    self.frame_size
                )));
            }
        }
    }
}
