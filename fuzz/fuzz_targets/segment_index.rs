//! A segment's index and the chunk cache do not panic, whatever they hold under valid checksums.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u32, i64, &[u8], &[u8])| {
    let (ordinal, offset, root, group) = input;
    forklog_storage::decode_segment_index(root, group, ordinal, offset);
    forklog_storage::decode_cache_files(group);
});
