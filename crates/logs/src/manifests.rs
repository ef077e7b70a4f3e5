//! Replaces a manifest, which a shard names for old records, with the chunks that a read needs.

use std::ops::Range;

use forklog_cluster::Result;
use forklog_cluster::protocol::ChunkAddress;
use forklog_core::shard::{Chunk, Location, ReadError};

use crate::partition_reader::PartitionReader;
use crate::read_plan::{MAX_PLAN_PIECES, Piece, estimate_bytes};
use crate::shard_access::Span;

impl PartitionReader<'_> {
    /// Returns the manifest's chunks that overlap `offsets`, each with that overlap. `offsets` and
    /// the overlaps are higher by `shift` than the chunks' own.
    async fn list_chunks(
        &self,
        manifest: ChunkAddress,
        shift: i64,
        offsets: &Range<i64>,
    ) -> Result<Vec<(Range<i64>, Chunk)>> {
        let chunks = self.logs.read_manifest(self.get_read_class(), manifest).await;
        if chunks.is_err() {
            self.check_not_deleted(manifest).await?;
        }
        let chunks = chunks?;
        let clip_chunk = |chunk: &Chunk| {
            let start = offsets.start.max(chunk.base_offset + shift);
            (start..offsets.end.min(chunk.end_offset + shift), *chunk)
        };
        Ok(chunks.iter().map(clip_chunk).filter(|(overlap, _)| !overlap.is_empty()).collect())
    }

    /// Like [`Self::list_chunks`], with shifted chunks. Returns `None` unless `location` is a manifest.
    async fn expand_location(
        &self,
        location: &Location,
        offsets: &Range<i64>,
    ) -> Result<Option<Vec<(Range<i64>, Chunk, Location)>>> {
        let &Location::Sealed { chunk, shift, log_id } = location else { return Ok(None) };
        if !chunk.is_manifest() {
            return Ok(None);
        }
        let locate_chunk = |(overlap, chunk): (Range<i64>, Chunk)| {
            let (base_offset, end_offset) = (chunk.base_offset + shift, chunk.end_offset + shift);
            let chunk = Chunk { base_offset, end_offset, ..chunk };
            (overlap, chunk, Location::Sealed { chunk, shift, log_id })
        };
        let manifest = self.address.locate_chunk(log_id, chunk, shift);
        let chunks = Box::pin(self.list_chunks(manifest, shift, offsets)).await?;
        Ok(Some(chunks.into_iter().map(locate_chunk).collect()))
    }

    /// Returns the first chunk in `offsets` of a manifest that `is_match`. Any other candidate is
    /// returned as it is.
    pub async fn narrow_candidate(
        &self,
        (offsets, location): (Range<i64>, Location),
        is_match: impl Fn(&Chunk) -> bool,
    ) -> Result<Option<(Range<i64>, Location)>> {
        let Some(chunks) = self.expand_location(&location, &offsets).await? else {
            return Ok(Some((offsets, location)));
        };
        let first = chunks.into_iter().find(|(_, chunk, _)| is_match(chunk));
        Ok(first.map(|(offsets, _, location)| (offsets, location)))
    }

    /// Returns at least one piece, and about `piece.max_bytes`, if `piece` is in a manifest.
    pub(crate) async fn expand_piece(&self, piece: &Piece) -> Result<Option<Vec<Piece>>> {
        let Piece { offset, end_offset, mut max_bytes, .. } = *piece;
        let Some(chunks) = self.expand_location(&piece.location, &(offset..end_offset)).await?
        else {
            return Ok(None);
        };
        let mut pieces = Vec::new();
        for (offsets, chunk, location) in chunks.into_iter().take(MAX_PLAN_PIECES) {
            let byte_count = estimate_bytes(&chunk, &offsets);
            if !pieces.is_empty() && byte_count > max_bytes {
                break;
            }
            let aborted = piece.aborted.clone();
            pieces.push(Piece { location, offset: offsets.start, end_offset, max_bytes, aborted });
            max_bytes = max_bytes.saturating_sub(byte_count);
        }
        if pieces.is_empty() { Err(ReadError::Unavailable.into()) } else { Ok(Some(pieces)) }
    }

    /// Returns a non-empty first part of `spans`, without a manifest.
    pub(crate) async fn expand_spans(&self, mut spans: Vec<Span>) -> Result<Vec<Span>> {
        let is_manifest =
            |span: &Span| span.1.is_some_and(|(address, _)| address.chunk.is_manifest());
        let Some((offsets, Some((manifest, shift)))) = spans.first().cloned().filter(is_manifest)
        else {
            spans.truncate(spans.iter().position(is_manifest).unwrap_or(usize::MAX));
            return Ok(spans);
        };
        let create_span =
            |(offsets, chunk)| (offsets, Some((ChunkAddress { chunk, ..manifest }, shift)));
        Ok(self
            .list_chunks(manifest, shift, &offsets)
            .await?
            .into_iter()
            .map(create_span)
            .collect())
    }
}
