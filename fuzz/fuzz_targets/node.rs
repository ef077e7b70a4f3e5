//! No request panics a simulated node, hangs it or stops it. This reaches the parsers inside the
//! handlers, such as those of fork configs, filters, cursors and subscriptions.
//!
//! An input is a request without its length, whose client ID selects the role.

#![no_main]

#[path = "../simulated_node.rs"]
mod simulated_node;

use std::time::Duration;

use anyhow::Result;
use forklog_client::Client;
use forklog_kafka::wire::FrameReader;
use forklog_simulator::Cluster;
use tokio::io::AsyncWriteExt;

/// Virtual time. A JoinGroup can wait longer.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(40);

struct Sender(Client);

impl Sender {
    fn new(_: &Cluster, client: &Client) -> Result<Self> {
        Ok(Self(client.clone()))
    }

    async fn send_input(&self, input: &[u8]) -> Result<()> {
        let address = &self.0.get_config().bootstrap_servers[0];
        let mut stream = self.0.get_environment().network.connect(address).await?;
        stream.write_all(&[&(input.len() as u32).to_be_bytes(), input].concat()).await?;
        // A malformed request closes the connection, and a request with acks=0 has no response.
        let _ = tokio::time::timeout(
            RESPONSE_TIMEOUT,
            FrameReader::new(1 << 30).read_frame(&mut stream),
        )
        .await;
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| simulated_node::run_input(input));
