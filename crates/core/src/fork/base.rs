//! The part of a prefix that compaction contributes. See `docs/internals/compaction.md`.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Column, Extent, Prefix};
use crate::{LogId, TopicId};

/// The catalog allocates no ID this high.
const BASE_ID_FLAG: TopicId = 1 << 62;

/// Whether `owner_id` is that of a base, and not of a topic or fork.
pub fn is_base_id(owner_id: TopicId) -> bool {
    owner_id & BASE_ID_FLAG != 0
}

/// An immutable log with the records of a topic's partition that a compaction pass has kept, at their
/// original offsets. The default denotes no base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The owner of its log. A partition's later bases have higher IDs.
    pub id: TopicId,
    /// It replaces the topic's log below this offset.
    pub horizon: i64,
}

impl Base {
    /// The upper bits count the passes. `random_value` keeps a base apart from those of other topics,
    /// and from one that a forced recovery or a restore has lost.
    pub fn create_id(previous_id: TopicId, random_value: u32) -> TopicId {
        BASE_ID_FLAG | (((previous_id >> 32) + 1) << 32) | TopicId::from(random_value)
    }

    pub fn get_log_id(self, partition: u32) -> Option<LogId> {
        (self.id != 0).then_some(LogId { owner_id: self.id, partition })
    }

    /// Removes the part below the horizon from `offsets` of the topic, and returns it.
    pub(super) fn split_off_extent(self, offsets: &mut Range<i64>) -> Option<Extent> {
        let lower = offsets.start..offsets.end.min(self.horizon);
        offsets.start = offsets.start.max(self.horizon);
        (!lower.is_empty()).then_some(Extent { owner_id: self.id, offsets: lower })
    }
}

/// The columns of a table in which a row has a base. Other tables lack them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct BaseColumns {
    row_count: u32,
    ids: Column,
    horizons: Column,
}

impl BaseColumns {
    pub fn new<'a>(prefixes: impl Iterator<Item = &'a Prefix> + Clone) -> Option<Box<Self>> {
        let bases = prefixes.map(|prefix| prefix.base);
        bases.clone().any(|base| base.id != 0).then(|| {
            Box::new(Self {
                row_count: bases.clone().count() as u32,
                ids: Column::new(bases.clone().map(|base| (base.id & !BASE_ID_FLAG) as i64)),
                horizons: Column::new(bases.map(|base| base.horizon)),
            })
        })
    }

    pub fn get_heap_size(&self) -> usize {
        self.ids.get_heap_size() + self.horizons.get_heap_size()
    }

    pub fn get_base(&self, row: usize) -> Base {
        match self.ids.get(row) as TopicId {
            0 => Base::default(),
            id => Base { id: id | BASE_ID_FLAG, horizon: self.horizons.get(row) },
        }
    }

    fn iter_bases(&self) -> impl Iterator<Item = Base> {
        (0..self.row_count as usize).map(|row| self.get_base(row))
    }
}

impl PartialEq for BaseColumns {
    fn eq(&self, other: &Self) -> bool {
        self.iter_bases().eq(other.iter_bases())
    }
}
