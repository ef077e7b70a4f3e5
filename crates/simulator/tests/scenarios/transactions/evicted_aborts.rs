//! A shard remembers a bounded number of aborts.

use super::*;

#[test]
fn delayed_batch_does_not_commit_after_the_eviction_of_its_abort() {
    run_scenario_with(&create_settings(3, 0, 1), async |scenario| {
        let partition = &get_partition(TOPIC);
        let producer = Producer::start(scenario, "orders", Generation::Classic).await?;
        producer.add_partition(partition).await?;
        let batches = [0..10, 10..20].map(|ids| producer.prepare_batch(partition, ids));
        producer.end_transaction(false).await?;

        scenario.client.create_topic("wide", 2100, &[]).await?;
        let other = Producer::start(scenario, "other", Generation::Classic).await?;
        other.add_partitions("wide", (0..2100).collect()).await?;
        other.end_transaction(false).await?;

        let leader_id = scenario.client.try_get_topic_metadata(TOPIC).await?.get_leader(0)?;
        let abandoned = scenario.connect(scenario.cluster.get_node(leader_id as u32)).await?;
        producer.add_partition(partition).await?;
        producer.send_batch(partition, batches[0].clone()).await?;
        let _ = producer.send_batch_on(&abandoned, partition, batches[1].clone()).await;
        producer.end_transaction(true).await?;
        scenario.check_committed(TOPIC, 0..10).await
    });
}
