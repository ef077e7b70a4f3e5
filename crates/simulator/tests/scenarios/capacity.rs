//! The limits on a node's disk and memory use.

mod background_writes;
mod disk_account;
pub mod disk_pressure;
mod restarts;
mod write_failures;

use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_client::protocol::messages::ProduceRequest;
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::{ForkOptions, ResponseError, TopicPartition};
use forklog_simenv::Latency;
use forklog_simulator::{ClusterSettings, wait_until};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

#[test]
fn disk_limit_refuses_forks_before_production_and_recovers_when_space_returns() {
    const LIMIT_MB: u64 = 4;
    let mut settings = ClusterSettings::default();
    settings.node_config.disk_limit_mb = Some(LIMIT_MB);
    run_scenario_with(&settings, async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let producer = scenario.client.init_producer_id().await?;
        // Appends about 10 kB to `topic`, whose records from offset 10 are this producer's.
        let append_batch = async |topic: &str, end_offset: &mut i64| {
            sleep(Duration::from_millis(100)).await;
            let (sequence, record_ids) = (*end_offset as i32 - 10, *end_offset..*end_offset + 50);
            assert!(*end_offset * 200 < (LIMIT_MB << 20) as i64, "{topic} exceeds disk_limit_mb");
            let batch = create_batch(producer, sequence, record_ids);
            connection.produce(&get_partition(topic), batch).await.map(|_| *end_offset += 50)
        };
        let (mut topic_end, mut fork_end) = (10, 10);

        let error = loop {
            append_batch(TOPIC, &mut topic_end).await.context("production was refused first")?;
            if let Err(error) = append_batch(FORK, &mut fork_end).await {
                break error;
            }
        };
        assert!(error.is_retriable() && error.to_string().contains("pin budget"), "{error}");
        let node = &scenario.cluster.nodes[0];
        let used_bytes = node.host.get_disk().get_used_bytes(&node.config.data_dir);
        assert!(used_bytes > LIMIT_MB << 19, "half the disk is free");
        for _ in 0..15 {
            append_batch(TOPIC, &mut topic_end).await.context("production has no reserve")?;
        }
        let configs = ForkOptions::new(TOPIC).to_configs();
        let error = connection.create_topic("second", -1, &configs).await.unwrap_err();
        assert_eq!(error.get_code(), Some(ResponseError::PolicyViolation));
        assert!(error.to_string().contains("pin budget"), "{error}");

        let error = loop {
            if let Err(error) = append_batch(TOPIC, &mut topic_end).await {
                break error;
            }
        };
        assert_eq!(error.get_code(), Some(ResponseError::KafkaStorageError));
        scenario.check_records(TOPIC, 0..topic_end).await?;
        scenario.check_records(FORK, 0..fork_end).await?;

        let start_offset = scenario.client.delete_records(&get_partition(TOPIC), topic_end).await?;
        let create_fork = async || Ok(connection.create_topic("second", -1, &configs).await?);
        wait_until(COLLECTION_TIMEOUT, create_fork).await?;
        append_batch(TOPIC, &mut topic_end).await?;
        append_batch(FORK, &mut fork_end).await?;
        scenario.check_records(TOPIC, start_offset..topic_end).await?;
        scenario.check_records(FORK, 0..fork_end).await
    });
}

#[test]
fn wal_stays_bounded_while_one_shard_has_no_quorum() {
    // Entries are copied forward at twice the sum of the write cache (6 MiB here) and two files.
    // Up to 4 spare files, and the writes until the copy is durable, add to that.
    const MAX_WAL_BYTES: u64 = 24 << 20;
    let mut settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(10);
    settings.node_config.segment_size_kb = Some(256);
    settings.node_config.wal_file_size_kb = Some(1024);
    settings.node_config.scrub_interval_ms = 3_600_000;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 10, &[]).await?;
        let partitions = scenario.client.get_topic_metadata("wide").await?.partitions.clone();
        let find_partition = |is_match: &dyn Fn(&[i32]) -> bool| {
            let index = partitions.iter().position(|partition| is_match(&partition.replicas));
            index.map(|index| TopicPartition::new("wide", index as i32)).context("no such shard")
        };
        // One node has replicas of partition 0 and of `active`. Stopping the other replicas of
        // partition 0 leaves `active` its quorum.
        let replicas = &partitions[0].replicas;
        let active = find_partition(&|other| {
            other.contains(&replicas[0]) && !replicas[1..].iter().all(|id| other.contains(id))
        })?;
        let [node, stopped_nodes @ ..] =
            [0, 1, 2].map(|index| scenario.cluster.get_node(replicas[index] as u32));

        // These records are too few for a checkpoint, and too many to copy at each new WAL file.
        scenario.append_records("wide", 0..500).await?;
        stopped_nodes.iter().for_each(|node| node.host.kill_process());
        let disk = node.host.get_disk();
        let producer = scenario.client.init_producer_id().await?;
        for first_id in (0..3 * MAX_WAL_BYTES as i64 / 200).step_by(1000) {
            let batch = create_batch(producer, first_id as i32, first_id..first_id + 1000);
            assert_eq!(scenario.append_batch(&active, &batch).await?, first_id);
            let wal_bytes = disk.get_used_bytes(node.get_data_path("shards/wal"));
            ensure!(wal_bytes <= MAX_WAL_BYTES, "the WAL has {wal_bytes} bytes");
        }

        // The stalled shard's entries must have survived the release of their WAL files.
        node.host.cut_power();
        stopped_nodes.iter().for_each(|node| node.host.erase_disk());
        scenario.cluster.start_servers()?;
        scenario.accept_data_loss().await?;
        scenario.check_records("wide", 0..500).await
    });
}

#[test]
fn leader_refuses_appends_while_its_followers_answer_heartbeats_but_sync_nothing() {
    let mut settings = ClusterSettings::default();
    // The write cache is 1 MiB, of which a shard's uncommitted entries may take a quarter.
    settings.node_config.segment_size_kb = Some(256);
    run_scenario_with(&settings, async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let (partition, producer) =
            (get_partition(TOPIC), scenario.client.init_producer_id().await?);
        let batches = Vec::from_iter(
            (0..5000)
                .step_by(250)
                .map(|first_id| create_batch(producer, first_id as i32, first_id..first_id + 250)),
        );
        followers.iter().for_each(|node| node.host.get_disk().set_hung(true));

        let mut accepted_bytes = 0;
        for batch in &batches {
            // A new connection, because a refusal would wait for the earlier responses.
            let append = scenario.connect(leader).await?.produce(&partition, batch.clone());
            match timeout(Duration::from_millis(200), append).await {
                Ok(result) => {
                    assert_eq!(
                        result.unwrap_err().get_code(),
                        Some(ResponseError::NotEnoughReplicas)
                    )
                }
                Err(_) => accepted_bytes += batch.len(),
            }
        }
        let max_bytes = (256 << 10) + batches[0].len();
        assert!((1..=max_bytes).contains(&accepted_bytes), "accepted {accepted_bytes} bytes");

        followers.iter().for_each(|node| node.host.get_disk().set_hung(false));
        for batch in &batches {
            scenario.append_batch(&partition, batch).await?;
        }
        scenario.check_records(TOPIC, 0..5000).await
    });
}

#[test]
fn each_retry_of_a_wide_append_progresses_while_timestamp_lookups_outlast_the_request() {
    const PARTITION_COUNT: i32 = 500;
    // Otherwise leadership would leave the node whose disk this test slows.
    let mut settings = ClusterSettings::default();
    settings.node_config.balancing_enabled = false;
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", PARTITION_COUNT, &[]).await?;
        // The batch is larger than a segment, so each partition has a file of its own.
        let history = scenario.prepare_batch(0..50).await?;
        for index in 0..PARTITION_COUNT {
            scenario.append_batch(&TopicPartition::new("wide", index), &history).await?;
        }
        let options = ForkOptions { timestamp: Some(25), ..ForkOptions::new("wide") };
        scenario.client.create_fork(FORK, &options).await?;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 60, ..Latency::default() };
        leader.host.get_disk().set_latency(latency);

        let (connection, batch) =
            (scenario.connect(leader).await?, scenario.prepare_batch(0..1).await?);
        let (mut pending, mut request_count) = (Vec::from_iter(0..PARTITION_COUNT), 0);
        while !pending.is_empty() {
            let create_data = |&index: &i32| {
                PartitionProduceData::default().with_index(index).with_records(Some(batch.clone()))
            };
            let topic = TopicProduceData::default()
                .with_name(create_topic_name(FORK))
                .with_partition_data(pending.iter().map(create_data).collect());
            let request = ProduceRequest::default()
                .with_acks(-1)
                .with_timeout_ms(30_000)
                .with_topic_data(vec![topic]);
            let results = connection.send(&request).await?.responses.remove(0).partition_responses;
            let (appended, failed): (Vec<_>, Vec<_>) =
                results.iter().partition(|result| result.error_code == 0);
            ensure!(
                !appended.is_empty(),
                "request {request_count} appended nothing: {:?}",
                failed[0]
            );
            assert!(appended.iter().all(|result| result.base_offset == 25));
            pending = failed.iter().map(|result| result.index).collect();
            request_count += 1;
        }
        ensure!(request_count > 1, "the lookups did not outlast one request");
        Ok(())
    });
}

/// One batch is in flight at a time. The request timeout covers one round trip of each, but not
/// for a validation at the controller as well.
#[test]
fn backlog_of_fork_appends_ends_without_a_refusal() {
    const APPEND_COUNT: usize = 120;
    let mut settings = ClusterSettings::default();
    (settings.node_config.memory_limit_mb, settings.node_config.segment_size_kb) = (1024, None);
    settings.network_profile.latency =
        Latency { delay_probability: 1.0, max_delay_ms: 40, ..Latency::default() };
    run_scenario_with(&settings, async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let (leader, _) = scenario.get_roles().await?;
        let prepare_append = async |_| {
            anyhow::Ok((scenario.connect(leader).await?, scenario.prepare_batch(0..650).await?))
        };
        let appends = try_join_all((0..APPEND_COUNT).map(prepare_append)).await?;
        let partition = get_partition(FORK);
        let responses =
            appends.iter().map(|(connection, batch)| connection.produce(&partition, batch.clone()));
        let mut offsets = try_join_all(responses).await?;
        offsets.sort();
        assert_eq!(offsets, Vec::from_iter((0..).step_by(650).take(APPEND_COUNT)));
        Ok(())
    });
}
