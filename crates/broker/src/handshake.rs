//! The start of a connection: TLS, ApiVersions and SASL. It runs on [`Pool::Background`], and ends
//! once the principal is known.
//!
//! [`Pool::Background`]: forklog_env::Pool::Background

use std::io;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use forklog_access::{ConnectionSlot, Login, Principal};
use forklog_cluster::{RequestError, Result};
use forklog_env::Stream;
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{
    ApiKey, ApiVersionsRequest, RequestHeader, SaslAuthenticateRequest, SaslAuthenticateResponse,
    SaslHandshakeRequest, SaslHandshakeResponse,
};
use forklog_kafka::protocol::protocol::{Encodable, HeaderVersion};
use forklog_kafka::wire::encode_response;
use forklog_security::sasl::{
    Mechanism, SaslError, ScramChallenge, ScramRequest, parse_plain_message,
};
use tokio::time::timeout;

use crate::connection::{Connection, MAX_REQUEST_SIZE, create_protocol_error, decode_supported};
use crate::responses::split_error;
use crate::session::{ClientLibrary, PYTHON_PACKAGE_NAME};

/// These two limit a client that must authenticate, until it has.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_HANDSHAKE_REQUEST_SIZE: usize = 4096;

enum SaslStep {
    Challenge(Box<(Login, ScramChallenge)>),
    Done(Principal),
}

fn create_refusal(error: RequestError) -> io::Error {
    io::Error::new(io::ErrorKind::PermissionDenied, error.message)
}

impl Connection {
    /// Returns the stream that carries the principal's requests.
    pub(crate) async fn perform_handshake(
        &mut self,
        mut stream: Box<dyn Stream>,
        mut slot: ConnectionSlot,
    ) -> io::Result<Box<dyn Stream>> {
        let access = self.client.access.clone();
        let mut time_limit =
            Duration::from_millis(access.cluster.config.connection_idle_timeout_ms);
        if access.cluster.is_authentication_required() {
            time_limit = HANDSHAKE_TIMEOUT;
            self.frames.set_max_frame_size(MAX_HANDSHAKE_REQUEST_SIZE);
        }
        let handshake = async {
            if let Some(tls) = &access.security.tls {
                stream = tls.accept_client(stream).await.inspect_err(|error| {
                    // A probe of the port connects and closes.
                    if error.kind() == io::ErrorKind::InvalidData {
                        let reason =
                            format!("TLS with {} failed: {error}", self.client.remote_address);
                        access.security.metrics.record_refused_connection(&reason);
                    }
                })?;
            }
            self.identify_principal(&mut stream, &mut slot).await?;
            self.frames.set_max_frame_size(MAX_REQUEST_SIZE);
            let has_own_password_reset = self.has_own_password_reset.clone();
            Ok(slot.guard_stream(&self.client.principal, has_own_password_reset, stream))
        };
        timeout(time_limit, handshake).await?
    }

    async fn read_request(
        &mut self,
        stream: &mut Box<dyn Stream>,
    ) -> io::Result<(RequestHeader, Bytes)> {
        self.origin_tracker
            .observe_read(self.client.peek_client_id(&mut self.frames, stream))
            .await?;
        let (frames, permit) = (&mut self.frames, &mut self.request_permit);
        let frame =
            self.client.read_frame(frames, &mut self.origin_tracker, permit, stream).await?;
        self.decode_frame(frame)
    }

    async fn send_response<T: Encodable + HeaderVersion>(
        &mut self,
        stream: &mut Box<dyn Stream>,
        header: &RequestHeader,
        response: &T,
    ) -> io::Result<()> {
        encode_response(
            &mut self.output,
            header.correlation_id,
            header.request_api_version,
            response,
        )
        .map_err(io::Error::other)?;
        self.record_response();
        self.output.write_to(stream).await
    }

    /// Before authentication, only ApiVersions and SaslHandshake are answered.
    async fn identify_principal(
        &mut self,
        stream: &mut Box<dyn Stream>,
        slot: &mut ConnectionSlot,
    ) -> io::Result<()> {
        loop {
            let (header, body) = self.read_request(stream).await?;
            match ApiKey::try_from(header.request_api_key) {
                Ok(ApiKey::ApiVersions) => {
                    self.record_client_software(&header, body.clone());
                    self.handle_request(header, body).await?;
                    self.request_permit = None;
                    self.record_response();
                    self.output.write_to(stream).await?;
                }
                Ok(ApiKey::SaslHandshake) => {
                    if self.request_permit.is_some() {
                        return Err(create_protocol_error(
                            "the SaslHandshake request is too large",
                        ));
                    }
                    self.frames.set_max_frame_size(MAX_HANDSHAKE_REQUEST_SIZE);
                    let mechanism = self.negotiate_mechanism(stream, &header, body).await?;
                    return self
                        .authenticate_client(
                            stream,
                            slot,
                            mechanism,
                            header.request_api_version == 0,
                        )
                        .await;
                }
                _ if self.client.access.cluster.is_authentication_required() => {
                    return Err(self.refuse_login(RequestError::new(
                        ResponseError::SaslAuthenticationFailed,
                        "the client sent a request without SASL",
                    )));
                }
                _ => {
                    self.next_request = Some((header, body));
                    return slot.assign_principal(&self.client.principal).map_err(create_refusal);
                }
            }
        }
    }

    /// Call it with the connection's ApiVersions request.
    fn record_client_software(&mut self, header: &RequestHeader, body: Bytes) {
        let request = decode_supported::<ApiVersionsRequest>(ApiKey::ApiVersions, header, body);
        let request = request.unwrap_or_default();
        self.client.is_java_or_kafka_python =
            ["apache-kafka-java", "kafka-python"].contains(&&*request.client_software_name);
        if &*request.client_software_name == PYTHON_PACKAGE_NAME {
            let fork_id = request.client_software_version.strip_prefix("fork-");
            self.produce_state.bound_fork_id = fork_id.and_then(|text| text.parse().ok());
        }
        self.produce_state.retries.library = ClientLibrary::identify(
            &request.client_software_name,
            &request.client_software_version,
            header.client_id.as_deref().unwrap_or_default(),
        );
    }

    fn refuse_login(&self, error: RequestError) -> io::Error {
        self.client
            .access
            .security
            .metrics
            .record_failed_login(&self.client.remote_address, &error);
        create_refusal(error)
    }

    async fn negotiate_mechanism(
        &mut self,
        stream: &mut Box<dyn Stream>,
        header: &RequestHeader,
        body: Bytes,
    ) -> io::Result<Mechanism> {
        let request: SaslHandshakeRequest = decode_supported(ApiKey::SaslHandshake, header, body)?;
        let has_tls = self.client.access.security.tls.is_some();
        let mut enabled = Mechanism::ALL
            .into_iter()
            .filter(|&mechanism| has_tls || mechanism != Mechanism::Plain);
        let mut response = SaslHandshakeResponse::default().with_mechanisms(
            enabled.clone().map(|mechanism| mechanism.get_name().into()).collect(),
        );
        let mechanism =
            enabled.find(|mechanism| mechanism.get_name() == request.mechanism.as_str());
        response.error_code =
            if mechanism.is_some() { 0 } else { ResponseError::UnsupportedSaslMechanism.code() };
        self.send_response(stream, header, &response).await?;
        let message = "the mechanism is unknown, or is PLAIN without TLS";
        mechanism.ok_or_else(|| {
            self.refuse_login(RequestError::new(ResponseError::SaslAuthenticationFailed, message))
        })
    }

    /// With `is_unframed`, which follows SaslHandshake version 0, SASL messages are not Kafka requests.
    async fn authenticate_client(
        &mut self,
        stream: &mut Box<dyn Stream>,
        slot: &mut ConnectionSlot,
        mechanism: Mechanism,
        is_unframed: bool,
    ) -> io::Result<()> {
        let mut challenge = None;
        loop {
            let (header, message) = self.read_sasl_message(stream, is_unframed).await?;
            let result = self.process_sasl_message(mechanism, challenge.take(), &message).await;
            let result = result.and_then(|(answer, step)| {
                if let SaslStep::Done(principal) = &step {
                    slot.assign_principal(principal)?;
                }
                Ok((Bytes::from(answer), step))
            });
            match (&header, &result) {
                // Clients retry a closed connection, and give up after any error code.
                (_, Err(error)) if error.is_retriable() => {}
                (Some(header), _) => {
                    let mut response = SaslAuthenticateResponse::default();
                    (response.error_code, response.error_message) = split_error(&result);
                    response.auth_bytes =
                        result.as_ref().map(|(answer, _)| answer.clone()).unwrap_or_default();
                    self.send_response(stream, header, &response).await?;
                }
                (None, Ok((answer, _))) => {
                    self.output.put_u32(answer.len() as u32);
                    self.output.push_bytes(answer.clone());
                    self.output.write_to(stream).await?;
                }
                (None, Err(_)) => {}
            }
            match result.map_err(|error| self.refuse_login(error))?.1 {
                SaslStep::Challenge(state) => challenge = Some(state),
                SaslStep::Done(principal) => {
                    self.client.principal = principal;
                    return Ok(());
                }
            }
        }
    }

    async fn read_sasl_message(
        &mut self,
        stream: &mut Box<dyn Stream>,
        is_unframed: bool,
    ) -> io::Result<(Option<RequestHeader>, Bytes)> {
        if is_unframed {
            return Ok((
                None,
                self.frames.read_frame(stream).await?.ok_or(io::ErrorKind::UnexpectedEof)?,
            ));
        }
        let (header, body) = self.read_request(stream).await?;
        if header.request_api_key != ApiKey::SaslAuthenticate as i16 {
            return Err(self.refuse_login(RequestError::new(
                ResponseError::SaslAuthenticationFailed,
                "expected SaslAuthenticate after SaslHandshake",
            )));
        }
        let request: SaslAuthenticateRequest =
            decode_supported(ApiKey::SaslAuthenticate, &header, body)?;
        Ok((Some(header), request.auth_bytes))
    }

    /// Returns the answer to `message`, and what follows it.
    async fn process_sasl_message(
        &mut self,
        mechanism: Mechanism,
        challenge: Option<Box<(Login, ScramChallenge)>>,
        message: &[u8],
    ) -> Result<(String, SaslStep)> {
        let access = &self.client.access;
        Ok(match (mechanism, challenge) {
            (Mechanism::Plain, _) => {
                let (user_name, password) = parse_plain_message(message)?;
                (
                    String::new(),
                    SaslStep::Done(
                        access.security.authenticate_password(user_name, password).await?,
                    ),
                )
            }
            (Mechanism::Scram(function), None) => {
                let request = ScramRequest::parse(message)?;
                let login = access.security.start_login(request.user_name).await?;
                let (answer, challenge) = request.create_challenge(function, login.hash.clone());
                (answer, SaslStep::Challenge(Box::new((login, challenge))))
            }
            (Mechanism::Scram(_), Some(state)) => {
                let (login, challenge) = *state;
                let answer = match challenge.verify_proof(message) {
                    Err(SaslError::WrongCredential) => {
                        return Err(access.security.refuse_credential(login).await);
                    }
                    result => result?,
                };
                (answer, SaslStep::Done(access.security.finish_login(login).await?))
            }
        })
    }
}
