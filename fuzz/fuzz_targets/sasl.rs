//! No SASL message panics, and none authenticates without the password.

#![no_main]

use std::sync::LazyLock;

use forklog_security::PasswordHash;
use forklog_security::sasl::{ClientLogin, HashFunction, ScramRequest, parse_plain_message};

static HASH: LazyLock<PasswordHash> = LazyLock::new(|| PasswordHash::new("password"));
static LOGIN: LazyLock<ClientLogin> = LazyLock::new(|| ClientLogin::new("user", "other password"));

/// Replaces `N` with the random nonce of the SCRAM `message`, which no mutation would find.
fn insert_nonce(template: &[u8], message: &str) -> Vec<u8> {
    let nonce = message.split(',').find_map(|part| part.strip_prefix("r=")).unwrap();
    let parts: Vec<_> = template.splitn(3, |&byte| byte == b'N').collect();
    parts.join(nonce.as_bytes())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut lines = input.split(|&byte| byte == b'\n');
    let [first, second] = [(); 2].map(|()| lines.next().unwrap_or_default());
    let _ = (parse_plain_message(input), str::from_utf8(input).map(str::parse::<PasswordHash>));
    if let Ok(request) = ScramRequest::parse(first) {
        for function in [HashFunction::Sha256, HashFunction::Sha512] {
            let (message, challenge) = request.create_challenge(function, HASH.clone(), "server");
            assert!(challenge.verify_proof(&insert_nonce(second, &message)).is_err());
        }
    }
    let (message, client) = LOGIN.start_exchange("client".into());
    if let Ok((_, signature)) = client.unwrap().create_proof(&insert_nonce(first, &message)) {
        assert!(signature.verify_message(second).is_err());
    }
});
