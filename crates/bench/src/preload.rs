//! Writes the history. A producer has five batches of a partition in flight, which on a real network
//! is under 1 MB/s of one-record batches. Here a batch's sequence is its offset, so any number can be
//! in flight: after a failure, the end offset tells where to continue, and the broker refuses a repeat.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Context;
use forklog_client::protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use forklog_client::protocol::messages::{ProduceRequest, TopicName};
use forklog_client::{
    BatchBuilder, Client, Connection, ProducerIdentity, TopicPartition, check_error_code,
};
use futures::future::join_all;
use tokio::task::JoinSet;

use crate::operations::create_client;
use crate::plan::{Plan, Share};
use crate::record::{RecordIdentity, Source, select_compression};
use crate::setup::list_end_offsets;

const WRITER_COUNT: u32 = 8;
/// A request takes no further batch once it has this size.
const MAX_REQUEST_SIZE: usize = 1 << 20;
/// A connection sends until it has both this many bytes and this many requests in flight.
const IN_FLIGHT_SIZE: usize = 256 << 10;
const IN_FLIGHT_REQUEST_COUNT: usize = 5;
const BROKER_TIMEOUT_MS: i32 = 25_000;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long all attempts can fail without progress.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Writes the history of this share's partitions.
pub async fn preload_history(plan: &Plan, share: Share) -> anyhow::Result<()> {
    let mut tasks = JoinSet::new();
    for part in share.split(WRITER_COUNT) {
        let client = create_client(&plan.bootstrap_servers, "bench-history");
        let identity = client.init_producer_id().await?;
        tasks.spawn(Writer { plan: plan.clone(), client, identity }.write_share(part));
    }
    while let Some(result) = tasks.join_next().await {
        result?.context("cannot write the history")?;
    }
    Ok(())
}

struct Writer {
    plan: Plan,
    client: Client,
    identity: ProducerIdentity,
}

/// The next offset, by partition.
type Positions = BTreeMap<u32, i64>;

impl Writer {
    async fn write_share(self, share: Share) -> anyhow::Result<()> {
        let (mut previous_ends, mut progress_time) = (Positions::new(), Instant::now());
        loop {
            let ends = list_end_offsets(&self.client, &self.plan, share).await?;
            if ends != previous_ends {
                (previous_ends, progress_time) = (ends.clone(), Instant::now());
            }
            let is_last_attempt = progress_time.elapsed() >= STALL_TIMEOUT;
            match self.write_remainder(ends).await {
                Err(_) if !is_last_attempt => tokio::time::sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    async fn write_remainder(&self, ends: Positions) -> anyhow::Result<()> {
        let metadata = self.client.refresh_topic_metadata(&self.plan.topic).await?;
        let mut positions_by_leader = BTreeMap::<i32, Positions>::new();
        for (partition, offset) in ends {
            let leader = metadata.get_leader(partition as i32)?;
            positions_by_leader.entry(leader).or_default().insert(partition, offset);
        }
        let writes = positions_by_leader.into_iter().map(async |(leader, positions)| {
            self.write_to_leader(&self.client.get_connection(leader).await?, positions).await
        });
        join_all(writes).await.into_iter().collect()
    }

    /// Advances the partitions together, so that they interleave on disk as live traffic does.
    async fn write_to_leader(
        &self,
        connection: &Connection,
        mut positions: Positions,
    ) -> anyhow::Result<()> {
        let (layout, mut value) = (self.plan.get_history_layout(), Vec::new());
        let (mut in_flight, mut in_flight_size) = (VecDeque::new(), 0);
        // Kafka accepts any sequence from an unknown producer, so nothing may overtake a first batch.
        let mut is_first_round = true;
        while !positions.is_empty() {
            positions.retain(|partition, offset| *offset < layout.get_record_count(*partition));
            let mut round = positions.iter_mut().peekable();
            while round.peek().is_some() {
                let (mut entries, mut size) = (Vec::new(), 0);
                while size < MAX_REQUEST_SIZE
                    && let Some((partition, offset)) = round.next()
                {
                    let batch = self.build_batch(*partition, offset, &mut value);
                    size += batch.len();
                    let entry = PartitionProduceData::default().with_index(*partition as i32);
                    entries.push(entry.with_records(Some(batch)));
                }
                in_flight.push_back((size, self.send_request(connection, entries)));
                in_flight_size += size;
                while (is_first_round
                    || in_flight_size >= IN_FLIGHT_SIZE
                        && in_flight.len() >= IN_FLIGHT_REQUEST_COUNT)
                    && let Some((size, response)) = in_flight.pop_front()
                {
                    in_flight_size -= size;
                    response.await?;
                }
            }
            is_first_round = false;
        }
        for (_, response) in in_flight {
            response.await?;
        }
        Ok(())
    }

    /// Advances `offset` past the batch.
    fn build_batch(&self, partition: u32, offset: &mut i64, value: &mut Vec<u8>) -> bytes::Bytes {
        let workload = &self.plan.workload;
        let (format, layout) = (self.plan.get_record_format(), self.plan.get_history_layout());
        let stamp = self.identity.create_stamp(*offset as i32 & i32::MAX);
        let mut builder = BatchBuilder::new();
        while *offset < layout.get_record_count(partition)
            && (builder.is_empty() || builder.get_size() < workload.history_batch_kb << 10)
        {
            let identity = RecordIdentity::new(Source::History, partition, *offset as u64);
            let key = format.encode(&identity, value);
            let timestamp = layout.get_timestamp(partition, *offset);
            builder.append_record(timestamp, Some(&key), Some(value), &[]);
            *offset += 1;
        }
        builder.finish(select_compression(partition, workload.compressed_share), stamp)
    }

    fn send_request(
        &self,
        connection: &Connection,
        entries: Vec<PartitionProduceData>,
    ) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let name = TopicName(TopicPartition::new(&self.plan.topic, 0).topic);
        let topic = TopicProduceData::default().with_name(name).with_partition_data(entries);
        let request = ProduceRequest::default().with_acks(-1).with_timeout_ms(BROKER_TIMEOUT_MS);
        let response = connection.send(&request.with_topic_data(vec![topic]));
        async move {
            let topics = response.await?.responses;
            for entry in topics.iter().flat_map(|topic| &topic.partition_responses) {
                check_error_code(entry.error_code, entry.error_message.as_ref())?;
            }
            Ok(())
        }
    }
}
