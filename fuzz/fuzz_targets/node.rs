//! No request panics a simulated node, hangs it or stops it. This reaches the parsers inside the
//! handlers, such as those of fork configs, filters, cursors and subscriptions.
//!
//! An input is a request without its length, whose client ID selects the role.
//! One node serves many inputs, so a failure can depend on earlier ones.

#![no_main]

use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use forklog_api::AdminRequest;
use forklog_client::{Client, ClientConfig};
use forklog_kafka::wire::FrameReader;
use forklog_simulator::{Cluster, ClusterSettings};
use serde_json::json;
use tokio::io::AsyncWriteExt;

/// A new cluster restores what the inputs have dropped, and frees what they have created.
const INPUTS_PER_CLUSTER: usize = 500;
/// Virtual time. A JoinGroup can wait longer.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(40);

type Input = (Vec<u8>, SyncSender<()>);

static INPUTS: LazyLock<SyncSender<Input>> = LazyLock::new(|| {
    let (sender, receiver) = sync_channel(0);
    std::thread::spawn(move || (0..).for_each(|seed| run_cluster(seed, &receiver).unwrap()));
    sender
});

async fn create_resources(client: &Client) -> Result<()> {
    client.create_topic("topic", 2, &[("fork.promote.enable".into(), "true".into())]).await?;
    let append = |name: &str, offset: i64| json!({"append_records": {"name": name, "partition": 0, "expected_offset": offset, "records": [{"key": "k", "value": "v"}, {}]}});
    for request in [
        append("topic", 0),
        json!({"create_fork": {"name": "fork", "parent": "topic"}}),
        append("fork", 2),
    ] {
        client.execute_admin(serde_json::from_value(request)?).await?;
    }
    let options = serde_json::from_value(json!({"name": "branch", "topics": ["topic", "fork"]}))?;
    client.execute_admin(AdminRequest::CreateBranch(options)).await?;
    Ok(())
}

async fn send_input(client: &Client, input: &[u8]) -> Result<()> {
    let address = &client.get_config().bootstrap_servers[0];
    let mut stream = client.get_environment().network.connect(address).await?;
    stream.write_all(&[&(input.len() as u32).to_be_bytes(), input].concat()).await?;
    // A malformed request closes the connection, and a request with acks=0 has no response.
    let _ =
        tokio::time::timeout(RESPONSE_TIMEOUT, FrameReader::new(1 << 30).read_frame(&mut stream))
            .await;
    Ok(())
}

fn run_cluster(seed: u64, inputs: &Receiver<Input>) -> Result<()> {
    let mut settings = ClusterSettings { node_count: 1, ..ClusterSettings::default() };
    settings.node_config.producer_idempotence_required = false;
    forklog_simenv::run_test(seed, async |simulation| {
        let environment = simulation.add_host("client").start_process();
        let cluster = Cluster::start(simulation, &settings)?;
        let client = Client::new(
            environment,
            ClientConfig::new(&cluster.list_kafka_addresses()[0], "fuzzer"),
        );
        let serve_inputs = async {
            cluster.wait_until_healthy().await?;
            create_resources(&client).await?;
            for (input, done) in inputs.iter().take(INPUTS_PER_CLUSTER) {
                send_input(&client, &input).await?;
                client
                    .execute_admin(AdminRequest::ClusterStatus)
                    .await
                    .context("the node does not answer")?;
                done.send(())?;
            }
            Ok(())
        };
        cluster.supervise(serve_inputs).await
    })
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (done, wait) = sync_channel(1);
    INPUTS.send((input.to_vec(), done)).unwrap();
    wait.recv().unwrap();
});
