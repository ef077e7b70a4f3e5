//! What one pass over a session's slots has read.

use forklog_cluster::RequestError;
use forklog_kafka::records::StoredBatch;
use forklog_logs::ReadPlan;

use super::session::Slot;

pub(super) fn count_bytes(batches: &[StoredBatch]) -> usize {
    batches.iter().map(|batch| batch.bytes.len()).sum()
}

pub(super) enum Content {
    /// Only the offsets.
    Empty,
    Planned(ReadPlan),
    Batches(Vec<StoredBatch>),
    Failed(RequestError),
}

impl Content {
    pub fn count_bytes(&self) -> usize {
        match self {
            Self::Planned(plan) => plan.byte_count,
            Self::Batches(batches) => count_bytes(batches),
            Self::Empty | Self::Failed(_) => 0,
        }
    }
}

/// The slots that one pass over the dirty ones has read.
#[derive(Default)]
pub(super) struct Pass {
    pub contents: Vec<(u32, Content)>,
    pub byte_count: usize,
    /// A slot has failed, or has records that the response cannot hold. Either ends the wait.
    pub has_failure_or_surplus: bool,
    /// The read of a slot goes on without this pass.
    pub has_delayed_read: bool,
}

impl Pass {
    pub fn count_batches(&self) -> usize {
        let counts = self.contents.iter().map(|(_, content)| match content {
            Content::Batches(batches) => batches.len(),
            _ => 0,
        });
        counts.sum()
    }

    pub fn add_clean_slot(&mut self, slot_index: u32, slot: &mut Slot) {
        slot.is_dirty = false;
        slot.continuation_offset = Some(slot.fetch_offset);
        if slot.reported_offsets.as_ref().is_none_or(|reported| *reported != slot.offsets) {
            self.contents.push((slot_index, Content::Empty));
        }
    }

    pub fn add_failure(&mut self, slot_index: u32, error: RequestError) {
        self.contents.push((slot_index, Content::Failed(error)));
        self.has_failure_or_surplus = true;
    }
}
