//! Entries of release 0.3 that reach their shard after the refusal of a later attempt.

use forklog_core::LogId;
use forklog_core::shard::{
    AppendAttempt, AppendCondition, AppendError, AppendItem, EntryOrigin, MAX_REFUSAL_COUNT,
    ShardCommand, ShardOutput, encode_with_batches, list_appended_batches,
};
use forklog_kafka::records::ProducerStamp;

use crate::cluster::build_batch;
use crate::replica::Replica;

const APPEND_TIME_MS: i64 = 1000;
const OUTDATED: Result<i64, AppendError> = Err(AppendError::PossiblyOutdated);

/// An attempt on its own connection, whose last response was at `time_us`.
fn create_origin(request_digest: u64, time_us: i64) -> EntryOrigin {
    let attempt = AppendAttempt {
        connection_id: time_us as u64,
        min_send_time_us: time_us,
        receive_time_us: time_us + 5,
        request_digest,
    };
    EntryOrigin { attempt, is_fork_work: false }
}

fn append_record(
    replica: &mut Replica,
    origin: EntryOrigin,
    expected_offset: Option<i64>,
) -> Result<i64, AppendError> {
    let batches = [build_batch(&[7], ProducerStamp::NONE)];
    let command = ShardCommand::AppendAt {
        append_time_ms: APPEND_TIME_MS,
        item: AppendItem {
            log_id: LogId { owner_id: 1, partition: 0 },
            tail_origin: None,
            batch_size: batches[0].len() as u32,
            first_sequence: Default::default(),
            compared_offset: None,
            transaction_key_digest: 0,
            presumes_session: false,
            batch_timeout_ms: None,
            records_gap: false,
            other_key_digest: None,
            first_offset: 0,
        },
        condition: AppendCondition { expected_offset, idempotency_key: None },
    };
    let parts = [
        encode_with_batches(&ShardCommand::Origin(origin), &[b""]),
        encode_with_batches(&command, &batches),
    ];
    let entry = parts.concat().into();
    assert_eq!(list_appended_batches(&entry, |_| true), Some(batches.to_vec()));
    match replica.apply(&entry) {
        ShardOutput::Appended(results) => results[0].map(|appended| appended.base_offset),
        output => panic!("an append returned {output:?}"),
    }
}

fn refuse_attempt(replica: &mut Replica, origin: EntryOrigin) {
    let result = append_record(replica, origin, Some(AppendCondition::LOOKUP_OFFSET));
    assert!(matches!(result, Err(AppendError::UnexpectedOffset { .. })), "{result:?}");
}

#[test]
fn refusal_survives_a_restart_and_stops_only_earlier_attempts_of_its_request() {
    let mut replica = Replica::new(0);
    refuse_attempt(&mut replica, create_origin(1, 20));
    replica.take_checkpoint();
    replica.restart();
    assert_eq!(append_record(&mut replica, create_origin(1, 10), None), OUTDATED);
    assert_eq!(append_record(&mut replica, create_origin(2, 10), None), Ok(0));
    assert_eq!(append_record(&mut replica, create_origin(1, 20), None), Ok(1));
    assert_eq!(append_record(&mut replica, create_origin(1, 30), None), Ok(2));
}

#[test]
fn late_attempt_does_not_replace_the_refusal_of_its_retry() {
    let mut replica = Replica::new(0);
    refuse_attempt(&mut replica, create_origin(1, 20));
    refuse_attempt(&mut replica, create_origin(1, 10));
    assert_eq!(append_record(&mut replica, create_origin(1, 10), None), OUTDATED);
}

#[test]
fn refusal_from_a_clock_that_was_ahead_stops_no_attempt() {
    let mut replica = Replica::new(0);
    refuse_attempt(&mut replica, create_origin(1, (APPEND_TIME_MS + 60_000) * 1000));
    assert_eq!(append_record(&mut replica, create_origin(1, 10), None), Ok(0));
}

#[test]
fn refusals_of_fork_work_are_bounded_and_evict_none_of_production() {
    let mut replica = Replica::new(0);
    refuse_attempt(&mut replica, create_origin(1, 20));
    replica.take_checkpoint();
    let entry_count = replica.entries.len();
    for index in 100..100 + 2 * MAX_REFUSAL_COUNT as i64 {
        let origin = EntryOrigin { is_fork_work: true, ..create_origin(index as u64, index) };
        refuse_attempt(&mut replica, origin);
    }
    replica.take_checkpoint();
    assert_eq!(replica.entries.len(), entry_count + MAX_REFUSAL_COUNT);
    assert_eq!(append_record(&mut replica, create_origin(1, 10), None), OUTDATED);
}
