//! The parsers of the consumer protocol do not panic, and return no more than their input holds.

#![no_main]

// The module is private. It needs only `Protocol` from the root of its crate.
#[path = "../../crates/groups/src/consumer_protocol.rs"]
mod consumer_protocol;

use bytes::Bytes;
use consumer_protocol::{Assignment, PROTOCOL_TYPE, has_revoked_partitions, parse_subscription};
use forklog_groups::Protocol;

/// The version and the topic count.
const HEADER_LENGTH: usize = 6;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let protocol = Protocol { name: "range".into(), metadata: Bytes::copy_from_slice(input) };
    let protocols = std::slice::from_ref(&protocol);
    assert!(!has_revoked_partitions(protocols, input) || input.len() > HEADER_LENGTH);
    if let Some(topic_names) = parse_subscription(PROTOCOL_TYPE, &[protocol]) {
        let names_length: usize = topic_names.iter().map(|name| 2 + name.len()).sum();
        assert!(HEADER_LENGTH + names_length <= input.len());
    }
    let first_name = Assignment::parse(input).and_then(|parsed| parsed.into_names().next());
    assert!(first_name.is_none() || input.len() >= HEADER_LENGTH + 6);
    if let Some(assignment) = Assignment::parse(input) {
        assert_eq!(assignment.encode_without(&Default::default()), input);
    }
});
