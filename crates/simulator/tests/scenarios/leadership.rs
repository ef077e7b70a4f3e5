use std::collections::BTreeSet;
use std::time::Duration;

use forklog_client::{
    ClientError, FetchOptions, ForkOptions, OffsetQuery, ResponseError, TopicPartition,
};
use forklog_simenv::{FrameFaults, Latency};
use forklog_simulator::ClusterSettings;
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep};

use crate::scenario::*;

#[test]
fn append_in_flight_across_a_term_change_is_not_acknowledged_for_another_entry() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let partition = get_partition(TOPIC);
        let (lost_batch, batch) =
            (scenario.prepare_batch(100..110).await?, scenario.prepare_batch(0..10).await?);
        let connection = scenario.connect(leader).await?;
        scenario.cluster.isolate_node(leader);
        let lost_append = connection.produce(&partition, lost_batch);

        let successor = scenario.connect(scenario.wait_for_successor(leader).await?).await?;
        assert_eq!(successor.produce(&partition, batch).await?, 0);
        scenario.cluster.get_network().heal_links(1.0);

        assert!(lost_append.await.unwrap_err().is_retriable());
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..10).await
    });
}

#[test]
fn new_leader_gives_no_stale_end_offset_or_fork_point() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        // The followers store the last batch, but never hear that it is committed.
        scenario.append_records(TOPIC, 0..10).await?;
        leader.host.cut_power();
        // Slow disks lengthen the time between the election and the first commit.
        let latency = Latency { delay_probability: 1.0, max_delay_ms: 30, ..Latency::default() };
        followers.iter().for_each(|node| node.host.get_disk().set_latency(latency));

        let list_end_offsets = followers.map(async |node| {
            let (connection, mut offsets) = (scenario.connect(node).await.unwrap(), Vec::new());
            for _ in 0..600 {
                let result =
                    connection.list_offset(&get_partition(TOPIC), OffsetQuery::Latest).await;
                offsets.extend(result.map(|listed| listed.offset));
                sleep(Duration::from_millis(5)).await;
            }
            offsets
        });
        let create_forks = (0..60).map(async |index| {
            sleep(Duration::from_millis(50 * index)).await;
            let (name, configs) = (format!("fork-{index}"), ForkOptions::new(TOPIC).to_configs());
            let connection = scenario.connect(followers[index as usize % 2]).await.unwrap();
            connection.create_topic(&name, -1, &configs).await.map(|_| name)
        });
        let (offsets, creations) = join(join_all(list_end_offsets), join_all(create_forks)).await;

        assert_eq!(BTreeSet::from_iter(offsets.concat()), BTreeSet::from([10]));
        assert!(creations.iter().any(Result::is_ok), "no fork was created: {creations:?}");
        for creation in creations {
            match creation {
                Ok(name) => scenario.check_records(&name, 0..10).await?,
                Err(error) => assert!(error.is_retriable(), "{error}"),
            }
        }
        Ok(())
    });
}

#[test]
fn resumed_leader_gives_no_stale_end_offset_range_error_or_fork_point() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..10).await?;
        let (leader, _) = scenario.get_roles().await?;
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(10..30).await?);
        let mut connections = Vec::new();
        for _ in 0..4 {
            connections.push(scenario.connect(leader).await?);
        }
        leader.host.set_paused(true);
        scenario.cluster.isolate_node(leader);
        let successor = scenario.connect(scenario.wait_for_successor(leader).await?).await?;
        assert_eq!(successor.produce(&partition, batch).await?, 10);

        let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
        let fetch_at_old_end = connections[0].fetch(&partition, 10, options);
        let fetch_past_old_end = connections[1].fetch(&partition, 20, options);
        let creation = connections[2].create_topic(FORK, -1, &ForkOptions::new(TOPIC).to_configs());
        let resume_leader = async {
            sleep(Duration::from_millis(50)).await;
            leader.host.set_paused(false);
            sleep(Duration::from_millis(200)).await;
            scenario.cluster.get_network().heal_links(0.0);
        };
        let end_offset = connections[3].list_offset(&partition, OffsetQuery::Latest);
        if let (Ok(listed), ()) = join(end_offset, resume_leader).await {
            assert_eq!(listed.offset, 30);
        }
        for result in [fetch_at_old_end.await, fetch_past_old_end.await] {
            match result {
                Ok(records) => assert_eq!(records.next_offset, 30),
                Err(error) => assert!(error.is_retriable(), "{error}"),
            }
        }
        match creation.await {
            Ok(_) => scenario.check_records(FORK, 0..30).await?,
            Err(error) => assert!(error.is_retriable(), "{error}"),
        }
        Ok(())
    });
}

#[test]
fn suspended_time_ends_the_lease() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let (partition, connection) = (get_partition(TOPIC), scenario.connect(leader).await?);
        let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
        scenario.cluster.isolate_node(leader);
        assert_eq!(connection.fetch(&partition, 0, options).await?.next_offset, 0);
        leader.host.add_suspended_time(Duration::from_secs(1));
        assert!(connection.fetch(&partition, 0, options).await.unwrap_err().is_retriable());
        Ok(())
    });
}

#[test]
fn leader_whose_clocks_were_frozen_gives_no_stale_empty_long_poll() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(0..10).await?);
        let connection = scenario.connect(leader).await?;
        leader.host.set_frozen(true);
        scenario.cluster.isolate_node(leader);
        let successor = scenario.connect(scenario.wait_for_successor(leader).await?).await?;
        assert_eq!(successor.produce(&partition, batch).await?, 0);
        leader.host.set_frozen(false);

        // The default of the Java client and of librdkafka.
        let options = FetchOptions { max_wait: Duration::from_millis(500), ..Default::default() };
        assert!(connection.fetch(&partition, 0, options).await.unwrap_err().is_retriable());
        Ok(())
    });
}

#[test]
fn leader_that_misses_the_result_of_its_handover_gives_no_stale_empty_fetch() {
    run_scenario(async |scenario| {
        let (leader, followers) = scenario.get_roles().await?;
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(0..10).await?);
        let connection = scenario.connect(leader).await?;
        let successors =
            [scenario.connect(followers[0]).await?, scenario.connect(followers[1]).await?];
        for follower in followers {
            scenario.cluster.get_network().block_link(&follower.host, &leader.host);
        }

        let append_and_fetch = async {
            let handover_time = Instant::now();
            for successor in successors.iter().cycle() {
                if successor.produce(&partition, batch.clone()).await.is_ok() {
                    break;
                }
                sleep(Duration::from_millis(5)).await;
                let elapsed = handover_time.elapsed();
                assert!(elapsed < Duration::from_millis(300), "the lease can have ended by itself");
            }
            let options = FetchOptions { max_wait: Duration::ZERO, ..FetchOptions::default() };
            connection.fetch(&partition, 0, options).await
        };
        match join(leader.shut_down(), append_and_fetch).await.1 {
            Ok(records) => assert_eq!(records.next_offset, 10),
            Err(error) => assert!(error.is_retriable(), "{error}"),
        }
        Ok(())
    });
}

#[test]
fn delayed_duplicate_raft_append_truncates_nothing() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let faults =
            FrameFaults { duplicate_probability: 1.0, max_delay_ms: 3000, ..Default::default() };
        scenario.cluster.get_network().set_frame_faults(faults);
        scenario.append_records(TOPIC, 0..200).await?;
        sleep(Duration::from_secs(2)).await;
        leader.host.cut_power();
        scenario.check_records(TOPIC, 0..200).await
    });
}

#[test]
fn leader_with_a_hung_disk_loses_leadership() {
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        let batch = scenario.prepare_batch(0..10).await?;
        leader.host.get_disk().set_hung(true);
        assert_eq!(scenario.append_batch(&get_partition(TOPIC), &batch).await?, 0);
        scenario.wait_for_successor(leader).await?;
        scenario.append_records(TOPIC, 10..100).await?;

        leader.host.get_disk().set_hung(false);
        scenario.cluster.wait_until_healthy().await?;
        scenario.check_records(TOPIC, 0..100).await
    });
}

#[test]
fn one_way_partition_of_a_follower_disturbs_no_healthy_leader() {
    run_scenario(async |scenario| {
        let (leader, [follower, other]) = scenario.get_roles().await?;
        let (_, epoch) = scenario.query_leader(leader).await?;
        let (network, connection) =
            (scenario.cluster.get_network(), scenario.connect(leader).await?);
        let producer = scenario.client.init_producer_id().await?;
        let blocked_links = [
            vec![(leader, follower)],
            vec![(leader, follower), (other, follower)],
            vec![(follower, leader), (follower, other)],
            vec![],
        ];
        let mut offset = 0;
        for links in blocked_links {
            network.heal_links(0.0);
            links.iter().for_each(|(from, to)| network.block_link(&from.host, &to.host));
            for _ in 0..50 {
                let batch = create_batch(producer, offset as i32, offset..offset + 1);
                assert_eq!(connection.produce(&get_partition(TOPIC), batch).await?, offset);
                offset += 1;
                sleep(Duration::from_millis(100)).await;
            }
        }
        assert_eq!(scenario.query_leader(leader).await?.1, epoch);
        Ok(())
    });
}

#[test]
fn production_commits_and_elects_without_the_controller_quorum() {
    let mut settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(10);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 10, &[]).await?;
        sleep(Duration::from_secs(10)).await;
        let metadata = scenario.client.get_topic_metadata("wide").await?;
        let stopped_ids = [1, 2];
        for node_id in stopped_ids {
            scenario.cluster.get_node(node_id as u32).host.kill_process();
        }
        let error: ClientError = scenario.client.create_topic("other", 1, &[]).await.unwrap_err();
        assert_ne!(error.get_code(), Some(ResponseError::TopicAlreadyExists));

        let mut election_count = 0;
        for (index, partition) in metadata.partitions.iter().enumerate() {
            if !stopped_ids.iter().all(|node_id| partition.replicas.contains(node_id)) {
                let batch = scenario.prepare_batch(0..10).await?;
                let name = TopicPartition::new("wide", index as i32);
                assert_eq!(scenario.append_batch(&name, &batch).await?, 0);
                election_count += u32::from(stopped_ids.map(Some).contains(&partition.leader));
            }
        }
        assert!(election_count > 0, "no partition with a quorum lost its leader: {metadata:?}");
        Ok(())
    });
}

#[test]
fn silent_node_leads_again_only_after_its_clients_have_retransmitted() {
    const SILENCE: Duration = Duration::from_secs(12);
    run_scenario(async |scenario| {
        let (leader, _) = scenario.get_roles().await?;
        scenario.cluster.isolate_node(leader);
        tokio::time::sleep(SILENCE).await;
        scenario.cluster.get_network().heal_links(1.0);
        for is_expected_to_lead in [false, true] {
            tokio::time::sleep(SILENCE * 9 / 10).await;
            assert_eq!(leader.get_metric("leaders")? > 0, is_expected_to_lead);
        }
        Ok(())
    });
}
