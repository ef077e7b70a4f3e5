//! TLS around the injected [`Stream`]. A handshake's cryptography runs on the calling thread.

mod expiry;
mod node;
mod stream;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, ensure};
use forklog_env::Stream;
use rustls::client::{Resumption, WantsClientCert, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::ParsedCertificate;
use rustls::{CipherSuite, ClientConfig, ConfigBuilder, RootCertStore};
use tokio_rustls::TlsConnector;

pub use self::expiry::{CertificateExpiry, ExpiryState};
pub use self::node::{NodeCertificate, NodeTls, TlsFiles, is_chain_trusted};
use self::stream::{Socket, TlsStream};

/// Only a certificate with this DNS name is a node's, so the authority may also sign others.
pub(crate) const PEER_NAME: &str = "forklog-peer";

/// For libraries that make their own TLS connections.
pub fn create_crypto_provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "it lacks only post-quantum key exchange")]
    let mut provider = rustls::crypto::ring::default_provider();
    // AES-128 has 10 rounds, and AES-256 has 14.
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn strip_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

fn parse_certificates(pem: &[u8]) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    // The parser's error can quote the file, which may also hold a private key.
    let certificates = CertificateDer::pem_slice_iter(strip_byte_order_mark(pem))
        .collect::<Result<Vec<_>, _>>()
        .ok()
        .context("it has an incomplete or malformed PEM section")?;
    ensure!(!certificates.is_empty(), "it has no certificate in PEM format");
    Ok(certificates)
}

fn create_root_store(authorities: &[CertificateDer<'_>]) -> anyhow::Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    Ok(Arc::new(roots))
}

fn check_name(certificate: &CertificateDer<'_>, name: &str) -> anyhow::Result<()> {
    Ok(verify_server_name(&ParsedCertificate::try_from(certificate)?, &name.try_into()?)?)
}

fn create_client_builder(
    authorities_pem: &[u8],
) -> anyhow::Result<ConfigBuilder<ClientConfig, WantsClientCert>> {
    let builder = ClientConfig::builder_with_provider(create_crypto_provider())
        .with_safe_default_protocol_versions()?;
    Ok(builder.with_root_certificates(create_root_store(&parse_certificates(authorities_pem)?)?))
}

/// The authorities that a client trusts.
#[derive(Clone)]
pub struct ClientTls(TlsConnector);

impl ClientTls {
    pub fn new(authorities_pem: &[u8]) -> anyhow::Result<Self> {
        Ok(Self::from_config(create_client_builder(authorities_pem)?.with_no_client_auth()))
    }

    /// For a server that authenticates its clients by their certificates.
    pub fn with_certificate(
        authorities_pem: &[u8],
        certificate_pem: &[u8],
        key_pem: &[u8],
    ) -> anyhow::Result<Self> {
        let chain = parse_certificates(certificate_pem).context("the client's certificate")?;
        let key = PrivateKeyDer::from_pem_slice(strip_byte_order_mark(key_pem))
            .ok()
            .context("the client's key is no unencrypted private key in PEM format")?;
        let builder = create_client_builder(authorities_pem)?;
        Ok(Self::from_config(builder.with_client_auth_cert(chain, key)?))
    }

    fn from_config(mut config: ClientConfig) -> Self {
        config.resumption = Resumption::disabled();
        Self(Arc::new(config).into())
    }

    /// Verifies that the server's certificate names `host`, a DNS name or an IP address.
    pub async fn connect(
        &self,
        host: &str,
        stream: Box<dyn Stream>,
    ) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.start_session(host, stream).await?))
    }

    async fn start_session(&self, host: &str, stream: Box<dyn Stream>) -> io::Result<TlsStream> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(TlsStream(self.0.connect(name, Socket::new(stream)).await?.into(), None))
    }
}

impl fmt::Debug for ClientTls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClientTls(..)")
    }
}
