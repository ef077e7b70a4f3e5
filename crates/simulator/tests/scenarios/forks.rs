use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use forklog_api::RETENTION_MS;
use forklog_client::protocol::messages::describe_log_dirs_request::DescribableLogDirTopic;
use forklog_client::protocol::messages::{ApiVersionsRequest, DescribeLogDirsRequest};
use forklog_client::{
    Client, ClientConfig, ForkOptions, OffsetQuery, PartitionMetadata, ResponseError,
    TopicPartition,
};
use forklog_simenv::FrameFaults;
use forklog_simulator::ClusterSettings;
use futures::future::{join, join3};
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::scenario::*;

/// The delays of two racing requests, which cover both orders and the overlaps between them.
const RACE_DELAYS_MS: [(u64, u64); 7] =
    [(0, 200), (0, 10), (0, 3), (0, 0), (3, 0), (10, 0), (200, 0)];

async fn run_after<T>(delay_ms: u64, request: impl Future<Output = T>) -> T {
    sleep(Duration::from_millis(delay_ms)).await;
    request.await
}

#[test]
fn append_after_a_name_is_reused_never_reaches_the_old_fork() {
    run_scenario_with_name_reuse(async |scenario| {
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let (data, admin) = (scenario.connect(leader).await?, scenario.connect(follower).await?);
        let configs = ForkOptions::new(TOPIC).to_configs();
        // Delayed Raft messages keep some replica of the catalog behind the others.
        let faults = FrameFaults { delay_probability: 0.5, max_delay_ms: 60, ..Default::default() };
        scenario.cluster.get_network().set_frame_faults(faults);
        for record_id in 0..20 {
            let batch = scenario.prepare_batch(record_id..record_id + 1).await?;
            admin.create_topic(FORK, -1, &configs).await?;
            // It shows that the append is not late, and refreshes no cached fork.
            data.send(&ApiVersionsRequest::default()).await?;
            assert_eq!(data.produce(&get_partition(FORK), batch).await?, 0);
            scenario.check_records(FORK, [record_id]).await?;
            admin.delete_topic(FORK).await?;
        }
        Ok(())
    });
}

#[test]
fn fork_that_races_retention_is_refused_or_whole_for_its_lifetime() {
    run_scenario(async |scenario| {
        let (client, partition) = (&scenario.client, get_partition(TOPIC));
        let admin = scenario.connect(&scenario.cluster.nodes[2]).await?;
        let mut forks = Vec::new();
        for (start, (fork_delay_ms, retention_delay_ms)) in (0..).step_by(100).zip(RACE_DELAYS_MS) {
            scenario.append_records(TOPIC, start..start + 100).await?;
            let (name, mut options) = (format!("fork-{start}"), ForkOptions::new(TOPIC));
            options.offsets.insert(0, start + 55);
            let create = async { admin.create_topic(&name, -1, &options.to_configs()).await };
            let delete = client.delete_records(&partition, start + 100);
            let (creation, deletion) =
                join(run_after(fork_delay_ms, create), run_after(retention_delay_ms, delete)).await;
            assert_eq!(deletion?, start + 100);
            match creation {
                Ok(_) => forks.push((name, start..start + 55)),
                Err(error) => assert!(!error.is_outcome_unknown(), "{error}"),
            }
        }
        ensure!(
            (1..RACE_DELAYS_MS.len()).contains(&forks.len()),
            "one order is missing: {forks:?}"
        );

        sleep(Duration::from_secs(30)).await;
        scenario.restart_cluster().await?;
        for (name, record_ids) in forks {
            scenario.check_records(&name, record_ids).await?;
        }
        Ok(())
    });
}

#[test]
fn creation_does_not_succeed_while_the_parent_has_not_applied_its_start() {
    race_requests_with_an_unapplied_start(None);
}

#[test]
fn creation_with_a_history_limit_does_not_succeed_before_the_parent_has_applied_its_start() {
    race_requests_with_an_unapplied_start(Some(86_400_000));
}

/// Neither a fork's creation nor a rise of retention may succeed between a start's two commits.
fn race_requests_with_an_unapplied_start(history_ms: Option<i64>) {
    let mut settings = ClusterSettings { node_count: 7, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(7);
    run_scenario_with(&settings, async |scenario| {
        let (client, cluster) = (&scenario.client, &scenario.cluster);
        client.create_topic("wide", 7, &[]).await?;
        let voters = cluster.nodes[0].get_cluster_status().await?.controller_replicas;
        let list_non_voters = |row: PartitionMetadata| {
            let replicas = row.replicas.into_iter().map(i32::cast_unsigned);
            Vec::from_iter(replicas.filter(|node_id| !voters.contains(node_id)))
        };
        let rows = client.get_topic_metadata("wide").await?.partitions.clone();
        let mut rows = (0..).zip(rows.into_iter().map(list_non_voters));
        let (index, majority) = rows.find(|(_, ids)| ids.len() >= 2).context("no partition")?;
        let partition = TopicPartition::new("wide", index);
        let set_majority_paused = |is_paused| {
            majority.iter().for_each(|&id| cluster.get_node(id).host.set_paused(is_paused))
        };
        scenario.append_batch(&partition, &scenario.prepare_batch(0..100).await?).await?;
        for start in 1..100 {
            cluster.wait_until_healthy().await?;
            sleep(Duration::from_secs(10)).await;
            let (name, delay_ms) = (format!("fork-{start}"), start as u64 % 6);
            // A fork point below the end needs no quorum, so the creation can follow the pause.
            let request = json!({
                "name": name, "parent": "wide",
                "partitions": index.to_string(), "offsets": {index.to_string(): 99},
                "history_ms": history_ms,
            });
            let request = serde_json::from_value(json!({"create_fork": request}))?;
            let admin = scenario.connect(cluster.get_node(voters[0])).await?;
            let config =
                ClientConfig::new(&cluster.get_node(voters[0]).config.kafka_address, "service");
            let alterer = Client::new(client.get_environment().clone(), config);
            let create = async {
                let mut is_created = false;
                sleep(Duration::from_millis(30)).await;
                for _ in 0..2 {
                    is_created |= admin.execute_admin(&request).await.is_ok();
                }
                let change = (RETENTION_MS.into(), Some("-1".into()));
                let is_altered =
                    timeout(Duration::from_secs(2), alterer.alter_configs("wide", &[change]))
                        .await
                        .is_ok_and(|result| result.is_ok());
                sleep(Duration::from_secs(1)).await;
                (is_created, is_altered)
            };
            let delete = timeout(Duration::from_secs(1), client.delete_records(&partition, start));
            let pause = run_after(delay_ms, async { set_majority_paused(true) });
            let ((is_created, is_altered), deletion, ()) = join3(create, delete, pause).await;
            set_majority_paused(false);
            client.delete_records(&partition, start).await?;
            let fork = TopicPartition::new(&name, index);
            let fork_start = client.list_offset(&fork, OffsetQuery::Earliest).await;
            if deletion.is_err() && fork_start.is_ok_and(|listed| listed.offset == start) {
                assert!(!is_created, "{name} was reported before its parent started at {start}");
                assert!(!is_altered, "retention was raised before the topic started at {start}");
                return Ok(());
            }
        }
        anyhow::bail!("no pause fell between the catalog's commit and the shard's")
    });
}

#[test]
fn append_or_child_that_races_a_drop_leaves_no_orphan_tail_and_no_hole() {
    run_scenario_with_name_reuse(async |scenario| {
        scenario.append_records(TOPIC, 0..50).await?;
        let (leader, [follower, _]) = scenario.get_roles().await?;
        let (data, admin) = (scenario.connect(leader).await?, scenario.connect(follower).await?);
        let (partition, mut children) = (get_partition(FORK), Vec::new());
        for (index, (use_delay_ms, drop_delay_ms)) in RACE_DELAYS_MS.into_iter().enumerate() {
            scenario.create_fork(FORK, TOPIC).await?;
            // Without a tail, the racing append is the one that creates it.
            let end_offset = if index % 2 == 0 { 100 } else { 50 };
            scenario.append_records(FORK, 50..end_offset).await?;
            let (child, mut options) = (format!("child-{index}"), ForkOptions::new(FORK));
            options.offsets.insert(0, end_offset);
            let batch = scenario.prepare_batch(1000..1100).await?;
            let create = async { admin.create_topic(&child, -1, &options.to_configs()).await };
            let (creation, _, deletion) = join3(
                run_after(use_delay_ms, create),
                run_after(use_delay_ms, async { data.produce(&partition, batch).await }),
                run_after(drop_delay_ms, scenario.client.delete_topic(FORK)),
            )
            .await;
            deletion?;
            children.extend(creation.ok().map(|_| (child, end_offset)));
            let result = data.produce(&partition, scenario.prepare_batch(0..1).await?).await;
            assert_eq!(
                result.unwrap_err().get_code(),
                Some(ResponseError::UnknownTopicOrPartition)
            );
        }
        ensure!((1..RACE_DELAYS_MS.len()).contains(&children.len()), "one order is missing");

        scenario.client.delete_topic(TOPIC).await?;
        sleep(Duration::from_secs(30)).await;
        scenario.restart_cluster().await?;
        for (child, end_offset) in children {
            scenario.check_records(&child, 0..end_offset).await?;
            scenario.client.delete_topic(&child).await?;
        }
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

/// Returns two partitions with one leader. Hanging the disks of the second's followers must leave
/// the first its quorum, and the controller its leader (node 1) and its quorum (2 of nodes 1 to 3).
fn find_independent_partitions(partitions: &[PartitionMetadata]) -> Option<(usize, usize)> {
    let indexes = || 0..partitions.len();
    let mut pairs = indexes().flat_map(|first| indexes().map(move |second| (first, second)));
    pairs.find(|&(first, second)| {
        let (first, second) = (&partitions[first].replicas, &partitions[second].replicas);
        let hung_ids = &second[1..];
        first[0] == second[0]
            && !hung_ids.iter().all(|node_id| first.contains(node_id))
            && !hung_ids.contains(&1)
            && hung_ids.iter().any(|&node_id| node_id > 3)
    })
}

#[test]
fn delayed_append_does_not_recreate_the_tail_of_a_dropped_fork() {
    let mut settings = ClusterSettings { node_count: 5, ..ClusterSettings::default() };
    settings.node_config.initial_shard_count = Some(20);
    // A smaller write cache would refuse the second append because of the first one's size.
    settings.node_config.segment_size_kb = Some(256);
    run_scenario_with(&settings, async |scenario| {
        scenario.client.create_topic("wide", 20, &[]).await?;
        scenario.create_fork(FORK, "wide").await?;
        scenario.create_fork("blocker", "wide").await?;
        sleep(Duration::from_secs(10)).await;
        let partitions = &scenario.client.get_topic_metadata("wide").await?.partitions;
        let (index, stalled_index) = find_independent_partitions(partitions).context("no pair")?;
        let [leader, followers @ ..] = [0, 1, 2]
            .map(|rank| scenario.cluster.get_node(partitions[stalled_index].replicas[rank] as u32));
        let partition = TopicPartition::new(FORK, index as i32);
        scenario.append_batch(&partition, &scenario.prepare_batch(0..10).await?).await?;
        let (large_batch, batch) =
            (scenario.prepare_batch(0..2000).await?, scenario.prepare_batch(10..20).await?);

        // A large append that cannot commit holds the leader's whole admission budget. The next
        // append resolves its fork's name, and then waits until that fork's tail is collected.
        followers.iter().for_each(|node| node.host.get_disk().set_hung(true));
        let stalled_partition = TopicPartition::new("blocker", stalled_index as i32);
        let large_append = scenario.connect(leader).await?.produce(&stalled_partition, large_batch);
        sleep(Duration::from_millis(200)).await;
        let mut delayed_append = pin!(scenario.connect(leader).await?.produce(&partition, batch));
        sleep(Duration::from_millis(200)).await;
        scenario.connect(leader).await?.delete_topic(FORK).await?;
        let result = timeout(Duration::from_secs(6), &mut delayed_append).await;
        assert!(result.is_err(), "the append did not wait: {result:?}");

        followers.iter().for_each(|node| node.host.get_disk().set_hung(false));
        large_append.await?;
        let error = delayed_append.await.expect_err("the append was acknowledged at this offset");
        assert!(
            error.to_string().contains("validated again"),
            "refused for another reason: {error}"
        );
        Ok(())
    });
}

#[test]
fn clock_jump_on_one_node_expires_no_lease_and_deletes_no_record() {
    const YEAR_MS: i64 = 365 * 24 * 3_600_000;
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let mut end_offset = 0;
        for node in &scenario.cluster.nodes {
            // A record that is appended under a clock in the past must not look old afterwards.
            for offset_ms in [YEAR_MS, -YEAR_MS, 0] {
                node.host.set_clock_offset_ms(offset_ms);
                scenario.append_records(TOPIC, end_offset..end_offset + 50).await?;
                end_offset += 50;
                sleep(Duration::from_secs(20)).await;
            }
        }
        scenario.check_records(TOPIC, 0..end_offset).await?;
        scenario.check_records(FORK, []).await
    });
}

#[test]
fn log_directory_description_omits_no_fork_without_an_error() {
    run_scenario(async |scenario| {
        scenario.create_fork(FORK, TOPIC).await?;
        let node = &scenario.cluster.nodes[0];
        let early_connection = scenario.connect(node).await?;
        let late_connection = scenario.connect(node).await?;
        let topic = DescribableLogDirTopic::default()
            .with_topic(create_topic_name(FORK))
            .with_partitions(vec![0]);
        let request = DescribeLogDirsRequest::default().with_topics(Some(vec![topic]));
        scenario.cluster.isolate_node(node);
        // Until its Raft lease and its descriptor lease end, the node can resolve the fork by itself.
        let lease_end = tokio::time::Instant::now() + Duration::from_millis(405 + 1500);
        let check_early_response = async {
            let response = early_connection.send(&request).await?;
            let is_listed = response.results.iter().any(|result| !result.topics.is_empty());
            let error = ResponseError::try_from_code(response.error_code);
            assert!(error.map_or(is_listed, |error| error.is_retriable()), "{response:?}");
            anyhow::Ok(())
        };
        let check_late_response = async {
            tokio::time::sleep_until(lease_end).await;
            let error =
                ResponseError::try_from_code(late_connection.send(&request).await?.error_code);
            assert!(error.is_some_and(|error| error.is_retriable()), "{error:?}");
            anyhow::Ok(())
        };
        futures::try_join!(check_early_response, check_late_response)?;
        Ok(())
    });
}
