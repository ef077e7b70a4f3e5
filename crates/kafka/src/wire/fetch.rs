//! A Fetch response encoder that does not copy large batches, as `kafka-protocol`'s does.

use std::ops::RangeInclusive;

use bytes::BufMut;
use kafka_protocol::messages::fetch_response::NodeEndpoint;
use kafka_protocol::messages::{FetchResponse, TopicName};
use kafka_protocol::protocol::HeaderVersion;
use uuid::Uuid;

use super::OutputBuffer;
use super::encode::{put_response_header, set_frame_length};
use super::output::MIN_SHARED_SIZE;
use crate::records::StoredBatch;
use crate::varint;

const SUPPORTED_VERSIONS: RangeInclusive<i16> = 4..=16;
const FIRST_FLEXIBLE_VERSION: i16 = 12;
pub const FIRST_FETCH_TOPIC_ID_VERSION: i16 = 13;
/// An estimate that includes the header of a topic.
const PARTITION_HEADER_SIZE: usize = 128;
const CURRENT_LEADER_TAG: u8 = 1;
const NODE_ENDPOINTS_TAG: u8 = 0;

/// One partition of a Fetch response.
#[derive(Clone, Debug, Default)]
pub struct FetchedPartition {
    /// Identifies the topic up to version 12.
    pub topic_name: TopicName,
    /// Identifies the topic from version 13.
    pub topic_id: Uuid,
    pub partition: i32,
    pub error_code: i16,
    pub high_watermark: i64,
    /// The last stable offset, unless it is `high_watermark`.
    pub unstable_offset: Option<i64>,
    pub log_start_offset: i64,
    /// The leader's node ID and epoch (KIP-951); sent from version 12.
    pub current_leader: Option<(i32, i32)>,
    /// The node that the client should fetch from (KIP-392); sent from version 11.
    pub preferred_replica: Option<i32>,
    pub batches: Vec<StoredBatch>,
}

/// Appends a Fetch response frame to `output`. Adjacent partitions of one topic share a topic
/// entry. `error_code` and `session_id` are sent from version 7, `node_endpoints` from version 16.
///
/// # Panics
/// If `version` is outside 4..=16, or the response has 2 GiB or more.
pub fn encode_fetch_response(
    output: &mut OutputBuffer,
    correlation_id: i32,
    version: i16,
    error_code: i16,
    session_id: i32,
    partitions: &[FetchedPartition],
    node_endpoints: &[NodeEndpoint],
) {
    assert!(SUPPORTED_VERSIONS.contains(&version), "Fetch version {version} is not supported");
    let batches = partitions.iter().flat_map(|partition| &partition.batches);
    let copied_sizes =
        batches.map(|batch| batch.bytes.len()).filter(|&size| size < MIN_SHARED_SIZE);
    let copied_size = copied_sizes.sum::<usize>() + partitions.len() * PARTITION_HEADER_SIZE;
    output.get_tail_mut().reserve(copied_size);
    let (start_size, start_index) = (output.len(), output.get_tail_mut().len());
    let header_version = FetchResponse::header_version(version);
    put_response_header(output.get_tail_mut(), correlation_id, header_version);
    output.put_i32(0); // throttle_time_ms
    if version >= 7 {
        output.put_i16(error_code);
        output.put_i32(session_id);
    }

    let mut encoder = FetchEncoder { output, version };
    let topics = partitions.chunk_by(|left, right| match version {
        FIRST_FETCH_TOPIC_ID_VERSION.. => left.topic_id == right.topic_id,
        _ => left.topic_name == right.topic_name,
    });
    encoder.put_length(topics.clone().count());
    topics.for_each(|topic| encoder.put_topic(topic));
    if version >= 16 && !node_endpoints.is_empty() {
        encoder.put_node_endpoints(node_endpoints);
    } else {
        encoder.put_empty_tagged_fields();
    }

    let frame_size = output.len() - start_size;
    set_frame_length(&mut output.get_tail_mut()[start_index..], frame_size);
}

struct FetchEncoder<'a> {
    output: &'a mut OutputBuffer,
    version: i16,
}

impl FetchEncoder<'_> {
    fn is_flexible(&self) -> bool {
        self.version >= FIRST_FLEXIBLE_VERSION
    }

    /// Writes the length of an array or a byte field.
    fn put_length(&mut self, length: usize) {
        if self.is_flexible() {
            varint::put_unsigned(self.output, length as u64 + 1);
        } else {
            self.output.put_i32(length as i32);
        }
    }

    fn put_empty_tagged_fields(&mut self) {
        if self.is_flexible() {
            self.output.put_u8(0);
        }
    }

    fn put_single_tagged_field(&mut self, tag: u8, field: &[u8]) {
        self.output.put_slice(&[1, tag]);
        varint::put_unsigned(self.output, field.len() as u64);
        self.output.put_slice(field);
    }

    fn put_topic(&mut self, partitions: &[FetchedPartition]) {
        let FetchedPartition { topic_name, topic_id, .. } = &partitions[0];
        if self.version >= FIRST_FETCH_TOPIC_ID_VERSION {
            self.output.put_slice(topic_id.as_bytes());
        } else if self.is_flexible() {
            put_compact_string(self.output, Some(topic_name));
        } else {
            self.output.put_i16(topic_name.len() as i16);
            self.output.put_slice(topic_name.as_bytes());
        }
        self.put_length(partitions.len());
        partitions.iter().for_each(|partition| self.put_partition(partition));
        self.put_empty_tagged_fields();
    }

    fn put_partition(&mut self, partition: &FetchedPartition) {
        self.output.put_i32(partition.partition);
        self.output.put_i16(partition.error_code);
        self.output.put_i64(partition.high_watermark);
        self.output.put_i64(partition.unstable_offset.unwrap_or(partition.high_watermark));
        if self.version >= 5 {
            self.output.put_i64(partition.log_start_offset);
        }
        self.put_length(0); // aborted_transactions
        if self.version >= 11 {
            self.output.put_i32(partition.preferred_replica.unwrap_or(-1));
        }
        self.put_length(partition.batches.iter().map(|batch| batch.bytes.len()).sum());
        for batch in &partition.batches {
            if batch.bytes.len() < MIN_SHARED_SIZE {
                batch.encode(self.output);
            } else {
                let prefix_size = batch.encode_prefix(self.output);
                self.output.push_bytes(batch.bytes.slice(prefix_size..));
            }
        }
        match partition.current_leader {
            Some((node_id, leader_epoch)) if self.version >= 12 => {
                // The last byte is the structure's own tagged field count.
                let mut field = [0; 9];
                let mut cursor = &mut field[..];
                cursor.put_i32(node_id);
                cursor.put_i32(leader_epoch);
                self.put_single_tagged_field(CURRENT_LEADER_TAG, &field);
            }
            _ => self.put_empty_tagged_fields(),
        }
    }

    fn put_node_endpoints(&mut self, endpoints: &[NodeEndpoint]) {
        let mut field = Vec::new();
        varint::put_unsigned(&mut field, endpoints.len() as u64 + 1);
        for endpoint in endpoints {
            field.put_i32(endpoint.node_id.0);
            put_compact_string(&mut field, Some(&endpoint.host));
            field.put_i32(endpoint.port);
            put_compact_string(&mut field, endpoint.rack.as_deref());
            field.put_u8(0); // tagged field count
        }
        self.put_single_tagged_field(NODE_ENDPOINTS_TAG, &field);
    }
}

fn put_compact_string(output: &mut impl BufMut, string: Option<&str>) {
    varint::put_unsigned(output, string.map_or(0, |string| string.len() as u64 + 1));
    output.put_slice(string.unwrap_or_default().as_bytes());
}
