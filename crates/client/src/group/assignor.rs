//! The standard consumer protocol and the range assignor.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use forklog_kafka::protocol::messages::consumer_protocol_assignment::TopicPartition as AssignedTopic;
use forklog_kafka::protocol::messages::{ConsumerProtocolAssignment, ConsumerProtocolSubscription};
use forklog_kafka::protocol::protocol::{Decodable, Encodable, StrBytes};

use crate::topic_partition::{copy_string, group_by_topic};
use crate::{ClientError, Result, TopicPartition};

pub(super) const PROTOCOL_TYPE: StrBytes = StrBytes::from_static_str("consumer");
pub(super) const PROTOCOL_NAME: StrBytes = StrBytes::from_static_str("range");
/// Later versions only append fields, so every version can be read as this one.
const VERSION: i16 = 0;

pub(super) fn encode_subscription(topics: &[String]) -> Result<Bytes> {
    let topics = topics.iter().map(|topic| copy_string(topic)).collect();
    encode_message(&ConsumerProtocolSubscription::default().with_topics(topics))
}

pub(super) fn decode_subscription(bytes: Bytes) -> Result<Vec<StrBytes>> {
    Ok(decode_message::<ConsumerProtocolSubscription>(bytes)?.topics)
}

pub(super) fn encode_assignment(partitions: &[TopicPartition]) -> Result<Bytes> {
    let indexes = partitions.iter().map(|partition| (partition, partition.partition));
    let topics = group_by_topic(indexes, |name, indexes| {
        AssignedTopic::default().with_topic(name).with_partitions(indexes)
    });
    encode_message(&ConsumerProtocolAssignment::default().with_assigned_partitions(topics))
}

pub(crate) fn decode_assignment(bytes: Bytes) -> Result<Vec<TopicPartition>> {
    if bytes.is_empty() {
        return Ok(Vec::new());
    }
    let topics = decode_message::<ConsumerProtocolAssignment>(bytes)?.assigned_partitions;
    let partitions = topics.iter().flat_map(|entry| {
        entry.partitions.iter().map(|index| TopicPartition::from_name(&entry.topic, *index))
    });
    Ok(partitions.collect())
}

fn encode_message(message: &impl Encodable) -> Result<Bytes> {
    let mut output = BytesMut::new();
    output.put_i16(VERSION);
    message
        .encode(&mut output, VERSION)
        .map_err(|error| ClientError::InvalidRequest(format!("consumer protocol: {error:#}")))?;
    Ok(output.freeze())
}

fn decode_message<T: Decodable>(mut bytes: Bytes) -> Result<T> {
    let version = bytes.try_get_i16().map_err(anyhow::Error::from);
    version
        .and_then(|_| T::decode(&mut bytes, VERSION))
        .map_err(|error| ClientError::MalformedResponse(format!("consumer protocol: {error:#}")))
}

/// Divides each topic's partitions into consecutive ranges among its subscribers, in member ID
/// order. The first members get the remainder. Every member has an entry in the result.
pub(super) fn assign_ranges(
    subscriptions: &BTreeMap<StrBytes, Vec<StrBytes>>,
    partitions_by_topic: &BTreeMap<StrBytes, Vec<i32>>,
) -> BTreeMap<StrBytes, Vec<TopicPartition>> {
    let mut assignments: BTreeMap<_, _> =
        subscriptions.keys().map(|member_id| (member_id.clone(), Vec::new())).collect();
    for (topic, partitions) in partitions_by_topic {
        let members = assignments.values_mut().zip(subscriptions.values());
        let members: Vec<_> = members.filter(|(_, topics)| topics.contains(topic)).collect();
        let mut remaining = partitions.iter();
        for (members_left, (assigned, _)) in (1..=members.len()).rev().zip(members) {
            let count = remaining.len().div_ceil(members_left);
            let range = remaining.by_ref().take(count);
            assigned
                .extend(range.map(|&partition| TopicPartition { topic: topic.clone(), partition }));
        }
    }
    assignments
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assigns_consecutive_ranges_to_subscribers() {
        let subscriptions = BTreeMap::from([
            ("a".into(), vec!["x".into()]),
            ("b".into(), vec!["x".into(), "y".into()]),
            ("c".into(), vec!["x".into(), "y".into()]),
            ("d".into(), vec!["missing".into()]),
        ]);
        let partitions = BTreeMap::from([("x".into(), (0..7).collect()), ("y".into(), vec![4])]);
        let (x, y) = (|index| TopicPartition::new("x", index), TopicPartition::new("y", 4));
        let expected = [vec![x(0), x(1), x(2)], vec![x(3), x(4), y], vec![x(5), x(6)], vec![]];
        let assignments = assign_ranges(&subscriptions, &partitions);
        assert_eq!(assignments.into_values().collect::<Vec<_>>(), expected);
    }
}
