//! Bounds the queueing delay of a peer's main lane, which votes and heartbeats share with the appends
//! of all groups. Appends beyond the window wait here, where other messages overtake them.
//!
//! A probe follows a frame now and then, and the peer echoes it. So the window covers the kernel's
//! buffers and the network too.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use raft::eraftpb::Message;
use tokio::time::Instant;

use super::link::Lane;
use crate::GroupId;

/// The window of an idle lane. It doubles with each round trip.
const MIN_WINDOW_BYTES: u64 = 64 << 10;
const PROBES_PER_WINDOW: u64 = 4;
/// Bounds the memory for a peer that is down.
const MAX_PROBE_COUNT: usize = 1024;
/// The target of the queueing delay is an election timeout divided by this.
const DELAY_DIVISOR: u32 = 4;
/// A lane without an echo for this many election timeouts is cut, not saturated.
const MAX_SILENT_TIMEOUTS: u32 = 16;
/// Election timeouts after which a saturated lane measures its shortest round trip again.
const ROUND_TRIP_LIFETIME_TIMEOUTS: u32 = 32;
/// Appends of one group that can have priority at a time. A longer queue would stop the other groups.
const MAX_PRIORITY_APPEND_COUNT: usize = 3;

struct QueuedAppend {
    /// Self-clocked fair queueing: the lowest is sent first, so groups get equal bytes.
    finish_tag: u64,
    message: Message,
    lane: Lane,
}

fn count_entry_bytes(message: &Message) -> u64 {
    message.entries.iter().map(|entry| entry.data.len() as u64).sum()
}

pub(crate) struct SendWindow {
    election_timeout: Duration,
    sent_bytes: u64,
    received_bytes: u64,
    /// (`sent_bytes`, time) of each probe without an echo.
    probes: VecDeque<(u64, Instant)>,
    min_round_trip: Option<Duration>,
    /// When the measurement of `min_round_trip` began.
    measurement_time: Instant,
    /// Queued appends wait until `received_bytes` reaches it, and a new measurement then begins.
    drain_end_bytes: Option<u64>,
    last_echo_time: Instant,
    /// When a part of a slow frame last arrived.
    last_progress_time: Instant,
    /// (expiry time, bytes) that each recent echo has added to `window_bytes`.
    credits: VecDeque<(Instant, u64)>,
    /// [`MIN_WINDOW_BYTES`], and what the lane has lately delivered within the target delay.
    window_bytes: u64,
    /// No queue is empty.
    queues: BTreeMap<GroupId, VecDeque<QueuedAppend>>,
    last_finish_tag: u64,
    /// Since when appends have been queued without a break.
    backlog_start_time: Option<Instant>,
}

impl SendWindow {
    pub fn new(election_timeout: Duration) -> Self {
        Self {
            election_timeout,
            sent_bytes: 0,
            received_bytes: 0,
            probes: VecDeque::new(),
            min_round_trip: None,
            measurement_time: Instant::now(),
            drain_end_bytes: None,
            last_echo_time: Instant::now(),
            last_progress_time: Instant::now(),
            credits: VecDeque::new(),
            window_bytes: MIN_WINDOW_BYTES,
            queues: BTreeMap::new(),
            last_finish_tag: 0,
            backlog_start_time: None,
        }
    }

    /// `unsent_bytes` are those of the lane's next frame.
    pub fn is_full(&self, unsent_bytes: usize) -> bool {
        self.sent_bytes - self.received_bytes + unsent_bytes as u64 >= self.window_bytes
    }

    pub fn has_queued_appends(&self, group_id: GroupId) -> bool {
        self.queues.contains_key(&group_id)
    }

    /// A new leader's empty entry does not wait, and no append overtakes another of its group.
    pub fn must_queue(
        &self,
        group_id: GroupId,
        append: &Message,
        lane: Lane,
        unsent_bytes: usize,
    ) -> bool {
        self.has_queued_appends(group_id)
            || lane == Lane::Main
                && (!self.queues.is_empty() || self.is_full(unsent_bytes))
                && count_entry_bytes(append) > 0
    }

    pub fn push_append(&mut self, group_id: GroupId, message: Message, lane: Lane) {
        let queue = self.queues.entry(group_id).or_default();
        let mut start_tag = queue.back().map_or(self.last_finish_tag, |last| last.finish_tag);
        // Raft has gone back to `message.index`, and will create the later messages again.
        while let Some(last) = queue.pop_back_if(|last| last.message.index >= message.index) {
            start_tag = last.finish_tag - count_entry_bytes(&last.message);
        }
        let finish_tag = start_tag.max(self.last_finish_tag) + count_entry_bytes(&message);
        queue.push_back(QueuedAppend { finish_tag, message, lane });
    }

    /// A window takes several frames, each with a probe. With one, the lane would be idle until its echo.
    fn has_room_in_frame(&self, unsent_bytes: usize) -> bool {
        self.drain_end_bytes.is_none()
            && !self.is_full(unsent_bytes)
            && (unsent_bytes as u64) < self.window_bytes / PROBES_PER_WINDOW
    }

    /// Returns the next append, if the lane's next frame has room.
    pub fn pop_append(&mut self, unsent_bytes: usize) -> Option<(GroupId, Message, Lane)> {
        if !self.has_room_in_frame(unsent_bytes) {
            return None;
        }
        let (&group_id, queue) = self.queues.iter_mut().min_by_key(|(_, q)| q[0].finish_tag)?;
        let QueuedAppend { finish_tag, message, lane } = queue.pop_front()?;
        if queue.is_empty() {
            self.queues.remove(&group_id);
        }
        self.last_finish_tag = finish_tag.max(self.last_finish_tag);
        Some((group_id, message, lane))
    }

    pub fn discard_appends(&mut self, group_id: GroupId) {
        self.queues.remove(&group_id);
    }

    /// Moves the group's first queued appends ahead of those of all other groups.
    pub fn prioritize_group(&mut self, group_id: GroupId) {
        let appends = self.queues.get_mut(&group_id).into_iter().flatten();
        for append in appends.take(MAX_PRIORITY_APPEND_COUNT) {
            append.finish_tag = count_entry_bytes(&append.message);
        }
    }

    /// After a change to a longer route, the window would be too small for good. The lane drains
    /// first, since a round trip would include its own queue.
    pub fn expire_min_round_trip(&mut self, now: Instant) {
        if now >= self.measurement_time + self.election_timeout * ROUND_TRIP_LIFETIME_TIMEOUTS
            && self.is_saturated(now)
            && self.received_bytes < self.sent_bytes
        {
            (self.measurement_time, self.drain_end_bytes) = (now, Some(self.sent_bytes));
        }
    }

    /// Call it at each flush, with the size of the frame or 0. Returns the probe to send after that.
    pub fn record_flush(&mut self, frame_bytes: usize, now: Instant) -> Option<u64> {
        self.sent_bytes += frame_bytes as u64;
        while let Some((_, byte_count)) = self.credits.pop_front_if(|(time, _)| *time <= now) {
            self.window_bytes -= byte_count;
        }
        self.backlog_start_time =
            (!self.queues.is_empty()).then(|| self.backlog_start_time.unwrap_or(now));
        let probed_bytes = self.probes.back().map_or(self.received_bytes, |probe| probe.0);
        let is_first = self.min_round_trip.is_none() && self.probes.is_empty();
        let is_drain_end = self.drain_end_bytes.is_some_and(|end_bytes| probed_bytes < end_bytes);
        if !is_first
            && !is_drain_end
            && self.sent_bytes - probed_bytes < self.window_bytes / PROBES_PER_WINDOW
        {
            return None;
        }
        if self.probes.len() == MAX_PROBE_COUNT {
            self.probes.pop_front();
        }
        self.probes.push_back((self.sent_bytes, now));
        Some(self.sent_bytes)
    }

    pub fn record_echo(&mut self, probe: u64, now: Instant) {
        // An unknown probe was queued before this connection began.
        let Some(index) = self.probes.iter().position(|other| other.0 == probe) else { return };
        let send_time = self.probes[index].1;
        self.probes.drain(..=index);
        let min_round_trip = self.min_round_trip.unwrap_or(Duration::MAX).min(now - send_time);
        self.min_round_trip = Some(min_round_trip);
        let target_delay = min_round_trip + self.election_timeout / DELAY_DIVISOR;
        // A large frame can take longer than the target delay, and counts only in proportion.
        let transfer_time = (now - send_time.max(self.last_echo_time)).max(target_delay);
        let share = target_delay.div_duration_f64(transfer_time);
        let credit = ((probe - self.received_bytes) as f64 * share) as u64;
        (self.received_bytes, self.last_echo_time) = (probe, now);
        self.credits.push_back((now + target_delay, credit));
        self.window_bytes += credit;
        if self.drain_end_bytes.take_if(|end_bytes| *end_bytes <= probe).is_some() {
            self.min_round_trip = None;
        }
    }

    pub fn record_progress(&mut self, now: Instant) {
        self.last_progress_time = now;
    }

    pub fn has_delivered_within(&self, duration: Duration, now: Instant) -> bool {
        now < self.last_echo_time.max(self.last_progress_time) + duration
    }

    /// Whether the lane delivers, but appends have been queued for an election timeout.
    pub fn is_saturated(&self, now: Instant) -> bool {
        self.backlog_start_time.is_some_and(|start_time| {
            now >= start_time + self.election_timeout
                && self.last_echo_time > start_time
                && now < self.last_echo_time + self.election_timeout * MAX_SILENT_TIMEOUTS
        })
    }
}

#[cfg(test)]
mod tests {
    use raft::eraftpb::Entry;

    use super::*;

    const ELECTION_TIMEOUT: Duration = Duration::from_millis(600);

    fn create_append(index: u64, byte_count: usize) -> Message {
        let entry = Entry { data: vec![0; byte_count].into(), ..Entry::default() };
        Message { index, entries: vec![entry].into(), ..Message::default() }
    }

    /// Keeps a link of `bytes_per_s` full for 20 s. Returns the share of its capacity that was
    /// used, and the longest time that a frame took to arrive.
    fn run_link(
        mut window: SendWindow,
        bytes_per_s: f64,
        round_trip_ms: u64,
        append_bytes: usize,
    ) -> (f64, Duration) {
        let start_time = Instant::now();
        window.push_append(1, create_append(0, 1), Lane::Main);
        let (mut echoes, mut idle_time, mut max_delay) =
            (VecDeque::<(Instant, u64)>::new(), start_time, Duration::ZERO);
        for elapsed_ms in 0..20_000 {
            let now = start_time + Duration::from_millis(elapsed_ms);
            while let Some((_, probe)) = echoes.pop_front_if(|(time, _)| *time <= now) {
                window.record_echo(probe, now);
            }
            window.expire_min_round_trip(now);
            let echo_time = idle_time.max(now) + Duration::from_millis(round_trip_ms);
            echoes.extend(window.record_flush(0, now).map(|probe| (echo_time, probe)));
            loop {
                let mut frame_bytes = 0;
                while elapsed_ms > 0 && window.has_room_in_frame(frame_bytes) {
                    frame_bytes += append_bytes;
                }
                let transfer_time = Duration::from_secs_f64(frame_bytes as f64 / bytes_per_s);
                idle_time = idle_time.max(now) + transfer_time;
                max_delay = max_delay.max(idle_time - now);
                let echo_time = idle_time + Duration::from_millis(round_trip_ms);
                echoes
                    .extend(window.record_flush(frame_bytes, now).map(|probe| (echo_time, probe)));
                if frame_bytes == 0 {
                    break;
                }
            }
        }
        (window.received_bytes as f64 / bytes_per_s / 20.0, max_delay)
    }

    #[test]
    fn window_fills_a_link_and_bounds_its_delay() {
        for (bytes_per_s, round_trip_ms, append_bytes) in [
            (1e6, 1, 10_000),
            (1e6, 1, 1_000_000),
            (1e9, 1, 250_000),
            (1e8, 50, 250_000),
            (1e7, 300, 250_000),
        ] {
            let (utilization, max_delay) = run_link(
                SendWindow::new(ELECTION_TIMEOUT),
                bytes_per_s,
                round_trip_ms,
                append_bytes,
            );
            let append_time = Duration::from_secs_f64(append_bytes as f64 / bytes_per_s);
            let round_trip = Duration::from_millis(round_trip_ms);
            assert!(
                utilization > 0.7 && max_delay < ELECTION_TIMEOUT + 2 * round_trip + append_time,
                "{utilization} and {max_delay:?} at {bytes_per_s} B/s and {round_trip_ms} ms"
            );
        }
    }

    #[test]
    fn window_follows_a_change_to_a_longer_route() {
        let mut window = SendWindow::new(ELECTION_TIMEOUT);
        window.min_round_trip = Some(Duration::from_millis(1));
        window.measurement_time -= ELECTION_TIMEOUT * ROUND_TRIP_LIFETIME_TIMEOUTS;
        let (utilization, _) = run_link(window, 1e7, 300, 250_000);
        assert!(utilization > 0.6, "the lane has used {utilization} of the link");
    }

    #[test]
    fn prioritized_group_overtakes_others_and_then_gets_an_equal_share() {
        let mut window = SendWindow::new(ELECTION_TIMEOUT);
        let pop_group_ids = |window: &mut SendWindow, count| {
            Vec::from_iter(std::iter::from_fn(|| Some(window.pop_append(0)?.0)).take(count))
        };
        (0..200).for_each(|index| window.push_append(1, create_append(index, 10), Lane::Main));
        pop_group_ids(&mut window, 100);
        (0..10).for_each(|index| window.push_append(2, create_append(index, 10), Lane::Main));
        window.prioritize_group(2);
        assert_eq!(pop_group_ids(&mut window, 11), [2, 2, 2, 1, 1, 1, 1, 2, 1, 2, 1]);
    }

    #[test]
    fn small_append_overtakes_other_groups_and_a_repetition_replaces_its_original() {
        let mut window = SendWindow::new(ELECTION_TIMEOUT);
        for (group_id, index, byte_count) in
            [(1, 0, 900), (1, 1, 900), (1, 2, 900), (1, 1, 1800), (2, 7, 10)]
        {
            window.push_append(group_id, create_append(index, byte_count), Lane::Main);
        }
        let appends = std::iter::from_fn(|| window.pop_append(0));
        let order = Vec::from_iter(appends.map(|(id, append, _)| (id, count_entry_bytes(&append))));
        assert_eq!(order, [(2, 10), (1, 900), (1, 1800)]);
    }
}
