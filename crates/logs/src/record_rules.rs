//! The configs that refuse or change the records of an append.

use forklog_api::{
    CLEANUP_POLICY, COMPRESSION_TYPE, LOG_APPEND_TIME, MESSAGE_TIMESTAMP_BEFORE_MAX_MS,
    MESSAGE_TIMESTAMP_TYPE,
};
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_kafka::protocol::ResponseError;
use forklog_kafka::records::Record;

use crate::target::Target;

/// What [`Target::check_records`] needs to know of a batch.
pub struct RecordSummary {
    min_timestamp: i64,
    max_timestamp: i64,
    pub has_null_key: bool,
}

impl Default for RecordSummary {
    fn default() -> Self {
        Self { min_timestamp: i64::MAX, max_timestamp: i64::MIN, has_null_key: false }
    }
}

impl RecordSummary {
    #[inline]
    pub fn add_record(&mut self, record: &Record) {
        // -1 denotes a missing timestamp.
        if record.timestamp != -1 {
            self.min_timestamp = self.min_timestamp.min(record.timestamp);
        }
        self.max_timestamp = self.max_timestamp.max(record.timestamp);
        self.has_null_key |= record.key.is_none();
    }
}

impl Target {
    /// The value of a config that is stored as text, if it is set.
    pub fn get_kafka_config(&self, name: &str) -> Option<&str> {
        match self {
            Self::Topic(topic) => topic.config.kafka_configs.get(name).map(String::as_str),
            Self::Fork { descriptor, .. } => {
                Some(&descriptor.configs.iter().find(|(key, _)| key == name)?.1)
            }
        }
    }

    /// The configs that a new fork copies from its parent.
    pub fn iter_inherited_configs(&self) -> impl Iterator<Item = (String, String)> {
        let names = [CLEANUP_POLICY, COMPRESSION_TYPE, MESSAGE_TIMESTAMP_TYPE].into_iter();
        names.filter_map(|name| Some((name.into(), self.get_kafka_config(name)?.into())))
    }

    pub fn has_log_append_time(&self) -> bool {
        self.get_kafka_config(MESSAGE_TIMESTAMP_TYPE) == Some(LOG_APPEND_TIME)
    }

    /// The timestamp that replaces those of the records that are appended now.
    pub fn get_log_append_time(&self, cluster: &Cluster) -> Option<i64> {
        self.has_log_append_time().then(|| cluster.get_current_time_ms())
    }

    /// Fails if the log takes no record without a key.
    pub fn check_null_key(&self) -> Result<()> {
        match self.get_kafka_config(CLEANUP_POLICY).filter(|policy| policy.contains("compact")) {
            Some(policy) => Err(RequestError::new(
                ResponseError::InvalidRecord,
                format!("a record has no key, which {CLEANUP_POLICY}={policy} requires"),
            )),
            None => Ok(()),
        }
    }

    pub fn check_records(&self, cluster: &Cluster, summary: &RecordSummary) -> Result<()> {
        if summary.has_null_key {
            self.check_null_key()?;
        }
        if self.has_log_append_time() {
            return Ok(());
        }
        self.check_timestamp_age(cluster, summary.min_timestamp)?;
        self.check_timestamp(cluster, summary.max_timestamp)
    }

    fn check_timestamp_age(&self, cluster: &Cluster, timestamp: i64) -> Result<()> {
        let limit = self.get_kafka_config(MESSAGE_TIMESTAMP_BEFORE_MAX_MS);
        let limit = limit.and_then(|text| text.parse::<i64>().ok());
        let Some(max_age_ms) = limit.filter(|&limit| limit < i64::MAX) else {
            return Ok(());
        };
        cluster.check_cluster_time()?;
        let age_ms = cluster.gossip.get_view().clock.get_time_ms().saturating_sub(timestamp);
        if age_ms <= max_age_ms {
            return Ok(());
        }
        let message = format!(
            "the timestamp {timestamp} is {age_ms} ms before the cluster's time, above the limit of {max_age_ms} ({MESSAGE_TIMESTAMP_BEFORE_MAX_MS})"
        );
        Err(RequestError::new(ResponseError::InvalidTimestamp, message))
    }
}
