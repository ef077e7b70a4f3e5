//! TCP, with Nagle's algorithm disabled.

use std::io;
use std::os::fd::AsRawFd;

use async_trait::async_trait;
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

use super::bulk_stream::{BulkStream, pace_bulk_traffic};
use super::runtime::IS_FORK_THREAD;
use crate::{BulkTraffic, Listener, Network, Stream, WindowMonitor};

/// Thousands of agents can connect at once; the kernel caps this at `net.core.somaxconn`.
const LISTEN_BACKLOG: u32 = 8192;

/// `TC_PRIO_BULK`. Queueing disciplines with bands send these packets last.
const BULK_PRIORITY: u32 = 2;
/// Bounds the kernel memory of a stalled fork reader, which otherwise grows to megabytes.
const MAX_UNSENT_BULK_BYTES: u32 = 256 << 10;

pub(super) struct TcpNetwork;

#[async_trait]
impl Network for TcpNetwork {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        Ok(Box::new(stream))
    }

    fn pace_bulk_traffic(&self, rate: f64) -> BulkTraffic {
        pace_bulk_traffic(rate)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(LISTEN_BACKLOG)?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<(Box<dyn Stream>, String)> {
        let (stream, remote_address) = TcpListener::accept(self).await?;
        stream.set_nodelay(true)?;
        Ok((Box::new(stream), remote_address.to_string()))
    }
}

impl Stream for TcpStream {
    fn get_window_monitor(&self) -> WindowMonitor {
        WindowMonitor(Some(self.as_raw_fd()))
    }

    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        let socket = socket2::SockRef::from(&*self);
        if IS_FORK_THREAD.get() {
            socket.set_priority(BULK_PRIORITY)?;
            socket.set_tcp_notsent_lowat(MAX_UNSENT_BULK_BYTES)?;
        } else {
            socket.set_priority(0)?;
            socket.set_tcp_notsent_lowat(0)?;
        }
        let stream = TcpStream::from_std(self.into_std()?)?;
        Ok(if IS_FORK_THREAD.get() { Box::new(BulkStream::new(stream)) } else { Box::new(stream) })
    }
}
