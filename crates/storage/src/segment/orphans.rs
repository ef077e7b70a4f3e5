//! Erases *orphans*: the blobs that a crash, a repair or a failed write has left without a segment.
//! No chunk's death would erase them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use super::SegmentId;
use super::directory::SegmentDirectory;
use super::reclaim::list_blobs;
use crate::blob::FileReference;

const PASS_INTERVAL: Duration = Duration::from_secs(5);
/// After a pass that has left orphans, since a segment was unreadable or a backup has their file.
const RETRY_DELAY: Duration = Duration::from_secs(60);
/// Bounds the memory of the listed blobs.
const FILES_PER_STEP: usize = 64;

/// The files that can have orphans and that only segments refer to, in about the order of their
/// creation, newest first. So the files of one step share their segments.
fn list_suspect_files(directory: &SegmentDirectory) -> Vec<Arc<FileReference>> {
    let mut suspects = BTreeMap::new();
    for (&segment_id, files) in directory.blobs.segment_references.lock().iter() {
        for file in files.iter().filter(|f| f.may_have_orphans.load(SeqCst) && !f.is_in_use()) {
            let (first_id, _) = suspects.entry(file.get_id()).or_insert((segment_id, file.clone()));
            *first_id = segment_id.min(*first_id);
        }
    }
    let mut suspects = Vec::from_iter(suspects.into_values());
    suspects.sort_by_key(|(first_id, _)| std::cmp::Reverse(*first_id));
    suspects.into_iter().map(|(_, file)| file).collect()
}

/// None of `files` is in use, so no segment gains a reference to one. Returns `false` if orphans
/// can remain.
async fn erase_orphans_of_files(
    directory: &SegmentDirectory,
    files: &[Arc<FileReference>],
) -> bool {
    files.iter().for_each(|file| file.may_have_orphans.store(false, SeqCst));
    let mut kept_ranges = BTreeMap::from_iter(files.iter().map(|file| (file.get_id(), Vec::new())));
    let mut segments = BTreeMap::<SegmentId, BTreeSet<u64>>::new();
    for (&segment_id, files) in directory.blobs.segment_references.lock().iter() {
        for id in files.iter().map(|file| file.get_id()).filter(|id| kept_ranges.contains_key(id)) {
            segments.entry(segment_id).or_default().insert(id);
        }
    }
    for (segment_id, file_ids) in segments {
        match list_blobs(directory.open_for_repair(segment_id).await).await {
            Ok(locations) => locations.into_iter().for_each(|location| {
                kept_ranges.entry(location.file_id).and_modify(|r| r.push(location.get_range()));
            }),
            Err(_) => kept_ranges.retain(|file_id, _| !file_ids.contains(file_id)),
        }
    }
    let mut is_complete = true;
    for file in files {
        let is_erased = match kept_ranges.remove(&file.get_id()) {
            Some(ranges) => (directory.blobs.erase_other_blobs(file.get_id(), ranges).await)
                .inspect_err(
                    |error| tracing::warn!(%error, "cannot erase orphaned blobs; retrying"),
                )
                .unwrap_or(false),
            None => false,
        };
        file.may_have_orphans.fetch_or(!is_erased, SeqCst);
        is_complete &= is_erased;
    }
    is_complete
}

/// Call it once the references of all segments are known.
pub(super) async fn erase_orphans(directory: &SegmentDirectory) -> ! {
    loop {
        let mut is_complete = true;
        for files in list_suspect_files(directory).chunks(FILES_PER_STEP) {
            is_complete &= erase_orphans_of_files(directory, files).await;
        }
        tokio::time::sleep(if is_complete { PASS_INTERVAL } else { RETRY_DELAY }).await;
    }
}
