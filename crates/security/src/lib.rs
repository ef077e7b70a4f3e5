//! TLS, SASL and password hashes, for nodes and clients. It decides who a peer is, and never what
//! it may do.
//!
//! Keys, salts and nonces come from the operating system, also in the simulator.

mod certificates;
mod password;
pub mod sasl;
mod tls;

pub use certificates::{CertificateAuthority, CertifiedKey};
pub use password::{PasswordHash, generate_password};
pub use tls::{
    CertificateExpiry, ClientTls, ExpiryState, NodeCertificate, NodeTls, TlsFiles,
    create_crypto_provider, is_chain_trusted,
};
