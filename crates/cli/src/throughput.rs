//! `forklog cluster throughput`.

use forklog_api::{ThroughputRow, execute_admin};
use forklog_client::Client;

use crate::output::{Output, format_list, format_table};
use crate::values::format_size;

fn format_rows(kind: &str, rows: &[ThroughputRow]) -> String {
    let format_row = |row: &ThroughputRow| {
        let name = row.partition.map_or(row.name.clone(), |index| format!("{}:{index}", row.name));
        let [appended, fetched, fork_appended, fork_fetched] =
            row.bytes_per_second.to_array().map(|rate| format!("{}/s", format_size(rate)));
        [name, appended, fetched, fork_appended, fork_fetched]
    };
    let header = [kind, "APPENDED", "FETCHED", "FORKS APPENDED", "FORKS FETCHED"];
    format_table(header, rows.iter().map(format_row))
}

pub async fn print_throughput(
    limit: usize,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let report = execute_admin!(client, GetThroughput { limit })?;
    output.print_result(&report, || {
        let mut sections = vec![
            format_rows("TOPIC", &report.topics),
            format_rows("PARTITION", &report.partitions),
            format_rows("PRINCIPAL", &report.principals),
        ];
        if !report.missing_nodes.is_empty() {
            let node_ids = format_list(&report.missing_nodes);
            sections.push(format!("These nodes did not answer, and are not counted: {node_ids}"));
        }
        sections.join("\n")
    })
}
