//! One group's committed offsets, at 16 bytes each. A clone shares the pages that neither side changes.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::copied_offsets::PLACEHOLDER_EPOCH;
use crate::{CommittedOffset, PartitionId};

const PARTITIONS_PER_PAGE: u32 = 1 << u8::BITS;
/// A page with one offset, and its group's entries in the store's indexes.
const PAGE_BYTES: usize = 768;
const METADATA_ENTRY_BYTES: usize = 48;
const RETENTION_ENTRY_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Entry {
    /// The partition within its page.
    index: u8,
    is_reset: bool,
    leader_epoch: i32,
    offset: i64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Page {
    /// In partition order.
    entries: Vec<Entry>,
    /// By partition, unless it is empty.
    metadata: BTreeMap<u32, Arc<str>>,
    /// By partition, unless it is the default.
    retentions_ms: BTreeMap<u32, u32>,
}

impl Page {
    fn find_position(&self, index: u32) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&(index as u8), |entry| entry.index)
    }

    fn get_offset(&self, index: u32) -> Option<CommittedOffset> {
        let Entry { is_reset, leader_epoch, offset, .. } =
            self.entries[self.find_position(index).ok()?];
        let metadata = self.metadata.get(&index).map(Arc::to_string).unwrap_or_default();
        let retention_ms = self.retentions_ms.get(&index).copied();
        Some(CommittedOffset { offset, leader_epoch, metadata, retention_ms, is_reset })
    }
}

/// The first partition of the page that holds `partition`.
fn get_page_id(partition: PartitionId) -> PartitionId {
    PartitionId { index: partition.index - partition.index % PARTITIONS_PER_PAGE, ..partition }
}

fn count_metadata_bytes(metadata: &str) -> usize {
    if metadata.is_empty() { 0 } else { METADATA_ENTRY_BYTES + metadata.len() }
}

fn iter_page_offsets<'a>(
    (&page_id, page): (&'a PartitionId, &'a Arc<Page>),
) -> impl Iterator<Item = (PartitionId, i64)> + 'a {
    page.entries.iter().map(move |entry| {
        (PartitionId { index: page_id.index + u32::from(entry.index), ..page_id }, entry.offset)
    })
}

/// What the quota charges for. Memory holds a changed page twice until the next checkpoint, and each
/// checkpoint entry repeats the group's key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OffsetUsage {
    page_count: usize,
    offset_count: usize,
    metadata_bytes: usize,
}

impl OffsetUsage {
    pub fn count_bytes(self, key_length: usize) -> usize {
        self.page_count * (PAGE_BYTES + 4 * key_length)
            + self.offset_count * key_length.max(2 * size_of::<Entry>())
            + 2 * self.metadata_bytes
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OffsetTable {
    pages: BTreeMap<PartitionId, Arc<Page>>,
    usage: OffsetUsage,
    /// The number of offsets with each value of `retention_ms`.
    retention_counts: BTreeMap<u32, u32>,
}

impl OffsetTable {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    pub fn get_usage(&self) -> OffsetUsage {
        self.usage
    }

    /// What inserting `offsets`, which are in partition order, would add at most.
    pub fn measure_growth(&self, offsets: &[(PartitionId, CommittedOffset)]) -> OffsetUsage {
        let mut growth = OffsetUsage::default();
        for offsets in offsets.chunk_by(|left, right| get_page_id(left.0) == get_page_id(right.0)) {
            let page = self.pages.get(&get_page_id(offsets[0].0));
            growth.page_count += usize::from(page.is_none());
            for (partition, offset) in offsets {
                let old = page.and_then(|page| page.get_offset(partition.index));
                growth.offset_count += usize::from(old.is_none());
                let old_bytes = old.map_or(0, |old| count_metadata_bytes(&old.metadata));
                growth.metadata_bytes +=
                    count_metadata_bytes(&offset.metadata).saturating_sub(old_bytes);
            }
        }
        growth
    }

    pub fn get_offset(&self, partition: PartitionId) -> Option<CommittedOffset> {
        self.pages.get(&get_page_id(partition))?.get_offset(partition.index)
    }

    pub fn iter_offsets(&self) -> impl Iterator<Item = (PartitionId, i64)> {
        self.pages.iter().flat_map(iter_page_offsets)
    }

    /// Omits the placeholders of links.
    pub fn iter_committed_offsets(&self) -> impl Iterator<Item = (PartitionId, i64)> {
        let entries = self.pages.values().flat_map(|page| &page.entries);
        let pairs = self.iter_offsets().zip(entries);
        pairs.filter(|(_, entry)| entry.leader_epoch != PLACEHOLDER_EPOCH).map(|(offset, _)| offset)
    }

    pub fn iter_partitions(&self, topic_id: u64) -> impl Iterator<Item = PartitionId> {
        let pages = self.pages.range(PartitionId::get_topic_range(topic_id));
        pages.flat_map(iter_page_offsets).map(|(partition, _)| partition)
    }

    /// With repetitions.
    pub fn iter_topic_ids(&self) -> impl Iterator<Item = u64> {
        self.pages.keys().map(|page_id| page_id.topic_id)
    }

    /// The partitions whose offsets `other` lacks, or has with another value.
    pub fn iter_differences(&self, other: &Self) -> impl Iterator<Item = PartitionId> {
        let pages = self.pages.iter().filter(|&(id, page)| other.pages.get(id) != Some(page));
        let partitions = pages.flat_map(iter_page_offsets).map(|(partition, _)| partition);
        partitions.filter(|&partition| self.get_offset(partition) != other.get_offset(partition))
    }

    pub fn insert_offset(&mut self, partition: PartitionId, committed: CommittedOffset) {
        let (index, CommittedOffset { offset, leader_epoch, metadata, retention_ms, is_reset }) =
            (partition.index, committed);
        let page = Arc::make_mut(self.pages.entry(get_page_id(partition)).or_default());
        let entry = Entry { index: index as u8, is_reset, leader_epoch, offset };
        match page.find_position(index) {
            Ok(position) => page.entries[position] = entry,
            Err(position) => {
                page.entries.insert(position, entry);
                self.usage.offset_count += 1;
            }
        }
        self.usage.metadata_bytes += count_metadata_bytes(&metadata);
        let old_metadata = match metadata.is_empty() {
            true => page.metadata.remove(&index),
            false => page.metadata.insert(index, metadata.into()),
        };
        self.usage.metadata_bytes -= old_metadata.as_deref().map_or(0, count_metadata_bytes);
        let old_retention_ms = match retention_ms {
            Some(retention_ms) => {
                *self.retention_counts.entry(retention_ms).or_default() += 1;
                self.usage.metadata_bytes += RETENTION_ENTRY_BYTES;
                page.retentions_ms.insert(index, retention_ms)
            }
            None => page.retentions_ms.remove(&index),
        };
        self.subtract_retentions(old_retention_ms);
        self.usage.page_count = self.pages.len();
    }

    /// Sets [`CommittedOffset::is_reset`] in all offsets.
    pub fn mark_reset(&mut self) {
        let entries = self.pages.values_mut().flat_map(|page| &mut Arc::make_mut(page).entries);
        entries.for_each(|entry| entry.is_reset = true);
    }

    fn subtract_retentions(&mut self, retentions_ms: impl IntoIterator<Item = u32>) {
        for retention_ms in retentions_ms {
            self.usage.metadata_bytes -= RETENTION_ENTRY_BYTES;
            match self.retention_counts[&retention_ms] {
                1 => self.retention_counts.remove(&retention_ms),
                count => self.retention_counts.insert(retention_ms, count - 1),
            };
        }
    }

    pub fn get_min_retention_ms(&self) -> Option<u32> {
        self.retention_counts.keys().next().copied()
    }

    /// The partitions whose own retention is at most `idle_ms`.
    pub fn list_expired_partitions(&self, idle_ms: i64) -> Vec<PartitionId> {
        let partitions = self.pages.iter().flat_map(|(&page_id, page)| {
            let expired = page.retentions_ms.iter().filter(|(_, ms)| i64::from(**ms) <= idle_ms);
            expired.map(move |(&index, _)| PartitionId { index, ..page_id })
        });
        partitions.collect()
    }

    pub fn remove_topic(&mut self, topic_id: u64) {
        let pages = self.pages.extract_if(PartitionId::get_topic_range(topic_id), |_, _| true);
        for (_, page) in Vec::from_iter(pages) {
            self.subtract_retentions(page.retentions_ms.values().copied());
            let metadata_bytes: usize =
                page.metadata.values().map(|text| count_metadata_bytes(text)).sum();
            self.usage.metadata_bytes -= metadata_bytes;
            self.usage.offset_count -= page.entries.len();
            self.usage.page_count -= 1;
        }
    }

    pub fn remove_offset(&mut self, partition: PartitionId) {
        let Some(page) = self.pages.get_mut(&get_page_id(partition)) else { return };
        let Ok(position) = page.find_position(partition.index) else { return };
        let page = Arc::make_mut(page);
        page.entries.remove(position);
        let metadata = page.metadata.remove(&partition.index);
        let retention_ms = page.retentions_ms.remove(&partition.index);
        if page.entries.is_empty() {
            self.pages.remove(&get_page_id(partition));
        }
        self.subtract_retentions(retention_ms);
        self.usage.metadata_bytes -= metadata.as_deref().map_or(0, count_metadata_bytes);
        self.usage.offset_count -= 1;
        self.usage.page_count = self.pages.len();
    }
}
