//! The recent changes of consumer groups, by the connection that requested each.

use forklog_env::HashMap;
use tokio::time::Instant;

/// For each of the two generations of a history.
const MAX_ENTRY_COUNT: usize = 16_384;

/// By the hash of a change: the connection that requested it last, and when. The newer generation is first.
#[derive(Default)]
pub(crate) struct GroupRequestHistory([HashMap<u64, (u64, Instant)>; 2]);

impl GroupRequestHistory {
    pub(crate) fn find_entry(&self, hash: u64) -> Option<(u64, Instant)> {
        self.0.iter().find_map(|generation| generation.get(&hash)).copied()
    }

    pub(crate) fn insert_entry(&mut self, hash: u64, connection_id: u64) {
        if self.0[0].len() >= MAX_ENTRY_COUNT {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
        self.0[0].insert(hash, (connection_id, Instant::now()));
    }
}
