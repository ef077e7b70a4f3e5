//! The values of the config `partitioner`, and which of them an append uses.

use std::fmt;
use std::str::FromStr;

use forklog_encoding::wire_format;
use utoipa::ToSchema;

/// How a producer maps keys to partitions.
#[wire_format(json)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Partitioner {
    /// The default of the Java client, kafka-python, aiokafka and kafkajs.
    Murmur2 = 0,
    /// The default of librdkafka, and so of confluent-kafka.
    Crc32 = 1,
    /// The default of sarama.
    Fnv1a = 2,
}

impl Partitioner {
    pub const ALL: [Self; 3] = [Self::Murmur2, Self::Crc32, Self::Fnv1a];

    /// Returns the partitioner of a keyed append to the log `name`. There is no default, since a
    /// wrong one would separate keys from their history.
    pub fn resolve(
        name: &str,
        partition_count: u32,
        configured: Option<Self>,
        requested: Option<Self>,
    ) -> Result<Self, String> {
        match (configured, requested) {
            (Some(configured), Some(requested)) if configured != requested => Err(format!(
                "the partitioner is {requested}, but {name} has the config partitioner={configured}"
            )),
            (Some(partitioner), _) | (_, Some(partitioner)) => Ok(partitioner),
            // All partitioners select the same partition.
            (None, None) if partition_count == 1 => Ok(Self::Murmur2),
            (None, None) => Err(format!(
                "the partition of a key is unknown, because {name} has no config partitioner: set \
                 it on the topic, or name a partitioner or a partition. Use murmur2 for the Java \
                 client and kafka-python, crc32 for librdkafka, or fnv1a for sarama"
            )),
        }
    }
}

impl fmt::Display for Partitioner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Murmur2 => "murmur2",
            Self::Crc32 => "crc32",
            Self::Fnv1a => "fnv1a",
        })
    }
}

impl FromStr for Partitioner {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let has_name = |item: &Self| item.to_string().eq_ignore_ascii_case(text.trim());
        (Self::ALL.into_iter().find(has_name)).ok_or_else(|| {
            format!("partitioner must be murmur2, crc32 or fnv1a, but is {text:.40}")
        })
    }
}
