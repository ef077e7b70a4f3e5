//! Frees disk space in small steps. A file system that is mounted with `discard` occupies the
//! device for about 0.25 ms for each freed megabyte, and WAL syncs wait meanwhile. See
//! `journal/measurements/wal-tail-latency.md`.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use forklog_env::{Environment, File};

use crate::files::{
    BULK_WRITE_SIZE, OPEN_DIRECT, allow_not_found, sync_file, sync_parent_directory,
};
use crate::format::PAGE_SIZE;

/// A step ends at either limit. With the pause, a task frees about 600 MB or 2,500 holes a second.
const BYTES_PER_STEP: u64 = 2 << 20;
const HOLES_PER_STEP: u64 = 8;
const STEP_PAUSE: Duration = Duration::from_millis(2);
/// They free nothing, and their sync writes as much as one step of a flush.
const PARTIAL_PAGES_PER_STEP: usize = BULK_WRITE_SIZE / PAGE_SIZE;

/// Frees the whole pages inside each of `ranges`.
pub(crate) async fn punch_holes(
    file: &dyn File,
    ranges: impl IntoIterator<Item = Range<u64>>,
) -> io::Result<()> {
    let page_size = PAGE_SIZE as u64;
    let mut step_cost = 0;
    for Range { start, end } in ranges {
        let (start, end) = (start.next_multiple_of(page_size), end - end % page_size);
        for position in (start..end).step_by(BYTES_PER_STEP as usize) {
            let length = BYTES_PER_STEP.min(end - position);
            file.punch_hole(position, length).await?;
            step_cost += length.max(BYTES_PER_STEP / HOLES_PER_STEP);
            if step_cost >= BYTES_PER_STEP {
                step_cost = 0;
                tokio::time::sleep(STEP_PAUSE).await;
            }
        }
    }
    Ok(())
}

/// Makes `ranges` read as zeros, durably. A sector that also holds other bytes is rewritten with
/// those unchanged, so a torn write cannot damage them.
pub(crate) async fn erase_ranges(
    environment: &Environment,
    (file, path): (&dyn File, &Path),
    ranges: &[Range<u64>],
) -> io::Result<()> {
    // The whole pages go first, since zeroing a part of one can need space.
    punch_holes(file, ranges.iter().cloned()).await?;
    sync_file(environment, file, path).await;
    let mut partial_pages = Vec::new();
    for &Range { start, end } in ranges {
        let head_end = start.next_multiple_of(PAGE_SIZE as u64).min(end);
        partial_pages.extend([start..head_end, (end - end % PAGE_SIZE as u64).max(head_end)..end]);
    }
    partial_pages.retain(|range| !range.is_empty());
    for step in partial_pages.chunks(PARTIAL_PAGES_PER_STEP) {
        for range in step {
            file.punch_hole(range.start, range.end - range.start).await?;
        }
        sync_file(environment, file, path).await;
        tokio::time::sleep(STEP_PAUSE).await;
    }
    Ok(())
}

/// Removes a file durably, if it exists. `on_unlink` runs once the name is gone.
pub(crate) async fn remove_file_gradually(
    environment: &Environment,
    path: &Path,
    on_unlink: impl FnOnce(),
) -> io::Result<()> {
    let disk = &environment.disk;
    let Some(file) = allow_not_found(disk.open(path, OPEN_DIRECT).await)? else { return Ok(()) };
    allow_not_found(disk.remove_file(path).await)?;
    on_unlink();
    // The name goes first, so that a crash never leaves a partly freed file.
    sync_parent_directory(environment, path).await;
    punch_holes(&*file, std::iter::once(0..file.get_length().await?)).await
}
