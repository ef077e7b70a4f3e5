//! The stored branch points. Each is one buffer, which a checkpoint shares, and depends on no other
//! point, so any can be removed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use forklog_encoding::wire_format;
use serde::{Deserialize, Serialize};

use super::{BranchPoint, EncodedOffsets, PointSize};
use crate::{TopicId, decode, encode};

/// The memory of a map entry and of its buffer's header.
const ENTRY_BYTES: u64 = 128;
/// A [`StoredTopic`] takes at most this much beside its values.
const MAX_TOPIC_HEADER_BYTES: u64 = 32;

/// The topic, and the catalog index at which the layout was stored.
type LayoutId = (TopicId, u64);

#[wire_format]
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum EntryKey {
    Layout(LayoutId) = 0,
    /// By time.
    Point(i64) = 1,
}

#[derive(Serialize, Deserialize)]
struct StoredPoint<'a> {
    #[serde(borrow)]
    topics: Vec<StoredTopic<'a>>,
}

#[derive(Serialize, Deserialize)]
struct StoredTopic<'a> {
    layout_id: LayoutId,
    values: &'a [u8],
}

impl StoredTopic<'_> {
    fn matches(&self, predicate: &impl Fn(TopicId, &[i64]) -> bool) -> bool {
        let end_offsets: Vec<u64> = decode(self.values).expect("values start with the end offsets");
        predicate(self.layout_id.0, &Vec::from_iter(end_offsets.into_iter().map(|end| end as i64)))
    }
}

fn list_topics(point: &[u8]) -> Vec<StoredTopic<'_>> {
    forklog_encoding::decode::<StoredPoint>(point).expect("a stored point is valid").topics
}

fn count_entry_bytes(value: &[u8]) -> u64 {
    ENTRY_BYTES + value.len() as u64
}

pub(super) fn count_max_added_bytes(point: &BranchPoint) -> u64 {
    let count_bytes = |EncodedOffsets { layout, values }: &EncodedOffsets| {
        count_entry_bytes(layout) + MAX_TOPIC_HEADER_BYTES + values.len() as u64
    };
    ENTRY_BYTES + MAX_TOPIC_HEADER_BYTES + point.topics.values().map(count_bytes).sum::<u64>()
}

#[derive(Default)]
struct Layout {
    bytes: Bytes,
    point_count: u32,
}

#[derive(Default)]
pub struct BranchPointTable {
    /// Encoded [`StoredPoint`]s, by time.
    points: BTreeMap<i64, Bytes>,
    layouts: BTreeMap<LayoutId, Layout>,
    byte_count: u64,
    dirty_keys: BTreeSet<EntryKey>,
}

impl BranchPointTable {
    /// Returns the latest point at or before `time_ms`, with the topics that `is_selected` accepts.
    pub fn find_point(
        &self,
        time_ms: i64,
        is_selected: impl Fn(TopicId) -> bool,
    ) -> Option<BranchPoint> {
        let (&time_ms, point) = self.points.range(..=time_ms).next_back()?;
        let topics = list_topics(point).into_iter().filter(|topic| is_selected(topic.layout_id.0));
        let topics = topics.map(|StoredTopic { layout_id, values }| {
            let layout = self.layouts[&layout_id].bytes.clone();
            (layout_id.0, EncodedOffsets { layout, values: point.slice_ref(values) })
        });
        Some(BranchPoint { time_ms, topics: topics.collect() })
    }

    /// The memory of all points and layouts, which exceeds their size in a checkpoint.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Ascending by time. The sizes omit the layouts.
    pub fn list_sizes(&self) -> Vec<PointSize> {
        let measure = |(&time_ms, point): (_, &Bytes)| PointSize {
            time_ms,
            byte_count: count_entry_bytes(point),
        };
        self.points.iter().map(measure).collect()
    }

    /// Whether `predicate` holds for the ID and the end offsets of a topic in the point of `time_ms`.
    pub(crate) fn has_topic(
        &self,
        time_ms: i64,
        predicate: impl Fn(TopicId, &[i64]) -> bool,
    ) -> bool {
        let mut topics = self.points.get(&time_ms).into_iter().flat_map(|point| list_topics(point));
        topics.any(|topic| topic.matches(&predicate))
    }

    pub(crate) fn insert_point(&mut self, point: &BranchPoint, catalog_index: u64) {
        self.remove_point(point.time_ms);
        let previous = self.points.range(..point.time_ms).next_back();
        let previous_topics = previous.into_iter().flat_map(|(_, point)| list_topics(point));
        let previous_indexes = BTreeMap::from_iter(previous_topics.map(|topic| topic.layout_id));
        let mut topics = Vec::new();
        for (&topic_id, EncodedOffsets { layout, values }) in &point.topics {
            let previous_id = previous_indexes.get(&topic_id).map(|&index| (topic_id, index));
            let shared_id = previous_id.filter(|id| self.layouts[id].bytes == layout);
            let layout_id = shared_id.unwrap_or((topic_id, catalog_index));
            if shared_id.is_none() {
                self.store_entry(EntryKey::Layout(layout_id), layout);
            }
            self.layouts.entry(layout_id).or_default().point_count += 1;
            topics.push(StoredTopic { layout_id, values });
        }
        self.store_entry(EntryKey::Point(point.time_ms), &encode(&StoredPoint { topics }));
    }

    pub(crate) fn remove_point(&mut self, time_ms: i64) {
        self.remove_stored_topics(time_ms, |_| true);
    }

    /// Removes the topics that [`Self::has_topic`] would find, and the point with its last topic.
    pub(crate) fn remove_topics(
        &mut self,
        time_ms: i64,
        predicate: impl Fn(TopicId, &[i64]) -> bool,
    ) {
        self.remove_stored_topics(time_ms, |topic| topic.matches(&predicate));
    }

    fn remove_stored_topics(&mut self, time_ms: i64, is_removed: impl Fn(&StoredTopic) -> bool) {
        let Some(point) = self.points.get(&time_ms).cloned() else { return };
        let (removed, topics): (Vec<_>, Vec<_>) =
            list_topics(&point).into_iter().partition(is_removed);
        if removed.is_empty() && !topics.is_empty() {
            return;
        }
        removed.into_iter().for_each(|topic| self.release_layout(topic.layout_id));
        self.points.remove(&time_ms);
        self.byte_count -= count_entry_bytes(&point);
        self.dirty_keys.insert(EntryKey::Point(time_ms));
        if !topics.is_empty() {
            self.store_entry(EntryKey::Point(time_ms), &encode(&StoredPoint { topics }));
        }
    }

    fn release_layout(&mut self, layout_id: LayoutId) {
        let layout = self.layouts.get_mut(&layout_id).expect("a point's layouts are stored");
        layout.point_count -= 1;
        if layout.point_count == 0 {
            self.byte_count -= count_entry_bytes(&layout.bytes);
            self.layouts.remove(&layout_id);
            self.dirty_keys.insert(EntryKey::Layout(layout_id));
        }
    }

    /// `key` has no value. `value` is copied, since it can be a part of a larger buffer.
    fn store_entry(&mut self, key: EntryKey, value: &[u8]) {
        self.byte_count += count_entry_bytes(value);
        self.dirty_keys.insert(key);
        let stored = match key {
            EntryKey::Layout(layout_id) => &mut self.layouts.entry(layout_id).or_default().bytes,
            EntryKey::Point(time_ms) => self.points.entry(time_ms).or_default(),
        };
        *stored = Bytes::copy_from_slice(value);
    }

    /// Returns the keys of the checkpoint entries that have changed since the last call.
    pub(crate) fn take_dirty_keys(&mut self) -> impl Iterator<Item = EntryKey> {
        std::mem::take(&mut self.dirty_keys).into_iter()
    }

    pub(crate) fn get_entry(&self, key: &EntryKey) -> Option<&Bytes> {
        match key {
            EntryKey::Layout(layout_id) => self.layouts.get(layout_id).map(|layout| &layout.bytes),
            EntryKey::Point(time_ms) => self.points.get(time_ms),
        }
    }

    /// All layouts must precede the points.
    pub(crate) fn restore_entry(&mut self, key: EntryKey, value: &[u8]) -> io::Result<()> {
        if let EntryKey::Point(time_ms) = key {
            let point: StoredPoint = forklog_encoding::decode(value).map_err(io::Error::other)?;
            for topic in point.topics {
                let layout = self.layouts.get_mut(&topic.layout_id).ok_or_else(|| {
                    io::Error::other(format!(
                        "the checkpoint lacks a layout of the branch point at {time_ms}"
                    ))
                })?;
                layout.point_count += 1;
            }
        }
        self.store_entry(key, value);
        self.dirty_keys.clear();
        Ok(())
    }
}
