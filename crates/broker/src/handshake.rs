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
use forklog_security::sasl::{
    Mechanism, SaslError, ScramChallenge, ScramRequest, parse_plain_message,
};
use tokio::time::timeout;

use crate::client::Client;
use crate::decoding::{create_protocol_error, decode_supported};
use crate::responses::split_error;
use crate::transport::{MAX_REQUEST_SIZE, Output, RawRequest, RequestReader};
use crate::versions::answer_api_versions;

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

pub(crate) struct Handshake<'a> {
    pub client: &'a mut Client,
    pub reader: &'a mut RequestReader,
    pub output: &'a mut Output,
}

impl Handshake<'_> {
    /// Returns the stream that carries the principal's requests, and the first if it has been read.
    pub async fn perform(
        mut self,
        mut stream: Box<dyn Stream>,
        mut slot: ConnectionSlot,
    ) -> io::Result<(Box<dyn Stream>, Option<RawRequest>)> {
        let access = self.client.access.clone();
        let mut time_limit =
            Duration::from_millis(access.cluster.config.connection_idle_timeout_ms);
        if access.cluster.is_authentication_required() {
            time_limit = HANDSHAKE_TIMEOUT;
            self.reader.set_max_request_size(MAX_HANDSHAKE_REQUEST_SIZE);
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
            let first_request = self.identify_principal(&mut stream, &mut slot).await?;
            self.reader.set_max_request_size(MAX_REQUEST_SIZE);
            self.client.handshake_index =
                Some(self.reader.origin_tracker.get_origin().catalog_index);
            let has_own_password_reset = self.client.has_own_password_reset.clone();
            let min_idle_timeout_ms = self.client.min_idle_timeout_ms.clone();
            let stream = slot.guard_stream(
                &self.client.principal,
                has_own_password_reset,
                min_idle_timeout_ms,
                stream,
            );
            Ok((stream, first_request))
        };
        timeout(time_limit, handshake).await?
    }

    async fn read_request(&mut self, stream: &mut Box<dyn Stream>) -> io::Result<RawRequest> {
        self.reader.peek_client_id(self.client, stream).await?;
        self.reader.read_request(self.client, stream).await
    }

    async fn send_response<T: Encodable + HeaderVersion>(
        &mut self,
        stream: &mut Box<dyn Stream>,
        header: &RequestHeader,
        response: &T,
    ) -> io::Result<()> {
        self.output.push_response(header, response)?;
        self.reader.record_response(self.client);
        self.output.buffer.write_to(stream).await
    }

    /// Before authentication, only ApiVersions and SaslHandshake are answered. Returns the first
    /// other request of a client that does not authenticate.
    async fn identify_principal(
        &mut self,
        stream: &mut Box<dyn Stream>,
        slot: &mut ConnectionSlot,
    ) -> io::Result<Option<RawRequest>> {
        loop {
            let RawRequest { header, body } = self.read_request(stream).await?;
            self.client.profile.record_client_id(header.client_id.as_deref().unwrap_or_default());
            match ApiKey::try_from(header.request_api_key) {
                Ok(ApiKey::ApiVersions) => {
                    self.record_client_software(&header, body.clone());
                    answer_api_versions(self.client, &header, body, self.output)?;
                    self.reader.permit = None;
                    self.reader.record_response(self.client);
                    self.output.buffer.write_to(stream).await?;
                }
                Ok(ApiKey::SaslHandshake) => {
                    if self.reader.permit.is_some() {
                        return Err(create_protocol_error(
                            "the SaslHandshake request is too large",
                        ));
                    }
                    self.reader.set_max_request_size(MAX_HANDSHAKE_REQUEST_SIZE);
                    let mechanism = self.negotiate_mechanism(stream, &header, body).await?;
                    let is_unframed = header.request_api_version == 0;
                    self.authenticate_client(stream, slot, mechanism, is_unframed).await?;
                    return Ok(None);
                }
                _ if self.client.access.cluster.is_authentication_required() => {
                    return Err(self.refuse_login(RequestError::new(
                        ResponseError::SaslAuthenticationFailed,
                        "the client sent a request without SASL",
                    )));
                }
                _ => {
                    slot.assign_principal(&self.client.principal).map_err(create_refusal)?;
                    return Ok(Some(RawRequest { header, body }));
                }
            }
        }
    }

    /// Call it with the connection's ApiVersions request.
    fn record_client_software(&mut self, header: &RequestHeader, body: Bytes) {
        let request = decode_supported::<ApiVersionsRequest>(ApiKey::ApiVersions, header, body);
        let request = request.unwrap_or_default();
        self.client.profile.record_software(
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
                    self.output.buffer.put_u32(answer.len() as u32);
                    self.output.buffer.push_bytes(answer.clone());
                    self.output.buffer.write_to(stream).await?;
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
            return Ok((None, self.reader.read_frame(stream).await?));
        }
        let RawRequest { header, body } = self.read_request(stream).await?;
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
                let nonce = access.cluster.environment.generate_nonce();
                let (answer, challenge) =
                    request.create_challenge(function, login.hash.clone(), &nonce);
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
