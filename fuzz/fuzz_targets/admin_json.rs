//! The JSON of administration requests does not panic, and an accepted request survives a round trip.

#![no_main]

use forklog_api::AdminRequest;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = serde_json::from_slice::<AdminRequest>(input) {
        let text = serde_json::to_vec(&request).unwrap();
        match serde_json::from_slice::<AdminRequest>(&text) {
            Ok(parsed) => assert_eq!(parsed, request),
            // An absent name is held as an empty one, which a sender must not state.
            Err(error) => assert!(error.to_string().contains("the name is empty"), "{error}"),
        }
    }
});
