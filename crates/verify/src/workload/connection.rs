//! A connection of one client to one node.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{AdminErrorKind, NodeRole};
use forklog_client::{ClientConfig, ClientError, Connection};
use forklog_env::Environment;
use kafka_protocol::ResponseError;
use kafka_protocol::protocol::Request;

use super::shared::Shared;
use crate::history::{Failure, RequestContext, Response, is_librdkafka_client};

pub type Reply<T = Response> = Result<T, Failure>;

#[derive(Clone)]
pub struct NodeConnection {
    pub shared: Arc<Shared>,
    pub client_id: Arc<str>,
    pub node_id: i32,
    /// That of the client that opened the connection.
    pub node_role: NodeRole,
    pub timeout: Duration,
    pub connection: Connection,
    pub context: RequestContext,
}

/// The Kafka error that has the same meaning for the checker.
fn convert_admin_error(kind: AdminErrorKind) -> ResponseError {
    match kind {
        AdminErrorKind::NotFound => ResponseError::UnknownTopicOrPartition,
        AdminErrorKind::AlreadyExists => ResponseError::TopicAlreadyExists,
        AdminErrorKind::OutOfRange => ResponseError::OffsetOutOfRange,
        _ if kind.is_retriable() => ResponseError::RequestTimedOut,
        _ => ResponseError::PolicyViolation,
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        let code = match &error {
            ClientError::Admin(error) => Some(convert_admin_error(error.kind)),
            _ => error.get_code(),
        };
        Self { error_code: code.map(|code| code.code()), ..Self::from_message(error) }
    }
}

impl NodeConnection {
    pub async fn connect(
        environment: &Environment,
        shared: &Arc<Shared>,
        client_id: &Arc<str>,
        node_id: i32,
        node_role: NodeRole,
        address: &str,
        timeout: Duration,
    ) -> Option<Self> {
        let sent_id = if is_librdkafka_client(client_id) { "rdkafka" } else { client_id };
        let config = ClientConfig {
            connect_timeout: shared.options.request_timeout / 2,
            request_timeout: timeout,
            ..ClientConfig::new(address, sent_id)
        };
        let connection = Connection::open(environment, address, Arc::new(config)).await.ok()?;
        Some(Self {
            shared: shared.clone(),
            client_id: client_id.clone(),
            node_id,
            node_role,
            timeout,
            connection,
            context: RequestContext::default(),
        })
    }

    /// Returns a handle whose requests are sent and recorded with `context`.
    pub fn with_context(mut self, context: RequestContext) -> Self {
        if let Some(request_id) = context.request_id {
            self.connection = self.connection.with_request_id(request_id);
        }
        Self { context, ..self }
    }

    pub fn is_usable(&self) -> bool {
        !self.connection.is_closed()
    }

    /// Requests reach the node in the order in which their futures are first polled.
    pub async fn send<R: Request>(&self, request: R) -> Reply<R::Response> {
        Ok(self.connection.send(&request).await?)
    }
}
