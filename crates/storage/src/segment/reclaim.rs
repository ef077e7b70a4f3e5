//! Frees the space of dead chunks and segments.

use std::time::Duration;

use forklog_env::{Environment, File};

use super::directory::SegmentDirectory;
use super::index::Extent;
use super::{SegmentError, SegmentId};
use crate::files::{OPEN_DIRECT, allow_not_found, sync_file, sync_parent_directory};
use crate::format::PAGE_SIZE;

/// Freeing extents is a file system transaction that a WAL sync can wait for, so there is a pause
/// after this many bytes or holes.
const BYTES_PER_STEP: u64 = 16 << 20;
const HOLES_PER_STEP: u64 = 64;
const STEP_PAUSE: Duration = Duration::from_millis(5);

pub(super) async fn remove_segment(
    directory: &SegmentDirectory,
    id: SegmentId,
) -> Result<(), SegmentError> {
    let Environment { disk, .. } = &directory.environment;
    let path = directory.get_segment_path(id);
    let Some(file) = allow_not_found(disk.open(&path, OPEN_DIRECT).await)? else { return Ok(()) };
    allow_not_found(disk.remove_file(&path).await)?;
    directory.invalidate_file(id);
    // The name goes first, so that a crash never leaves a partly freed segment.
    sync_parent_directory(&directory.environment, &path).await;
    let length = file.get_length().await?;
    punch_holes(&*file, vec![(0, length)]).await
}

pub(super) async fn free_dead_chunks(
    directory: &SegmentDirectory,
    id: SegmentId,
    live_ordinals: &[u32],
) -> Result<(), SegmentError> {
    let segment = directory.open_for_repair(id).await?;
    let (root, live_extents) = segment.read_live_extents(live_ordinals).await?;
    if (0..root.chunk_count).eq(live_ordinals.iter().copied()) {
        return Ok(());
    }
    let starts = [PAGE_SIZE as u64].into_iter().chain(live_extents.iter().map(Extent::get_end));
    let ends = live_extents.iter().map(|extent| extent.position).chain([root.get_data_end()]);
    punch_holes(&*segment.file, starts.zip(ends).collect()).await?;
    sync_file(&directory.environment, &*segment.file, &directory.get_segment_path(id)).await;
    Ok(())
}

/// Frees the whole pages inside each range of start and end positions.
async fn punch_holes(file: &dyn File, ranges: Vec<(u64, u64)>) -> Result<(), SegmentError> {
    let page_size = PAGE_SIZE as u64;
    let mut step_cost = 0;
    for (start, end) in ranges {
        let (start, end) = (start.next_multiple_of(page_size), end - end % page_size);
        for position in (start..end).step_by(BYTES_PER_STEP as usize) {
            if step_cost >= BYTES_PER_STEP {
                step_cost = 0;
                tokio::time::sleep(STEP_PAUSE).await;
            }
            let length = BYTES_PER_STEP.min(end - position);
            file.punch_hole(position, length).await?;
            step_cost += length.max(BYTES_PER_STEP / HOLES_PER_STEP);
        }
    }
    Ok(())
}
