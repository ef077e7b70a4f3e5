//! Frees the space of dead chunks and segments, and finds the blob files that segments refer to.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use super::directory::{SegmentDirectory, TOMBSTONE_EXTENSION};
use super::file::SegmentFile;
use super::index::Extent;
use super::{SegmentError, SegmentId, summary_file};
use crate::blob::{BlobLocation, DeadBlobs, OrphanGuard};
use crate::deallocation::{erase_ranges, remove_file_gradually};
use crate::files::{allow_not_found, sync_parent_directory};
use crate::format::PAGE_SIZE;

const SCAN_RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) async fn list_blobs(
    file: Result<SegmentFile<'_>, SegmentError>,
) -> Result<Vec<BlobLocation>, SegmentError> {
    let mut file = file?;
    file.load_layout().await?;
    Ok(file.get_blob_map().find_blobs(0..u64::MAX).collect())
}

fn get_tombstone_path(directory: &SegmentDirectory, id: SegmentId) -> PathBuf {
    directory.get_segment_path(id).with_extension(TOMBSTONE_EXTENSION)
}

/// A segment that has blobs is kept as a tombstone until they are free. If its blob map is
/// unreadable, they become orphans.
pub(super) async fn remove_segment(
    directory: &SegmentDirectory,
    id: SegmentId,
) -> Result<(), SegmentError> {
    let (environment, path) = (&directory.environment, directory.get_segment_path(id));
    let locations = list_blobs(directory.open_for_repair(id).await).await.unwrap_or_default();
    let invalidate_file = || directory.invalidate_file(id);
    let has_unknown_blobs = locations.is_empty();
    if has_unknown_blobs {
        remove_file_gradually(environment, &path, invalidate_file).await?;
    } else {
        let tombstone_path = get_tombstone_path(directory, id);
        allow_not_found(environment.disk.rename(&path, &tombstone_path).await)?;
        invalidate_file();
        sync_parent_directory(environment, &path).await;
        directory.blobs.free_blobs(DeadBlobs { locations, tombstone_path: Some(tombstone_path) });
    }
    let files = directory.set_blob_references(id, Vec::new());
    drop(has_unknown_blobs.then(|| OrphanGuard(files)));
    Ok(summary_file::remove_file(directory, id).await?)
}

pub(super) async fn free_dead_chunks(
    directory: &SegmentDirectory,
    id: SegmentId,
    live_ordinals: &[u32],
) -> Result<(), SegmentError> {
    let version = directory.get_file_version(id);
    let mut segment = directory.open_for_deallocation(id).await?;
    let (root, live_extents) = segment.read_live_extents(live_ordinals).await?;
    if (0..root.chunk_count).eq(live_ordinals.iter().copied()) {
        return Ok(());
    }
    let starts = [PAGE_SIZE as u64].into_iter().chain(live_extents.iter().map(Extent::get_end));
    let ends = live_extents.iter().map(|extent| extent.position).chain([root.get_data_end()]);
    let blob_map = segment.get_blob_map();
    let (mut local_ranges, mut locations) = (Vec::new(), Vec::new());
    let dead_ranges = Arc::<[_]>::from_iter(starts.zip(ends).filter(|(start, end)| start < end));
    let erased_ranges = directory.erased_ranges.get(&(id, version)).unwrap_or_default();
    for &(start, end) in dead_ranges.iter().filter(|r| erased_ranges.binary_search(r).is_err()) {
        local_ranges.push(blob_map.get_local_position(start)..blob_map.get_local_position(end));
        locations.extend(blob_map.find_blobs(start..end));
    }
    if !locations.is_empty() {
        directory.blobs.free_blobs(DeadBlobs { locations, tombstone_path: None });
    }
    let path = directory.get_segment_path(id);
    erase_ranges(&directory.environment, (&*segment.file, &path), &local_ranges).await?;
    // While a backup has a hard link to the file, its content stays.
    if !segment.file.has_other_links().await? {
        directory.erased_ranges.insert((id, version), dead_ranges);
    }
    Ok(())
}

/// Returns `false` if the segment must be scanned again.
async fn register_blob_references(directory: &SegmentDirectory, id: SegmentId) -> bool {
    let version = directory.get_file_version(id);
    let locations = match list_blobs(directory.open_for_repair(id).await).await {
        Ok(locations) => locations,
        Err(error) => return matches!(error, SegmentError::Missing),
    };
    let file_ids = BTreeSet::from_iter(locations.iter().map(|location| location.file_id));
    let files = file_ids.into_iter().filter_map(|id| directory.blobs.find_recovered_file(id));
    let files = Vec::from_iter(files);
    // A writer changes the version before it sets the references, so it either follows this or is
    // noticed here.
    let mut references = directory.blobs.segment_references.lock();
    let is_current = directory.get_file_version(id) == version;
    if is_current && !files.is_empty() {
        references.entry(id).or_default().extend(files);
    }
    is_current
}

/// No blob file of an earlier run is removed until every segment has been read, or repaired.
pub(super) async fn recover_blob_references(directory: &SegmentDirectory) {
    let (mut segment_ids, tombstone_ids) = directory.take_recovered_ids();
    for id in tombstone_ids {
        let path = get_tombstone_path(directory, id);
        let locations = list_blobs(directory.open_path_for_repair(id, &path).await).await;
        let locations = locations.unwrap_or_default();
        directory.blobs.free_blobs(DeadBlobs { locations, tombstone_path: Some(path) });
    }
    loop {
        for id in std::mem::take(&mut segment_ids) {
            if !register_blob_references(directory, id).await {
                segment_ids.push(id);
            }
        }
        if segment_ids.is_empty() {
            return directory.blobs.release_recovered_files();
        }
        tokio::time::sleep(SCAN_RETRY_DELAY).await;
    }
}
