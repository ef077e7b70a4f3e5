//! Deduplication by content, when a producer reuses, rewinds or skips sequences.

use forklog_core::shard::{
    AppendError, Appended, FirstSequence, SessionId, ShardCommand, ShardOutput,
};
use forklog_core::{LogId, TopicId};
use forklog_kafka::records::{BatchBuilder, Compression, ProducerStamp};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::cluster::Cluster;

#[derive(Clone, Copy, PartialEq)]
enum Command {
    /// Its entries are in released WALs, so their results must not change.
    Release0_2,
    Current,
}

const COMMANDS: [Command; 2] = [Command::Release0_2, Command::Current];

/// Each character of a text is the value of one record.
struct Producer {
    cluster: Cluster,
    topic_id: TopicId,
    producer_id: i64,
    timestamp: i64,
    session_count: u32,
}

fn refuse_sequence(expected_sequence: i32) -> Result<i64, AppendError> {
    Err(AppendError::OutOfOrderSequence { expected_sequence })
}

fn refuse_resend(epoch: i16) -> Result<i64, AppendError> {
    Err(AppendError::ResentInNewEpoch { epoch })
}

impl Producer {
    fn new(command: Command) -> Self {
        let (mut cluster, topic_id) = Cluster::with_chunks(0);
        cluster.uses_release_0_2_command = command == Command::Release0_2;
        Self { cluster, topic_id, producer_id: 7, timestamp: 0, session_count: 1 }
    }

    /// The log has `batches`, in epoch 0.
    fn with_batches(command: Command, batches: &[&str]) -> Self {
        let (mut producer, mut sequence) = (Self::new(command), 0);
        for text in batches {
            assert_eq!(producer.send_text(0, sequence, text), Ok(sequence.into()));
            sequence += text.len() as i32;
        }
        producer
    }

    fn start_session(&mut self) {
        self.session_count += 1;
        self.cluster.session_id = Some(SessionId(self.session_count.to_le_bytes()));
    }

    fn append_text(
        &mut self,
        producer_epoch: i16,
        base_sequence: i32,
        text: &str,
    ) -> Result<Appended, AppendError> {
        let mut builder = BatchBuilder::new();
        text.bytes()
            .for_each(|byte| builder.append_record(self.timestamp, None, Some(&[byte]), &[]));
        let stamp = ProducerStamp { producer_id: self.producer_id, producer_epoch, base_sequence };
        let target = self.cluster.get_target(self.topic_id);
        self.cluster.append(&target, 0, builder.finish(Compression::None, stamp)).unwrap()
    }

    /// Returns the base offset. One replica decides from a restored checkpoint.
    fn send_text(&mut self, epoch: i16, sequence: i32, text: &str) -> Result<i64, AppendError> {
        self.cluster.restart();
        self.append_text(epoch, sequence, text).map(|appended| appended.base_offset)
    }

    /// Fills a page with other producers, which each append `-`, and archives it.
    fn archive(&mut self) -> usize {
        self.archive_idle_since(i64::MAX)
    }

    fn archive_idle_since(&mut self, before_ms: i64) -> usize {
        let (own_id, first_id) = (self.producer_id, i64::from(self.session_count) * 1000);
        for producer_id in first_id..first_id + 128 {
            self.producer_id = producer_id;
            self.append_text(0, 0, "-").unwrap();
        }
        self.producer_id = own_id;
        self.start_session();
        let log_id = LogId { owner_id: self.topic_id, partition: 0 };
        let command = ShardCommand::ArchiveProducers { log_id, kept_count: 0, before_ms };
        self.cluster.commit_to_shard(0, &command);
        128
    }

    fn trim_history(&mut self) {
        let command = ShardCommand::TrimProducerHistory {
            topic_ids: vec![self.topic_id],
            before_ms: i64::MAX,
        };
        while matches!(self.cluster.commit_to_shard(0, &command), ShardOutput::DeletionIncomplete) {
        }
    }
}

#[test]
fn reused_sequence_stores_both_batches_and_recognizes_their_restamped_retries() {
    for command in COMMANDS {
        for other_text in ["x", "xyz", "abz", "wxyz"] {
            let mut producer = Producer::with_batches(command, &["abc"]);
            let end_sequence = other_text.len() as i32;
            for timestamp in 1..3 {
                producer.timestamp = timestamp;
                assert_eq!(producer.send_text(0, 0, other_text), Ok(3));
                assert_eq!(producer.send_text(0, 0, "abc"), Ok(0));
            }
            assert_eq!(producer.send_text(0, end_sequence, "n"), Ok(3 + i64::from(end_sequence)));
        }
    }
}

#[test]
fn concurrent_senders_that_retry_one_sequence_store_each_batch_once() {
    for command in COMMANDS {
        let mut producer = Producer::new(command);
        for (offset, value) in (0..).zip('a'..='z').cycle().take(52) {
            assert_eq!(producer.send_text(0, 0, &value.to_string()), Ok(offset));
        }
    }
}

#[test]
fn split_or_merged_retry_is_not_stored_again() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["ab", "cde"]);
        producer.start_session();
        for (sequence, text) in
            [(2, "c"), (2, "cdef"), (3, "d"), (3, "de"), (3, "def"), (0, "abcde")]
        {
            assert_eq!(producer.send_text(0, sequence, text), refuse_sequence(5), "{text}");
        }
        assert_eq!(producer.send_text(0, 5, "f"), Ok(5));
    }
}

#[test]
fn retry_before_the_window_is_refused_however_often_it_comes() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e", "f", "g"]);
        producer.cluster.may_skip_sequences = true;
        for timestamp in 0..3 {
            producer.timestamp = timestamp;
            assert_eq!(producer.send_text(0, 1, "b"), refuse_sequence(7));
        }
    }
}

#[test]
fn producer_that_rewinds_before_the_window_continues_with_its_second_batch() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e", "f", "g"]);
        assert_eq!(producer.send_text(0, 1, "x"), refuse_sequence(7));
        for sequence in 1..10 {
            assert_eq!(producer.send_text(0, sequence, "y"), Ok(6 + i64::from(sequence)));
        }
    }
}

#[test]
fn late_batch_of_another_session_is_no_evidence_of_a_rewind() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e", "f", "g"]);
        assert_eq!(producer.send_text(0, 1, "x"), refuse_sequence(7));
        producer.start_session();
        assert_eq!(producer.send_text(0, 1, "b"), refuse_sequence(7));
    }
}

#[test]
fn late_attempt_of_a_forgotten_batch_is_not_stored_after_a_rewind() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e"]);
        for sequence in 0..3 {
            assert_eq!(producer.send_text(0, sequence, "x"), Ok(5 + i64::from(sequence)));
        }
        producer.send_text(0, 3, "yyy").unwrap();
        producer.send_text(0, 1, "z").unwrap();
        producer.send_text(0, 2, "z").unwrap();
        producer.send_text(0, 3, "z").unwrap();
        producer.start_session();
        assert_eq!(producer.send_text(0, 1, "x"), refuse_sequence(4));
    }
}

#[test]
fn producer_restarts_at_zero_in_its_epoch_only_with_other_records() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e", "f", "g"]);
        assert_eq!(producer.send_text(0, 0, "a"), refuse_sequence(7));
        assert_eq!(producer.send_text(0, 0, "x"), Ok(7));
        assert_eq!(producer.send_text(0, 1, "y"), Ok(8));
    }
}

#[test]
fn last_batches_of_an_earlier_session_are_recognized_for_ten_minutes() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b", "c", "d", "e"]);
        producer.start_session();
        (5..100).for_each(|sequence| assert!(producer.append_text(0, sequence, "x").is_ok()));
        assert_eq!(producer.send_text(0, 0, "a"), Ok(0));
        assert_eq!(producer.send_text(0, 5, "x"), refuse_sequence(100));
        producer.cluster.time_ms = 600_001;
        assert_eq!(producer.send_text(0, 100, "x"), Ok(100));
        assert_eq!(producer.send_text(0, 1, "b"), refuse_sequence(101));
    }
}

#[test]
fn retry_of_an_earlier_epoch_gets_its_offset() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["ab"]);
        assert_eq!(producer.send_text(1, 0, "c"), Ok(2));
        assert_eq!(producer.send_text(0, 0, "ab"), Ok(0));
        assert_eq!(
            producer.send_text(0, 0, "xy"),
            Err(AppendError::StaleEpoch { current_epoch: 1 })
        );
    }
}

#[test]
fn new_epoch_cannot_resend_unanswered_records_even_after_their_deletion() {
    for command in COMMANDS {
        for text in ["abc", "bcd", "cdefg", "def", "f", "fgh"] {
            let mut producer = Producer::with_batches(command, &["abc", "def"]);
            producer.cluster.flush();
            producer.cluster.advance_start(producer.topic_id, 0, 6);
            producer.cluster.collect_garbage();
            // Each refusal is lost.
            for epoch in 1..3 {
                producer.start_session();
                assert_eq!(producer.send_text(epoch, 0, text), refuse_resend(epoch), "{text}");
                assert_eq!(producer.send_text(epoch, 0, text), refuse_resend(epoch), "{text}");
            }
        }
    }
}

#[test]
fn resent_batches_are_refused_one_by_one_and_only_once() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["abc", "def"]);
        producer.start_session();
        assert_eq!(producer.send_text(1, 0, "abc"), refuse_resend(1));
        assert_eq!(producer.send_text(1, 3, "def"), refuse_sequence(0));
        assert_eq!(producer.send_text(2, 0, "defg"), refuse_resend(2));
        assert_eq!(producer.send_text(3, 0, "defg"), Ok(6));
    }
}

#[test]
fn new_epoch_can_repeat_records_that_are_no_resend() {
    for command in COMMANDS {
        for (is_new_session, timestamp, text) in [
            (false, 0, "def"),
            (false, 0, "fxyz"),
            (true, 1, "def"),
            (true, 0, "dxyz"),
            (true, 0, "cxyz"),
            (true, 0, "xyzf"),
        ] {
            let mut producer = Producer::with_batches(command, &["abc", "def"]);
            if is_new_session {
                producer.start_session();
            }
            producer.timestamp = timestamp;
            assert_eq!(producer.send_text(1, 0, text), Ok(6), "{text}");
        }
    }
}

#[test]
fn producer_that_gave_up_on_a_batch_skips_its_sequences() {
    for command in COMMANDS {
        let mut producer = Producer::new(command);
        producer.cluster.may_skip_sequences = true;
        for (offset, (epoch, sequence)) in (0..).zip([(0, 3), (0, 9), (1, 20)]) {
            assert_eq!(producer.send_text(epoch, sequence, "a"), Ok(offset));
            assert_eq!(producer.send_text(epoch, sequence, "a"), Ok(offset));
        }
    }
}

#[test]
fn trimmed_producer_keeps_its_sequence_and_its_last_batch() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["ab", "cd"]);
        producer.trim_history();
        let log = &producer.cluster.shards[0][1].shard.get_logs(producer.topic_id)[0].1;
        assert!(!log.has_producers_idle_since(i64::MAX));
        assert_eq!(producer.send_text(0, 0, "ab"), refuse_sequence(4));
        assert_eq!(producer.send_text(0, 2, "cd"), Ok(2));
        assert_eq!(producer.send_text(0, 5, "f"), refuse_sequence(4));
        assert_eq!(producer.send_text(0, 4, "e"), Ok(4));
    }
}

#[test]
fn log_keeps_the_latest_1024_trimmed_producers() {
    for command in COMMANDS {
        let mut producer = Producer::new(command);
        for index in 0..3000 {
            (producer.producer_id, producer.cluster.time_ms) = (3000 - index, index);
            producer.append_text(0, 0, "a").unwrap();
        }
        producer.trim_history();
        producer.cluster.restart();
        for producer_id in 1..=3000 {
            producer.producer_id = producer_id;
            assert_eq!(
                producer.append_text(0, 1, "b").is_ok(),
                producer_id <= 1024,
                "{producer_id}"
            );
        }
    }
}

#[test]
fn producer_without_digests_continues_with_them_and_cannot_return() {
    for command in COMMANDS {
        let mut producer = Producer::new(command);
        producer.cluster.session_id = None;
        assert_eq!(producer.send_text(0, 0, "a"), Ok(0));
        producer.start_session();
        assert_eq!(producer.send_text(0, 1, "b"), Ok(1));
        assert!(producer.append_text(0, 0, "x").unwrap().is_unverified);
        assert!(!producer.append_text(0, 1, "b").unwrap().is_unverified);
        producer.cluster.session_id = None;
        assert_eq!(producer.send_text(0, 2, "c"), Err(AppendError::MissingDigest));
    }
}

#[test]
fn success_names_the_offset_of_the_records_whatever_the_sequences_are() {
    for command in COMMANDS {
        for seed in 0..20 {
            let (mut random, mut producer) = (StdRng::seed_from_u64(seed), Producer::new(command));
            let (mut log, mut epoch, mut sequence, mut retry_count) = (String::new(), 0, 0, 0);
            for _ in 0..500 {
                match random.random_range(0..20) {
                    0 => (epoch, sequence) = (epoch + 1, 0),
                    1 => producer.start_session(),
                    2 => producer.cluster.restart(),
                    3 => producer.trim_history(),
                    4 => producer.cluster.may_skip_sequences ^= true,
                    5..15 => sequence = (sequence + random.random_range(-3..3)).max(0),
                    _ => {}
                }
                let text: String =
                    (0..random.random_range(1..4)).map(|_| random.random_range('a'..'c')).collect();
                let Ok(appended) = producer.append_text(epoch, sequence, &text) else { continue };
                match appended.is_retry {
                    true => retry_count += 1,
                    false => log.push_str(&text),
                }
                assert!(log[appended.base_offset as usize..].starts_with(&text), "seed {seed}");
                sequence += text.len() as i32;
            }
            assert!(retry_count > 0, "seed {seed}");
            assert_eq!(producer.cluster.read_timestamps(producer.topic_id).len(), log.len());
        }
    }
}

#[test]
fn first_batch_that_outlives_its_successors_is_not_stored_again() {
    for (epoch, is_trimmed) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut producer = Producer::new(Command::Current);
        if epoch == 1 {
            producer.send_text(0, 0, "z").unwrap();
        }
        producer.send_text(epoch, 0, "a").unwrap();
        producer.start_session();
        (1..10).for_each(|sequence| assert!(producer.append_text(epoch, sequence, "x").is_ok()));
        match is_trimmed {
            true => producer.trim_history(),
            false => producer.cluster.time_ms = 600_001,
        }
        producer.send_text(epoch, 10, "x").unwrap();
        assert_eq!(producer.send_text(epoch, 0, "a"), refuse_sequence(11));
    }
}

#[test]
fn producer_that_was_accepted_after_a_gap_is_marked_until_its_next_epoch() {
    for command in COMMANDS {
        let mut producer = Producer::new(command);
        producer.cluster.first_sequence = FirstSequence::Any;
        for (epoch, sequences) in [(0, 5..50), (1, 0..50)] {
            for sequence in sequences {
                let appended = producer.append_text(epoch, sequence, "a").unwrap();
                assert_eq!(
                    appended.may_follow_gap,
                    epoch == 0,
                    "epoch {epoch}, sequence {sequence}"
                );
            }
        }
    }
}

#[test]
fn lookup_finds_a_stored_batch_and_appends_no_other() {
    let mut producer = Producer::with_batches(Command::Current, &["ab", "cd"]);
    producer.cluster.first_sequence = FirstSequence::RetryOnly;
    assert_eq!(producer.send_text(0, 2, "cd"), Ok(2));
    for (epoch, sequence, text) in [(0, 2, "xy"), (0, 4, "e"), (1, 0, "e")] {
        assert_eq!(producer.send_text(epoch, sequence, text), Err(AppendError::NotStored));
    }
    producer.producer_id = 8;
    assert_eq!(producer.send_text(0, 0, "ab"), Err(AppendError::NotStored));
    assert_eq!(producer.cluster.read_timestamps(producer.topic_id).len(), 4);
}

#[test]
fn released_command_still_forgets_a_first_batch_that_outlives_its_successors() {
    let mut producer = Producer::with_batches(Command::Release0_2, &["a"]);
    producer.start_session();
    (1..10).for_each(|sequence| assert!(producer.append_text(0, sequence, "x").is_ok()));
    producer.trim_history();
    producer.send_text(0, 10, "x").unwrap();
    assert_eq!(producer.send_text(0, 0, "a"), Ok(11));
}

#[test]
fn four_batches_after_one_of_another_session_can_precede_its_response() {
    let mut producer = Producer::with_batches(Command::Current, &["a"]);
    producer.start_session();
    for sequence in 1..8 {
        let appended = producer.append_text(0, sequence, "x").unwrap();
        assert_eq!(appended.may_follow_unanswered_batch, sequence <= 4, "sequence {sequence}");
    }
}

#[test]
fn retry_under_a_later_sequence_is_refused_after_a_rewind() {
    for command in COMMANDS {
        let mut producer = Producer::with_batches(command, &["a", "b"]);
        producer.start_session();
        producer.append_text(0, 1, "c").unwrap();
        for sequence in 2..100 {
            producer.append_text(0, sequence, "x").unwrap();
        }
        if command == Command::Release0_2 {
            assert_eq!(producer.send_text(0, 100, "b"), Ok(101));
            continue;
        }
        // The first refusal is lost.
        for _ in 0..2 {
            producer.start_session();
            assert_eq!(producer.send_text(0, 100, "b"), Err(AppendError::Resequenced));
        }
        for (sequence, text) in [(100, "a"), (101, "b"), (102, "b")] {
            assert_eq!(producer.send_text(0, sequence, text), Ok(i64::from(sequence) + 1));
        }
    }
}

#[test]
fn retry_is_refused_if_its_attempt_failed_after_its_successor() {
    let mut producer = Producer::with_batches(Command::Current, &["a", "b"]);
    producer.start_session();
    producer.send_text(0, 2, "c").unwrap();
    assert_eq!(producer.send_text(0, 2, "b"), Err(AppendError::Resequenced));
    producer.cluster.time_ms = 600_001;
    producer.send_text(0, 3, "d").unwrap();
    producer.start_session();
    assert_eq!(producer.send_text(0, 4, "b"), Ok(4));
}

#[test]
fn retry_is_refused_if_its_attempt_was_stored_after_its_rival() {
    let mut producer = Producer::with_batches(Command::Current, &["a", "c"]);
    producer.start_session();
    assert_eq!(producer.send_text(0, 1, "b"), Ok(2));
    producer.start_session();
    assert_eq!(producer.send_text(0, 2, "b"), Err(AppendError::Resequenced));
}

#[test]
fn retry_is_refused_after_that_of_its_rival_got_an_offset() {
    let mut producer = Producer::with_batches(Command::Current, &["a"]);
    assert_eq!(producer.send_text(0, 0, "b"), Ok(1));
    assert_eq!(producer.send_text(0, 0, "a"), Ok(0));
    assert_eq!(producer.send_text(0, 1, "b"), Err(AppendError::Resequenced));
}

#[test]
fn archived_producer_continues_without_a_refusal_and_stores_no_retry() {
    for seed in 0..10 {
        let (mut random, mut producer) =
            (StdRng::seed_from_u64(seed), Producer::new(Command::Current));
        let (mut sent, mut sequence, mut end_offset) = (Vec::<(i32, String, i64)>::new(), 0, 0);
        for index in 0..100 {
            match random.random_range(0..10) {
                0 => end_offset += producer.archive() as i64,
                1 => producer.cluster.restart(),
                2..6 if !sent.is_empty() => {
                    let age = random.random_range(0..sent.len().min(8));
                    let (sequence, text, offset) = &sent[sent.len() - 1 - age];
                    match producer.append_text(0, *sequence, text) {
                        Ok(appended) => {
                            let result = (appended.base_offset, appended.is_unverified);
                            assert_eq!(result, (*offset, false), "seed {seed}");
                        }
                        Err(error) => assert!(age >= 5, "seed {seed}: {error}"),
                    }
                }
                _ => {
                    let text = char::from(index).to_string().repeat(random.random_range(1..4));
                    let appended = producer.append_text(0, sequence, &text).unwrap();
                    assert_eq!(
                        (appended.base_offset, appended.may_follow_gap),
                        (end_offset, false)
                    );
                    sent.push((sequence, text.clone(), end_offset));
                    sequence += text.len() as i32;
                    end_offset += text.len() as i64;
                }
            }
        }
    }
}

#[test]
fn other_records_with_the_sequence_of_an_archived_batch_are_unverified() {
    let mut producer = Producer::new(Command::Current);
    producer.append_text(0, 0, "a").unwrap();
    producer.archive();
    assert!(producer.append_text(0, 0, "b").unwrap().is_unverified);
    assert!(!producer.append_text(0, 0, "a").unwrap().is_unverified);
}

#[test]
fn producer_that_has_returned_is_archived_again_only_after_an_hour() {
    let mut producer = Producer::with_batches(Command::Current, &["a"]);
    producer.archive_idle_since(1_000_000);
    for sequence in 1..8 {
        // The last append expires the batch that was restored.
        producer.cluster.time_ms = if sequence == 7 { 700_000 } else { 0 };
        producer.send_text(0, sequence, "b").unwrap();
    }
    // Only of an archived batch does the shard leave the comparison with other records to the leader.
    producer.archive_idle_since(1_000_000);
    assert!(!producer.append_text(0, 7, "c").unwrap().is_unverified);

    let mut producer = Producer::with_batches(Command::Current, &["a"]);
    producer.archive_idle_since(1_000_000);
    producer.send_text(0, 1, "b").unwrap();
    producer.archive_idle_since(4_600_000);
    assert!(producer.append_text(0, 1, "c").unwrap().is_unverified);
}

#[test]
fn archived_producers_expire_except_the_last_1024() {
    let mut producer = Producer::with_batches(Command::Current, &["a"]);
    let end_offset = 1 + (0..9).map(|_| producer.archive() as i64).sum::<i64>();
    producer.trim_history();
    assert_eq!(producer.send_text(0, 0, "a"), Ok(end_offset));
    producer.producer_id = 2000;
    assert_eq!(producer.send_text(0, 0, "-"), Ok(129));
}

#[test]
fn skipped_sequence_is_accepted_only_in_the_session_that_skipped_it() {
    for (batches, gap_start) in [(&["a"][..], 1), (&[], 0)] {
        for is_delayed in [true, false] {
            let mut producer = Producer::with_batches(Command::Current, batches);
            (producer.cluster.may_skip_sequences, producer.cluster.records_gaps) = (true, true);
            assert_eq!(producer.send_text(0, gap_start + 1, "c"), Ok(gap_start.into()));
            producer.cluster.may_skip_sequences = false;
            producer.cluster.restart();
            if is_delayed {
                producer.start_session();
            }
            let expected = match is_delayed {
                true => refuse_sequence(gap_start + 2),
                false => Ok(i64::from(gap_start) + 1),
            };
            assert_eq!(producer.send_text(0, gap_start, "b"), expected);
        }
    }
}
