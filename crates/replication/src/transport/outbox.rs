//! Collects a host's messages by peer, until it flushes them as one frame for each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use forklog_env::Pool;
use forklog_kafka::wire::OutputBuffer;
use raft::eraftpb::{Message, MessageType};
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::link::{KEEPALIVE_INTERVAL, Lane, LinkEvent, LinkSender};
use super::raft_frame::{MessageHeader, encode_header, encode_raft_frame, encode_raft_message};
use super::send_window::SendWindow;
use super::{Channel, Dialer, encode_frame};
use crate::identity::DiskPosition;
use crate::replica::recovery::RecoveryReport;
use crate::{GroupId, NodeId};

const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_RESERVED_BYTES: usize = 32 << 10;
/// The first protocol version with [`Channel::BulkRaft`].
const BULK_LANE_VERSION: u32 = 6;
/// The first protocol version whose nodes echo the probes of a [`SendWindow`].
const SEND_WINDOW_VERSION: u32 = 7;
/// In the unused `commit_term` of a heartbeat response that has bypassed the main lane.
pub(crate) const BULK_COPY_MARK: u64 = 1;

/// The host's end of a [`LinkSender`].
struct OutboundLane {
    frames: mpsc::UnboundedSender<OutputBuffer>,
    queued_bytes: Arc<AtomicUsize>,
    messages: OutputBuffer,
    /// The initial capacity of `messages`, which would otherwise be copied several times as it grows.
    expected_copied_size: usize,
}

impl OutboundLane {
    fn get_output(&mut self) -> &mut OutputBuffer {
        if self.messages.is_empty() {
            self.messages.get_tail_mut().reserve(self.expected_copied_size);
        }
        &mut self.messages
    }

    fn take_frame(&mut self, position: DiskPosition) -> OutputBuffer {
        let copied_size = self.messages.get_tail_mut().len().min(MAX_RESERVED_BYTES);
        self.expected_copied_size = copied_size.max(self.expected_copied_size * 15 / 16);
        let mut frame = OutputBuffer::default();
        encode_raft_frame(&mut frame, position, std::mem::take(&mut self.messages));
        frame
    }

    /// A full lane drops `frame` but not `probe`, without whose echo the window would stay closed.
    fn send_frame(&self, mut frame: OutputBuffer, probe: Option<u64>) {
        if self.queued_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_BYTES {
            frame = OutputBuffer::default();
        }
        if let Some(probe) = probe {
            let content = Bytes::copy_from_slice(&probe.to_le_bytes());
            encode_frame(&mut frame, &(), [content].iter());
        }
        if !frame.is_empty() {
            self.queued_bytes.fetch_add(frame.len(), Ordering::Relaxed);
            let _ = self.frames.send(frame);
        }
    }
}

struct OutboundLink {
    main_lane: OutboundLane,
    /// It is dialed at its first use.
    bulk_lane: Option<OutboundLane>,
    supports_bulk_lane: bool,
    /// That of `main_lane`.
    window: Option<SendWindow>,
    last_frame_time: Instant,
    /// The host has compared its disk with what the peer remembers.
    is_verified: bool,
}

impl OutboundLink {
    /// Sends one frame on each lane that has messages. An idle peer gets an empty frame now and
    /// then, so that it too remembers a recent `position`.
    fn send_frames(&mut self, position: DiskPosition, now: Instant) {
        let mut frame = OutputBuffer::default();
        if !self.main_lane.messages.is_empty() || now >= self.last_frame_time + KEEPALIVE_INTERVAL {
            self.last_frame_time = now;
            frame = self.main_lane.take_frame(position);
        }
        let probe = self.window.as_mut().and_then(|window| window.record_flush(frame.len(), now));
        self.main_lane.send_frame(frame, probe);
        if let Some(lane) = self.bulk_lane.as_mut().filter(|lane| !lane.messages.is_empty()) {
            let frame = lane.take_frame(position);
            lane.send_frame(frame, None);
        }
    }
}

struct LaneFactory {
    dialer: Dialer,
    pool: Pool,
    events: mpsc::Sender<LinkEvent>,
}

impl LaneFactory {
    fn open_lane(&self, peer: NodeId, address: &str, channel: Channel) -> OutboundLane {
        let (frames, receiver) = mpsc::unbounded_channel();
        let queued_bytes = Arc::<AtomicUsize>::default();
        let sender = LinkSender {
            dialer: self.dialer.clone(),
            peer,
            address: address.to_owned(),
            channel,
            events: self.events.clone(),
            frames: receiver,
            queued_bytes: queued_bytes.clone(),
        };
        self.dialer.environment.spawn(self.pool, sender.run());
        OutboundLane {
            frames,
            queued_bytes,
            messages: OutputBuffer::default(),
            expected_copied_size: 0,
        }
    }
}

pub(crate) struct Outbox {
    factory: LaneFactory,
    pub channel: Channel,
    election_timeout: Duration,
    addresses: BTreeMap<NodeId, String>,
    /// Each has a link while its address is known.
    peers: BTreeSet<NodeId>,
    links: BTreeMap<NodeId, OutboundLink>,
    /// Those whose windows have opened since the last flush.
    echoed_peers: BTreeSet<NodeId>,
}

impl Outbox {
    pub fn new(
        dialer: Dialer,
        channel: Channel,
        pool: Pool,
        events: mpsc::Sender<LinkEvent>,
        election_timeout: Duration,
    ) -> Self {
        let (addresses, peers, links, echoed_peers) = Default::default();
        let factory = LaneFactory { dialer, pool, events };
        Self { factory, channel, election_timeout, addresses, peers, links, echoed_peers }
    }

    /// A node without an address has no link, so it is neither verified nor accepted.
    pub fn set_addresses(&mut self, addresses: BTreeMap<NodeId, String>) {
        self.links.retain(|peer, _| addresses.get(peer) == self.addresses.get(peer));
        self.addresses = addresses;
        self.peers.clone().into_iter().for_each(|peer| self.add_peer(peer));
    }

    pub fn add_peer(&mut self, peer: NodeId) {
        if peer == self.factory.dialer.node_id {
            return;
        }
        self.peers.insert(peer);
        let Some(address) = self.addresses.get(&peer) else { return };
        self.links.entry(peer).or_insert_with(|| OutboundLink {
            main_lane: self.factory.open_lane(peer, address, self.channel),
            bulk_lane: None,
            supports_bulk_lane: false,
            window: None,
            last_frame_time: Instant::now(),
            is_verified: false,
        });
    }

    pub fn is_verified(&self, peer: NodeId) -> bool {
        self.links.get(&peer).is_some_and(|link| link.is_verified)
    }

    pub fn are_all_verified(&self) -> bool {
        self.links.values().all(|link| link.is_verified)
    }

    /// `version` is the protocol version of the connection.
    pub fn mark_verified(&mut self, peer: NodeId, version: u32) {
        if let Some(link) = self.links.get_mut(&peer) {
            link.is_verified = true;
            link.supports_bulk_lane =
                self.channel == Channel::ShardRaft && version >= BULK_LANE_VERSION;
            // Its frames are as stale as those that the main lane has discarded.
            link.bulk_lane = None;
            link.window = (self.channel == Channel::ShardRaft && version >= SEND_WINDOW_VERSION)
                .then(|| SendWindow::new(self.election_timeout));
        }
    }

    fn get_output(&mut self, peer: NodeId, lane: Lane) -> Option<&mut OutputBuffer> {
        let link = self.links.get_mut(&peer).filter(|link| link.is_verified)?;
        if lane == Lane::Main || !link.supports_bulk_lane {
            return Some(link.main_lane.get_output());
        }
        let open_lane = || self.factory.open_lane(peer, &self.addresses[&peer], Channel::BulkRaft);
        Some(link.bulk_lane.get_or_insert_with(open_lane).get_output())
    }

    /// Returns the window of the main lane to `peer`, and the bytes of that lane's next frame.
    pub fn get_window_mut(&mut self, peer: NodeId) -> Option<(&mut SendWindow, usize)> {
        let link = self.links.get_mut(&peer)?;
        Some((link.window.as_mut()?, link.main_lane.messages.len()))
    }

    pub fn get_window(&self, peer: NodeId) -> Option<&SendWindow> {
        self.links.get(&peer)?.window.as_ref()
    }

    fn encode_message(&mut self, group_id: GroupId, message: &Message, lane: Lane) {
        if let Some(output) = self.get_output(message.to as NodeId, lane) {
            encode_raft_message(output, group_id, message);
        }
    }

    /// Sends a copy of `message` on the bulk lane, if the main one is full. One append can occupy a slow
    /// lane for longer than a lease or an election may take.
    pub fn bypass_full_window(&mut self, group_id: GroupId, message: &Message) {
        if self.get_window(message.to as NodeId).is_some_and(|window| window.is_full(0)) {
            let mut copy = message.clone();
            if copy.msg_type == MessageType::MsgHeartbeatResponse {
                copy.commit_term |= BULK_COPY_MARK;
            }
            self.encode_message(group_id, &copy, Lane::Bulk);
        }
    }

    pub fn send_raft_message(&mut self, group_id: GroupId, message: Message, lane: Lane) {
        use MessageType::*;
        if let Some((window, unsent_bytes)) = self.get_window_mut(message.to as NodeId) {
            match message.msg_type {
                MsgAppend if window.must_queue(group_id, &message, lane, unsent_bytes) => {
                    return window.push_append(group_id, message, lane);
                }
                MsgAppendResponse
                | MsgHeartbeatResponse
                | MsgRequestPreVote
                | MsgRequestPreVoteResponse
                | MsgRequestVote
                | MsgRequestVoteResponse
                | MsgTimeoutNow
                    if lane == Lane::Main =>
                {
                    self.bypass_full_window(group_id, &message)
                }
                _ => {}
            }
        }
        self.encode_message(group_id, &message, lane);
    }

    pub fn record_echo(&mut self, peer: NodeId, probe: u64, now: Instant) {
        if let Some((window, _)) = self.get_window_mut(peer) {
            window.record_echo(probe, now);
            self.echoed_peers.insert(peer);
        }
    }

    /// Adds queued appends to the next frames for `peer`. Returns whether there were any.
    fn release_appends(&mut self, peer: NodeId) -> bool {
        let mut has_released = false;
        while let Some((window, unsent_bytes)) = self.get_window_mut(peer)
            && let Some((group_id, message, lane)) = window.pop_append(unsent_bytes)
        {
            self.encode_message(group_id, &message, lane);
            has_released = true;
        }
        has_released
    }

    pub fn has_queued_appends(&self, peer: NodeId, group_id: GroupId) -> bool {
        self.get_window(peer).is_some_and(|window| window.has_queued_appends(group_id))
    }

    /// Whether the appends of `group_id` to `peer` wait for the network.
    pub fn is_delayed(&self, peer: NodeId, group_id: GroupId) -> bool {
        self.get_window(peer).is_some_and(|w| w.is_full(0) || w.has_queued_appends(group_id))
    }

    pub fn expire_min_round_trips(&mut self, now: Instant) {
        let windows = self.links.values_mut().filter_map(|link| link.window.as_mut());
        windows.for_each(|window| window.expire_min_round_trip(now));
    }

    pub fn iter_saturated_peers(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        self.links.keys().copied().filter(move |&peer| self.is_saturated(peer, now))
    }

    pub fn discard_appends(&mut self, group_id: GroupId) {
        let windows = self.links.values_mut().filter_map(|link| link.window.as_mut());
        windows.for_each(|window| window.discard_appends(group_id));
    }

    /// See [`SendWindow::is_saturated`].
    pub fn is_saturated(&self, peer: NodeId, now: Instant) -> bool {
        self.get_window(peer).is_some_and(|window| window.is_saturated(now))
    }

    pub fn send_recovery_query(&mut self, peer: NodeId, group_id: GroupId, nonce: u64) {
        if let Some(output) = self.get_output(peer, Lane::Main) {
            encode_header(output, group_id, MessageHeader::RecoveryQuery { nonce });
        }
    }

    pub fn send_recovery_reply(
        &mut self,
        peer: NodeId,
        group_id: GroupId,
        nonce: u64,
        report: RecoveryReport,
    ) {
        if let Some(output) = self.get_output(peer, Lane::Main) {
            encode_header(output, group_id, MessageHeader::RecoveryReply { nonce, report });
        }
    }

    /// Removes the messages for `peer` that have not been flushed.
    #[cfg(test)]
    pub async fn take_frame(&mut self, peer: NodeId) -> std::io::Result<super::RaftFrame> {
        let (mut output, mut bytes) = (OutputBuffer::default(), Vec::new());
        if let Some(messages) = self.get_output(peer, Lane::Main) {
            encode_raft_frame(&mut output, DiskPosition::default(), std::mem::take(messages));
        }
        output.write_to(&mut bytes).await?;
        super::RaftFrame::decode(&bytes[4..])
    }

    pub fn flush(&mut self, position: DiskPosition, now: Instant) {
        self.send_frames(position, now);
        while let Some(peer) = self.echoed_peers.pop_first() {
            while self.release_appends(peer) {
                self.send_frames(position, now);
            }
        }
    }

    fn send_frames(&mut self, position: DiskPosition, now: Instant) {
        for link in self.links.values_mut().filter(|link| link.is_verified) {
            link.send_frames(position, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_lane_drops_a_frame_but_sends_its_probe() {
        let (frames, mut receiver) = mpsc::unbounded_channel();
        let (queued_bytes, mut messages) =
            (Arc::new(MAX_QUEUED_BYTES.into()), OutputBuffer::default());
        messages.get_tail_mut().extend_from_slice(&[0; 100_000]);
        let mut link = OutboundLink {
            main_lane: OutboundLane { frames, queued_bytes, messages, expected_copied_size: 0 },
            bulk_lane: None,
            supports_bulk_lane: true,
            window: Some(SendWindow::new(Duration::from_millis(600))),
            last_frame_time: Instant::now(),
            is_verified: true,
        };
        link.send_frames(DiskPosition::default(), Instant::now());
        assert!(link.window.is_some_and(|window| window.is_full(0)));
        let frame = receiver.try_recv().expect("only the echo of a probe opens the window");
        assert!(frame.len() < 100, "the lane has queued {} bytes", frame.len());
    }
}
