//! The parsers of node settings and fork configs do not panic, and accept their own output.

#![no_main]

use forklog_api::*;

const PARTITION_COUNT: u32 = 2000;

fn check_node_config(config: &NodeConfig) {
    let _ = config.validate();
    let text = config.to_toml().expect("a parsed `data_dir` is UTF-8");
    assert_eq!(NodeConfig::from_toml(&text).as_ref(), Ok(config));
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(offsets) = parse_fork_offsets(text) {
        assert_eq!(parse_fork_offsets(&format_fork_offsets(&offsets)), Ok(offsets));
    }
    if let Ok(partitions) = parse_partitions(text, PARTITION_COUNT) {
        assert!(partitions.is_sorted_by(|previous, next| previous < next));
        assert!(partitions.last().is_some_and(|&last| last < PARTITION_COUNT));
        assert_eq!(
            parse_partitions(&format_partitions(&partitions), PARTITION_COUNT),
            Ok(partitions)
        );
    }
    assert!(parse_timestamp(text).unwrap_or(0) >= 0);
    let _ = (
        parse_time(text, 1 << 40),
        Blob::from_base64(text),
        parse_address(text),
        text.parse::<InitialNode>(),
    );

    NodeConfig::from_toml(text).iter().for_each(check_node_config);
    let mut config = NodeConfig::default();
    if text.lines().all(|assignment| config.apply_assignment(assignment).is_ok()) {
        check_node_config(&config);
    }
});
