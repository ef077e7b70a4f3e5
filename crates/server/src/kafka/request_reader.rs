//! Reads a connection's requests. A large fork request stays in the socket until the node has memory
//! for it, so a backlog of fork appends waits in its clients.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::Pool;
use forklog_kafka::wire::FrameReader;
use tokio::io::AsyncRead;
use tokio::time::{Instant, timeout};

use super::{Client, FORK_ADMISSION_TIMEOUT, FORK_WORK_TIMEOUT, SHARED_CONNECTION_TIMEOUT};
use crate::fork_uses::{ForkUse, UseGuard};
use crate::forks::MemoryPermit;
use crate::node::TrafficClass;

/// One read from the socket can return a whole request of this size, so it needs no permit.
const MAX_UNBUDGETED_SIZE: usize = 32 << 10;
/// While others wait for request memory, an agent that is slower than this loses its connection.
const MIN_BYTES_PER_INTERVAL: usize = 128 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Cancel-safe. `permit` receives the memory of the frame, if that counts against the forks' budget.
    pub(super) async fn read_frame(
        &self,
        frames: &mut FrameReader,
        permit: &mut Option<MemoryPermit>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        if self.get_class() == TrafficClass::Fork
            && let Some(frame_size) = frames.peek_frame_size(stream).await?
            && frame_size > MAX_UNBUDGETED_SIZE
        {
            if permit.is_none() {
                *permit = Box::pin(self.reserve_request_memory(frame_size)).await?;
            }
            if permit.is_some() {
                return Box::pin(self.read_admitted_frame(frames, permit, stream)).await;
            }
        }
        frames.read_frame(stream).await
    }

    /// A request that was not read cannot be answered, so a timeout ends an agent's connection.
    /// Any other principal's request may be for a topic, and is then read without a permit.
    async fn reserve_request_memory(&self, byte_count: usize) -> io::Result<Option<MemoryPermit>> {
        let _use = self.track_own_forks();
        let (node, principal_key) = (self.node.clone(), self.principal.key);
        // A handshake does not run on the fork pool.
        let admission = self.node.environment.spawn_with_handle(Pool::Fork, async move {
            node.admission.requests.reserve_bytes(principal_key, byte_count).await
        });
        if !self.principal.is_agent() {
            return Ok(timeout(SHARED_CONNECTION_TIMEOUT, admission).await.ok());
        }
        timeout(FORK_ADMISSION_TIMEOUT, admission).await.map(Some).map_err(|_| {
            self.refuse_connection(format!(
                "a fork request of {byte_count} bytes got no memory within {FORK_ADMISSION_TIMEOUT:?}"
            ))
        })
    }

    async fn read_admitted_frame(
        &self,
        frames: &mut FrameReader,
        permit: &mut Option<MemoryPermit>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        let start_time = Instant::now();
        loop {
            let min_received_size = frames.get_received_size() + MIN_BYTES_PER_INTERVAL;
            if let Ok(result) = timeout(PROGRESS_INTERVAL, frames.read_frame(stream)).await {
                return result;
            }
            let (received_size, elapsed) = (frames.get_received_size(), start_time.elapsed());
            let is_slow = received_size < min_received_size || elapsed >= FORK_WORK_TIMEOUT;
            if is_slow && self.node.admission.requests.is_exhausted() {
                if !self.principal.is_agent() {
                    // The request may be for a topic.
                    *permit = None;
                    return frames.read_frame(stream).await;
                }
                return Err(self.refuse_connection(format!(
                    "only {received_size} bytes of a fork request arrived in {elapsed:?}, and others wait for its memory"
                )));
            }
        }
    }

    /// Hold the result while a request waits before it is decoded.
    pub(super) fn track_own_forks(&self) -> UseGuard {
        self.node.resolver.uses.track_request(ForkUse::from_name(&self.principal, None))
    }

    pub(super) fn refuse_connection(&self, reason: String) -> io::Error {
        self.node.metrics.security.record_refused_connection(&reason);
        io::Error::new(io::ErrorKind::OutOfMemory, reason)
    }
}
