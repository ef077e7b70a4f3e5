//! Which process, and which cluster, is at each end of a peer connection. A `cluster_id` and a
//! `node_id` are settings, which two clusters or two processes can share.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::{Context, Poll};

use forklog_env::Stream;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Notify;

use crate::NodeId;

/// Follows each handshake frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessIdentity {
    pub node_id: NodeId,
    /// Random, so that no two processes of a node share it.
    pub boot_id: u64,
    /// 0 until the process belongs to a cluster. It never changes after that.
    pub cluster_uid: u64,
    /// The process has `admin_password_hash`.
    pub requires_authentication: bool,
}

impl ProcessIdentity {
    /// Whether both processes belong to a cluster, and not to the same one.
    pub fn is_foreign_to(&self, other: &Self) -> bool {
        self.cluster_uid != other.cluster_uid && self.cluster_uid != 0 && other.cluster_uid != 0
    }
}

/// This process's identity, which all of its connections share.
pub struct LocalProcess {
    initial_identity: ProcessIdentity,
    cluster_uid: AtomicU64,
    /// A `watch` channel wakes its receivers in a random order, which a simulation cannot replay.
    cluster_uid_set: Notify,
    has_authenticating_peer: AtomicBool,
}

impl LocalProcess {
    pub fn new(identity: ProcessIdentity) -> Self {
        Self {
            initial_identity: identity,
            cluster_uid: identity.cluster_uid.into(),
            cluster_uid_set: Notify::new(),
            has_authenticating_peer: false.into(),
        }
    }

    pub fn get_identity(&self) -> ProcessIdentity {
        ProcessIdentity {
            cluster_uid: self.cluster_uid.load(Ordering::SeqCst),
            ..self.initial_identity
        }
    }

    /// Sets `cluster_uid` unless the process has one. Returns false if it has a different one.
    pub fn bind_to_cluster(&self, cluster_uid: u64) -> bool {
        let ordering = Ordering::SeqCst;
        if self.cluster_uid.compare_exchange(0, cluster_uid, ordering, ordering).is_ok() {
            self.cluster_uid_set.notify_waiters();
        }
        self.get_identity().cluster_uid == cluster_uid
    }

    /// Whether a member with `admin_password_hash` has had a connection with this process.
    pub fn has_authenticating_peer(&self) -> bool {
        self.has_authenticating_peer.load(Ordering::Relaxed)
    }

    /// Call it before the connection with the member `peer` carries a request.
    pub fn record_member(&self, peer: ProcessIdentity) {
        if peer.requires_authentication
            && !self.has_authenticating_peer.swap(true, Ordering::Relaxed)
            && !self.get_identity().requires_authentication
        {
            tracing::error!(
                "node {} has admin_password_hash, so this node refuses clients without a \
                 credential; give it the same setting",
                peer.node_id
            );
        }
    }

    /// Makes `stream` fail once this process's `cluster_uid` is not the one in `sent_identity`, since
    /// the handshake has then not compared it.
    pub(super) fn guard_stream(
        self: &Arc<Self>,
        stream: Box<dyn Stream>,
        sent_identity: ProcessIdentity,
    ) -> Box<dyn Stream> {
        if sent_identity.cluster_uid != 0 {
            return stream;
        }
        let process = self.clone();
        let binding = async move {
            let cluster_uid_set = process.cluster_uid_set.notified();
            if process.get_identity().cluster_uid == 0 {
                cluster_uid_set.await;
            }
        };
        Box::new(UnboundStream { stream, binding: binding.boxed().fuse() })
    }
}

/// A connection of a process that belongs to no cluster yet.
struct UnboundStream {
    stream: Box<dyn Stream>,
    binding: Fuse<BoxFuture<'static, ()>>,
}

impl UnboundStream {
    fn get_stream(&mut self, context: &mut Context<'_>) -> io::Result<Pin<&mut Box<dyn Stream>>> {
        if self.binding.is_terminated() || self.binding.poll_unpin(context).is_ready() {
            return Err(io::Error::other("this node has joined a cluster since the handshake"));
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for UnboundStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_read(context, buffer)
    }
}

impl AsyncWrite for UnboundStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_stream(context)?.poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_stream(context)?.poll_shutdown(context)
    }
}

impl Stream for UnboundStream {
    fn move_to_current_pool(self: Box<Self>) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(Self { stream: self.stream.move_to_current_pool()?, binding: self.binding }))
    }
}
