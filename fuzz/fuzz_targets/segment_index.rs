//! A segment's index does not panic, whatever it holds under valid checksums.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u32, i64, &[u8], &[u8])| {
    let (ordinal, offset, root, group) = input;
    forklog_storage::decode_segment_index(root, group, ordinal, offset);
});
