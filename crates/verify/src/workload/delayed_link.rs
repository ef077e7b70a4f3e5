//! Delays a request as a cut link or a paused node does: the node reads it from an established
//! connection after its sender has given up.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use forklog_env::{Environment, Listener, Network, Stream};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};

use super::client::Client;
use super::shared::Topic;
use crate::history::{Request, RequestContext};

#[derive(Default)]
struct LinkState {
    stream: Option<Box<dyn Stream>>,
    /// Written bytes go here, if present, instead of to `stream`.
    delayed_bytes: Option<Vec<u8>>,
}

/// A network for one connection, and the stream of that connection.
#[derive(Clone)]
pub struct DelayedLink {
    network: Arc<dyn Network>,
    state: Arc<Mutex<LinkState>>,
}

impl Client {
    /// Makes an attempt of `request` that fails without having left this process.
    pub async fn delay_request(
        &mut self,
        topic: &Topic,
        request: &Request,
        context: RequestContext,
    ) -> Option<DelayedLink> {
        let target = self.connect_for_request(topic, request, context).await?;
        let network = self.shared.environment.network.clone();
        let link = DelayedLink { network, state: Arc::default() };
        let environment =
            Environment { network: Arc::new(link.clone()), ..self.shared.environment.clone() };
        let address = target.connection.get_address();
        let node = self.open_connection(&environment, target.node_id, address).await?;
        link.state.lock().delayed_bytes = Some(Vec::new());
        let node = node.with_context(RequestContext { is_delayed: true, ..context });
        node.execute(topic, request).await;
        Some(link)
    }
}

impl DelayedLink {
    /// Sends the request, and closes the connection at its response or after `timeout`.
    pub async fn deliver_request(self, timeout: Duration) {
        let state = std::mem::take(&mut *self.state.lock());
        let (Some(mut stream), Some(bytes)) = (state.stream, state.delayed_bytes) else { return };
        let exchange = async {
            stream.write_all(&bytes).await?;
            stream.read_u8().await
        };
        _ = tokio::time::timeout(timeout, exchange).await;
    }

    fn poll_stream<T>(
        &self,
        poll: impl FnOnce(Pin<&mut Box<dyn Stream>>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        match &mut self.state.lock().stream {
            Some(stream) => poll(Pin::new(stream)),
            None => Poll::Ready(Err(io::ErrorKind::NotConnected.into())),
        }
    }
}

#[async_trait]
impl Network for DelayedLink {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = self.network.connect(address).await?;
        self.state.lock().stream = Some(stream);
        Ok(Box::new(self.clone()))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }
}

impl Stream for DelayedLink {
    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(self)
    }
}

impl AsyncRead for DelayedLink {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for DelayedLink {
    /// Fails with a timeout once a whole frame is delayed.
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(delayed_bytes) = &mut self.state.lock().delayed_bytes {
            delayed_bytes.extend_from_slice(bytes);
            return Poll::Ready(match delayed_bytes.split_first_chunk() {
                Some((length, body)) if body.len() >= u32::from_be_bytes(*length) as usize => {
                    Err(io::ErrorKind::TimedOut.into())
                }
                _ => Ok(bytes.len()),
            });
        }
        self.poll_stream(|stream| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_stream(|stream| stream.poll_shutdown(context))
    }
}
