use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp, StoredBatch};

use super::*;
use crate::record::Source::{Fork, History, Producer};

const FORMAT: RecordFormat = RecordFormat::Text { fixed_size: 200 };
const PARTITION: u32 = 7;

/// A log of (source, sequence) from offset 0.
type Log = [(Source, u64)];

fn visit_records(
    log: &Log,
    visit: impl FnMut(Record<'_>) -> Result<(), Violation>,
) -> Result<(), Violation> {
    let (mut builder, mut value) = (BatchBuilder::new(), Vec::new());
    for (source, sequence) in log {
        let key = FORMAT.encode(&RecordIdentity::new(*source, PARTITION, *sequence), &mut value);
        builder.append_record(0, Some(&key), Some(&value), &[]);
    }
    let batch = StoredBatch::from_encoded(builder.finish(Compression::None, ProducerStamp::NONE));
    batch.decode().unwrap().iter().map(Result::unwrap).try_for_each(visit)
}

fn deliver_log(log: &Log) -> Result<DeliveryChecker, Violation> {
    let mut checker = DeliveryChecker::new(FORMAT, PARTITION, 0, 2);
    visit_records(log, |record| checker.check_record(&record).map(drop))?;
    Ok(checker)
}

fn deliver_sequences(sequences: &[u64]) -> Result<DeliveryChecker, Violation> {
    deliver_log(&sequences.iter().map(|sequence| (Producer(0), *sequence)).collect::<Vec<_>>())
}

/// Returns logs in which the first producer sent `send_count` records, at consecutive offsets.
fn create_send_logs(send_count: i64, failed_sequences: &[i64]) -> [SendLog; 2] {
    let mut log = SendLog::default();
    for sequence in 0..send_count {
        if failed_sequences.contains(&sequence) {
            log.add_failure();
        } else {
            log.add_acknowledgement(sequence);
        }
    }
    [log, SendLog::default()]
}

fn replay_log(expected: &ExpectedLog, log: &Log) -> Result<ReplayChecker, Violation> {
    let mut checker = ReplayChecker::new(FORMAT, expected.clone(), 0);
    visit_records(log, |record| checker.check_record(&record))?;
    Ok(checker)
}

/// A fork of a fork, whose fork point is inside its parent's tail.
fn create_nested_fork() -> (ExpectedLog, Vec<(Source, u64)>) {
    let mut parent = ExpectedLog::new(PARTITION, 2, 3);
    parent.append_tail(Fork(1), 5);
    let mut child = parent.fork_at(5);
    child.append_tail(Fork(2), 1);
    let root = [(History, 0), (History, 1), (Producer(0), 0)];
    (child, [root, [(Fork(1), 0), (Fork(1), 1), (Fork(2), 0)]].concat())
}

#[test]
fn complete_delivery_passes() {
    let checker = deliver_sequences(&[0, 1, 2]).unwrap();
    assert!(checker.is_caught_up(&create_send_logs(3, &[])));
    assert_eq!(checker.check_completeness(&create_send_logs(3, &[])), Ok(()));
}

#[test]
fn loss_is_detected_at_any_position() {
    for (sequences, sequence) in [([1, 2], 0), ([0, 2], 1), ([0, 1], 2)] {
        let checker = deliver_sequences(&sequences).unwrap();
        let expected = Violation::Lost { writer: Producer(0), sequence };
        assert_eq!(checker.check_completeness(&create_send_logs(3, &[])), Err(expected));
    }
}

#[test]
fn acknowledgement_with_another_offset_is_detected() {
    let mut logs = create_send_logs(1, &[]);
    logs[0].add_acknowledgement(0);
    let result = deliver_sequences(&[0, 1]).unwrap().check_completeness(&logs);
    assert_eq!(result, Err(Violation::WrongAcknowledgement { writer: Producer(0) }));
}

#[test]
fn failed_send_may_be_absent_or_present() {
    for sequences in [&[0, 2][..], &[0, 1, 2]] {
        let checker = deliver_sequences(sequences).unwrap();
        assert_eq!(checker.check_completeness(&create_send_logs(3, &[1])), Ok(()));
    }
}

#[test]
fn duplication_and_reordering_are_detected() {
    for sequences in [[0, 1, 1], [0, 2, 1]] {
        assert!(matches!(
            deliver_sequences(&sequences),
            Err(Violation::Repeated { offset: 2, .. })
        ));
    }
}

#[test]
fn groups_that_see_different_orders_are_detected() {
    let first = deliver_log(&[(Producer(0), 0), (Producer(1), 0)]).unwrap();
    let second = deliver_log(&[(Producer(1), 0), (Producer(0), 0)]).unwrap();
    assert_eq!(first.check_agreement(&first), Ok(()));
    assert_eq!(first.check_agreement(&second), Err(Violation::Diverged { end_offset: 2 }));
}

#[test]
fn skipped_offset_and_wrong_partition_are_detected() {
    let check_record = |mut checker: DeliveryChecker| {
        visit_records(&[(Producer(0), 0)], |record| checker.check_record(&record).map(drop))
    };
    let result = check_record(DeliveryChecker::new(FORMAT, PARTITION, -1, 1));
    assert_eq!(result, Err(Violation::WrongOffset { expected: -1, actual: 0 }));
    let result = check_record(DeliveryChecker::new(FORMAT, PARTITION + 1, 0, 1));
    assert!(matches!(result, Err(Violation::Misplaced { offset: 0, .. })));
}

#[test]
fn every_flipped_bit_and_truncation_is_detected() {
    let check_mutations = |record: Record<'_>| {
        let (key, value) = (record.key.unwrap(), record.value.unwrap());
        let check_bytes = |bytes: &[u8]| {
            let (key, value) = bytes.split_at(key.len());
            let record = Record { key: Some(key), value: Some(value), ..record.clone() };
            DeliveryChecker::new(FORMAT, PARTITION, 0, 1).check_record(&record).map(drop)
        };
        let original = [key, value].concat();
        for bit in 0..original.len() * 8 {
            let mut bytes = original.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(check_bytes(&bytes), Err(Violation::Corrupt { offset: 0 }), "bit {bit}");
        }
        for length in key.len()..original.len() {
            assert_eq!(check_bytes(&original[..length]), Err(Violation::Corrupt { offset: 0 }));
        }
        check_bytes(&original)
    };
    visit_records(&[(Producer(0), 0)], check_mutations).unwrap();
}

#[test]
fn fork_record_on_production_is_detected() {
    let result = deliver_log(&[(Producer(0), 0), (Fork(1), 0)]);
    assert!(matches!(result, Err(Violation::Misplaced { offset: 1, .. })));
}

#[test]
fn nested_fork_passes_only_when_read_to_its_end() {
    let (expected, log) = create_nested_fork();
    assert!(replay_log(&expected, &log).unwrap().check_completeness().is_ok());
    assert!(replay_log(&expected, &log[..5]).unwrap().check_completeness().is_err());
}

#[test]
fn leak_into_a_fork_is_detected_at_any_offset() {
    let (expected, log) = create_nested_fork();
    let sibling_records = (0..=log.len()).map(|offset| (offset, (Fork(3), 0)));
    let records_after_fork_points = [(3, (Producer(0), 1)), (5, (Fork(1), 2)), (1, (History, 2))];
    for (index, leaked) in sibling_records.chain(records_after_fork_points) {
        let result = replay_log(&expected, &[&log[..index], &[leaked]].concat());
        assert!(
            matches!(result, Err(Violation::Misplaced { offset, .. }) if offset == index as i64),
            "{leaked:?} at offset {index}: {result:?}"
        );
    }
}

#[test]
fn different_production_prefix_changes_the_digest() {
    let (expected, mut log) = create_nested_fork();
    let digest = replay_log(&expected, &log).unwrap().production_digest;
    log[2] = (Producer(1), 0);
    assert_ne!(replay_log(&expected, &log).unwrap().production_digest, digest);
}
