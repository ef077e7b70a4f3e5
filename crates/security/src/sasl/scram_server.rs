//! The server's side of SCRAM (RFC 5802).

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use super::{
    HashFunction, SaslError, check_authorization_identity, decode_base64, decode_text,
    take_attribute, xor_bytes,
};
use crate::password::{ITERATION_COUNT, PasswordHash};

/// The client's first message.
pub struct ScramRequest<'a> {
    /// A valid user name has neither `,` nor `=`, so this is not unescaped.
    pub user_name: &'a str,
    gs2_header: &'a str,
    bare_message: &'a str,
    nonce: &'a str,
}

impl<'a> ScramRequest<'a> {
    pub fn parse(message: &'a [u8]) -> Result<Self, SaslError> {
        let message = decode_text(message)?;
        let mut parts = message.splitn(3, ',');
        let [Some("n" | "y"), Some(identity), Some(bare_message)] = [(); 3].map(|()| parts.next())
        else {
            return Err(SaslError::Malformed("expected a GS2 header without channel binding"));
        };
        let mut attributes = bare_message.split(',');
        let user_name = take_attribute(&mut attributes, "n=")?;
        let nonce = take_attribute(&mut attributes, "r=")?;
        check_authorization_identity(identity.strip_prefix("a=").unwrap_or(identity), user_name)?;
        let gs2_header = &message[..message.len() - bare_message.len()];
        Ok(Self { user_name, gs2_header, bare_message, nonce })
    }

    /// Returns the server's first message, and the state that verifies the answer.
    /// `server_nonce` must be unpredictable.
    pub fn create_challenge(
        &self,
        function: HashFunction,
        hash: PasswordHash,
        server_nonce: &str,
    ) -> (String, ScramChallenge) {
        let nonce = format!("{}{server_nonce}", self.nonce);
        let salt = BASE64_STANDARD.encode(hash.get_salt());
        let message = format!("r={nonce},s={salt},i={ITERATION_COUNT}");
        let challenge = ScramChallenge {
            function,
            hash,
            channel_binding: BASE64_STANDARD.encode(self.gs2_header),
            nonce,
            transcript: format!("{},{message}", self.bare_message),
        };
        (message, challenge)
    }
}

pub struct ScramChallenge {
    function: HashFunction,
    hash: PasswordHash,
    channel_binding: String,
    nonce: String,
    transcript: String,
}

impl ScramChallenge {
    /// Verifies the client's final message, and returns the server's.
    pub fn verify_proof(&self, message: &[u8]) -> Result<String, SaslError> {
        let parts = decode_text(message)?.rsplit_once(",p=");
        let (signed_part, proof) = parts.ok_or(SaslError::Malformed("the proof is missing"))?;
        let mut attributes = signed_part.split(',');
        // Older versions of librdkafka repeat their own nonce before the combined one.
        if take_attribute(&mut attributes, "c=")? != self.channel_binding
            || !take_attribute(&mut attributes, "r=")?.ends_with(&self.nonce)
        {
            return Err(SaslError::Malformed("the header or the nonce has changed"));
        }
        let (function, proof) = (self.function, decode_base64(proof)?);
        let (stored_key, server_key) = self.hash.get_keys(function);
        let transcript = format!("{},{signed_part}", self.transcript);
        let signature = function.compute_hmac(stored_key, transcript.as_bytes());
        let client_key = xor_bytes(&proof, signature.as_ref());
        if proof.len() != stored_key.len() || !self.hash.verify_client_key(function, &client_key) {
            return Err(SaslError::WrongCredential);
        }
        let signature = function.compute_hmac(server_key, transcript.as_bytes());
        Ok(format!("v={}", BASE64_STANDARD.encode(signature)))
    }
}
