//! The global allocator, and its statistics. `journal/memory-limit.md` compares it with mimalloc.

use forklog_env::MemoryUsage;
use tikv_jemalloc_ctl::{epoch, stats};
use tikv_jemallocator::Jemalloc;

#[global_allocator]
static ALLOCATOR: Jemalloc = Jemalloc;

/// jemalloc reads this symbol before `main`. The variable `_RJEM_MALLOC_CONF` overrides it.
///
/// - A background thread returns freed pages within 0.5 s, so no request waits for `madvise`.
/// - With 64 arenas, a fork thread allocates from another arena than a production thread, also on
///   a machine of few cores.
/// - Transparent huge pages would keep 2 MiB resident for each live allocation.
#[unsafe(export_name = "_rjem_malloc_conf")]
static OPTIONS: &u8 = &c"background_thread:true,max_background_threads:1,dirty_decay_ms:500,\
                         muzzy_decay_ms:0,narenas:64,thp:never"
    .to_bytes_with_nul()[0];

/// Returns `None` if `/proc` is unreadable.
pub fn read_memory_usage() -> Option<MemoryUsage> {
    epoch::advance().ok()?;
    let used_page_bytes = stats::active::read().ok()? + stats::metadata::read().ok()?;
    let page_count = procfs::process::Process::myself().ok()?.statm().ok()?.resident;
    Some(MemoryUsage {
        resident_bytes: page_count * procfs::page_size(),
        allocated_bytes: stats::allocated::read().ok()? as u64,
        freed_bytes: stats::resident::read().ok()?.saturating_sub(used_page_bytes) as u64,
    })
}

#[cfg(test)]
mod tests {
    use tikv_jemalloc_ctl::opt;

    #[test]
    fn applies_the_options() {
        assert_eq!((opt::background_thread::read(), opt::narenas::read()), (Ok(true), Ok(64)));
    }
}
