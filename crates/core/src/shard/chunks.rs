//! A log's chunks, in pages with summaries, so that a query or a deletion touches few of them.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::objects::{ObjectId, ObjectRange};
use super::packed_chunks::PackedChunks;

/// Near the square root of a day's chunk count. See `journal/measurements/metadata-scale.md`.
const MAX_PAGE_LENGTH: usize = 128;
/// No segment has this many chunks.
const MANIFEST_ORDINAL: u32 = u32::MAX;

/// A log's contiguous batches in one segment. It is the unit of deletion.
///
/// A *manifest* stands for contiguous uploaded chunks, which its object lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    pub base_offset: i64,
    pub end_offset: i64,
    pub max_timestamp: i64,
    pub max_append_time_ms: i64,
    pub seal_index: u64,
    pub ordinal: u32,
    pub byte_count: u32,
    /// Present once it is uploaded. It is not part of the chunk's identity.
    pub object: Option<ObjectRange>,
}

impl Chunk {
    pub fn is_manifest(&self) -> bool {
        self.ordinal == MANIFEST_ORDINAL
    }

    /// Returns what a manifest lists for an uploaded chunk that no fork pins, and whose object is
    /// to be deleted. It keeps the manifest's summary, and no upload has its epoch.
    pub fn without_content(self) -> Self {
        let object_id = ObjectId::new(0, 0);
        Self { object: self.object.map(|range| ObjectRange { object_id, ..range }), ..self }
    }

    /// False for the result of [`Self::without_content`].
    pub fn has_content(&self) -> bool {
        self.object.is_none_or(|range| range.object_id.epoch > 0)
    }

    /// The chunk as it was sealed.
    pub fn get_identity(&self) -> Self {
        Self { object: None, ..*self }
    }

    /// Returns `None` unless `chunks` are uploaded, contiguous and below 4 GiB together.
    pub fn create_manifest(chunks: &[Chunk], range: ObjectRange) -> Option<Self> {
        let Summary { base_offset, end_offset, max_timestamp, max_append_time_ms, byte_count } =
            Summary::from_chunks(chunks)?;
        let is_valid = chunks.iter().all(|chunk| chunk.object.is_some() && !chunk.is_manifest())
            && chunks.array_windows().all(|[first, next]| first.end_offset == next.base_offset);
        is_valid.then_some(Self {
            base_offset,
            end_offset,
            max_timestamp,
            max_append_time_ms,
            seal_index: 0,
            ordinal: MANIFEST_ORDINAL,
            byte_count: byte_count.try_into().ok()?,
            object: Some(range),
        })
    }
}

/// Describes one or more contiguous chunks.
#[derive(Clone, Copy)]
pub(super) struct Summary {
    pub base_offset: i64,
    pub end_offset: i64,
    pub max_timestamp: i64,
    pub max_append_time_ms: i64,
    pub byte_count: u64,
}

impl Summary {
    fn new(chunk: &Chunk) -> Self {
        let Chunk { base_offset, end_offset, max_timestamp, max_append_time_ms, .. } = *chunk;
        let byte_count = chunk.byte_count.into();
        Self { base_offset, end_offset, max_timestamp, max_append_time_ms, byte_count }
    }

    fn from_chunks(chunks: &[Chunk]) -> Option<Self> {
        let mut summary = Self::new(chunks.first()?);
        chunks[1..].iter().for_each(|chunk| summary.add_chunk(chunk));
        Some(summary)
    }

    fn add_chunk(&mut self, chunk: &Chunk) {
        self.end_offset = chunk.end_offset;
        self.max_timestamp = self.max_timestamp.max(chunk.max_timestamp);
        self.max_append_time_ms = self.max_append_time_ms.max(chunk.max_append_time_ms);
        self.byte_count += u64::from(chunk.byte_count);
    }
}

/// Not empty, and without holes.
#[derive(Clone)]
struct Page {
    summary: Summary,
    /// The bytes that were pushed before its first chunk, removed ones included.
    position: u64,
    chunks: PackedChunks,
}

impl Page {
    fn new(position: u64, chunks: &[Chunk]) -> Option<Self> {
        Some(Self {
            summary: Summary::from_chunks(chunks)?,
            position,
            chunks: PackedChunks::new(chunks)?,
        })
    }

    fn get_end_position(&self) -> u64 {
        self.position + self.summary.byte_count
    }

    fn iter_from(&self, offset: i64) -> impl Iterator<Item = Chunk> + Clone {
        self.chunks.iter().skip_while(move |chunk| chunk.end_offset <= offset)
    }
}

fn count_bytes(chunks: &[Chunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.byte_count)).sum()
}

/// Sorted by offset. Below a topic's start, and in a dropped fork, there can be holes.
#[derive(Clone, Default)]
pub(super) struct ChunkList {
    pages: Vec<Page>,
    pub byte_count: u64,
}

impl FromIterator<Chunk> for ChunkList {
    fn from_iter<I: IntoIterator<Item = Chunk>>(chunks: I) -> Self {
        let mut list = Self::default();
        chunks.into_iter().for_each(|chunk| list.push(chunk));
        list
    }
}

impl ChunkList {
    pub fn push(&mut self, chunk: Chunk) {
        self.byte_count += u64::from(chunk.byte_count);
        match self.pages.last_mut() {
            Some(Page { summary, chunks, .. })
                if summary.end_offset == chunk.base_offset
                    && chunks.count_chunks() < MAX_PAGE_LENGTH =>
            {
                summary.add_chunk(&chunk);
                chunks.push(&chunk);
            }
            _ => {
                // Most logs have one page.
                self.pages.reserve_exact(usize::from(self.pages.is_empty()));
                self.pages.extend(Page::new(self.get_end_position(), &[chunk]));
            }
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Chunk> {
        self.pages.iter().flat_map(|page| page.chunks.iter())
    }

    /// The chunks that end after `offset`.
    pub fn iter_from(&self, offset: i64) -> impl Iterator<Item = Chunk> {
        let pages = self.pages[self.find_page_index(offset)..].iter();
        pages.flat_map(move |page| page.iter_from(offset))
    }

    pub fn count_chunks(&self) -> usize {
        self.pages.iter().map(|page| page.chunks.count_chunks()).sum()
    }

    /// The chunks that end after the start of `offsets` and at or below their end, in at most
    /// `page_budget` pages. Moves the start past them. Only the iteration does work for each chunk.
    pub fn share_chunks(
        &self,
        offsets: &mut Range<i64>,
        page_budget: &mut usize,
    ) -> impl Iterator<Item = Chunk> + Send + use<> {
        let Range { start, end } = *offsets;
        let pages = self.pages[self.find_page_index(start)..].iter();
        let mut pages = pages.take_while(|page| page.summary.base_offset < end);
        let shared =
            Vec::from_iter(pages.by_ref().take(*page_budget).map(|page| page.chunks.clone()));
        *page_budget -= shared.len();
        offsets.start = pages.next().map_or(end, |page| page.summary.base_offset.max(start));
        let chunks = shared.into_iter().flat_map(PackedChunks::into_chunks);
        chunks.filter(move |chunk| start < chunk.end_offset && chunk.end_offset <= end)
    }

    fn find_page_index(&self, offset: i64) -> usize {
        self.pages.partition_point(|page| page.summary.end_offset <= offset)
    }

    /// The chunk that holds `offset`.
    pub fn find_chunk(&self, offset: i64) -> Option<Chunk> {
        let page = self.pages.get(self.find_page_index(offset))?;
        page.iter_from(offset).next().filter(|chunk| chunk.base_offset <= offset)
    }

    /// Returns the first chunk that ends after `offset` and that `try_skip` refuses. Whole pages
    /// are offered first, so `try_skip` may accept a page only if it would accept all its chunks.
    pub fn skip_chunks(
        &self,
        offset: i64,
        mut try_skip: impl FnMut(&Summary) -> bool,
    ) -> Option<Chunk> {
        self.pages[self.find_page_index(offset)..].iter().find_map(|page| {
            if page.summary.base_offset >= offset && try_skip(&page.summary) {
                return None;
            }
            page.iter_from(offset).find(|chunk| !try_skip(&Summary::new(chunk)))
        })
    }

    fn get_end_position(&self) -> u64 {
        self.pages.last().map_or(0, Page::get_end_position)
    }

    /// The bytes of the chunks that end after `offset`, above which the list has no hole.
    pub fn count_bytes_from(&self, offset: i64) -> u64 {
        self.pages.get(self.find_page_index(offset)).map_or(0, |page| {
            let earlier = page.chunks.iter().take_while(|chunk| chunk.end_offset <= offset);
            let earlier_bytes: u64 = earlier.map(|chunk| u64::from(chunk.byte_count)).sum();
            self.get_end_position() - page.position - earlier_bytes
        })
    }

    /// Returns the end of the contiguous chunks, from the start of `offsets`, that `is_skipped`
    /// accepts. It stops soon after the end of `offsets`.
    pub fn skip_offsets(&self, offsets: &Range<i64>, is_skipped: impl Fn(&Summary) -> bool) -> i64 {
        let mut offset = offsets.start;
        self.skip_chunks(offset, |summary| {
            let is_next = offset < offsets.end && summary.base_offset <= offset;
            (is_next && is_skipped(summary)).then(|| offset = summary.end_offset).is_some()
        });
        offset
    }

    /// The first chunk that lies wholly within `offsets`.
    pub fn find_chunk_within(&self, offsets: &Range<i64>) -> Option<Chunk> {
        let first = self.skip_chunks(offsets.start, |summary| {
            // Only the chunk that holds the start can begin below it, and never a whole page.
            summary.base_offset < offsets.start
        });
        first.filter(|chunk| chunk.end_offset <= offsets.end)
    }

    /// Replaces the contiguous chunks that `replacement` summarizes.
    pub fn replace_chunks(&mut self, replacement: Chunk) {
        let offsets = replacement.base_offset..replacement.end_offset;
        let [mut first_index, last_index] =
            [offsets.start, offsets.end - 1].map(|offset| self.find_page_index(offset));
        // Otherwise each manifest would have a page of its own.
        if let [.., previous, first] = &self.pages[..=first_index]
            && previous.summary.end_offset == first.summary.base_offset
            && previous.chunks.count_chunks() < MAX_PAGE_LENGTH
        {
            first_index -= 1;
        }
        let pages = &self.pages[first_index..=last_index];
        let mut position = pages[0].position;
        let chunks = pages.iter().flat_map(|page| page.chunks.iter());
        let chunks = Vec::from_iter(chunks.filter_map(|chunk| match chunk.base_offset {
            offset if offset == offsets.start => Some(replacement),
            offset => (!offsets.contains(&offset)).then_some(chunk),
        }));
        let pages = chunks.chunks(MAX_PAGE_LENGTH).filter_map(|chunks| {
            Page::new(position, chunks).inspect(|page| position = page.get_end_position())
        });
        self.pages.splice(first_index..=last_index, pages);
    }

    /// Removes the first `max_count` chunks that lie wholly within `offsets`.
    pub fn remove_chunks_within(&mut self, offsets: &Range<i64>, max_count: usize) -> Vec<Chunk> {
        let mut removed = Vec::new();
        while removed.len() < max_count
            && let Some(Chunk { base_offset, .. }) = self.find_chunk_within(offsets)
        {
            let page_index = self.find_page_index(base_offset);
            let page = &self.pages[page_index];
            let positions = page.position..page.get_end_position();
            let mut chunks = Vec::from_iter(page.chunks.iter());
            let first_index = chunks.partition_point(|chunk| chunk.base_offset < base_offset);
            let count = chunks[first_index..].partition_point(|c| c.end_offset <= offsets.end);
            let later_chunks = chunks.split_off(first_index + count.min(max_count - removed.len()));
            removed.extend(chunks.drain(first_index..));
            let later_position = positions.end - count_bytes(&later_chunks);
            let pages =
                [Page::new(positions.start, &chunks), Page::new(later_position, &later_chunks)];
            self.pages.splice(page_index..=page_index, pages.into_iter().flatten());
        }
        self.byte_count -= count_bytes(&removed);
        removed
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_a_flat_list() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut list, mut expected, mut end_offset) = (ChunkList::default(), Vec::new(), 0);
        for _ in 0..300 {
            for _ in 0..random.random_range(1..100) {
                let base_offset = end_offset;
                end_offset += random.random_range(1..5);
                let chunk = Chunk {
                    base_offset,
                    end_offset,
                    max_timestamp: base_offset + random.random_range(0..500),
                    max_append_time_ms: base_offset + random.random_range(0..500),
                    seal_index: 0,
                    ordinal: 0,
                    byte_count: random.random(),
                    object: None,
                };
                list.push(chunk);
                expected.push(chunk);
            }
            let start = random.random_range(0..end_offset);
            let (offsets, max_count) =
                (start..start + random.random_range(0..600), random.random_range(0..200));
            let is_within = |c: &mut Chunk| c.base_offset >= start && c.end_offset <= offsets.end;
            let removed = Vec::from_iter(expected.extract_if(.., is_within).take(max_count));
            assert_eq!(list.remove_chunks_within(&offsets, max_count), removed);
            assert!(list.iter().eq(expected.iter().copied()));

            let [offset, time] = [(); 2].map(|()| random.random_range(0..end_offset));
            let later = || expected.iter().copied().filter(|chunk| chunk.end_offset > offset);
            assert_eq!(list.find_chunk(offset), later().find(|chunk| chunk.base_offset <= offset));
            assert_eq!(
                list.skip_chunks(offset, |summary| summary.max_timestamp < time),
                later().find(|chunk| chunk.max_timestamp >= time)
            );
            let (mut unlisted, mut listed) = (0..offset, Vec::new());
            while !unlisted.is_empty() {
                listed.extend(list.share_chunks(&mut unlisted, &mut 3));
            }
            assert!(listed.iter().eq(expected.iter().filter(|chunk| chunk.end_offset <= offset)));
            assert_eq!(list.byte_count, count_bytes(&expected));
            let last_run = expected.chunk_by(|a, b| a.end_offset == b.base_offset).next_back();
            if let Some(last_run) = last_run {
                let chunks = &last_run[offset as usize % last_run.len()..];
                assert_eq!(list.count_bytes_from(chunks[0].end_offset - 1), count_bytes(chunks));
            }
        }
    }
}
