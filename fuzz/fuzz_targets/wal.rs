//! The replay of WAL sectors, commits, fragments and records does not panic, whatever they hold
//! under valid checksums.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u8, bool, &[u8])>)| {
    let (first_sequence, runs) = input;
    // The sectors of a commit have equal headers, so the input repeats them.
    let sectors = runs.iter().take(32).flat_map(|&(count, is_valid, content)| {
        std::iter::repeat_n((is_valid, content), usize::from(count % 17))
    });
    forklog_storage::decode_wal_file(&Vec::from_iter(sectors), first_sequence.into());
    forklog_replication::fuzzing::replay_wal_records(&Vec::from_iter(runs.iter().map(|run| run.2)));
});
