//! The attribution of disk usage to forks.

use forklog_core::catalog::{ForkBytes, ShardHoldings, UsageTable};
use forklog_core::fork::Prefix;
use forklog_core::shard::HeldChunk;
use forklog_core::{LogId, ShardId, ShardTable};

use crate::cluster::{Cluster, describe_fork};

fn create_chunk(base_offset: i64, byte_count: u32) -> HeldChunk {
    HeldChunk { offsets: base_offset..base_offset + 10, byte_count }
}

fn measure_usage(
    cluster: &Cluster,
    shards: impl Iterator<Item = (ShardId, ShardHoldings)>,
) -> Vec<ForkBytes> {
    let forks = cluster.catalog.take_snapshot().forks;
    let mut table = UsageTable::new(&forks, ShardTable::default());
    for (shard_id, holdings) in shards {
        let mut pass = table.start_shard(shard_id, holdings);
        while pass.add_next_forks() {}
    }
    table.into_usages()
}

#[test]
fn exclusive_bytes_are_what_only_one_fork_keeps() {
    let (mut cluster, topic_id) = Cluster::with_chunks(6);
    cluster.create_fork("old", topic_id, 0..15);
    let parent_id = cluster.create_fork("parent", topic_id, 10..30);
    let leaf_id = cluster.create_fork("leaf", topic_id, 35..60);
    let dropped_id = cluster.create_fork("dropped", parent_id, 25..30);
    cluster.append_timestamps(parent_id, &[0]);
    cluster.append_timestamps(dropped_id, &[0; 10]);
    cluster.create_fork("child", parent_id, 30..31);
    cluster.create_fork("orphan", dropped_id, 25..35);
    cluster.drop_name("dropped");

    let topic_chunks = (0..4).map(|index| create_chunk(10 * index, 1 << index)).collect();
    let shards: Vec<_> = vec![
        ShardHoldings {
            stops: Default::default(),
            held_chunks: vec![
                (LogId { owner_id: topic_id, partition: 0 }, topic_chunks),
                (LogId { owner_id: dropped_id, partition: 0 }, vec![create_chunk(30, 16)]),
            ],
            tail_bytes: vec![(parent_id, 100), (leaf_id, 200)],
        },
        ShardHoldings {
            stops: Default::default(),
            held_chunks: Vec::new(),
            tail_bytes: vec![(leaf_id, 400)],
        },
    ];
    let expected = [(3, 1, 0), (6, 0, 100), (8, 608, 600), (0, 0, 0), (20, 16, 0)].map(
        |(pinned_bytes, exclusive_bytes, tail_bytes)| ForkBytes {
            pinned_bytes,
            exclusive_bytes,
            tail_bytes,
        },
    );
    let shard_id = cluster.get_target(topic_id).get_shard_index(0) as ShardId;
    assert_eq!(measure_usage(&cluster, (shard_id..).zip(shards)), expected);
}

#[test]
fn each_shard_attributes_the_partitions_that_it_holds() {
    const PARTITION_COUNT: u32 = 24;
    let mut cluster = Cluster::new();
    let topic_id = cluster.create_topic("events", PARTITION_COUNT);
    let selections = [Vec::from_iter(0..PARTITION_COUNT), Vec::from_iter(5..22), vec![2, 7]];
    for (index, partitions) in selections.iter().enumerate() {
        let create_row = |&partition| (partition, Prefix { end: 10, ..Prefix::default() });
        let rows = Vec::from_iter(partitions.iter().map(create_row));
        cluster.commit_fork(describe_fork(&format!("fork-{index}"), topic_id, &rows)).unwrap();
    }
    let placement = cluster.catalog.take_snapshot().forks[0].placement;
    let table = ShardTable::default();
    let shard_ids = table.list_shard_ids(&placement);
    assert!(shard_ids.len() > 1);
    let list_holdings = |shard_id| {
        let partitions =
            (0..PARTITION_COUNT).filter(|&p| table.get_shard_id(&placement, p) == shard_id);
        let create_log = |partition| {
            (LogId { owner_id: topic_id, partition }, vec![create_chunk(0, 1 << partition)])
        };
        (
            shard_id,
            ShardHoldings {
                stops: Default::default(),
                held_chunks: partitions.map(create_log).collect(),
                tail_bytes: Vec::new(),
            },
        )
    };
    let [all, most, few] =
        selections.map(|partitions| partitions.iter().map(|p| 1 << p).sum::<u64>());
    let expected =
        [(all, all & !most & !few), (most, 0), (few, 0)].map(|(pinned_bytes, exclusive_bytes)| {
            ForkBytes { pinned_bytes, exclusive_bytes, tail_bytes: 0 }
        });
    assert_eq!(measure_usage(&cluster, shard_ids.into_iter().map(list_holdings)), expected);
}
