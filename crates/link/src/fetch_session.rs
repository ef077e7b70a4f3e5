//! A connection to a source broker, with its incremental fetch session (KIP-227).
//!
//! Unlike the consumer's, its requests are `read_committed` and carry topic IDs and leader epochs, so
//! the broker itself refuses to continue in a recreated or truncated log.

use std::collections::BTreeMap;
use std::time::Duration;

use forklog_client::{ClientError, Connection, ResponseError, Result, check_error_code};
use forklog_kafka::protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use forklog_kafka::protocol::messages::fetch_response::PartitionData;
use forklog_kafka::protocol::messages::{FetchRequest, TopicName};
use tokio::time::Instant;
use uuid::Uuid;

use crate::cursor::Cursor;

const MAX_WAIT: Duration = Duration::from_millis(500);
/// A partition's batches become one Raft entry, behind which its shard's other appends wait.
const MAX_PARTITION_BYTES: i32 = 2 << 20;
const MAX_RESPONSE_BYTES: i32 = 8 << 20;
/// Nothing of a response is copied before its end, so the limit follows the network's speed.
const MIN_RESPONSE_BYTES: i32 = 256 << 10;
const MAX_TRANSFER_TIME: Duration = Duration::from_secs(4);
pub(crate) const READ_COMMITTED: i8 = 1;
/// The first that names topics by their IDs.
pub(crate) const FETCH_VERSION: i16 = 13;

/// Returns the limit after a response with `byte_count` bytes of records that took `duration`.
fn adjust_response_limit(limit: i32, byte_count: usize, duration: Duration) -> i32 {
    let is_slow = duration > MAX_TRANSFER_TIME;
    let may_grow = duration < MAX_TRANSFER_TIME / 2 && byte_count > 0;
    let limit = if is_slow { limit / 2 } else { limit << u32::from(may_grow) };
    limit.clamp(MIN_RESPONSE_BYTES, MAX_RESPONSE_BYTES)
}

pub(crate) struct FetchSession {
    pub connection: Connection,
    /// A quota has emptied the last response, so it does not show that the partitions are unchanged.
    pub is_throttled: bool,
    /// 0 without a session.
    session_id: i32,
    next_epoch: i32,
    /// For each cursor, the position that the broker has.
    positions: Vec<Option<(i64, Option<i32>)>>,
    request_count: usize,
    max_response_bytes: i32,
    /// The index of each cursor, by its topic ID and partition.
    indexes: BTreeMap<(Uuid, i32), usize>,
}

/// A fetch by name would continue in a topic that was recreated since the previous one.
pub(crate) fn check_topic_id(connection: &Connection, topic_id: Uuid) -> Result<()> {
    if topic_id.is_nil() || !connection.supports_version::<FetchRequest>(FETCH_VERSION) {
        let message = "a link needs a source that fetches by topic ID: Kafka 3.1 or later";
        return Err(ClientError::Broker {
            code: ResponseError::UnsupportedVersion,
            message: Some(message.into()),
        });
    }
    Ok(())
}

impl FetchSession {
    pub fn new(connection: Connection, cursors: &[Cursor]) -> Result<Self> {
        cursors
            .iter()
            .try_for_each(|cursor| check_topic_id(&connection, cursor.assignment.source_uuid))?;
        let create_key = |Cursor { assignment, .. }: &Cursor| {
            (assignment.source_uuid, assignment.partition.partition)
        };
        Ok(Self {
            connection,
            is_throttled: false,
            session_id: 0,
            next_epoch: 0,
            positions: vec![None; cursors.len()],
            request_count: 0,
            max_response_bytes: MIN_RESPONSE_BYTES,
            indexes: cursors.iter().map(create_key).zip(0..).collect(),
        })
    }

    fn build_request(&mut self, cursors: &[Cursor]) -> FetchRequest {
        let positions = Vec::from_iter(cursors.iter().map(Cursor::get_fetch_position));
        let has_removal =
            positions.iter().zip(&self.positions).any(|(new, old)| new.is_none() && old.is_some());
        if has_removal || cursors.iter().any(Cursor::needs_response) {
            // It replaces the session, and its response lists every partition.
            self.next_epoch = 0;
        }
        // Without a session, a broker fills a response in request order, which would starve the last.
        self.request_count += 1;
        let mut topics = Vec::<FetchTopic>::new();
        for index in (0..cursors.len()).map(|index| (index + self.request_count) % cursors.len()) {
            let is_sent = self.next_epoch == 0 || positions[index] != self.positions[index];
            let Some((offset, epoch)) = positions[index].filter(|_| is_sent) else { continue };
            let assignment = &cursors[index].assignment;
            let name = TopicName(assignment.partition.topic.clone());
            if topics.last().is_none_or(|topic| topic.topic != name) {
                topics.push(
                    FetchTopic::default().with_topic(name).with_topic_id(assignment.source_uuid),
                );
            }
            let entry = FetchPartition::default()
                .with_partition(assignment.partition.partition)
                .with_current_leader_epoch(assignment.leader_epoch)
                .with_fetch_offset(offset)
                .with_last_fetched_epoch(epoch.unwrap_or(-1))
                .with_partition_max_bytes(MAX_PARTITION_BYTES);
            topics.last_mut().expect("the topic was just added").partitions.push(entry);
        }
        self.positions = positions;
        FetchRequest::default()
            .with_max_wait_ms(MAX_WAIT.as_millis() as i32)
            .with_min_bytes(1)
            .with_max_bytes(self.max_response_bytes)
            .with_isolation_level(READ_COMMITTED)
            .with_session_id(self.session_id)
            .with_session_epoch(self.next_epoch)
            .with_topics(topics)
    }

    /// Returns the partitions that have changed, each with the index of its cursor.
    pub async fn fetch_partitions(
        &mut self,
        cursors: &[Cursor],
    ) -> Result<Vec<(usize, PartitionData)>> {
        let request = self.build_request(cursors);
        let timeout = self.connection.get_config().request_timeout + MAX_WAIT;
        let start_time = Instant::now();
        let response = self.connection.send_with_version(&request, FETCH_VERSION, timeout).await?;
        let partitions = response.responses.iter().flat_map(|topic| &topic.partitions);
        let byte_count = partitions.flat_map(|data| &data.records).map(|bytes| bytes.len()).sum();
        self.max_response_bytes =
            adjust_response_limit(self.max_response_bytes, byte_count, start_time.elapsed());
        check_error_code(response.error_code, None)?;
        self.is_throttled = response.throttle_time_ms > 0 && response.responses.is_empty();
        self.session_id = response.session_id;
        self.next_epoch = match response.session_id {
            0 => 0,
            _ => self.next_epoch.checked_add(1).unwrap_or(1),
        };
        let mut partitions = Vec::new();
        for topic in response.responses {
            for data in topic.partitions {
                let index = self.indexes.get(&(topic.topic_id, data.partition_index));
                partitions.extend(index.map(|&index| (index, data)));
            }
        }
        Ok(partitions)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn response_limit_follows_the_speed_of_the_network() {
        let settle_limit = |initial_limit, bytes_per_s: f64| {
            (0..10).fold(initial_limit, |limit, _| {
                let duration = Duration::from_secs_f64(f64::from(limit) / bytes_per_s);
                adjust_response_limit(limit, limit as usize, duration)
            })
        };
        assert_eq!(settle_limit(MIN_RESPONSE_BYTES, 1e8), MAX_RESPONSE_BYTES);
        assert_eq!(settle_limit(MAX_RESPONSE_BYTES, 3e5), 1 << 20);
        assert_eq!(settle_limit(MAX_RESPONSE_BYTES, 1e3), MIN_RESPONSE_BYTES);
    }
}
