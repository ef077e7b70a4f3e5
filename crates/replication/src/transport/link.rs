//! The Raft connections between two hosts: each dials the other and sends frames one way.
//! Delivery is best effort, since Raft repeats what is lost.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::{Pool, Stream};
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use raft::eraftpb::Message;
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use super::raft_frame::{MessageHeader, encode_header, encode_raft_frame, encode_raft_message};
use super::{
    Channel, Dialer, MAX_FRAME_SIZE, PeerConnection, RaftFrame, decode_frame, encode_frame,
};
use crate::identity::DiskPosition;
use crate::replica::recovery::RecoveryReport;
use crate::{GroupId, NodeId};

const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// TCP's own retransmission would take far longer to notice a dead peer or a healed partition.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_RESERVED_BYTES: usize = 32 << 10;
/// A larger frame can take longer than an election timeout on a slow link.
const MAX_UNMONITORED_FRAME_SIZE: usize = 32 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The content of a keepalive that reports a partly received frame. Any other keepalive is empty.
const PROGRESS_REPORT: Bytes = Bytes::from_static(&[1]);

pub(crate) enum LinkEvent {
    /// An outbound connection is up, and the peer remembers this disk at `remembered`.
    Connected {
        peer: NodeId,
        remembered: Option<DiskPosition>,
    },
    /// An inbound connection replaces the peer's earlier ones. The reply has its generation, and
    /// what this host remembers of the peer's disk.
    Accepted {
        peer: NodeId,
        reply: oneshot::Sender<(u64, Option<DiskPosition>)>,
        close: oneshot::Sender<()>,
    },
    /// The peer has closed its current inbound connection, as the end of its process does.
    Closed {
        peer: NodeId,
    },
    /// More of a slow frame to or from the peer has arrived. Heartbeats are queued behind it.
    Progress {
        peer: NodeId,
    },
    Frame {
        peer: NodeId,
        generation: u64,
        frame: RaftFrame,
    },
}

struct OutboundLink {
    frames: mpsc::UnboundedSender<OutputBuffer>,
    queued_bytes: Arc<AtomicUsize>,
    messages: OutputBuffer,
    /// The initial capacity of `messages`, which would otherwise be copied several times as it grows.
    expected_copied_size: usize,
    last_frame_time: Instant,
    /// The host has compared its disk with what the peer remembers.
    is_verified: bool,
}

/// Collects messages by peer until the host flushes them.
pub(crate) struct Outbox {
    dialer: Dialer,
    pub channel: Channel,
    pool: Pool,
    events: mpsc::Sender<LinkEvent>,
    addresses: BTreeMap<NodeId, String>,
    /// Each has a link while its address is known.
    peers: BTreeSet<NodeId>,
    links: BTreeMap<NodeId, OutboundLink>,
}

impl Outbox {
    pub fn new(
        dialer: Dialer,
        channel: Channel,
        pool: Pool,
        events: mpsc::Sender<LinkEvent>,
    ) -> Self {
        let (addresses, peers, links) = Default::default();
        Self { dialer, channel, pool, events, addresses, peers, links }
    }

    /// A node without an address has no link, so it is neither verified nor accepted.
    pub fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>) {
        self.links.retain(|peer, _| addresses.get(peer) == self.addresses.get(peer));
        self.addresses = addresses;
        self.peers.clone().into_iter().for_each(|peer| self.add_peer(peer));
    }

    pub fn add_peer(&mut self, peer: NodeId) {
        if peer == self.dialer.node_id {
            return;
        }
        self.peers.insert(peer);
        let Some(address) = self.addresses.get(&peer) else { return };
        self.links.entry(peer).or_insert_with(|| {
            let (frames, receiver) = mpsc::unbounded_channel();
            let queued_bytes = Arc::<AtomicUsize>::default();
            let sender = LinkSender {
                dialer: self.dialer.clone(),
                peer,
                address: address.to_owned(),
                channel: self.channel,
                events: self.events.clone(),
                frames: receiver,
                queued_bytes: queued_bytes.clone(),
            };
            self.dialer.environment.spawn(self.pool, sender.run());
            let messages = OutputBuffer::default();
            OutboundLink {
                frames,
                queued_bytes,
                messages,
                expected_copied_size: 0,
                last_frame_time: Instant::now(),
                is_verified: false,
            }
        });
    }

    pub fn is_verified(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_verified)
    }

    pub fn are_all_verified(&self) -> bool {
        self.links.values().all(|link| link.is_verified)
    }

    pub fn mark_verified(&mut self, peer: NodeId) {
        self.links.entry(peer).and_modify(|link| link.is_verified = true);
    }

    fn encode_for(&mut self, peer: NodeId, encode: impl FnOnce(&mut OutputBuffer)) {
        if let Some(link) = self.links.get_mut(&peer).filter(|link| link.is_verified) {
            if link.messages.is_empty() {
                link.messages.get_tail_mut().reserve(link.expected_copied_size);
            }
            encode(&mut link.messages);
        }
    }

    pub fn send_raft_message(&mut self, group_id: GroupId, message: &Message) {
        self.encode_for(message.to as NodeId, |output| {
            encode_raft_message(output, group_id, message)
        });
    }

    pub fn send_recovery_query(&mut self, peer: NodeId, group_id: GroupId, nonce: u64) {
        self.encode_for(peer, |output| {
            encode_header(output, group_id, MessageHeader::RecoveryQuery { nonce })
        });
    }

    pub fn send_recovery_reply(
        &mut self,
        peer: NodeId,
        group_id: GroupId,
        nonce: u64,
        report: RecoveryReport,
    ) {
        let header = MessageHeader::RecoveryReply { nonce, report };
        self.encode_for(peer, |output| encode_header(output, group_id, header));
    }

    /// Removes the messages for `peer` that have not been flushed.
    #[cfg(test)]
    pub async fn take_frame(&mut self, peer: NodeId) -> io::Result<RaftFrame> {
        let (mut output, mut bytes) = (OutputBuffer::default(), Vec::new());
        self.encode_for(peer, |messages| {
            encode_raft_frame(&mut output, DiskPosition::default(), std::mem::take(messages))
        });
        output.write_to(&mut bytes).await?;
        RaftFrame::decode(&bytes[4..])
    }

    /// Sends one frame to each peer that has messages. An idle peer gets an empty frame now and
    /// then, so that it too remembers a recent `position`.
    pub fn flush(&mut self, position: DiskPosition, now: Instant) {
        for link in self.links.values_mut().filter(|link| link.is_verified) {
            if link.messages.is_empty() && now < link.last_frame_time + KEEPALIVE_INTERVAL {
                continue;
            }
            link.last_frame_time = now;
            link.expected_copied_size =
                link.messages.get_tail_mut().len().max(link.expected_copied_size * 15 / 16).min(MAX_RESERVED_BYTES);
            let mut frame = OutputBuffer::default();
            encode_raft_frame(&mut frame, position, std::mem::take(&mut link.messages));
            if link.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
                link.queued_bytes.fetch_add(frame.len(), Ordering::Relaxed);
                let _ = link.frames.send(frame);
            }
        }
    }
}

struct LinkSender {
    dialer: Dialer,
    peer: NodeId,
    address: String,
    channel: Channel,
    events: mpsc::Sender<LinkEvent>,
    frames: mpsc::UnboundedReceiver<OutputBuffer>,
    queued_bytes: Arc<AtomicUsize>,
}

impl LinkSender {
    async fn run(mut self) {
        let peer = self.peer;
        while !self.frames.is_closed() {
            let connection = self.dialer.connect(peer, &self.address, self.channel).await;
            // Frames that waited for the connection are stale.
            while let Ok(frame) = self.frames.try_recv() {
                self.queued_bytes.fetch_sub(frame.len(), Ordering::Relaxed);
            }
            if let Ok((stream, remembered)) = connection {
                let _ = self.events.send(LinkEvent::Connected { peer, remembered }).await;
                let Err(error) = self.send_frames(stream).await else { return };
                tracing::info!(peer, channel = ?self.channel, %error, "lost the connection to a peer");
            }
            sleep(RECONNECT_DELAY).await;
        }
    }

    /// Returns `Ok` when the host has ended.
    async fn send_frames(&mut self, stream: Box<dyn Stream>) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let watch_keepalives = async {
            let mut keepalives = FrameReader::new(MAX_UNMONITORED_FRAME_SIZE);
            loop {
                let frame = timeout(SILENCE_TIMEOUT, keepalives.read_frame(&mut reader)).await??;
                if decode_frame::<()>(frame)?.1 == PROGRESS_REPORT {
                    let _ = self.events.try_send(LinkEvent::Progress { peer: self.peer });
                }
            }
        };
        let write_frames = async {
            while let Some(mut output) = self.frames.recv().await {
                while let Ok(frame) = self.frames.try_recv() {
                    output.append(frame);
                }
                self.queued_bytes.fetch_sub(output.len(), Ordering::Relaxed);
                output.write_to(&mut writer).await?;
            }
            writer.shutdown().await
        };
        tokio::select! {
            biased;
            result = write_frames => result,
            result = watch_keepalives => result,
        }
    }
}

/// Calls `report_progress` after each [`PROGRESS_INTERVAL`] in which only a part of the frame arrived.
async fn read_monitored_frame(
    frames: &mut FrameReader,
    reader: &mut (impl AsyncRead + Unpin),
    report_progress: impl Fn(),
) -> io::Result<Option<Bytes>> {
    if frames.peek_frame_size(reader).await?.is_none_or(|size| size <= MAX_UNMONITORED_FRAME_SIZE) {
        return frames.read_frame(reader).await;
    }
    loop {
        let received_size = frames.get_received_size();
        match timeout(PROGRESS_INTERVAL, frames.read_frame(reader)).await {
            Ok(frame) => return frame,
            Err(_) if frames.get_received_size() > received_size => report_progress(),
            Err(_) => {}
        }
    }
}

/// Passes a peer's frames to the host until the connection fails or a newer one replaces it.
pub(crate) async fn serve_inbound_link(
    connection: PeerConnection,
    events: mpsc::Sender<LinkEvent>,
) -> io::Result<()> {
    let peer = connection.peer;
    let ((reply, accepted), (close, closed)) = (oneshot::channel(), oneshot::channel());
    let _ = events.send(LinkEvent::Accepted { peer, reply, close }).await;
    let (generation, remembered) = accepted.await.map_err(io::Error::other)?;
    let (mut reader, mut writer) = tokio::io::split(connection.greet(remembered).await?);
    let progress = Notify::new();
    let report_progress = || {
        let _ = events.try_send(LinkEvent::Progress { peer });
        progress.notify_one();
    };
    let read_frames = async {
        let mut frames = FrameReader::new(MAX_FRAME_SIZE);
        while let Some(frame) =
            read_monitored_frame(&mut frames, &mut reader, report_progress).await?
        {
            let _ = events
                .send(LinkEvent::Frame { peer, generation, frame: RaftFrame::decode(&frame)? })
                .await;
        }
        io::Result::Ok(())
    };
    let send_keepalives = async {
        let mut output = OutputBuffer::default();
        loop {
            let has_progress = timeout(KEEPALIVE_INTERVAL, progress.notified()).await.is_ok();
            encode_frame(&mut output, &(), has_progress.then_some(PROGRESS_REPORT).iter());
            output.write_to(&mut writer).await?;
        }
    };
    let result = tokio::select! {
        biased;
        _ = closed => return Ok(()),
        result = read_frames => result,
        result = send_keepalives => result,
    };
    let _ = events.send(LinkEvent::Closed { peer }).await;
    result
}
