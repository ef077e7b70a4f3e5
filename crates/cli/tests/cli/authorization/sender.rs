//! Sends an operation with a credential, and classifies the answer.

use std::sync::Arc;
use std::time::Duration;

use forklog_api::{AdminErrorKind, ClusterFile, Secret};
use forklog_client::protocol::protocol::Request;
use forklog_client::{Client, ClientConfig, ClientError, Connection, Credentials, ResponseError};
use forklog_env::system::create_client_environment;
use futures::future::LocalBoxFuture;
use serde_json::{Value, json};

use super::requests::{Operands, RequestVisitor, build_admin_request, visit_kafka_request};
use super::rows::Operation;

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Succeeded,
    /// It passed authorization, and failed for another reason.
    Invalid,
    NotFound,
    Forbidden,
    Unauthenticated,
}

pub struct Answer {
    pub outcome: Outcome,
    pub text: String,
}

#[derive(Clone)]
pub struct Sender {
    cluster: ClusterFile,
    token: Option<String>,
    config: Arc<ClientConfig>,
    /// Without it, each operation has a connection of its own.
    connection: Option<Connection>,
}

struct KafkaSender(Connection);

impl RequestVisitor for KafkaSender {
    type Output = LocalBoxFuture<'static, Result<String, ClientError>>;

    fn visit_request<R: Request + 'static>(self, request: R, version: i16) -> Self::Output
    where
        R::Response: std::fmt::Debug,
    {
        let response = self.0.send_with_version(&request, version, TIMEOUT);
        Box::pin(async { Ok(format!("{:?}", response.await?)) })
    }
}

/// Every level of every Kafka response calls its code `error_code`.
fn classify_kafka_response(text: &str) -> Outcome {
    let codes = text
        .split("error_code: ")
        .skip(1)
        .map(|rest| rest.split([',', ' ']).next().unwrap().parse().unwrap());
    match codes.filter_map(ResponseError::try_from_code).next() {
        None => Outcome::Succeeded,
        Some(ResponseError::UnknownTopicOrPartition | ResponseError::UnknownTopicId) => {
            Outcome::NotFound
        }
        Some(
            ResponseError::TopicAuthorizationFailed
            | ResponseError::TransactionalIdAuthorizationFailed
            | ResponseError::GroupAuthorizationFailed
            | ResponseError::ClusterAuthorizationFailed,
        ) => Outcome::Forbidden,
        Some(error) if error.is_retriable() => panic!("unexpected {error} in {text}"),
        Some(_) => Outcome::Invalid,
    }
}

fn classify_error(error: ClientError) -> Answer {
    let outcome = match &error {
        ClientError::Disconnected { .. } => Outcome::Unauthenticated,
        ClientError::Admin(error) if error.kind == AdminErrorKind::NotFound => Outcome::NotFound,
        ClientError::Admin(error) if error.kind == AdminErrorKind::Forbidden => Outcome::Forbidden,
        ClientError::Admin(refusal)
            if !error.is_retriable() && !refusal.message.contains("malformed") =>
        {
            Outcome::Invalid
        }
        _ => panic!("unexpected error: {error}"),
    };
    Answer { outcome, text: error.to_string() }
}

impl Sender {
    pub fn new(cluster: &ClusterFile, token: Option<String>) -> Self {
        let authorities_pem = std::fs::read_to_string(cluster.ca_file.as_ref().unwrap()).ok();
        let credentials = Credentials { token: token.clone().map(Secret), authorities_pem };
        // With authentication, a client ID selects nothing.
        let mut config = ClientConfig::new(&cluster.bootstrap_servers, "admin")
            .with_credentials(&credentials)
            .unwrap();
        (config.connect_timeout, config.request_timeout, config.idle_timeout) =
            (TIMEOUT, TIMEOUT, 10 * TIMEOUT);
        Self { cluster: cluster.clone(), token, config: Arc::new(config), connection: None }
    }

    pub fn with_token(&self, token: Option<String>) -> Self {
        Self::new(&self.cluster, token)
    }

    pub async fn with_one_connection(&self) -> Self {
        Self { connection: Some(self.open_connection().await), ..self.clone() }
    }

    pub fn create_client(&self) -> Client {
        Client::new(create_client_environment(), ClientConfig::clone(&self.config))
    }

    pub async fn open_connection(&self) -> Connection {
        match &self.connection {
            Some(connection) => connection.clone(),
            None => Connection::open(
                &create_client_environment(),
                &self.cluster.bootstrap_servers,
                self.config.clone(),
            )
            .await
            .unwrap(),
        }
    }

    pub async fn execute_admin(&self, request: Value) -> Result<Value, ClientError> {
        let request = serde_json::from_value(request).unwrap();
        Ok(json!(self.open_connection().await.execute_admin(&request).await?))
    }

    pub async fn send_operation(&self, operation: Operation, operands: &Operands) -> Answer {
        let result = match operation {
            Operation::Http(method, route, body) => {
                return self.send_http(method, route, body, operands);
            }
            Operation::Admin(variant) => {
                let response =
                    self.execute_admin(build_admin_request(variant, operands).unwrap()).await;
                response.map(|response| Answer {
                    outcome: Outcome::Succeeded,
                    text: response.to_string(),
                })
            }
            Operation::Kafka(key) | Operation::KafkaVariant(key) => {
                let (is_variant, sender) =
                    (operation != Operation::Kafka(key), KafkaSender(self.open_connection().await));
                let response =
                    visit_kafka_request(key, is_variant, operands, sender).unwrap().await;
                response.map(|text| Answer { outcome: classify_kafka_response(&text), text })
            }
        };
        result.unwrap_or_else(classify_error)
    }

    fn send_http(
        &self,
        method: &str,
        route: &str,
        body: Option<&str>,
        operands: &Operands,
    ) -> Answer {
        let mut body =
            body.map(|variant| build_admin_request(variant, operands).unwrap()[variant].take());
        if let Some(Value::Object(fields)) = &mut body {
            fields.retain(|key, _| {
                key != "idempotency_key" && (key != "name" || !route.contains("{name}"))
            });
        }
        if route == "/mcp" {
            let call = json!({"name": "list_forks", "arguments": {}});
            body = Some(json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": call}));
        }
        let path = route.replace("{name}", &operands.name).replace("{index}", "0");
        let mut request = ureq::http::Request::builder()
            .method(method.to_uppercase().as_str())
            .uri(format!("https://{}{path}", self.cluster.nodes[0].http_address))
            .header("Accept", "application/json, text/event-stream")
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", &operands.new_name)
            .header("X-Client-Id", "admin");
        if let Some(token) = &self.token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let agent =
            forklog_launcher::create_http_agent(self.cluster.ca_file.as_deref(), TIMEOUT).unwrap();
        let mut response = agent
            .run(request.body(body.map(|body| body.to_string()).unwrap_or_default()).unwrap())
            .unwrap();
        let is_endless = route.ends_with("/stream") && response.status().is_success();
        let text =
            if is_endless { String::new() } else { response.body_mut().read_to_string().unwrap() };
        let outcome = match response.status().as_u16() {
            200..=299 => Outcome::Succeeded,
            400 | 409 | 422 => Outcome::Invalid,
            401 => Outcome::Unauthenticated,
            403 => Outcome::Forbidden,
            404 => Outcome::NotFound,
            status => panic!("unexpected status {status} of {method} {path}: {text}"),
        };
        Answer { outcome, text }
    }
}
