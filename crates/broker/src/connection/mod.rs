//! One client connection. Consecutive Produce, CreateTopics or DeleteTopics requests overlap their
//! commits; any other request waits for the earlier responses, so a connection holds one large
//! response at most.
//!
//! [`Connection`] is private. It owns the transport and the sessions, and lends each handler its parts.

mod dispatch;
mod request_loop;

use std::io;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use forklog_admission::{MAX_UNRESERVED_BYTES, MemoryPermit, MemoryUse};
use forklog_cluster::TrafficClass;
use forklog_env::WindowMonitor;
use forklog_groups::ConnectionFlags;
use forklog_kafka::protocol::messages::ApiKey;
use forklog_kafka::protocol::protocol::Decodable;
use forklog_kafka::wire::decode_and_count_elements;
use futures::future::BoxFuture;
use tokio::io::AsyncWrite;

use crate::call_memory::estimate_call_bytes;
use crate::client::Client;
use crate::decoding::{check_version, create_protocol_error};
use crate::fetch::Fetcher;
use crate::produce::{ProduceOutcome, ProduceSession};
use crate::topic_pipeline::{PendingNames, TopicOutcome};
use crate::transactions::TransactionSession;
use crate::transport::{Output, Pipeline, RawRequest, RequestReader, Shutdown};

enum Outcome {
    Produce(ProduceOutcome),
    Topics(TopicOutcome),
}

struct Connection {
    client: Client,
    reader: RequestReader,
    /// A request that has been read, possibly on another pool, and has not started.
    next_request: Option<RawRequest>,
    /// The memory of the request that was decoded last.
    call_permit: Option<MemoryPermit>,
    pipeline: Pipeline<Outcome>,
    output: Output,
    shutdown: Shutdown,
    produce_session: ProduceSession,
    fetcher: Fetcher,
    pending_names: PendingNames,
    group_flags: Arc<ConnectionFlags>,
    transaction_session: TransactionSession,
}

impl Connection {
    fn new(client: Client, catalog_index: u64) -> Self {
        Self {
            reader: RequestReader::new(&client.access.cluster.environment, catalog_index),
            next_request: None,
            call_permit: None,
            pipeline: Pipeline::new(),
            output: Output::default(),
            shutdown: Shutdown::default(),
            produce_session: ProduceSession::default(),
            fetcher: Fetcher::new(&client),
            pending_names: PendingNames::default(),
            group_flags: Arc::default(),
            transaction_session: TransactionSession::default(),
            client,
        }
    }

    fn push_request(&mut self, key: ApiKey, size: usize, outcome: BoxFuture<'static, Outcome>) {
        let permits = [self.reader.permit.take(), self.call_permit.take()];
        self.pipeline.push_request(key, size, permits, outcome);
    }

    async fn drain_pipeline(&mut self) -> io::Result<()> {
        while let Some(outcome) = self.pipeline.wait_for_outcome().await {
            self.finish_request(outcome)?;
        }
        self.pipeline.clear_api_key();
        Ok(())
    }

    /// After a shutdown, the client receives no response. After a late request, none shows that the
    /// next is recent.
    fn record_response(&mut self) {
        if !self.shutdown.has_started() && !self.client.has_late_refusal() {
            self.reader.record_response(&self.client);
        }
    }

    fn finish_request(&mut self, outcome: Outcome) -> io::Result<()> {
        let has_response = !matches!(&outcome, Outcome::Produce(o) if !o.is_response_expected);
        let Self { client, output, shutdown, .. } = self;
        match outcome {
            Outcome::Produce(outcome) => {
                self.produce_session.finish_request(client, outcome, output, shutdown)?
            }
            Outcome::Topics(outcome) => self.pending_names.finish_request(outcome, output)?,
        }
        if has_response {
            self.record_response();
        }
        Ok(())
    }

    /// `class` is that of the pool that runs the connection.
    async fn write_responses(
        &mut self,
        writer: &mut (impl AsyncWrite + Unpin),
        window: WindowMonitor,
        class: TrafficClass,
    ) -> io::Result<()> {
        let Self { client, output, call_permit, .. } = self;
        if self.shutdown.is_draining(client) {
            (*call_permit, output.replay_turn) = (None, None);
            return Ok(());
        }
        if client.has_late_refusal() {
            // A client that sees the response before the shutdown can lose its retry.
            window.cork_socket();
        }
        let is_long_write = client.has_fork_traffic && output.is_long();
        let _uses = is_long_write.then(|| self.fetcher.track_forks(client));
        let mut write = pin!(output.write_paced(client, writer, window, class, call_permit));
        loop {
            tokio::select! {
                biased;
                result = &mut write => return result,
                () = self.fetcher.session_memory.wait_for_contention() => self.fetcher.release_contended_session(),
            }
        }
    }

    /// Sets `call_permit` if the request is an agent's, and large once it is decoded.
    async fn decode_call<T: Decodable>(
        &mut self,
        key: ApiKey,
        version: i16,
        body: Bytes,
    ) -> io::Result<T> {
        check_version(key, version)?;
        let decode_body = |mut body| {
            decode_and_count_elements::<T>(&mut body, version).map_err(create_protocol_error)
        };
        if self.client.principal.is_agent() {
            let (request, element_count) = decode_body(body.clone())?;
            let byte_count = estimate_call_bytes(key, element_count);
            if byte_count <= MAX_UNRESERVED_BYTES {
                return Ok(request);
            }
            // It waits in its encoded form.
            drop(request);
            Box::pin(self.reserve_call_memory(byte_count)).await?;
        }
        Ok(decode_body(body)?.0)
    }

    async fn reserve_call_memory(&mut self, byte_count: usize) -> io::Result<()> {
        let (access, principal) = (self.client.access.clone(), self.client.principal.clone());
        let mut reservation =
            pin!(access.reserve_memory(&principal, MemoryUse::AgentCall, byte_count));
        self.call_permit = loop {
            tokio::select! {
                biased;
                permit = &mut reservation => break Some(permit),
                // The earlier requests can hold the memory that this one needs.
                Some(outcome) = self.pipeline.wait_for_outcome() => self.finish_request(outcome)?,
            }
        };
        Ok(())
    }
}
