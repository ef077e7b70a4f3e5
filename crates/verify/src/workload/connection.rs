//! A connection of one client to one node.

use std::sync::Arc;
use std::time::Duration;

use forklog_client::{ClientConfig, ClientError, Connection};
use kafka_protocol::protocol::Request;

use super::shared::Shared;
use crate::history::{Failure, Response};

pub type Reply<T = Response> = Result<T, Failure>;

#[derive(Clone)]
pub struct NodeConnection {
    pub shared: Arc<Shared>,
    pub client_id: Arc<str>,
    pub node_id: i32,
    pub timeout: Duration,
    pub connection: Connection,
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self { error_code: error.get_code().map(|code| code.code()), ..Self::from_message(error) }
    }
}

impl NodeConnection {
    pub async fn connect(
        shared: &Arc<Shared>,
        client_id: &Arc<str>,
        node_id: i32,
        address: &str,
        timeout: Duration,
    ) -> Option<Self> {
        let config = ClientConfig {
            connect_timeout: shared.options.request_timeout / 2,
            request_timeout: timeout,
            ..ClientConfig::new(address, client_id)
        };
        let connection =
            Connection::open(&shared.environment, address, Arc::new(config)).await.ok()?;
        Some(Self {
            shared: shared.clone(),
            client_id: client_id.clone(),
            node_id,
            timeout,
            connection,
        })
    }

    pub fn is_usable(&self) -> bool {
        !self.connection.is_closed()
    }

    /// Requests reach the node in the order in which their futures are first polled.
    pub async fn send<R: Request>(&self, request: R) -> Reply<R::Response> {
        Ok(self.connection.send(&request).await?)
    }
}
