//! Consumer lag, with a bounded number of series.

use forklog_cluster::escape_label_value;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// The smaller lags share one series, whose labels are empty.
const MAX_LAG_SERIES: usize = 200;

/// The lag of one production group in all partitions of one topic.
pub(crate) struct TopicLag {
    pub group_id: String,
    pub topic: String,
    pub record_count: u64,
    /// The records of the partitions in which the group has no committed offset.
    pub unknown_record_count: u64,
}

/// `lags` has the largest first. Groups that fail `is_group_visible` join the series without labels.
pub(crate) fn register_lag_metrics(
    registry: &mut Registry,
    lags: &[TopicLag],
    is_group_visible: impl Fn(&str) -> bool,
) {
    let [family, unknown_family]: [Family<[(&str, String); 2], Gauge>; 2] = Default::default();
    for (index, lag) in lags.iter().enumerate() {
        let is_named = index < MAX_LAG_SERIES && is_group_visible(&lag.group_id);
        let create_label = |text| if is_named { escape_label_value(text) } else { String::new() };
        let labels = [("group", create_label(&lag.group_id)), ("topic", create_label(&lag.topic))];
        // A lag of 0 states that the group has read everything.
        if lag.record_count > 0 || lag.unknown_record_count == 0 {
            family.get_or_create(&labels).inc_by(lag.record_count as i64);
        }
        unknown_family.get_or_create(&labels).inc_by(lag.unknown_record_count as i64);
    }
    registry.register(
        "consumer_lag_records",
        "Records after the committed offsets of a production group that this node coordinates",
        family,
    );
    registry.register(
        "consumer_unknown_lag_records",
        "Records of the topic's partitions in which such a group has no committed offset",
        unknown_family,
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_series(lags: &[TopicLag]) -> Vec<String> {
        let (mut registry, mut text) = (Registry::default(), String::new());
        register_lag_metrics(&mut registry, lags, |_| true);
        prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
        text.lines().filter(|line| line.starts_with("consumer_lag")).map(Into::into).collect()
    }

    fn create_lag(group_id: String) -> TopicLag {
        TopicLag { group_id, topic: "events".into(), record_count: 2, unknown_record_count: 0 }
    }

    #[test]
    fn groups_past_the_limit_share_one_series() {
        let indexes = 0..MAX_LAG_SERIES + 50;
        let series = encode_series(&Vec::from_iter(indexes.map(|id| create_lag(id.to_string()))));
        assert_eq!(series.len(), MAX_LAG_SERIES + 1);
        assert!(series.contains(&r#"consumer_lag_records{group="",topic=""} 100"#.into()));
    }

    #[test]
    fn group_id_cannot_end_its_label() {
        let series = encode_series(&[create_lag("é\"} 1\nup\\".into())]);
        assert_eq!(series, [r#"consumer_lag_records{group="é\"} 1\nup\\",topic="events"} 2"#]);
    }
}
