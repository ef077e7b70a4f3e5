//! The Raft connections between two hosts: each dials the other and sends frames one way.
//! Delivery is best effort, since Raft repeats what is lost.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::Stream;
use forklog_kafka::wire::{FrameReader, OutputBuffer};
use tokio::io::{AsyncRead, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use super::{
    CONTROL_FRAME, Channel, Dialer, Handshake, MAX_FRAME_SIZE, PeerConnection, RaftFrame,
    decode_frame, encode_frame,
};
use crate::NodeId;
use crate::identity::DiskPosition;

pub(super) const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// TCP's own retransmission would take far longer to notice a dead peer or a healed partition.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// A larger frame can take longer than an election timeout on a slow link.
const MAX_UNMONITORED_FRAME_SIZE: usize = 32 << 10;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The content of a keepalive that reports a partly received frame. Any other keepalive is empty,
/// or echoes the eight bytes of a probe.
const PROGRESS_REPORT: Bytes = Bytes::from_static(&[1]);

/// One of the connections to a peer. TCP shares the network between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lane {
    Main,
    /// See [`Channel::BulkRaft`].
    Bulk,
}

impl Lane {
    fn from_channel(channel: Channel) -> Self {
        if channel == Channel::BulkRaft { Self::Bulk } else { Self::Main }
    }
}

pub(crate) enum LinkEvent {
    /// An outbound connection is up, and the peer remembers this disk at `remembered`.
    Connected {
        peer: NodeId,
        remembered: Option<DiskPosition>,
        version: u32,
    },
    /// An inbound main lane replaces the peer's earlier connections, and starts a generation, which a
    /// bulk lane joins. The reply has it, and what this host remembers of the peer's disk.
    Accepted {
        peer: NodeId,
        lane: Lane,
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
    /// The peer has received all that the main lane sent before `probe`.
    Echo {
        peer: NodeId,
        probe: u64,
    },
    Frame {
        peer: NodeId,
        generation: u64,
        frame: RaftFrame,
    },
}

pub(super) struct LinkSender {
    pub dialer: Dialer,
    pub peer: NodeId,
    pub address: String,
    pub channel: Channel,
    pub events: mpsc::Sender<LinkEvent>,
    pub frames: mpsc::UnboundedReceiver<OutputBuffer>,
    pub queued_bytes: Arc<AtomicUsize>,
}

impl LinkSender {
    fn discard_frames(&mut self) {
        while let Ok(frame) = self.frames.try_recv() {
            self.queued_bytes.fetch_sub(frame.len(), Ordering::Relaxed);
        }
    }

    pub async fn run(mut self) {
        let (peer, lane) = (self.peer, Lane::from_channel(self.channel));
        while !self.frames.is_closed() {
            let connection = self.dialer.connect(peer, &self.address, self.channel).await;
            // Frames that waited for the connection are stale, but a bulk lane is dialed for its first.
            if lane == Lane::Main || connection.is_err() {
                self.discard_frames();
            }
            if let Ok(Handshake { stream, greeting: remembered, version, .. }) = connection {
                if lane == Lane::Main {
                    let _ =
                        self.events.send(LinkEvent::Connected { peer, remembered, version }).await;
                }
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
                let (peer, ((), content)) = (self.peer, decode_frame(frame)?);
                if content == PROGRESS_REPORT {
                    let _ = self.events.try_send(LinkEvent::Progress { peer });
                } else if let Ok(probe) = content[..].try_into().map(u64::from_le_bytes) {
                    let _ = self.events.send(LinkEvent::Echo { peer, probe }).await;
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
    let (peer, lane) = (connection.peer, Lane::from_channel(connection.channel));
    let ((reply, accepted), (close, closed)) = (oneshot::channel(), oneshot::channel());
    let _ = events.send(LinkEvent::Accepted { peer, lane, reply, close }).await;
    let (generation, remembered) = accepted.await.map_err(io::Error::other)?;
    let (mut reader, mut writer) = tokio::io::split(connection.greet(remembered).await?);
    let (keepalive_contents, mut pending_contents) = mpsc::unbounded_channel();
    let report_progress = || {
        let _ = events.try_send(LinkEvent::Progress { peer });
        let _ = keepalive_contents.send(PROGRESS_REPORT);
    };
    let read_frames = async {
        let mut frames = FrameReader::new(MAX_FRAME_SIZE);
        while let Some(frame) =
            read_monitored_frame(&mut frames, &mut reader, report_progress).await?
        {
            if frame.first() == Some(&CONTROL_FRAME) {
                let _ = keepalive_contents.send(decode_frame::<()>(Some(frame))?.1);
                continue;
            }
            let _ = events
                .send(LinkEvent::Frame { peer, generation, frame: RaftFrame::decode(&frame)? })
                .await;
        }
        io::Result::Ok(())
    };
    let send_keepalives = async {
        let mut output = OutputBuffer::default();
        loop {
            let content = timeout(KEEPALIVE_INTERVAL, pending_contents.recv()).await;
            encode_frame(&mut output, &(), content.iter().flatten());
            output.write_to(&mut writer).await?;
        }
    };
    let result = tokio::select! {
        biased;
        _ = closed => return Ok(()),
        result = read_frames => result,
        result = send_keepalives => result,
    };
    if lane == Lane::Main {
        let _ = events.send(LinkEvent::Closed { peer }).await;
    }
    result
}
