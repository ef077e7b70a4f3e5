//! The network interface: reliable byte streams between `HOST:PORT` addresses.

use std::io;

use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

#[async_trait]
pub trait Network: Send + Sync {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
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
}
