//! The network interface: reliable byte streams between `HOST:PORT` addresses.

use std::io;
use std::os::fd::RawFd;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

#[async_trait]
pub trait Network: Send + Sync {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;

    /// Spaces the packets of each stream of the fork pool at `rate` bytes a second. Takes no lock.
    fn pace_bulk_traffic(&self, _rate: f64) -> BulkTraffic {
        BulkTraffic::default()
    }
}

/// Samples that the streams of the fork pool take as they send. All totals only grow.
#[derive(Clone, Copy, Debug, Default)]
pub struct BulkTraffic {
    pub sample_count: u64,
    /// The samples that followed a burst of lost packets.
    pub lossy_count: u64,
}

#[async_trait]
pub trait Listener: Send {
    /// Returns the next connection and its remote address.
    async fn accept(&mut self) -> io::Result<(Box<dyn Stream>, String)>;
}

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    /// Moves readiness polling to the calling task's pool, so that the stream's events no longer
    /// wake the pool that accepted it. On the fork pool, its packets get a low priority.
    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>>;

    /// Use the result only while the stream exists.
    fn get_window_monitor(&self) -> WindowMonitor {
        WindowMonitor::default()
    }
}

/// Observes the receive window of a stream's peer. Without a socket, the window is always open.
#[derive(Clone, Copy, Default)]
pub struct WindowMonitor(pub(crate) Option<RawFd>);

impl WindowMonitor {
    /// Holds back a partial packet for up to 200 ms, so that it leaves together with a shutdown.
    pub fn cork_socket(self) {
        let Some(descriptor) = self.0 else { return };
        // SAFETY: the monitor is used only while its stream exists.
        let descriptor = unsafe { std::os::fd::BorrowedFd::borrow_raw(descriptor) };
        let _ = socket2::SockRef::from(&descriptor).set_tcp_cork(true);
    }

    /// When the kernel completed the connection, to within one of its ticks. Call it before any write.
    pub fn get_connect_time(self) -> Option<tokio::time::Instant> {
        let (descriptor, now) = (self.0?, tokio::time::Instant::now());
        let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` has only integers, and the call writes at most `length` bytes of it.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, pointer) = (libc::IPPROTO_TCP, (&raw mut info).cast());
            (libc::getsockopt(descriptor, level, libc::TCP_INFO, pointer, &mut length) == 0)
                .then_some(info)?
        };
        // An emulated kernel can leave most fields 0, which no connection's segment size is.
        let age_ms = (info.tcpi_snd_mss > 0).then_some(info.tcpi_last_data_sent)?;
        now.checked_sub(std::time::Duration::from_millis(age_ms.into()))
    }

    /// Whether unsent bytes wait although none is in flight, because the peer does not read.
    pub fn is_closed(self) -> bool {
        let Some(descriptor) = self.0 else { return false };
        let [queued_bytes, unsent_bytes] =
            [libc::TIOCOUTQ, libc::SIOCOUTQNSD as _].map(|request| {
                let mut byte_count: libc::c_int = 0;
                // SAFETY: both requests write one `c_int`, which outlives the call.
                unsafe { libc::ioctl(descriptor, request, &mut byte_count) };
                byte_count
            });
        unsent_bytes > 0 && queued_bytes == unsent_bytes
    }
}

/// Implements [`AsyncWrite`] for a wrapper of a stream. `$get_stream` may return early with `?`.
#[macro_export]
macro_rules! forward_writes {
    ($wrapper:ty, |$this:ident, $context:ident| $get_stream:expr) => {
        const _: () = {
            use std::io::{IoSlice, Result};
            use std::pin::Pin;
            use std::task::{Context, Poll};

            impl tokio::io::AsyncWrite for $wrapper {
                fn poll_write(
                    self: Pin<&mut Self>,
                    $context: &mut Context<'_>,
                    bytes: &[u8],
                ) -> Poll<Result<usize>> {
                    let $this = self.get_mut();
                    Pin::new($get_stream).poll_write($context, bytes)
                }

                fn poll_write_vectored(
                    self: Pin<&mut Self>,
                    $context: &mut Context<'_>,
                    slices: &[IoSlice<'_>],
                ) -> Poll<Result<usize>> {
                    let $this = self.get_mut();
                    Pin::new($get_stream).poll_write_vectored($context, slices)
                }

                fn is_write_vectored(&self) -> bool {
                    true
                }

                fn poll_flush(
                    self: Pin<&mut Self>,
                    $context: &mut Context<'_>,
                ) -> Poll<Result<()>> {
                    let $this = self.get_mut();
                    Pin::new($get_stream).poll_flush($context)
                }

                fn poll_shutdown(
                    self: Pin<&mut Self>,
                    $context: &mut Context<'_>,
                ) -> Poll<Result<()>> {
                    let $this = self.get_mut();
                    Pin::new($get_stream).poll_shutdown($context)
                }
            }
        };
    };
}
