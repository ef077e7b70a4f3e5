//! A fetch session of one partition, which checks each record.

use std::time::Duration;

use forklog_client::{FetchOptions, check_error_code};
use forklog_kafka::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_kafka::protocol::messages::{FetchRequest, FetchResponse, TopicName};
use forklog_kafka::records::{StoredBatch, split_batches};

use super::connection::Connection;
use super::layout::LoadedPartition;
use super::report::LoadResults;
use super::{LoadPlan, RECORD_FORMAT};
use crate::checker::DeliveryChecker;
use crate::timeline::RunClock;

const FETCH_VERSION: i16 = 12;
/// The `min_bytes` of a session that is not timed, so that it takes little CPU time.
pub const UNTIMED_MIN_BYTES: i32 = 64 << 10;

pub struct FetchSession {
    pub connection: Connection,
    pub partition_id: u32,
    pub checker: DeliveryChecker,
    is_measured: bool,
    /// The next request.
    request: FetchRequest,
}

impl FetchSession {
    /// Sends the first request.
    pub fn open(plan: &LoadPlan, partition: &LoadedPartition) -> anyhow::Result<Self> {
        let options = FetchOptions::default();
        let entry = FetchPartition::default()
            .with_partition(partition.id as i32)
            .with_partition_max_bytes(options.partition_max_bytes);
        let topic = FetchTopic::default()
            .with_topic(TopicName(plan.topic.clone().into()))
            .with_partitions(vec![entry]);
        let request = FetchRequest::default()
            .with_max_wait_ms(options.max_wait.as_millis() as i32)
            .with_min_bytes(if partition.is_measured { 1 } else { UNTIMED_MIN_BYTES })
            .with_max_bytes(options.max_bytes)
            .with_session_epoch(0)
            .with_topics(vec![topic]);
        let address = &plan.layout.leader_addresses[partition.leader_index];
        let mut connection = Connection::open(address, "consumer".into(), FETCH_VERSION)?;
        connection.queue_request(&request)?;
        connection.write_output()?;
        Ok(Self {
            connection,
            partition_id: partition.id,
            checker: DeliveryChecker::new(RECORD_FORMAT, partition.id, 0, plan.workload.producers),
            is_measured: partition.is_measured,
            request,
        })
    }

    pub fn handle_event(
        &mut self,
        plan: &LoadPlan,
        buffer: &mut [u8],
        clock: RunClock,
        results: &mut LoadResults,
    ) -> anyhow::Result<()> {
        self.connection.read_input(buffer)?;
        if let Some(response) = self.connection.take_response::<FetchResponse>()? {
            let now = clock.get_time();
            check_error_code(response.error_code, None)?;
            for data in response.responses.into_iter().flat_map(|topic| topic.partitions) {
                check_error_code(data.error_code, None)?;
                for batch in split_batches(data.records.unwrap_or_default()) {
                    self.check_batch(plan, &batch?, now, results)?;
                }
            }
            // A node declines a session with the ID 0.
            self.request.session_id = response.session_id;
            self.request.session_epoch =
                if response.session_id == 0 { 0 } else { self.request.session_epoch + 1 };
            self.connection.queue_request(&self.request)?;
        }
        self.connection.write_output()
    }

    fn check_batch(
        &mut self,
        plan: &LoadPlan,
        batch: &StoredBatch,
        now: Duration,
        results: &mut LoadResults,
    ) -> anyhow::Result<()> {
        batch.check_crc()?;
        for record in batch.decode()?.iter() {
            let time = Duration::from_nanos(self.checker.check_record(&record?)?.scheduled_ns);
            results.checked_count += 1;
            if self.is_measured && plan.phase.contains(&time) {
                results.delivery.record(now.saturating_sub(time));
            }
        }
        self.request.topics[0].partitions[0].fetch_offset = batch.get_end_offset();
        Ok(())
    }
}
