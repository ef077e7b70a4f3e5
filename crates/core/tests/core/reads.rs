//! Offsets and timestamps that fall inside a batch.

use forklog_core::shard::Location;
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp};

use crate::cluster::Cluster;

#[test]
fn fetch_inside_a_batch_returns_it_whole_even_above_the_size_limit() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    for _ in 0..3 {
        cluster.append_timestamps(topic_id, &[0; 4]);
        cluster.take_checkpoint(0);
    }
    cluster.append_timestamps(topic_id, &[0; 4]);
    let source = cluster.get_target(topic_id).get_source(0);
    let list_base_offsets = |max_bytes| match cluster.shards[0][0]
        .shard
        .locate_batches(&source, 6, max_bytes)
        .unwrap()
        .0
    {
        Location::Cached(batches) => Vec::from_iter(batches.iter().map(|b| b.base_offset)),
        Location::Sealed { chunk, .. } => panic!("{chunk:?} was not evicted"),
    };
    assert_eq!(list_base_offsets(0), [4]);
    assert_eq!(list_base_offsets(250), [4, 8]);
    assert_eq!(list_base_offsets(1 << 20), [4, 8, 12]);
}

#[test]
fn fork_point_inside_a_compressed_batch_is_exact() {
    for compression in Compression::ALL {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        let mut builder = BatchBuilder::new();
        (0..5).for_each(|timestamp| builder.append_record(timestamp, None, Some(b"value"), &[]));
        let batch = builder.finish(compression, ProducerStamp::NONE);
        cluster.append(&cluster.get_target(topic_id), 0, batch).unwrap().unwrap();
        let fork_id = cluster.create_fork("fork", topic_id, 0..3);
        cluster.append_timestamps(fork_id, &[100]);
        assert_eq!(cluster.read_timestamps(fork_id), [0, 1, 2, 100]);
    }
}

#[test]
fn timestamp_lookup_finds_the_first_match_at_or_after_the_log_start() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    for timestamps in [[90, 10, 30], [20, 70, -1], [60, 80, 50]] {
        cluster.append_timestamps(topic_id, &timestamps);
        cluster.flush();
    }
    cluster.advance_start(topic_id, 0, 1);
    cluster.collect_garbage();
    assert_eq!(cluster.count_chunks(), 3);
    let target = cluster.get_target(topic_id);
    let contents = cluster.get_contents(&target, 0).unwrap();
    for (timestamp, expected) in
        [(0, Some(1)), (20, Some(2)), (50, Some(4)), (75, Some(7)), (85, None)]
    {
        let offset =
            cluster.shards[0][0].find_timestamp(&target.get_source(0), &contents, timestamp);
        assert_eq!(offset, Ok(expected), "timestamp {timestamp}");
    }
}

#[test]
fn fork_at_depth_1000_reads_every_dropped_ancestor() {
    let (mut cluster, mut parent_id) = Cluster::with_chunks(0);
    for depth in 0..1000 {
        cluster.append_timestamps(parent_id, &[depth]);
        parent_id = cluster.create_fork(&format!("fork-{depth}"), parent_id, 0..depth + 1);
    }
    for depth in 0..999 {
        cluster.drop_name(&format!("fork-{depth}"));
    }
    cluster.collect_garbage();
    cluster.restart();
    assert_eq!(cluster.read_timestamps(parent_id), Vec::from_iter(0..1000));
}
