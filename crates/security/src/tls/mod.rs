//! TLS around the injected [`Stream`]. A handshake's cryptography runs on the calling thread.

mod stream;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::{fmt, io};

use anyhow::{Context, ensure};
use forklog_env::Stream;
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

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

fn parse_certificates(pem: &[u8]) -> anyhow::Result<Vec<CertificateDer<'static>>> {
    let certificates = CertificateDer::pem_slice_iter(pem).collect::<Result<Vec<_>, _>>()?;
    ensure!(!certificates.is_empty(), "it has no certificate in PEM format");
    Ok(certificates)
}

fn parse_authorities(pem: &[u8]) -> anyhow::Result<Arc<RootCertStore>> {
    let mut authorities = RootCertStore::empty();
    parse_certificates(pem)?
        .into_iter()
        .try_for_each(|certificate| authorities.add(certificate))?;
    Ok(Arc::new(authorities))
}

fn check_peer_name(certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
    let name = ServerName::try_from(PEER_NAME).expect("PEER_NAME is a DNS name");
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &name)
}

/// Without resumption, connections share no cache and no lock.
fn create_acceptor(mut config: ServerConfig) -> TlsAcceptor {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    (config.send_tls13_tickets, config.ignore_client_order) = (0, true);
    Arc::new(config).into()
}

/// The authorities that a client trusts.
#[derive(Clone)]
pub struct ClientTls(TlsConnector);

impl ClientTls {
    pub fn new(authorities_pem: &[u8]) -> anyhow::Result<Self> {
        let builder = ClientConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()?;
        let authorities = parse_authorities(authorities_pem)?;
        Ok(Self::from_config(builder.with_root_certificates(authorities).with_no_client_auth()))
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
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Box::new(TlsStream(self.0.connect(name, Socket::new(stream)).await?.into())))
    }
}

impl fmt::Debug for ClientTls {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClientTls(..)")
    }
}

/// A node's certificate, for all of its listeners and its connections to peers.
#[derive(Clone)]
pub struct NodeTls {
    client_acceptor: TlsAcceptor,
    peer_acceptor: TlsAcceptor,
    peer_connector: ClientTls,
}

impl NodeTls {
    /// An error names the node setting whose file is at fault.
    pub fn new(
        certificates_pem: &[u8],
        key_pem: &[u8],
        authorities_pem: &[u8],
    ) -> anyhow::Result<Self> {
        let chain = parse_certificates(certificates_pem).context("tls_certificate_file")?;
        check_peer_name(&chain[0])
            .with_context(|| format!("tls_certificate_file must have the DNS name {PEER_NAME}"))?;
        // The parser's error can quote the file.
        let key = PrivateKeyDer::from_pem_slice(key_pem)
            .ok()
            .context("tls_key_file has no unencrypted private key in PEM format")?;
        let authorities = parse_authorities(authorities_pem).context("tls_ca_file")?;
        let provider = create_crypto_provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(authorities.clone(), provider.clone())
                .build()?;
        verifier
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .context("peers would refuse tls_certificate_file under tls_ca_file")?;
        let server = ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?;
        let for_clients = server
            .clone()
            .with_no_client_auth()
            .with_single_cert(chain.clone(), key.clone_key())
            .context("tls_key_file does not match tls_certificate_file")?;
        let for_peers = server
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        let to_peers = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(authorities)
            .with_client_auth_cert(chain, key)?;
        Ok(Self {
            client_acceptor: create_acceptor(for_clients),
            peer_acceptor: create_acceptor(for_peers),
            peer_connector: ClientTls::from_config(to_peers),
        })
    }

    /// For the Kafka and HTTP listeners.
    pub async fn accept_client(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(TlsStream(self.client_acceptor.accept(Socket::new(stream)).await?.into())))
    }

    /// Verifies that the other side has a node's certificate.
    pub async fn accept_peer(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let stream = self.peer_acceptor.accept(Socket::new(stream)).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        certificate
            .ok_or(rustls::Error::NoCertificatesPresented)
            .and_then(check_peer_name)
            .map_err(io::Error::other)?;
        Ok(Box::new(TlsStream(stream.into())))
    }

    /// Verifies that the other side has a node's certificate.
    pub async fn connect_peer(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        self.peer_connector.connect(PEER_NAME, stream).await
    }
}
