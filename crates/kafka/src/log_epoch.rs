//! The leader epoch that all batches of one topic or fork carry.
//!
//! Committed records are never truncated, so a batch's epoch need not tell its leader. It tells its
//! log instead. Clients keep it with their position, which then cannot pass for a position in a later
//! log that has taken the name with `name.reuse`.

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
    /// Earlier logs can have higher epochs.
    is_wrapped: bool,
    may_repeat_offsets: bool,
}

impl LogEpoch {
    /// `may_repeat_offsets` is false if no earlier log of its name had an offset of the log `log_id`.
    pub fn new(log_id: u64, ancestor_ids: [u64; 2], may_repeat_offsets: bool) -> Self {
        let encode_id = |id| FIRST_EPOCH + (id % EPOCH_COUNT) as i32;
        let ancestor_values = ancestor_ids.map(encode_id);
        let is_wrapped = log_id >= EPOCH_COUNT;
        Self { value: encode_id(log_id), ancestor_values, is_wrapped, may_repeat_offsets }
    }

    pub fn get_value(self) -> i32 {
        self.value
    }

    /// The IDs below `log_id` that have its epoch.
    pub fn iter_colliding_ids(log_id: u64) -> impl Iterator<Item = u64> {
        (log_id % EPOCH_COUNT..log_id).step_by(EPOCH_COUNT as usize)
    }

    pub fn identifies_log(epoch: i32) -> bool {
        epoch >= FIRST_EPOCH
    }

    /// Whether a position with `epoch` belongs to an earlier log whose offsets this log can repeat.
    pub fn supersedes(self, epoch: i32) -> bool {
        self.may_repeat_offsets
            && (FIRST_EPOCH..FIRST_EPOCH + EPOCH_COUNT as i32).contains(&epoch)
            && (self.is_wrapped || epoch < self.value)
            && epoch != self.value
            && !self.ancestor_values.contains(&epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_epoch(log_id: u64) -> LogEpoch {
        LogEpoch::new(log_id, [7, 7], true)
    }

    #[test]
    fn position_of_an_earlier_log_is_recognized_across_the_wrap() {
        let log = create_epoch(EPOCH_COUNT + 5);
        for earlier_id in [3, 6, EPOCH_COUNT - 1, EPOCH_COUNT + 4] {
            assert!(log.supersedes(create_epoch(earlier_id).get_value()), "{earlier_id}");
        }
        for epoch in [-1, 12, log.get_value(), create_epoch(7).get_value(), i32::MAX] {
            assert!(!log.supersedes(epoch), "{epoch}");
        }
        assert!(!create_epoch(5).supersedes(create_epoch(6).get_value()));
    }
}
