//! One frame between nodes takes several election timeouts.

use std::time::Duration;

use forklog_client::FetchOptions;
use forklog_simenv::NetworkProfile;
use futures::future::join;
use tokio::time::{Instant, sleep};

use crate::scenario::*;

#[test]
fn a_large_batch_on_a_slow_link_deposes_no_leader_and_extends_no_lease() {
    run_scenario(async |scenario| {
        let ((leader, followers), partition) = (scenario.get_roles().await?, get_partition(TOPIC));
        let (_, epoch) = scenario.query_leader(leader).await?;
        let (writer, reader) = (scenario.connect(leader).await?, scenario.connect(leader).await?);
        // It takes about 4 s.
        let batch = scenario.prepare_batch(0..5000).await?;
        let profile = NetworkProfile { bytes_per_second: Some(250_000), ..Default::default() };
        scenario.cluster.get_network().set_profile(profile);
        let start_time = Instant::now();
        let fetch_at_end = async {
            sleep(Duration::from_secs(2)).await;
            let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
            (reader.fetch(&partition, 0, options).await, start_time.elapsed())
        };
        let (offset, (records, fetch_time)) =
            join(writer.produce(&partition, batch), fetch_at_end).await;
        assert_eq!(offset?, 0);
        assert!(records.is_err() || fetch_time > Duration::from_secs(4), "{fetch_time:?}");
        assert_eq!(scenario.query_leader(followers[0]).await?.1, epoch);
        Ok(())
    });
}

#[test]
fn a_large_batch_on_a_slow_link_delays_no_other_shard() {
    let mut settings = crate::membership::create_settings(3, 0, 6);
    // The batch must not fill the write cache, which all shards share.
    settings.node_config.segment_size_kb = None;
    run_scenario_with(&settings, async |scenario| {
        // Each is on another shard, and one of those has the leader of `TOPIC`.
        let topics = Vec::from_iter((1..6).map(|index| format!("topic-{index}")));
        for topic in &topics {
            scenario.client.create_topic(topic, 1, &[]).await?;
        }
        let ((leader, _), partition) = (scenario.get_roles().await?, get_partition(TOPIC));
        let (writer, producer) =
            (scenario.connect(leader).await?, scenario.client.init_producer_id().await?);
        // It takes about 5 s.
        let batch = scenario.prepare_batch(0..6000).await?;
        let profile = NetworkProfile { bytes_per_second: Some(250_000), ..Default::default() };
        scenario.cluster.get_network().set_profile(profile);
        let start_time = Instant::now();
        let append_to_others = async {
            sleep(Duration::from_secs(1)).await;
            for topic in &topics {
                scenario
                    .append_batch(&get_partition(topic), &create_batch(producer, 0, 0..1))
                    .await?;
                scenario.check_records(topic, 0..1).await?;
            }
            anyhow::Ok(start_time.elapsed())
        };
        let (offset, elapsed) = join(writer.produce(&partition, batch), append_to_others).await;
        let elapsed = elapsed?;
        assert!(elapsed < Duration::from_secs(3), "the small appends ended after {elapsed:?}");
        assert_eq!(offset?, 0);
        scenario.append_records(TOPIC, 6000..6010).await?;
        leader.host.cut_power();
        scenario.check_records(TOPIC, 0..6010).await
    });
}
