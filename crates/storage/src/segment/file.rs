//! Scheduled, verified reads of one segment, from its file and its blobs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use forklog_env::File;
use futures::future::try_join_all;
use tokio::time::timeout;

use super::blob_map::{BlobMap, Piece};
use super::directory::SegmentDirectory;
use super::index::{Extent, Root};
use super::reader::CachedReader;
use super::{SegmentError, SegmentId};
use crate::files::read_unaligned;
use crate::format::PAGE_SIZE;
use crate::scheduler::{MAX_READ_LENGTH, Requester};

/// With its alignment, it takes one permit of the scheduler.
pub(super) const MAX_STEP_LENGTH: usize = MAX_READ_LENGTH - 2 * PAGE_SIZE;
/// A read that hangs would keep its permit, for which all other reads of its class can wait.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct SegmentFile<'a> {
    pub directory: &'a SegmentDirectory,
    pub requester: Requester,
    pub id: SegmentId,
    pub file: Arc<dyn File>,
    /// Without it, positions are those of `file`.
    pub blob_map: Option<Arc<BlobMap>>,
    /// Keeps blob files open between reads.
    pub reader: Option<&'a CachedReader>,
}

impl SegmentFile<'_> {
    pub fn get_blob_map(&self) -> &BlobMap {
        self.blob_map.as_deref().unwrap_or(BlobMap::EMPTY)
    }

    /// Reads an unaligned range, or less at the end of the segment. It verifies nothing, and a
    /// missing blob reads as zeros.
    pub async fn read_range(&self, position: u64, length: usize) -> Result<Bytes, SegmentError> {
        let end = position + length as u64;
        let mut parts = Vec::new();
        'steps: for start in (position..end).step_by(MAX_STEP_LENGTH) {
            let pieces =
                self.get_blob_map().split_range(start..end.min(start + MAX_STEP_LENGTH as u64));
            let _permit = self.directory.scheduler.acquire_permit(self.requester).await?;
            let reads = try_join_all(pieces.iter().map(|piece| self.read_piece(piece)));
            let step_parts = timeout(STEP_TIMEOUT, reads).await.map_err(|_| {
                let message = format!("{}: a read did not end within {STEP_TIMEOUT:?}", self.id);
                io::Error::new(io::ErrorKind::TimedOut, message)
            })??;
            for (part, Piece { range, .. }) in step_parts.into_iter().zip(pieces) {
                let is_end_of_file = (part.len() as u64) < range.end - range.start;
                parts.push(part);
                if is_end_of_file {
                    break 'steps;
                }
            }
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() })
    }

    async fn read_piece(&self, piece: &Piece<'_>) -> Result<Bytes, SegmentError> {
        let Piece { blob_file_id, range, prefix } = piece;
        let file = match (*blob_file_id, self.reader) {
            (None, _) => Some(self.file.clone()),
            (Some(file_id), None) => self.directory.blobs.open_file(file_id).await?,
            (Some(file_id), Some(reader)) => reader.open_blob_file(file_id).await?,
        };
        let length = (range.end - range.start) as usize;
        let bytes = match file {
            Some(file) => read_unaligned(&*file, range.start, length).await?,
            None => Bytes::new(),
        };
        let counters = self.directory.get_counters(self.requester.get_class());
        let page_bytes =
            (range.start as usize % PAGE_SIZE + bytes.len()).next_multiple_of(PAGE_SIZE);
        counters.disk_read_bytes.fetch_add(page_bytes as u64, Ordering::Relaxed);
        if blob_file_id.is_none() {
            return Ok(bytes);
        }
        let mut bytes = BytesMut::from(bytes);
        bytes.resize(length, 0);
        bytes[..prefix.len()].copy_from_slice(prefix);
        Ok(bytes.freeze())
    }

    pub async fn read_extent(&self, extent: Extent) -> Result<Bytes, SegmentError> {
        let bytes = self.read_range(extent.position, extent.length as usize).await?;
        extent.check_content(self.id, &bytes)?;
        Ok(bytes)
    }

    pub async fn read_root(&self) -> Result<Root, SegmentError> {
        Root::decode_page(self.id, &self.read_range(0, PAGE_SIZE).await?)
    }

    /// Call it while `blob_map` is `None`.
    pub async fn read_blob_map(&self, extent: Extent) -> Result<Arc<BlobMap>, SegmentError> {
        let blob_map = BlobMap::decode(&self.read_extent(extent).await?).map(Arc::new);
        blob_map.ok_or_else(|| SegmentError::Corrupt(format!("{}: malformed blob map", self.id)))
    }

    /// Reads the root and the blob map. After it, positions are logical.
    pub async fn load_layout(&mut self) -> Result<Root, SegmentError> {
        self.blob_map = None;
        let root = self.read_root().await?;
        if let Some(extent) = root.blob_map {
            self.blob_map = Some(self.read_blob_map(extent).await?);
        }
        Ok(root)
    }

    /// Verifies the whole index, and returns the blocks of `live_ordinals` in file order.
    pub async fn read_live_extents(
        &mut self,
        live_ordinals: &[u32],
    ) -> Result<(Root, Vec<Extent>), SegmentError> {
        let root = self.load_layout().await?;
        root.check_ordinals(live_ordinals)?;
        let mut extents = Vec::new();
        for group in &root.groups {
            let bytes = self.read_extent(group.extent).await?;
            extents.extend(group.decode_live_extents(self.id, &bytes, live_ordinals)?);
        }
        Ok((root, extents))
    }

    /// Verifies the zeros after the last extent of the local file.
    pub async fn check_padding(mut self, root: &Root) -> Result<(), SegmentError> {
        self.blob_map = None;
        let last_extent = root.blob_map.or(root.groups.last().map(|group| group.extent));
        let Some(end) = last_extent.map(|extent| extent.get_end()) else { return Ok(()) };
        let padding_length = (end.next_multiple_of(PAGE_SIZE as u64) - end) as usize;
        if self.read_range(end, padding_length).await?.iter().any(|&byte| byte != 0) {
            return Err(SegmentError::Corrupt(format!("{}: the padding is not zero", self.id)));
        }
        Ok(())
    }
}
