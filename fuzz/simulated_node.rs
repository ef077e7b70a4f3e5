//! A simulated node with a topic, a fork and a branch, to which the target's `Sender` passes inputs.
//! One node serves many inputs, so a failure can depend on earlier ones.

use std::sync::LazyLock;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::{Context, Result};
use forklog_api::AdminRequest;
use forklog_client::{Client, ClientConfig};
use forklog_simulator::{Cluster, ClusterSettings};
use serde_json::json;

use crate::Sender;

/// A new cluster restores what the inputs have dropped, and frees what they have created.
const INPUTS_PER_CLUSTER: usize = 500;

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
            let sender = Sender::new(&cluster, &client)?;
            for (input, done) in inputs.iter().take(INPUTS_PER_CLUSTER) {
                sender.send_input(&input).await?;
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

pub fn run_input(input: &[u8]) {
    let (done, wait) = sync_channel(1);
    INPUTS.send((input.to_vec(), done)).unwrap();
    wait.recv().unwrap();
}
