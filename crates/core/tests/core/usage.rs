//! The attribution of disk usage to forks.

use forklog_core::LogId;
use forklog_core::catalog::{ForkBytes, ShardHoldings, UsageTable};
use forklog_core::shard::HeldChunk;

use crate::cluster::Cluster;

fn create_chunk(base_offset: i64, byte_count: u32) -> HeldChunk {
    HeldChunk { offsets: base_offset..base_offset + 10, byte_count }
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
            held_chunks: vec![
                (LogId { owner_id: topic_id, partition: 0 }, topic_chunks),
                (LogId { owner_id: dropped_id, partition: 0 }, vec![create_chunk(30, 16)]),
            ],
            tail_bytes: vec![(parent_id, 100), (leaf_id, 200)],
        },
        ShardHoldings { held_chunks: Vec::new(), tail_bytes: vec![(leaf_id, 400)] },
    ];
    let expected = [(3, 1, 0), (6, 0, 100), (8, 608, 600), (0, 0, 0), (20, 16, 0)].map(
        |(pinned_bytes, exclusive_bytes, tail_bytes)| ForkBytes {
            pinned_bytes,
            exclusive_bytes,
            tail_bytes,
        },
    );
    let mut table = UsageTable::default();
    shards.into_iter().for_each(|shard| table.add_shard(shard));
    cluster.catalog.take_snapshot().forks.iter().for_each(|fork| table.add_fork(fork));
    assert_eq!(table.into_usages(), expected);
}
