use std::time::{Duration, SystemTime};

use bytes::Bytes;
use forklog_kafka::wire::OutputBuffer;
use futures::FutureExt;
use rustls::pki_types::PrivateKeyDer;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::{CertificateAuthority, CertifiedKey};

struct TestAuthority {
    pem: String,
    issuer: CertificateAuthority,
}

impl TestAuthority {
    fn new() -> Self {
        let CertifiedKey { certificate_pem, key_pem } =
            CertificateAuthority::generate_key().unwrap();
        Self { pem: certificate_pem, issuer: CertificateAuthority::from_key(&key_pem).unwrap() }
    }

    fn load_node(&self, node: &CertifiedKey) -> anyhow::Result<NodeTls> {
        NodeTls::new(self.create_files(node))
    }

    fn create_files(&self, node: &CertifiedKey) -> TlsFiles {
        TlsFiles {
            certificates_pem: node.certificate_pem.clone().into(),
            key_pem: node.key_pem.clone().into(),
            authorities_pem: self.pem.clone().into(),
        }
    }

    fn issue_node(&self) -> CertifiedKey {
        self.issuer.issue_node_certificate(&["127.0.0.1".into()], 1).unwrap()
    }

    /// A client that trusts this authority and presents `identity`.
    fn create_connector(&self, identity: &CertifiedKey) -> ClientTls {
        let builder = ClientConfig::builder_with_provider(create_crypto_provider())
            .with_safe_default_protocol_versions()
            .unwrap();
        let chain = parse_certificates(identity.certificate_pem.as_bytes()).unwrap();
        let key = PrivateKeyDer::from_pem_slice(identity.key_pem.as_bytes()).unwrap();
        let authorities = parse_certificates(self.pem.as_bytes()).unwrap();
        let builder = builder.with_root_certificates(create_root_store(&authorities).unwrap());
        ClientTls::from_config(builder.with_client_auth_cert(chain, key).unwrap())
    }
}

async fn connect_sockets() -> (Box<dyn Stream>, Box<dyn Stream>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (Box::new(client), Box::new(listener.accept().await.unwrap().0))
}

#[tokio::test]
async fn accepts_only_a_node_of_the_same_authority_as_a_peer() {
    let authority = TestAuthority::new();
    let node = authority.load_node(&authority.issue_node()).unwrap();
    let application = authority.issuer.issue_certificate(vec!["billing".into()], 1).unwrap();
    for (connector, is_peer) in [
        (node.get_certificate().peer_connector.clone(), true),
        (ClientTls::new(authority.pem.as_bytes()).unwrap(), false),
        (authority.create_connector(&application), false),
        (authority.create_connector(&TestAuthority::new().issue_node()), false),
    ] {
        let (client, server) = connect_sockets().await;
        let (_, accepted) =
            tokio::join!(connector.connect(PEER_NAME, client), node.accept_peer(server));
        assert_eq!(accepted.is_ok(), is_peer);
    }
}

#[tokio::test]
async fn client_verifies_the_authority_and_the_host() {
    let (authority, other) = (TestAuthority::new(), TestAuthority::new());
    let node = authority.load_node(&authority.issue_node()).unwrap();
    for (pem, host, is_valid) in [
        (&authority.pem, "127.0.0.1", true),
        (&authority.pem, "localhost", false),
        (&other.pem, "127.0.0.1", false),
    ] {
        let (connector, (client, server)) =
            (ClientTls::new(pem.as_bytes()).unwrap(), connect_sockets().await);
        let (connected, _) =
            tokio::join!(connector.connect(host, client), node.accept_client(server));
        assert_eq!(connected.is_ok(), is_valid, "{host}");
    }
}

#[test]
fn names_the_file_that_does_not_match() {
    let authority = TestAuthority::new();
    let get_error = |node| authority.load_node(&node).err().unwrap().to_string();
    let with_other_key =
        CertifiedKey { key_pem: authority.issue_node().key_pem, ..authority.issue_node() };
    assert!(get_error(with_other_key).contains("tls_key_file"));
    assert!(get_error(TestAuthority::new().issue_node()).contains("tls_ca_file"));
    assert!(
        get_error(authority.issuer.issue_certificate(vec!["a".into()], 1).unwrap())
            .contains(PEER_NAME)
    );
}

/// TLS buffers the end of a write. A loop that writes only while its queue is not empty must send it.
#[tokio::test]
async fn delivers_the_end_of_a_cancelled_write() {
    let authority = TestAuthority::new();
    let node = authority.load_node(&authority.issue_node()).unwrap();
    let (client, server) = connect_sockets().await;
    let (client, server) = tokio::join!(node.connect_peer(client), node.accept_peer(server));
    let (mut client, mut server) = (client.unwrap(), server.unwrap());
    let (mut output, mut expected) = (OutputBuffer::default(), Vec::new());
    for value in (0..=u8::MAX).cycle() {
        expected.extend([value; 10_000]);
        output.push_bytes(Bytes::from(vec![value; 10_000]));
        if tokio::task::unconstrained(output.write_to(&mut server)).now_or_never().is_none() {
            break;
        }
    }
    server = server.move_to_current_pool().unwrap();
    let write_rest = async {
        while !output.is_empty() {
            output.write_to(&mut server).await.unwrap();
        }
    };
    let mut actual = vec![0; expected.len()];
    let read_all = tokio::time::timeout(Duration::from_secs(30), client.read_exact(&mut actual));
    tokio::join!(write_rest, read_all).1.unwrap().unwrap();
    assert!(actual == expected);
}

async fn can_connect(client: &NodeTls, server: &NodeTls) -> bool {
    let (client_socket, server_socket) = connect_sockets().await;
    let (connected, accepted) =
        tokio::join!(client.connect_peer(client_socket), server.accept_peer(server_socket));
    connected.is_ok() && accepted.is_ok()
}

#[tokio::test]
async fn reload_changes_both_directions_of_every_clone() {
    let (old_authority, new_authority) = (TestAuthority::new(), TestAuthority::new());
    let [node, old_peer, new_peer] = [&old_authority, &old_authority, &new_authority]
        .map(|authority| authority.load_node(&authority.issue_node()).unwrap());
    let files = new_authority.create_files(&new_authority.issue_node());
    assert!(node.clone().reload_files(Ok(files.clone()), "127.0.0.1"));
    assert!(!node.reload_files(Ok(files), "127.0.0.1"));
    assert!(can_connect(&node, &new_peer).await && can_connect(&new_peer, &node).await);
    assert!(!can_connect(&node, &old_peer).await && !can_connect(&old_peer, &node).await);
}

#[tokio::test]
async fn open_peer_connection_ends_exactly_if_its_authority_is_removed() {
    let (old_authority, new_authority) = (TestAuthority::new(), TestAuthority::new());
    let both_pems = format!("{}{}", old_authority.pem, new_authority.pem);
    let trust_both = |files| TlsFiles { authorities_pem: both_pems.clone().into(), ..files };
    for (peer_authority, is_trusted) in [(&old_authority, false), (&new_authority, true)] {
        let files = new_authority.create_files(&new_authority.issue_node());
        let node = NodeTls::new(trust_both(files.clone())).unwrap();
        let peer_files = peer_authority.create_files(&peer_authority.issue_node());
        let peer = NodeTls::new(trust_both(peer_files)).unwrap();
        let (client, server) = connect_sockets().await;
        let outbound = tokio::join!(node.connect_peer(client), peer.accept_peer(server));
        let (client, server) = connect_sockets().await;
        let inbound = tokio::join!(node.accept_peer(server), peer.connect_peer(client));
        assert!(node.reload_files(Ok(files), "127.0.0.1"));
        for (own, other) in [outbound, inbound] {
            let (mut own, mut other) = (own.unwrap(), other.unwrap());
            other.write_u8(1).await.unwrap();
            other.flush().await.unwrap();
            assert_eq!(own.read_u8().await.is_ok(), is_trusted);
            assert_eq!(own.write_u8(1).await.is_ok(), is_trusted);
        }
    }
}

#[test]
fn invalid_replacement_keeps_the_certificate() {
    let (authority, other) = (TestAuthority::new(), TestAuthority::new());
    let original = authority.create_files(&authority.issue_node());
    let node = NodeTls::new(original.clone()).unwrap();
    let renewed = authority.create_files(&authority.issue_node());
    let other_host = authority.issuer.issue_node_certificate(&["log-2".into()], 1).unwrap();
    let truncated_chain = renewed.certificates_pem[..200].into();
    let truncated_authorities = format!("{}{}", authority.pem, &other.pem[..200]).into();
    for (files, expected_error) in [
        (TlsFiles { key_pem: original.key_pem.clone(), ..renewed.clone() }, "does not match"),
        (TlsFiles { key_pem: Vec::new(), ..renewed.clone() }, "tls_key_file"),
        (TlsFiles { certificates_pem: truncated_chain, ..renewed.clone() }, "incomplete"),
        (TlsFiles { authorities_pem: truncated_authorities, ..renewed.clone() }, "incomplete"),
        (TlsFiles { authorities_pem: other.pem.into(), ..renewed }, "would refuse"),
        (authority.create_files(&other_host), "lacks the name 127.0.0.1"),
    ] {
        assert!(!node.reload_files(Ok(files), "127.0.0.1"));
        let error = node.get_reload_error().unwrap();
        assert!(error.contains(expected_error), "{error}");
        assert_eq!(node.get_certificate().certificates_pem.as_bytes(), original.certificates_pem);
    }
    node.reload_files(Ok(original), "127.0.0.1");
    assert_eq!(node.get_reload_error(), None);
}

#[test]
fn combined_file_with_a_byte_order_mark_exposes_no_key() {
    let authority = TestAuthority::new();
    let CertifiedKey { certificate_pem, key_pem } = authority.issue_node();
    let combine = |first, second| format!("\u{feff}{first}{second}").replace('\n', "\r\n").into();
    let files = TlsFiles {
        certificates_pem: combine(&certificate_pem, &key_pem),
        key_pem: combine(&key_pem, &certificate_pem),
        authorities_pem: combine(&authority.pem, &key_pem),
    };
    let certificate = NodeTls::new(files).unwrap().get_certificate();
    assert_eq!(certificate.certificates_pem, certificate_pem);
    assert_eq!(certificate.authorities_pem, authority.pem);
}

#[test]
fn expiry_is_announced_for_a_quarter_of_the_lifetime_and_30_days_at_most() {
    const DAY: Duration = Duration::from_secs(24 * 3600);
    let authority = TestAuthority::new();
    // A certificate's lifetime starts a day before it is issued, and the authority's ends in 7,300.
    for (validity_days, warning_days, setting) in [
        (3, 1, "tls_certificate_file"),
        (825, 30, "tls_certificate_file"),
        (8000, 30, "tls_ca_file"),
    ] {
        let node = authority.issuer.issue_node_certificate(&[], validity_days).unwrap();
        let expiry = authority.load_node(&node).unwrap().get_certificate().expiry;
        assert_eq!(expiry.setting, setting);
        let remaining = expiry.end_time.duration_since(SystemTime::now()).unwrap();
        assert!(remaining.abs_diff(DAY * validity_days.min(7300)) < DAY / 24);
        let (warning_time, second) = (expiry.end_time - DAY * warning_days, Duration::from_secs(1));
        assert_eq!(expiry.get_state(warning_time - second), ExpiryState::Valid);
        assert_eq!(expiry.get_state(warning_time), ExpiryState::Expiring);
        assert_eq!(expiry.get_state(expiry.end_time + second), ExpiryState::Expired);
    }
}
