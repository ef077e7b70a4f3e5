//! Times the operations of the HTTP API and MCP on a small and on a large input.

use std::time::Instant;

use anyhow::Context;
use bytes::Bytes;
use forklog_client::ForkOptions;
use serde_json::{Value, json};

use super::{Runner, WIDE_HISTORY_MB, compute_median};
use crate::http::HttpClient;
use crate::record::format_key;

const SAMPLE_COUNT: usize = 21;
const LARGE_APPEND_RECORD_COUNT: usize = 900;

impl Runner<'_> {
    pub(super) fn create_http_client(&self) -> anyhow::Result<HttpClient> {
        let endpoint = self.target.metrics_endpoints.first();
        let endpoint =
            endpoint.context("the benchmark needs a node's address in --metrics-urls")?;
        Ok(HttpClient::new(&endpoint.address, "agent-http"))
    }

    /// Records the first and the median time of `operation`, which gets the sample's index.
    async fn time_operation<T>(
        &mut self,
        name: String,
        operation: impl AsyncFn(usize) -> anyhow::Result<T>,
    ) -> anyhow::Result<()> {
        let mut samples = Vec::new();
        for index in 0..SAMPLE_COUNT {
            let start_time = Instant::now();
            operation(index).await.context(name.clone())?;
            samples.push(start_time.elapsed().as_secs_f64() * 1000.0);
        }
        self.figures.push((format!("{name}_first_ms"), samples[0]));
        self.figures.push((format!("{name}_p50_ms"), compute_median(samples)));
        Ok(())
    }

    /// Small is one partition, one record and no other fork. Large is `--partitions`, about a
    /// megabyte of records and `--idle-forks`.
    pub(super) async fn time_interfaces(&mut self) -> anyhow::Result<()> {
        let small = self.create_topic(1, 1).await?;
        self.time_operations("small", &small.topic, &small.topic, 1).await?;
        let deep = self.create_topic(1, super::DEPTH_HISTORY_MB).await?;
        let wide = self.create_topic(self.arguments.partitions, WIDE_HISTORY_MB).await?;
        let idle_forks =
            self.create_forks(self.arguments.idle_forks, &ForkOptions::new(&wide.topic)).await?;
        self.wait_for_flushes().await?;
        self.time_operations("large", &wide.topic, &deep.topic, LARGE_APPEND_RECORD_COUNT).await?;
        let client = self.administrator.clone();
        self.drop_forks(&client, &idle_forks.concat()).await
    }

    async fn time_operations(
        &mut self,
        size: &str,
        topic: &str,
        deep_topic: &str,
        record_count: usize,
    ) -> anyhow::Result<()> {
        let (http, names) = (&self.create_http_client()?, &self.allocate_names(2 * SAMPLE_COUNT));
        let ((http_names, mcp_names), fork) = (names.split_at(SAMPLE_COUNT), &names[0]);
        let create_fork = |name| json!({"name": name, "parent": topic});
        let create =
            async |index| http.post("/v1/forks", create_fork(&http_names[index]).to_string()).await;
        self.time_operation(format!("http_create_{size}"), create).await?;
        let create =
            async |index| http.call_tool("create_fork", create_fork(&mcp_names[index])).await;
        self.time_operation(format!("mcp_create_{size}"), create).await?;

        let records =
            Value::from(vec![json!({"key": "k", "value": "v".repeat(1000)}); record_count]);
        let body = Bytes::from(json!({"records": records}).to_string());
        let path = format!("/v1/topics/{fork}/partitions/0/records");
        self.time_operation(format!("http_append_{size}"), async |_| {
            http.post(&path, body.clone()).await
        })
        .await?;
        let append = async |index: usize| {
            let key = index.to_string();
            let arguments = json!({"name": fork, "records": records, "idempotency_key": key});
            http.call_tool("append_records", arguments).await
        };
        self.time_operation(format!("mcp_append_{size}"), append).await?;

        let read_path = format!("/v1/topics/{deep_topic}/partitions/0/records");
        let paths = [
            ("read", format!("{read_path}?limit={record_count}")),
            ("stream", format!("{read_path}/stream")),
            ("describe_topic", format!("/v1/topics/{topic}")),
            ("describe_fork", format!("/v1/forks/{fork}")),
            ("diff", format!("/v1/forks/{fork}/diff")),
            ("list_forks", "/v1/forks".into()),
            ("fork_usage", "/v1/fork-usage".into()),
            ("cluster", "/v1/cluster".into()),
        ];
        for (name, path) in paths {
            self.time_operation(format!("http_{name}_{size}"), async |_| {
                http.download(&path).await
            })
            .await?;
        }
        let search = async |index: usize| {
            let key = String::from_utf8(format_key(index as u32).into())?;
            http.search(topic, &format!("key={key}")).await
        };
        self.time_operation(format!("http_search_{size}"), search).await?;
        let calls = [
            ("read_records", json!({"name": deep_topic, "partition": 0, "limit": record_count})),
            ("search_records", json!({"name": topic, "key": "absent"})),
            ("diff_fork", json!({"name": fork})),
            ("list_forks", json!({})),
        ];
        for (tool, arguments) in calls {
            let call = async |_| http.call_tool(tool, arguments.clone()).await;
            self.time_operation(format!("mcp_{tool}_{size}"), call).await?;
        }

        let drop_fork =
            async |index| http.delete(&format!("/v1/forks/{}", http_names[index])).await;
        self.time_operation(format!("http_drop_{size}"), drop_fork).await?;
        let drop_fork =
            async |index| http.call_tool("drop_fork", json!({"name": mcp_names[index]})).await;
        self.time_operation(format!("mcp_drop_{size}"), drop_fork).await
    }
}
