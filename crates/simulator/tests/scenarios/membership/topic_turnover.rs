//! Topics that live for a second, as those of a test suite do.

use super::*;

#[test]
fn short_lived_topics_move_no_replica() {
    let mut settings = create_settings(5, 0, 10);
    settings.node_config.load_window_ms = 600_000;
    run_scenario_with(&settings, async |scenario| {
        scenario.get_roles().await?;
        let list_replicas = async || {
            let mut shards = scenario.cluster.nodes[0].get_cluster_status().await?.shards;
            shards.iter_mut().for_each(|shard| shard.replicas.sort_unstable());
            anyhow::Ok(Vec::from_iter(shards.into_iter().map(|shard| shard.replicas)))
        };
        // The planner cannot know that the first topic will be dropped.
        scenario.client.create_topic("first-job", 10, &[]).await?;
        sleep(Duration::from_secs(1)).await;
        scenario.client.delete_topic("first-job").await?;
        sleep(Duration::from_secs(1)).await;
        let expected_replicas = list_replicas().await?;
        for round in 0..4 {
            // Topics go round the shards, so the longer-lived ones are on three shards.
            let mut names_by_lifetime = [Vec::new(), Vec::new()];
            for index in 0..80 {
                let name = format!("job-{round}-{index}");
                scenario.client.create_topic(&name, 1, &[]).await?;
                names_by_lifetime[usize::from((index + 3 * round) % 10 < 3)].push(name);
            }
            for names in names_by_lifetime {
                for result in scenario.client.delete_topics(&names).await {
                    result?;
                }
                sleep(Duration::from_secs(2)).await;
                assert_eq!(list_replicas().await?, expected_replicas, "in round {round}");
            }
        }
        Ok(())
    });
}
