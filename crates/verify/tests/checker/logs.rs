use forklog_verify::history::{Batch, Failure, Outcome, RecordRun, Records, Request, Response};
use forklog_verify::{History, Promise, check_history};
use kafka_protocol::ResponseError::{
    OffsetOutOfRange, OutOfOrderSequenceNumber, UnknownProducerId,
};

use crate::builder::*;

#[test]
fn detects_lost_appends() {
    let mut base = Builder::new();
    base.append("main", 1, 4).send("main", create_batch(2), create_timeout());
    base.clone().read("main", 3, &[103, 1, 2]).assert_legal();
    base.clone().read("main", 4, &[2]).assert_violates(Promise::Durability);
    base.clone().append("main", 3, 4).assert_violates(Promise::Durability);
}

#[test]
fn detects_duplicates_and_changed_retry_offsets() {
    let mut base = Builder::new();
    base.send("main", create_batch(1), create_timeout());
    base.clone().append("main", 1, 4).append("main", 1, 4).read("main", 4, &[1]).assert_legal();
    base.clone().append("main", 1, 5).read("main", 4, &[1]).assert_violates(Promise::NoDuplicate);
    base.clone().append("main", 1, 4).append("main", 1, 5).assert_violates(Promise::RetryOffset);
}

#[test]
fn allows_a_sequence_error_only_after_five_later_batches() {
    let refusal = create_refusal(OutOfOrderSequenceNumber);
    let mut builder = Builder::new();
    for sequence in 4..9 {
        let mut retried = builder.clone();
        retried.send("main", create_first_batch(), refusal.clone());
        retried.assert_violates(Promise::RetryOffset);
        let batch = Batch { producer_id: 1, sequence, ..create_batch(sequence as u64) };
        builder.send("main", batch, create_offset(sequence.into()));
    }
    builder.send("main", create_first_batch(), refusal).assert_legal();
}

#[test]
fn detects_a_log_that_lost_its_producer_state() {
    Builder::new()
        .send("main", create_first_batch(), create_refusal(UnknownProducerId))
        .assert_violates(Promise::RetryOffset);
}

#[test]
fn detects_reordered_and_skipped_sequences() {
    let [first, second] =
        [4, 5].map(|sequence| Batch { producer_id: 1, sequence, ..create_batch(sequence as u64) });
    let mut base = Builder::new();
    base.send("main", first, create_timeout()).send("main", second, create_timeout());
    base.clone().read("main", 4, &[4, 5]).assert_legal();
    base.clone().read("main", 5, &[5]).assert_legal();
    base.clone().read("main", 4, &[5, 4]).assert_violates(Promise::ProducerOrder);
    base.clone().read("main", 4, &[5]).assert_violates(Promise::ProducerOrder);
}

#[test]
fn detects_unsent_refused_and_corrupt_records() {
    Builder::new().read("main", 3, &[999]).assert_violates(Promise::NoUnsentRecord);
    Builder::new()
        .send("main", create_batch(1), create_refusal(OutOfOrderSequenceNumber))
        .read("main", 4, &[1])
        .assert_violates(Promise::NoUnsentRecord);
    let corrupt = Outcome::Ok(Response::Corrupt("CRC mismatch".into()));
    Builder::new()
        .add("main", Request::Read { partition: 0, offset: 0 }, corrupt)
        .assert_violates(Promise::NoUnsentRecord);
}

#[test]
fn detects_readers_that_disagree() {
    Builder::new()
        .send("main", create_batch(1), create_timeout())
        .send("main", create_batch(2), create_timeout())
        .read("main", 4, &[1])
        .read("main", 4, &[2])
        .assert_violates(Promise::TotalOrder);
}

#[test]
fn detects_offset_gaps() {
    let mut base = Builder::new();
    base.clone().append("main", 1, 5).assert_violates(Promise::DenseOffsets);
    base.clone().append("main", 1, i64::MAX).assert_violates(Promise::DenseOffsets);
    base.clone().get_end("main", 5).assert_violates(Promise::DenseOffsets);
    let runs = vec![RecordRun { offset: 2, first_record_id: 102, count: 2 }];
    let records = Records { runs, ..Records::default() };
    base.clone().add_read("main", 3, records.clone()).assert_legal();
    let trailing_gap = Records { gaps: Vec::from_iter(Some(4..5)), ..records.clone() };
    base.clone().add_read("main", 3, trailing_gap).assert_violates(Promise::DenseOffsets);
    base.clone().add_read("main", 1, records).assert_violates(Promise::DenseOffsets);
    base.send("main", create_batch(2), create_timeout()).append("main", 1, 5).assert_legal();
}

#[test]
fn detects_appends_out_of_real_time_order() {
    let mut builder = Builder::new();
    builder.append("main", 1, 5).append("main", 2, 4).assert_violates(Promise::RealTimeOrder);
    builder.overlap_previous(1).assert_legal();
}

#[test]
fn detects_stale_negative_answers() {
    let runs = vec![RecordRun { offset: 0, first_record_id: 100, count: 4 }];
    let old_watermark = Records { runs, high_watermark: Some(4), ..Records::default() };
    let mut base = Builder::new();
    base.append("main", 1, 4);
    for (promise, mut builder) in [
        (Promise::FreshEndOffset, base.clone().get_end("main", 4).clone()),
        (Promise::FreshEmptyFetch, base.clone().read("main", 4, &[]).clone()),
        (Promise::FreshHighWatermark, base.clone().add_read("main", 0, old_watermark).clone()),
        (Promise::FreshOutOfRange, base.clone().refuse_read("main", 5, OffsetOutOfRange).clone()),
    ] {
        builder.assert_violates(promise);
        builder.overlap_previous(1).assert_legal();
    }
}

#[test]
fn detects_early_removal() {
    let base = Builder::new();
    base.clone().advance_time(RETENTION_MS).get_start("main", 4).assert_legal();
    base.clone()
        .advance_time(RETENTION_MS / 2)
        .get_start("main", 4)
        .assert_violates(Promise::Retention);
    base.clone().delete_records(2).refuse_read("main", 1, OffsetOutOfRange).assert_legal();
    base.clone().delete_records(2).get_start("main", 3).assert_violates(Promise::Retention);
}

#[test]
fn detects_an_error_reply_with_an_offset() {
    let create_error =
        |offset| Outcome::Unknown(Failure { offset: Some(offset), ..Failure::default() });
    Builder::new().send("main", create_batch(1), create_error(-1)).assert_legal();
    Builder::new()
        .send("main", create_batch(1), create_error(0))
        .assert_violates(Promise::ErrorOffset);
}

#[test]
fn checks_group_offsets_as_registers() {
    let mut base = Builder::new();
    base.fetch_offset("main", -1).commit_offset("main", 1, DONE);
    base.commit_offset("main", 2, create_timeout()).commit_offset("main", 3, DONE);
    base.clone().fetch_offset("main", 3).fetch_offset("main", 2).assert_legal();
    for offset in [-1, 1, 7] {
        base.clone().fetch_offset("main", offset).assert_violates(Promise::FreshGroupOffset);
    }
    base.client = "agent-1";
    base.clone().fetch_offset("main", -1).assert_legal();
    base.fetch_offset("main", 3).assert_violates(Promise::FreshGroupOffset);
}

#[test]
fn names_the_log_offset_and_operations_after_a_file_round_trip() {
    let history = Builder::new().fork("a", "main").get_end("main", 3).history.clone();
    let mut file = Vec::new();
    history.write_json_lines(&mut file).unwrap();
    assert_eq!(History::read_json_lines(&file[..]).unwrap(), history);
    let violation = &check_history(&history).violations[0];
    let operation_ids: Vec<_> = violation.operations.iter().map(|operation| operation.id).collect();
    assert_eq!(
        (&*violation.topic, violation.partition, violation.offset),
        ("main", Some(0), Some(3))
    );
    assert_eq!(operation_ids, [3, 1]);
    let error = History::read_json_lines(&b"{}\n"[..]).unwrap_err();
    assert_eq!(error.to_string(), "invalid line 1");
}
