//! The parts of a replica's entries that are blobs, and so are not in its WAL records.

use std::collections::VecDeque;
use std::io;

use bytes::{BufMut, Bytes};
use forklog_storage::{Blob, BlobLocation, BlobReader, BlobStore};
use raft::eraftpb::Entry;
use serde::{Deserialize, Serialize};

use super::log::{EntryKind, LogPosition, ReplicaLog};
use crate::StateMachine;

/// A range of an entry's data that its WAL record omits.
#[derive(Serialize, Deserialize)]
pub(crate) struct BlobReference {
    pub entry_index: u64,
    /// In the entry's complete data.
    offset: usize,
    location: BlobLocation,
}

impl BlobReference {
    fn get_location(&self) -> BlobLocation {
        self.location
    }
}

#[derive(Clone)]
pub(crate) struct EntryBlob {
    entry_index: u64,
    offset: usize,
    blob: Blob,
}

/// The blobs that recovery would read: those of the entries after the durable checkpoint, in order.
#[derive(Default)]
pub(crate) struct LiveBlobs(VecDeque<EntryBlob>);

impl LiveBlobs {
    /// Starts writing the blobs of `entries`, and returns them in order.
    pub fn add_entries<'a, M: StateMachine>(
        &mut self,
        store: &BlobStore,
        entries: impl Iterator<Item = &'a Entry>,
    ) -> Vec<EntryBlob> {
        let mut blobs = Vec::new();
        for entry in entries.filter(|e| {
            EntryKind::from_entry(e) == EntryKind::Normal && e.data.len() > store.get_min_length()
        }) {
            blobs.extend(M::find_blob_ranges(&entry.data).into_iter().filter_map(|range| {
                let offset = range.start;
                let blob = store.offer_bytes(entry.data.slice(range))?;
                Some(EntryBlob { entry_index: entry.index, offset, blob })
            }));
        }
        self.0.extend(blobs.iter().cloned());
        blobs
    }

    /// Removes the blobs of the entries after `index`. Keep them until their replacement is durable.
    pub fn take_blobs_after(&mut self, index: u64) -> Vec<EntryBlob> {
        self.0.drain(self.count_blobs_through(index)..).collect()
    }

    fn count_blobs_through(&self, index: u64) -> usize {
        self.0.partition_point(|blob| blob.entry_index <= index)
    }

    /// Returns the blobs of the entries up to `index`.
    pub fn get_blobs_through(&self, index: u64) -> Vec<Blob> {
        self.0.range(..self.count_blobs_through(index)).map(|blob| blob.blob.clone()).collect()
    }

    /// Call it when the checkpoint at `index` is durable.
    pub fn release_through(&mut self, index: u64) {
        self.0.drain(..self.count_blobs_through(index));
    }

    /// Puts the blobs of `references` back into the entries of `log` that follow `checkpoint`.
    /// After an error, `log` ends before the entry that it names.
    pub async fn restore_entries(
        &mut self,
        store: &BlobStore,
        log: &mut ReplicaLog,
        checkpoint: LogPosition,
        references: &[BlobReference],
    ) -> io::Result<()> {
        if !log.contains(checkpoint) {
            return Ok(());
        }
        let entries = Vec::from_iter(log.iter_after(checkpoint.index).cloned());
        log.replace_after(checkpoint.index, Vec::new());
        let mut reader = BlobReader::new(store);
        for mut entry in entries {
            let first_index = references.partition_point(|item| item.entry_index < entry.index);
            let references = &references[first_index..];
            if references.first().is_some_and(|item| item.entry_index == entry.index) {
                entry.data =
                    self.restore_data((store, &mut reader), entry.data, references).await?;
            }
            log.replace_after(entry.index - 1, vec![entry]);
        }
        Ok(())
    }

    /// `remaining` starts with the entry's references.
    async fn restore_data(
        &mut self,
        (store, reader): (&BlobStore, &mut BlobReader<'_>),
        mut inline_data: Bytes,
        remaining: &[BlobReference],
    ) -> io::Result<Bytes> {
        let references = find_entry_items(remaining, remaining[0].entry_index, |r| r.entry_index);
        let blob_length: usize = references.iter().map(|r| r.location.get_length()).sum();
        let mut data = Vec::with_capacity(inline_data.len() + blob_length);
        for (index, reference) in references.iter().enumerate() {
            let next_locations = remaining[index + 1..].iter().map(BlobReference::get_location);
            data.put(inline_data.split_to(reference.offset - data.len()));
            data.put(reader.read_blob(reference.location, next_locations).await?);
        }
        data.put(inline_data);
        let data = Bytes::from(data);
        self.0.extend(references.iter().map(|&BlobReference { entry_index, offset, location }| {
            let bytes = data.slice(offset..offset + location.get_length());
            EntryBlob { entry_index, offset, blob: store.recover_blob(location, bytes) }
        }));
        Ok(data)
    }
}

/// `items` is sorted by `get_index`.
fn find_entry_items<T>(items: &[T], entry_index: u64, get_index: fn(&T) -> u64) -> &[T] {
    let items = &items[items.partition_point(|item| get_index(item) < entry_index)..];
    &items[..items.partition_point(|item| get_index(item) == entry_index)]
}

/// Waits until `blobs` are durable, and removes their bytes from `entries`. A blob that could not
/// be written stays in its entry.
pub(crate) async fn extract_blobs(
    entries: &mut [Entry],
    blobs: &[EntryBlob],
) -> Vec<BlobReference> {
    let mut references = Vec::with_capacity(blobs.len());
    for entry in entries {
        let (mut inline_data, mut position) = (Vec::new(), 0);
        for &EntryBlob { entry_index, offset, ref blob } in
            find_entry_items(blobs, entry.index, |item| item.entry_index)
        {
            if let Some(location) = blob.wait_for_location().await {
                inline_data.put(&entry.data[position..offset]);
                position = offset + location.get_length();
                references.push(BlobReference { entry_index, offset, location });
            }
        }
        if position > 0 {
            inline_data.put(&entry.data[position..]);
            entry.data = inline_data.into();
        }
    }
    references
}
