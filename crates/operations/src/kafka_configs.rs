//! The valid values and the defaults of the topic configs that are stored as text.

use forklog_api::{
    CLEANUP_POLICY, COMPRESSION_TYPE, DELETE_RETENTION_MS, LOG_APPEND_TIME, MAX_COMPACTION_LAG_MS,
    MESSAGE_TIMESTAMP_BEFORE_MAX_MS, MESSAGE_TIMESTAMP_TYPE, MIN_CLEANABLE_DIRTY_RATIO,
    MIN_COMPACTION_LAG_MS, SEGMENT_BYTES, SEGMENT_MS,
};
use forklog_cluster::{RequestError, Result};
use forklog_core::catalog::TopicConfig;

use self::ValueType::{Boolean, Choice, Integer, List, Ratio};
use crate::topic_configs::parse_boolean;

/// Bounds the size of the cluster map.
const MAX_VALUE_LENGTH: usize = 40;
const MAX_INT: i64 = i32::MAX as i64;
const UNLIMITED: &str = "9223372036854775807";

#[derive(Clone, Copy)]
enum ValueType {
    Boolean,
    /// Inclusive bounds.
    Integer(i64, i64),
    Ratio,
    Choice(&'static [&'static str]),
    /// Any of these, separated by commas.
    List(&'static [&'static str]),
}

/// Name, type and default. [`TopicConfig`] has the defaults that are empty here.
const DEFINITIONS: &[(&str, ValueType, &str)] = &[
    (CLEANUP_POLICY, List(&["compact", "delete"]), "delete"),
    (
        COMPRESSION_TYPE,
        Choice(&["producer", "uncompressed", "gzip", "snappy", "lz4", "zstd"]),
        "producer",
    ),
    (MESSAGE_TIMESTAMP_TYPE, Choice(&["CreateTime", LOG_APPEND_TIME]), "CreateTime"),
    // An append is always synced on two replicas, and a leader always has all committed records.
    ("min.insync.replicas", Integer(1, 2), "2"),
    ("unclean.leader.election.enable", Choice(&["false"]), "false"),
    (DELETE_RETENTION_MS, Integer(0, i64::MAX), ""),
    (MAX_COMPACTION_LAG_MS, Integer(1, i64::MAX), ""),
    (MESSAGE_TIMESTAMP_BEFORE_MAX_MS, Integer(0, i64::MAX), UNLIMITED),
    (MIN_CLEANABLE_DIRTY_RATIO, Ratio, ""),
    (MIN_COMPACTION_LAG_MS, Integer(0, i64::MAX), ""),
    // The others tune Kafka's files and codecs. Two of them can make compaction more frequent.
    ("compression.gzip.level", Integer(-1, 9), "-1"),
    ("compression.lz4.level", Integer(1, 17), "9"),
    ("compression.zstd.level", Integer(-131_072, 22), "3"),
    ("file.delete.delay.ms", Integer(0, i64::MAX), "60000"),
    ("flush.messages", Integer(1, i64::MAX), UNLIMITED),
    ("flush.ms", Integer(0, i64::MAX), UNLIMITED),
    ("index.interval.bytes", Integer(0, MAX_INT), "4096"),
    ("message.downconversion.enable", Boolean, "true"),
    ("preallocate", Boolean, "false"),
    (SEGMENT_BYTES, Integer(14, MAX_INT), ""),
    ("segment.index.bytes", Integer(4, MAX_INT), "10485760"),
    ("segment.jitter.ms", Integer(0, i64::MAX), "0"),
    (SEGMENT_MS, Integer(1, i64::MAX), ""),
];
/// Protocol version 5 accepts the defaults of this many leading definitions.
const LEGACY_DEFINITION_COUNT: usize = 5;

/// Returns the text to store for `value`, or `None` if no definition has `name`.
pub(crate) fn validate_kafka_config(name: &str, value: &str) -> Option<Result<String>> {
    let (_, value_type, _) = DEFINITIONS.iter().find(|definition| definition.0 == name)?;
    let value = value.trim();
    let (is_valid, expected) = match *value_type {
        Boolean => return Some(parse_boolean(name, value).map(|value| value.to_string())),
        Integer(min, max) => (
            value.parse().is_ok_and(|number| (min..=max).contains(&number)),
            format!("an integer from {min} to {max}"),
        ),
        Ratio => (
            value.parse().is_ok_and(|ratio: f64| (0.0..=1.0).contains(&ratio)),
            "a number from 0 to 1".into(),
        ),
        Choice(choices) => (choices.contains(&value), choices.join(" or ")),
        List(items) => (
            value.split(',').all(|item| items.contains(&item.trim())),
            format!("a list of {}", items.join(" or ")),
        ),
    };
    let message = || format!("{name} must be {expected}, but is {value:.40}");
    let value = (is_valid && value.len() <= MAX_VALUE_LENGTH).then(|| value.to_owned());
    Some(value.ok_or_else(|| RequestError::invalid_config(message())))
}

pub fn is_kafka_config(name: &str) -> bool {
    DEFINITIONS.iter().any(|definition| definition.0 == name)
}

pub(crate) fn is_legacy_default(name: &str, value: &str) -> bool {
    let mut definitions = DEFINITIONS[..LEGACY_DEFINITION_COUNT].iter();
    definitions.any(|definition| (definition.0, definition.2) == (name, value))
}

pub(crate) fn check_compaction_lags(config: &TopicConfig) -> Result<()> {
    let (min_ms, max_ms) = (config.get_min_compaction_lag_ms(), config.get_max_compaction_lag_ms());
    if min_ms > max_ms {
        return Err(RequestError::invalid_config(format!(
            "{MIN_COMPACTION_LAG_MS}={min_ms} is above {MAX_COMPACTION_LAG_MS}={max_ms}"
        )));
    }
    Ok(())
}

/// Returns each config's name and value, and whether `config` sets it.
pub fn list_kafka_configs(
    config: &TopicConfig,
) -> impl Iterator<Item = (&'static str, String, bool)> {
    DEFINITIONS.iter().map(|&(name, _, default)| {
        let value = config.kafka_configs.get(name);
        let get_default = || match name {
            DELETE_RETENTION_MS => config.get_delete_retention_ms().to_string(),
            MAX_COMPACTION_LAG_MS => config.get_max_compaction_lag_ms().to_string(),
            MIN_CLEANABLE_DIRTY_RATIO => config.get_min_dirty_ratio().to_string(),
            MIN_COMPACTION_LAG_MS => config.get_min_compaction_lag_ms().to_string(),
            SEGMENT_BYTES => config.get_segment_bytes().to_string(),
            SEGMENT_MS => config.get_segment_ms().to_string(),
            _ => default.into(),
        };
        (name, value.cloned().unwrap_or_else(get_default), value.is_some())
    })
}
