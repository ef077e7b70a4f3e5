//! Collects a host's messages by peer, until it flushes them as one frame for each.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use forklog_env::Pool;
use forklog_kafka::wire::OutputBuffer;
use raft::eraftpb::Message;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::link::{KEEPALIVE_INTERVAL, Lane, LinkEvent, LinkSender};
use super::raft_frame::{MessageHeader, encode_header, encode_raft_frame, encode_raft_message};
use super::{Channel, Dialer};
use crate::identity::DiskPosition;
use crate::replica::recovery::RecoveryReport;
use crate::{GroupId, NodeId};

const MAX_QUEUED_BYTES: usize = 64 << 20;
const MAX_RESERVED_BYTES: usize = 32 << 10;
/// The first protocol version with [`Channel::BulkRaft`].
const BULK_LANE_VERSION: u32 = 6;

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

    fn send_frame(&mut self, position: DiskPosition) {
        let copied_size = self.messages.get_tail_mut().len().min(MAX_RESERVED_BYTES);
        self.expected_copied_size = copied_size.max(self.expected_copied_size * 15 / 16);
        let mut frame = OutputBuffer::default();
        encode_raft_frame(&mut frame, position, std::mem::take(&mut self.messages));
        if self.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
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
    last_frame_time: Instant,
    /// The host has compared its disk with what the peer remembers.
    is_verified: bool,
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
        Self { factory: LaneFactory { dialer, pool, events }, channel, addresses, peers, links }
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

    pub fn send_raft_message(&mut self, group_id: GroupId, message: &Message, lane: Lane) {
        if let Some(output) = self.get_output(message.to as NodeId, lane) {
            encode_raft_message(output, group_id, message);
        }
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

    /// Sends one frame on each lane that has messages. An idle peer gets an empty frame now and
    /// then, so that it too remembers a recent `position`.
    pub fn flush(&mut self, position: DiskPosition, now: Instant) {
        for link in self.links.values_mut().filter(|link| link.is_verified) {
            if !link.main_lane.messages.is_empty()
                || now >= link.last_frame_time + KEEPALIVE_INTERVAL
            {
                link.last_frame_time = now;
                link.main_lane.send_frame(position);
            }
            if let Some(lane) = link.bulk_lane.as_mut().filter(|lane| !lane.messages.is_empty()) {
                lane.send_frame(position);
            }
        }
    }
}
