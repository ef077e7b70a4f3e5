//! Reads a connection's requests. A large request stays in the socket until the node has memory for
//! it, so a backlog waits in its clients.

use std::io;

use bytes::{Buf, Bytes};
use forklog_access::OriginTracker;
use forklog_admission::{MAX_UNRESERVED_BYTES, MIN_PROGRESS_BYTES, MemoryPermit, MemoryUse};
use forklog_cluster::TrafficClass;
use forklog_kafka::wire::FrameReader;
use forklog_logs::FORK_WORK_TIMEOUT;
use tokio::io::AsyncRead;
use tokio::time::{Instant, timeout};

use crate::client::Client;
use crate::deadlines::FORK_ADMISSION_TIMEOUT;

/// Twice the default limit of librdkafka and the Java client.
const MIN_LARGE_REQUEST_SIZE: usize = 2 << 20;
/// The API key, its version, the correlation ID and the length of the client ID.
const FIXED_HEADER_SIZE: usize = 10;

impl Client {
    /// Without authentication, the client ID selects the principal.
    pub(crate) fn set_client_id(&mut self, client_id: &str) {
        if client_id != &*self.client_id {
            self.client_id = client_id.into();
            if !self.principal.is_authenticated() {
                self.principal = self.access.security.identify_client(client_id);
            }
        }
    }

    /// Takes the client ID from the header of a large frame, so that its sender's budget pays for it.
    pub(crate) async fn peek_client_id(
        &mut self,
        frames: &mut FrameReader,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<()> {
        if frames.peek_frame_size(stream).await?.is_some_and(|size| size > MAX_UNRESERVED_BYTES) {
            let header = frames.peek_frame_start(stream, FIXED_HEADER_SIZE).await?;
            let length = (&header[FIXED_HEADER_SIZE - 2..]).get_i16().max(0) as usize;
            let header_size = (FIXED_HEADER_SIZE + length).min(MAX_UNRESERVED_BYTES);
            let header = frames.peek_frame_start(stream, header_size).await?;
            self.set_client_id(str::from_utf8(&header[FIXED_HEADER_SIZE..]).unwrap_or_default());
        }
        Ok(())
    }

    /// Cancel-safe. `permit` receives the memory of a large frame.
    pub(crate) async fn read_frame(
        &self,
        frames: &mut FrameReader,
        origin_tracker: &mut OriginTracker,
        permit: &mut Option<MemoryPermit>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        // A wait for memory does not show that the socket is empty, so the tracker does not see it.
        match origin_tracker.observe_read(frames.peek_frame_size(stream)).await? {
            Some(frame_size) if frame_size > MAX_UNRESERVED_BYTES => {
                Box::pin(self.read_large_frame(frames, frame_size, permit, stream)).await
            }
            _ => origin_tracker.observe_read(frames.read_frame(stream)).await,
        }
    }

    /// A request that was not read cannot be answered, so a timeout ends an agent's connection.
    async fn reserve_request_memory(&self, byte_count: usize) -> io::Result<MemoryPermit> {
        let memory_use = match self.get_class() {
            TrafficClass::Fork if self.principal.is_agent() => MemoryUse::AgentRequest,
            TrafficClass::Fork => MemoryUse::ServiceForkRequest,
            _ if byte_count >= MIN_LARGE_REQUEST_SIZE => MemoryUse::LargeProductionRequest,
            _ => MemoryUse::ProductionRequest,
        };
        let reservation = self.access.reserve_memory(&self.principal, memory_use, byte_count);
        if memory_use != MemoryUse::AgentRequest {
            return Ok(reservation.await);
        }
        timeout(FORK_ADMISSION_TIMEOUT, reservation).await.map_err(|_| {
            self.refuse_for_memory(format!(
                "a fork request of {byte_count} bytes got no memory within {FORK_ADMISSION_TIMEOUT:?}"
            ))
        })
    }

    async fn read_large_frame(
        &self,
        frames: &mut FrameReader,
        frame_size: usize,
        permit: &mut Option<MemoryPermit>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        let memory_use = match permit {
            Some(permit) => permit.memory_use,
            None => permit.insert(self.reserve_request_memory(frame_size).await?).memory_use,
        };
        let _use = (self.principal.is_agent() || self.has_fork_traffic)
            .then(|| self.access.track_own_forks(&self.principal));
        let (start_time, interval) = (Instant::now(), memory_use.get_progress_interval());
        loop {
            let min_received_size = frames.get_received_size() + MIN_PROGRESS_BYTES;
            if let Ok(result) = timeout(interval, frames.read_frame(stream)).await {
                return result;
            }
            let (received_size, elapsed) = (frames.get_received_size(), start_time.elapsed());
            let is_slow = received_size < min_received_size
                || (memory_use == MemoryUse::AgentRequest && elapsed >= FORK_WORK_TIMEOUT);
            if is_slow && self.access.admission.memory.get_budget(memory_use).has_waiters() {
                return Err(self.refuse_for_memory(format!(
                    "only {received_size} of a request's {frame_size} bytes arrived in {elapsed:?}, and others wait for its memory"
                )));
            }
        }
    }

    /// The refused requests are unread, so they count as a use of all the principal's forks.
    pub(crate) fn refuse_for_memory(&self, reason: String) -> io::Error {
        self.access.directory.uses.record_use(self.principal.create_fork_use(None));
        self.refuse_connection(reason)
    }

    pub(crate) fn refuse_connection(&self, reason: String) -> io::Error {
        self.access.security.metrics.record_refused_connection(&reason);
        io::Error::new(io::ErrorKind::OutOfMemory, reason)
    }
}
