//! A TLS connection as a [`Stream`].
//!
//! A vectored write becomes one copy into full records, which are encrypted in place and leave in
//! one system call for each 64 KiB.

use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use forklog_env::{Stream, WindowMonitor, forward_writes};
use tokio::io::{AsyncRead, ReadBuf};

use super::node::PeerTrust;

const READ_SIZE: usize = 64 << 10;

/// The stream under TLS. rustls reads 4 KiB at a time, so this reads ahead. It holds no buffer when
/// it is idle.
pub(super) struct Socket {
    /// Absent only while it moves to another pool.
    stream: Option<Box<dyn Stream>>,
    read_ahead: Bytes,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self { stream: Some(stream), read_ahead: Bytes::new() }
    }

    fn get_stream(&mut self) -> &mut Box<dyn Stream> {
        self.stream.as_mut().expect("a failed move drops the socket")
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.read_ahead.is_empty() {
            let mut storage = [MaybeUninit::uninit(); READ_SIZE];
            let mut input = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(self.get_stream()).poll_read(context, &mut input))?;
            let (head, rest) =
                input.filled().split_at(input.filled().len().min(target.remaining()));
            target.put_slice(head);
            self.read_ahead = Bytes::copy_from_slice(rest);
        } else if self.read_ahead.len() <= target.remaining() {
            target.put_slice(&std::mem::take(&mut self.read_ahead));
        } else {
            let byte_count = target.remaining();
            target.put_slice(&self.read_ahead[..byte_count]);
            self.read_ahead.advance(byte_count);
        }
        Poll::Ready(Ok(()))
    }
}

forward_writes!(Socket, |socket, context| socket.get_stream());

/// A connection between nodes has the second field.
pub(super) struct TlsStream(pub tokio_rustls::TlsStream<Socket>, pub Option<PeerTrust>);

impl TlsStream {
    /// Fails if the peer's authority has been removed since the handshake.
    fn get_trusted_stream(&mut self) -> io::Result<&mut tokio_rustls::TlsStream<Socket>> {
        if let Some(trust) = &mut self.1 {
            trust.check_chain(self.0.get_ref().1.peer_certificates().unwrap_or_default())?;
        }
        Ok(&mut self.0)
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        target: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(self.get_trusted_stream()?).poll_read(context, target)
    }
}

forward_writes!(TlsStream, |stream, context| stream.get_trusted_stream()?);

impl Stream for TlsStream {
    fn get_window_monitor(&self) -> WindowMonitor {
        let (socket, _) = self.0.get_ref();
        socket.stream.as_ref().map(|stream| stream.get_window_monitor()).unwrap_or_default()
    }

    fn move_to_current_pool(mut self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        let (socket, _) = self.0.get_mut();
        socket.stream = socket.stream.take().map(Stream::move_to_current_pool).transpose()?;
        Ok(self)
    }
}
