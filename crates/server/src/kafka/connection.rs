//! One client connection. Produce requests overlap their commits; any other request waits for the
//! earlier responses, so a connection holds one large response at most.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Pool, Stream};
use forklog_kafka::protocol::messages::{ApiKey, RequestHeader};
use forklog_kafka::wire::{FrameReader, OutputBuffer, decode_request_header};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesOrdered;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::fetch::FetchSession;
use super::produce::{ProduceOutcome, ProduceState};
use super::{Broker, Client};
use crate::forks::Principal;
use crate::node::TrafficClass;

const MAX_REQUEST_SIZE: usize = 64 << 20;
/// librdkafka sends one partition in each request.
const MAX_PIPELINED_REQUESTS: usize = 1024;
const MAX_PIPELINED_BYTES: usize = 16 << 20;
const MAX_BUFFERED_OUTPUT: usize = 64 << 10;
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
/// A fork reader that does not take its response within this time loses its connection, and gives
/// back its share of the response memory.
const FORK_WRITE_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Connection {
    pub broker: Arc<Broker>,
    pub client: Client,
    pub output: OutputBuffer,
    pub fetch_session: FetchSession,
    pub produce_state: ProduceState,
    /// Fork memory that `output` holds.
    pub response_permit: Option<OwnedSemaphorePermit>,
    frames: FrameReader,
    appends: FuturesOrdered<BoxFuture<'static, ProduceOutcome>>,
    pipelined_bytes: usize,
    /// A request that was read on another pool.
    next_request: Option<(RequestHeader, Bytes)>,
}

impl Connection {
    pub fn new(broker: Arc<Broker>, client: Client) -> Self {
        Self {
            broker,
            client,
            output: OutputBuffer::default(),
            fetch_session: FetchSession::default(),
            produce_state: ProduceState::default(),
            response_permit: None,
            frames: FrameReader::new(MAX_REQUEST_SIZE),
            appends: FuturesOrdered::new(),
            pipelined_bytes: 0,
            next_request: None,
        }
    }

    pub async fn start(mut self, mut stream: Box<dyn Stream>) {
        let read_first_request = async {
            let frame =
                timeout(FIRST_REQUEST_TIMEOUT, self.frames.read_frame(&mut stream)).await??;
            self.accept_frame(frame)
        };
        match read_first_request.await {
            Ok(()) => self.move_to_pool(stream),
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

    fn log_end(&self, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.client.node.metrics.malformed_requests.inc();
        }
        tracing::debug!(client_id = &*self.client.principal.name, self.client.remote_address, %error, "a connection ended");
    }

    fn accept_frame(&mut self, frame: Option<Bytes>) -> io::Result<()> {
        let mut frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
        let header = decode_request_header(&mut frame).map_err(create_protocol_error)?;
        let client_id = header.client_id.as_deref().unwrap_or_default();
        if client_id != &*self.client.principal.name {
            self.client.principal = Principal::from_client_id(client_id);
        }
        self.next_request = Some((header, frame));
        Ok(())
    }

    /// Returns the stream when the connection belongs to another class than `class`.
    async fn serve(
        &mut self,
        stream: Box<dyn Stream>,
        class: TrafficClass,
    ) -> io::Result<Box<dyn Stream>> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        loop {
            let is_produce = self
                .next_request
                .as_ref()
                .map(|(header, _)| header.request_api_key == ApiKey::Produce as i16);
            let is_misplaced = self.client.get_class() != class;
            if is_misplaced || is_produce == Some(false) {
                while let Some(outcome) = self.appends.next().await {
                    self.finish_append(outcome)?;
                }
                self.output.write_to(&mut writer).await?;
                if is_misplaced {
                    return Ok(reader.unsplit(writer));
                }
            }
            match self.next_request.take() {
                Some((header, body)) if is_produce == Some(true) => {
                    self.pipelined_bytes += body.len();
                    let append = self.start_produce(header, body).await?;
                    self.appends.push_back(append);
                }
                Some((header, body)) => {
                    // It can drop a fork that the next request names.
                    self.produce_state.forget_targets();
                    self.handle_request(header, body).await?;
                    match self.response_permit.take() {
                        Some(_permit) => {
                            timeout(FORK_WRITE_TIMEOUT, self.output.write_to(&mut writer)).await??
                        }
                        None => self.output.write_to(&mut writer).await?,
                    }
                }
                None => {}
            }
            if !self.frames.has_buffered_frame() {
                self.produce_state.forget_targets();
            }
            let has_capacity = self.appends.len() < MAX_PIPELINED_REQUESTS
                && self.pipelined_bytes < MAX_PIPELINED_BYTES
                && self.output.len() < MAX_BUFFERED_OUTPUT;
            if self.client.get_class() != class {
                continue;
            }
            tokio::select! {
                biased;
                Some(outcome) = self.appends.next() => self.finish_append(outcome)?,
                result = self.output.write_to(&mut writer), if !self.output.is_empty() => result?,
                frame = self.frames.read_frame(&mut reader), if has_capacity => self.accept_frame(frame?)?,
            }
        }
    }

    fn finish_append(&mut self, outcome: ProduceOutcome) -> io::Result<()> {
        self.pipelined_bytes -= outcome.request_size;
        self.finish_produce(outcome)
    }
}

pub(super) fn create_protocol_error(error: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, error.to_string())
}
