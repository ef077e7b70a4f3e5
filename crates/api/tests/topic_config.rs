//! The value formats of topic configs.

use std::collections::BTreeMap;

use forklog_api::*;
use proptest::collection::{btree_map, btree_set};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

#[test]
fn parses_values_with_spaces() {
    assert_eq!(parse_fork_offsets(" 7 : 88, 0:1200 "), Ok(BTreeMap::from([(0, 1200), (7, 88)])));
    assert_eq!(parse_partitions(" 42, 1 - 3 ,2-4,0-1", 43), Ok(vec![0, 1, 2, 3, 4, 42]));
    assert_eq!(parse_timestamp(" 1700000000000 "), Ok(1_700_000_000_000));
}

#[test]
fn parses_rfc_3339_times_and_rounds_them_up() {
    assert_eq!(parse_timestamp("2023-11-14T22:13:20Z"), Ok(1_700_000_000_000));
    assert_eq!(parse_timestamp("2023-11-14 23:13:20.0001+01:00"), Ok(1_700_000_000_001));
}

#[test]
fn names_the_cause_of_each_error() {
    let errors = [
        (parse_fork_offsets("1200").unwrap_err(), "PARTITION:OFFSET"),
        (parse_fork_offsets("0:-1").unwrap_err(), "\"-1\""),
        (parse_fork_offsets("0:1,0:2").unwrap_err(), "partition 0 has more than one offset"),
        (parse_partitions("", 4).unwrap_err(), "empty"),
        (parse_partitions("3-1", 4).unwrap_err(), "descending"),
        (parse_partitions("-1", 4).unwrap_err(), "\"-1\""),
        (parse_partitions("0-4294967295", 4).unwrap_err(), "the partition count is 4"),
        (parse_timestamp("2023-11-14T22:13:20").unwrap_err(), "RFC 3339"),
        (parse_timestamp("-5").unwrap_err(), "after 1970"),
    ];
    for (error, expected) in errors {
        assert!(error.contains(expected), "{error:?} lacks {expected:?}");
    }
}

#[test]
fn truncates_long_input_in_errors() {
    assert!(parse_fork_offsets(&"é".repeat(100_000)).unwrap_err().len() < 200);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn parses_formatted_offsets(offsets in btree_map(any::<u32>(), 0..=i64::MAX, 0..20)) {
        prop_assert_eq!(parse_fork_offsets(&format_fork_offsets(&offsets)), Ok(offsets));
    }

    #[test]
    fn parses_formatted_partitions(partitions in btree_set(0..40u32, 1..30)) {
        let partitions = Vec::from_iter(partitions);
        prop_assert_eq!(parse_partitions(&format_partitions(&partitions), 40), Ok(partitions));
    }
}
