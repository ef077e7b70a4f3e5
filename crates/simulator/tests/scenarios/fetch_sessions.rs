//! A fetch session that has reached the end of a topic's partition is sent each later batch, and
//! answers without asking the shard. Each test changes the log or the position in that state.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::protocol::messages::FetchRequest;
use forklog_client::protocol::messages::fetch_request::{
    FetchPartition, FetchTopic, ForgottenTopic,
};
use forklog_client::protocol::records::RecordBatchDecoder;
use forklog_client::{ClientError, Connection, ResponseError, check_error_code};
use forklog_simulator::{Node, wait_until};
use futures::future::join;
use tokio::time::sleep;

use crate::scenario::*;

const LONG_POLL_MS: i32 = 5000;

/// An incremental session on partition 0 of [`TOPIC`]. Like the Java client, it names the partition
/// only when the offset changes, and keeps the last offsets that a response reported.
struct Session {
    connection: Connection,
    id: i32,
    epoch: i32,
    fetch_offset: Option<i64>,
    reported_offsets: Range<i64>,
}

impl Session {
    /// Opens a session on the leader, at the end of the empty partition.
    async fn open(scenario: &Scenario) -> Result<(Self, &Node)> {
        let (leader, _) = scenario.get_roles().await?;
        let connection = scenario.connect(leader).await?;
        let mut session =
            Self { connection, id: 0, epoch: 0, fetch_offset: None, reported_offsets: -1..-1 };
        session.check_fetch(0, 0..0).await?;
        Ok((session, leader))
    }

    /// Returns the IDs of all records in the response.
    async fn send_request(&mut self, request: FetchRequest) -> Result<Vec<i64>> {
        let request = request.with_session_id(self.id).with_session_epoch(self.epoch);
        let response = self.connection.send(&request.with_min_bytes(1)).await?;
        assert_eq!(response.error_code, 0, "the session was lost");
        (self.id, self.epoch) = (response.session_id, self.epoch + 1);
        let mut record_ids = Vec::new();
        for partition in response.responses.into_iter().flat_map(|topic| topic.partitions) {
            check_error_code(partition.error_code, None)?;
            self.reported_offsets = partition.log_start_offset..partition.high_watermark;
            let batches =
                RecordBatchDecoder::decode_all(&mut partition.records.unwrap_or_default());
            for record in batches?.into_iter().flat_map(|batch| batch.records) {
                // The timestamp is the ID: the offset, plus a multiple of 1000 for a reused name.
                assert_eq!(record.offset % 1000, record.timestamp % 1000);
                record_ids.push(record.timestamp);
            }
        }
        Ok(record_ids)
    }

    async fn fetch_records(&mut self, offset: i64, max_wait_ms: i32) -> Result<Vec<i64>> {
        let mut request = FetchRequest::default().with_max_wait_ms(max_wait_ms);
        if self.fetch_offset.replace(offset) != Some(offset) {
            let partition = FetchPartition::default()
                .with_fetch_offset(offset)
                .with_partition_max_bytes(1 << 20);
            let topic = FetchTopic::default().with_topic(create_topic_name(TOPIC));
            request.topics.push(topic.with_partitions(vec![partition]));
        }
        self.send_request(request).await
    }

    async fn forget_partition(&mut self) -> Result<Vec<i64>> {
        self.fetch_offset = None;
        let topic =
            ForgottenTopic::default().with_topic(create_topic_name(TOPIC)).with_partitions(vec![0]);
        self.send_request(FetchRequest::default().with_forgotten_topics_data(vec![topic])).await
    }

    /// Checks that one fetch without a wait returns exactly `expected`.
    async fn check_fetch(&mut self, offset: i64, expected: Range<i64>) -> Result<()> {
        assert_eq!(self.fetch_records(offset, 0).await?, Vec::from_iter(expected), "from {offset}");
        Ok(())
    }

    /// Checks that fetches without a wait return all of `offsets`, and then nothing.
    async fn check_catch_up(&mut self, offsets: Range<i64>) -> Result<()> {
        let mut offset = offsets.start;
        while offset < offsets.end {
            let record_ids = self.fetch_records(offset, 0).await?;
            let end_offset = offset + record_ids.len().max(1) as i64;
            assert_eq!(record_ids, Vec::from_iter(offset..end_offset));
            offset = end_offset;
        }
        self.check_fetch(offsets.end, 0..0).await?;
        assert_eq!((offset, self.reported_offsets.end), (offsets.end, offsets.end));
        Ok(())
    }

    async fn get_error_code(&mut self, offset: i64) -> Option<ResponseError> {
        let error = self.fetch_records(offset, 0).await.expect_err("the fetch succeeded");
        error.downcast_ref::<ClientError>()?.get_code()
    }

    /// Checks that an append of `record_ids` at `offset` ends a long poll.
    async fn check_wakeup(
        &mut self,
        scenario: &Scenario,
        offset: i64,
        record_ids: Range<i64>,
    ) -> Result<()> {
        let append = async {
            sleep(Duration::from_millis(200)).await;
            scenario.append_records(TOPIC, record_ids.clone()).await
        };
        let (fetched_ids, result) = join(self.fetch_records(offset, LONG_POLL_MS), append).await;
        assert_eq!(fetched_ids?, Vec::from_iter(record_ids), "the long poll at {offset}");
        result
    }
}

async fn wait_until_leader(scenario: &Scenario, node: &Node) -> Result<()> {
    wait_until(TIMEOUT, async || {
        let (leader, _) = scenario.get_roles().await?;
        ensure!(leader.get_id() == node.get_id(), "node {} leads", leader.get_id());
        Ok(())
    })
    .await
}

#[test]
fn pushed_batches_follow_a_seek_in_either_direction() {
    run_scenario(async |scenario| {
        let (mut session, _) = Session::open(scenario).await?;
        scenario.append_records(TOPIC, 0..30).await?;
        // A repeated offset, a later batch, an offset inside a batch, and a batch already passed.
        for (offset, expected) in [(0, 0..30), (0, 0..30), (10, 10..30), (25, 20..30)] {
            session.check_fetch(offset, expected).await?;
        }
        session.check_catch_up(10..30).await?;

        session.check_wakeup(scenario, 30, 30..40).await?;
        session.check_fetch(40, 0..0).await?;
        session.check_catch_up(0..40).await?;
        assert_eq!(session.get_error_code(41).await, Some(ResponseError::OffsetOutOfRange));
        session.check_wakeup(scenario, 40, 40..50).await
    });
}

#[test]
fn retried_batch_is_not_pushed_again() {
    run_scenario(async |scenario| {
        let (mut session, _) = Session::open(scenario).await?;
        let (partition, batch) = (get_partition(TOPIC), scenario.prepare_batch(0..10).await?);
        for _ in 0..2 {
            assert_eq!(scenario.append_batch(&partition, &batch).await?, 0);
        }
        session.check_fetch(0, 0..10).await?;
        session.check_fetch(10, 0..0).await?;

        assert_eq!(scenario.append_batch(&partition, &batch).await?, 0);
        session.check_fetch(10, 0..0).await?;
        assert_eq!(session.reported_offsets, 0..10);
        session.check_wakeup(scenario, 10, 10..20).await
    });
}

#[test]
fn pushed_batches_are_not_served_after_delete_records() {
    run_scenario(async |scenario| {
        let (mut session, _) = Session::open(scenario).await?;
        scenario.append_records(TOPIC, 0..30).await?;
        session.check_fetch(0, 0..30).await?;
        scenario.client.delete_records(&get_partition(TOPIC), 20).await?;
        assert_eq!(session.get_error_code(0).await, Some(ResponseError::OffsetOutOfRange));
        session.check_catch_up(20..30).await?;

        // A session at the end learns the new start without an append.
        scenario.client.delete_records(&get_partition(TOPIC), 30).await?;
        session.check_fetch(30, 0..0).await?;
        assert_eq!(session.reported_offsets, 30..30);
        session.check_wakeup(scenario, 30, 30..40).await
    });
}

#[test]
fn pushed_batches_of_a_deleted_topic_are_not_served_under_its_reused_name() {
    run_scenario_with_name_reuse(async |scenario| {
        let (mut session, _) = Session::open(scenario).await?;
        // One batch is in the session and one in its queue, at the offsets of the next topic's.
        session.check_wakeup(scenario, 0, 0..10).await?;
        scenario.append_records(TOPIC, 10..20).await?;
        scenario.client.delete_topic(TOPIC).await?;
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        session.check_fetch(0, 0..0).await?;
        assert_eq!(session.reported_offsets, 0..0);
        session.check_wakeup(scenario, 0, 1000..1010).await?;

        scenario.client.delete_topic(TOPIC).await?;
        assert_eq!(session.get_error_code(0).await, Some(ResponseError::UnknownTopicOrPartition));
        scenario.client.create_topic(TOPIC, 1, &[]).await?;
        session.check_wakeup(scenario, 0, 2000..2010).await
    });
}

#[test]
fn session_on_a_deposed_leader_gives_no_empty_fetch_and_resumes_when_leadership_returns() {
    // With 1,000 records, the deposed node catches up from a snapshot, which replaces its shard.
    for (is_fetched_while_deposed, end_offset) in [(true, 20), (false, 20), (false, 1000)] {
        run_scenario(async |scenario| {
            let (mut session, leader) = Session::open(scenario).await?;
            session.check_wakeup(scenario, 0, 0..10).await?;
            session.check_fetch(10, 0..0).await?;
            let batch = scenario.prepare_batch(10..20).await?;

            // The paused node does not learn of the election before the fetch arrives.
            scenario.cluster.isolate_node(leader);
            leader.host.set_paused(true);
            let successor = scenario.connect(scenario.wait_for_successor(leader).await?).await?;
            let append =
                async || Ok(successor.produce(&get_partition(TOPIC), batch.clone()).await?);
            assert_eq!(wait_until(TIMEOUT, append).await?, 10);
            let producer = scenario.client.init_producer_id().await?;
            for first_id in (20..end_offset).step_by(10) {
                let batch = create_batch(producer, first_id as i32 - 20, first_id..first_id + 10);
                successor.produce(&get_partition(TOPIC), batch).await?;
                sleep(Duration::from_millis(20)).await;
            }
            leader.host.set_paused(false);
            if is_fetched_while_deposed {
                let code = session.get_error_code(10).await;
                assert_eq!(code, Some(ResponseError::NotLeaderOrFollower));
            }

            scenario.cluster.get_network().heal_links(0.0);
            wait_until_leader(scenario, leader).await?;
            session.check_catch_up(10..end_offset).await?;
            session.check_wakeup(scenario, end_offset, end_offset..end_offset + 10).await
        });
    }
}

#[test]
fn session_that_stops_fetching_misses_no_record() {
    run_scenario(async |scenario| {
        let (mut session, _) = Session::open(scenario).await?;
        // More batches than a partition may hold, and then more bytes than the queue may.
        for offsets in [0..3000, 3000..15_000] {
            scenario.append_records(TOPIC, offsets.clone()).await?;
            session.check_catch_up(offsets).await?;
        }

        assert!(session.forget_partition().await?.is_empty());
        scenario.append_records(TOPIC, 15_000..15_020).await?;
        assert!(session.send_request(FetchRequest::default()).await?.is_empty());
        session.check_catch_up(15_000..15_020).await?;
        session.check_wakeup(scenario, 15_020, 15_020..15_030).await
    });
}
