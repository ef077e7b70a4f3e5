//! A client of one node's HTTP API and MCP endpoint.

use anyhow::{Context, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use forklog_api::{Record, SearchPage};

#[derive(Clone)]
pub struct HttpClient {
    client: Client<HttpConnector, Full<Bytes>>,
    address: String,
    client_id: String,
}

impl HttpClient {
    pub fn new(address: &str, client_id: &str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Self { client, address: address.into(), client_id: client_id.into() }
    }

    /// Each request has a new idempotency key. A status other than success is an error.
    async fn send(&self, method: Method, path: &str, body: Bytes) -> anyhow::Result<Incoming> {
        let request = Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address))
            .header("accept", "application/json, text/event-stream")
            .header("content-type", "application/json")
            .header("idempotency-key", rand::random::<u64>())
            .header("x-client-id", &self.client_id)
            .body(Full::new(body))?;
        let (parts, body) = self.client.request(request).await?.into_parts();
        if parts.status.is_success() {
            return Ok(body);
        }
        let text = body.collect().await?.to_bytes();
        anyhow::bail!("HTTP {}: {}", parts.status, String::from_utf8_lossy(&text))
    }

    /// Returns the length of the response, which it discards.
    pub async fn download(&self, path: &str) -> anyhow::Result<u64> {
        let (mut body, mut length) = (self.send(Method::GET, path, Bytes::new()).await?, 0);
        while let Some(frame) = body.frame().await {
            length += frame?.data_ref().map_or(0, |data| data.len() as u64);
        }
        Ok(length)
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        let body = self.send(Method::GET, path, Bytes::new()).await?;
        Ok(serde_json::from_slice(&body.collect().await?.to_bytes())?)
    }

    pub async fn post(&self, path: &str, body: impl Into<Bytes>) -> anyhow::Result<Value> {
        let body = self.send(Method::POST, path, body.into()).await?;
        Ok(serde_json::from_slice(&body.collect().await?.to_bytes())?)
    }

    pub async fn delete(&self, path: &str) -> anyhow::Result<()> {
        self.send(Method::DELETE, path, Bytes::new()).await.map(drop)
    }

    /// Returns the records and the examined bytes of all pages.
    pub async fn search(&self, name: &str, query: &str) -> anyhow::Result<(Vec<Record>, u64)> {
        let (mut records, mut scanned_bytes, mut cursor) = (Vec::new(), 0, String::new());
        loop {
            let page: SearchPage =
                self.get(&format!("/v1/topics/{name}/search?{query}{cursor}")).await?;
            records.extend(page.records);
            scanned_bytes += page.scanned_bytes;
            let Some(next_cursor) = page.next_cursor else { return Ok((records, scanned_bytes)) };
            cursor = format!("&cursor={next_cursor}");
        }
    }

    pub async fn call_tool(&self, tool: &str, arguments: Value) -> anyhow::Result<Value> {
        let parameters = json!({"name": tool, "arguments": arguments});
        let call = json!({"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": parameters});
        let mut response = self.post("/mcp", call.to_string()).await?;
        ensure!(response["result"]["isError"] == false, "{tool} failed: {response:.300}");
        response.pointer_mut("/result/structuredContent").map(Value::take).context("no result")
    }
}
