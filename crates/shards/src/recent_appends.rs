//! When this replica last applied records of each topic or fork. It is not replicated.

use std::collections::BTreeMap;

use forklog_core::TopicId;
use tokio::time::Instant;

const MAX_GENERATION_SIZE: usize = 512;

pub(crate) struct RecentAppends {
    /// The current one, and the previous one.
    generations: [BTreeMap<TopicId, Instant>; 2],
    /// An owner without an entry can have had appends up to this time.
    unknown_until: Instant,
}

impl RecentAppends {
    pub fn new(now: Instant) -> Self {
        Self { generations: Default::default(), unknown_until: now }
    }

    pub fn record_append(&mut self, owner_id: TopicId, now: Instant) {
        let [current, previous] = &mut self.generations;
        current.insert(owner_id, now);
        if current.len() >= MAX_GENERATION_SIZE {
            let evicted = std::mem::replace(previous, std::mem::take(current));
            self.unknown_until = evicted.into_values().fold(self.unknown_until, Instant::max);
        }
    }

    /// No record of `owner_id` was applied after the result.
    pub fn get_last_time(&self, owner_id: TopicId) -> Instant {
        let time = self.generations.iter().find_map(|times| times.get(&owner_id));
        time.copied().unwrap_or(self.unknown_until)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn evicted_owner_keeps_an_upper_bound_of_its_time() {
        let start = Instant::now();
        let get_time = |owner_id| start + Duration::from_millis(owner_id);
        let mut appends = RecentAppends::new(start);
        (1..=2000).for_each(|owner_id| appends.record_append(owner_id, get_time(owner_id)));
        assert!((1..=2000).all(|owner_id| appends.get_last_time(owner_id) >= get_time(owner_id)));
        assert_eq!(appends.get_last_time(1500), get_time(1500));
    }
}
