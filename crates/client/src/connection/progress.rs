//! Reports each movement of a connection's bytes, so that only a stalled transfer times out.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One direction of a stream.
pub(super) struct ProgressStream<S, F> {
    stream: S,
    on_progress: F,
    was_blocked: bool,
}

impl<S, F: Fn()> ProgressStream<S, F> {
    pub fn new(stream: S, on_progress: F) -> Self {
        Self { stream, on_progress, was_blocked: false }
    }
}

impl<S: AsyncRead + Unpin, F: Fn() + Unpin> AsyncRead for ProgressStream<S, F> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_ready() {
            (self.on_progress)();
        }
        result
    }
}

impl<S: AsyncWrite + Unpin, F: Fn() + Unpin> AsyncWrite for ProgressStream<S, F> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[io::IoSlice::new(bytes)])
    }

    /// The send buffer takes bytes for a silent peer too. Only one that was full shows that the peer
    /// has received some.
    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        if std::mem::replace(&mut self.was_blocked, result.is_pending()) && result.is_ready() {
            (self.on_progress)();
        }
        result
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
