//! Where a log may have postdated records, so that a fork by time reads no chunk to rule them out.

use std::ops::Range;

use serde::{Deserialize, Serialize};

const MAX_RANGE_COUNT: usize = 32;

/// Ascending ranges that cover each batch with a postdated record, and possibly others.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PostdatedOffsets(Vec<Range<i64>>);

impl PostdatedOffsets {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has_overlap(&self, offsets: &Range<i64>) -> bool {
        self.0.iter().any(|range| range.start < offsets.end && offsets.start < range.end)
    }

    /// `offsets` follow all earlier ones.
    pub fn add_range(&mut self, offsets: Range<i64>) {
        match self.0.last_mut() {
            Some(last) if last.end == offsets.start => last.end = offsets.end,
            _ => self.0.push(offsets),
        }
        if self.0.len() > MAX_RANGE_COUNT {
            let get_gap = |index: &usize| self.0[*index].start - self.0[index - 1].end;
            let index = (1..self.0.len()).min_by_key(get_gap).expect("there are two ranges");
            self.0[index - 1].end = self.0.remove(index).end;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn covers_every_added_range_and_keeps_the_widest_gap() {
        let mut offsets = PostdatedOffsets::default();
        let starts = Vec::from_iter((0..50).map(|index| index * 3).chain([1000]));
        starts.iter().for_each(|&start| offsets.add_range(start..start + 1));
        assert!(starts.iter().all(|&start| offsets.has_overlap(&(start..start + 1))));
        assert!(!offsets.has_overlap(&(148..1000)));
        assert_eq!(offsets.0.len(), MAX_RANGE_COUNT);
    }
}
