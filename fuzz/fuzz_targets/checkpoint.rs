//! Snapshot decoding does not panic, and an accepted snapshot survives a round trip.

#![no_main]

use bytes::Bytes;
use forklog_storage::Checkpoint;

const HEADER_LENGTH: usize = 16;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // The input is also tried as the payload of a valid envelope, which no mutation would find.
    let header = Checkpoint::default().encode().slice(..HEADER_LENGTH);
    let envelope = [&header[..], &crc_fast::crc32_iscsi(input).to_le_bytes(), input].concat();
    for bytes in [Bytes::copy_from_slice(input), envelope.into()] {
        if let Ok(checkpoint) = Checkpoint::decode(bytes) {
            assert_eq!(Checkpoint::decode(checkpoint.encode()).unwrap(), checkpoint);
        }
    }
});
