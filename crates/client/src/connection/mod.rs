//! One connection to one broker.

mod attempts;
mod link_requests;
mod progress;
mod security;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use forklog_api::{ADMIN_API_KEY, AdminError, AdminRequest, AdminResponse};
use forklog_env::{Environment, HashMap};
use forklog_kafka::protocol::messages::{ApiKey, ApiVersionsRequest, ResponseHeader};
use forklog_kafka::protocol::protocol::{Decodable, HeaderVersion, Request, VersionRange};

pub(crate) use attempts::build_produce_request;
pub use attempts::{FetchOptions, FetchedRecords, ListedOffset, OffsetQuery, ProducerIdentity};
use security::open_stream;
use transport::RequestKind;
pub(crate) use transport::Transport;

use crate::{ClientConfig, ClientError, Result, check_error_code};

/// A pipelined connection. Clones share it, and it closes when the last clone and the last response
/// future are dropped, on any I/O error or timeout, and after [`ClientConfig::idle_timeout`].
///
/// Every method makes exactly one attempt. A method that is not `async` enqueues its request before
/// it returns, so requests reach the broker in call order. A broker answers in the same order, so a
/// long-polling fetch delays the responses to later requests.
#[derive(Clone)]
pub struct Connection {
    request_id: Option<u64>,
    transport: Arc<Transport>,
    config: Arc<ClientConfig>,
    broker_versions: Arc<HashMap<i16, VersionRange>>,
}

impl Connection {
    /// Connects to `address`, negotiates API versions and authenticates.
    pub async fn open(
        environment: &Environment,
        address: &str,
        config: Arc<ClientConfig>,
    ) -> Result<Self> {
        let timeout = config.connect_timeout;
        let connect = async {
            let stream = open_stream(environment, address, &config).await.map_err(|error| {
                ClientError::Unreachable { address: address.into(), reason: error.to_string() }
            })?;
            let transport = Arc::new(Transport::start(environment, stream, address, &config));
            let connection =
                Self { request_id: None, transport, config, broker_versions: Arc::default() };
            let connection = connection.negotiate_versions().await?;
            connection.authenticate(environment).await.map(|()| connection)
        };
        let reason = match tokio::time::timeout(timeout, connect).await {
            Ok(Err(
                error @ (ClientError::Disconnected { .. }
                | ClientError::TimedOut { .. }
                | ClientError::MalformedResponse(_)),
            )) => error.to_string(),
            Ok(result) => return result,
            Err(_) => format!("no connection within {timeout:?}"),
        };
        Err(ClientError::Unreachable { address: address.into(), reason })
    }

    async fn negotiate_versions(mut self) -> Result<Self> {
        // Every broker accepts version 0, so no fallback is needed.
        let request = ApiVersionsRequest::default();
        let response = self.send_with_version(&request, 0, self.config.connect_timeout).await?;
        check_error_code(response.error_code, None)?;
        let versions = response
            .api_keys
            .iter()
            .map(|api| (api.api_key, VersionRange { min: api.min_version, max: api.max_version }));
        self.broker_versions = Arc::new(versions.collect());
        Ok(self)
    }

    pub fn get_address(&self) -> &str {
        self.transport.get_address()
    }

    pub fn get_config(&self) -> &ClientConfig {
        &self.config
    }

    pub fn supports_version<R: Request>(&self, version: i16) -> bool {
        self.broker_versions.get(&R::KEY).is_some_and(|r| (r.min..=r.max).contains(&version))
    }

    pub(crate) fn get_transport(&self) -> &Arc<Transport> {
        &self.transport
    }

    /// A closed connection fails every request with [`ClientError::Unreachable`].
    pub fn is_closed(&self) -> bool {
        self.transport.is_closed()
    }

    /// Returns the version that [`send`](Self::send) uses: the highest one that both sides support
    /// and that names topics, groups and members in the original fields, not by ID or in lists.
    pub fn get_version<R: Request>(&self) -> Result<i16> {
        let max = match ApiKey::try_from(R::KEY) {
            Ok(ApiKey::Produce | ApiKey::Fetch) => 12,
            Ok(ApiKey::OffsetCommit | ApiKey::ListOffsets) => 9,
            Ok(ApiKey::OffsetFetch) => 7,
            Ok(ApiKey::DeleteTopics) => 5,
            Ok(ApiKey::FindCoordinator) => 3,
            Ok(ApiKey::LeaveGroup) => 2,
            _ => R::VERSIONS.max,
        };
        let supported = VersionRange { min: R::VERSIONS.min, max };
        let common = self.broker_versions.get(&R::KEY).map(|range| range.intersect(&supported));
        common.filter(|range| !range.is_empty()).map(|range| range.max).ok_or_else(|| {
            let (address, key) = (self.get_address(), R::KEY);
            let message = format!("{address} supports no version in {supported} of API key {key}");
            ClientError::InvalidRequest(message)
        })
    }

    /// Enqueues `request` with [`ClientConfig::request_timeout`]. Dropping the future does not
    /// cancel the request. Error codes inside the response are left to the caller.
    pub fn send<R: Request>(
        &self,
        request: &R,
    ) -> impl Future<Output = Result<R::Response>> + Send + use<R> {
        self.send_with_timeout(request, self.config.request_timeout)
    }

    pub fn send_with_timeout<R: Request>(
        &self,
        request: &R,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Response>> + Send + use<R> {
        let response = self
            .get_version::<R>()
            .map(|version| self.send_with_version(request, version, timeout));
        async move { response?.await }
    }

    /// Enqueues `request` in `version`, whatever the broker advertises.
    pub fn send_with_version<R: Request>(
        &self,
        request: &R,
        version: i16,
        timeout: Duration,
    ) -> impl Future<Output = Result<R::Response>> + Send + use<R> {
        let kind =
            RequestKind { api_key: R::KEY, version, header_version: R::header_version(version) };
        let frame = self.transport.send(kind, timeout, &|output: &mut BytesMut| {
            output.reserve(request.compute_size(version)?);
            request.encode(output, version)
        });
        async move { decode_response(frame.await?, version) }
    }

    /// Returns a handle for one attempt of an administration request, or of a change to a
    /// topic. Of the attempts with one `request_id`, at most one changes the catalog.
    pub fn with_request_id(self, request_id: u64) -> Self {
        Self { request_id: Some(request_id), ..self }
    }

    /// Sends a forklog administration request. Other brokers close the connection.
    pub async fn execute_admin(&self, request: &AdminRequest) -> Result<AdminResponse> {
        let request_id = self.request_id;
        let kind = RequestKind {
            api_key: ADMIN_API_KEY,
            version: request_id.is_some().into(),
            header_version: 1,
        };
        let encode = |output: &mut BytesMut| {
            output.extend(request_id.into_iter().flat_map(u64::to_be_bytes));
            Ok(serde_json::to_writer(output.writer(), request)?)
        };
        let timeout = self.config.request_timeout + request.get_max_work_time();
        let mut frame = self.transport.send(kind, timeout, &encode).await?;
        frame.advance(size_of::<i32>()); // The transport has checked the correlation ID.
        let result: Result<AdminResponse, AdminError> = serde_json::from_slice(&frame)
            .map_err(|error| ClientError::MalformedResponse(error.to_string()))?;
        Ok(result?)
    }
}

fn decode_response<T: Decodable + HeaderVersion>(mut frame: Bytes, version: i16) -> Result<T> {
    ResponseHeader::decode(&mut frame, T::header_version(version))
        .and_then(|_| T::decode(&mut frame, version))
        .map_err(|error| ClientError::MalformedResponse(format!("{error:#}")))
}
