//! Frees disk space in small steps. A file system that is mounted with `discard` occupies the
//! device for about 0.25 ms for each freed megabyte, and WAL syncs wait meanwhile. See
//! `journal/measurements/wal-tail-latency.md`.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use forklog_env::{Environment, File};

use crate::files::{OPEN_DIRECT, allow_not_found, sync_parent_directory};
use crate::format::PAGE_SIZE;

/// A step ends at either limit. With the pause, a task frees about 600 MB or 2,500 holes a second.
const BYTES_PER_STEP: u64 = 2 << 20;
const HOLES_PER_STEP: u64 = 8;
const STEP_PAUSE: Duration = Duration::from_millis(2);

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
