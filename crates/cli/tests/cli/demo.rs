//! `forklog demo`.

use std::fs;

use crate::support::*;

#[test]
fn passes_its_checks_and_removes_its_cluster() {
    let directory = create_directory();
    let output = expect_success(create_command("demo --data-dir").arg(directory.path()));
    for label in ["Production p99 without agents:", "Production p99 with agents:"] {
        let figure = output.lines().find_map(|line| line.strip_prefix(label)?.strip_suffix(" ms"));
        assert!(figure.is_some_and(|text| text.trim().parse::<f64>().is_ok()), "{output}");
    }
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}
