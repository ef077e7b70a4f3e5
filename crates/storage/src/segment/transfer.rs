//! Copies the live extents of a segment from a peer.

use std::io;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::file::SegmentFile;
use super::index::{Extent, Root, split_into_runs};
use super::output::SegmentOutput;
use super::{ReadClass, SegmentError, SegmentId};
use crate::scheduler::Requester;

/// The longest range that an import requests, and that `read_segment_range` returns.
pub const MAX_TRANSFER_LENGTH: u32 = 512 << 10;

/// The I/O classes of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferClass {
    Repair,
    /// For a copy that would not gain on its shard's appends in the repair class. It reads like a
    /// production consumer, and writes like the flushes that it replaces.
    Urgent,
}

impl TransferClass {
    pub(super) fn get_reader(self) -> Requester {
        match self {
            Self::Repair => Requester::Repair,
            Self::Urgent => Requester::Reader(ReadClass::CatchUp),
        }
    }

    pub(super) fn get_writer(self) -> Requester {
        match self {
            Self::Repair => Requester::Repair,
            Self::Urgent => Requester::Flush,
        }
    }
}

/// What a peer needs in order to import a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentManifest {
    pub(super) root_page: Bytes,
    pub(super) live_ordinals: Vec<u32>,
}

impl SegmentManifest {
    /// Given the manifest of `id`, returns that of a copy of its sorted `ordinals` in the shard
    /// `shard_id`, or `None` if one of them is not live.
    pub fn select_chunks(
        self,
        id: SegmentId,
        shard_id: u32,
        ordinals: &[u32],
    ) -> Result<Option<Self>, SegmentError> {
        let root = Root::decode_page(id, &self.root_page)?;
        let root_page = Root { id: SegmentId { shard_id, ..id }, ..root }.encode_page();
        let are_live =
            ordinals.iter().all(|ordinal| self.live_ordinals.binary_search(ordinal).is_ok());
        Ok(are_live.then(|| Self { root_page, live_ordinals: ordinals.to_vec() }))
    }
}

pub(super) struct Import<'a, R> {
    pub id: SegmentId,
    pub read_range: R,
    /// The damaged file that the import replaces.
    pub local_file: Option<SegmentFile<'a>>,
}

impl<R: Fn(u64, u32) -> F, F: Future<Output = io::Result<Bytes>>> Import<'_, R> {
    pub async fn copy_segment(
        &self,
        manifest: &SegmentManifest,
        output: &mut SegmentOutput<'_>,
    ) -> Result<Root, SegmentError> {
        let root = Root::decode_page(self.id, &manifest.root_page)?;
        root.check_ordinals(&manifest.live_ordinals)?;
        let mut groups = Vec::new();
        let mut live_extents = Vec::new();
        for group in &root.groups {
            let Extent { position, length, .. } = group.extent;
            let bytes = self.fetch_range(position, length as usize).await?;
            let bytes = self.choose_intact_copy(group.extent, bytes).await?;
            live_extents.extend(group.decode_live_extents(
                self.id,
                &bytes,
                &manifest.live_ordinals,
            )?);
            groups.push((position, bytes));
        }
        for run in split_into_runs(&live_extents, MAX_TRANSFER_LENGTH as usize) {
            let run_bytes = self.fetch_range(run.position, run.length).await?;
            for (extent, bytes) in run.split_content(&run_bytes) {
                let bytes = self.choose_intact_copy(extent, bytes).await?;
                output.skip_to(extent.position).await?;
                output.append_bytes(&bytes).await?;
            }
        }
        for (position, bytes) in groups {
            output.skip_to(position).await?;
            output.append_bytes(&bytes).await?;
        }
        Ok(root)
    }

    async fn fetch_range(&self, position: u64, length: usize) -> io::Result<Bytes> {
        let mut pieces = Vec::new();
        for piece_start in (0..length).step_by(MAX_TRANSFER_LENGTH as usize) {
            let piece_length = (length - piece_start).min(MAX_TRANSFER_LENGTH as usize);
            let piece =
                (self.read_range)(position + piece_start as u64, piece_length as u32).await?;
            let is_incomplete = piece.len() != piece_length;
            pieces.push(piece);
            if is_incomplete {
                break;
            }
        }
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    async fn choose_intact_copy(
        &self,
        extent: Extent,
        peer_bytes: Bytes,
    ) -> Result<Bytes, SegmentError> {
        match (extent.check_content(self.id, &peer_bytes), &self.local_file) {
            (Ok(()), _) => Ok(peer_bytes),
            (Err(_), Some(local_file)) => local_file.read_extent(extent).await,
            (Err(error), None) => Err(error),
        }
    }
}
