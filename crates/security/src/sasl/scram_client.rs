//! The client's side of SCRAM-SHA-256 (RFC 7677).

use std::fmt;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex, PoisonError};

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ring::hmac::Tag;
use subtle::ConstantTimeEq;

use super::{
    HashFunction, Mechanism, SaslError, decode_base64, decode_text, take_attribute, xor_bytes,
};
use crate::password::{ITERATION_COUNT, generate_password};

const FUNCTION: HashFunction = HashFunction::Sha256;
/// Kafka's limit.
const MAX_ITERATION_COUNT: u32 = 16_384;

struct DerivedKeys {
    salt: Vec<u8>,
    iteration_count: NonZeroU32,
    keys: [Tag; 2],
}

/// A user name and a password. Clones share the derived keys, so only the first connection takes
/// the time to derive them.
#[derive(Clone)]
pub struct ClientLogin {
    user_name: String,
    password: String,
    derived_keys: Arc<Mutex<Option<DerivedKeys>>>,
}

impl ClientLogin {
    pub const MECHANISM: Mechanism = Mechanism::Scram(FUNCTION);

    pub fn new(user_name: &str, password: &str) -> Self {
        Self {
            user_name: user_name.into(),
            password: password.into(),
            derived_keys: Arc::default(),
        }
    }

    /// Returns the client's first message, and the state that answers the challenge.
    pub fn start_exchange(&self) -> (String, ScramClient<'_>) {
        self.start_exchange_with_nonce(generate_password())
    }

    pub(super) fn start_exchange_with_nonce(&self, nonce: String) -> (String, ScramClient<'_>) {
        let user_name = self.user_name.replace('=', "=3D").replace(',', "=2C");
        let bare_message = format!("n={user_name},r={nonce}");
        (format!("n,,{bare_message}"), ScramClient { login: self, nonce, bare_message })
    }

    fn derive_keys(&self, salt: Vec<u8>, iteration_count: NonZeroU32) -> [Tag; 2] {
        let mut derived = self.derived_keys.lock().unwrap_or_else(PoisonError::into_inner);
        derived
            .take_if(|derived| derived.salt != salt || derived.iteration_count != iteration_count);
        let derive = || {
            let keys = FUNCTION.derive_keys(&self.password, &salt, iteration_count);
            DerivedKeys { salt, iteration_count, keys }
        };
        derived.get_or_insert_with(derive).keys
    }
}

impl fmt::Debug for ClientLogin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("ClientLogin").field(&self.user_name).finish_non_exhaustive()
    }
}

pub struct ScramClient<'a> {
    login: &'a ClientLogin,
    nonce: String,
    bare_message: String,
}

impl ScramClient<'_> {
    /// Returns the client's final message, and what the server must answer.
    pub fn create_proof(&self, challenge: &[u8]) -> Result<(String, ServerSignature), SaslError> {
        let challenge = decode_text(challenge)?;
        let mut attributes = challenge.split(',');
        let nonce = take_attribute(&mut attributes, "r=")?;
        if !nonce.starts_with(&self.nonce) {
            return Err(SaslError::Malformed("the nonce has changed"));
        }
        let salt = decode_base64(take_attribute(&mut attributes, "s=")?)?;
        let iteration_count = take_attribute(&mut attributes, "i=")?
            .parse()
            .ok()
            .filter(|count: &NonZeroU32| {
                *count >= ITERATION_COUNT && count.get() <= MAX_ITERATION_COUNT
            })
            .ok_or(SaslError::Malformed("the iteration count is not from 4096 to 16384"))?;
        let [client_key, server_key] = self.login.derive_keys(salt, iteration_count);
        let signed_part = format!("c=biws,r={nonce}");
        let transcript = format!("{},{challenge},{signed_part}", self.bare_message);
        let sign = |key: &[u8]| FUNCTION.compute_hmac(key, transcript.as_bytes());
        let signature = sign(FUNCTION.compute_digest(client_key.as_ref()).as_ref());
        let proof = BASE64_STANDARD.encode(xor_bytes(client_key.as_ref(), signature.as_ref()));
        Ok((format!("{signed_part},p={proof}"), ServerSignature(sign(server_key.as_ref()))))
    }
}

pub struct ServerSignature(Tag);

impl ServerSignature {
    pub fn verify_message(&self, message: &[u8]) -> Result<(), SaslError> {
        let signature =
            decode_base64(take_attribute(&mut decode_text(message)?.split(','), "v=")?)?;
        bool::from(signature.ct_eq(self.0.as_ref()))
            .then_some(())
            .ok_or(SaslError::WrongServerSignature)
    }
}
