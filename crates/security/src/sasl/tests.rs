use super::*;
use crate::PasswordHash;

const CLIENT_NONCE: &str = "rOprNGfwEbeRWgbNEkqO";
const SERVER_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";

/// Returns the client's final message, the server's state and the expected signature.
fn run_exchange(password: &str, server_nonce: &str) -> (String, ScramChallenge, ServerSignature) {
    let salt = decode_base64("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap().try_into().unwrap();
    let login = ClientLogin::new("user", password);
    let (first_message, client) = login.start_exchange(CLIENT_NONCE.into());
    let client = client.unwrap();
    let request = ScramRequest::parse(first_message.as_bytes()).unwrap();
    let hash = PasswordHash::with_salt("pencil", salt);
    let (message, challenge) = request.create_challenge(HashFunction::Sha256, hash, server_nonce);
    let (proof, signature) = client.create_proof(message.as_bytes()).unwrap();
    (proof, challenge, signature)
}

#[test]
fn reproduces_the_example_of_rfc_7677() {
    let (proof, challenge, signature) = run_exchange("pencil", SERVER_NONCE);
    assert!(proof.ends_with(",p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ="), "{proof}");
    let last_message = challenge.verify_proof(proof.as_bytes()).unwrap();
    assert_eq!(last_message, "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4=");
    assert_eq!(signature.verify_message(last_message.as_bytes()), Ok(()));
    assert_eq!(signature.verify_message(b"v=AAAA"), Err(SaslError::WrongServerSignature));
}

#[test]
fn refuses_a_wrong_password_and_the_proof_of_another_exchange() {
    let (proof, challenge, _) = run_exchange("pen", SERVER_NONCE);
    assert_eq!(challenge.verify_proof(proof.as_bytes()), Err(SaslError::WrongCredential));
    let (other_proof, ..) = run_exchange("pencil", "other");
    assert!(challenge.verify_proof(other_proof.as_bytes()).is_err());
    let other_proof = other_proof.replace("other", SERVER_NONCE);
    assert_eq!(challenge.verify_proof(other_proof.as_bytes()), Err(SaslError::WrongCredential));
}

#[test]
fn refuses_channel_binding_mandatory_extensions_and_another_identity() {
    for message in ["p=tls-unique,,n=a,r=1", "n,,m=x,n=a,r=1", "n,a=b,n=a,r=1", "n,,n=a,r=", "n,"] {
        assert!(ScramRequest::parse(message.as_bytes()).is_err(), "{message}");
    }
    assert_eq!(ScramRequest::parse(b"n,a=a,n=a,r=1,extension=1").unwrap().user_name, "a");
    assert_eq!(parse_plain_message(b"a\0a\0secret"), Ok(("a", "secret")));
    assert!(parse_plain_message(b"admin\0a\0secret").is_err());
    assert!(parse_plain_message(b"\0a\0secret\0").is_err());
}

#[test]
fn verifies_a_password_against_a_parsed_hash() {
    let hash: PasswordHash = PasswordHash::new("pencil").encode_text().parse().unwrap();
    assert!(hash.verify_password("pencil") && !hash.verify_password("pen"));
    assert!("pencil".parse::<PasswordHash>().is_err());
    let get_salt = |name| PasswordHash::create_placeholder(b"secret", name).get_salt().to_vec();
    assert!(get_salt("a") == get_salt("a") && get_salt("a") != get_salt("b"));
}
