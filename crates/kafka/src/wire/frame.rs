//! Reading of length-prefixed frames.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};

const PREFIX_SIZE: usize = 4;
/// Size of the stack buffer for reads between frames.
const READ_SIZE: usize = 32 << 10;
/// The buffer of a partial frame is at most this many times the bytes received, or `READ_SIZE`.
const GROWTH_FACTOR: usize = 4;

/// Reads frames that have a 4-byte big-endian length prefix.
///
/// An idle reader holds no memory. Each frame is an allocation of its own exact size, so a record
/// batch that stays in a cache keeps no other request alive.
#[derive(Debug)]
pub struct FrameReader {
    max_frame_size: usize,
    /// Bytes received after the current frame.
    unparsed: Bytes,
    /// Length of the current frame, once its prefix has been read.
    frame_size: Option<usize>,
    /// The received part of the current frame, or of its prefix.
    partial: Vec<u8>,
}

impl FrameReader {
    /// `max_frame_size` excludes the prefix.
    pub fn new(max_frame_size: usize) -> Self {
        Self { max_frame_size, unparsed: Bytes::new(), frame_size: None, partial: Vec::new() }
    }

    /// Applies to the frames whose prefix has not been read.
    pub fn set_max_frame_size(&mut self, max_frame_size: usize) {
        self.max_frame_size = max_frame_size;
    }

    /// Returns the next frame without its prefix, or `None` if the stream ends between frames.
    /// Cancel-safe.
    pub async fn read_frame(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<Bytes>> {
        poll_fn(|context| self.poll_frame(context, stream)).await
    }

    /// Returns the size of the next frame, or `None` if the stream ends before its prefix does. It
    /// buffers at most one read of the frame. Cancel-safe.
    pub async fn peek_frame_size(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> io::Result<Option<usize>> {
        poll_fn(|context| self.poll_frame_size(context, stream)).await
    }

    /// Returns the first `size` bytes of the next frame, and leaves them unread. Call it after
    /// [`Self::peek_frame_size`], and with a `size` of at most
    /// [`Self::get_received_size`] once the frame is partly read. Cancel-safe.
    pub async fn peek_frame_start(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        size: usize,
    ) -> io::Result<&[u8]> {
        if self.frame_size.is_some() {
            return Ok(&self.partial[..size]);
        }
        while self.unparsed.len() < PREFIX_SIZE + size {
            if poll_fn(|context| self.poll_unparsed(context, stream)).await? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(&self.unparsed[PREFIX_SIZE..][..size])
    }

    /// The bytes that have arrived of a frame that is incomplete.
    pub fn get_received_size(&self) -> usize {
        self.partial.len()
    }

    /// Returns whether [`read_frame`](Self::read_frame) will return a frame without reading.
    pub fn has_buffered_frame(&self) -> bool {
        // `unparsed` is empty whenever a frame is partially received.
        let mut unparsed = &self.unparsed[..];
        unparsed.try_get_u32().is_ok_and(|size| size as usize <= unparsed.len())
    }

    fn poll_frame_size(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<io::Result<Option<usize>>> {
        while self.frame_size.is_none() {
            if let Ok(frame_size) = (&self.unparsed[..]).try_get_u32() {
                return Poll::Ready(self.check_frame_size(frame_size as usize).map(Some));
            }
            if ready!(self.poll_unparsed(context, stream))? == 0 {
                break;
            }
        }
        Poll::Ready(Ok(self.frame_size))
    }

    /// Appends one read to `unparsed`, and returns its size.
    fn poll_unparsed(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<io::Result<usize>> {
        let mut storage = [MaybeUninit::uninit(); READ_SIZE];
        let mut target = ReadBuf::uninit(&mut storage);
        ready!(Pin::new(&mut *stream).poll_read(context, &mut target))?;
        let (partial_prefix, mut input) = (std::mem::take(&mut self.partial), target.filled());
        if partial_prefix.is_empty()
            && self.unparsed.is_empty()
            && input.try_get_u32().is_ok_and(|size| size as usize == input.len())
        {
            // A read of exactly one frame, which is the common case, is copied only once.
            self.frame_size = Some(self.check_frame_size(input.len())?);
            self.partial = input.to_vec();
        } else {
            self.unparsed = [&partial_prefix, &self.unparsed[..], target.filled()].concat().into();
        }
        Poll::Ready(Ok(target.filled().len()))
    }

    fn check_frame_size(&self, frame_size: usize) -> io::Result<usize> {
        let limit = self.max_frame_size;
        if frame_size > limit {
            let message = format!("frame of {frame_size} bytes exceeds the limit {limit}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(frame_size)
    }

    fn poll_frame(
        &mut self,
        context: &mut Context<'_>,
        stream: &mut (impl AsyncRead + Unpin),
    ) -> Poll<io::Result<Option<Bytes>>> {
        let unparsed = std::mem::take(&mut self.unparsed);
        let mut input = &unparsed[..];
        if let Some(frame) = self.parse_frame(&mut input)? {
            self.unparsed = unparsed.slice_ref(input);
            return Poll::Ready(Ok(Some(frame)));
        }
        loop {
            let missing_size = self.frame_size.map_or(0, |size| size - self.partial.len());
            let (byte_count, frame) = if missing_size >= READ_SIZE {
                // Most of a large frame is read in place.
                self.reserve_partial(1);
                let space = self.partial.capacity() - self.partial.len();
                let mut target = (&mut self.partial).limit(space.min(missing_size));
                let byte_count = ready!(pin!(stream.read_buf(&mut target)).poll(context))?;
                (byte_count, self.parse_frame(&mut &[][..])?)
            } else {
                let mut storage = [MaybeUninit::uninit(); READ_SIZE];
                let mut target = ReadBuf::uninit(&mut storage);
                ready!(Pin::new(&mut *stream).poll_read(context, &mut target))?;
                let mut input = target.filled();
                let frame = self.parse_frame(&mut input)?;
                self.unparsed = Bytes::copy_from_slice(input);
                (target.filled().len(), frame)
            };
            if frame.is_some() {
                return Poll::Ready(Ok(frame));
            }
            if byte_count == 0 {
                return Poll::Ready(self.check_frame_boundary().map(|()| None));
            }
        }
    }

    fn check_frame_boundary(&self) -> io::Result<()> {
        if self.frame_size.is_none() && self.partial.is_empty() {
            return Ok(());
        }
        Err(io::Error::new(io::ErrorKind::UnexpectedEof, "connection closed inside a frame"))
    }

    /// Consumes `input` up to the end of the current frame, and returns the frame if it is complete.
    fn parse_frame(&mut self, input: &mut &[u8]) -> io::Result<Option<Bytes>> {
        let frame_size = match self.frame_size {
            Some(frame_size) => frame_size,
            None => {
                let Some(frame_size) = self.parse_prefix(input) else { return Ok(None) };
                *self.frame_size.insert(self.check_frame_size(frame_size)?)
            }
        };
        if !self.fill_partial(input, frame_size) {
            return Ok(None);
        }
        self.frame_size = None;
        Ok(Some(std::mem::take(&mut self.partial).into()))
    }

    fn parse_prefix(&mut self, input: &mut &[u8]) -> Option<usize> {
        if self.partial.is_empty() && input.len() >= PREFIX_SIZE {
            return Some(input.get_u32() as usize);
        }
        self.fill_partial(input, PREFIX_SIZE)
            .then(|| std::mem::take(&mut self.partial).as_slice().get_u32() as usize)
    }

    /// Moves bytes from `input` to `partial`, and returns whether that now has `size` bytes.
    fn fill_partial(&mut self, input: &mut &[u8], size: usize) -> bool {
        let byte_count = input.len().min(size - self.partial.len());
        self.reserve_partial(byte_count);
        self.partial.extend_from_slice(&input[..byte_count]);
        input.advance(byte_count);
        self.partial.len() == size
    }

    /// Makes space for `byte_count` more bytes. The capacity never exceeds the frame's size.
    fn reserve_partial(&mut self, byte_count: usize) {
        let required = self.partial.len() + byte_count;
        if required > self.partial.capacity() {
            let limit = self.frame_size.unwrap_or(PREFIX_SIZE);
            let capacity = (required * GROWTH_FACTOR).max(READ_SIZE).min(limit);
            self.partial.reserve_exact(capacity - self.partial.len());
        }
    }
}
