//! Deduplication for producers that a partition has archived.

use std::time::Duration;

use forklog_kafka::protocol::ResponseError;
use forklog_simulator::ClusterSettings;
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn archived_producer_is_deduplicated_after_a_restart_and_after_the_deletion_of_its_batches() {
    let mut settings = ClusterSettings::default();
    (settings.node_config.memory_limit_mb, settings.node_config.initial_shard_count) =
        (32, Some(24));
    run_scenario_with(&settings, async |scenario| {
        let (partition, producer) =
            (get_partition(TOPIC), scenario.client.init_producer_id().await?);
        let batches = [create_batch(producer, 0, 0..2), create_batch(producer, 2, 2..3)];
        for batch in &batches {
            scenario.append_batch(&partition, batch).await?;
        }
        try_join_all((3..500).map(|id| scenario.append_records(TOPIC, id..id + 1))).await?;
        sleep(Duration::from_secs(15)).await;
        scenario.restart_cluster().await?;

        assert_eq!(scenario.append_batch(&partition, &batches[0]).await?, 0);
        // Only without a digest does the leader refuse other records with a used sequence.
        let leader = scenario.connect(scenario.get_roles().await?.0).await?;
        let error = leader.produce(&partition, create_batch(producer, 2, 7..8)).await.unwrap_err();
        assert_ne!(error.get_code(), Some(ResponseError::NotLeaderOrFollower), "{error}");
        assert_eq!(scenario.append_batch(&partition, &batches[1]).await?, 2);
        scenario.client.delete_records(&partition, 400).await?;
        assert_eq!(leader.produce(&partition, batches[1].clone()).await?, 2);
        leader.produce(&partition, create_batch(producer, 0, 7..9)).await.unwrap_err();
        assert_eq!(leader.produce(&partition, batches[0].clone()).await?, 0);
        let next_batch = create_batch(producer, 3, 500..501);
        assert_eq!(scenario.append_batch(&partition, &next_batch).await?, 500);
        Ok(())
    });
}
