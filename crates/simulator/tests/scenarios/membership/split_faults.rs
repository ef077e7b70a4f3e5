//! Splits during which nodes fall silent, or are lost with their disks.

use std::collections::BTreeMap;
use std::io::ErrorKind;

use anyhow::Context;
use forklog_client::{Connection, OffsetQuery, ResponseError, TopicPartition};
use forklog_kafka::protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use forklog_kafka::protocol::messages::{GroupId, OffsetCommitRequest, OffsetFetchRequest};
use forklog_simenv::Latency;
use forklog_simulator::OBJECT_STORE_URL;
use futures::future::try_join_all;

use super::lost_majority::recover_cluster;
use super::*;

/// Enough for both shards of a split to hold some.
const GROUP_COUNT: usize = 8;
/// The time to notice a silent node, an election, and the rest of the split.
const MAX_FREEZE_DURATION: Duration = Duration::from_millis(1800);

impl Scenario {
    /// Starts a split of [`TOPIC`]'s shard, and returns its leader as soon as that refuses the topic.
    async fn start_freeze(&self, shard_id: u32) -> Result<&Node> {
        let (leader, _) = self.query_leader(self.cluster.get_node(1)).await?;
        self.freeze_partition(leader, shard_id, &get_partition(TOPIC)).await?;
        Ok(leader)
    }

    /// Starts a split at `partition`, and returns as soon as its `leader` refuses it.
    async fn freeze_partition(
        &self,
        leader: &Node,
        shard_id: u32,
        partition: &TopicPartition,
    ) -> Result<()> {
        let (first_partition, connection) =
            (partition.partition as u32, self.connect(leader).await?);
        leader.execute_admin(AdminRequest::SplitShard { shard_id, first_partition }).await?;
        loop {
            if let Err(error) = connection.list_offset(partition, OffsetQuery::Latest).await {
                assert_eq!(error.get_code(), Some(ResponseError::NotLeaderOrFollower));
                return Ok(());
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Waits until one of `nodes` serves [`TOPIC`], and returns its end offset.
    async fn wait_for_end_offset(&self, nodes: &[&Node]) -> Result<i64> {
        let mut connections = Vec::<Connection>::new();
        for node in nodes {
            connections.push(self.connect(node).await?);
        }
        wait_until(TIMEOUT, async || {
            for connection in &connections {
                let partition = get_partition(TOPIC);
                if let Ok(end) = connection.list_offset(&partition, OffsetQuery::Latest).await {
                    return Ok(end.offset);
                }
            }
            anyhow::bail!("no node serves {TOPIC}")
        })
        .await
    }

    async fn check_groups_work(&self, offset: i64) -> Result<()> {
        let offsets = BTreeMap::from([(get_partition(TOPIC), offset)]);
        for group in (0..GROUP_COUNT).map(|index| format!("group-{index}")) {
            self.client.commit_group_offsets(&group, &offsets).await?;
            assert_eq!(self.client.fetch_group_offsets(&group, None).await?, offsets, "{group}");
        }
        Ok(())
    }

    /// Erases all nodes but `survivor`, and recovers their groups.
    async fn recover_from_survivor(&self, survivor: &Node) -> Result<()> {
        self.cluster.list_other_nodes(survivor).iter().for_each(|node| node.host.erase_disk());
        survivor.host.cut_power();
        self.cluster.get_network().heal_links(1.0);
        self.cluster.start_servers()?;
        sleep(Duration::from_secs(5)).await;
        ensure!(!recover_cluster(self, survivor, &[], true).await?.is_empty());
        self.cluster.wait_until_healthy().await
    }
}

#[test]
fn silent_node_prolongs_a_freeze_only_until_it_is_noticed() {
    run_scenario(async |scenario| {
        for shard_id in 0..12 {
            let end_id = 200 * (i64::from(shard_id) + 1);
            scenario.append_records(TOPIC, end_id - 200..end_id).await?;
            scenario.start_freeze(shard_id).await?;
            sleep(Duration::from_millis(8 * u64::from(shard_id / 3))).await;
            let (node, start_time) = (scenario.cluster.get_node(shard_id % 3 + 1), Instant::now());
            node.host.set_paused(true);
            let others = scenario.cluster.list_other_nodes(node);
            assert_eq!(scenario.wait_for_end_offset(&others).await?, end_id);
            let duration = start_time.elapsed();
            ensure!(duration < MAX_FREEZE_DURATION, "shard {shard_id} was frozen for {duration:?}");
            node.host.set_paused(false);
            scenario.cluster.wait_until_healthy().await?;
        }
        scenario.check_records(TOPIC, 0..2400).await
    });
}

#[test]
fn split_serves_partitions_and_groups_while_the_controller_commits_nothing() {
    for delay_ms in [0, 10] {
        run_scenario(async |scenario| {
            let set_controller_failures = |node: &Node, failure_count| {
                let (disk, directory) = (node.host.get_disk(), node.get_data_path("controller"));
                disk.set_write_failure(directory, ErrorKind::StorageFull, failure_count);
            };
            let nodes = &scenario.cluster.nodes;
            scenario.append_records(TOPIC, 0..100).await?;
            scenario.create_fork(FORK, TOPIC).await?;
            scenario.check_groups_work(1).await?;
            scenario.start_freeze(0).await?;
            nodes.iter().for_each(|node| set_controller_failures(node, u64::MAX));
            // The child's next leader repeats the import, or the announcement.
            sleep(Duration::from_millis(delay_ms)).await;
            for (node, index) in nodes.iter().zip(1..) {
                node.host.kill_process();
                scenario.append_records(TOPIC, 100 * index..100 * (index + 1)).await?;
                scenario.check_groups_work(index + 1).await?;
                set_controller_failures(node, 0);
                node.start_server()?;
                sleep(Duration::from_secs(5)).await;
                set_controller_failures(node, u64::MAX);
            }
            assert_eq!(scenario.client.list_groups().await?.len(), GROUP_COUNT);
            scenario.check_records(TOPIC, 0..400).await?;
            ensure!(!scenario.cluster.get_node(1).get_cluster_status().await?.moves.is_empty());

            nodes.iter().for_each(|node| set_controller_failures(node, 0));
            scenario.cluster.wait_until_healthy().await?;
            sleep(COLLECTION_TIMEOUT).await;
            scenario.restart_cluster().await?;
            scenario.check_groups_work(7).await?;
            scenario.check_records(FORK, 0..100).await?;
            scenario.check_records(TOPIC, 0..400).await
        });
    }
}

#[test]
fn child_misses_no_inherited_object_before_the_map_has_its_split() {
    let mut settings = ClusterSettings::default();
    settings.node_config.object_store_url = Some(OBJECT_STORE_URL.into());
    settings.node_config.local_retention_ms = 0;
    run_scenario_with(&settings, async |scenario| {
        let nodes = &scenario.cluster.nodes;
        let set_controller_failures = |failure_count| {
            for node in nodes {
                let (disk, directory) = (node.host.get_disk(), node.get_data_path("controller"));
                disk.set_write_failure(directory, ErrorKind::StorageFull, failure_count);
            }
        };
        scenario.append_records(TOPIC, 0..800).await?;
        scenario.cluster.wait_until_segments_are_deleted().await?;
        let count_failed_lookups = || {
            let series = r#"object_request_errors_total{kind="head"}"#;
            nodes.iter().map(|node| node.get_metric(series)).sum::<Result<u64>>()
        };
        let initial_count = count_failed_lookups()?;
        // An eviction pass starts once a second, and a split is announced after half a second.
        for shard_id in 0..4 {
            scenario.start_freeze(shard_id).await?;
            set_controller_failures(u64::MAX);
            sleep(Duration::from_secs(2)).await;
            set_controller_failures(0);
            scenario.cluster.wait_until_healthy().await?;
        }
        assert_eq!(count_failed_lookups()?, initial_count);
        scenario.check_records(TOPIC, 0..800).await
    });
}

#[test]
fn group_requests_are_refused_only_once_the_split_has_finished() {
    run_scenario(async |scenario| {
        scenario.check_groups_work(0).await?;
        for node in &scenario.cluster.nodes {
            let latency =
                Latency { delay_probability: 1.0, max_delay_ms: 30, ..Latency::default() };
            node.host.get_disk().set_latency(latency);
        }
        let leader = scenario.start_freeze(0).await?;
        let count_refusals = async |index: usize| {
            let group_id = GroupId(format!("group-{}", index / 2).into());
            let connection = scenario.connect(leader).await?;
            let error_code = if index.is_multiple_of(2) {
                let request = OffsetFetchRequest::default().with_group_id(group_id);
                connection.send(&request).await?.error_code
            } else {
                let topic = OffsetCommitRequestTopic::default()
                    .with_name(create_topic_name(TOPIC))
                    .with_partitions(vec![OffsetCommitRequestPartition::default()]);
                let request = OffsetCommitRequest::default().with_group_id(group_id);
                connection.send(&request.with_topics(vec![topic])).await?.topics[0].partitions[0]
                    .error_code
            };
            if error_code != 0 {
                let moves = leader.get_cluster_status().await?.moves;
                ensure!(
                    moves.is_empty(),
                    "request {index} got error {error_code} during {moves:?}"
                );
            }
            Ok(usize::from(error_code != 0))
        };
        let counts = try_join_all((0..2 * GROUP_COUNT).map(count_refusals)).await?;
        ensure!(counts.iter().sum::<usize>() > GROUP_COUNT, "{counts:?}");
        scenario.check_groups_work(7).await
    });
}

#[test]
fn survivor_of_any_step_of_a_split_keeps_its_records_and_serves_groups() {
    for delay_ms in [0, 5, 10, 20, 40] {
        run_scenario(async |scenario| {
            scenario.append_records(TOPIC, 0..100).await?;
            sleep(Duration::from_secs(2)).await;
            let leader = scenario.start_freeze(0).await?;
            sleep(Duration::from_millis(delay_ms)).await;
            let survivor = scenario.cluster.list_other_nodes(leader)[delay_ms as usize % 2];
            scenario.cluster.isolate_node(survivor);
            scenario.wait_for_end_offset(&scenario.cluster.list_other_nodes(survivor)).await?;
            scenario.recover_from_survivor(survivor).await?;
            scenario.append_records(TOPIC, 100..200).await?;
            scenario.check_groups_work(7).await?;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..200).await
        });
    }
}

#[test]
fn one_recovery_finishes_a_split_whose_child_has_no_surviving_replica_yet() {
    run_unsupervised(&create_settings(3, 0, 1), async |scenario| {
        scenario.append_records(TOPIC, 0..100).await?;
        sleep(Duration::from_secs(2)).await;
        let status = scenario.cluster.get_node(1).get_cluster_status().await?;
        let leader = scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
        let others = scenario.cluster.list_other_nodes(leader);
        let (survivor, disk) = (others[0], others[0].host.get_disk());
        // The survivor stores the map with the split, but no replica of the child.
        let directory = survivor.get_data_path("shards");
        disk.set_write_failure(directory.clone(), ErrorKind::StorageFull, u64::MAX);
        leader.execute_admin(AdminRequest::SplitShard { shard_id: 0, first_partition: 0 }).await?;
        [leader, others[1]].iter().for_each(|node| node.host.kill_process());
        sleep(Duration::from_secs(2)).await;
        survivor.host.cut_power();
        disk.set_write_failure(directory, ErrorKind::StorageFull, 0);
        survivor.start_server()?;
        sleep(Duration::from_secs(5)).await;
        recover_cluster(scenario, survivor, &[leader.get_id(), others[1].get_id()], true).await?;
        assert_eq!(scenario.wait_for_end_offset(&[survivor]).await?, 100);
        let status = survivor.get_cluster_status().await?;
        assert_eq!(status.shards.len(), 2);
        Ok(())
    });
}

/// The survivor's shard replicas stop at the freeze, but its controller replica and its map go on.
#[test]
fn survivor_that_lacks_the_import_of_a_finished_split_keeps_the_records_of_its_parent() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..100).await?;
        scenario.create_fork(FORK, TOPIC).await?;
        sleep(Duration::from_secs(2)).await;
        let leader = scenario.start_freeze(0).await?;
        let survivor = scenario.cluster.list_other_nodes(leader)[0];
        let (disk, directory) = (survivor.host.get_disk(), survivor.get_data_path("shards"));
        disk.set_write_failure(directory.clone(), ErrorKind::StorageFull, u64::MAX);
        scenario.wait_for_end_offset(&scenario.cluster.list_other_nodes(survivor)).await?;
        sleep(Duration::from_secs(2)).await;
        survivor.host.cut_power();
        disk.set_write_failure(directory, ErrorKind::StorageFull, 0);
        scenario.recover_from_survivor(survivor).await?;
        scenario.check_groups_work(7).await?;
        scenario.check_records(FORK, 0..100).await?;
        scenario.append_records(TOPIC, 100..200).await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, 0..200).await?;
        scenario.client.delete_topic(FORK).await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.cluster.wait_until_segments_are_deleted().await
    });
}

#[test]
fn survivor_that_has_missed_several_splits_keeps_the_records_of_their_ancestor() {
    // Each is a shard, and its first moved partition.
    for splits in [&[(0, 0), (1, 0)][..], &[(0, 1), (0, 0)], &[(0, 1), (1, 2), (0, 0)]] {
        run_scenario_with(&create_settings(3, 0, 1), async |scenario| {
            scenario.client.create_topic("wide", 3, &[]).await?;
            let partitions = [0, 1, 2].map(|index| TopicPartition::new("wide", index));
            for partition in &partitions {
                scenario.append_batch(partition, &scenario.prepare_batch(0..10).await?).await?;
            }
            scenario.append_records(TOPIC, 0..100).await?;
            scenario.create_fork(FORK, TOPIC).await?;
            sleep(Duration::from_secs(2)).await;
            let status = scenario.cluster.get_node(1).get_cluster_status().await?;
            let leader =
                scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
            let survivor = scenario.cluster.list_other_nodes(leader)[0];
            let (disk, directory) = (survivor.host.get_disk(), survivor.get_data_path("shards"));
            // A full node frees what its leaders have released, at first 5 s after its start.
            survivor.host.kill_process();
            survivor.start_server()?;
            sleep(Duration::from_secs(2)).await;
            disk.set_write_failure(directory.clone(), ErrorKind::StorageFull, u64::MAX);
            for &(shard_id, first_partition) in splits {
                let request = AdminRequest::SplitShard { shard_id, first_partition };
                scenario.execute_until_accepted(leader, request).await?;
                sleep(Duration::from_millis(700)).await;
            }
            survivor.host.cut_power();
            disk.set_write_failure(directory, ErrorKind::StorageFull, 0);
            scenario.recover_from_survivor(survivor).await?;
            scenario.check_groups_work(7).await?;
            scenario.check_records(FORK, 0..100).await?;
            scenario.append_records(TOPIC, 100..200).await?;
            scenario.restart_cluster().await?;
            for partition in &partitions {
                let batch = scenario.prepare_batch(10..20).await?;
                assert_eq!(scenario.append_batch(partition, &batch).await?, 10, "{partition}");
            }
            let status = survivor.get_cluster_status().await?;
            assert_eq!((status.shards.len(), status.moves.len()), (splits.len() + 1, 0));
            scenario.check_records(TOPIC, 0..200).await
        });
    }
}

/// The survivor copies no segment, so it catches up only with the shard that has none.
#[test]
fn survivor_that_has_missed_one_split_and_completed_a_later_one_keeps_the_records_of_both() {
    // Each is a shard and its first moved partition. The second split moves only `late_index`.
    for (splits, late_index) in [([(0, 2), (0, 1)], 1), ([(0, 1), (1, 2)], 2)] {
        run_unsupervised(&create_settings(3, 0, 1), async |scenario| {
            scenario.client.create_topic("wide", 3, &[]).await?;
            let partitions = [0, 1, 2].map(|index| TopicPartition::new("wide", index));
            for partition in partitions.iter().filter(|p| p.partition != late_index) {
                scenario.append_batch(partition, &scenario.prepare_batch(0..10).await?).await?;
            }
            sleep(Duration::from_secs(2)).await;
            let status = scenario.cluster.get_node(1).get_cluster_status().await?;
            let leader =
                scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
            let survivor = scenario.cluster.list_other_nodes(leader)[0];
            let others = scenario.cluster.list_other_nodes(survivor);
            let (disk, directory) = (survivor.host.get_disk(), survivor.get_data_path("segments"));
            // A full node frees what its leaders have released, at first 5 s after its start.
            survivor.host.kill_process();
            survivor.start_server()?;
            sleep(Duration::from_secs(2)).await;
            let shards_directory = survivor.get_data_path("shards");
            disk.set_write_failure(shards_directory, ErrorKind::StorageFull, u64::MAX);
            for (shard_id, first_partition) in splits {
                let request = AdminRequest::SplitShard { shard_id, first_partition };
                scenario.execute_until_accepted(leader, request).await?;
                sleep(Duration::from_millis(700)).await;
            }
            survivor.host.cut_power();
            let late = &partitions[late_index as usize];
            scenario.append_batch(late, &scenario.prepare_batch(0..10).await?).await?;
            scenario.create_fork(FORK, "wide").await?;
            // These are lost. The parent and its first child then have segments that the survivor lacks.
            let moved = &partitions[3 - late_index as usize];
            for partition in [moved, &partitions[0]].repeat(10) {
                scenario.append_batch(partition, &scenario.prepare_batch(0..200).await?).await?;
            }
            sleep(Duration::from_secs(2)).await;
            others.iter().for_each(|node| node.host.kill_process());
            disk.set_write_failure(directory.clone(), ErrorKind::StorageFull, u64::MAX);
            others.iter().try_for_each(|node| node.start_server())?;
            sleep(Duration::from_secs(3)).await;
            survivor.start_server()?;
            sleep(Duration::from_secs(4)).await;
            survivor.host.cut_power();
            disk.set_write_failure(directory, ErrorKind::StorageFull, 0);
            scenario.recover_from_survivor(survivor).await?;
            scenario.check_groups_work(7).await?;
            scenario.restart_cluster().await?;
            for (name, index) in ["wide", FORK].into_iter().flat_map(|n| [(n, 0), (n, 1), (n, 2)]) {
                let partition = TopicPartition::new(name, index);
                let batch = scenario.prepare_batch(10..20).await?;
                assert_eq!(scenario.append_batch(&partition, &batch).await?, 10, "{partition}");
            }
            let status = survivor.get_cluster_status().await?;
            assert_eq!((status.shards.len(), status.moves.len()), (3, 0));
            Ok(())
        });
    }
}

/// Like the previous test, but the controller commits nothing after the second split's freeze.
#[test]
fn survivor_that_has_missed_one_split_and_imported_an_unfinished_one_keeps_the_records_of_both() {
    for (first_partition, late_parent_id, late_index) in [(2, 0, 1), (1, 1, 2)] {
        run_unsupervised(&create_settings(3, 0, 1), async |scenario| {
            let set_failures = |node: &Node, directory, failure_count| {
                let (disk, directory) = (node.host.get_disk(), node.get_data_path(directory));
                disk.set_write_failure(directory, ErrorKind::StorageFull, failure_count);
            };
            scenario.client.create_topic("wide", 3, &[]).await?;
            let partitions = [0, 1, 2].map(|index| TopicPartition::new("wide", index));
            let (late, moved) = (&partitions[late_index], &partitions[3 - late_index]);
            for partition in [moved, &partitions[0]] {
                scenario.append_batch(partition, &scenario.prepare_batch(0..10).await?).await?;
            }
            sleep(Duration::from_secs(2)).await;
            let status = scenario.cluster.get_node(1).get_cluster_status().await?;
            let leader =
                scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
            let survivor = scenario.cluster.list_other_nodes(leader)[0];
            let others = scenario.cluster.list_other_nodes(survivor);
            survivor.host.kill_process();
            survivor.start_server()?;
            sleep(Duration::from_secs(2)).await;
            set_failures(survivor, "shards", u64::MAX);
            let request = AdminRequest::SplitShard { shard_id: 0, first_partition };
            scenario.execute_until_accepted(leader, request).await?;
            sleep(Duration::from_millis(700)).await;
            scenario.client.invalidate_topic_metadata("wide");
            let metadata = scenario.client.get_topic_metadata("wide").await?;
            let parent = scenario.cluster.get_node(metadata.get_leader(late.partition)? as u32);
            scenario.freeze_partition(parent, late_parent_id, late).await?;
            others.iter().for_each(|node| set_failures(node, "controller", u64::MAX));
            sleep(Duration::from_millis(700)).await;
            survivor.host.cut_power();
            scenario.append_batch(late, &scenario.prepare_batch(0..10).await?).await?;
            for partition in [moved, &partitions[0]].repeat(10) {
                scenario.append_batch(partition, &scenario.prepare_batch(0..200).await?).await?;
            }
            sleep(Duration::from_secs(2)).await;
            others.iter().for_each(|node| node.host.kill_process());
            set_failures(survivor, "segments", u64::MAX);
            // A start writes to that directory, so no two controller replicas can write at once.
            for node in &others {
                set_failures(node, "controller", 0);
                node.start_server()?;
                sleep(Duration::from_millis(1500)).await;
                set_failures(node, "controller", u64::MAX);
            }
            sleep(Duration::from_secs(2)).await;
            survivor.start_server()?;
            sleep(Duration::from_secs(4)).await;
            ensure!(!survivor.get_cluster_status().await?.moves.is_empty(), "no split is pending");
            survivor.host.cut_power();
            others.iter().for_each(|node| node.host.kill_process());
            scenario.cluster.nodes.iter().for_each(|node| set_failures(node, "segments", 0));
            scenario.recover_from_survivor(survivor).await?;
            scenario.check_groups_work(7).await?;
            scenario.restart_cluster().await?;
            for partition in &partitions {
                let batch = scenario.prepare_batch(10..20).await?;
                assert_eq!(scenario.append_batch(partition, &batch).await?, 10, "{partition}");
            }
            let status = survivor.get_cluster_status().await?;
            assert_eq!((status.shards.len(), status.moves.len()), (3, 0));
            Ok(())
        });
    }
}

#[test]
fn survivor_that_has_freed_the_moved_records_of_a_split_finishes_it_from_the_copies() {
    check_recovery_from_full_survivor(true);
}

#[test]
fn survivor_that_has_freed_the_moved_records_of_a_split_continues_its_child_empty() {
    check_recovery_from_full_survivor(false);
}

fn check_recovery_from_full_survivor(has_copies: bool) {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..100).await?;
        recover_from_full_survivor(scenario, has_copies, 0..0).await?;
        scenario.append_records(TOPIC, 100..200).await?;
        scenario.restart_cluster().await?;
        scenario.check_records(TOPIC, if has_copies { 0 } else { 100 }..200).await
    });
}

#[test]
fn recovery_drops_the_forks_whose_moved_records_the_survivor_has_freed_and_keeps_their_topic() {
    for (has_copies, drops_parent) in [(false, false), (false, true), (true, false), (true, true)] {
        run_scenario(async |scenario| {
            scenario.create_fork("unwritten", TOPIC).await?;
            scenario.create_fork(FORK, TOPIC).await?;
            scenario.append_records(FORK, 0..100).await?;
            scenario.create_fork("nested", FORK).await?;
            if drops_parent {
                scenario.client.delete_topic(FORK).await?;
            }
            // The topic's records are only in the survivor's WAL.
            recover_from_full_survivor(scenario, has_copies, 0..3).await?;
            scenario.append_records(TOPIC, 3..100).await?;
            scenario.restart_cluster().await?;
            scenario.check_records(TOPIC, 0..100).await?;
            scenario.append_records("unwritten", 0..10).await?;
            scenario.check_records("unwritten", 0..10).await?;
            for (name, is_kept) in [("nested", has_copies), (FORK, has_copies && !drops_parent)] {
                scenario.client.invalidate_topic_metadata(name);
                match is_kept {
                    true => scenario.check_records(name, 0..100).await?,
                    false => {
                        let result = scenario.client.get_topic_metadata(name).await;
                        let code = result.err().and_then(|error| error.get_code());
                        assert_eq!(code, Some(ResponseError::UnknownTopicOrPartition), "{name}");
                    }
                }
            }
            Ok(())
        });
    }
}

/// Splits shard 0 while one node is full, and recovers from that node after it has freed the moved
/// records. The records `late_ids` of [`TOPIC`] reach it just before it is full, and are not sealed.
async fn recover_from_full_survivor(
    scenario: &Scenario,
    has_copies: bool,
    late_ids: std::ops::Range<i64>,
) -> Result<()> {
    sleep(Duration::from_secs(2)).await;
    let status = scenario.cluster.get_node(1).get_cluster_status().await?;
    let leader = scenario.cluster.get_node(status.controller_leader.expect("it is healthy"));
    let survivor = scenario.cluster.list_other_nodes(leader)[0];
    let (disk, directory) = (survivor.host.get_disk(), survivor.get_data_path("shards"));
    let mut removed_directories = Vec::from_iter((!has_copies).then_some("segments/1"));
    if !late_ids.is_empty() {
        scenario.append_records(TOPIC, late_ids).await?;
        sleep(Duration::from_millis(300)).await;
        // After that delay, the node does not free the parent's segments in every run.
        removed_directories.push("segments/0");
    }
    disk.set_write_failure(directory.clone(), ErrorKind::StorageFull, u64::MAX);
    let request = AdminRequest::SplitShard { shard_id: 0, first_partition: 0 };
    scenario.execute_until_accepted(leader, request).await?;
    sleep(Duration::from_secs(20)).await;
    survivor.host.cut_power();
    disk.set_write_failure(directory, ErrorKind::StorageFull, 0);
    if !removed_directories.is_empty() {
        let environment = survivor.host.start_process();
        for directory in removed_directories {
            let (disk, directory) = (&environment.disk, survivor.get_data_path(directory));
            for name in disk.list_directory(&directory).await? {
                disk.remove_file(&directory.join(name)).await?;
            }
            disk.sync_directory(&directory).await?;
        }
    }
    scenario.recover_from_survivor(survivor).await.context("the recovered split does not end")?;
    scenario.check_groups_work(7).await
}
