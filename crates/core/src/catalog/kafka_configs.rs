//! The topic configs that are stored as text, and the values of those that have an effect.

use std::collections::BTreeMap;
use std::str::FromStr;

use forklog_api::{
    CLEANUP_POLICY, COMPRESSION_TYPE, DELETE_RETENTION_MS, MAX_COMPACTION_LAG_MS,
    MIN_CLEANABLE_DIRTY_RATIO, MIN_COMPACTION_LAG_MS, SEGMENT_BYTES, SEGMENT_MS,
};
use forklog_kafka::records::Compression;

use super::TopicConfig;

const DAY_MS: i64 = 24 * 3_600_000;

/// Validated values, by name.
pub type KafkaConfigs = BTreeMap<String, String>;

impl TopicConfig {
    fn parse_kafka_config<T: FromStr>(&self, name: &str) -> Option<T> {
        self.kafka_configs.get(name)?.parse().ok()
    }

    /// The codec of the batches that the cluster rewrites. With `None` they keep their producer's.
    pub fn get_compression(&self) -> Option<Compression> {
        match self.kafka_configs.get(COMPRESSION_TYPE)?.as_str() {
            "uncompressed" => Some(Compression::None),
            name => name.parse().ok(),
        }
    }

    pub fn is_compacted(&self) -> bool {
        self.kafka_configs.get(CLEANUP_POLICY).is_some_and(|policy| policy.contains("compact"))
    }

    /// Whether `retention.ms` and `retention.bytes` apply.
    pub fn has_retention(&self) -> bool {
        self.kafka_configs.get(CLEANUP_POLICY).is_none_or(|policy| policy.contains("delete"))
    }

    /// A fork point cannot lie among compacted records, so the default leaves a day for forks.
    pub fn get_min_compaction_lag_ms(&self) -> i64 {
        let default = DAY_MS.min(self.get_max_compaction_lag_ms());
        self.parse_kafka_config(MIN_COMPACTION_LAG_MS).unwrap_or(default)
    }

    pub fn get_max_compaction_lag_ms(&self) -> i64 {
        self.parse_kafka_config(MAX_COMPACTION_LAG_MS).unwrap_or(i64::MAX)
    }

    pub fn get_delete_retention_ms(&self) -> i64 {
        self.parse_kafka_config(DELETE_RETENTION_MS).unwrap_or(DAY_MS)
    }

    pub fn get_segment_bytes(&self) -> u64 {
        self.parse_kafka_config(SEGMENT_BYTES).unwrap_or(1 << 30)
    }

    pub fn get_segment_ms(&self) -> i64 {
        self.parse_kafka_config(SEGMENT_MS).unwrap_or(7 * DAY_MS)
    }

    pub fn get_min_dirty_ratio(&self) -> f64 {
        self.parse_kafka_config(MIN_CLEANABLE_DIRTY_RATIO).unwrap_or(0.5)
    }
}
