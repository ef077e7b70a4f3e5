//! How far the timestamp of an appended record can be ahead of the present.

use forklog_api::MESSAGE_TIMESTAMP_AFTER_MAX_MS;
use forklog_cluster::{Cluster, RequestError, Result};
use forklog_core::Feature;
use forklog_kafka::protocol::ResponseError;

use crate::target::Target;

/// Kafka's default.
const DEFAULT_MAX_LEAD_MS: i64 = 3_600_000;

impl Target {
    /// `i64::MAX` is no limit. Of the forks, only a branch's private topic can have one.
    pub fn get_max_timestamp_lead_ms(&self, cluster: &Cluster) -> i64 {
        let max_lead_ms = match self {
            Self::Topic(topic) => topic.config.max_timestamp_lead_ms.or_else(|| {
                cluster.supports(Feature::TimestampLimits).then_some(DEFAULT_MAX_LEAD_MS)
            }),
            Self::Fork { descriptor, .. } => {
                let mut configs = descriptor.configs.iter();
                let config = configs.find(|(name, _)| name == MESSAGE_TIMESTAMP_AFTER_MAX_MS);
                config.and_then(|(_, value)| value.parse().ok())
            }
        };
        max_lead_ms.unwrap_or(i64::MAX)
    }

    /// `timestamp` is the highest of a batch.
    pub(crate) fn check_timestamp(&self, cluster: &Cluster, timestamp: i64) -> Result<()> {
        let max_lead_ms = self.get_max_timestamp_lead_ms(cluster);
        let min_time_ms = timestamp.saturating_sub(max_lead_ms);
        // This node's clock alone refuses nothing.
        if min_time_ms <= cluster.environment.get_wall_time_ms() {
            return Ok(());
        }
        cluster.check_cluster_time()?;
        let now_ms = cluster.gossip.get_view().clock.get_append_time_ms();
        if min_time_ms <= now_ms {
            return Ok(());
        }
        let message = format!(
            "the timestamp {timestamp} is {} ms after the cluster's time, above the limit of {max_lead_ms} ({MESSAGE_TIMESTAMP_AFTER_MAX_MS})",
            timestamp - now_ms
        );
        Err(RequestError::new(ResponseError::InvalidTimestamp, message))
    }
}
