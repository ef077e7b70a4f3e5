//! The outgoing byte queue of a connection.

use std::collections::VecDeque;
use std::io::{self, IoSlice};

use bytes::buf::UninitSlice;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use tokio::io::{AsyncWrite, AsyncWriteExt};

/// Shorter pieces are copied, which costs less than a reference count and an I/O vector entry.
pub(super) const MIN_SHARED_SIZE: usize = 2048;
/// Limit on the entries of one vectored write.
const MAX_WRITE_SLICES: usize = 256;
/// A drained buffer keeps at most this much memory.
const MAX_IDLE_CAPACITY: usize = 1024;

/// A queue of outgoing bytes. Small pieces are copied into one buffer; large ones are kept by
/// reference and written vectored.
#[derive(Debug, Default)]
pub struct OutputBuffer {
    /// All copied bytes that are not yet written.
    copied: BytesMut,
    shared: VecDeque<SharedPiece>,
    /// Sum of `preceding_size` over `shared`.
    preceding_size: usize,
    /// Sum of `bytes.len()` over `shared`.
    shared_size: usize,
    /// Largest size of `copied` since it was allocated.
    peak_copied_size: usize,
    /// The stream may still buffer written bytes, as TLS does.
    is_flush_pending: bool,
}

#[derive(Debug)]
struct SharedPiece {
    /// Number of copied bytes between the previous shared piece and this one.
    preceding_size: usize,
    bytes: Bytes,
}

impl OutputBuffer {
    pub fn len(&self) -> usize {
        self.copied.len() + self.shared_size
    }

    /// Returns whether [`write_to`](Self::write_to) has nothing to write or to flush.
    pub fn is_empty(&self) -> bool {
        self.len() == 0 && !self.is_flush_pending
    }

    /// Returns the buffer of copied bytes, for encoders that need a `BytesMut`. The caller may
    /// append to it, and may change only what it has appended.
    pub fn get_tail_mut(&mut self) -> &mut BytesMut {
        &mut self.copied
    }

    pub fn push_bytes(&mut self, bytes: Bytes) {
        if bytes.len() < MIN_SHARED_SIZE {
            self.copied.extend_from_slice(&bytes);
        } else {
            self.push_shared(bytes);
        }
    }

    fn push_shared(&mut self, bytes: Bytes) {
        let preceding_size = self.copied.len() - self.preceding_size;
        self.preceding_size = self.copied.len();
        self.shared_size += bytes.len();
        self.shared.push_back(SharedPiece { preceding_size, bytes });
    }

    /// Moves the contents of `other` to the end of this queue.
    pub fn append(&mut self, other: OutputBuffer) {
        if self.is_empty() {
            *self = other;
            return;
        }
        let mut copied = other.copied.freeze();
        for piece in other.shared {
            self.push_bytes(copied.split_to(piece.preceding_size));
            self.push_shared(piece.bytes);
        }
        self.push_bytes(copied);
    }

    /// Writes the whole queue to `stream` and flushes it. Cancel-safe: the queue keeps exactly the
    /// bytes that were not written.
    pub async fn write_to(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        self.write_until(stream, 0).await
    }

    /// Like [`Self::write_to`], but leaves the last `remaining_size` bytes in the queue.
    pub async fn write_until(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        remaining_size: usize,
    ) -> io::Result<()> {
        self.write_limited(stream, remaining_size, remaining_size).await
    }

    /// Like [`Self::write_until`], but also writes as much of the rest as the same calls take.
    pub async fn write_at_least_until(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        remaining_size: usize,
    ) -> io::Result<()> {
        self.write_limited(stream, remaining_size, 0).await
    }

    async fn write_limited(
        &mut self,
        stream: &mut (impl AsyncWrite + Unpin),
        max_remaining_size: usize,
        min_remaining_size: usize,
    ) -> io::Result<()> {
        self.peak_copied_size = self.peak_copied_size.max(self.copied.len());
        while self.len() > max_remaining_size {
            let max_size = self.len() - min_remaining_size;
            let byte_count = if self.shared.is_empty() {
                stream.write(&self.copied[..max_size]).await?
            } else {
                stream.write_vectored(&self.collect_slices(max_size)).await?
            };
            if byte_count == 0 {
                return Err(io::ErrorKind::WriteZero.into());
            }
            self.consume_bytes(byte_count);
        }
        self.is_flush_pending = false;
        if self.is_empty()
            && (self.peak_copied_size > MAX_IDLE_CAPACITY || self.shared.capacity() > 0)
        {
            *self = Self::default();
        }
        self.is_flush_pending = true;
        stream.flush().await?;
        self.is_flush_pending = false;
        Ok(())
    }

    fn collect_slices<'a>(&'a self, mut max_size: usize) -> Vec<IoSlice<'a>> {
        let mut slices = Vec::with_capacity(MAX_WRITE_SLICES.min(2 * self.shared.len() + 1));
        // Returns whether more slices fit.
        let mut add_slice = |bytes: &'a [u8]| {
            let bytes = &bytes[..bytes.len().min(max_size)];
            max_size -= bytes.len();
            slices.extend((!bytes.is_empty()).then(|| IoSlice::new(bytes)));
            max_size > 0 && slices.len() < MAX_WRITE_SLICES
        };
        let mut copied = &self.copied[..];
        let add_piece = |piece: &'a SharedPiece| {
            let preceding;
            (preceding, copied) = copied.split_at(piece.preceding_size);
            add_slice(preceding) && add_slice(&piece.bytes)
        };
        if self.shared.iter().all(add_piece) {
            add_slice(copied);
        }
        slices
    }

    fn consume_bytes(&mut self, mut byte_count: usize) {
        while let Some(piece) = self.shared.front_mut() {
            let copied_count = byte_count.min(piece.preceding_size);
            self.copied.advance(copied_count);
            piece.preceding_size -= copied_count;
            self.preceding_size -= copied_count;

            let shared_count = (byte_count - copied_count).min(piece.bytes.len());
            piece.bytes.advance(shared_count);
            self.shared_size -= shared_count;
            if !piece.bytes.is_empty() {
                return;
            }
            byte_count -= copied_count + shared_count;
            self.shared.pop_front();
        }
        self.copied.advance(byte_count);
    }
}

// SAFETY: every method forwards to `BytesMut`, which upholds the trait's contract.
unsafe impl BufMut for OutputBuffer {
    #[inline]
    fn remaining_mut(&self) -> usize {
        self.copied.remaining_mut()
    }

    #[inline]
    unsafe fn advance_mut(&mut self, byte_count: usize) {
        // SAFETY: the caller has initialized `byte_count` bytes of `chunk_mut`.
        unsafe { self.copied.advance_mut(byte_count) }
    }

    #[inline]
    fn chunk_mut(&mut self) -> &mut UninitSlice {
        self.copied.chunk_mut()
    }

    #[inline]
    fn put_slice(&mut self, bytes: &[u8]) {
        self.copied.extend_from_slice(bytes);
    }
}
