//! The leader epoch that all batches of one topic or fork carry.
//!
//! Committed records are never truncated, so a batch's epoch need not tell its leader. It tells its
//! log instead. Clients keep it with their position, which then cannot pass for a position in a later
//! log of the same name.

/// Lower epochs identify no log: they are Raft terms, which batches carry below protocol version 4, or
/// values that an application chose.
const FIRST_EPOCH: i32 = 1 << 24;
/// Leaves half of the range for the terms that a partition's leader epoch adds.
const EPOCH_COUNT: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEpoch {
    value: i32,
    /// A position in one of these logs continues in this one.
    ancestor_values: [i32; 2],
    pub may_have_predecessor: bool,
}

impl LogEpoch {
    /// `may_have_predecessor` is false if the name of the log `log_id` was never used before.
    pub fn new(log_id: u64, ancestor_ids: [u64; 2], may_have_predecessor: bool) -> Self {
        let encode_id = |id| FIRST_EPOCH + (id % EPOCH_COUNT) as i32;
        let ancestor_values = ancestor_ids.map(encode_id);
        Self { value: encode_id(log_id), ancestor_values, may_have_predecessor }
    }

    pub fn get_value(self) -> i32 {
        self.value
    }

    pub fn identifies_log(epoch: i32) -> bool {
        epoch >= FIRST_EPOCH
    }

    /// Whether a position with `epoch` belongs to an earlier log of this log's name.
    pub fn supersedes(self, epoch: i32) -> bool {
        self.may_have_predecessor
            && (FIRST_EPOCH..self.value).contains(&epoch)
            && !self.ancestor_values.contains(&epoch)
    }
}
