//! Deduplication by sequence alone, as release 0.1 applies it, and the expiry of producers.

use forklog_core::TopicId;
use forklog_core::shard::{AppendError, FirstSequence, ShardCommand, ShardOutput};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::{Cluster, build_batch};

const NOT_AT_ZERO: AppendError = AppendError::OutOfOrderSequence { expected_sequence: 0 };

/// Returns the base offset.
fn produce(
    cluster: &mut Cluster,
    id: TopicId,
    (producer_id, producer_epoch): (i64, i16),
    base_sequence: i32,
    record_count: usize,
) -> Result<i64, AppendError> {
    cluster.session_id = None;
    let stamp = ProducerStamp { producer_id, producer_epoch, base_sequence };
    let batch = build_batch(&vec![0; record_count], stamp);
    cluster.append(&cluster.get_target(id), 0, batch).unwrap().map(|appended| appended.base_offset)
}

fn expire_producers(cluster: &mut Cluster, topic_id: TopicId, before_ms: i64) {
    let command = ShardCommand::ExpireProducers { topic_ids: vec![topic_id], before_ms };
    cluster.commit_to_shard(0, &command);
}

/// Producer 7 appended offset 0 and has expired. Later batches follow a confirmed gap.
fn create_with_expired_producer() -> (Cluster, TopicId) {
    let (mut cluster, id) = Cluster::with_chunks(0);
    produce(&mut cluster, id, (7, 0), 0, 1).unwrap();
    cluster.restart();
    expire_producers(&mut cluster, id, 1);
    cluster.restart();
    cluster.first_sequence = FirstSequence::AnyIfExpired;
    (cluster, id)
}

#[test]
fn retry_returns_the_original_offset_after_restore() {
    let (mut cluster, id) = Cluster::with_chunks(1);
    for index in 0..6 {
        assert_eq!(produce(&mut cluster, id, (7, 0), 2 * index, 2), Ok(10 + 2 * i64::from(index)));
    }
    cluster.restart();
    for index in 1..6 {
        assert_eq!(produce(&mut cluster, id, (7, 0), 2 * index, 2), Ok(10 + 2 * i64::from(index)));
    }
    assert_eq!(produce(&mut cluster, id, (7, 0), 0, 2), Err(AppendError::DuplicateSequence));
    assert_eq!(cluster.read_timestamps(id).len(), 22);
}

#[test]
fn pipelined_batches_after_a_lost_one_leave_no_gap() {
    let (mut cluster, id) = Cluster::with_chunks(0);
    produce(&mut cluster, id, (7, 0), 0, 1).unwrap();
    for sequence in 2..6 {
        let expected = AppendError::OutOfOrderSequence { expected_sequence: 1 };
        assert_eq!(produce(&mut cluster, id, (7, 0), sequence, 1), Err(expected));
    }
    for sequence in 1..6 {
        assert_eq!(produce(&mut cluster, id, (7, 0), sequence, 1), Ok(sequence.into()));
    }
}

#[test]
fn sequence_wraps_to_zero() {
    for (record_count, next_sequence) in [(2, 0), (5, 3)] {
        let (mut cluster, id) = create_with_expired_producer();
        assert_eq!(produce(&mut cluster, id, (7, 0), i32::MAX - 1, record_count), Ok(1));
        cluster.restart();
        assert_eq!(produce(&mut cluster, id, (7, 0), i32::MAX - 1, record_count), Ok(1));
        for sequence in next_sequence..next_sequence + 5 {
            assert_eq!(produce(&mut cluster, id, (7, 0), sequence, 1), Ok(i64::from(sequence) + 3));
        }
        let result = produce(&mut cluster, id, (7, 0), i32::MAX - 1, record_count);
        assert_eq!(result, Err(AppendError::DuplicateSequence));
    }
}

#[test]
fn epoch_bump_restarts_the_sequence_and_fences_the_old_epoch() {
    let (mut cluster, id) = Cluster::with_chunks(0);
    produce(&mut cluster, id, (7, 0), 0, 2).unwrap();
    let expected = AppendError::OutOfOrderSequence { expected_sequence: 0 };
    assert_eq!(produce(&mut cluster, id, (7, 1), 2, 2), Err(expected));
    assert_eq!(produce(&mut cluster, id, (7, 1), 0, 2), Err(AppendError::UncomparedEpoch));
    cluster.compared_offset = Some(2);
    assert_eq!(produce(&mut cluster, id, (7, 1), 0, 2), Ok(2));
    cluster.restart();
    let expected = AppendError::StaleEpoch { current_epoch: 1 };
    assert_eq!(produce(&mut cluster, id, (7, 0), 2, 2), Err(expected));
}

#[test]
fn unknown_producer_starts_at_zero_unless_its_state_can_have_expired() {
    let (mut cluster, id) = create_with_expired_producer();
    assert_eq!(produce(&mut cluster, id, (8, 0), 1, 1), Err(NOT_AT_ZERO));
    assert_eq!(produce(&mut cluster, id, (8, 0), 0, 1), Ok(1));
    assert_eq!(produce(&mut cluster, id, (6, 0), 1, 1), Ok(2));
}

#[test]
fn expired_producer_continues_with_its_sequence() {
    let (mut cluster, id) = create_with_expired_producer();
    assert_eq!(produce(&mut cluster, id, (7, 0), 1, 1), Ok(1));
    assert_eq!(produce(&mut cluster, id, (7, 0), 1, 1), Ok(1));
}

/// If the second batch were appended, librdkafka would report the first as delivered.
#[test]
fn second_batch_of_an_expired_producer_does_not_overtake_the_first() {
    let (mut cluster, id) = create_with_expired_producer();
    cluster.first_sequence = FirstSequence::Zero;
    assert_eq!(produce(&mut cluster, id, (7, 0), 2, 1), Err(NOT_AT_ZERO));
}

#[test]
fn refused_first_batch_creates_no_tail() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let fork_id = cluster.create_fork("fork", topic_id, 0..0);
    assert_eq!(produce(&mut cluster, fork_id, (7, 0), 2, 1), Err(NOT_AT_ZERO));
    assert!(cluster.shards[0][1].shard.get_logs(fork_id).is_empty());
    cluster.first_sequence = FirstSequence::Any;
    assert_eq!(produce(&mut cluster, fork_id, (7, 0), 2, 1), Ok(0));
    assert_eq!(cluster.shards[0][1].shard.get_logs(fork_id).len(), 1);
    let expected = AppendError::OutOfOrderSequence { expected_sequence: 3 };
    assert_eq!(produce(&mut cluster, fork_id, (7, 0), 4, 1), Err(expected));
}

/// Clients report DUPLICATE_SEQUENCE_NUMBER as success.
#[test]
fn batch_that_was_never_appended_is_not_reported_as_a_duplicate() {
    let (mut cluster, id) = create_with_expired_producer();
    produce(&mut cluster, id, (7, 0), 2, 1).unwrap();
    let expected = AppendError::OutOfOrderSequence { expected_sequence: 3 };
    assert_eq!(produce(&mut cluster, id, (7, 0), 1, 1), Err(expected));

    produce(&mut cluster, id, (8, 0), 0, 3).unwrap();
    assert_eq!(produce(&mut cluster, id, (8, 0), i32::MAX - 100, 1), Err(expected));
}

#[test]
fn fork_starts_without_producer_state() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    produce(&mut cluster, topic_id, (7, 0), 0, 2).unwrap();
    let fork_id = cluster.create_fork("fork", topic_id, 0..2);
    assert_eq!(produce(&mut cluster, fork_id, (7, 0), 2, 2), Err(NOT_AT_ZERO));
    assert_eq!(produce(&mut cluster, fork_id, (7, 0), 0, 2), Ok(2));
}

#[test]
fn extreme_record_timestamps_affect_neither_expiry_nor_retention() {
    let (mut cluster, id) = Cluster::with_chunks(0);
    for (producer_id, timestamp) in (0..).zip([i64::MAX, -1, i64::MIN]) {
        cluster.time_ms = 100 * (producer_id + 1);
        let stamp = ProducerStamp { producer_id, producer_epoch: 0, base_sequence: 0 };
        cluster
            .append(&cluster.get_target(id), 0, build_batch(&[timestamp], stamp))
            .unwrap()
            .unwrap();
        cluster.restart();
    }
    for (cutoff_ms, expected_start) in [(101, 1), (201, 2), (301, 3)] {
        let has_idle_producers = |cluster: &Cluster, time_ms| {
            cluster.shards[0][1].shard.get_logs(id)[0].1.has_producers_idle_since(time_ms)
        };
        assert!(!has_idle_producers(&cluster, cutoff_ms - 1));
        assert!(has_idle_producers(&cluster, cutoff_ms));
        expire_producers(&mut cluster, id, cutoff_ms);
        assert!(!has_idle_producers(&cluster, cutoff_ms));

        let shard = &cluster.shards[0][1].shard;
        let log_id = forklog_core::LogId { owner_id: id, partition: 0 };
        let start =
            shard.find_start_by_time(log_id, &shard.get_logs(id)[0].1, cutoff_ms).start_offset;
        assert_eq!(start, expected_start);
        cluster.advance_start(id, 0, start);
        cluster.collect_garbage();
        assert_eq!(cluster.count_chunks() as i64, 3 - start);
    }
}

#[test]
fn producer_ids_are_unique_across_shards_restarts_and_clock_jumps() {
    let (mut cluster, mut producer_ids) = (Cluster::new(), std::collections::BTreeSet::new());
    for time_ms in [5000, 5000, 0, i64::MIN, i64::MAX, 6000] {
        for shard_index in 0..2 {
            match cluster.commit_to_shard(
                shard_index,
                &ShardCommand::AllocateProducerId {
                    time_ms,
                    needs_tag: false,
                    is_fork_work: false,
                },
            ) {
                ShardOutput::ProducerId(id) => assert!(id >= 0 && producer_ids.insert(id)),
                output => panic!("an allocation returned {output:?}"),
            }
        }
        cluster.restart();
    }
}
