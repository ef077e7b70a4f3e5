//! Logs with gap batches and sparse batches, which only the node's internal interface appends.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use forklog_api::{
    AdminRequest, Blob, DiffRequest, ForkDiff, ForkMode, PageLimits, PromotionRequest,
    PromotionStatus, ReadRequest, Record, RecordFilter, RecordPage, SearchPage, SearchRequest,
};
use forklog_client::{
    Assignment, BatchBuilder, Compression, Connection, Consumer, ConsumerConfig, FetchOptions,
    ForkOptions, OffsetQuery, ResponseError, StartOffset,
};
use forklog_kafka::records::{ProducerStamp, create_gap_batches};
use forklog_simulator::ClusterSettings;
use serde_json::{from_value, json};

use crate::scenario::*;

/// Takes three gap batches.
const LONG_GAP: i64 = 5_000_000_000;
const LIMITS: PageLimits =
    PageLimits { record_count: 1000, byte_count: 1 << 20, max_value_bytes: None };
/// Every record has the key of a COMMIT marker, so that a marker would match as a record does.
const KEY: &[u8] = &[0, 0, 0, 1];
/// The offset and the timestamp of each record of [`Scenario::append_sparse_log`].
const RECORDS: [(i64, i64); 6] =
    [(10, 100), (11, 110), (20, 120), (30, 130), (LONG_GAP + 5, 140), (LONG_GAP + 9, 150)];
const END_OFFSET: i64 = LONG_GAP + 20;
/// In the leading gap, in holes, at records, in each batch of the long gap, and in the last gap.
const PROBED_OFFSETS: [i64; 11] =
    [4, 11, 15, 20, 31, 1000, 1 << 32, LONG_GAP - 1, LONG_GAP + 2, LONG_GAP + 7, LONG_GAP + 15];

/// Each record is its offset and its timestamp.
fn create_sparse_batch(mut next_offset: i64, records: &[(i64, i64)], codec: Compression) -> Bytes {
    let mut builder = BatchBuilder::new();
    for &(offset, timestamp) in records {
        builder.skip_offsets((offset - next_offset) as i32);
        builder.append_record(timestamp, Some(KEY), Some(b"value"), &[]);
        next_offset = offset + 1;
    }
    builder.finish(codec, ProducerStamp::NONE)
}

fn select_records(offsets: Range<i64>) -> Vec<(i64, i64)> {
    RECORDS.into_iter().filter(|(offset, _)| offsets.contains(offset)).collect()
}

fn list_positions(records: &[Record]) -> Vec<(i64, i64)> {
    records.iter().map(|record| (record.offset, record.timestamp_ms)).collect()
}

impl Scenario {
    async fn append_internal_batch(&self, name: &str, offset: i64, batch: Bytes) -> Result<()> {
        let name = name.to_owned();
        let append = self.cluster.nodes[0].call_server(|handle| async move {
            handle.append_trusted_batch(&name, 0, offset, batch).await
        });
        Ok(append.await??)
    }

    async fn append_gap(&self, name: &str, offsets: Range<i64>) -> Result<()> {
        for gap in create_gap_batches(offsets, 0) {
            self.append_internal_batch(name, gap.base_offset, gap.bytes).await?;
        }
        Ok(())
    }

    async fn append_sparse(&self, name: &str, offset: i64, records: &[(i64, i64)]) -> Result<()> {
        let batch = create_sparse_batch(offset, records, Compression::Lz4);
        self.append_internal_batch(name, offset, batch).await
    }

    async fn append_sparse_log(&self) -> Result<()> {
        self.append_gap(TOPIC, 0..10).await?;
        self.append_sparse(TOPIC, 10, &RECORDS[..4]).await?;
        self.append_gap(TOPIC, 31..LONG_GAP).await?;
        self.append_sparse(TOPIC, LONG_GAP, &RECORDS[4..]).await?;
        self.append_gap(TOPIC, LONG_GAP + 10..END_OFFSET).await
    }

    /// Afterwards, the earlier batches are only in segments.
    async fn evict_batches(&self) -> Result<()> {
        self.client.create_topic("filler", 1, &[]).await?;
        self.append_records("filler", 0..200).await?;
        tokio::time::sleep(Duration::from_secs(2)).await;
        assert!(self.cluster.nodes.iter().all(|node| node.get_segment_bytes() > 0));
        self.restart_cluster().await?;
        self.cluster.wait_for_replay_nodes().await
    }

    async fn query_offset(&self, name: &str, query: OffsetQuery) -> Result<i64> {
        Ok(self.client.list_offset(&get_partition(name), query).await?.offset)
    }

    /// Checks the records from the start of `offsets`, and that the log ends at their end: with
    /// fetches of one batch and of many, with a consumer, and with a page.
    async fn check_sparse_reads(
        &self,
        name: &str,
        offsets: Range<i64>,
        expected: &[(i64, i64)],
    ) -> Result<()> {
        let (partition, context) = (&get_partition(name), format!("{offsets:?} of {name}"));
        assert_eq!(self.query_offset(name, OffsetQuery::Latest).await?, offsets.end, "{context}");
        for partition_max_bytes in [1, 1 << 20] {
            let options = FetchOptions { partition_max_bytes, ..FetchOptions::default() };
            let (mut offset, mut actual) = (offsets.start, Vec::new());
            while offset < offsets.end {
                let fetch =
                    async |leader: Connection| leader.fetch(partition, offset, options).await;
                let records = self.retry_on_leader(partition, fetch).await?;
                assert!(records.next_offset > offset, "no progress at {offset} in {context}");
                records.for_each_record(|record| actual.push((record.offset, record.timestamp)))?;
                offset = records.next_offset;
            }
            assert_eq!((offset, &actual[..]), (offsets.end, expected), "fetch of {context}");
        }

        let assignment = Assignment::new(partition.clone(), StartOffset::Offset(offsets.start));
        let assignments = vec![assignment.with_end_offset(offsets.end)];
        let mut consumer = Consumer::new(&self.client, ConsumerConfig::default(), assignments);
        let mut actual = Vec::new();
        while let Some(records) = tokio::time::timeout(TIMEOUT, consumer.receive()).await? {
            records?.for_each_record(|record| actual.push((record.offset, record.timestamp)))?;
        }
        assert_eq!(actual, expected, "consumer of {context}");

        let request =
            ReadRequest { offset: Some(offsets.start), ..ReadRequest::new(name.into(), 0, LIMITS) };
        let page: RecordPage =
            from_value(self.execute_json(json!(AdminRequest::ReadRecords(request))).await?)?;
        assert_eq!(list_positions(&page.records), expected, "page of {context}");
        assert_eq!(page.next_offset, offsets.end, "page of {context}");
        Ok(())
    }

    /// The names of the forks that it creates start with `name_prefix`.
    async fn check_sparse_log(&self, name_prefix: &str) -> Result<()> {
        for offset in PROBED_OFFSETS {
            let expected = select_records(offset..END_OFFSET);
            self.check_sparse_reads(TOPIC, offset..END_OFFSET, &expected).await?;

            let (name, offsets) =
                (format!("{name_prefix}-{offset}"), BTreeMap::from([(0, offset)]));
            let options = ForkOptions { offsets, ..ForkOptions::new(TOPIC) };
            self.client.create_fork(&name, &options).await?;
            self.check_sparse_reads(&name, 0..offset, &select_records(0..offset)).await?;
            self.append_records(&name, 900..901).await?;
            for start_offset in [0, offset - 1] {
                let expected = [select_records(start_offset..offset), vec![(offset, 900)]].concat();
                self.check_sparse_reads(&name, start_offset..offset + 1, &expected).await?;
            }
        }

        for timestamp in [0, 115, 131, 150, 151] {
            let expected = RECORDS.iter().find(|record| record.1 >= timestamp).map(|r| r.0);
            let actual = self.query_offset(TOPIC, OffsetQuery::Timestamp(timestamp)).await?;
            assert_eq!(actual, expected.unwrap_or(-1), "offset of timestamp {timestamp}");
            let name = format!("{name_prefix}-time-{timestamp}");
            let options = ForkOptions { timestamp: Some(timestamp), ..ForkOptions::new(TOPIC) };
            self.client.create_fork(&name, &options).await?;
            let offsets = 0..expected.unwrap_or(END_OFFSET);
            self.check_sparse_reads(&name, offsets.clone(), &select_records(offsets)).await?;
        }

        let request = AdminRequest::SearchRecords(SearchRequest {
            name: TOPIC.into(),
            partitions: None,
            partitioner: None,
            filter: RecordFilter { key: Some(Blob::from(KEY)), ..RecordFilter::default() },
            limits: LIMITS,
            cursor: None,
        });
        let page: SearchPage = from_value(self.execute_json(json!(request)).await?)?;
        assert_eq!((list_positions(&page.records), page.next_cursor), (RECORDS.to_vec(), None));
        Ok(())
    }

    async fn promote_by_keys(&self, name: &str) -> Result<PromotionStatus> {
        let check = forklog_api::ConflictCheck::Keys;
        let request = PromotionRequest { name: name.into(), check, ..PromotionRequest::default() };
        Ok(self.client.promote_fork(&request).await?.status)
    }
}

#[test]
fn seeks_fork_points_and_time_lookups_are_exact_in_memory_and_in_segments() {
    for replay_node_count in [0, 1] {
        let settings = ClusterSettings { replay_node_count, ..ClusterSettings::default() };
        run_scenario_with(&settings, async |scenario| {
            scenario.append_sparse_log().await?;
            scenario.check_sparse_log("cached").await?;
            scenario.evict_batches().await?;
            scenario.check_sparse_log("sealed").await
        });
    }
}

#[test]
fn log_can_start_in_a_gap() {
    run_scenario(async |scenario| {
        scenario.append_sparse_log().await?;
        scenario.evict_batches().await?;
        for offset in PROBED_OFFSETS {
            scenario.client.delete_records(&get_partition(TOPIC), offset).await?;
            let (fork, expected) = (format!("fork-{offset}"), select_records(offset..END_OFFSET));
            scenario.create_fork(&fork, TOPIC).await?;
            for name in [TOPIC, &fork] {
                assert_eq!(scenario.query_offset(name, OffsetQuery::Earliest).await?, offset);
                let first_offset = scenario.query_offset(name, OffsetQuery::Timestamp(0)).await?;
                assert_eq!(first_offset, expected.first().map_or(-1, |record| record.0));
                scenario.check_sparse_reads(name, offset..END_OFFSET, &expected).await?;
            }
        }
        Ok(())
    });
}

#[test]
fn fork_by_time_skips_gaps_between_postdated_records() {
    const FAR_FUTURE_MS: i64 = 1 << 60;
    run_scenario(async |scenario| {
        let records = [(0, 100), (3, FAR_FUTURE_MS), (7, FAR_FUTURE_MS)];
        scenario.append_sparse(TOPIC, 0, &records).await?;
        scenario.append_gap(TOPIC, 8..LONG_GAP).await?;
        scenario.append_sparse(TOPIC, LONG_GAP, &RECORDS[4..]).await?;
        scenario.append_sparse(TOPIC, LONG_GAP + 10, &[(LONG_GAP + 12, FAR_FUTURE_MS)]).await?;
        scenario.append_gap(TOPIC, LONG_GAP + 13..END_OFFSET).await?;
        let check_fork_points = async |name_prefix: &str| {
            for (timestamp, expected) in [(120, 3), (145, LONG_GAP + 9), (160, LONG_GAP + 12)] {
                let name = format!("{name_prefix}-{timestamp}");
                let options = ForkOptions { timestamp: Some(timestamp), ..ForkOptions::new(TOPIC) };
                scenario.client.create_fork(&name, &options).await?;
                assert_eq!(scenario.query_offset(&name, OffsetQuery::Latest).await?, expected);
            }
            anyhow::Ok(())
        };
        check_fork_points("cached").await?;
        scenario.evict_batches().await?;
        check_fork_points("sealed").await
    });
}

#[test]
fn promotion_from_a_continuous_fork_keeps_holes_and_ignores_markers() {
    run_scenario(async |scenario| {
        scenario.enable_promotion(TOPIC).await?;
        let options = ForkOptions { mode: Some(ForkMode::Continuous), ..ForkOptions::new(TOPIC) };
        scenario.client.create_fork(FORK, &options).await?;
        scenario.create_fork("conflicting", TOPIC).await?;
        scenario.append_sparse("conflicting", 0, &[(1, 1)]).await?;
        let own_records = [(3, 100), (6, 110)];
        scenario.append_gap(FORK, 0..2).await?;
        scenario.append_sparse(FORK, 2, &own_records).await?;
        scenario.append_gap(FORK, 7..10).await?;
        scenario.append_gap(TOPIC, 0..LONG_GAP).await?;

        let request = AdminRequest::DiffFork(DiffRequest {
            name: FORK.into(),
            is_own_only: false,
            first_partition: 0,
            partition_limit: 1,
            record_limit: 10,
            max_bytes: 1 << 20,
            max_value_bytes: None,
        });
        let diff: ForkDiff = from_value(scenario.execute_json(json!(request)).await?)?;
        assert_eq!(list_positions(&diff.partitions[0].fork.records), own_records);
        assert!(diff.partitions[0].parent.as_ref().is_some_and(|side| side.records.is_empty()));

        assert_eq!(scenario.promote_by_keys(FORK).await?, PromotionStatus::Promoted);
        assert_eq!(scenario.promote_by_keys("conflicting").await?, PromotionStatus::Refused);
        scenario.append_records(TOPIC, 900..901).await?;
        let (offsets, last_record) = (0..LONG_GAP + 11, (LONG_GAP + 10, 900));
        let expected = [(LONG_GAP + 3, 100), (LONG_GAP + 6, 110), last_record];
        scenario.check_sparse_reads(TOPIC, offsets.clone(), &expected).await?;
        let expected = [own_records[0], own_records[1], last_record];
        scenario.check_sparse_reads(FORK, offsets.clone(), &expected).await?;
        scenario.evict_batches().await?;
        scenario.check_sparse_reads(FORK, offsets, &expected).await
    });
}

#[test]
fn clients_cannot_produce_gaps_or_sparse_batches() {
    run_scenario(async |scenario| {
        scenario.append_records(TOPIC, 0..1).await?;
        let partition = &get_partition(TOPIC);
        let leader = scenario.client.get_leader_connection(partition).await?;
        let sparse_batch = create_sparse_batch(0, &[(0, 1), (2, 1)], Compression::None);
        for batch in create_gap_batches(0..1, 0).map(|gap| gap.bytes).chain([sparse_batch]) {
            let error = leader.produce(partition, batch).await.expect_err("the batch is invalid");
            assert_eq!(error.get_code(), Some(ResponseError::InvalidRecord));
        }
        scenario.check_sparse_reads(TOPIC, 0..1, &[(0, 0)]).await
    });
}
