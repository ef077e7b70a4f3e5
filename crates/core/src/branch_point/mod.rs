//! A branch point has the committed offsets of production's groups, and the end offsets that the
//! topics had afterwards. So its topics hold the output of each input below its groups' offsets.
//! See `journal/decisions/branch-points.md`.

mod table;
mod thinning;

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::table::BranchPointTable;
pub(crate) use self::table::EntryKey;
pub use self::thinning::{PointSize, list_excess_points};
use crate::fork::{TransactionCut, TransactionSelection};
use crate::{LogId, TopicId, decode, encode};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchPoint {
    /// The cluster's time after the last of its offsets was read.
    pub time_ms: i64,
    pub topics: BTreeMap<TopicId, EncodedOffsets>,
}

impl BranchPoint {
    /// An upper bound of what it adds to [`BranchPointTable::get_byte_count`].
    pub fn count_bytes(&self) -> u64 {
        table::count_max_added_bytes(self)
    }
}

/// One topic's part of a branch point.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopicOffsets {
    /// By partition.
    pub end_offsets: Vec<i64>,
    /// By group ID: partitions, each with the committed offset.
    pub groups: BTreeMap<String, Vec<(u32, i64)>>,
    /// Ascending by partition: the transactions below the end offsets that the point lacks.
    pub cuts: Vec<(u32, TransactionCut)>,
    /// By group ID and partition: each offset's metadata, unless that is empty. A group without
    /// any entry had too much to record.
    pub metadata: OffsetMetadata,
}

type OffsetMetadata = BTreeMap<String, BTreeMap<u32, String>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncodedOffsets {
    /// Each group's ID and partitions. Consecutive points usually share it.
    layout: Bytes,
    /// The end offsets, and then each committed offset of `layout` as its distance from the end.
    /// The cuts and the metadata follow, up to the last of them that is not empty.
    values: Bytes,
}

impl TopicOffsets {
    pub fn add_cuts(&mut self, owner_id: TopicId, selection: &TransactionSelection) {
        for (partition, &end_offset) in (0..).zip(&self.end_offsets) {
            let cuts = selection.iter_cuts(LogId { owner_id, partition }, end_offset);
            self.cuts.extend(cuts.map(|cut| (partition, cut)));
        }
    }

    /// Each partition in `groups` must have an end offset.
    pub fn encode(&self) -> EncodedOffsets {
        let layout = Vec::from_iter(self.groups.iter().map(|(group_id, offsets)| {
            (group_id, Vec::from_iter(offsets.iter().map(|(partition, _)| partition)))
        }));
        // Unsigned varints are shorter, and an offset above the end is rare.
        let lags = self.groups.values().flatten().map(|&(partition, offset)| {
            self.end_offsets[partition as usize].wrapping_sub(offset) as u64
        });
        let end_offsets = self.end_offsets.iter().map(|&offset| offset as u64);
        let values = (Vec::from_iter(end_offsets), Vec::from_iter(lags));
        let values = match (self.cuts.is_empty(), self.metadata.is_empty()) {
            (true, true) => encode(&values),
            (false, true) => encode(&(values, &self.cuts)),
            (_, false) => encode(&(values, &self.cuts, &self.metadata)),
        };
        EncodedOffsets { layout: encode(&layout), values }
    }
}

#[derive(Deserialize)]
struct StoredValues {
    end_offsets: Vec<u64>,
    lags: Vec<u64>,
    #[serde(deserialize_with = "forklog_encoding::deserialize_trailing")]
    cuts: Option<Vec<(u32, TransactionCut)>>,
    #[serde(deserialize_with = "forklog_encoding::deserialize_trailing")]
    metadata: Option<OffsetMetadata>,
}

impl EncodedOffsets {
    pub fn decode(&self) -> io::Result<TopicOffsets> {
        let layout: Vec<(String, Vec<u32>)> = decode(&self.layout)?;
        let StoredValues { end_offsets, lags, cuts, metadata } = decode(&self.values)?;
        let mut lags = lags.into_iter();
        let mut read_offset = |partition: u32| {
            let end_offset = end_offsets.get(partition as usize)?;
            Some((partition, end_offset.wrapping_sub(lags.next()?) as i64))
        };
        let groups = layout.into_iter().map(|(group_id, partitions)| {
            Some((group_id, partitions.into_iter().map(&mut read_offset).collect::<Option<_>>()?))
        });
        let groups = groups.collect::<Option<_>>().ok_or_else(|| {
            io::Error::other("the layout of a branch point names an offset that its values lack")
        })?;
        let end_offsets = end_offsets.into_iter().map(|offset| offset as i64).collect();
        Ok(TopicOffsets {
            end_offsets,
            groups,
            cuts: cuts.unwrap_or_default(),
            metadata: metadata.unwrap_or_default(),
        })
    }
}

/// One catalog entry. The leader chooses what to remove, so that policy is no part of the format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BranchPointChange {
    pub added_point: Option<BranchPoint>,
    pub removed_times_ms: Vec<i64>,
    /// These points lose the topics that were deleted, or trimmed past their end offsets.
    pub pruned_times_ms: Vec<i64>,
}
