//! Requests and responses between nodes, many in flight on one connection.

use std::collections::BTreeMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_env::{Pool, Stream};
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use futures::StreamExt;
use futures::stream::{FuturesUnordered, unfold};
use tokio::io::AsyncRead;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Channel, Dialer, MAX_FRAME_SIZE, PeerConnection, decode_frame, encode_frame};
use crate::NodeId;

/// Requests of one connection that are handled at once. TCP holds back the rest.
const MAX_CONCURRENT_REQUESTS: usize = 4096;
const MAX_UNRESERVED_REQUEST_BYTES: usize = 1 << 10;
/// For a request of which no further byte arrives.
const INCOMPLETE_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BUFFERED_RESPONSE_BYTES: usize = 8 << 20;
/// A peer that has requests pending sends a keepalive more often than this.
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
        let client = Self { calls, has_failed: Arc::default() };
        let has_failed = client.has_failed.clone();
        dialer.environment.clone().spawn(pool, async move {
            while let Some(call) = receiver.recv().await {
                match dialer.connect::<()>(peer, &address, channel).await {
                    Ok((stream, ())) => {
                        has_failed.store(false, Ordering::Relaxed);
                        if let Err(error) = exchange_calls(stream, call, &mut receiver).await {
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

    pub async fn call(&self, request: Bytes, call_timeout: Duration) -> Result<Bytes, RpcError> {
        let (reply, response) = oneshot::channel();
        let _ = self.calls.send((request, Some(reply)));
        match timeout(call_timeout, response).await {
            Ok(Ok(result)) => result,
            _ => Err(RpcError::NoResponse),
        }
    }
}

async fn exchange_calls(
    stream: Box<dyn Stream>,
    first_call: (Bytes, Reply),
    calls: &mut mpsc::UnboundedReceiver<(Bytes, Reply)>,
) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (mut frames, mut output) = (FrameReader::new(MAX_FRAME_SIZE), OutputBuffer::default());
    let mut pending = BTreeMap::<u64, Reply>::new();
    let (mut next_call, mut last_id) = (Some(first_call), KEEPALIVE_ID);
    let mut last_activity = Instant::now();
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
                last_activity = Instant::now();
                if let Some(reply) = pending.remove(&id).flatten() {
                    let _ = reply.send(Ok(response));
                }
            }
            () = sleep_until(last_activity + SILENCE_TIMEOUT), if !pending.is_empty() => {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }
}

#[async_trait]
pub trait RpcHandler: Send + Sync + 'static {
    /// An error closes the connection.
    async fn handle_request(self: Arc<Self>, peer: NodeId, request: Bytes) -> io::Result<Bytes>;
}

async fn read_request<F: Future>(
    frames: &mut FrameReader,
    reader: &mut (impl AsyncRead + Unpin),
    reserve_memory: impl Fn(usize) -> F,
) -> io::Result<(Option<Bytes>, Option<F::Output>)> {
    match frames.peek_frame_size(reader).await? {
        Some(size) if size > MAX_UNRESERVED_REQUEST_BYTES => {
            let permit = reserve_memory(size).await;
            loop {
                // A peer that is cut off must not keep the memory.
                let received_size = frames.get_received_size();
                match timeout(INCOMPLETE_REQUEST_TIMEOUT, frames.read_frame(reader)).await {
                    Err(_) if frames.get_received_size() > received_size => {}
                    result => return Ok((result??, Some(permit))),
                }
            }
        }
        _ => Ok((frames.read_frame(reader).await?, None)),
    }
}

/// Answers a peer's requests on the calling task's pool.
/// It awaits `reserve_memory` with the size of a large request before it reads that, and holds the
/// result until the request is answered.
pub async fn serve_rpc<F: Future>(
    connection: PeerConnection,
    handler: Arc<impl RpcHandler>,
    reserve_memory: impl Fn(usize) -> F,
) -> io::Result<()> {
    let peer = connection.peer;
    let (reader, mut writer) = tokio::io::split(connection.greet(()).await?);
    let (mut output, reserve_memory) = (OutputBuffer::default(), &reserve_memory);
    // As a stream, a reservation keeps its position while responses are written.
    let read_next = |(mut frames, mut reader)| async move {
        let request = read_request(&mut frames, &mut reader, reserve_memory).await;
        Some((request, (frames, reader)))
    };
    let mut requests = pin!(unfold((FrameReader::new(MAX_FRAME_SIZE), reader), read_next));
    let mut responses = FuturesUnordered::new();
    let mut last_send = Instant::now();
    loop {
        let has_capacity =
            responses.len() < MAX_CONCURRENT_REQUESTS && output.len() < MAX_BUFFERED_RESPONSE_BYTES;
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
                let (frame, permit) = result?;
                let (id, request) = decode_frame(frame)?;
                let handler = handler.clone();
                if responses.is_empty() {
                    last_send = Instant::now();
                }
                responses.push(async move { let _permit = permit; (id, handler.handle_request(peer, request).await) });
            }
            () = sleep_until(last_send + KEEPALIVE_INTERVAL), if !responses.is_empty() && output.is_empty() => {
                encode_frame(&mut output, &KEEPALIVE_ID, std::iter::empty());
            }
        }
    }
}
