//! Reading and validating node settings.

use forklog_api::NodeConfig;

fn apply_assignments(assignments: &[&str]) -> Result<NodeConfig, String> {
    let mut config = NodeConfig::default();
    assignments.iter().try_for_each(|assignment| config.apply_assignment(assignment))?;
    config.validate().map(|()| config)
}

#[test]
fn reads_the_file_that_it_writes() {
    let config = apply_assignments(&[
        "node_id=2",
        "rack=1.50",
        "disk_limit_mb = 10_000",
        "data_dir=/var/lib/fork log",
        "initial_nodes=1@a:1, 2@[::1]:2",
    ])
    .unwrap();
    assert_eq!(config.rack.as_deref(), Some("1.50"));
    assert_eq!(config.disk_limit_mb, Some(10_000));
    assert_eq!(config.initial_nodes[1].peer_address, "[::1]:2");
    assert_eq!(NodeConfig::from_toml(&config.to_toml().unwrap()), Ok(config));
}

#[test]
fn accepts_each_spelling_of_the_idempotence_setting() {
    let expected = Ok(NodeConfig { producer_idempotence_required: false, ..Default::default() });
    for line in [
        "producer_idempotence_required=false",
        "producer.idempotence.required=false",
        "\"producer.idempotence.required\"=false",
    ] {
        assert_eq!(NodeConfig::from_toml(line), expected);
        assert_eq!(apply_assignments(&[line]), expected);
    }
    assert_eq!(NodeConfig::from_toml("[producer.idempotence]\nrequired = false"), expected);
}

#[test]
fn names_the_key_or_line_of_an_error_in_a_file() {
    for (text, expected) in [
        ("memory_limit = 64", "unknown key \"memory_limit\"; did you mean \"memory_limit_mb\"?"),
        ("[server]\nnode_id = 1", "unknown key \"server.node_id\""),
        ("node_id = \"one\"", "invalid value \"one\" for node_id"),
        ("disk_limit_mb = nan", "invalid value nan for disk_limit_mb"),
        ("initial_nodes = [\"a:1\"]", "expected NODE_ID@HOST:PORT"),
        ("node_id = 1\nrack = east", "line 2 (\"rack = east\")"),
        ("producer.idempotence.required = true\nproducer_idempotence_required = true", "twice"),
    ] {
        let error = NodeConfig::from_toml(text).unwrap_err();
        assert!(error.contains(expected) && !error.contains('\n'), "{text:?} gave {error:?}");
    }
}

#[test]
fn names_the_setting_that_is_invalid() {
    for (assignment, expected) in [
        ("node_id", "expected KEY=VALUE"),
        ("node_id=0", "node_id must be from 1 to 65535, but is 0"),
        ("memory_limit_mb=31", "memory_limit_mb must be from 32"),
        ("memory_limit_mb=-1", "invalid value -1 for memory_limit_mb"),
        ("data_dir=", "data_dir must not be empty"),
        ("kafka_address=0.0.0.0:9092", "set advertised_kafka_address"),
        ("advertised_kafka_address=[::]:9092", "wildcard"),
        ("http_address=9092", "http_address: expected HOST:PORT"),
        ("http_address=127.0.0.1:9092", "kafka_address and http_address are both"),
        ("initial_nodes=2@a:1", "node_id 1 is not in initial_nodes"),
        ("initial_nodes=1@a:1,1@b:1", "node 1 twice"),
        ("initial_nodes=1@a:1,2@a:1", "address a:1 twice"),
        ("role=cache", "expected `storage` or `replay`"),
        ("role=replay", "role=replay needs seed_addresses"),
        ("role=replay initial_nodes=1@a:1", "initial_nodes must be empty with role=replay"),
        ("max_protocol_version=4", "max_protocol_version"),
    ] {
        let error = apply_assignments(&Vec::from_iter(assignment.split(' '))).unwrap_err();
        assert!(error.contains(expected), "{assignment:?} gave {error:?}");
    }
}

#[test]
fn derives_the_advertised_http_address() {
    let cases = [
        ("[::]:8080", "broker.example:8080"),
        ("10.0.0.1:8080", "broker.example:8080"),
        ("10.9.0.1:8080", "10.9.0.1:8080"),
    ];
    for (http_address, expected) in cases {
        let config = NodeConfig {
            kafka_address: "10.0.0.1:9092".into(),
            advertised_kafka_address: Some("broker.example:19092".into()),
            http_address: http_address.into(),
            ..NodeConfig::default()
        };
        assert_eq!(config.get_advertised_http_address(), expected);
    }
}
