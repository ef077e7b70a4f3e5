//! Removes unreferenced blob files, and frees dead blobs in the files that stay.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Weak;
use std::time::Duration;

use tokio::sync::mpsc;

use super::{BlobLocation, BlobStore};
use crate::deallocation::{erase_ranges, remove_file_gradually};
use crate::format::{Format, PAGE_SIZE};

/// Under retention, all blobs of a file die within a few seconds. Waiting for that replaces
/// thousands of small holes with one removal.
const PUNCH_DELAY: Duration = Duration::from_secs(4);

pub(crate) struct DeadBlobs {
    pub locations: Vec<BlobLocation>,
    /// A file that lists `locations` for the next start, and is removed once they are free.
    pub tombstone_path: Option<PathBuf>,
}

pub(super) async fn remove_files(store: Weak<BlobStore>, mut ids: mpsc::UnboundedReceiver<u64>) {
    // Dropping the store drops the references of live segments too.
    while let Some(id) = ids.recv().await
        && let Some(directory) = store.upgrade().map(|store| store.directory.clone())
    {
        let path = directory.get_file_path(id);
        if let Err(error) = remove_file_gradually(&directory.environment, &path, || ()).await {
            tracing::warn!(%error, "cannot remove a blob file; the next start does");
        }
    }
}

pub(super) async fn punch_dead_blobs(
    store: Weak<BlobStore>,
    mut queue: mpsc::UnboundedReceiver<DeadBlobs>,
) {
    let mut requests = Vec::new();
    while queue.recv_many(&mut requests, usize::MAX).await > 0 {
        tokio::time::sleep(PUNCH_DELAY).await;
        let Some(store) = store.upgrade() else { return };
        if let Err(error) = free_blobs(&store, std::mem::take(&mut requests)).await {
            tracing::warn!(%error, "cannot free dead blobs; the next start does");
        }
    }
}

async fn free_blobs(store: &BlobStore, requests: Vec<DeadBlobs>) -> io::Result<()> {
    let environment = &store.directory.environment;
    let mut locations = Vec::from_iter(requests.iter().flat_map(|request| &request.locations));
    locations.sort_unstable_by_key(|location| (location.file_id, location.position));
    for file_locations in locations.chunk_by(|left, right| left.file_id == right.file_id) {
        let file_id = file_locations[0].file_id;
        let Some(file) = store.open_file(file_id).await? else { continue };
        let path = store.directory.get_file_path(file_id);
        erase_ranges(environment, (&*file, &path), &join_adjacent_ranges(file_locations)).await?;
    }
    for path in requests.iter().filter_map(|request| request.tombstone_path.as_ref()) {
        remove_file_gradually(environment, path, || ()).await?;
    }
    Ok(())
}

impl BlobStore {
    /// Erases all blobs of a file but those in `kept_ranges`. Returns `false` while a backup has a
    /// hard link to it.
    pub(crate) async fn erase_other_blobs(
        &self,
        file_id: u64,
        mut kept_ranges: Vec<Range<u64>>,
    ) -> io::Result<bool> {
        let Some(file) = self.open_file(file_id).await? else { return Ok(true) };
        let length = file.get_length().await?;
        kept_ranges.push(length..length);
        kept_ranges.sort_unstable_by_key(|range| range.start);
        let (mut gaps, mut position) = (Vec::new(), Format::BLOB.encode_header().len() as u64);
        for range in kept_ranges {
            // A shorter gap is the padding of a commit.
            if range.start >= position + self.min_length.clamp(1, PAGE_SIZE) as u64 {
                gaps.push(position..range.start);
            }
            position = position.max(range.end);
        }
        if gaps.is_empty() {
            return Ok(true);
        }
        if file.has_other_links().await? {
            return Ok(false);
        }
        let path = self.directory.get_file_path(file_id);
        erase_ranges(&self.directory.environment, (&*file, &path), &gaps).await.map(|()| true)
    }
}

fn join_adjacent_ranges(locations: &[&BlobLocation]) -> Vec<Range<u64>> {
    let runs = locations.chunk_by(|left, right| left.get_range().end >= right.position);
    runs.map(|run| run[0].position..run[run.len() - 1].get_range().end).collect()
}
