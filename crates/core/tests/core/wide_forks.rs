//! The catalog's cost for a fork follows what the fork inherits, not its topic's partition count.

use forklog_core::TopicId;
use forklog_core::catalog::{CatalogCommand, NewFork};
use forklog_core::fork::Prefix;

use crate::cluster::{Cluster, describe_fork};

const PARTITION_COUNT: u32 = 100_000;
const MAX_PIN_TABLE_BYTES: u64 = 10_000;

fn create_private_topic(cluster: &mut Cluster, name: &str) -> TopicId {
    let (fork, partition_count) = (Box::new(describe_fork(name, 0, &[])), PARTITION_COUNT);
    cluster.commit(CatalogCommand::CreatePrivateTopic { fork, partition_count }).unwrap()
}

#[test]
fn pin_table_has_no_entry_for_a_partition_that_pins_nothing() {
    let mut cluster = Cluster::new();
    for index in 0..10 {
        create_private_topic(&mut cluster, &format!("private-{index}"));
    }
    let topic_id = cluster.create_topic("events", PARTITION_COUNT);
    let rows = [(PARTITION_COUNT - 1, Prefix { end: 10, ..Prefix::default() })];
    cluster.commit_fork(describe_fork("last", topic_id, &rows)).unwrap();
    cluster.advance_start(topic_id, PARTITION_COUNT - 1, 10);
    let byte_count = cluster.build_pin_table().estimate_memory_bytes();
    assert!(byte_count < MAX_PIN_TABLE_BYTES, "{byte_count}");
}

#[test]
fn continuous_child_pins_the_unwritten_tails_of_a_dropped_parent_in_one_entry() {
    let mut cluster = Cluster::new();
    let parent_id = create_private_topic(&mut cluster, "private");
    let prefix = Prefix { tails: vec![(0, parent_id)], is_continuous: true, ..Prefix::default() };
    let rows = Vec::from_iter((1..PARTITION_COUNT).map(|partition| (partition, prefix.clone())));
    cluster.commit_fork(describe_fork("child", parent_id, &rows)).unwrap();
    let placement = cluster.get_target(parent_id).placement;
    cluster.drop_name("private");
    let table = cluster.build_pin_table();
    assert!(table.estimate_memory_bytes() < MAX_PIN_TABLE_BYTES);
    let shard_table = &cluster.catalog.get_map().shard_table;
    for shard_id in shard_table.list_shard_ids(&placement) {
        let partitions =
            (1..PARTITION_COUNT).filter(|&p| shard_table.get_shard_id(&placement, p) == shard_id);
        let expected = partitions.map(|partition| (partition, Vec::from_iter(Some(0..i64::MAX))));
        assert!(table.get_dropped_pins(shard_id, parent_id).into_iter().eq(expected));
    }
}

#[test]
fn entry_has_the_partition_count_and_the_stop_of_its_fork() {
    let mut cluster = Cluster::new();
    let topic_id = cluster.create_topic("events", PARTITION_COUNT);
    let prefix = Prefix { is_continuous: true, ..Prefix::default() };
    let rows = [7, 8, 9, PARTITION_COUNT - 1].map(|partition| (partition, prefix.clone()));
    let configs = vec![("fork.partitions".into(), "99999,7-9,8".into())];
    let fork_id =
        cluster.commit_fork(NewFork { configs, ..describe_fork("some", topic_id, &rows) }).unwrap();
    cluster.commit(CatalogCommand::StopForks).unwrap();
    let entry = cluster.catalog.get_fork_by_id(fork_id).unwrap();
    assert_eq!((entry.inherited_partition_count, cluster.catalog.is_stopped(entry)), (4, true));
}
