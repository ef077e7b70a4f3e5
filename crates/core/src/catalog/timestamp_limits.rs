//! Keeps the default of `message.timestamp.after.max.ms` from topics that precede that config.

use super::{Catalog, Topic};
use crate::Feature;

impl Catalog {
    /// Call it before the protocol version rises to `version`.
    pub(super) fn exempt_topics_from_timestamp_limit(&mut self, version: u32) {
        let feature = Feature::TimestampLimits;
        if self.map.supports(feature) || version < feature.get_version() {
            return;
        }
        for mut topic in Vec::from_iter(self.map.iter_topics().map(|topic| Topic::clone(topic))) {
            topic.config.max_timestamp_lead_ms = Some(i64::MAX);
            self.get_map_mut().insert_topic(topic);
        }
    }
}
