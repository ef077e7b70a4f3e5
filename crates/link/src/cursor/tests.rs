use forklog_api::LinkPosition;
use forklog_kafka::protocol::messages::fetch_response::EpochEndOffset;
use forklog_kafka::records::StoredBatch;

use super::*;
use crate::batches::tests::{create_batch, create_response};

fn create_plain_batch(offsets: Range<i64>, record_offsets: &[i64], key: &[u8]) -> StoredBatch {
    create_batch(offsets, record_offsets, key, (-1, 0))
}

/// Its copy has the last record at offset 4, and ends at 8.
fn load_cursor(tombstone_retention_ms: Option<i64>) -> Cursor {
    let mut cursor = Cursor::new(Assignment {
        id: LinkedPartitionId::default(),
        partition: TopicPartition::new("events", 0),
        source_uuid: Uuid::nil(),
        leader_epoch: 3,
        is_recreated: false,
        is_initial: true,
        tombstone_retention_ms,
    });
    let position = LinkPosition {
        last_record: create_plain_batch(4..5, &[4], b"key").validate_copy().unwrap(),
        source_epoch: Some(3),
        report_time_ms: Some(1),
        ..LinkPosition::default()
    };
    cursor.load_copy(CopyState { end_offset: 8, position, ..CopyState::default() }).unwrap();
    cursor
}

#[track_caller]
fn assert_stop(action: Action, expected_text: &str) {
    let Action::Change(CopyChange { step: CopyStep::Stop { reason }, expected_offset: 8, .. }) =
        action
    else {
        panic!("expected a stop, but got {action:?}");
    };
    assert!(reason.contains(expected_text), "{reason}");
}

#[test]
fn continues_with_the_source_epoch_after_the_last_record_matches() {
    let mut cursor = load_cursor(None);
    assert_eq!(cursor.get_fetch_position(), Some((4, None)));
    let batches =
        [create_plain_batch(2..5, &[2, 3, 4], b"key"), create_plain_batch(8..9, &[8], b"key")];
    assert_eq!(cursor.handle_fetch(&create_response(&batches)), Ok(Action::None));
    assert_eq!(
        (cursor.get_fetch_position(), cursor.create_heartbeat()),
        (Some((8, Some(3))), None)
    );
}

#[test]
fn stops_if_the_source_has_other_records_below_the_end() {
    for (record_offsets, key, expected) in
        [(&[4][..], b"new", "offset 4"), (&[4, 6], b"key", "offset 6"), (&[], b"key", "offset 4")]
    {
        let data = create_response(&[create_plain_batch(4..9, record_offsets, key)]);
        assert_stop(load_cursor(None).handle_fetch(&data).unwrap(), expected);
    }
}

#[test]
fn accepts_a_last_record_that_compaction_or_retention_has_removed() {
    let data = create_response(&[create_plain_batch(5..9, &[8], b"key")]);
    let (mut compacted, mut trimmed) = (load_cursor(Some(1000)), load_cursor(None));
    assert_eq!(trimmed.handle_source_range(5..9, true), Action::None);
    for cursor in [&mut compacted, &mut trimmed] {
        assert_eq!(cursor.handle_fetch(&data), Ok(Action::None));
        assert_eq!(cursor.get_fetch_position(), Some((8, Some(3))));
    }
}

#[test]
fn reports_the_absence_of_the_last_record_if_the_source_starts_at_the_end_of_the_copy() {
    let mut cursor = load_cursor(None);
    assert_eq!(cursor.handle_source_range(8..9, true), Action::None);
    let action = cursor.handle_fetch(&create_response(&[create_plain_batch(8..9, &[8], b"key")]));
    let Ok(Action::Change(CopyChange { step: CopyStep::Append(report), .. })) = action else {
        panic!("expected an append, but got {action:?}");
    };
    assert!(report.details.unwrap().lacks_last_record);
}

#[test]
fn stops_after_truncation_or_retention() {
    assert_stop(load_cursor(None).handle_source_range(0..4, false), "truncated to offset 4");
    assert_stop(load_cursor(None).handle_source_range(10..12, true), "offsets 8 to 9");
    let epoch_end = EpochEndOffset::default().with_end_offset(6);
    let data = create_response(&[]).with_diverging_epoch(epoch_end);
    assert_stop(load_cursor(None).handle_fetch(&data).unwrap(), "truncated to offset 6");
}

#[test]
fn stops_at_message_format_1() {
    let mut bytes = create_plain_batch(4..5, &[4], b"key").bytes.to_vec();
    bytes[16] = 1;
    let data = PartitionData::default().with_records(Some(bytes.into()));
    assert_stop(load_cursor(None).handle_fetch(&data).unwrap(), "record format v1");
}
