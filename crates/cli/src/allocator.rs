//! The global allocator, and its statistics. `journal/decisions/memory-limit.md` compares it with mimalloc.

use std::ptr::null_mut;

use forklog_env::MemoryUsage;
use forklog_env::system::AllocatorControl;
use tikv_jemalloc_ctl::{epoch, stats};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// jemalloc reads this symbol before `main`. The variable `_RJEM_MALLOC_CONF` overrides it.
///
/// - A background thread returns freed pages within 0.5 s, so no small request waits for `madvise`.
/// - With 64 arenas, a fork thread allocates from another arena than a production thread, also on
///   a machine of few cores.
/// - Transparent huge pages would keep 2 MiB resident for each live allocation.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"background_thread:true,max_background_threads:1,dirty_decay_ms:500,\
                         muzzy_decay_ms:0,narenas:64,thp:never"
    .to_bytes_with_nul()[0];

pub const ALLOCATOR_CONTROL: AllocatorControl =
    AllocatorControl { read_memory_usage, release_freed_pages };

/// jemalloc's `oversize_threshold`: allocations of this size come from one separate arena.
const MIN_OVERSIZE_BYTES: usize = 8 << 20;

/// Makes freeing an oversize allocation return its pages at once. In 0.5 s, a flood of large batches
/// frees more than the memory limit leaves for freed pages.
pub fn disable_oversize_decay() {
    // The first such allocation creates the arena, whose index is `narenas`.
    drop(std::hint::black_box(Vec::<u8>::with_capacity(MIN_OVERSIZE_BYTES)));
    // SAFETY: the name ends with a NUL, and the setting is an `ssize_t`.
    let result = unsafe { tikv_jemalloc_ctl::raw::write(b"arena.64.dirty_decay_ms\0", 0isize) };
    debug_assert_eq!(result, Ok(()), "jemalloc has no oversize arena at index 64");
}

/// It skips an arena that the background thread is purging at that moment.
fn release_freed_pages() {
    // The index 4096 is `MALLCTL_ARENAS_ALL`.
    let name = c"arena.4096.purge".as_ptr();
    // SAFETY: `name` ends with a NUL, and the command neither reads nor writes a value.
    let status = unsafe { tikv_jemalloc_sys::mallctl(name, null_mut(), null_mut(), null_mut(), 0) };
    debug_assert_eq!(status, 0, "jemalloc refused to purge its arenas");
}

/// Returns `None` if `/proc` is unreadable.
fn read_memory_usage() -> Option<MemoryUsage> {
    epoch::advance().ok()?;
    let used_page_bytes = stats::active::read().ok()? + stats::metadata::read().ok()?;
    let page_counts = procfs::process::Process::myself().ok()?.statm().ok()?;
    Some(MemoryUsage {
        resident_bytes: page_counts.resident * procfs::page_size(),
        file_bytes: page_counts.shared * procfs::page_size(),
        allocated_bytes: stats::allocated::read().ok()? as u64,
        freed_bytes: stats::resident::read().ok()?.saturating_sub(used_page_bytes) as u64,
    })
}

#[cfg(test)]
mod tests {
    use tikv_jemalloc_ctl::opt;

    use super::*;

    #[test]
    fn releases_freed_pages_on_request() {
        // Otherwise that thread could return the pages, or make the request skip their arena.
        tikv_jemalloc_ctl::background_thread::write(false).unwrap();
        let buffers = vec![vec![1u8; 128 << 10]; 512];
        drop(std::hint::black_box(buffers));
        release_freed_pages();
        let freed_bytes = read_memory_usage().unwrap().freed_bytes;
        assert!(freed_bytes < 16 << 20, "{freed_bytes} bytes of 64 MiB are still resident");
    }

    #[test]
    fn applies_the_options() {
        assert_eq!((opt::background_thread::read(), opt::narenas::read()), (Ok(true), Ok(64)));
    }
}
