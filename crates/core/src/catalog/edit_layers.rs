//! Reserves the ID of an edit layer while its creator writes it. No fork reads the layer until its
//! creation commits, so no reader sees a part of the edits. A layer without a fork is collected.

use std::collections::BTreeMap;

use forklog_encoding::wire_format;

use super::checkpoint::Key;
use super::{Catalog, CatalogError, NewFork};
use crate::fork::{EditedPartition, ForkDescriptor, ForkEdits, Prefix};
use crate::{LogId, TopicId};

/// Longer than any creation. One that still takes longer is refused.
const RESERVATION_MS: u64 = 30_000;

#[wire_format]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EditLayer {
    pub layer_id: TopicId,
    /// Sorted by partition.
    pub partitions: Vec<EditedPartition>,
}

impl Catalog {
    pub(super) fn reserve_edit_layer(&mut self) -> TopicId {
        let layer_id = self.allocate_id();
        self.edit_reservations.insert(layer_id, self.counters.clock_ms + RESERVATION_MS);
        self.dirty_keys.insert(Key::EditReservation(layer_id));
        layer_id
    }

    /// From here on, only the pins of forks keep the layer's logs.
    fn release_edit_layer(&mut self, layer_id: TopicId) {
        self.edit_reservations.remove(&layer_id);
        self.dirty_keys.insert(Key::EditReservation(layer_id));
        self.release_index = self.counters.index;
    }

    pub(super) fn expire_edit_reservations(&mut self, clock_ms: u64) {
        while let Some((&layer_id, &expiry_ms)) = self.edit_reservations.first_key_value()
            && expiry_ms <= clock_ms
        {
            self.release_edit_layer(layer_id);
        }
    }

    pub(super) fn check_edit_layer(&self, fork: &NewFork) -> Result<(), CatalogError> {
        let Some(EditLayer { layer_id, partitions }) = &fork.edit_layer else { return Ok(()) };
        // A stop covers all lower IDs, and the layer's ID stands for that of a continuous fork.
        let is_stopped =
            fork.prefixes.is_continuous() && *layer_id <= self.stops.get_last_stop_id();
        if is_stopped || !self.edit_reservations.contains_key(layer_id) {
            return Err(CatalogError::Conflict);
        }
        let start_offsets = self.get_start_offsets(fork.parent_id);
        for &EditedPartition { partition, first_offset: offset, .. } in partitions {
            if let Some(&start_offset) = start_offsets.get(partition as usize)
                && offset < start_offset
            {
                return Err(CatalogError::BelowStart { partition, offset, start_offset });
            }
        }
        Ok(())
    }

    /// Call it once the creation of `fork` cannot fail.
    pub(super) fn take_edit_layer(&mut self, fork: &NewFork) -> Option<Box<ForkEdits>> {
        let mut edits = ForkEdits::default();
        if let Some(parent) = self.forks.get(&fork.parent_id)
            && let Some(inherited) = &parent.descriptor.edits
        {
            let read_ids = fork.prefixes.list_read_forks();
            edits.layer_ids.extend(inherited.layer_ids.iter().filter(|id| read_ids.contains(id)));
        }
        if let Some(EditLayer { layer_id, partitions }) = &fork.edit_layer {
            self.release_edit_layer(*layer_id);
            edits.layer_ids.push(*layer_id);
            edits.partitions.clone_from(partitions);
        }
        (!edits.layer_ids.is_empty()).then(|| Box::new(edits))
    }
}

/// Whether `prefix`, which is that of `fork` in `partition`, has edits past `end_offsets`.
pub(super) fn has_lost_edits(
    fork: &ForkDescriptor,
    (partition, prefix): (u32, &Prefix),
    end_offsets: &BTreeMap<LogId, i64>,
) -> bool {
    let Some(edits) = &fork.edits else { return false };
    prefix.merges.iter().filter(|merge| edits.layer_ids.contains(&merge.owner_id)).any(|merge| {
        let end_offset = end_offsets.get(&LogId { owner_id: merge.owner_id, partition });
        end_offset.copied().unwrap_or(0) < merge.record_count
    })
}
