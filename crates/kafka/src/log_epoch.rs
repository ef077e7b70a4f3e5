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
/// A restore skips at least this many log IDs.
const MIN_RESTORED_ID: i32 = 1 << 27;
/// An epoch that is at most this far above a log's epoch and epoch base can be its leader epoch.
const LEADER_VERSION_MARGIN: i32 = 1 << 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEpoch {
    value: i32,
    /// A position in one of these logs continues in this one.
    ancestor_values: [i32; 2],
    /// Earlier logs can have higher epochs.
    is_wrapped: bool,
    /// The epochs from this one on can be of logs that a restore has removed.
    first_abandoned_value: i32,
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
        Self {
            value: encode_id(log_id),
            ancestor_values,
            is_wrapped,
            first_abandoned_value: i32::MAX,
            may_have_predecessor,
        }
    }

    /// Each restore of a backup skips a random count of IDs. So a log that was created after one can
    /// have a predecessor with a far higher epoch, from after an earlier restore of the same backup.
    pub fn include_abandoned_epochs(mut self, epoch_base: u32) -> Self {
        if self.value >= FIRST_EPOCH + MIN_RESTORED_ID {
            self.first_abandoned_value =
                (self.value + LEADER_VERSION_MARGIN).saturating_add_unsigned(epoch_base);
        }
        self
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

    /// The ID of the log with `epoch`, which the epoch of the log `log_id` supersedes.
    pub fn decode_superseded_id(epoch: i32, log_id: u64) -> u64 {
        Self::decode_log_id(epoch, log_id.max(EPOCH_COUNT - 1))
    }

    pub fn identifies_log(epoch: i32) -> bool {
        epoch >= FIRST_EPOCH
    }

    /// Whether a position with `epoch` belongs to an earlier log of this log's name.
    pub fn supersedes(self, epoch: i32) -> bool {
        self.may_have_predecessor
            && (FIRST_EPOCH..FIRST_EPOCH + EPOCH_COUNT as i32).contains(&epoch)
            && (self.is_wrapped || epoch < self.value || epoch >= self.first_abandoned_value)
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
    fn only_a_log_from_after_a_restore_supersedes_a_far_higher_epoch() {
        let (log_id, abandoned_id, epoch_base) = (150_000_000, 200_000_000, 1_000_000);
        let log = create_epoch(log_id).include_abandoned_epochs(epoch_base);
        let abandoned_epoch = create_epoch(abandoned_id).get_value();
        assert!(log.supersedes(abandoned_epoch));
        assert_eq!(LogEpoch::decode_superseded_id(abandoned_epoch, log_id), abandoned_id);
        let leader_epoch = log.get_value() + epoch_base as i32 + 2000;
        for epoch in [log.get_value(), leader_epoch, LogEpoch::FOREIGN_VALUE] {
            assert!(!log.supersedes(epoch), "{epoch}");
        }
        assert!(!create_epoch(5).include_abandoned_epochs(1).supersedes(abandoned_epoch));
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
