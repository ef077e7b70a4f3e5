//! The upgrade that introduces `message.timestamp.after.max.ms`.

use forklog_core::Feature;
use forklog_core::catalog::CatalogCommand;

use crate::cluster::Cluster;

#[test]
fn upgrade_leaves_the_timestamps_of_existing_topics_unlimited() {
    let (mut cluster, topic_id) = Cluster::with_chunks(0);
    let first_version = Feature::TimestampLimits.get_version();
    for (version, expected) in [(first_version - 1, None), (first_version, Some(i64::MAX))] {
        cluster.commit(CatalogCommand::RaiseProtocolVersion { version }).unwrap();
        let topic = cluster.catalog.get_map().get_topic_by_id(topic_id).unwrap();
        assert_eq!(topic.config.max_timestamp_lead_ms, expected);
    }
}
