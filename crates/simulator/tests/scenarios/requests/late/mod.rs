//! Requests that arrive after their sender gave up.

mod administration;
mod clock_offsets;
mod empty_node;
mod kafka;
mod lost_responses;
mod promotion;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::{ClientConfig, Connection};
use forklog_simenv::Host;
use forklog_simulator::Node;
use serde_json::{Value, json};
use tokio::time::timeout;

use crate::scenario::*;

/// A connection from a host of its own, whose link to the node can be stalled.
struct Sender<'a> {
    scenario: &'a Scenario,
    host: Host,
    process: forklog_env::Environment,
    config: Arc<ClientConfig>,
    node: &'a Node,
    connection: Connection,
}

impl<'a> Sender<'a> {
    /// It waits for each response, so that a test can see it.
    async fn connect(scenario: &'a Scenario, node: &'a Node) -> Result<Self> {
        let host_name =
            format!("sender-{}", scenario.client.get_environment().generate_random_u64());
        let host = scenario.cluster.simulation.add_host(&host_name);
        let config = Arc::new(ClientConfig {
            request_timeout: 5 * TIMEOUT,
            idle_timeout: 5 * TIMEOUT,
            login: scenario.client.get_config().login.clone(),
            ..ClientConfig::new("", "service")
        });
        let process = host.start_process();
        let connection =
            Connection::open(&process, &node.config.kafka_address, config.clone()).await?;
        Ok(Self { scenario, host, process, config, node, connection })
    }

    /// Sends `request`, but delivers it only after `later_steps`. Returns its result.
    async fn deliver_after<T>(
        &self,
        request: impl AsyncFnOnce(&Connection) -> T,
        later_steps: impl Future<Output = Result<()>>,
    ) -> Result<T> {
        let network = self.scenario.cluster.get_network();
        network.block_link(&self.host, &self.node.host);
        let mut response = pin!(request(&self.connection));
        ensure!(timeout(Duration::from_millis(100), &mut response).await.is_err(), "not delayed");
        later_steps.await?;
        network.heal_links(0.0);
        Ok(response.await)
    }

    /// Checks that `request` gets a retriable error if it follows `later_steps`, that it changes
    /// nothing, and that it succeeds if its sender then repeats it.
    async fn expect_one_refusal(
        &self,
        request: impl AsyncFn(&Connection) -> forklog_client::Result<()>,
        later_steps: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let mut expected_state = Value::Null;
        let later_steps = async {
            later_steps.await?;
            expected_state = read_state(self.scenario).await?;
            Ok(())
        };
        let result = self.deliver_after(&request, later_steps).await?;
        let is_refused = result.as_ref().is_err_and(|e| e.is_retriable() && !e.is_unknown_topic());
        ensure!(is_refused, "expected a retriable refusal, but got {result:?}");
        assert_eq!(read_state(self.scenario).await?, expected_state);
        if !self.connection.is_closed() {
            return Ok(request(&self.connection).await?);
        }
        let address = &self.node.config.kafka_address;
        Ok(request(&Connection::open(&self.process, address, self.config.clone()).await?).await?)
    }
}

/// The audit log, and the offsets of [`TOPIC`] if it exists.
async fn read_state(scenario: &Scenario) -> Result<Value> {
    let events = json!({"list_audit_events": {"after_sequence": 0, "limit": 1000}});
    let offsets = json!({"describe_topic": {"name": TOPIC}});
    Ok(json!([scenario.execute_json(events).await?, scenario.execute_json(offsets).await.ok()]))
}

/// Makes one attempt, and returns the response.
async fn send_json(connection: &Connection, request: &Value) -> forklog_client::Result<Value> {
    let request = serde_json::from_value(request.clone()).expect("the JSON is a request");
    Ok(json!(connection.execute_admin(&request).await?))
}

async fn execute_all(scenario: &Scenario, requests: &[Value]) -> Result<()> {
    for request in requests {
        scenario.execute_json(request.clone()).await?;
    }
    Ok(())
}
