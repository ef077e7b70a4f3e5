//! Tells the cluster maps of a restored cluster from those that its restore has abandoned. Both have
//! the same UID, and either can have the higher version.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

const MAX_LEADER_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct LeaderStart {
    /// The last version of the map before this entry.
    previous_version: u64,
    boot_id: u64,
}

/// The last processes that have led the controller, oldest first. None runs both before and after a
/// restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MapLineage(VecDeque<LeaderStart>);

impl MapLineage {
    pub fn get_last_boot_id(&self) -> Option<u64> {
        self.0.back().map(|start| start.boot_id)
    }

    pub(crate) fn add_leader(&mut self, previous_version: u64, boot_id: u64) {
        if self.0.len() == MAX_LEADER_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(LeaderStart { previous_version, boot_id });
    }

    /// Whether this map is known not to descend from the map with `earlier` and `earlier_version`.
    pub fn diverges_from(&self, earlier: &Self, earlier_version: u64) -> bool {
        let Some(last) = earlier.0.back() else { return false };
        match self.0.iter().position(|start| start == last) {
            Some(index) => {
                self.0.get(index + 1).is_some_and(|next| next.previous_version < earlier_version)
            }
            None => {
                self.0.len() < MAX_LEADER_COUNT
                    || self.0[0].previous_version <= last.previous_version
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_lineage(starts: impl IntoIterator<Item = (u64, u64)>) -> MapLineage {
        let mut lineage = MapLineage::default();
        starts.into_iter().for_each(|(version, boot_id)| lineage.add_leader(version, boot_id));
        lineage
    }

    #[test]
    fn map_diverges_from_all_but_its_ancestors() {
        let (backup, later) = (create_lineage([(1, 71)]), create_lineage([(1, 71), (9, 72)]));
        assert!(!later.diverges_from(&MapLineage::default(), 1));
        assert!(!later.diverges_from(&backup, 9));
        assert!(!later.diverges_from(&later, 50));
        assert!(later.diverges_from(&backup, 10));
        assert!(later.diverges_from(&create_lineage([(1, 71), (9, 73)]), 10));
        assert!(backup.diverges_from(&later, 10));
    }

    #[test]
    fn evicted_leader_is_no_evidence_of_divergence() {
        let later = create_lineage((0..2000).map(|index| (index, index)));
        assert!(!later.diverges_from(&create_lineage([(5, 5)]), 6));
        assert!(later.diverges_from(&create_lineage([(1500, 5)]), 1501));
    }
}
