//! What a descriptor knows of edits.
//!
//! The edits of a fork are an *edit layer*: tails and merge lists like those of a dropped continuous
//! fork, under an ID between the parent's and the fork's. The fork's prefix names it as a merge.

use forklog_encoding::wire_format;

use super::ForkDescriptor;
use crate::TopicId;

#[wire_format]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EditedPartition {
    pub partition: u32,
    /// The fork and its parent have the same records below it.
    pub first_offset: i64,
    /// The fork point is higher by this much in the fork than in its parent.
    pub inserted_count: u32,
}

#[wire_format]
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ForkEdits {
    /// The edit layers that the fork reads, those of ancestors included.
    pub layer_ids: Vec<TopicId>,
    /// The fork's own edits, sorted by partition.
    pub partitions: Vec<EditedPartition>,
}

impl ForkEdits {
    pub(super) fn get_heap_size(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.layer_ids[..]) + size_of_val(&self.partitions[..])
    }
}

impl ForkDescriptor {
    pub fn has_own_edits(&self) -> bool {
        self.edits.as_ref().is_some_and(|edits| !edits.partitions.is_empty())
    }

    pub fn find_own_edits(&self, partition: u32) -> Option<EditedPartition> {
        let partitions = &self.edits.as_ref()?.partitions;
        Some(
            partitions
                [partitions.binary_search_by_key(&partition, |entry| entry.partition).ok()?],
        )
    }

    /// The parent's offset of the fork point `fork_offset` of `partition`.
    pub fn get_parent_offset(&self, partition: u32, fork_offset: i64) -> i64 {
        fork_offset - self.find_own_edits(partition).map_or(0, |edits| edits.inserted_count.into())
    }
}
