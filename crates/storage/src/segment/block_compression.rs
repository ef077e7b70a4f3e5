//! A block as an object holds it: one zstd frame if that is shorter, and otherwise its own bytes. The
//! checksum in the chunk's index covers the block before compression. See
//! `journal/decisions/compact-history.md`.

use std::cell::RefCell;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use super::{BlockIndex, SegmentError, VerifiedBlock};

const ZSTD_LEVEL: i32 = 1;
/// A smaller gain than this fraction is not worth a decompression in each read.
const MIN_GAIN_DIVISOR: usize = 16;
/// A longer block, which is one batch, would hold its thread for over 4 ms.
const MAX_COMPRESSED_BLOCK_LENGTH: usize = 2 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

impl BlockIndex {
    /// Returns the stored form of `block`. That can become the only copy, so it is verified first.
    pub fn compress_block(&self, VerifiedBlock(block): &VerifiedBlock) -> Bytes {
        let compress = || {
            let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(block)).ok()?;
            let is_shorter = frame.len() < block.len() - block.len() / MIN_GAIN_DIVISOR;
            let frame = is_shorter.then(|| Bytes::copy_from_slice(&frame))?;
            self.restore_block(frame.clone()).is_ok().then_some(frame)
        };
        let frame = (block.len() <= MAX_COMPRESSED_BLOCK_LENGTH).then(compress).flatten();
        frame.unwrap_or_else(|| block.clone())
    }

    /// The inverse of [`Self::compress_block`].
    pub fn restore_block(&self, stored: Bytes) -> Result<VerifiedBlock, SegmentError> {
        if stored.len() == self.get_length() || self.get_length() > MAX_COMPRESSED_BLOCK_LENGTH {
            return self.verify_content(stored);
        }
        let block =
            DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(&stored, self.get_length()));
        let describe_error = |error| {
            SegmentError::Corrupt(format!("block at offset {}: zstd: {error}", self.base_offset))
        };
        self.verify_content(block.map_err(describe_error)?.into())
    }
}
