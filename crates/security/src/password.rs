//! Salted password hashes, in the form that SCRAM needs.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac, pbkdf2};
use subtle::ConstantTimeEq;

/// The minimum of RFC 7677 and of Kafka's clients, which repeat the work for each connection.
pub(crate) const ITERATION_COUNT: NonZeroU32 = NonZeroU32::new(4096).unwrap();
const SALT_SIZE: usize = 16;
const HASH_SIZE: usize = SALT_SIZE + 2 * (digest::SHA256_OUTPUT_LEN + digest::SHA512_OUTPUT_LEN);
const HASH_PREFIX: &str = "scram-4096:";

fn generate_bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the system has a random source");
    bytes
}

/// Returns 160 random bits in hexadecimal, which needs no quoting in any client's configuration.
pub fn generate_password() -> String {
    generate_bytes::<20>().iter().map(|byte| format!("{byte:02x}")).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HashFunction {
    Sha256,
    Sha512,
}

impl HashFunction {
    fn get_algorithms(self) -> (hmac::Algorithm, pbkdf2::Algorithm) {
        match self {
            Self::Sha256 => (hmac::HMAC_SHA256, pbkdf2::PBKDF2_HMAC_SHA256),
            Self::Sha512 => (hmac::HMAC_SHA512, pbkdf2::PBKDF2_HMAC_SHA512),
        }
    }

    pub(crate) fn compute_digest(self, data: &[u8]) -> digest::Digest {
        digest::digest(self.get_algorithms().0.digest_algorithm(), data)
    }

    pub(crate) fn compute_hmac(self, key: &[u8], data: &[u8]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(self.get_algorithms().0, key), data)
    }

    /// Returns the `ClientKey` and the `ServerKey` of RFC 5802. It takes milliseconds.
    pub(crate) fn derive_keys(
        self,
        password: &str,
        salt: &[u8],
        iteration_count: NonZeroU32,
    ) -> [hmac::Tag; 2] {
        let (hmac_algorithm, algorithm) = self.get_algorithms();
        let mut salted_password = vec![0; hmac_algorithm.digest_algorithm().output_len()];
        pbkdf2::derive(algorithm, iteration_count, salt, password.as_bytes(), &mut salted_password);
        [b"Client Key", b"Server Key"].map(|label| self.compute_hmac(&salted_password, label))
    }
}

/// A salt, then the `StoredKey` and the `ServerKey` for SHA-256, then those for SHA-512.
#[derive(Clone, PartialEq, Eq)]
pub struct PasswordHash([u8; HASH_SIZE]);

impl PasswordHash {
    /// Hashes `password` with a random salt. It takes milliseconds.
    pub fn new(password: &str) -> Self {
        Self::with_salt(password, generate_bytes())
    }

    /// `salt` must be random, and used for no other hash.
    pub fn with_salt(password: &str, salt: [u8; SALT_SIZE]) -> Self {
        let mut bytes = salt.to_vec();
        for function in [HashFunction::Sha256, HashFunction::Sha512] {
            let [client_key, server_key] = function.derive_keys(password, &salt, ITERATION_COUNT);
            bytes.extend(function.compute_digest(client_key.as_ref()).as_ref());
            bytes.extend(server_key.as_ref());
        }
        Self(bytes.try_into().expect("HASH_SIZE is the sum of the parts"))
    }

    /// Returns a hash that no password matches, for a `user_name` that does not exist. Its salt is
    /// stable and depends on `secret`, so a client cannot tell it from that of a user.
    pub fn create_placeholder(secret: &[u8], user_name: &str) -> Self {
        let mut bytes = generate_bytes::<HASH_SIZE>();
        let salt = HashFunction::Sha256.compute_hmac(secret, user_name.as_bytes());
        bytes[..SALT_SIZE].copy_from_slice(&salt.as_ref()[..SALT_SIZE]);
        Self(bytes)
    }

    /// Takes about a millisecond.
    pub fn verify_password(&self, password: &str) -> bool {
        let function = HashFunction::Sha256;
        let [client_key, _] = function.derive_keys(password, self.get_salt(), ITERATION_COUNT);
        self.verify_client_key(function, client_key.as_ref())
    }

    /// Returns a digest of `password` under this hash, in microseconds. It is for remembering a
    /// verified password in memory, and must not be stored.
    pub fn compute_fingerprint(&self, password: &str) -> [u8; digest::SHA256_OUTPUT_LEN] {
        let tag = HashFunction::Sha256.compute_hmac(&self.0, password.as_bytes());
        tag.as_ref().try_into().expect("the tag has the digest's size")
    }

    pub(crate) fn verify_client_key(&self, function: HashFunction, client_key: &[u8]) -> bool {
        let (stored_key, _) = self.get_keys(function);
        function.compute_digest(client_key).as_ref().ct_eq(stored_key).into()
    }

    pub(crate) fn get_salt(&self) -> &[u8] {
        &self.0[..SALT_SIZE]
    }

    /// Returns the `StoredKey` and the `ServerKey`.
    pub(crate) fn get_keys(&self, function: HashFunction) -> (&[u8], &[u8]) {
        let (sha256, sha512) = self.0[SALT_SIZE..].split_at(2 * digest::SHA256_OUTPUT_LEN);
        let keys = if function == HashFunction::Sha256 { sha256 } else { sha512 };
        keys.split_at(keys.len() / 2)
    }

    /// The form that [`FromStr`] parses.
    pub fn encode_text(&self) -> String {
        format!("{HASH_PREFIX}{}", BASE64_URL_SAFE_NO_PAD.encode(self.0))
    }
}

impl FromStr for PasswordHash {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let decode_bytes =
            || BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(HASH_PREFIX)?).ok()?.try_into().ok();
        decode_bytes()
            .map(Self)
            .ok_or("expected a password hash from `forklog security`, not a password")
    }
}

impl fmt::Debug for PasswordHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PasswordHash(..)")
    }
}
