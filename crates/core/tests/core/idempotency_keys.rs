//! Appends with an idempotency key.

use forklog_core::LogId;
use forklog_core::shard::{
    AppendCondition, AppendError, AppendItem, IDEMPOTENCY_KEY_LIFETIME_MS, IdempotencyKey,
    KeyOwner, KeyRouting, MAX_IDEMPOTENCY_KEY_COUNT, MIN_IDEMPOTENCY_KEY_LIFETIME_MS, ShardCommand,
    ShardOutput, encode_with_batches,
};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::build_batch;
use crate::replica::Replica;

fn create_key(index: usize, time_ms: i64) -> IdempotencyKey {
    let key_digest = (index as u128).to_le_bytes();
    IdempotencyKey {
        key_digest,
        request_digest: 1,
        owner: KeyOwner { digest: 1, overflow_slot_count: 0 },
        routing: KeyRouting::Named,
        is_fork_work: true,
        expiry_time_ms: Some(time_ms),
    }
}

/// Appends one record, and returns its offset.
fn append(
    replica: &mut Replica,
    key: IdempotencyKey,
    expected_offset: Option<i64>,
) -> Result<i64, AppendError> {
    append_beside_key(replica, (key, None), expected_offset)
}

/// `other_key` has the text of `key` in the other scope.
fn append_beside_key(
    replica: &mut Replica,
    (key, other_key): (IdempotencyKey, Option<IdempotencyKey>),
    expected_offset: Option<i64>,
) -> Result<i64, AppendError> {
    let batch = build_batch(&[7], ProducerStamp::NONE);
    let log_id = LogId { owner_id: 1, partition: 0 };
    let command = ShardCommand::AppendAt {
        append_time_ms: key.expiry_time_ms.unwrap_or(i64::MAX),
        item: AppendItem {
            log_id,
            tail_origin: None,
            batch_size: batch.len() as u32,
            first_sequence: Default::default(),
            compared_offset: None,
            transaction_key_digest: 0,
            presumes_session: false,
            batch_timeout_ms: None,
            records_gap: false,
            other_key_digest: other_key.map(|key| key.key_digest),
            first_offset: 0,
        },
        condition: AppendCondition { expected_offset, idempotency_key: Some(key) },
    };
    match replica.apply(&encode_with_batches(&command, &[batch])) {
        ShardOutput::Appended(results) => results[0].map(|appended| appended.base_offset),
        output => panic!("an append returned {output:?}"),
    }
}

#[test]
fn answers_a_retry_with_its_original_offset() {
    let (mut replica, key) = (Replica::new(0), create_key(1, 0));
    assert!(append(&mut replica, key, Some(5)).is_err(), "a refused append does not use its key");
    assert_eq!(append(&mut replica, key, Some(0)), Ok(0));
    assert_eq!(append(&mut replica, create_key(2, 0), None), Ok(1));
    replica.take_checkpoint();
    replica.restart();
    assert_eq!(append(&mut replica, key, Some(0)), Ok(0));
    let reused_key = IdempotencyKey { request_digest: 2, ..key };
    assert_eq!(append(&mut replica, reused_key, None), Err(AppendError::IdempotencyKeyReused));
}

#[test]
fn reservation_refuses_the_other_scope_but_not_its_own_append() {
    let (mut replica, [shard_key, partition_key]) =
        (Replica::new(0), [1, 2].map(|i| create_key(i, 0)));
    let reservation = IdempotencyKey { routing: KeyRouting::Reserving, ..shard_key };
    let lookup_offset = Some(AppendCondition::LOOKUP_OFFSET);
    append_beside_key(&mut replica, (reservation, Some(partition_key)), lookup_offset).unwrap_err();
    replica.take_checkpoint();
    replica.restart();
    let result = append_beside_key(&mut replica, (partition_key, Some(shard_key)), None);
    assert_eq!(result, Err(AppendError::IdempotencyKeyReused));
    for key in [shard_key, reservation, shard_key] {
        assert_eq!(append_beside_key(&mut replica, (key, Some(partition_key)), None), Ok(0));
    }
}

#[test]
fn forgets_a_key_only_after_its_lifetime() {
    let (mut replica, lifetime_ms) = (Replica::new(0), IDEMPOTENCY_KEY_LIFETIME_MS);
    append(&mut replica, create_key(0, 0), None).unwrap();
    append(&mut replica, create_key(1, lifetime_ms - 1), None).unwrap();
    let key_of_wrong_clock = IdempotencyKey { expiry_time_ms: None, ..create_key(2, 0) };
    append(&mut replica, key_of_wrong_clock, None).unwrap();
    assert_eq!(append(&mut replica, create_key(0, 0), None), Ok(0));
    replica.take_checkpoint();
    append(&mut replica, create_key(3, lifetime_ms), None).unwrap();
    replica.take_checkpoint();
    replica.restart();
    assert_eq!(append(&mut replica, create_key(1, lifetime_ms), None), Ok(1));
    assert_eq!(append(&mut replica, create_key(0, lifetime_ms), None), Ok(4));
}

#[test]
fn refuses_a_new_key_before_it_forgets_a_recent_one() {
    let count = MAX_IDEMPOTENCY_KEY_COUNT;
    let [mut replica, mut restored] = [0; 2].map(Replica::new);
    for replica in [&mut replica, &mut restored] {
        for index in (0..count).rev() {
            append(replica, create_key(index, (index / 64) as i64), None).unwrap();
        }
        replica.take_checkpoint();
    }
    restored.restart();
    for replica in [&mut replica, &mut restored] {
        let early_key = create_key(count, MIN_IDEMPOTENCY_KEY_LIFETIME_MS - 1);
        assert_eq!(append(replica, early_key, None), Err(AppendError::TooManyIdempotencyKeys));
        assert!(append(replica, IdempotencyKey { is_fork_work: false, ..early_key }, None).is_ok());
        assert!(append(replica, create_key(count, MIN_IDEMPOTENCY_KEY_LIFETIME_MS), None).is_ok());
        replica.take_checkpoint();
    }
    assert!(replica.entries == restored.entries, "a restored replica expires the same key");
}

#[test]
fn owner_at_its_limit_neither_blocks_another_nor_evicts_its_keys() {
    let mut replica = Replica::new(0);
    let create_other_key = |index: usize, time_ms| IdempotencyKey {
        owner: KeyOwner { digest: 2, overflow_slot_count: 0 },
        ..create_key(!index, time_ms)
    };
    assert_eq!(append(&mut replica, create_other_key(0, 0), None), Ok(0));
    let mut indexes = 0..;
    for round in 1..=2 {
        let time_ms = round as i64 * MIN_IDEMPOTENCY_KEY_LIFETIME_MS;
        let error =
            indexes.find_map(|index| append(&mut replica, create_key(index, time_ms), None).err());
        assert_eq!(error, Some(AppendError::TooManyIdempotencyKeys));
        assert!(append(&mut replica, create_other_key(round, time_ms), None).is_ok());
        assert_eq!(append(&mut replica, create_other_key(0, time_ms), None), Ok(0));
    }
    // The idle owner gives up keys until both have 2/5 of the table.
    let time_ms = 3 * MIN_IDEMPOTENCY_KEY_LIFETIME_MS;
    let is_refused =
        |&index: &usize| append(&mut replica, create_other_key(index, time_ms), None).is_err();
    let key_count = (3..).find(is_refused).unwrap();
    assert!(key_count >= MAX_IDEMPOTENCY_KEY_COUNT * 3 / 5, "{key_count}");
}

#[test]
fn fence_and_attempt_with_an_earlier_partition_count_exclude_each_other() {
    let mut replica = Replica::new(0);
    let route_key = |index, routing| IdempotencyKey { routing, ..create_key(index, 0) };
    let fence = KeyRouting::Superseded { version: 3 };
    let [earlier, later] = [2, 4].map(|version| KeyRouting::Selected { version });
    assert_eq!(append(&mut replica, route_key(0, earlier), None), Ok(0));
    assert_eq!(append(&mut replica, route_key(0, fence), None), Ok(0));

    assert_eq!(append(&mut replica, route_key(1, fence), None), Err(AppendError::KeyFenced));
    replica.take_checkpoint();
    replica.restart();
    assert_eq!(append(&mut replica, route_key(1, earlier), None), Err(AppendError::KeyFenced));
    // A later count can select this partition again.
    for routing in [later, earlier, fence] {
        assert_eq!(append(&mut replica, route_key(1, routing), None), Ok(1));
    }
}

#[test]
fn full_table_evicts_no_key_within_its_lifetime() {
    let mut replica = Replica::new(0);
    let create_key_at =
        |index, now_ms| create_key(index, IdempotencyKey::compute_expiry_time_ms(now_ms));
    for index in 0..MAX_IDEMPOTENCY_KEY_COUNT {
        append(&mut replica, create_key(index, 0), None).unwrap();
    }
    let new_key = create_key_at(MAX_IDEMPOTENCY_KEY_COUNT, IDEMPOTENCY_KEY_LIFETIME_MS - 1);
    assert_eq!(append(&mut replica, new_key, None), Err(AppendError::TooManyIdempotencyKeys));
    assert_eq!(
        append(&mut replica, create_key_at(0, IDEMPOTENCY_KEY_LIFETIME_MS - 1), None),
        Ok(0)
    );
    let new_key = create_key_at(MAX_IDEMPOTENCY_KEY_COUNT, IDEMPOTENCY_KEY_LIFETIME_MS);
    assert!(append(&mut replica, new_key, None).is_ok());
}

#[test]
fn overflow_slots_admit_keys_beyond_the_capacity_and_small_owners_first() {
    let mut replica = Replica::new(0);
    let mut append_as = |digest, index, overflow_slot_count| {
        let owner = KeyOwner { digest, overflow_slot_count };
        append(&mut replica, IdempotencyKey { owner, ..create_key(index, 0) }, None)
    };
    let count = 2 * MAX_IDEMPOTENCY_KEY_COUNT;
    for index in 0..count {
        assert_eq!(append_as(1, index, count as u32), Ok(index as i64));
    }
    assert_eq!(append_as(1, count, 128), Err(AppendError::TooManyIdempotencyKeys));
    assert_eq!((count..).take_while(|&index| append_as(2, index, 128).is_ok()).count(), 256);
    assert_eq!(append_as(1, 0, 0), Ok(0));
}
