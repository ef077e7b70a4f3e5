//! Keeps short-lived topics out of the planner's partition counts. Each would start moves that its
//! drop undoes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use forklog_core::TopicId;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct TopicAges {
    /// The highest ID that was observed. The topics of the first observation count as old.
    last_id: Option<TopicId>,
    /// When each topic that is younger than the window was first observed.
    creation_times: BTreeMap<TopicId, Instant>,
    /// When such a topic was last dropped.
    early_drop_time: Option<Instant>,
}

impl TopicAges {
    /// Returns the first ID that does not count. All topics count, unless one that was younger than
    /// `window` has been dropped within `window`. Then only the older ones do.
    pub fn observe_topics(
        &mut self,
        topic_ids: BTreeSet<TopicId>,
        window: Duration,
        now: Instant,
    ) -> TopicId {
        let highest_id = topic_ids.last().copied().unwrap_or(0);
        let last_id = self.last_id.unwrap_or(highest_id);
        self.last_id = Some(last_id.max(highest_id));
        self.creation_times.retain(|_, time| now < *time + window);
        if self.creation_times.extract_if(.., |id, _| !topic_ids.contains(id)).count() > 0 {
            self.early_drop_time = Some(now);
        }
        self.creation_times.extend(topic_ids.range(last_id + 1..).map(|&id| (id, now)));
        let has_turnover = self.early_drop_time.is_some_and(|time| now < time + window);
        let first_young_id = self.creation_times.keys().next().filter(|_| has_turnover);
        first_young_id.copied().unwrap_or(TopicId::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn young_topics_count_unless_one_has_lately_been_dropped() {
        let (mut ages, mut now) = (TopicAges::default(), Instant::now());
        for (delay_s, topic_ids, expected_id) in [
            (0, &[1, 2][..], TopicId::MAX),
            // An old topic's drop changes nothing.
            (1, &[1, 3], TopicId::MAX),
            (1, &[1, 4], 4),
            (5, &[1, 4, 5], 4),
            (1, &[1, 4, 6], 4),
            (5, &[1, 4, 6, 7], 6),
            (5, &[1, 4, 6, 7], TopicId::MAX),
        ] {
            now += Duration::from_secs(delay_s);
            let topic_ids = BTreeSet::from_iter(topic_ids.iter().copied());
            assert_eq!(ages.observe_topics(topic_ids, Duration::from_secs(10), now), expected_id);
        }
    }
}
