//! Keeps a reader's position in a dropped topic or fork from continuing in a later one of that name.
//!
//! A client that fetches by ID compares the epoch of its last batch by itself. Any other position gets
//! OFFSET_OUT_OF_RANGE once.

use forklog_core::TopicId;
use forklog_env::HashMap;

const MAX_RETIRED_POSITIONS: usize = 16_384;

/// Where the last response left the client in one partition.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub log_id: TopicId,
    pub offset: i64,
    /// It reached `offset` through a batch, whose epoch it has.
    has_epoch: bool,
}

impl Position {
    /// The position after the client was sent `fetch_offset..offset` of the log `log_id`.
    pub fn advance(
        previous: Option<Self>,
        log_id: TopicId,
        fetch_offset: i64,
        offset: i64,
    ) -> Self {
        let unchanged = previous.filter(|last| (last.log_id, last.offset) == (log_id, offset));
        let has_epoch = offset > fetch_offset || unchanged.is_some_and(|last| last.has_epoch);
        Self { log_id, offset, has_epoch }
    }

    /// Whether a client that fetches at `offset` would not notice another log there. Any other offset
    /// than the position's is a deliberate seek.
    pub fn is_exposed(self, offset: i64, is_fetched_by_id: bool) -> bool {
        offset > 0 && offset == self.offset && !(is_fetched_by_id && self.has_epoch)
    }
}

/// The positions of slots that the session has dropped, or whose topic ID another has replaced, by
/// the hash of their name and their partition.
#[derive(Default)]
pub(crate) struct RetiredPositions(HashMap<(u64, i32), Position>);

impl RetiredPositions {
    pub fn count_positions(&self) -> usize {
        self.0.len()
    }

    pub fn insert_position(&mut self, key: (u64, i32), position: Position) {
        if self.0.len() >= MAX_RETIRED_POSITIONS {
            self.0.clear();
        }
        self.0.insert(key, position);
    }

    pub fn take_position(&mut self, key: (u64, i32)) -> Option<Position> {
        self.0.remove(&key)
    }
}
