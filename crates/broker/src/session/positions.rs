//! Keeps a reader's position in a dropped topic or fork from continuing in a later one of that name.
//!
//! A client that fetches by ID compares the epoch of its last batch by itself, once it has one. Any other position gets
//! OFFSET_OUT_OF_RANGE once.

use forklog_cluster::protocol::OpenPosition;
use forklog_core::TopicId;
use forklog_env::HashMap;

const MAX_RETIRED_POSITIONS: usize = 16_384;

/// Where the last response left the client in one partition.
#[derive(Clone, Copy)]
pub(crate) struct Position {
    pub log_id: TopicId,
    pub offset: i64,
    /// Where the last response started. A client can discard the records that it has not returned yet.
    fetch_offset: i64,
    /// It has been sent a batch since its last seek.
    has_batch: bool,
    /// It has fetched on from the end of a batch, and so has that batch's epoch. Until then, the batch
    /// can be in a buffer, and Java's client would notice another log before it had an epoch to compare.
    has_epoch: bool,
    /// See [`OpenPosition::fork_origin`].
    pub fork_origin: Option<(TopicId, i64)>,
}

impl Position {
    /// The position after the client was sent `fetch_offset..offset` of the log `log_id`.
    pub fn advance(
        previous: Option<Self>,
        log_id: TopicId,
        fetch_offset: i64,
        offset: i64,
    ) -> Self {
        let previous = previous.filter(|last| last.log_id == log_id);
        let has_epoch = previous.is_some_and(|last| last.offset == fetch_offset && last.has_batch);
        let has_batch = has_epoch || offset > fetch_offset;
        let fork_origin = previous.and_then(|last| last.fork_origin);
        Self { log_id, offset, fetch_offset, has_batch, has_epoch, fork_origin }
    }

    /// Whether a client that fetches at `offset` continues at the end of the last response, and would
    /// not notice another log there.
    pub fn is_exposed(self, offset: i64, is_fetched_by_id: bool) -> bool {
        offset > 0 && offset == self.offset && !(is_fetched_by_id && self.has_epoch)
    }

    /// Returns `None` if the client would notice another log.
    pub fn to_open_position(self, is_fetched_by_id: bool) -> Option<OpenPosition> {
        let Self { log_id, offset: max_offset, fork_origin, .. } = self;
        let min_offset = if is_fetched_by_id { max_offset } else { self.fetch_offset };
        self.is_exposed(max_offset, is_fetched_by_id).then_some(OpenPosition {
            log_id,
            min_offset,
            max_offset,
            fork_origin,
        })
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_has_an_epoch_only_once_it_has_fetched_on_from_a_batch() {
        let mut position = None;
        for (fetch_offset, offset, is_exposed) in
            [(5, 5, true), (5, 9, true), (9, 9, false), (9, 12, false), (3, 12, true)]
        {
            let next = *position.insert(Position::advance(position, 1, fetch_offset, offset));
            assert_eq!(next.is_exposed(offset, true), is_exposed, "{fetch_offset}..{offset}");
        }
    }
}
