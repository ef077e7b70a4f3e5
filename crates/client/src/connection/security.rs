//! TLS and SASL for a new connection.

use std::io;

use forklog_env::{Environment, Stream};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use forklog_security::sasl::SaslError;

use super::Connection;
use crate::{ClientConfig, ClientError, Result, check_error_code};

pub(super) async fn open_stream(
    environment: &Environment,
    address: &str,
    config: &ClientConfig,
) -> io::Result<Box<dyn Stream>> {
    let stream = environment.network.connect(address).await?;
    let Some(tls) = &config.tls else { return Ok(stream) };
    let (host, _) = forklog_api::parse_address(address).map_err(io::Error::other)?;
    tls.connect(host, stream)
        .await
        .map_err(|error| io::Error::other(format!("TLS failed: {error}")))
}

impl From<SaslError> for ClientError {
    fn from(error: SaslError) -> Self {
        Self::from_code(ResponseError::SaslAuthenticationFailed, error.to_string())
    }
}

impl Connection {
    pub(super) async fn authenticate(&self, environment: &Environment) -> Result<()> {
        let Some(login) = &self.config.login else { return Ok(()) };
        let handshake =
            SaslHandshakeRequest::default().with_mechanism(login.get_mechanism().get_name().into());
        check_error_code(self.send(&handshake).await?.error_code, None)?;
        let (first_message, exchange) = login.start_exchange(environment.generate_nonce());
        let challenge = self.send_sasl_message(first_message).await?;
        let Some(exchange) = exchange else { return Ok(()) };
        let (proof, signature) = exchange.create_proof(&challenge)?;
        Ok(signature.verify_message(&self.send_sasl_message(proof).await?)?)
    }

    async fn send_sasl_message(&self, message: String) -> Result<bytes::Bytes> {
        let response =
            self.send(&SaslAuthenticateRequest::default().with_auth_bytes(message.into())).await?;
        check_error_code(response.error_code, response.error_message.as_ref())?;
        Ok(response.auth_bytes)
    }
}
