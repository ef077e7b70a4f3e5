//! The objects that a shard's resident chunks refer to, and the queue of those to delete. See
//! `journal/decisions/object-deletion.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::num::NonZeroU32;

use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::checkpoint::Key;
use crate::changes::ChangeList;

/// Names one attempt of an upload, within a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId {
    /// The shard commits the upload only in this epoch.
    pub epoch: u32,
    /// Random. An array needs no padding in a chunk.
    pub nonce: [u8; 8],
}

impl fmt::Display for ObjectId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:08x}-{:016x}", self.epoch, u64::from_be_bytes(self.nonce))
    }
}

impl ObjectId {
    pub fn new(epoch: u32, nonce: u64) -> Self {
        Self { epoch, nonce: nonce.to_be_bytes() }
    }

    /// The inverse of `to_string`.
    pub fn parse_name(name: &str) -> Option<Self> {
        let (epoch, nonce) = name.split_once('-')?;
        let (epoch, nonce) = (u32::from_str_radix(epoch, 16), u64::from_str_radix(nonce, 16));
        Some(Self::new(epoch.ok()?, nonce.ok()?)).filter(|id| id.to_string() == name)
    }
}

/// Where an object holds a chunk: its header at `position`, and then its blocks.
#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ObjectRange {
    pub object_id: ObjectId,
    pub position: u32,
    pub header_length: NonZeroU32,
    /// The stored length of all its blocks, if any of them is compressed.
    #[tag(140)]
    pub compressed_length: Option<NonZeroU32>,
}

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ObjectState {
    /// Nothing refers to it, and its grace period has not started.
    Unused = 0,
    /// Nothing has referred to it since `time_ms`.
    Queued {
        time_ms: i64,
    } = 1,
    /// It holds `chunk_count` resident chunks. With `is_in_manifest`, a manifest may list others.
    Referenced {
        chunk_count: u32,
        is_in_manifest: bool,
    } = 2,
    Manifest = 3,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadFence {
    /// It is 0 until the shard uses an object store.
    pub epoch: u32,
    pub time_ms: i64,
}

/// It omits the objects that only manifests refer to. A sweep finds those once they are unused.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ObjectTable {
    pub(super) fence: UploadFence,
    /// An object of an earlier epoch belongs to a state that the shard has lost. It is 0 if unknown.
    pub(super) first_epoch: u32,
    /// A parent or a child can refer to an object of an earlier epoch, so only a sweep queues it.
    pub(super) shared_epoch: u32,
    states: BTreeMap<ObjectId, ObjectState>,
    /// The unused objects, and then the queued ones by time.
    garbage: BTreeSet<(ObjectState, ObjectId)>,
    manifest_count: usize,
}

impl ObjectState {
    pub fn is_garbage(self) -> bool {
        matches!(self, Self::Unused | Self::Queued { .. })
    }
}

impl ObjectTable {
    pub fn get_fence(&self) -> UploadFence {
        self.fence
    }

    pub fn get_first_epoch(&self) -> u32 {
        self.first_epoch
    }

    pub fn get_state(&self, object_id: ObjectId) -> Option<ObjectState> {
        self.states.get(&object_id).copied()
    }

    pub fn iter_objects(&self) -> impl ExactSizeIterator<Item = (ObjectId, ObjectState)> {
        self.states.iter().map(|(object_id, state)| (*object_id, *state))
    }

    /// The unused objects, and then the queued ones, oldest first.
    pub fn iter_garbage(
        &self,
    ) -> impl DoubleEndedIterator<Item = (ObjectState, ObjectId)> + ExactSizeIterator {
        self.garbage.iter().copied()
    }

    /// The objects that were queued by `time_ms`, oldest first. It visits no unused object.
    pub fn iter_queued_objects(&self, time_ms: i64) -> impl Iterator<Item = ObjectId> {
        let first = (ObjectState::Queued { time_ms: i64::MIN }, ObjectId::new(0, 0));
        let queued = self.garbage.range(first..);
        let due = queued.take_while(move |(state, _)| *state <= ObjectState::Queued { time_ms });
        due.map(|(_, object_id)| *object_id)
    }

    pub fn count_manifests(&self) -> usize {
        self.manifest_count
    }

    pub(super) fn write_all(&self, changes: &mut ChangeList) {
        let Self { fence, first_epoch, shared_epoch, states, garbage: _, manifest_count: _ } = self;
        changes.set(&Key::UploadFence, fence);
        changes.set(&Key::FirstEpoch, first_epoch);
        changes.set(&Key::SharedEpoch, shared_epoch);
        changes.set_all(states, |&object_id| Key::Object(object_id));
    }

    pub(super) fn restore_state(&mut self, object_id: ObjectId, state: Option<ObjectState>) {
        let previous = match state {
            Some(state) => self.states.insert(object_id, state),
            None => self.states.remove(&object_id),
        };
        if let Some(previous) = previous {
            self.garbage.remove(&(previous, object_id));
        }
        self.garbage.extend(state.filter(|state| state.is_garbage()).zip(Some(object_id)));
        self.manifest_count += usize::from(state == Some(ObjectState::Manifest));
        self.manifest_count -= usize::from(previous == Some(ObjectState::Manifest));
    }

    pub(super) fn set_state(
        &mut self,
        object_id: ObjectId,
        state: Option<ObjectState>,
        changes: &mut ChangeList,
    ) {
        self.restore_state(object_id, state);
        match state {
            Some(state) => changes.set(&Key::Object(object_id), &state),
            None => changes.remove(&Key::Object(object_id)),
        }
    }

    /// The epoch follows the time, so that it also passes those of entries that a recovery has lost.
    pub(super) fn advance_fence(&mut self, time_ms: i64, changes: &mut ChangeList) {
        let seconds = (time_ms / 1000).clamp(0, i32::MAX.into()) as u32;
        self.fence = UploadFence { epoch: seconds.max(self.fence.epoch + 1), time_ms };
        changes.set(&Key::UploadFence, &self.fence);
    }

    pub(super) fn share_objects(&mut self, end_epoch: u32, changes: &mut ChangeList) {
        self.shared_epoch = end_epoch;
        changes.set(&Key::SharedEpoch, &end_epoch);
    }

    pub(super) fn can_commit(&self, object_id: ObjectId) -> bool {
        object_id.epoch == self.fence.epoch.max(1) && !self.states.contains_key(&object_id)
    }

    /// Removes the reference of a resident chunk, which was deleted or, with `is_folded`, moved to
    /// a manifest.
    pub(super) fn release_object(
        &mut self,
        object_id: ObjectId,
        is_folded: bool,
        changes: &mut ChangeList,
    ) {
        let state = match self.get_state(object_id) {
            Some(ObjectState::Referenced { chunk_count, is_in_manifest }) => {
                match (chunk_count - 1, is_in_manifest || is_folded) {
                    (0, true) => None,
                    (0, false) => Some(ObjectState::Unused),
                    (chunk_count, is_in_manifest) => {
                        Some(ObjectState::Referenced { chunk_count, is_in_manifest })
                    }
                }
            }
            Some(ObjectState::Manifest) => Some(ObjectState::Unused),
            state => unreachable!("a chunk refers to the object {object_id}, which is {state:?}"),
        };
        let state =
            state.filter(|state| !state.is_garbage() || object_id.epoch >= self.shared_epoch);
        self.set_state(object_id, state, changes);
    }

    pub(super) fn queue_object(
        &mut self,
        object_id: ObjectId,
        time_ms: i64,
        changes: &mut ChangeList,
    ) {
        let is_fenced = object_id.epoch < self.fence.epoch;
        let is_queued = match self.get_state(object_id) {
            None => is_fenced,
            Some(ObjectState::Queued { time_ms: queued_ms }) => time_ms < queued_ms,
            Some(state) => state == ObjectState::Unused,
        };
        if is_queued {
            self.set_state(object_id, Some(ObjectState::Queued { time_ms }), changes);
        }
    }

    pub(super) fn forget_object(&mut self, object_id: ObjectId, changes: &mut ChangeList) {
        if let Some(ObjectState::Queued { .. }) = self.get_state(object_id) {
            self.set_state(object_id, None, changes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_objects_are_listed_by_time_without_unused_ones() {
        let mut table = ObjectTable::default();
        let queued = [7, i64::MIN, 8].map(|time_ms| ObjectState::Queued { time_ms });
        for (state, nonce) in queued.into_iter().chain([ObjectState::Unused]).zip(0..) {
            table.restore_state(ObjectId::new(0, nonce), Some(state));
        }
        assert!(table.iter_queued_objects(7).eq([1, 0].map(|nonce| ObjectId::new(0, nonce))));
    }
}
