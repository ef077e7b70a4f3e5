//! Fetch requests, with and without a session. Each partition is one recorded read.

use std::collections::BTreeMap;

use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::{FetchRequest, FetchResponse};

use super::connection::{NodeConnection, Reply};
use super::payload::decode_records;
use super::requests::{check_error, to_outcome, to_topic_name};
use super::shared::Topic;
use crate::history::{Failure, Outcome, Records, Request, Response, TransactionalRequest};

/// The state of consecutive fetches of one topic on one connection.
#[derive(Default)]
pub struct Fetcher {
    /// The next offset of each partition.
    pub offsets: BTreeMap<i32, i64>,
    pub max_wait_ms: i32,
    pub partition_max_bytes: i32,
    pub uses_session: bool,
    /// It sends a leader epoch that is never outdated, so a follower serves it too.
    pub accepts_follower: bool,
    /// Present for a log with transactions.
    pub is_committed: Option<bool>,
    pub session: FetchSession,
}

#[derive(Default)]
pub struct FetchSession {
    /// 0 until the node has created a session.
    id: i32,
    epoch: i32,
    /// The offsets that the node has stored.
    offsets: BTreeMap<i32, i64>,
}

impl Fetcher {
    fn create_request(&self, topic: &Topic) -> FetchRequest {
        let changed = self
            .offsets
            .iter()
            .filter(|(partition, offset)| self.session.offsets.get(partition) != Some(offset));
        let partitions: Vec<_> = changed
            .map(|(partition, offset)| {
                FetchPartition::default()
                    .with_partition(*partition)
                    .with_current_leader_epoch(if self.accepts_follower { i32::MAX } else { -1 })
                    .with_fetch_offset(*offset)
                    .with_partition_max_bytes(self.partition_max_bytes)
            })
            .collect();
        let topic = (!partitions.is_empty()).then(|| {
            FetchTopic::default().with_topic(to_topic_name(&topic.name)).with_partitions(partitions)
        });
        FetchRequest::default()
            .with_max_wait_ms(self.max_wait_ms)
            .with_min_bytes(1)
            .with_isolation_level((self.is_committed == Some(true)).into())
            .with_session_id(self.session.id)
            .with_session_epoch(if self.uses_session { self.session.epoch } else { -1 })
            .with_topics(topic.into_iter().collect())
    }
}

fn has_records(data: &PartitionData) -> bool {
    data.records.as_ref().is_some_and(|records| !records.is_empty())
}

/// Returns `None` for a partition without records in a response that has other records, because
/// a size limit can be the cause.
fn extract_partition(
    response: &FetchResponse,
    partition: i32,
    (is_incremental, has_transactions): (bool, bool),
) -> Option<Reply> {
    let mut partitions = response.responses.iter().flat_map(|topic| &topic.partitions);
    let data = partitions.clone().find(|data| data.partition_index == partition);
    let error_code = if response.error_code != 0 {
        response.error_code
    } else {
        data.map_or(0, |data| data.error_code)
    };
    if let Err(failure) = check_error(error_code, None, None) {
        return Some(Err(failure));
    }
    if !data.is_some_and(has_records) && partitions.any(has_records) {
        return None;
    }
    let Some(data) = data else {
        let unchanged = is_incremental.then(|| Response::Records(Box::default()));
        return Some(
            unchanged.ok_or_else(|| Failure::from_message("the response lacks the partition")),
        );
    };
    Some(Ok(match decode_records(data.records.clone().unwrap_or_default()) {
        Ok(records) => Response::Records(Box::new(Records {
            high_watermark: Some(data.high_watermark),
            start_offset: Some(data.log_start_offset),
            stable_offset: has_transactions.then_some(data.last_stable_offset),
            ..records
        })),
        Err(error) => Response::Corrupt(error.to_string()),
    }))
}

impl NodeConnection {
    /// Advances `fetcher` past the returned records.
    pub async fn fetch(&self, topic: &Topic, fetcher: &mut Fetcher) -> Vec<Outcome> {
        let recorder = &self.shared.recorder;
        let invoke_read = |(&partition, &offset): (&i32, &i64)| {
            recorder.invoke(
                &self.client_id,
                self.node_id,
                &topic.name,
                fetcher.is_committed.map_or(Request::Read { partition, offset }, |is_committed| {
                    let read = TransactionalRequest::Read { partition, offset, is_committed };
                    Request::Transactional(Box::new(read))
                }),
                self.context,
            )
        };
        let ids: Vec<u64> = fetcher.offsets.iter().map(invoke_read).collect();
        let response = self.send(fetcher.create_request(topic)).await;
        let is_incremental = fetcher.session.id != 0;
        fetcher.session = match &response {
            Ok(response) if response.session_id != 0 => FetchSession {
                id: response.session_id,
                epoch: fetcher.session.epoch + 1,
                offsets: fetcher.offsets.clone(),
            },
            _ => FetchSession::default(),
        };
        let (mut outcomes, flags) = (Vec::new(), (is_incremental, fetcher.is_committed.is_some()));
        for ((&partition, offset), id) in fetcher.offsets.iter_mut().zip(ids) {
            let reply = match &response {
                Ok(response) => extract_partition(response, partition, flags),
                Err(failure) => Some(Err(failure.clone())),
            };
            let Some(outcome) = reply.map(|reply| to_outcome(reply, false)) else {
                recorder.complete_omitted_read(id);
                continue;
            };
            if let Some(records) = outcome.get_records() {
                topic.observe_range(partition, records.start_offset, records.high_watermark);
                *offset = records.get_end_offset().unwrap_or(*offset);
            }
            recorder.complete(id, outcome.clone());
            outcomes.push(outcome);
        }
        outcomes
    }

    /// Reads one partition without waiting for new records.
    pub async fn read(
        &self,
        topic: &Topic,
        partition: i32,
        offset: i64,
        max_bytes: i32,
    ) -> Outcome {
        let offsets = BTreeMap::from([(partition, offset)]);
        let mut fetcher = Fetcher { offsets, partition_max_bytes: max_bytes, ..Fetcher::default() };
        let outcome = self.fetch(topic, &mut fetcher).await.pop();
        outcome.unwrap_or_else(|| {
            Outcome::Unknown(Failure::from_message("the response has another partition"))
        })
    }
}
