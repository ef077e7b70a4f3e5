//! One client connection. Consecutive Produce, CreateTopics or DeleteTopics requests overlap their
//! commits; any other request waits for the earlier responses, so a connection holds one large
//! response at most.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bytes::Bytes;
use forklog_access::OriginTracker;
use forklog_admission::{ConnectionMemory, MemoryPermit, Replay, ReplayTurn};
use forklog_cluster::TrafficClass;
use forklog_env::HashSet;
use forklog_groups::ConnectionFlags;
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::protocol::protocol::Decodable;
use forklog_kafka::wire::{FrameReader, OutputBuffer, decode_request, decode_request_header};
use futures::StreamExt;
use futures::future::{BoxFuture, RemoteHandle};
use futures::stream::FuturesOrdered;
use tokio::time::Instant;

use crate::client::Client;
use crate::session::{FetchSession, ProduceOutcome, ProduceState};
use crate::versions::is_supported;

pub(crate) const MAX_REQUEST_SIZE: usize = 64 << 20;

pub(crate) struct TopicOutcome {
    pub(crate) names: Vec<String>,
    pub(crate) response: io::Result<OutputBuffer>,
}

pub(crate) enum Outcome {
    Produce(ProduceOutcome),
    Topics(TopicOutcome),
}

pub(crate) struct Connection {
    pub client: Client,
    pub output: OutputBuffer,
    pub fetch_session: FetchSession,
    pub group_flags: Arc<ConnectionFlags>,
    pub produce_state: ProduceState,
    /// An administrator has asked for its own new password, so only [`Client::check_principal`]
    /// ends the connection after a change of the user.
    pub has_own_password_reset: Arc<AtomicBool>,
    /// When the node shut down its own direction, after a late request or a refusal with `acks=0`.
    pub shutdown_time: Option<Instant>,
    /// See [`Self::is_draining`].
    pub drain_deadline: Option<Instant>,
    /// No request after the handshake was sent before this catalog index.
    handshake_index: Option<u64>,
    /// The memory that `output` holds.
    pub response_permit: Option<MemoryPermit>,
    /// What its fetches have asked for since one last reached the end of all its partitions.
    pub replayed_bytes: usize,
    /// An estimate of what follows the records of its last fetch, in their partitions.
    pub unread_bytes: usize,
    pub replay: Option<Replay>,
    /// Held until `output` is written.
    pub replay_turn: Option<ReplayTurn>,
    /// The largest batch that the last reads from segments returned.
    pub max_read_batch_bytes: Option<usize>,
    /// Dropping it cancels the task.
    pub read_ahead: Option<RemoteHandle<()>>,
    pub frames: FrameReader,
    pub origin_tracker: OriginTracker,
    /// The memory that the frame being read, or `next_request`, holds.
    pub request_permit: Option<MemoryPermit>,
    /// The memory of the request that was decoded last.
    pub call_permit: Option<MemoryPermit>,
    memory: ConnectionMemory,
    /// Requests of one API key, whose commits overlap.
    pub(crate) pipeline: FuturesOrdered<BoxFuture<'static, Outcome>>,
    /// The size of each request in `pipeline`, and its memory.
    request_sizes: VecDeque<(usize, [Option<MemoryPermit>; 2])>,
    pub(crate) pipelined_key: Option<i16>,
    /// The topics and forks that `pipeline` is creating or deleting.
    pub pipelined_names: HashSet<String>,
    pub(crate) pipelined_bytes: usize,
    /// A request that was read on another pool.
    pub next_request: Option<(RequestHeader, Bytes)>,
}

impl Connection {
    pub fn new(client: Client, catalog_index: u64) -> Self {
        Self {
            origin_tracker: OriginTracker::new(&client.access.cluster.environment, catalog_index),
            request_permit: None,
            call_permit: None,
            memory: ConnectionMemory::new(client.access.admission.memory.clone()),
            client,
            output: OutputBuffer::default(),
            fetch_session: FetchSession::default(),
            group_flags: Arc::default(),
            produce_state: ProduceState::default(),
            has_own_password_reset: Arc::default(),
            shutdown_time: None,
            drain_deadline: None,
            handshake_index: None,
            response_permit: None,
            replayed_bytes: 0,
            unread_bytes: 0,
            replay: None,
            replay_turn: None,
            max_read_batch_bytes: None,
            read_ahead: None,
            frames: FrameReader::new(MAX_REQUEST_SIZE),
            pipeline: FuturesOrdered::new(),
            request_sizes: VecDeque::new(),
            pipelined_key: None,
            pipelined_names: HashSet::default(),
            pipelined_bytes: 0,
            next_request: None,
        }
    }

    /// Call it for a fork connection whose fetch session has `partition_count` partitions.
    pub(crate) fn reserve_memory(&mut self, partition_count: usize) -> io::Result<()> {
        let result = self.memory.reserve_partitions(partition_count);
        result.map_err(|reason| self.client.refuse_for_memory(reason))
    }

    /// Call it before a request that has been read may wait for fork work.
    pub(crate) fn release_production_memory(&mut self) {
        self.request_permit
            .take_if(|permit| permit.memory_use.get_class() == TrafficClass::Production);
    }

    pub(crate) fn record_handshake(&mut self) {
        self.handshake_index = Some(self.origin_tracker.get_origin().catalog_index);
    }

    pub(crate) fn decode_frame(
        &mut self,
        frame: Option<Bytes>,
    ) -> io::Result<(RequestHeader, Bytes)> {
        let mut frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
        let header = decode_request_header(&mut frame).map_err(create_protocol_error)?;
        self.client.set_client_id(header.client_id.as_deref().unwrap_or_default());
        self.client.principal.attempt.origin = Some(self.origin_tracker.get_origin());
        self.client.principal.attempt.handshake_index =
            self.handshake_index.filter(|_| is_log_administration(&header));
        Ok((header, frame))
    }

    /// Between a late request and the shutdown, the node serves requests but holds their responses.
    /// The client's callers then all wait, so the shutdown finds none of their requests unanswered.
    pub(crate) fn is_draining(&self) -> bool {
        self.shutdown_time.is_none() && self.client.has_late_refusal()
    }

    pub fn push_request(&mut self, key: ApiKey, size: usize, outcome: BoxFuture<'static, Outcome>) {
        (self.pipelined_key, self.pipelined_bytes) =
            (Some(key as i16), self.pipelined_bytes + size);
        self.request_sizes.push_back((size, [self.request_permit.take(), self.call_permit.take()]));
        self.pipeline.push_back(outcome);
    }

    pub async fn drain_pipeline(&mut self) -> io::Result<()> {
        while let Some(outcome) = self.pipeline.next().await {
            self.finish_request(outcome)?;
        }
        self.pipelined_key = None;
        Ok(())
    }

    /// After a shutdown, the client receives no response. After a late request, none shows that the
    /// next is recent.
    pub(crate) fn record_response(&mut self) {
        if self.shutdown_time.is_none() && !self.client.has_late_refusal() {
            self.origin_tracker.record_response(self.client.access.cluster.get_catalog_index());
        }
    }

    pub(crate) fn finish_request(&mut self, outcome: Outcome) -> io::Result<()> {
        self.pipelined_bytes -= self.request_sizes.pop_front().expect("each request has a size").0;
        let has_response = !matches!(&outcome, Outcome::Produce(o) if !o.is_response_expected);
        match outcome {
            Outcome::Produce(outcome) => self.finish_produce(outcome)?,
            Outcome::Topics(outcome) => self.finish_topic_request(outcome)?,
        }
        if has_response {
            self.record_response();
        }
        Ok(())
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

pub(crate) fn check_version(key: ApiKey, version: i16) -> io::Result<()> {
    if !is_supported(key, version) {
        return Err(create_protocol_error(format!("unsupported {key:?} version {version}")));
    }
    Ok(())
}

pub(crate) fn decode_supported<T: Decodable>(
    key: ApiKey,
    header: &RequestHeader,
    mut body: Bytes,
) -> io::Result<T> {
    let version = header.request_api_version;
    check_version(key, version)?;
    decode_request(&mut body, version).map_err(create_protocol_error)
}

pub(crate) fn create_protocol_error(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}
