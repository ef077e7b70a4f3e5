//! The status of a link as text.

use forklog_api::{LinkStatus, LinkedPartitionState, LinkedTopicStatus};
use serde::Serialize;

use crate::output::{format_fields, format_optional, format_table};

/// Its name in JSON, with spaces.
pub fn format_state(state: impl Serialize) -> String {
    serde_json::json!(state).as_str().unwrap_or_default().replace('_', " ")
}

fn format_age(age_ms: Option<i64>) -> String {
    format_optional(age_ms.map(|age_ms| format!("{:.1}s", age_ms as f64 / 1000.0)))
}

fn format_topic_state(topic: &LinkedTopicStatus) -> String {
    let total_count = (topic.copied_count as f64 + topic.lag as f64).max(1.0);
    match topic.state {
        LinkedPartitionState::FirstCopy => {
            format!("first copy, {}%", (100.0 * topic.copied_count as f64 / total_count).floor())
        }
        state => format_state(state),
    }
}

pub fn format_status(status: &LinkStatus, lists_partitions: bool) -> String {
    let fields = format_fields([
        ("Link", status.name.clone()),
        ("Source", status.source.clone()),
        ("State", format_state(status.state)),
    ]);
    let partitions =
        status.topics.iter().flat_map(|topic| topic.partitions.iter().map(move |p| (topic, p)));
    let table = match lists_partitions {
        true => format_table(
            ["TOPIC", "PARTITION", "STATE", "FIRST", "END", "LAG", "BEHIND", "LAST READ"],
            partitions.clone().map(|(topic, partition)| {
                [
                    topic.name.clone(),
                    partition.partition.to_string(),
                    format_state(partition.state),
                    format_optional(partition.first_offset),
                    format_optional(partition.end_offset),
                    format_optional(partition.lag),
                    format_age(partition.lag_ms),
                    format_age(partition.report_age_ms),
                ]
            }),
        ),
        false => format_table(
            ["TOPIC", "PARTITIONS", "STATE", "COPIED", "LAG", "BEHIND", "LAST READ"],
            status.topics.iter().map(|topic| {
                let has_counts = topic.partitions.iter().any(|partition| partition.lag.is_some());
                [
                    topic.name.clone(),
                    topic.partitions.len().to_string(),
                    format_topic_state(topic),
                    format_optional(has_counts.then_some(topic.copied_count)),
                    format_optional(has_counts.then_some(topic.lag)),
                    format_age(topic.lag_ms),
                    format_age(topic.partitions.iter().filter_map(|p| p.report_age_ms).max()),
                ]
            }),
        ),
    };
    let reasons = partitions.filter_map(|(topic, partition)| {
        let (index, reason) = (partition.partition, partition.stop_reason.as_ref()?);
        Some(format!("Partition {index} of {} is stopped: {reason}\n", topic.name))
    });
    let errors = status.offsets_error.iter();
    let errors = errors.map(|error| format!("Group offsets are not copied: {error}\n"));
    format!("{fields}\n{table}\n{}", String::from_iter(reasons.chain(errors)))
}
