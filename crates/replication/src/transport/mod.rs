//! Connections between nodes. Each carries one [`Channel`], so that Raft messages never queue
//! behind bulk transfers or fork work. A frame is a big-endian `u32` length and a body whose first
//! byte is its kind.

mod link;
mod outbox;
mod process;
mod raft_frame;
mod rpc;
mod send_window;
mod version;

use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use forklog_env::{Environment, Stream};
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use link::{Lane, LinkEvent, serve_inbound_link};
pub(crate) use outbox::{BULK_COPY_MARK, Outbox};
pub use process::{LocalProcess, ProcessIdentity};
pub(crate) use raft_frame::{GroupMessage, RaftFrame};
pub use rpc::{RequestPermit, RpcClient, RpcError, RpcHandler, serve_rpc};
pub use version::VersionRange;

use crate::NodeId;

pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_HANDSHAKE_SIZE: usize = 4096;
/// Above the largest snapshot, which is that of a catalog with 300,000 forks.
const MAX_FRAME_SIZE: usize = 1 << 30;

/// The peer of a connection to a seed address, whose node ID the dialer does not know.
pub const ANY_NODE: NodeId = 0;

const CONTROL_FRAME: u8 = 0;
/// Its loss, duplication or reordering is harmless.
const RAFT_FRAME: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Channel {
    ShardRaft,
    ControllerRaft,
    ControlRpc,
    ForkRpc,
    RepairRpc,
    /// A replay node's appends. This and the next exist since protocol version 4.
    AppendRpc,
    /// A replay node's group requests, which can wait for minutes.
    GroupRpc,
    /// The cache misses of a replay node, which would delay its other calls.
    ChunkRpc,
    /// The Raft messages of shards that are sending a large entry, which would delay those of other
    /// shards. Since protocol version 6.
    BulkRaft,
}

impl Channel {
    pub fn is_raft(self) -> bool {
        matches!(self, Self::ShardRaft | Self::ControllerRaft | Self::BulkRaft)
    }
}

/// The first frame of a connection. Its encoding is the same in every protocol version, and a later
/// version may append to it. The answer is `Result<(negotiated version, greeting), String>`. The
/// sender's [`ProcessIdentity`] follows this frame's fields, and those of an `Ok` answer.
#[derive(Serialize, Deserialize)]
pub(crate) struct Hello {
    versions: VersionRange,
    cluster_id: String,
    from: NodeId,
    to: NodeId,
    channel: Channel,
}

/// Appends a frame of `header`, then `parts` by reference.
fn encode_frame<'a>(
    output: &mut OutputBuffer,
    header: &impl Serialize,
    parts: impl Iterator<Item = &'a Bytes> + Clone,
) {
    let header = postcard::to_stdvec(header).expect("a frame header is serializable");
    let length = 1 + header.len() + parts.clone().map(Bytes::len).sum::<usize>();
    output.put_u32(length as u32);
    output.put_u8(CONTROL_FRAME);
    output.put_slice(&header);
    parts.for_each(|part| output.push_bytes(part.clone()));
}

/// Splits a frame into its header and the bytes after it.
pub(crate) fn decode_frame<T: DeserializeOwned>(frame: Option<Bytes>) -> io::Result<(T, Bytes)> {
    let frame = frame.ok_or(io::ErrorKind::UnexpectedEof)?;
    let Some((&CONTROL_FRAME, body)) = frame.split_first() else {
        return Err(io::Error::other("unknown frame kind"));
    };
    let (header, rest) = postcard::take_from_bytes(body).map_err(io::Error::other)?;
    Ok((header, frame.slice_ref(rest)))
}

async fn write_frame(stream: &mut Box<dyn Stream>, header: &impl Serialize) -> io::Result<()> {
    let mut output = OutputBuffer::default();
    encode_frame(&mut output, header, std::iter::empty());
    output.write_to(stream).await
}

/// Neither side sends more until it has the other's handshake frame, so no later frame is read.
/// No identity follows a refusal, or the frame of a release without a common protocol version.
async fn read_handshake<T: DeserializeOwned>(
    stream: &mut Box<dyn Stream>,
) -> io::Result<(T, io::Result<ProcessIdentity>)> {
    let frame = FrameReader::new(MAX_HANDSHAKE_SIZE).read_frame(stream).await?;
    let (header, rest) = decode_frame(frame)?;
    Ok((header, postcard::from_bytes(&rest).map_err(io::Error::other)))
}

/// This node's side of peer connections.
#[derive(Clone)]
pub struct Dialer {
    pub environment: Environment,
    pub cluster_id: String,
    pub node_id: NodeId,
    pub process: Arc<LocalProcess>,
    /// The protocol versions that this node speaks.
    pub versions: VersionRange,
    pub tls: Option<forklog_security::NodeTls>,
}

/// An outbound connection that the peer has accepted.
struct Handshake<T> {
    stream: Box<dyn Stream>,
    greeting: T,
    identity: ProcessIdentity,
    /// The highest protocol version that both nodes speak.
    version: u32,
}

impl Dialer {
    /// A TLS handshake runs on the background pool, since the caller can be the replication thread.
    async fn open_stream(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let Some(tls) = self.tls.clone() else {
            return self.environment.network.connect(address).await;
        };
        let (network, address) = (self.environment.network.clone(), address.to_owned());
        let connect = async move { tls.connect_peer(network.connect(&address).await?).await };
        self.environment
            .spawn_with_handle(forklog_env::Pool::Background, connect)
            .await?
            .move_to_current_pool()
    }

    async fn connect<T: DeserializeOwned>(
        &self,
        to: NodeId,
        address: &str,
        channel: Channel,
    ) -> io::Result<Handshake<T>> {
        let cluster_id = self.cluster_id.clone();
        let hello = Hello { versions: self.versions, cluster_id, from: self.node_id, to, channel };
        let handshake = async {
            let mut stream = self.open_stream(address).await?;
            let own_identity = self.process.get_identity();
            write_frame(&mut stream, &(hello, own_identity)).await?;
            let (answer, identity) =
                read_handshake::<Result<(u32, T), String>>(&mut stream).await?;
            let (version, greeting) = answer.map_err(io::Error::other)?;
            self.versions.negotiate(VersionRange { min: version, max: version })?;
            let identity = identity?;
            if to != ANY_NODE {
                self.process.record_member(identity);
                stream = self.process.guard_stream(stream, own_identity);
            }
            Ok(Handshake { stream, greeting, identity, version })
        };
        tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
    }

    /// Returns the identity of the process that listens on `address`.
    pub async fn probe_address(&self, address: &str) -> io::Result<ProcessIdentity> {
        Ok(self.connect::<()>(ANY_NODE, address, Channel::RepairRpc).await?.identity)
    }
}

/// An inbound connection whose peer waits for the greeting.
pub struct PeerConnection {
    pub peer: NodeId,
    pub channel: Channel,
    /// The highest protocol version that both nodes speak.
    pub version: u32,
    /// The peer has dialed [`ANY_NODE`]. It can be of any cluster, and may only ask how to join.
    pub is_guest: bool,
    pub identity: ProcessIdentity,
    /// This process's identity at the time of the handshake.
    pub own_identity: ProcessIdentity,
    stream: Box<dyn Stream>,
}

impl PeerConnection {
    /// Binds the stream to the calling task's pool and accepts the peer.
    async fn greet(self, greeting: impl Serialize) -> io::Result<Box<dyn Stream>> {
        let mut stream = self.stream.move_to_current_pool()?;
        let answer = Ok::<_, String>((self.version, greeting));
        write_frame(&mut stream, &(answer, self.own_identity)).await?;
        Ok(stream)
    }

    /// Sends `reason` to the peer, and returns it as an error.
    pub async fn refuse(self, reason: impl Display) -> io::Error {
        send_refusal(self.stream, self.own_identity.node_id, self.peer, reason).await
    }
}

async fn send_refusal(
    mut stream: Box<dyn Stream>,
    node_id: NodeId,
    peer: NodeId,
    reason: impl Display,
) -> io::Error {
    let message = format!("node {node_id} refuses node {peer}: {reason}");
    let _ = write_frame(&mut stream, &Err::<(), _>(&message)).await;
    io::Error::other(message)
}

/// Returns the protocol version of the connection.
fn check_hello(dialer: &Dialer, hello: &Hello) -> io::Result<u32> {
    let expected = (&dialer.cluster_id, dialer.node_id);
    let actual = (&hello.cluster_id, if hello.to == ANY_NODE { dialer.node_id } else { hello.to });
    if actual != expected {
        let message =
            format!("it dialed (cluster_id, node_id) {actual:?} and reached {expected:?}");
        return Err(io::Error::other(message));
    }
    dialer.versions.negotiate(hello.versions)
}

/// Reads the handshake of an inbound connection. Refuses one that is meant for another node, or that
/// has no protocol version in common with this one. The caller checks the peer's identity.
pub async fn accept_peer(
    dialer: &Dialer,
    mut stream: Box<dyn Stream>,
) -> io::Result<PeerConnection> {
    if let Some(tls) = &dialer.tls {
        stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, tls.accept_peer(stream)).await??;
    }
    let (hello, identity) =
        tokio::time::timeout(HANDSHAKE_TIMEOUT, read_handshake::<Hello>(&mut stream)).await??;
    let version = match check_hello(dialer, &hello) {
        Ok(version) => version,
        Err(error) => return Err(send_refusal(stream, dialer.node_id, hello.from, error).await),
    };
    let identity = identity?;
    let (is_guest, own_identity) = (hello.to == ANY_NODE, dialer.process.get_identity());
    if !is_guest {
        stream = dialer.process.guard_stream(stream, own_identity);
    }
    let Hello { from: peer, channel, .. } = hello;
    Ok(PeerConnection { peer, channel, version, is_guest, identity, own_identity, stream })
}
