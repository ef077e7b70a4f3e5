//! Requests and responses between nodes, many in flight on one connection.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::Pool;
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use futures::StreamExt;
use futures::stream::{FuturesUnordered, unfold};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Channel, Dialer, MAX_FRAME_SIZE, PeerConnection, decode_frame, encode_frame};
use crate::NodeId;

/// Requests of one connection that are handled at once. TCP holds back the rest. Group requests have
/// no such limit, since they wait for later ones; each has a client's connection on the caller.
const MAX_CONCURRENT_REQUESTS: usize = 4096;
const MAX_UNRESERVED_REQUEST_BYTES: usize = 1 << 10;
/// For a request of which no further byte arrives.
const INCOMPLETE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BUFFERED_RESPONSE_BYTES: usize = 8 << 20;
/// A peer that receives or handles a request sends some bytes more often than this.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(500);
const KEEPALIVE_ID: u64 = 0;
/// The ID of a request that gets no response.
const NOTIFICATION_ID: u64 = 0;
/// After this long without a response, a notification asks for one, to test the connection.
const LIVENESS_PROBE_INTERVAL: Duration = Duration::from_millis(3500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RpcError {
    /// The request was not sent.
    #[error("the node is unreachable")]
    Unreachable,
    /// The request may have been handled.
    #[error("the node did not answer")]
    NoResponse,
}

/// `None` if the caller ignores the response.
type Reply = Option<oneshot::Sender<Result<Bytes, RpcError>>>;

/// Calls one peer on one channel. It connects on demand.
pub struct RpcClient {
    calls: mpsc::UnboundedSender<(Bytes, Reply)>,
    has_failed: Arc<AtomicBool>,
    /// Rises while one response takes longer than [`SILENCE_TIMEOUT`] to arrive.
    transfer_count: Arc<AtomicU64>,
    channel: Channel,
}

impl RpcClient {
    pub fn new(
        dialer: Dialer,
        peer: NodeId,
        address: String,
        channel: Channel,
        pool: Pool,
    ) -> Self {
        let (calls, mut receiver) = mpsc::unbounded_channel::<(Bytes, Reply)>();
        let client =
            Self { calls, has_failed: Arc::default(), transfer_count: Arc::default(), channel };
        let (has_failed, transfer_count) =
            (client.has_failed.clone(), client.transfer_count.clone());
        dialer.environment.clone().spawn(pool, async move {
            while let Some(call) = receiver.recv().await {
                match dialer.connect::<()>(peer, &address, channel).await {
                    Ok(super::Handshake { stream, .. }) => {
                        has_failed.store(false, Ordering::Relaxed);
                        if let Err(error) =
                            exchange_calls(stream, call, &mut receiver, &transfer_count).await
                        {
                            tracing::debug!(peer, ?channel, %error, "an RPC connection failed");
                        }
                    }
                    Err(error) => {
                        tracing::debug!(peer, ?channel, %error, "cannot connect");
                        let waiting_calls = std::iter::from_fn(|| receiver.try_recv().ok());
                        for reply in std::iter::once(call)
                            .chain(waiting_calls)
                            .filter_map(|(_, reply)| reply)
                        {
                            let _ = reply.send(Err(RpcError::Unreachable));
                        }
                    }
                }
                has_failed.store(true, Ordering::Relaxed);
            }
        });
        client
    }

    /// Whether a connection has failed, and no later one has opened.
    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::Relaxed)
    }

    /// Sends `request` as a notification, which has no response.
    pub fn send(&self, request: Bytes) {
        let _ = self.calls.send((request, None));
    }

    /// A snapshot can have any size and a link any speed, so on the channels for files `call_timeout`
    /// starts again while a response keeps arriving.
    pub async fn call(&self, request: Bytes, call_timeout: Duration) -> Result<Bytes, RpcError> {
        let (reply, mut response) = oneshot::channel();
        let _ = self.calls.send((request, Some(reply)));
        let get_transfer_count = || self.transfer_count.load(Ordering::Relaxed);
        loop {
            let earlier_count = get_transfer_count();
            match timeout(call_timeout, &mut response).await {
                Ok(Ok(result)) => return result,
                Err(_)
                    if matches!(self.channel, Channel::RepairRpc | Channel::ChunkRpc)
                        && get_transfer_count() > earlier_count => {}
                _ => return Err(RpcError::NoResponse),
            }
        }
    }
}

async fn exchange_calls(
    stream: impl AsyncRead + AsyncWrite,
    first_call: (Bytes, Reply),
    calls: &mut mpsc::UnboundedReceiver<(Bytes, Reply)>,
    transfer_count: &AtomicU64,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (mut frames, mut output) = (FrameReader::new(MAX_FRAME_SIZE), OutputBuffer::default());
    let mut pending = BTreeMap::<u64, Reply>::new();
    let (mut next_call, mut last_id) = (Some(first_call), KEEPALIVE_ID);
    let (mut last_activity, mut received_size) = (Instant::now(), 0);
    loop {
        if let Some((request, reply)) = next_call
            .take()
            .filter(|(_, reply)| reply.as_ref().is_none_or(|reply| !reply.is_closed()))
        {
            let mut id = NOTIFICATION_ID;
            if reply.is_some() || last_activity.elapsed() >= LIVENESS_PROBE_INTERVAL {
                if pending.is_empty() {
                    last_activity = Instant::now();
                }
                last_id += 1;
                id = last_id;
                pending.insert(id, reply);
            }
            encode_frame(&mut output, &id, std::iter::once(&request));
        }
        tokio::select! {
            biased;
            call = calls.recv() => match call {
                Some(call) => next_call = Some(call),
                None => return Ok(()),
            },
            result = output.write_to(&mut writer), if !output.is_empty() => result?,
            frame = frames.read_frame(&mut reader) => {
                let (id, response) = decode_frame::<u64>(frame?)?;
                (last_activity, received_size) = (Instant::now(), 0);
                if let Some(reply) = pending.remove(&id).flatten() {
                    let _ = reply.send(Ok(response));
                }
            }
            () = sleep_until(last_activity + SILENCE_TIMEOUT), if !pending.is_empty() => {
                if frames.get_received_size() <= received_size {
                    return Err(io::ErrorKind::TimedOut.into());
                }
                (last_activity, received_size) = (Instant::now(), frames.get_received_size());
                transfer_count.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
}

/// The memory of a request, which returns to its budget on drop.
pub type RequestPermit = Option<Box<dyn Send + Sync>>;

#[async_trait]
pub trait RpcHandler: Send + Sync + 'static {
    /// An error closes the connection.
    async fn handle_request(self: Arc<Self>, peer: NodeId, request: Bytes) -> io::Result<Bytes>;

    /// A handler whose requests can wait for later ones must drop `permit` before that wait.
    async fn handle_reserved_request(
        self: Arc<Self>,
        peer: NodeId,
        request: Bytes,
        permit: RequestPermit,
    ) -> io::Result<Bytes> {
        let _permit = permit;
        self.handle_request(peer, request).await
    }
}

enum Arrival {
    /// Of a request of this size, which can take long to be admitted and received.
    Start(usize),
    Request(Option<Bytes>, RequestPermit),
}

/// `started_size` is that of the last arrival, if that was a start.
async fn read_request<F: Future<Output: Send + Sync + 'static>>(
    frames: &mut FrameReader,
    reader: &mut (impl AsyncRead + Unpin),
    started_size: Option<usize>,
    reserve_memory: impl Fn(usize) -> F,
) -> io::Result<Arrival> {
    let Some(size) = started_size else {
        return Ok(match frames.peek_frame_size(reader).await? {
            Some(size) if size > MAX_UNRESERVED_REQUEST_BYTES => Arrival::Start(size),
            _ => Arrival::Request(frames.read_frame(reader).await?, None),
        });
    };
    let permit = reserve_memory(size).await;
    loop {
        // A peer that is cut off must not keep the memory.
        let received_size = frames.get_received_size();
        match timeout(INCOMPLETE_REQUEST_TIMEOUT, frames.read_frame(reader)).await {
            Err(_) if frames.get_received_size() > received_size => {}
            result => return Ok(Arrival::Request(result??, Some(Box::new(permit)))),
        }
    }
}

/// Answers a peer's requests on the calling task's pool.
/// It awaits `reserve_memory` with the size of a large request before it reads that, and passes the
/// result to the handler.
pub async fn serve_rpc<F: Future<Output: Send + Sync + 'static>>(
    connection: PeerConnection,
    handler: Arc<impl RpcHandler>,
    reserve_memory: impl Fn(usize) -> F,
) -> io::Result<()> {
    let (peer, channel) = (connection.peer, connection.channel);
    answer_requests(connection.greet(()).await?, (peer, channel), handler, reserve_memory).await
}

async fn answer_requests<F: Future<Output: Send + Sync + 'static>>(
    stream: impl AsyncRead + AsyncWrite,
    (peer, channel): (NodeId, Channel),
    handler: Arc<impl RpcHandler>,
    reserve_memory: impl Fn(usize) -> F,
) -> io::Result<()> {
    let (reader, mut writer) = tokio::io::split(stream);
    let (mut output, reserve_memory) = (OutputBuffer::default(), &reserve_memory);
    // As a stream, a reservation keeps its position while responses are written.
    let read_next = |(mut frames, mut reader, started_size)| async move {
        let arrival = read_request(&mut frames, &mut reader, started_size, reserve_memory).await;
        let started_size = if let Ok(Arrival::Start(size)) = arrival { Some(size) } else { None };
        Some((arrival, (frames, reader, started_size)))
    };
    let mut requests = pin!(unfold((FrameReader::new(MAX_FRAME_SIZE), reader, None), read_next));
    let mut responses = FuturesUnordered::new();
    let (mut last_send, mut is_receiving) = (Instant::now(), false);
    loop {
        let is_busy = is_receiving || !responses.is_empty();
        let has_capacity = (responses.len() < MAX_CONCURRENT_REQUESTS
            || channel == Channel::GroupRpc)
            && output.len() < MAX_BUFFERED_RESPONSE_BYTES;
        tokio::select! {
            biased;
            Some((id, response)) = responses.next() => {
                let (id, response): (u64, io::Result<Bytes>) = (id, response);
                let response = response?;
                if id != NOTIFICATION_ID {
                    encode_frame(&mut output, &id, std::iter::once(&response));
                }
            }
            result = output.write_to(&mut writer), if !output.is_empty() => {
                result?;
                last_send = Instant::now();
            }
            Some(result) = requests.next(), if has_capacity => {
                if !is_busy {
                    last_send = Instant::now();
                }
                is_receiving = matches!(result, Ok(Arrival::Start(_)));
                if let Arrival::Request(frame, permit) = result? {
                    let (id, request) = decode_frame(frame)?;
                    let response = handler.clone().handle_reserved_request(peer, request, permit);
                    responses.push(async move { (id, response.await) });
                }
            }
            () = sleep_until(last_send + KEEPALIVE_INTERVAL), if is_busy && output.is_empty() => {
                encode_frame(&mut output, &KEEPALIVE_ID, std::iter::empty());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex, split};
    use tokio::time::sleep;

    use super::*;

    const CALL_TIMEOUT: Duration = Duration::from_secs(30);

    /// Answers with as many bytes as the request's first byte has MiB.
    struct SizedResponder;

    #[async_trait]
    impl RpcHandler for SizedResponder {
        async fn handle_request(self: Arc<Self>, _: NodeId, request: Bytes) -> io::Result<Bytes> {
            Ok(vec![0; usize::from(request[0]) << 20].into())
        }
    }

    /// Carries 160 KiB a second, and stalls after `max_bytes`.
    async fn copy_slowly(
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
        max_bytes: usize,
    ) -> io::Result<()> {
        let (mut buffer, mut byte_count) = (vec![0; 16 << 10], 0);
        while byte_count < max_bytes {
            let length = reader.read(&mut buffer).await?;
            writer.write_all(&buffer[..length]).await?;
            byte_count += length;
            sleep(Duration::from_millis(100)).await;
        }
        std::future::pending().await
    }

    fn connect_slowly(max_bytes: usize) -> [DuplexStream; 2] {
        let ((client, left), (right, server)) = (duplex(16 << 10), duplex(16 << 10));
        let ((left_reader, left_writer), (right_reader, right_writer)) =
            (split(left), split(right));
        tokio::spawn(copy_slowly(left_reader, right_writer, max_bytes));
        tokio::spawn(copy_slowly(right_reader, left_writer, max_bytes));
        [client, server]
    }

    /// The server waits `admission_delay` for the memory of a large request.
    async fn call_slowly(
        request: Vec<u8>,
        admission_delay: Duration,
        max_bytes: usize,
    ) -> Result<usize, RpcError> {
        call_on_channel(Channel::RepairRpc, request, admission_delay, max_bytes).await
    }

    async fn call_on_channel(
        channel: Channel,
        request: Vec<u8>,
        admission_delay: Duration,
        max_bytes: usize,
    ) -> Result<usize, RpcError> {
        let [stream, server] = connect_slowly(max_bytes);
        let reserve_memory = move |_| sleep(admission_delay);
        tokio::spawn(answer_requests(server, (1, channel), SizedResponder.into(), reserve_memory));
        let ((calls, mut receiver), transfer_count) = (mpsc::unbounded_channel(), Arc::default());
        let client = RpcClient { calls, has_failed: Arc::default(), transfer_count, channel };
        let transfer_count = client.transfer_count.clone();
        tokio::spawn(async move {
            let call = receiver.recv().await.unwrap();
            exchange_calls(stream, call, &mut receiver, &transfer_count).await
        });
        client.call(request.into(), CALL_TIMEOUT).await.map(|response| response.len())
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_may_outlast_the_silence_and_call_timeouts() {
        assert_eq!(call_slowly(vec![10], Duration::ZERO, usize::MAX).await, Ok(10 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_chunk_may_outlast_the_call_timeout() {
        let result = call_on_channel(Channel::ChunkRpc, vec![10], Duration::ZERO, usize::MAX).await;
        assert_eq!(result, Ok(10 << 20));
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_may_outlast_the_silence_timeout() {
        assert_eq!(call_slowly(vec![0; 1 << 20], Duration::ZERO, usize::MAX).await, Ok(0));
        assert_eq!(call_slowly(vec![0; 2000], 3 * SILENCE_TIMEOUT, usize::MAX).await, Ok(0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_response_that_stalls_fails_before_the_call_timeout() {
        let start_time = Instant::now();
        let result = call_slowly(vec![10], Duration::ZERO, 1 << 20).await;
        assert_eq!(result, Err(RpcError::NoResponse));
        assert!(start_time.elapsed() < CALL_TIMEOUT);
    }
}
