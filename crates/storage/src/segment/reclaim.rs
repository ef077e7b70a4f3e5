//! Frees the space of dead chunks and segments.

use super::directory::SegmentDirectory;
use super::index::Extent;
use super::{SegmentError, SegmentId};
use crate::deallocation::{punch_holes, remove_file_gradually};
use crate::files::sync_file;
use crate::format::PAGE_SIZE;

pub(super) async fn remove_segment(
    directory: &SegmentDirectory,
    id: SegmentId,
) -> Result<(), SegmentError> {
    let path = directory.get_segment_path(id);
    let invalidate_file = || directory.invalidate_file(id);
    Ok(remove_file_gradually(&directory.environment, &path, invalidate_file).await?)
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
    punch_holes(&*segment.file, Vec::from_iter(starts.zip(ends).map(|(start, end)| start..end)))
        .await?;
    sync_file(&directory.environment, &*segment.file, &directory.get_segment_path(id)).await;
    Ok(())
}
