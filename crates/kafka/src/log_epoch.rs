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
    /// Earlier logs can have higher epochs.
    is_wrapped: bool,
    pub may_have_predecessor: bool,
}

impl LogEpoch {
    /// Stands for the epoch of a log with another name. No log has or supersedes it.
    pub const FOREIGN_VALUE: i32 = i32::MAX;

    /// `may_have_predecessor` is false if the name of the log `log_id` was never used before.
    pub fn new(log_id: u64, ancestor_ids: [u64; 2], may_have_predecessor: bool) -> Self {
        let encode_id = |id| FIRST_EPOCH + (id % EPOCH_COUNT) as i32;
        let ancestor_values = ancestor_ids.map(encode_id);
        let is_wrapped = log_id >= EPOCH_COUNT;
        Self { value: encode_id(log_id), ancestor_values, is_wrapped, may_have_predecessor }
    }

    pub fn get_value(self) -> i32 {
        self.value
    }

    /// The IDs below `log_id` that have its epoch.
    pub fn iter_colliding_ids(log_id: u64) -> impl Iterator<Item = u64> {
        (log_id % EPOCH_COUNT..log_id).step_by(EPOCH_COUNT as usize)
    }

    /// The highest log ID up to `max_log_id` that has `epoch`, which identifies a log.
    pub fn decode_log_id(epoch: i32, max_log_id: u64) -> u64 {
        max_log_id
            .saturating_sub(max_log_id.wrapping_sub((epoch - FIRST_EPOCH) as u64) % EPOCH_COUNT)
    }

    pub fn identifies_log(epoch: i32) -> bool {
        epoch >= FIRST_EPOCH
    }

    /// Whether a position with `epoch` belongs to an earlier log of this log's name.
    pub fn supersedes(self, epoch: i32) -> bool {
        let end_epoch = if self.is_wrapped { FIRST_EPOCH + EPOCH_COUNT as i32 } else { self.value };
        self.may_have_predecessor
            && (FIRST_EPOCH..end_epoch).contains(&epoch)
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
            let epoch = create_epoch(earlier_id).get_value();
            assert_eq!(LogEpoch::decode_log_id(epoch, earlier_id + 10), earlier_id);
        }
        for epoch in [-1, 12, log.get_value(), create_epoch(7).get_value(), i32::MAX] {
            assert!(!log.supersedes(epoch), "{epoch}");
        }
        assert!(!create_epoch(5).supersedes(create_epoch(6).get_value()));
    }
}
