//! A node's certificate, which can be replaced while the node runs.

use std::io;
use std::sync::Arc;

use anyhow::{Context, ensure};
use arc_swap::{ArcSwap, ArcSwapOption};
use forklog_env::Stream;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, ServerConfig};
use tokio_rustls::TlsAcceptor;

use super::expiry::CertificateExpiry;
use super::stream::{Socket, TlsStream};
use super::{
    ClientTls, PEER_NAME, check_name, create_crypto_provider, create_root_store, parse_certificates,
};

/// The contents of `tls_certificate_file`, `tls_key_file` and `tls_ca_file`.
#[derive(Clone, PartialEq, Eq)]
pub struct TlsFiles {
    pub certificates_pem: Vec<u8>,
    pub key_pem: Vec<u8>,
    pub authorities_pem: Vec<u8>,
}

/// Checks `chain` as a client that trusts `authorities` does, apart from its names.
fn verify_chain(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> anyhow::Result<()> {
    let (certificate, intermediates) = chain.split_first().context("the chain is empty")?;
    Ok(verify_server_cert_signed_by_trust_anchor(
        &ParsedCertificate::try_from(certificate)?,
        &*create_root_store(authorities)?,
        intermediates,
        UnixTime::now(),
        create_crypto_provider().signature_verification_algorithms.all,
    )?)
}

/// Whether a node with `authorities_pem` accepts a peer that has the chain `certificates_pem`.
pub fn is_chain_trusted(certificates_pem: &str, authorities_pem: &str) -> bool {
    match [certificates_pem, authorities_pem].map(|pem| parse_certificates(pem.as_bytes())) {
        [Ok(chain), Ok(authorities)] => verify_chain(&chain, &authorities).is_ok(),
        _ => false,
    }
}

/// Returns the first expiry in `chain` and its authority. Of several authorities that have signed
/// `chain`, one is enough.
fn find_first_expiry(
    chain: &[CertificateDer<'_>],
    authorities: &[CertificateDer<'_>],
) -> anyhow::Result<CertificateExpiry> {
    let issuers = authorities.chunks(1).filter(|issuer| verify_chain(chain, issuer).is_ok());
    let issuer_expiries: Vec<_> = issuers
        .map(|issuer| CertificateExpiry::parse("tls_ca_file", &issuer[0]))
        .collect::<Result<_, _>>()?;
    let mut expiries: Vec<_> = chain
        .iter()
        .map(|certificate| CertificateExpiry::parse("tls_certificate_file", certificate))
        .collect::<Result<_, _>>()?;
    expiries.extend(issuer_expiries.into_iter().max_by_key(|expiry| expiry.end_time));
    expiries.into_iter().min_by_key(|expiry| expiry.end_time).context("the chain is empty")
}

fn encode_pem(certificates: &[CertificateDer<'_>]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    let sections = certificates.iter().map(|der| pem::Pem::new("CERTIFICATE", der.to_vec()));
    sections.map(|section| pem::encode_config(&section, config)).collect()
}

/// Without resumption, connections share no cache and no lock.
fn create_acceptor(mut config: ServerConfig) -> TlsAcceptor {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    (config.send_tls13_tickets, config.ignore_client_order) = (0, true);
    Arc::new(config).into()
}

/// One validated version of a node's [`TlsFiles`].
pub struct NodeCertificate {
    /// This and the next field have only certificates, since a file can also hold a private key.
    pub certificates_pem: String,
    pub authorities_pem: String,
    pub expiry: CertificateExpiry,
    files: TlsFiles,
    certificate: CertificateDer<'static>,
    client_acceptor: TlsAcceptor,
    peer_acceptor: TlsAcceptor,
    pub(super) peer_connector: ClientTls,
}

impl NodeCertificate {
    fn parse(files: TlsFiles) -> anyhow::Result<Self> {
        let chain = parse_certificates(&files.certificates_pem).context("tls_certificate_file")?;
        check_name(&chain[0], PEER_NAME)
            .with_context(|| format!("tls_certificate_file must have the DNS name {PEER_NAME}"))?;
        // The parser's error can quote the file.
        let key = PrivateKeyDer::from_pem_slice(super::strip_byte_order_mark(&files.key_pem))
            .ok()
            .context("tls_key_file has no unencrypted private key in PEM format")?;
        let authorities = parse_certificates(&files.authorities_pem).context("tls_ca_file")?;
        let roots = create_root_store(&authorities).context("tls_ca_file")?;
        let provider = create_crypto_provider();
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier
            .verify_client_cert(&chain[0], &chain[1..], UnixTime::now())
            .context("peers would refuse tls_certificate_file under tls_ca_file")?;
        verify_chain(&chain, &authorities)
            .context("clients would refuse tls_certificate_file under tls_ca_file")?;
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
            .with_root_certificates(roots)
            .with_client_auth_cert(chain.clone(), key)?;
        Ok(Self {
            certificates_pem: encode_pem(&chain),
            authorities_pem: encode_pem(&authorities),
            expiry: find_first_expiry(&chain, &authorities)?,
            files,
            certificate: chain[0].clone(),
            client_acceptor: create_acceptor(for_clients),
            peer_acceptor: create_acceptor(for_peers),
            peer_connector: ClientTls::from_config(to_peers),
        })
    }

    /// `host` is a DNS name or an IP address.
    pub fn has_name(&self, host: &str) -> bool {
        check_name(&self.certificate, host).is_ok()
    }
}

struct SharedState {
    certificate: ArcSwap<NodeCertificate>,
    reload_error: ArcSwapOption<String>,
}

/// A node's certificate, for all of its listeners and its connections to peers. Clones share it.
#[derive(Clone)]
pub struct NodeTls(Arc<SharedState>);

impl NodeTls {
    /// An error names the node setting whose file is at fault.
    pub fn new(files: TlsFiles) -> anyhow::Result<Self> {
        let certificate = ArcSwap::from_pointee(NodeCertificate::parse(files)?);
        Ok(Self(Arc::new(SharedState { certificate, reload_error: ArcSwapOption::empty() })))
    }

    pub fn get_certificate(&self) -> Arc<NodeCertificate> {
        self.0.certificate.load_full()
    }

    /// The error of the last [`Self::reload_files`].
    pub fn get_reload_error(&self) -> Option<String> {
        self.0.reload_error.load().as_deref().cloned()
    }

    /// Uses `files` for later handshakes, and returns whether they have changed. The certificate
    /// stays if `files` is an error, is invalid, or would end its validity for `advertised_host`.
    pub fn reload_files(&self, files: anyhow::Result<TlsFiles>, advertised_host: &str) -> bool {
        let current = self.get_certificate();
        let result = files.and_then(|files| {
            if files == current.files {
                return Ok(false);
            }
            let replacement = NodeCertificate::parse(files)?;
            ensure!(
                replacement.has_name(advertised_host) || !current.has_name(advertised_host),
                "tls_certificate_file lacks the name {advertised_host}, which the node advertises"
            );
            self.0.certificate.store(Arc::new(replacement));
            Ok(true)
        });
        self.0.reload_error.store(result.as_ref().err().map(|error| format!("{error:#}").into()));
        result.unwrap_or(false)
    }

    /// For the Kafka and HTTP listeners.
    pub async fn accept_client(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let stream = self.get_certificate().client_acceptor.accept(Socket::new(stream)).await?;
        Ok(Box::new(TlsStream(stream.into(), None)))
    }

    /// Verifies that the other side has a node's certificate.
    pub async fn accept_peer(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let trust = PeerTrust::new(self);
        let stream = trust.certificate.peer_acceptor.accept(Socket::new(stream)).await?;
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        certificate
            .context(rustls::Error::NoCertificatesPresented)
            .and_then(|certificate| check_name(certificate, PEER_NAME))
            .map_err(io::Error::other)?;
        Ok(Box::new(TlsStream(stream.into(), Some(trust))))
    }

    /// Verifies that the other side has a node's certificate.
    pub async fn connect_peer(&self, stream: Box<dyn Stream>) -> io::Result<Box<dyn Stream>> {
        let trust = PeerTrust::new(self);
        let session = trust.certificate.peer_connector.start_session(PEER_NAME, stream).await?;
        Ok(Box::new(TlsStream(session.0, Some(trust))))
    }
}

/// The version of a node's files under which an open connection's peer was last verified.
pub(super) struct PeerTrust {
    tls: NodeTls,
    certificate: Arc<NodeCertificate>,
}

impl PeerTrust {
    fn new(tls: &NodeTls) -> Self {
        Self { tls: tls.clone(), certificate: tls.get_certificate() }
    }

    /// Verifies `chain` again if the node's authorities have changed.
    pub fn check_chain(&mut self, chain: &[CertificateDer<'_>]) -> io::Result<()> {
        let current = self.tls.0.certificate.load();
        if !Arc::ptr_eq(&current, &self.certificate) {
            if current.authorities_pem != self.certificate.authorities_pem {
                parse_certificates(current.authorities_pem.as_bytes())
                    .and_then(|authorities| verify_chain(chain, &authorities))
                    .map_err(|error| {
                        io::Error::other(format!("the new tls_ca_file refuses the peer: {error}"))
                    })?;
            }
            self.certificate = Arc::clone(&current);
        }
        Ok(())
    }
}
