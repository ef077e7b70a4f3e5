//! Reads the keys of one partition of either cluster, for a comparison.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use forklog_client::{
    Client, ClientError, OffsetQuery, ResponseError, TopicPartition, check_error_code,
};
use forklog_kafka::protocol::messages::FetchRequest;
use forklog_kafka::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use tokio::time::sleep;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::batches::classify_batches;
use crate::fetch_session::{FETCH_VERSION, READ_COMMITTED};

const MAX_FETCH_BYTES: i32 = 1 << 20;
const MAX_WAIT_MS: i32 = 100;
/// A long comparison outlasts a leader's move.
const MAX_ATTEMPT_COUNT: usize = 20;
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A committed record that has a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeyedRecord {
    pub offset: i64,
    pub key_digest: u64,
    pub has_value: bool,
}

/// A partition's keyed records, in the order of their offsets.
pub(crate) trait KeyReader {
    /// Returns the first record from `offset`, or `None` at the end that the partition has now.
    /// `offset` must not fall between two calls of [`Self::restart`].
    fn find_record(
        &mut self,
        offset: i64,
    ) -> impl Future<Output = Result<Option<KeyedRecord>>> + Send;

    /// Retention or a deletion has removed the records below this offset that no call has returned.
    fn get_start_offset(&self) -> i64;

    /// Discards what was read ahead.
    fn restart(&mut self);
}

pub(crate) struct PartitionReader<'a> {
    client: &'a Client,
    partition: &'a TopicPartition,
    topic_id: Uuid,
    /// A leader with a lower last stable offset lacks copied records.
    min_end_offset: i64,
    start_offset: i64,
    /// The end of the fetch that `records` are from.
    fetched_offset: i64,
    records: VecDeque<KeyedRecord>,
}

impl<'a> PartitionReader<'a> {
    pub fn new(
        client: &'a Client,
        partition: &'a TopicPartition,
        topic_id: Uuid,
        min_end_offset: i64,
    ) -> Self {
        let records = VecDeque::new();
        Self {
            client,
            partition,
            topic_id,
            min_end_offset,
            start_offset: 0,
            fetched_offset: 0,
            records,
        }
    }

    /// Returns `None` if `offset` is below the partition's start.
    async fn attempt_fetch(
        &mut self,
        offset: i64,
        isolation_level: i8,
    ) -> Result<Option<PartitionData>, ClientError> {
        let entry = FetchPartition::default()
            .with_partition(self.partition.partition)
            .with_fetch_offset(offset)
            .with_partition_max_bytes(MAX_FETCH_BYTES);
        let topic = FetchTopic::default().with_topic_id(self.topic_id).with_partitions(vec![entry]);
        // From `min_end_offset`, an empty response usually means the end of the partition.
        let max_wait_ms = if offset < self.min_end_offset { MAX_WAIT_MS } else { 0 };
        let request = FetchRequest::default()
            .with_max_wait_ms(max_wait_ms)
            .with_min_bytes(1)
            .with_max_bytes(MAX_FETCH_BYTES)
            .with_isolation_level(isolation_level)
            .with_topics(vec![topic]);
        let connection = self.client.get_leader_connection(self.partition).await?;
        let timeout = connection.get_config().request_timeout;
        let response = connection.send_with_version(&request, FETCH_VERSION, timeout).await?;
        check_error_code(response.error_code, None)?;
        let Some(data) = response.responses.into_iter().flat_map(|topic| topic.partitions).next()
        else {
            // A quota of Kafka empties a response.
            let message = Some("the fetch has returned no partition".into());
            return Err(ClientError::Broker { code: ResponseError::RequestTimedOut, message });
        };
        if data.error_code == ResponseError::OffsetOutOfRange.code() {
            let start = connection.list_offset(self.partition, OffsetQuery::Earliest).await?;
            self.start_offset = self.start_offset.max(start.offset);
            if offset < start.offset {
                return Ok(None);
            }
        }
        check_error_code(data.error_code, None)?;
        self.start_offset = self.start_offset.max(data.log_start_offset);
        Ok(Some(data))
    }

    /// Fetches from `offset`, or from a later start.
    async fn fetch_batches(&mut self, offset: i64, isolation_level: i8) -> Result<PartitionData> {
        let mut failure_count = 0;
        loop {
            match self.attempt_fetch(offset.max(self.start_offset), isolation_level).await {
                Ok(Some(data)) => {
                    ensure!(data.last_stable_offset >= self.min_end_offset, "its leader lags");
                    return Ok(data);
                }
                Ok(None) => {}
                Err(error) => {
                    self.client.invalidate_topic_metadata(&self.partition.topic);
                    failure_count += 1;
                    ensure!(error.is_retriable() && failure_count < MAX_ATTEMPT_COUNT, error);
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Whether `offsets` have a hole, or have been deleted. A read of uncommitted records has none for
    /// an abort.
    pub async fn has_holes(&mut self, mut offsets: Range<i64>) -> Result<bool> {
        while !offsets.is_empty() {
            let data = self.fetch_batches(offsets.start, 0).await?;
            if self.start_offset > offsets.start {
                return Ok(true);
            }
            for source in classify_batches(&data)? {
                if !offsets.is_empty()
                    && (source.is_sparse || source.batch.base_offset > offsets.start)
                {
                    return Ok(true);
                }
                offsets.start = offsets.start.max(source.batch.get_end_offset());
            }
        }
        Ok(false)
    }
}

impl KeyReader for PartitionReader<'_> {
    async fn find_record(&mut self, offset: i64) -> Result<Option<KeyedRecord>> {
        loop {
            self.records.drain(..self.records.partition_point(|record| record.offset < offset));
            if let Some(record) = self.records.front() {
                return Ok(Some(*record));
            }
            let fetch_offset = self.fetched_offset.max(offset);
            let data = self.fetch_batches(fetch_offset, READ_COMMITTED).await?;
            self.fetched_offset = fetch_offset.max(self.start_offset);
            if self.fetched_offset >= data.last_stable_offset {
                return Ok(None);
            }
            for source in classify_batches(&data)? {
                let records =
                    source.has_committed_records.then(|| source.batch.decode()).transpose()?;
                for record in records.iter().flat_map(|records| records.iter()) {
                    let record = record?;
                    let (offset, has_value) = (record.offset, record.value.is_some());
                    let key_digest = record.key.filter(|_| offset >= fetch_offset).map(xxh3_64);
                    self.records.extend(key_digest.map(|key_digest| KeyedRecord {
                        offset,
                        key_digest,
                        has_value,
                    }));
                }
                self.fetched_offset = self.fetched_offset.max(source.batch.get_end_offset());
            }
        }
    }

    fn get_start_offset(&self) -> i64 {
        self.start_offset
    }

    fn restart(&mut self) {
        self.records.clear();
        self.fetched_offset = 0;
    }
}
