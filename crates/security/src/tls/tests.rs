use std::time::Duration;

use bytes::Bytes;
use forklog_kafka::wire::OutputBuffer;
use futures::FutureExt;
use tokio::io::AsyncReadExt;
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
        NodeTls::new(node.certificate_pem.as_bytes(), node.key_pem.as_bytes(), self.pem.as_bytes())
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
        let builder =
            builder.with_root_certificates(parse_authorities(self.pem.as_bytes()).unwrap());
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
        (node.peer_connector.clone(), true),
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
