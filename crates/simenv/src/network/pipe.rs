//! One direction of a connection: the bytes in flight, each with its arrival time.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use rand::Rng;
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::NetworkProfile;

const FRAME_HEADER_LENGTH: usize = 4;
/// The first body byte of a frame that the protocol treats as a datagram.
const DATAGRAM_FRAME_KIND: u8 = 1;

const PACED_PACKET_LENGTH: usize = 16 << 10;

struct Packet {
    arrival_time: Instant,
    /// Empty at the end of the stream.
    data: Bytes,
}

pub struct Pipe {
    /// Sorted by arrival time.
    packets: VecDeque<Packet>,
    pub queued_bytes: usize,
    /// No later packet arrives before this time.
    ordered_arrival_time: Instant,
    /// On a framed connection, the written bytes that do not yet make a whole frame.
    partial_frame: Option<BytesMut>,
    pub is_finished: bool,
    pub reader: Option<Waker>,
    pub writer: Option<Waker>,
}

impl Pipe {
    pub fn new(is_framed: bool) -> Self {
        Self {
            packets: VecDeque::new(),
            queued_bytes: 0,
            ordered_arrival_time: Instant::now(),
            partial_frame: is_framed.then(BytesMut::new),
            is_finished: false,
            reader: None,
            writer: None,
        }
    }

    pub fn wake_tasks(&mut self) {
        self.reader.take().into_iter().chain(self.writer.take()).for_each(Waker::wake);
    }

    pub fn send_bytes(
        &mut self,
        data: &[u8],
        send_delay: Duration,
        profile: &NetworkProfile,
        random: &mut impl Rng,
    ) {
        let arrival_time = Instant::now() + send_delay + profile.latency.sample_delay(random);
        self.ordered_arrival_time = self.ordered_arrival_time.max(arrival_time);
        let Some(partial_frame) = &mut self.partial_frame else {
            return self.insert_packet(Bytes::copy_from_slice(data), Duration::ZERO);
        };
        partial_frame.extend_from_slice(data);
        while let Some(frame) = self.partial_frame.as_mut().and_then(split_frame) {
            if let Some(rate) = profile.bytes_per_second {
                for packet in frame.chunks(PACED_PACKET_LENGTH) {
                    self.ordered_arrival_time += Duration::from_secs(packet.len() as u64) / rate;
                    self.insert_packet(frame.slice_ref(packet), Duration::ZERO);
                }
                continue;
            }
            if frame.get(FRAME_HEADER_LENGTH) != Some(&DATAGRAM_FRAME_KIND) {
                self.insert_packet(frame, Duration::ZERO);
                continue;
            }
            let faults = &profile.frame_faults;
            if random.random_bool(faults.duplicate_probability) {
                let delay_ms = random.random_range(0..=faults.max_delay_ms);
                self.insert_packet(frame.clone(), Duration::from_millis(delay_ms));
            }
            if !random.random_bool(faults.drop_probability) {
                let is_delayed = random.random_bool(faults.delay_probability);
                let delay_ms =
                    if is_delayed { random.random_range(0..=faults.max_delay_ms) } else { 0 };
                self.insert_packet(frame, Duration::from_millis(delay_ms));
            }
        }
    }

    /// Sends the end of the stream, after the prefix of a frame that was not written in full.
    pub fn finish(&mut self) {
        if std::mem::replace(&mut self.is_finished, true) {
            return;
        }
        self.ordered_arrival_time = self.ordered_arrival_time.max(Instant::now());
        self.discard_packets_after(self.ordered_arrival_time);
        if let Some(prefix) = self.partial_frame.take().filter(|prefix| !prefix.is_empty()) {
            self.insert_packet(prefix.freeze(), Duration::ZERO);
        }
        self.insert_packet(Bytes::new(), Duration::ZERO);
    }

    pub fn discard_packets_after(&mut self, time: Instant) {
        self.packets.retain(|packet| packet.arrival_time <= time);
        self.queued_bytes = self.packets.iter().map(|packet| packet.data.len()).sum();
    }

    /// A packet never overtakes one that was sent earlier without `extra_delay`.
    fn insert_packet(&mut self, data: Bytes, extra_delay: Duration) {
        let arrival_time = self.ordered_arrival_time + extra_delay;
        let index = self.packets.partition_point(|packet| packet.arrival_time <= arrival_time);
        self.queued_bytes += data.len();
        self.packets.insert(index, Packet { arrival_time, data });
        if index == 0 {
            self.reader.take().into_iter().for_each(Waker::wake);
        }
    }

    pub fn get_next_arrival_time(&self) -> Option<Instant> {
        self.packets.front().map(|packet| packet.arrival_time)
    }

    /// Moves up to `max_length` of the bytes that arrived by `time` into `buffer`.
    pub fn receive_bytes(
        &mut self,
        buffer: &mut ReadBuf<'_>,
        mut max_length: usize,
        time: Instant,
    ) {
        while let Some(packet) = self.packets.front_mut()
            && packet.arrival_time <= time
            && let length @ 1.. = packet.data.len().min(max_length)
        {
            buffer.put_slice(&packet.data[..length]);
            packet.data.advance(length);
            self.queued_bytes -= length;
            max_length -= length;
            if packet.data.is_empty() {
                self.packets.pop_front();
            }
        }
        self.writer.take().into_iter().for_each(Waker::wake);
    }
}

fn split_frame(buffer: &mut BytesMut) -> Option<Bytes> {
    let length = FRAME_HEADER_LENGTH + u32::from_be_bytes(*buffer.first_chunk()?) as usize;
    (buffer.len() >= length).then(|| buffer.split_to(length).freeze())
}
