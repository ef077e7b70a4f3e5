//! Buffers for direct reads, in huge pages. The kernel pins such a buffer and passes it to the device as
//! one segment, instead of one for each 4 KiB. See `journal/decisions/replay-read-path.md`.
//!
//! Each buffer is freed by itself, so a cached block keeps no other block's memory. A page is unmapped
//! with its last buffer. Fork threads have their own pool, and freeing takes no lock, so no other thread
//! waits for one of them.

use std::collections::VecDeque;
use std::ptr::null_mut;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{Arc, Mutex, Weak};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};

use super::runtime::IS_FORK_THREAD;
use crate::HUGE_PAGE_SIZE;

/// A buffer is consecutive units of one area, whose bitmap is one word.
const UNIT_SIZE: usize = 16 << 10;
const AREA_SIZE: usize = UNIT_SIZE * u64::BITS as usize;
const AREA_COUNT: usize = HUGE_PAGE_SIZE / AREA_SIZE;
/// An allocation maps a new page after it has tried this many.
const MAX_SEARCHED_PAGE_COUNT: usize = 32;
/// A page is split only to release at least this many units.
const MIN_RELEASED_UNIT_COUNT: u32 = 32;

/// That of all other threads, and that of the fork threads.
static POOLS: [BufferPool; 2] = [const { BufferPool::new() }; 2];

#[derive(Default)]
struct Area {
    /// Only the holder of the pool's lock sets a bit.
    used_units: AtomicU64,
    /// The kernel has them back.
    released_units: AtomicU64,
}

struct HugePage {
    address: *mut u8,
    areas: [Area; AREA_COUNT],
}

// SAFETY: the page owns its mapping, and the bitmaps give each unit at most one owner.
unsafe impl Send for HugePage {}
// SAFETY: as above.
unsafe impl Sync for HugePage {}

impl HugePage {
    fn map_page() -> Option<Self> {
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: all ranges are parts of the new mapping. A kernel that refuses the advice leaves
        // ordinary pages.
        unsafe {
            let start =
                mmap_anonymous(null_mut(), 2 * HUGE_PAGE_SIZE, protection, MapFlags::PRIVATE);
            let start = start.ok()?;
            // The highest aligned range adjoins the previous page, so the kernel joins their mappings.
            let tail_length = start.addr() % HUGE_PAGE_SIZE;
            let address = start.byte_add(HUGE_PAGE_SIZE - tail_length);
            let _ = munmap(start, HUGE_PAGE_SIZE - tail_length);
            if tail_length > 0 {
                let _ = munmap(address.byte_add(HUGE_PAGE_SIZE), tail_length);
            }
            let _ = madvise(address, HUGE_PAGE_SIZE, Advice::LinuxHugepage);
            Some(Self { address: address.cast(), areas: Default::default() })
        }
    }

    /// Returns the address of the first of `units`.
    fn get_address(&self, area_index: usize, units: u64) -> *mut u8 {
        self.address
            .wrapping_add(area_index * AREA_SIZE + units.trailing_zeros() as usize * UNIT_SIZE)
    }

    /// A release turns it into ordinary pages. It then takes no new buffer.
    fn is_split(&self) -> bool {
        self.areas.iter().any(|area| area.released_units.load(Relaxed) != 0)
    }

    /// Call it with the pool's lock. `length` is from 1 to [`AREA_SIZE`].
    fn allocate_buffer(self: &Arc<Self>, length: usize) -> Option<ReadBuffer> {
        if self.is_split() {
            return None;
        }
        let unit_count = length.div_ceil(UNIT_SIZE) as u32;
        self.areas.iter().enumerate().find_map(|(area_index, area)| {
            let free_units = !area.used_units.load(Acquire);
            let starts =
                (1..unit_count).fold(free_units, |starts, shift| starts & (free_units >> shift));
            let units =
                (u64::MAX >> (u64::BITS - unit_count)).checked_shl(starts.trailing_zeros())?;
            area.used_units.fetch_or(units, Relaxed);
            Some(ReadBuffer { page: self.clone(), area_index, units, length })
        })
    }

    /// Returns the units of each area that a release would return to the kernel.
    fn find_releasable_units(&self) -> [u64; AREA_COUNT] {
        let find_units =
            |area: &Area| !area.used_units.load(Acquire) & !area.released_units.load(Relaxed);
        let units = self.areas.each_ref().map(find_units);
        let is_releasable = self.is_split() || count_units(units) >= MIN_RELEASED_UNIT_COUNT;
        if is_releasable { units } else { [0; AREA_COUNT] }
    }

    /// Call it with the pool's lock.
    fn release_units(&self) {
        for (area_index, mut units) in self.find_releasable_units().into_iter().enumerate() {
            self.areas[area_index].released_units.fetch_or(units, Relaxed);
            while units != 0 {
                let length = (units >> units.trailing_zeros()).trailing_ones() as usize * UNIT_SIZE;
                let address = self.get_address(area_index, units);
                // SAFETY: no buffer has these units, and none gets them without the lock.
                let _ = unsafe { madvise(address.cast(), length, Advice::LinuxDontNeed) };
                // The carry clears the lowest run of ones.
                units &= units.wrapping_add(1 << units.trailing_zeros());
            }
        }
    }
}

impl Drop for HugePage {
    fn drop(&mut self) {
        // SAFETY: each buffer holds a reference to its page, so none is left.
        let _ = unsafe { munmap(self.address.cast(), HUGE_PAGE_SIZE) };
    }
}

fn count_units(units: [u64; AREA_COUNT]) -> u32 {
    units.into_iter().map(u64::count_ones).sum()
}

/// It is aligned for direct I/O, and starts with the content of an earlier buffer.
pub(super) struct ReadBuffer {
    page: Arc<HugePage>,
    area_index: usize,
    units: u64,
    length: usize,
}

impl AsRef<[u8]> for ReadBuffer {
    fn as_ref(&self) -> &[u8] {
        let address = self.page.get_address(self.area_index, self.units);
        // SAFETY: this buffer owns the units, and anonymous memory is always initialized.
        unsafe { std::slice::from_raw_parts(address, self.length) }
    }
}

impl AsMut<[u8]> for ReadBuffer {
    fn as_mut(&mut self) -> &mut [u8] {
        let address = self.page.get_address(self.area_index, self.units);
        // SAFETY: as in `as_ref`.
        unsafe { std::slice::from_raw_parts_mut(address, self.length) }
    }
}

impl Drop for ReadBuffer {
    fn drop(&mut self) {
        self.page.areas[self.area_index].used_units.fetch_and(!self.units, Release);
    }
}

struct Pages {
    /// In the order of the next search.
    all: VecDeque<Weak<HugePage>>,
    /// That of the last allocation. It stays mapped, so that a single reader maps no page for each read.
    current: Option<Arc<HugePage>>,
}

impl Pages {
    fn allocate_buffer(&mut self, length: usize) -> Option<ReadBuffer> {
        for _ in 0..self.all.len().min(MAX_SEARCHED_PAGE_COUNT) {
            if let Some(buffer) =
                self.current.as_ref().and_then(|page| page.allocate_buffer(length))
            {
                return Some(buffer);
            }
            self.current = self.all.pop_front()?.upgrade();
            self.all.extend(self.current.as_ref().map(Arc::downgrade));
        }
        let page = self.current.insert(Arc::new(HugePage::map_page()?));
        self.all.push_back(Arc::downgrade(page));
        page.allocate_buffer(length)
    }
}

struct BufferPool {
    pages: Mutex<Pages>,
    /// At the last count.
    releasable_bytes: AtomicU64,
}

impl BufferPool {
    const fn new() -> Self {
        let pages = Pages { all: VecDeque::new(), current: None };
        Self { pages: Mutex::new(pages), releasable_bytes: AtomicU64::new(0) }
    }

    fn allocate_buffers(&self, lengths: &[usize]) -> Option<Vec<ReadBuffer>> {
        if !lengths.iter().all(|length| (1..=AREA_SIZE).contains(length)) {
            return None;
        }
        let mut pages = self.pages.lock().expect("no holder panics");
        lengths.iter().map(|&length| pages.allocate_buffer(length)).collect()
    }

    fn count_releasable_bytes(&self) -> u64 {
        if let Ok(pages) = self.pages.try_lock() {
            let pages = pages.all.iter().filter_map(Weak::upgrade);
            let unit_count: u32 = pages.map(|page| count_units(page.find_releasable_units())).sum();
            self.releasable_bytes.store(u64::from(unit_count) * UNIT_SIZE as u64, Relaxed);
        }
        self.releasable_bytes.load(Relaxed)
    }

    fn release_free_memory(&self) {
        if let Ok(pages) = self.pages.try_lock() {
            pages.all.iter().filter_map(Weak::upgrade).for_each(|page| page.release_units());
        }
    }
}

/// Returns `None` if a length is 0 or above 1 MiB, or if the kernel refuses a mapping.
pub(super) fn allocate_read_buffers(lengths: &[usize]) -> Option<Vec<ReadBuffer>> {
    POOLS[usize::from(IS_FORK_THREAD.get())].allocate_buffers(lengths)
}

/// Returns the bytes that [`release_free_memory`] would release. Neither waits for a lock.
pub(super) fn count_releasable_bytes() -> u64 {
    POOLS.iter().map(BufferPool::count_releasable_bytes).sum()
}

pub(super) fn release_free_memory() {
    POOLS.iter().for_each(BufferPool::release_free_memory);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn count_mapped_bytes(pool: &BufferPool) -> usize {
        pool.pages.lock().unwrap().all.iter().filter_map(Weak::upgrade).count() * HUGE_PAGE_SIZE
    }

    #[test]
    fn buffers_keep_their_content_through_reuse_and_releases() {
        let (pool, mut random, mut live) =
            (BufferPool::new(), StdRng::seed_from_u64(1), Vec::new());
        for step in 0..2000 {
            let max_length = if step % 20 == 0 { AREA_SIZE } else { 140_000 };
            let length = random.random_range(1..=2 * max_length).min(max_length);
            let mut buffer = pool.allocate_buffers(&[length]).unwrap().remove(0);
            let byte = random.random_range(1..=u8::MAX);
            buffer.as_mut().fill(byte);
            live.push((buffer, vec![byte; length]));
            if live.len() > 100 {
                let (buffer, expected) = live.swap_remove(random.random_range(0..live.len()));
                assert!(buffer.as_ref() == expected, "step {step}");
            }
            if step % 100 == 0 {
                pool.release_free_memory();
            }
        }
        live.clear();
        assert!(count_mapped_bytes(&pool) <= HUGE_PAGE_SIZE);
    }

    #[test]
    fn freed_buffers_are_reused_or_releasable() {
        let (pool, mut random) = (BufferPool::new(), StdRng::seed_from_u64(2));
        let mut live = pool.allocate_buffers(&[128 << 10; 1600]).unwrap();
        for _ in 0..20_000 {
            live.swap_remove(random.random_range(0..live.len()));
            live.extend(pool.allocate_buffers(&[128 << 10]).unwrap());
        }
        assert!(count_mapped_bytes(&pool) <= 208 << 20);
        live.truncate(160);
        assert!(count_mapped_bytes(&pool) - pool.count_releasable_bytes() as usize <= 21 << 20);
        pool.release_free_memory();
        assert_eq!(pool.count_releasable_bytes(), 0);
    }
}
