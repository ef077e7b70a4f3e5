//! Agents and engineers that use the HTTP API, MCP and the console without pause.

use anyhow::{Context, ensure};
use rand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Agent;
use crate::checker::Violation;
use crate::http::HttpClient;
use crate::measurements::Counter;
use crate::record::format_key;
use crate::timeline::RunClock;

/// One agent in this many is an engineer who reloads the console.
const CONSOLE_INTERVAL: u32 = 10;
const APPEND_RECORD_COUNT: usize = 100;
const MCP_READ_COUNT: i64 = 20;

#[derive(Deserialize)]
struct ForkList {
    next_cursor: Option<String>,
}

/// A part of one deep partition of the preloaded history.
struct Selection {
    fork: String,
    partition: u32,
    start_offset: i64,
    end_offset: i64,
    /// The key of the record at `start_offset`.
    key: String,
}

/// Sends what the console's views send, as an administrator.
async fn load_console(http: &HttpClient, topic: &str, partition: u32) -> anyhow::Result<()> {
    let records = format!("/v1/topics/{topic}/partitions/{partition}/records?low_priority=true");
    let description = format!("/v1/topics/{topic}");
    for path in ["/v1/cluster", "/v1/cluster/traffic", "/v1/fork-usage", &description, &records] {
        http.download(path).await?;
    }
    let mut cursor = Some(String::new());
    while let Some(text) = cursor {
        cursor = http.get::<ForkList>(&format!("/v1/forks?cursor={text}")).await?.next_cursor;
    }
    Ok(())
}

fn create_what_if_records(key: &str) -> Value {
    vec![json!({"key": key, "value": "v".repeat(1000)}); APPEND_RECORD_COUNT].into()
}

fn check_first_offset(selection: &Selection, offset: Option<i64>) -> anyhow::Result<()> {
    let Selection { key, start_offset, .. } = selection;
    let message = || format!("a search for {key} returned {offset:?}, not {start_offset}");
    ensure!(offset == Some(*start_offset), Violation::Unreadable(message()));
    Ok(())
}

/// Returns the bytes of JSON that it replayed.
async fn run_http_task(http: &HttpClient, selection: &Selection) -> anyhow::Result<u64> {
    let Selection { fork, partition, start_offset, key, .. } = selection;
    let path = format!("/v1/topics/{fork}/partitions/{partition}/records");
    let (records, _) = http.search(fork, &format!("key={key}")).await?;
    check_first_offset(selection, records.first().map(|record| record.offset))?;
    let byte_count = http.download(&format!("{path}/stream?offset={start_offset}")).await?;
    http.post(&path, json!({"records": create_what_if_records(key)}).to_string()).await?;
    http.download(&format!("/v1/forks/{fork}/diff")).await?;
    http.download(&format!("/v1/forks/{fork}")).await?;
    Ok(byte_count)
}

async fn run_mcp_task(http: &HttpClient, selection: &Selection) -> anyhow::Result<()> {
    let Selection { fork, partition, start_offset, end_offset, key } = selection;
    let mut search = json!({"name": fork, "key": key});
    let offset = loop {
        let page = http.call_tool("search_records", search.clone()).await?;
        search["cursor"] = page["next_cursor"].clone();
        if !page["records"][0].is_null() || page["next_cursor"].is_null() {
            break page["records"][0]["offset"].as_i64();
        }
    };
    check_first_offset(selection, offset)?;
    for index in 0..MCP_READ_COUNT {
        let offset = start_offset + (end_offset - start_offset) * index / MCP_READ_COUNT;
        let read = json!({"name": fork, "partition": partition, "offset": offset});
        http.call_tool("read_records", read).await?;
    }
    let records = create_what_if_records(key);
    let append =
        json!({"name": fork, "partition": partition, "records": records, "idempotency_key": "1"});
    http.call_tool("append_records", append).await?;
    http.call_tool("diff_fork", json!({"name": fork})).await.map(drop)
}

impl Agent {
    fn select_http_address(&mut self) -> anyhow::Result<String> {
        let addresses = &self.shared.plan.http_addresses;
        let address = addresses.get(self.random.random_range(0..addresses.len().max(1)));
        address.cloned().context("the behavior needs the nodes' addresses in --metrics-urls")
    }

    pub(super) async fn query_history(&mut self, clock: RunClock) -> anyhow::Result<()> {
        let http = HttpClient::new(&self.select_http_address()?, &format!("agent-{}", self.index));
        let (topic, layout) = (&self.shared.plan.topic, self.shared.layout);
        let partition = layout.choose_deep_partition(&mut self.random);
        let expected_count = layout.deep_record_count;
        let sql = format!(
            "SELECT count(*), avg(value ->> 'speed_kph') FROM \"{topic}\" \
             WHERE partition = {partition} AND offset < {expected_count} GROUP BY value ->> 'status'"
        );
        let result = http.post("/v1/query", json!({"sql": sql}).to_string()).await?;
        let rows = result["rows"].as_array().into_iter().flatten();
        let record_count: i64 = rows.filter_map(|row| row[0].as_i64()).sum();
        let message = || format!("a query counted {record_count} of {expected_count} records");
        ensure!(record_count == expected_count, Violation::Unreadable(message()));
        let byte_count = result["scanned_bytes"].as_u64().unwrap_or(0);
        self.shared.recorder.add_count(clock.get_time(), Counter::ReplayWireBytes, byte_count);
        Ok(())
    }

    pub(super) async fn use_interfaces(&mut self, clock: RunClock) -> anyhow::Result<()> {
        let (shared, fork) = (self.shared.clone(), self.allocate_fork_name().0);
        let (address, layout) = (&self.select_http_address()?, shared.layout);
        let partition = layout.choose_deep_partition(&mut self.random);
        if self.index.is_multiple_of(CONSOLE_INTERVAL) {
            self.fork_names.pop();
            return load_console(
                &HttpClient::new(address, "console"),
                &shared.plan.topic,
                partition,
            )
            .await;
        }
        let end_offset =
            self.random.random_range(layout.replay_record_count..=layout.deep_record_count);
        let start_offset = end_offset - layout.replay_record_count;
        let key = String::from_utf8(format_key(start_offset as u32).into())?;
        let request = json!({
            "name": fork,
            "parent": shared.plan.topic,
            "partitions": [partition],
            "offsets": {partition.to_string(): end_offset},
        });
        let http = HttpClient::new(address, &format!("agent-{}", self.index));
        http.post("/v1/forks", request.to_string()).await?;
        let selection = Selection { fork, partition, start_offset, end_offset, key };
        if self.index.is_multiple_of(2) {
            run_mcp_task(&http, &selection).await?;
        } else {
            let byte_count = run_http_task(&http, &selection).await?;
            shared.recorder.add_count(clock.get_time(), Counter::ReplayWireBytes, byte_count);
        }
        http.delete(&format!("/v1/forks/{}", selection.fork)).await?;
        self.fork_names.pop();
        Ok(())
    }
}
