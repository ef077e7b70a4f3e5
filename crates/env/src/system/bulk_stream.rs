//! A socket of the fork pool. Its writes sample TCP's retransmissions, from which the node learns that
//! its link drops packets.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{BulkTraffic, Stream, WindowMonitor};

/// A socket is sampled each time that it has sent this much.
const SAMPLE_BYTES: usize = 64 << 10;
/// A full queue drops consecutive packets. Fewer come from a late acknowledgement or from random loss.
const MIN_BURST_LOSS_COUNT: u32 = 4;
/// A longer path has other bottlenecks than the node's link.
const MAX_LOCAL_ROUND_TRIP_US: u32 = 5000;
/// A socket that has been idle for longer shows losses at a rate that may no longer apply.
const MAX_LOSS_AGE_MS: u32 = 100;

static SAMPLE_COUNT: AtomicU64 = AtomicU64::new(0);
static LOSSY_COUNT: AtomicU64 = AtomicU64::new(0);
static PACING_RATE: AtomicU32 = AtomicU32::new(u32::MAX);

pub(super) fn pace_bulk_traffic(rate: f64) -> BulkTraffic {
    // The conversion saturates, and the maximum means no limit.
    PACING_RATE.store(rate as u32, Relaxed);
    BulkTraffic { sample_count: SAMPLE_COUNT.load(Relaxed), lossy_count: LOSSY_COUNT.load(Relaxed) }
}

fn set_pacing_rate(stream: &TcpStream, rate: u32) {
    let (pointer, size) = ((&raw const rate).cast(), size_of_val(&rate) as libc::socklen_t);
    // SAFETY: the call reads `size` bytes of `rate`, which outlives it.
    unsafe {
        libc::setsockopt(
            stream.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_MAX_PACING_RATE,
            pointer,
            size,
        )
    };
}

fn read_tcp_info(stream: &TcpStream) -> libc::tcp_info {
    // SAFETY: it has only integer fields.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (pointer, mut size) = ((&raw mut info).cast(), size_of_val(&info) as libc::socklen_t);
    // SAFETY: the call writes at most `size` bytes to `info`, which outlives it.
    unsafe {
        libc::getsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut size)
    };
    info
}

pub(super) struct BulkStream {
    stream: TcpStream,
    unsampled_bytes: usize,
    retransmission_count: u32,
    pacing_rate: u32,
}

impl BulkStream {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, unsampled_bytes: 0, retransmission_count: 0, pacing_rate: u32::MAX }
    }

    fn update_pacing_rate(&mut self, rate: u32) {
        if std::mem::replace(&mut self.pacing_rate, rate) != rate {
            set_pacing_rate(&self.stream, rate);
        }
    }

    fn take_sample(&mut self) {
        let info = read_tcp_info(&self.stream);
        let earlier_count =
            std::mem::replace(&mut self.retransmission_count, info.tcpi_total_retrans);
        let is_lossy = info.tcpi_total_retrans.wrapping_sub(earlier_count) >= MIN_BURST_LOSS_COUNT
            && info.tcpi_min_rtt <= MAX_LOCAL_ROUND_TRIP_US
            && info.tcpi_last_data_sent <= MAX_LOSS_AGE_MS;
        SAMPLE_COUNT.fetch_add(1, Relaxed);
        LOSSY_COUNT.fetch_add(is_lossy.into(), Relaxed);
    }
}

impl AsyncRead for BulkStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for BulkStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.unsampled_bytes >= SAMPLE_BYTES {
            self.unsampled_bytes = 0;
            self.take_sample();
        }
        self.update_pacing_rate(PACING_RATE.load(Relaxed));
        let byte_count = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
        self.unsampled_bytes += byte_count;
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

impl Stream for BulkStream {
    fn get_window_monitor(&self) -> WindowMonitor {
        self.stream.get_window_monitor()
    }

    fn move_to_current_pool(mut self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        self.update_pacing_rate(u32::MAX);
        Box::new(self.stream).move_to_current_pool()
    }
}
