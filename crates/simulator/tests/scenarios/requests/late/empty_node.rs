//! Requests that reach a node before its first cluster map does.

use std::time::Duration;

use forklog_simenv::NetworkProfile;
use futures::future::join;
use tokio::time::sleep;

use super::Sender;
use crate::scenario::*;

#[test]
fn node_without_a_map_does_not_delete_a_recreated_topic() {
    run_scenario(async |scenario| {
        // With a small window, the map then takes many more round trips than a lookup.
        for index in 0..100 {
            scenario.client.create_topic(&format!("{index:x>200}"), 1, &[]).await?;
        }
        let network = scenario.cluster.get_network();
        network.set_profile(NetworkProfile { buffer_bytes: 256, ..NetworkProfile::default() });
        for node in &scenario.cluster.nodes {
            scenario.cluster.wait_until_healthy().await?;
            node.host.kill_process();
            sleep(Duration::from_secs(5)).await;
            node.host.erase_disk();
            scenario.cluster.isolate_node(node);
            node.start_server()?;
            let connect = async || Sender::connect(scenario, node).await;
            let sender = forklog_simulator::wait_until(TIMEOUT, connect).await?;
            network.block_link(&sender.host, &node.host);
            let recreate_topic = async {
                scenario.client.delete_topic(TOPIC).await?;
                scenario.client.create_topic(TOPIC, 1, &[]).await?;
                scenario.append_records(TOPIC, 0..1).await?;
                network.heal_links(0.0);
                anyhow::Ok(())
            };
            let (deletion, result) =
                join(sender.connection.delete_topic(TOPIC), recreate_topic).await;
            result?;
            assert!(deletion.as_ref().is_err_and(|error| error.is_retriable()), "{deletion:?}");
            scenario.check_records(TOPIC, [0]).await?;
        }
        Ok(())
    });
}
