//! The leader epoch that all batches of one topic or fork carry.
//!
//! Committed records are never truncated, so a batch's epoch need not tell its leader. It tells its
//! log instead. Clients keep it with their position, which then cannot pass for a position in a later
//! log that has taken the name with `name.reuse`. Only a restore or a forced recovery does truncate a
//! log, and each raises its epoch.

/// Lower epochs identify no log: they are Raft terms, which batches carry below protocol version 4, or
/// values that an application chose.
const FIRST_EPOCH: i32 = 1 << 24;
/// Leaves half of the range for the terms that a partition's leader epoch adds.
const EPOCH_COUNT: u64 = 1 << 30;

fn encode_id(log_id: u64) -> i32 {
    FIRST_EPOCH + (log_id % EPOCH_COUNT) as i32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEpoch {
    value: i32,
    /// The values from `value` minus this are the log's earlier epochs.
    truncation_count: u32,
    /// The epochs below this one are from before the restore that preceded the log's creation.
    restore_value: i32,
    /// A position in one of these logs continues in this one.
    ancestor_values: [i32; 2],
    /// Earlier logs can have higher epochs.
    is_wrapped: bool,
    may_repeat_offsets: bool,
}

impl LogEpoch {
    /// `may_repeat_offsets` is false if no earlier log of its name had an offset of the log `log_id`.
    pub fn new(log_id: u64, ancestor_ids: [u64; 2], may_repeat_offsets: bool) -> Self {
        Self {
            value: encode_id(log_id),
            truncation_count: 0,
            restore_value: FIRST_EPOCH,
            ancestor_values: ancestor_ids.map(encode_id),
            is_wrapped: log_id >= EPOCH_COUNT,
            may_repeat_offsets,
        }
    }

    /// For a log that was created after a restore had skipped the IDs up to `last_skipped_id`. The
    /// restore can have lost a log of the same name, which leaves no trace in the catalog.
    pub fn with_last_skipped_id(self, last_skipped_id: u64) -> Self {
        let value = encode_id(last_skipped_id);
        // After a wrap, the epochs below `value` include those of later logs.
        Self { restore_value: if value < self.value { value } else { FIRST_EPOCH }, ..self }
    }

    pub fn with_truncation_count(self, truncation_count: u32) -> Self {
        Self {
            value: self.value.saturating_add_unsigned(truncation_count),
            truncation_count,
            ..self
        }
    }

    /// If this log had `epoch` before a truncation, returns the number of truncations before `epoch`.
    pub fn find_earlier_truncation_count(self, epoch: i32) -> Option<u32> {
        (epoch < self.value)
            .then(|| self.truncation_count.checked_sub(self.value.abs_diff(epoch)))?
    }

    /// Whether a position with `epoch` can be that of a record that a restore or a forced recovery has
    /// lost, in this log or in an unknown earlier one of its name.
    pub fn may_be_truncated(self, epoch: i32) -> bool {
        self.find_earlier_truncation_count(epoch).is_some()
            || ((FIRST_EPOCH..self.restore_value).contains(&epoch) && !self.supersedes(epoch))
    }

    /// Whether [`Self::may_be_truncated`] can be true.
    pub fn follows_truncation(self) -> bool {
        self.truncation_count > 0 || self.restore_value > FIRST_EPOCH
    }

    /// The epoch before all of this log's truncations.
    pub fn get_first_value(self) -> i32 {
        self.value.saturating_sub_unsigned(self.truncation_count)
    }

    pub fn get_truncation_count(self) -> u32 {
        self.truncation_count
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
            && self.find_earlier_truncation_count(epoch).is_none()
            && !self.ancestor_values.contains(&epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn epoch_from_before_a_truncation_belongs_to_the_same_log() {
        let (first_epoch, log) =
            (create_epoch(20).get_value(), create_epoch(20).with_truncation_count(2));
        let epochs = [-1, 0, 1, 2].map(|step| first_epoch + step);
        let counts = epochs.map(|epoch| log.find_earlier_truncation_count(epoch));
        assert_eq!(counts, [None, Some(0), Some(1), None]);
        assert_eq!(epochs.map(|epoch| log.supersedes(epoch)), [true, false, false, false]);
    }

    #[test]
    fn only_an_epoch_from_before_the_restore_can_be_of_a_lost_log() {
        let epochs = [-1, 12, encode_id(9), encode_id(21), encode_id(30)];
        let list_results = |log: LogEpoch| epochs.map(|epoch| log.may_be_truncated(epoch));
        let log = LogEpoch::new(30, [30; 2], false);
        assert_eq!(list_results(log.with_last_skipped_id(20)), [false, false, true, false, false]);
        assert_eq!(list_results(log.with_last_skipped_id(0)), [false; 5]);
        assert!(!log.with_last_skipped_id(0).follows_truncation());
        assert_eq!(list_results(create_epoch(30).with_last_skipped_id(20)), [false; 5]);
        let wrapped_log = LogEpoch::new(EPOCH_COUNT + 30, [30; 2], false);
        assert_eq!(list_results(wrapped_log.with_last_skipped_id(EPOCH_COUNT - 1)), [false; 5]);
    }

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
