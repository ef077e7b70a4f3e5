//! The leader epoch that all batches of one topic or fork carry.
//!
//! Committed records are never truncated, so a batch's epoch need not tell its leader. It tells its
//! log instead. Clients keep it with their position, which then cannot pass for a position in a later
//! log that has taken the name with `name.reuse`. Only a restore or a forced recovery does truncate a
//! log, and each raises a topic's epoch by 1.

/// Lower epochs identify no log: they are Raft terms, which batches carry below protocol version 4, or
/// values that an application chose.
const FIRST_EPOCH: i32 = 1 << 24;
/// Leaves half of the range for the terms that a partition's leader epoch adds.
const EPOCH_COUNT: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEpoch {
    value: i32,
    /// The values from `value` minus this are the log's earlier epochs.
    truncation_count: u32,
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
        let value = encode_id(log_id);
        Self { value, truncation_count: 0, ancestor_values, is_wrapped, may_repeat_offsets }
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
