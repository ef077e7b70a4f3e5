//! The sparse content of a file, and the changes to it that are not yet durable.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use forklog_env::allocate_aligned;
use rand::Rng;

pub const PAGE_SIZE: u64 = 4096;
/// The unit that a device writes atomically.
const SECTOR_SIZE: u64 = 512;

/// Splits `range` at the multiples of `block_size`.
fn split_range(range: Range<u64>, block_size: u64) -> impl Iterator<Item = Range<u64>> {
    (range.start / block_size..range.end.div_ceil(block_size))
        .map(move |index| {
            range.start.max(index * block_size)..range.end.min((index + 1) * block_size)
        })
        .filter(|part| !part.is_empty())
}

fn to_relative_range(range: &Range<u64>, origin: u64) -> Range<usize> {
    (range.start - origin) as usize..(range.end - origin) as usize
}

#[derive(Clone)]
pub enum Change {
    Write { position: u64, data: Bytes },
    SetLength(u64),
    PunchHole(Range<u64>),
}

/// Pages are immutable and shared, so a clone copies no data.
#[derive(Clone, Default)]
pub struct Content {
    pub length: u64,
    pages: BTreeMap<u64, Bytes>,
}

impl Content {
    pub fn get_allocated_bytes(&self) -> u64 {
        self.pages.len() as u64 * PAGE_SIZE
    }

    /// Returns the bytes that a write to `range` would newly allocate.
    pub fn count_unallocated_bytes(&self, range: Range<u64>) -> u64 {
        let is_hole = |part: &Range<u64>| !self.pages.contains_key(&(part.start / PAGE_SIZE));
        split_range(range, PAGE_SIZE).filter(is_hole).count() as u64 * PAGE_SIZE
    }

    /// Returns the position of a random byte in an allocated page.
    pub fn choose_position(&self, random: &mut impl Rng) -> Option<u64> {
        let page_index = rand::seq::IteratorRandom::choose(self.pages.keys(), random)?;
        let start = page_index * PAGE_SIZE;
        Some(random.random_range(start..self.length.min(start + PAGE_SIZE)))
    }

    pub fn read_range(&self, position: u64, length: usize) -> Bytes {
        let end = self.length.min(position.saturating_add(length as u64));
        let mut buffer = allocate_aligned(end.saturating_sub(position) as usize);
        for part in split_range(position..end, PAGE_SIZE) {
            let page_index = part.start / PAGE_SIZE;
            let range = to_relative_range(&part, page_index * PAGE_SIZE);
            match self.pages.get(&page_index) {
                Some(page) => buffer.extend_from_slice(&page[range]),
                None => buffer.resize(buffer.len() + range.len(), 0),
            }
        }
        buffer.freeze()
    }

    fn edit_page(&mut self, part: &Range<u64>, edit: impl FnOnce(&mut [u8])) {
        let page_index = part.start / PAGE_SIZE;
        let mut page =
            self.pages.remove(&page_index).map_or_else(|| vec![0; PAGE_SIZE as usize], Vec::from);
        edit(&mut page[to_relative_range(part, page_index * PAGE_SIZE)]);
        self.pages.insert(page_index, page.into());
    }

    fn write_range(&mut self, position: u64, data: &Bytes) {
        for part in split_range(position..position + data.len() as u64, PAGE_SIZE) {
            let source = data.slice(to_relative_range(&part, position));
            if source.len() as u64 == PAGE_SIZE {
                self.pages.insert(part.start / PAGE_SIZE, source);
            } else {
                self.edit_page(&part, |target| target.copy_from_slice(&source));
            }
            self.length = self.length.max(part.end);
        }
    }

    fn clear_range(&mut self, range: Range<u64>) {
        let end = range.end.min(self.length.next_multiple_of(PAGE_SIZE));
        for part in split_range(range.start..end, PAGE_SIZE) {
            if part.end - part.start == PAGE_SIZE {
                self.pages.remove(&(part.start / PAGE_SIZE));
            } else if self.pages.contains_key(&(part.start / PAGE_SIZE)) {
                self.edit_page(&part, |target| target.fill(0));
            }
        }
    }

    fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Write { position, data } => self.write_range(*position, data),
            Change::PunchHole(range) => self.clear_range(range.clone()),
            Change::SetLength(length) => {
                self.clear_range(*length..u64::MAX);
                self.length = *length;
            }
        }
    }

    fn flip_bit(&mut self, position: u64, bit_index: u8) {
        if position < self.length {
            self.edit_page(&(position..position + 1), |target| target[0] ^= 1 << bit_index);
        }
    }

    /// Applies each sector of a write, or any other change as a whole, with `keep_probability`.
    fn apply_torn_change(&mut self, change: &Change, keep_probability: f64, random: &mut impl Rng) {
        let Change::Write { position, data } = change else {
            if random.random_bool(keep_probability) {
                self.apply_change(change);
            }
            return;
        };
        let (previous_length, end) = (self.length, position + data.len() as u64);
        for sector in split_range(*position..end, SECTOR_SIZE) {
            if random.random_bool(keep_probability) {
                self.write_range(sector.start, &data.slice(to_relative_range(&sector, *position)));
            }
        }
        // The length is metadata, which becomes durable independently of the data.
        if end > previous_length && random.random_bool(0.5) {
            let is_length_kept = random.random_bool(keep_probability);
            let length = if is_length_kept { end } else { previous_length };
            self.apply_change(&Change::SetLength(length));
        }
    }
}

#[derive(Clone, Default)]
pub struct FileData {
    /// What a read returns.
    pub visible: Content,
    durable: Content,
    unsynced_changes: VecDeque<Change>,
    /// The number of changes ever made, including the unsynced ones.
    pub change_count: usize,
}

impl FileData {
    pub fn from_durable_content(content: Content) -> Self {
        Self { visible: content.clone(), durable: content, ..Self::default() }
    }

    pub fn add_change(&mut self, change: Change) {
        self.visible.apply_change(&change);
        self.unsynced_changes.push_back(change);
        self.change_count += 1;
    }

    /// Makes the first `change_count` changes durable.
    pub fn sync_changes(&mut self, change_count: usize) {
        let later_count = self.change_count - change_count;
        let synced_count = self.unsynced_changes.len().saturating_sub(later_count);
        for change in self.unsynced_changes.drain(..synced_count) {
            self.durable.apply_change(&change);
        }
    }

    /// Makes a random part of the unsynced changes durable. No later sync writes the remainder.
    pub fn tear_unsynced_changes(&mut self, random: &mut impl Rng) {
        const KEEP_PROBABILITIES: [f64; 6] = [0.0, 0.0, 0.5, 0.9, 1.0, 1.0];
        for change in self.unsynced_changes.drain(..) {
            let probability = KEEP_PROBABILITIES[random.random_range(0..KEEP_PROBABILITIES.len())];
            self.durable.apply_torn_change(&change, probability, random);
        }
    }

    pub fn drop_cache(&mut self) {
        self.visible = self.durable.clone();
    }

    pub fn flip_bit(&mut self, position: u64, bit_index: u8) {
        self.visible.flip_bit(position, bit_index);
        self.durable.flip_bit(position, bit_index);
    }
}
