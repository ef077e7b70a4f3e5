//! Removes unreferenced blob files, and frees dead blobs in the files that stay.

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Weak;
use std::time::Duration;

use tokio::sync::mpsc;

use super::{BlobLocation, BlobStore};
use crate::deallocation::{erase_ranges, remove_file_gradually};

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

fn join_adjacent_ranges(locations: &[&BlobLocation]) -> Vec<Range<u64>> {
    let runs = locations.chunk_by(|left, right| left.get_range().end >= right.position);
    runs.map(|run| run[0].position..run[run.len() - 1].get_range().end).collect()
}
