//! Offsets that a link copies from its source. They never replace one that a client has committed.

use std::collections::{BTreeMap, BTreeSet};

use crate::{CommittedOffset, GroupCommand, GroupKey, GroupStore, PartitionId};

/// Marks a copied offset, whose epoch in the source means nothing here.
const COPIED_EPOCH: i32 = i32::MIN;
/// Marks a copied offset of a topic in which the source no longer shows its group an offset.
const ABSENT_EPOCH: i32 = i32::MIN + 1;
/// Marks the offset for a failover of a group that consumes a topic without an offset. Only
/// this module reads such an offset.
pub(crate) const PLACEHOLDER_EPOCH: i32 = i32::MIN + 2;

impl CommittedOffset {
    pub fn create_copy(offset: i64, metadata: String, is_placeholder: bool) -> Self {
        let leader_epoch = if is_placeholder { PLACEHOLDER_EPOCH } else { COPIED_EPOCH };
        Self { offset, leader_epoch, metadata, retention_ms: None, is_reset: false }
    }

    /// The epoch that clients see.
    pub(crate) fn get_visible_epoch(&self) -> i32 {
        if self.is_copy() { -1 } else { self.leader_epoch }
    }

    pub(crate) fn is_placeholder(&self) -> bool {
        self.leader_epoch == PLACEHOLDER_EPOCH
    }

    pub fn is_copy(&self) -> bool {
        matches!(self.leader_epoch, COPIED_EPOCH | ABSENT_EPOCH | PLACEHOLDER_EPOCH)
    }
}

impl GroupStore {
    /// Replaces the copied offsets that a production group has in the partitions that pass `is_linked`. Returns
    /// whether the group keeps an offset there that `offsets` does not have.
    ///
    /// A copied offset that `offsets` lacks is deleted if they have another of its topic, which shows
    /// that the source does not hide it, and is marked as absent otherwise. `keeps_absent_offsets` is
    /// false only below protocol version 7. It is then deleted in any case, and a client's is no conflict.
    /// A placeholder is no conflict either, and stays until its topic has an offset or `is_final` is set.
    pub fn copy_offsets(
        &mut self,
        group_id: String,
        is_linked: impl Fn(&PartitionId) -> bool,
        mut offsets: BTreeMap<PartitionId, CommittedOffset>,
        (keeps_absent_offsets, is_final): (bool, bool),
        now_ms: i64,
    ) -> bool {
        let key = GroupKey { namespace: String::new(), group_id };
        offsets.retain(|id, _| is_linked(id));
        let listed_topic_ids = BTreeSet::from_iter(offsets.keys().map(|id| id.topic_id));
        let (mut has_conflict, mut partitions) = (false, Vec::new());
        if let Some(group) = self.get_group(&key) {
            for (id, offset) in group.offsets.iter_offsets().filter(|(id, _)| is_linked(id)) {
                let stored = group.offsets.get_offset(id);
                let is_clients = stored.as_ref().is_some_and(|stored| !stored.is_copy());
                let is_deletable = !is_clients && listed_topic_ids.contains(&id.topic_id);
                if stored.as_ref().is_some_and(CommittedOffset::is_placeholder) {
                    let is_obsolete = (is_final || is_deletable) && !offsets.contains_key(&id);
                    partitions.extend(is_obsolete.then_some(id));
                } else if keeps_absent_offsets && !offsets.contains_key(&id) && !is_deletable {
                    has_conflict = true;
                    if let Some(copy) = stored.filter(|copy| copy.leader_epoch == COPIED_EPOCH) {
                        offsets.insert(id, CommittedOffset { leader_epoch: ABSENT_EPOCH, ..copy });
                    }
                } else if is_clients {
                    has_conflict |= offsets.remove(&id).is_some_and(|copy| copy.offset != offset);
                } else if !offsets.contains_key(&id) {
                    partitions.push(id);
                }
            }
        }
        if !partitions.is_empty() {
            self.apply(GroupCommand::DeleteOffsets { key: key.clone(), partitions }, now_ms);
        }
        if !offsets.is_empty() {
            let offsets = Vec::from_iter(offsets);
            self.apply(GroupCommand::CommitOffsets { key, offsets }, now_ms);
        }
        has_conflict
    }

    /// Turns the placeholders that a production group has in `topic_ids`, which ascend, into copied offsets.
    pub fn activate_placeholders(&mut self, group_id: String, topic_ids: &[u64], now_ms: i64) {
        let key = GroupKey { namespace: String::new(), group_id };
        let Some(group) = self.get_group(&key) else { return };
        let offsets = Vec::from_iter(group.offsets.iter_offsets().filter_map(|(id, _)| {
            topic_ids.binary_search(&id.topic_id).ok()?;
            let stored = group.offsets.get_offset(id).filter(CommittedOffset::is_placeholder)?;
            Some((id, CommittedOffset { leader_epoch: COPIED_EPOCH, ..stored }))
        }));
        if !offsets.is_empty() {
            self.apply(GroupCommand::CommitOffsets { key, offsets }, now_ms);
        }
    }

    /// Whether a production group has an offset in `topic_ids`, which ascend, that is a client's or is marked
    /// as absent. The source's group can then be at an earlier one.
    pub fn has_absent_offsets(&self, group_id: String, topic_ids: &[u64]) -> bool {
        self.get_group(&GroupKey { namespace: String::new(), group_id }).is_some_and(|group| {
            let ids = group.offsets.iter_offsets().map(|(id, _)| id);
            ids.filter(|id| topic_ids.binary_search(&id.topic_id).is_ok())
                .filter_map(|id| group.offsets.get_offset(id))
                .any(|offset| !offset.is_copy() || offset.leader_epoch == ABSENT_EPOCH)
        })
    }
}
