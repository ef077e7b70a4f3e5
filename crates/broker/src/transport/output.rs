//! Holds a connection's unsent responses, and writes large ones in slices, so that production's packets
//! and tasks get in between.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::time::Duration;

use forklog_admission::{
    ForkWork, MAX_UNRESERVED_BYTES, MIN_PROGRESS_BYTES, MemoryPermit, MemoryUse, ReplayTurn,
};
use forklog_cluster::TrafficClass;
use forklog_env::WindowMonitor;
use forklog_kafka::protocol::messages::RequestHeader;
use forklog_kafka::protocol::protocol::{Encodable, HeaderVersion};
use forklog_kafka::wire::{OutputBuffer, encode_response};
use tokio::io::AsyncWrite;
use tokio::time::{Instant, sleep, timeout};

use crate::client::Client;

const SLICE_SIZE: usize = MIN_PROGRESS_BYTES;
/// A yield waits for all ready tasks, so on a busy thread this size limits a consumer's throughput. It
/// exceeds the clients' default limit for one partition.
const UNPACED_SLICE_SIZE: usize = 1280 << 10;
/// A fork reader that takes no slice for this long loses its connection, and so returns its share of
/// the response memory.
pub(crate) const FORK_WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// A shorter response is covered by the cost of its request.
const MIN_PACED_SIZE: usize = 4 << 10;
const WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// A write that waits for its reader, and not for the link, uses none of the node's capacity.
async fn end_turn_of_slow_reader(
    turn: &mut Option<ReplayTurn>,
    window: WindowMonitor,
) -> Infallible {
    while turn.is_some() {
        sleep(WINDOW_POLL_INTERVAL).await;
        turn.take_if(|_| window.is_closed());
    }
    std::future::pending().await
}

#[derive(Default)]
pub(crate) struct Output {
    pub buffer: OutputBuffer,
    /// The memory that `buffer` holds.
    pub permit: Option<MemoryPermit>,
    /// Held until `buffer` is written.
    pub replay_turn: Option<ReplayTurn>,
}

impl Output {
    pub fn push_response<T: Encodable + HeaderVersion>(
        &mut self,
        header: &RequestHeader,
        response: &T,
    ) -> io::Result<()> {
        encode_response(
            &mut self.buffer,
            header.correlation_id,
            header.request_api_version,
            response,
        )
        .map_err(io::Error::other)
    }

    /// Whether [`Self::write_paced`] paces it as fork work.
    pub fn is_long(&self) -> bool {
        self.buffer.len() >= MIN_PACED_SIZE
    }

    pub async fn write_with_timeout(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        timeout(FORK_WRITE_TIMEOUT, self.buffer.write_to(writer)).await?
    }

    /// `class` is that of the pool that runs the connection. `call_permit` is released once the
    /// responses have memory of their own.
    pub async fn write_paced(
        &mut self,
        client: &Client,
        writer: &mut (impl AsyncWrite + Unpin),
        window: WindowMonitor,
        class: TrafficClass,
        call_permit: &mut Option<MemoryPermit>,
    ) -> io::Result<()> {
        // A service's first request for a topic can arrive on the fork pool. Its response is production's.
        let class = class.min(client.get_class());
        let mut permit = self.permit.take();
        let reserved_bytes = permit.as_ref().map_or(0, MemoryPermit::get_byte_count);
        if class == TrafficClass::Fork
            && self.buffer.len() > MAX_UNRESERVED_BYTES + 2 * reserved_bytes
        {
            drop(permit.take());
            let (access, principal) = (&client.access, &client.principal);
            let reservation =
                access.reserve_memory(principal, MemoryUse::ForkResponse, self.buffer.len());
            permit = Some(Box::pin(reservation).await);
        }
        *call_permit = None;
        if let Some(permit) = permit.as_mut().filter(|_| class == TrafficClass::Production) {
            permit.shrink_to(self.buffer.len());
        }
        // A reservation covers only the batches from segments, and not those from the write cache.
        let _unsent_guard = (class == TrafficClass::Production && self.buffer.len() > SLICE_SIZE)
            .then(|| self.buffer.len().saturating_sub(reserved_bytes))
            .map(|byte_count| client.access.admission.memory.track_unsent_bytes(byte_count));
        let is_paced = class == TrafficClass::Fork && self.is_long();
        let memory_use = permit.as_ref().map(|permit| permit.memory_use);
        if let Some(memory_use) = memory_use.or(is_paced.then_some(MemoryUse::ForkResponse)) {
            Box::pin(self.write_reserved_response(client, writer, window, memory_use, is_paced))
                .await?;
        }
        self.replay_turn = None;
        drop(permit);
        // A fork response of this size has been paced.
        if self.buffer.len() > SLICE_SIZE {
            Box::pin(self.write_unreserved_response(writer)).await?;
        }
        self.buffer.write_to(writer).await
    }

    /// Has no timeout: TCP can hide a slow reader's progress for any time. Later fetch responses shrink
    /// instead, while unsent ones have filled their capacity.
    async fn write_unreserved_response(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<()> {
        while self.buffer.len() > UNPACED_SLICE_SIZE {
            self.buffer.write_until(writer, self.buffer.len() - UNPACED_SLICE_SIZE).await?;
            tokio::task::yield_now().await;
        }
        self.buffer.write_to(writer).await
    }

    /// Fails if the client does not read, and others wait for the memory of `memory_use`.
    async fn write_reserved_response(
        &mut self,
        client: &Client,
        writer: &mut (impl AsyncWrite + Unpin),
        window: WindowMonitor,
        memory_use: MemoryUse,
        is_paced: bool,
    ) -> io::Result<()> {
        let (access, output) = (&client.access, &mut self.buffer);
        let (interval, response_size) = (memory_use.get_progress_interval(), output.len());
        while !output.is_empty() {
            let byte_count = output.len().min(SLICE_SIZE);
            if is_paced {
                let work = ForkWork::Response { byte_count };
                access.admission.pacer.admit_work(client.principal.key, work).await;
            } else if output.len() < response_size {
                tokio::task::yield_now().await;
            }
            let (remaining_size, start_time) = (output.len() - byte_count, Instant::now());
            // Without production, a slice is only the progress that the timeout requires.
            let write_slice = async {
                if is_paced && !access.admission.pacer.is_pacing() {
                    output.write_at_least_until(writer, remaining_size).await
                } else {
                    output.write_until(writer, remaining_size).await
                }
            };
            let mut write = pin!(async {
                tokio::select! {
                    biased;
                    result = write_slice => result,
                    never = end_turn_of_slow_reader(&mut self.replay_turn, window) => match never {},
                }
            });
            while timeout(interval, &mut write).await.ok().transpose()?.is_none() {
                if access.admission.memory.get_budget(memory_use).has_waiters()
                    || (memory_use == MemoryUse::ForkResponse
                        && start_time.elapsed() >= FORK_WRITE_TIMEOUT)
                {
                    return Err(io::ErrorKind::TimedOut.into());
                }
            }
        }
        Ok(())
    }
}
