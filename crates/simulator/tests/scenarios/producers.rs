use std::time::Duration;

use bytes::BytesMut;
use forklog_api::{AdminErrorKind, ConflictCheck, PromotionRequest, PromotionStatus};
use forklog_client::protocol::messages::list_offsets_request::{
    ListOffsetsPartition, ListOffsetsTopic,
};
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::protocol::messages::{ListOffsetsRequest, ProduceRequest};
use forklog_client::{FetchOptions, ForkOptions, ProducerIdentity, ResponseError};
use forklog_simenv::{DEFAULT_CAPACITY_BYTES, Latency};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::scenario::*;

#[test]
fn retry_after_failover_restart_or_rebuild_returns_the_original_offset() {
    run_scenario(async |scenario| {
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(10..20).await?);
        scenario.append_records(TOPIC, 0..10).await?;
        assert_eq!(scenario.append_batch(&partition, &batch).await?, 10);
        // Checkpoints then replace the WAL entry of the batch.
        scenario.append_records(TOPIC, 20..1000).await?;

        scenario.get_roles().await?.0.host.kill_process();
        assert_eq!(scenario.append_batch(&partition, &batch).await?, 10);
        scenario.restart_cluster().await?;
        assert_eq!(scenario.append_batch(&partition, &batch).await?, 10);
        for node in &scenario.cluster.nodes {
            node.host.erase_disk();
            node.start_server()?;
            scenario.cluster.wait_until_healthy().await?;
        }
        assert_eq!(scenario.append_batch(&partition, &batch).await?, 10);
        scenario.check_records(TOPIC, 0..1000).await
    });
}

#[test]
fn failure_of_one_pipelined_batch_leaves_no_gap_or_reordering() {
    run_scenario(async |scenario| {
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        let producer = scenario.client.init_producer_id().await?;
        let batches = [0, 10, 20, 30, 40].map(|id| create_batch(producer, id as i32, id..id + 10));
        let send_batches = async |batches: [_; 5]| {
            let appends = batches.map(|batch| connection.produce(&get_partition(TOPIC), batch));
            Vec::from_iter(join_all(appends).await.into_iter().map(Result::ok))
        };
        let mut first_attempts = batches.clone();
        let mut corrupt_batch = BytesMut::from(&batches[2][..]);
        corrupt_batch[100] ^= 1;
        first_attempts[2] = corrupt_batch.freeze();

        assert_eq!(send_batches(first_attempts).await, [Some(0), Some(10), None, None, None]);
        assert_eq!(send_batches(batches).await, [0, 10, 20, 30, 40].map(Some));
        scenario.check_records(TOPIC, 0..50).await
    });
}

#[test]
fn successor_of_a_refused_first_batch_on_a_fork_gets_a_retriable_error() {
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        let (partition, producer) =
            (get_partition(FORK), scenario.client.init_producer_id().await?);
        let [first, second] = [0, 10].map(|id| create_batch(producer, id as i32, id..id + 10));

        // With 3% of a disk free, admission refuses fork appends. A leader would hand over.
        let disk = follower.host.get_disk();
        scenario.append_records(TOPIC, 0..2000).await?;
        sleep(Duration::from_secs(10)).await;
        disk.set_capacity_bytes(disk.get_used_bytes("/") * 103 / 100);
        sleep(Duration::from_secs(3)).await;
        let refusal = connection.produce(&partition, first.clone()).await.unwrap_err();
        assert!(refusal.is_retriable(), "{refusal}");
        disk.set_capacity_bytes(DEFAULT_CAPACITY_BYTES);
        sleep(Duration::from_secs(3)).await;
        let error = connection.produce(&partition, second.clone()).await.unwrap_err();
        assert_eq!(error.get_code(), refusal.get_code());

        assert_eq!(scenario.append_batch(&partition, &first).await?, 0);
        assert_eq!(scenario.append_batch(&partition, &second).await?, 10);
        Ok(())
    });
}

#[test]
fn new_epoch_on_a_fork_is_checked_with_a_slow_disk_on_a_production_connection() {
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let (partition, producer) =
            (get_partition(FORK), scenario.client.init_producer_id().await?);
        for id in (0..250).step_by(50) {
            scenario
                .append_batch(&partition, &create_batch(producer, id as i32, id..id + 50))
                .await?;
        }
        // After these, the batches are only in segments.
        scenario.append_records(TOPIC, 0..1000).await?;
        scenario.restart_cluster().await?;
        let (leader, _) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        connection.produce(&get_partition(TOPIC), scenario.prepare_batch(0..1).await?).await?;
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 100, ..Latency::default() };
        leader.host.get_disk().set_latency(latency);

        let append_in_new_epoch = async |record_ids| {
            let batch =
                create_batch(ProducerIdentity { producer_epoch: 1, ..producer }, 0, record_ids);
            for _ in 0..10 {
                match connection.produce(&partition, batch.clone()).await {
                    Err(error) if error.is_retriable() => sleep(Duration::from_millis(500)).await,
                    result => return Ok(result.map_err(|error| error.get_code())),
                }
            }
            anyhow::bail!("each of 10 attempts got a retriable error")
        };
        assert_eq!(append_in_new_epoch(240..260).await?, Err(Some(ResponseError::InvalidRecord)));
        assert_eq!(append_in_new_epoch(250..260).await?, Ok(250));
        Ok(())
    });
}

#[test]
fn error_reply_has_offset_minus_one() {
    run_scenario(async |scenario| {
        let (leader, [follower, _]) = scenario.get_roles().await?;
        for (node, topic, index) in
            [(follower, TOPIC, 0), (leader, "missing", 0), (leader, TOPIC, 7)]
        {
            let connection = scenario.connect(node).await?;
            let partition = PartitionProduceData::default()
                .with_index(index)
                .with_records(Some(scenario.prepare_batch(0..1).await?));
            let data = TopicProduceData::default()
                .with_name(create_topic_name(topic))
                .with_partition_data(vec![partition]);
            let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![data]);
            let reply = &connection.send(&request).await?.responses[0].partition_responses[0];
            assert!(reply.error_code != 0 && reply.base_offset == -1, "{reply:?}");

            let partition =
                ListOffsetsPartition::default().with_partition_index(index).with_timestamp(-1);
            let query = ListOffsetsTopic::default()
                .with_name(create_topic_name(topic))
                .with_partitions(vec![partition]);
            let request = ListOffsetsRequest::default().with_topics(vec![query]);
            let reply = &connection.send(&request).await?.topics[0].partitions[0];
            assert!(reply.error_code != 0 && reply.offset == -1, "{reply:?}");
        }
        Ok(())
    });
}

#[test]
fn fetch_size_limit_cuts_only_a_suffix_and_keeps_the_first_batch() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..195).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        scenario.append_records(FORK, 195..300).await?;
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        for (offset, max_bytes) in [(0, 1), (3, 5000), (180, 1), (180, 9000), (290, 1)] {
            let options = FetchOptions { max_bytes, ..FetchOptions::default() };
            let records = connection.fetch(&get_partition(FORK), offset, options).await?;
            assert!(records.next_offset > offset, "no record at offset {offset}");
            assert!(records.batches.len() == 1 || records.get_byte_count() <= max_bytes as usize);
            assert_eq!(parse_record_ids(&records)?, Vec::from_iter(offset..records.next_offset));
        }
        Ok(())
    });
}

#[test]
fn producer_that_was_idle_for_a_day_continues_without_a_refusal() {
    run_scenario(async |scenario| {
        let (partition, producer) =
            (get_partition(TOPIC), scenario.client.init_producer_id().await?);
        let batches = [0, 10, 20].map(|id| create_batch(producer, id as i32, id..id + 10));
        for batch in &batches[..2] {
            scenario.append_batch(&partition, batch).await?;
        }
        scenario
            .cluster
            .nodes
            .iter()
            .for_each(|node| node.host.set_clock_offset_ms(26 * 3_600_000));
        sleep(Duration::from_secs(30)).await;
        scenario.restart_cluster().await?;

        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        // Only the last batch is still known.
        assert!(connection.produce(&partition, batches[0].clone()).await.is_err());
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        assert_eq!(connection.produce(&partition, batches[1].clone()).await?, 10);
        assert_eq!(connection.produce(&partition, batches[2].clone()).await?, 20);
        Ok(())
    });
}

#[test]
fn retry_of_a_stored_batch_gets_its_offset_after_the_quota_is_full() {
    run_scenario(async |scenario| {
        let settings =
            json!({"role": "agent", "grants": {"read": [TOPIC]}, "quotas": {"tail_mb": 1}});
        let agent = scenario.create_user("planner", settings).await?;
        agent.create_fork(FORK, TOPIC).await?;
        let append_with_guard = async |guard: &str, value: Value| {
            let request = json!({"name": FORK, "records": [{}], guard: value});
            agent.execute_json(json!({"append_records": request})).await
        };
        let receipt = append_with_guard("idempotency_key", json!("1")).await?;
        append_with_guard("expected_offset", json!(1)).await?;
        let (partition, batch) = (get_partition(FORK), agent.prepare_batch(0..3000).await?);
        agent.append_batch(&partition, &agent.prepare_batch(0..3000).await?).await?;
        assert_eq!(agent.append_batch(&partition, &batch).await?, 3002);
        sleep(Duration::from_secs(3)).await;

        assert_eq!(append_with_guard("idempotency_key", json!("1")).await?, receipt);
        for (guard, value, expected) in [
            ("idempotency_key", json!("2"), AdminErrorKind::Refused),
            ("expected_offset", json!(1), AdminErrorKind::Conflict),
            ("expected_offset", json!(6002), AdminErrorKind::Refused),
        ] {
            let error = append_with_guard(guard, value).await.unwrap_err();
            assert_eq!(get_error_kind(&error), Some(expected), "{error}");
        }
        let connection = agent.client.get_leader_connection(&partition).await?;
        assert_eq!(connection.produce(&partition, batch).await?, 3002);
        let error = connection.produce(&partition, agent.prepare_batch(0..1).await?).await;
        assert_eq!(error.unwrap_err().get_code(), Some(ResponseError::PolicyViolation));
        Ok(())
    });
}

#[test]
fn retry_of_a_stored_batch_gets_its_offset_after_the_size_limit_is_lowered() {
    run_scenario(async |scenario| {
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(0..100).await?);
        scenario.append_batch(&partition, &batch).await?;
        let append_with_key = async |key: &str| {
            let records = json!([{"value": "x".repeat(5000)}]);
            let request = json!({"name": TOPIC, "records": records, "idempotency_key": key});
            scenario.execute_json(json!({"append_records": request})).await
        };
        let receipt = append_with_key("1").await?;
        scenario.set_topic_config("max.message.bytes", 2000).await?;
        sleep(Duration::from_secs(1)).await;

        assert_eq!(append_with_key("1").await?, receipt);
        let error = append_with_key("2").await.unwrap_err();
        assert_eq!(get_error_kind(&error), Some(AdminErrorKind::TooLarge), "{error}");
        let connection = scenario.connect(scenario.get_roles().await?.0).await?;
        assert_eq!(connection.produce(&partition, batch).await?, 0);
        let error = connection.produce(&partition, scenario.prepare_batch(0..100).await?).await;
        assert_eq!(error.unwrap_err().get_code(), Some(ResponseError::MessageTooLarge));
        scenario.restart_cluster().await?;
        assert_eq!(
            scenario.append_batch(&partition, &scenario.prepare_batch(0..1).await?).await?,
            101
        );
        Ok(())
    });
}

#[test]
fn repeated_promotion_succeeds_after_it_has_filled_the_quota() {
    run_scenario(async |scenario| {
        let settings =
            json!({"role": "agent", "grants": {"read": [TOPIC]}, "quotas": {"tails": 2}});
        let agent = scenario.create_user("planner", settings).await?;
        let options = ForkOptions { accepts_promotions: true, ..ForkOptions::new(TOPIC) };
        agent.client.create_fork(FORK, &options).await?;
        for name in ["first", "second"] {
            agent.create_fork(name, FORK).await?;
            agent.append_records(name, 0..10).await?;
        }
        let promote_fork = async |name: &str| {
            let (name, check) = (name.into(), ConflictCheck::None);
            agent.client.promote_fork(&PromotionRequest { name, check, ..Default::default() }).await
        };
        assert_eq!(promote_fork("first").await?.status, PromotionStatus::Promoted);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(promote_fork("first").await?.status, PromotionStatus::Promoted);
        let report = promote_fork("second").await?;
        assert_eq!(report.status, PromotionStatus::Refused);
        assert!(report.message.contains("tails=2"), "{report:?}");
        agent.check_records(FORK, 0..10).await
    });
}
