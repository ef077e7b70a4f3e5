//! Delayed requests, fenced producers and timeouts.

use forklog_client::OffsetQuery;
use futures::future::try_join_all;
use serde_json::json;

use super::*;

const FENCED: Option<ResponseError> = Some(ResponseError::InvalidProducerEpoch);

#[test]
fn delayed_end_does_not_end_the_next_transaction() {
    run_scenario(async |scenario| {
        for generation in GENERATIONS {
            let name = &format!("{generation:?}");
            scenario.client.create_topic(name, 1, &[]).await?;
            let (partition, producer) =
                (&get_partition(name), Producer::start(scenario, name, generation).await?);
            for (first_id, is_commit) in [(0, true), (100, false)] {
                producer.write_records(partition, first_id..first_id + 10).await?;
                let (request, version) = producer.prepare_end(is_commit);
                let coordinator = scenario.cluster.get_node(producer.find_coordinator().await?.0);
                // One connection has carried nothing, and the other a duplicate of the request.
                let connections =
                    [scenario.connect(coordinator).await?, scenario.connect(coordinator).await?];
                connections[1].send_with_version(&request, version, TIMEOUT).await?;
                producer.end_transaction(is_commit).await?;

                producer.write_records(partition, first_id + 10..first_id + 20).await?;
                for connection in connections {
                    connection.send_with_version(&request, version, TIMEOUT).await?;
                }
                producer.write_records(partition, first_id + 20..first_id + 30).await?;
                producer.end_transaction(!is_commit).await?;
            }
            scenario.check_committed(name, (0..10).chain(110..130)).await?;
        }
        Ok(())
    });
}

#[test]
fn delayed_batch_of_an_ended_transaction_opens_none() {
    run_scenario(async |scenario| {
        let partition = &get_partition(TOPIC);
        for generation in GENERATIONS {
            let producer = Producer::start(scenario, "orders", generation).await?;
            producer.write_records(partition, 0..10).await?;
            let delayed_batch = producer.prepare_batch(partition, 10..20);
            producer.end_transaction(false).await?;
            assert_eq!(get_error_code(producer.send_batch(partition, delayed_batch).await), FENCED);
        }
        scenario.append_records(TOPIC, 20..30).await?;
        scenario.check_committed(TOPIC, 20..30).await
    });
}

/// The next transaction reuses the sequences, and repeats a prefix of the aborted batches exactly.
#[test]
fn delayed_batches_of_an_aborted_transaction_never_commit() {
    run_scenario(async |scenario| {
        let producer = Producer::start(scenario, "orders", Generation::Classic).await?;
        let record_ranges = [0..10, 10..20, 20..30];
        // The number of own batches, and how many of them precede the first and the other delayed ones.
        let cases = (0..3).flat_map(|count| {
            (0..=count).flat_map(move |first| (first..=count).map(move |rest| (count, first, rest)))
        });
        for (own_count, first_position, rest_position) in cases {
            let name = &format!("case-{own_count}-{first_position}-{rest_position}");
            scenario.client.create_topic(name, 1, &[]).await?;
            let partition = &get_partition(name);
            producer.add_partition(partition).await?;
            let batches = record_ranges.clone().map(|ids| producer.prepare_batch(partition, ids));
            producer.end_transaction(false).await?;

            producer.add_partition(partition).await?;
            let leader_id = scenario.client.try_get_topic_metadata(name).await?.get_leader(0)?;
            let abandoned = scenario.connect(scenario.cluster.get_node(leader_id as u32)).await?;
            for position in 0..=own_count {
                let positions = [first_position, rest_position, rest_position];
                for (batch, _) in batches.iter().zip(positions).filter(|(_, p)| *p == position) {
                    let _ = producer.send_batch_on(&abandoned, partition, batch.clone()).await;
                }
                if position < own_count {
                    producer.send_batch(partition, batches[position].clone()).await?;
                }
            }
            producer.end_transaction(true).await?;
            scenario.check_committed(name, 0..10 * own_count as i64).await?;
        }
        Ok(())
    });
}

#[test]
fn equal_records_follow_an_abort_and_no_retry_is_stored_twice() {
    run_scenario(async |scenario| {
        let partition = &get_partition(TOPIC);
        for generation in GENERATIONS {
            let aborted = Producer::start(scenario, "orders", generation).await?;
            aborted.write_records(partition, 0..10).await?;
            let producer = Producer::start(scenario, "orders", generation).await?;
            producer.add_partition(partition).await?;
            let batch = producer.prepare_batch(partition, 0..10);
            let offset = producer.send_batch(partition, batch.clone()).await?;
            assert_eq!(producer.send_batch(partition, batch).await?, offset);
            producer.end_transaction(true).await?;

            producer.add_partition(partition).await?;
            let [first, _, third] =
                [30..40, 40..50, 50..60].map(|ids| producer.prepare_batch(partition, ids));
            let offset = producer.send_batch(partition, first.clone()).await?;
            let gap = producer.send_batch(partition, third).await;
            assert_eq!(get_error_code(gap), Some(ResponseError::OutOfOrderSequenceNumber));
            assert_eq!(producer.send_batch(partition, first).await?, offset);
            let commit = producer.end_transaction(true).await;
            assert_eq!(get_error_code(commit), Some(ResponseError::InvalidTxnState));
            producer.end_transaction(false).await?;
        }
        scenario.check_committed(TOPIC, (0..10).chain(0..10)).await
    });
}

#[test]
fn new_producer_fences_every_request_of_its_predecessor() {
    run_scenario(async |scenario| {
        let partition = &get_partition(TOPIC);
        for generation in GENERATIONS {
            let zombie = Producer::start(scenario, "orders", generation).await?;
            zombie.write_records(partition, 0..10).await?;
            zombie.write_offset(10).await?;
            let successor = Producer::start(scenario, "orders", generation).await?;
            assert_eq!(scenario.fetch_stable_offset().await?, Some(-1));
            successor.write_records(partition, 20..30).await?;
            successor.write_offset(30).await?;

            let batch = zombie.prepare_batch(partition, 10..20);
            assert_eq!(get_error_code(zombie.send_batch(partition, batch).await), FENCED);
            assert_eq!(get_error_code(zombie.send_offset(20).await), FENCED);
            for result in
                [zombie.add_partition(partition).await, zombie.end_transaction(true).await]
            {
                assert_eq!(get_error_code(result), Some(ResponseError::ProducerFenced));
            }
            successor.end_transaction(false).await?;
        }
        assert_eq!(scenario.fetch_stable_offset().await?, Some(-1));
        scenario.check_committed(TOPIC, []).await
    });
}

#[test]
fn timeout_aborts_records_and_offsets_once_and_fences_the_producer() {
    run_scenario(async |scenario| {
        let partition = &get_partition(TOPIC);
        for (generation, end_offset) in GENERATIONS.into_iter().zip([21, 42]) {
            let producer =
                Producer::start_with_timeout(scenario, "orders", generation, 20_000).await?;
            let stable_ids = scenario.read_committed(partition).await?;
            producer.write_records(partition, 0..10).await?;
            producer.write_offset(10).await?;
            scenario.append_records(TOPIC, 10..20).await?;
            // The participants ask the coordinator meanwhile.
            sleep(Duration::from_secs(15)).await;
            assert_eq!(scenario.read_committed(partition).await?, stable_ids);
            assert_eq!(scenario.fetch_stable_offset().await?, None);

            sleep(Duration::from_secs(20)).await;
            scenario.check_committed(TOPIC, stable_ids.into_iter().chain(10..20)).await?;
            assert_eq!(scenario.fetch_stable_offset().await?, Some(-1));
            let result = producer.end_transaction(true).await;
            assert_eq!(get_error_code(result), Some(ResponseError::ProducerFenced));
            let list_end =
                async |leader: Connection| leader.list_offset(partition, OffsetQuery::Latest).await;
            assert_eq!(scenario.retry_on_leader(partition, list_end).await?.offset, end_offset);
        }
        Ok(())
    });
}

#[test]
fn offsets_without_records_end_with_their_own_transaction() {
    run_scenario(async |scenario| {
        let plain_offsets = BTreeMap::from([(get_partition(TOPIC), 3)]);
        for generation in GENERATIONS {
            let producer = Producer::start(scenario, "orders", generation).await?;
            producer.write_offset(5).await?;
            scenario.client.commit_group_offsets(GROUP, &plain_offsets).await?;
            assert_eq!(scenario.client.fetch_group_offsets(GROUP, None).await?, plain_offsets);
            scenario.restart_cluster().await?;
            assert_eq!(scenario.fetch_stable_offset().await?, None);
            producer.end_transaction(true).await?;
            assert_eq!(scenario.fetch_stable_offset().await?, Some(5));

            producer.write_offset(9).await?;
            producer.end_transaction(false).await?;
            producer.write_records(&get_partition(TOPIC), 0..1).await?;
            producer.end_transaction(true).await?;
            scenario.restart_cluster().await?;
            assert_eq!(scenario.fetch_stable_offset().await?, Some(5));
        }
        Ok(())
    });
}

#[test]
fn agents_and_other_ids_can_neither_fence_nor_join_a_transaction() {
    let settings = ClusterSettings { replay_node_count: 1, ..ClusterSettings::default() };
    run_scenario_with(&settings, async |scenario| {
        let (partition, fork) = (&get_partition(TOPIC), &get_partition(FORK));
        scenario.create_fork(FORK, TOPIC).await?;
        let agent = &scenario.with_client_id("agent-planner");
        for generation in GENERATIONS {
            let service = Producer::start(scenario, "orders", generation).await?;
            service.write_records(fork, 80..90).await?;
            let mixed = service.write_records(partition, 0..10).await;
            assert_eq!(get_error_code(mixed), Some(ResponseError::PolicyViolation));
            let service = Producer::start(scenario, "orders", generation).await?;
            service.write_records(fork, 0..10).await?;
            service.write_offset(1).await?;

            let impostor = Producer::start(scenario, "other", generation).await?;
            impostor.identity.set(service.identity.get());
            impostor.prepare_batch(fork, 0..10);
            let batch = impostor.prepare_batch(fork, 90..100);
            assert_eq!(get_error_code(impostor.send_batch(fork, batch.clone()).await), FENCED);
            let copy = Producer::start(agent, "orders", generation).await?;
            assert_eq!(get_error_code(copy.send_batch(fork, batch).await), FENCED);

            copy.write_records(fork, 10..20).await?;
            copy.write_offset(2).await?;
            copy.end_transaction(true).await?;
            assert_eq!(scenario.fetch_stable_offset().await?, None);
            service.end_transaction(true).await?;
            assert_eq!(agent.fetch_stable_offset().await?, Some(2));
            assert_eq!(scenario.fetch_stable_offset().await?, Some(1));
        }
        agent.check_committed(FORK, (0..20).chain(0..20)).await
    });
}

#[test]
fn transaction_ends_after_the_drop_of_a_participant() {
    run_scenario(async |scenario| {
        for generation in GENERATIONS {
            let (name, follower) =
                (&format!("{generation:?}"), &format!("{generation:?}-follower"));
            scenario.client.create_topic(name, 1, &[]).await?;
            scenario.execute_json(json!({"create_fork": {"name": follower, "parent": name, "mode": "continuous"}})).await?;
            let producer = Producer::start(scenario, "orders", generation).await?;
            producer.write_records(&get_partition(name), 0..10).await?;
            producer.write_records(&get_partition(TOPIC), 0..10).await?;
            scenario.client.delete_topic(name).await?;
            sleep(COLLECTION_TIMEOUT).await;
            producer.end_transaction(true).await?;
            scenario.check_committed(follower, 0..10).await?;
        }
        scenario.check_committed(TOPIC, (0..10).chain(0..10)).await
    });
}

#[test]
fn archived_producer_retries_a_batch_of_its_open_transaction() {
    run_scenario_with(&create_settings(3, 0, 24), async |scenario| {
        let partition = &get_partition(TOPIC);
        let producer = Producer::start(scenario, "orders", Generation::EpochPerTransaction).await?;
        let batch = producer.prepare_batch(partition, 0..2);
        producer.send_batch(partition, batch.clone()).await?;
        try_join_all((1000..1500).map(|id| scenario.append_records(TOPIC, id..id + 1))).await?;
        sleep(Duration::from_secs(15)).await;
        assert_eq!(producer.send_batch(partition, batch).await?, 0);
        producer.write_records(partition, 2..4).await?;
        producer.end_transaction(true).await?;
        let mut record_ids = scenario.read_committed(partition).await?;
        record_ids.retain(|&id| id < 1000);
        assert_eq!(record_ids, [0, 1, 2, 3]);
        Ok(())
    });
}

#[test]
fn transactions_need_protocol_version_6() {
    let mut settings = ClusterSettings::default();
    settings.node_config.max_protocol_version = Some(5);
    run_scenario_with(&settings, async |scenario| {
        let result = Producer::start(scenario, "orders", Generation::Classic).await;
        let error = result.err().expect("the cluster refuses transactions").to_string();
        ensure!(error.contains("a transaction needs protocol version 6"), "{error}");
        Ok(())
    });
}
