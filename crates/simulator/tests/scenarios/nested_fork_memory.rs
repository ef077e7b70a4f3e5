//! The memory that readers of nested forks take on a replay node.

use anyhow::ensure;
use forklog_client::{FetchOptions, ForkOptions, TopicPartition};
use forklog_simulator::{ClusterSettings, wait_until};
use futures::future::join_all;

use crate::scenario::*;

#[test]
fn a_replay_node_refuses_the_tails_that_exceed_its_budget_until_others_are_idle() {
    const PARTITION_COUNT: i32 = 300;
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("fork-0", PARTITION_COUNT as _, &[]).await?;
        for depth in 1..=60 {
            let parent = format!("fork-{}", depth - 1);
            let options = ForkOptions {
                mode: Some(forklog_api::ForkMode::Continuous),
                ..ForkOptions::new(&parent)
            };
            scenario.client.create_fork(&format!("fork-{depth}"), &options).await?;
        }
        let node = scenario.cluster.iter_all_nodes().last().expect("it is the replay node");
        let fetch = async |name: &str, index: i32| {
            let (connection, partition) =
                (scenario.connect(node).await?, TopicPartition::new(name, index as _));
            anyhow::Ok(connection.fetch(&partition, 0, FetchOptions::default()).await?)
        };
        let mut refused_indexes = Vec::new();
        for first in (0..PARTITION_COUNT).step_by(50) {
            let results = join_all((first..first + 50).map(|index| fetch("fork-60", index))).await;
            refused_indexes.extend((first..).zip(results).filter(|r| r.1.is_err()).map(|r| r.0));
        }
        // 10% of 32 MiB hold 13,107 tails.
        ensure!((80..90).contains(&refused_indexes.len()), "{refused_indexes:?}");
        fetch("fork-1", refused_indexes[0]).await?;
        wait_until(TIMEOUT, async || fetch("fork-60", refused_indexes[0]).await.map(drop)).await
    });
}
