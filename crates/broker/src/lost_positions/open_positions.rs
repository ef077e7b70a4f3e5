//! The positions of one connection whose client has no epoch, and the copies that they need. The
//! connection, or its node, can be gone by the time that the name is reused.
//!
//! A position is copied once it has lasted an interval. An eager one is also copied before the first
//! response from its log, and keeps a copy while it moves, so that other nodes ask for it. That copy
//! loses the offsets that the reader has left, since it counts as the position after a crash.

use std::collections::BTreeSet;
use std::sync::Arc;

use forklog_cluster::protocol::{OpenPosition, PositionKey};
use forklog_env::HashMap;
use parking_lot::Mutex;

use super::{PartitionKey, compute_reader_digest};

const MAX_PARTITIONS_PER_CONNECTION: usize = 4096;

#[derive(Default)]
struct PartitionEntry {
    digest: u64,
    position: Option<OpenPosition>,
    copy: Option<OpenPosition>,
    is_eager: bool,
    /// It has changed since the last interval.
    is_moving: bool,
    has_had_copy: bool,
}

/// Returns `copy` without the offsets outside `position`. All empty ranges are `0..=-1`, so an empty
/// copy does not change while the position moves.
fn intersect_offsets(copy: OpenPosition, position: OpenPosition) -> OpenPosition {
    let min_offset = copy.min_offset.max(position.min_offset);
    let max_offset = copy.max_offset.min(position.max_offset);
    if min_offset > max_offset {
        return OpenPosition { min_offset: 0, max_offset: -1, ..copy };
    }
    OpenPosition { min_offset, max_offset, ..copy }
}

pub(super) struct CopyChange {
    pub key: PositionKey,
    pub position: Option<OpenPosition>,
    /// It is the connection's first copy for this partition.
    pub is_first: bool,
}

/// One connection's positions.
pub(crate) struct ReaderPositions {
    client_digest: u64,
    pub(super) announcer_id: u64,
    entries: HashMap<PartitionKey, PartitionEntry>,
    /// The entries that need another copy.
    changed_keys: BTreeSet<PartitionKey>,
}

pub(crate) type SharedPositions = Arc<Mutex<ReaderPositions>>;

impl ReaderPositions {
    pub fn new(client_digest: u64, announcer_id: u64) -> Self {
        let (entries, changed_keys) = Default::default();
        Self { client_digest, announcer_id, entries, changed_keys }
    }

    /// Returns whether the position must be copied before its response is sent.
    pub fn set_position(
        &mut self,
        key: PartitionKey,
        position: Option<OpenPosition>,
        is_eager: bool,
    ) -> bool {
        let has_room = self.entries.len() < MAX_PARTITIONS_PER_CONNECTION;
        let entry = match self.entries.get_mut(&key) {
            Some(entry) if entry.position == position => return false,
            Some(entry) => entry,
            None if position.is_none() || !has_room => return false,
            None => {
                let digest = compute_reader_digest(self.client_digest, key);
                self.entries.entry(key).or_insert(PartitionEntry { digest, ..Default::default() })
            }
        };
        let get_log_id = |position: Option<OpenPosition>| position.map(|position| position.log_id);
        let is_urgent = is_eager && get_log_id(position) != get_log_id(entry.copy);
        (entry.position, entry.is_eager, entry.is_moving) = (position, is_eager, !is_urgent);
        self.changed_keys.insert(key);
        is_urgent && position.is_some()
    }

    pub(super) fn find_position(&self, digest: u64) -> Option<OpenPosition> {
        self.entries.values().find(|entry| entry.digest == digest)?.position
    }

    /// Ends all positions, and returns the digests of their copies.
    pub fn withdraw_positions(&mut self) -> Vec<u64> {
        self.changed_keys.extend(self.entries.keys());
        self.entries
            .values_mut()
            .for_each(|entry| (entry.position, entry.is_moving) = (None, false));
        self.entries
            .values()
            .filter(|entry| entry.copy.is_some())
            .map(|entry| entry.digest)
            .collect()
    }

    /// A position that is moving changes its copy only if `is_interval_end`.
    pub(super) fn collect_changes(&mut self, is_interval_end: bool, changes: &mut Vec<CopyChange>) {
        let Self { announcer_id, entries, changed_keys, .. } = self;
        changed_keys.retain(|key| {
            let entry = entries.get_mut(key).expect("a changed key has an entry");
            if entry.is_moving && !is_interval_end {
                return true;
            }
            let is_moving = std::mem::take(&mut entry.is_moving);
            let mut position = entry.position.filter(|_| !is_moving);
            if is_moving && entry.is_eager && entry.position.is_some() {
                let pair = entry.copy.zip(entry.position);
                position = pair.map(|(copy, current)| intersect_offsets(copy, current));
                if position == entry.copy {
                    return true;
                }
            }
            if std::mem::replace(&mut entry.copy, position).or(position).is_some() {
                let key = PositionKey { digest: entry.digest, announcer_id: *announcer_id };
                let is_first = !std::mem::replace(&mut entry.has_had_copy, true);
                changes.push(CopyChange { key, position, is_first });
            }
            if entry.position.is_none() {
                entries.remove(key);
                return false;
            }
            is_moving
        });
    }
}
