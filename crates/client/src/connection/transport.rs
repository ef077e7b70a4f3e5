//! The request queue of a connection and the task that moves its bytes.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use forklog_env::{Environment, Pool, Stream};
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::protocol::protocol::{Encodable, StrBytes};
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use super::progress::ProgressStream;
use crate::topic_partition::copy_string;
use crate::{ClientConfig, ClientError, Result};

const MAX_RESPONSE_SIZE: usize = 256 << 20;
/// Far above a usual response time, since a node finishes the pipelined requests before a probe.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct RequestKind {
    pub api_key: i16,
    pub version: i16,
    pub header_version: i16,
}

pub(crate) struct Transport {
    shared: Arc<Shared>,
    client_id: StrBytes,
    _task: RemoteHandle<()>,
}

struct Shared {
    address: String,
    idle_timeout: Duration,
    state: Mutex<State>,
    output_ready: Notify,
    timer_advanced: Notify,
}

struct State {
    output: OutputBuffer,
    pending: VecDeque<PendingRequest>,
    next_correlation_id: i32,
    last_request_time: Instant,
    /// When bytes last moved. That restarts the timeouts of the pending requests.
    progress_time: Instant,
    /// Bytes have arrived since the last complete response.
    has_partial_response: bool,
    /// When the timer task next wakes. It is not moved when a response arrives, so a busy
    /// connection touches the runtime's timer once for each timeout period, not for each request.
    timer_deadline: Instant,
    close_reason: Option<String>,
}

struct PendingRequest {
    api_key: i16,
    correlation_id: i32,
    start_time: Instant,
    timeout: Duration,
    response: oneshot::Sender<Result<Bytes>>,
}

impl PendingRequest {
    fn get_deadline(&self, progress_time: Instant) -> Instant {
        self.start_time.max(progress_time) + self.timeout
    }
}

impl Transport {
    pub fn start(
        environment: &Environment,
        stream: Box<dyn Stream>,
        address: &str,
        config: &ClientConfig,
    ) -> Self {
        let now = Instant::now();
        let shared = Arc::new(Shared {
            address: address.into(),
            idle_timeout: config.idle_timeout,
            state: Mutex::new(State {
                output: OutputBuffer::default(),
                pending: VecDeque::new(),
                next_correlation_id: 0,
                last_request_time: now,
                progress_time: now,
                has_partial_response: false,
                timer_deadline: now,
                close_reason: None,
            }),
            output_ready: Notify::new(),
            timer_advanced: Notify::new(),
        });
        let task = environment.spawn_with_handle(Pool::Production, shared.clone().run(stream));
        Self { shared, client_id: copy_string(&config.client_id), _task: task }
    }

    pub fn get_address(&self) -> &str {
        &self.shared.address
    }

    pub fn is_closed(&self) -> bool {
        self.shared.state.lock().close_reason.is_some()
    }

    /// When the oldest pending request times out.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let state = self.shared.state.lock();
        state.pending.front().map(|request| request.get_deadline(state.progress_time))
    }

    /// Whether a part of a Fetch response has arrived.
    pub fn is_receiving_records(&self) -> bool {
        let state = self.shared.state.lock();
        state.has_partial_response
            && state.pending.front().is_some_and(|request| request.api_key == ApiKey::Fetch as i16)
    }

    /// Call it while a response is late. A machine that has rebooted is listed again, and resets a
    /// connection that it has lost only when data arrives on that.
    ///
    /// No probe follows another kind of request, since a node recognizes an abandoned change by the end
    /// of the stream behind it.
    pub fn send_probe(&self) {
        let state = self.shared.state.lock();
        let keys = [ApiKey::Fetch, ApiKey::Produce, ApiKey::ApiVersions].map(|key| key as i16);
        if state.last_request_time.elapsed() >= PROBE_INTERVAL
            && state.pending.iter().all(|request| keys.contains(&request.api_key))
            && let Some(timeout) = state.pending.iter().map(|request| request.timeout).max()
        {
            drop(state);
            let api_key = ApiKey::ApiVersions as i16;
            _ = self.enqueue(
                RequestKind { api_key, version: 0, header_version: 1 },
                timeout,
                |_| Ok(()),
            );
        }
    }

    /// Fails the pending requests, whose outcome is then unknown.
    pub fn close(&self, reason: &str) {
        self.shared.close(&mut self.shared.state.lock(), reason.into());
    }

    /// Enqueues a request and returns its response frame, which starts with the correlation ID.
    /// The future keeps the connection open.
    pub(super) fn send(
        self: &Arc<Self>,
        kind: RequestKind,
        timeout: Duration,
        encode_body: &dyn Fn(&mut BytesMut) -> anyhow::Result<()>,
    ) -> impl Future<Output = Result<Bytes>> + Send + use<> {
        let response = self.enqueue(kind, timeout, encode_body);
        let transport = self.clone();
        async move {
            let _transport = transport;
            response?.await.unwrap_or(Err(ClientError::Closed))
        }
    }

    fn enqueue(
        &self,
        kind: RequestKind,
        timeout: Duration,
        encode_body: impl FnOnce(&mut BytesMut) -> anyhow::Result<()>,
    ) -> Result<oneshot::Receiver<Result<Bytes>>> {
        let mut state = self.shared.state.lock();
        if let Some(reason) = state.close_reason.clone() {
            return Err(ClientError::Unreachable { address: self.shared.address.clone(), reason });
        }
        let correlation_id = state.next_correlation_id;
        let header = RequestHeader::default()
            .with_request_api_key(kind.api_key)
            .with_request_api_version(kind.version)
            .with_correlation_id(correlation_id)
            .with_client_id(Some(self.client_id.clone()));
        put_frame(state.output.get_tail_mut(), |output| {
            header.encode(output, kind.header_version)?;
            encode_body(output)
        })?;

        let (response, receiver) = oneshot::channel();
        state.next_correlation_id = correlation_id.wrapping_add(1) & i32::MAX;
        state.last_request_time = Instant::now();
        let (api_key, start_time) = (kind.api_key, state.last_request_time);
        let request = PendingRequest { api_key, correlation_id, start_time, timeout, response };
        state.pending.push_back(request);
        let is_earliest_deadline = start_time + timeout < state.timer_deadline;
        drop(state);
        if is_earliest_deadline {
            self.shared.timer_advanced.notify_one();
        }
        self.shared.output_ready.notify_one();
        Ok(receiver)
    }
}

/// Appends a length-prefixed frame. After an error, `output` is unchanged.
fn put_frame(
    output: &mut BytesMut,
    encode: impl FnOnce(&mut BytesMut) -> anyhow::Result<()>,
) -> Result<()> {
    let start = output.len();
    output.reserve(256);
    output.put_i32(0);
    match encode(output).and_then(|()| Ok(i32::try_from(output.len() - start - 4)?)) {
        Ok(length) => {
            output[start..start + 4].copy_from_slice(&length.to_be_bytes());
            Ok(())
        }
        Err(error) => {
            output.truncate(start);
            Err(ClientError::InvalidRequest(format!("cannot encode the request: {error:#}")))
        }
    }
}

impl Shared {
    async fn run(self: Arc<Self>, stream: Box<dyn Stream>) {
        let (reader, writer) = tokio::io::split(stream);
        let mut reader = ProgressStream::new(reader, || {
            let mut state = self.state.lock();
            (state.progress_time, state.has_partial_response) = (Instant::now(), true);
        });
        let mut writer =
            ProgressStream::new(writer, || self.state.lock().progress_time = Instant::now());
        let error = tokio::select! {
            biased;
            Err(error) = self.read_responses(&mut reader) => error,
            Err(error) = self.write_requests(&mut writer) => error,
            () = self.enforce_timeouts() => return,
        };
        self.close(&mut self.state.lock(), error.to_string());
    }

    async fn read_responses(
        &self,
        reader: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Infallible> {
        let mut frames = FrameReader::new(MAX_RESPONSE_SIZE);
        while let Some(frame) = frames.read_frame(reader).await? {
            let correlation_id = (&frame[..]).try_get_i32()?;
            let is_expected =
                |request: &mut PendingRequest| request.correlation_id == correlation_id;
            let mut state = self.state.lock();
            state.has_partial_response = false;
            let Some(request) = state.pending.pop_front_if(is_expected) else {
                return Err(io::Error::other(format!(
                    "unexpected correlation ID {correlation_id}"
                )));
            };
            drop(state);
            _ = request.response.send(Ok(frame));
        }
        Err(io::Error::other("the broker closed the connection"))
    }

    async fn write_requests(
        &self,
        writer: &mut (impl AsyncWrite + Unpin),
    ) -> io::Result<Infallible> {
        let mut output = OutputBuffer::default();
        loop {
            self.output_ready.notified().await;
            std::mem::swap(&mut output, &mut self.state.lock().output);
            output.write_to(writer).await?;
        }
    }

    /// Returns after it has closed the connection.
    async fn enforce_timeouts(&self) {
        while let Some(deadline) = self.check_deadline() {
            tokio::select! {
                biased;
                () = self.timer_advanced.notified() => {}
                () = sleep_until(deadline) => {}
            }
        }
    }

    /// Returns the next deadline, or closes the connection if that has passed.
    fn check_deadline(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        let now = Instant::now();
        let request_deadline =
            state.pending.iter().map(|request| request.get_deadline(state.progress_time)).min();
        let deadline = request_deadline
            .unwrap_or(state.last_request_time.max(state.progress_time) + self.idle_timeout);
        if deadline <= now {
            let reason = match request_deadline {
                Some(_) => "another request timed out",
                None => "the connection was closed as idle",
            };
            self.close(&mut state, reason.into());
            return None;
        }
        // If the pending requests complete, the connection can become idle before their deadline.
        state.timer_deadline = deadline.min(now + self.idle_timeout);
        Some(state.timer_deadline)
    }

    fn close(&self, state: &mut State, reason: String) {
        let now = Instant::now();
        for request in state.pending.drain(..) {
            let address = self.address.clone();
            let has_timed_out = request.get_deadline(state.progress_time) <= now;
            _ = request.response.send(Err(if has_timed_out {
                ClientError::TimedOut { address, timeout: request.timeout }
            } else {
                ClientError::Disconnected { address, reason: reason.clone() }
            }));
        }
        state.output = OutputBuffer::default();
        state.close_reason = Some(reason);
    }
}
