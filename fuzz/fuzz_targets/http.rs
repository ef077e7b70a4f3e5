//! No HTTP or MCP request panics a simulated node, hangs it or gets the status 500. This reaches the
//! parsers of paths, queries, filters, cursors, records and tool arguments.
//!
//! An input is `METHOD TARGET`, a line feed and the body. `{cursor}` in the target stands for the
//! Base64 form of the body, so that mutations reach the fields of a search cursor.

#![no_main]

#[path = "../simulated_node.rs"]
mod simulated_node;

use std::time::Duration;

use anyhow::{Result, ensure};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use forklog_client::Client;
use forklog_env::{Environment, Pool};
use forklog_http::fuzzing::Routes;
use forklog_simulator::Cluster;

/// Virtual time.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(40);

struct Sender {
    environment: Environment,
    routes: Routes,
}

impl Sender {
    fn new(cluster: &Cluster, _: &Client) -> Result<Self> {
        let (environment, node) = cluster.nodes[0].get_server()?;
        Ok(Self {
            routes: Routes::new(environment.clone(), &cluster.nodes[0].config, node),
            environment,
        })
    }

    async fn send_input(&self, input: &[u8]) -> Result<()> {
        let mut parts = input.splitn(2, |&byte| byte == b'\n');
        let (line, body) =
            (parts.next().unwrap_or_default(), parts.next().unwrap_or_default().to_vec());
        let line = String::from_utf8_lossy(line)
            .replace("{cursor}", &BASE64_URL_SAFE_NO_PAD.encode(&body));
        let (routes, is_stream) = (self.routes.clone(), line.contains("/stream"));
        let response = self.environment.spawn_with_handle(Pool::Background, async move {
            let (method, target) = line.split_once(' ')?;
            routes.send_request(method, target, body).await
        });
        match tokio::time::timeout(RESPONSE_TIMEOUT, response).await {
            Ok(status) => ensure!(status != Some(500), "the status is 500"),
            Err(_) => ensure!(is_stream, "no response within {RESPONSE_TIMEOUT:?}"),
        }
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| simulated_node::run_input(input));
