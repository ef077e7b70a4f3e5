//! The client's side of SCRAM (RFC 7677) and of PLAIN (RFC 4616).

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
use crate::password::ITERATION_COUNT;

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
    mechanism: Mechanism,
    derived_keys: Arc<Mutex<Option<DerivedKeys>>>,
}

impl ClientLogin {
    /// The default.
    pub const MECHANISM: Mechanism = Mechanism::Scram(HashFunction::Sha256);

    pub fn new(user_name: &str, password: &str) -> Self {
        Self {
            user_name: user_name.into(),
            password: password.into(),
            mechanism: Self::MECHANISM,
            derived_keys: Arc::default(),
        }
    }

    pub fn with_mechanism(self, mechanism: Mechanism) -> Self {
        Self { mechanism, derived_keys: Arc::default(), ..self }
    }

    pub fn get_mechanism(&self) -> Mechanism {
        self.mechanism
    }

    /// Returns the client's first message, and the state that answers a challenge, if one follows.
    /// `nonce` must be unpredictable.
    pub fn start_exchange(&self, nonce: String) -> (String, Option<ScramClient<'_>>) {
        let Mechanism::Scram(function) = self.mechanism else {
            return (format!("\0{}\0{}", self.user_name, self.password), None);
        };
        let user_name = self.user_name.replace('=', "=3D").replace(',', "=2C");
        let bare_message = format!("n={user_name},r={nonce}");
        (
            format!("n,,{bare_message}"),
            Some(ScramClient { login: self, function, nonce, bare_message }),
        )
    }

    fn derive_keys(
        &self,
        function: HashFunction,
        salt: Vec<u8>,
        iteration_count: NonZeroU32,
    ) -> [Tag; 2] {
        let mut derived = self.derived_keys.lock().unwrap_or_else(PoisonError::into_inner);
        derived
            .take_if(|derived| derived.salt != salt || derived.iteration_count != iteration_count);
        let derive = || {
            let keys = function.derive_keys(&self.password, &salt, iteration_count);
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
    function: HashFunction,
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
        let [client_key, server_key] = self.login.derive_keys(self.function, salt, iteration_count);
        let signed_part = format!("c=biws,r={nonce}");
        let transcript = format!("{},{challenge},{signed_part}", self.bare_message);
        let sign = |key: &[u8]| self.function.compute_hmac(key, transcript.as_bytes());
        let signature = sign(self.function.compute_digest(client_key.as_ref()).as_ref());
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
