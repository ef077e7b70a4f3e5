//! The JSON of administration requests does not panic, and an accepted request survives a round trip.

#![no_main]

use forklog_api::AdminRequest;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(request) = serde_json::from_slice::<AdminRequest>(input) {
        let text = serde_json::to_vec(&request).unwrap();
        assert_eq!(serde_json::from_slice::<AdminRequest>(&text).unwrap(), request);
    }
});
