//! Retention points, and deletions that take several entries.

use forklog_core::LogId;
use forklog_core::shard::{ShardCommand, ShardOutput};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch};

#[test]
fn retention_points_fall_in_evicted_cached_and_unsealed_batches() {
    let (mut cluster, id) = Cluster::with_chunks(0);
    // Offsets 0 to 3 are evicted and 4 to 7 are cached, two in each chunk. 8 and 9 are unsealed.
    for offset in 0..10 {
        cluster.time_ms = offset;
        cluster.append_timestamps(id, &[0]);
        match offset {
            1 | 3 => cluster.flush(),
            5 | 7 => cluster.take_checkpoint(0),
            _ => {}
        }
    }
    cluster.advance_start(id, 0, 1);
    cluster.collect_garbage();
    let shard = &cluster.shards[0][0].shard;
    let (log, size) =
        (&shard.get_logs(id)[0].1, build_batch(&[0], ProducerStamp::NONE).len() as u64);
    let log_id = LogId { owner_id: id, partition: 0 };
    let points = (0..12).map(|cutoff_ms| shard.find_start_by_time(log_id, log, cutoff_ms));
    let starts = Vec::from_iter(points.clone().map(|point| point.start_offset));
    assert_eq!(starts, [1, 1, 2, 2, 4, 5, 6, 7, 8, 9, 10, 10]);
    let boundaries = points.filter_map(|point| Some(point.boundary_chunk?.1.base_offset));
    assert_eq!(Vec::from_iter(boundaries), [0, 0, 2, 2]);
    let starts =
        Vec::from_iter((0..12).map(|count| shard.find_start_by_size(log_id, log, count * size)));
    assert_eq!(starts, [10, 9, 8, 6, 6, 4, 4, 2, 2, 1, 1, 1]);
    assert_eq!(log.count_retained_bytes(), 8 * size);
    assert_eq!(log.count_bytes(), 10 * size);
}

/// 1,100 chunks, each with one record of its own producer.
fn create_long_log() -> (Cluster, u64) {
    let (mut cluster, id) = Cluster::with_chunks(0);
    for producer_id in 0..1100 {
        let stamp = ProducerStamp { producer_id, producer_epoch: 0, base_sequence: 0 };
        let batch = build_batch(&[producer_id], stamp);
        cluster.append(&cluster.get_target(id), 0, batch).unwrap().unwrap();
        cluster.shards[0].iter_mut().for_each(|replica| replica.take_checkpoint());
    }
    cluster.restart();
    (cluster, id)
}

/// Collects garbage with a restart after each entry, and returns the number of entries.
fn collect_with_restarts(cluster: &mut Cluster) -> usize {
    let (table, mut entry_count) = (cluster.build_pin_table(), 0);
    while let Some(command) = cluster.plan_collection(0, &table).pop() {
        cluster.commit_to_shard(0, &command);
        cluster.restart();
        entry_count += 1;
    }
    entry_count
}

#[test]
fn long_trim_takes_several_entries_and_keeps_the_pins() {
    let (mut cluster, topic_id) = create_long_log();
    let fork_id = cluster.create_fork("fork", topic_id, 250..260);
    cluster.advance_start(topic_id, 0, 1095);
    assert_eq!(collect_with_restarts(&mut cluster), 2);
    assert_eq!(cluster.count_chunks(), 15);
    assert_eq!(cluster.read_timestamps(fork_id), Vec::from_iter(250..260));
    assert_eq!(cluster.read_timestamps(topic_id), Vec::from_iter(1095..1100));
}

#[test]
fn long_drop_takes_several_entries_and_leaves_only_the_pins() {
    // The counters and the closed topic; with a pin also the owner, its log and one chunk.
    for (pinned_count, expected_key_count) in [(0, 2), (1, 5)] {
        let (mut cluster, topic_id) = create_long_log();
        cluster.create_fork("fork", topic_id, 500..500 + pinned_count);
        cluster.drop_name("events");
        cluster.finish_topic_deletion(topic_id);
        assert_eq!(collect_with_restarts(&mut cluster), 3);
        assert_eq!(cluster.count_chunks() as i64, pinned_count);
        assert_eq!(cluster.shards[0][1].entries.len(), expected_key_count);
    }
}

#[test]
fn expiry_of_many_producers_takes_several_entries() {
    let (mut cluster, id) = create_long_log();
    let command = ShardCommand::ExpireProducers { topic_ids: vec![id], before_ms: 1 };
    for is_incomplete in [true, false] {
        let output = cluster.commit_to_shard(0, &command);
        assert_eq!(matches!(output, ShardOutput::DeletionIncomplete), is_incomplete);
        let log = &cluster.shards[0][0].shard.get_logs(id)[0].1;
        assert_eq!(log.has_producers_idle_since(1), is_incomplete);
    }
}

#[test]
fn checkpoint_is_due_after_appends_to_many_logs() {
    let mut cluster = Cluster::new();
    let topic_id = cluster.create_topic("events", 32_768);
    let target = cluster.get_target(topic_id);
    for partition in (0..32_768).step_by(2) {
        assert!(!cluster.shards[0][0].shard.is_checkpoint_due());
        cluster
            .append(&target, partition, build_batch(&[0], ProducerStamp::NONE))
            .unwrap()
            .unwrap();
    }
    assert!(cluster.shards[0][0].shard.is_checkpoint_due());
    cluster.flush();
    assert!(!cluster.shards[0][0].shard.is_checkpoint_due());
}

#[test]
fn only_new_logs_hasten_a_checkpoint_and_only_by_their_memory() {
    let mut cluster = Cluster::new();
    let topic_id = cluster.create_topic("events", 1500);
    let target = cluster.get_target(topic_id);
    for expected_bytes in [750 << 10, 0] {
        for partition in (0..1500).step_by(2) {
            let batch = build_batch(&[0], ProducerStamp::NONE);
            cluster.append(&target, partition, batch).unwrap().unwrap();
        }
        let shard = &cluster.shards[0][0].shard;
        assert!(!shard.is_checkpoint_due());
        assert_eq!(shard.get_unsealed_log_bytes(), expected_bytes);
        cluster.flush();
    }
}

#[test]
fn any_number_of_logs_with_many_chunks_makes_no_checkpoint_due() {
    let (mut cluster, batch) = (Cluster::new(), build_batch(&[0], ProducerStamp::NONE));
    let topic_id = cluster.create_topic("events", 34_000);
    let target = cluster.get_target(topic_id);
    for round in 1..=10 {
        for partition in (0..34_000).step_by(2) {
            cluster.append(&target, partition, batch.clone()).unwrap().unwrap();
        }
        let shard = &mut cluster.shards[0][0].shard;
        assert!(round > 1 || shard.is_checkpoint_due(), "17,000 logs are new");
        assert!(round < 10 || !shard.is_checkpoint_due(), "each log has 9 chunks");
        cluster.flush();
    }
}
