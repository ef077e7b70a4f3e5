//! `forklog query`.

use forklog_api::{
    DEFAULT_QUERY_ROW_COUNT, MAX_PAGE_BYTES, QueryRequest, QueryResult, execute_admin,
};
use forklog_client::Client;
use serde_json::Value;

use crate::output::{Output, format_columns};

#[derive(clap::Args)]
#[command(
    after_help = r#"Each topic and fork is a table with the columns partition, offset, timestamp, key, value and headers.

Examples:
  forklog query 'SELECT count(*) FROM "what-if"'
  forklog query 'SELECT key, value, max(offset) FROM shipments GROUP BY partition, key' --json"#
)]
pub struct QueryArguments {
    /// One SELECT in SQLite's dialect
    sql: String,
    /// The most rows to print
    #[arg(long = "rows", value_name = "COUNT", default_value_t = DEFAULT_QUERY_ROW_COUNT)]
    row_limit: u32,
}

pub async fn run_query(
    QueryArguments { sql, row_limit }: QueryArguments,
    client: &Client,
    output: &mut Output,
) -> anyhow::Result<()> {
    let request = QueryRequest { sql, row_limit, max_bytes: MAX_PAGE_BYTES, is_inspection: false };
    let result = execute_admin!(client, QueryRecords(request))?;
    output.print_result(&result, || format_result(&result))
}

fn format_result(result: &QueryResult) -> String {
    let format_cell = |cell: &Value| match cell {
        Value::Null => "NULL".into(),
        Value::String(text) => text.clone(),
        _ => cell.to_string(),
    };
    let rows = result.rows.iter().map(|row| row.iter().map(format_cell).collect());
    let mut text = format_columns(std::iter::once(result.columns.clone()).chain(rows).collect());
    if result.is_truncated {
        text += &format!("(truncated after {} rows)\n", result.rows.len());
    }
    if result.invalid_json_count > 0 {
        text +=
            &format!("({} extractions from invalid JSON gave NULL)\n", result.invalid_json_count);
    }
    text
}
