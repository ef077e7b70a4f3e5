//! The SASL mechanisms, as state machines without I/O. Like Kafka, they use neither channel binding
//! nor Unicode normalization.

mod scram_client;
mod scram_server;
#[cfg(test)]
mod tests;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

pub use self::scram_client::{ClientLogin, ScramClient, ServerSignature};
pub use self::scram_server::{ScramChallenge, ScramRequest};
pub use crate::password::HashFunction;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    Scram(HashFunction),
    /// Sends the password itself, so it needs TLS.
    Plain,
}

impl Mechanism {
    pub const ALL: [Self; 3] =
        [Self::Scram(HashFunction::Sha256), Self::Scram(HashFunction::Sha512), Self::Plain];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Scram(HashFunction::Sha256) => "SCRAM-SHA-256",
            Self::Scram(HashFunction::Sha512) => "SCRAM-SHA-512",
            Self::Plain => "PLAIN",
        }
    }
}

/// It never quotes a message, which can hold a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SaslError {
    #[error("malformed SASL message: {0}")]
    Malformed(&'static str),
    #[error("the user name or the password is wrong")]
    WrongCredential,
    #[error("the server does not know the password's hash")]
    WrongServerSignature,
}

fn decode_text(message: &[u8]) -> Result<&str, SaslError> {
    str::from_utf8(message).map_err(|_| SaslError::Malformed("it is not UTF-8"))
}

/// Returns the value of the next SCRAM attribute, which must start with `prefix`.
fn take_attribute<'a>(
    attributes: &mut impl Iterator<Item = &'a str>,
    prefix: &str,
) -> Result<&'a str, SaslError> {
    let value = attributes.next().and_then(|attribute| attribute.strip_prefix(prefix));
    value.filter(|value| !value.is_empty()).ok_or(SaslError::Malformed("an attribute is missing"))
}

fn decode_base64(text: &str) -> Result<Vec<u8>, SaslError> {
    BASE64_STANDARD.decode(text).map_err(|_| SaslError::Malformed("an attribute is not Base64"))
}

fn xor_bytes(left: &[u8], right: &[u8]) -> Vec<u8> {
    left.iter().zip(right).map(|(left, right)| left ^ right).collect()
}

/// Returns the user name and the password of a PLAIN message (RFC 4616).
pub fn parse_plain_message(message: &[u8]) -> Result<(&str, &str), SaslError> {
    let mut fields = decode_text(message)?.split('\0');
    match [(); 4].map(|()| fields.next()) {
        [Some(identity), Some(user_name), Some(password), None] => {
            check_authorization_identity(identity, user_name).map(|()| (user_name, password))
        }
        _ => Err(SaslError::Malformed("PLAIN has three fields")),
    }
}

fn check_authorization_identity(identity: &str, user_name: &str) -> Result<(), SaslError> {
    if !identity.is_empty() && identity != user_name {
        return Err(SaslError::Malformed("the authorization identity is not the user name"));
    }
    Ok(())
}
