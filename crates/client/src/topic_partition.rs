//! The name of a partition, and conversions to the shapes that Kafka messages use.

use std::fmt;

use forklog_kafka::protocol::messages::TopicName;
use forklog_kafka::protocol::protocol::StrBytes;

/// One partition of a topic or fork. Cloning it does not allocate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicPartition {
    /// Dereferences to `str`.
    pub topic: StrBytes,
    pub partition: i32,
}

impl TopicPartition {
    pub fn new(topic: &str, partition: i32) -> Self {
        Self { topic: copy_string(topic), partition }
    }

    pub(crate) fn from_name(topic: &TopicName, partition: i32) -> Self {
        Self { topic: topic.0.clone(), partition }
    }
}

impl fmt::Display for TopicPartition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "partition {} of {}", self.partition, self.topic)
    }
}

pub(crate) fn copy_string(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

/// Builds one topic entry for each run of adjacent items with the same topic.
pub(crate) fn group_by_topic<'a, P, T>(
    items: impl IntoIterator<Item = (&'a TopicPartition, P)>,
    build_topic: impl Fn(TopicName, Vec<P>) -> T,
) -> Vec<T> {
    let mut topics: Vec<(&StrBytes, Vec<P>)> = Vec::new();
    for (partition, item) in items {
        match topics.last_mut() {
            Some((topic, items)) if **topic == partition.topic => items.push(item),
            _ => topics.push((&partition.topic, vec![item])),
        }
    }
    topics.into_iter().map(|(topic, items)| build_topic(TopicName(topic.clone()), items)).collect()
}

/// Converts a duration to the protocol's 32-bit milliseconds, saturating.
pub(crate) fn convert_to_ms(duration: std::time::Duration) -> i32 {
    i32::try_from(duration.as_millis()).unwrap_or(i32::MAX)
}
