//! A socket of the fork pool. Its writes sample TCP's view of the path, from which the node learns that
//! its link queues or drops packets.

use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use crate::{BulkTraffic, Stream, WindowMonitor};

/// A socket is sampled each time that it has sent this much.
const SAMPLE_BYTES: usize = 64 << 10;
/// A smoothed round-trip time that exceeds the socket's lowest by more than this shows a queue.
const MAX_QUEUEING_DELAY_US: u32 = 2000;
/// A receiver acknowledges at least every second full segment.
const MAX_DELAYED_SEGMENT_COUNT: u32 = 3;

static SAMPLE_COUNT: AtomicU64 = AtomicU64::new(0);
static CONGESTED_COUNT: AtomicU64 = AtomicU64::new(0);
static TOTAL_DELAY_US: AtomicU64 = AtomicU64::new(0);

pub(super) fn get_bulk_traffic() -> BulkTraffic {
    BulkTraffic {
        sample_count: SAMPLE_COUNT.load(Relaxed),
        congested_count: CONGESTED_COUNT.load(Relaxed),
        total_delay_us: TOTAL_DELAY_US.load(Relaxed),
    }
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
}

impl BulkStream {
    pub fn new(stream: TcpStream) -> Self {
        Self { stream, unsampled_bytes: 0, retransmission_count: 0 }
    }

    fn take_sample(&mut self) {
        let info = read_tcp_info(&self.stream);
        let delay_us = info.tcpi_rtt.saturating_sub(info.tcpi_min_rtt);
        let has_loss = std::mem::replace(&mut self.retransmission_count, info.tcpi_total_retrans)
            != info.tcpi_total_retrans;
        // The round trip of a long path varies by more.
        let has_queue = delay_us > MAX_QUEUEING_DELAY_US.max(info.tcpi_min_rtt);
        // A receiver's delayed acknowledgement also raises the round trip and causes retransmissions.
        let is_congested = (has_loss || has_queue) && info.tcpi_unacked > MAX_DELAYED_SEGMENT_COUNT;
        if std::env::var("EXP_TCP").is_ok() {
            eprintln!(
                "TCP {is_congested} {has_loss} {has_queue} rtt {} un {} ns {} ca {} ls {}",
                info.tcpi_rtt,
                info.tcpi_unacked,
                info.tcpi_notsent_bytes,
                info.tcpi_ca_state,
                info.tcpi_last_data_sent
            );
        } // EXP
        let is_congested = is_congested && std::env::var("EXP_NOLINK").is_err(); // EXP
        SAMPLE_COUNT.fetch_add(1, Relaxed);
        CONGESTED_COUNT.fetch_add(is_congested.into(), Relaxed);
        TOTAL_DELAY_US.fetch_add(delay_us.into(), Relaxed);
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

    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Box::new(self.stream).move_to_current_pool()
    }
}
